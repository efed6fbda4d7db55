"""The scheduler's picture of capacity: sites, their pilots and nodes, and the links between them."""

from __future__ import annotations

import math
from collections import deque
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

import msgspec

from towline.protocol.base import PilotId
from towline.protocol.deployment import SiteConfig
from towline.scheduler.estimates import TELLING_BYTES, Bandwidth, Rate, Waits
from towline.scheduler.flapping import Outages
from towline.scheduler.grants import Grants
from towline.scheduler.processors import Processors

if TYPE_CHECKING:
    from towline.scheduler.events import TransferProgressed
    from towline.scheduler.jobs import Cut, Gang, Job

GUESSED_BYTES_S = 1e9
GUESSED_RTT_S = 0.02
TCP_EXCHANGE_S = 70e-6  # that an exchange between nodes takes longer over TCP than over a fast network
GUESSED_LIVES_PER_CRASH = 1000
GUESSED_SHARE_UNWARNED = 0.25
NODE_RATE_DECAY = 0.999
CONGESTED = 0.08  # a site is, if its jobs stand still for its uplink for this share of their time
SHORT_S = 1.0  # a copy this short holds nothing up
SMALL_CUTS_AT_ONCE = 16
TEST_S = 10.0  # a site's first cuts load its storage for about so long
COPIES_SHOWN = 8  # whose rate `sites` gives
DAY_S = 86400.0


@dataclass(eq=False, slots=True)
class Node:
    """`free_slots` is negative while a claim waits for the jobs that it displaces."""

    pilot: Pilot
    index: int
    free_slots: int
    free_bytes: float
    cpu_flags: frozenset[str]
    slots: int  # 0 once its pilot has lost it
    host: str
    is_sick: bool = False  # all its `slots` are then subtracted from `free_slots`


@dataclass(eq=False, slots=True)
class Pilot:
    id: PilotId
    site: Site
    node_count: int
    requested_s: float
    blocked_s: float | None = None  # when our own node limit began to hold it in the queue
    fits_since_s: float | None = None  # since when that limit has had room for it
    nodes: list[Node] = field(default_factory=list)  # empty while it is queued
    slots: int = 0
    free_slots: int = 0
    sick_slots: int = 0
    lost_nodes: int = 0  # they still count in `node_count`, and are charged for
    started_s: float = 0.0
    launched_s: float = math.inf  # since when the site charges for it, which may be long before its proxies join
    was_requested: bool = False  # by this leader
    is_probe: bool = False  # it asks a site that seems full for one node more
    is_held: bool = False  # as in `PilotNews`
    deadline_s: float = math.inf  # this and the next are set only by `State.set_end`
    warned_s: float = math.inf  # when it was given notice
    silent_since_s: float = math.inf  # since when one of its proxies has been silent
    silent_nodes: set[Node] | None = None  # which, unless all are
    retiring: bool = False  # it takes no more jobs
    cannot_fence: str = ""  # the cause and the remedy
    exceeds: str = ""  # the site's limit that has no room for it
    was_used: bool = False
    idle_since_s: float = 0.0
    gangs: dict[Gang, Job] = field(default_factory=dict)  # running or claimed

    @property
    def warned(self) -> bool:
        return self.warned_s < math.inf

    @property
    def charged_slots(self) -> int:
        unseen_nodes = self.lost_nodes if self.nodes else self.node_count * (self.launched_s < math.inf)
        return self.slots + unseen_nodes * self.site.config.slots_per_node

    def retire_beyond(self, limit: str) -> None:
        self.exceeds, self.retiring = limit, True

    def charged_slot_s(self, now_s: float) -> float:
        return self.charged_slots * max(now_s - self.launched_s, 0.0)

    def known_wait_s(self, now_s: float) -> float:
        """How long the site's queue, and not our own limit, has kept it waiting."""
        return (now_s if self.blocked_s is None else self.blocked_s) - self.requested_s


