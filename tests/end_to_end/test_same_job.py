"""The same script, options and calling process give the same job, whoever submits it."""

import random

import pytest

from tests.end_to_end.test_directives import completed, me, write  # noqa: F401
from tests.end_to_end.test_stand_ins import sh  # noqa: F401
from tests.support.command import shared_home  # noqa: F401

SIZE = "$(srun echo x | wc -l)x$(srun -n 1 printenv OMP_NUM_THREADS)"
PROBE = f"""echo {SIZE} $SLURM_JOB_NAME $SLURM_MEM_PER_CPU $(squeue -h -j $SLURM_JOB_ID -o %l) $(cat prepared)
echo $(umask) $(ulimit -s) $(ulimit -n) $NCPUS $HOST $(printenv tide.height) $(type -t tide)"""


@pytest.mark.parametrize("seed", range(4))
def test_submit_the_stand_in_and_a_job_make_the_same_job(me, sh, seed):  # noqa: F811
    draw = random.Random(seed)
    queues = draw.sample(["-N 1", "-n 1", "-c 1", "-J ebb", "-t 90"], 2)
    ours = [draw.choice(["-n 2", "--cores-per-rank 2"])]
    ours += draw.sample(["--name flood", "--time 2h", "--memory-per-rank 1G", "--before 'echo ready >prepared'"], 2)
    settings = ["umask 027", "ulimit -Ss 4000", "ulimit -Sn 900", "export NCPUS=3 HOST=levante"]
    settings = draw.sample([*settings, "tide() { true; }; export -f tide"], 4)
    start = "; ".join([*settings, "env tide.height=4"])
    header = [*(f"#SBATCH {each}" for each in queues), *(f"#TOWLINE {each}" for each in ours)]
    call = f"[ $1 = probe ] || {{ echo >prepared; {start} sbatch --parsable job.slurm probe; exit; }}"
    write(me, "\n".join(["#!/bin/bash", *header, call, PROBE]))
    (me.cwd / "prepared").touch()
    jobs = [sh(f"{start} {command} job.slurm probe") for command in (f"{me.program} submit", "sbatch --parsable")]
    jobs.append(me("logs", *completed(me, "job.slurm", "call")).stdout.strip())
    me("wait", "--no-chain", *jobs)
    direct, *others = (me("logs", job).stdout for job in jobs)
    assert direct.startswith(("2x1", "1x2")) and others == [direct, direct]


@pytest.mark.parametrize("header", ["#SBATCH -N 1", "#SBATCH -J tide", "#TOWLINE --retries 0"])
def test_the_command_lines_size_goes_to_later_legs_and_not_to_other_work(me, header):  # noqa: F811
    write(me, f"#!/bin/sh\n#SBATCH --mem=1G\necho plot {SIZE} $SLURM_JOB_NAME; sbatch -Q job.slurm 3", "plot")
    write(
        me,
        f"""#!/bin/sh
        {header}
        echo $1 {SIZE} $SLURM_JOB_NAME
        case $1 in
        1) sbatch -Q $0 2;;
        2) sbatch -Q plot;;
        3) sbatch -Q -n 1 job.slurm 4;;
        4) sbatch -Q --wrap 'echo {SIZE}';;
        esac""",
    )
    printed = me("run", "-n", 2, "--name", "mine", "job.slurm", 1).stdout
    assert printed == "1 2x1 mine\n2 2x1 mine\nplot 1x1 plot\n3 2x1 mine\n4 1x1 mine\n1x1\n"


def test_each_leg_has_the_success_check_of_its_own_script(me):  # noqa: F811
    write(
        me,
        """#!/bin/sh
        #SBATCH -n 1
        #TOWLINE --success-text "ended normally" --after 'echo after >>legs'
        [ "$1" ] || { srun echo ended normally; sbatch -Q --wrap 'sbatch -Q -d afterok:$SLURM_JOB_ID job.slurm 2'; }
        echo leg$1 >>legs""",
    )
    assert "ended normally" in me("run", "job.slurm", status=1).stderr
    assert (me.cwd / "legs").read_text() == "leg\nafter\nleg2\n"


def test_a_script_runs_the_text_that_was_submitted(me):  # noqa: F811
    write(me, "#!/bin/bash\n#SBATCH -n 1\nsed s/o[l]d/new/ job.slurm >next; cat next >job.slurm\necho old-{member}")
    jobs = completed(me, "--array", "1-2", "--template", "job.slurm", "job.slurm")
    assert [me("logs", job).stdout for job in jobs] == ["old-1\n", "old-2\n"]


@pytest.mark.parametrize("change", ["sed -i s/old/new/ job.slurm", "rm job.slurm"])
def test_an_earlier_job_cannot_change_a_submitted_script(me, sh, change):  # noqa: F811
    me.script("job.slurm", "#SBATCH -n 1\necho old")
    job = sh(f"sbatch --parsable -d afterok:$(sbatch --parsable --wrap '{change}') job.slurm")
    me("wait", "--no-chain", job)
    assert me("logs", job).stdout == "old\n"


def test_a_copied_script_finds_its_folder_and_can_be_its_own_step(me):  # noqa: F811
    (me.cwd / "scripts").mkdir()
    write(me, "echo beside", "scripts/settings")
    me.script("scripts/first", '#SBATCH -n 1\n. "$(dirname "$0")/settings"')
    me.script("scripts/second", '#SBATCH -n 1\nif [ "$1" ]; then echo $1; else srun $0 step; fi')
    assert [me("run", f"scripts/{name}").stdout for name in ("first", "second")] == ["beside\n", "step\n"]


def test_a_moved_tmpdir_and_a_preloaded_library_are_passed_on_but_no_scratch_folder(me):  # noqa: F811
    (me.cwd / "room").mkdir()
    write(
        me,
        """#!/bin/sh
        #SBATCH -n 1
        [ "$TMPDIR" = "$TOWLINE_SCRATCH" ] && echo scratch || echo ${TMPDIR##*/} ${LD_PRELOAD##*:}
        case $1 in
        1) TMPDIR=$PWD/room LD_PRELOAD=$LD_PRELOAD:libm.so.6 sbatch -Q job.slurm 2;;
        2) TMPDIR=$TOWLINE_SCRATCH/gone sbatch -Q job.slurm 3;;
        esac""",
    )
    assert me("run", "job.slurm", 1).stdout == "scratch\nroom libm.so.6\nscratch\n"


def test_each_leg_of_a_pbs_script_writes_into_its_log_folder(me):  # noqa: F811
    (me.cwd / "logs").mkdir()
    write(me, "#!/bin/sh\n#PBS -N tide -V -o logs -e logs\n[ -e once ] || qsub -z job.slurm; touch once")
    me("run", "job.slurm")
    assert sorted(path.name[:6] for path in (me.cwd / "logs").iterdir()) == ["tide.e", "tide.e", "tide.o", "tide.o"]
