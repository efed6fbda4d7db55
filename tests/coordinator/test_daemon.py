"""The coordinator as a process, with real stores, gateways and agents, and stub ranks."""

import asyncio
import contextlib
import resource
import shutil
import signal
import sqlite3
import tempfile

import pytest

from tests.stub_ranks.rig import StubRig, describe_stubs
from tests.support.lab import wait_until
from towline.coordinator.state.committed_statuses import WITHHELD
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.protocol.deployment import Timing
from towline.protocol.jobs import ENDED, JobStatus, StoryLine
from towline.protocol.timeline import Timeline
from towline.store.server.index import MIRROR_FILE

LONE = "coordinator-a-0"
TIMING = Timing(lease_s=8.0, patience_s=40.0)


def stub_rig(path, sites="ab", replicas=1):
    return StubRig(describe_stubs(path, dict.fromkeys(sites, 2), 4, replicas, TIMING))


@pytest.fixture
async def rig(tmp_path):
    async with stub_rig(tmp_path) as rig:
        yield rig


async def until(user, job, condition):
    cursor = ""
    async with asyncio.timeout(90):
        while True:
            changes = await user.leader.call(api.AwaitChange(ids=[job], since=cursor), api.Changes)
            cursor = changes.cursor
            if changes.jobs and condition(changes.jobs[0]):
                return changes.jobs[0]


async def ended(user, job):
    return await until(user, job, lambda status: status.state in ENDED)


async def checkpointed_again(user, job):
    (before,) = await user.status(job)
    return await until(user, job, lambda status: len(status.checkpoints) > len(before.checkpoints) + 1)


async def refusal_of(call):
    with pytest.raises(Refusal) as caught:
        await call
    return caught.value


async def test_jobs_end_as_their_programs_do_and_every_request_is_answered(rig, tmp_path):
    ann = rig.user("ann")
    (good,) = await ann.submit(f"sleep 2 {tmp_path}/may-end", 12, checkpoint_every_s=0.3)
    (bad,) = await ann.submit("fail 0", 1, retries=1)
    (uncuttable,) = await ann.submit("uncuttable 1000", 1, checkpoint_every_s=0.3)

    await until(ann, good, lambda status: status.checkpoints)
    (tmp_path / "may-end").touch()
    status = await ended(ann, good)
    assert (status.state, sorted(status.snapshot.sites), status.exit_status) == ("completed", ["a", "b"], 0)
    assert status.checkpoints[0].sites == ["a", "b"]
    assert float(await ann.store.reader().get_manifest(status.snapshot.root)) >= 1.9
    status = await ended(ann, bad)
    assert (status.state, status.reason, status.exit_status) == ("failed", "rank 0 exited with status 3", 3)
    assert "cannot be checkpointed: it holds a socket open" in (await ended(ann, uncuttable)).reason

    story = await ann.leader.call(api.GetStory(id=bad), list[StoryLine])
    assert [line.kind for line in story if line.kind in ("submitted", "retried", "failed")] == [
        "submitted",
        "retried",
        "failed",
    ]
    assert "has completed" in await ann.leader.call(api.Explain(id=good), str)
    timeline = await ann.leader.call(api.GetTimeline(), Timeline)
    (run,) = [run for run in timeline.runs if run.job == good][-1:]
    assert sum(run.pilots.values()) == 12 and set(run.pilots) <= {pilot.id for pilot in timeline.pilots}
    pilots = await ann.leader.call(api.GetPilots(), list[api.PilotStatus])
    assert pilots and all(pilot.reason for pilot in pilots)
    sites = await ann.leader.call(api.GetSites(), list[api.SiteStatus])
    assert all(0 < site.useful_slot_s < site.granted_slot_s for site in sites)

    rerun = api.Rerun(key="again", ids=[good])
    (again,) = await ann.leader.call(rerun, list[str])
    assert await ann.leader.call(rerun, list[str]) == [again]
    assert (await refusal_of(ann.leader.call(api.Remove(ids=[again])))).code == "not_ended"
    for _ in range(2):
        await ann.leader.call(api.Remove(ids=[good]))
    assert (await ended(ann, "last")).state == "completed"
    assert [status.id for status in await ann.status()] == [bad, uncuttable, again]


