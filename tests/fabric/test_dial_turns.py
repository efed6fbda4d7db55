import asyncio

from tests.support.mesh import until
from towline.host.tasks import cancel_all
from towline.pilot.fabric.dial_turns import DialTurns


async def test_a_wide_jobs_node_dials_a_few_at_a_time():
    turns, under_way, counts = DialTurns(nodes=64, longest_turn_s=1e6), set(), []

    async def dial(number):
        async with turns.take():
            under_way.add(number)
            await asyncio.sleep(0)
            counts.append(len(under_way))
            under_way.remove(number)

    await asyncio.gather(*map(dial, range(50)))
    assert len(counts) == 50 and max(counts) == 2


async def test_dials_that_hang_let_the_next_begin():
    turns, begun = DialTurns(nodes=1000, longest_turn_s=0.01), []

    async def hang():
        async with turns.take():
            begun.append(None)
            await asyncio.Future()

    dials = [asyncio.create_task(hang()) for _ in range(3)]
    await until(lambda: len(begun) == 3)
    await cancel_all(dials)
