"""Where members restart when many leave one site together."""

from collections import Counter

import pytest

from tests.support.scheduling import Bench, ended, only, site
from towline.protocol.deployment import LinkConfig
from towline.scheduler import events
from towline.scheduler.instructions import CopyCut, CutJob, PlaceJob, RequestPilot

MB, SIZE_BYTES, LINK_BYTES_S = 10**6, 700 * 10**6, 60 * 10**6


def lose_pilots(jobs, storage_bytes_s):
    """Each job has a cut at `a` alone. Returns the bench, and the target of each copy."""
    alike = {"node_limit": 8, "queue_wait_s": 1, "max_nodes_per_pilot": 1, "uplink_bytes_s": 2 * LINK_BYTES_S}
    sites = {name: site(storage_bytes_s=storage_bytes_s if name == "a" else 600 * MB, **alike) for name in "abc"}
    links = [LinkConfig(between=tuple(two), rtt_ms=10, bytes_s=LINK_BYTES_S) for two in ("ab", "ac", "bc")]
    bench = Bench(links=links, **sites)
    for job in jobs:
        bench.tell(bench.running("a", job))
        bench.submit(job, 1, state_bytes=SIZE_BYTES, time_s=3600)
        bench.tell(events.JobStarted(job=job))

    def store(order):
        if isinstance(order, CutJob):
            return events.CutStored(job=order.job, cut=order.request, sites=["a"], size_bytes=SIZE_BYTES, store_s=4)

    bench.wait(1, store)
    for order in only(CutJob, bench.orders):
        bench.tell(store(order))
    bench.wait(900, store)
    bench.orders.clear()
    bench.tell(*(ended("a", job, "expired") for job in jobs), *(events.JobVacated(job=job) for job in jobs))
    return bench, {copy.job: copy.copy_to[1] for copy in only(CopyCut, bench.orders)}


def requested(bench):
    return Counter({name: len(each.queued) for name, each in bench.scheduler.state.sites.items()})


def test_members_restart_where_their_copies_go_if_restores_would_hold_up_the_copies():
    bench, targets = lose_pilots("123456", 180 * MB)
    assert requested(bench) == Counter(targets.values()) == Counter("bbbccc")
    bench.grant(only(RequestPilot, bench.orders))
    pilots = {order.pilot: order.site for order in only(RequestPilot, bench.orders)}
    copies = {copy.job: copy for copy in only(CopyCut, bench.orders)}  # one that has not begun may follow its slots
    for copy in copies.values():
        bench.tell(events.CutCommitted(job=copy.job, cut=copy.cut, sites=copy.copy_to[:2]))
    targets = {job: copy.copy_to[1] for job, copy in copies.items()}
    assert {order.job: pilots[order.shares[0].pilot] for order in only(PlaceJob, bench.orders)} == targets


@pytest.mark.parametrize("jobs, storage_bytes_s", [("123456", 600 * MB), ("1", 180 * MB)])
def test_they_restart_at_their_own_site_if_its_storage_has_time(jobs, storage_bytes_s):
    bench, _ = lose_pilots(jobs, storage_bytes_s)
    assert requested(bench) == Counter("a" * len(jobs))