async def test_a_user_sees_and_changes_only_their_own_jobs(rig):
    ann, bob = rig.user("ann"), rig.user("bob")
    request = await ann.upload("same key", "sleep 1000", 4)
    (job,) = await ann.leader.call(request, list[str])
    status = await until(ann, job, lambda status: status.state == "running")
    assert await bob.status() == []
    for attempt in (
        api.GetJobs(ids=[job]),
        api.AwaitChange(ids=[job]),
        api.GetStory(id=job),
        api.Explain(id=job),
        api.Cancel(ids=[job]),
        api.Steer(action="hold", ids=[job]),
        api.SendSignal(key="k", ids=[job], number=10),
        api.Rerun(key="k", ids=[job]),
        api.Remove(ids=[job]),
        api.Pin(id=job, root=status.inputs.root, for_s=1),
    ):
        assert str(await refusal_of(bob.leader.call(attempt))) == f"you have no job {job}"
    for attempt in (api.Drain(site="a", draining=True), api.AcceptLoss()):
        assert (await refusal_of(bob.leader.call(attempt))).code == "denied"
    assert not any(pilot.jobs for pilot in await bob.leader.call(api.GetPilots(), list[api.PilotStatus]))
    timeline = await bob.leader.call(api.GetTimeline(), Timeline)
    assert (timeline.jobs, timeline.runs) == ([], [])
    assert await bob.leader.call(await bob.upload("same key", "sleep 0", 1), list[str]) != [job]
    assert await ann.leader.call(api.Cancel(ids=[]), list[JobStatus]) == []
    await rig.admin.leader.call(api.Cancel(ids=[job]), list[JobStatus])
    cancelled = await ended(ann, job)
    assert (cancelled.state, cancelled.reason) == ("cancelled", "cancelled by admin")


async def test_a_job_that_can_never_fit_is_refused_and_causes_no_pilots(rig):
    refusal = await refusal_of(rig.user("ann").submit("sleep 1", 17))
    assert refusal.code == "never_fits" and "17" in str(refusal)
    assert await rig.admin.leader.call(api.GetPilots(include_ended=True), list[api.PilotStatus]) == []


async def test_submissions_that_race_kills_make_one_job_each_and_no_job_restarts(rig):
    ann = rig.user("ann")
    (first,) = await ann.submit("sleep 1000", 16, checkpoint_every_s=0.3)
    await checkpointed_again(ann, first)
    requests = [await ann.upload(f"key{number}", "sleep 0", 16, members=3, priority=-1) for number in range(12)]
    acknowledged = []
    for turn in range(3):
        calls = asyncio.gather(*(ann.leader.call(request, list[str]) for request in requests[turn::3]))
        await asyncio.sleep(0.01 * turn)
        rig.kill(LONE)
        rig.start(LONE)
        acknowledged += [job for jobs in await calls for job in jobs]
    assert len((await checkpointed_again(ann, first)).incarnations) == 1
    assert sorted(status.id for status in await ann.status()) == sorted([first, *acknowledged])
    assert len(set(acknowledged)) == 36


@pytest.mark.parametrize("disk", ["empty", "older"])
async def test_a_lone_coordinator_catches_up_from_its_mirrors(rig, tmp_path, disk):
    ann, path = rig.user("ann"), tmp_path / "coordinator"
    rig.signal(LONE, signal.SIGSTOP)
    shutil.copytree(path, tmp_path / "backup")
    rig.signal(LONE, signal.SIGCONT)
    (running,) = await ann.submit("sleep 1000", 16, checkpoint_every_s=0.3)
    counted = (await checkpointed_again(ann, running)).checkpoints
    (queued,) = await ann.submit("sleep 0", 16, priority=-1)
    rig.kill(LONE, "store-a-0")  # as if the coordinator's whole host were lost
    shutil.rmtree(path)
    if disk == "older":
        (tmp_path / "backup").rename(path)
    rig.start(LONE)
    assert [status.id for status in await ann.status()] == [running, queued]
    rig.start("store-a-0")
    status = await checkpointed_again(ann, running)
    assert (len(status.incarnations), status.checkpoints[: len(counted)]) == (1, counted)


