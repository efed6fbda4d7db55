"""Tells whether a rank's processes are ready for a signal."""

import contextlib
import os
import signal
from collections.abc import Sequence

from towline.pilot.process import layout, procfs


def stand_in_for(number: int) -> int:
    return layout.FIRST_STAND_IN + layout.SHIELDED.index(signal.Signals(number))


def is_ready_for(number: int, family: Sequence[int]) -> bool:
    """Whether one of the processes takes the signal, and it would not kill the first. Parents come first."""
    bit = layout.signal_bit(stand_in_for(number))
    with contextlib.suppress(OSError):  # a process has just ended, so ask again
        statuses = [procfs.table(pid, "status") for pid in family]
        takes = [_takes(bit, pid, status) for pid, status in zip(family, statuses, strict=True)]
        return any(takes) and (takes[0] or bool(int(statuses[0][b"SigIgn"], 16) & bit))
    return False


def _takes(bit: int, pid: int, status: dict[bytes, bytes]) -> bool:
    """With a handler, or by blocking it to fetch it later. Only Towline's own code blocks the signal that parks."""
    blocked = int(status[b"SigBlk"], 16)
    if int(status[b"SigCgt"], 16) & bit or (blocked & bit and not blocked & layout.signal_bit(layout.PARK_SIGNAL)):
        return True
    # For as long as a thread is in `sigwait`, the kernel shows the awaited signals as not blocked.
    return b"sigtimedwait" in procfs.read(pid, f"task/{pid}/wchan") if os.path.exists(f"/proc/{pid}/wchan") else False
