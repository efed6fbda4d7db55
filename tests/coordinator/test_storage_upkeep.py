"""What the coordinator makes of a disk that is wiped or out of reach."""

import os
import random

import pytest

from tests.coordinator.test_whose_records import greet
from tests.simulation import stores
from tests.simulation.fencing import Fencing
from tests.simulation.users import Wish
from tests.simulation.world import CALM_S, TIMING
from tests.support.scene import ADMIN, Scene
from towline.coordinator.state.core import Coordinator
from towline.coordinator.state.instructions import Collect, MakeDurable, ProbeStorage
from towline.coordinator.state.records import RemovedSideJob
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.protocol.store import Collected, Usage


def problem(scene, site):
    return next(each.problem or "" for each in scene.ask(api.GetSites()) if each.name == site)


def test_a_wiped_store_is_not_named_as_a_holder_until_it_is_repaired():
    scene = Scene("ab", compute="b")
    jobs = [scene.submit(steps=2) for _ in range(3)]
    scene.settle()
    scene.copy_s, scene.marking_rates = 8.0, [0.1]
    scene.stores.damage("b", 1.0)
    said, noticed_by_s = set(), scene.kernel.now_s + 3 + TIMING.lease_s / 2
    while scene.kernel.now_s < noticed_by_s:  # the audit may be over by then
        if "empty or an older" in (text := problem(scene, "b")):
            said.add(text.split()[0])
        scene.wait(0.2)
    while text := problem(scene, "b"):
        said.update(notice.split()[0] for notice in text.split("; "))
        for status in map(scene.status, jobs):
            assert "b" not in status.snapshot.sites or scene.stores.is_whole(status.snapshot.root, "b")
        scene.wait(0.2)
    assert {"store", "repairing:"} <= said
    assert all(sorted(scene.status(job).snapshot.sites) == ["a", "b"] for job in jobs)


def test_a_server_that_is_away_costs_its_site_nothing_at_first_and_is_stood_in_for_later():
    scene = Scene("ab", compute="b")
    job = scene.submit(ranks=4, steps=2)
    scene.settle()
    output, (away, other) = scene.record(job).output, scene.stores.servers["b"]
    assert away.disk.chunks
    away.stop(20 * TIMING.patience_s)
    for _ in range(20):
        scene.wait(TIMING.patience_s / 25)
        assert sorted(scene.checker._commits.history.holders[output]) == ["a", "b"]
    scene.until(lambda: other.disk.chunks.keys() >= set(scene.stores.contents[output].chunks))


def test_an_output_that_no_site_can_find_keeps_what_it_may_name_and_says_so():
    scene = Scene("ab", compute="b")
    job = scene.submit(ranks=4, steps=2)
    scene.settle()
    output = scene.record(job).output
    scene.destroy(output, with_its_names=True)
    scene.until(lambda: f"towline remove {job}" in problem(scene, "a"), limit_s=1000, step_s=5)
    scene.submit(steps=30)
    scene.settle()
    assert scene.stores.missing(output) == [output]


@pytest.mark.parametrize("obstacle", [None, "the other copy is out of reach", "a part of it is", "somebody fetches it"])
def test_the_older_checkpoint_makes_room_only_while_the_newest_is_safe_and_nobody_reads_it(obstacle):
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=400, checkpoint_every_s=30)
    scene.until_checkpoints(job, 2)
    older, newest = scene.record(job).kept
    if obstacle == "somebody fetches it":
        scene.ask(api.Pin(id=job, root=older.root, for_s=100))
    elif obstacle:
        parts = set(scene.stores.contents[newest.root].chunks)  # a copy goes to whichever servers are free
        first, second = sorted(scene.stores.servers["a"], key=lambda each: -len(parts & each.disk.chunks.keys()))
        first.stop(60)
        if obstacle == "a part of it is":
            second.disk.full_until_s = scene.kernel.now_s + 60  # or a repair would make the copy whole there
        else:
            second.stop(60)
        scene.wait(TIMING.lease_s)
    scene.faults.strike("storage_full", "b", 60)
    scene.wait(40)
    assert scene.record(job).kept == ([older, newest] if obstacle else [newest])
    scene.settle()


