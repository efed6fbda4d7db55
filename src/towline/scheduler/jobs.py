"""The scheduler's picture of demand: users, their jobs, and the slots and cuts that each job has."""

from __future__ import annotations

import math
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Literal

from towline.protocol.orders import Profile
from towline.protocol.transfers import Urgency
from towline.scheduler.components import Components
from towline.scheduler.events import JobSubmitted, Share
from towline.scheduler.packing import Packed
from towline.scheduler.processors import may_suit
from towline.scheduler.sites import Link, Node, Pilot, Site

Phase = Literal["waiting", "starting", "running", "stopping"]
OVERESTIMATE = 3  # users ask for up to about this many times what a job takes
OVERRUN = 0.03  # the share of its estimate by which a job may run longer
LEGS_KEPT = 24
PAUSE_SHARE, LEAST_PAUSE_S = 0.125, 0.25
MUCH_UNCOPIED_S = 12 * 3600.0  # twice what periodic copies allow where the links can keep up


class Gang:
    """Slots for all of a job's ranks: how many ranks go on each node."""

    __slots__ = ("link_loads", "main_site", "packed", "parts", "pilots", "sites")

    def __init__(self, parts: list[tuple[Node, int]], packed: dict[Node, Packed] | None = None) -> None:
        self.parts = parts
        self.packed = packed or {}  # only for a job whose programs differ in size
        self.pilots = list(dict.fromkeys(node.pilot for node, _ in parts))
        self.sites: dict[Site, int] = {}
        for node, ranks in parts:
            self.sites[node.pilot.site] = self.sites.get(node.pilot.site, 0) + ranks
        if parts:  # a gang that an earlier leader placed may have lost them all
            self.main_site = max(self.sites, key=self.sites.__getitem__)
        self.link_loads: dict[Link, float] = {}  # bytes a second, while it is held

    @classmethod
    def of_packed(cls, packed: Iterable[tuple[Node, Packed]]) -> Gang:
        used = {node: each for node, each in packed if each.ranks}
        return cls([(node, each.slots) for node, each in used.items()], used)

    @property
    def deadline_s(self) -> float:
        return min((pilot.deadline_s for pilot in self.pilots), default=math.inf)

    def is_silent_on(self, pilot: Pilot) -> bool:
        """For a silent pilot: whether the silence takes in one of the gang's nodes."""
        return pilot.silent_nodes is None or any(node in pilot.silent_nodes for node, _ in self.parts)

    def memory_bytes(self, job: Job, node: Node, ranks: int) -> int:
        """The memory that the job's ranks take on one of the gang's nodes."""
        return self.packed[node].memory_bytes if self.packed else ranks * (job.spec.memory_per_rank_bytes or 0)


@dataclass(eq=False, slots=True)
class Claim:
    """A job's next gang, whole, set aside for the moments in which its checkpoint travels and others leave."""

    gang: Gang
    displaced: list[Job]
    why: str
    earned: bool = False  # the job displaced others for it, and did not just find the slots free
    shares: list[Share] | None = None  # once the coordinator has been told of them


@dataclass(eq=False, slots=True)
class Departure:
    """A running job is to be cut and stopped. An optional one is called off if the cut fails."""

    why: str
    optional: bool
    is_last_chance: bool = False  # its pilots end as soon as its cut can be stored
    has_deadline: bool = True  # see `drains.py`
    is_for_pilots_end: bool = False  # and for nothing else, so the job may run on for as long as that allows


