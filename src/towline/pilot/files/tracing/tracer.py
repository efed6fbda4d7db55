"""Shows static and Go programs the submitter's paths, by stopping them at each system call as a debugger does.

A thread follows one such program and its children, until each starts a program that loads the shim. A path that would
lead to the wrong file is replaced for the length of the call, by one in a page that the process is made to map.
Its signals and ids are translated too. Any other program is followed for the length of one call, if it
names a process there by an id that the kernel does not know.
"""

import asyncio
import concurrent.futures
import contextlib
import ctypes
import errno
import fcntl
import math
import mmap
import os
import re
import signal
import threading
from collections.abc import Callable, Container, Coroutine, Sequence
from typing import TypeVar

from towline.host.clock import now_s
from towline.host.descriptors import pidfd_open
from towline.host.elf import read_linkage
from towline.pilot.files.errors import Unaimed, Unmapped
from towline.pilot.files.tracing import raw_ids, shown_paths, traced_signals
from towline.pilot.files.tracing.brought_starts import BroughtStart, program_of
from towline.pilot.files.tracing.filters import ID_ARGUMENTS, MARK, PATH_CALLS, only_looks
from towline.pilot.files.tracing.glibc_calls import Part, file_at, part_at
from towline.pilot.files.tracing.raw_paths import EXECVE, OPENS, Detour, RawPaths, path_given, use_of
from towline.pilot.files.tracing.traced_owner import TracedOwner
from towline.pilot.files.tracing.unobserved import interpreter_of, reads_by_itself
from towline.pilot.process import job_input, layout, procfs
from towline.pilot.process.pids import NOBODY, rank_of
from towline.pilot.run_directory import RunPath

_GET_REGISTERS, _SET_REGISTERS, _DETACH, _TO_NEXT_CALL, _SEIZE, _INTERRUPT, _LISTEN = (
    12,
    13,
    17,
    24,
    0x4206,
    0x4207,
    0x4208,
)
_GET_SIGNAL, _SET_SIGNAL = 0x4202, 0x4203
_MARK_CALLS = 1  # tell stops at calls from signals
_OPTIONS = _MARK_CALLS | 0x1E  # follow fork, vfork and clone; stop after exec
_AT_CALL, _AFTER_EXEC, _GROUP_STOP = signal.SIGTRAP | 0x80, 4, 128
_OWN_TRACEES = 0x40000000 | 0x20000000  # __WALL and __WNOTHREAD
_MMAP, _GETPID, _SIGALTSTACK, _SYSCALL_BYTES = 9, 39, 131, 2
_SIGACTION, _SIGPROCMASK, _KILL, _FCNTL, _PIDFD_SEND_SIGNAL = 13, 14, 62, 72, 424
_SIGNAL_AT = {_KILL: 1, 200: 1, 234: 2}  # by call: also tkill and tgkill
_STARTS = (56, 57, 58, EXECVE, 435)  # clone, fork, vfork and clone3
_PATHS_BYTES = 2 * mmap.PAGESIZE  # a call takes at most two
_NOT_YET_MADE = -errno.ENOSYS  # the result register, at the stop before a call
_TO_BE_MADE_AGAIN = -512  # ERESTARTSYS
_ARGUMENTS = ("rdi", "rsi", "rdx", "r10", "r8", "r9")
_LOOK_AGAIN_S = 0.1
_Answer = TypeVar("_Answer")

_ptrace = ctypes.CDLL(None).ptrace
_ptrace.argtypes, _ptrace.restype = [ctypes.c_long] * 4, ctypes.c_long


class _Registers(ctypes.Structure):
    """`struct user_regs_struct`, in which `number` is called orig_rax."""

    _fields_ = (
        ("callee_saved_and_r11", ctypes.c_long * 7),
        *((name, ctypes.c_long) for name in ("r10", "r9", "r8", "rax", "rcx", "rdx", "rsi", "rdi", "number", "rip")),
        ("segments_flags_and_stack", ctypes.c_long * 10),
    )