def test_a_copy_that_arrives_during_a_collection_is_not_taken_for_damaged(monkeypatch):
    answer_at_once = stores.WatchedRequests._answer

    async def answer_late(service, peer, request, chunks):
        answer = await answer_at_once(service, peer, request, chunks)
        if isinstance(request, stores.MarkRoots):
            await stores.pause(service._server.host, 2.0)
        return answer

    monkeypatch.setattr(stores.WatchedRequests, "_answer", answer_late)
    scene = Scene("abc", compute="b")
    scene.copy_s, scene.marking_rates = 1.5, [10.0]
    jobs = [scene.submit(steps=150, checkpoint_every_s=2) for _ in range(3)]
    while any(scene.status(job).state != "completed" for job in jobs):
        assert not any("repairing" in problem(scene, site) for site in "abc")
        scene.wait(0.2)


def restart_coordinator(scene):
    scene.replicas[0].host.crash()
    scene.replicas[0].start()


def unmount(scene, site, which=slice(None)):
    """Its servers start on empty disks. Returns what brings the real ones back."""
    real = [(server, dict(vars(server.disk))) for server in scene.stores.servers[site][which]]
    for server, _ in real:
        for chunk in server.disk.chunks:
            scene.stores.destroyed.setdefault(chunk, set()).add(site)
            scene.stores.destroyed_at_s[chunk, site] = scene.kernel.now_s
        server.stop(0.1)
        server.disk.wipe()
        server.fencing = Fencing(server.host.name)

    def mount():
        for server, state in real:
            for chunk in server.disk.chunks:  # what was repaired meanwhile is hidden now
                scene.stores.destroyed.setdefault(chunk, set()).add(site)
            server.stop(0.1)
            vars(server.disk).update(state)
            server.fencing = Fencing(server.host.name)

    return mount


def test_a_checkpoint_whose_disks_come_back_is_found_again():
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=400, checkpoint_every_s=30)
    scene.until_checkpoints(job, 1)
    scene.ask(api.Steer(action="hold", ids=[job]))
    scene.until(lambda: not scene.record(job).holds_slots and not scene.record(job).candidates)
    newest = scene.record(job).kept[-1]
    mounts = [unmount(scene, site) for site in "ab"]
    scene.until(lambda: scene.record(job).outcome == "failed")
    assert "has been destroyed" in str(scene.record(job).state) and not scene.record(job).kept
    for mount in mounts:
        mount()
    scene.wait(5 * TIMING.lease_s)
    assert scene.record(job).kept == [newest] and f"checkpoint {newest.number} is back" in scene.story(job)
    assert all(scene.stores.is_whole(newest.root, site) for site in "ab")


