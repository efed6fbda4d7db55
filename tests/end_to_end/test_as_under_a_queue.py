"""What a batch script would find under a real queue: earlier jobs' files, a login's variables, and all its output."""

import os

import pytest

from tests.end_to_end.test_directives import completed, me, write  # noqa: F401
from tests.support.command import (
    shared_home,  # noqa: F401
    towline,  # noqa: F401
)
from tests.support.lab import wait_until


@pytest.mark.parametrize("other", [".", "beside"])
def test_a_dependency_whose_files_cannot_be_brought_is_refused(me, other):  # noqa: F811
    for name in ("beside", "own"):
        (me.cwd / name).mkdir()
    [first] = completed(me, "--input", other, "-n", 1, "--", "sh", "-c", "echo warm > state")
    write(me, f"#!/bin/sh\n#SBATCH -d afterok:{first}\ncat {me.cwd / other}/state", "own/job.slurm")
    assert f"Submit it from {me.cwd}." in me("submit", "--input", "own", "job.slurm", status=1).stderr
    assert me("run", "own/job.slurm").stdout == "warm\n"
    write(me, f"#!/bin/sh\n#SBATCH -n 1\nsbatch -d afterok:{first} --wrap true", "own/job.slurm")
    assert "would not see their changes" in me("run", "--input", "own", "job.slurm", status=1).stderr


def test_a_dependency_that_each_leg_repeats_does_not_bring_old_files_back(me):  # noqa: F811
    [first] = completed(me, "-n", 1, "--", "sh", "-c", "echo spun > state")
    write(me, f'#!/bin/sh\n#SBATCH -d afterok:{first}\ncat state; echo on > state; [ "$1" ] || sbatch -Q job.slurm 2')
    assert me("run", "job.slurm").stdout == "spun\non\n"


def test_a_dependency_brings_the_files_of_earlier_legs_even_past_one_that_never_ran(me):  # noqa: F811
    (me.cwd / "state").write_text("cold\n")
    (me.cwd / "flag").touch()
    write(
        me,
        """#!/bin/sh
        #SBATCH -n 1
        echo warm > state; rm flag
        sbatch --parsable --wrap true; sbatch --parsable -d afternotok:$SLURM_JOB_ID --wrap true""",
    )
    [first] = completed(me, "job.slurm")
    for leg in me("logs", first).stdout.split():
        write(me, f"#!/bin/sh\n#SBATCH -d afterany:{leg}\necho fla[g] $(cat state)")
        assert me("logs", *completed(me, "job.slurm")).stdout == "fla[g] warm\n"


def test_a_file_that_was_edited_after_the_other_job_wrote_it_stays(me):  # noqa: F811
    for age, name in enumerate(("edited", "replaced", "older")):
        (me.cwd / name).write_text(f"{name}\n")
        os.utime(me.cwd / name, (0, 1000 - age))
    [first] = completed(me, "-n", 1, "--", "sh", "-c", "echo the jobs > edited; mv older replaced")
    (me.cwd / "edited").write_text("mine\n")
    write(me, f"#!/bin/sh\n#SBATCH -d afterok:{first}\ncat edited replaced")
    assert me("logs", *completed(me, "job.slurm")).stdout == "mine\nolder\n"


SHOW = 'echo "$1:$SHELLS:$OMP_STACKSIZE:$SCRIPTS:$PROFILES:$GIVEN"'


@pytest.mark.parametrize("call", ["sbatch -Q --export=NONE", "qsub -z"])
def test_a_job_that_is_submitted_without_variables_has_those_of_a_login(me, tmp_path, call):  # noqa: F811
    (tmp_path / ".profile").write_text("export PROFILES=login\n")
    write(me, f"#!/bin/sh\n#SBATCH -n 1\nexport SCRIPTS=1; {SHOW}; {call} next.sh")
    write(me, f'#!/bin/sh\n{SHOW}; [ "$1" ] || sbatch -Q next.sh last', "next.sh")
    shells = {"HOME": str(tmp_path), "SHELL": "/bin/sh", "SHELLS": "1", "OMP_STACKSIZE": "1G", "PROFILES": "changed"}
    printed = me("run", "--env", "GIVEN=1", "job.slurm", "first", **shells).stdout
    assert printed == "first:1:1G:1:changed:1\n::::login:1\nlast::::login:1\n"


