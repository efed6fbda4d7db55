"""The promises, as invariants. It sees what reaches the disks, what users are told and which ranks hold a lease."""

from collections.abc import Iterator, Mapping
from typing import TYPE_CHECKING

import msgspec

from towline.coordinator.state.ledger import read_meta
from towline.coordinator.state.records import Copies, Job
from towline.protocol.base import Digest, JobId, Refusal
from towline.protocol.jobs import ENDED, JobSpec, JobStatus

if TYPE_CHECKING:
    from towline.sim.deterministic.gangs import Gang
    from towline.sim.deterministic.nodes import Tenant
    from towline.sim.deterministic.users import User
    from towline.sim.deterministic.world import World

_DECODERS = {
    name: msgspec.msgpack.Decoder(shape) for name, shape in {"job": Job, "spec": JobSpec, "copies": Copies}.items()
}


class Breach(AssertionError):
    pass


def require(holds: object, promise: str) -> None:
    if not holds:
        raise Breach(promise)


def _advancement(status: JobStatus) -> tuple[bool, int, int]:
    return status.state in ENDED, len(status.incarnations), len(status.checkpoints)


class Checker:
    def __init__(self, world: "World") -> None:
        self._world, self._stores = world, world.stores
        self._copies = world.deployment.copies
        self.jobs: dict[JobId, Job] = {}  # as committed
        self._specs: dict[JobId, JobSpec] = {}
        self._holders: dict[Digest, list[str]] = {}
        self._counted: dict[JobId, list[Digest]] = {}  # every checkpoint that has ever counted
        self._public: dict[JobId, tuple[bool, int, int]] = {}  # the most that any user may have been told
        self._resumes: dict[tuple[JobId, int], Digest | None] = {}

    def committed(self, changes: Mapping[str, bytes | None]) -> None:
        require(read_meta(changes).behind is None, "a coordinator whose records are current has halted")
        jobs = []
        for key, value in changes.items():
            table, _, name = key.partition("/")
            row = _DECODERS[table].decode(value) if value and table in _DECODERS else None
            if table == "job":
                require(row, f"job {name} was deleted")
                jobs.append(row)
            elif isinstance(row, JobSpec):
                self._specs[name] = row
            elif table == "copies":
                self._holders[name] = row.sites if isinstance(row, Copies) else []
        for job in jobs:
            assert isinstance(job, Job)
            self._judge_change(self.jobs.get(job.id), job)
            self.jobs[job.id] = job

    def _judge_change(self, old: Job | None, job: Job) -> None:
        if old is None:
            self._require_durable(self._specs[job.id].inputs, f"the inputs of job {job.id}")
            old = Job(id=job.id, user=job.user, submitted_at=0, submission="")
        if old.outcome:
            require((old.outcome, old.output, old.epoch) == (job.outcome, job.output, job.epoch), "an end was undone")
            require(old.checkpoints == job.checkpoints, f"job {job.id} got a checkpoint after its end")
        require(job.epoch - old.epoch in (0, 1), f"job {job.id} went from epoch {old.epoch} to {job.epoch}")
        require(job.checkpoints[: len(old.checkpoints)] == old.checkpoints, "a counted checkpoint was unlisted")
        counted = self._counted.setdefault(job.id, [])
        for checkpoint in job.kept:
            if checkpoint.root not in counted:
                what = f"checkpoint {checkpoint.number} of job {job.id}"
                require(self._stores.contents[checkpoint.root].epoch == old.epoch, f"{what} is of an older epoch")
                self._require_durable(checkpoint.root, what)
                counted.append(checkpoint.root)
        if job.outcome is None:
            for root in set(counted[-2:]).difference(checkpoint.root for checkpoint in job.kept):
                require(self._was_destroyed(root), f"job {job.id} let one of its newest two checkpoints go")
        for root in [
            *(each.root for each in job.candidates),
            *([job.ending.root] if job.ending and job.ending.root else []),
        ]:
            intact = not self._stores.missing(root) or self._was_damaged(root)
            require(intact or self._lost_a_manifest(job), f"job {job.id} had a cut collected")
        if job.run and job.epoch > old.epoch:
            self._judge_new_epoch(job)
        if job.output and not old.output:
            require(self._stores.contents[job.output].epoch == job.epoch, f"job {job.id} kept an older epoch's output")
            self._require_durable(job.output, f"the output of job {job.id}")

    def _judge_new_epoch(self, job: Job) -> None:
        assert job.run
        for incarnation, gang in self._world.gangs.items():
            if incarnation.job == job.id:
                leased = [str(tenant.node.host) for tenant in gang.tenants.values() if tenant.leased]
                require(not leased, f"epoch {job.epoch} was stored while {incarnation} had a lease on {leased}")
        ranks = sorted(rank for node in job.run.nodes for rank in node.ranks)
        require(ranks == list(range(self._specs[job.id].ranks)), f"job {job.id} was placed in part")
        counted = self._counted[job.id]
        skipped = counted[counted.index(job.run.resume) + 1 :] if job.run.resume else counted
        for root in skipped:
            # One older than the newest two may have been deleted before those were destroyed.
            require(root not in counted[-2:] or self._was_destroyed(root), f"job {job.id} skipped a checkpoint")
        self._resumes[job.id, job.epoch] = job.run.resume

    def leased(self, tenant: "Tenant") -> None:
        incarnation = tenant.launch.incarnation
        if tenant.leased:
            require(self.jobs[incarnation.job].epoch == incarnation.epoch, f"{incarnation} was leased out of its time")
            ranks = sum(other.ranks for other in tenant.node.tenants.values() if other.leased)
            require(ranks <= tenant.node.info.slots, f"{tenant.node.host} runs {ranks} ranks")

    def restored(self, gang: "Gang") -> None:
        incarnation, resume = gang.launch.incarnation, gang.launch.resume
        stored = self._resumes[incarnation.job, incarnation.epoch]
        require((resume.root if resume else None) == stored, f"{incarnation} resumed from the wrong checkpoint")

    def swept(self, site: str, deleted: set[Digest]) -> None:
        for job, root in self._needed() if deleted else ():
            gone = deleted.intersection(self._stores.contents[root].chunks)
            useless = root in self._stores.destroyed and root in self._stores.missing(root)  # its manifest is gone
            require(not gone or useless or site not in self._holders.get(root, ()), f"{site} collected data of {job}")
        for gang in self._world.gangs.values() if deleted else ():
            run = self.jobs[gang.launch.incarnation.job].run
            if run and run.incarnation == gang.launch.incarnation and run.is_live and gang.shared in deleted:
                intact = any(gang.shared in disk.chunks for disk in self._stores.disks.values())
                damaged = gang.shared in self._stores.destroyed or self._lost_a_manifest(self.jobs[run.incarnation.job])
                require(intact or damaged, f"{site} collected what the next cut builds on")
            job_record, resume = self.jobs[gang.launch.incarnation.job], gang.launch.resume
            restoring = gang.steps is None and job_record.run and job_record.run.phase == "starting"
            if resume and restoring and job_record.epoch == gang.launch.incarnation.epoch:
                intact = not self._stores.missing(resume.root) or self._was_destroyed(resume.root)
                require(intact, f"{site} collected what job {job_record.id} is restoring")

    def answered(self, user: "User", answer: list[JobId] | Refusal) -> None:
        if isinstance(answer, Refusal):
            excused = answer.code == "storage" or (answer.code == "lost" and self._was_damaged(user.specs[0].inputs))
            require(excused, f"a sound submission was refused: {answer}")
        else:
            own = [job.id for job in self.jobs.values() if job.user == user.identity.name]
            require(answer == own and len(own) == len(user.specs), f"{answer} was acknowledged, but {own} is stored")

    def published(self, statuses: Mapping[JobId, JobStatus | None]) -> None:
        self._public.update((name, _advancement(status)) for name, status in statuses.items() if status)

    def shown(self, answer: object) -> None:
        """At the instant at which a leader answers without asking its quorum."""
        for status in answer if isinstance(answer, list) else ():
            require(
                _advancement(status) >= self._public.get(status.id, (False, 0, 0)),
                f"a user saw job {status.id} go backwards",
            )

    def saw(self, answer: list[JobStatus] | Refusal) -> None:
        require(not isinstance(answer, Refusal), f"an acknowledged job was denied: {answer}")
        for status in answer if isinstance(answer, list) else ():
            job = self.jobs[status.id]
            require(status.state not in ENDED or status.state == job.outcome, "a user saw an end that is not stored")
            require(job.checkpoints[: len(status.checkpoints)] == status.checkpoints, "a user saw a false checkpoint")

    def unfinished(self) -> str | None:
        """What has yet to happen once the faults are over."""
        for user in self._world.users:
            if not user.jobs:
                return f"{user.identity.name} has no acknowledgement"
        for job in self.jobs.values():
            if job.outcome is None or job.holds_slots:
                return f"job {job.id} has not ended"
        for gang in self._world.gangs.values():
            if any(tenant.alive for tenant in gang.tenants.values()):
                return f"{gang.launch.incarnation} still has ranks"
        return None

    def untidy(self) -> str | None:
        """What has yet to be repaired, collected or released once all jobs have ended."""
        stores = self._stores
        needed: set[Digest] = set()
        for job, root in self._needed():
            needed.update(stores.contents[root].chunks)
            whole = sum(stores.is_whole(root, site) for site in stores.disks)
            if whole < self._copies and not self._was_destroyed(root):
                return f"data of job {job} has {whole} whole copies"
        for site, disk in stores.disks.items():
            if garbage := set(disk.chunks) - needed:
                return f"{site} keeps {len(garbage)} chunks that nothing needs"
        for site, queue in self._world.queues.items():
            if any(allocation.state != "ended" for allocation in queue.allocations):
                return f"{site} keeps a pilot that nothing needs"
        return None

    def judge_outcomes(self) -> None:
        for user in self._world.users:
            for name, spec in zip(user.jobs, user.specs, strict=True):
                job, (needed, fails_at) = self.jobs[name], map(int, spec.programs[0].argv[1:])
                if job.outcome == "completed":
                    content = self._stores.contents[job.output or ""]
                    require((content.job, content.steps, fails_at) == (name, needed, -1), f"job {name} ended wrongly")
                elif job.outcome == "cancelled":
                    require(name in user.cancelled, f"job {name} was cancelled by nobody")
                elif not ("destroyed" in (job.reason or "") and self._was_destroyed(spec.inputs)):
                    require(fails_at >= 0 and "status 1" in (job.reason or ""), f"job {name} failed: {job.reason}")
                    require(job.retries_used == spec.retries, f"job {name} failed with retries left")
                require(fails_at >= 0 or not job.retries_used, f"job {name} used a retry through no fault of its own")

    def _needed(self) -> Iterator[tuple[JobId, Digest]]:
        for job in self.jobs.values():
            for root in (self._specs[job.id].inputs, job.output, *(checkpoint.root for checkpoint in job.kept)):
                if root:
                    yield job.id, root

    def _require_durable(self, root: Digest, what: str) -> None:
        """A fault may strike a disk between its answer and the commit."""
        stores = self._stores
        sites = [
            site
            for site in self._holders.get(root, ())
            if stores.is_whole(root, site) or stores.disks[site].damaged_at_s >= stores.contents[root].made_at_s
        ]
        require(len(sites) >= self._copies, f"{what} counted while whole only at {sites}")

    def _lost_a_manifest(self, job: Job) -> bool:
        """Then no store can tell which chunks the incarnation's later cuts name. Such cuts never count."""
        contents, resume = self._stores.contents, self._resumes[job.id, job.epoch]
        return any(
            root == resume or (contents[root].job, contents[root].epoch) == (job.id, job.epoch)
            for root in self._stores.vanished.intersection(contents)
        )

    def _was_damaged(self, root: Digest) -> bool:
        return not self._stores.destroyed.isdisjoint(self._stores.contents[root].chunks)

    def _was_destroyed(self, root: Digest) -> bool:
        """By a fault, and not by collection."""
        stores = self._stores
        return bool(stores.destroyed & set(stores.missing(root)) or stores.vanished & set(stores.contents[root].chunks))
