"""Asks a disk that reports a write's error late, as NFS does, whether it has taken all that the job wrote.

A process asks for itself as it closes a file (native/files/disk_faults.c), unless it is killed or keeps the file open.
The kernel then keeps the error for the next `fsync` of that file, by whomever.
"""

import asyncio
import os

from towline.pilot.files.errors import LostWrite
from towline.pilot.files.replica.replica import Replica


async def require_written_back(replica: Replica) -> None:
    """Before a cut reads the files. Raises LostWrite."""
    for file_id in list(replica.unsynced):
        replica.unsynced.discard(file_id)
        if not replica.is_file(file_id):
            continue
        try:
            path, fd = replica.model.path(file_id), await replica.open(file_id, os.O_RDONLY)
            await asyncio.shield(asyncio.get_running_loop().run_in_executor(None, _sync_and_close, replica, path, fd))
        except BaseException:
            replica.unsynced.add(file_id)
            raise
    if replica.fault:
        raise replica.fault


def _sync_and_close(replica: Replica, path: bytes, fd: int) -> None:
    """The kernel reports an error once, so it is noted even if the cut has been given up meanwhile."""
    try:
        try:
            os.fsync(fd)
        finally:
            os.close(fd)
    except OSError as error:
        replica.fault = LostWrite(path, error)
