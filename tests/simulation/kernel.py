"""Simulated time, and hosts that crash and freeze."""

import asyncio
import contextlib
import heapq
import itertools
import random
from collections.abc import Callable, Coroutine, Iterator
from typing import TYPE_CHECKING, Any, cast

from tests.simulation.loop import Call, Loop

if TYPE_CHECKING:
    from tests.simulation.links import Socket
    from tests.simulation.rates import Rates

MAX_DRIFT = 0.004

Action = Callable[..., object]


class Kernel:
    def __init__(
        self,
        seed: int,
        surroundings: Callable[["Kernel"], contextlib.AbstractContextManager[None]],
        trace: Callable[[str], None] | None = None,
    ) -> None:
        """`surroundings` is in force whenever a host runs."""
        self.random = random.Random(seed)
        self.duty_draws = random.Random(seed)  # apart, so that the number of looks at a job moves no other draw
        self.now_s = 0.0  # true time, which no host can read
        self.steps = 0
        self.trace = trace
        self.cut_until_s: dict[tuple[str, str], float] = {}  # by the sites that traffic goes from and to
        self.timer_grain_s = 0.0  # overrides that of every host
        self.shared_disks: dict[tuple[str, str], Any] = {}  # those that nodes see, by site and directory
        self.sizes: dict[str, int] = {}  # in place of the leader's own, so that a few jobs are as a great many
        self.nodes_carry = False  # they offer to fetch every copy, however small
        self.is_wide = False  # see wide.py
        self.silence_s = 4.0  # a connection that carries nothing for this long is closed
        self.rates: Rates | None = None
        self.hosts: list[Host] = []
        self.host = self.nature = Host(self, "nature", "")  # the first is the one that runs now
        self.nature.start()
        self._surroundings, self._running = surroundings, False
        self._queue: list[tuple[float, int, Host, int, Call]] = []
        self._order = itertools.count()
        self._failure: BaseException | None = None

    def schedule(self, at_s: float, host: "Host", call: Call) -> None:
        heapq.heappush(self._queue, (at_s, next(self._order), host, host.life, call))

    def run_until(self, until_s: float) -> None:
        queue = self._queue
        with self.on(self.nature):
            while queue and queue[0][0] <= until_s:
                at_s, _, host, life, call = heapq.heappop(queue)
                if call.callback is None or host.life != life or not host.up:
                    continue
                self.now_s = at_s
                if host.frozen:
                    host.backlog.append(call)
                    continue
                self.steps += 1
                if host is not self.host:
                    self._switch(host)
                call.callback(*call.args)
                host.loop.drain()
                if self._failure:
                    raise self._failure
        self.now_s = until_s

    @contextlib.contextmanager
    def on(self, host: "Host") -> Iterator[None]:
        previous, was_running = self.host, self._running
        with contextlib.nullcontext() if was_running else self._surroundings(self):
            self._running = True
            self._switch(host)
            try:
                yield
            finally:
                self._switch(previous)
                self._running = was_running
                if not was_running:
                    asyncio._set_running_loop(None)

    def _switch(self, host: "Host") -> None:
        self.host = host
        asyncio._set_running_loop(cast(asyncio.AbstractEventLoop, host.loop))

    def fail(self, error: BaseException) -> None:
        """Ends the run after this step. Inside a task, an error that is only raised could be caught."""
        if self.host.up:
            self._failure = self._failure or error

    def watch(self, check: Action, *args: Any) -> None:
        try:
            check(*args)
        except Exception as error:
            self.fail(error)

    def close(self) -> None:
        with self.on(self.nature):
            for host in self.hosts[1:]:
                host.crash()
        self._queue.clear()

    def note(self, who: object, what: object) -> None:
        if self.trace:
            self.trace(f"{self.now_s:9.3f} {who}: {what}")

    def delay_s(self, near: bool = False) -> float:
        """Mostly a few milliseconds, now and then long enough to reorder whatever can be reordered."""
        draw = self.random.random()
        if near:
            return 0.0002 + draw * 0.003 if draw < 0.997 else (draw - 0.997) * 400
        return 0.001 + draw * 0.03 if draw < 0.99 else (draw - 0.99) * 150

    def chance(self, probability: float) -> bool:
        return self.random.random() < probability

    def cut_for_s(self, source: str, target: str) -> float:
        return max(0.0, self.cut_until_s.get((source, target), 0.0) - self.now_s)

    def joined(self, one: str, other: str) -> bool:
        return one == other or not (self.cut_for_s(one, other) or self.cut_for_s(other, one))


