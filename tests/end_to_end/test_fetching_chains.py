"""Each job's changes reach a directory once, and after those on which it built, however the jobs are fetched."""

import random
import shutil
import signal
import subprocess

import pytest

from tests.client.played import files_in, shell
from tests.end_to_end.test_directives import completed, me, write  # noqa: F401
from tests.end_to_end.test_stand_ins import sh  # noqa: F401
from tests.support.command import TOWLINE, shared_home  # noqa: F401
from tests.support.lab import wait_until
from towline.client import Client
from towline.client.chains import descendants
from towline.protocol.base import Refusal

HEAD = "#!/bin/bash\n#SBATCH -n 1 -o /dev/null\n"


def gate(path):
    return f"until [ -e {path} ]; do sleep 0.05; done"


def chain_from(me, *words):  # noqa: F811
    """The ids of a job and of all that follow from it, once they have ended."""
    ids = due = completed(me, *words)
    with Client(me.home) as client:
        while due := [each.job.id for each in descendants(client, ids)]:
            ids = ids + [job.id for job in client.wait(due)]
    return ids


def random_leg(rng, number):
    name = rng.choice("abc")
    changes = [f"echo {number} >{name}", f"echo {number} >>{name}", f"rm -f {name}", f"mv {name} d/ || true"]
    return "; ".join([f"echo {number} >>table", *rng.sample(changes, 2)])


@pytest.mark.parametrize("seed", range(4))
def test_legs_that_are_fetched_at_random_leave_each_line_once(me, tmp_path, seed):  # noqa: F811
    rng, plain = random.Random(seed), tmp_path / "plain"
    legs = [random_leg(rng, number) for number in range(1, 5)]
    shell(me.cwd, "mkdir d; echo 0 | tee table a b")
    for number, leg in enumerate(legs, 1):
        write(me, f"{HEAD}{leg}\n" + f"sbatch {number + 1}.sh" * (number < len(legs)), f"{number}.sh")
    shutil.copytree(me.cwd, plain)
    shell(plain, "\n".join(legs))
    ids = chain_from(me, "1.sh")
    with Client(me.home) as client, pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", me.env["XDG_STATE_HOME"])
        for _ in range(seed % 4):
            client.fetch(ids[-1], me.cwd, include=rng.choice([[], ["table"], ["a", "b"]]))
        client.update_inputs(ids[-1], me.cwd)
        assert files_in(me.cwd) == files_in(plain)
        client.fetch(ids[-1], me.cwd, include=["table"])
        with pytest.raises(Refusal, match="only moves forwards"):
            client.fetch(rng.choice(ids[:-1]), me.cwd, include=["table"])
    assert files_in(me.cwd) == files_in(plain)


def test_a_fetch_of_the_last_leg_brings_the_earlier_legs_changes_beside_the_users(me):  # noqa: F811
    shell(me.cwd, "echo 0 | tee table restart notes")
    leg = "echo $1 >>table; [ $1 != 1 ] || echo 1 | tee restart notes; [ $1 = 3 ] || sbatch job.slurm $(($1 + 1))"
    write(me, HEAD + leg)
    ids = chain_from(me, "job.slurm", 1)
    shell(me.cwd, "rm job.slurm; echo mine | tee -a table notes")
    me("fetch", "--no-chain", ids[-1], ".", "--exclude", "job.slurm")
    assert files_in(me.cwd) == {"table": "0 mine 1 2 3", "restart": "1", "notes": "0 mine"}


@pytest.mark.parametrize("order", [1, -1])
def test_lines_come_once_whether_a_job_or_its_follower_from_above_is_fetched_first(me, order):  # noqa: F811
    shell(me.cwd, "mkdir below; echo 0 >below/table")
    [first] = completed(me, "--input", "below", "-n", 1, "--", "sh", "-c", "echo 1 >>table")
    write(me, f"{HEAD}#SBATCH -d afterok:{first}\necho 2 >>below/table")
    for job, place in [(first, "below"), (*completed(me, "job.slurm"), ".")][::order]:
        me("fetch", "--no-chain", job, place)
    assert files_in(me.cwd / "below") == {"table": "0 1 2"}


@pytest.mark.parametrize("choice", [[], ["--include", "log"]])
def test_singleton_brings_what_a_fetch_has_not(me, tmp_path, choice):  # noqa: F811
    shell(me.cwd, "touch cold-start")
    leg = "[ -e cold-start ] && echo 0 >day; rm -f cold-start; echo $(($(cat day) + 30)) >day; cat day >>log"
    write(me, f"{HEAD}#SBATCH -J {tmp_path.name} -d singleton\n{leg}")
    me("fetch", "--no-chain", *completed(me, "job.slurm"), ".", *choice)
    me("run", "job.slurm")
    (me.cwd / "job.slurm").unlink()
    assert files_in(me.cwd) == {"day": "60", "log": "30 60"}


