"""The scheduler as its drivers see it: events in, instructions out."""

import math

from towline.protocol.base import JobId, PilotId
from towline.protocol.deployment import LinkConfig, SiteConfig, Timing
from towline.scheduler import (
    admission,
    baselines,
    bottlenecks,
    costs,
    crowding,
    excess,
    experience,
    explain,
    laggards,
    launching,
    lost_nodes,
    moves,
    paces,
    queue,
    sharing,
    sick,
    standbys,
)
from towline.scheduler.event_handlers import EventHandlers
from towline.scheduler.events import Event, JobSubmitted
from towline.scheduler.instructions import Instruction
from towline.scheduler.placement import Placement
from towline.scheduler.provisioning import Provisioning
from towline.scheduler.state import State
from towline.scheduler.transfers import Transfers

# A pass takes time in proportion to the jobs, so the gap between passes grows likewise, and their share of a core
# stays the same. Cuts, copies and launches are not held up by it.
PLACEMENT_GAP_S_PER_JOB = 0.002
REFILL_GAP_S_PER_JOB = 0.00003  # once a job has ended, since its slots then stand idle
PROVISIONING_GAP_S_PER_JOB = 0.03
FEW_JOBS = 20
TICKS_PER_MOVE = 8  # where every job is slow to move, nothing is gained by looking more often


