"""Each test breaks one rule in the real code, and requires the simulation's checker to say so."""

import asyncio
import inspect
import re
import signal
import sys
import textwrap
from unittest import mock

import msgspec
import pytest

from tests.simulation import disks
from tests.simulation.breach import Breach
from tests.simulation.world import World
from tests.support.scene import ADMIN, Scene
from towline.coordinator import leader
from towline.coordinator.control.api import Deposed
from towline.coordinator.state.incarnations import Incarnations
from towline.coordinator.state.instructions import Collect
from towline.coordinator.state.machine import transitions
from towline.coordinator.state.nodes.agents import Agents
from towline.coordinator.state.storage.replication import Replication
from towline.coordinator.state.storage.retention import Retention
from towline.coordinator.state.submissions import Submissions
from towline.pilot.lead.cutter import Cutter
from towline.pilot.lead.lead import Lead
from towline.pilot.node.cut import NodeCut
from towline.pilot.node.incarnation import NodeIncarnation
from towline.pilot.proxy.proxy import Proxy
from towline.pilot.proxy.uplink import Uplink
from towline.protocol.api import GetJobs
from towline.protocol.gang import NodeStored
from towline.protocol.jobs import Stored
from towline.protocol.store import Keep
from towline.store.api import StoreError
from towline.store.server import index
from towline.store.server.chunk_table import ChunkTable
from towline.store.server.collection import Collector
from towline.store.server.fence import Fence
from towline.store.server.inspection import Inspector
from towline.store.server.marking import Marker
from towline.store.server.packs import Packs
from towline.store.server.roots import Roots
from towline.store.writer import SiteWriter


def after(cls, name, change):
    """A patch that passes the instance and what the real method returned through `change`."""
    real = getattr(cls, name)
    return lambda: (cls, name, lambda self, *args, **options: change(self, real(self, *args, **options)))


def replaced(cls, name, method):
    return lambda: (cls, name, method)


def edited(cls, name, old, new):
    """A patch that changes the method's source."""

    def patch():
        source, made = textwrap.dedent(inspect.getsource(getattr(cls, name))), {}
        assert old in source, f"{cls.__name__}.{name} has changed; break the same rule in its new form"
        exec(source.replace(old, new), vars(sys.modules[cls.__module__]), made)
        return cls, name, made[name]

    return patch


async def do_nothing(*_):
    pass


def resume_from_the_oldest(self, job, order, real=Incarnations.place):
    job.kept = job.kept[::-1]
    return real(self, job, order)


def trust_the_queue(self, pilot, real=Incarnations.pilot_ended):
    real(self, pilot)
    for job in self.jobs_on(pilot.news.id):
        self.active[job].fences.clear()


def say_gone_and_stop_later(self, incarnation, real=Proxy._stop):
    self._forget(incarnation)
    self._tasks.start(do_nothing()).get_loop().call_later(5, real, self, incarnation)


def random_faults(complaint):
    """A broken build may break several promises, and any seed may meet another first."""
    for seed in range(200):
        try:
            World(seed).run()
        except Breach as breach:
            if re.search(complaint, str(breach)):
                raise


def running(ranks=8, steps=60, **options):
    scene = Scene(**options)
    job = scene.submit(ranks=ranks, steps=steps, checkpoint_every_s=2)
    scene.until_checkpoints(job, 2)
    return scene, job


def nodes_of(scene, job):
    return [hosted.node for hosted in scene.gangs[-1].hosted_launches.values()]


def a_wide_job_restarts():
    scene, job = running()
    scene.transit_s = 1.5
    for count in (4, 6, 8):
        scene.until_checkpoints(job, count)
        scene.kill_pilots()
    scene.settle()


def a_site_is_cut_off():
    scene, job = running(ranks=2)
    scene.faults.strike("site_cut_off", scene.site_of(job), 100)
    scene.settle()


