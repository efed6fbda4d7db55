"""Gives the job its user's events, as the ranks are about to go on from the checkpoint that those are tied to.

`protocol/user_events.py` has the rules.
"""

import asyncio
from collections.abc import Callable, Iterable

from towline.host.backoff import growing_waits
from towline.host.tasks import Tasks, Wakeup
from towline.pilot.lead.gang import Gang
from towline.pilot.lead.success.old_logs import logs_among
from towline.protocol import gang
from towline.protocol.base import Digest, Refusal
from towline.protocol.orders import EventsTaken, Report
from towline.protocol.snapshot import MOST_PUT_PATHS
from towline.protocol.user_events import UserEvent


class UserEvents:
    def __init__(self, nodes: Gang, tasks: Tasks, report: Callable[[Report], None]) -> None:
        self._gang, self._tasks, self._report = nodes, tasks, report
        self._delivery: asyncio.Task[bool] | None = None
        self._due: dict[str, UserEvent] = {}
        self._known: set[str] = set()
        self.problems: dict[str, str] = {}  # as in `EventsTaken`
        self.branch_problem = ""  # why the files of a branch cannot be placed
        self._awaited: set[int] = set()
        self._ready_for: set[int] = set()
        self._step: int | None = None
        self._changes = Wakeup()

    def note(self, events: Iterable[UserEvent]) -> None:
        """Every order that lets the ranks go on names all the events of the newest checkpoint."""
        self._due |= {event.key: event for event in events if event.key not in self._known}
        self._known.update(self._due)

    def began(self, step: int) -> None:
        self._step = step
        self._tell()

    @property
    def are_due(self) -> bool:
        return bool(self._due)

    async def deliver(self, checkpoint: Digest | None) -> None:
        """The processes are parked as they are in that checkpoint. None: the job is at its start."""
        if self._due:
            events, self._due = list(self._due.values()), {}
            self._delivery = self._tasks.start(self._deliver(events, checkpoint))
            await self.finish()
            if self._delivery.cancelled() or self._delivery.exception() or not self._delivery.result():
                await asyncio.Event().wait()  # a node has reported that it is broken, and the ranks must not go on

    def first_problem(self) -> str:
        """Of the last delivery. Empty if all its events have taken effect."""
        return next(filter(None, self.problems.values()), "")

    async def finish(self) -> None:
        """A delivery outlasts its caller, so that the output never finds files placed on only some nodes."""
        if self._delivery:
            await asyncio.wait([self._delivery])

    async def _deliver(self, events: list[UserEvent], checkpoint: Digest | None) -> bool:
        try:
            problems = await self._place([event for event in events if event.files], checkpoint)
        except Refusal as refusal:
            if refusal.code != gang.PASSING:
                raise
            return False
        for event in (event for event in events if event.must_be_read and problems[event.key]):
            self.branch_problem = problems.pop(event.key)  # unreported, it stays tied, so a restart fails alike
        for event in (event for event in events if event.signal):
            reached = await self._gang.ask_all(gang.SignalRanks(key=event.key, number=event.signal), bool)
            problems[event.key] = "" if any(reached) else "its ranks had ended"
        self.problems = problems
        self._tell()
        return True

    async def _place(self, puts: list[UserEvent], checkpoint: Digest | None) -> dict[str, str]:
        plans = await self._gang.own.files.puts.plan(puts, checkpoint) if puts else []
        for plan in plans:
            if not isinstance(plan, Refusal):
                self._note_laid(plan)
                self._gang.own.put_logs = self._gang.own.put_logs | await logs_among(plan, self._gang)
                await self._gang.ask_all(plan)
        return {put.key: str(plan) if isinstance(plan, Refusal) else "" for put, plan in zip(puts, plans, strict=True)}

    def _note_laid(self, plan: gang.PlaceFiles) -> None:
        """For the snapshots, so that a fetch can tell these files from the job's work."""
        names = [*filter(None, plan.paths), *(name for others in plan.hard_links.values() for name in others)]
        new = dict.fromkeys(names, plan.time_ns)
        laid = [each for each in self._gang.own.put.items() if each[0] not in new] + list(new.items())
        self._gang.own.put = dict(laid[-MOST_PUT_PATHS:])

    def await_handlers(self, number: int) -> None:
        self._awaited.add(number)
        self._changes.notify()
        if number in self._ready_for:
            self._tell()

    async def watch_handlers(self) -> None:
        """Reports when the ranks have become ready for a signal that waits for that."""
        while True:
            await self._changes.until(lambda: self._awaited - self._ready_for)
            waits_s = growing_waits(longest_s=0.25)
            while awaited := self._awaited - self._ready_for:
                for number in awaited:
                    answers = await self._gang.ask_all(gang.CheckHandlers(number=number), bool | None)
                    if True in answers and False not in answers:
                        self._ready_for.add(number)
                        self._tell()
                await asyncio.sleep(next(waits_s))

    def _tell(self) -> None:
        if self._step is not None:
            report = EventsTaken(incarnation=self._gang.launch.incarnation, step=self._step)
            report.problems, report.ready_for = self.problems, sorted(self._ready_for)
            report.former_signals = self._gang.own.former_signals
            self._report(report)