class Tracer:
    def __init__(self, run_dir: RunPath, paths: RawPaths, on_error: Callable[[BaseException], None]) -> None:
        self._untraced_dir, self._paths, self._on_error = run_dir / layout.UNTRACED_DIR, paths, on_error
        self._run_dir = run_dir
        self._unfollowed: set[int] = set()  # pidfds
        self._last_unfollowed_s = -math.inf
        self._attaching = asyncio.Lock()

    def missed_any_since(self, instant_s: float) -> bool:
        """Whether a program that could not be traced, and so may have got the queue's signals, has run since then."""
        return bool(self._unfollowed) or self._last_unfollowed_s >= instant_s

    def _watch_unfollowed(self, thread: int) -> None:
        def on_end(pidfd: int) -> None:
            asyncio.get_running_loop().remove_reader(pidfd)
            os.close(pidfd)
            self._unfollowed.remove(pidfd)
            self._last_unfollowed_s = now_s()

        self._last_unfollowed_s = now_s()
        self._untraced_dir.mkdir(exist_ok=True)
        (self._untraced_dir / str(thread)).touch()
        with contextlib.suppress(OSError):  # it has ended, or the kernel is older than 5.3
            self._unfollowed.add(pidfd := pidfd_open(thread))
            asyncio.get_running_loop().add_reader(pidfd, on_end, pidfd)

    async def follow(self, thread: int) -> None:
        """Traces a thread that is about to execute a static or Go program.

        If the node forbids that, only the guard acts.
        """
        loop, attached = asyncio.get_running_loop(), concurrent.futures.Future[bool]()
        family = _Family(self._run_dir, self._paths, loop, self._on_error)
        threading.Thread(target=family.follow, args=(thread, attached), name="tracer", daemon=True).start()
        if not await asyncio.shield(asyncio.wrap_future(attached)):
            self._watch_unfollowed(thread)

    async def follow_again(self, thread: int, address: int) -> bool:
        """Whether the call that the filter holds at `address` is a dynamically linked Go program's.

        In a job of an earlier release, a restore leaves it untraced.
        Its thread is then traced from here on, and makes the call again.
        """
        try:
            file = file_at(thread, address)
        except OSError:  # it has been killed
            return False
        if not (file and interpreter_of(file) and reads_by_itself(file)):
            return False
        async with self._attaching:
            stopped = concurrent.futures.Future[bool]()
            family = _Family(self._run_dir, self._paths, asyncio.get_running_loop(), self._on_error)
            threading.Thread(target=family.resume, args=(thread, stopped), name="tracer", daemon=True).start()
            await asyncio.shield(asyncio.wrap_future(stopped))
        return True

    async def aim(self, thread: int, address: int, number: int, arguments: Sequence[int]) -> None:
        """For a call at `address` that the filter holds. If its ids are wrong, it is broken off and made again."""
        changed = raw_ids.with_host_ids(thread, number, arguments)
        known = [ctypes.c_int(old).value for old, new in zip(arguments, changed, strict=True) if old != new]
        # The shim may have translated it, to an id that a restored process once had. An older shim leaves ptrace alone.
        translated_at = (Part.SHIM,) if number == raw_ids.PTRACE else tuple(Part)
        if not known or (abs(known[0]) < NOBODY and part_at(thread, address) in translated_at):
            return
        async with self._attaching:  # a signal makes a thread ask again
            if os.path.exists(f"/proc/self/task/{int(procfs.table(thread, 'status')[b'TracerPid'])}"):
                return
            stopped = concurrent.futures.Future[bool]()
            threading.Thread(target=_follow_call, args=(thread, address, stopped), name="tracer", daemon=True).start()
            if not await asyncio.shield(asyncio.wrap_future(stopped)) and procfs.stat(thread).state not in b"ZX":
                raise Unaimed(known[0])


def seize(process: int) -> bool:
    """Whether this thread may trace the process, which it then does until either ends."""
    return bool(_ptrace(_SEIZE, process, 0, 0) == 0)


