"""Opening /dev/stdin goes on where the job's input was, as it does with a pipe. Mirrors native/image/proc.c."""

import contextlib
import os
import re

from towline.pilot.process import procfs

MARK = os.O_DSYNC  # among the flags of the job's input, for which it means nothing
_OWN_DESCRIPTOR = re.compile(rb"/dev/stdin|/(?:dev|proc/self)/fd/(\d+)")
_FOR_MORE_THAN_READING = os.O_WRONLY | os.O_TRUNC | os.O_PATH | os.O_DIRECTORY | os.O_NOFOLLOW


def descriptor_named(pid: int, path: bytes, flags: int) -> int | None:
    """The descriptor that the process opens by this path, if that holds the job's input."""
    if not flags & _FOR_MORE_THAN_READING and (found := _OWN_DESCRIPTOR.fullmatch(path)):
        with contextlib.suppress(OSError):
            fd = int(found[1] or 0)
            if int(procfs.table(pid, f"fdinfo/{fd}")[b"flags"], 8) & (os.O_ACCMODE | os.O_SYNC) == MARK:
                return fd
    return None
