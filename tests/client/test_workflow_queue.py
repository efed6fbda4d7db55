"""What workflow tools are told of their jobs, with a scripted coordinator."""

import base64
import fcntl
import json
import os
import subprocess
import sys
import threading
import zlib
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.client.played import played
from towline.batch.reports import row_of
from towline.client.workflows.commands import COMMANDS
from towline.client.workflows.identity import Presence, identities_of, presence_of
from towline.client.workflows.ledger import Entry
from towline.client.workflows.queue import Queue
from towline.client.workflows.tools import needs_of, with_members_apart
from towline.protocol.base import Refusal
from towline.protocol.jobs import CheckpointStatus, IncarnationStatus, JobSpec, JobStatus, Program

STATUS_FILE = "log/job/1/model/01/job.status"
TASKS_LINES = b"CYLC_MESSAGE=now|INFO|restart ready\nCYLC_JOB_EXIT=SUCCEEDED\n"


class World:
    """Takes the client's place."""

    def __init__(self, top):
        self.top, self.home, self.person = top, SimpleNamespace(path=top), SimpleNamespace(name="ada")
        self.statuses, self.returned, self.notes, self.is_up = {}, [], [], True
        self.on_return, self.findings = lambda job: None, {}
        self.queue = Queue(self, on_note=self.notes.append)

    def add(self, state, **fields):
        id, started = str(len(self.statuses) + 1), [IncarnationStatus(epoch=1, sites={}, resumed_from=None)]
        job = JobStatus(id=id, state=state, reason=None, ranks=1, incarnations=started, checkpoints=[], snapshot=True)
        spec = JobSpec(programs=[Program(ranks=1, argv=["a"], executable="a")], inputs="", name=f"name{id}")
        row, self.statuses[id] = row_of(spec, id, "ada", 0.0, 0.0), job
        self.queue.ledger.save(Entry(id=id, row=row, directory=str(self.top), submitted_at=1.0, **fields))
        return job

    def __call__(self, line):
        name, *words = line.split()
        text, status = COMMANDS[name](self.queue, words)
        assert status == 0
        return " ".join(text.split())

    @property
    def states(self):
        return self("squeue -h -t all -o %T")

    def jobs(self, ids=(), **_):
        if not self.is_up:
            raise ConnectionError("no coordinator answers")
        return [self.statuses[id] for id in ids if id in self.statuses]

    def replay_changes(self, job, directory, **_):
        set_aside = self.on_return(job) or []
        self.returned.append(job.id)
        return SimpleNamespace(notes=[], set_aside=set_aside, unreached={})

    def record_uses(self, *_):
        pass

    def judge(self, rivals, id):
        return self.findings.get(id, "")

    def cat(self, id, path):
        return [TASKS_LINES]

    def cancel(self, ids, **_):
        self.cancelled = ids
        for job in (self.statuses[id] for id in ids if self.statuses[id].state == "running"):
            job.state = "cancelled"


@pytest.fixture
def world(tmp_path):
    return World(tmp_path)


def failing(error, id="1"):
    def on_return(job):
        if job.id == id:
            raise error

    return on_return


def test_without_a_coordinator_jobs_keep_their_states(world):
    world.add("queued"), world.add("completed")
    job = world.add("running")
    assert world.states == "PENDING COMPLETED RUNNING"
    job.state, world.is_up = "completed", False
    assert world("squeue -h -j 1,2,3 -o %i") == "1 3"
    assert world("sacct -X -P -n -M all -o JobIdRaw,State -S 2020-01-01T00:00 -E now --name name3") == "3|RUNNING"
    assert "no coordinator answers" in world.notes[0]
    with pytest.raises(ConnectionError):
        world("scancel 3")


def test_a_job_that_waits_for_new_nodes_still_runs(world):
    job = world.add("running")
    assert world.states == "RUNNING"
    job.state = "queued"
    assert world.states == "RUNNING"


def test_so_does_one_that_no_poll_has_seen_run(world):
    world.add("queued").checkpoints = [CheckpointStatus(number=1, epoch=1, sites=[])]
    world.add("queued")
    assert world.states == "RUNNING PENDING"


