"""The node's account of the memory that it lends to cuts, for their buffers (image/buffers.py).

- Each job has a claim on what it has asked for and does not use yet. Without a limit, it has one on what it has used at
  its peak, and on half of what it uses now. Only memory that no job has a claim on is lent.
- A loan counts from when it is promised, so cuts at the same moment cannot count on the same memory.
- A job may come, one without a limit may outgrow its claim, and other pilots may share the machine. So a thread watches
  while anything is lent. It recalls the buffers that are only being kept, and then those of cuts, which fail for that.
"""

import contextlib
import functools
import math
import os
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple, Protocol

from towline.host.clock import now_s
from towline.host.resources import memory_limit_bytes, spare_bytes
from towline.pilot import memory

# Of what a job without a limit uses. It has a claim on the first, and a cut is given up for the second.
_GROWTH_SHARE, _LEAST_GROWTH_SHARE = 1 / 2, 1 / 4
# Beyond the claims, a loan leaves free a share of what the jobs use, and room for the chunks on their way to a store.
_CUSHION_SHARE, _MOST_ON_THEIR_WAY_BYTES = 1 / 16, 768 << 20
_NO_LOANS_AFTER_FAILED_CUT_S = 120.0  # so that the next try is not given up too
_FASTEST_GROWTH_BYTES_S = 4e9  # of one process
_SHORTEST_POLL_S, _LONGEST_POLL_S, _COUNT_EVERY_S = 0.005, 0.25, 2.0


class Loan(Protocol):
    is_in_use: bool  # by a cut
    is_recalled: bool

    @property
    def used_bytes(self) -> int: ...

    @property
    def unallocated_bytes(self) -> int:
        """What has been promised to it, and is still free."""

    def empty(self) -> None:
        """Frees its memory for good. Any thread may call it, at any moment."""


class _Claims(NamedTuple):
    size_bytes: int = 0
    least_bytes: int = 0
    used_bytes: int = 0
    resident_bytes: int = 0  # with shared memory
    processes: int = 0

    @property
    def cushion_bytes(self) -> float:
        return _CUSHION_SHARE * self.used_bytes + min(self.used_bytes, _MOST_ON_THEIR_WAY_BYTES)


