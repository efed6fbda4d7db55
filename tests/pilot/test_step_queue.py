"""The lead's work for a farm of steps, on a node that runs each step in no time."""

import asyncio
import contextlib
from collections import Counter
from types import SimpleNamespace

from towline.batch.launchers import slots
from towline.host.tasks import Tasks
from towline.pilot.lead.scripts.launched_steps import LaunchedSteps, Surroundings
from towline.pilot.node.scripts.stand_ins import Action, Call, Launcher
from towline.protocol import gang
from towline.protocol.jobs import JobSpec, Program
from towline.protocol.queue_calls import ScriptState
from towline.protocol.settings import Submitter
from towline.protocol.steps import Inherited


async def nothing(*_):
    pass


class Farm:
    def __init__(self):
        spec = JobSpec(programs=[Program(ranks=4, argv=["sh"], executable="sh", source="site")], inputs="", batch=True)
        self.launch = SimpleNamespace(spec=spec, nodes=[SimpleNamespace(ranks=range(4))])
        self.gone, self.started, self.state = set(), [], SimpleNamespace(steps={})
        self.own = SimpleNamespace(is_running=self.is_running, can_run=True, files=SimpleNamespace(flush=nothing))
        self.own.desk = SimpleNamespace(state=ScriptState(id="1"), submitter=Submitter())
        self.tasks = Tasks()
        around = Surroundings([self.state], contextlib.nullcontext, nothing, list, list, list)
        self.steps = LaunchedSteps(self, around, self.tasks)

    def is_running(self, launcher):
        return launcher.pid not in self.gone

    async def ask_some(self, nodes, request, reply):
        if isinstance(request, gang.Begin):
            self.started.append(request.step.number)
            is_endless = request.step.request.programs[0].argv == [b"endless"]
            self.state.steps[request.step.number] = gang.StepState(has_finished=not is_endless)
        return []

    async def ask(self, node, request, reply):
        if not request.drains:
            await asyncio.Future()
        self.own.files.await_stamp = nothing
        return SimpleNamespace(stamp=None, pieces=[], first=0, read_to={}, has_more=False)

    def call(self, line, pid=1):
        inherited = Inherited(umask=0, soft_limits={}, has_input=False, joins_outputs=True)
        call = Call(launcher=Launcher(owner=0, pid=pid), argv=line.split(), env={}, directory=b"/", inherited=inherited)
        self.steps.exchange(number := self.steps.launch(call), [], None)
        return number

    async def status(self, number):
        while (instruction := self.steps.exchange(number, [], None)[0]).action is not Action.EXIT:
            await self.steps.await_news(number, False)
        return instruction.number


async def test_a_farm_costs_in_proportion_to_its_steps(monkeypatch):
    farm, tries, choose = Farm(), Counter(), slots.choose_slots
    monkeypatch.setattr(slots, "choose_slots", lambda *arguments: tries.update("x") or choose(*arguments))
    numbers = [farm.call(b"srun -n %d task %d" % (1 + index % 2, index)) for index in range(400)]
    assert await asyncio.gather(*map(farm.status, numbers)) == [0] * 400
    await farm.tasks.close()
    assert tries.total() < 10 * len(numbers)
    assert [number for number in farm.started if number in numbers[::2]] == numbers[::2]


async def test_a_waiting_step_holds_up_no_other_shape_and_never_starts_without_its_launcher():
    farm = Farm()
    endless = farm.call(b"srun -n 3 endless", pid=2)
    _killed, signalled, wide = (farm.call(b"srun -n 4 task", pid) for pid in (3, 4, 5))
    assert await farm.status(narrow := farm.call(b"srun -n 1 task")) == 0
    farm.steps.exchange(signalled, [15], None)
    assert await farm.status(signalled) == 137
    farm.gone = {2, 3}
    assert await farm.status(wide) == 0
    await farm.tasks.close()
    assert farm.started == [endless, narrow, wide]
