"""The scheduler's picture of demand: users, their jobs, and the slots and cuts that each job has."""

from __future__ import annotations

import math
from dataclasses import dataclass, field
from typing import Literal

from towline.protocol.orders import Profile
from towline.scheduler.events import JobSubmitted
from towline.scheduler.processors import baseline_for, may_suit
from towline.scheduler.sites import Link, Node, Site

Phase = Literal["waiting", "starting", "running", "stopping"]
OVERESTIMATE = 3  # users ask for up to about this many times what a job takes


class Gang:
    """Slots for all of a job's ranks: how many ranks go on each node."""

    __slots__ = ("link_loads", "parts", "pilots", "sites")

    def __init__(self, parts: list[tuple[Node, int]]) -> None:
        self.parts = parts
        self.pilots = list(dict.fromkeys(node.pilot for node, _ in parts))
        self.sites: dict[Site, int] = {}
        for node, ranks in parts:
            self.sites[node.pilot.site] = self.sites.get(node.pilot.site, 0) + ranks
        self.link_loads: dict[Link, float] = {}  # bytes a second, while it is held

    @property
    def deadline_s(self) -> float:
        return min((pilot.deadline_s for pilot in self.pilots), default=math.inf)

    @property
    def main_site(self) -> Site:
        return max(self.sites, key=self.sites.__getitem__)


@dataclass(eq=False, slots=True)
class Claim:
    """A job's next gang, whole, set aside for the moments in which its checkpoint travels and others leave."""

    gang: Gang
    displaced: list[Job]
    why: str
    earned: bool = False  # by right, and not just because the slots were free


@dataclass(eq=False, slots=True)
class Departure:
    """A running job is to be cut and stopped. An optional one is called off if the cut fails."""

    why: str
    optional: bool


@dataclass(eq=False, slots=True)
class Cut:
    progress_s: float
    sites: list[Site]
    since_s: float  # when it was asked for, and later when its copy began
    parked: bool = False
    inherited: bool = False  # from an earlier leader, so that its progress is a guess
    number: int = 0
    copy_to: list[Site] = field(default_factory=list)
    link_bytes: dict[Link, float] = field(default_factory=dict)
    expected_copy_s: float = 0.0


@dataclass(eq=False, slots=True)
class User:
    name: str
    weight: float = 1.0
    due_slots: float = 0.0  # its part of those that are running
    jobs: dict[Job, None] = field(default_factory=dict)
    seekers: dict[Job, None] = field(default_factory=dict)  # jobs that need a gang and have no claim
    queue: list[Job] | None = None  # the seekers in order, until they change
    slots: int = 0  # held or claimed by jobs that are staying
    horizon_s: float = 0.0  # how long all its work would take on its share of the slots
    longest_s: float = 0.0  # the run time left to those of its jobs that will end last
    is_ensemble: bool = True  # all its jobs have the same estimate
    behind_s: float = 0.0  # a job with more than this left to run is behind most of the others
    profiles: dict[int, Profile] = field(default_factory=dict)  # by rank count: a first guess for similar jobs


