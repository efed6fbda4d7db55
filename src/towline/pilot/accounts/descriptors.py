"""The proxy's account of its descriptors, from which a job draws before they are opened. Any thread may use it.

- A job is sure of a share in proportion to its slots, and always of what its ranks need.
- It may take more for as long as no other job needs them. Once they run out, the job that is furthest above its share
  is stopped, and the others wait until it has gone.
- A cut stops only other jobs. If its own is the furthest above its share, the cut is refused.
"""

import asyncio
import contextlib
import functools
import resource
import threading
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from enum import Enum

_OF_THE_PROXY = 200  # for its connections to stores and other nodes, and for what it opens only for a moment
_FOR_A_JOB, _FOR_A_RANK, _LEAST_FURTHER = 16, 4, 16
_SURE_TO_BE_PLACED = 256  # so many find room however the ranks of several nodes are put together
_WAIT_S = 0.02


class Use(Enum):
    RANKS = "ranks"
    PROCESSES = "further processes"
    CONNECTIONS = "TCP connections"
    FILES = "shared memory, named pipes and files without a name"
    BUFFERS = "buffers"  # these only save time, so they are given back when anything else needs the room


def _limit() -> int:
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


class NodeDescriptors:
    def __init__(self, slots: int = 1) -> None:
        self.slots, self.lock = slots, threading.RLock()
        self.jobs: list[JobDescriptors] = []

    @contextlib.contextmanager
    def hosting(self, job: "JobDescriptors") -> Iterator[None]:
        with self.lock:
            self.jobs.append(job)
        try:
            yield
        finally:
            with self.lock:
                self.jobs.remove(job)

    @property
    def size(self) -> int:
        return _limit() - _OF_THE_PROXY

    @property
    def free(self) -> int:
        return self.size - sum(job.held.total() for job in self.jobs)


class JobDescriptors:
    """Each call states how many the job has for that use from now on.

    `most_slots` is how many of the node's slots a restore may give the job. `stop` gets the reason, and whether the job
    would lack descriptors even with the node to itself.
    """

    def __init__(
        self,
        node: NodeDescriptors | None = None,
        ranks: int = 1,
        slots: int = 1,
        most_slots: int = 1,
        stop: Callable[[str, bool], None] = lambda reason, is_hopeless: None,
    ) -> None:
        self._node, self._slots, self._stop = node or NodeDescriptors(), slots, stop
        self._for_ranks = _FOR_A_JOB + _FOR_A_RANK * ranks
        self._most_slots, self._is_stopped = most_slots, False
        self.held = Counter[Use]()
        self.give_back_buffers: Callable[[], None] = lambda: None

    def _share(self, fraction: float) -> int:
        """Beyond what its ranks need."""
        return max(int(self._node.size * min(fraction, 1)) - self._for_ranks, _LEAST_FURTHER)

    @property
    def _further(self) -> int:
        return self.held.total() - self.held[Use.RANKS] - self.held[Use.BUFFERS]

    @property
    def _excess(self) -> int:
        return self._further - self._share(self._slots / self._node.slots)

    def note(self, use: Use, count: int) -> None:
        """Asks for nothing: for fewer than before, or for those that have been drawn under another use."""
        with self._node.lock:
            self.held[use] = count

    def take_spare(self, use: Use, count: int) -> int:
        """As many of `count` as are free, for what the job can do without."""
        with self._node.lock:
            self.held[use] = min(count, self.held[use] + max(0, self._node.free))
            return self.held[use]

    async def draw_for_ranks(self) -> None:
        await self.draw(Use.RANKS, lambda: self._for_ranks)

    async def draw(self, use: Use, count: Callable[[], int]) -> None:
        """If this job has to be stopped, it waits until it is cancelled."""
        while self._try_to_draw(use, count(), may_stop_itself=True):
            await asyncio.sleep(_WAIT_S)

    def draw_for_cut(self, use: Use, count: int) -> str | None:
        """Returns why it cannot have them now."""
        return self._try_to_draw(use, count, may_stop_itself=False)

    async def draw_for_restore(self, needs: Mapping[Use, int]) -> None:
        """The needs are upper bounds, and an earlier release did not check them. So too many still get a try."""
        left = self._share(1)
        for use, count in needs.items():
            await self.draw(use, functools.partial(min, count, left))
            left -= self.held[use]

    def why_not_restorable(self, needs: Mapping[Use, int]) -> str | None:
        """On a node like this one, which may also be given ranks of the job's other nodes."""
        room = max(self._share(self._slots / self._most_slots), min(self._share(1), _SURE_TO_BE_PLACED))
        return _shortage(needs, room) if sum(needs.values()) > room else None

    def _try_to_draw(self, use: Use, count: int, *, may_stop_itself: bool) -> str | None:
        with (node := self._node).lock:
            before, self.held[use] = self.held[use], count
            if count > before and node.free < 0 and (why_not := self._make_room(may_stop_itself=may_stop_itself)):
                self.held[use] = before
                return why_not
        return None

    def _make_room(self, *, may_stop_itself: bool) -> str | None:
        """Returns why there is none yet."""
        node = self._node
        for job in node.jobs:
            job.give_back_buffers()
        worst = max(node.jobs, key=lambda job: job._excess, default=self)
        if node.free >= 0 or (worst._excess <= 0 and not any(job.held[Use.BUFFERS] for job in node.jobs)):
            return None
        is_passing = node.free + sum(job.held[Use.BUFFERS] for job in node.jobs) >= 0 or worst._excess <= 0
        if not (is_passing or any(job._is_stopped for job in node.jobs)):
            is_hopeless = worst._further > worst._share(1)
            reason = _shortage(worst.held, worst._share(1 if is_hopeless else worst._slots / node.slots))
            if worst is self and not may_stop_itself:
                return reason
            worst._is_stopped = True
            worst._stop(reason, is_hopeless)
        return "the node is short of open files for the moment"


def _shortage(needs: Mapping[Use, int], room: int) -> str:
    further = {use: count for use, count in needs.items() if count and use not in (Use.RANKS, Use.BUFFERS)}
    counts = ", ".join(f"{count} for its {use.value}" for use, count in further.items())
    real_tcp = ", or leave its TCP to the kernel with --env TOWLINE_REAL_TCP=1" * (Use.CONNECTIONS in further)
    return (
        f"the job needs more of a node's open files than the {room} that `ulimit -n` of {_limit()} leaves it there:"
        f" {counts}. Have the hard limit raised, or use fewer{real_tcp}"
    )
