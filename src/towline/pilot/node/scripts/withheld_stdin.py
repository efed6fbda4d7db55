"""Stands in for a standard input that `submit` could not give to the job. Reading it fails the job.

An empty input in its place would let the program run on its defaults, and complete with a wrong result. A
launcher reads ahead whether or not its ranks will, so it is not given this to pass on. Its ranks get their own.
"""

import asyncio
import contextlib
import ctypes
import os

from towline.pilot.contracts import NodeContext
from towline.pilot.image.event_files import SYS_INOTIFY_ADD_WATCH, SYS_INOTIFY_INIT1
from towline.pilot.process import procfs

_IN_ACCESS, _IN_DONT_FOLLOW = 1, 0x2000000
_NAME = "withheld-stdin"


def is_withheld(context: NodeContext, stdin: os.stat_result | None) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return stdin is not None and os.path.samestat(stdin, (context.run_dir / _NAME).lstat())
    return False


class WithheldStdin:
    """Make it on the node of a process that gets it, before that starts or is restored."""

    def __init__(self, context: NodeContext, cause: str) -> None:
        self.path = context.run_dir / _NAME
        self.path.write_bytes(b"\n")  # a read of no bytes makes no event
        self._context, self._cause = context, cause
        self._fd = procfs.system_call(SYS_INOTIFY_INIT1, os.O_CLOEXEC | os.O_NONBLOCK)
        name = ctypes.create_string_buffer(bytes(self.path.unchecked))
        procfs.system_call(SYS_INOTIFY_ADD_WATCH, self._fd, ctypes.addressof(name), _IN_ACCESS | _IN_DONT_FOLLOW)
        asyncio.get_running_loop().add_reader(self._fd, self._fail)

    def _fail(self) -> None:
        self.close()
        self._context.fail(
            f"the program read its standard input, which `submit` could not give it: {self._cause}. Submit it with"
            " `--stdin -` to take all of that input, with `--stdin FILE`, or with `</dev/null`."
        )

    def close(self) -> None:
        if self._fd >= 0:
            asyncio.get_running_loop().remove_reader(self._fd)
            os.close(self._fd)
            self._fd = -1
