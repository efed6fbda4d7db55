"""Judges each commit to the control store against the one before, and against what is on the stores' disks."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

import msgspec

from tests.simulation.breach import require
from tests.simulation.cuts import judge_cut
from towline.coordinator.state.archive import LISTING
from towline.coordinator.state.job_states import Exit, Queued
from towline.coordinator.state.records import Candidate, Copies, Job
from towline.coordinator.state.story import read_story
from towline.coordinator.state.tables import Tables, read_meta
from towline.protocol.base import Digest, Incarnation, JobId
from towline.protocol.jobs import JobSpec
from towline.protocol.stops import DataDestroyed, TieLost

if TYPE_CHECKING:
    from tests.simulation.world import World

_DECODERS = {
    name: msgspec.msgpack.Decoder(shape) for name, shape in {"job": Job, "spec": JobSpec, "copies": Copies}.items()
}


@dataclass
class History:
    """What a run of commits adds up to. Its values are replaced, and never changed."""

    jobs: dict[JobId, Job] = field(default_factory=dict)
    specs: dict[JobId, JobSpec] = field(default_factory=dict)
    holders: dict[Digest, list[str]] = field(default_factory=dict)
    counted: dict[JobId, list[Digest]] = field(default_factory=dict)  # every checkpoint that has ever counted
    resumes: dict[JobId, Digest | None] = field(default_factory=dict)  # of the newest epoch
    epochs: dict[Incarnation, None] = field(default_factory=dict)
    started: dict[JobId, int] = field(default_factory=dict)  # the newest epoch whose ranks are known to have run

    def copy(self) -> "History":
        return History(**{name: dict(table) for name, table in vars(self).items()})

    def needed(self) -> Iterator[tuple[JobId, Digest]]:
        for job in self.jobs.values():
            kept = [*job.kept, *job.missing, *([job.branch_point.checkpoint] if job.branch_point else [])]
            points = [0, *(each.number for each in kept)]
            puts = [
                event.files
                for event in job.events
                if event.state == "waiting" or (event.state in ("tied", "done") and event.checkpoint in points)
            ]
            for root in (self.specs[job.id].inputs, job.output, *(each.root for each in kept), *puts):
                if root:
                    yield job.id, root


class Commits:
    def __init__(self, world: "World") -> None:
        self._world, self._stores = world, world.stores
        self.history = History()
        self._past = {frozenset[tuple[str, bytes]](): History()}  # by the records, to which a lost disk may lead back
        # No lost disk sets these back.
        self.resumes: dict[Incarnation, Digest | None] = {}
        self._given_up: set[tuple[Digest, str]] = set()  # copies, by root and site
        self._made_room: set[Digest] = set()

    def is_forgotten(self, incarnation: Incarnation) -> bool:
        """Whether the commit that placed it has been lost with a disk."""
        return incarnation in self.resumes and incarnation not in self.history.epochs

    def judge(self, before: Mapping[str, bytes], changes: Mapping[str, bytes | None]) -> None:
        """Once the changes are in the control store."""
        world = self._world
        if not world.may_lose_disk:
            return self._judge(changes)
        after = frozenset(world.control.records.items())
        if after in self._past:  # it has caught up from a mirror
            self.history = self._past[after]
        else:
            self.history = self._past[frozenset(before.items())].copy()
            self._judge(changes)
            self._past[after] = self.history

    def _judge(self, changes: Mapping[str, bytes | None]) -> None:
        meta, history, jobs = read_meta(changes), self.history, []
        # After a lost disk it may halt for a while. No admin comes, so the run fails unless it goes on by itself.
        require(meta.behind is None or self._world.lost_a_disk, f"a current coordinator has halted: {meta.behind}")
        for key, value in changes.items():
            table, _, name = key.partition("/")
            row = _DECODERS[table].decode(value) if value and table in _DECODERS else None
            if table == "job" and row is None:
                self._judge_archived(name)
            elif table == "job":
                jobs.append(row)
            elif isinstance(row, JobSpec):
                history.specs[name] = row
            elif table == "copies":
                holders = row.sites if isinstance(row, Copies) else []
                for site in set(history.holders.get(name, ())).difference(holders):
                    if row:
                        self._judge_verdict(name, site, holders)
                    self._given_up.add((name, site))
                history.holders[name] = holders
        for job in jobs:
            assert isinstance(job, Job)
            self._judge_change(history.jobs.get(job.id), job, meta.epoch_floor)
            history.jobs[job.id] = job
        if self._world.removed or any(key.startswith(f"{LISTING}/") for key in changes):
            stored = Tables(self._world.control.records).jobs
            for name in [name for name in history.jobs if name not in stored]:
                require(name in self._world.removed, f"job {name} was deleted")
                del history.jobs[name]

    def _judge_archived(self, name: JobId) -> None:
        tables, old = Tables(self._world.control.records), self.history.jobs[name]
        if name in self._world.removed:
            return
        require(name in tables.archive, f"job {name} was deleted")
        job = tables.jobs[name]
        require(old.outcome and not old.holds_slots and not old.exit, f"job {name} was archived before its end")
        require((job, tables.specs[name]) == (old, self.history.specs[name]), f"job {name} was archived wrongly")
        require(len(read_story(tables, job)) == job.story_lines, f"job {name} was archived without its story")

    def _judge_verdict(self, root: Digest, site: str, holders: list[str]) -> None:
        """Records that were set back may list a copy that a lost commit had given up."""
        is_excused = self._stores.was_damaged_at(root, site) or self._is_spare(root, site, holders)
        is_excused = is_excused or (self._world.lost_a_disk and (root, site) in self._given_up)
        require(is_excused, f"the copy of {root[:6]} at {site} was struck off, though no fault had touched it")

    def _is_spare(self, root: Digest, site: str, holders: list[str]) -> bool:
        """Whether the site has been full, and enough of the remaining holders lack only what a fault has taken."""
        stores = self._stores
        sound = sum(all(each in stores.destroyed.get(c, ()) for c in stores.missing(root, [each])) for each in holders)
        return sound >= self._world.deployment.copies and any(each.disk.full_until_s for each in stores.servers[site])

    def _judge_change(self, old: Job | None, job: Job, epoch_floor: int) -> None:
        if old is None:
            self._require_durable(self.history.specs[job.id].inputs, f"the inputs of job {job.id}")
            old = Job(id=job.id, user=job.user, submitted_at=0, submission="", state=Queued())
            if job.branch_point:
                old.epochs_before, self.history.counted[job.id] = job.epochs_before, [job.kept[0].root]
                for root in filter(None, [job.kept[0].root, *(event.files for event in job.events)]):
                    self._require_durable(root, f"the start of the branch {job.id}")
        if old.outcome:
            outputs = [old.output, old.exit.root] if old.exit and not old.output else [old.output]
            require((old.outcome, old.epoch) == (job.outcome, job.epoch) and job.output in outputs, "an end was undone")
            require(old.checkpoints == job.checkpoints, f"job {job.id} got a checkpoint after its end")
        if old.exit and old.exit.root and job.outcome and job.output != old.exit.root and not job.exit:
            was_destroyed = self._stores.was_damaged(old.exit.root) or self._lost_a_manifest(job)
            require(was_destroyed, f"the last files of job {job.id} were let go")
        follows = job.epoch in (old.epoch, max(old.epoch, epoch_floor) + 1)
        require(follows, f"job {job.id} went from epoch {old.epoch} to {job.epoch}")
        self._judge_checkpoints(old, job)
        self._judge_candidates(job)
        uncopied = {event.key for event in old.events if event.state == "copying"}
        for event in job.events:
            if event.files and event.key in uncopied and event.state in ("waiting", "tied"):
                self._require_durable(event.files, f"a put into job {job.id}")
        if job.incarnation and job.incarnation.id.epoch > old.epoch:
            self._judge_new_epoch(job)
        if job.incarnation and job.incarnation.started_at is not None:
            self.history.started[job.id] = job.epoch
        if job.output and not old.output:
            require(self._is_of_last_run(job, job.output), f"job {job.id} kept an older epoch's output")
            self._require_durable(job.output, f"the output of job {job.id}")

    def _is_of_last_run(self, job: Job, output: Digest) -> bool:
        """An epoch does not count if it never started, and the job has failed since it had nothing to start from."""
        epoch = self._stores.contents[output].epoch
        could_not_start = job.outcome == "failed" and isinstance(job.state.cause, DataDestroyed | TieLost)
        return epoch == job.epoch or (could_not_start and self.history.started.get(job.id, 0) <= epoch < job.epoch)

    def _judge_checkpoints(self, old: Job, job: Job) -> None:
        require(job.checkpoints[: len(old.checkpoints)] == old.checkpoints, "a counted checkpoint was unlisted")
        counted = self.history.counted.get(job.id, [])
        for checkpoint in [checkpoint for checkpoint in job.kept if checkpoint.root not in counted]:
            what, content = f"checkpoint {checkpoint.number} of job {job.id}", self._stores.contents[checkpoint.root]
            require(content.epoch == old.epoch, f"{what} is of an older epoch")
            judge_cut(content, self.history.specs[job.id], what)
            self._require_durable(checkpoint.root, what)
            counted = [*counted, checkpoint.root]
        self.history.counted[job.id] = counted
        if job.outcome is None:
            for root in set(counted[-2:]).difference(checkpoint.root for checkpoint in job.kept):
                if root != counted[-1] and self._stores.was_full_since(root):
                    self._made_room.add(root)
                made_room = root != counted[-1] and root in self._made_room and self._is_durable(counted[-1])
                let_go = not (made_room or self._stores.was_destroyed(root))
                require(not let_go, f"job {job.id} let one of its newest two checkpoints go")

    def _judge_candidates(self, job: Job) -> None:
        stores = self._stores
        for candidate in job.candidates:
            judge_cut(stores.contents[candidate.root], self.history.specs[job.id], f"a cut of job {job.id}")
        counted = {chunk for root in self.history.counted[job.id] for chunk in stores.contents[root].chunks}
        cuts: list[Candidate | Exit] = [*job.candidates, *([job.exit] if job.exit else [])]
        for cut in cuts:
            if cut.root and not (stores.was_damaged(cut.root) or self._lost_a_manifest(job)):
                require(not stores.missing(cut.root), f"job {job.id} had a cut collected")
                strays = set(stores.missing(cut.root, cut.sources)) - counted
                require(not strays, f"a cut of job {job.id} needs chunks from other sites than {cut.sources}")

    def _judge_new_epoch(self, job: Job) -> None:
        assert job.incarnation
        for gang in self._world.gangs:  # one that is forgotten is judged when the new one gets its lease
            if gang.launch.incarnation.job == job.id and not self.is_forgotten(gang.launch.incarnation):
                require(not gang.leased, f"epoch {job.epoch} was stored while {gang.launch.incarnation} had a lease")
        ranks = sorted(rank for node in job.incarnation.nodes for rank in node.ranks)
        require(ranks == list(range(self.history.specs[job.id].ranks)), f"job {job.id} was placed in part")
        spec = self.history.specs[job.id]
        ends = [self.history.jobs[name].outcome for name in spec.needs if name in self.history.jobs]
        least = len(spec.needs) if spec.needs_at_least is None else spec.needs_at_least
        has_enough = len(spec.needs) - sum(end != "completed" for end in ends) >= least
        require(all(ends) and has_enough, f"job {job.id} was placed when those that it needs had the ends {ends}")
        require(job.incarnation.resume or not spec.branchings, f"the branch {job.id} started from its inputs")
        counted = self.history.counted[job.id]
        skipped = counted[counted.index(job.incarnation.resume) + 1 :] if job.incarnation.resume else counted
        for root in skipped:
            # One older than the newest two may have been deleted before those were destroyed.
            may_be_kept = root in counted[-1 if root in self._made_room else -2 :]
            require(not may_be_kept or self._stores.was_destroyed(root), f"job {job.id} skipped a checkpoint")
        self.history.resumes[job.id] = self.resumes[job.incarnation.id] = job.incarnation.resume
        self.history.epochs[job.incarnation.id] = None

    def _is_durable(self, root: Digest) -> bool:
        """Or it was, as far as the coordinator could know."""
        whole = sum(self._stores.is_whole(root, site) for site in self._stores.servers)
        return whole >= self._world.deployment.copies or self._stores.was_damaged(root)

    def _require_durable(self, root: Digest, what: str) -> None:
        """A fault may strike a disk between its check and the commit, but older damage is no excuse."""
        sites = [site for site in self.history.holders.get(root, ()) if self._stores.may_confirm(root, site)]
        require(len(sites) >= self._world.deployment.copies, f"{what} counted while whole only at {sites}")

    def _lost_a_manifest(self, job: Job) -> bool:
        """Then no store can tell which chunks the incarnation's later cuts name. Such cuts never count."""
        return any(
            not self._stores.vanished.isdisjoint(content.manifests)
            for root, content in self._stores.contents.items()
            if root == self.history.resumes[job.id] or (content.state.job == job.id and content.epoch == job.epoch)
        )