def test_after_a_restore_a_job_does_not_pass_for_the_lost_one_with_its_id(world):
    job = world.add("running")
    job.submitted_at = 1.0
    assert world.states == "RUNNING"
    job.state, job.submitted_at = "completed", 2.0
    assert world.states == "FAILED" and not world.returned
    world.queue.ledger.add(Entry(id="1", row=world.queue.ledger.get("1").row, directory=str(world.top), submitted_at=2))
    assert world.states == "COMPLETED"


def test_a_removed_job_has_failed(world):
    world.add("completed")
    world.statuses.clear()
    assert world("sacct -nP -j 1 -o State,ExitCode") == "FAILED|1:0"


def test_nothing_tells_of_the_end_while_the_files_are_on_their_way(world):
    world.add("completed", status_file=STATUS_FILE)
    (status := world.top / STATUS_FILE).parent.mkdir(parents=True)
    status.write_text("CYLC_JOB_ID=1\n")
    seen = []
    world.on_return = lambda _: seen.append((world.states, b"ready" in status.read_bytes()))
    assert world.states == world.states == "COMPLETED"
    assert seen == [("COMPLETING", False)]
    assert status.read_bytes().startswith(b"CYLC_JOB_ID=1\n") and status.read_bytes().count(TASKS_LINES) == 1


@pytest.mark.parametrize(("state", "aside"), [("failed", ""), ("cancelled", ""), ("completed", "restart.yours")])
def test_cylc_hears_of_no_success_unless_the_job_has_completed(world, state, aside):
    world.add(state, status_file=STATUS_FILE)
    (status := world.top / STATUS_FILE).parent.mkdir(parents=True)
    status.touch()
    world.on_return = lambda _: [world.top / aside] * bool(aside)
    assert world.states == ("CANCELLED" if state == "cancelled" else "FAILED")
    assert "INIT_TIME" in (text := status.read_text()) and "SUCCEEDED" not in text
    assert ("restart ready" in text) == (not aside)


@pytest.mark.parametrize("error", [Refusal("the disk is full"), ConnectionError("no store answers")])
def test_a_job_and_its_followers_wait_until_its_files_can_come_back(world, error):
    world.add("completed"), world.add("completed", follows=["1"]), world.add("completed")
    world.on_return = failing(error)
    assert world.states == "COMPLETING COMPLETING COMPLETED"
    assert str(error) in world("squeue -h -j 1 -o %r")
    world.on_return = lambda _: None
    assert world("squeue -h -j 2") == ""
    assert world.returned == ["3", "1", "2"]


def test_files_that_never_come_back_end_the_job(world):
    world.add("completed"), world.add("completed")
    world.on_return = failing(Refusal("both copies are lost", "lost"))
    assert world("sacct -n -j 1 -o State") == "FAILED"
    world.on_return = failing(Refusal("the disk is full"), "2")
    assert world.states == "FAILED COMPLETING"
    assert world("scancel 2") == "" and world.states == "FAILED CANCELLED"


@pytest.mark.parametrize("words", [["--me", ""], ["-u", "ann", " "], ["--state=RUNNING", ","]])
def test_an_empty_id_cancels_nothing(world, words):
    world.add("running")
    with pytest.raises(Refusal, match="Invalid job id"):
        COMMANDS["scancel"](world.queue, words)
    assert world.states == "RUNNING"


def test_a_cancelled_jobs_files_come_back_at_once_or_never(world):
    world.add("running"), world.add("running")
    world("scancel 1")
    assert world.returned == ["1"]
    world.on_return = failing(KeyboardInterrupt(), "2")
    with pytest.raises(KeyboardInterrupt):
        world("scancel 2")
    world.on_return = lambda _: None
    assert world.states == "CANCELLED CANCELLED" and world.returned == ["1"]


def test_what_scancel_could_not_bring_back_does_not_come_later(world):
    world.add("completed")
    world.on_return = failing(ConnectionError("no store answers"))
    world("scancel 1")
    world.on_return = lambda _: None
    assert world.states == "CANCELLED" and not world.returned and "towline fetch" in world.notes[-1]


def test_scancel_waits_for_a_poll_that_is_bringing_files_back(world, monkeypatch):
    world.add("completed")
    is_returning, may_go_on, lock = threading.Event(), threading.Event(), fcntl.fcntl

    def locking(file, command, *more):
        if command == fcntl.F_OFD_SETLKW:
            may_go_on.set()
        return lock(file, command, *more)

    monkeypatch.setattr(fcntl, "fcntl", locking)
    world.on_return = lambda _: is_returning.set() or not may_go_on.wait()
    with ThreadPoolExecutor() as pool:
        pool.submit(world, "squeue").add_done_callback(lambda _: is_returning.set())
        try:
            is_returning.wait()
            world("scancel 1")
            assert world.returned == ["1"]
        finally:
            may_go_on.set()


