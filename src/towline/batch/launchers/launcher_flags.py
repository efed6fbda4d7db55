"""Reads the command line of `srun`, `mpiexec` or `mpirun` as the step that it asks for. It touches nothing.

A flag that is not in that launcher's table is refused by name, since ignoring it could change the job's result.
"""

import os
from collections.abc import Mapping, Sequence

from towline.batch.launchers import mpiexec, srun
from towline.batch.launchers.options import MOST_RANKS, Allocation, CannotHonour, NeedsFile, UnknownFlag
from towline.batch.launchers.slots import cores_a_rank
from towline.protocol.steps import Layout, StepProgram, StepRequest

__all__ = ["Allocation", "CannotHonour", "NeedsFile", "UnknownFlag", "read_request"]

_MPI_NAMES = {"mpich": "MPICH", "intel": "Intel(R) MPI Library", "openmpi4": "Open MPI", "openmpi5": "Open MPI"}


def read_request(
    argv: Sequence[str], env: Mapping[bytes, bytes], directory: bytes, allocation: Allocation
) -> StepRequest:
    """`env` and `directory` are the launcher's own."""
    name, words = os.path.basename(argv[0]), list(argv[1:])
    request = StepRequest(launcher=name, env=dict(env))
    if words in (["--version"], ["-version"], ["-V"], ["-info"]):
        echo = [b"echo", f"{name} (Towline's stand-in, for {_MPI_NAMES[allocation.mpi]})".encode()]
        request.programs = [StepProgram(ranks=1, argv=echo, directory=directory)]
        request.layouts, request.overlaps = [Layout(ranks=1, among=[(0, 1)], threads=1)], True
        return request
    variables = {os.fsdecode(name): os.fsdecode(value) for name, value in env.items()}
    (srun.read if name.startswith("srun") else mpiexec.read)(request, words, variables, directory, allocation)
    if request.ranks > MOST_RANKS:
        raise CannotHonour(f"can start at most {MOST_RANKS:,} ranks, and was asked for {request.ranks:,}")
    for layout in request.layouts:
        cores = cores_a_rank(layout, allocation.nodes)
        layout.threads = layout.threads or layout.cores or min(cores, allocation.asked_task_cores or cores)
    return request
