"""Runs a job in a lab through the loss of its pilots, and compares the result with a run under stock `mpiexec`."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.support.lab import wait_until
from towline.client import Client
from towline.protocol.jobs import ENDED

PROGRAMS = Path(__file__).parents[1] / "end_to_end" / "programs"
COMPILERS = {
    "c": ("mpicc.mpich", "drift.c"),
    "use mpi": ("mpifort.mpich", "drift.F90"),
    "use mpi_f08": ("mpifort.mpich", "drift.F90", "-DF08"),
}


def compile_into(directory, compiler, source, *flags):
    """Returns the command that runs it from there."""
    directory.mkdir(exist_ok=True)
    subprocess.run([compiler, "-O2", *flags, PROGRAMS / source, "-o", "model"], cwd=directory, check=True)
    return ["./model"]


def build_drift(directory, language):
    if language != "mpi4py":
        return compile_into(directory, *COMPILERS[language])
    directory.mkdir()
    shutil.copy(PROGRAMS / "drift.py", directory)
    return [sys.executable, "drift.py"]


def files_of(directory):
    return {str(path.relative_to(directory)): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def stock_run(inputs, ranks, command, env=None):
    """The stdout in rank order, and the files, of an uninterrupted run that Towline has no part in."""
    mpiexec = Path(sys.executable).with_name("mpiexec") if command[0] == sys.executable else "mpiexec.mpich"
    with tempfile.TemporaryDirectory() as scratch:
        work = shutil.copytree(inputs, Path(scratch, "work"))
        options = ["-n", str(ranks), "-outfile-pattern", f"{scratch}/stdout.%r"]
        subprocess.run([mpiexec, *options, *command], cwd=work, env=os.environ | (env or {}), check=True, timeout=500)
        outputs = [Path(scratch, f"stdout.{rank}") for rank in range(ranks)]
        return "".join(path.read_text() for path in outputs if path.exists()), files_of(work)


class LabJob:
    """Submitted with the command line. Its steps are slow until `hurry`, so faults never race its end."""

    def __init__(self, lab, inputs, ranks, command, hurry_file, *options):
        self.lab, self._hurry_file = lab, hurry_file
        pace = ["--env", "STEP_MS=200", "--env", f"HURRY={hurry_file}", "--checkpoint-every", "1s"]
        submitted = lab.towline("submit", "--json", "-n", ranks, *pace, *options, "--", *command, cwd=inputs)
        [self.id] = json.loads(submitted.stdout)["jobs"]
        self._struck_epoch = 0

    def await_checkpoint(self, timeout_s=120):
        """Until one has counted in an incarnation that has not been struck. Returns the ids of its pilots."""
        with Client(self.lab.home) as client:

            def pilots():
                job = client.status(self.id)
                assert job.state not in ENDED, job
                epochs = {checkpoint.epoch for checkpoint in job.checkpoints} - set(range(self._struck_epoch + 1))
                if job.state == "running" and (epoch := job.incarnations[-1].epoch) in epochs:
                    alive = {pilot.id for pilot in self.lab.running()}
                    return [
                        (epoch, pilot.id) for pilot in client.pilots() if self.id in pilot.jobs and pilot.id in alive
                    ]

            found = wait_until(pilots, timeout_s, "a checkpoint")
        self._struck_epoch = found[0][0]
        return [pilot for _, pilot in found]

    def suffer(self, *faults):
        """Each is a method of the lab that takes a pilot. They strike the job's pilots by turns."""
        for turn, fault in enumerate(faults):
            pilots = self.await_checkpoint()
            fault(pilots[turn % len(pilots)])
        self.await_checkpoint()

    def finish(self, directory):
        """Returns the status as JSON gives it, the stdout and the files."""
        self._hurry_file.touch()
        self.lab.towline("wait", self.id, "--timeout", "280s")
        self.lab.towline("fetch", self.id, directory)
        status = json.loads(self.lab.towline("status", self.id, "--json").stdout)
        return status, self.lab.towline("logs", self.id).stdout, files_of(directory)