def test_afterok_goes_by_the_state_that_tools_are_told(world):
    world.add("completed")
    world.add("completed", follows=["1"], must_complete=["1"]), world.add("completed", follows=["1"])
    world.on_return = lambda job: [world.top / "sum.yours"] * (job.id == "1")
    assert world.states == "FAILED FAILED COMPLETED"


def test_a_job_that_has_missed_a_late_file_says_so(world):
    for job in (world.add("completed"), world.add("completed"), world.add("completed", is_of_tool=True)):
        job.input_path = str(world.top)
    world.findings = {"1": "looked for obs", "3": "looked for obs"}
    assert world.states == "FAILED COMPLETED FAILED"
    assert world.queue.ledger.get("1").reason == "it looked for obs"


def test_a_job_that_is_polled_late_leaves_a_newer_file_its_name(world):
    world.add("completed")
    for name, text, at in (("sum", "the job's", 1), ("sum.yours", "newer", 2)):
        (world.top / name).write_text(text)
        os.utime(world.top / name, (at, at))
    world.on_return = lambda _: [world.top / "sum.yours"]
    assert world.states == "FAILED"
    assert {path.name: path.read_text() for path in world.top.glob("sum*")} == {
        "sum": "newer",
        "sum.job-1": "the job's",
    }


def test_an_interrupted_poll_does_not_hide_a_clash(world):
    def interrupted(_):
        (world.top / "sum.yours").touch()
        raise KeyboardInterrupt

    world.add("completed")
    world.on_return = interrupted
    with pytest.raises(KeyboardInterrupt):
        world("squeue")
    world.on_return = lambda _: None
    assert world.states == "FAILED" and "sum.yours" in world("sacct -nP -j 1 -o Reason")


@pytest.mark.parametrize(
    "line",
    [
        *("squeue -j x", "squeue -j 9", "squeue -o %w", "sacct -S someday", "sacct -s lost", "scancel 1.0"),
        *("scancel -s TERM 1", "scancel -b -s USR1 1", "scontrol requeue 1", "sinfo -o %N", "sacctmgr add user"),
    ],
)
def test_what_cannot_be_answered_truly_is_refused(world, line):
    world.add("running")
    with pytest.raises(Refusal):
        world(line)
    assert not hasattr(world, "cancelled")


async def test_files_appear_in_the_order_of_their_writing(top, monkeypatch):
    script = "mkdir z; for each in 1:z/state 2:y 3:z/log 4:done; do touch -d @${each%:*} ${each#*:}; done"
    job, order, rename = await played(top, "true", script, appended="z/log"), [], os.rename
    monkeypatch.setattr(os, "rename", lambda old, new: (order.append(os.path.basename(new)), rename(old, new)))
    await job.fetch(mirrors=True, replays=True)
    assert order == [b"state", b"y", b"log", b"done"]


def test_cylcs_keys_stay_behind_and_its_tasks_must_be_polled(tmp_path):
    (tmp_path / ".service/etc").mkdir(parents=True)
    (key := tmp_path / ".service/client.key_secret").touch()
    text = "#!/bin/bash -l\n# ++++ THIS IS A CYLC JOB SCRIPT ++++\nexport CYLC_TASK_COMMS_METHOD=poll\n"
    needs = needs_of(text, script := tmp_path / "log/job/1/model/01/job", tmp_path.parent)
    assert needs.directory == tmp_path and key in needs.left_out and tmp_path / ".service/etc" not in needs.left_out
    with pytest.raises(Refusal, match="communication method = poll"):
        needs_of(text.replace("poll", "zmq"), script, tmp_path.parent)


@pytest.mark.parametrize("name", ["SQUEUE_ACCOUNT", "SQUEUE_PARTITION"])
def test_a_standing_filter_hides_no_job_that_left_the_choice_to_the_centre(tmp_path, monkeypatch, name):
    (world := World(tmp_path)).add("running")
    monkeypatch.setenv(name, "ocean")
    assert world("squeue -h -j 1 -o %i") == "1"
    assert world("squeue -h -A ice") == world("squeue -h -p ice") == ""