@dataclass(eq=False, slots=True)
class Cut:
    progress_s: float
    sites: list[Site]  # where it is written
    asked_s: float
    parked: bool = False
    stops_once_counted: bool = False  # see `transfers/parked.py`
    builds_on_uncounted: bool = False  # it may name chunks that have one copy, which nobody has read back
    at_boundary: bool = False
    size_bytes: float = 0.0  # once it is stored
    new_bytes: float = 0.0  # of those, what no earlier cut had written
    is_guessed: bool = False  # `progress_s` is a guess, since an earlier leader asked for the cut
    request: int = 0
    spare_bytes: dict[Site, float] = field(default_factory=dict)  # before its copy began to take any
    written_bytes: float = 0.0  # by it and all the job's cuts before it
    number: int = 0  # once it is stored
    urgency: Urgency = Urgency.PERIODIC
    was_alone: bool = False  # no other transfer was using the storage when the cut began
    copy_to: list[Site] = field(default_factory=list)
    links: list[Link] = field(default_factory=list)  # that its copy takes
    due_s: float = math.inf  # of its write, and then of its copy
    is_queued: bool = False  # its copy waits for its turn, and so can still go anywhere
    counts_at_s: float = 0.0  # expected
    stuck_until_s: float | None = None  # as in `CopyStuck`. Its copy is then on no link
    is_first: bool = False  # see `transfers/first_cuts.py`
    is_worth_waiting: bool = True  # its job waits for the cut's turn on a link, even if it has slots again
    was_interrupted: bool = False  # its copy was interrupted, so an unknown part of it has been sent

    @property
    def is_periodic(self) -> bool:
        return self.urgency >= Urgency.PERIODIC


@dataclass(eq=False, slots=True)
class Kin:
    """A user's running jobs of one program. `paces.py` keeps it."""

    pace: float = 0.0  # their median, in exchanges a second. Zero unless they are many and alike
    variance: float = 0.0  # of one measurement of a member's speed
    site_speeds: dict[Site, float] = field(default_factory=dict)


@dataclass(eq=False, slots=True)
class User:
    name: str
    weight: float = 1.0
    due_slots: float = 0.0  # the user's fair part of the running slots
    jobs: dict[Job, None] = field(default_factory=dict)
    seekers: dict[Job, None] = field(default_factory=dict)  # jobs that need a gang and have no claim
    queue: list[Job] | None = None  # the seekers in order, until they change
    slots: int = 0  # held or claimed by jobs that are staying
    horizon_s: float = 0.0  # how long all its work would take on its share of the slots
    longest_s: float = 0.0  # the run time left to those of its jobs that will end last
    is_ensemble: bool = True  # all its jobs have the same estimate
    most_jobs: int = 0  # that it has had at once
    run_s: float | None = None  # of a member, if it has an ensemble of some size: the estimate, until one outruns that
    ended_work_s: float = 0.0  # the most that one of its jobs had done when it ended
    kins: dict[str, Kin] = field(default_factory=dict)
    ahead_s: float = 0.0  # a job with less than this left to run is ahead of most of the others
    behind_s: float = 0.0  # a job with more than this left to run is behind most of the others
    legs: dict[tuple[int, str], tuple[float, float]] = field(default_factory=dict)  # likewise: see `legs.py`
    images: dict[int, CutCosts] = field(default_factory=dict)  # by rank count: see `Job.image_costs`
    profiles: dict[int, Profile] = field(default_factory=dict)  # by rank count: a first guess for similar jobs


@dataclass(eq=False, slots=True)
class Wait:
    """A job's place in the queue. Placement and provisioning keep it."""

    since_s: float
    ready_s: float = -math.inf  # since when it has needed nothing but slots
    obstacle_changed_s: float = -math.inf
    reserved_s: float | None = None  # from then on, smaller jobs only borrow the slots that it needs
    overdue_at_s: float = math.inf  # when its wait will have outlasted all the work that was ahead of it
    safe_until_s: float = -math.inf  # when a backfilled job is due to end, if that is in time for the reservation
    asked_at: dict[Site, int] = field(default_factory=dict)  # for how many ranks pilots were requested in this wait
    home: Site | None = None  # the site that should serve it soonest
    slots_due_s: float = 0.0  # the wait that is expected for the pilots requested on its behalf
    backfilled: bool = False  # it was started in slots that happened to be free
    is_borrowing: bool = False  # the last free slots that it was offered were reserved for another job
    displaced_why: str | None = None
    refused_by: set[Node] = field(default_factory=set)  # their nodes, which are taken only if no others will do
    avoided: frozenset[tuple[str, str]] = frozenset()  # the nodes that it does not take for now: site and host name
    avoided_sites: frozenset[str] = frozenset()  # likewise, as long as another could take it


