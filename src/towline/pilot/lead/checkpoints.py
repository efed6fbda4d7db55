"""When the lead cuts: on the coordinator's order, or to find out whether it can."""

import asyncio
import contextlib
from collections.abc import Callable

from towline.host.clock import now_s
from towline.host.tasks import Wakeup, cancel_all
from towline.pilot.contracts import CannotCut
from towline.pilot.lead.cutter import Capture, Cutter
from towline.pilot.lead.user_events import UserEvents
from towline.protocol.orders import BetweenSteps, CutFailed, CutStored, Report, TakeCut, Unpark

TRIALS_AFTER_S = (10.0, 45.0, 90.0, 240.0)
TRIAL_AGAIN_S = 60.0
_BETWEEN_STEPS_PATIENCE_S = 2.0  # all slots stand idle meanwhile


class Checkpoints:
    def __init__(
        self, cutter: Cutter, events: UserEvents, patience_s: float, changes: Wakeup, report: Callable[[Report], None]
    ) -> None:
        self._cutter, self._events, self._patience_s = cutter, events, patience_s
        self._changes, self._report = changes, report
        self._ordered: TakeCut | None = None
        self._answered = -1
        self._answer: Report | None = None
        self._unparked = -1
        self._is_writing = False
        self._trials_s: list[float] = []
        self.keeps_parked = False  # no process may start meanwhile, since a user's event may be tied to the cut

    def order(self, order: TakeCut | Unpark) -> None:
        self._events.note(order.events)
        if isinstance(order, Unpark):
            self._unparked = max(self._unparked, order.cut)
        elif order.cut == self._answered and self._answer:
            self._report(self._answer)
        elif self._ordered is None or order.cut > self._ordered.cut:
            self._ordered = order
            if order.whole:
                self._cutter.start_afresh()
        self._changes.notify()

    def _waiting(self) -> TakeCut | None:
        return self._ordered if self._ordered and self._ordered.cut > self._answered else None

    def _reply(self, answer: CutStored | CutFailed) -> None:
        self._answered, self._answer = answer.cut, answer
        self._report(answer)

    def plan_trials(self) -> None:
        """For processes that have just started. One trial is not enough: their set-up may take a while."""
        self._trials_s = [now_s() + delay_s for delay_s in TRIALS_AFTER_S]
        self._changes.notify()

    async def serve_orders(self) -> str:
        """Returns only with the reason why the job can never be checkpointed."""
        while True:
            planned = self._trials_s
            wait_s = planned[0] - now_s() if planned else None
            await self._changes.until(lambda: self._waiting() or self._trials_s is not planned, wait_s)  # noqa: B023
            if order := self._waiting():
                await self._take_unless_overtaken(order)
            elif self._trials_s is planned:
                del planned[0]
                if reason := await self._try_cut():
                    return reason

    async def serve_between_steps(self, offer: BetweenSteps) -> None:
        """With `--checkpoint files`, orders wait for this call. It returns when the next step may begin.

        A cut that cannot be had, say for a background process that no image can hold, never fails such a job. If the
        job is then lost, it runs again from an earlier step.
        """
        if not self._waiting():
            self._report(offer)
            await self._changes.until(self._waiting, self._patience_s)
        while order := self._waiting():
            if not await self._take(order, is_between_steps=True):
                break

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
        """A move may be racing its pilot's end, so it does not wait for a periodic cut to be written."""
        if order.stay_parked:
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

    async def _take(self, order: TakeCut, *, is_between_steps: bool = False) -> bool:
        """Returns whether the cut was stored."""
        self.keeps_parked = order.stay_parked
        try:
            return await self._cut_and_go_on(order, is_between_steps)
        finally:
            self.keeps_parked = False
            self._changes.notify()

    async def _cut_and_go_on(self, order: TakeCut, is_between_steps: bool) -> bool:
        patience_s = min(self._patience_s, _BETWEEN_STEPS_PATIENCE_S) if is_between_steps else self._patience_s
        if order.head_start_s:
            await self._copy_ahead(order)
        try:
            capture = await self._cutter.capture(
                stay_parked=order.stay_parked, patience_s=patience_s, copy_to=order.copy_to, urgency=order.urgency
            )
            self._reply(stored := await self._write(capture, order))
        except CannotCut as error:
            error.lasting &= not is_between_steps
            self._refuse(order, error)
            return False
        if order.stay_parked:
            await self._changes.until(lambda: self._unparked >= order.cut or self._waiting())
            await self._events.deliver(stored.root)
        await self._cutter.end()
        return True

    async def _copy_ahead(self, order: TakeCut) -> None:
        """Sends a first cut to the second site while the ranks run on, which brings the connections up to speed.

        The first cut is written under the ordered cut's hold, so the ordered cut may name its chunks.
        """
        with contextlib.suppress(CannotCut, TimeoutError):
            async with asyncio.timeout(2 * order.head_start_s):
                capture = await self._cutter.capture(copy_to=order.copy_to, urgency=order.urgency)
                await self._cutter.store(capture, order.cut, order.copy_to, urgency=order.urgency)
                await asyncio.sleep(order.head_start_s)
        await self._cutter.end()

    async def _write(self, capture: Capture, order: TakeCut) -> CutStored:
        started_s = now_s()
        self._is_writing = True
        self._changes.notify()
        try:
            written = await self._cutter.store(
                capture, order.cut, order.copy_to, order.next_nodes, order.urgency, may_be_last=order.stay_parked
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
            pause_s=capture.pause_s,
            store_s=now_s() - started_s,
            left_behind=written.left_behind,
        )

    def _refuse(self, order: TakeCut, error: CannotCut) -> None:
        self._reply(
            CutFailed(
                incarnation=order.incarnation,
                cut=order.cut,
                reason=str(error),
                lasting=error.lasting,
                no_room=error.no_room,
                tried_bytes=self._cutter.refused_bytes,
            )
        )
