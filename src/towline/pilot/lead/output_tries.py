"""When and where the lead tries to store a job's output.

It goes round the sites by itself until one is too full. From then on it waits for the coordinator to name a site
(`coordinator/state/storage/output_turns.py`), since half an output at each site would only take the room from
other jobs.
"""

import asyncio
import collections
import contextlib
import itertools
from collections.abc import Callable, Sequence

from towline.host.tasks import Wakeup
from towline.protocol.causes import CutProblem, Failure, OutputNotStored
from towline.protocol.orders import StoreOutput
from towline.protocol.store import FINAL_CUT

_RETRY_S = 1.0


class OutputTries:
    def __init__(self, sites: Sequence[str]) -> None:
        self._choices = itertools.cycle([[], *([site] for site in sites)])  # each node's nearest, then one site for all
        self._lacked_room = collections.deque[bool](maxlen=len(sites) + 1)  # for each of the last tries
        self.cut, self.copy_to = FINAL_CUT, next(self._choices)  # of the next try
        self.size_bytes = 0  # once the output has been weighed
        self._failures = self._first_held_cut = self._least_bytes = 0
        self._turn_at: str | None = None
        self._changes = Wakeup()

    def failed(self, problem: CutProblem) -> None:
        """A try that found no room gives up all that has been written, so the next needs a hold of its own."""
        self._failures, self._turn_at = self._failures + 1, None
        self._lacked_room.append(problem.no_room)
        self._least_bytes = max(self._least_bytes, problem.tried_bytes)
        if problem.no_room or self.cut == FINAL_CUT:
            self.cut += 1
        if problem.no_room:
            self._first_held_cut = self.cut

    def stall(self, problem: CutProblem, failure: Failure | None, *, is_ready: bool) -> OutputNotStored:
        lacks_room = any(self._lacked_room)
        return OutputNotStored(
            problem,
            lacks_room,
            has_tried_all=len(self._lacked_room) == self._lacked_room.maxlen,
            failure=failure,
            first_held_cut=self._first_held_cut,
            awaited_turn=self._failures if lacks_room and is_ready else 0,
            least_bytes=self._least_bytes,
            most_bytes=max(self.size_bytes, self._least_bytes),
        )

    def order(self, order: StoreOutput) -> None:
        if order.turn == self._failures:
            self._turn_at = order.site
            self._changes.notify()

    async def await_next(self, report: Callable[[], None], must_save: Callable[[], bool]) -> None:
        """`must_save`: a pilot is about to end while no order can come."""
        while True:
            report()  # again and again, since the report of another stall replaces it
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_RETRY_S):
                    await self._changes.until(lambda: self._turn_at)
            if self._turn_at or not any(self._lacked_room) or must_save():
                self.copy_to = [self._turn_at] if self._turn_at else next(self._choices)
                return