async def test_jobs_move_with_the_other_site_away_and_nothing_shown_is_lost_with_the_coordinators_site(rig, tmp_path):
    ann = rig.user("ann")
    moved, doomed = await ann.submit("sleep 1000", 4, members=2, checkpoint_every_s=0.3, sites=["a"])
    await checkpointed_again(ann, doomed), await checkpointed_again(ann, moved)
    rig.kill("store-b-0")
    refusal = await refusal_of(ann.leader.call(api.Cancel(ids=[doomed]), list[JobStatus]))
    assert "not confirmed" in str(refusal) and (await ann.status(doomed))[0].state == "running"
    (fresh,) = await ann.status(moved)
    if fresh.cause != WITHHELD:  # it is, if a checkpoint counted just as the store died
        for pilot in await ann.leader.call(api.GetPilots(), list[api.PilotStatus]):
            (tmp_path / f"kill-{pilot.id}").touch()
        await until(ann, moved, lambda status: status.state == "running" and len(status.incarnations) > 1)
    shown = await ann.status()

    rig.kill(LONE, "store-a-0")
    shutil.rmtree(tmp_path / "coordinator"), shutil.rmtree(tmp_path / "sites/a/store-0")
    rig.start(LONE, "store-a-0")
    ann.leader.patience_s = 3
    with pytest.raises(ConnectionError):
        await ann.status()
    ann.leader.patience_s = 60
    rig.start("store-b-0")
    for before in shown:
        status = await checkpointed_again(ann, before.id)
        assert status.checkpoints[: len(before.checkpoints)] == before.checkpoints
        assert status.incarnations[-1].epoch >= before.incarnations[-1].epoch


async def test_an_epoch_that_only_a_wiped_site_knew_of_is_not_used_again(rig, tmp_path):
    ann = rig.user("ann")
    (job,) = await ann.submit("sleep 1000", 4, checkpoint_every_s=1000, sites=["a"])

    async def moved():
        (before,) = await ann.status(job)
        for pilot in await ann.leader.call(api.GetPilots(), list[api.PilotStatus]):
            (tmp_path / f"kill-{pilot.id}").touch()
        await until(ann, job, lambda status: len(status.incarnations) > len(before.incarnations))
        await until(ann, job, lambda status: status.state == "running")
        return (await ann.status(job))[0].incarnations[-1].epoch

    await until(ann, job, lambda status: status.state == "running")
    rig.kill("store-b-0")
    lost = await moved()
    rig.kill(LONE, "store-a-0", "agent-a-0")
    for disk in ("coordinator", "sites/a/store-0", "sites/a/agent"):
        shutil.rmtree(tmp_path / disk, ignore_errors=True)
    rig.start(LONE, "store-a-0", "store-b-0", "agent-a-0")
    await until(ann, job, lambda status: status.state == "running" and status.incarnations[-1].epoch > 1)
    assert (await ann.status(job))[0].incarnations[-1].epoch > lost


def has_mirror(store_path):
    """It reads a copy, since the server keeps the file locked."""
    with tempfile.TemporaryDirectory() as copy, contextlib.suppress(sqlite3.Error, FileNotFoundError):
        for file in store_path.glob(f"{MIRROR_FILE}*"):
            shutil.copy(file, copy)
        with contextlib.closing(sqlite3.connect(f"{copy}/{MIRROR_FILE}")) as db:
            return db.execute("SELECT 1 FROM marks WHERE name = 'whole' AND revision > 0").fetchone()


