"""What a launched step's ranks are started with: their launcher's variables, and Towline's own for each rank."""

import os
from collections.abc import Sequence
from pathlib import Path

from towline.batch.variables import scripts_threads
from towline.pilot.contracts import RankSetup
from towline.pilot.fabric.other_mpis import CLASHING_VARIABLES, adapted, open_mpis_ranks
from towline.pilot.node.environment import SCRIPTS_CORES, SCRIPTS_THREADS
from towline.pilot.node.scripts.step_places import StepPlaces
from towline.pilot.software.bundles import read_submitter
from towline.pilot.software.starting import COMMAND_VARIABLE, PROGRAM_VARIABLE
from towline.protocol.jobs import JobSpec
from towline.protocol.software import RUN_PATH
from towline.protocol.steps import Step

_OF_THE_LAUNCHER = (PROGRAM_VARIABLE, COMMAND_VARIABLE, "TOWLINE_PINNED", SCRIPTS_THREADS, SCRIPTS_CORES)
_THE_SCRIPTS_CHOICE = ("PWD", "TMPDIR", "NUMBA_CACHE_DIR")


def launched_environment(
    spec: JobSpec, bundle: Path | None, step: Step, places: StepPlaces, rank: int, setups: Sequence[RankSetup]
) -> dict[str, str]:
    """For that rank, or for a process that it spawns."""
    assert step.request
    asked = {**step.request.env, **step.request.programs[step.program_index(rank)].env}
    env = {os.fsdecode(name): os.fsdecode(value) for name, value in asked.items() if value is not None}
    env = {
        name: value for name, value in env.items() if name not in _OF_THE_LAUNCHER and name not in CLASHING_VARIABLES
    }
    # Left unset, the number of threads would follow the node, and with it the program's rounding.
    env.setdefault("OMP_NUM_THREADS", str(step.request.layout_of(rank).threads))
    if _has_the_queues_threads(spec, step, rank, env):  # those of a whole chunk, which the ranks must share
        cores = sum(program.ranks * size.cores for program, size in zip(spec.programs, spec.sizes, strict=True))
        shared = min(scripts_threads(spec), cores // step.ranks)
        env["OMP_NUM_THREADS"] = str(max(spec.size_at(step.slot_of(rank)).cores, shared * (len(spec.programs) == 1)))
    setups = [adapted(setup, spec.mpi) for setup in setups]
    for setup in setups:
        env |= {name: value for name, value in setup.env.items() if name not in _THE_SCRIPTS_CHOICE or name not in env}
    ours = {
        "LD_PRELOAD": [str(path) for setup in setups for path in setup.preload],
        "LD_LIBRARY_PATH": [str(path) for setup in setups for path in setup.library_dirs],
    }
    for name, paths in ours.items():
        entries = env[name].split(":") if env.get(name) else []
        env[name] = ":".join(
            [*paths, *(each for each in entries if not each.startswith((f"{RUN_PATH}/native", f"{RUN_PATH}/lib")))]
        )
    if bundle and read_submitter(bundle).lacks_mpi:
        env |= open_mpis_ranks(env)
    if step.request.launcher == "srun" or "SLURM_PROCID" in env:
        env |= places.variables(rank, describes_size=step.request.describes_size)
    return env | {"TOWLINE_HOST": places.host_name(rank)}


def _has_the_queues_threads(spec: JobSpec, step: Step, rank: int, env: dict[str, str]) -> bool:
    assert step.request
    if not spec.queue or not spec.queue.threads or spec.queue.sets_threads or "OMP_NUM_THREADS" in spec.env:
        return False
    is_in_flags = b"OMP_NUM_THREADS" in step.request.programs[step.program_index(rank)].env
    return not is_in_flags and env["OMP_NUM_THREADS"] == str(scripts_threads(spec))
