"""Users' requests."""

from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from towline.coordinator.state import branches
from towline.coordinator.state.accounts import slot_hours
from towline.coordinator.state.admission import (
    check_branch,
    check_key,
    check_priority,
    check_put,
    check_sites,
    sites_left,
)
from towline.coordinator.state.chains.dependencies import check_needs
from towline.coordinator.state.chains.legs import may_outlast_cancel, specs_for_rerun, without_descendants
from towline.coordinator.state.chains.queue_calls import QueueCalls
from towline.coordinator.state.chains.removed_side_jobs import side_jobs_to_keep
from towline.coordinator.state.chains.submitted import with_submitted
from towline.coordinator.state.committed_statuses import CommittedStatuses
from towline.coordinator.state.context import Context
from towline.coordinator.state.lifecycle import Lifecycle
from towline.coordinator.state.machine import events
from towline.coordinator.state.nodes.agents import Agents
from towline.coordinator.state.records import Job
from towline.coordinator.state.removals import forget_old_removals, keep_places_around, note_removal, page_of_removed
from towline.coordinator.state.storage.replication import Replication
from towline.coordinator.state.storage.retention import Retention, submission_name
from towline.coordinator.state.story import read_story
from towline.coordinator.state.submissions import Submissions
from towline.coordinator.state.timelines import timeline
from towline.coordinator.state.turns import take_turn
from towline.coordinator.state.views import Views
from towline.protocol import api
from towline.protocol.base import JobId, Refusal
from towline.protocol.identity import Identity
from towline.protocol.job_names import is_given_id
from towline.protocol.jobs import JobStatus, Program
from towline.protocol.stops import BeingRemoved, Cancelled


@dataclass
class Deferred:
    """The answer comes in an AnswerSubmission."""

    ticket: int