class Site:
    def __init__(self, name: str, config: SiteConfig, patience_s: float) -> None:
        self.name = name
        self.config = config
        self.on_demand = config.kind == "on_demand"
        self.stated_node_limit = min(config.node_limit, config.max_pilots * config.max_nodes_per_pilot)
        if config.provider is None:
            self.stated_node_limit = 0
        self.stated_pilot_nodes = config.max_nodes_per_pilot  # `config` has less once the queue refuses so many
        self.least_pilot_nodes = 1  # more once the queue refuses so few
        self.may_have_excess = False  # it has pilots that were requested under other limits, perhaps
        self.grants = Grants(config.queue_wait_s, self.on_demand, patience_s)
        self.node_limit = self.stated_node_limit  # or less, if it grants less
        self.slot_limit = self.node_limit * config.slots_per_node
        self.life_s = config.wall_limit_s or math.inf
        self.node_bytes_s = config.node_bytes_s or GUESSED_BYTES_S
        self.node_rate_is_measured = False
        self.periodic_node_bytes_s = 0.0  # the best recent rate while ranks ran on, which leave the writing few cores
        self.storage = Storage(bool(config.stores), config.storage_bytes_s or GUESSED_BYTES_S)
        self.exchange_s = TCP_EXCHANGE_S if config.exchange_us is None else config.exchange_us / 1e6
        self.network_spans_pilots = True  # or else ranks on two pilots talk over TCP
        self.most_slots = math.inf  # the most slots whose jobs its storage and uplink can keep saved

        self.links: dict[Site, Link] = {}  # outgoing
        self.links_in: list[Link] = []
        self.uplink_bytes_s = config.uplink_bytes_s or math.inf  # as believed, each way
        self.outflow, self.inflow = Bandwidth(), Bandwidth()
        self.last_copies = deque[tuple[float, float, float]](maxlen=COPIES_SHOWN)  # each one's start, end and size
        self.unplanned_bytes_s = 0.0  # of cuts that must be copied because pilots are lost
        self.link_queue_s = 0.0  # how long the copies would take that stopped jobs queue for
        self.jobs_awaiting_uplink = self.jobs_seen = 0.0  # sums over recent ticks
        self.ran_s = self.awaited_slots_s = 0.0  # recently, by its jobs and by those that have had to leave it

        self.processors = Processors.of(config.cpu_flags)
        self.node_memory_bytes = config.memory_per_node_bytes or math.inf  # of its largest node
        self.seen_memory_bytes = 0  # the most in this term
        self.had_memory_bytes = 0  # in an earlier one, so that a smaller first node does not speak for all

        self.reachable = False
        self.silent_since_s = 0.0
        self.outages = Outages(patience_s)
        self.drained = False
        self.over_budget = False
        self.overdrawn_until_s = -math.inf  # the time that jobs get to be saved, if the budget was found already spent
        self.problem: str | None = None
        self.spent_slot_s = 0.0  # by pilots that have ended

        self.queued: dict[PilotId, Pilot] = {}
        self.running: dict[PilotId, Pilot] = {}
        self.with_room: dict[PilotId, Pilot] = {}
        self.running_nodes = 0
        self.running_slots = 0
        self.free_slots = 0
        self.jobs: dict[Job, None] = {}  # the jobs with ranks here
        self.sick_hosts: dict[str, str] = {}  # as in `NodesSick`
        self.slow_hosts: dict[str, tuple[float, float]] = {}  # the speed of each, and until when that is believed

        self.wanted_slots = 0.0
        self.requests_made = 0
        self.refusals = 0  # in a row
        self.refusal = ""
        self.is_refusing = False  # none of our requests has started since it last refused one
        self.retry_at_s = self.probe_at_s = -math.inf
        self.last_start_s = -math.inf
        self.dry_s = 0.0  # how long no pilot has started, although the node limit had room for one
        self.blocked_at_s = -math.inf  # when a request that had waited long enough was last held by our own limit
        self.ripe_nodes = 0  # of all such requests
        self.due_nodes = 0  # the smallest such request
        self.wasted_at_s = -math.inf  # when a pilot was last given up unused, since the rest of a gang came too late
        self.overshot_at_s = -math.inf  # when its queue last started a request beyond that limit

        preemptions_s = (config.preemptions_per_pilot_hour or 0.0) / 3600
        crashes_s = 1 / min(GUESSED_LIVES_PER_CRASH * self.life_s, DAY_S)
        self.waits = Waits(config.queue_wait_s)
        self.losses = Rate(preemptions_s + crashes_s)  # the rate at which a pilot ends before its deadline
        unwarned = GUESSED_SHARE_UNWARNED if config.notice_s else 1.0
        # The rate at which a job loses a pilot with its work unsaved.
        self.surprises = Rate(preemptions_s * unwarned + crashes_s)
        self.job_pilots = 0  # over running jobs, how many pilots each has here

    @property
    def open(self) -> bool:
        """Whether jobs may be placed and pilots requested here."""
        return self.reachable and not self.drained and not self.over_budget

    @property
    def grants_requests(self) -> bool:
        """As far as has been stated or seen."""
        return self.waits.is_known and not self.is_refusing

    @property
    def is_congested(self) -> bool:
        return self.jobs_awaiting_uplink > CONGESTED * self.jobs_seen

    @property
    def restoring_bytes(self) -> float:
        return sum(job.bytes_at(self) for job in self.jobs if job.phase == "starting" and job.cuts.checkpoint_sites)

    @property
    def nodes_to_spare(self) -> int:
        """Under the node limit. A retiring pilot will soon be gone, but one beyond a limit may linger with a job."""
        held = (pilot for pilot in self.running.values() if not pilot.retiring or (pilot.exceeds and pilot.gangs))
        return self.node_limit - sum(pilot.node_count for pilot in held)

    def narrow_pilots(self, most_nodes: int) -> None:
        """The queue has refused wider ones, so `max_pilots` of them may no longer reach the node limit."""
        self.config = msgspec.structs.replace(self.config, max_nodes_per_pilot=most_nodes)
        self.stated_node_limit = min(self.stated_node_limit, self.config.max_pilots * most_nodes)
        self.heed_grants()

    def heed_grants(self) -> None:
        self.node_limit = int(min(self.stated_node_limit, self.grants.most_nodes))
        self.slot_limit = self.node_limit * self.config.slots_per_node

    def budget_left_slot_s(self, now_s: float) -> float:
        if (budget := self.config.budget_slot_hours) is None:
            return math.inf
        pilots = (*self.queued.values(), *self.running.values())
        return 3600 * budget - self.spent_slot_s - sum(pilot.charged_slot_s(now_s) for pilot in pilots)

    def note_node_rate(self, bytes_s: float, parked: bool = True) -> None:
        """Goes by the best recent rate: a worse one shows only that the storage was busy."""
        remembered = NODE_RATE_DECAY * self.node_bytes_s if self.node_rate_is_measured else 0.0
        self.node_bytes_s = min(max(bytes_s, remembered), self.config.node_bytes_s or math.inf)
        self.node_rate_is_measured = True
        if not parked:
            self.periodic_node_bytes_s = max(bytes_s, NODE_RATE_DECAY * self.periodic_node_bytes_s)

    def node_rate_bytes_s(self, parked: bool) -> float:
        is_slowed = not parked and 0 < self.periodic_node_bytes_s < self.node_bytes_s
        return self.periodic_node_bytes_s if is_slowed else self.node_bytes_s

    @property
    def is_heard(self) -> bool:
        return self.reachable or (not self.config.agents and self.config.provider is None)  # only agents say hello

    @property
    def gives_cuts(self) -> bool:
        """Whether a copy from here is worth ordering. The stores need no agent for it."""
        return self.reachable or self.storage.is_readable or self.takes_cuts

    @property
    def gave_cuts_until_s(self) -> float:
        return max(self.silent_since_s, self.storage.gave_cuts_until_s)

    @property
    def takes_cuts(self) -> bool:
        return self.storage.writable and (self.is_heard or self.storage.is_readable)

    def has_room(self, size_bytes: float) -> bool:
        return self.storage.spare_bytes >= size_bytes


