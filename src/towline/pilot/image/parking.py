"""Brings every process below the rank parent to a stop, in its own signal handler (native/image/park.c).

A process's children are looked for only once it is parked, since until then they may come and go. The signal is
repeated until it works: a process passes it over while it is inside exec, and puts it off inside the vDSO.

A cut of the files alone passes over programs that lack the library, since those cannot change a file. The caller then
has any process that they start wait until the others are released.
"""

import asyncio
import contextlib
import ctypes
import os
import socket
import struct
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field

from towline.host.clock import now_s
from towline.pilot.contracts import CannotCut
from towline.pilot.image.refusals import DidNotStop, StandsStill
from towline.pilot.image.suspended import is_suspended_rank
from towline.pilot.process import layout, procfs
from towline.pilot.process.remote_process import RemoteProcess
from towline.pilot.run_directory import RunPath

_FIRST_RETRY_S, _LAST_RETRY_S = 0.001, 0.02
_LIMIT_S = 20.0  # a no-cut section may be waiting for a file from another site
_LIMIT_WITHOUT_SHIM_S = 2.0
_FIRST_LOOK_S = 0.5  # at why a process has not stopped
_CALL_BITS = 16
_MOST_THREADS_LOGGED = 32
_sigqueue = ctypes.CDLL(None).sigqueue


@dataclass
class Parked:
    remotes: dict[int, RemoteProcess] = field(default_factory=dict)
    # The children of the rank parent and of each parked process, including children that have ended.
    children: dict[int, list[int]] = field(default_factory=dict)
    since_s: float = field(default_factory=now_s)  # when parking began

    def release(self) -> None:
        for remote in self.remotes.values():
            remote.dismiss()


async def park_all(
    run_dir: RunPath, rank_parent_pid: int, accounted_for: Callable[[Parked], bool], make_room: Callable[[int], None]
) -> Parked:
    """`accounted_for` must confirm that every rank is among the parents in `children`, or known to have ended.

    `make_room` is told how many processes are about to be parked, each of which takes one of the proxy's descriptors.
    """
    if not os.path.exists("/proc/thread-self/children"):
        raise CannotCut("this node's kernel lacks CONFIG_CHECKPOINT_RESTORE. Keep the job off its site", lasting=True)
    started_s, retry_s = now_s(), _FIRST_RETRY_S
    with _gathering(run_dir) as (listener, parked):
        while True:
            _accept_all(listener, parked)
            running = _find_running(rank_parent_pid, parked)
            # Twice, because what ends while the rank parent's children are listed can hide another.
            if not running and accounted_for(parked) and not _find_running(rank_parent_pid, parked):
                return parked
            _give_up_on(running, parked, now_s() - started_s)
            make_room(len(parked.remotes) + len(running))
            await _signal(listener, parked, running, retry_s)
            retry_s = min(retry_s * 1.3, _LAST_RETRY_S)


async def park_those_that_can(run_dir: RunPath, members: Collection[int], within_s: float) -> Parked:
    """For a look at the processes, which is wanted most when one of them hangs."""
    with _gathering(run_dir) as (listener, parked):
        while (running := _ready_to_park(members, parked)) and now_s() - parked.since_s < within_s:
            await _signal(listener, parked, running, _LAST_RETRY_S)
        return parked


def _ready_to_park(members: Collection[int], parked: Parked) -> list[int]:
    ready = []
    for pid in (pid for pid in members if pid not in parked.remotes):
        with contextlib.suppress(OSError):
            found = procfs.stat(pid)
            if not found.ended and (found.parent in parked.remotes or found.parent not in members):
                ready.append(pid)
    return ready


@contextlib.contextmanager
def _gathering(run_dir: RunPath) -> Iterator[tuple[socket.socket, Parked]]:
    parked, path = Parked(), run_dir / layout.SOCKET_NAME
    with socket.socket(socket.AF_UNIX) as listener:
        try:
            with path.address() as address:
                listener.bind(address)
            listener.listen(socket.SOMAXCONN)
            listener.setblocking(False)
            yield listener, parked
        except BaseException:
            parked.release()
            raise
        finally:
            path.unlink(missing_ok=True)


async def _signal(listener: socket.socket, parked: Parked, running: list[int], wait_s: float) -> None:
    for pid in running:
        _sigqueue(pid, layout.PARK_SIGNAL, ctypes.c_ulong(_call_of(pid)))
    await _accept_until_parked(listener, parked, running, wait_s)


