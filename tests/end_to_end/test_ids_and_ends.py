"""What the ids in a job's calls mean, and how a chain of jobs ends."""

import json

import pytest

from tests.end_to_end.test_directives import completed, me, write  # noqa: F401
from tests.end_to_end.test_stand_ins import sh  # noqa: F401
from tests.support.command import shared_home  # noqa: F401
from tests.support.lab import wait_until
from towline.protocol.queue_calls import alias_of


def status(me, job):  # noqa: F811
    return json.loads(me("status", job, "--json").stdout)


class Gate:
    """A script stands at `line` until the gate opens."""

    def __init__(self, me, folder):  # noqa: F811
        folder.mkdir()
        self._me, self._folder = me, folder
        self.line = f"touch {folder}/reached; until [ -e {folder}/open ]; do sleep 0.1; done"

    def submit_and_reach(self):
        words = ("--checkpoint-every", "1h", "--env", f"TOWLINE_WRITABLE={self._folder}", "job.slurm")
        [job] = self._me("submit", *words).stdout.split()
        wait_until((self._folder / "reached").exists, 200, "the gate")
        return job

    def open(self):
        (self._folder / "open").touch()


@pytest.fixture
def gate(me, tmp_path):  # noqa: F811
    yield (made := Gate(me, tmp_path / "gate"))
    made.open()


@pytest.mark.parametrize("own", ["$SLURM_JOB_ID", "${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID"])
def test_a_members_own_id_means_that_member_alone(me, own):  # noqa: F811
    for member in "12":
        (me.cwd / member).mkdir()
        write(
            me,
            f"""#!/bin/sh
            #SBATCH -n 1
            echo state-{member} > restart; squeue -h -j {own} -o %K; echo $SLURM_JOB_ID
            sbatch -Q -d afterok:{own} --wrap 'echo $SLURM_ARRAY_TASK_ID $TOWLINE_MEMBER $(cat restart)'""",
            f"{member}/job.slurm",
        )
    for member, job in enumerate(completed(me, "--array", "1-2", "--input", "{member}", "job.slurm"), 1):
        me("wait", "--no-chain", alias_of(job, 0))
        assert me("logs", alias_of(job, 0)).stdout == f"{member} {member} state-{member}\n"
        shown, known_as = me("logs", job).stdout.split()
        assert (shown, status(me, known_as)["id"]) == (str(member), job)


def test_the_first_member_can_submit_the_analysis_of_all(me):  # noqa: F811
    write(
        me,
        """#!/bin/sh
        #SBATCH -a 1-2
        echo $SLURM_ARRAY_TASK_ID > out.$SLURM_ARRAY_TASK_ID
        [ $SLURM_ARRAY_TASK_ID = 2 ] || sbatch -d afterok:$SLURM_ARRAY_JOB_ID --wrap 'cat out.*'""",
    )
    first, _ = completed(me, "job.slurm")
    me("wait", "--no-chain", alias_of(first, 0))
    assert me("logs", alias_of(first, 0)).stdout == "1\n2\n"
    write(me, f"#!/bin/sh\n#SBATCH -d afterok:{first}_2\ncat out.*; sbatch -Q --dependency= --wrap 'echo free'")
    assert me("run", "job.slurm").stdout == "2\nfree\n"


def test_the_last_leg_cancels_the_successor_that_it_has_queued(me):  # noqa: F811
    write(
        me,
        """#!/bin/sh
        #SBATCH -n 1
        [ "$1" != xxx ] || exit 1
        next=$(sbatch --parsable -d afterany:$SLURM_JOB_ID job.slurm x$1)
        [ "$1" != x ] || scancel $next
        echo leg$1 $(squeue -h -o %t) $(sacct -nP -j $next -o State)""",
    )
    assert me("run", "job.slurm").stdout == "leg R PD PENDING\nlegx R CANCELLED\n"


