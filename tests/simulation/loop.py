"""An asyncio event loop for one life of a simulated host. It has no selector, no threads and no clock of its own."""

import asyncio
import contextlib
import itertools
from collections import deque
from collections.abc import Callable, Coroutine
from typing import TYPE_CHECKING, Any, cast

if TYPE_CHECKING:
    from tests.simulation.kernel import Host
    from tests.simulation.links import Socket

_LATE_S = 1e-7  # so that rounding never lets a timer see a time before its own
_MAX_WIND_UP_ROUNDS = 100


class Future(asyncio.Future[Any]):
    """Hashed by its number and not by its address, so that a set of them has the same order in every run."""

    __slots__ = ("number",)
    number: int

    def __hash__(self) -> int:
        return self.number


class Task(asyncio.Task[Any]):
    """Likewise."""

    def __init__(self, work: Coroutine[Any, Any, Any], loop: "Loop", number: int) -> None:
        self._number = number
        super().__init__(work, loop=cast(asyncio.AbstractEventLoop, loop), name="task")

    def __hash__(self) -> int:
        return self._number


class Call:
    __slots__ = ("args", "callback")

    def __init__(self, callback: Callable[..., object], args: tuple[Any, ...]) -> None:
        self.callback: Callable[..., object] | None = callback
        self.args = args

    def cancel(self) -> None:
        self.callback, self.args = None, ()

    def cancelled(self) -> bool:
        return self.callback is None


class Loop:
    """As much of `AbstractEventLoop` as the daemons use. Whatever else they call fails, and so gets noticed."""

    def __init__(self, host: "Host") -> None:
        self.host, self._kernel = host, host.kernel
        self.ready: deque[Call] = deque()
        self._tasks: list[Task] = []
        self._prune_at = 0
        self._numbers = itertools.count(1)
        self._closed = False

    def time(self) -> float:
        return self.host.now_s

    def get_debug(self) -> bool:
        return False

    def is_closed(self) -> bool:
        return self._closed

    def call_exception_handler(self, context: object) -> None:
        """Called by the garbage collector, at no set time, so it must have no effect."""

    def create_future(self) -> asyncio.Future[Any]:
        future = Future(loop=cast(asyncio.AbstractEventLoop, self))
        future.number = next(self._numbers)
        return future

    def create_task(self, work: Coroutine[Any, Any, Any], **_: object) -> Task:
        task = Task(work, self, next(self._numbers))
        self._tasks.append(task)
        if len(self._tasks) >= self._prune_at:
            self._tasks = [task for task in self._tasks if not task.done()]
            self._prune_at = 2 * len(self._tasks) + 32
        return task

    def call_soon(self, callback: Callable[..., object], *args: Any, context: object = None) -> Call:
        self.ready.append(call := Call(callback, args))
        return call

    call_soon_threadsafe = call_soon

    def call_later(self, delay_s: float, callback: Callable[..., object], *args: Any, context: object = None) -> Call:
        call = Call(callback, args)
        if not self._closed:
            self._kernel.schedule(self.host.true_instant_s(delay_s) + _LATE_S, self.host, call)
        return call

    def call_at(self, when_s: float, callback: Callable[..., object], *args: Any, context: object = None) -> Call:
        return self.call_later(when_s - self.host.now_s, callback, *args)

    def run_in_executor(self, _: object, work: Callable[..., object], *args: Any) -> asyncio.Future[Any]:
        """The work takes effect at the start or the end of its time, and is lost if the host crashes before that."""
        future = self.create_future()

        def perform() -> tuple[Callable[[Any], None], object]:
            try:
                return future.set_result, work(*args)
            except Exception as error:
                return future.set_exception, error
            finally:
                self.host.after_work()

        def finish(outcome: tuple[Callable[[Any], None], object] | None) -> None:
            settle, value = outcome or perform()
            if not future.done():
                settle(value)

        if not self._closed:
            delay_s = self._kernel.delay_s(near=True) + max(0.0, self.host.disk_hung_until_s - self._kernel.now_s)
            self.host.after(delay_s, finish, perform() if self._kernel.chance(0.5) else None)
        return future

    async def connect_accepted_socket(self, make_protocol: Callable[[], Any], sock: "Socket") -> None:
        sock.attach(make_protocol())

    async def sock_sendall(self, sock: "Socket", data: bytes) -> None:
        sock.write(data)

    async def sock_recv(self, sock: "Socket", most_bytes: int) -> bytes:
        data: bytes = await sock.receive() or b""
        assert len(data) <= most_bytes
        return data

    def drain(self) -> None:
        ready = self.ready
        while ready:
            call = ready.popleft()
            if call.callback:
                call.callback(*call.args)

    def wind_up(self) -> None:
        """After a crash, with the host cut off. Left to the garbage collector, `finally` blocks would run at random."""
        self._closed = True
        for _ in range(_MAX_WIND_UP_ROUNDS):
            self._tasks = [task for task in self._tasks if not task.done()]
            if not self._tasks:
                return
            for task in self._tasks:
                task.cancel()
            while self.ready:
                with contextlib.suppress(Exception):
                    self.drain()
