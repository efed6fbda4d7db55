"""Takes the place of launchers and of a queue's commands, however a process names them."""

import os
from pathlib import Path

from towline.host.elf import is_elf
from towline.pilot.run_directory import RunPath
from towline.pilot.software.left_behind import CannotShow
from towline.pilot.software.plain_commands import without_mpi
from towline.pilot.software.starting import Start
from towline.pilot.software.view import JobFiles
from towline.protocol.queue_commands import ANSWERED, BROADCAST, LAUNCHER, LAUNCHERS, REFUSED, REFUSED_REMEDY, STAND_INS
from towline.protocol.software import RUN_PATH

STAND_IN = "towline-launcher"  # among Towline's native files
_QUEUES_STAND_IN = "towline-queue-command"


def offer_on_path(run_dir: RunPath) -> None:
    """A site need not have any of them."""
    (run_dir / STAND_INS).mkdir()
    for name in (*LAUNCHERS, *ANSWERED, *REFUSED):
        (run_dir / STAND_INS / name).touch(0o700)


def stand_in_for(name: str, real: str, preload: str, job_root: Path) -> Start | None:
    """`name` is the path that a process executes, and `real` where it leads. Raises CannotShow.

    A script of the job's own is run whatever its name, since it may wrap the command.
    """
    names = [os.path.basename(name), os.path.basename(real)]
    command = next((each for each in names if LAUNCHER.fullmatch(each) or each in ANSWERED), None)
    refused = next((each for each in names if each in REFUSED), None)
    if not (command or refused) or (Path(real).is_relative_to(job_root) and not is_elf(Path(real))):
        return None
    if not command:
        raise CannotShow(f"a script called `{refused}`, {REFUSED_REMEDY}.")
    file = f"{RUN_PATH}/native/{_QUEUES_STAND_IN if command in ANSWERED else STAND_IN}"
    return Start(file, [command], {"LD_PRELOAD": ":".join(without_mpi(preload.split(":")))})


async def broadcast_to(path: str, job_root: Path, job: JobFiles) -> str | None:
    """This node's path of the file that `sbcast` has put at that path below /tmp, if it has."""
    if not path.startswith("/tmp/"):
        return None
    real = f"{job_root}/scratch/{BROADCAST}{os.path.normpath(path)}"
    await job.expect_look(Path(real))
    return real if os.path.isfile(real) and not os.path.islink(real) else None
