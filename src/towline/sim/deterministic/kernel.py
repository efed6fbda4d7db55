"""Simulated time, hosts that crash and freeze, and connections that behave like TCP."""

import heapq
import itertools
import random
from collections.abc import Callable
from typing import Any

MAX_DRIFT = 0.004
SILENCE_S = 4.0  # a connection that carries nothing for this long is closed

Action = Callable[..., object]


class Kernel:
    def __init__(self, seed: int, trace: Callable[[str], None] | None = None) -> None:
        self.random = random.Random(seed)
        self.now_s = 0.0  # true time, which no host can read
        self.steps = 0
        self.trace = trace
        self.cut_until_s: dict[tuple[str, str], float] = {}  # by the sites that traffic goes from and to
        self.nature = Host(self, "nature", "")
        self.nature.start()
        self._queue: list[tuple[float, int, Host, int, Action, tuple[Any, ...]]] = []
        self._order = itertools.count()

    def schedule(self, at_s: float, host: "Host", action: Action, args: tuple[Any, ...]) -> None:
        heapq.heappush(self._queue, (at_s, next(self._order), host, host.life, action, args))

    def run_until(self, until_s: float) -> None:
        queue = self._queue
        while queue and queue[0][0] <= until_s:
            self.now_s, _, host, life, action, args = heapq.heappop(queue)
            if host.life != life or not host.up:
                continue
            if host.frozen:
                host.backlog.append((action, args))
            else:
                self.steps += 1
                action(*args)
        self.now_s = until_s

    def note(self, who: object, what: object) -> None:
        if self.trace:
            self.trace(f"{self.now_s:9.3f} {who}: {what}")

    def delay_s(self) -> float:
        """Mostly a few milliseconds, now and then long enough to reorder whatever can be reordered."""
        draw = self.random.random()
        return 0.001 + draw * 0.03 if draw < 0.98 else (draw - 0.98) * 75

    def chance(self, probability: float) -> bool:
        return self.random.random() < probability

    def cut_for_s(self, source: str, target: str) -> float:
        return max(0.0, self.cut_until_s.get((source, target), 0.0) - self.now_s)

    def joined(self, one: str, other: str) -> bool:
        return one == other or not (self.cut_for_s(one, other) or self.cut_for_s(other, one))


class Host:
    """One process and its clock. What was scheduled on it is lost when it crashes, and waits while it is frozen."""

    def __init__(self, kernel: Kernel, name: str, site: str) -> None:
        self.kernel, self.name, self.site = kernel, name, site
        self.up = self.frozen = False
        self.life = 0
        self.backlog: list[tuple[Action, tuple[Any, ...]]] = []
        self.ends: dict[End, None] = {}
        self._origin_s = kernel.random.uniform(1, 1e6)
        self._rate = 1 + kernel.random.uniform(-MAX_DRIFT, MAX_DRIFT)

    def __str__(self) -> str:
        return self.name

    @property
    def now_s(self) -> float:
        return self._origin_s + self.kernel.now_s * self._rate

    def after(self, delay_s: float, action: Action, *args: Any) -> None:
        self.kernel.schedule(self.kernel.now_s + delay_s, self, action, args)

    def soon(self, action: Action, *args: Any) -> None:
        self.after(self.kernel.delay_s(), action, *args)

    def start(self) -> None:
        self.up, self.life = True, self.life + 1

    def crash(self, *, silently: bool = False) -> None:
        """`silently`: as in a power loss, so that peers learn of it only from the silence."""
        self.up = self.frozen = False
        self.backlog.clear()
        for end in list(self.ends):
            end.abandon(SILENCE_S if silently else 0.0)

    def freeze(self, for_s: float) -> None:
        if self.up and not self.frozen:
            self.frozen = True
            self.kernel.nature.after(for_s, self._thaw, self.life)
            for end in self.ends if for_s > SILENCE_S else ():
                end.peer.host.after(SILENCE_S, end.peer.close)

    def _thaw(self, life: int) -> None:
        if self.life == life and self.frozen:
            self.frozen = False
            while self.backlog and self.up:
                action, args = self.backlog.pop(0)
                action(*args)


class End:
    """One end of a connection. What is sent arrives in order, or it and all that follows never does."""

    peer: "End"

    def __init__(self, host: Host, on_close: Callable[["End"], None]) -> None:
        self.host, self._on_close = host, on_close
        self.open = self._flowing = True
        self._last_arrival_s = 0.0
        host.ends[self] = None

    def send(self, action: Action, *args: Any) -> None:
        """Runs `action(the other end, *args)` there."""
        if not (self.open and self._flowing):
            return
        kernel = self.host.kernel
        cut_s = kernel.cut_for_s(self.host.site, self.peer.host.site)
        if cut_s > SILENCE_S:
            self._flowing = False
            for end in (self, self.peer):
                end.host.after(SILENCE_S * kernel.random.uniform(1.0, 1.5), end.close)
        else:
            self._last_arrival_s = max(self._last_arrival_s, kernel.now_s + cut_s + kernel.delay_s())
            kernel.schedule(self._last_arrival_s, self.peer.host, self.peer._receive, (action, args))

    def close(self) -> None:
        if self.open:
            self.abandon(0.0)
            self._on_close(self)

    def abandon(self, noticed_in_s: float) -> None:
        kernel = self.host.kernel
        self.open = False
        del self.host.ends[self]
        noticed_in_s = max(noticed_in_s, min(SILENCE_S, kernel.cut_for_s(self.host.site, self.peer.host.site)))
        at_s = max(self._last_arrival_s, kernel.now_s + noticed_in_s + kernel.delay_s())
        kernel.schedule(at_s, self.peer.host, self.peer.close, ())

    def _receive(self, action: Action, args: tuple[Any, ...]) -> None:
        if self.open:
            action(self, *args)


def connect(caller: Host, on_close: Callable[[End], None], callee: Host, on_far_close: Callable[[End], None]) -> End:
    near, far = End(caller, on_close), End(callee, on_far_close)
    near.peer, far.peer = far, near
    return near
