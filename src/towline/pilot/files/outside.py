"""What may be changed outside the job's directory. Nothing there rolls back or moves, so the answer is: very little."""

import enum
import os
from collections.abc import Iterable

WRITABLE_VARIABLE = "TOWLINE_WRITABLE"

_KERNEL = (b"/dev/", b"/proc/", b"/sys/")
_SHARED_MEMORY = b"/dev/shm/"
_RUNTIMES = (b"sem.", b"mpich", b"__KMP", b"pym-", b"ucx")  # their objects in shared memory end with the process
_CACHES = {b"__pycache__", b".cache", b".config"}


class Verdict(enum.Enum):
    ALLOW = enum.auto()
    READ_ONLY = enum.auto()  # a cache, whose owner does without it
    FAIL = enum.auto()


class OutsidePolicy:
    def __init__(self, writable: Iterable[str]) -> None:
        self._writable = tuple(os.fsencode(os.path.realpath(path)).rstrip(b"/") + b"/" for path in writable if path)

    def judge(self, real_path: bytes) -> Verdict:
        if (real_path + b"/").startswith(self._writable):
            return Verdict.ALLOW
        if real_path.startswith(_SHARED_MEMORY):
            return Verdict.ALLOW if real_path.removeprefix(_SHARED_MEMORY).startswith(_RUNTIMES) else Verdict.FAIL
        if real_path.startswith(_KERNEL):
            return Verdict.ALLOW
        is_cache = real_path.startswith(b"/var/cache/") or _CACHES.intersection(real_path.split(b"/"))
        return Verdict.READ_ONLY if is_cache else Verdict.FAIL


def refusal(path: str) -> str:
    return (
        f"the program tried to change {path}, which is outside its working directory and would not survive a restart."
        " Use a relative path, or $TMPDIR for scratch files. If it does no harm that changes there are repeated or"
        f" left behind, name the directory in --env {WRITABLE_VARIABLE}=DIR."
    )
