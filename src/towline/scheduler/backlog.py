"""The far end of a long queue, which no pass looks at.

Once very many jobs wait, each further one that has never run is kept as its bare submission. It stands in a line with
its user's other jobs of the same priority and needs, and is admitted when it is near the front of that line, or when
the sites have room for it. So the cost of a pass follows the jobs that could start, and not the length of the queue.
A pass that has placed the whole front of a line starts again, so that the line loses no turn.
"""

import heapq
import math
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from towline.protocol.base import JobId
from towline.scheduler.events import JobSubmitted
from towline.scheduler.jobs import Job
from towline.scheduler.sites import Site

LONG_QUEUE = 2000  # waiting jobs
# So many of each line's jobs are admitted although no site has room for them. The more lines, the fewer.
MOST_IN_FRONT, LEAST_IN_FRONT = 10, 2

Kind = tuple[object, ...]


@dataclass(eq=False, slots=True)
class Entry:
    spec: JobSubmitted
    order: int
    since_s: float
    blocked: str | None = None


def _kind(spec: JobSubmitted) -> Kind:
    """It begins with the sites and ends with the baseline."""
    sizes = spec.ranks, spec.cores_per_rank, spec.memory_per_rank_bytes, tuple(spec.sizes)
    processors = spec.any_vendor, tuple(spec.compiled_for), tuple(spec.earlier_cpu_flags)
    return (tuple(spec.sites), spec.user, spec.priority, spec.uncut_s, spec.max_slowdown, *sizes, *processors)


def _is_new(spec: JobSubmitted) -> bool:
    return not (spec.ran_on or spec.checkpoint_sites or spec.cpu_flags)


class Backlog:
    def __init__(self) -> None:
        self.entries: dict[JobId, Entry] = {}
        self.slots = Counter[str]()  # by user
        self.work_slot_s = Counter[str]()  # likewise, of the jobs that gave an estimate
        # Heaps by order. A job that has ended, is blocked or has changed its line is dropped when it comes to the top.
        self._lines: dict[Kind, list[tuple[int, JobId]]] = {}
        self._repeats = Counter[tuple[str, str]]()  # by user and command
        self._baselines: dict[tuple[str, str], list[str]] = {}
        self._fronts: dict[str, list[list[JobId]]] = {}  # by user, for each line, as of the last admission

    def takes(self, spec: JobSubmitted, waiting: int) -> bool:
        return _is_new(spec) and (waiting + len(self.entries) >= LONG_QUEUE or _kind(spec) in self._lines)

    def add(self, entry: Entry) -> None:
        spec = entry.spec
        self.entries[spec.job] = entry
        self._count(spec, +1)
        if entry.blocked is None:
            heapq.heappush(self._lines.setdefault(_kind(spec), []), (entry.order, spec.job))

    def remove(self, job: JobId) -> Entry:
        entry = self.entries.pop(job)
        spec, repeats = entry.spec, (entry.spec.user, entry.spec.command)
        spec.earlier_cpu_flags = self._baseline(spec)
        self._count(spec, -1)
        if not self._repeats[repeats]:
            del self._repeats[repeats]
            self._baselines.pop(repeats, None)
        if not self.slots[spec.user]:
            del self.slots[spec.user], self.work_slot_s[spec.user]
            self._fronts.pop(spec.user, None)
        return entry

    def _count(self, spec: JobSubmitted, sign: int) -> None:
        slots = spec.ranks * spec.cores_per_rank
        self.slots[spec.user] += sign * slots
        self.work_slot_s[spec.user] += sign * slots * round(spec.time_s or 0)
        self._repeats[spec.user, spec.command] += sign

    def note_baseline(self, spec: JobSubmitted, flags: list[str]) -> None:
        """The jobs here with the same user and command must keep to it."""
        if (spec.user, spec.command) in self._repeats:
            self._baselines[spec.user, spec.command] = flags

    def due(self, seekers: Iterable[Job], sites: dict[str, Site]) -> Iterator[Entry]:
        """Removes and yields the jobs to admit, from each line in turn."""
        fronts, without_room, asked_slots = defaultdict[Kind, list[JobId]](list), Counter[Kind](), Counter[object]()
        for job in seekers:
            kind, has_room = _kind(job.spec), job.wait.slots_due_s < math.inf
            asked_slots[kind[0]] += job.slots * has_room
            if (
                _is_new(job.spec) and not job.cpu_flags_fixed
            ):  # one that has run may be unable to go where a new one can
                fronts[kind].append(job.id)
                without_room[kind] += not has_room
        in_front = min(max(LONG_QUEUE // max(len(self._lines), 1), LEAST_IN_FRONT), MOST_IN_FRONT)
        room = {
            name: site.open * (site.slot_limit - site.running_slots + site.free_slots) for name, site in sites.items()
        }
        self._fronts = {}
        turns = deque(sorted(self._lines, key=lambda line: self._lines[line][0]))
        while turns:
            if spec := self._first(line := turns.popleft()):
                front = fronts[kind := (*line[:-1], tuple(self._baseline(spec)))]
                has_room = asked_slots[kind[0]] < sum(room.get(name, 0) for name in spec.sites or room)
                if len(front) < in_front or (has_room and without_room[kind] < in_front):
                    front.append(spec.job)
                    asked_slots[kind[0]] += spec.ranks * spec.cores_per_rank
                    turns.append(line)
                    yield self.remove(spec.job)
                else:
                    self._fronts.setdefault(spec.user, []).append(front)

    def has_more_behind(self, user: str, is_gone: Callable[[JobId], bool]) -> bool:
        """Whether one of the user's lines would have no admitted job left in front of it."""
        return any(all(map(is_gone, reversed(front))) for front in self._fronts.get(user, ()))

    def _baseline(self, spec: JobSubmitted) -> list[str]:
        return self._baselines.get((spec.user, spec.command), spec.earlier_cpu_flags)

    def _first(self, kind: Kind) -> JobSubmitted | None:
        line = self._lines[kind]
        while line:
            order, job = line[0]
            entry = self.entries.get(job)
            if entry and entry.order == order and entry.blocked is None and _kind(entry.spec) == kind:
                return entry.spec
            heapq.heappop(line)
        del self._lines[kind]
        return None
