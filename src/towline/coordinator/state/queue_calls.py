"""Makes the jobs that a job has submitted with `sbatch` or `qsub`. `protocol/queue_calls.py` has the rules."""

from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from towline.coordinator.state.context import Context, Transition
from towline.coordinator.state.job_states import HAS_EXIT
from towline.coordinator.state.machine import events
from towline.coordinator.state.records import Job
from towline.coordinator.state.submissions import Submissions
from towline.protocol import stops
from towline.protocol.base import JobId, Refusal
from towline.protocol.job_names import as_ranges
from towline.protocol.queue_calls import CALLER, SubmitCall, is_alias, unpack
from towline.protocol.queue_job import Ending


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

    def _take(self, job: Job, calls: Sequence[bytes]) -> None:
        for index in range(job.calls_taken, len(calls)):
            self._submit(job, index, unpack(calls, index))
            self._context.apply(job, events.CallTaken())

    def _submit(self, job: Job, index: int, call: SubmitCall) -> None:
        """A job that can never run is made all the same, and fails, so that its user sees why the chain has ended."""
        context, own, queue = self._context, self._context.tables.specs[job.id], call.spec.queue
        assert queue
        follows, unknown = self._followed(job, call)
        spec = replace(call.spec, inputs=own.inputs, bundle=own.bundle, datasets=own.datasets, needs=list(follows))
        spec.deliveries, spec.branchings = own.deliveries, own.branchings  # a branch repeats its parent's calls
        spec.queue = replace(queue, follows=follows, submitter=job.id)
        specs = [replace(spec, member=member) for member in call.members] or [spec]
        problem = f"it depends on job {unknown[0][:80]}, which is none of yours" if unknown else ""
        try:
            self._submissions.check(job.user, specs)
        except Refusal as refusal:
            problem = str(refusal)
        made = self._submissions.add_for(job, f"call {index + 1} of job {job.id}", specs)
        context.narrate(job, "called", f"its script has submitted job {as_ranges(made)}, as {queue.alias}")
        for name in made if problem else ():
            context.apply(context.tables.jobs[name], events.CannotRun(stops.InputsRefused(problem)))

    def _followed(self, job: Job, call: SubmitCall) -> tuple[dict[JobId, Ending], list[str]]:
        """Also returns the words that name no job."""
        tables, asked = self._context.tables, call.spec.queue.follows if call.spec.queue else {}
        named = {word: tables.catalog.by_queue_id(job.user, word) for word in asked}
        follows, unknown = {job.id: asked[CALLER]}, asked.keys() - {CALLER}
        if not unknown and not call.is_singleton:
            return follows, []
        # The catalog lacks the jobs that users have not been shown yet, such as those of the script's last call.
        archived = [name for names in named.values() for name in names if name in tables.archive]
        line, meant = tables.specs[job.id].branchings, defaultdict[str, list[JobId]](list)
        for other in [*(tables.jobs[name] for name in sorted(archived, key=int)), *tables.jobs.values()]:
            if other.user != job.user:
                continue
            spec = tables.specs[other.id]
            if call.is_singleton and (spec.name, spec.branchings) == (call.spec.name, line) and not other.outcome:
                follows.setdefault(other.id, "any")
            for word in asked.keys() & {other.id, *((spec.queue.alias, spec.queue.array_id) if spec.queue else ())}:
                if spec.branchings == line[: len(spec.branchings)] or not is_alias(word):
                    meant[word].append(other.id)
        for word, names in meant.items():  # each branch has a job of its own for an alias that its parent was given
            depth = max(len(tables.specs[name].branchings) for name in names)
            follows |= {name: asked[word] for name in names if len(tables.specs[name].branchings) == depth}
            unknown.discard(word)
        return {name: follows[name] for name in [job.id, *sorted(follows, key=int)]}, sorted(unknown)
