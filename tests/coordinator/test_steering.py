"""The coordinator's side of transfers: their places, their progress, and cuts out of reach. All is simulated."""

import asyncio

import pytest

from tests.coordinator.test_repair_room import watch_requests
from tests.coordinator.test_stuck_copies import Rig
from tests.simulation import parts
from tests.simulation.stores import WatchedRequests
from tests.simulation.world import TIMING
from tests.support.scene import Scene
from towline.coordinator.state.checkpoints import Checkpoints
from towline.coordinator.state.context import Context
from towline.coordinator.state.dispatch import Dispatch
from towline.coordinator.state.storage.replication import Replication
from towline.protocol import api
from towline.protocol.store import MakeDurable, Offer, Put, Steer
from towline.protocol.transfers import Priority, Urgency
from towline.scheduler.events import TransferProgressed
from towline.scheduler.instructions import Reorder
from towline.store.api import StoreError


def around_requests(monkeypatch, before):
    """`before` is awaited with the server and each request, and may refuse it."""
    answer = WatchedRequests._answer

    async def watched(requests, peer, request, chunks):
        await before(requests._server, request)
        return await answer(requests, peer, request, chunks)

    monkeypatch.setattr(WatchedRequests, "_answer", watched)


@pytest.fixture
def no_early_copies(monkeypatch):
    def refuse(site, request):
        if isinstance(request, Offer):
            raise StoreError("it takes no offers")

    watch_requests(monkeypatch, refuse)


def test_a_slow_write_is_reported_to_the_planner_and_takes_the_place_that_it_is_then_given(monkeypatch):
    told, orders, priorities, leaders = [], [], [], []
    tell, ask = Context.tell, Checkpoints.ask

    def ask_with_priority(checkpoints, job, order):
        order.priority = Priority(1000.0, 7.0, 10**9)
        leaders.append(checkpoints)
        ask(checkpoints, job, order)

    async def slowly(server, request):
        if isinstance(request, Steer):
            orders.extend(each for each in request.orders if not each.is_copy)
        if isinstance(request, Put) and request.hold.epoch:
            priorities.append(request.priority)
            await asyncio.sleep(4)

    monkeypatch.setattr(Checkpoints, "ask", ask_with_priority)
    monkeypatch.setattr(Context, "tell", lambda context, event: (told.append(event), tell(context, event)))
    around_requests(monkeypatch, slowly)
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=200, checkpoint_every_s=30)
    scene.until(lambda: any(isinstance(each, TransferProgressed) for each in told))
    news = next(each for each in told if isinstance(each, TransferProgressed))
    assert (news.job, news.cut, news.source, news.target) == (job, None, None, "b")
    assert priorities[0].worth_s == orders[0].priority.worth_s == 7 and 990 < orders[0].priority.due_in_s < 1000
    leaders[-1].reorder(scene.record(job), Reorder(job=job, urgency=Urgency.RESCUE, priority=Priority(5.0, 9.0)))
    scene.until(lambda: (orders[-1].urgency, orders[-1].priority.worth_s) == (Urgency.RESCUE, 9), 2)
    assert orders[-1].version > orders[0].version


def test_a_new_leader_gives_an_inherited_copy_a_place(monkeypatch):
    orders = []

    async def slowly(server, request):
        if isinstance(request, Steer):
            orders.extend(each for each in request.orders if each.is_copy and "/" in each.name)
        if isinstance(request, MakeDurable) and request.hold:
            await asyncio.sleep(20)

    around_requests(monkeypatch, slowly)
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=200, checkpoint_every_s=30)
    scene.until(lambda: scene.record(job).candidates and orders)
    scene.faults.strike("coordinator_crash", "a", 1)
    name, term = orders[0].name, orders[0].version[0]
    scene.until(lambda: any(each.name == name and each.version[0] > term for each in orders))
    priority = next(each.priority for each in orders if each.name == name and each.version[0] > term)
    assert priority.worth_s > 0 and priority.size_bytes > 0
    scene.settle()


def only_holder(scene, chunk):
    """A late write is repeated, so two servers may have it."""
    server, *others = scene.servers_with(chunk)
    for other in others:
        scene.stores.destroy(other, [chunk])
        other.stop(0.001)
    return server


def stopped_with_one_copy(scene, monkeypatch, work_s):
    """Returns the job, and a server that alone has its cut's root."""
    is_held_up = [True]

    async def hold_up(server, request):
        while isinstance(request, MakeDurable) and request.hold and is_held_up:
            await asyncio.sleep(0.1)

    around_requests(monkeypatch, hold_up)
    job = scene.submit(ranks=4, steps=int(4 * work_s), checkpoint_every_s=10_000)
    scene.until(lambda: scene.record(job).ranks == "running")
    scene.wait(work_s)
    queue = scene.queues[scene.site_of(job)]
    for allocation in queue.running:
        queue.preempt(allocation, "preempted", TIMING.lease_s)
    scene.until(lambda: scene.record(job).candidates and scene.record(job).ranks == "gone")
    server = only_holder(scene, scene.record(job).candidates[-1].root)
    is_held_up.clear()
    return job, server


