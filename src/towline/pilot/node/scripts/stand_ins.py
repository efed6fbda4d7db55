"""The proxy's end of the program that stands in for `srun` and `mpiexec` (native/launcher/launcher.c).

The stand-in connects, asks one question and gets one instruction at once, all with no cut in between. So a cut finds
each request, and each byte of input and output, either in the stand-in's memory or with the lead. The stand-in then
carries the instruction out, and asks again when the proxy hangs up, or when it has input or a signal to pass on.
"""

import asyncio
import contextlib
import enum
import os
import socket
import struct
from collections.abc import Awaitable, Callable
from typing import NamedTuple, Protocol

from towline.host.layouts import image as native
from towline.host.layouts import packer
from towline.host.tasks import Tasks, cancel_all
from towline.pilot.contracts import NodeContext
from towline.pilot.image import limits
from towline.pilot.node.scripts.withheld_stdin import is_withheld
from towline.pilot.process import procfs
from towline.protocol.base import Record
from towline.protocol.steps import Inherited

DATA_BYTES, OPEN_FILE = native.DATA_BYTES, native.OPEN_FILE
# The step is 0 at first. `signals` is a mask, and `bytes` counts those that follow, or is -1 for no news.
_QUESTION = packer(native.Question, "step signals bytes", whole=False)
_ANSWER = packer(native.Answer, "step wants_input action number bytes", whole=False)


class Action(enum.IntEnum):
    WAIT = native.WAIT
    WRITE = native.WRITE  # the data to the descriptor `number`, or to OPEN_FILE
    # The file that the data names, with the flags `number`, in place of the last. If it cannot, it exits with 1.
    # A name that it has opened for writing before gives the same file again.
    OPEN = native.OPEN
    EXIT = native.EXIT  # with the status `number`
    READ = native.READ  # the open file's next bytes, which come with the next question in place of input


class Instruction(NamedTuple):
    action: Action
    number: int = 0
    data: bytes = b""


class CannotLaunch(Exception):
    """The job fails with this text."""


class Launcher(Record):
    """A stand-in's process."""

    owner: int  # the id of the serial step's process that it descends from
    pid: int  # as the job knows it


class Call(Record):
    """A stand-in's first question."""

    launcher: Launcher
    argv: list[bytes]
    env: dict[bytes, bytes]
    directory: bytes
    inherited: Inherited


class Launchers(Protocol):
    @property
    def waiting(self) -> int:
        """How many steps wait for slots."""

    def launch(self, call: Call) -> int:
        """Returns the number of the new step. Raises CannotLaunch."""

    def exchange(self, step: int, signals: list[int], data: bytes | None) -> tuple[Instruction, bool]:
        """`data` is input, and empty at its end. Returns what to do next, and whether more input is wanted."""

    async def await_news(self, step: int, wants_input: bool) -> None: ...


def _describe(context: NodeContext, pid: int, launcher: Launcher, directory: bytes) -> Call:
    argv, variables = (procfs.read(pid, name).split(b"\0")[:-1] for name in ("cmdline", "environ"))
    stdin, stdout, stderr = (_status_of(pid, fd) for fd in range(3))
    has_withheld_input = is_withheld(context, stdin)
    inherited = Inherited(
        umask=int(procfs.table(pid, "status")[b"Umask"], 8),
        soft_limits=limits.read_limits(pid)[0],
        has_input=bool(stdin and stdin.st_rdev != os.stat(os.devnull).st_rdev and not has_withheld_input),
        has_withheld_input=has_withheld_input,
        joins_outputs=bool(stdout and stderr and os.path.samestat(stdout, stderr)),
    )
    env = {name: value for name, equals, value in (each.partition(b"=") for each in variables) if name and equals}
    return Call(launcher=launcher, argv=argv, env=env, directory=directory, inherited=inherited)


def _status_of(pid: int, fd: int) -> os.stat_result | None:
    with contextlib.suppress(FileNotFoundError):
        return os.stat(f"/proc/{pid}/fd/{fd}")
    return None


class StandIns:
    """`identify` takes a host's pid, and raises CannotLaunch unless `launchers` then gives the lead."""

    def __init__(
        self,
        context: NodeContext,
        identify: Callable[[int], Awaitable[Launcher]],
        launchers: Callable[[], Launchers | None],
    ) -> None:
        self._context, self._identify, self._launchers = context, identify, launchers
        self._tasks = Tasks(lambda error: context.break_off(f"a launcher could not be served: {error!r}"))
        self._loop = asyncio.get_running_loop()
        listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
        with (context.run_dir / "steps.sock").address() as path:
            listener.bind(path)
        listener.listen(socket.SOMAXCONN)
        self._tasks.start(self._accept(listener)).add_done_callback(lambda _: listener.close())

    async def close(self) -> None:
        await self._tasks.close()

    async def _accept(self, listener: socket.socket) -> None:
        while True:
            caller, _ = await self._loop.sock_accept(listener)
            self._tasks.start(self._serve(caller))

    async def _serve(self, caller: socket.socket) -> None:
        with caller, contextlib.suppress(ConnectionError, FileNotFoundError, ProcessLookupError):  # it has been killed
            question = await self._loop.sock_recv(caller, _QUESTION.size + DATA_BYTES)
            try:
                if len(question) >= _QUESTION.size:
                    await self._answer(caller, question)
            except CannotLaunch as error:
                self._context.fail(str(error))
                await self._loop.sock_recv(caller, 1)  # with no answer it cannot go on, and no cut can hold it

    async def _answer(self, caller: socket.socket, question: bytes) -> None:
        step, mask, size_bytes = _QUESTION.unpack_from(question)
        data, call = question[_QUESTION.size :] if size_bytes >= 0 else None, None
        if not step:
            pid = struct.unpack("3i", caller.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
            call, data = _describe(self._context, pid, await self._identify(pid), data or b""), None
        launchers = self._launchers()
        assert launchers
        step = launchers.launch(call) if call else step
        signals = [number for number in range(1, 31) if mask >> number & 1]
        (action, number, data), wants_input = launchers.exchange(step, signals, data)
        caller.send(_ANSWER.pack(step, wants_input, action, number, len(data)) + data + b"\0")
        if action is Action.WAIT:
            news = asyncio.ensure_future(launchers.await_news(step, wants_input))
            hang_up = asyncio.ensure_future(self._loop.sock_recv(caller, 1))
            try:
                await asyncio.wait([news, hang_up], return_when=asyncio.FIRST_COMPLETED)
            finally:
                await cancel_all([news, hang_up])
