"""Counts a batch script's run time, and sends the signals of `#SBATCH --signal` and of its own `scancel`.

Only time in which the job can run counts. A signal is sent between two cuts, so each cut holds it or still owes it.
"""

import asyncio
import itertools

from towline.host.clock import now_s
from towline.pilot.lead.cutter import Cutter
from towline.pilot.lead.gang import Gang
from towline.pilot.lead.scripts.launched_steps import LaunchedSteps
from towline.protocol.gang import SignalRanks

_TICK_S = 0.25


async def keep_script_time(nodes: Gang, cutter: Cutter, steps: LaunchedSteps) -> None:
    spec, state, serials = nodes.launch.spec, nodes.own.desk.state, itertools.count()
    early = spec.queue.signal if spec.queue else None
    while True:
        before_s = now_s()
        await asyncio.sleep(_TICK_S)
        slept_s = now_s() - before_s
        async with cutter.between_cuts():
            state.ran_s += slept_s * nodes.own.can_run
            if early and spec.time_s and not state.is_warned and state.ran_s >= spec.time_s - early.ahead_s:
                state.is_warned, state.signals = True, [*state.signals, early]
            for step_id, number in state.step_signals:
                steps.signal_step(step_id, number)
            state.step_signals = ()
            while state.signals:
                if (due := state.signals.pop(0)).to_script:
                    nodes.own.signal_script(due.number)
                else:
                    await nodes.own.files.flush()  # so that the ranks see what the script wrote before it
                    await nodes.ask_all(SignalRanks(key=f"script {next(serials)}", number=due.number), bool)
