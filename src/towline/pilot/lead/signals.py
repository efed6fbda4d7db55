"""Passes the user's signals on to the ranks, each once, and after a restart no sooner than they first got it."""

import asyncio
from collections.abc import Callable

from towline.host.tasks import Wakeup
from towline.pilot.lead.cutter import Cutter
from towline.pilot.node.incarnation import NodeIncarnation
from towline.protocol.orders import NO_SIGNAL, Report, Signal, Signalled
from towline.protocol.snapshot import Phase

# The work before a signal may take a little longer this time: so many seconds, and this share of it.
_LATER_S, _LATER_SHARE = 0.25, 0.05
_LONGEST_GAP_S = 30.0  # that is kept between signals which have had to wait
_FRESH_GAP_S = 1.0  # and before one that was sent after the last was delivered, perhaps with a pause between
_LEAST_NAP_S = 0.02


class Signals:
    def __init__(self, own: NodeIncarnation, cutter: Cutter, changes: Wakeup, report: Callable[[Report], None]) -> None:
        self._own, self._cutter, self._changes, self._report = own, cutter, changes, report
        launch = own.context.launch
        self._order = launch.signals or Signal(incarnation=launch.incarnation, numbers=[])
        self._phase: Phase | None = None
        self._times_s: dict[int, float] = {}
        self._known: dict[int, int] = {}  # how many signals had been sent when each was delivered
        self._missed: list[int] = []

    def order(self, order: Signal) -> None:
        self._order = max(order, self._order, key=lambda each: len(each.numbers))
        self._tell()

    def began(self, phase: Phase) -> None:
        self._phase = phase
        self._tell()
        self._changes.notify()

    def _tell(self) -> None:
        if self._phase:
            report = Signalled(incarnation=self._own.context.launch.incarnation, count=self._own.signals)
            report.phase, report.times_s, report.missed = self._phase, dict(self._times_s), list(self._missed)
            self._report(report)

    async def pass_on(self) -> None:
        own = self._own
        while True:
            await self._changes.until(lambda: len(self._order.numbers) > own.signals)
            index = own.signals
            number, first_s = self._order.numbers[index], sum(self._order.times_s[index : index + 1])
            if first_s and number != NO_SIGNAL:
                await self._changes.until(lambda: self._phase != "before")
                await self._until(first_s + _LATER_S + _LATER_SHARE * max(0.0, first_s - own.ran_s))
            elif number != NO_SIGNAL:
                await self._until(self._soonest_s(index))
            if self._phase != "ranks":
                self._missed.append(index)
            await self._cutter.signal_next(number if self._phase == "ranks" else NO_SIGNAL)
            self._times_s[index], self._known[index] = self._cutter.clock.ran_s, len(self._order.numbers)
            self._tell()

    def _soonest_s(self, index: int) -> float:
        """A program takes two signals of one kind for one, unless they come as far apart as they were sent."""
        order = self._order
        last = next((each for each in reversed(range(index)) if order.numbers[each] == order.numbers[index]), None)
        if last is None or index >= len(order.sent_at) or not order.sent_at[last]:
            return 0.0
        last_s = self._times_s.get(last, sum(order.times_s[last : last + 1]))
        longest_s = _LONGEST_GAP_S if index < self._known.get(last, 0) else _FRESH_GAP_S
        return last_s + min(order.sent_at[index] - order.sent_at[last], longest_s)

    async def _until(self, ran_s: float) -> None:
        while self._phase == "ranks" and (left_s := ran_s - self._cutter.clock.ran_s) > 0:
            await asyncio.sleep(max(left_s, _LEAST_NAP_S))
