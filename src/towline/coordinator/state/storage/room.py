"""Room for cuts at sites whose storage is nearly full.

A cut is ordered only if all of it fits beside the cuts and copies under way, or many half-written ones would block
each other. Its size is only a guess, so one that seems not to fit is still tried once nothing more can be freed.
Before a job's first cut there is only its resident memory to go by, which may be many times too much. That makes the
cut wait for others that are under way, but frees nothing and alarms nobody until the cut has been tried.

Room is made a step at a time, and each step is judged by what the stores report after the next collection. So bytes
that another root shares are never counted as freed. In order:

1. Garbage, such as failed cuts. Then uploads that have stood still for `patience_s`, and the files of failed attempts
   that wait for their retries.
2. Copies that are only a cache, and then those that enough other sites hold too (`spare_copies.py`).
3. Cuts that are stuck, and that a newer one has overtaken.
4. The older checkpoint, while the newest is whole at enough sites and nobody reads the older. Then chunks that two
   of the site's servers hold. That takes an audit, which is dear, so it is done once in a shortage.
5. At a full site, its parts of other sites' cuts, and then of an output or a repair that is whole elsewhere. They are
   tried again once they seem to fit.
6. A cut that is stored and does not count is copied, so that the checkpoint before it becomes the older one.

A job's newest checkpoint never goes, nor the last stored cut that its next builds on.

An output's second copy is not begun if it seems not to fit even after step 4. Steps 1 to 4 are taken while it waits,
unless another site takes it or it would not fit even in an empty store. The same goes for a repair
(`repair_room.py`), for an output that no store has yet (`output_turns.py`), and for an upload (`upload_room.py`).
"""

import math
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from towline.coordinator.state.chains.removed_side_jobs import give_up_removed_side_jobs
from towline.coordinator.state.context import Context
from towline.coordinator.state.lifecycle import Lifecycle
from towline.coordinator.state.machine.events import CopyAimed, CutGivenUp, FormerExitFreed, OlderCheckpointFreed
from towline.coordinator.state.records import Job
from towline.coordinator.state.storage.output_turns import OutputTurns
from towline.coordinator.state.storage.replication import Replication, Storage
from towline.coordinator.state.storage.retention import Retention
from towline.coordinator.state.storage.spare_copies import SpareCopies
from towline.protocol.base import JobId
from towline.protocol.transfers import Urgency
from towline.scheduler import events
from towline.scheduler.instructions import CutJob

_MEMORY_OF_SIZES = 0.9  # a guess that is too low fails a cut, so it falls slowly

_Cut = tuple[JobId, int, int]  # with its epoch and number


@dataclass
class _SiteRoom:
    reserved: dict[_Cut, int] = field(default_factory=dict)  # whatever has been under way since the last probe
    acted_at_s: float | None = None  # the last step; None while there is room enough
    is_exhausted: bool = False  # the last step found nothing to free
    has_audited: bool = False  # in this shortage


@dataclass
class _Refusal:
    epoch: int
    needs: dict[str, int]
    is_urgent: bool
    since_s: float
    last_s: float


def _shown(size_bytes: int) -> str:
    return f"{size_bytes / 1e9:,.1f} GB" if size_bytes >= 1e9 else f"{size_bytes / 1e6:,.0f} MB"


def _is_weighed(job: Job) -> bool:
    """Whether a cut of it has been stored, or has found no room."""
    return bool(job.candidates or job.state_bytes or (job.incarnation and job.incarnation.lacked_bytes is not None))