def _follow_call(thread: int, address: int, stopped: concurrent.futures.Future[bool]) -> None:
    """If a signal comes first, the thread is let go, and the filter holds its call again afterwards."""
    if _ptrace(_SEIZE, thread, 0, _MARK_CALLS):
        return stopped.set_result(False)
    _ptrace(_INTERRUPT, thread, 0, 0)
    registers, put_back = _Registers(), None
    with contextlib.suppress(ChildProcessError):
        while os.WIFSTOPPED(status := os.waitpid(-1, _OWN_TRACEES)[1]):
            number, event, request = os.WSTOPSIG(status), status >> 16, _DETACH
            _ptrace(_GET_REGISTERS, thread, 0, ctypes.addressof(registers))
            if not stopped.done():
                stopped.set_result(True)
            if number == _AT_CALL and put_back:
                put_back(registers)
            elif number == _AT_CALL and registers.rip == address:
                put_back, request = _aim(thread, registers, has_shim=True), _TO_NEXT_CALL
            elif event and (number, registers.rip, registers.rax) == (signal.SIGTRAP, address, _TO_BE_MADE_AGAIN):
                request = _TO_NEXT_CALL
            _ptrace(_SET_REGISTERS, thread, 0, ctypes.addressof(registers))
            _ptrace(request, thread, 0, 0 if event or number == _AT_CALL else number)
    if not stopped.done():
        stopped.set_result(True)


def _aim(
    thread: int, registers: _Registers, family: Container[int] = (), *, has_shim: bool = False
) -> Callable[[_Registers], None]:
    """Gives a call the kernel's ids, and the stand-in of its signal. Returns what puts the arguments back."""
    number, arguments = registers.number, _arguments_in(registers)
    changed = raw_ids.with_host_ids(thread, number, arguments, family)
    had_known_id = changed != arguments
    if number == _PIDFD_SEND_SIGNAL and not arguments[2]:  # or else its siginfo names the signal too
        changed[1] = traced_signals.stand_in(ctypes.c_int(arguments[1]).value)
    elif number in _SIGNAL_AT and (has_shim or not os.path.exists(f"/proc/{thread}/task/{changed[0]}")):
        changed[_SIGNAL_AT[number]] = traced_signals.stand_in(ctypes.c_int(arguments[_SIGNAL_AT[number]]).value)
    _set_arguments(registers, changed)

    def put_back(after: _Registers) -> None:
        _set_arguments(after, arguments)
        if had_known_id:
            after.rax = raw_ids.known_result(thread, number, arguments, after.rax)

    return put_back


