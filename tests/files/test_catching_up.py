"""Before a cut parks the ranks, every node applies what the others have done to the files."""

import asyncio
from types import SimpleNamespace

import pytest

from towline.pilot.contracts import CannotCut
from towline.pilot.lead.cutter import Cutter
from towline.pilot.lead.deliveries import Deliveries
from towline.protocol import gang
from towline.protocol.deployment import Timing


def cutter_of(nodes):
    return Cutter(nodes, None, Deliveries(nodes, None, None, None), no_steps)


async def no_steps():
    return None


class Nodes:
    """A gang that has only its working directories. It notes how many files each node has at each step."""

    def __init__(self, job, patience_s):
        self.job, self.files_at, self.nodes = job, {}, range(len(job.spaces))
        deployment = SimpleNamespace(timing=Timing(patience_s=patience_s))
        context = SimpleNamespace(home=SimpleNamespace(deployment=deployment))
        self.own = SimpleNamespace(
            context=context, lingered_s=0.0, stuck_s=0.0, steps_begun=1, steps=SimpleNamespace(current=1)
        )
        self.own.sights, self.own.desk = [], SimpleNamespace(frozen=lambda: None)
        self.own.parts = lambda final: {}
        self.launch = job.spaces[0]._context.launch

    async def ask_all(self, request, answer=None):
        self.files_at[type(request)] = [len(list(space.cwd.iterdir())) for space in self.job.spaces]
        if isinstance(request, gang.CatchUp):
            await asyncio.gather(*(space.flush() for space in self.job.spaces))
        return [{} if isinstance(request, gang.EndCut) else gang.CutStatus(parts={})]


async def test_the_ranks_are_parked_only_once_all_nodes_have_caught_up(job):
    a, _, _ = await job.start(3, delay_s=0.5)
    await a("[Path(f'{number}').write_text('x') for number in range(600)]")
    await cutter_of(nodes := Nodes(job, patience_s=60)).capture()
    assert nodes.files_at[gang.CatchUp] != [600] * 3 == nodes.files_at[gang.Park]


async def test_a_node_that_cannot_catch_up_costs_the_ranks_no_pause(job):
    a, _ = await job.start(2, delay_s=600)
    await a("Path('f').write_text('x')")
    with pytest.raises(CannotCut, match="did not come to rest"):
        await cutter_of(nodes := Nodes(job, patience_s=0.2)).capture()
    assert gang.Park not in nodes.files_at
