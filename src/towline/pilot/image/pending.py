"""Signals that wait for a whole process, with their order, senders and values. Blocking, so for threads.

Only taking a signal shows what it holds, so a parked process takes them all and queues them again. Those that wait for
one thread are in the process's own memory by then (native/image/pending.c).
"""

import contextlib
import signal
import struct
from collections.abc import Sequence

from towline.pilot.process import layout
from towline.pilot.process.pids import PidTable
from towline.pilot.process.remote_process import Call, RemoteProcess

_INFO_BYTES = 128
_HEAD = struct.Struct("iii4xi")  # of siginfo_t: the signal, errno, the code and the sender
_CODES_WITH_SENDER = (0, -1, -4, -6)  # SI_USER, SI_QUEUE, SI_ASYNCIO and SI_TKILL


def read_pending(remote: RemoteProcess, mask: int, pids: PidTable) -> list[bytes]:
    """A siginfo_t for each signal of `mask`, with the sender's id as the program knows it."""
    infos: list[bytes] = []
    if mask:
        with remote.scratch_page() as page:
            wanted = remote.write(page + _INFO_BYTES, struct.pack("Q16x", mask))  # and a time limit of zero
            with contextlib.suppress(BlockingIOError):
                while remote.call(Call.RT_SIGTIMEDWAIT, wanted, page, wanted + 8, 8):
                    infos.append(remote.read(page, _INFO_BYTES))
            _queue(remote, page, infos)
    return [_fix_sender(info, pids) for info in infos]


def _fix_sender(info: bytes, pids: PidTable) -> bytes:
    number, error, code, sender = _HEAD.unpack_from(info)
    if error == layout.SENDER_IS_FIXED or not (number == signal.SIGCHLD or code in _CODES_WITH_SENDER):
        return info
    return _HEAD.pack(number, layout.SENDER_IS_FIXED, code, sender and pids.program_pid(sender)) + info[_HEAD.size :]


def queue_pending(remote: RemoteProcess, infos: Sequence[bytes]) -> None:
    if infos:
        with remote.scratch_page() as page:
            _queue(remote, page, infos)


def _queue(remote: RemoteProcess, page: int, infos: Sequence[bytes]) -> None:
    # Only a thread that names itself may give any sender. The signal still goes to the whole process.
    thread = remote.call(Call.GETTID)
    for info in infos:
        remote.post(Call.RT_SIGQUEUEINFO, thread, _HEAD.unpack_from(info)[0], remote.write(page, info))
    remote.check()