class _Family:
    """Only the thread that has attached may make further requests."""

    def __init__(
        self,
        run_dir: RunPath,
        paths: RawPaths,
        loop: asyncio.AbstractEventLoop,
        on_error: Callable[[BaseException], None],
    ) -> None:
        self._run_dir, self._paths, self._loop, self._on_error = run_dir, paths, loop, on_error
        self._has_started = False
        self._owner: TracedOwner | None = None
        self._members: set[int] = set()  # every thread that it has had
        self._to_unignore: dict[int, list[int]] = {}  # signals, by thread
        self._leaving: set[int] = set()  # threads that are loading the shim, and have no shield yet
        self._with_parking_stack: set[int] = set()  # threads whose alternate signal stack is the shim's
        self._pages: dict[int, int] = {}  # by thread
        self._room_bytes: dict[int, int] = {}  # in those pages
        self._after_call: dict[int, Callable[[_Registers], None]] = {}  # puts back what was changed for it

    def follow(self, thread: int, attached: concurrent.futures.Future[bool]) -> None:
        attached.set_result(self._attach(thread))
        self._serve()

    def resume(self, thread: int, stopped: concurrent.futures.Future[bool]) -> None:
        """For a thread of a program that is under way. `stopped` is set once it has left the call that it was in."""
        self._has_started = True
        if is_attached := self._attach(thread):
            with contextlib.suppress(ChildProcessError):
                os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT | _OWN_TRACEES)
        stopped.set_result(is_attached)
        self._serve()

    def _attach(self, thread: int) -> bool:
        if is_attached := _ptrace(_SEIZE, thread, 0, _OPTIONS) == 0:
            self._owner = TracedOwner.of(thread)
            with contextlib.suppress(OSError):  # it has been killed
                self._paths.traced_ranks[threading.get_native_id()] = rank_of(thread)
            _ptrace(_INTERRUPT, thread, 0, 0)
        return bool(is_attached)

    def _serve(self) -> None:
        with contextlib.suppress(ChildProcessError):
            while True:
                thread, status = os.waitpid(-1, _OWN_TRACEES)
                if os.WIFSTOPPED(status):
                    self._members.add(thread)
                    request, number = self._on_stop(thread, os.WSTOPSIG(status), status >> 16)
                    _ptrace(request, thread, 0, number)
                else:
                    self._forget(thread)
        self._paths.traced_ranks.pop(threading.get_native_id(), None)

    def _forget(self, thread: int) -> None:
        self._pages.pop(thread, None)
        self._room_bytes.pop(thread, None)
        self._after_call.pop(thread, None)
        self._to_unignore.pop(thread, None)
        self._leaving.discard(thread)
        self._with_parking_stack.discard(thread)

    def _on_stop(self, thread: int, number: int, event: int) -> tuple[int, int]:
        """Returns how the thread goes on, and the signal that it gets."""
        if event == _AFTER_EXEC:
            self._forget(thread)
            is_first, self._has_started = not self._has_started, True
            if is_first:
                self._to_unignore[thread] = traced_signals.ignored_as_a_shield(thread)
                shown_paths.restore_words(thread, self._paths.level)
            elif _loads_the_shim(thread):
                self._leaving.add(thread)
            return _TO_NEXT_CALL, 0
        if event == _GROUP_STOP and number != signal.SIGTRAP:
            return _LISTEN, 0
        if event or number != _AT_CALL:
            return _TO_NEXT_CALL, 0 if event else self._on_signal(thread, number)
        registers = _Registers()
        _ptrace(_GET_REGISTERS, thread, 0, ctypes.addressof(registers))
        if not self._has_started:
            has_failed = registers.number == EXECVE and registers.rax != _NOT_YET_MADE
            return _DETACH if has_failed else _TO_NEXT_CALL, 0
        if thread in self._leaving:
            has_shield = (registers.number, registers.rdi) == (_SIGACTION, layout.PARK_SIGNAL)
            has_just_started = registers.number == EXECVE and registers.rax != _NOT_YET_MADE
            stays = has_just_started and shown_paths.may_load_from_mount(thread, self._paths.mounts)
            if stays or (not has_shield and registers.number not in _STARTS):
                self._lead_loader(thread, registers)
                return _TO_NEXT_CALL, 0
            self._forget(thread)
            return _DETACH, 0
        if registers.number == raw_ids.WAIT4 and registers.rax > 0:
            traced_signals.mend_wait_status(thread, registers.rsi, is_siginfo=False)
        elif registers.number == raw_ids.WAITID and registers.rax == 0:
            traced_signals.mend_wait_status(thread, registers.rdx, is_siginfo=True)
        arguments, has_returned = _arguments_in(registers), registers.rax != _NOT_YET_MADE
        if self._owner and has_returned:
            registers.rax = self._owner.known_result(thread, registers.number, arguments, registers.rax)
        if put_back := self._after_call.pop(thread, None):
            put_back(registers)
        elif has_returned:
            if not self._owner:
                return _TO_NEXT_CALL, 0
        elif self._to_unignore.get(thread):
            self._unignore(thread, registers)
        elif registers.number in (*ID_ARGUMENTS, _PIDFD_SEND_SIGNAL):
            has_shim = registers.number in _SIGNAL_AT and _bypasses_shim(thread, registers)
            self._after_call[thread] = _aim(thread, registers, self._members, has_shim=has_shim)
        elif registers.number == _SIGACTION:
            self._keep_shims_handler(thread, registers)
        elif registers.number == _SIGPROCMASK:
            if registers.rdi == signal.SIG_UNBLOCK and registers.rsi and _bypasses_shim(thread, registers):
                self._after_call[thread] = traced_signals.add_stand_ins(thread, registers.rsi)
        elif registers.number in PATH_CALLS:
            self._before_call(thread, registers)
        elif registers.number == _SIGALTSTACK:
            self._hide_parking_stack(thread, registers)
        elif registers.number == shown_paths.GETCWD:
            self._after_call[thread] = lambda after: self._show_path(thread, after, shown_paths.GETCWD)
        elif registers.number in shown_paths.TAKE_ADDRESSES:
            self._lead_address(thread, registers)
        elif registers.number in shown_paths.OTHER_PATHS and not _is_shims(arguments):
            self._lead(thread, registers, shown_paths.OTHER_PATHS[registers.number])
        elif self._owner and (changed := self._owner.host_arguments(registers.number, arguments)):
            _set_arguments(registers, changed)
            self._after_call[thread] = lambda after: _set_arguments(after, arguments)
        _ptrace(_SET_REGISTERS, thread, 0, ctypes.addressof(registers))
        return _TO_NEXT_CALL, 0

    def _on_signal(self, thread: int, number: int) -> int:
        info = traced_signals.SignalInfo()
        if self._has_started and _ptrace(_GET_SIGNAL, thread, 0, ctypes.addressof(info)) == 0:
            number = traced_signals.to_deliver(thread, info, self._members)
            _ptrace(_SET_SIGNAL, thread, 0, ctypes.addressof(info))
        return number

    def _unignore(self, thread: int, registers: _Registers) -> None:
        """Go leaves alone a signal that it finds ignored. The fresh page holds zeros, which ask for the default."""
        before = _Registers.from_buffer_copy(registers)
        if thread not in self._pages:
            return self._map_page(thread, registers, before)
        _set_arguments(registers, (self._to_unignore[thread].pop(), self._pages[thread], 0, 8, 0, 0))
        registers.number, self._after_call[thread] = _SIGACTION, lambda after: _repeat_call(after, before)

    def _keep_shims_handler(self, thread: int, registers: _Registers) -> None:
        """A dynamically linked Go program would take the stand-ins for signals of their own, and drop them."""
        wanted = registers.rsi
        if registers.rdi >= layout.FIRST_STAND_IN and wanted and _bypasses_shim(thread, registers):
            registers.rsi, self._after_call[thread] = 0, lambda after: setattr(after, "rsi", wanted)

    def _hide_parking_stack(self, thread: int, registers: _Registers) -> None:
        """A dynamically linked Go program would adopt it for its handlers, which the shim moves off it."""
        wanted, old = registers.rdi, registers.rsi
        with contextlib.suppress(OSError):  # it has been killed
            is_shims = part_at(thread, registers.rip) is Part.SHIM
            if old and not is_shims and thread in self._with_parking_stack:
                self._after_call[thread] = lambda _: traced_signals.report_no_stack(thread, old)
            if wanted:
                (self._with_parking_stack.add if is_shims else self._with_parking_stack.discard)(thread)

    def _before_call(self, thread: int, registers: _Registers) -> None:
        before, arguments = _Registers.from_buffer_copy(registers), _arguments_in(registers)
        try:
            if (fd := _job_input_opened(thread, registers.number, arguments)) is not None:
                closes = arguments[PATH_CALLS[registers.number][1] + 1] & os.O_CLOEXEC
                _set_arguments(registers, (fd, fcntl.F_DUPFD_CLOEXEC if closes else fcntl.F_DUPFD, 0, 0, 0, 0))
                registers.number = _FCNTL
            elif detour := self._to_nodes_own(thread, registers.number, arguments) or self._ask(
                thread, self._paths.detour(thread, registers.rip, registers.number, arguments)
            ):
                if detour.needs_start:
                    return self._start_brought(thread, registers, detour)
                if thread not in self._pages:
                    return self._map_page(thread, registers, before)
                # A script keeps the path by which it was started, and may move.
                is_kept = before.number == EXECVE and _has_stable_paths(thread)
                wanted = self._paths.mounts.stable(detour.wanted) if is_kept else detour.wanted
                self._replace(thread, registers, {detour.argument: wanted})
        except Exception as error:
            if not isinstance(error, OSError):
                self._loop.call_soon_threadsafe(self._on_error, error)
            return self._fail_call(thread, registers, getattr(error, "errno", None) or errno.EIO)
        if only_looks(before.number, arguments) and self._paths.is_unwatched:  # or the filter may kill it
            registers.r9 = MARK

        def put_back(after: _Registers) -> None:
            if before.number in shown_paths.RETURNED_AT and not _is_shims(arguments):
                self._show_path(thread, after, before.number)
            elif before.number in shown_paths.STATUS_AT and after.rax == 0 and not _is_shims(arguments):
                shown_paths.show_link_size(thread, before.number, _arguments_in(after), self._paths.as_submitted)
            _set_arguments(after, arguments)

        self._after_call[thread] = put_back

    def _start_brought(self, thread: int, registers: _Registers, detour: Detour) -> None:
        if not (self._paths.start and _has_stable_paths(thread)):
            raise Unmapped(self._paths.mounts.shown_path(detour.reached))
        start = BroughtStart(thread, arguments := _arguments_in(registers))
        if answer := self._ask(thread, self._paths.start(start.question(detour.wanted), thread)):
            content, changed = start.laid_out(answer, self._pages.get(thread, 0))
            if len(content) > self._room_bytes.get(thread, 0):
                room_bytes = len(content) + _PATHS_BYTES
                return self._map_page(thread, registers, _Registers.from_buffer_copy(registers), room_bytes)
            with open(f"/proc/{thread}/mem", "wb", buffering=0) as memory:
                os.pwrite(memory.fileno(), content, self._pages[thread])
            _set_arguments(registers, [*changed, *arguments[len(changed) :]])
            self._after_call[thread] = lambda after: _set_arguments(after, arguments)

    def _replace(self, thread: int, registers: _Registers, paths: dict[int, bytes]) -> None:
        """Points arguments, by their index, to other paths."""
        with open(f"/proc/{thread}/mem", "wb", buffering=0) as memory:
            for at, (index, path) in enumerate(paths.items()):
                address = self._pages[thread] + at * mmap.PAGESIZE
                os.pwrite(memory.fileno(), path[: mmap.PAGESIZE - 1] + b"\0", address)
                setattr(registers, _ARGUMENTS[index], address)

    def _lead(self, thread: int, registers: _Registers, indexes: Sequence[int]) -> None:
        """For the paths in these arguments, which need only be led into the mounts."""
        arguments = _arguments_in(registers)
        places = shown_paths.places_on_disk(thread, indexes, arguments, self._paths)
        if places and thread not in self._pages:
            return self._map_page(thread, registers, _Registers.from_buffer_copy(registers))
        if self._owner and (changed := self._owner.host_arguments(registers.number, arguments)):
            _set_arguments(registers, changed)
        with contextlib.suppress(OSError):  # it has been killed
            self._replace(thread, registers, places)
        self._after_call[thread] = lambda after: _set_arguments(after, arguments)

    def _lead_address(self, thread: int, registers: _Registers) -> None:
        arguments = _arguments_in(registers)
        if address := shown_paths.address_on_disk(thread, arguments, self._paths.mounts):
            if thread not in self._pages:
                return self._map_page(thread, registers, _Registers.from_buffer_copy(registers))
            with contextlib.suppress(OSError):
                self._replace(thread, registers, {1: address})
                registers.rdx = len(address) + 1
            self._after_call[thread] = lambda after: _set_arguments(after, arguments)

    def _lead_loader(self, thread: int, registers: _Registers) -> None:
        """The static parent may have put the submitter's paths into LD_LIBRARY_PATH, which no shim has seen."""
        arguments = _arguments_in(registers)
        if put_back := self._after_call.pop(thread, None):
            put_back(registers)
        elif registers.rax == _NOT_YET_MADE and registers.number in PATH_CALLS and not _is_shims(arguments):
            self._lead(thread, registers, [PATH_CALLS[registers.number][1]])
        _ptrace(_SET_REGISTERS, thread, 0, ctypes.addressof(registers))

    def _show_path(self, thread: int, after: _Registers, number: int) -> None:
        with contextlib.suppress(OSError):  # it has been killed
            if number != shown_paths.GETCWD or part_at(thread, after.rip) is not Part.SHIM:  # which does not mark it
                show = self._paths.as_submitted
                after.rax = shown_paths.show_returned(thread, number, _arguments_in(after), after.rax, show)

    def _fail_call(self, thread: int, registers: _Registers, error: int) -> None:
        registers.number = _GETPID
        self._after_call[thread] = lambda after: setattr(after, "rax", -error)

    def _to_nodes_own(self, thread: int, number: int, arguments: Sequence[int]) -> Detour | None:
        """For a path that has a process's id in it, a hidden link, or a file which lists users' ids."""
        where = PATH_CALLS[number]
        with contextlib.suppress(OSError):  # the call is about to fail by itself
            if found := re.fullmatch(rb"/proc/(\d{7,10})(/.*|)", path := path_given(thread, where, arguments)):
                return Detour(where[1], path, b"/proc/%d%s" % (raw_ids.host_id(thread, int(found[1])), found[2]))
            if path in shown_paths.HIDDEN_LINKS and not (use_of(number, arguments)[0] or _is_shims(arguments)):
                return Detour(where[1], path, path + b"/.")
            if (
                self._owner
                and only_looks(number, arguments)
                and (copy := self._owner.account_file(path, self._run_dir))
            ):
                return Detour(where[1], path, copy)
        return None

    def _map_page(self, thread: int, registers: _Registers, before: _Registers, room_bytes: int = _PATHS_BYTES) -> None:
        """Has the thread map pages for paths, and then repeat its call.

        A Go program's stack has no room for a path.
        """

        def repeat_call(after: _Registers) -> None:
            page = after.rax
            _repeat_call(after, before)
            if page > 0:
                self._pages[thread], self._room_bytes[thread] = page, room_bytes
            else:
                after.rax, after.rip = page, before.rip

        flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
        _set_arguments(registers, (0, room_bytes, mmap.PROT_READ | mmap.PROT_WRITE, flags, -1, 0))
        registers.number, self._after_call[thread] = _MMAP, repeat_call

    def _ask(self, thread: int, question: Coroutine[None, None, _Answer]) -> _Answer | None:
        """Asks the event loop.

        The wait ends if the process is killed, since its parent cannot reap it before we have.
        """
        registers = _Registers()
        answer = asyncio.run_coroutine_threadsafe(question, self._loop)
        while not concurrent.futures.wait([answer], _LOOK_AGAIN_S).done:
            if _ptrace(_GET_REGISTERS, thread, 0, ctypes.addressof(registers)):
                answer.cancel()
                return None
        return answer.result()


