"""Jobs that wait for others, and that take files from their outputs.

- A job waits while its spec has `needs` and no `submitted_inputs`. It fails as soon as one of those jobs has ended
  in any way but completed, so it never starts from partial files. Only a batch script can ask for other endings.
- With `needs_at_least` it waits until all have ended, and fails as soon as too few are left to complete. Those that
  have not completed give it nothing.
- Once all have completed, a new tree is stored: its own inputs, with the files that it takes. One commit, made when
  that tree is durable at two sites, puts it in the place of the inputs. From then on the job needs no other.
- Until that commit, the jobs that give it files cannot be removed, so the chunks that the tree names are kept.
- A rerun may need a leg that another rerun has yet to submit again. It follows that chain until the leg has its id.
- Nothing else is stored. A new leader starts the work again.
"""

from collections import defaultdict
from dataclasses import dataclass, field

from msgspec.structs import replace

from towline.coordinator.state.chains.followed import Givers, givers_of, has_settled, why_not_followed
from towline.coordinator.state.chains.last_legs import deciding_job
from towline.coordinator.state.chains.legs import needing, next_repeat, replaced_after
from towline.coordinator.state.chains.removed_side_jobs import forget_unwanted
from towline.coordinator.state.context import Context
from towline.coordinator.state.delivery.inherited_deliveries import inherited_by, named_givers
from towline.coordinator.state.instructions import GatherInputs, ReadAhead, Source
from towline.coordinator.state.job_states import Ended
from towline.coordinator.state.machine.events import CannotRun
from towline.coordinator.state.records import Job
from towline.coordinator.state.sizes import SIZES
from towline.coordinator.state.storage.replication import Copying, Replication
from towline.coordinator.state.storage.retention import Retention
from towline.protocol import stops, waits
from towline.protocol.base import JobId, Refusal
from towline.protocol.identity import Identity
from towline.protocol.job_names import as_ranges
from towline.protocol.jobs import ENDED, InputFrom, JobSpec, Stored
from towline.protocol.steps import spans_of
from towline.store.api import StoreError

_MOST_REASON_CHARS, _MOST_NAMED = 200, 20
_GIVEN_UP = (
    "it would lack the changes of job {}, which was removed, and whose room the stores have needed since. Fetch the job"
    " that submitted this one to where you fetched that job, and submit this one from there"
)

Gathered = Stored | StoreError | Refusal


@dataclass
class _Waiting:
    unfinished: set[JobId]
    obstacle: waits.Obstacle
    givers: set[JobId]  # those of `input_from`
    missing: set[JobId] = field(default_factory=set)  # that have not completed, if it has `needs_at_least`
    followed: Givers = field(default_factory=Givers)  # once all that it needs have ended
    unnamed: set[JobId] = field(default_factory=set)  # those of them that are not among its `needs`
    last_legs: dict[JobId, JobId] = field(default_factory=dict)  # of the `givers` that are members with chains
    failure: stops.StopCause | None = None
    ticket: int | None = None  # of the GatherInputs that is under way
    retry_at_s: float = 0.0
    copying: Copying | None = None


def check_needs(context: Context, who: Identity, specs: list[JobSpec]) -> None:
    """For a new submission. Someone else's job is refused exactly like one that does not exist."""
    for name in {name: None for spec in specs if spec.waits for name in spec.needs}:
        if (job := context.tables.jobs.get(name)) is None or not who.may_see(job.user):
            raise Refusal(f"you have no job {name[:80]}, which this one needs", "unknown_job")
    for spec in specs:
        if spec.waits and (problem := why_not_followed(context, spec)):
            raise Refusal(problem, "invalid")