class Scheduler:
    """`now_s` is any clock that never steps back. Pilots are named `pilot_prefix` and a number."""

    # The policies that the simulator compares with replace these.
    placement_type = Placement
    provisioning_type = Provisioning
    most_copies = 2

    def __init__(
        self,
        sites: dict[str, SiteConfig],
        links: list[LinkConfig],
        timing: Timing,
        pilot_prefix: str = "p",
        shares: dict[str, float] | None = None,
    ) -> None:
        self.state = State(sites, links, timing)
        self.state.shares = shares or {}
        self.state.copies = min(self.state.copies, self.most_copies)
        self._transfers = Transfers(self.state)
        self._handlers = EventHandlers(self.state, self._transfers)
        self.placement = self.placement_type(self.state)
        self.provisioning = self.provisioning_type(self.state, pilot_prefix)
        self._placed_s = self._provisioned_s = self._ticked_s = -math.inf
        self._provisioning_is_stale = self._is_placing = self._has_planned_cuts = False

    def tell(self, now_s: float, event: Event) -> None:
        """Takes note of an event. It is cheap: tell a whole batch, then call `decide`."""
        self.state.advance(now_s)
        self._handlers.enter(event)

    def decide(self, now_s: float) -> list[Instruction]:
        """What to do now, in order. Call it after events, and at `wake_at_s`."""
        state = self.state
        state.advance(now_s)
        if state.now_s >= self._placement_due_s:
            self._place()
        self._transfers.plan(has_placed=self._placed_s == state.now_s)
        for job in launching.launch(state):
            self._transfers.forget(job)
        if state.now_s >= self._provisioning_due_s:
            self._provisioned_s, self._provisioning_is_stale = state.now_s, False
            self.provisioning.provision()
        instructions, state.instructions = state.instructions, []
        return instructions

    def decide_cuts(self, now_s: float) -> list[Instruction]:
        """The part of `decide` that saves running jobs' work, for a new leader that has yet to tell the whole queue."""
        state, transfers = self.state, self._transfers
        state.advance(now_s)
        if not self._has_planned_cuts:
            transfers.review()
        if not self._has_planned_cuts or state.now_s >= state.next_departure_s:
            transfers.departures.plan()
        self._has_planned_cuts = True
        transfers.plan(has_placed=False)
        instructions, state.instructions = state.instructions, []
        return instructions

    def _place(self) -> None:
        state = self.state
        self._handlers.admit_from_backlog()
        is_tick = state.now_s >= self._ticked_s + state.tick_s
        if is_tick:
            sharing.note_use(state, state.now_s - self._ticked_s)
            self._ticked_s, state.tick_s = state.now_s, self._tick_s()
            paces.review(state)
            queue.update_horizons(state)
            self._transfers.review()
            crowding.set_limits(state)
            crowding.bar_futile_sites(state)
            bottlenecks.review(state)
        if is_tick or state.now_s >= state.next_departure_s:
            self._transfers.departures.plan()
        moves.leave_closed_sites(state)
        moves.leave_silent_pilots(state)
        moves.leave_slow_places(state)
        excess.shed(state)
        sick.review(state)
        lost_nodes.make_way(state)
        state.changed = state.has_slots_to_refill = False
        self._is_placing = not self.placement.place()
        if self._is_placing:
            return
        self.hasten_laggards()
        if is_tick or len(state.jobs) <= FEW_JOBS or self._transfers.boundaries.waiting:
            self.improve()
        for site in state.sites.values():
            if site.reachable:
                self.provisioning.release_retired(site)
        self._placed_s, self._provisioning_is_stale = state.now_s, True

    def _tick_s(self) -> float:
        state, shortest_s = self.state, self.state.timing.scheduler_tick_s
        tick_s = state.timing.idle_pilot_s / 2 if state.jobs else 0.0
        for job in state.jobs.values():
            leg_s = job.legs.longest_s if job.legs.lengths_s else 0.0
            if (tick_s := min(tick_s, max(costs.usual_move_s(job), leg_s / 4) / TICKS_PER_MOVE)) <= shortest_s:
                break
        is_calm = all(site.open and site.config.budget_slot_hours is None for site in state.sites.values() if site.jobs)
        return max(tick_s, shortest_s) if is_calm else shortest_s

    def hasten_laggards(self) -> None:
        laggards.hasten(self.state)

    def improve(self) -> None:
        moves.improve(self.state)
        moves.give_up_slow_spans(self.state)

    @property
    def _placement_due_s(self) -> float:
        state = self.state
        if self._is_placing:
            return state.now_s
        if state.changed:
            per_job_s = REFILL_GAP_S_PER_JOB if state.has_slots_to_refill else PLACEMENT_GAP_S_PER_JOB
            gap_s = per_job_s * max(len(state.jobs) - FEW_JOBS, 0)
            return min(self._placed_s + min(gap_s, state.timing.longest_placement_gap_s), state.next_departure_s)
        if not (state.jobs or state.pilots or state.backlog.entries):
            return math.inf
        alarms_s = state.next_departure_s, state.next_silence_s, state.next_budget_s, state.next_home_s
        return min(self._ticked_s + state.tick_s, *alarms_s)

    @property
    def _provisioning_due_s(self) -> float:
        if self._is_placing or not self._provisioning_is_stale:
            return math.inf
        gap_s = PROVISIONING_GAP_S_PER_JOB * max(len(self.state.jobs) - FEW_JOBS, 0)
        slower = self.state.tick_s / self.state.timing.scheduler_tick_s
        return self._provisioned_s + min(gap_s * slower**2, slower * self.state.timing.longest_provisioning_gap_s)

    @property
    def wake_at_s(self) -> float | None:
        """When `decide` should next be called if nothing happens."""
        due_s = min(self._placement_due_s, self._provisioning_due_s, self._transfers.wake_at_s)
        return None if due_s == math.inf else max(due_s, self.state.now_s)

    def refusal(self, job: JobSubmitted) -> str | None:
        """Why such a job could never run here, if so."""
        return admission.refusal(self.state.sites, job)

    def stated_ranks_per_node(self, job: JobSubmitted) -> list[int]:
        """At each site where such a job could run, by `deployment.toml` alone and not by what pilots have shown."""
        return admission.stated_ranks_per_node(self.state.sites, job)

    def reason(self, job: JobId) -> str | None:
        """Why the job waits, in one line."""
        if entry := self.state.backlog.entries.get(job):
            return entry.blocked or "waiting behind its user's earlier jobs"
        known = self.state.jobs.get(job)
        return explain.reason(self.state, known) if known else None

    def why(self, now_s: float, job: JobId) -> list[str]:
        """Sentences on what the job is doing or waiting for, and when it should start."""
        self.state.advance(now_s)
        if job in self.state.backlog.entries:
            return [explain.FAR_BACK]
        known = self.state.jobs.get(job)
        return explain.why(self.state, known) if known else []

    def why_to_leave(self, job: JobId) -> str | None:
        """For a job with `--checkpoint files`, which the scheduler cannot cut: why it should stop at its next cut."""
        known = self.state.jobs.get(job)
        return moves.why_to_leave(known.gang) if known and known.gang else None

    def pilot_reason(self, now_s: float, pilot: PilotId) -> str:
        """Why the pilot is held."""
        self.state.advance(now_s)
        known = self.state.pilots.get(pilot)
        return explain.pilot_reason(self.state, known) if known else ""

    def bottleneck(self, now_s: float, site: str) -> str | None:
        """How the site's storage, uplink, queue or quota holds jobs back, and what would help."""
        self.state.advance(now_s)
        return "; ".join(bottlenecks.at(self.state, self.state.sites[site])) or None

    def older_site(self, job: JobId) -> str:
        """A site that the job holds and could do without, whose processors lack what another's have. Or empty."""
        return baselines.older_site(self.state.jobs[job]) if job in self.state.jobs else ""

    def slowdown(self, job: JobId) -> float | None:
        """How many times as long the job's steps have been measured to take across its present sites."""
        known = self.state.jobs.get(job)
        return known.measured.slowdowns.get(frozenset(known.gang.sites)) if known and known.gang else None

    def progress_s(self, job: JobId) -> float:
        """The run time that the job's newest checkpoint holds."""
        known = self.state.jobs.get(job)
        return known.cuts.saved_s if known else 0.0

    def standbys(self) -> dict[JobId, str]:
        """The sites that should be given these jobs' newest checkpoints. StandbyFilled says when one has been."""
        return {job.id: site.name for job, site in standbys.to_fill(self.state).items()}

    def cut_progress_s(self, job: JobId, cut: int) -> float | None:
        """The run time that a stored cut holds, for CutFound after a failover."""
        known = self.state.jobs.get(job)
        cuts = known.cuts.stored if known else []
        return next((each.progress_s for each in cuts if each.number == cut), None)

    def experience(self, now_s: float) -> bytes:
        """What has been learned, for the next leader: about 2 kB a site, and 10 more. An old one does too."""
        self.state.advance(now_s)
        return experience.summarize(self.state)

    def recall(self, now_s: float, record: bytes) -> None:
        """Takes up an earlier leader's `experience`, before any event. Raises ExperienceError."""
        self.state.advance(now_s)
        experience.recall(self.state, record)

    def budget_left_slot_s(self, now_s: float, site: str) -> float:
        return self.state.sites[site].budget_left_slot_s(now_s)

    def used_slot_hours(self, site: str) -> float:
        """What the pilots that have ended there were charged."""
        return self.state.sites[site].spent_slot_s / 3600