@dataclass(eq=False, slots=True)
class Stay:
    """A job's time on its present or last gang. The planners of moves keep it."""

    placed_s: float = -math.inf
    started_s: float = math.inf
    site: Site | None = None  # None if it spans
    leave_at_s: float = math.inf  # from then on it may leave, ahead of a wall limit
    must_leave_s: float = -math.inf  # when its last cut has to begin. Until that is planned, it is at once
    first_cut_at_s: float = math.inf  # when that of `transfers/first_cuts.py` is due
    first_cut_by_s: float = math.inf  # under a notice: if it began later, the site would have no time for two
    first_cut_took_s: float = 0.0
    should_end: bool = False  # by its estimate, before its last cut would have to begin
    slots_due_to_others: int = 0  # that jobs will need which must leave before it
    lent_at_s: float = -math.inf  # when it was started in slots that another job had reserved, if by an earlier leader
    knew_components: bool = False  # when its ranks were shared out
    slack_spent_s: float = 0.0  # run time given up so far, in moves made to save slots or money


@dataclass(eq=False, slots=True)
class Progress:
    """The run time that a job has done: `base_s` at the instant `at_s`, and `speed` more each second."""

    base_s: float = 0.0
    at_s: float = 0.0
    speed: float = 0.0
    stopped_at_work_s: float = 0.0  # `Job.work_s` when it was last stopped
    stalled: bool = False
    has_exited: bool = False  # its output waits on its nodes for a store


@dataclass(eq=False, slots=True)
class Pace:
    """How fast a job runs beside its kin. `paces.py` keeps it."""

    kin: Kin | None = None
    lost_s: float = 0.0  # the part of its run time that a usual pace would have spared. Negative if it has been faster
    own_speed: float = 1.0  # less, once a move has failed to make it faster
    left: Gang | None = None  # for its pace, until that move has been judged
    left_at_speed: float = 0.0
    has_moved: bool = False  # from `left`, and not again
    # The rest is of its present gang.
    measured_s: float = 0.0
    mean: float = 0.0  # in exchanges a second
    variance: float = 0.0
    most_speed: float | None = None
    lost_here_s: float = 0.0  # since it was last about as fast as it can be


@dataclass(eq=False, slots=True)
class Cuts:
    """A job's cuts and its checkpoint. The planner of transfers keeps them."""

    writing: Cut | None = None
    replaced: Cut | None = None  # the periodic cut that `writing` took the place of
    held: Cut | None = None  # the newest, if it is stored and not being copied
    copying: list[Cut] = field(default_factory=list)
    saved_s: float = 0.0  # progress in the newest checkpoint
    is_saved_at_boundary: bool = False
    checkpoint_sites: list[Site] = field(default_factory=list)
    former_sites: set[Site] = field(default_factory=set)  # of all its checkpoints, which may still hold some chunks
    inherited_s: float = 0.0  # progress in a cut of this incarnation that an earlier leader has ordered for its move
    last_cut_s: float = 0.0
    written_bytes: float = 0.0  # by all its cuts
    saved_bytes: float = 0.0  # of those, by the cuts up to its newest checkpoint
    saved_cut_s: float = -math.inf  # when the cut of its newest checkpoint was asked for, or its start if later
    interval_s: float = 0.0
    due_s: float = math.inf
    no_cut_before_s: float = -math.inf
    no_copy_before_s: float = -math.inf
    failures: int = 0  # in a row
    failed_s: float = -math.inf  # the last of them
    tries_without_room: int = 0  # departures that were called off for it, since a cut last had room
    measured_after_s: list[float] = field(default_factory=list)  # `last_cut_s`, when the next was brought forward
    is_measuring: bool = False  # its next cut has been brought forward, to learn how fast the storage is
    are_possible: bool = True
    no_drain_before_s: float = -math.inf

    @property
    def stored(self) -> list[Cut]:
        """The cuts that are stored but do not count yet, the newest last."""
        return [*self.copying, self.held] if self.held else self.copying.copy()

    @property
    def queued(self) -> Cut | None:
        """The newest cut, if no copy of it has begun."""
        return self.held or (self.copying[-1] if self.copying and self.copying[-1].is_queued else None)

    @property
    def last(self) -> Cut | None:
        """The cut after which a running job is to be stopped."""
        cut = self.writing or (self.copying[-1] if self.copying else None)
        return cut if cut and (cut.stops_once_counted or (cut.parked and cut is self.writing)) else None

    @property
    def stored_s(self) -> float:
        """Progress in the newest cut that is stored, whether or not it counts yet."""
        newest = self.held or (self.copying[-1] if self.copying else None)
        return max(self.saved_s, newest.progress_s) if newest else self.saved_s

    @property
    def surely_stored_s(self) -> float:
        """As `stored_s`, but without a held cut whose storage has failed since, because that cut may be gone."""
        held = self.held
        is_in_doubt = held and any(site.storage.unwritable_since_s > held.asked_s for site in held.sites)
        return self.saved_s if is_in_doubt else self.stored_s


