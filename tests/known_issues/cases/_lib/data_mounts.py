"""A file system that hangs or has failed, in a mount namespace that only the case and its lab have."""

import ctypes
import os
import sys

from small_lab import give_up

_libc = ctypes.CDLL(None, use_errno=True)


def enter_own_namespace():
    if os.environ.get("CASE_HAS_NAMESPACE") != "1":
        words = ["unshare", "-m", "--propagation", "private", *([] if os.geteuid() == 0 else ["-r"])]
        os.execvpe("unshare", [*words, sys.executable, *sys.argv], dict(os.environ, CASE_HAS_NAMESPACE="1"))


class SilentMount:
    """A FUSE mount that nobody serves, so each call below it waits, as on a hard NFS mount whose server is down.

    Make it before the lab, which copies the mounts as it starts.
    """

    def __init__(self, path):
        try:
            self._path, self._fd = os.fsencode(path), os.open("/dev/fuse", os.O_RDWR)
        except OSError as error:
            give_up(f"FUSE cannot be used: {error}")
        options = f"fd={self._fd},rootmode=40000,user_id={os.geteuid()},group_id={os.getegid()},allow_other"
        if _libc.mount(b"case", self._path, b"fuse", 0, options.encode()):
            give_up(f"FUSE cannot be mounted: {os.strerror(ctypes.get_errno())}")

    def fail(self):
        """From now on each call fails with an error, as on a client that its servers have evicted."""
        if self._fd is not None:
            os.close(self._fd)
        self._fd = None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.fail()
        _libc.umount2(self._path, 2)
