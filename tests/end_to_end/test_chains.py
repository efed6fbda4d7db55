"""A job that calls `sbatch` or `qsub`."""

import json

import pytest

from tests.end_to_end.test_directives import completed, me, write  # noqa: F401
from tests.support.command import shared_home  # noqa: F401
from tests.support.lab import wait_until
from towline.client import Client


def test_each_leg_starts_from_the_final_directory_with_its_callers_variables(me):  # noqa: F811
    write(
        me,
        """#!/bin/bash
        #SBATCH -n 2
        export LEG=$((LEG + 1)); echo $LEG $SLURM_NTASKS ${COLD-warm} $* >> legs; unset COLD
        [ $LEG = 3 ] || sbatch --parsable -n 1 --dependency=afterok:$SLURM_JOB_ID $0 after $LEG
        srun -n 1 echo end >> legs""",
    )
    [job] = completed(me, "job.slurm", COLD="cold")
    for _ in range(2):
        me("wait", "--no-chain", job := me("logs", job).stdout.strip())
    me("fetch", "--no-chain", job, ".")
    assert (me.cwd / "legs").read_text() == "1 2 cold\nend\n2 1 warm after 1\nend\n3 1 warm after 2\nend\n"
    assert (me.cwd / f"slurm-{job}.out").exists()


@pytest.mark.parametrize("output", [[], ["--output", "../out"]])
def test_run_follows_the_chain_to_its_end(me, output):  # noqa: F811
    write(me, '#!/bin/sh\n#SBATCH -n 1\necho leg$1 | tee -a legs\n[ "$1" != xx ] && sbatch -Q job.slurm x$1')
    assert me("run", *output, "job.slurm", status=1).stdout == "leg\nlegx\nlegxx\n"
    assert (me.cwd / "".join(output[1:]) / "legs").read_text() == "leg\nlegx\nlegxx\n"


def test_a_script_submits_members_and_their_analysis(me):  # noqa: F811
    write(
        me,
        r"""#!/bin/bash
        #SBATCH -n 1
        for name in a b; do
        printf '#!/bin/sh\necho %s > out.%s\n' $name $name > member; ids+=:$(sbatch member | cut -d' ' -f4)
        done
        ids+=:$(sbatch --parsable -a 1-2 --wrap 'echo $SLURM_ARRAY_TASK_ID > out.$SLURM_ARRAY_TASK_ID')
        rm member; mkdir below; cd below; export OTHER=1
        echo 'cd $PBS_O_WORKDIR; echo $WHAT$OTHER $(cat ../out.*)' | qsub -W depend=afterok$ids -v WHAT=sum""",
    )
    [job] = completed(me, "job.slurm")
    me("wait", "--no-chain", analysis := me("logs", job).stdout.strip())
    assert me("logs", analysis).stdout == "sum 1 2 a b\n"


def test_a_call_may_have_as_many_arguments_as_a_job(me):  # noqa: F811
    write(me, "#!/bin/sh\n#SBATCH -n 1\n[ $# != 0 ] || sbatch $0 '' $(seq -f %030g 5000)\necho $# ${5001} >>counts")
    me("run", "job.slurm")
    assert (me.cwd / "counts").read_text() == f"0\n5001 {5000:030}\n"


def test_after_a_failure_only_a_job_that_asked_for_success_fails(me):  # noqa: F811
    write(
        me,
        """#!/bin/sh
        #SBATCH -n 1
        sbatch --parsable --wrap 'cat last'; sbatch --parsable -d afterok:$SLURM_JOB_ID --wrap true
        sbatch --parsable -d afterok:987654 --wrap true
        echo words > last; exit 1""",
    )
    [job] = me("submit", "job.slurm").stdout.split()
    me("wait", "--no-chain", job, status=1)
    plain, careful, mistaken = me("logs", job).stdout.split()
    me("wait", "--no-chain", plain)
    assert me("logs", plain).stdout == "words\n"
    assert "which failed" in me("wait", "--no-chain", careful, status=1).stderr
    assert "job 987654" in me("wait", "--no-chain", mistaken, status=1).stderr