@dataclass(eq=False, slots=True)
class Transfer:
    """A cut's write at one site, or its copy over one link: as expected, and then as last heard of."""

    size_bytes: float
    left_bytes: float
    began_s: float
    is_served: bool
    most_bytes_s: float = math.inf  # that it could take. If that would fill the storage, it shows when that slows
    bytes_s: float = 0.0
    heard_s: float = -math.inf
    reports: int = 0
    served_since_s: float = math.inf  # by the reports

    def note(self, now_s: float, news: TransferProgressed) -> None:
        self.reports += 1
        if self.reports == 1 and not news.is_served:
            return  # it takes two reports to show a rate, so this one may not be waiting at all
        self.served_since_s = min(self.served_since_s, now_s) if news.is_served else math.inf
        self.bytes_s, self.is_served, self.heard_s = news.bytes_s * news.is_served, news.is_served, now_s
        self.left_bytes = max(self.size_bytes - news.done_bytes, 0) if news.left_bytes is None else news.left_bytes


@dataclass(eq=False, slots=True)
class Link:
    """One direction of the link between two sites."""

    source: Site
    target: Site
    rtt_s: float
    stated_bytes_s: float | None
    bytes_s: float = GUESSED_BYTES_S  # as believed
    is_guessed: bool = True  # it has no stated bandwidth, and no link has been measured
    bandwidth: Bandwidth = field(default_factory=Bandwidth)
    copies: dict[Cut, Transfer] = field(default_factory=dict)
    messages_bytes_s: float = 0.0  # of the jobs that span it

    def copy_s(self, size_bytes: float) -> float:
        return size_bytes / max(self.bytes_s - self.messages_bytes_s, self.bytes_s / 4)

    def left_bytes(self, periodic: bool) -> float:
        """What a new copy would wait for. Periodic copies hold up only other periodic copies."""
        return sum(copy.left_bytes for cut, copy in self.copies.items() if periodic or not cut.is_periodic)

    def is_busy(self, periodic: bool, within_s: float = SHORT_S) -> bool:
        """Whether a new copy would have to wait for longer."""
        size_bytes = self.left_bytes(periodic) if self.copies else 0.0
        return size_bytes > 0 and not self.is_short(size_bytes, within_s)

    def is_short(self, size_bytes: float, within_s: float = SHORT_S) -> bool:
        """Whether a copy holds nothing up. A large one over an untried link may."""
        is_known = self.stated_bytes_s or self.bandwidth.least_bytes_s or size_bytes < TELLING_BYTES
        return bool(is_known) and self.copy_s(size_bytes) < within_s


