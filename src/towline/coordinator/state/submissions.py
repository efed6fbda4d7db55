"""Accepting jobs, and forgetting them.

The jobs of a submission come to exist together, in one commit, and only once all their inputs are durable at two
sites. The same commit stores the submission's key, so a retry finds either all of them or none. Anything
but a retry is refused under that key.
"""

import dataclasses
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from towline.coordinator.state.admission import check_deliveries, check_key, check_specs
from towline.coordinator.state.cells import with_sized_cells, words_on_cells
from towline.coordinator.state.chains.followed import has_settled
from towline.coordinator.state.chains.legs import needing
from towline.coordinator.state.chains.recounts import Recounts
from towline.coordinator.state.context import Context
from towline.coordinator.state.delivery.deliveries import first_record
from towline.coordinator.state.instructions import AnswerSubmission
from towline.coordinator.state.job_states import Queued
from towline.coordinator.state.keys import fingerprint, refuse_incomparable, require_repeat
from towline.coordinator.state.lifecycle import describe, introduce
from towline.coordinator.state.machine.events import (
    Branched,
    Continued,
    DeliveryGivenUp,
    KeyGivenUp,
    Repeated,
    RerunMade,
)
from towline.coordinator.state.records import Job, Submission
from towline.coordinator.state.repeats import Repeats
from towline.coordinator.state.storage.replication import Copying, Replication
from towline.coordinator.state.storage.retention import Retention, key_of_call, submission_name
from towline.coordinator.state.story import page_keys
from towline.coordinator.state.tied_events import inherited_puts
from towline.protocol.api import roots_of
from towline.protocol.base import Digest, JobId, Refusal
from towline.protocol.cells import sizes_to_pack, warnings_on_cells
from towline.protocol.jobs import JobSpec
from towline.protocol.levels import FIRST_LEVEL, LEVEL
from towline.protocol.user_events import UserEvent
from towline.store.manifest import digest_of_list

MAX_OPEN_JOBS = 200_000  # that have not ended
MAX_JOBS = 1_000_000
MAX_PENDING_PER_USER = 64
COPY_WINDOW = 64
SWEEP_PAGES = 2000


Start = Continued | Branched | None  # None: its inputs


@dataclass
class _Pending:
    ticket: int
    user: str
    specs: list[JobSpec]
    uploaded: dict[Digest, str]  # the site of each root that the client has stored
    waiting: deque[Digest]
    starts: Sequence[Start]  # only reruns and branches have any
    listed: dict[Digest, list[Digest]]  # one root lists all of those. Its digest is worked out here, so it lacks none
    once: str
    reruns: Sequence[JobId]
    puts: Sequence[list[UserEvent]]  # for each of `reruns`, those that the new job gets too
    replaced: Sequence[JobId]
    copying: list[Copying] = field(default_factory=list)
    durable: list[Copying] = field(default_factory=list)


