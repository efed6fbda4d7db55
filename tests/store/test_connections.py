import asyncio

import pytest

from towline.host.tasks import Tasks
from towline.store.connections import Connections
from towline.store.stragglers import Pace


class Line:
    def close(self):
        pass


class Dialler:
    """Each dial ends when the test says how."""

    def __init__(self):
        self.dials = []
        self.connections = Connections(self._dial, Tasks(pytest.fail))

    async def _dial(self):
        self.dials.append(asyncio.get_running_loop().create_future())
        return await self.dials[-1]

    async def callers(self, count):
        callers = [asyncio.create_task(self.connections.take()) for _ in range(count)]
        await asyncio.sleep(0.01)
        return callers


async def test_callers_take_a_connection_that_comes_free_in_turn_and_add_no_dials():
    dialler, line = Dialler(), Line()
    waiting = await dialler.callers(3)
    for _ in range(10):
        dialler.connections.give_back(line)
        assert await waiting.pop(0) is line
        waiting += await dialler.callers(1)
    assert len(dialler.dials) == 3
    for dial in dialler.dials:
        dial.set_result(Line())
    assert len(set(await asyncio.gather(*waiting))) == 3


async def test_a_failed_dial_fails_a_caller_only_if_no_other_is_left_for_it():
    dialler = Dialler()
    dialler.connections.open(3)
    first, second = await dialler.callers(2)
    dialler.dials[0].set_exception(ConnectionRefusedError())
    await asyncio.sleep(0.01)
    assert not first.done()
    for dial in dialler.dials[1:]:
        dial.set_exception(TimeoutError())
    assert [type(each) for each in await asyncio.gather(first, second, return_exceptions=True)] == [TimeoutError] * 2


async def test_a_connection_outlives_a_caller_that_gives_up():
    dialler, line = Dialler(), Line()
    (caller,) = await dialler.callers(1)
    dialler.connections.give_back(line)
    caller.cancel()
    await asyncio.wait([caller])
    assert await dialler.connections.take() is line
    dialler.dials[0].set_result(Line())
    await asyncio.sleep(0.01)
    assert dialler.connections.count_idle() == 1


async def test_a_burst_of_callers_is_dialled_for_only_while_some_still_wait():
    dialler = Dialler()
    waiting = await dialler.callers(24)
    dialler.dials[0].set_result(line := Line())
    await waiting.pop(0)
    assert len(dialler.dials) <= 5
    while waiting:
        dialler.connections.give_back(line)
        await waiting.pop(0)
    await asyncio.sleep(0.01)
    for dial in dialler.dials[1:]:
        dial.set_result(Line())
    await asyncio.sleep(0.01)
    assert dialler.connections.dials == 0 and len(dialler.dials) == 5


async def test_callers_that_keep_coming_do_not_keep_the_first_waiting_for_a_dead_server():
    dialler = Dialler()
    first = await dialler.callers(24)
    for failed in range(4):
        await dialler.callers(1)
        dialler.dials[failed].set_exception(TimeoutError())
    assert {type(each) for each in await asyncio.gather(*first, return_exceptions=True)} == {TimeoutError}
    for dial in dialler.dials[4:]:
        dial.set_result(Line())


async def test_a_stream_that_lagged_is_taken_only_when_no_other_is_idle():
    connections, quick, slow = Dialler().connections, Line(), Line()
    connections.give_back(quick)
    connections.give_back(slow, is_slow=True)
    assert [await connections.take(), await connections.take()] == [quick, slow]


def test_only_a_long_fetch_that_was_far_slower_than_the_last_has_lagged():
    pace = Pace(has_other_gateway=True, is_pinned=True)
    assert not pace.lags(32 << 20, 100.0)
    pace.note(16 << 20, 0.5)
    assert pace.lags(32 << 20, 3.0) and not pace.lags(32 << 20, 2.0) and not pace.lags(4 << 20, 100.0)
