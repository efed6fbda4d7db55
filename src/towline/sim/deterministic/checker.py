"""The promises, as invariants. It sees what reaches the disks, what users are told and which ranks hold a lease."""

from collections.abc import Iterator, Mapping
from typing import TYPE_CHECKING

import msgspec

from towline.coordinator.state.ledger import read_meta
from towline.coordinator.state.records import Copies, Job
from towline.protocol.base import Digest, JobId, Refusal
from towline.protocol.jobs import ENDED, JobSpec, JobStatus
from towline.sim.deterministic.breach import require
from towline.sim.deterministic.cuts import judge_cut
from towline.sim.deterministic.program import EMPTY_LOG, Piece, arguments, undisturbed_logs

if TYPE_CHECKING:
    from towline.sim.deterministic.ranks import Tenant
    from towline.sim.deterministic.users import User
    from towline.sim.deterministic.world import World

_DECODERS = {
    name: msgspec.msgpack.Decoder(shape) for name, shape in {"job": Job, "spec": JobSpec, "copies": Copies}.items()
}


Advancement = tuple[bool, int, int]


def _advancement(status: JobStatus) -> Advancement:
    return status.state in ENDED, len(status.incarnations), len(status.checkpoints)


class Checker:
    def __init__(self, world: "World") -> None:
        self._world, self._stores = world, world.stores
        self._copies = world.deployment.copies
        self.jobs: dict[JobId, Job] = {}  # as committed
        self._specs: dict[JobId, JobSpec] = {}
        self._holders: dict[Digest, list[str]] = {}
        self._counted: dict[JobId, list[Digest]] = {}  # every checkpoint that has ever counted
        self._shown: dict[JobId, Advancement] = {}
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
                judge_cut(self._stores.contents[checkpoint.root], self._specs[job.id], what)
                self._require_durable(checkpoint.root, what)
                counted.append(checkpoint.root)
        if job.outcome is None:
            for root in set(counted[-2:]).difference(checkpoint.root for checkpoint in job.kept):
                require(self._was_destroyed(root), f"job {job.id} let one of its newest two checkpoints go")
        for candidate in job.candidates:
            judge_cut(self._stores.contents[candidate.root], self._specs[job.id], f"a cut of job {job.id}")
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
        require(self.jobs[incarnation.job].epoch == incarnation.epoch, f"{incarnation} was leased out of its time")
        ranks = sum(len(other.own_ranks) for other in tenant.node.tenants.values() if other.leased)
        require(ranks <= tenant.node.info.slots, f"{tenant.node.host} runs {ranks} ranks")

    def started(self, tenant: "Tenant") -> None:
        """Its processes are spawned, or released after a restore."""
        gang, incarnation = tenant.gang, tenant.launch.incarnation
        ready = sum(other.ready for other in gang.tenants.values())
        require(ready == len(gang.launch.nodes), f"{incarnation} started with only {ready} of its nodes ready")
        require(tenant.leased, f"{incarnation} started on {tenant.node.host} with no lease")
        if tenant.begun:
            return
        tenant.begun, resume = True, self._resumes[incarnation.job, incarnation.epoch]
        saved = self._stores.contents[resume].state if resume else Piece("", [])
        for name, own, stored in (
            ("memory", tenant.ranks, saved.images),
            ("files", tenant.files, saved.files),
            ("stdout", {rank: log for rank, log in tenant.stdout.items() if log[0]}, saved.stdout),
        ):
            share = {rank: each for rank, each in stored.items() if gang.node_of.get(rank, 0) == tenant.index}
            share = {rank: each for rank, each in share.items() if each != EMPTY_LOG}
            require(own == share, f"{incarnation} did not resume from the checkpoint that counts: its {name} differs")
        for rank, inbox in tenant.inboxes.items():  # other nodes may have added to it already
            kept = saved.inboxes.get(rank, [])
            require(inbox[: len(kept)] == kept, f"{incarnation} did not resume with the messages that were in flight")

    def acted(self, tenant: "Tenant") -> None:
        """A rank sends, receives or writes."""
        incarnation = tenant.launch.incarnation
        require(self.jobs[incarnation.job].epoch == incarnation.epoch, f"{incarnation} acted after its lease was over")

    def swept(self, site: str, deleted: set[Digest]) -> None:
        stores = self._stores
        for name, root in self._needed():
            if site in self._holders.get(root, ()) and deleted.intersection(stores.contents[root].chunks):
                require(self._was_destroyed(root), f"{site} collected data of {name}")
        for job in self.jobs.values():
            if job.run and job.run.resume and job.run.phase == "starting":
                intact = not stores.missing(job.run.resume) or self._was_destroyed(job.run.resume)
                require(intact, f"{site} collected what job {job.id} is restoring")

    def answered(self, user: "User", answer: list[JobId] | Refusal) -> None:
        if isinstance(answer, Refusal):
            excused = answer.code == "storage" or (answer.code == "lost" and self._was_damaged(user.specs[0].inputs))
            require(excused, f"a sound submission was refused: {answer}")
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
            advancement = _advancement(status)
            require(advancement >= known.get(status.id, advancement), f"a user saw job {status.id} go backwards")
            self._shown[status.id] = max(advancement, self._shown.get(status.id, advancement))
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
            if any(tenant.alive and tenant.ranks for tenant in gang.tenants.values()):
                return f"{gang.launch.incarnation} still has ranks"
        return None

    def untidy(self) -> str | None:
        """What has yet to be repaired, collected or released once all jobs have ended."""
        stores = self._stores
        needed: set[Digest] = set()
        for job, root in self._needed():
            needed.update(stores.contents[root].chunks)
            whole = sum(stores.is_whole(root, site) for site in stores.servers)
            if whole < self._copies and not self._was_destroyed(root):
                return f"data of job {job} has {whole} whole copies"
        for site in stores.servers:
            if garbage := stores.chunks_at(site) - needed:
                return f"{site} keeps {len(garbage)} chunks that nothing needs"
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
            if all(site in stores.destroyed.get(chunk, ()) for chunk in stores.missing(root, [site]))
        ]
        require(len(sites) >= self._copies, f"{what} counted while whole only at {sites}")

    def _lost_a_manifest(self, job: Job) -> bool:
        """Then no store can tell which chunks the incarnation's later cuts name. Such cuts never count."""
        contents, resume = self._stores.contents, self._resumes[job.id, job.epoch]
        return any(
            not self._stores.vanished.isdisjoint(content.chunks)
            for root, content in contents.items()
            if root == resume or (content.state.job == job.id and content.epoch == job.epoch)
        )

    def _was_damaged(self, root: Digest) -> bool:
        return not self._stores.destroyed.keys().isdisjoint(self._stores.contents[root].chunks)

    def _was_destroyed(self, root: Digest) -> bool:
        """By a fault, and not by collection."""
        stores = self._stores
        return bool(
            stores.destroyed.keys() & set(stores.missing(root)) or stores.vanished & set(stores.contents[root].chunks)
        )
