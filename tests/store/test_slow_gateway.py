"""A copy between sites goes round a gateway that carries next to nothing."""

import asyncio
import contextlib

import pytest

from tests.store.steps import assert_readable, write
from tests.support.stores import Stores
from towline.host.clock import now_s
from towline.store.api import MAX_CHUNK_BYTES
from towline.store.stragglers import Pace, Tries


@contextlib.asynccontextmanager
async def crawling(gateway, top, holds_back):
    """It passes handshakes at once. Each connection that has carried 512 KB then stands still if `holds_back()`."""
    path = top / f"slow-{gateway.public[-1]}"
    gateway.public, gateway.listen = f"unix:{path}", gateway.public

    async def pass_on(reader, writer):
        passed_bytes = 0
        while data := await reader.read(1 << 16):
            if passed_bytes < 1 << 19 <= (passed_bytes := passed_bytes + len(data)) and holds_back():
                return
            writer.write(data)
        writer.close()

    async def relay(*caller):
        callee = await asyncio.open_unix_connection(top / gateway.listen.removeprefix("unix:"))
        stack.append((caller, callee))
        await asyncio.gather(pass_on(caller[0], callee[1]), pass_on(callee[0], caller[1]), return_exceptions=True)

    stack = []
    server = await asyncio.start_unix_server(relay, path)
    try:
        yield
    finally:
        server.close()
        for _, writer in (end for ends in stack for end in ends):
            writer.close()


async def test_a_copy_does_not_wait_for_the_connections_that_crawl(tmp_path):
    """The gateway that it takes first holds all back, for less than this lease."""
    stores, taken = Stores(tmp_path, servers=1, gateways=2, lease_s=600), []
    one, other = (
        crawling(gateway, tmp_path, lambda index=index: taken.append(index) or taken[0] == index)
        for index, gateway in enumerate(stores.home.deployment.sites["a"].gateways)
    )
    async with one, other, stores, asyncio.timeout(120):
        root, chunks = await write(stores.client("a"), "a", sizes=[MAX_CHUNK_BYTES] * 12)
        await stores.admin().make_durable(root, "b", ["a"])
        assert set(taken) == {0, 1}
        stores.kill("a", 0)
        await assert_readable(stores.client("b"), chunks)


async def test_nor_does_a_copy_of_one_chunk_that_has_no_other_to_be_compared_with(tmp_path):
    """The gateway that it takes first is the slow one."""
    stores, verdicts = Stores(tmp_path, servers=1, gateways=2, lease_s=600), [True]
    one, other = (
        crawling(gateway, tmp_path, lambda: verdicts and verdicts.pop())
        for gateway in stores.home.deployment.sites["a"].gateways
    )
    async with one, other, stores, asyncio.timeout(120):
        root, chunks = await write(stores.client("a"), "a", sizes=[MAX_CHUNK_BYTES])
        await stores.admin().make_durable(root, "b", ["a"])
        assert not verdicts
        stores.kill("a", 0)
        await assert_readable(stores.client("b"), chunks)


@pytest.mark.parametrize(
    ("has_measure", "is_pinned", "crawls", "is_ended"),
    [
        (False, False, False, False),
        (False, False, True, True),
        (True, False, False, True),
        (True, True, False, False),
        (True, True, True, True),
    ],
)
def test_a_late_fetch_that_moves_is_ended_only_if_another_way_is_known_to_be_faster(
    has_measure, is_pinned, crawls, is_ended
):
    pace = Pace(has_other_gateway=True, is_pinned=is_pinned)
    if has_measure:
        pace.note(MAX_CHUNK_BYTES, 0.1)
    assert pace.gives_up(now_s() - 2, 2, crawls=crawls) == is_ended


@pytest.mark.parametrize(
    ("has_other_gateway", "is_pinned", "crawls", "later_waits_s"),
    [(True, False, True, [5, 9, 17, 33]), (True, False, False, []), (True, True, True, []), (False, False, True, [])],
)
def test_a_stuck_fetch_is_ended_ever_later_once_its_tries_are_used_up(
    has_other_gateway, is_pinned, crawls, later_waits_s
):
    tries = Tries(Pace(has_other_gateway=has_other_gateway, is_pinned=is_pinned))
    tries.pace.note(MAX_CHUNK_BYTES, 0.1)
    assert [tries.gives_up(now_s(), 2, crawls=True) for _ in range(4)] == [True, True, True, False]
    waits_s = [next((s for s in range(60) if tries.gives_up(now_s(), s, crawls=crawls)), None) for _ in range(4)]
    assert list(filter(None, waits_s)) == later_waits_s