class Room:
    def __init__(self, context: Context, replication: Replication, retention: Retention, lifecycle: Lifecycle) -> None:
        self._retention = retention
        self._context, self._replication, self._lifecycle = context, replication, lifecycle
        self._sites = {site: _SiteRoom() for site in replication.storage}
        self._spare_copies = SpareCopies(context, replication)
        self._outputs = OutputTurns(context, replication, retention, lifecycle)
        self._refused: dict[JobId, _Refusal] = {}
        self._tried: dict[JobId, tuple[_Cut, float]] = {}  # the last cut that was ordered although it seemed too large
        self._changed_bytes: dict[JobId, int] = {}  # the most that its recent cuts have had to write
        self._told: set[JobId] = set()  # their stories say that they keep one checkpoint

    def admit(self, order: CutJob) -> bool:
        """Whether to order the cut. If not, the scheduler is told."""
        context, job = self._context, self._context.tables.jobs[order.job]
        if not (incarnation := job.incarnation) or not job.is_live:
            return True
        cut, needs = (job.id, job.epoch, incarnation.asked_cut + 1), self._needs(job, order.copy_to)
        is_urgent = order.stay_parked or order.urgency == Urgency.RESCUE
        for site, size_bytes in needs.items():  # the job's last cut may have been ordered before its size was known
            if not self._sites[site].reserved.get(last := (job.id, job.epoch, incarnation.stored_cut), True):
                self._sites[site].reserved[last] = size_bytes
        short = [site for site, size in needs.items() if size > self._spare_bytes(site, job.id, is_urgent)]
        if short and not self._may_try(job, short, is_urgent):
            since_s = self._refused[job.id].since_s if job.id in self._refused else context.now_s
            self._refused[job.id] = _Refusal(
                job.epoch, needs if _is_weighed(job) else {}, is_urgent, since_s, context.now_s
            )
            context.tell(events.CutFailed(job=job.id, no_room=True, request=order.request))
            return False
        if short:
            self._tried[job.id] = cut, context.now_s
        self._refused.pop(job.id, None)
        for site, size_bytes in needs.items():
            self._sites[site].reserved[cut] = size_bytes
        return True

    def _spare_bytes(self, site: str, job: JobId, is_urgent: bool) -> float:
        """Room that comes free is owed to what has been refused: urgent cuts, uploads, and then other cuts in turn."""
        storage = self._replication.storage[site]
        if not storage.usage.servers_up or not storage.reachable or storage.usage.failing:
            return math.inf  # the write finds another site, or says what is wrong
        turn = not is_urgent, self._refused[job].since_s if job in self._refused else math.inf
        ahead = (each for each in self._refused.values() if (not each.is_urgent, each.since_s) < turn)
        # A job that can never fit must not keep out the jobs that can.
        most_bytes = storage.usage.free_bytes if self._sites[site].is_exhausted else math.inf
        owed_bytes = sum(need for each in ahead if (need := each.needs.get(site, 0)) <= most_bytes)
        owed_bytes += 0 if is_urgent else self._retention.upload_room.owed_bytes(site)
        return storage.usage.free_bytes - sum(self._sites[site].reserved.values()) - owed_bytes

    def _may_try(self, job: Job, short: list[str], is_urgent: bool) -> bool:
        context, incarnation = self._context, job.incarnation
        assert incarnation
        rivals = {cut for site in short for cut in self._sites[site].reserved if cut[0] != job.id}
        if is_urgent:  # an urgent cut cannot wait for room to be made, so it waits only for other urgent cuts
            return not any(self._is_parked_for(cut) for cut in rivals)
        if any(map(self._retention.upload_room.owed_bytes, short)):
            return False
        long_ago_s = context.now_s - context.timing.patience_s
        (_, epoch, number), tried_at_s = self._tried.get(job.id, (("", 0, 0), -math.inf))
        has_just_failed = epoch == job.epoch and incarnation.stored_cut < number and tried_at_s > long_ago_s
        has_waited = job.id in self._refused and self._refused[job.id].since_s < long_ago_s
        is_its_turn = not rivals or (has_waited and all(at_s < long_ago_s for _, at_s in self._tried.values()))
        is_exhausted = all(self._sites[site].is_exhausted for site in short)
        return (is_exhausted or not _is_weighed(job)) and is_its_turn and not has_just_failed

    def _is_parked_for(self, cut: _Cut) -> bool:
        active = self._lifecycle.incarnations.active.get(cut[0])
        return bool(
            active
            and active.job.is_live
            and active.incarnation.stay_parked
            and active.incarnation.answered_cut < cut[2]
        )

    def _size_bytes(self, job: Job) -> int:
        """The size of the job's next cut at a site that has none of its chunks."""
        active = self._lifecycle.incarnations.active.get(job.id)
        measured = job.candidates[-1].size_bytes if job.candidates else job.state_bytes
        return measured or (active.profile.state_bytes if active and active.profile else 0)

    def _needs(self, job: Job, copy_to: list[str]) -> dict[str, int]:
        """Each site writes what its ranks have changed, and another that is to hold the cut may need all of it."""
        assert job.incarnation
        size_bytes, ranks = self._size_bytes(job), self._lifecycle.incarnations.active[job.id].sites
        builds_on_last = 0 < job.incarnation.stored_cut == job.incarnation.answered_cut
        changed_bytes = self._changed_bytes.get(job.id, size_bytes) if builds_on_last else size_bytes
        shares = {site: changed_bytes * count // sum(ranks.values()) for site, count in ranks.items()}
        needs = {site: share for site, share in shares.items() if site in copy_to or not copy_to}
        needs |= {site: size_bytes for site in copy_to[: self._context.deployment.copies] if {site} != ranks.keys()}
        return {site: need for site, need in needs.items() if site in self._sites}

    def _running(self) -> Iterator[Job]:
        jobs = self._context.tables.jobs
        return (jobs[name] for name, active in self._lifecycle.incarnations.active.items() if active.job.is_live)

    def _under_way(self) -> Iterator[tuple[str, _Cut, int]]:
        copying_to = {each.root: each.flying for each in self._replication.active if each.trouble is None}
        for job in self._begun():
            if not (incarnation := job.incarnation):
                continue
            if job.is_live and incarnation.is_being_cut:
                for site, size_bytes in self._needs(job, incarnation.copy_to).items():
                    yield site, (job.id, job.epoch, incarnation.asked_cut), size_bytes
            for candidate in job.candidates:
                for site in copying_to.get(candidate.root, ()):
                    if [site] != candidate.sources:
                        yield site, (job.id, job.epoch, candidate.cut), candidate.size_bytes

    def probed(self, site: str) -> None:
        self._retention.note_used(self._replication.storage[site].usage.arrivals)
        running = {job.id: job for job in self._running()}
        forgotten_s = self._context.now_s - self._context.timing.refused_cut_turn_s
        self._refused = {
            name: each
            for name, each in self._refused.items()
            if name in running and running[name].epoch == each.epoch and each.last_s > forgotten_s
        }
        self._tried = {name: each for name, each in self._tried.items() if name in running}
        self._told &= running.keys()
        self._changed_bytes = {name: size for name, size in self._changed_bytes.items() if name in running}
        for name, job in running.items():
            if job.candidates and job.candidates[-1].written_bytes is not None:
                earlier_bytes = int(_MEMORY_OF_SIZES * self._changed_bytes.get(name, self._size_bytes(job)))
                self._changed_bytes[name] = max(job.candidates[-1].written_bytes, earlier_bytes)
        weighed = {name: job for name, job in running.items() if _is_weighed(job)}
        in_doubt = {} if self._has_room_for_any(site, weighed.values()) else weighed
        next_needs = {name: self._next_needs(job) for name, job in in_doubt.items()}
        self._sites[site].reserved = {cut: size_bytes for where, cut, size_bytes in self._under_way() if where == site}
        self._replication.storage[site].freeable_bytes = sum(map(self._size_bytes, self._with_spare_checkpoint(site)))
        self._replication.storage[site].next_cut_bytes = self._next_cut_bytes(site, running.values())
        self._outputs.probed()
        self._make_room(site, self._shortage_bytes(site, next_needs))
        self._replication.short_of_room = {
            name: reason for name, needs in next_needs.items() if (reason := self._reason(running[name], needs))
        }

    def _next_cut_bytes(self, site: str, running: Iterable[Job]) -> int:
        """During an outage any job's cuts may come here, unless they are too large for the site."""
        storage = self._replication.storage[site]
        most_bytes = storage.usage.free_bytes + storage.freeable_bytes + sum(self._sites[site].reserved.values())
        return max((size for size in map(self._size_bytes, running) if size <= most_bytes), default=0)

    def _has_room_for_any(self, site: str, running: Iterable[Job]) -> bool:
        """Usually it has, and there is then no need to work out where each job's next cut would go."""
        usage = self._replication.storage[site].usage
        if usage.full or self._refused or any(room.is_exhausted for room in self._sites.values()):
            return False
        return max([0, *self._changed_bytes.values(), *map(self._size_bytes, running)]) <= usage.free_bytes

    def _next_needs(self, job: Job) -> dict[str, int]:
        """The job's next cut probably goes to the same sites as its last."""
        if job.id in self._refused and self._refused[job.id].needs:
            return self._refused[job.id].needs
        holders = self._replication.holders(job.kept[-1].root) if job.kept else []
        own = [site for site in self._lifecycle.incarnations.active[job.id].sites if site in self._sites]
        roomiest = sorted(self._sites, key=lambda site: -self._replication.storage[site].usage.free_bytes)
        return self._needs(job, list(dict.fromkeys([*own, *holders, *roomiest])))

    def _shortage_bytes(self, site: str, next_needs: dict[JobId, dict[str, int]]) -> int:
        """There should be room for what is under way, for what has been refused, and for any one other job's cut."""
        storage, reserved = self._replication.storage[site], self._sites[site].reserved
        if not storage.reachable or not storage.usage.servers_up or storage.usage.failing:
            return 0
        jobs, wanted = self._context.tables.jobs, Counter[JobId]()
        reserved = {cut: size_bytes for cut, size_bytes in reserved.items() if _is_weighed(jobs[cut[0]])}
        for (name, _, _), size_bytes in reserved.items():
            wanted[name] += size_bytes
        wanted |= {name: refusal.needs.get(site, 0) for name, refusal in self._refused.items()}
        largest_other = max((needs.get(site, 0) for name, needs in next_needs.items() if name not in wanted), default=0)
        # What is under way has been written in part, so only the cuts that have not begun are a reason to free.
        waiting_bytes = wanted.total() - sum(reserved.values()) + largest_other
        is_short = waiting_bytes > storage.usage.free_bytes or storage.usage.full
        is_short |= bool(self._refused) and wanted.total() > storage.usage.free_bytes
        return max(1, wanted.total() + largest_other - storage.usage.free_bytes) if is_short else 0

    def _make_room(self, site: str, shortage_bytes: int) -> None:
        room, storage = self._sites[site], self._replication.storage[site]
        uploads = self._retention.upload_room
        wanted_bytes = max(shortage_bytes, uploads.wanted_from_checkpoints(site))
        is_needed = wanted_bytes > 0 or self._outputs.awaits_room_at(site)
        if not (is_needed or uploads.awaits_room_at(site) or self._replication.awaits_room_at(site)):
            room.acted_at_s, room.is_exhausted, room.has_audited, storage.keeps_caches = None, False, False, True
            self._spare_copies.leave(site)
            return
        room.is_exhausted &= shortage_bytes > 0
        is_needed = is_needed or self._replication.awaits_room_at(site, from_checkpoints=True)
        if room.acted_at_s is None:
            self._collect_soon(room, storage)
        elif storage.measured_since_s < room.acted_at_s:
            return
        elif (
            self._retention.give_up_idle_uploads(site)
            or self._drop_former_exits(site)
            or give_up_removed_side_jobs(self._context)
        ):
            self._collect_soon(room, storage)
        elif storage.keeps_caches and len(self._sites) > self._context.deployment.copies:
            storage.keeps_caches = False
            self._collect_soon(room, storage)
        elif (
            self._spare_copies.free(site)
            or self._drop_stuck_cuts(site)
            or (is_needed and self._drop_older_checkpoints(site, max(1, wanted_bytes)))
            or self._give_up_doubles(room, storage)
            or (storage.usage.full and self._replication.withdraw_stuck_cuts(site))
            or (storage.usage.full and self._replication.withdraw_stuck_copy(site))
        ):
            room.is_exhausted = False
            self._collect_soon(room, storage)
        else:
            uploads.note_exhausted(site)
            room.is_exhausted = shortage_bytes > 0 and not self._copy_stored_cuts(site)

    def _collect_soon(self, room: _SiteRoom, storage: Storage) -> None:
        room.acted_at_s, storage.needs_room = self._context.now_s, True

    def _give_up_doubles(self, room: _SiteRoom, storage: Storage) -> bool:
        if is_due := storage.usage.servers_up > 1 and not room.has_audited:
            room.has_audited = storage.needs_audit = True
        return is_due

    def _begun(self) -> Iterator[Job]:
        return iter(list(self._context.tables.index.begun.values()))

    def _drop_former_exits(self, site: str) -> bool:
        jobs = [job for job in self._begun() if job.former_exit and site in job.former_exit.sources]
        for job in jobs:
            self._context.apply(job, FormerExitFreed())
        return bool(jobs)

    def _drop_stuck_cuts(self, site: str) -> bool:
        stuck = {
            each.root for each in self._replication.active if each.trouble and site in [*each.sources, *each.failures]
        }
        victims = [(job, cut) for job in self._begun() for cut in job.candidates[:-1] if cut.root in stuck]
        for job, candidate in victims:
            self._context.apply(job, CutGivenUp(candidate.cut))
        return bool(victims)

    def _with_spare_checkpoint(self, site: str) -> Iterator[Job]:
        replication, pins = self._replication, self._context.tables.pins
        for job in self._begun():
            if len(job.kept) > 1 and site in replication.holders(older := job.kept[0].root):
                is_read = older in pins or (job.incarnation is not None and job.incarnation.resume == older)
                if not is_read and replication.is_safe(job.kept[-1].root):
                    yield job

    def _drop_older_checkpoints(self, site: str, shortage_bytes: int) -> bool:
        """Jobs that wait for room give up their older checkpoints first, and then the largest jobs do."""
        jobs = list(self._with_spare_checkpoint(site))
        for job in sorted(jobs, key=lambda job: (job.id not in self._refused, -self._size_bytes(job))):
            if shortage_bytes <= 0:
                break
            shortage_bytes -= self._size_bytes(job)
            older = job.kept[0]
            self._context.apply(job, OlderCheckpointFreed())
            self._context.garbage_marks += 1
            if job.id not in self._told:
                self._told.add(job.id)
                text = f"checkpoint {older.number} makes room at {site}; while that is short, only the newest is kept"
                self._context.narrate(job, "freed", text)
        return bool(jobs)

    def _copy_stored_cuts(self, site: str) -> bool:
        """Returns whether one is on its way to counting."""
        hopeful = False
        for job in self._running():
            if job.kept and job.candidates and site in (candidate := job.candidates[-1]).sources:
                if not candidate.copy_to:
                    copy_to = [*candidate.sources, *self._replication.holders(job.kept[-1].root)]
                    self._context.apply(job, CopyAimed(candidate.cut, copy_to, candidate.urgency))
                hopeful |= self._lifecycle.checkpoints.trouble(job) is None
        return hopeful

    def _reason(self, job: Job, needs: dict[str, int]) -> str | None:
        """Why the job is short of room, if it is.

        It is not if its last cut seemed too large and was stored all the same.
        """
        assert job.incarnation
        (_, epoch, number), _ = self._tried.get(job.id, (("", 0, 0), 0.0))
        if epoch == job.epoch and job.incarnation.stored_cut >= number and job.id not in self._refused:
            return None
        storages = self._replication.storage
        roomy = sum(each.usage.free_bytes >= self._size_bytes(job) for each in storages.values())
        for site, size_bytes in needs.items() if roomy < self._context.deployment.copies else ():
            usage = storages[site].usage  # a store that is full says so in its own words
            if self._sites[site].is_exhausted and size_bytes > usage.free_bytes and not usage.full:
                return (
                    f"a cut needs about {_shown(size_bytes)} at {site}, which has {_shown(usage.free_bytes)} free and "
                    "nothing more to delete: raise its `quota_bytes`, add a server, or `towline remove` ended jobs"
                )
        return None