@dataclass(eq=False, slots=True)
class Storage:
    writable: bool
    bytes_s: float  # as believed
    is_readable: bool = False  # as in `StorageChanged`
    has_fault: bool = False  # likewise
    gave_cuts_until_s: float = -math.inf  # while the site had no agent
    unwritable_since_s: float = -math.inf
    bandwidth: Bandwidth = field(default_factory=Bandwidth)
    writes: dict[Cut, Transfer] = field(default_factory=dict)
    tests: int = 0  # cuts that were brought forward to measure it
    planned_bytes_s: float = 0.0  # `bytes_s`, when the departures were last planned for a change of it
    round_s: float = 0.0  # how long it would take to write all of the site's jobs once
    inbound_bytes: float = 0.0  # of recent copies to it
    busy_share: float = 0.0  # the share of its time that inbound copies and its own jobs' restarts take
    quota_bytes: float = math.inf
    free_bytes: float = math.inf  # as last reported, less what has been stored since
    incoming: dict[Cut, float] = field(default_factory=dict)  # the room that is set aside for each cut and copy

    @property
    def spare_bytes(self) -> float:
        return self.free_bytes - sum(self.incoming.values()) if self.free_bytes < math.inf else math.inf

    def has_no_queue(self, heard_since_s: float) -> bool:
        """Whether one more write would be the next to be served, or have only moments to wait."""
        live = (write for write in self.writes.values() if max(write.began_s, write.heard_s) >= heard_since_s)
        waiting = [write.left_bytes for write in live if not write.is_served]
        return len(waiting) < SMALL_CUTS_AT_ONCE and sum(waiting) <= SHORT_S * self.bytes_s / 2

    @property
    def is_untested(self) -> bool:
        """Whether more writes at once would show what it can take. One alone may fill only a part of it."""
        if self.bandwidth.is_confirmed or len(self.writes) >= SMALL_CUTS_AT_ONCE:
            return False
        return sum(write.left_bytes for write in self.writes.values()) < TEST_S * self.bytes_s

    def is_tight(self, share: float) -> bool:
        """Whether less than this share of a quota is left."""
        return self.quota_bytes < math.inf and self.spare_bytes < share * self.quota_bytes

    def settle(self, cut: Cut) -> None:
        """The cut has arrived or failed. It keeps its room until the store's next report."""
        self.free_bytes -= self.incoming.pop(cut, 0.0)