@pytest.mark.parametrize("fails_over", [False, True])
def test_last_files_with_one_copy_are_found_again_when_their_disks_come_back(fails_over):
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=500, checkpoint_every_s=1000)
    scene.until(lambda: scene.gangs and scene.gangs[-1].steps >= 10)
    scene.faults.strike("storage_full", "a", 1000)
    scene.users[0].cancel(job)
    scene.until(lambda: scene.record(job).exit)
    root, mount = scene.record(job).exit.root, unmount(scene, "b")
    scene.faults.strike("storage_full", "a", 0)
    scene.until(lambda: "destroyed" in scene.story(job), step_s=1)
    scene.wait(3 * TIMING.lease_s)
    if fails_over:
        restart_coordinator(scene)
        scene.wait(3 * TIMING.lease_s)
    assert scene.record(job).work_lost and scene.story(job).count("lost: its output was destroyed") == 1
    assert f"towline remove {job}" in problem(scene, "a") and "`fetch` will give" not in scene.story(job)
    [search], tries = scene.find_leader(None).state._replication.active, set()
    for _ in range(100):
        scene.wait(TIMING.lease_s)
        tries.add(max(search.tried_s.values()))
    assert len(tries) < 10
    mount()
    scene.until(lambda: scene.record(job).output == root)
    assert not scene.record(job).work_lost and "destroyed" not in str(scene.record(job).state)


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize("checkpoints", [0, 2])
def test_an_output_is_kept_if_its_job_cannot_run_again_because_all_disks_are_away(checkpoints, fails_over):
    scene = Scene("ab", compute="b")
    job = scene.submit(ranks=4, checkpoint_every_s=10 if checkpoints else 1000)
    scene.until_checkpoints(job, checkpoints)
    scene.faults.strike("storage_full", "a", 1000)
    scene.until(lambda: scene.record(job).exit)
    scene.faults.strike("storage_full", "a", 0)
    root, mounts = scene.record(job).exit.root, [unmount(scene, site) for site in "ab"]
    if fails_over:
        restart_coordinator(scene)
    scene.until(lambda: scene.record(job).outcome)
    assert "every copy of its inputs has been destroyed" in str(scene.record(job).state)
    scene.wait(3 * TIMING.lease_s)
    for mount in mounts:
        mount()
    scene.until(lambda: scene.record(job).output == root)


def test_what_is_left_of_missing_last_files_is_kept_however_long_one_of_their_disks_is_away():
    for seed in range(1, 20):  # until the files lie on both servers
        scene = Scene("ab", compute="b", seed=seed)
        job = scene.cancel_with_one_copy()
        root = scene.record(job).exit.root
        if len({server for chunk in scene.stores.contents[root].chunks for server in scene.servers_with(chunk)}) > 1:
            break
    index = scene.stores.servers["b"].index(*scene.servers_with(root))
    mount = unmount(scene, "b", slice(index, index + 1))
    scene.faults.strike("storage_full", "a", 0)
    left = scene.stores.chunks_at("b").intersection(scene.stores.contents[root].chunks)
    scene.wait(CALM_S)
    assert left and left <= scene.stores.chunks_at("b") and "destroyed" in scene.story(job)
    mount()
    scene.until(lambda: scene.record(job).output == root)
    scene.settle()


@pytest.mark.parametrize("seed", range(int(os.environ.get("TOWLINE_DISK_SEEDS", 6))))
def test_whatever_disks_seem_empty_for_a_while_all_that_had_counted_is_whole_once_they_are_back(seed):
    draw = random.Random(seed)
    scene = Scene(sites := draw.choice(["ab", "abc"]), compute="b", seed=seed)
    done, held = scene.submit(ranks=2, steps=5), scene.submit(ranks=2, steps=400)
    scene.until(lambda: scene.record(done).outcome and len(scene.record(held).checkpoints) > 1)
    scene.ask(api.Steer(action="hold", ids=[held]))
    scene.until(lambda: not scene.record(held).holds_slots and not scene.record(held).candidates)
    newest = scene.record(held).kept[-1]

    def pause():
        scene.wait(draw.choice([0.0, 2.0, TIMING.lease_s, TIMING.patience_s]) * draw.uniform(0.3, 2))
        if draw.random() < 0.2:
            restart_coordinator(scene)
            scene.wait(3)

    servers, mounts = [(site, slice(index, index + 1)) for site in sites for index in (0, 1)], []
    for site, which in draw.sample(servers, draw.randint(2, len(servers))):
        mounts.append(unmount(scene, site, which))
        # A verdict that was right when it was given may reach the records only once the disks are back.
        scene.stores.vanished.update(chunk for chunk in scene.stores.destroyed if not scene.servers_with(chunk))
        pause()
    for mount in draw.sample(mounts, len(mounts)):
        mount()
        pause()

    def is_restored(root):
        return sum(scene.stores.is_whole(root, site) for site in scene.checker.holders().get(root, ())) >= 2

    scene.until(lambda: is_restored(scene.record(done).output) and is_restored(newest.root), step_s=1)
    scene.until(lambda: scene.record(held).kept[-1:] == [newest] and scene.status(done).reason is None, step_s=1)