@dataclass
class UserRequests:
    context: Context
    agents: Agents
    replication: Replication
    retention: Retention
    submissions: Submissions
    queue_calls: QueueCalls
    lifecycle: Lifecycle
    views: Views
    committed_statuses: CommittedStatuses

    def answer(self, who: Identity, request: api.Request) -> object:
        """Raises Refusal before it changes anything. AwaitChange is answered at once: waiting is the caller's job."""
        if not who.is_person:
            raise Refusal(f"{who} may not act as a user", "denied")
        match request:
            case api.BeginUpload():
                return self._begin_upload(who, request)
            case api.Submit() if request.dry_run:
                self._check_needs(who, request)
                if (known := self.submissions.known(who.name, request.key)) is None:
                    self.submissions.check(who.name, request.specs)
                self.submissions.check_key_is_free_for(who.name, request.key, request.specs, uploaded=False)
                return known or []
            case api.Submit() if request.repeat:
                self.submissions.check_key_is_free_for(who.name, request.key, request.specs, uploaded=True)
                if (known := self.submissions.known(who.name, request.key)) is None:
                    raise Refusal("the jobs of this key have just been removed; submit again", "gone")
                return known
            case api.Submit():
                self._check_needs(who, request)
                check_sites([request.uploaded_to], self.context.deployment)
                answer = self.submissions.submit(
                    who.name,
                    request.key,
                    request.specs,
                    new_roots=api.roots_of(request.specs),
                    uploaded_to=request.uploaded_to,
                    listed=request.listed,
                    once=request.once,
                )
                return _jobs_or_later(answer)
            case api.Withdraw():
                return self._withdraw(who, request)
            case api.Rerun():
                return _jobs_or_later(self._rerun(who, request))
            case api.Branch():
                return _jobs_or_later(self._branch(who, request))
            case api.Steer():
                return self._steer(who, request)
            case api.GetJobs() if request.missing_ok or request.as_names or request.key:
                words = (self.submissions.known(who.name, request.key) or []) if request.key else request.ids
                found = self.committed_statuses.find_any(who, words, as_names=request.as_names)
                return take_turn(self.committed_statuses.statuses(found))
            case api.GetJobs(ids=[], after=int()):
                return take_turn(self.committed_statuses.page(who, request))
            case api.GetJobs():
                return take_turn(self.committed_statuses.statuses_of_all(who, request.ids))
            case api.AwaitChange():
                return take_turn(self.committed_statuses.changes(who, request))
            case api.GetRemoved():
                return page_of_removed(self.context.tables, who, request)
            case api.GetSubmitted():
                return with_submitted(self.context, request.ids, who)
            case api.GetStory():
                return read_story(self.context.tables, self._find_one(who, request.id))
            case api.Explain():
                return self.views.explanation(self._find_one(who, request.id))
            case api.Cancel():
                jobs = self._named(who, request.ids)
                for job in jobs:
                    self._cancel(who, job)
                return [self.views.jobs.status(job) for job in jobs]
            case api.SetPriority():
                check_priority(request.priority)
                jobs = self._named(who, request.ids)
                for job in jobs if self._is_new(who, request.once) else ():
                    self.lifecycle.controls.set_priority(job, request.priority, who.name)
                return [self.views.jobs.status(job) for job in jobs]
            case api.SendSignal():
                return self._signal(who, request)
            case api.PutFiles():
                self._put(who, request)
            case api.Remove():
                self._remove(who, request.ids)
            case api.Pin():
                self.retention.pin(self._find_one(who, request.id), request.root, request.for_s, request.reader)
                return self.replication.absent_servers()
            case api.Drain():
                self._drain(who, request)
            case api.AcceptLoss():
                raise Refusal("only an admin may accept a loss", "denied")
            case api.GetAccounts():
                return slot_hours(
                    self.context, who, request, [each.job for each in self.lifecycle.incarnations.active.values()]
                )
            case api.GetSettings():
                return msgspec.json.encode(self.context.deployment)
            case api.GetSites():
                return take_turn(self.views.sites())
            case api.GetPilots():
                return take_turn(self.views.pilots(who, request.include_ended))
            case api.GetTimeline():
                parts = self.context, self.committed_statuses, self.lifecycle.incarnations, self.views.traffic
                return take_turn(timeline(*parts, who, request.last_s))
        return None

    def _cancel(self, who: Identity, job: Job) -> None:
        if may_outlast_cancel(self.context, job):
            self.context.apply(job, events.CancelAsked(who.name))
            self.queue_calls.wake_if_over(job)
            self.context.promise(job.id)
        if self.context.apply(job, events.DeliveryGivenUp()):
            self.context.promise(job.id)
        self.context.apply(job, events.TerminationWanted("cancelled", Cancelled(who.name)))

    def _is_new(self, who: Identity, once: str) -> bool:
        """Notes the request as carried out, so ask only when nothing can refuse it any more."""
        is_new = not self.submissions.repeats.knows(who.name, once)
        self.submissions.repeats.add(who.name, once)
        return is_new

    def _signal(self, who: Identity, request: api.SendSignal) -> list[JobId]:
        check_key(request.key)
        jobs, repeats = self._named(who, request.ids), self.submissions.repeats
        if not repeats.knows(who.name, request.key):
            reached = set(
                self.lifecycle.user_events.send_signal(jobs, submission_name(who.name, request.key), request.number)
            )
            repeats.add(who.name, request.key, [job.id for job in jobs if job.id not in reached])
        missed = set(repeats.missed_jobs(who.name, request.key))
        return [job.id for job in jobs if job.id not in missed]

    def _put(self, who: Identity, request: api.PutFiles) -> None:
        check_put(request, self.context.deployment)
        jobs, name = self._named(who, request.ids), submission_name(who.name, request.key)
        if self.submissions.repeats.knows(who.name, request.key):
            return
        if (upload := self.context.tables.uploads.get(name)) is None or upload.refusal:
            raise Refusal("the files were given up before they were recorded; put them again", "storage")
        self.lifecycle.user_events.put(jobs, name, request.files, request.what, request.uploaded_to)
        self.submissions.repeats.add(who.name, request.key)
        if all(job.outcome for job in jobs):
            self.retention.close_upload(name)

    def _withdraw(self, who: Identity, request: api.Withdraw) -> list[JobId]:
        jobs = self.context.tables.jobs
        made = [name for name in self.submissions.withdraw(who.name, request.key, request.once) if name in jobs]
        for name in made:
            self._cancel(who, jobs[name])
        return made

    def _check_needs(self, who: Identity, request: api.Submit) -> None:
        """A repeat is answered even if what it needed has been removed since."""
        if self.submissions.known(who.name, request.key) is None:
            check_needs(self.context, who, request.specs)

    def _find_one(self, who: Identity, name: JobId) -> Job:
        return self._named(who, [name])[0]

    def _named(self, who: Identity, ids: list[JobId]) -> list[Job]:
        """Here an empty list does not mean every job."""
        if len(ids) > api.MAX_JOBS_PER_REQUEST:
            raise Refusal(f"name at most {api.MAX_JOBS_PER_REQUEST:,} jobs at a time", "invalid")
        jobs, names = self.context.tables.jobs, self.committed_statuses.find(who, ids) if ids else []
        if removed := next((name for name in names if name not in jobs), None):
            raise Refusal(f"you have no job {removed}", "unknown_job")
        return [jobs[name] for name in names]

    def _ended(self, who: Identity, ids: list[JobId], verb: str, *, or_stuck: bool = False) -> list[Job]:
        jobs = self._named(who, ids)
        for job in jobs:
            is_open = job.outcome is None or job.awaits_delivery(self.context.tables.specs[job.id])
            if job.counted_calls:
                raise Refusal(f"job {job.id} is still submitting jobs, so it cannot be {verb} yet", "not_ended")
            if is_open and not (or_stuck and self.lifecycle.terminations.awaits_only_a_copy(job)):
                raise Refusal(f"job {job.id} has not ended, so it cannot be {verb}; cancel it first", "not_ended")
        return jobs

    def _rerun(self, who: Identity, request: api.Rerun) -> list[JobId] | int:
        if (known := self.submissions.known(who.name, request.key)) and self.submissions.repeats.knows(
            who.name, request.key
        ):
            return known
        jobs = self._ended(who, request.ids, "run again")
        if others := next((job for job in jobs if job.user != who.name), None):
            raise Refusal(f"only {others.user} can rerun job {others.id}, since the rerun would be yours", "denied")
        named, jobs = jobs, without_descendants(self.context, jobs)
        changes = {"max_time_s": request.max_time_s, "memory_per_rank_bytes": request.memory_per_rank_bytes}
        changes = {name: value for name, value in changes.items() if value is not None}
        specs = [replace(spec, **changes) for spec in specs_for_rerun(self.context, named, jobs)]
        for spec in specs:
            spec.sites = sites_left(spec.sites, self.context.deployment)
        if least_bytes := request.memory_per_rank_bytes:
            specs = [
                replace(spec, programs=[_unless_below(each, least_bytes) for each in spec.programs]) for spec in specs
            ]
        for job in jobs if request.from_checkpoint else ():
            if not job.kept:
                why = "has completed" if job.outcome == "completed" else "has no checkpoint"
                raise Refusal(f"job {job.id} {why}, so it can only be run again from the start", "no_checkpoint")
        failed = {job.id for job in jobs if job.outcome != "completed"}
        for job, spec in zip(jobs, specs, strict=True):
            if spec.needs_at_least is not None and not spec.waits and (lacked := failed.intersection(spec.needs)):
                raise Refusal(
                    f"job {job.id} did without job {min(lacked, key=int)}, and its rerun would too. Rerun it by itself,"
                    " or else rerun the others and submit it again"
                )
        starts = [events.Continued(job) if request.from_checkpoint else branches.start_again(job) for job in jobs]
        reruns, replaced = [job.id for job in jobs], [job.id for job in named]
        return self.submissions.submit(
            who.name, request.key, specs, starts, once=request.key, reruns=reruns, replaced=replaced
        )

    def _branch(self, who: Identity, request: api.Branch) -> list[JobId] | int:
        context, submissions, key = self.context, self.submissions, request.key
        check_branch(request, context.deployment)
        if (known := submissions.known(who.name, key)) and submissions.repeats.knows(who.name, request.once):
            return known
        name = submission_name(who.name, key)
        if known and (removed := branches.removed_parent(context, known, request.parent)):
            return submissions.submit(
                who.name, key, branches.specs_for(context, request.parent, removed, request, name), once=request.once
            )
        if (parent := self._find_one(who, request.parent)).user != who.name:
            raise Refusal(f"only {parent.user} can branch job {parent.id}, whose processes are theirs", "denied")
        specs = branches.specs_for(context, parent.id, context.tables.specs[parent.id], request, name)
        if known:
            return submissions.submit(who.name, key, specs, once=request.once)
        if not request.root:
            submissions.check(who.name, specs)
            return []
        answer = submissions.submit(
            who.name,
            key,
            specs,
            branches.starts_for(context, parent, request, specs),
            new_roots=request.trees,
            uploaded_to=request.uploaded_to,
            listed=bool(request.trees),
            once=request.once,
        )
        context.apply(parent, events.CheckpointLent(request.root))
        return answer

    def _steer(self, who: Identity, request: api.Steer) -> list[JobStatus]:
        jobs, controls = self._named(who, request.ids), self.lifecycle.controls
        for job in jobs if self._is_new(who, request.once) else ():
            match request.action:
                case "checkpoint":
                    controls.checkpoint(job)
                case "hold":
                    controls.hold(job, who.name)
                case "release":
                    controls.release(job, who.name)
        return [self.views.jobs.status(job) for job in jobs]

    def _remove(self, who: Identity, ids: list[JobId]) -> None:
        tables = self.context.tables

        def is_removed(name: JobId) -> bool:
            return name not in tables.jobs and is_given_id(name, tables.meta.next_job)

        jobs = self._ended(who, [name for name in ids if not is_removed(name)], "removed", or_stuck=True)
        for job in jobs:
            self.lifecycle.dependencies.advance(job)  # the job may have ended in this very batch
        for job in jobs:
            self.lifecycle.dependencies.refuse_removal(job)
            if job.holds_slots:
                raise Refusal(f"the ranks of job {job.id} are still being stopped; try again shortly", "busy")
        keep_places_around(self.context, jobs)
        for side in side_jobs_to_keep(self.context, jobs):
            tables.removed_side_jobs.put(side.job.id, side)
        for job in jobs:
            self.context.apply(job, events.TerminationOver(BeingRemoved()))
            note_removal(self.context, job)
            self.lifecycle.dependencies.advance(job)
            self.submissions.remove(job)
            self.lifecycle.dependencies.note_removal(job.id)
        self.submissions.forget_keys(jobs)
        forget_old_removals(tables)

    def _begin_upload(self, who: Identity, request: api.BeginUpload) -> api.UploadPlan:
        check_key(request.key)
        check_sites(request.sites, self.context.deployment)
        name, storage = submission_name(who.name, request.key), self.replication.storage
        self.retention.open_upload(who.name, name)

        def rank(site: str) -> tuple[bool, bool, bool]:
            return not storage[site].reachable, storage[site].usage.full, site not in request.sites

        addresses = self.context.deployment.store_addresses
        plan = api.UploadPlan(hold=name, sites=sorted(storage, key=rank), stores=addresses, key=request.key)
        self.retention.upload_room.fill_in(plan, request.lacking_bytes)
        return plan

    def _drain(self, who: Identity, request: api.Drain) -> None:
        if who.role != "admin":
            raise Refusal("only an admin may drain a site", "denied")
        check_sites([request.site], self.context.deployment)
        if not self._is_new(who, request.once):
            return
        self.context.edit_site(request.site).drained = request.draining
        if request.site in self.agents.sites:
            self.agents.announce(request.site)


def _jobs_or_later(answer: list[JobId] | int) -> list[JobId] | Deferred:
    return Deferred(answer) if isinstance(answer, int) else answer


def _unless_below(program: Program, memory_bytes: int) -> Program:
    """A program keeps its own memory only if that is more than the job's."""
    is_more = (program.memory_per_rank_bytes or 0) > memory_bytes
    return program if is_more else replace(program, memory_per_rank_bytes=None)
