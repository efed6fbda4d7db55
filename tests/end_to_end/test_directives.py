"""Scripts with Slurm's and PBS's directives, submitted as they are."""

import json

import pytest

from tests.support.command import Command, shared_home  # noqa: F401
from towline.client import Client, Job


@pytest.fixture
def me(shared_home, tmp_path):  # noqa: F811
    (tmp_path / "work").mkdir()
    return Command(shared_home, tmp_path / "work")


def write(me, text, name="job.slurm"):
    (me.cwd / name).write_text("\n".join(line.strip() for line in text.strip().split("\n")) + "\n")


def completed(me, *words, **env):
    ids = me("submit", *words, **env).stdout.split()
    me("wait", "--no-chain", *ids)
    return ids


def test_the_output_file_is_the_scripts_own_stdout_and_logs_shows_the_same(me):
    write(
        me,
        """#!/bin/bash
        #SBATCH -J tide -N 2 --ntasks-per-node=2 -o logs/%x-%j.out
        echo $SLURM_NTASKS $1; scontrol show hostnames $SLURM_JOB_NODELIST
        srun -l printenv SLURM_NODEID | sort
        echo trouble >&2
        grep -c . logs/tide-$SLURM_JOB_ID.out | cat; mv logs kept
        exec > >(sort); echo b; echo a""",
    )
    [job] = completed(me, "job.slurm", "ebb")
    wanted = "4 ebb\nrank-0\nrank-2\n0: 0\n1: 0\n2: 1\n3: 1\ntrouble\n8\na\nb\n"
    assert me("logs", job).stdout == me("cat", job, f"kept/tide-{job}.out").stdout == wanted


def test_a_failure_gives_its_status_and_the_end_of_the_output(me):
    write(me, "#!/bin/sh\n#SBATCH -n 1\necho no restart file >&2; exit 3")
    [job] = me("submit", "job.slurm").stdout.split()
    me("wait", job, status=1)
    status = json.loads(me("status", job, "--json").stdout)
    assert status["exit_status"] == 3 and "no restart file" in status["reason"]


def test_a_step_that_is_wider_than_a_whole_node_fails_the_job_with_a_remedy(me):
    write(me, "#!/bin/sh\n#SBATCH -N 1\nsrun -n $((SLURM_NNODES * $1)) echo a; echo done")
    assert "give the job's slots with -n" in me("run", "job.slurm", 2000, status=1).stderr
    assert me("run", "-n", 2, "job.slurm", 2).stdout == "a\na\ndone\n"


def test_pbs_gives_its_own_variables_and_files_and_only_the_variables_asked_for(me):
    write(
        me,
        """#PBS -S /bin/csh
        #PBS -N tide -l select=2:ncpus=2:mpiprocs=1:model=bro,walltime=1:00:00
        #PBS -v GIVEN=1,NAMED -W umask=027 -J 3-5:2
        cd $PBS_O_WORKDIR
        cat $PBS_NODEFILE
        echo $PBS_ARRAY_INDEX $GIVEN $NAMED $?OTHER $?SLURM_JOB_ID $?SLURM_NTASKS `umask`
        mpiexec -np `wc -l < $PBS_NODEFILE` printenv OMP_NUM_THREADS
        sh -c 'echo trouble >&2'""",
        "job.pbs",
    )
    ids = completed(me, "--key", "pbs", "job.pbs", NAMED="2", OTHER="3")
    assert completed(me, "--key", "pbs", "job.pbs", NAMED="2", OTHER="4") == ids
    for job, member in zip(ids, (3, 5), strict=True):
        wanted = f"rank-0\nrank-1\n{member} 1 2 0 0 0 27\n2\n2\n"
        assert me("logs", job).stdout == me("cat", job, f"tide.o{ids[0]}.{member}").stdout == wanted
        assert me("logs", job, "--stderr").stdout == me("cat", job, f"tide.e{ids[0]}.{member}").stdout == "trouble\n"