def test_a_disk_that_is_replaced_along_with_the_coordinator_is_noticed():
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=2)
    scene.settle()
    scene.copy_s, scene.marking_rates = 8.0, [0.01]
    scene.stores.damage("a", 1.0)
    restart_coordinator(scene)
    scene.until(lambda: "empty or an older" in problem(scene, "a"), limit_s=3 * TIMING.lease_s, step_s=0.2)
    while problem(scene, "a"):
        scene.wait(0.2)
    assert scene.stores.is_whole(scene.record(job).output, "a")


def test_a_site_shows_that_its_first_audit_of_a_term_is_under_way():
    scene = Scene("ab", compute="b")
    scene.submit(steps=2)
    scene.settle()
    scene.marking_rates = [0.001]
    restart_coordinator(scene)
    scene.until(lambda: "disks are being checked" in problem(scene, "a"), limit_s=3 * TIMING.lease_s, step_s=0.2)


def test_a_sites_word_is_void_once_its_disk_has_been_replaced(monkeypatch):
    answer_at_once, is_slow = stores.WatchedRequests._answer, {"a": False}

    async def answer_late(service, peer, request, chunks):
        answer = await answer_at_once(service, peer, request, chunks)
        while isinstance(request, stores.MakeDurable | stores.MarkRoots) and is_slow.get(service._site):
            await stores.pause(service._server.host, 0.1)
        return answer

    monkeypatch.setattr(stores.WatchedRequests, "_answer", answer_late)
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=2)
    is_slow["a"] = True
    scene.until(lambda: (ending := scene.record(job).exit) and scene.stores.is_whole(ending.root, "a"))
    scene.wait(2)
    scene.marking_rates = [0.01]
    scene.stores.damage("b", 1.0)
    scene.until(lambda: "empty or an older" in problem(scene, "b"), step_s=0.2)
    is_slow["a"] = False
    scene.until(lambda: scene.record(job).outcome)
    assert scene.stores.is_whole(scene.record(job).output, "b")


def held_uploads(scene):
    return [hold.name for hold in scene.find_leader(None).state.keep("a").holds if not hold.epoch]


def test_an_upload_that_stands_still_gives_way_only_when_room_is_short():
    scene = Scene("ab", compute="b")
    hold = scene.ask(api.BeginUpload(key="killed")).hold
    scene.wait(3 * TIMING.patience_s)
    assert held_uploads(scene) == [hold]
    scene.faults.strike("storage_full", "b", 60)
    scene.wait(40)
    assert not held_uploads(scene)
    with pytest.raises(Refusal, match="stood still while the storage at b was full"):
        scene.ask(api.Submit(key="killed", specs=[Wish(1, 1).spec("0" * 64)], uploaded_to="a"))


def test_an_upload_whose_submission_is_refused_is_not_kept():
    scene = Scene("ab", compute="b")
    scene.ask(api.BeginUpload(key="refused"))
    for server in scene.stores.servers["b"]:
        server.stop(1000)
    with pytest.raises(Refusal, match="cannot be stored at 2 sites"):
        scene.ask(api.Submit(key="refused", specs=[Wish(1, 1).spec("0" * 64)], uploaded_to="a"))
    assert not held_uploads(scene)


def test_nobody_is_advised_to_remove_a_whole_output_whose_inputs_are_lost():
    scene = Scene("ab", compute="b")
    job = scene.submit(ranks=4, steps=2)
    scene.settle()
    scene.destroy(scene.users[0].specs[0].inputs, with_its_names=True)
    scene.until(lambda: "older data is not deleted" in problem(scene, "a"), limit_s=1000, step_s=5)
    assert f"job {job}, whose output is whole" in problem(scene, "a") and "towline remove" not in problem(scene, "a")