def a_deposed_leader_goes_on():
    """Its control store stops answering, and its last errand sets out only after its successor's have been served."""
    scene, job = running(ranks=2, steps=200, replicas=3)
    old = scene.find_leader(None)
    old._term.commit = old._term.confirm = lambda *_: asyncio.Event().wait()
    scene.wait(1)
    scene.elect(force=True)
    scene.wait(10)
    scene.until_checkpoints(job, len(scene.record(job).checkpoints) + 1)
    assert old.leads and scene.find_leader(None) is not old
    old.host.soon(old._real._leader._stores.carry_out, Collect("a", False))
    scene.wait(5)
    old.host.soon(old._real._leader.give_up, Deposed("its control store has timed out"))
    scene.settle()


def a_proxy_thaws_with_a_lease_in_hand():
    """The answer to its renewal lies unread for as long as the job takes to restart."""
    scene, job = running(ranks=2)
    (node,) = nodes_of(scene, job)
    (channel,) = node._proxy._uplink._channels
    scene.until(lambda: channel._calls, step_s=0.0002)
    node.host.frozen = True
    scene.queues[node.host.site].kill(scene.queues[node.host.site].running[0], "expired", linger_s=100)
    scene.until(lambda: scene.record(job).epoch == 2)
    node.host.backlog.sort(key=lambda call: getattr(call.callback, "__name__", "") != "_arrive")
    node.host.thaw(at_once=False)
    scene.settle()


def a_rank_is_killed_as_a_cut_begins():
    scene, job = running(ranks=1)
    (node,) = nodes_of(scene, job)
    run = lambda: scene.record(job).incarnation  # noqa: E731
    scene.until(lambda: run().asked_cut == run().answered_cut, step_s=0.005)
    scene.until(lambda: run().asked_cut > run().answered_cut, step_s=0.005)
    node.signal_a_rank(signal.SIGKILL)
    scene.settle()


def a_proxy_thaws_as_it_begins_to_store():
    """Whether its late write gets to a server before the proxy gives the cut up depends on the seed."""
    for seed in (1, 2, 3):
        thaw_as_the_store_begins(seed)


def thaw_as_the_store_begins(seed):
    scene, job = running(ranks=2, steps=100, sites="ab", compute="b", max_nodes_per_pilot=1, seed=seed)
    (node,) = nodes_of(scene, job)
    (hosted,) = node._proxy._hosted.values()
    cutter, store = hosted.lead._cutter, hosted.lead._cutter.store

    async def freeze_and_store(*args, **options):
        """Before the first write, so that every write of this cut is late."""
        del cutter.store
        node.freeze(60)
        await asyncio.sleep(0.001)
        return await store(*args, **options)

    cutter.store = freeze_and_store
    scene.until(lambda: node.host.frozen)
    (allocation,) = [each for each in scene.queues["b"].running if node in each.nodes]
    scene.queues["b"].kill(allocation, "expired", linger_s=100)
    scene.settle()


def a_cut_fails_after_its_pages_are_stored():
    """They are collected before the next cut begins, unless the draws put that collection off."""
    for seed in (1, 2, 3):
        fail_a_cut_at_its_root(Scene("ab", compute="b", seed=seed))


def fail_a_cut_at_its_root(scene):
    job = scene.submit(ranks=2, steps=300, checkpoint_every_s=10)
    scene.until(lambda: scene.gangs and scene.gangs[-1].steps)
    (hosted,) = nodes_of(scene, job)[0]._proxy._hosted.values()
    cutter = hosted.lead._cutter

    async def fail_at_the_root(capture, request):
        del cutter._write
        await cutter._gang.ask_all(request, NodeStored)
        cutter.capture = capture_late
        raise StoreError("the root could not be written")

    async def capture_late(**options):
        await asyncio.sleep(30)
        vars(cutter).pop("capture", None)
        return await cutter.capture(**options)

    cutter._write = fail_at_the_root
    scene.settle()


