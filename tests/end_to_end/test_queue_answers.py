"""What the queue's commands tell a script of its own steps and ids."""

from tests.end_to_end.test_directives import completed, me, write  # noqa: F401
from tests.support.command import shared_home  # noqa: F401


def test_sacct_shows_how_each_step_ended(me):  # noqa: F811
    write(
        me,
        """#!/bin/sh
        #SBATCH -n 1 -J tide
        srun sh -c 'exit 3' 2>/dev/null & wait; srun /bin/true
        sacct -nP -j $SLURM_JOB_ID -o JobName,State,ExitCode,DerivedExitCode
        sacct -nPX -j $SLURM_JOB_ID -o State
        for step in 0 0 0 0 0 1 $1; do sacct -nP -j $SLURM_JOB_ID.$step -o ExitCode; done | uniq""",
    )
    wanted = ["tide|RUNNING|0:0|3:0", "sh|FAILED|3:0|", "true|COMPLETED|0:0|", "RUNNING", "3:0", "0:0"]
    assert me("run", "job.slurm").stdout.split() == wanted
    assert ".7 ended is not known" in me("run", "job.slurm", 7, status=1).stderr


def test_a_member_has_its_own_id_and_its_number(me):  # noqa: F811
    write(
        me,
        """#!/bin/sh
        #SBATCH --array=7-8 -J tide
        scontrol show job $SLURM_JOB_ID | head -1; squeue -h -j $SLURM_JOB_ID -o '%i %A'; sacct -nP -o JobID,JobIDRaw
        SQUEUE_FORMAT=%all squeue -h | tr '|' '\\n' | grep -xE 'tide|RUNNING'""",
    )
    first, job = completed(me, "job.slurm")
    wanted = [f"JobId={job} ArrayJobId={first} ArrayTaskId=8 JobName=tide", f"{first}_8 {job}", f"{first}_8|{job}"]
    assert me("logs", job).stdout.splitlines() == [*wanted, "tide", "RUNNING"]


def test_sacct_of_a_named_step_has_one_line(me):  # noqa: F811
    write(
        me, "#!/bin/sh\n#SBATCH -n 1\nsrun true; for s in batch extern; do sacct -nPj $SLURM_JOB_ID.$s -o State; done"
    )
    assert me("run", "job.slurm").stdout == "RUNNING\n" * 2
