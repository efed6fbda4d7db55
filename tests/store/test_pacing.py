import asyncio
import socket
from types import SimpleNamespace

import pytest

from tests.support.stores import Stores
from towline.host.tasks import cancel_all
from towline.protocol.deployment import LinkConfig
from towline.protocol.transfers import Urgency
from towline.store import spanning, stragglers
from towline.store.api import MAX_CHUNK_BYTES
from towline.store.fleet import Fleet
from towline.store.server import pacing
from towline.store.wire import Wire


async def test_a_copy_leaves_room_unless_it_knows_that_no_job_spans(tmp_path, monkeypatch):
    stores, clock = Stores(tmp_path, "abc"), [100.0]
    stores.home.deployment.links[:] = [LinkConfig(between=("a", "b"), rtt_ms=20, bytes_s=1e8)]
    monkeypatch.setattr(spanning, "now_s", lambda: clock[0])
    pacer = pacing.Pacer(fleet := Fleet(stores.network("proxy", "a")), "a")
    shared, free = pytest.approx(pacing.SHARED_LINK_SHARE * 1e8), pytest.approx(pacing.FREE_LINK_SHARE * 1e8)
    assert pacer.bytes_s("b") == shared
    for spanned, expected in [([], free), (["b", "c"], shared), (["a", "c"], shared), ([], free)]:
        fleet.spanning.note(spanned)
        assert pacer.bytes_s("b") == expected
    clock[0] += stores.home.deployment.timing.lease_s + 1
    assert pacer.bytes_s("b") == shared


async def test_requests_that_are_given_up_cost_a_slow_link_one_turn_and_an_urgent_one_goes_next(tmp_path):
    stores, booked = Stores(tmp_path, "ab", servers=1), asyncio.Queue()
    stores.home.deployment.links[:] = [LinkConfig(between=("a", "b"), rtt_ms=20, bytes_s=1e6)]
    pacer = pacing.Pacer(Fleet(stores.network("store", "a")), "a")
    pacer.reserve = lambda _, size_bytes: booked.put_nowait(size_bytes) or 3600.0

    def ask(size_bytes, urgency=Urgency.PERIODIC):
        return asyncio.create_task(pacer.await_turn("b", size_bytes, urgency))

    first, *others = (ask(MAX_CHUNK_BYTES - number) for number in range(20))
    assert await booked.get() == MAX_CHUNK_BYTES
    urgent = ask(1 << 20, Urgency.RESCUE)
    await cancel_all(others[:-1])
    await cancel_all([first])
    assert await booked.get() == 1 << 20
    await cancel_all([urgent])
    assert await booked.get() == MAX_CHUNK_BYTES - 19
    await cancel_all(others)


@pytest.mark.parametrize("says_it_works", [True, False])
async def test_a_fetch_is_not_late_while_its_source_says_that_it_is_still_working(monkeypatch, says_it_works):
    clock, keys = [0.0], {"send_key": bytes(32), "receive_key": bytes(32)}
    for module in ("stragglers", "wire"):
        monkeypatch.setattr(f"towline.store.{module}.now_s", lambda: clock[0])
    near, far = (Wire(SimpleNamespace(sock=end, peer="", silence_s=600, **keys)) for end in socket.socketpair())
    tries = stragglers.Tries(stragglers.Pace(has_other_gateway=True, is_pinned=False))
    with stragglers.WatchedFetch(tries, lambda _: None, near) as fetch:
        clock[0] = 60.0
        if says_it_works:
            far._say_still_working()
        await far.reply(None)
        near._read_header()
        fetch._timer.cancel()
        fetch._look()
    assert fetch.was_ended != says_it_works
    near.close(), far.close()
