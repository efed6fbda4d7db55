"""Runs the ocean example's batch script for each member of a trace in the lab, and checks it against a calm run."""

import contextlib
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from towline import lab
from towline.client import Client, Job
from towline.embedded import temporary_deployment
from towline.protocol.base import JobId, Refusal
from towline.protocol.jobs import ENDED, JobStatus
from towline.protocol.timeline import Timeline
from towline.sim.trace import Trace

OCEAN = Path(__file__).with_name("ocean")
_COMPILER = "mpifort.mpich"
_SCRIPT = "gyre.slurm"
_POLL_S = 0.25

Results = dict[str, bytes]  # by file name, with the job's stdout under the empty one
Watcher = Callable[[Client, Sequence[JobStatus]], None]


@dataclass
class Member:
    job: JobStatus
    differences: list[str]
    files: int


@dataclass
class Outcome:
    members: list[Member]
    makespan_s: float
    timeline: Timeline

    @property
    def right(self) -> bool:
        return all(member.job.state == "completed" and not member.differences for member in self.members)


def run_scenario(
    trace: Trace, say: Callable[[str], None], watch: Watcher, settings: Sequence[str] = (), keep: Path | None = None
) -> Outcome:
    """`settings` go to the model. The lab lives in `keep`, or else in a directory that is deleted afterwards."""
    with tempfile.TemporaryDirectory(prefix="towline-demo-") as name:
        scratch = Path(name)
        say(f"Compiling the ocean model with {_COMPILER}. It has no checkpoint code.")
        inputs = _compile(scratch)
        say("Running each member uninterrupted on this machine, to have something to compare with.")
        slots = max(member.ranks for member in trace.members)
        with temporary_deployment(slots) as (home, _), Client(home.path) as client:
            ids = [client.submit(job)[0] for job in _jobs(trace, inputs, settings, paced=False)]
            if failed := [job for job in client.wait(ids) if job.state != "completed"]:
                raise Refusal(f"an uninterrupted run failed: {failed[0].reason}")
            expected = [_results(client, job, scratch / "expected" / job) for job in ids]
        say(f"Starting the lab: {', '.join(site.name for site in trace.sites)}.")
        with _running_lab(trace, keep or scratch / "lab") as client:
            started_s = time.monotonic()
            ids = [client.submit(job)[0] for job in _jobs(trace, inputs, settings, paced=True)]
            while True:
                watch(client, jobs := client.jobs(ids))
                makespan_s = time.monotonic() - started_s
                if all(job.state in ENDED for job in jobs) or makespan_s > trace.horizon_s:
                    break
                time.sleep(_POLL_S)
            members = []
            for job, wanted in zip(jobs, expected, strict=True):
                got = _results(client, job.id, scratch / "got" / job.id)
                differences = [name or "stdout" for name in sorted(got | wanted) if got.get(name) != wanted.get(name)]
                members.append(Member(job, differences, len(got) - 1))
            return Outcome(members, makespan_s, client.timeline())


def _compile(scratch: Path) -> Path:
    if not shutil.which(_COMPILER):
        raise Refusal("the demo compiles a Fortran model: apt install gfortran mpich libmpich-dev")
    (inputs := scratch / "inputs").mkdir()
    command = [_COMPILER, "-O2", "-o", str(inputs / "ocean"), str(OCEAN / "ocean.f90")]
    if (done := subprocess.run(command, cwd=scratch, capture_output=True, text=True)).returncode:
        raise Refusal(f"{_COMPILER} failed. Are gfortran and libmpich-dev installed?\n{done.stderr}")
    shutil.copy(OCEAN / _SCRIPT, inputs)
    return inputs


def _jobs(trace: Trace, inputs: Path, settings: Sequence[str], *, paced: bool) -> Iterator[Job]:
    for number, member in enumerate(trace.members, 1):
        steps, pace_ms = round(member.run_s * 1000 / member.step_ms), round(member.step_ms) if paced else 0
        command = [_SCRIPT, f"steps={steps}", f"pace_ms={pace_ms}", *settings]
        estimate = f"{member.requested_s}s" if paced else None
        yield Job(command=command, ranks=member.ranks, input=str(inputs), array=str(number), time=estimate)


def _results(client: Client, job: JobId, directory: Path) -> Results:
    client.fetch(job, directory)
    return {"": b"".join(client.logs(job)), **{path.name: path.read_bytes() for path in directory.iterdir()}}


@contextlib.contextmanager
def _running_lab(trace: Trace, home: Path) -> Iterator[Client]:
    # One coordinator and one agent a site: this trace takes none away, and two cores must be enough.
    lab.up(trace, home, options=lab.Options(coordinators=1, agents=1), tied=True)
    try:
        with Client(home) as client:
            yield client
    finally:
        lab.down(home)