async def _accept_until_parked(listener: socket.socket, parked: Parked, running: list[int], limit_s: float) -> None:
    """Returns as soon as all of `running` are parked. If there are none, it waits for the whole time."""
    loop, is_calling = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(listener.fileno(), is_calling.set)
    try:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(limit_s):
                while not running or any(pid not in parked.remotes for pid in running):
                    await is_calling.wait()
                    is_calling.clear()
                    _accept_all(listener, parked)
    finally:
        loop.remove_reader(listener.fileno())


def _accept_all(listener: socket.socket, parked: Parked) -> None:
    with contextlib.suppress(BlockingIOError):
        while True:
            channel = listener.accept()[0]
            pid = struct.unpack("3i", channel.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
            parked.remotes[pid] = RemoteProcess(channel, pid)
            parked.children[pid] = procfs.children(pid)


def _call_of(pid: int) -> int:
    """Mirrors `call_of` in native/image/park.c."""
    with contextlib.suppress(OSError, ValueError):  # it is running, or the node does not let its parent look
        number, *_, address = procfs.read(pid, "syscall").split()
        return 0 if int(number) < 0 else int(address, 16) << _CALL_BITS | int(number)
    return 0


def _find_running(rank_parent_pid: int, parked: Parked) -> list[int]:
    parked.children[rank_parent_pid] = procfs.children(rank_parent_pid)
    running = []
    for parent in (rank_parent_pid, *parked.remotes):
        children = parked.children[parent]
        for pid in [pid for pid in children if pid not in parked.remotes]:
            try:
                if parent == rank_parent_pid or not procfs.stat(pid).ended:
                    running.append(pid)
            except (FileNotFoundError, ProcessLookupError):  # its parent ignores SIGCHLD
                children.remove(pid)
    return running


def _give_up_on(running: list[int], parked: Parked, waited_s: float) -> None:
    if waited_s < _FIRST_LOOK_S:
        return
    for pid in running:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            status = procfs.table(pid, "status")
            if int(status[b"TracerPid"]) in parked.remotes:  # it gets no signal until that one is released
                raise CannotCut(f"{procfs.name(pid)} is being traced. Run without the debugger")
            if waited_s < _LIMIT_WITHOUT_SHIM_S:
                continue
            age_s = now_s() - procfs.stat(pid).field(22) / os.sysconf("SC_CLK_TCK")
            has_shim = int(status[b"SigCgt"], 16) & layout.signal_bit(layout.PARK_SIGNAL)
            if not has_shim and age_s > _LIMIT_WITHOUT_SHIM_S and not procfs.loads_shim(pid):
                raise CannotCut(
                    f"the job runs {procfs.name(pid)}, which does not load Towline's library: it is linked"
                    " statically, or is setuid. Link it dynamically"
                )
            if waited_s > _LIMIT_S and (why := _why_still(pid, status[b"State"].strip()[:1])):
                text = f"{procfs.name(pid)} did not stop for a checkpoint within {_LIMIT_S:.0f} s: {why}"
                raise StandsStill(text, pid, _where_threads_stand(pid))
            if waited_s > _LIMIT_S and status[b"State"].strip().startswith(b"T"):
                text = f"a signal keeps {procfs.name(pid)}, which is no rank, suspended. Let it wait on a pipe instead"
                raise DidNotStop(text, pid, _where_threads_stand(pid))
            if waited_s > _LIMIT_S:
                text = (
                    f"{procfs.name(pid)} did not stop within {_LIMIT_S:.0f} s: it waits for a file"
                    " system, or has a thread that blocks all signals without going through libc"
                )
                raise DidNotStop(text, pid, _where_threads_stand(pid))
    if waited_s > 2 * _LIMIT_S:
        raise CannotCut("the job's processes did not come to rest")


def _where_threads_stand(pid: int) -> list[str]:
    lines = []
    for thread in map(int, os.listdir(f"/proc/{pid}/task")[:_MOST_THREADS_LOGGED]):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            status, call = procfs.table(thread, "status"), b"hidden"
            with contextlib.suppress(PermissionError):
                call = procfs.read(thread, "syscall").strip()
            words = thread, status[b"State"], status[b"SigBlk"], call
            lines.append(os.fsdecode(b"thread %d: %b, blocked signals %b, system call %b" % words))
    return lines


def _why_still(pid: int, state: bytes) -> str:
    if is_suspended_rank(pid):
        return "a signal has suspended it"
    return "it waits in the kernel, as for a disk or a file system that hangs" if state == b"D" else ""
