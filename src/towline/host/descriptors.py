"""Descriptors of processes and of anonymous memory.

`os` has these calls only if Python was built against recent headers, and conda-forge's builds are not.
"""

import ctypes
import os

_PIDFD_SEND_SIGNAL, _PIDFD_OPEN, _MEMFD_CREATE = 424, 434, 319  # on x86-64
_MFD_CLOEXEC, _MFD_ALLOW_SEALING = 1, 2

_libc = ctypes.CDLL(None, use_errno=True)


def _syscall(number: int, *arguments: int | bytes) -> int:
    words = [ctypes.c_long(each) if isinstance(each, int) else each for each in (number, *arguments)]
    if (result := int(_libc.syscall(*words))) < 0:
        raise OSError(code := ctypes.get_errno(), os.strerror(code))
    return result


def pidfd_open(pid: int) -> int:
    return _syscall(_PIDFD_OPEN, pid, 0)


def pidfd_send_signal(pidfd: int, signum: int) -> None:
    _syscall(_PIDFD_SEND_SIGNAL, pidfd, signum, 0, 0)


def memfd_create(name: str, *, may_be_sealed: bool = False) -> int:
    return _syscall(_MEMFD_CREATE, os.fsencode(name), _MFD_CLOEXEC | _MFD_ALLOW_SEALING * may_be_sealed)
