"""When the lead cuts: on the coordinator's order, as a last resort, or to find out whether it can."""

import asyncio
import contextlib
import math
from collections.abc import Callable
from typing import NoReturn

from msgspec.structs import replace

from towline.host.clock import now_s
from towline.host.tasks import Wakeup, cancel_all, first_of
from towline.pilot.contracts import CannotCut
from towline.pilot.lead.cutter import Capture, Cutter
from towline.pilot.lead.user_events import UserEvents
from towline.protocol.base import Incarnation
from towline.protocol.orders import BetweenSteps, CutFailed, CutStored, Report, StartStep, TakeCut, Unpark
from towline.protocol.transfers import Priority, Urgency

TRIALS_AFTER_S = (10.0, 45.0, 90.0, 240.0)
TRIAL_AGAIN_S = 60.0
_BETWEEN_STEPS_PATIENCE_S = 2.0  # all slots stand idle meanwhile
_SHORTEST_LEG_S, _ANSWERS_PER_LEG = 1.0, 50  # shorter steps are taken together, so that asking costs them little


class Checkpoints:
    """An order may have to wait for a moment between steps, when no slot is in use and a cut is small.

    With `--checkpoint files` every order does, and a cut that cannot be had, say for a background process that no image
    can hold, never fails the job. If the job is then lost, it runs again from an earlier step.
    """

    def __init__(
        self,
        incarnation: Incarnation,
        cutter: Cutter,
        events: UserEvents,
        patience_s: float,
        changes: Wakeup,
        report: Callable[[Report], None],
        *,
        only_between_steps: bool,
        is_idle: Callable[[], bool],
    ) -> None:
        """`is_idle`: a batch script runs, and none of its steps."""
        self._cutter, self._events, self._patience_s = cutter, events, patience_s
        self._only_between_steps, self._is_idle = only_between_steps, is_idle
        self._waits_until_s = 0.0  # for how long the newest order waits for a moment between steps
        self._held_starts = 0
        self._may_wait_for_room = True  # False from a failed try until the next cut
        self._is_asking = False
        self._leg_began_s, self._answer_s = math.inf, 0.0
        self._is_cutting_between_steps = False
        self._changes, self._report = changes, report
        self._ordered: TakeCut | None = None
        self._ordered_s = 0.0
        self._incarnation = incarnation
        self._answered = self._unasked = -1
        self._answer: Report | None = None
        self._unparked = -1
        self._is_writing = self._awaits_unpark = False
        self._trials_s: list[float] = []
        self.keeps_parked = False  # no process may start meanwhile, since a user's event may be tied to the cut

    def order(self, order: TakeCut | Unpark | StartStep) -> None:
        if isinstance(order, StartStep):
            self._is_asking = False
            return self._changes.notify()
        self._events.note(order.events)
        if isinstance(order, Unpark):
            self._unparked = max(self._unparked, order.cut)
        elif order.cut == self._answered and self._answer:
            self._report(self._answer)
        elif self._ordered is None or order.cut > self._ordered.cut:
            self._ordered, self._ordered_s, self._cutter.deliveries.terms = order, now_s(), order.delivery
            self._waits_until_s = (
                math.inf if self._only_between_steps or self._is_asking else now_s() + order.boundary_within_s
            )
            if order.whole:
                self._cutter.start_afresh()
        self._changes.notify()

    @property
    def is_saving(self) -> bool:
        """Whether a cut that leaves the ranks parked is due, under way or stored."""
        return self._awaits_unpark or bool((order := self._waiting()) and order.stay_parked)

    def cut_unasked(self, site: str | None = None, priority: Priority = Priority()) -> None:
        """It drops no delivered file, since only the coordinator knows which may go."""
        self._unasked = max(self._ordered.cut if self._ordered else 0, self._unparked) + 1
        order = TakeCut(incarnation=self._incarnation, cut=self._unasked, stay_parked=True, urgency=Urgency.RESCUE)
        order.copy_to, order.priority = [site] if site else [], priority
        if terms := self._cutter.deliveries.terms:
            order.delivery = replace(terms, delivered=None)
        self.order(order)

    def _waiting(self) -> TakeCut | None:
        return self._ordered if self._ordered and self._ordered.cut > self._answered else None

    def _reply(self, answer: CutStored | CutFailed) -> None:
        answer.unasked = answer.cut == self._unasked
        self._answered, self._answer, self._may_wait_for_room = answer.cut, answer, True
        self._report(answer)

    def plan_trials(self) -> None:
        """For processes that have just started. One trial is not enough: their set-up may take a while."""
        self._trials_s = [] if self._only_between_steps else [now_s() + delay_s for delay_s in TRIALS_AFTER_S]
        self._changes.notify()

    def _awaits_boundary(self) -> bool:
        return self._waiting() is not None and now_s() < self._waits_until_s

    def _due(self) -> TakeCut | None:
        return self._waiting() if not self._awaits_boundary() or self._held_starts or self._is_idle() else None

    async def serve_orders(self) -> str:
        """Returns only with the reason why the job can never be checkpointed."""
        self._leg_began_s = now_s()
        while True:
            planned, ordered = self._trials_s, self._ordered
            wake_s = min([*planned[:1], self._waits_until_s if self._waiting() else math.inf])
            is_woken = await self._changes.until(
                lambda: self._due() or self._must_wait() or (self._trials_s, self._ordered) != (planned, ordered),  # noqa: B023
                None if wake_s == math.inf else wake_s - now_s(),
            )
            if (order := self._due()) and self._awaits_boundary():
                await self._take_between_steps(order)
            elif order:
                await self._take_unless_overtaken(order)
            elif self._must_wait():
                await self._wait_for_order()
            elif not is_woken and planned[:1] == [wake_s]:
                del planned[0]
                if reason := await self._try_cut():
                    return reason

    def _must_wait(self) -> bool:
        return self._may_wait_for_room and self._cutter.deliveries.must_wait

    async def _wait_for_order(self) -> None:
        """Parks the processes, since they have written as much as the next cut should hold."""
        self.keeps_parked = True
        try:
            await self._cutter.park()
            await self._changes.until(self._waiting)
            self._waits_until_s = 0.0  # no step can end now
        except CannotCut:
            self.keeps_parked = self._may_wait_for_room = False
            self._changes.notify()

    async def hold_start(self, boundary: BetweenSteps | None) -> None:
        """For a step that is about to start while no slot is in use. Returns when it may.

        None: the job has just been restored to this moment, so another cut of it would save nothing.
        """
        if not boundary:
            await self._changes.until(lambda: not self._is_cutting_between_steps)
            return
        answered = self._answered

        def may_start() -> bool:
            has_failed = self._answered != answered and isinstance(self._answer, CutFailed)
            return not self._is_cutting_between_steps and (has_failed or not self._awaits_boundary())

        self._held_starts += 1
        self._changes.notify()
        try:
            boundary.waits_for_cut = self._only_between_steps and not self._waiting()
            is_long = now_s() - self._leg_began_s >= max(_SHORTEST_LEG_S, _ANSWERS_PER_LEG * self._answer_s)
            if is_long and not self._only_between_steps:
                await self._ask(replace(boundary, ran_s=now_s() - self._leg_began_s))
            else:
                self._report(boundary)
            if boundary.waits_for_cut:
                await self._changes.until(lambda: self._waiting() or self._answered != answered, self._patience_s)
            await self._changes.until(may_start)
            if is_long:
                self._leg_began_s = now_s()
        finally:
            self._held_starts -= 1
            if self._waits_until_s == math.inf and not self._only_between_steps:
                self._waits_until_s = 0.0  # an order that has missed this boundary must not wait a whole step
                self._changes.notify()

    async def _ask(self, boundary: BetweenSteps) -> None:
        """Gives the scheduler the chance to cut or move the job here. Only the newest report is ever sent again."""
        asked_s, ordered, self._is_asking = now_s(), self._ordered, True
        self._report(replace(boundary, asks=True))
        try:
            await self._changes.until(lambda: not self._is_asking or self._ordered is not ordered, self._patience_s)
        finally:
            self._is_asking, self._answer_s = False, min(now_s() - asked_s, self._patience_s / _ANSWERS_PER_LEG)
            self._report(boundary)

    async def _take_between_steps(self, order: TakeCut) -> None:
        self._is_cutting_between_steps = True
        try:
            await self._take(order)
        finally:
            self._is_cutting_between_steps = False
            self._changes.notify()

    async def _try_cut(self) -> str | None:
        try:
            await self._cutter.capture(stay_parked=True, patience_s=self._patience_s)
            await self._cutter.end()
        except CannotCut as error:
            if error.lasting:
                return f"it cannot be checkpointed: {error}"
            if not self._trials_s:  # it is not settled yet whether this obstacle will pass
                self._trials_s.append(now_s() + TRIAL_AGAIN_S)
        return None

    async def _take_unless_overtaken(self, order: TakeCut) -> None:
        """A move may be racing its pilot's end, so it does not wait for a cut that is in no such race."""
        if order.stay_parked or order.urgency == Urgency.RESCUE:
            await self._take(order)
            return

        def is_overtaken() -> bool:
            return self._is_writing and self._ordered is not None and self._ordered.stay_parked

        taking = asyncio.ensure_future(self._take(order))
        taking.add_done_callback(lambda _: self._changes.notify())
        try:
            await self._changes.until(lambda: taking.done() or is_overtaken())
        finally:
            await cancel_all([taking])
        if taking.cancelled():
            await self._cutter.end()
        else:
            taking.result()

    async def _take(self, order: TakeCut) -> None:
        self.keeps_parked = order.stay_parked or self._must_wait()  # or a fast writer would outrun the cut
        self._awaits_unpark = order.stay_parked
        try:
            await self._cut_and_go_on(order)
        finally:
            self.keeps_parked = self._awaits_unpark = False
            self._changes.notify()

    async def _cut_and_go_on(self, order: TakeCut) -> None:
        patience_s = min(self._patience_s, _BETWEEN_STEPS_PATIENCE_S if self._is_cutting_between_steps else math.inf)
        await self._cutter.deliveries.ask_what_is_delivered(order.urgency)
        if order.head_start_s and not self._must_wait():
            await self._copy_ahead(order)
        try:
            capture = await self._cutter.capture(
                stay_parked=self.keeps_parked,
                patience_s=patience_s,
                copy_to=order.copy_to,
                urgency=order.urgency,
                cut=order.cut,
            )
            self._reply(stored := await self._write(capture, order))
        except CannotCut as error:
            error.lasting &= not self._only_between_steps
            if order.head_start_s:  # what was copied ahead is collected with this cut's hold
                self._cutter.start_afresh()
            return self._refuse(order, error)
        if order.stay_parked:
            await first_of(
                self._changes.until(lambda: self._unparked >= order.cut or self._waiting()),
                lambda: self._watch_holders(order, stored),
            )
            if self._is_taken_again(order):
                return None  # the next capture ends this one
            await self._events.deliver(stored.root)
        await self._cutter.end()

    async def _watch_holders(self, order: TakeCut, stored: CutStored) -> NoReturn:
        """For a move. The coordinator's own probe may take longer to miss a server than the pilot has left."""
        if order.copy_to and not (order.whole or stored.unasked):
            server = await self._cutter.until_one_in_trouble(stored.holders)
            self._reply(replace(stored, troubled_holder=server))
        await asyncio.Event().wait()
        raise AssertionError

    def _is_taken_again(self, order: TakeCut) -> bool:
        """Whether the next order is for the ranks as they stand, which should change as few chunks as they can."""
        following = self._waiting()
        if not following or self._unparked >= order.cut or self._is_cutting_between_steps or self._events.are_due:
            return False
        return following.stay_parked and not (following.head_start_s or self._awaits_boundary())

    async def _copy_ahead(self, order: TakeCut) -> None:
        """Sends a first cut to the second site while the ranks run on, which brings the connections up to speed.

        The first cut is written under the ordered cut's hold, so the ordered cut may name its chunks.
        """
        with contextlib.suppress(CannotCut, TimeoutError):
            async with asyncio.timeout(2 * order.head_start_s):
                capture = await self._cutter.capture(copy_to=order.copy_to, urgency=order.urgency)
                await self._cutter.store(capture, order.cut, order.copy_to, order.urgency, order.priority)
                await asyncio.sleep(order.head_start_s)
        await self._cutter.end()

    async def _write(self, capture: Capture, order: TakeCut) -> CutStored:
        started_s = now_s()
        priority = order.priority.after(started_s - self._ordered_s)
        self._is_writing = True
        self._changes.notify()
        try:
            written = await self._cutter.store(
                capture,
                order.cut,
                order.copy_to,
                order.urgency,
                priority,
                may_be_last=order.stay_parked,
            )
        finally:
            self._is_writing = False
        return CutStored(
            incarnation=order.incarnation,
            cut=order.cut,
            root=written.stored.root,
            sites=written.stored.sites,
            size_bytes=written.size_bytes,
            written_bytes=written.written_bytes,
            pause_s=written.capture.pause_s,
            store_s=now_s() - started_s,
            left_behind=written.left_behind,
            holders=written.holders,
            calls=written.capture.script.calls,
            at_boundary=self._is_cutting_between_steps,
        )

    def _refuse(self, order: TakeCut, error: CannotCut) -> None:
        self._reply(CutFailed(incarnation=order.incarnation, cut=order.cut, cause=self._cutter.problem(error)))