class Dependencies:
    def __init__(self, context: Context, replication: Replication, retention: Retention) -> None:
        self._context, self._replication, self._retention = context, replication, retention
        self._waiting: dict[JobId, _Waiting] = {}
        self._needed_by: dict[JobId, dict[JobId, None]] = defaultdict(dict)
        self._last_givers: tuple[object, Givers] = None, Givers()
        self._look_at_s = context.now_s
        # A new leader takes a while to look at each job of a long queue, but what they need is kept from the start.
        specs, ended = context.tables.specs, context.tables.index.ended
        self._untracked = {name for name, spec in specs.items() if spec.needs and spec.waits and name not in ended}
        for name in sorted(self._untracked, key=int):
            for needed in specs[name].needs:
                self._needed_by[needed][name] = None

    def tick(self) -> None:
        if self._context.now_s >= self._look_at_s:
            self._look_at_s = self._context.now_s + self._context.timing.lease_s
            forget_unwanted(self._context)

    def awaits_an_end(self, job: Job) -> bool:
        """Whether nothing is to be done for it until a job that it needs ends, which makes it due."""
        return job.id in self._waiting and bool(self._waiting[job.id].unfinished)

    def obstacle(self, job: Job) -> waits.Obstacle | None:
        return self._track(job).obstacle if self._waits(job) else None

    def narrowed(self, job: Job, obstacle: waits.AwaitsJobs) -> waits.AwaitsJobs:
        """For display, less the jobs that have ended since. The scheduler need not hear of each."""
        left = self._waiting[job.id].unfinished if job.id in self._waiting else ()
        if obstacle.at_least is not None or not 0 < len(left) < len(self._context.tables.specs[job.id].needs):
            return obstacle
        jobs = _jobs(list(left)) if len(left) <= _MOST_NAMED else f"{len(left):,} more jobs"
        return replace(obstacle, jobs=jobs)

    def taken_from(self, job: Job) -> list[str]:
        """The patterns by which waiting jobs take its files."""
        specs = (self._context.tables.specs[name] for name in self._needed_by.get(job.id, ()))
        return sorted({taken.pattern for spec in specs for taken in spec.input_from if job.id in taken.jobs})

    def refuse_removal(self, job: Job) -> None:
        """Those that waited for another ending fail, and read nothing of it."""
        if waiting := [name for name in self._needed_by.get(job.id, ()) if self._reads(name, job)]:
            text = f"job {job.id} cannot be removed yet, since {_jobs(list(waiting))} must first start from it"
            raise Refusal(text, "needed")

    def note_removal(self, name: JobId) -> None:
        """Judges those that wait for it again, as a new leader would."""
        for waiter in self._needed_by.get(name, ()):
            if waiting := self._waiting.get(waiter):
                if name not in waiting.unnamed:
                    self._note(waiter, name)
                self._context.due[waiter] = None

    def advance(self, job: Job) -> None:
        if not self._waits(job):
            self._forget(job)
            return self._tell_those_waiting(job) if job.outcome else None
        self._follow_repeats(job)
        waiting, context = self._track(job), self._context
        if waiting.failure:
            context.apply(job, CannotRun(waiting.failure))
        elif waiting.copying:
            self._follow_copy(job, waiting, waiting.copying)
        elif waiting.unfinished or waiting.ticket is not None or context.now_s < waiting.retry_at_s:
            pass
        elif context.tables.specs[job.id].keeps_inputs:
            self._release(job, context.tables.specs[job.id].inputs)
        elif cause := self._needs_no_rescue(job):
            context.apply(job, CannotRun(cause))
        elif (spec := context.tables.specs[job.id]).input_from or (spec.queue and spec.queue.follows):
            self._gather(job, waiting)
        else:
            self._release(job, context.tables.specs[job.id].inputs)

    def _follow_repeats(self, job: Job) -> None:
        """If a chain ends before it has submitted a needed leg again, the old leg counts."""
        context, tables = self._context, self._context.tables
        spec = tables.specs[job.id]
        callers, new_ids = dict(spec.awaits_repeats), dict[JobId, JobId]()
        for name in callers:
            while name not in new_ids and (
                not (caller := tables.jobs.get(callers[name])) or has_settled(context, caller)
            ):
                leg, repeat = next_repeat(context, name, callers[name]) or (name, name)
                (new_ids if leg == name else callers)[name] = repeat
        if new_ids or callers != spec.awaits_repeats:
            self._forget(job)
            context.before_change(job)
            tables.specs.put(job.id, needing(replace(spec, awaits_repeats=callers), new_ids))
            context.touch(job.id)

    def gathered(self, name: JobId, ticket: int, result: Gathered) -> None:
        context, waiting = self._context, self._waiting.get(name)
        if waiting is None or waiting.ticket != ticket:
            return
        waiting.ticket = None
        if isinstance(result, Stored):
            sites = list(dict.fromkeys([*result.sites, *self._sites_with_parts(name)]))
            waiting.copying = self._replication.begin(result.root, sites, sites, lambda: context.touch(name))
        elif isinstance(result, Refusal) or result.code == "invalid":
            waiting.failure = stops.InputsRefused(str(result))
        else:
            self._try_again(waiting, str(result))
        context.touch(name)

    def _waits(self, job: Job) -> bool:
        return job.outcome is None and self._context.tables.specs[job.id].waits

    def _track(self, job: Job) -> _Waiting:
        if (waiting := self._waiting.get(job.id)) is None:
            spec = self._context.tables.specs[job.id]
            may_fail = bool(spec.queue and (spec.queue.only_after or set(spec.queue.follows.values()) - {"ok"}))
            obstacle = waits.AwaitsJobs(_jobs(spec.needs), spec.needs_at_least, may_fail)
            givers = {name for taken in spec.input_from for name in taken.jobs}
            waiting = self._waiting[job.id] = _Waiting(set(spec.needs), obstacle, givers)
            if problem := why_not_followed(self._context, spec):
                waiting.failure = stops.InputsRefused(problem)
            for name in spec.needs:
                self._needed_by[name][job.id] = None
                self._note(job.id, name)
            for name in spec.awaits_repeats.values():
                waiting.unnamed.add(name)
                self._needed_by[name][job.id] = None
        return waiting

    def _is_met(self, waiter: JobId, needed: Job) -> bool:
        """To cancel a job ends its chain, which a script that always submits itself would otherwise carry on."""
        if (spec := self._context.tables.specs[waiter]).keeps_inputs or needed.id in spec.awaits_repeats:
            return needed.outcome is not None
        queue = spec.queue
        ending = queue.follows.get(needed.id, "any" if needed.id in queue.only_after else "ok") if queue else "ok"
        if needed.outcome is None or (needed.outcome == "cancelled" and queue and needed.id == queue.submitter):
            return False
        return ending == "any" or (not _was_not_needed(needed) and (ending == "ok") == (needed.outcome == "completed"))

    def _needs_no_rescue(self, job: Job) -> stops.StopCause | None:
        """For when all that it follows have ended."""
        tables = self._context.tables
        for group in queue.one_must_fail if (queue := tables.specs[job.id].queue) else ():
            ended = [each for each in map(tables.jobs.get, group) if each]
            if ended and all(each.outcome == "completed" or _was_not_needed(each) for each in ended):
                return _why_unmet(ended[0].id, ended[0])
        return None

    def _reads(self, waiter: JobId, needed: Job) -> bool:
        """A job whose last files cannot be copied may be removed, and those that need it then fail."""
        is_unnamed = waiter in self._waiting and needed.id in self._waiting[waiter].unnamed
        return has_settled(self._context, needed) and (is_unnamed or self._is_met(waiter, needed))

    def _note(self, waiter: JobId, name: JobId) -> None:
        waiting, needed = self._waiting[waiter], self._context.tables.jobs.get(name)
        if name in self._context.tables.specs[waiter].awaits_repeats:
            return
        if needed and needed.awaits_delivery(self._context.tables.specs[name]):
            return
        spec, has_ended = self._context.tables.specs[waiter], needed is None or needed.outcome is not None
        if (least := spec.needs_at_least) is not None and has_ended and not (needed and needed.outcome == "completed"):
            waiting.unfinished.discard(name)
            waiting.missing.add(name)
            if len(spec.needs) - len(waiting.missing) < least and not waiting.failure:
                waiting.failure = stops.TooFewCompleted(least, _jobs(spec.needs), _jobs(list(waiting.missing)))
        elif needed and self._is_met(waiter, needed):
            if has_settled(self._context, needed):
                waiting.unfinished.discard(name)
        elif has_ended:
            waiting.failure = waiting.failure or _why_unmet(name, needed)

    def _tell_those_waiting(self, ended: Job) -> None:
        for name in self._needed_by.get(ended.id, ()):
            if (waiting := self._waiting.get(name)) and ended.id in waiting.unfinished:
                self._note(name, ended.id)
                if waiting.failure or not waiting.unfinished:
                    self._wake(name)
                elif ended.outcome == "completed" and ended.id not in waiting.unfinished:
                    self._read_ahead(name, ended)
            if waiting and ended.id in waiting.unnamed:
                self._wake(name)

    def _wake(self, waiter: JobId) -> None:
        """Many arrays may wait for one job."""
        context = self._context
        (context.due if len(context.due) < SIZES.jobs_per_turn else context.due_later)[waiter] = None

    def _read_ahead(self, waiter: JobId, ended: Job) -> None:
        """An analysis then waits only for the listings of its last members."""
        specs, stored = self._context.tables.specs, self._replication.stored
        if ended.output and ended.id in self._waiting[waiter].givers:
            source = Source(ended.id, stored(ended.output), "", "", stored(specs[ended.id].inputs))
            self._context.instruct(ReadAhead(source))

    def _sites_with_parts(self, name: JobId) -> list[str]:
        """The sites that hold most of the data come first, so that the least is copied."""
        tables, held = self._context.tables, defaultdict[str, int](int)
        spec = _without(tables.specs[name], self._waiting[name].missing)
        outputs = [tables.jobs[giver].output for taken in spec.input_from for giver in taken.jobs]
        outputs += [(each.result or each.inputs).root for each in self._waiting[name].followed.ended.values()]
        for root in filter(None, [*outputs, spec.inputs]):
            for site in self._replication.holders(root):
                held[site] += 1
        return sorted(held, key=lambda site: (not self._replication.storage[site].reachable, -held[site]))

    def _gather(self, job: Job, waiting: _Waiting) -> None:
        context, replication, asked = self._context, self._replication, self._context.tables.specs[job.id]
        if not self._has_last_legs(job, asked, waiting):
            return
        spec = _without(asked, waiting.missing)
        givers, sources = self._find_givers(job, spec, waiting), []
        if givers.awaited:
            waiting.obstacle = waits.AwaitsJobs(_jobs(givers.awaited), may_fail=True)
            return
        if givers.problem:
            context.apply(job, CannotRun(stops.InputsRefused(givers.problem)))
            return
        for name, followed in givers.ended.items():
            if (removed := context.tables.removed_side_jobs.get(name)) and removed.is_given_up:
                context.apply(job, CannotRun(stops.InputsRefused(_GIVEN_UP.format(name))))
                return
            if replication.is_lost((followed.result or followed.inputs).root):
                context.apply(job, CannotRun(stops.NeededOutputDestroyed(name)))
                return
        for each, giver in (
            (taken, waiting.last_legs.get(name, name)) for taken in spec.input_from for name in taken.jobs
        ):
            if (output := context.tables.jobs[giver].result) is None or replication.is_lost(output):
                context.apply(job, CannotRun(stops.NeededOutputDestroyed(giver)))
                return
            inputs = replication.stored(context.tables.specs[giver].inputs)
            submission = context.tables.jobs[giver].submission
            sources.append(Source(giver, replication.stored(output), each.pattern, each.directory, inputs, submission))
        sites = list(dict.fromkeys([*self._sites_with_parts(job.id), *replication.storage]))
        sites.sort(key=lambda site: not replication.storage[site].reachable or replication.storage[site].usage.full)
        self._retention.open_upload(_hold_of(job), _hold_of(job))
        waiting.ticket = context.new_ticket()
        if not waiting.retry_at_s:
            waiting.obstacle = waits.GatheringInputs(_jobs(spec.needs))
        order = GatherInputs(waiting.ticket, job.id, _hold_of(job), replication.stored(spec.inputs), sources, sites)
        order.absent = _not_given(asked, waiting.missing)
        order.submission, order.submitted_ns = job.submission, int(job.submitted_at * 1e9)
        if queue := spec.queue:
            order.submitter, order.received = givers.ended.get(queue.submitter), queue.received
            order.followed = [each for each in givers.ended.values() if each is not order.submitter]
        context.instruct(order)

    def _has_last_legs(self, job: Job, spec: JobSpec, waiting: _Waiting) -> bool:
        """Of the members that give it files. If not, it waits for the next of them, or has failed."""
        context, least = self._context, len(spec.needs) if spec.needs_at_least is None else spec.needs_at_least
        for name in sorted(waiting.givers - waiting.missing - waiting.last_legs.keys(), key=int):
            if not (member := context.tables.jobs[name]).calls_taken or context.tables.specs[name].member is None:
                continue
            last = deciding_job(context, member)
            if last.state in ENDED and (last.state != "completed" or last.is_removed):
                waiting.missing.add(name)
                if len(spec.needs) - len(waiting.missing) >= least:
                    continue
                context.apply(job, CannotRun(_why_unmet(last.id, context.tables.jobs.get(last.id))))
                return False
            if last.id not in spec.needs:
                waiting.unnamed.add(last.id)
                self._needed_by[last.id][job.id] = None
            if last.state not in ENDED:
                waiting.obstacle = waits.AwaitsJobs(f"job {last.id}, of the chain of job {name},", may_fail=True)
                return False
            waiting.last_legs[name] = last.id
        return True

    def _find_givers(self, job: Job, spec: JobSpec, waiting: _Waiting) -> Givers:
        """Keeps them from being removed. The members of an array come in a row, and mostly have the same ones."""
        context = self._context
        asked = job.submission, spec.input_path, spec.queue and spec.queue.follows, context.now_s, context.garbage_marks
        if self._last_givers[0] != asked or self._last_givers[1].awaited:
            self._last_givers = asked, givers_of(context, self._replication, job, spec)
        waiting.followed = givers = self._last_givers[1]
        for name in {*givers.ended, *givers.awaited}.difference(spec.needs):
            waiting.unnamed.add(name)
            self._needed_by[name][job.id] = None
        return givers

    def _follow_copy(self, job: Job, waiting: _Waiting, copying: Copying) -> None:
        if copying.durable:
            self._replication.record(copying)
            self._release(job, copying.root)
        elif copying.lost or copying.stuck_for_s() > self._context.timing.patience_s:
            self._replication.end(copying)  # the only copy of the new tree may be the one that is out of reach
            waiting.copying = None
            self._try_again(waiting, copying.lost or str(copying.trouble))
        elif copying.trouble:
            waiting.obstacle = waits.InputsNotDurable(copying.trouble)

    def _try_again(self, waiting: _Waiting, problem: str) -> None:
        waiting.obstacle = waits.InputsNotGathered(problem)
        waiting.retry_at_s = self._context.now_s + self._context.timing.order_repeat_s

    def _release(self, job: Job, inputs: str) -> None:
        context, spec = self._context, self._context.tables.specs[job.id]
        context.before_change(job)
        queue, givers = spec.queue, self._waiting[job.id].followed
        beside, failed = spans_of(sorted(givers.beside)), spans_of(sorted(givers.failed_beside))
        if spec.keeps_inputs:
            spec = replace(spec, replaces_deliveries_of=replaced_after(context, spec))
        elif queue and queue.follows:
            queue = replace(queue, beside=beside, failed_beside=failed)
        names = (name for name in named_givers(spec) if name in context.tables.jobs)
        spec = replace(spec, inherited_deliveries=inherited_by(spec, (context.tables.specs[name] for name in names)))
        context.tables.specs.put(job.id, replace(spec, inputs=inputs, submitted_inputs=spec.inputs, queue=queue))
        context.garbage_marks += 1
        context.promise(job.id)
        spec = _without(spec, missing := self._waiting[job.id].missing)
        verb = "completed" if all(context.tables.jobs[name].outcome == "completed" for name in spec.needs) else "ended"
        gave = bool(spec.input_from and not spec.keeps_inputs) or inputs != spec.inputs
        texts = [f"{_jobs(spec.needs)} {verb}" + ", and gave it files" * gave] if spec.needs else []
        texts += [f"it does without {_jobs(list(missing))}, which did not complete"] if missing else []
        context.narrate(job, "ready", "; ".join(texts))
        self._forget(job)

    def _forget(self, job: Job) -> None:
        if _hold_of(job) in self._context.tables.uploads:
            self._retention.close_upload(_hold_of(job))
        if (waiting := self._waiting.pop(job.id, None)) is None and job.id not in self._untracked:
            return
        self._untracked.discard(job.id)
        if waiting and waiting.copying:
            self._replication.end(waiting.copying)
        for name in (*self._context.tables.specs[job.id].needs, *(waiting.unnamed if waiting else ())):
            self._needed_by[name].pop(job.id, None)
            if not self._needed_by[name]:
                del self._needed_by[name]