def test_a_script_cancels_members_that_a_checkpoint_has_made(me, gate):  # noqa: F811
    write(me, f'#!/bin/sh\n#SBATCH -n 1\na=$(sbatch --parsable -a 1-3 --wrap true)\n{gate.line}\nscancel "$a"_[2-3]')
    me("checkpoint", job := gate.submit_and_reach())
    members = [f"{alias_of(job, 0)}:{member}" for member in (1, 2, 3)]
    assert status(me, members[2])["state"] == "queued"
    gate.open()
    me("wait", "--no-chain", job, members[0])
    assert [status(me, each)["state"] for each in members] == ["completed", "cancelled", "cancelled"]


@pytest.mark.parametrize(("refused", "is_saved"), [("scancel -n tide", True), ("true && qdel 1", False)])
def test_a_refusal_ends_the_chain(me, gate, refused, is_saved):  # noqa: F811
    write(me, f"#!/bin/sh\n#SBATCH -n 1\nsbatch -d afterany:$SLURM_JOB_ID --wrap true\n{gate.line}\n{refused}")
    job = gate.submit_and_reach()
    if is_saved:
        me("checkpoint", job)
    gate.open()
    me("wait", "--no-chain", job, status=1)
    assert "its chain has ended" in me("wait", "--no-chain", alias_of(job, 0), status=1).stderr


def test_the_calls_of_a_job_that_is_cut_short_count_with_its_files(me, gate):  # noqa: F811
    """`--max-time` ends a job by the same route as `cancel`, which needs no clock. Only a cancel ends the chain too."""
    write(me, f"#!/bin/sh\n#TOWLINE --checkpoint files\nsbatch --parsable --wrap true\n{gate.line}")
    me("cancel", job := gate.submit_and_reach())
    me("wait", "--no-chain", job, status=1)
    assert "which was cancelled" in me("wait", "--no-chain", me("logs", job).stdout.strip(), status=1).stderr


def test_a_rerun_follows_the_jobs_of_its_own_calls(me, gate):  # noqa: F811
    calls = "post=$(sbatch --parsable --wrap 'echo done >post'); sbatch -d afterok:$post --wrap 'cat post'"
    write(me, f"#!/bin/sh\n#SBATCH -n 1\n{calls}\n{gate.line}")
    me("checkpoint", job := gate.submit_and_reach())
    me("cancel", job)
    me("wait", "--no-chain", job, status=1)
    gate.open()
    me("wait", "--no-chain", me("rerun", "--from-checkpoint", job).stdout.strip())
    me("wait", "--no-chain", alias_of(job, 1))
    assert me("logs", alias_of(job, 1)).stdout == "done\n"


def test_no_spare_leg_runs_after_a_success(me):  # noqa: F811
    write(
        me,
        """#!/bin/sh
        #SBATCH -n 1
        id=$SLURM_JOB_ID
        for spare in 1 2 3; do id=$(sbatch --parsable -d afternotok:$id --wrap 'echo again'); done
        sbatch -Q -d afterany:$id --wrap 'echo cleared up'""",
    )
    assert me("run", "job.slurm").stdout == "cleared up\n"


def test_a_spare_leg_that_a_poll_has_seen_starts_no_other(me, sh):  # noqa: F811
    spare = sh("sbatch --parsable -d afternotok:$(sbatch --parsable --wrap true) --wrap true")
    wait_until(lambda: not sh("squeue -h"), 300)
    assert (
        "was not needed"
        in me("wait", "--no-chain", sh(f"sbatch --parsable -d afternotok:{spare} --wrap true"), status=1).stderr
    )


@pytest.mark.parametrize(("failing", "printed"), [(2, "rescued\n"), (0, "")])
def test_one_failed_member_starts_the_rescue_of_an_array(me, failing, printed):  # noqa: F811
    write(me, f"#!/bin/sh\n#SBATCH -a 1-3\n[ $SLURM_ARRAY_TASK_ID != {failing} ]")
    array = me("submit", "job.slurm").stdout.split()[0]
    write(me, f"#!/bin/sh\n#SBATCH -d afternotok:{array}\necho rescued", "rescue")
    write(me, "#!/bin/sh\n#SBATCH -n 1\nsbatch -Q rescue", "caller")
    assert me("run", "rescue", status=int(not printed)).stdout == me("run", "caller").stdout == printed