@pytest.mark.parametrize(
    ("line", "text"),
    [
        ("sbatch --wait --wrap true", "would wait for ever"),
        ("sbatch --gpus 1 $0", "--gpus, which asks for GPUs"),
        ("id=$(sbatch --parsable --wrap true); while squeue -j $id; do true; done", "keeps asking"),
        ("sbatch $0 $(seq -f %030g 10000)", " ...`, but a job's arguments and environment exceed"),
        ("scancel 987654", "only itself"),
        ("scontrol update JobId=1 TimeLimit=5", "can only show"),
    ],
)
def test_a_call_that_cannot_be_honoured_fails_the_job_by_name(me, line, text):  # noqa: F811
    write(me, f"#!/bin/sh\n#SBATCH -n 1\n{line}\ntouch went-on")
    assert text in me("run", "job.slurm", status=1).stderr
    assert not (me.cwd / "went-on").exists()


def test_a_call_submits_once_however_often_it_is_repeated(lab, tmp_path):
    """The first call is saved by a checkpoint. The second is lost with its pilot, and so is the first job after it."""
    (inputs := tmp_path / "in").mkdir()
    gates = tmp_path / "shared"
    gate = f"gate() {{ echo at $1; until [ -e {gates}/$1 ]; do sleep 0.1; done; }}"
    (inputs / "next.slurm").write_text(
        f"#!/bin/bash\n#SBATCH -N2 -n2\n{gate}\nscontrol show hostnames | while read a; do gate three; echo $a; done\n"
        "echo $SLURM_JOB_ID $(cat made)\n"
    )
    (inputs / "job.slurm").write_text(
        f"#!/bin/sh\n#SBATCH -n 2\n{gate}\nsbatch --wrap true; gate one; sbatch next.slurm; gate two; echo all >made\n"
    )
    lab.towline("submit", "--checkpoint-every", "1h", "--env", f"TOWLINE_WRITABLE={gates}", "job.slurm", cwd=inputs)
    with Client(lab.home) as client:

        def reach(job, file, line):
            def has_printed():
                status = client.status(job)
                assert status.state != "failed", status.reason
                return status.state == "running" and line in lab.towline("cat", job, file, check=False).stdout

            wait_until(has_printed, 120, line)

        def lose_pilot(job):
            epochs = len(client.status(job).incarnations)
            lab.kill(next(pilot.id for pilot in client.pilots() if job in pilot.jobs))
            wait_until(lambda: len(client.status(job).incarnations) > epochs, 120, "a restart")

        reach("1", "slurm-1.out", "at one")
        lab.towline("checkpoint", "1")
        assert [job.state for job in client.jobs()] == ["running", "queued"]
        (gates / "one").touch()
        reach("1", "slurm-1.out", "at two")
        lose_pilot("1")
        (gates / "two").touch()
        lab.towline("wait", "--no-chain", "1", "2", "--timeout", "200s")
        reach("3", "slurm-1000001002.out", "at three")
        lab.towline("checkpoint", "3")
        lose_pilot("3")
        (gates / "three").touch()
        lab.towline("wait", "--no-chain", "3", "--timeout", "200s")
    assert [job["alias"] for job in json.loads(lab.towline("status", "--json").stdout)] == [
        "",
        "1000001001",
        "1000001002",
    ]
    wanted = "Submitted batch job 1000001001\nat one\nSubmitted batch job 1000001002\nat two\n"
    assert lab.towline("logs", "1").stdout == lab.towline("cat", "3", "slurm-1.out").stdout == wanted
    assert lab.towline("logs", "3").stdout == "at three\nrank-0\nat three\nrank-1\n1000001002 all\n"


def test_each_leg_is_submitted_once_through_crashes_of_the_coordinator(lab, tmp_path):
    (inputs := tmp_path / "in").mkdir()
    (inputs / "job.slurm").write_text(
        "#!/bin/sh\n#SBATCH -n 1\n[ $1 = 4 ] || sbatch job.slurm $(($1 + 1))\nsleep 2; echo $1 >> legs\n"
    )
    lab.towline("submit", "--checkpoint-every", "1s", "job.slurm", "1", cwd=inputs)
    for leg in "234":
        wait_until(lambda leg=leg: lab.towline("status", leg, check=False).returncode == 0, 200, f"leg {leg}")
        lab.fault("coordinator_crash", duration_s=1)
    lab.towline("wait", "--no-chain", "4", "--timeout", "200s")
    assert lab.towline("cat", "4", "legs").stdout == "1\n2\n3\n4\n"
    assert len(json.loads(lab.towline("status", "--json").stdout)) == 4