def _repeat_call(after: _Registers, before: _Registers) -> None:
    ctypes.memmove(ctypes.addressof(after), ctypes.addressof(before), ctypes.sizeof(before))
    after.rax, after.rip = before.number, before.rip - _SYSCALL_BYTES


def _job_input_opened(thread: int, number: int, arguments: Sequence[int]) -> int | None:
    if number in OPENS:
        with contextlib.suppress(OSError):  # the call is about to fail by itself
            where = PATH_CALLS[number]
            return job_input.descriptor_named(thread, path_given(thread, where, arguments), arguments[where[1] + 1])
    return None


def _arguments_in(registers: _Registers) -> list[int]:
    return [getattr(registers, name) for name in _ARGUMENTS]


def _is_shims(arguments: Sequence[int]) -> bool:
    """A dynamically linked Go program has the shim too, which must see the node's paths."""
    return arguments[5] % 2**64 == MARK


def _bypasses_shim(thread: int, registers: _Registers) -> bool:
    """Whether the process sets its handlers through the shim, and its own code makes this call."""
    with contextlib.suppress(OSError):  # it has been killed
        return procfs.loads_shim(thread) and part_at(thread, registers.rip) is None and not _needs_no_library(thread)
    return False


def _needs_no_library(thread: int) -> bool:
    """As Go's PIE without cgo. Its loader brings the shim, which it never calls."""
    with contextlib.suppress(OSError, ValueError):
        linkage = read_linkage(f"/proc/{thread}/exe")
        return linkage.loader is not None and not linkage.needed
    return False


def _set_arguments(registers: _Registers, values: Sequence[int]) -> None:
    for name, value in zip(_ARGUMENTS, values, strict=True):
        setattr(registers, name, value)


def _has_stable_paths(thread: int) -> bool:
    return os.path.exists(f"/proc/{thread}/fd/800/.board")


def _loads_the_shim(thread: int) -> bool:
    with contextlib.suppress(OSError), open(f"/proc/{thread}/environ", "rb") as variables:
        return b"libtowline-files.so" in variables.read() and not reads_by_itself(program_of(thread))
    return False
