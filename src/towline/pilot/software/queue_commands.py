"""Takes the place of launchers and of a queue's commands, however a process names them."""

import os
from pathlib import Path

from towline.host.elf import is_elf
from towline.pilot.software.left_behind import CannotShow
from towline.pilot.software.plain_commands import without_mpi
from towline.pilot.software.starting import Start
from towline.protocol.queue_commands import LAUNCHER, LAUNCHERS, REFUSED, REFUSED_REMEDY, STAND_INS
from towline.protocol.software import RUN_PATH

STAND_IN = "towline-launcher"  # among Towline's native files


def offer_on_path(run_dir: Path) -> None:
    """A site need not have any of them."""
    (run_dir / STAND_INS).mkdir()
    for name in (*LAUNCHERS, *REFUSED):
        (run_dir / STAND_INS / name).touch(0o700)


def stand_in_for(name: str, real: str, preload: str, job_root: Path) -> Start | None:
    """`name` is the path that a process executes, and `real` where it leads. Raises CannotShow.

    A script of the job's own is run whatever its name, since it may wrap the command.
    """
    names = [os.path.basename(name), os.path.basename(real)]
    launcher = next(filter(LAUNCHER.fullmatch, names), None)
    refused = next((each for each in names if each in REFUSED), None)
    if not (launcher or refused) or (Path(real).is_relative_to(job_root) and not is_elf(Path(real))):
        return None
    if not launcher:
        raise CannotShow(f"a script called `{refused}`, {REFUSED_REMEDY}.")
    return Start(f"{RUN_PATH}/native/{STAND_IN}", [launcher], {"LD_PRELOAD": ":".join(without_mpi(preload.split(":")))})
