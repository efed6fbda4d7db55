"""Makes the jobs that a job has submitted with `sbatch` or `qsub`. `protocol/queue_calls.py` has the rules."""

from collections.abc import Sequence

from msgspec.structs import replace

from towline.coordinator.state.context import Context, Transition
from towline.coordinator.state.job_states import HAS_EXIT, Ended
from towline.coordinator.state.machine import events
from towline.coordinator.state.records import Job
from towline.coordinator.state.submissions import Submissions
from towline.protocol import stops
from towline.protocol.base import JobId, Refusal
from towline.protocol.causes import Failure
from towline.protocol.job_names import as_ranges
from towline.protocol.queue_calls import CALLER, SubmitCall, Withdrawal, first_member_behind, is_alias, unpack
from towline.protocol.queue_ids import QueueId, parse_id
from towline.protocol.queue_job import Ending, QueueJob, dependencies_of

_WOULD_RECUR = stops.CannotCheckpoint | stops.NeverFits | stops.RepeatedFault | stops.StepTooLong


def _ends_its_chain(cause: stops.StopCause | None) -> bool:
    """No script counts on such a failure. Its next leg would meet the same one, and so on for ever."""
    return cause.is_refusal if isinstance(cause, Failure) else isinstance(cause, _WOULD_RECUR)


class QueueCalls:
    def __init__(self, context: Context, submissions: Submissions) -> None:
        self._context, self._submissions = context, submissions
        context.observers.append(self._follow)

    def _follow(self, job: Job, transition: Transition) -> None:
        event, before = transition.event, transition.before
        if isinstance(event, events.CutCounted):
            self._take(job, next(each.calls for each in transition.candidates if each.cut == event.cut))
        elif isinstance(event, events.ExitCounted) and isinstance(before, HAS_EXIT) and before.exit:
            self._take(job, before.exit.calls)
        if isinstance(job.state, Ended) and _ends_its_chain(job.state.cause):
            for made in (each for index in range(job.calls_taken) for each in self._waiting_of(job, index)):
                self._context.apply(made, events.CannotRun(stops.ChainEnded(job.id)))

    def _take(self, job: Job, calls: Sequence[bytes]) -> None:
        for index in range(job.calls_taken, len(calls)):
            if isinstance(call := unpack(calls, index), SubmitCall):
                self._submit(job, index, call)
            else:
                self._withdraw(job, call)
            self._context.apply(job, events.CallTaken())

    def _waiting_of(self, job: Job, index: int) -> list[Job]:
        """The jobs of that call which have not ended."""
        made = map(self._context.tables.jobs.get, self._submissions.made_by(job, index))
        return [each for each in made if each and not each.outcome]

    def _withdraw(self, job: Job, withdrawal: Withdrawal) -> None:
        members = set(withdrawal.members)
        for made in self._waiting_of(job, withdrawal.call):
            if not members or self._context.tables.specs[made.id].member in members:
                self._context.apply(made, events.TerminationWanted("cancelled", stops.Withdrawn(job.id)))

    def _submit(self, job: Job, index: int, call: SubmitCall) -> None:
        """A job that can never run is made all the same, and fails, so that its user sees why the chain has ended."""
        context, own, queue = self._context, self._context.tables.specs[job.id], call.spec.queue
        assert queue
        follows, one_must_fail, unknown = self._followed(job, call)
        spec = replace(call.spec, inputs=own.inputs, bundle=own.bundle, datasets=own.datasets, needs=list(follows))
        spec.deliveries, spec.branchings = own.deliveries, own.branchings  # a branch repeats its parent's calls
        spec.queue = replace(queue, follows=follows, one_must_fail=one_must_fail, submitter=job.id)
        specs = [replace(spec, member=member) for member in call.members] or [spec]
        problem = f"it depends on job {unknown[0][:80]}, which is none of yours" if unknown else ""
        try:
            self._submissions.check(job.user, specs)
        except Refusal as refusal:
            problem = str(refusal)
        made = self._submissions.add_for(job, index, specs)
        context.narrate(job, "called", f"its script has submitted job {as_ranges(made)}, as {queue.alias}")
        for name in made if problem else ():
            context.apply(context.tables.jobs[name], events.CannotRun(stops.InputsRefused(problem)))

    def _followed(self, job: Job, call: SubmitCall) -> tuple[dict[JobId, Ending], list[list[JobId]], list[str]]:
        """Returns what `dependencies_of` does, and the words that name no job."""
        tables, asked = self._context.tables, call.spec.queue.follows if call.spec.queue else {}
        follows, ids = {job.id: asked[CALLER]}, {word: parse_id(word) for word in asked if word != CALLER}
        if not ids and not call.is_singleton:
            return follows, [], []
        # The catalog lacks the jobs that users have not been shown yet, such as those of the script's last call.
        found: dict[str, list[Job]] = {first_member_behind(each.job) or each.job: [] for each in ids.values()}
        listed = {name for word in found for name in tables.catalog.by_queue_id(job.user, word)}
        archived = sorted((name for name in listed if name in tables.archive), key=int)
        line = tables.specs[job.id].branchings
        for other in [*(tables.jobs[name] for name in archived), *tables.jobs.values()]:
            if other.user != job.user:
                continue
            spec = tables.specs[other.id]
            if (
                call.is_singleton
                and (spec.name, spec.branchings) == (call.spec.name, line)
                and self._is_news(other, job)
            ):
                follows.setdefault(other.id, "any")
            for word in found.keys() & {other.id, *((spec.queue.alias, spec.queue.array_id) if spec.queue else ())}:
                found[word].append(other)
        meant = {word: self._meant(job, id, found[first_member_behind(id.job) or id.job]) for word, id in ids.items()}
        named, one_must_fail = dependencies_of((jobs, asked[word]) for word, jobs in meant.items())
        follows, unknown = follows | named, sorted(word for word, jobs in meant.items() if not jobs)
        return {name: follows[name] for name in [job.id, *sorted(follows, key=int)]}, one_must_fail, unknown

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