class NodeMemory:
    """`size_bytes` is what the pilot has been granted, which its queue may enforce by other means than the kernel."""

    def __init__(self, size_bytes: float = math.inf) -> None:
        self.size_bytes = size_bytes
        self.lock = threading.RLock()  # held from the look at `lendable_bytes` until the loans are made
        self._jobs: list[JobMemory] = []
        self._loans = weakref.WeakSet[Loan]()
        self._claims, self._counted_s, self._lends_from_s = _Claims(), 0.0, 0.0
        self._has_news, self._is_watched = threading.Event(), False

    @contextlib.contextmanager
    def hosting(self, job: "JobMemory") -> Iterator[None]:
        self._jobs = [*self._jobs, job]
        self._counted_s = 0.0
        self._has_news.set()
        try:
            yield
        finally:
            self._jobs = [each for each in self._jobs if each is not job]

    @property
    def claimed_bytes(self) -> int:
        """As last counted."""
        return self._claims.size_bytes

    @functools.cached_property
    def _kernel_allows_more(self) -> bool:
        return self.size_bytes < memory_limit_bytes()

    def _spare_bytes(self) -> float:
        if not self._kernel_allows_more:
            return spare_bytes()
        lent_bytes = sum(loan.used_bytes for loan in self._lent())
        return min(spare_bytes(), self.size_bytes - self._claims.used_bytes - lent_bytes)

    def may_be_overfull(self) -> bool:
        """Whether its jobs may use more than the pilot was granted. Pages that processes share count for each."""
        if self._kernel_allows_more and now_s() > self._counted_s + _COUNT_EVERY_S / 4:
            self._count()
        return self._kernel_allows_more and self._claims.resident_bytes > self.size_bytes

    def is_overfull_for(self, job: "JobMemory") -> bool:
        """By the jobs' `counted_bytes`. That is the fault of the one that is furthest above its share."""
        worst = max(jobs := self._jobs, key=lambda each: each.counted_bytes - each.share_bytes, default=None)
        is_over = sum(each.counted_bytes for each in jobs) > self.size_bytes
        return is_over and worst is job and job.counted_bytes > job.share_bytes

    def _count(self) -> _Claims:
        self._counted_s = now_s()
        self._claims = _Claims(*map(sum, zip(*(job.claims() for job in self._jobs), strict=True)))
        return self._claims

    def _lent(self) -> list[Loan]:
        with self.lock:
            return [loan for loan in self._loans if not loan.is_recalled]

    def lendable_bytes(self) -> int:
        if now_s() < self._lends_from_s:
            return 0
        promised_bytes, claims = sum(loan.unallocated_bytes for loan in self._lent()), self._count()
        return int(self._spare_bytes() - promised_bytes - claims.size_bytes - claims.cushion_bytes)

    def lend(self, loans: Iterable[Loan]) -> None:
        with self.lock:
            self._loans.update(loans)
            self._has_news.set()
            if self._loans and not self._is_watched:
                threading.Thread(target=self._watch, name="memory", daemon=True).start()
                self._is_watched = True

    def _watch(self) -> None:
        while True:
            self._has_news.clear()
            with self.lock:
                if not self._lent():
                    self._is_watched = False
                    return
            wait_s = _LONGEST_POLL_S
            with contextlib.suppress(OSError):  # for want of a descriptor
                wait_s = self.recall_if_short()
            self._has_news.wait(wait_s)

    def recall_if_short(self) -> float:
        """Returns how long the jobs would need to use up the slack."""
        if now_s() > self._counted_s + _COUNT_EVERY_S or self._slack_bytes() < 0:  # a job may only have used its claim
            self._count()
        if (slack_bytes := self._slack_bytes()) < 0:
            self._recall(-slack_bytes)
        growing = min(max(self._claims.processes, 1), os.cpu_count() or 1)
        return min(max(slack_bytes / growing / _FASTEST_GROWTH_BYTES_S, _SHORTEST_POLL_S), _LONGEST_POLL_S)

    def _recall(self, lacking_bytes: float) -> None:
        """All that are only being kept. If there are none, those of as few cuts as will do."""
        with self.lock:
            if not (loans := [loan for loan in self._lent() if not loan.is_in_use]):
                self._lends_from_s = now_s() + _NO_LOANS_AFTER_FAILED_CUT_S
                sizes = {loan: loan.used_bytes + loan.unallocated_bytes for loan in self._lent()}
                while sizes and lacking_bytes > 0:
                    loans.append(largest := max(sizes, key=sizes.__getitem__))
                    lacking_bytes -= sizes.pop(largest)
            for loan in loans:
                loan.is_recalled = True
        for loan in loans:
            loan.empty()

    def _slack_bytes(self) -> float:
        """Until the next recall. The spare memory is read first, so that what is allocated meanwhile counts once."""
        free_bytes, loans, claims = self._spare_bytes(), self._lent(), self._claims
        needed_bytes = claims.size_bytes + claims.cushion_bytes / 2
        if all(loan.is_in_use for loan in loans):
            needed_bytes = claims.least_bytes + _CUSHION_SHARE / 2 * claims.used_bytes
        return free_bytes - sum(loan.unallocated_bytes for loan in loans) - needed_bytes


class JobMemory:
    """One incarnation's entry, for its ranks on this node. `asked_bytes` is 0 if it has no limit."""

    def __init__(self, node: NodeMemory | None = None, asked_bytes: int = 0, share_of_slots: float = 1.0) -> None:
        self.node, self._asked_bytes, self._peak_bytes = node or NodeMemory(), asked_bytes, 0
        self.share_bytes = asked_bytes or share_of_slots * self.node.size_bytes
        self.counted_bytes = 0  # with shared pages counted once. It is kept up only while the node may be overfull
        self.first_pids: Callable[[], Iterable[int]] = lambda: ()  # any thread may call it

    def claims(self) -> _Claims:
        families = [list(map(memory.sizes_of, memory.family(pid))) for pid in self.first_pids()]
        sizes = [each for family in families for each in family]
        used_bytes = sum(each.own_bytes for each in sizes)
        facts = used_bytes, used_bytes + sum(each.shared_bytes for each in sizes), len(sizes)
        if self._asked_bytes:  # a process may share its pages with those that it has forked, so only the largest counts
            left_bytes = max(0, self._asked_bytes - sum(max(each.own_bytes for each in family) for family in families))
            return _Claims(left_bytes, left_bytes, *facts)
        self._peak_bytes = max(self._peak_bytes, used_bytes + sum(each.below_peak_bytes for each in sizes))
        shares = _GROWTH_SHARE, _LEAST_GROWTH_SHARE
        size_bytes, least_bytes = (max(self._peak_bytes - used_bytes, int(share * used_bytes)) for share in shares)
        return _Claims(size_bytes, least_bytes, *facts)