@dataclass(eq=False, slots=True)
class Job:
    spec: JobSubmitted
    user: User
    order: int
    slots: int
    per_node: dict[Site, int]  # ranks that fit on a node, for each site that it may use
    cpu_flags: frozenset[str]  # its baseline
    cpu_flags_fixed: bool  # by its first placement
    waiting_since_s: float
    phase: Phase = "waiting"
    ended: bool = False
    blocked: str | None = None
    counted_slots: int = 0  # its part of `user.slots`
    reserved_s: float | None = None  # from then on, smaller jobs only borrow the slots that it needs
    overdue_at_s: float = math.inf  # when its wait will have outlasted all the work that was ahead of it
    safe_until_s: float = -math.inf  # it was to end by then, in time for a reservation
    asked_at: dict[Site, None] = field(default_factory=dict)  # where pilots were requested during this wait
    slots_due_s: float = 0.0  # the wait that is expected for the pilots requested on its behalf
    backfilled: bool = False  # it was started in slots that happened to be free
    thrift_spent_s: float = 0.0  # in moves that saved slots and no time
    displaced_why: str | None = None
    false_starts: int = 0  # incarnations in a row that never ran
    retry_at_s: float = -math.inf

    gang: Gang | None = None
    claim: Claim | None = None
    departure: Departure | None = None
    placed_s: float = -math.inf
    leave_at_s: float = math.inf

    progress_s: float = 0.0  # run time done as of `progress_at_s`
    progress_at_s: float = 0.0
    speed: float = 0.0
    stalled: bool = False

    cutting: Cut | None = None
    held: Cut | None = None  # stored, and not being copied
    copying: list[Cut] = field(default_factory=list)
    saved_s: float = 0.0  # progress in the newest checkpoint
    checkpoint_sites: list[Site] = field(default_factory=list)
    last_cut_s: float = 0.0
    last_copy_s: float = 0.0
    cut_due_s: float = math.inf
    wanted_interval_s: float = math.inf
    no_cut_before_s: float = -math.inf
    failed_cuts: int = 0  # in a row
    cuttable: bool = True

    profile: Profile | None = None
    size_bytes: float = 0.0
    pause_s: float | None = None
    store_s: float | None = None
    launch_s: float | None = None
    known_move_s: float | None = None  # costs that every pass needs, kept until the job's next event
    known_margin_s: float | None = None

    @property
    def id(self) -> str:
        return self.spec.job

    @property
    def shape(self) -> tuple[object, ...]:
        """Jobs of one shape fit in the same places."""
        spec = self.spec
        return (spec.ranks, spec.cores_per_rank, spec.memory_per_rank_bytes, self.cpu_flags, *spec.sites)

    @property
    def traits(self) -> Profile | None:
        return self.profile or self.user.profiles.get(self.spec.ranks)

    @property
    def state_bytes(self) -> float:
        return self.size_bytes or (traits.state_bytes if (traits := self.traits) else 0.0)

    @property
    def stored_s(self) -> float:
        """Progress in the newest cut that is stored, whether or not it counts yet."""
        cuts = [*self.copying, self.held] if self.held else self.copying
        return max([self.saved_s, *(cut.progress_s for cut in cuts)])

    @property
    def can_store_here(self) -> bool:
        """A site that seems to have no room is still tried, unless others have: room may be made, or the size wrong."""
        if self.gang is None or not all(site.can_store(-math.inf) for site in self.gang.sites):
            return False
        others = next(iter(self.gang.sites)).links if self.gang.sites else {}
        fits = all(site.can_store(self.state_bytes) for site in self.gang.sites)
        return fits or sum(site.can_store(self.state_bytes) for site in others) < 2

    def bytes_at(self, site: Site) -> float:
        """The part of its state that is on pilots there."""
        return self.state_bytes * self.gang.sites[site] / self.spec.ranks if self.gang else 0.0

    def done_s(self, now_s: float) -> float:
        return self.progress_s + self.speed * (now_s - self.progress_at_s)

    def set_speed(self, now_s: float, speed: float) -> None:
        self.progress_s, self.progress_at_s, self.speed = self.done_s(now_s), now_s, speed

    def left_s(self, now_s: float) -> float:
        """Run time to go. Infinite without an estimate, or once the estimate has proved too low."""
        estimate_s = self.spec.time_s
        if estimate_s is None:
            return math.inf
        left_s = estimate_s - self.done_s(now_s)
        return max(left_s, 0.0) if left_s > -0.02 * estimate_s else math.inf

    def likely_left_s(self, now_s: float) -> float:
        """What to compare jobs by. The members of an ensemble all err alike, but unlike estimates are mere bounds."""
        left_s = self.left_s(now_s)
        if self.user.is_ensemble or not 0 < left_s < math.inf:
            return left_s
        done_s = self.done_s(now_s)
        most_s = done_s + left_s
        return math.sqrt(most_s * max(done_s, most_s / OVERESTIMATE)) - done_s

    def slack_s(self, now_s: float) -> float:
        """How much time it can lose without delaying the end of its user's work."""
        left_s = self.likely_left_s(now_s)
        return max(max(self.user.longest_s, self.user.horizon_s) - left_s, 0.0) if left_s < math.inf else math.inf

    def has_time_in_hand(self, now_s: float) -> bool:
        """Whether other work of its user will end later even if that has been overestimated."""
        return self.slack_s(now_s) >= (OVERESTIMATE - 1) * self.likely_left_s(now_s)

    def can_use(self, site: Site) -> bool:
        return site.open and site in self.per_node and (not self.cpu_flags or may_suit(self.cpu_flags, site.processors))

    def choose_baseline(self) -> None:
        if not self.cpu_flags_fixed:
            sites = [(site.processors, site.config.node_limit * site.config.slots_per_node) for site in self.per_node]
            self.cpu_flags = baseline_for(sites, self.spec.compiled_for, self.spec.any_vendor)

    def footprint(self, site: Site, ranks: int) -> float:
        """The slots that so many ranks take up at a site, with those that their memory or cores leave unusable."""
        return ranks * site.config.slots_per_node / (self.per_node.get(site) or site.config.slots_per_node)
