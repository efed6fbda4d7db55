"""Steps the wall clock of every process at a site, whatever its language.

Linux has no namespace for that clock. But each process reads it through its own copy-on-write mapping of the vDSO, so
the lab writes new code there: it asks the kernel, and adds the site's offset. New processes are found by polling.
"""

import asyncio
import contextlib
import ctypes
import math
import os
import signal
import struct
import time
from pathlib import Path

from towline.lab.machines import Machine, Machines, processes_of

_POLL_S = 0.1
_YOUNG_S = 1.0
_STOP_LIMIT_S = 0.05
_JUMP = struct.Struct("<Bi")
_OFFSET = struct.Struct("<qq")  # seconds, and nanoseconds from 0 up; it follows the code
_READ_REALTIME = "57 50 50  31ff 4889e6"  # push rdi, and room for a timespec; the arguments for clock_gettime
_CODE = {
    "clock_gettime": (
        "b8e4000000 0f05  85c0 7535"  # the system call; return if it failed,
        "85ff 7405 83ff05 752c"  # or if the clock is neither REALTIME nor REALTIME_COARSE
        "488b1568000000 488b0d69000000 48034e08"  # rdx = the offset's seconds; rcx = the sum of the nanoseconds
        "4881f900ca9a3b 7c0a 4881e900ca9a3b 48ffc2"  # carry
        "480116 48894e08 c3"
    ),
    "gettimeofday": _READ_REALTIME + "e8b2ffffff 59 58 5f  4885ff 7411 31d2 bee8030000 48f7f6 48890f 48894708  31c0 c3",
    "time": _READ_REALTIME + "e889ffffff 58 59 5f  4885ff 7403 488907  c3",
}
_STUB = bytes.fromhex("".join(_CODE.values()))


def _code_for(offset_s: float) -> bytes:
    return _STUB + _OFFSET.pack(*divmod(round(offset_s * 1e9), 10**9))


def _find_vdso(pid: int | str) -> range:
    for line in Path(f"/proc/{pid}/maps").read_bytes().splitlines():
        if line.endswith(b"[vdso]"):
            return range(*(int(bound, 16) for bound in line.split()[0].split(b"-")))
    raise ProcessLookupError


class Clocks:
    def __init__(self, machines: Machines) -> None:
        self._machines = machines
        machines.on_daemon_started = self._set_at_once
        self._offsets_s: dict[str, float] = {}
        self._seen: dict[int, tuple[int, float]] = {}  # each process's vDSO, and when it was found
        own, library = _find_vdso("self"), ctypes.CDLL("linux-vdso.so.1")
        self._stub_at = at = len(own) - len(_STUB) - _OFFSET.size  # the padding of the last page
        self._jumps: dict[int, bytes] = {}
        for name, code in _CODE.items():
            entry = (ctypes.cast(getattr(library, f"__vdso_{name}"), ctypes.c_void_p).value or 0) - own.start
            self._jumps[entry] = _JUMP.pack(0xE9, at - entry - _JUMP.size)
            at += len(bytes.fromhex(code))

    def step(self, site: str, offset_s: float) -> None:
        if not self._offsets_s:
            asyncio.get_running_loop().call_later(_POLL_S, self._poll)
        self._offsets_s[site] = self._offsets_s.get(site, 0.0) + offset_s
        self._sweep(young_s=0.0)

    def _set_at_once(self, machine: Machine, pid: int) -> None:
        """Polling leaves a young process alone while it runs, and a daemon would read the old time meanwhile."""
        if machine.site in self._offsets_s:
            with contextlib.suppress(OSError):  # then the next poll does it
                self._set(pid, _code_for(self._offsets_s[machine.site]), (0, -math.inf), 0.0)

    def _poll(self) -> None:
        asyncio.get_running_loop().call_later(_POLL_S, self._poll)
        self._sweep(_YOUNG_S)

    def _sweep(self, young_s: float) -> None:
        seen, self._seen = self._seen, {}
        for site, offset_s in self._offsets_s.items():
            wanted = _code_for(offset_s)
            for pid in processes_of(each for each in self._machines.by_name.values() if each.site == site):
                with contextlib.suppress(OSError):  # the process has ended, or is in the middle of an exec
                    self._set(pid, wanted, seen.get(pid, (0, time.monotonic())), young_s)

    def _set(self, pid: int, wanted: bytes, seen: tuple[int, float], young_s: float) -> None:
        with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
            fd, (vdso, found_s) = memory.fileno(), seen
            with contextlib.suppress(OSError):
                if vdso and os.pread(fd, len(wanted), vdso + self._stub_at) == wanted:
                    self._seen[pid] = seen
                    return
            vdso = _find_vdso(pid).start
            self._seen[pid] = (vdso, found_s)
            if b"TracerPid:\t0\n" not in Path(f"/proc/{pid}/status").read_bytes():  # the process is being restored
                return
            # A thread that runs may be inside the very bytes that change.
            must_stop = _runs(pid)
            if must_stop and time.monotonic() - found_s < young_s:
                return
            try:
                if must_stop:
                    _stop(pid)
                if not any(
                    0 < counter - vdso - entry < _JUMP.size for counter in _counters(pid) for entry in self._jumps
                ):
                    os.pwrite(fd, wanted, vdso + self._stub_at)
                    for entry, jump in self._jumps.items():
                        os.pwrite(fd, jump, vdso + entry)
            finally:
                if must_stop:
                    os.kill(pid, signal.SIGCONT)


def _threads(pid: int) -> list[str]:
    """Each is `running`, or ends with where it is blocked."""
    return [(task / "syscall").read_text().strip() for task in Path(f"/proc/{pid}/task").iterdir()]


def _runs(pid: int) -> bool:
    return "running" in _threads(pid)


def _counters(pid: int) -> list[int]:
    return [int(thread.split()[-1], 16) for thread in _threads(pid) if thread != "running"]


def _stop(pid: int) -> None:
    os.kill(pid, signal.SIGSTOP)
    give_up_s = time.monotonic() + _STOP_LIMIT_S
    while _runs(pid):
        if time.monotonic() > give_up_s:
            raise TimeoutError
        time.sleep(0.001)