@dataclass(eq=False, slots=True)
class Legs:
    """The stretches between a job's boundaries. `legs.py` and the planner of transfers keep them."""

    lengths_s: deque[float] = field(default_factory=lambda: deque(maxlen=LEGS_KEPT))
    longest_s: float = math.inf  # that the next one is expected to take
    began_s: float = math.inf  # the progress at which the present one began
    resumed_s: float = 0.0  # and at which the present incarnation did
    is_at_boundary: bool = False  # and waits to be told whether it is cut
    delays_departure: bool = False  # it is to leave, and runs on to its next boundary first
    will_cut_at_boundary: bool = False  # else its next cut is planned as an image


@dataclass(eq=False, slots=True)
class CutCosts:
    """Of a job's images, or of its cuts at boundaries."""

    size_bytes: float = 0.0  # of a whole cut
    written_bytes: float = 0.0  # by the last one
    pause_s: float | None = None
    store_s: float | None = None
    launch_s: float | None = None
    resident_bytes: float = 0.0  # of the job, when these were measured


@dataclass(eq=False, slots=True)
class Measured:
    """What has been measured of a job. `move_s` and `margin_s` are derived, and cached until the job's next event."""

    profile: Profile | None = None
    components: Components | None = None  # if it is a coupled model
    image: CutCosts = field(default_factory=CutCosts)
    boundary: CutCosts = field(default_factory=CutCosts)
    computing_share: float | None = None  # of its time, at one site
    slowdowns: dict[frozenset[Site], float] = field(default_factory=dict)  # across the sites that it has spanned
    split_well: set[frozenset[Site]] = field(default_factory=set)  # those of them that it spanned between components
    move_s: float | None = None
    margin_s: float | None = None