class Host:
    """One process and its clock. What was scheduled on it is lost when it crashes, and waits while it is frozen."""

    def __init__(self, kernel: Kernel, name: str, site: str, beside: "Host | None" = None) -> None:
        """`beside`: another process of the same machine."""
        self.kernel, self.name, self.site = kernel, name, site
        self.up = self.frozen = self.powered_off = False
        self.life = 0
        self.loop = Loop(self)
        self.backlog: list[Call] = []
        self.sockets: dict[Socket, None] = {}
        self.unplugged_until_s = self.disk_hung_until_s = 0.0
        self.wall_offset_s = 1.8e9
        self.timer_grain_s = 0.0  # timers fire late, on a grid this wide
        self.after_work: Callable[[], None] = lambda: None  # follows whatever it hands to a thread
        self._origin_s: float = beside._origin_s if beside else kernel.random.uniform(1, 1e6)
        self._rate: float = beside._rate if beside else 1 + kernel.random.uniform(-MAX_DRIFT, MAX_DRIFT)
        kernel.hosts.append(self)

    def __str__(self) -> str:
        return self.name

    @property
    def now_s(self) -> float:
        return self._origin_s + self.kernel.now_s * self._rate

    @property
    def awake(self) -> bool:
        return self.up and not self.frozen

    def true_instant_s(self, delay_s: float) -> float:
        """When a timer that is set now will fire."""
        at_s = self.kernel.now_s + max(0.0, delay_s) / self._rate
        grain_s = self.kernel.timer_grain_s or self.timer_grain_s
        return at_s + -(at_s + self._origin_s) % grain_s if grain_s else at_s

    def apart_for_s(self, other: "Host") -> float:
        """For how long nothing that this host sends gets to the other."""
        cut_s = self.kernel.cut_until_s.get((self.site, other.site), 0.0)
        return max(0.0, max(cut_s, self.unplugged_until_s, other.unplugged_until_s) - self.kernel.now_s)

    def reaches(self, other: "Host") -> bool:
        return not (self.apart_for_s(other) or other.apart_for_s(self))

    def after(self, delay_s: float, action: Action, *args: Any) -> None:
        self.kernel.schedule(self.kernel.now_s + delay_s, self, Call(action, args))

    def soon(self, action: Action, *args: Any) -> None:
        self.after(self.kernel.delay_s(), action, *args)

    def start(self, main: Callable[[], Coroutine[Any, Any, object]] | None = None) -> None:
        self.up, self.powered_off, self.life, self.loop = True, False, self.life + 1, Loop(self)
        if main:
            self.spawn(main)

    def spawn(self, work: Callable[[], Coroutine[Any, Any, object]]) -> None:
        """If it raises, the run fails."""
        self.after(0.0, lambda: self.loop.create_task(work()).add_done_callback(self._ended))

    def _ended(self, task: asyncio.Future[Any]) -> None:
        if not task.cancelled() and (error := task.exception()):
            self.kernel.fail(error)

    def crash(self, *, silently: bool = False) -> None:
        """`silently`: as in a power loss, so that peers learn of it only from the silence."""
        if self.up:
            self.up, self.frozen, self.powered_off = False, False, silently
            self.backlog.clear()
            for sock in list(self.sockets):
                sock.abandon(self.kernel.silence_s if silently else 0.0)
            with self.kernel.on(self):
                self.loop.wind_up()

    def freeze(self, for_s: float) -> None:
        if self.awake:
            self.frozen = True
            self.kernel.nature.after(for_s, self._thaw, self.life)
            for sock in self.sockets if for_s > self.kernel.silence_s else ():
                sock.peer.host.after(self.kernel.silence_s, sock.peer.close)

    def _thaw(self, life: int) -> None:
        if self.life == life and self.frozen:
            self.thaw(at_once=self.kernel.chance(0.5))

    def thaw(self, *, at_once: bool) -> None:
        """`at_once`: all that has come due runs before any task wakes, as in one turn of a real loop."""
        self.frozen, backlog, self.backlog = False, self.backlog, []
        with self.kernel.on(self):
            for call in backlog:
                self.loop.ready.append(call)
                if not at_once:
                    self.loop.drain()
            self.loop.drain()
