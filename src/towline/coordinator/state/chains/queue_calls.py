"""Makes the jobs that a job has submitted with `sbatch` or `qsub`. `protocol/queue_calls.py` has the rules.

One commit makes only a few jobs, or one large array. The calls that are left wait in the caller's record, and the
callers take turns. None is shown as ended, followed or removed before its last call has been taken. Calls also wait
there while the caller's datasets are recounted, unless its chain is over.
"""

import functools
from collections import deque
from collections.abc import Collection, Iterator, Sequence

from msgspec.structs import replace

from towline.coordinator.state.admission import sites_left
from towline.coordinator.state.catalog import Catalog, Label
from towline.coordinator.state.chains.places import place_for
from towline.coordinator.state.chains.recounts import Recounts
from towline.coordinator.state.chains.repeated_calls import EarlierCalls
from towline.coordinator.state.context import Context, Transition
from towline.coordinator.state.job_states import HAS_EXIT, Ended
from towline.coordinator.state.machine import events
from towline.coordinator.state.records import Job
from towline.coordinator.state.sizes import SIZES
from towline.coordinator.state.submissions import Submissions
from towline.coordinator.state.tables import Tables
from towline.coordinator.state.turns import take_first
from towline.protocol import stops
from towline.protocol.base import JobId, Refusal
from towline.protocol.causes import Failure
from towline.protocol.job_names import as_ranges
from towline.protocol.jobs import WRITABLE_VARIABLE, JobSpec
from towline.protocol.queue_calls import CALLER, SubmitCall, Withdrawal, first_member_behind, is_alias, unpack
from towline.protocol.queue_ids import QueueId, parse_id
from towline.protocol.queue_job import Ending, QueueJob, dependencies_of

_WOULD_RECUR = stops.CannotCheckpoint | stops.NeverFits | stops.RepeatedFault | stops.StepTooLong
_REST_PER_JOB_S = 0.0005  # after a large array. A request takes many round trips, and must not meet one at each
_DEPENDENCIES_PER_JOB = 50  # so many count as much as one job in the work of a turn


def _ends_its_chain(cause: stops.StopCause | None) -> bool:
    """No script counts on such a failure. Its next leg would meet the same one, and so on for ever."""
    return cause.is_refusal if isinstance(cause, Failure) else isinstance(cause, _WOULD_RECUR)


def _is_chain_over(job: Job) -> bool:
    """Whether it has ended so that no job of its calls will run."""
    if not isinstance(job.state, Ended):
        return False
    return bool(job.cancel_asked_by) or job.outcome == "cancelled" or _ends_its_chain(job.state.cause)


def _filled_for(spec: JobSpec) -> int | None:
    """The member whose templates the job's directory was filled from. Each such member has a copy of its own."""
    if spec.queue and spec.queue.submitter:
        return spec.queue.filled_for
    return spec.member if spec.made and spec.made.templates else None


class _Catalogs:
    """The catalog lacks the jobs that users have not been shown yet, such as those of a script's last call."""

    def __init__(self, tables: Tables) -> None:
        self._tables, self._next_job = tables, tables.meta.next_job
        self._unshown, self._labels = Catalog(), deque[Label]()

    def of_all_jobs(self) -> tuple[Catalog, Catalog]:
        """They may also list jobs that have been removed."""
        tables, labels = self._tables, self._labels
        while labels and (labels[0].number in tables.catalog.all or str(labels[0].number) not in tables.jobs):
            self._unshown.discard(labels.popleft())
        for number in range(self._next_job, tables.meta.next_job):
            if number not in tables.catalog.all and (job := tables.jobs.at_hand(str(number))):
                labels.append(Label.of(job.id, job.user, tables.specs[job.id]))
                self._unshown.add(labels[-1])
        self._next_job = tables.meta.next_job
        return tables.catalog, self._unshown


