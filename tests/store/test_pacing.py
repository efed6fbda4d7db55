import pytest

from tests.support.stores import Stores
from towline.protocol.deployment import LinkConfig
from towline.store import spanning
from towline.store.fleet import Fleet
from towline.store.server import pacing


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
