"""A simulated clock."""

import heapq
import itertools
from collections.abc import Callable
from functools import partial
from typing import ParamSpec

P = ParamSpec("P")


class Timer:
    __slots__ = ("action",)

    def __init__(self, action: Callable[[], object] | None = None) -> None:
        self.action = action

    def cancel(self) -> None:
        self.action = None


class Clock:
    def __init__(self) -> None:
        self.now_s = 0.0
        self._timers: list[tuple[float, int, Timer]] = []
        self._order = itertools.count()

    def at(self, when_s: float, action: Callable[P, object], *args: P.args, **kwargs: P.kwargs) -> Timer:
        timer = Timer(partial(action, *args, **kwargs))
        heapq.heappush(self._timers, (max(when_s, self.now_s), next(self._order), timer))
        return timer

    def after(self, delay_s: float, action: Callable[P, object], *args: P.args, **kwargs: P.kwargs) -> Timer:
        return self.at(self.now_s + delay_s, action, *args, **kwargs)

    def run(self, until_s: float, is_done: Callable[[], bool]) -> None:
        while not is_done():
            if not self._timers or self._timers[0][0] > until_s:
                self.now_s = until_s
                return
            when_s, _, timer = heapq.heappop(self._timers)
            if timer.action:
                self.now_s = when_s
                timer.action()
