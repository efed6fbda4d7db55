"""Batch scripts as their users submit them."""

import json

import pytest

from tests.other_mpis.installations import MPIS
from tests.support import legs
from tests.support.command import Command, shared_home, towline  # noqa: F401
from tests.support.lab import wait_until
from towline.client import Client, Job

COMPILERS = {
    "mpich": (["mpicc.mpich"], []),
    **{name: (MPIS[name].compilers[".c"], MPIS[name].libraries) for name in ("openmpi4", "openmpi5")},
}


@pytest.mark.parametrize("lab", [{"node_limit": 2}], indirect=True)
@pytest.mark.parametrize("mpi", COMPILERS)
def test_steps_span_sites_and_outlive_their_pilots(lab, tmp_path, mpi):
    """A pilot is lost during a step that runs alone, between two steps, and while two run at once."""
    shared = tmp_path / "shared"
    inputs = legs.prepare(tmp_path / "in", *COMPILERS[mpi], gates=shared)
    submitted = lab.towline("submit", "--json", "-n", 8, "--checkpoint-every", "1s", "--batch", "job.sh", cwd=inputs)
    [job] = json.loads(submitted.stdout)["jobs"]
    with Client(lab.home) as client:

        def pilots_after_checkpoint(line):
            status = client.status(job)
            assert status.state not in ("failed", "completed"), status
            is_fresh = status.checkpoints and status.checkpoints[-1].epoch == status.incarnations[-1].epoch
            if status.state == "running" and is_fresh and line in lab.towline("logs", job).stdout:
                alive = {pilot.id for pilot in lab.running()}
                return [pilot.id for pilot in client.pilots() if job in pilot.jobs and pilot.id in alive]

        for gate, line, fault in [
            ("one", "round 5", lab.kill),
            ("two", "between", lab.preempt),
            ("three", "together", lab.kill),
        ]:
            pilots = wait_until(lambda line=line: pilots_after_checkpoint(line), 120, f"a checkpoint after {line}")
            epochs = len(client.status(job).incarnations)
            fault(pilots[-1])
            wait_until(lambda epochs=epochs: len(client.status(job).incarnations) > epochs, 120, "a restart")
            (shared / gate).touch()
        lab.towline("wait", job, "--timeout", "200s")
        status = client.status(job)
    lab.towline("fetch", job, tmp_path / "out")
    assert (lab.towline("logs", job).stdout, legs.made_in(tmp_path / "out")) == legs.expected(8)
    assert all(len(each.sites) > 1 for each in status.incarnations)
    assert sum(each.resumed_from is not None for each in status.incarnations) >= 3


def test_run_takes_a_script_that_is_not_executable(towline):  # noqa: F811
    legs.prepare(towline.cwd, pause_ms=0)
    script = towline.cwd / "job.sh"
    script.write_text(
        script.read_text().replace("\n", "\n#SBATCH -p short --job-name tide -o /dev/null # of the sea\n", 1)
    )
    script.chmod(0o644)
    assert (towline("run", "-n", 8, "--batch", "job.sh").stdout, legs.made_in(towline.cwd)) == legs.expected(8)


@pytest.mark.parametrize(
    ("directives", "options", "name"),
    [
        ("#$Id: none $", [], "job.sh"),
        ("#SBATCH -Jebb\n#SBATCH -p short --job-name 'spring tide'", [], "spring tide"),
        ("#PBS -N tide -q short", [], "tide"),
        ("#SBATCH --job-name=tide", ["--name", "ebb"], "ebb"),
    ],
)
def test_a_script_sees_the_name_that_a_queue_would_give_it(tmp_path, shared_home, directives, options, name):  # noqa: F811
    (work := tmp_path / "work").mkdir()
    variable = "PBS_JOBNAME" if "#PBS" in directives else "SLURM_JOB_NAME"
    (work / "job.sh").write_text(
        f"#!/bin/sh\n{directives}\necho ${{PBS_JOBNAME:-$SLURM_JOB_NAME}}\nmpiexec printenv {variable}\n"
    )
    assert Command(shared_home, work)("run", "-n", 1, *options, "--batch", "job.sh").stdout == f"{name}\n" * 2


def test_a_job_id_that_the_user_gives_lets_steps_run(towline):  # noqa: F811
    legs.prepare(towline.cwd)
    towline.script("job.sh", "srun ./legs tide 1 0 >log.$SLURM_JOB_ID; srun -o absent/log true; cat log.7")
    done = towline("run", "-n", 2, "--env", "SLURM_JOB_ID=7", "--batch", "job.sh")
    assert done.stdout == legs.leg("tide", 2, rounds=1)[0] and "absent/log: No such file" in done.stderr


def test_a_checkpoint_between_steps_is_small(towline):  # noqa: F811
    legs.prepare(towline.cwd)
    (towline.cwd / "job.sh").write_text("#!/bin/bash\nsrun ./legs tide 1 0\nsrun ./legs tide 1 0\n")
    towline("submit", "-n", 4, "--checkpoint", "files", "--batch", "job.sh")
    towline("wait", "last")
    with Client(towline.home) as client:
        written = [line.figures["written_bytes"] for line in client.story("1") if line.kind == "checkpointed"]
    first, second = written
    assert first < 8e6 and second < 1e6  # on one machine, the first also has copies of bash and of the C library


def test_a_python_script_launches_steps_through_the_api(towline):  # noqa: F811
    (towline.cwd / "drive.py").write_text(
        "import subprocess\n"
        "step = subprocess.Popen(['srun', '-n1', 'sh', '-c', 'read a; echo $a$a; exit 3'], stdin=-1, stdout=-1)\n"
        "step.stdin.write(b'ab\\n'), step.stdin.flush()\n"
        "print(step.stdout.readline().decode().strip(), step.wait())\n"
        "subprocess.Popen(['sleep', '1000'])\n"
    )
    towline("submit", "-n", 2, "true")
    with Client(towline.home) as client:
        [job] = client.submit(Job(command="python3 drive.py", ranks=2, batch=True, input=towline.cwd))
    towline("wait", job)
    assert towline("logs", job).stdout == "abab 3\n"
    assert "sleep" in towline("history", job).stdout


@pytest.mark.parametrize(
    ("line", "text"),
    [
        ("#SBATCH --time=1:00 --array=3-1", "job.sh, line 2, has #SBATCH --array=3-1"),
        ("#PBS -l select=2:ngpus=1", "job.sh, line 2, has #PBS -l"),
        ('srun -n "$N" --task-prolog map', "job.sh, line 2: Towline's srun does not take the flag --task-prolog"),
        ("#$ -v MODE=fast", "job.sh, line 2, has #$ -v"),
        ("#flux: -n 4", "job.sh, line 2, has #flux: -n"),
        (
            "echo \\\n sinfo\nsrun -n 2 \\\n --pty a",
            "job.sh, line 4: Towline's srun does not take the flag --pty",
        ),
        ("free=$(sinfo -h)", "job.sh, line 2, calls `sinfo`"),
    ],
)
def test_what_cannot_be_honoured_is_refused_at_submission(towline, line, text):  # noqa: F811
    towline.script("job.sh", line)
    assert text in towline("submit", "-n", 2, "--dry-run", "--batch", "job.sh", status=1).stderr