def test_sacct_does_not_pass_over_a_step_that_it_is_asked_about(tmp_path):
    (world := World(tmp_path)).add("running")
    with pytest.raises(Refusal, match=r"its step 1\.0"):
        world("sacct -j 1.0 -o ExitCode")


def test_snakemake_finds_each_member_by_its_raw_id(world):
    for member, state in enumerate(("completed", "failed"), 1):
        entry = world.queue.ledger.get(world.add(state, is_of_tool=True).id)
        entry.row |= {"JobId": f"1_{member}", "ArrayJobId": "1", "ArrayTaskId": str(member)}
        world.queue.ledger.save(entry)
    assert world("sacct -XnP -j 1 -o JobIdRaw,State") == "1_1|COMPLETED 1_2|FAILED"


@pytest.mark.parametrize("member", "12")
def test_each_member_of_snakemakes_array_runs_only_its_own_job(member):
    call = "echo -m snakemake --snakefile rules --target-jobs "
    others = base64.b64encode(json.dumps({"2": zlib.compress(f"{call}2".encode()).hex()}).encode()).decode()
    script = with_members_apart(f"#!/bin/sh\n{call}1 --slurm-jobstep-array-execs={others}\n")
    said = subprocess.check_output(["/bin/sh", "-c", script], env={"SLURM_ARRAY_TASK_ID": member}, text=True)
    assert f"echo {said}" == f"{call}{member}\n"


def test_the_side_jobs_that_a_leg_has_had_come_back_before_it(world):
    for follows in ([], ["1"], ["1"], ["1"], ["1"]):
        world.add("completed", follows=follows).inputs = True
    world.home.authority = world.top / "authority"
    world.home.authority.touch()
    world.jobs_had_by = lambda job: ["1", "2", "4"] if job.id == "3" else ["1"]
    assert world("squeue -h -t all -j 3 -o %T") == "COMPLETED"
    assert world.returned == ["1", "2", "4", "3"]


def test_a_side_jobs_return_leaves_what_later_jobs_may_have_delivered(world):
    chains, replay = [], world.replay_changes
    world.replay_changes = lambda *args, **options: chains.append(options["chain"]) or replay(*args)
    world.add("completed")
    world.add("completed").call = SimpleNamespace(submitter="1")
    world.queue._adopt = list
    assert world.states == "COMPLETED COMPLETED"
    assert [chain.legs_follow for chain in chains] == [False, True]


def test_a_directory_is_waited_for_only_while_its_file_system_is_away(tmp_path):
    (top := tmp_path / "mount/project/run").mkdir(parents=True)
    identities = identities_of(str(top))[:3]  # as if `mount` were the root of a file system
    (tmp_path / "mount").rename(tmp_path / "away"), (tmp_path / "mount").mkdir()
    assert presence_of(str(top), identities) is Presence.AWAY
    (tmp_path / "away").rename(tmp_path / "mount")
    assert presence_of(str(top), identities) is Presence.THERE
    top.parent.rename(tmp_path / "old")
    assert presence_of(str(top), identities) is Presence.GONE
    top.mkdir(parents=True)
    assert presence_of(str(top), identities) is Presence.GONE


def test_a_directory_of_a_containers_image_is_the_same_after_its_first_write(tmp_path):
    for name in ("lower/run", "upper", "work", "top"):
        (tmp_path / name).mkdir(parents=True)
    mount = "mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work none top || exit 77"
    code = (
        "from towline.client.workflows.identity import *; before = identities_of('top/run'); open('top/run/log', 'w')"
    )
    code += "; assert presence_of('top/run', before) is Presence.THERE"
    command = ["unshare", "-rm", "sh", "-c", f'{mount}; exec "$@"', "sh", sys.executable, "-c", code]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    if done.returncode == 77 or done.stderr.startswith("unshare:"):
        pytest.skip("this machine allows no overlay")
    assert done.returncode == 0, done.stderr


def test_a_directory_that_was_seen_missing_stays_lost_though_its_inode_comes_again(world):
    (top := world.top / "run").mkdir()
    job = world.add("running")
    world.queue.ledger.save(
        replace(world.queue.ledger.get("1"), directory=str(top), identities=identities_of(str(top)))
    )
    top.rename(world.top / "away")
    assert world.states == "RUNNING"
    (world.top / "away").rename(top)
    job.state = "completed"
    assert world.states == "FAILED" and not world.returned