def test_singleton_brings_the_files_of_every_namesake(me):  # noqa: F811
    write(me, f"{HEAD}#SBATCH -J parts\ntouch part-$1")
    write(me, "#!/bin/sh\n#SBATCH -J parts -d singleton\necho part-*", "collect.sh")
    parts = [job for part in "123" for job in completed(me, "job.slurm", part)]
    me("fetch", "--no-chain", parts[1], ".")
    assert me("logs", *completed(me, "collect.sh")).stdout == "part-1 part-2 part-3\n"


@pytest.mark.parametrize("place", [".", "../out"])
def test_run_applies_each_jobs_changes_in_the_order_of_the_dependencies(me, place):  # noqa: F811
    write(me, HEAD + "echo $1 | tee step restart-$1; rm -f restart-$(($1 - 1))", "leg.sh")
    start = "job=$(sbatch --parsable leg.sh 1); job=$(sbatch --parsable -d afterok:$job leg.sh 2)"
    write(me, f"{HEAD}echo 0 >step; {start}; sbatch -o /dev/null -d afterany:$SLURM_JOB_ID --wrap 'echo 0 >plot'")
    me("run", *["--output", place] * (place != "."), "job.slurm")
    shell(me.cwd / place, "rm job.slurm leg.sh")
    assert files_in(me.cwd / place) == {"step": "2", "restart-2": "2", "plot": "0"}


@pytest.mark.parametrize("place", [".", "../out"])
def test_run_writes_a_followers_checkpoint_after_the_output_that_it_builds_on(me, tmp_path, place):  # noqa: F811
    write(me, f"{HEAD}echo $1 >step; echo $1 >>table; [ $1 = 1 ] || {gate(tmp_path / 'go')}", "leg.sh")
    write(me, f"{HEAD}echo 0 >table; sbatch -d afterok:$(sbatch --parsable leg.sh 1) leg.sh 2")
    command = [TOWLINE, "run", "--checkpoint-every", "1s", *["--output", place] * (place != "."), "job.slurm"]
    with subprocess.Popen(command, cwd=me.cwd, env=me.env, stdin=subprocess.DEVNULL) as run:
        try:
            wait_until(lambda: (step := me.cwd / place / "step").exists() and step.read_text() == "2\n", 300)
            (tmp_path / "go").touch()
            assert run.wait(300) == 0
        finally:
            run.kill()
    shell(me.cwd / place, "rm job.slurm leg.sh")
    assert files_in(me.cwd / place) == {"step": "2", "table": "0 1 2"}


def test_stopping_run_ends_the_whole_chain(me, tmp_path):  # noqa: F811
    never = gate(tmp_path / "never")
    legs = f"1) sbatch job.slurm 2; sbatch job.slurm side;; 2) touch two; sbatch job.slurm 3;; *) {never};;"
    write(me, f"{HEAD}case $1 in {legs} esac")
    command = [TOWLINE, "run", "job.slurm", "1"]
    with Client(me.home) as client, subprocess.Popen(command, cwd=me.cwd, env=me.env, stdin=subprocess.DEVNULL) as run:

        def states():
            return sorted(job.state for job in client.jobs() if job.input_path == str(me.cwd))

        try:
            wait_until(lambda: len(states()) == 4 and states().count("completed") == 2, 300)
            run.send_signal(signal.SIGTERM)
            assert run.wait(300) != 0
        finally:
            run.kill()
        assert states() == ["cancelled", "cancelled", "completed", "completed"] and (me.cwd / "two").exists()


def test_lines_for_a_table_that_another_job_has_moved_begin_a_new_one(sh, tmp_path):  # noqa: F811
    job = sh(f"echo 1 >table; sbatch --parsable --wrap '{gate(tmp_path / 'go')}; echo 2 >>table'")
    sh(f"sbatch --wait --wrap 'mv table old'; touch {tmp_path}/go")
    wait_until(lambda: not sh(f"squeue -h -j {job}"), 300)
    assert sh("grep . old table") == "old:1\ntable:2"


def test_the_stand_ins_know_a_job_that_a_job_has_submitted_and_what_it_follows(me, sh):  # noqa: F811
    pack = "sbatch -J pack -o pack.log -d afterok:$(sbatch --parsable --wrap 'echo 1 | tee restart raw')"
    write(me, f"{HEAD}{pack} --wrap 'echo 2 >restart; gzip raw; exit 3'")
    with Client(me.home) as client:
        client.wait(first := [sh("sbatch --parsable job.slurm")])
        client.wait([each.job.id for each in descendants(client, first)])
    assert sh("sacct -nP --name pack -o State,ExitCode; echo r*; cat restart") == "FAILED|3:0\nraw.gz restart\n2"
    assert "towline: job" in sh("cat pack.log")


def test_scancel_reaches_a_leg_that_no_poll_has_seen(me, sh, tmp_path):  # noqa: F811
    write(me, f"{HEAD}#SBATCH -J unseen\n[ $1 = 1 ] || {gate(tmp_path / 'never')}; sbatch job.slurm 2")
    with Client(me.home) as client:
        client.wait(first := [sh("sbatch --parsable job.slurm 1")])
        sh("scancel -n unseen")
        assert [each.job.state for each in descendants(client, first)] == ["cancelled"]