def test_a_login_script_that_a_job_submits_reads_the_profile(me, tmp_path):  # noqa: F811
    (tmp_path / ".profile").write_text("export TIDE=profile SEAS=north:$SEAS\n")
    write(me, "#!/bin/sh\n#SBATCH -n 1\nTIDE=script SEAS=$SEAS:red LEG=2 sbatch -Q next.sh")
    write(me, "#!/bin/bash -l\necho $TIDE $SEAS $LEG; [ $LEG = 3 ] || TIDE=again LEG=3 sbatch -Q next.sh", "next.sh")
    printed = me("run", "job.slurm", HOME=str(tmp_path), SHELL="/bin/bash", SEAS="black").stdout
    assert printed == "profile north:black:red 2\nprofile north:north:black:red 3\n"


def test_a_profile_that_fails_stops_only_a_call_that_needs_it(me, tmp_path):  # noqa: F811
    (tmp_path / ".profile").write_text("exit\n")
    write(me, "#!/bin/sh\n#SBATCH -n 1\nsbatch --export=$1 --wrap true")
    account = {"HOME": str(tmp_path), "SHELL": "/bin/sh"}
    me("run", "job.slurm", "ALL", **account)
    assert "needs a login's variables" in me("run", "job.slurm", "NONE", status=1, **account).stderr


def test_a_logins_variables_serve_at_a_site(lab, tmp_path):
    (inputs := tmp_path / "in").mkdir()
    (inputs / "job.pbs").write_text("#!/bin/csh\n#PBS -V\nqsub -z next.pbs\n")
    (inputs / "next.pbs").write_text("#!/bin/csh\n#PBS -N next\nmpiexec -n 1 echo tide | sort\n")
    assert lab.towline("run", "job.pbs", cwd=inputs).stdout == "tide\n"


@pytest.mark.parametrize("status", [0, 1])
def test_logs_has_all_that_background_processes_write_to_the_output_file(me, status):  # noqa: F811
    write(
        me,
        f"""#!/bin/bash
        #SBATCH -o out
        srun sleep 600 2>/dev/null &
        while true; do echo tick; sleep 0.005; done &
        exec > >(sleep 2; sort); echo b; echo a; exit {status}""",
    )
    [job] = me("submit", "job.slurm").stdout.split()
    me("wait", "--no-chain", job, status=status)
    assert "a\nb\n" in (printed := me("logs", job).stdout)
    assert printed == me("cat", job, "out").stdout
    assert "towline-script" not in me("history", job).stdout


def test_late_output_survives_a_move_after_the_scripts_end(lab, tmp_path):
    (inputs := tmp_path / "in").mkdir()
    (inputs / "job.slurm").write_text("#!/bin/bash\n#SBATCH -o out\necho end; exec > >(sleep 8; sort); echo b; echo a")
    lab.towline("submit", "job.slurm", cwd=inputs)
    wait_until(lambda: "end" in lab.towline("cat", "1", "out", check=False).stdout, 120, "the script's end")
    for command in ("hold", "release"):  # on a slow machine the job may have ended
        lab.towline(command, "1", check=False)
    lab.towline("wait", "--no-chain", "1", "--timeout", "200s")
    assert lab.towline("logs", "1").stdout == lab.towline("cat", "1", "out").stdout == "end\na\nb\n"


def test_singleton_runs_namesakes_in_turn_each_with_the_files_of_the_last(me):  # noqa: F811
    write(
        me,
        """#!/bin/sh
        #SBATCH -n 1
        for leg in 1 2 3; do sbatch --parsable -J in-turn -d singleton --wrap "echo $leg >> legs"; done""",
    )
    last = me("logs", *completed(me, "job.slurm")).stdout.split()[-1]
    me("wait", "--no-chain", last)
    assert me("cat", last, "legs").stdout == "1\n2\n3\n"


