"""The promises, as invariants on what ranks do, what users are told and what stores delete. See also `commits`."""

from collections.abc import Mapping
from typing import TYPE_CHECKING

from msgspec.structs import replace

from tests.simulation.breach import require
from tests.simulation.commits import Commits
from tests.simulation.ensembles import excuses_failure
from tests.simulation.faults import LONE_DISK_FAULTS, OBSTACLES_TO_COPIES
from tests.simulation.program import EMPTY_LOG, Piece, arguments, undisturbed_logs
from tests.simulation.ranks import COMPUTE_S
from towline.coordinator.state.records import Job
from towline.protocol.api import MOVING_BEHIND_FENCES
from towline.protocol.base import Digest, Incarnation, JobId, Refusal
from towline.protocol.causes import Failure
from towline.protocol.jobs import ENDED, CheckpointStatus, JobSpec, JobStatus
from towline.protocol.stops import DataDestroyed, StepTooLong

if TYPE_CHECKING:
    from tests.simulation.ranks import Gang, HostedLaunch
    from tests.simulation.users import User
    from tests.simulation.world import World

Advancement = tuple[bool, int, int]
_LEAST_LOST_RUNS = 3  # whole ones, before a job may fail for too long a step


class Checker:
    def __init__(self, world: "World") -> None:
        self._world, self._stores = world, world.stores
        self._commits = Commits(world)
        self._shown: dict[JobId, Advancement] = {}
        self._checkpoints: dict[JobId, list[CheckpointStatus]] = {}  # the most that a user has seen
        self._actors: dict[tuple[str, JobId], list[Gang]] = {}  # in the order in which they first acted

    @property
    def jobs(self) -> dict[JobId, Job]:
        """As committed."""
        return self._commits.history.jobs

    def counted(self, job: JobId) -> list[Digest]:
        """Every checkpoint that has ever counted."""
        return self._commits.history.counted[job]

    def committed(self, changes: Mapping[str, bytes | None]) -> None:
        self._commits.judge(self._world.control.earlier[-1][1], changes)

    def _is_current(self, gang: "Gang") -> bool:
        """Records that have forgotten it cannot tell, and leave it to the checks among gangs."""
        incarnation = gang.launch.incarnation
        if self._commits.is_forgotten(incarnation):
            return True
        require(incarnation.job in self.jobs, f"{incarnation} runs, but is not stored")
        return self.jobs[incarnation.job].epoch == incarnation.epoch

    def leased(self, hosted: "HostedLaunch") -> None:
        gang, incarnation = hosted.gang, hosted.launch.incarnation
        require(self._is_current(gang), f"{incarnation} was leased out of its time")
        for other in self._world.gangs:
            if other is not gang and other.job == gang.job:
                require(not other.leased, f"{incarnation} was leased while {other.launch.incarnation} had a lease")
        ranks = sum(len(other.own_ranks) for other in hosted.node.hosted_launches.values() if other.leased)
        require(ranks <= hosted.node.info.slots, f"{hosted.node.host} runs {ranks} ranks")

    def started(self, hosted: "HostedLaunch") -> None:
        """Its processes are spawned, or released after a restore."""
        gang, incarnation = hosted.gang, hosted.launch.incarnation
        ready = sum(other.ready for other in gang.hosted_launches.values())
        require(ready == len(gang.launch.nodes), f"{incarnation} started with only {ready} of its nodes ready")
        require(hosted.leased, f"{incarnation} started on {hosted.node.host} with no lease")
        if hosted.begun:
            return
        hosted.begun, resume = True, self._commits.resumes[incarnation]
        saved = self._stores.contents[resume].state if resume else Piece("", [])
        images = {  # a signal may have ended one since
            number: replace(rank, status=None) if rank.status else rank for number, rank in hosted.ranks.items()
        }
        for name, own, stored in (
            ("memory", images, saved.images),
            ("files", hosted.files, saved.files),
            ("stdout", {rank: log for rank, log in hosted.stdout.items() if log[0]}, saved.stdout),
        ):
            share = {rank: each for rank, each in stored.items() if gang.node_of.get(rank, 0) == hosted.index}
            share = {rank: each for rank, each in share.items() if each != EMPTY_LOG}
            require(own == share, f"{incarnation} did not resume from the checkpoint that counts: its {name} differs")
        for rank, inbox in hosted.inboxes.items():  # other nodes may have added to it already
            kept = saved.inboxes.get(rank, [])
            require(inbox[: len(kept)] == kept, f"{incarnation} did not resume with the messages that were in flight")

    def acted(self, hosted: "HostedLaunch") -> None:
        """A rank sends, receives or writes."""
        gang, actors = hosted.gang, self._actors.setdefault(hosted.gang.job, [])
        if gang not in actors:
            actors.append(gang)
        require(self._is_current(gang) and gang is actors[-1], f"{gang.launch.incarnation} acted after its lease")

    def holders(self) -> dict[Digest, list[str]]:
        """The sites whose copies count, for each root that is needed."""
        history = self._commits.history
        return {root: history.holders.get(root, []) for _, root in history.needed()}

    def swept(self, site: str, deleted: set[Digest]) -> None:
        stores, history = self._stores, self._commits.history
        for name, root in history.needed():
            if site in history.holders.get(root, ()):
                require(deleted.isdisjoint(stores.contents[root].chunks), f"{site} collected data of {name}")
        for job in self.jobs.values():
            if job.incarnation and job.incarnation.resume and job.ranks == "starting":
                intact = not stores.missing(job.incarnation.resume) or stores.was_destroyed(job.incarnation.resume)
                require(intact, f"{site} collected what job {job.id} is restoring")

    def _may_be_read_by_another(self, user: "User") -> bool:
        """Whether another user's job has had an incarnation that was not seen to have a fence."""
        fenced = {gang.launch.incarnation for gang in self._world.gangs if gang.launch.is_fenced}
        others = [job for job in self.jobs.values() if job.user != user.identity.name]
        return any(Incarnation(job.id, epoch + 1) not in fenced for job in others for epoch in range(job.epoch))

    def explains(self, user: "User", refusal: Refusal, chunks: list[Digest]) -> bool:
        """Whether a fault may have caused it. The request needs `chunks`, which a lost commit may have held."""
        faults = self._world.faults
        if refusal.code == "lost":
            has_lost_commits = self._world.lost_a_disk and faults.is_recent(LONE_DISK_FAULTS)
            return has_lost_commits or not self._stores.destroyed.keys().isdisjoint(chunks)
        if refusal.code == "storage" and "stood still" in str(refusal):  # which its user may hear much later
            return any(server.disk.full_until_s for each in self._stores.servers.values() for server in each)
        if refusal.code == "storage":
            return faults.is_recent(OBSTACLES_TO_COPIES)
        return refusal.code == MOVING_BEHIND_FENCES and self._may_be_read_by_another(user)

    def answered(self, user: "User", answer: list[JobId] | Refusal) -> None:
        if isinstance(answer, Refusal):
            uploads = [spec.inputs for spec in user.specs]
            require(self.explains(user, answer, uploads), f"a sound submission was refused: {answer}")
        else:
            own = [job.id for job in self.jobs.values() if job.user == user.identity.name]
            require(answer == own and len(own) == len(user.specs), f"{answer} was acknowledged, but {own} is stored")

    def shown(self) -> dict[JobId, Advancement]:
        """The most that any user has been told so far."""
        return dict(self._shown)

    def saw(self, answer: list[JobStatus] | Refusal, known: Mapping[JobId, Advancement]) -> None:
        """`known`: what had been shown before the question was asked."""
        require(not isinstance(answer, Refusal), f"an acknowledged job was denied: {answer}")
        for status in answer if isinstance(answer, list) else ():
            launches = 0 if self._world.may_lose_disk else len(status.incarnations)  # which are no promise then
            advancement = status.state in ENDED, launches, len(status.checkpoints)
            back = any(now < then for now, then in zip(advancement, known.get(status.id, advancement), strict=True))
            require(not back, f"a user saw job {status.id} go backwards")
            self._shown[status.id] = max(advancement, self._shown.get(status.id, advancement))
            job = self.jobs[status.id]
            require(status.state not in ENDED or status.state == job.outcome, "a user saw an end that is not stored")
            require(job.checkpoints[: len(status.checkpoints)] == status.checkpoints, "a user saw a false checkpoint")
            shown = self._checkpoints[job.id] = max(self._checkpoints.get(job.id, []), status.checkpoints, key=len)
            require(job.checkpoints[: len(shown)] == shown, f"job {job.id} has lost a checkpoint that a user saw")

    def unfinished(self) -> str | None:
        """What has yet to happen once the faults are over."""
        for user in self._world.users:
            if not user.jobs:
                return f"{user.identity.name} has no acknowledgement"
            if lost := [name for name in user.jobs if name not in self.jobs]:
                return f"the acknowledged jobs {lost} are not in the records"
        for job in self.jobs.values():
            if job.outcome is None or job.holds_slots:
                return f"job {job.id} has not ended"
        for gang in self._world.gangs:
            if any(hosted.alive and hosted.ranks for hosted in gang.hosted_launches.values()):
                return f"{gang.launch.incarnation} still has ranks"
        return None

    def untidy(self) -> str | None:
        """What has yet to be repaired, collected or released once all jobs have ended."""
        stores = self._stores
        needed: set[Digest] = set()
        for job, root in self._commits.history.needed():
            needed.update(stores.contents[root].chunks)
            whole = sum(stores.is_whole(root, site) for site in stores.servers)
            if whole < self._world.deployment.copies and not self._stores.was_destroyed(root):
                return f"data of job {job} has {whole} whole copies"
        roots = [root for _, root in self._commits.history.needed()]
        for job in self.jobs.values():
            if job.exit and job.exit.root:  # no daemon can tell a destroyed disk from one that will come back
                if not (job.exit.is_missing and stores.was_destroyed(job.exit.root)):
                    return f"the last files of job {job.id} are neither its output nor known to be destroyed"
                roots.append(job.exit.root)
                needed.update(stores.contents[job.exit.root].chunks)
        unreadable = [root for root in roots if stores.vanished.intersection(stores.contents[root].manifests)]
        for site, servers in stores.servers.items():
            spared = {chunk for server in servers for root in unreadable for chunk in server.disk.spared(root)}
            if garbage := stores.chunks_at(site) - needed - spared:
                return f"{site} keeps {len(garbage)} chunks that nothing needs"
            if packs := [name for server in stores.servers[site] for name in server.disk.leftovers()]:
                return f"{site} keeps the packs {packs}, which nothing needs"
        for site, queue in self._world.queues.items():
            if any(allocation.state != "ended" for allocation in queue.allocations):
                return f"{site} keeps a pilot that nothing needs"
        return None

    def judge_outcomes(self) -> None:
        for user in self._world.users:
            for name, spec in zip(user.jobs, user.specs, strict=True):
                job, (_, fails_at) = self.jobs[name], arguments(spec)
                if job.outcome == "completed":
                    state, right = self._stores.contents[job.output or ""].state, undisturbed_logs(spec)
                    same = (state.job, state.files, state.stdout, fails_at) == (name, right, right, -1)
                    require(same, f"job {name} ended with other output than an undisturbed run")
                    self._world.events.judge(job)
                elif job.outcome == "cancelled":
                    require(name in user.cancelled, f"job {name} was cancelled by nobody")
                    if job.output and job.kept:
                        last, saved = (self._stores.contents[root].state for root in (job.output, job.kept[-1].root))
                        is_newer = all(last.files[rank][0] >= lines for rank, (lines, _) in saved.files.items())
                        require(last.job == name and is_newer, f"cancelled job {name} kept files that lack saved work")
                elif self._world.events.excuses_failure(job) or self._has_too_long_a_step(job, spec):
                    pass
                elif excuses_failure(self._world, job, spec):
                    require(job.branch_point or not job.incarnation, f"job {name} ran with too few of those it needs")
                elif not (isinstance(job.state.cause, DataDestroyed) and self._stores.was_destroyed(spec.inputs)):
                    is_own = isinstance(job.state.cause, Failure) and job.state.exit_status == 1
                    require(fails_at >= 0 and is_own, f"job {name} failed: {job.state}")
                    require(job.retries_used == spec.retries, f"job {name} failed with retries left")
                require(fails_at >= 0 or not job.retries_used, f"job {name} used a retry through no fault of its own")
                if job.output is None and job.incarnation and job.incarnation.started_at is not None:
                    self._judge_loss(job)

    def _has_too_long_a_step(self, job: Job, spec: JobSpec) -> bool:
        """Whether it has failed for that, and its step may indeed outlast a site's wall limit."""
        longest_s = arguments(spec)[0] * (COMPUTE_S[1] + self._world.transit_s)
        limits_s = filter(None, (site.wall_limit_s for site in self._world.deployment.sites.values()))
        is_named = spec.checkpoint == "files" and isinstance(job.state.cause, StepTooLong)
        gangs = [gang for gang in self._world.gangs if gang.launch.incarnation.job == job.id]
        slowed = sum(self._was_slowed_past_its_limit(gang, longest_s) for gang in gangs)
        return is_named and (any(limit_s < longest_s for limit_s in limits_s) or slowed >= _LEAST_LOST_RUNS)

    def _was_slowed_past_its_limit(self, gang: "Gang", longest_s: float) -> bool:
        """Whether it did not finish, and what slow machines added to it may explain that."""
        sites = [self._world.deployment.sites[node.endpoint.site] for node in gang.launch.nodes]
        slowed_s = longest_s + len(gang.slowed_steps) * COMPUTE_S[1]
        is_too_long = any(site.wall_limit_s and site.wall_limit_s < slowed_s for site in sites)
        return is_too_long and gang.steps < arguments(gang.launch.spec)[0]

    def _judge_loss(self, job: Job) -> None:
        """A job that has ended without its files has its last step in a checkpoint, or says that it has not."""
        assert job.incarnation
        gangs = [gang for gang in self._world.gangs if gang.launch.incarnation == job.incarnation.id]
        saved = self._stores.contents[job.kept[-1].root].state.files.get(0, EMPTY_LOG)[0] if job.kept else 0
        is_told = job.state.loss or isinstance(job.state.cause, DataDestroyed)
        require(is_told or all(gang.steps <= saved for gang in gangs), f"job {job.id} lost work in silence")
