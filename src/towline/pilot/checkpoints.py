"""When the lead cuts: on the coordinator's order, at a restart marker, or to find out whether it can."""

import logging
from collections.abc import Callable

from towline.host.clock import now_s
from towline.pilot.changes import Changes
from towline.pilot.cutter import Capture, Cutter, NotNow
from towline.pilot.parts import CannotCut
from towline.protocol.orders import CutFailed, CutStored, Launch, Report, TakeCut, Unpark

log = logging.getLogger(__name__)

TRIALS_AT_S = (15.0, 60.0, 120.0, 240.0)  # after a job's first start
FILES_REMEDY = "If the program writes restart files of its own, submit it with --checkpoint files"


class Checkpoints:
    def __init__(
        self, launch: Launch, cutter: Cutter, patience_s: float, changes: Changes, report: Callable[[Report], None]
    ) -> None:
        self._launch, self._cutter, self._patience_s = launch, cutter, patience_s
        self._changes, self._report = changes, report
        self._ordered: TakeCut | None = None
        self._answered = -1
        self._answer: Report | None = None
        self._unparked = -1
        self._proven = launch.resume is not None

    def order(self, order: TakeCut | Unpark) -> None:
        if isinstance(order, Unpark):
            self._unparked = max(self._unparked, order.cut)
        elif order.cut == self._answered and self._answer:
            self._report(self._answer)
        elif self._ordered is None or order.cut > self._ordered.cut:
            self._ordered = order
        self._changes.announce()

    def _waiting(self) -> TakeCut | None:
        return self._ordered if self._ordered and self._ordered.cut > self._answered else None

    def _reply(self, answer: CutStored | CutFailed) -> None:
        self._answered, self._answer = answer.cut, answer
        self._report(answer)

    async def serve_orders(self) -> str:
        """Returns only with the reason why the job can never be checkpointed."""
        started_s, trials_s = now_s(), list(TRIALS_AT_S)
        while True:
            trial_in_s = started_s + trials_s[0] - now_s() if trials_s and not self._proven else None
            await self._changes.until(self._waiting, trial_in_s)
            if order := self._waiting():
                await self._take(order)
                continue
            del trials_s[0]
            try:
                await self._cutter.capture(stay_parked=True, patience_s=self._patience_s)
                await self._cutter.end()
                # Once is not enough, since a program may open what cannot be saved only when its set-up is over.
                self._proven = not trials_s or len(trials_s) < len(TRIALS_AT_S) - 1
            except CannotCut as error:
                if error.lasting:
                    return f"it cannot be checkpointed: {error}"
                if not trials_s and not isinstance(error, NotNow):
                    return f"it could not be checkpointed in its first minutes: {error}. {FILES_REMEDY}"

    async def _take(self, order: TakeCut) -> None:
        try:
            capture = await self._cutter.capture(stay_parked=order.stay_parked, patience_s=self._patience_s)
            await self._store(capture, order)
        except CannotCut as error:
            return self._refuse(order, error)
        self._proven = True
        if order.stay_parked:
            await self._changes.until(lambda: self._unparked >= order.cut or self._waiting())
        await self._cutter.end()

    async def serve_markers(self, marked: Callable[[], bool]) -> None:
        """Freezes the files at each marker, and keeps the newest such capture ready for the next order."""
        held: Capture | None = None
        while True:
            await self._changes.until(lambda: marked() or (held and self._waiting()))  # noqa: B023
            if held and (order := self._waiting()):
                try:
                    await self._store(held, order)
                    await self._cutter.end()
                except CannotCut as error:
                    self._refuse(order, error)
                held = None
                continue
            try:
                held = await self._cutter.capture()
            except CannotCut as error:
                log.warning("a restart set was passed over: %s", error)
                held = None
            await self._changes.until(lambda: not marked(), self._patience_s)

    async def _store(self, capture: Capture, order: TakeCut) -> None:
        started_s = now_s()
        stored, size_bytes = await self._cutter.store(capture, order.cut, order.copy_to)
        self._reply(
            CutStored(
                incarnation=order.incarnation,
                cut=order.cut,
                root=stored.root,
                sites=stored.sites,
                size_bytes=size_bytes,
                pause_s=capture.pause_s,
                store_s=now_s() - started_s,
            )
        )

    def _refuse(self, order: TakeCut, error: CannotCut) -> None:
        self._reply(CutFailed(incarnation=order.incarnation, cut=order.cut, reason=str(error), lasting=error.lasting))
