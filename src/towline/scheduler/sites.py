"""The scheduler's picture of capacity: sites, their pilots and nodes, and the links between them."""

from __future__ import annotations

import math
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from towline.protocol.base import PilotId
from towline.protocol.deployment import SiteConfig
from towline.scheduler.estimates import Rate, Waits
from towline.scheduler.grants import Grants
from towline.scheduler.processors import Processors

if TYPE_CHECKING:
    from towline.scheduler.jobs import Gang, Job

GUESSED_BYTES_S = 1e9
GUESSED_RTT_S = 0.02
GUESSED_LIVES_PER_CRASH = 10
GUESSED_SHARE_UNWARNED = 0.25
NODE_RATE_DECAY = 0.999
WORST_SLOWNESS = 10.0  # of a link
DAY_S = 86400.0


@dataclass(eq=False, slots=True)
class Node:
    """`free_slots` is negative while a claim waits for the jobs that it displaces."""

    pilot: Pilot
    index: int
    free_slots: int
    free_bytes: float
    cpu_flags: frozenset[str]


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
    started_s: float = 0.0
    launched_s: float = math.inf  # since when the site charges for it, which may be long before its proxies join
    is_probe: bool = False  # it asks a site that seems full for one node more
    deadline_s: float = math.inf
    warned: bool = False
    retiring: bool = False  # it takes no more jobs
    is_excess: bool = False  # it started although the node limit had no room for it
    idle_since_s: float = 0.0
    gangs: dict[Gang, Job] = field(default_factory=dict)  # running or claimed

    @property
    def charged_slots(self) -> int:
        return self.slots or self.node_count * self.site.config.slots_per_node * (self.launched_s < math.inf)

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
        self.grants = Grants(config.queue_wait_s, self.on_demand, patience_s)
        self.node_limit = self.stated_node_limit  # or less, if it grants less
        self.slot_limit = self.node_limit * config.slots_per_node
        self.life_s = config.wall_limit_s or math.inf
        self.node_bytes_s = config.node_bytes_s or GUESSED_BYTES_S
        self.node_rate_is_measured = False
        self.periodic_node_bytes_s = 0.0  # the best recent rate while ranks ran on, which leave the writing few cores
        self.storage_bytes_s = config.storage_bytes_s or GUESSED_BYTES_S
        self.uplink_bytes_s = config.uplink_bytes_s or math.inf
        self.processors = Processors.of(config.cpu_flags)
        self.node_memory_bytes = config.memory_per_node_bytes or math.inf

        self.reachable = False
        self.silent_since_s = 0.0
        self.drained = False
        self.over_budget = False
        self.problem: str | None = None
        self.writable = bool(config.stores)
        self.spare_bytes = math.inf
        self.spent_slot_s = 0.0  # by pilots that have ended

        self.queued: dict[PilotId, Pilot] = {}
        self.running: dict[PilotId, Pilot] = {}
        self.with_room: dict[PilotId, Pilot] = {}
        self.running_nodes = 0
        self.running_slots = 0
        self.free_slots = 0
        self.jobs: dict[Job, None] = {}  # those with ranks here
        self.links: dict[Site, Link] = {}  # outgoing

        self.wanted_slots = 0.0
        self.requests_made = 0
        self.refusals = 0  # in a row
        self.refusal = ""
        self.retry_at_s = self.probe_at_s = -math.inf
        self.last_start_s = -math.inf
        self.dry_s = 0.0  # how long no pilot has started, although a request had room to
        self.blocked_at_s = -math.inf  # when a request that had waited long enough was last held by our own limit
        self.ripe_nodes = 0  # the smallest such request
        self.overshot_at_s = -math.inf  # when its queue last started a request beyond that limit

        preemptions_s = (config.preemptions_per_pilot_hour or 0.0) / 3600
        crashes_s = 1 / min(GUESSED_LIVES_PER_CRASH * self.life_s, DAY_S)
        self.waits = Waits(config.queue_wait_s)
        self.losses = Rate(preemptions_s + crashes_s)  # of a pilot, before its deadline
        unwarned = GUESSED_SHARE_UNWARNED if config.notice_s else 1.0
        self.surprises = Rate(preemptions_s * unwarned + crashes_s)  # of a job's pilot, with its work unsaved
        self.job_pilots = 0  # over running jobs, how many pilots each has here

    @property
    def open(self) -> bool:
        """Whether jobs may be placed and pilots requested here."""
        return self.reachable and not self.drained and not self.over_budget

    def heed_grants(self) -> None:
        self.node_limit = int(min(self.stated_node_limit, self.grants.most_nodes))
        self.slot_limit = self.node_limit * self.config.slots_per_node

    def used_slot_s(self, now_s: float) -> float:
        pilots = (*self.queued.values(), *self.running.values())
        return self.spent_slot_s + sum(pilot.charged_slot_s(now_s) for pilot in pilots)

    def note_node_rate(self, bytes_s: float, parked: bool = True) -> None:
        """Goes by the best recent rate: a worse one shows only that the storage was busy."""
        remembered = NODE_RATE_DECAY * self.node_bytes_s if self.node_rate_is_measured else 0.0
        self.node_bytes_s = min(max(bytes_s, remembered), self.config.node_bytes_s or math.inf)
        self.node_rate_is_measured = True
        if not parked:
            self.periodic_node_bytes_s = max(bytes_s, NODE_RATE_DECAY * self.periodic_node_bytes_s)

    def can_store(self, size_bytes: float) -> bool:
        is_heard = self.reachable or (not self.config.agents and self.config.provider is None)  # only agents say hello
        return is_heard and self.writable and self.spare_bytes >= size_bytes


@dataclass(eq=False, slots=True)
class Link:
    """One direction."""

    rtt_s: float
    bytes_s: float
    slowness: float = 1.0  # measured copy time over expected
    copying_bytes: float = 0.0
    messages_bytes_s: float = 0.0  # of the jobs that span it

    def copy_s(self, size_bytes: float) -> float:
        return self.slowness * size_bytes / max(self.bytes_s - self.messages_bytes_s, self.bytes_s / 4)