@dataclass(eq=False, slots=True)
class Job:
    """`State` maintains the phase and the slots. Each other part's docstring says who maintains that part."""

    spec: JobSubmitted
    user: User
    order: int
    slots: int
    per_node: dict[Site, int]  # ranks that fit on a node, for each site that it may use
    cpu_flags: frozenset[str]  # its baseline
    cpu_flags_fixed: bool  # by its first placement

    wait: Wait
    progress: Progress
    cuts: Cuts
    measured: Measured
    stay: Stay = field(default_factory=Stay)
    legs: Legs = field(default_factory=Legs)
    pace: Pace = field(default_factory=Pace)

    phase: Phase = "waiting"
    ended: bool = False
    blocked: str | None = None
    misfit: str | None = None  # why it cannot be placed again, since the deployment has changed under it
    futile_sites: tuple[Site, ...] = ()  # where it would lose a pilot about as often as it can be saved
    counted_slots: int = 0  # its part of `user.slots`
    gang: Gang | None = None
    claim: Claim | None = None
    departure: Departure | None = None

    @property
    def id(self) -> str:
        return self.spec.job

    @property
    def is_warned(self) -> bool:
        return self.gang is not None and any(pilot.warned for pilot in self.gang.pilots)

    @property
    def may_cut_at_s(self) -> float:
        """A pause after a failed cut takes only a share of the time that the pilots have left."""
        cuts = self.cuts
        if not (cuts.failures and self.gang):
            return cuts.no_cut_before_s
        longest_s = max(PAUSE_SHARE * (self.gang.deadline_s - cuts.failed_s), LEAST_PAUSE_S)
        return min(cuts.no_cut_before_s, cuts.failed_s + longest_s)

    @property
    def needs_only_slots(self) -> bool:
        """It holds no slots, and has no cut that must count before it restarts."""
        return not (self.gang or self.cuts.stored)

    @property
    def shape(self) -> tuple[object, ...]:
        """Jobs of one shape fit in the same places."""
        spec = self.spec
        # Where a job with a limit may span depends on its own profile.
        limit = spec.max_slowdown, self.id if spec.max_slowdown and self.measured.profile else None
        sizes = spec.ranks, spec.cores_per_rank, spec.memory_per_rank_bytes
        return (*sizes, self.cpu_flags, self.wait.avoided, self.wait.avoided_sites, *limit, *spec.sites, *spec.sizes)

    @property
    def bulk(self) -> float:
        """The slots that it takes up, with those that its memory or cores leave unusable, where it packs best."""
        return min((self.footprint(site, self.spec.ranks) for site in self.per_node), default=self.slots)

    def holds_off(self, other: Job, now_s: float) -> bool:
        """Whether its reservation counts against the other job.

        Small ranks that are spread over the nodes keep a large rank out, however many of them there are.
        """
        bulk, other_bulk = self.bulk, other.bulk
        has_larger_ranks = bulk / self.spec.ranks > other_bulk / other.spec.ranks
        is_overtaken = now_s >= self.wait.overdue_at_s and other.order > self.order and other.wait.reserved_s is None
        return bulk > other_bulk or (has_larger_ranks and (bulk == other_bulk or is_overtaken))

    @property
    def traits(self) -> Profile | None:
        return self.measured.profile or self.user.profiles.get(self.spec.ranks)

    @property
    def cut_costs(self) -> CutCosts:
        """Of the kind of cut that it is writing, will restart from, or is expected to take next."""
        cuts, measured = self.cuts, self.measured
        if not self.legs.lengths_s:
            return measured.image
        if cut := cuts.writing or (self.phase != "running" and cuts.stored and cuts.stored[-1]):
            at_boundary = cut.at_boundary
        else:
            at_boundary = self.legs.will_cut_at_boundary if self.phase == "running" else cuts.is_saved_at_boundary
        return measured.boundary if at_boundary else measured.image

    def plan_cut(self, *, at_boundary: bool) -> None:
        if at_boundary != self.legs.will_cut_at_boundary:
            self.legs.will_cut_at_boundary, self.legs.delays_departure = at_boundary, False
            self.measured.move_s = self.measured.margin_s = None

    @property
    def image_costs(self) -> CutCosts:
        """Until its own write has been timed, those of its user's last job of as many ranks and like memory."""
        own, profile = self.measured.image, self.measured.profile
        if own.store_s is not None or (other := self.user.images.get(self.spec.ranks)) is None:
            return own
        is_alike = profile is None or other.resident_bytes / 2 <= profile.state_bytes <= 2 * other.resident_bytes
        return other if is_alike else own

    def share_image_costs(self) -> None:
        image = self.measured.image
        if self.measured.profile and image.store_s is not None:
            for sibling in () if self.spec.ranks in self.user.images else self.user.jobs:
                sibling.measured.move_s = sibling.measured.margin_s = None
            image.resident_bytes, self.user.images[self.spec.ranks] = self.measured.profile.state_bytes, image

    @property
    def image_bytes(self) -> float:
        size_bytes = self.measured.image.size_bytes or self.image_costs.size_bytes
        return size_bytes or (traits.state_bytes if (traits := self.traits) else 0.0)

    @property
    def state_bytes(self) -> float:
        """The size of the cut that `cut_costs` is about."""
        if self.legs.lengths_s and (costs := self.cut_costs) is self.measured.boundary:
            return costs.size_bytes
        return self.measured.image.size_bytes or self.image_bytes

    def copy_bytes(self, sources: list[Site]) -> float:
        """Its held cut may be of another kind than its next."""
        held = self.cuts.held
        return (held and held.sites is sources and held.size_bytes) or self.state_bytes

    @property
    def write_bytes(self) -> float:
        """What its next cut is likely to add. The first of an incarnation may have to write everything."""
        costs = self.cut_costs
        is_first = self.cuts.last_cut_s <= self.stay.started_s and costs is self.measured.image
        return self.state_bytes if is_first else costs.written_bytes or self.state_bytes

    @property
    def can_store_here(self) -> bool:
        """Whether the job's next cut can be written at its own sites.

        A site that seems to have no room is still tried unless two others have room: room may be made, or the size may
        be wrong.
        """
        if self.gang is None or not all(site.takes_cuts for site in self.gang.sites):
            return False
        fits = all(site.has_room(self.write_bytes) for site in self.gang.sites)
        return (
            fits or sum(site.takes_cuts and site.has_room(self.state_bytes) for site in self.gang.main_site.links) < 2
        )

    def share_at(self, site: Site) -> float:
        return self.gang.sites[site] / self.spec.ranks if self.gang else 0.0

    def bytes_at(self, site: Site) -> float:
        """The part of its state that is on pilots there."""
        return self.state_bytes * self.share_at(site)

    def done_s(self, now_s: float) -> float:
        progress = self.progress
        return progress.base_s + progress.speed * (now_s - progress.at_s)

    def work_s(self, now_s: float) -> float:
        """How long its kin usually take to come as far."""
        return self.done_s(now_s) - self.pace.lost_s

    def has_much_uncopied(self, at_s: float) -> bool:
        return self.done_s(at_s) - self.cuts.saved_s > MUCH_UNCOPIED_S

    def left_s(self, now_s: float) -> float:
        """Run time to go. Infinite without an estimate, or once the estimate has proved too low."""
        estimate_s = self.spec.time_s
        if estimate_s is None:
            return math.inf
        left_s = estimate_s - self.done_s(now_s)
        return max(left_s, 0.0) if left_s > -0.02 * estimate_s else math.inf

    def most_left_s(self, now_s: float) -> float:
        """What to plan pilots for. An estimate that is exact under `mpiexec` leaves out Towline's own costs."""
        return self.left_s(now_s) + OVERRUN * (self.spec.time_s or 0.0)

    def likely_left_s(self, now_s: float) -> float:
        """What to compare jobs by.

        An ensemble's estimates are all wrong by the same factor, so they compare as they are. Among unlike jobs, an
        estimate is only an upper bound.
        """
        if self.user.run_s is not None:
            return max(self.user.run_s - self.work_s(now_s), 0.0)
        left_s = self.left_s(now_s)
        if self.user.is_ensemble or not 0 < left_s < math.inf:
            return left_s
        done_s = self.done_s(now_s)
        most_s = done_s + left_s
        return math.sqrt(most_s * max(done_s, most_s / OVERESTIMATE)) - done_s

    def stay_left_s(self, now_s: float) -> float:
        """What to compare places by. Members that have outrun their estimate do not run for ever."""
        return self.left_s(now_s) if self.user.run_s is None else self.likely_left_s(now_s)

    def slack_s(self, now_s: float) -> float:
        """How much time it can lose without delaying the end of its user's work."""
        left_s = self.likely_left_s(now_s)
        return max(max(self.user.longest_s, self.user.horizon_s) - left_s, 0.0) if left_s < math.inf else math.inf

    def has_time_in_hand(self, now_s: float) -> bool:
        """Whether other work of its user will end later even if that has been overestimated."""
        return self.slack_s(now_s) >= (OVERESTIMATE - 1) * self.likely_left_s(now_s)

    def can_use(self, site: Site) -> bool:
        if site.name in self.wait.avoided_sites and any(map(self.can_turn_to, self.per_node)):
            return False
        return self._suits(site) and not (site.outages.flaps and any(map(self._is_steady_with_room, self.per_node)))

    def can_turn_to(self, site: Site) -> bool:
        """Whether it is worth waiting for, in the place of those that the job avoids."""
        is_large_enough = site.slot_limit >= self.footprint(site, self.spec.ranks)
        return site.name not in self.wait.avoided_sites and self._suits(site) and is_large_enough

    def _is_steady_with_room(self, site: Site) -> bool:
        spare_slots = site.slot_limit - site.running_slots + site.free_slots
        is_steady = self._suits(site) and not (site.outages.flaps or site.problem or site.refusals)
        return is_steady and spare_slots >= self.footprint(site, self.spec.ranks)

    def _suits(self, site: Site) -> bool:
        is_allowed = site.open and site in self.per_node and site not in self.futile_sites
        return is_allowed and (not self.cpu_flags or may_suit(self.cpu_flags, site.processors))

    def footprint(self, site: Site, ranks: int) -> float:
        """The slots that so many ranks take up at a site, with those that their memory or cores leave unusable."""
        return ranks * site.config.slots_per_node / (self.per_node.get(site) or site.config.slots_per_node)
