"""Repairs take no more room than a site has, and a server that is away stops nothing that does not need it."""

import itertools
import random
from types import SimpleNamespace

import pytest

from tests.simulation.stores import WatchedRequests
from tests.simulation.world import TIMING
from tests.support.scene import Scene
from towline.coordinator.state.records import Copies
from towline.coordinator.state.storage.replication import Replication
from towline.protocol import api
from towline.protocol.store import BeginCollection, MakeDurable, Usage
from towline.protocol.transfers import Urgency
from towline.store.api import StoreError


def watch_requests(monkeypatch, look):
    """`look` is given the site and each request that a store server gets, and may refuse it."""
    answer = WatchedRequests._answer

    async def watched(requests, peer, request, chunks):
        look(requests._server.host.site, request)
        return await answer(requests, peer, request, chunks)

    monkeypatch.setattr(WatchedRequests, "_answer", watched)


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("is_outage", [True, False])
def test_repairs_of_any_sizes_together_stay_within_the_room_and_use_it(seed, is_outage):
    """All are whole at a. b is away, or has lost them too. c has 10,000 bytes, and a running job's cut needs 1,000."""
    draw, orders, scene = random.Random(seed), [], Scene("abc", compute="b")
    scene.ask(api.GetSites())
    sizes = {str(number): draw.choice([10, 200, 3000, 20_000]) + draw.randrange(200) for number in range(60)}
    copies = {root: Copies(sites=["a", "b"] if is_outage else ["a"]) for root in sizes}
    context = SimpleNamespace(now_s=0.0, timing=TIMING, deployment=scene.deployment, instruct=orders.append)
    context.tables, context.new_ticket = SimpleNamespace(copies=copies), itertools.count().__next__
    replication = Replication(context)
    a, b, c = replication.storage.values()
    a.usage, b.down_since_s, c.next_cut_bytes = Usage(servers_up=1), 0.0, 1000
    repairs = [replication.begin(root, ["a"], copies[root].sites, lambda: None, is_repair=True) for root in sizes]
    room_bytes, stored_bytes = 8500 if is_outage else 10_000, 0
    for step in range(1500):
        context.now_s += 0.25
        if step % 10 == 9:
            c.usage = Usage(stored_bytes=stored_bytes, free_bytes=10_000 - stored_bytes, servers_up=1)
            c.repair_room.probed()
        for _ in range(min(len(orders), draw.randrange(8))):
            order = orders.pop(draw.randrange(len(orders)))
            lacking_bytes = sizes[order.root] if order.site == "c" else 0
            if lacking_bytes > order.most_bytes:
                replication.copied(order.ticket, StoreError("too full", "too_large"))
            else:
                stored_bytes += lacking_bytes
                replication.copied(order.ticket, sizes[order.root])
        replication.tick()
    assert 0 <= room_bytes - stored_bytes < min(sizes[each.root] for each in repairs if not each.durable)


def test_the_repairs_for_a_server_that_is_away_are_told_how_much_they_may_take(monkeypatch):
    repairs, scene = [], Scene("ab", compute="b")
    job = scene.submit(steps=5)
    scene.until(lambda: scene.record(job).outcome)
    watch_requests(monkeypatch, lambda _, each: isinstance(each, MakeDurable) and repairs.append(each))
    scene.servers_with(scene.record(job).output)[0].stop(200)
    scene.until(lambda: repairs)
    assert all(each.urgency == Urgency.REPAIR and each.most_bytes is not None for each in repairs)


def test_an_output_that_waits_for_room_is_not_made_again_for_a_server_that_never_had_any_of_it(monkeypatch):
    def refuse_outputs(site, request):
        if site == "a" and isinstance(request, MakeDurable) and request.afresh:
            raise StoreError("the store at a is too full", "too_large")

    scene = Scene("ab", compute="b")
    scene.stores.servers["b"][1].stop(10_000)
    watch_requests(monkeypatch, refuse_outputs)
    job = scene.submit(steps=5)
    scene.until(lambda: scene.record(job).exit)
    scene.wait(5 * TIMING.patience_s)
    monkeypatch.undo()
    scene.until(lambda: scene.record(job).outcome)
    assert (scene.status(job).state, len(scene.status(job).incarnations)) == ("completed", 1)


def test_the_older_checkpoint_makes_room_once_the_newest_is_whole_without_the_absent_server():
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=2000, checkpoint_every_s=30)
    scene.until_checkpoints(job, 2)
    newest, (absent, other) = scene.record(job).kept[-1], scene.stores.servers["a"]
    absent.stop(1000)
    scene.faults.strike("storage_full", "b", 1000)
    scene.until(lambda: scene.record(job).kept == [newest])
    assert other.disk.chunks.keys() >= set(scene.stores.contents[newest.root].chunks)


def test_the_copies_at_a_site_that_answers_but_cannot_be_audited_are_made_again_once(monkeypatch):
    scene, copies = Scene("abc", compute="b"), []
    job = scene.submit(steps=5)
    scene.until(lambda: scene.record(job).outcome)

    def refuse_audits(site, request):
        copies.extend([request] if isinstance(request, MakeDurable) else [])
        if site == "b" and isinstance(request, BeginCollection) and request.audit:
            raise StoreError("its bucket cannot be listed")

    watch_requests(monkeypatch, refuse_audits)
    scene.until(lambda: len(scene.checker.holders()[scene.record(job).output]) == 3, limit_s=800, step_s=1)
    scene.wait(TIMING.patience_s)
    copies.clear()
    scene.wait(TIMING.patience_s)
    assert not copies