def a_store_loses_power():
    scene, job = running()
    for server in scene.stores.servers[scene.site_of(job)]:
        server.stop(1, power_off=True)
        for _ in range(20):  # each time, a file that is not synced is lost only by an even chance
            server.disk.lose_power()
    scene.settle()


def a_site_rots_between_checkpoints():
    scene = Scene("ab", compute="b")
    scene.has_constant_files = True
    job = scene.submit(ranks=4, steps=300, checkpoint_every_s=30)
    scene.until_checkpoints(job, 2)
    older, newer = (scene.stores.contents[each.root].chunks for each in scene.record(job).kept)
    reused = [chunk for chunk in newer if chunk in older]
    assert reused
    for server in scene.stores.servers["a"]:
        in_files = [chunk for chunk in reused if chunk in server.disk.chunks and server.disk.has_file(chunk)]
        scene.stores.destroy(server, in_files, silently=True)
    scene.settle()


def the_index_cannot_be_read_for_a_while():
    scene, _ = running()
    for server in scene.stores.servers["b"]:
        server.disk.failing_until_s, server.disk.fails_index = scene.kernel.now_s + 20, True
    scene.settle()


def the_servers_with_a_root_are_down():
    """So small a cut would lie on one server, so it is spread over both as an upload is."""
    scene = Scene("ab", compute="b")
    with mock.patch.object(SiteWriter, "_to_own_site", lambda writer, chunks: writer._spread(writer._site, chunks)):
        job = scene.submit(ranks=4, steps=100, checkpoint_every_s=30)
        scene.until_checkpoints(job, 1)
    root = scene.record(job).kept[-1].root
    for server in scene.servers_with(root):
        server.stop(30)
    scene.settle()


def reads_fail_for_a_while():
    """The fault is drawn at random, and may spare the chunks that are needed. So it is then made to hit them all."""
    for hits_every_chunk in (False, True):
        scene = Scene("ab", compute="b")
        job = scene.submit(ranks=4, steps=100)
        scene.until_checkpoints(job, 1)
        for site in "ab":
            scene.faults.strike("storage_unreadable", site, 60)
            for server in scene.stores.servers[site] if hits_every_chunk else ():
                server.disk.failing_share, server.disk.fails_index = 1.0, False
        scene.kill_pilots()
        scene.settle()


def a_pilot_outlives_its_kill():
    scene, job = running(ranks=2)
    (node,) = nodes_of(scene, job)
    queue = scene.queues[node.host.site]
    queue.kill(next(each for each in queue.running if node in each.nodes), "expired", linger_s=60)
    node.host.freeze(40)
    scene.settle()