class Submissions:
    def __init__(self, context: Context, replication: Replication, retention: Retention, recounts: Recounts) -> None:
        self._context = context
        self._replication = replication
        self._retention, self._recounts = retention, recounts
        self.repeats = Repeats(context)
        self._pending: dict[str, _Pending] = {}
        self._changed: dict[str, None] = {}
        tables, unarchived = context.tables, context.tables.jobs.keys()
        # A removed job's story is deleted a little at a time, to keep commits small.
        self._orphan_pages = [key for key in tables.stories if key.partition("/")[0] not in unarchived]

    def check(self, user: str, specs: list[JobSpec], *, predates_fence: bool = False) -> None:
        context = self._context
        check_specs(specs, context.deployment)
        is_fenced = context.tables.meta.fenced_from_job > 0 and not predates_fence
        check_deliveries(specs, user, context.deployment, is_fenced=is_fenced)
        shapes = {(*s.sizes, *sizes_to_pack(s), *s.sites): s for s in with_sized_cells(context, specs)}
        for spec in shapes.values():
            shape = describe("", user, spec)
            shape.uncut_s = None  # an estimate that fits no pilot fails only its own job
            if reason := context.scheduler.refusal(shape):
                raise Refusal(reason, "never_fits")
        tables, new = context.tables, [*specs, *(spec for each in self._pending.values() for spec in each.specs)]
        if len(tables.jobs) - len(tables.index.ended) + len(new) > MAX_OPEN_JOBS:
            text = f"at most {MAX_OPEN_JOBS:,} jobs may wait or run at once; submit these when some have ended"
            raise Refusal(text, "full")
        if len(tables.jobs) + len(tables.archive) + len(new) > MAX_JOBS:
            raise Refusal(f"a deployment keeps at most {MAX_JOBS:,} jobs; remove some that have ended", "full")
        tables.require_room_for(new)

    def known(self, user: str, key: str) -> list[JobId] | None:
        submission = self._context.tables.submissions.get(submission_name(user, key))
        return submission.jobs if submission else None

    def check_key_is_free_for(
        self, user: str, key: str, specs: list[JobSpec], *, uploaded: bool, once: str = ""
    ) -> None:
        """Until the files are `uploaded`, only the outline of the specs is known."""
        tables, name = self._context.tables, submission_name(user, key)
        if pending := self._pending.get(name):
            require_repeat(specs, pending.specs, "a submission that is under way", fully=uploaded)
        elif submission := tables.submissions.get(name):
            jobs = submission.jobs
            owner = f"job {jobs[0]}" if len(jobs) == 1 else f"jobs {jobs[0]}-{jobs[-1]}"
            if submission.level == FIRST_LEVEL:  # that release describes the same job in another way
                raise refuse_incomparable(owner)
            owner += ", of an earlier release" * (submission.level < LEVEL)  # which may have chosen other files to send
            earlier = [tables.specs.get(job) or submission.removed.get(job, "") for job in jobs]
            require_repeat(self._less_later_namesakes(specs, earlier), earlier, owner, fully=uploaded)
            if uploaded:
                submission.asked_in = tables.meta.revision
                if once != submission.once:  # another request gets these jobs, so the first cannot take them back
                    submission.once = ""
                tables.submissions.put(name, submission)

    def _less_later_namesakes(self, specs: list[JobSpec], earlier: list[JobSpec | str]) -> list[JobSpec]:
        """A script that is run again repeats a job and then needs it by name, which by now means a later cycle's.

        So a needed job is left out of the comparison if those first needed have been repeated since it was submitted.
        """
        tables, specs = self._context.tables, list(specs)

        def asked_in(job: JobId) -> int:
            return tables.submissions[tables.jobs[job].submission].asked_in if job in tables.jobs else -1

        for index, (spec, old) in enumerate(zip(specs, earlier, strict=False)):
            if spec.needs_id and isinstance(old, JobSpec) and (replaced := set(old.needs).difference(spec.needs)):
                repeated_in = min(map(asked_in, replaced))
                specs[index] = replace(spec, needs=[job for job in spec.needs if asked_in(job) >= repeated_in])
        return specs

    def submit(
        self,
        user: str,
        key: str,
        specs: list[JobSpec],
        starts: Sequence[Start] = (),
        *,
        new_roots: Sequence[Digest] = (),
        uploaded_to: str = "",
        listed: bool = False,
        once: str = "",
        reruns: Sequence[JobId] = (),
        replaced: Sequence[JobId] = (),
    ) -> list[JobId] | int:
        """Returns the jobs if the key is known, and else the ticket of an AnswerSubmission to come.

        `starts`, if any, says for each spec from which checkpoint it goes on.
        `reruns`, if any, has for each the job that it repeats. A new job that needs one of those waits for its repeat.
        `replaced` are those, and the later legs that they will submit again.
        """
        check_key(key)
        name = submission_name(user, key)
        jobs = self.known(user, key)
        if jobs is not None:
            self._retention.close_upload(name)
            self._context.garbage_marks += 1
        self.check_key_is_free_for(user, key, specs, uploaded=True, once=once)
        if jobs is not None:
            return jobs
        if self.repeats.knows(user, once):
            raise Refusal("this submission has been withdrawn, or its jobs removed", "withdrawn")
        if name not in self._pending:
            if (upload := self._context.tables.uploads.get(name)) and upload.refusal:
                raise Refusal(upload.refusal, "storage")
            self.check(user, specs)
            if sum(pending.user == user for pending in self._pending.values()) >= MAX_PENDING_PER_USER:
                raise Refusal("too many of your submissions are under way; try again shortly", "busy")
            puts = [
                inherited_puts(self._context.tables.jobs[old], from_checkpoint=isinstance(start, Continued))
                for old, start in zip(reruns, starts, strict=False)
            ]
            lists = {digest_of_list(new_roots): list(new_roots)} if listed else {}
            uploaded = dict.fromkeys(lists or new_roots, uploaded_to)
            needed = dict.fromkeys([*roots_of(specs), *_inherited_roots(starts, puts)])
            covered = set(new_roots)
            roots = deque([*uploaded, *(root for root in needed if root not in covered)])
            self._pending[name] = _Pending(
                self._context.new_ticket(), user, specs, uploaded, roots, starts, lists, once, reruns, puts, replaced
            )
            self._changed[name] = None
            self._retention.note_used([name])
        return self._pending[name].ticket

    def withdraw(self, user: str, key: str, once: str) -> list[JobId]:
        """Returns the jobs that this very request has made already. They give up the key."""
        name = submission_name(user, key)
        self.repeats.add(user, once)
        if (pending := self._pending.get(name)) and pending.once == once:
            self._answer(name, Refusal("this submission has been withdrawn", "withdrawn"))
        if name not in self._pending:
            self._retention.close_upload(name)
            self._context.garbage_marks += 1
        tables, apart = self._context.tables, submission_name(user, f"{key}\0{once}")
        if (submission := tables.submissions.get(name)) and once and submission.once == once:
            tables.submissions.drop(name)
            tables.submissions.put(apart, submission)
            for job in filter(None, map(tables.jobs.get, submission.jobs)):
                self._context.apply(job, KeyGivenUp(apart))
        return tables.submissions[apart].jobs if apart in tables.submissions else []

    def refuse_all(self, refusal: Refusal) -> None:
        for name in list(self._pending):
            self._answer(name, refusal)

    def remove(self, job: Job) -> None:
        tables = self._context.tables
        submission = tables.submissions[job.submission]
        submission.removed[job.id] = fingerprint(tables.specs[job.id])
        tables.submissions.put(job.submission, submission)
        self._context.before_change(job)
        tables.drop_job(job.id)
        self._orphan_pages += page_keys(job)
        self._context.garbage_marks += 1
        self._context.touch(job.id)
        self._context.promise(job.id)

    def forget_keys(self, removed: list[Job]) -> None:
        tables = self._context.tables
        for name in dict.fromkeys(job.submission for job in removed):
            if not any(job in tables.jobs for job in tables.submissions[name].jobs):
                tables.submissions.drop(name)

    def tick(self) -> None:
        self._changed.update(dict.fromkeys(self._pending))
        self._retention.note_used(self._pending)
        for key in self._orphan_pages[-SWEEP_PAGES:]:
            self._context.tables.stories.drop(key)
        del self._orphan_pages[-SWEEP_PAGES:]

    @property
    def has_work(self) -> bool:
        return bool(self._changed)

    def settle(self) -> bool:
        """Returns whether to be called again, in a commit of its own: each takes at most one large submission."""
        accepted = 0
        while self._changed and accepted < COPY_WINDOW:
            name = next(iter(self._changed))
            if pending := self._pending.get(name):
                accepted += self._advance(name, pending)
            del self._changed[name]
        return bool(self._changed)

    def _advance(self, name: str, pending: _Pending) -> int:
        """Returns how many jobs it has made."""
        context = self._context
        begun = pending.durable + pending.copying  # one that was durable may have lost a disk since
        pending.durable = [copying for copying in begun if copying.durable]
        pending.copying = [copying for copying in begun if not copying.durable]
        while pending.waiting and len(pending.copying) < COPY_WINDOW:
            root = pending.waiting.popleft()
            sources = [pending.uploaded[root]] if root in pending.uploaded else self._replication.holders(root)
            prefer = [*sources[:1], *self._replication.stored(root).sites, *pending.specs[0].sites]
            copying = self._replication.begin(
                root, sources, prefer, lambda: self._changed.setdefault(name), urgent=True
            )
            pending.copying.append(copying)
        for copying in pending.copying:
            if copying.lost:
                self._answer(name, Refusal(f"the inputs are no longer stored; submit again ({copying.lost})", "lost"))
                return 0
            if copying.stuck_for_s() > context.timing.stuck_submission_s:
                text = f"the inputs cannot be stored at {context.deployment.copies} sites: {copying.trouble}"
                self._answer(name, Refusal(text, "storage"))
                return 0
        if pending.copying:
            return 0
        if pending.starts and not self._recounts.have_ended(
            name, pending.specs, lambda: self._changed.setdefault(name)
        ):
            return 0
        self._answer(name, self._accept(name, pending))
        return len(pending.specs)

    def _accept(self, name: str, pending: _Pending) -> list[JobId]:
        context, tables = self._context, self._context.tables
        for copying in pending.durable:
            for root in pending.listed.get(copying.root, [copying.root]):
                self._replication.record(dataclasses.replace(copying, root=root))
        for earlier in filter(None, map(tables.jobs.get, pending.replaced)):  # the rerun delivers to the same places
            context.apply(earlier, DeliveryGivenUp())
        jobs, repeats = [], {old: str(tables.meta.next_job + index) for index, old in enumerate(pending.reruns)}
        for index, spec in enumerate(with_sized_cells(context, pending.specs)):
            job = self._new_job(str(tables.meta.next_job), pending.user, name, spec)
            if spec.queue and spec.member is not None and not spec.queue.array_id:
                spec = replace(spec, queue=replace(spec.queue, array_id=str(tables.meta.next_job - index)))
                spec = _in_turn(spec, job.id) if index else spec
            if pending.starts and spec.datasets:
                spec = replace(spec, datasets=self._recounts.datasets_for(name, spec))
            tables.meta.next_job += 1
            tables.specs.put(job.id, needing(spec, repeats) if repeats and spec.waits else spec)
            where = " and ".join(self._replication.holders(spec.inputs))
            self._narrate_submission(job, spec, f"submitted by {job.user}; its inputs are durable at {where}")
            if not index:
                self._recounts.tell_doubts(name, job)
            start = pending.starts[index] if pending.starts else None
            if pending.reruns:
                old, goes_on = pending.reruns[index], isinstance(start, Continued)
                self._note_rerun(job, Repeated(old, tables.jobs.get(old), pending.puts[index], goes_on))
            if start:
                context.apply(job, start)
            introduce(context, self._replication, job)
            context.promise(job.id)
            jobs.append(job.id)
        tables.submissions.put(
            name, Submission(jobs=jobs, level=LEVEL, once=pending.once, asked_in=tables.meta.revision)
        )
        self.repeats.add(pending.user, pending.once)
        self._retention.close_upload(name)
        return jobs

    def _narrate_submission(self, job: Job, spec: JobSpec, text: str) -> None:
        self._context.narrate(job, "submitted", text + words_on_cells(spec))
        for warning in warnings_on_cells(spec):
            self._context.narrate(job, "warning", warning)

    def _note_rerun(self, job: Job, event: Repeated) -> None:
        later = filter(None, map(self._context.tables.jobs.get, event.earlier.reruns if event.earlier else ()))
        self._context.apply(job, replace(event, tries_submitted_at={each.id: each.submitted_at for each in later}))
        for earlier in filter(None, map(self._context.tables.jobs.get, job.rerun_of)):
            self._context.apply(earlier, RerunMade(job.id))
            if earlier.outcome:  # the rerun delivers to the same places
                self._context.apply(earlier, DeliveryGivenUp())

    def _new_job(self, id: JobId, user: str, submission: str, spec: JobSpec) -> Job:
        job = Job(id, user, self._context.unix_s, submission, Queued())
        return replace(job, delivery=first_record(self._context, job, spec)) if spec.deliveries else job

    def made_by(self, user: str, caller: JobId, call: int) -> list[JobId]:
        return self.known(user, key_of_call(caller, call)) or []

    def add_for(
        self,
        caller: Job,
        call: int,
        specs: list[JobSpec],
        repeated: Mapping[int | None, Job] = {},
        *,
        predates_fence: bool = False,
    ) -> list[JobId]:
        """For jobs whose roots are durable already. `repeated` is by member."""
        context, tables = self._context, self._context.tables
        name = submission_name(caller.user, key_of_call(caller.id, call))
        jobs = [str(tables.meta.next_job + index) for index in range(len(specs))]
        tables.meta.next_job += len(jobs)
        tables.submissions.put(name, Submission(jobs=jobs, level=LEVEL, asked_in=tables.meta.revision))
        for each, spec in zip(jobs, with_sized_cells(context, specs, tables.specs[caller.id]), strict=True):
            job = replace(self._new_job(each, caller.user, name, spec), chain_predates_fence=predates_fence)
            if (old := repeated.get(spec.member)) and spec.deliveries:
                tries = filter(None, map(tables.jobs.get, [old.id, *old.reruns]))
                spec = _after(spec, [other.id for other in tries if not has_settled(context, other)])
            tables.specs.put(each, spec if each == jobs[0] else _in_turn(spec, each))
            self._narrate_submission(job, spec, f"submitted by the script of job {caller.id}")
            if old:
                self._note_rerun(job, Repeated(old.id, old, [], from_checkpoint=False, is_called=True))
            introduce(context, self._replication, job)
            context.promise(each)
        return jobs

    def _answer(self, name: str, answer: list[JobId] | Refusal) -> None:
        pending = self._pending.pop(name)
        self._recounts.leave(name)
        for copying in pending.copying + pending.durable:
            self._replication.end(copying)
        if isinstance(answer, Refusal) and answer.code in ("storage", "lost"):
            self._retention.give_up_upload(name, str(answer))
        self._context.instruct(AnswerSubmission(pending.ticket, answer))


def _in_turn(spec: JobSpec, job: JobId) -> JobSpec:
    """Under a queue, members that run one at a time each find what the one before has left."""
    if not (spec.queue and spec.queue.in_turn):
        return spec
    before, least = str(int(job) - 1), spec.needs_at_least
    queue = replace(spec.queue, follows={**spec.queue.follows, before: "any"})
    return replace(spec, queue=queue, needs=[*spec.needs, before], needs_at_least=None if least is None else least + 1)


def _after(spec: JobSpec, others: list[JobId]) -> JobSpec:
    assert spec.queue
    others = [name for name in others if name not in spec.needs]
    queue = replace(spec.queue, only_after=[*spec.queue.only_after, *others])
    return replace(spec, queue=queue, needs=[*spec.needs, *others])


def _inherited_roots(starts: Sequence[Start], puts: Sequence[list[UserEvent]]) -> Iterator[Digest]:
    for start in filter(None, starts):
        yield start.point.checkpoint.root if isinstance(start, Branched) else start.earlier.kept[-1].root
    for each in (*puts, *(start.puts for start in starts if isinstance(start, Branched))):
        yield from (put.files for put in each if put.files)
