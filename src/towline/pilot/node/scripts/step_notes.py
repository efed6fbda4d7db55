"""The empty files by which a step's processes say what a wait status cannot (native/image/step_notes.c)."""

from towline.pilot.run_directory import RunPath
from towline.protocol.jobs import Mpi
from towline.protocol.steps import Step


def _has_note(run_dir: RunPath, step: Step, pattern: str) -> bool:
    return any((run_dir / f"world-{step.first_id}" if step.request else run_dir).names(pattern))


def has_killed(run_dir: RunPath, step: Step, pid: int | None) -> bool:
    """Whether the step itself has sent SIGKILL to that rank or its group. None: it ended before its pid was known."""
    return _has_note(run_dir, step, f"killed-{pid or '*'}")


def other_mpi_fault(run_dir: RunPath, step: Step, process: int, mpi: Mpi) -> str | None:
    """That fault is Towline's, so it fails the job. A script would mostly go on without its model."""
    if not (step.request and _has_note(run_dir, step, f"other-mpi-{process}")):
        return None
    if mpi.startswith("openmpi"):
        remedy = "Name it in full in the script, and leave out --open-mpi"
        return f"{step.name_of(process)} is built with MPICH, but the job was submitted for Open MPI. {remedy}"
    remedy = "Submit the job with --open-mpi DIR, where DIR holds that Open MPI, such as /usr"
    return f"{step.name_of(process)} is built with Open MPI, which nothing at submission showed. {remedy}"