BROKEN_BUILDS = {
    # The coordinator
    "answers before the commit": (
        edited(
            leader.Leader,
            "_pump",
            "await self.term.commit(batch.changes)",
            "asyncio.ensure_future(self.term.commit(batch.changes))",
        ),
        random_faults,
        "not stored|false|was denied|was acknowledged",
    ),
    "forgets keys": (replaced(Submissions, "known", lambda *_: None), random_faults, "was acknowledged, but"),
    "waits for no lease": (replaced(Agents, "fences", lambda self, site: {}), a_pilot_outlives_its_kill, "lease"),
    "believes the queue": (replaced(Incarnations, "pilot_ended", trust_the_queue), a_pilot_outlives_its_kill, "lease"),
    "counts one copy": (
        after(Replication, "__init__", lambda self, _: setattr(self, "_needed", 1)),
        random_faults,
        "whole only at",
    ),
    "resumes from an older checkpoint": (
        replaced(Incarnations, "place", resume_from_the_oldest),
        random_faults,
        "skipped a checkpoint",
    ),
    "keeps no holds": (
        after(Retention, "keep", lambda _, keep: Keep(roots=keep.roots, holds=[])),
        random_faults,
        "collected|refused",
    ),
    "collects too much": (
        after(Retention, "keep", lambda _, keep: Keep(roots=keep.roots[1:], holds=keep.holds)),
        random_faults,
        "collected",
    ),
    # The proxy's leases
    "leases for too long": (
        edited(Uplink, "_renew", "sent_s + lease.lease_s", "sent_s + 10 * lease.lease_s"),
        a_site_is_cut_off,
        "had a lease",
    ),
    "counts a lease from its arrival": (
        edited(Uplink, "_renew", "sent_s + lease.lease_s", "now_s() + lease.lease_s"),
        a_proxy_thaws_with_a_lease_in_hand,
        "leased out of its time",
    ),
    "says that ranks are gone before they are": (
        replaced(Proxy, "_stop", say_gone_and_stop_later),
        a_rank_is_killed_as_a_cut_begins,
        "had a lease",
    ),
    "starts ranks before all nodes are ready": (
        edited(Lead, "_run_steps", "ask_all(gang.Prepare())", "ask(0, gang.Prepare())"),
        a_wide_job_restarts,
        "nodes ready",
    ),
    # The cut
    "does not wait for messages in flight": (
        replaced(NodeCut, "settle", do_nothing),
        a_wide_job_restarts,
        "messages sent to it",
    ),
    "releases a node before all are frozen": (
        edited(
            NodeCut,
            "freeze",
            "    if self._rank_processes and await",
            "    self.thaw()\n    if self._rank_processes and await",
        ),
        random_faults,
        "not consistent",
    ),
    "releases ranks whose memory is not copied": (
        edited(Cutter, "_capture", "if not stay_parked:", "if True:"),
        random_faults,
        "not consistent",
    ),
    "cuts a rank that has failed": (
        edited(NodeCut, "freeze", "await self._rank_processes.any_ended_badly()", "False"),
        a_rank_is_killed_as_a_cut_begins,
        "has failed",
    ),
    "reports a cut before its root is synced": (
        edited(Cutter, "_write", "await writer.sync()", "pass"),
        a_wide_job_restarts,
        "reached no disk",
    ),
    "names the pages of a cut that failed": (
        edited(NodeIncarnation, "_open_cut", "self._rank_processes.processes.forget_stored(reclaimed)", "pass"),
        a_cut_fails_after_its_pages_are_stored,
        "collected|from other sites|destroyed|long after",
    ),
    "restores no messages": (
        edited(NodeIncarnation, "_start_steps", "launched.running, saved)", "launched.running, {})"),
        a_wide_job_restarts,
        "messages that were in flight",
    ),
    # The stores
    "serves an old term": (replaced(Fence, "admit_leader", do_nothing), a_deposed_leader_goes_on, "served term"),
    "serves an old epoch": (
        replaced(Fence, "admit_hold", do_nothing),
        a_proxy_thaws_as_it_begins_to_store,
        "served job",
    ),
    "sweeps what a hold has": (
        edited(Collector, "_delete_garbage", "keys[~is_held]", "keys"),
        random_faults,
        "collected|refused",
    ),
    "sweeps what was touched meanwhile": (
        edited(Collector, "touch", "if self._current:", "if False:"),
        random_faults,
        "collected|whole",
    ),
    "takes a failed read for damage": (
        edited(Inspector, "read", "error=error", "damaged=True"),
        reads_fail_for_a_while,
        "collected",
    ),
    "sweeps while a manifest is out of reach": (
        edited(Marker, "mark", "obstacle = next(", "obstacle = gaps.clear() and next("),
        the_servers_with_a_root_are_down,
        "collected",
    ),
    "copies only manifests": (
        edited(Roots, "make_durable", "return await self._confirm(", "return 0 and await self._confirm("),
        random_faults,
        "whole only at",
    ),
    "counts chunks that it hashed long ago": (
        edited(Roots, "_confirm", "self._fleet.network.deployment.timing.lease_s", "TRUSTED_S"),
        a_site_rots_between_checkpoints,
        "whole only at",
    ),
    "takes an index that cannot be read for a damaged one": (
        replaced(index, "is_damaged", lambda path, is_sound: True),
        the_index_cannot_be_read_for_a_while,
        "set aside",
    ),
    "hands over a pack that it has not synced": (
        replaced(disks.PackFile, "finish", lambda self, offset, ending: self.write(offset, [ending])),
        random_faults,
        "collected",
    ),
    "removes a pack that is in use": (
        edited(Packs, "sweep", "freed_bytes -= await self._unpack(rows)", "self._files.delete(pack)"),
        random_faults,
        "collected",
    ),
    "syncs no blobs": (replaced(ChunkTable, "_settle", lambda self: None), a_store_loses_power, "collected"),
}


