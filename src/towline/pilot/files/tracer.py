"""Shows static and Go programs the submitter's paths, by stopping them at each system call as a debugger does.

A thread follows one such program and its children, until each starts a program that loads the shim. A path that would
lead to the wrong file is replaced for the length of the call, by one in a page that the process is made to map.
"""

import asyncio
import concurrent.futures
import contextlib
import ctypes
import errno
import mmap
import os
import signal
import threading
from collections.abc import Callable, Sequence

from towline.pilot.files.filters import MARK, PATH_CALLS, only_looks
from towline.pilot.files.raw_paths import EXECVE, Detour, RawPaths
from towline.pilot.files.unobserved import reads_by_itself

_GET_REGISTERS, _SET_REGISTERS, _DETACH, _TO_NEXT_CALL, _SEIZE, _INTERRUPT, _LISTEN = (
    12,
    13,
    17,
    24,
    0x4206,
    0x4207,
    0x4208,
)
_OPTIONS = 0x1F  # tell stops at calls from signals; follow fork, vfork and clone; stop after exec
_AT_CALL, _AFTER_EXEC, _GROUP_STOP = signal.SIGTRAP | 0x80, 4, 128
_OWN_TRACEES = 0x40000000 | 0x20000000  # __WALL and __WNOTHREAD
_MMAP, _GETPID, _SYSCALL_BYTES = 9, 39, 2
_NOT_YET_MADE = -errno.ENOSYS  # the result register, at the stop before a call
_ARGUMENTS = ("rdi", "rsi", "rdx", "r10", "r8", "r9")
_LOOK_AGAIN_S = 0.1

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
    def __init__(self, paths: RawPaths, on_error: Callable[[BaseException], None]) -> None:
        self._paths, self._on_error = paths, on_error

    async def follow(self, thread: int) -> None:
        """Traces a thread that is about to execute a static or Go program.

        If the node forbids that, only the guard acts.
        """
        loop, attached = asyncio.get_running_loop(), concurrent.futures.Future[None]()
        family = _Family(self._paths, loop, self._on_error)
        threading.Thread(target=family.follow, args=(thread, attached), name="tracer", daemon=True).start()
        await asyncio.shield(asyncio.wrap_future(attached))


class _Family:
    """Only the thread that has attached may make further requests."""

    def __init__(
        self, paths: RawPaths, loop: asyncio.AbstractEventLoop, on_error: Callable[[BaseException], None]
    ) -> None:
        self._paths, self._loop, self._on_error = paths, loop, on_error
        self._has_started = False
        self._pages: dict[int, int] = {}  # by thread
        self._after_call: dict[int, Callable[[_Registers], None]] = {}  # puts back what was changed for it

    def follow(self, thread: int, attached: concurrent.futures.Future[None]) -> None:
        if _ptrace(_SEIZE, thread, 0, _OPTIONS) == 0:
            _ptrace(_INTERRUPT, thread, 0, 0)
        attached.set_result(None)
        with contextlib.suppress(ChildProcessError):
            while True:
                thread, status = os.waitpid(-1, _OWN_TRACEES)
                if os.WIFSTOPPED(status):
                    request, number = self._on_stop(thread, os.WSTOPSIG(status), status >> 16)
                    _ptrace(request, thread, 0, number)
                else:
                    self._forget(thread)

    def _forget(self, thread: int) -> None:
        self._pages.pop(thread, None)
        self._after_call.pop(thread, None)

    def _on_stop(self, thread: int, number: int, event: int) -> tuple[int, int]:
        """Returns how the thread goes on, and the signal that it gets."""
        if event == _AFTER_EXEC:
            self._forget(thread)
            is_first, self._has_started = not self._has_started, True
            return _TO_NEXT_CALL if is_first or not _loads_the_shim(thread) else _DETACH, 0
        if event == _GROUP_STOP and number != signal.SIGTRAP:
            return _LISTEN, 0
        if event or number != _AT_CALL:
            return _TO_NEXT_CALL, 0 if event else number
        registers = _Registers()
        _ptrace(_GET_REGISTERS, thread, 0, ctypes.addressof(registers))
        if not self._has_started:
            has_failed = registers.number == EXECVE and registers.rax != _NOT_YET_MADE
            return _DETACH if has_failed else _TO_NEXT_CALL, 0
        if put_back := self._after_call.pop(thread, None):
            put_back(registers)
        elif registers.rax == _NOT_YET_MADE and registers.number in PATH_CALLS:
            self._before_call(thread, registers)
        _ptrace(_SET_REGISTERS, thread, 0, ctypes.addressof(registers))
        return _TO_NEXT_CALL, 0

    def _before_call(self, thread: int, registers: _Registers) -> None:
        before, arguments = _Registers.from_buffer_copy(registers), [getattr(registers, name) for name in _ARGUMENTS]
        try:
            if detour := self._ask(thread, registers.rip, registers.number, arguments):
                if thread not in self._pages:
                    return self._map_page(thread, registers, before)
                with open(f"/proc/{thread}/mem", "wb", buffering=0) as memory:
                    os.pwrite(memory.fileno(), detour.wanted[: mmap.PAGESIZE - 1] + b"\0", self._pages[thread])
                setattr(registers, _ARGUMENTS[detour.argument], self._pages[thread])
        except Exception as error:
            if not isinstance(error, OSError):
                self._loop.call_soon_threadsafe(self._on_error, error)
            result = -(getattr(error, "errno", None) or errno.EIO)
            registers.number = _GETPID
            self._after_call[thread] = lambda after: setattr(after, "rax", result)
            return
        if only_looks(registers.number, arguments) and self._paths.is_unwatched:  # or the filter may kill it
            registers.r9 = MARK
        self._after_call[thread] = lambda after: _set_arguments(after, arguments)

    def _map_page(self, thread: int, registers: _Registers, before: _Registers) -> None:
        """Has the thread map a page for paths, and then repeat its call.

        A Go program's stack has no room for a path.
        """

        def repeat_call(after: _Registers) -> None:
            page = after.rax
            ctypes.memmove(ctypes.addressof(after), ctypes.addressof(before), ctypes.sizeof(before))
            after.rax = page
            if page > 0:
                self._pages[thread] = page
                after.rax, after.rip = before.number, before.rip - _SYSCALL_BYTES

        flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
        _set_arguments(registers, (0, mmap.PAGESIZE, mmap.PROT_READ | mmap.PROT_WRITE, flags, -1, 0))
        registers.number, self._after_call[thread] = _MMAP, repeat_call

    def _ask(self, thread: int, address: int, number: int, arguments: Sequence[int]) -> Detour | None:
        """Asks the event loop.

        The wait ends if the process is killed, since its parent cannot reap it before we have.
        """
        question, registers = self._paths.detour(thread, address, number, arguments), _Registers()
        answer = asyncio.run_coroutine_threadsafe(question, self._loop)
        while not concurrent.futures.wait([answer], _LOOK_AGAIN_S).done:
            if _ptrace(_GET_REGISTERS, thread, 0, ctypes.addressof(registers)):
                answer.cancel()
                return None
        return answer.result()


def _set_arguments(registers: _Registers, values: Sequence[int]) -> None:
    for name, value in zip(_ARGUMENTS, values, strict=True):
        setattr(registers, name, value)


def _loads_the_shim(thread: int) -> bool:
    with contextlib.suppress(OSError), open(f"/proc/{thread}/environ", "rb") as variables:
        return b"libtowline-files.so" in variables.read() and not reads_by_itself(b"/proc/%d/exe" % thread)
    return False