class QueueCalls:
    def __init__(self, context: Context, submissions: Submissions, recounts: Recounts) -> None:
        self._context, self._submissions, self._recounts = context, submissions, recounts
        self._catalogs, self._room_jobs = _Catalogs(context.tables), max(1, SIZES.jobs_per_turn)
        self._callers = {job.id: None for job in context.tables.index.not_fresh() if job.counted_calls}
        self._rests_until_s = 0.0
        self._earlier: dict[JobId, EarlierCalls] = {}  # of the reruns whose calls are being taken
        context.observers.append(self._follow)

    @property
    def has_calls_due(self) -> bool:
        return bool(self._callers) and self._context.now_s >= self._rests_until_s

    def take_turn(self) -> None:
        """Call it once for each commit."""
        if self._room_jobs < 0:
            self._rests_until_s = self._context.now_s - self._room_jobs * _REST_PER_JOB_S
        self._room_jobs = max(1, SIZES.jobs_per_turn) if self._context.now_s >= self._rests_until_s else 0
        while self._callers and self._room_jobs > 0:
            job = self._context.tables.jobs[take_first(self._callers, 1)[0]]
            first = job.calls_taken
            self._take(job, job.counted_calls)
            self._end_chain(job, first)
            self._context.promise(job.id)

    def wake_if_over(self, job: Job) -> None:
        """Its calls then wait for no recount."""
        if job.counted_calls and _is_chain_over(job):
            self._callers.setdefault(job.id)

    def _follow(self, job: Job, transition: Transition) -> None:
        event, before = transition.event, transition.before
        if isinstance(event, events.CutCounted):
            self._take(job, next(each.calls for each in transition.candidates if each.cut == event.cut))
        elif isinstance(event, events.ExitCounted) and isinstance(before, HAS_EXIT) and before.exit:
            self._take(job, before.exit.calls)
        self.wake_if_over(job)
        self._end_chain(job, 0)

    def _end_chain(self, job: Job, first: int) -> None:
        """If the job's end calls for it, ends the jobs of its calls from the `first` on."""
        user = job.cancel_asked_by if job.outcome != "cancelled" else ""  # or else `Dependencies` sees to it
        if isinstance(job.state, Ended) and (user or _ends_its_chain(job.state.cause)):
            end: events.Event = events.CannotRun(stops.ChainEnded(job.id))
            if user:
                end = events.TerminationWanted("cancelled", stops.Cancelled(user))
            for made in (each for index in range(first, job.calls_taken) for each in self._waiting_of(job, index)):
                self._context.apply(made, end)

    def _take(self, job: Job, calls: Sequence[bytes]) -> None:
        to_count = [self._context.tables.specs[job.id]]
        if _is_chain_over(job):
            self._recounts.leave(job.id)
            to_count = []
        for index in range(job.calls_taken, len(calls)):
            is_counted = self._recounts.have_ended(job.id, to_count, lambda: self._callers.setdefault(job.id))
            if self._room_jobs <= 0 or not is_counted:
                self._context.apply(job, events.CallsLeft(list(calls)))
                if is_counted:
                    self._callers[job.id] = None
                return
            varied = frozenset[str]()
            if isinstance(call := unpack(calls, index), SubmitCall):
                varied = self._varied_by(job, index, call.spec)
                self._submit(job, index, call)
            else:
                self._withdraw(job, call)
            self._context.apply(job, events.CallTaken(varied))
        if not job.counted_calls:
            self._callers.pop(job.id, None)
            self._earlier.pop(job.id, None)
            self._recounts.leave(job.id)

    def _varied_by(self, job: Job, index: int, spec: JobSpec) -> frozenset[str]:
        tables = self._context.tables
        made = (name for call in reversed(range(index)) for name in self._submissions.made_by(job.user, job.id, call))
        before = next((tables.specs[name] for name in made if name in tables.jobs), spec)
        return frozenset(name for name, _ in spec.env.items() ^ before.env.items())

    def _repeated_by(self, job: Job, spec: JobSpec) -> dict[int | None, Job]:
        if job.rerun_of and job.id not in self._earlier:
            made_by = functools.partial(self._submissions.made_by, job.user)
            self._earlier[job.id] = EarlierCalls(self._context.tables, job, made_by)
        return self._earlier[job.id].take(spec) if job.rerun_of else {}

    def _waiting_of(self, job: Job, index: int) -> list[Job]:
        """The jobs of that call which have not ended."""
        made = map(self._context.tables.jobs.get, self._submissions.made_by(job.user, job.id, index))
        return [each for each in made if each and not each.outcome]

    def _withdraw(self, job: Job, withdrawal: Withdrawal) -> None:
        members, waiting = set(withdrawal.members), self._waiting_of(job, withdrawal.call)
        self._room_jobs -= len(members or waiting) + len(waiting) // _DEPENDENCIES_PER_JOB
        for made in waiting:
            if not members or self._context.tables.specs[made.id].member in members:
                self._context.apply(made, events.TerminationWanted("cancelled", stops.Withdrawn(job.id)))

    def _submit(self, job: Job, index: int, call: SubmitCall) -> None:
        """A job that can never run is made all the same, and fails, so that its user sees why the chain has ended."""
        context, own, queue = self._context, self._context.tables.specs[job.id], call.spec.queue
        assert queue
        follows, one_must_fail, unknown = self._followed(job, call)
        spec = replace(call.spec, inputs=own.inputs, bundle=own.bundle, needs=list(follows))
        spec.datasets = self._recounts.datasets_for(job.id, own)
        spec.deliveries, spec.branchings = own.deliveries, own.branchings  # a branch repeats its parent's calls
        spec.sites = sites_left(spec.sites, context.deployment)
        spec.max_time_s = own.max_time_s  # a rerun may have raised it since the call
        spec.content_id = own.content_id  # so it records what it reads, for a repeat under its chain's key
        spec.keeps_inputs, spec.replaces_deliveries_of = False, own.replaces_deliveries_of
        spec.queue = replace(queue, follows=follows, one_must_fail=one_must_fail, submitter=job.id)
        spec.queue.filled_for = _filled_for(own)
        problem = f"it depends on job {unknown[0][:80]}, which is none of yours" if unknown else ""
        if call.is_singleton and spec.queue.filled_for is not None:
            problem = problem or self._shared_with_other_members(job, spec.name, queue.writes, follows)
            others = (each for each in self._namesakes(job, spec.name) if not isinstance(each.state, Ended))
            spec.queue.only_after = sorted({each.id for each in others}.difference(follows), key=int)
            spec.needs += spec.queue.only_after
        spec.queue.chain = place_for(context, spec, is_in_array=len(call.members) > 1)
        specs = [replace(spec, member=member) for member in call.members] or [spec]
        # A chain keeps what its first job may have counted on. A script that names other folders gains nothing by that.
        has_same_folders = spec.env.get(WRITABLE_VARIABLE) == own.env.get(WRITABLE_VARIABLE)
        predates_fence = job.predates_fence(context.tables.meta) and has_same_folders
        try:
            self._submissions.check(job.user, specs, predates_fence=predates_fence)
        except Refusal as refusal:
            problem = str(refusal)
        made = self._submissions.add_for(job, index, specs, self._repeated_by(job, spec), predates_fence=predates_fence)
        self._room_jobs -= len(made) * (1 + len(spec.needs) // _DEPENDENCIES_PER_JOB)
        context.narrate(job, "called", f"its script has submitted job {as_ranges(made)}, as {queue.alias}")
        self._recounts.tell_doubts(job.id, context.tables.jobs[made[0]])
        for name in made if problem else ():
            context.apply(context.tables.jobs[name], events.CannotRun(stops.InputsRefused(problem)))

    def _shared_with_other_members(self, caller: Job, name: str, writes: list[str], follows: Collection[JobId]) -> str:
        """Another member's namesake gives the new job nothing, so it would miss their changes in a common folder."""
        for other in self._namesakes(caller, name) if writes else ():
            queue = self._context.tables.specs[other.id].queue
            if other.id not in follows and queue and (common := set(writes).intersection(queue.writes)):
                return (
                    f"`singleton` puts it after job {other.id}, which is another member's, so it would not see what"
                    f" that writes in {min(common)}. Give each member's jobs a name of their own"
                )
        return ""

    def _followed(self, job: Job, call: SubmitCall) -> tuple[dict[JobId, Ending], list[list[JobId]], list[str]]:
        """Returns what `dependencies_of` does, and the words that name no job."""
        tables, asked = self._context.tables, call.spec.queue.follows if call.spec.queue else {}
        follows, ids = {job.id: asked[CALLER]}, {word: parse_id(word) for word in asked if word != CALLER}
        if not ids and not call.is_singleton:
            return follows, [], []
        catalogs, found = self._catalogs.of_all_jobs(), dict[str, list[Job]]()
        for word in {first_member_behind(each.job) or each.job for each in ids.values()}:
            names = sorted({name for each in catalogs for name in each.by_queue_id(job.user, word)}, key=int)
            found[word] = list(filter(None, map(tables.jobs.get, names)))
        member = _filled_for(tables.specs[job.id])
        for other in self._namesakes(job, call.spec.name) if call.is_singleton else ():
            if member is None or _filled_for(tables.specs[other.id]) in (None, member):
                follows.setdefault(other.id, "any")
        meant = {word: self._meant(job, id, found[first_member_behind(id.job) or id.job]) for word, id in ids.items()}
        named, one_must_fail = dependencies_of((jobs, asked[word]) for word, jobs in meant.items())
        follows, unknown = follows | named, sorted(word for word, jobs in meant.items() if not jobs)
        return {name: follows[name] for name in [job.id, *sorted(follows, key=int)]}, one_must_fail, unknown

    def _namesakes(self, caller: Job, name: str) -> Iterator[Job]:
        tables = self._context.tables
        line = tables.specs[caller.id].branchings
        for catalog in self._catalogs.of_all_jobs():
            for other in filter(None, map(tables.jobs.at_hand, catalog.groups(caller.user, [name]).above(0))):
                spec = tables.specs[other.id]
                if (spec.name, spec.branchings) == (name, line) and self._is_news(other, caller):
                    yield other

    def _is_news(self, namesake: Job, caller: Job) -> bool:
        """Whether it has yet to end, or has changed the caller's directory since the caller was submitted."""
        if not isinstance(namesake.state, Ended):
            return True
        own, theirs = self._context.tables.specs[caller.id], self._context.tables.specs[namesake.id]
        is_had = own.queue is not None and namesake.id in own.queue.follows
        return namesake.state.at > caller.submitted_at and theirs.input_path == own.input_path and not is_had

    def _meant(self, caller: Job, id: QueueId, candidates: Sequence[Job]) -> list[JobId]:
        """Reruns and branches repeat an alias or a member. Of those, it means the one nearest to the caller.

        That is the job of the caller's own call, or else the newest one on the caller's branch.
        """
        specs, best = self._context.tables.specs, dict[int | None, tuple[bool, int, int]]()
        line = specs[caller.id].branchings
        for other in candidates:
            spec = specs[other.id]
            queue, depth = spec.queue or QueueJob(queue="slurm"), len(spec.branchings)
            is_in_line = spec.branchings == line[:depth] or not is_alias(id.job)
            if is_in_line and id.names(other.id, queue.array_id, spec.member, queue.alias):
                nearness = queue.submitter == caller.id, depth, int(other.id)
                best[spec.member] = max(nearness, best.get(spec.member, nearness))
        return [str(number) for _, _, number in best.values()]