@pytest.mark.parametrize("name", BROKEN_BUILDS)
def test_the_checker_catches_a_broken_build(name, monkeypatch):
    patch, trial, complaint = BROKEN_BUILDS[name]
    monkeypatch.setattr(*patch())
    with pytest.raises(Breach, match=complaint):
        random_faults(complaint) if trial is random_faults else trial()


@pytest.mark.parametrize(
    "trial", dict.fromkeys(trial for _, trial, _ in BROKEN_BUILDS.values() if trial != random_faults)
)
def test_the_real_build_passes_the_same_trial(trial):
    trial()


def test_the_checker_catches_a_build_that_restores_one_node_from_the_checkpoint_before(monkeypatch):
    scene, job = running()

    def last_rank_has_moved_on():
        older, newer = (scene.stores.contents[each.root].state.images[7] for each in scene.record(job).kept)
        return older != newer and not scene.record(job).candidates

    scene.until(last_rank_has_moved_on)

    def launch(self, launch, real=Proxy._launch):
        if (self._pilot, self._node) == (launch.nodes[-1].pilot, launch.nodes[-1].node):
            launch = msgspec.structs.replace(launch, resume=Stored(root=scene.record(job).kept[0].root, sites=[]))
        real(self, launch)

    monkeypatch.setattr(Proxy, "_launch", launch)
    scene.kill_pilots()
    with pytest.raises(Breach, match="did not resume from the checkpoint that counts"):
        scene.settle()


def test_the_checker_catches_a_build_that_counts_a_cut_of_an_older_epoch(monkeypatch):
    monkeypatch.setattr(transitions, "drop_cuts", lambda job: None)
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=300, checkpoint_every_s=100)
    scene.wait(90)
    scene.faults.strike("storage_full", "a", 145)  # the restart waits for as long as the cut's 100 s of work
    scene.until(lambda: scene.record(job).candidates)
    scene.find_leader(None).state.tables.jobs[job].candidates[0].copy_to = ["b", "a"]
    scene.kill_pilots()
    with pytest.raises(Breach, match="older epoch"):
        scene.settle()


def ask_a_leader_that_thaws_after_it_was_deposed():
    scene, answers = Scene(replicas=3), []
    job = scene.submit(steps=200)
    scene.until_checkpoints(job, 1)
    old = scene.find_leader(None)
    old.host.freeze(60)
    scene.wait(59)
    known = scene.checker.shown()
    old.ask(ADMIN, GetJobs(ids=[job]), answers.append)
    scene.wait(0.1)
    old.host.backlog.insert(0, old.host.backlog.pop())
    scene.wait(10)
    assert len(scene.record(job).checkpoints) > 2
    (answer,) = answers
    if getattr(answer, "code", None) != "not_leader":
        scene.checker.saw(answer, known)
    return answer


def test_a_deposed_leader_shows_no_old_status_and_the_checker_catches_one_that_does(monkeypatch):
    assert ask_a_leader_that_thaws_after_it_was_deposed().code == "not_leader"
    monkeypatch.setattr(leader, "READ_LEASE_S", 1e9)
    with pytest.raises(Breach, match="backwards"):
        ask_a_leader_that_thaws_after_it_was_deposed()
