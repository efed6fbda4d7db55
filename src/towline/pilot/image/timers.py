"""A process's POSIX timers. native/image/timers.c translates what the program gives. Blocking, so for threads."""

import os
import re
import struct
import time
from collections import defaultdict
from collections.abc import Callable, Container, Mapping, Sequence

from towline.host.clock import now_s
from towline.pilot.image.records import CannotRestore, Timer
from towline.pilot.image.refusals import UnknownState
from towline.pilot.process import layout, procfs
from towline.pilot.process.pids import PidTable
from towline.pilot.process.remote_process import Call, RemoteProcess

_TIMER = re.compile(rb"ID: (\d+)\nsignal: (\d+)/(\w+)\nnotify: (\w+)/(\w+)\.(\d+)\nClockID: (-?\d+)")
_SIGEV_SIGNAL, _SIGEV_NONE, _SIGEV_THREAD_ID = 0, 1, 4
_EVENT = struct.Struct("Qiii44x")
_SENDER, _SI_TIMER = struct.Struct("8xi4xi"), -2  # of a siginfo_t: the code, and the timer's id
_SETTING_BYTES = 32
_AT_ONCE = struct.pack("2q", 0, 1)  # as the time that is left
_SKIPPED_AT_ONCE = 10_000
_MOST_ROUNDS = 8
# A clock of processor time is negative. Above these bits it has the complement of its owner's id, or of 0 for oneself.
_OWNER_SHIFT, _KIND_BITS, _IS_OF_THREAD = 3, 7, 4


def read_timers(
    remote: RemoteProcess,
    pids: PidTable,
    parked_since_s: float,
    collect_signals: Callable[[], None] | None = None,
    *,
    keeps_thread_ids: bool,
) -> list[Timer]:
    """A signal that waits for a parked thread does not say whose it is. If several timers may have sent it, the thread
    takes it into its memory, and they are read again. Any that are still in doubt then tick so fast that they overrun.
    """
    spent: set[int] = set()
    in_doubt: set[int] = set()
    for rounds_left in reversed(range(_MOST_ROUNDS)):
        timers, senders = _read_once(remote, pids, parked_since_s, spent, keeps_thread_ids)
        before, in_doubt = in_doubt, {timer.id for each in senders if len(each) > 1 for timer in each}
        if not (collect_signals and rounds_left and in_doubt - before):
            break
        spent, parked_since_s = {timer.id for timer in timers if not any(timer.setting)}, now_s()
        collect_signals()
    for timer, *others in senders:
        if not others:
            timer.setting = timer.setting[: -len(_AT_ONCE)] + _AT_ONCE
    return sorted(timers, key=lambda timer: timer.id)


def _read_once(
    remote: RemoteProcess, pids: PidTable, collected_s: float, spent: Container[int], keeps_thread_ids: bool
) -> tuple[list[Timer], list[list[Timer]]]:
    """The timers, and for each signal that waits for a thread, those that may have sent it.

    The C of the first release gives threads new ids, so its timers cannot be tied to them.
    """
    timers: list[Timer] = []
    senders: dict[tuple[int, int], list[Timer]] = defaultdict(list)  # by signal and thread
    listed = _TIMER.findall(procfs.read(remote.pid, "timers"))
    threads = {int(target) for *_, whom, target, _ in listed if whom == b"tid"}
    waiting = _waiting_signals(remote.pid, threads)
    while True:  # until no signal has come meanwhile, so that the settings show whose each can be
        settings = [_read_setting(remote, int(number)) for number, *_ in listed]
        before, waiting = waiting, _waiting_signals(remote.pid, threads)
        if before == waiting:
            break
    for (number, signal_number, value, how, whom, target, clock), setting in zip(listed, settings, strict=True):
        timer = Timer(
            id=int(number),
            clock=int(clock),
            notify=_SIGEV_NONE if how == b"none" else _SIGEV_THREAD_ID if whom == b"tid" else _SIGEV_SIGNAL,
            signal=int(signal_number),
            value=int(value, 16),
            setting=setting,
        )
        _name_threads(timer, remote.pid, int(target), pids)
        if (timer.thread or timer.clock_thread) and not keeps_thread_ids:
            raise UnknownState("has a timer that is tied to a thread, and is from an older Towline. Submit it again")
        is_waiting = timer.thread and waiting.get(int(target), 0) & layout.signal_bit(timer.signal)
        if is_waiting and timer.id not in spent and _may_have_run_out(timer, now_s() - collected_s):
            senders[timer.signal, int(target)].append(timer)
        timers.append(timer)
    return timers, list(senders.values())