async def test_a_wiped_mirror_is_filled_again(rig, tmp_path):
    ann = rig.user("ann")
    (job,) = await ann.submit("sleep 1000", 4, checkpoint_every_s=0.3)
    for site in "ba":
        await checkpointed_again(ann, job)
        rig.kill(f"store-{site}-0")
        shutil.rmtree(tmp_path / "sites" / site / "store-0")
        rig.start(f"store-{site}-0")
    await checkpointed_again(ann, job)
    await asyncio.to_thread(wait_until, lambda: all(has_mirror(tmp_path / f"sites/{site}/store-0") for site in "ab"))
    rig.kill(LONE)
    shutil.rmtree(tmp_path / "coordinator")
    rig.start(LONE)
    assert [status.id for status in await ann.status()] == [job]


async def test_records_older_than_the_sites_have_seen_halt_it_until_the_loss_is_accepted(rig, tmp_path):
    ann, keepers = rig.user("ann"), [LONE, "store-a-0", "store-b-0"]
    disks = [tmp_path / "coordinator", tmp_path / "sites/a/store-0", tmp_path / "sites/b/store-0"]
    (kept,) = await ann.submit("sleep 1000", 4, checkpoint_every_s=0.3)
    await checkpointed_again(ann, kept)
    rig.kill(*keepers)
    for disk in disks:
        shutil.copytree(disk, disk.with_suffix(".backup"))
    rig.start(*keepers)
    (lost,) = await ann.submit("sleep 1000", 4)
    await until(ann, lost, lambda status: status.state == "running")
    rig.kill(*keepers)
    for disk in disks:
        shutil.rmtree(disk)
        disk.with_suffix(".backup").rename(disk)
    rig.start(*keepers)

    refusal = await refusal_of(until(ann, kept, lambda status: False))
    assert refusal.code == "behind" and "accept-loss" in str(refusal)
    rig.kill(LONE)
    rig.start(LONE)
    assert (await refusal_of(ann.status())).code == "behind"

    await rig.admin.leader.call(api.AcceptLoss())
    status = await until(ann, kept, lambda status: status.state == "running" and len(status.incarnations) > 1)
    assert status.incarnations[-1].resumed_from is not None
    (new,) = await ann.submit("sleep 0", 12)
    assert new != lost
    assert (await ended(ann, new)).state == "completed"


async def test_replicas_fail_over_from_a_killed_and_from_a_frozen_leader_with_no_restart(tmp_path):
    async with stub_rig(tmp_path, "abc", replicas=3) as rig:
        ann = rig.user("ann")
        (job,) = await ann.submit("sleep 1000", 24, checkpoint_every_s=0.3)
        await checkpointed_again(ann, job)

        frozen = await rig.leader_name()
        rig.signal(frozen, signal.SIGSTOP)
        (meanwhile,) = await ann.submit("sleep 0", 24, priority=-1)
        rig.signal(frozen, signal.SIGCONT)
        counted = (await checkpointed_again(ann, job)).checkpoints
        await asyncio.sleep(3)  # for its member to catch up, so that two remain

        rig.kill(await rig.leader_name())
        status = await checkpointed_again(ann, job)
        assert (len(status.incarnations), status.checkpoints[: len(counted)]) == (1, counted)
        assert [status.id for status in await ann.status()] == [job, meanwhile]


async def test_a_coordinator_whose_disk_takes_no_writes_says_so_and_loses_nothing(rig):
    ann, pid = rig.user("ann"), rig.processes[LONE].pid
    (job,) = await ann.submit("sleep 1000", 4, checkpoint_every_s=0.3)
    request = await ann.upload("key", "sleep 0", 1)
    await checkpointed_again(ann, job)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    ann.leader.patience_s = 2
    with pytest.raises(ConnectionError, match=r"control\.sqlite: .*disk"):
        await ann.leader.call(request, list[str])
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
    ann.leader.patience_s = 30
    (second,) = await ann.leader.call(request, list[str])
    assert [status.id for status in await ann.status()] == [job, second]
    assert len((await checkpointed_again(ann, job)).incarnations) == 1