def test_a_job_that_another_has_submitted_can_be_removed(me):  # noqa: F811
    write(me, "#!/bin/sh\n#TOWLINE -n 1\nsbatch --wrap true")
    [job] = completed(me, "job.slurm")
    me("wait", "--no-chain", alias_of(job, 0))
    me("remove", job, alias_of(job, 0))
    assert "no job" in me("status", alias_of(job, 0), status=1).stderr


def test_the_stand_in_cancels_a_list_of_members(me, sh, gate):  # noqa: F811
    write(me, f"#!/bin/sh\n#SBATCH -n 1\n{gate.line}")
    array = sh(f"sbatch --parsable -a 1-4 -d afterok:{gate.submit_and_reach()} --wrap true")
    sh(f"scancel '{array}_[1,3-4]'")
    gate.open()
    wait_until(lambda: not sh("squeue -h"), 300)
    assert sh(f"sacct -nP -o State -j {array}").split() == ["CANCELLED", "COMPLETED", "CANCELLED", "CANCELLED"]


@pytest.mark.parametrize("first", ["member", "driver"])
def test_the_member_with_the_arrays_id_submits_one_analysis_of_all(me, first):  # noqa: F811
    me.script("driver", "#SBATCH -n 1\nsbatch -Q member")
    me.script(
        "member",
        "#SBATCH -a 3-4\necho $SLURM_ARRAY_TASK_ID >result.$SLURM_ARRAY_TASK_ID\nall=$SLURM_ARRAY_JOB_ID\n"
        "[ $SLURM_JOB_ID != $all ] || sbatch -Q -d afterok:$all --wrap 'cat result.? >mean'",
    )
    me("run", "--output", "out", first)
    assert [path.read_text() for path in (me.cwd / "out").rglob("mean")] == ["3\n4\n"]


@pytest.mark.parametrize("own", ["$SLURM_JOB_ID", "${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID"])
def test_the_member_with_the_arrays_id_goes_on_from_its_own_files(me, own):  # noqa: F811
    me.script(
        "member",
        "#SBATCH -a 1-2\n[ $SLURM_JOB_ID != $SLURM_ARRAY_JOB_ID ] || mark=!\necho $SLURM_ARRAY_TASK_ID$mark >state\n"
        f"sbatch --parsable -d afterok:{own} --wrap 'cat state'",
    )
    legs = [me("logs", job).stdout.strip() for job in completed(me, "member")]
    me("wait", "--no-chain", *legs)
    assert [me("logs", leg).stdout for leg in legs] == ["1!\n", "2\n"]


def test_a_dependency_that_may_mean_a_member_or_its_array_fails_with_a_remedy_that_works(me):  # noqa: F811
    text = (
        "#SBATCH -a 1-2\ntouch result.$SLURM_ARRAY_TASK_ID\n[ $SLURM_JOB_ID = $SLURM_ARRAY_JOB_ID ] || exit 0\n"
        "sbatch -Q -d afterok:$SLURM_JOB_ID --wrap true\nsbatch -Q -d afterok:%s --wrap 'echo result.? >seen'"
    )
    remedy = "${SLURM_ARRAY_JOB_ID}_[$SLURM_ARRAY_TASK_MIN-$SLURM_ARRAY_TASK_MAX]"
    me.script("member", text % "$SLURM_ARRAY_JOB_ID")
    assert remedy in me("wait", "--no-chain", me("submit", "member").stdout.split()[0], status=1).stderr
    me.script("member", text % remedy)
    me("run", "--output", "out", "member")
    assert [path.read_text() for path in (me.cwd / "out").rglob("seen")] == ["result.1 result.2\n"]
