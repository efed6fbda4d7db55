"""Limits the wait for background processes, which begins when every rank of the step has exited.

- Only time in which those processes can run counts, and each checkpoint holds the time so far.
- One that outlasts the limit fails the job, since killing it may cut a result short. A retry would do the same.
- `--linger 0` asks for the kill. What holds a rank's output still gets a moment, as `tee` needs for its last lines.
- If all that is left only waits for input from `tail -f` or `sleep`, those two are ended, so that the rest can finish.
- A job that began under an earlier release is not failed, and what holds its output is waited for without a limit.
"""

import asyncio
from collections.abc import Callable, Collection, Sequence

from towline.pilot.image import leftovers
from towline.pilot.lead.gang import Gang
from towline.protocol.gang import AreLeftoversIdle, EndIdleTools, Failure, StepState, StopWaiting
from towline.protocol.levels import Since
from towline.protocol.orders import Lingering, Report

_LAST_LINES_S = 5.0
_TICK_S, _LOOK_S = 0.25, 1.0
_MOST_NAMES = 5


def listed(names: Collection[str]) -> str:
    return ", ".join(sorted(names)[:_MOST_NAMES]) + " and more" * (len(names) > _MOST_NAMES)


def awaited_names(states: Sequence[StepState]) -> str:
    """For one step on each of its nodes. Empty unless background processes are all that still runs of it."""
    unfinished = [state for state in states if not state.has_finished]
    is_lingering = all(state.awaited for state in unfinished)
    return listed({name for state in unfinished for name in state.awaited}) if is_lingering else ""


async def limit_wait(nodes: Gang, awaited: Callable[[], str], report: Callable[[Report], None]) -> Failure | None:
    """Returns when nothing is `awaited` any more, or with the job's failure."""
    own, launch, reported = nodes.own, nodes.launch, ""
    linger_s = leftovers.linger_s(launch.spec)
    try:
        while names := awaited():
            if names != reported:
                report(Lingering(incarnation=launch.incarnation, names=(reported := names)))
            if own.lingered_s >= (linger_s or _LAST_LINES_S):
                if linger_s and launch.level >= Since.LINGER_LIMIT:
                    return Failure(text=_outlasted(names, linger_s), is_final=True)
                await nodes.ask_all(StopWaiting(for_output_too=not linger_s))
            elif own.can_run and not own.lingered_s % _LOOK_S and all(await nodes.ask_all(AreLeftoversIdle(), bool)):
                own.killed.update(*await nodes.ask_all(EndIdleTools(), list[str]))
            await asyncio.sleep(_TICK_S)
            own.lingered_s += _TICK_S * own.can_run
        return None
    finally:
        report(Lingering(incarnation=launch.incarnation, names=""))


def _outlasted(names: str, linger_s: float) -> str:
    return (
        f"{names} still ran in the background {linger_s:g} s after the program had ended, and was killed. The job's"
        " files are kept, but may be cut short. If the job needs that work, end the script with `wait`, or give a"
        " longer --linger. If not, kill it in the script, or give --linger 0"
    )