def _was_not_needed(job: Job) -> bool:
    return isinstance(job.state, Ended) and stops.was_not_needed(job.state.cause)


def _why_unmet(name: JobId, needed: Job | None) -> stops.StopCause:
    if needed and _was_not_needed(needed):
        return stops.FollowsUnneeded(name)
    return stops.NeededJobEnded(name, needed.outcome if needed else None)


def _without(spec: JobSpec, missing: set[JobId]) -> JobSpec:
    """The spec as if it had never named these jobs."""
    if not missing:
        return spec
    taken = (replace(each, jobs=[job for job in each.jobs if job not in missing]) for each in spec.input_from)
    spec = replace(spec, needs=[job for job in spec.needs if job not in missing])
    spec.input_from = [each for each in taken if each.jobs]
    if queue := spec.queue:
        spec.queue = replace(queue, follows={job: end for job, end in queue.follows.items() if job not in missing})
    return spec


def _not_given(spec: JobSpec, missing: set[JobId]) -> list[InputFrom]:
    """What the job would have taken from these."""
    taken = (replace(each, jobs=[job for job in each.jobs if job in missing]) for each in spec.input_from)
    return [each for each in taken if each.jobs]


def _hold_of(job: Job) -> str:
    """The hold for the job's gathered inputs.

    It is also the owner that the hold counts under: no user has that name.
    """
    return f"inputs of {job.id}"


def _jobs(ids: list[JobId]) -> str:
    text = as_ranges(ids)
    return f"job{'s' * (len(ids) > 1)} {text}" if len(text) <= _MOST_REASON_CHARS else f"{len(ids):,} jobs"