def read_again_if_pending(remote: RemoteProcess, timers: Sequence[Timer], pending_infos: Sequence[bytes]) -> None:
    """A timer may have run out between the look at it and that at the signals. Only its own signal shows that."""
    senders = {sender for code, sender in map(_SENDER.unpack_from, pending_infos) if code == _SI_TIMER}
    for timer in timers:
        if timer.id in senders and timer.setting != bytes(_SETTING_BYTES) and timer.notify != _SIGEV_NONE:
            timer.setting = _read_setting(remote, timer.id)


def _read_setting(remote: RemoteProcess, number: int) -> bytes:
    with remote.scratch_page() as page:
        remote.call(Call.TIMER_GETTIME, number, page)
        return remote.read(page, _SETTING_BYTES)


def _may_have_run_out(timer: Timer, within_s: float) -> bool:
    interval_s, left_s = (
        seconds + nanoseconds / 1e9 for seconds, nanoseconds in struct.iter_unpack("2q", timer.setting)
    )
    return bool(0 <= interval_s - left_s <= within_s)


def _waiting_signals(pid: int, threads: set[int]) -> dict[int, int]:
    """A thread takes its signals into its memory as it parks, so no image holds one that has come since."""
    alive = (thread for thread in threads if os.path.exists(f"/proc/{pid}/task/{thread}"))
    return {thread: int(procfs.table(pid, f"task/{thread}/status")[b"SigPnd"], 16) for thread in alive}


def _name_threads(timer: Timer, pid: int, target: int, pids: PidTable) -> None:
    """Puts the program's ids of its threads in the timer. A timer whose thread has ended is kept, but disarmed."""

    def known_id(thread: int) -> int:
        return pids.program_pid(thread) if os.path.exists(f"/proc/{pid}/task/{thread}") else 0

    if timer.notify == _SIGEV_THREAD_ID:
        timer.thread = known_id(target)
        timer.notify = timer.notify if timer.thread else _SIGEV_NONE
    if timer.clock < 0:
        owner, timer.clock = ~(timer.clock >> _OWNER_SHIFT), _clock_of(0, timer.clock)
        if timer.clock & _IS_OF_THREAD and owner:
            timer.clock_thread = known_id(owner)
            if not timer.clock_thread:
                timer.clock, timer.setting = time.CLOCK_MONOTONIC, bytes(_SETTING_BYTES)
        elif timer.clock & _IS_OF_THREAD or owner not in (0, pid):
            raise UnknownState(
                "has a timer on the processor time of another process, or made without libc. Run without the profiler"
            )


def _clock_of(owner: int, like: int) -> int:
    return ~owner << _OWNER_SHIFT | like & _KIND_BITS


def create_timers(remote: RemoteProcess, timers: Sequence[Timer], host_ids: Mapping[int, int]) -> None:
    """Call it once the process's threads are back."""
    for timer in timers:
        clock = _clock_of(host_ids[timer.clock_thread], timer.clock) if timer.clock_thread else timer.clock
        event = _EVENT.pack(timer.value, timer.signal, timer.notify, timer.thread and host_ids[timer.thread])
        with remote.scratch_page() as page:
            _create(remote, timer.id, clock, remote.write(page, event))
            remote.call(Call.TIMER_SETTIME, timer.id, 0, remote.write(page, timer.setting))


def _create(remote: RemoteProcess, wanted: int, clock: int, event: int) -> None:
    """The kernel numbers a process's timers in turn, so it is asked until it gives the number that the program has."""
    answer = event + _EVENT.size
    while True:
        remote.call(Call.TIMER_CREATE, clock, event, answer)
        if (number := struct.unpack("i", remote.read(answer, 4))[0]) == wanted:
            return
        if number > wanted:
            raise CannotRestore(f"this kernel would not give a timer the number {wanted}")
        remote.post(Call.TIMER_DELETE, number)
        for skipped in range(number + 1, min(wanted, number + _SKIPPED_AT_ONCE)):
            remote.post(Call.TIMER_CREATE, clock, event, answer)
            remote.post(Call.TIMER_DELETE, skipped)