def test_a_held_job_keeps_no_hold_for_its_dead_incarnation():
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=400)
    scene.until(lambda: scene.record(job).incarnation and scene.record(job).ranks == "running")
    scene.kill_pilots()
    scene.ask(api.Steer(action="hold", ids=[job]))
    scene.until(lambda: not scene.record(job).holds_slots)
    assert scene.find_leader(None).state.keep("b").holds, "the report of a whole cut may still come"
    scene.wait(TIMING.patience_s + 3 * TIMING.lease_s)
    assert not scene.find_leader(None).state.keep("b").holds


def test_only_an_output_is_asked_to_be_hashed_afresh(monkeypatch):
    answer, asked = stores.WatchedRequests._answer, {}

    def note(service, peer, request, chunks):
        if isinstance(request, stores.MakeDurable):
            asked[request.root] = request.afresh
        return answer(service, peer, request, chunks)

    monkeypatch.setattr(stores.WatchedRequests, "_answer", note)
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=60, checkpoint_every_s=10)
    scene.settle()
    assert [root for root in asked if asked[root]] == [scene.record(job).output] and len(asked) > 2


@pytest.mark.parametrize("stranded", ["cut", "output"])
def test_other_sites_go_on_deleting_while_one_is_away_with_the_only_copy_of_a_root(stranded):
    scene = Scene(compute="c")
    old = scene.submit(steps=2)
    scene.settle()
    garbage = scene.record(old).output
    job = scene.submit(ranks=4, steps=40, checkpoint_every_s=10 if stranded == "cut" else 1000)
    scene.until(lambda: scene.record(job).checkpoints if stranded == "cut" else scene.record(job).ranks == "running")
    for site in "ab":
        scene.faults.strike("storage_down", site, 70)
    scene.until(lambda: scene.record(job).candidates if stranded == "cut" else scene.record(job).exit, 70)
    scene.faults.strike("site_cut_off", "c", 70 + 12 * TIMING.patience_s)
    scene.wait(75)
    assert any(garbage in scene.stores.chunks_at(site) for site in "ab")
    scene.checker._commits._judge_archived = scene.checker.swept = lambda *_: None  # its users remove nothing
    scene.ask(api.Remove(ids=[old]))
    scene.until(lambda: all(garbage not in scene.stores.chunks_at(site) for site in "ab"), 10 * TIMING.patience_s, 1)
    scene.until(lambda: scene.status(job).state == "completed", 20 * TIMING.patience_s, 1)


def test_a_lost_copy_of_a_removed_side_job_is_made_again(monkeypatch):
    monkeypatch.setattr(
        "towline.coordinator.state.chains.dependencies.forget_unwanted", lambda _: None
    )  # a leg runs on
    monkeypatch.setattr(
        "towline.coordinator.state.user_requests.side_jobs_to_keep",
        lambda context, jobs: [RemovedSideJob(job=job, spec=context.tables.specs[job.id]) for job in jobs],
    )
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=2)
    scene.until(lambda: scene.status(job).state == "completed", step_s=0.5)
    scene.wait(TIMING.lease_s)
    state = Coordinator(scene.deployment, 100, dict(scene.control.records), 0.0, 0.0)  # the simulation removes no job
    greet(state, "b", was_leased=True)
    state.ask(ADMIN, api.Remove(ids=[job]))
    roots, repaired = state.tables.removed_side_jobs[job].roots, set()
    for _ in range(50):
        for order in state.at(state.context.now_s + TIMING.lease_s / 10).seal().instructions:
            if isinstance(order, ProbeStorage):
                state.probed(order.site, Usage(servers_up=2, free_bytes=1 << 40))
            elif isinstance(order, Collect):
                lost = [root for root in roots if order.site == "b" and ("b", root) not in repaired]
                state.collected(order.site, Collected(incomplete=lost))
            elif isinstance(order, MakeDurable):
                repaired.add((order.site, order.root))
                state.copied(order.ticket, 1)
    assert len(roots) == 2 and all(sorted(state.tables.copies[root].sites) == ["a", "b"] for root in roots)
    assert repaired >= {("b", root) for root in roots}
