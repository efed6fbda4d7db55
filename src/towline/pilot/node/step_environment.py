"""What a launched step's ranks are started with: their launcher's variables, and Towline's own for each rank."""

import os
from collections.abc import Mapping, Sequence
from pathlib import Path

from towline.pilot.contracts import RankSetup
from towline.pilot.fabric.other_mpis import adapted, open_mpis_ranks
from towline.pilot.software.bundles import read_submitter
from towline.pilot.software.starting import COMMAND_VARIABLE, PROGRAM_VARIABLE
from towline.protocol.jobs import JobSpec
from towline.protocol.software import RUN_PATH
from towline.protocol.steps import StepRequest

_OF_THE_LAUNCHER = (PROGRAM_VARIABLE, COMMAND_VARIABLE, "TOWLINE_PINNED")
_THE_SCRIPTS_CHOICE = ("PWD", "TMPDIR", "NUMBA_CACHE_DIR")
# A queue's variables that describe the step, with each rank on a node of its own. Only srun changes the last ones.
_PLACES = ("SLURM_PROCID", "SLURM_NODEID")
_SIZES = ("SLURM_STEP_NUM_TASKS", "SLURM_STEP_NUM_NODES")
_SRUNS_SIZES = ("SLURM_NTASKS", "SLURM_NPROCS", "SLURM_NNODES")


def launched_environment(
    spec: JobSpec,
    bundle: Path | None,
    request: StepRequest,
    launchers: Mapping[bytes, bytes],
    setups: Sequence[RankSetup],
) -> dict[str, str]:
    env = {os.fsdecode(name): os.fsdecode(value) for name, value in launchers.items()}
    env = {name: value for name, value in env.items() if name not in _OF_THE_LAUNCHER}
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
    sizes = _SIZES + _SRUNS_SIZES * (request.launcher == "srun")
    described = dict.fromkeys(_PLACES, env["PMI_RANK"]) | dict.fromkeys(sizes, env["PMI_SIZE"])
    return env | {name: value for name, value in described.items() if name in env}