def test_options_override_towlines_directives_and_those_the_queues(me):
    write(
        me,
        """#!/bin/sh
        #SBATCH -n 1 -c 2 -J slurms --array=1-9:4%2 --export=ALL,A=slurms,B=slurms,C=slurms -t 5
        #TOWLINE --name own --env B=own --env C=own --retries 2 --key tides
        echo $SLURM_NTASKS $SLURM_CPUS_PER_TASK $SLURM_JOB_NAME $A $B $C $SLURM_ARRAY_JOB_ID $SLURM_ARRAY_TASK_ID""",
    )
    plan = json.loads(me("submit", "--dry-run", "--json", "--retries", 0, "job.slurm").stdout)["would_run"]
    assert [(each["member"], each["members_at_once"], each["time_s"], each["retries"]) for each in plan] == [
        (member, 2, 300, 0) for member in (1, 5, 9)
    ]
    options = ["-n", 2, "--cores-per-rank", 1, "--array", "7-8", "--env", "C=given", "job.slurm"]
    ids = completed(me, *options)
    assert me("logs", ids[1]).stdout == f"2 1 own slurms own given {ids[0]} 8\n"
    assert completed(me, *options) == ids


def test_the_python_api_takes_a_heterogeneous_script(me):
    write(
        me,
        """#!/bin/bash
        #SBATCH -n 2
        #SBATCH hetjob
        #SBATCH -n 1 -c 2
        echo $SLURM_HET_SIZE $SLURM_NTASKS $SLURM_JOB_NODELIST_HET_GROUP_1 $SLURM_CPUS_PER_TASK_HET_GROUP_1
        srun -l echo ocean : echo ice | sort""",
    )
    completed(me, "-n", 1, "true")
    with Client(me.home) as client:
        [job] = client.submit(Job(command="job.slurm", input=me.cwd))
    me("wait", job)
    assert me("logs", job).stdout == "2 2 rank-2 2\n0: ocean\n1: ocean\n2: ice\n"


def test_after_dashes_a_script_without_a_launcher_is_still_each_ranks_program(me):
    write(me, "#!/bin/sh\n#SBATCH -n 1\necho a")
    (me.cwd / "job.slurm").chmod(0o755)
    assert me("run", "-n", 2, "--", "./job.slurm").stdout == "a\na\n"
    assert me("run", "-n", 2, "./job.slurm").stdout == "a\n"
    write(me, "#!/bin/sh\n#SBATCH -n 1\necho a; srun echo b")
    assert me("run", "-n", 2, "--", "./job.slurm").stdout == "a\nb\nb\n"


@pytest.mark.parametrize(("target", "prefix"), [("B:", "."), ("", "srun sh")])
def test_the_signal_comes_ahead_of_the_time_limit_which_ends_nothing(me, target, prefix):
    write(me, "trap 'echo warned; sleep 2; exit 0' USR1; while :; do sleep 0.1 & wait; done 2>/dev/null", "wait.sh")
    write(me, f"#!/bin/bash\n#SBATCH -t 0:04 --signal={target}USR1@1\n{prefix} ./wait.sh")
    assert me("run", "job.slurm").stdout == "warned\n"


def test_a_dependent_job_waits_for_the_right_ending_and_finds_what_the_others_did(me):
    (me.cwd / "state").write_text("cold\n")
    (me.cwd / "flag").touch()
    write(
        me,
        """#!/bin/sh
        #SBATCH --array=1-2 -J tide
        touch made.$SLURM_ARRAY_TASK_ID
        [ $SLURM_ARRAY_TASK_ID = 1 ] || { echo warm > state; rm flag; exit 1; }""",
    )
    first, second = me("submit", "job.slurm").stdout.split()

    def follow(dependency):
        write(me, f"#!/bin/sh\n#SBATCH -d {dependency}\necho made.* fla[g] $(cat state)")
        return me("submit", "job.slurm").stdout.strip()

    for dependency, made in ((f"afterany:{first}", "made.1 made.2"), (f"afternotok:{second}", "made.2")):
        me("wait", job := follow(dependency))
        assert me("logs", job).stdout == f"{made} fla[g] warm\n"
    assert f"job {second}, which failed" in me("wait", follow(f"afterok:{first}"), status=1).stderr
    assert "to fail, which completed" in me("wait", follow(f"afternotok:{job}"), status=1).stderr


def test_sbcast_shows_a_file_below_tmp_to_the_job_alone(me):
    name = f"/tmp/{me.cwd.parent.name}-{me.cwd.stat().st_ino}"
    (me.cwd / "table").write_text("tides\n")
    write(
        me,
        f"""#!/bin/bash -e
        #SBATCH -n 2
        [ ! -e {name} ]
        sbcast --compress=none /bin/cat {name}; sbcast table {name}.txt
        srun {name} {name}.txt
        sbcast table {name} 2>/dev/null || echo kept
        rm {name}; [ ! -e {name} ]""",
    )
    assert me("run", "job.slurm").stdout == "tides\ntides\nkept\n"
    assert not (me.cwd / f"{name}.txt").exists()
