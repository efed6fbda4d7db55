"""What all parts of the state share: the tables, the scheduler, the time, and the batch being gathered."""

from collections.abc import Callable
from typing import NamedTuple

from towline.coordinator.state.instructions import Batch, Instruction, Log, SendOrders, SiteOrder
from towline.coordinator.state.job_states import HAS_EXIT, State
from towline.coordinator.state.machine import events, table
from towline.coordinator.state.records import Candidate, Job, Site
from towline.coordinator.state.story import append_line
from towline.coordinator.state.tables import Tables
from towline.protocol.base import JobId, PilotId
from towline.protocol.deployment import Deployment
from towline.protocol.jobs import StoryLine
from towline.protocol.queue_job import ChainPlace
from towline.scheduler.core import Scheduler
from towline.scheduler.events import Event


class Transition(NamedTuple):
    """An event that has changed a job's state or its stored cuts, with both as they were before."""

    event: events.Event
    before: State
    candidates: list[Candidate]

    @property
    def had_exit(self) -> bool:
        return isinstance(self.before, HAS_EXIT) and self.before.exit is not None


class Context:
    def __init__(
        self, deployment: Deployment, term: int, tables: Tables, scheduler: Scheduler, now_s: float, unix_s: float
    ) -> None:
        self.deployment = deployment
        self.timing = deployment.timing
        self.term = term
        self.tables = tables
        self.is_mirrored = False  # a commit may be lost until it is replicated: see `control/mirrored.py`
        self.replicated: int | None = None  # the newest promise that is known to be; None until this term is proven
        self.awaited_revision = 0  # no job is placed until `replicated_revision` has reached it: see `epochs.py`
        self.replicated_revision = 0
        self.scheduler = scheduler
        self.now_s = now_s  # never steps back; every lease and time-out is on this clock
        self._unix_offset_s = unix_s - now_s
        self.scheduler_has_news = True
        self.due: dict[JobId, None] = {}  # jobs to look at before the batch is sealed
        # These are looked at a few in each batch, since there may be very many. `due_soon` goes first.
        self.due_soon: dict[JobId, None] = {}
        self.due_later: dict[JobId, None] = {}
        self.unintroduced: dict[JobId, None] = {}  # the scheduler has yet to be told of them, and places no job
        self.before_change: Callable[[Job], None] = lambda job: None  # call it before the job's rows change
        # They keep what only this leader knows in step with the records, and apply no events themselves.
        self.observers: list[Callable[[Job, Transition], None]] = []
        self.garbage_marks = 0  # grows whenever stored data stops being needed
        self.sequence = 0
        # The running pilots that this leader has had no word of, with the last time at which they surely lived.
        self.unseen_pilots: dict[PilotId, float] = {}
        self.changed_in: dict[JobId, int] = {}  # the sequence number of each job's last change
        self.earlier_places: dict[JobId, ChainPlace] = {}  # see `chains/places.py`
        self._changed_jobs: dict[JobId, None] = {}
        self._promised_jobs: set[JobId] = set()
        self._instructions: list[Instruction] = []
        self._orders: dict[str, list[SiteOrder]] = {}
        self._tickets = 0

    @property
    def unix_s(self) -> float:
        """The wall clock is read once a term, so that a step in it bends no duration."""
        return self.now_s + self._unix_offset_s

    def inherited_age_s(self, since_at: float) -> float:
        """At the start of a term. It leaves out the time since the last commit, as this host's clock may differ."""
        return max(0.0, self.tables.meta.committed_at - since_at)

    def apply(self, job: Job, event: events.Event) -> bool:
        """Changes the job, in this batch's commit. Returns False if it is in a state that ignores the event."""
        self.before_change(job)
        before, candidates = job.state, job.candidates
        if (lines := table.apply(job, event, self.tables.specs[job.id], self.unix_s)) is None:
            return False
        for line in lines:
            self.narrate(job, *line)
        if event.needs_commit:
            self.tables.jobs.put(job.id, job)
        self.touch(job.id)
        if job.state is not before or job.candidates is not candidates:
            transition = Transition(event, before, candidates)
            for observer in self.observers:
                observer(job, transition)
        return True

    def save(self, job: Job) -> None:
        self.tables.jobs.put(job.id, job)
        self.touch(job.id)

    def touch(self, job: JobId) -> None:
        """The job's status may read differently now."""
        self.sequence += 1
        self.changed_in[job] = self.sequence
        self._changed_jobs[job] = None
        self.due[job] = None

    def wake_jobs(self, *, fresh: bool = True) -> None:
        """Has every job looked at that has not ended."""
        self.due_soon.update(dict.fromkeys(self.tables.index.begun))
        if fresh:
            self.due_later.update(dict.fromkeys(self.tables.index.fresh))

    def promise(self, job: JobId) -> None:
        """The job has changed in a way that must never be taken back once a user has seen it."""
        self.tables.meta.promised = self.tables.meta.revision + 1
        if self.is_mirrored:
            self._promised_jobs.add(job)

    def narrate(self, job: Job, kind: str, text: str, figures: dict[str, float] | None = None) -> None:
        """Adds a line to the job's story, and saves the job."""
        self.before_change(job)
        epoch = job.epoch or None
        line = StoryLine(at=self.unix_s, kind=kind, text=text, epoch=epoch, figures=figures or {})
        append_line(self.tables, job, line)
        self.instruct(Log(kind, text, job.id, epoch))
        self.save(job)

    def edit_site(self, name: str) -> Site:
        site = self.tables.sites.get(name) or Site()
        self.tables.sites.put(name, site)
        return site

    def tell(self, event: Event) -> None:
        self.scheduler.tell(self.now_s, event)
        self.scheduler_has_news = True

    def instruct(self, instruction: Instruction) -> None:
        self._instructions.append(instruction)

    def order(self, site: str, order: SiteOrder) -> None:
        self._orders.setdefault(site, []).append(order)

    def new_ticket(self) -> int:
        self._tickets += 1
        return self._tickets

    def seal(self) -> Batch:
        instructions = [*(SendOrders(site, orders) for site, orders in self._orders.items()), *self._instructions]
        changes = self.tables.take_changes(self.unix_s)
        batch = Batch(changes, self.tables.meta.revision, instructions, self.sequence, dict(self._changed_jobs))
        batch.promised, batch.promised_jobs = self.tables.meta.promised, self._promised_jobs
        batch.must_replicate = self.awaited_revision > self.replicated_revision
        self._instructions, self._orders, self._changed_jobs, self._promised_jobs = [], {}, {}, set()
        return batch


class Stopwatch:
    """Measures the time spent in a state, on the steady clock. Its owner looks at the state at every tick.

    One look adds at most a lease. A leader that stood still for longer granted no lease meanwhile and heard no news,
    so it cannot say that the state held. A limit on waiting starts again at progress, and when the cause changes.
    """

    def __init__(self, context: Context) -> None:
        self._context = context
        self._looked_s: float | None = None  # None: the state did not hold at the last look
        self.elapsed_s = 0.0

    def look(self, *, holds: bool) -> float:
        """Adds the time since the last look if the state held then, and returns the total."""
        now_s = self._context.now_s
        if self._looked_s is not None:
            self.elapsed_s += min(now_s - self._looked_s, self._context.timing.lease_s)
        self._looked_s = now_s if holds else None
        return self.elapsed_s

    def unbroken(self, *, holds: bool) -> float:
        """Looks, and returns for how long the state has held without a break."""
        if not holds:
            self.reset()
        return self.look(holds=holds)

    def progressed(self, ago_s: float) -> None:
        """Leaves out the time before the progress."""
        self.elapsed_s = min(self.elapsed_s, ago_s)

    def reset(self) -> None:
        self._looked_s, self.elapsed_s = None, 0.0