def test_singleton_brings_the_files_of_a_namesake_that_has_ended_unless_they_were_fetched(me):  # noqa: F811
    write(me, "#!/bin/sh\n#SBATCH -J ended -d singleton\necho $1 >> legs; cat legs")
    for leg in (1, 2, 3):
        [job] = completed(me, "--key", f"leg-{leg}", "job.slurm", leg)
    assert me("logs", job).stdout == "1\n2\n3\n"
    assert completed(me, "--key", "leg-3", "job.slurm", 3) == [job]
    me("fetch", "--no-chain", job, ".")
    for _ in range(2):
        (me.cwd / "legs").unlink()
        assert me("run", "job.slurm", "anew").stdout == "anew\n"


def test_qstat_describes_the_job_and_what_it_has_submitted(me):  # noqa: F811
    write(
        me,
        """#!/bin/sh
        #PBS -N tide -l walltime=30:00:00
        qstat -f $PBS_JOBID | grep List.walltime
        qsub -z -N next -- /bin/true
        qstat | awk 'NR > 2 { print $2, $5 }'""",
    )
    assert me("run", "job.slurm").stdout == "    Resource_List.walltime = 30:00:00\ntide R\nnext Q\n"


@pytest.mark.parametrize(
    ("call", "prefix"), [("scancel -b --signal=USR1", "."), ("qsig -s USR1", "."), ("scancel -s USR1", "srun sh")]
)
def test_a_job_signals_its_own_script_or_steps(me, call, prefix):  # noqa: F811
    write(
        me, "trap 'echo told; exit 0' USR1; touch ready; while true; do sleep 0.1 & wait; done 2>/dev/null", "wait.sh"
    )
    sender = f"(until [ -e ready ]; do sleep 0.1; done; {call} $SLURM_JOB_ID) &"
    write(me, f"#!/bin/bash\n#SBATCH -n 1\n{sender}\n{prefix} ./wait.sh")
    assert me("run", "job.slurm").stdout == "told\n"


def test_no_spelling_of_sbatch_reaches_the_centres_queue(me, tmp_path):  # noqa: F811
    (centre := tmp_path / "bin").mkdir()
    me.script(centre / "sbatch", "echo the real one")
    calls = [f"{centre}/sbatch", f"PATH={centre} sbatch", f"env -i {centre}/sbatch", f"timeout 99 {centre}/./sbatch"]
    write(me, "\n".join(["#!/bin/bash", "#SBATCH -n 1", *(f"{call} --parsable --wrap true" for call in calls)]))
    ids = me("logs", *completed(me, "job.slurm")).stdout.split()
    assert len(ids) == len(calls) and all(map(str.isdecimal, ids))
    me("wait", "--no-chain", *ids)


def test_the_next_job_has_its_callers_functions_and_settings_but_its_own_size(me):  # noqa: F811
    write(me, '#!/bin/bash\ntide $SLURM_KILL_BAD_EXIT $SLURM_NTASKS; [ "$1" ] || sbatch -Q -n 1 next.sh 3', "next.sh")
    write(
        me,
        """#!/bin/bash
        #SBATCH -n 1
        tide() { echo "high: $*"; }; head() { false; }; export -f tide head
        SLURM_KILL_BAD_EXIT=1 SLURM_NTASKS=7 sbatch -Q -n 2 next.sh""",
    )
    assert me("run", "job.slurm").stdout == "high: 1 2\nhigh: 1 1\n"


def test_logs_has_the_text_that_overwrites_the_output_file(towline):  # noqa: F811
    towline.script("job.slurm", "#SBATCH -n 1\necho ebb; sleep 1; echo high water >/dev/stderr")
    assert towline("run", "job.slurm").stdout.endswith("high water\n")