@pytest.mark.parametrize("down_s", [3 * TIMING.patience_s, 400])
@pytest.mark.usefixtures("no_early_copies")
def test_a_stopped_job_waits_for_an_absent_server_for_as_long_as_its_cut_took_to_compute(monkeypatch, down_s):
    scene = Scene("ab", compute="b")
    job, server = stopped_with_one_copy(scene, monkeypatch, 120)
    server.stop(down_s)
    began_s = scene.kernel.now_s
    scene.until(lambda: "it waits for its newest cut" in scene.status(job).reason, TIMING.patience_s, 0.5)
    scene.until(lambda: scene.record(job).epoch > 1, 200, 0.5)
    assert bool(scene.record(job).kept) == (down_s < 120)
    assert min(down_s, 120) <= scene.kernel.now_s - began_s < min(down_s, 120) + 2 * TIMING.patience_s


@pytest.mark.usefixtures("no_early_copies")
def test_a_job_that_waits_for_an_absent_server_can_be_cancelled(monkeypatch):
    scene = Scene("ab", compute="b")
    job, server = stopped_with_one_copy(scene, monkeypatch, 200)
    server.stop(1000)
    scene.wait(2 * TIMING.patience_s)
    scene.users[-1].cancel(job)
    scene.until(lambda: scene.record(job).outcome == "cancelled", 2 * TIMING.patience_s, 0.5)


@pytest.mark.usefixtures("no_early_copies")
def test_every_site_goes_on_deleting_while_one_server_is_away_with_the_only_copy_of_a_manifest(monkeypatch):
    scene = Scene("ab", compute="b", node_limit=3)
    job, server = stopped_with_one_copy(scene, monkeypatch, 170)
    root = scene.record(job).candidates[-1].root
    server.disk.database.execute("DELETE FROM names")
    for other in (each for servers in scene.stores.servers.values() for each in servers if each is not server):
        other.disk.database.execute("DELETE FROM names WHERE manifest = ?", [root])
        other.stop(0.001)
    server.stop(150)
    scene.wait(TIMING.patience_s)
    other = scene.submit(steps=200, checkpoint_every_s=10)
    scene.until_checkpoints(other, 1)
    garbage = scene.record(other).kept[0].root
    scene.until(lambda: not scene.servers_with(garbage), 100, 1)
    assert not server.host.up
    scene.until(lambda: scene.record(job).epoch > 1, 300, 0.1)
    assert scene.record(job).kept[-1].root == root


@pytest.mark.usefixtures("no_early_copies")
def test_a_running_job_is_cut_again_whole_as_soon_as_its_cut_is_stuck_on_an_absent_server(monkeypatch):
    monkeypatch.setattr(parts, "STEPS_PER_BLOCK", 1000)  # so that every later cut builds on the first
    scene = Scene(compute="bc")
    scene.copy_s = 1.0
    job = scene.submit(steps=400, checkpoint_every_s=10_000)
    scene.until(lambda: scene.gangs and scene.gangs[0].steps >= 20)
    scene.ask(api.Drain(site=scene.site_of(job), draining=True))
    scene.until(lambda: scene.record(job).candidates, step_s=0.005)
    server = only_holder(scene, scene.stores.contents[scene.record(job).candidates[0].root].state.blocks[0])
    server.stop(1000)
    scene.until(lambda: scene.record(job).checkpoints, 0.8 * TIMING.patience_s)
    assert scene.record(job).epoch == 1


def test_a_copy_that_is_never_answered_is_tried_through_another_server(monkeypatch):
    wedged = []

    async def wedge(server, request):
        if (
            isinstance(request, MakeDurable)
            and request.hold
            and server.host.site == "a"
            and server in (wedged or [server])
        ):
            wedged[:] = [server]
            await asyncio.Event().wait()

    around_requests(monkeypatch, wedge)
    scene = Scene("ab", compute="b")
    job = scene.submit(ranks=4, steps=200, checkpoint_every_s=10_000)
    scene.until(lambda: scene.gangs and scene.gangs[0].steps >= 20)
    for allocation in scene.queues["b"].running:
        scene.queues["b"].preempt(allocation, "preempted", TIMING.lease_s)
    scene.until(lambda: wedged)
    scene.until(lambda: scene.record(job).epoch > 1, 3 * TIMING.patience_s, 0.5)
    assert scene.record(job).kept


