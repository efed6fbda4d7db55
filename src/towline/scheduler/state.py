"""All that the scheduler knows, and the bookkeeping that every planner shares."""

import itertools
import math
from collections.abc import Mapping

from towline.protocol.base import JobId, PilotId
from towline.protocol.deployment import LinkConfig, SiteConfig, Timing
from towline.scheduler import costs
from towline.scheduler.backlog import Backlog
from towline.scheduler.instructions import Instruction, PrepareJob, ReleasePilot, StopJob
from towline.scheduler.jobs import Claim, Cut, CutCosts, Departure, Gang, Job, User
from towline.scheduler.sites import GUESSED_RTT_S, Link, Node, Pilot, Site

RELEASED_IDS_KEPT = 20_000
TRIES_WITHOUT_ROOM = 2  # the first may write much at once. If it counts, the second shows how fast the state changes


class State:
    def __init__(self, sites: dict[str, SiteConfig], links: list[LinkConfig], timing: Timing) -> None:
        self.timing = timing
        self.tick_s = timing.scheduler_tick_s
        self.sites = {name: Site(name, config, timing.patience_s) for name, config in sites.items()}
        configured = {frozenset(link.between): link for link in links}
        for one, other in itertools.permutations(self.sites.values(), 2):
            link = configured.get(frozenset((one.name, other.name)))
            stated = filter(
                None, (link.bytes_s if link else None, one.config.uplink_bytes_s, other.config.uplink_bytes_s)
            )
            rtt_s = link.rtt_ms / 1000 if link else GUESSED_RTT_S
            one.links[other] = Link(one, other, rtt_s, min(stated, default=None))
            other.links_in.append(one.links[other])
        self.copies = min(2, sum(1 for config in sites.values() if config.stores))

        self.shares: Mapping[str, float] = {}
        self.needs_fences = False
        self.now_s = -math.inf
        self.jobs: dict[JobId, Job] = {}
        self.backlog = Backlog()  # these are not among `jobs`
        self.users: dict[str, User] = {}
        self.recent_slots: dict[str, float] = {}  # a moving average for each user, also after their last job
        self.recalled_lost_s: dict[JobId, float] = {}  # as in `Pace`, until each job has been told of
        self.recalled_images: dict[str, dict[int, CutCosts]] = {}  # an earlier leader's `User.images`, until needed
        self.pilots: dict[PilotId, Pilot] = {}
        # Late news of these must not bring them back. Each has the slot-seconds that were guessed for it.
        self.released: dict[PilotId, float] = {}
        self.placed: dict[Job, None] = {}
        self.claiming: dict[Job, None] = {}
        self.departing: dict[Job, None] = {}
        self.cutting: dict[Job, None] = {}
        self.parked: dict[Job, Cut] = {}  # to be stopped once that cut counts
        self.near_end: dict[Job, None] = {}  # their first cuts have come due
        self.to_measure: list[Job] = []  # see `fits_or_measure`
        self.uncopied: dict[Job, None] = {}  # stopped, with a cut whose copy has not begun
        self.slowed: dict[Job, str] = {}  # as in `JobSlowed`
        self.avoiding: dict[Job, float] = {}  # until when each keeps to its `wait.avoided`
        self.instructions: list[Instruction] = []
        self.next_departure_s = math.inf
        self.silent: dict[Pilot, None] = {}
        self.shrunk: dict[Pilot, None] = {}  # the pilots that have lost nodes
        self.next_silence_s = math.inf  # when a job on a silent pilot will have waited long enough
        self.next_home_s = math.inf  # when a job will have waited long enough for slots at its own site
        self.next_budget_s = math.inf  # when the jobs at a site must stop, since its budget ends
        self.uncounted_since_s = math.inf  # since when too few sites can store for any cut to count
        self.horizon_s = 0.0  # how long all work would take on all slots
        self.has_backlog = False  # jobs are waiting that could start at once
        self.has_slots_to_refill = False  # a job has ended since the last placement pass
        self.changed = False  # supply or demand has changed since the last placement pass

    def advance(self, now_s: float) -> None:
        elapsed_s = now_s - self.now_s
        if elapsed_s <= 0:
            return
        self.now_s = now_s
        for site in self.sites.values():
            if elapsed_s == math.inf:
                site.silent_since_s = now_s
            if site.running:
                site.losses.expose(elapsed_s, len(site.running))
                site.surprises.expose(elapsed_s, site.job_pilots)

    def set_end(self, pilot: Pilot, deadline_s: float, warned_s: float = math.inf) -> None:
        """Neither ever moves later. Departures follow from these two, so a real change has them planned again."""
        is_notice = warned_s < math.inf and not pilot.warned
        is_sooner = deadline_s < pilot.deadline_s - self.timing.deadline_precision_s
        pilot.deadline_s = min(pilot.deadline_s, deadline_s)
        if is_notice:
            pilot.warned_s, pilot.retiring = warned_s, True
            pilot.site.losses.count()
        for gang, job in list(pilot.gangs.items()) if is_notice or is_sooner else ():
            if gang is job.gang:
                job.measured.margin_s, self.next_departure_s = None, self.now_s
            elif pilot.warned:
                self.drop_claim(job)

    def has_blocked_request(self, site: Site) -> bool:
        """Whether a request has waited its turn there, and is held only by our own node limit."""
        return site.ripe_nodes > 0 or self.now_s - site.blocked_at_s < self.timing.patience_s

    def wind_up_s(self, site: Site) -> float:
        return site.config.wind_up_s(self.timing) + self.timing.scheduler_tick_s

    def most_paid_nodes(self, site: Site) -> float:
        """With more, the budget would end so soon that the site had to close at once."""
        node_slot_s = (self.wind_up_s(site) + site.storage.round_s) * site.config.slots_per_node
        nodes = site.budget_left_slot_s(self.now_s) / node_slot_s
        return math.ceil(nodes) - 1 if nodes < math.inf else nodes

    def can_count(self, job: Job) -> bool:
        """Whether enough sites could store a cut of the job. If not, a stop loses the work since its checkpoint."""
        stored_at = job.cuts.held.sites if job.cuts.held and job.phase != "running" else ()
        return sum(site in stored_at or site.takes_cuts for site in self.sites.values()) >= self.copies

    def spare_bytes(self) -> dict[Site, float]:
        return {site: site.storage.spare_bytes for site in self.sites.values()}

    def would_fit(self, job: Job, spare_bytes: dict[Site, float], unwritten_bytes: float = 0.0) -> bool:
        """Whether a running job's cut has room for its copies. If its own site has none, the write fails in time."""
        cuts, size_bytes = job.cuts, job.cut_costs.size_bytes
        changed_bytes = min(size_bytes, cuts.written_bytes - cuts.saved_bytes + unwritten_bytes)
        return self.copies <= sum(
            (job.gang is not None and site is job.gang.main_site)
            or max(room_bytes, 0.0) >= (changed_bytes if site in cuts.checkpoint_sites else size_bytes)
            for site, room_bytes in spare_bytes.items()
            if site.takes_cuts
        )

    def can_try_to_leave(self, job: Job) -> bool:
        """An optional departure is judged by its real cut. After some tries, that is taken to be like the last."""
        may_try = job.cuts.tries_without_room < TRIES_WITHOUT_ROOM
        return self.would_fit(job, self.spare_bytes(), 0.0 if may_try else job.cut_costs.written_bytes)

    def fits_or_measure(self, job: Job) -> bool:
        """For a departure that cannot be called off: whether a cut like the job's last would fit.

        If only a smaller one would, its next periodic cut is brought forward to show the size.
        """
        cuts, spare_bytes = job.cuts, self.spare_bytes()
        if self.would_fit(job, spare_bytes, job.cut_costs.written_bytes):
            cuts.measured_after_s.clear()
            return True
        may_ask = cuts.last_cut_s not in cuts.measured_after_s and len(cuts.measured_after_s) < TRIES_WITHOUT_ROOM
        if may_ask and job.phase == "running" and not cuts.writing and self.would_fit(job, spare_bytes):
            cuts.measured_after_s.append(cuts.last_cut_s)
            self.to_measure.append(job)
        return False

    def set_pace(self, job: Job) -> None:
        """Notes how fast the job's run time now passes."""
        progress, cut = job.progress, job.cuts.writing or self.parked.get(job)
        progress.base_s, progress.at_s, progress.speed = job.done_s(self.now_s), self.now_s, 0.0
        if job.phase == "running" and job.gang and not progress.stalled and not (cut and cut.parked):
            progress.speed = all(site.reachable for site in job.gang.sites) / costs.slowdown(job, job.gang.sites)

    def has_slots_to_spare(self, job: Job) -> bool:
        """For a job that could run on: whether slots are free beyond those for jobs that must leave sooner."""
        free_slots = sum(site.free_slots for site in job.per_node)
        return free_slots - job.stay.slots_due_to_others >= job.slots

    def refile(self, job: Job) -> None:
        """Brings the indexes up to date with a job's phase, claim and departure."""
        user = job.user
        staying = job.phase in ("starting", "running") and not job.departure
        wanted = not job.ended and job.blocked is None
        seeking = wanted and job.misfit is None and not staying and not job.claim
        if seeking != (job in user.seekers):
            user.queue = None
        _file(user.seekers, job, seeking)
        _file(self.placed, job, job.gang is not None)
        _file(self.claiming, job, job.claim is not None)
        _file(self.departing, job, job.departure is not None and job.phase == "running")
        _file(self.cutting, job, job.cuts.writing is not None)
        _file(self.uncopied, job, wanted and job.cuts.queued is not None and job.phase in ("stopping", "waiting"))
        slots = job.slots if staying or job.claim else 0
        user.slots += slots - job.counted_slots
        job.counted_slots = slots

    def hold(self, job: Job, gang: Gang) -> None:
        self._adjust(job, gang, -1)
        for pilot in gang.pilots:
            pilot.gangs[gang] = job
        self.load_links(job, gang)

    def free(self, job: Job, gang: Gang) -> None:
        self._adjust(job, gang, +1)
        for pilot in gang.pilots:
            del pilot.gangs[gang]
            pilot.idle_since_s = self.now_s
        self._unload_links(gang)
        self.changed = True

    def load_links(self, job: Job, gang: Gang) -> None:
        slowdown = costs.slowdown(job, gang.sites)
        self._unload_links(gang)
        gang.link_loads = {link: load / slowdown for link, load in costs.link_loads(job, gang.sites).items()}
        for link, load in gang.link_loads.items():
            link.messages_bytes_s += load

    def _unload_links(self, gang: Gang) -> None:
        for link, load in gang.link_loads.items():
            link.messages_bytes_s -= load
        gang.link_loads = {}

    def _adjust(self, job: Job, gang: Gang, sign: int) -> None:
        for node, ranks in gang.parts:
            node.free_bytes += sign * gang.memory_bytes(job, node, ranks)
            self.add_free_slots(node, sign * ranks * job.spec.cores_per_rank)

    def add_free_slots(self, node: Node, slots: int) -> None:
        before = max(node.free_slots, 0)
        node.free_slots += slots
        pilot = node.pilot
        if pilot.id in pilot.site.running:
            change = max(node.free_slots, 0) - before
            pilot.free_slots += change
            pilot.site.free_slots += change
            if pilot.free_slots:
                pilot.site.with_room[pilot.id] = pilot
            else:
                pilot.site.with_room.pop(pilot.id, None)

    def occupy(self, job: Job, gang: Gang) -> None:
        """An incarnation begins on a gang that is already held."""
        job.gang, job.phase, job.stay.placed_s = gang, "starting", self.now_s
        job.wait.displaced_why, job.wait.slots_due_s, job.wait.overdue_at_s = None, 0.0, math.inf
        job.wait.asked_at.clear()
        job.stay.lent_at_s = job.stay.must_leave_s = -math.inf
        job.stay.first_cut_at_s, job.stay.first_cut_took_s = math.inf, 0.0
        job.wait.home, job.stay.site = None, gang.main_site if len(gang.sites) == 1 else None
        for site in gang.sites:
            site.jobs[job] = None
        for pilot in gang.pilots:
            pilot.site.job_pilots += 1
            pilot.was_used = True
        self.refile(job)

    def claim(self, job: Job, claim: Claim) -> None:
        job.claim = claim
        self.hold(job, claim.gang)
        self.refile(job)

    def displace(self, job: Job, claim: Claim, why: str, optional: bool) -> None:
        claim.earned = bool(claim.displaced)
        self.claim(job, claim)
        for other in claim.displaced:
            other.wait.displaced_why, other.wait.reserved_s = f"{why} {job.id}", None
            self.depart(other, other.wait.displaced_why, optional)

    def drop_claim(self, job: Job) -> None:
        if job.claim:
            if job.claim.shares:
                self.instructions.append(PrepareJob(job=job.id, shares=[]))
            self.free(job, job.claim.gang)
            job.claim = None
            self.refile(job)

    def depart(self, job: Job, why: str, optional: bool = False, *, has_deadline: bool = True) -> None:
        """A job that is starting has no work to save, unless an outage since its launch may have hidden its start."""
        sites = job.gang.sites if job.gang else ()
        if job.phase == "starting" and all(site.silent_since_s <= job.stay.placed_s for site in sites):
            self.stop(job, why)
        elif job.phase in ("starting", "running") and (not job.departure or (job.departure.optional and not optional)):
            if job.departure is None:
                job.wait.since_s = self.now_s
            job.departure = Departure(why, optional, has_deadline=has_deadline)
            self.changed = True
            self.refile(job)
        elif job.departure and has_deadline and not optional:
            job.departure.has_deadline, job.departure.is_for_pilots_end = True, False

    def call_off_departure(self, job: Job) -> None:
        job.departure = None
        self.drop_claim(job)
        for other in [other for other in self.claiming if other.claim and job in other.claim.displaced]:
            self.drop_claim(other)
        self.refile(job)

    def stop(self, job: Job, why: str) -> None:
        self.instructions.append(StopJob(job=job.id, why=why))
        self.wind_down(job)

    def wind_down(self, job: Job) -> None:
        """The incarnation will do no more work. A cut under way may still be reported as stored."""
        if job.phase in ("waiting", "stopping"):
            return
        if job.departure is None:
            job.wait.since_s = self.now_s
        job.wait.safe_until_s = -math.inf
        job.phase, job.departure, job.progress.stalled = "stopping", None, False
        job.progress.has_exited, job.progress.stopped_at_work_s = False, job.work_s(self.now_s)
        job.cuts.due_s = job.stay.leave_at_s = math.inf
        job.progress.base_s, job.progress.speed = job.cuts.stored_s, 0.0
        self.changed = True
        self.refile(job)

    def release(self, pilot: Pilot, why: str) -> None:
        self.instructions.append(ReleasePilot(site=pilot.site.name, pilot=pilot.id, why=why))
        if not pilot.nodes:
            pilot.site.waits.gave_up(pilot.known_wait_s(self.now_s))
        self.forget_pilot(pilot)

    def forget_pilot(self, pilot: Pilot) -> None:
        site = pilot.site
        del self.pilots[pilot.id]
        self.silent.pop(pilot, None)
        self.shrunk.pop(pilot, None)
        site.spent_slot_s += pilot.charged_slot_s(self.now_s)
        if pilot.nodes and not pilot.was_used and site.wanted_slots > site.running_slots:
            site.wasted_at_s = self.now_s
        self.released[pilot.id] = pilot.charged_slot_s(self.now_s)
        if len(self.released) > RELEASED_IDS_KEPT:
            del self.released[next(iter(self.released))]
        site.queued.pop(pilot.id, None)
        if site.running.pop(pilot.id, None):
            site.with_room.pop(pilot.id, None)
            site.running_nodes -= pilot.node_count
            site.running_slots -= pilot.slots
            site.free_slots -= pilot.free_slots


def _file(index: dict[Job, None], job: Job, belongs: bool) -> None:
    if belongs:
        index[job] = None
    else:
        index.pop(job, None)