def test_a_cut_whose_store_is_heard_after_its_agent_is_sent_to_one_other_site(monkeypatch):
    asked, begin_try = [], Replication._try

    def watched(replication, copying, site):
        begin_try(replication, copying, site)
        asked.extend([{*copying.flying, *copying.done}] if copying.is_cut else [])

    monkeypatch.setattr(Replication, "_try", watched)
    scene = Scene(compute="b")
    job = scene.submit(ranks=4, steps=200, checkpoint_every_s=10_000)
    scene.until(lambda: scene.gangs and scene.gangs[0].steps >= 20)
    scene.faults.strike("site_cut_off", "b", 40)
    for allocation in scene.queues["b"].running:
        scene.queues["b"].preempt(allocation, "preempted", TIMING.lease_s)
    scene.wait(35)
    scene.faults.strike("storage_down", "b", 20)
    scene.until(lambda: scene.record(job).checkpoints)
    assert {"a"} in asked and not any({"a", "c"} <= sites for sites in asked)


@pytest.mark.parametrize("seed", range(2, 10))
def test_a_source_that_returns_between_two_probes_keeps_its_place(seed):
    scene = Scene(compute="b", seed=seed)
    job = scene.submit(ranks=4, steps=200, checkpoint_every_s=10_000)
    scene.until(lambda: scene.gangs and scene.gangs[0].steps >= 20)
    scene.faults.strike("site_cut_off", "b", 40)
    for allocation in scene.queues["b"].running:
        scene.queues["b"].preempt(allocation, "preempted", TIMING.lease_s)
    scene.wait(35)
    scene.faults.strike("storage_down", "b", 20)
    scene.until(lambda: scene.record(job).checkpoints)
    assert "b" in scene.record(job).checkpoints[0].sites


def test_a_cut_that_nodes_take_by_themselves_has_a_deadline_and_a_worth(monkeypatch):
    writes = []
    watch_requests(monkeypatch, lambda _, each: isinstance(each, Put) and each.hold.epoch and writes.append(each))
    scene = Scene("ab", compute="b")
    scene.submit(ranks=4, steps=200, checkpoint_every_s=10_000)
    scene.until(lambda: scene.gangs and scene.gangs[0].steps >= 20)
    scene.faults.strike("coordinator_crash", "a", 100)
    for allocation in scene.queues["b"].running:
        scene.queues["b"].preempt(allocation, "preempted", 30.0)
    scene.until(lambda: writes, 0.9 * TIMING.lease_s)  # before their lease has run out
    assert writes[0].urgency == Urgency.RESCUE
    assert 20 < writes[0].priority.due_in_s < 30 and writes[0].priority.worth_s > 4 * 15


@pytest.mark.usefixtures("no_early_copies")
def test_no_cut_builds_on_an_uncounted_one_after_a_server_of_its_site_has_left(monkeypatch):
    orders, cut = [], Dispatch._cut

    async def hold_up(server, request):
        if isinstance(request, MakeDurable) and request.hold:
            await asyncio.Event().wait()

    around_requests(monkeypatch, hold_up)
    monkeypatch.setattr(Dispatch, "_cut", lambda *arguments: orders.append(order := cut(*arguments)) or order)
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=200, checkpoint_every_s=30)
    scene.until(lambda: scene.record(job).candidates)
    scene.stores.servers["b"][1].stop(1000)
    scene.wait(TIMING.lease_s)
    assert not scene.record(job).incarnation.troubled_cut
    for allocation in scene.queues["b"].running:
        scene.queues["b"].preempt(allocation, "preempted", TIMING.lease_s)
    scene.until(lambda: orders[-1].stay_parked)
    assert orders[-1].whole and not orders[0].whole


def test_a_site_must_confirm_a_cut_again_once_a_collection_has_passed_over_its_manifest():
    rig = Rig()
    early = rig.copying.flying["b"]
    rig.replication.confirm_again("b", ["root"])
    rig.replication.copied(early, 100)
    assert not rig.copying.durable
    rig.replication.confirm_again("a", ["root"])
    rig.replication.copied(rig.copying.flying["b"], 100)
    assert not rig.copying.durable
    rig.replication.copied(rig.copying.flying["a"], 100)
    assert rig.copying.durable


def test_a_reader_hears_which_servers_are_away():
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=2)
    scene.until(lambda: scene.record(job).outcome)
    pin = api.Pin(id=job, root=scene.record(job).output, for_s=1)
    assert scene.ask(pin) == {}
    scene.stores.servers["b"][1].stop(1000)
    scene.until(lambda: scene.ask(pin) == {"b": [1]}, TIMING.lease_s, 1)
