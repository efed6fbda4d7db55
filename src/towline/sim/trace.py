"""Capacity traces: sites, links, members and faults, and the seeded luck of each pilot. See docs/traces.md."""

import codecs
import itertools
import math
import random
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Annotated, Literal, TypeVar

import msgspec

from towline.protocol.deployment import LinkConfig, SiteConfig, Timing
from towline.protocol.networks import AUTO, check_setting
from towline.protocol.versions import check_version

TRACE_VERSION = 1
MAX_TRACE_BYTES = 64 << 20
MAX_LEGS = 100_000  # of one member
LEG_SPREAD = 0.1

Amount = Annotated[float, msgspec.Meta(ge=0, le=1e15)]
Positive = Annotated[float, msgspec.Meta(gt=0, le=1e15)]
Fraction = Annotated[float, msgspec.Meta(ge=0, le=1)]
Count = Annotated[int, msgspec.Meta(ge=1, le=10_000_000)]
SiteName = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_-]{0,31}\Z")]
T = TypeVar("T")


class TraceError(Exception):
    """The trace cannot be used. The text names the file and the field."""


class Part(msgspec.Struct, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    pass


class UniformWait(Part, tag="uniform", tag_field="kind"):
    min_s: Amount
    max_s: Amount

    def __post_init__(self) -> None:
        if self.min_s > self.max_s:
            raise ValueError("min_s is above max_s")

    @property
    def median_s(self) -> float:
        return (self.min_s + self.max_s) / 2

    def draw_s(self, luck: random.Random) -> float:
        return luck.uniform(self.min_s, self.max_s)


class LognormalWait(Part, tag="lognormal", tag_field="kind"):
    median_s: Amount
    sigma: Annotated[float, msgspec.Meta(ge=0, le=10)]

    def draw_s(self, luck: random.Random) -> float:
        return self.median_s * math.exp(self.sigma * luck.gauss(0, 1))


class Burst(Part):
    at_s: Amount
    spread_s: Amount = 0.0
    fraction_of_pilots: Fraction | None = None
    pilots: Count | None = None

    def __post_init__(self) -> None:
        if (self.fraction_of_pilots is None) == (self.pilots is None):
            raise ValueError("a burst needs either fraction_of_pilots or pilots")


class Preemption(Part):
    per_pilot_hour: Amount = 0.0
    bursts: list[Burst] = []
    notice_s: Amount = 0.0
    no_notice_probability: Fraction = 0.0


class Computers(Part):
    """Each is slower than the best by a share that is drawn from a lognormal distribution."""

    count: Count
    median_loss: Fraction
    sigma: Annotated[float, msgspec.Meta(ge=0, le=10)]
    changes_every_s: Annotated[float, msgspec.Meta(ge=1, le=1e15)] | None = None  # on average, for each

    def draw_slowdown(self, luck: random.Random) -> float:
        return 1 + self.median_loss * math.exp(self.sigma * luck.gauss(0, 1))


class PilotLuck(msgspec.Struct, frozen=True):
    """The draws for one request. Times but the first count from the pilot's start, and are infinite for never."""

    wait_s: float
    preempted_after_s: float
    warned: bool  # whether a preemption, a burst's too, comes with notice
    crashes_after_s: float


class Site(Part, kw_only=True):
    name: SiteName
    kind: Literal["batch", "on_demand"]
    slots_per_node: Count
    node_limit: Count
    max_nodes_per_pilot: Count
    max_pilots_queued_or_running: Count
    queue_wait: UniformWait | LognormalWait
    wall_limit_s: Positive | None
    kill_after_term_s: Amount = 0.0
    preemption: Preemption = msgspec.field(default_factory=Preemption)
    crashes_per_node_hour: Amount = 0.0
    uplink_bytes_s: Positive
    node_bytes_s: Positive
    storage_bytes_s: Positive
    storage_quota_bytes: Positive | None = None
    max_pilots_queued: Count | None = None
    granted_node_limit: Annotated[int, msgspec.Meta(ge=0, le=10_000_000)] | None = None
    queue_wait_changes_every_s: Positive | None = None
    memory_per_node_bytes: Positive | None = None
    store_hosts: Count | None = None
    gateway_hosts: Count | None = None
    store_hosts_bytes_s: list[Positive] = []
    transfer_bytes_s: Positive | None = None
    rank_start_s: Amount | None = None
    rank_restore_s: Amount | None = None
    rank_cut_s: Amount = 0.0
    rank_costs_sigma: Annotated[float, msgspec.Meta(ge=0, le=10)] = 0.0
    writing_slows_by: Fraction = 0.0
    computers: Computers | None = None
    refuses_requests: bool = False
    exchange_us: Amount | None = None
    network_spans_pilots: bool = True
    nodes_bypass_store_hosts: bool = True
    price_per_slot_hour: Amount = 0.0
    price_per_gb_out: Amount = 0.0
    network: str = AUTO  # for the lab

    def __post_init__(self) -> None:
        check_setting(self.network)

    @property
    def granted_nodes(self) -> int:
        return self.node_limit if self.granted_node_limit is None else self.granted_node_limit

    def shared_wait_s(self, seed: int, now_s: float) -> float:
        """The queue's wait at this instant, where requests share it."""
        index, part = divmod(now_s / (self.queue_wait_changes_every_s or math.inf), 1)
        draws = (random.Random(f"{seed}/{self.name}/wait {int(index) + each}") for each in (0, 1))
        before_s, after_s = map(self.queue_wait.draw_s, draws)
        return before_s + part * (after_s - before_s)

    def luck(self, seed: int, request: int | str, nodes: int, now_s: float = 0.0) -> PilotLuck:
        """The draws for this site's k-th request, counting from 0. Initial pilot i passes `f"initial {i}"`."""
        luck = random.Random(f"{seed}/{self.name}/{request}")
        if self.queue_wait_changes_every_s:
            wait_s = self.shared_wait_s(seed, now_s) * luck.uniform(0.9, 1.1)
        else:
            wait_s = self.queue_wait.draw_s(luck)
        wait_s *= size_factor(nodes)
        preempted_after_s = _exponential_s(luck, self.preemption.per_pilot_hour)
        warned = luck.random() >= self.preemption.no_notice_probability
        return PilotLuck(wait_s, preempted_after_s, warned, _exponential_s(luck, self.crashes_per_node_hour * nodes))

    def victims(self, seed: int, burst: Burst, running: Sequence[T]) -> list[tuple[T, float]]:
        """The pilots that a burst preempts, each with its delay after `at_s`."""
        luck = random.Random(f"{seed}/{self.name}/burst {burst.at_s}")
        count = burst.pilots or round((burst.fraction_of_pilots or 0) * len(running))
        return [(pilot, luck.uniform(0, burst.spread_s)) for pilot in luck.sample(running, min(count, len(running)))]

    def config(self, with_bandwidths: bool = False) -> SiteConfig:
        """What the product may know of the site. The caller adds its provider and daemons."""
        return SiteConfig(
            kind=self.kind,
            network=self.network,
            exchange_us=self.exchange_us,
            slots_per_node=self.slots_per_node,
            node_limit=self.node_limit,
            max_nodes_per_pilot=self.max_nodes_per_pilot,
            max_pilots=self.max_pilots_queued_or_running,
            max_queued_pilots=self.max_pilots_queued,
            wall_limit_s=self.wall_limit_s,
            kill_after_term_s=self.kill_after_term_s,
            notice_s=self.preemption.notice_s,
            queue_wait_s=self.queue_wait.median_s,
            preemptions_per_pilot_hour=self.preemption.per_pilot_hour,
            price_per_slot_hour=self.price_per_slot_hour,
            price_per_gb_out=self.price_per_gb_out,
            uplink_bytes_s=self.uplink_bytes_s if with_bandwidths else None,
            node_bytes_s=self.node_bytes_s if with_bandwidths else None,
            storage_bytes_s=self.storage_bytes_s if with_bandwidths else None,
        )


def size_factor(nodes: int) -> float:
    """How much longer a request of this size waits."""
    return 1 + 0.25 * math.log2(max(nodes, 8) / 8)


def _exponential_s(luck: random.Random, per_hour: float) -> float:
    draw = luck.expovariate(1)  # drawn even at a rate of zero, so that one rate does not shift the other draws
    return 3600 * draw / per_hour if per_hour else math.inf


class Link(Part, kw_only=True):
    between: tuple[str, str]
    rtt_ms: Amount
    jitter_ms: Amount = 0.0
    bytes_s: Positive

    def config(self, with_bandwidths: bool = False) -> LinkConfig:
        return LinkConfig(between=self.between, rtt_ms=self.rtt_ms, bytes_s=self.bytes_s if with_bandwidths else None)


class InitialPilot(Part, kw_only=True):
    site: str
    nodes: Count
    start_s: Amount = 0.0
    end_s: Amount
    outlives_kill_s: Amount = 0.0
    hides_end: bool = False


class Member(Part, kw_only=True):
    id: str
    user: str
    submit_s: Amount = 0.0
    ranks: Count
    run_s: Positive
    requested_s: Positive
    state_bytes_per_rank: Amount
    resident_bytes_per_rank: Amount | None = None
    dirty_fraction: Fraction = 1.0
    step_ms: Positive
    exchanges_per_step: Amount = 1
    sent_bytes_per_rank_step: Amount
    output_bytes: Amount = 0.0
    deliver_to: str = ""
    leg_s: Positive | None = None
    restart_bytes_per_rank: Amount = 0.0
    fails_after_run_s: Amount | None = None
    cancel_s: Amount | None = None
    unplaceable: bool = False

    def __post_init__(self) -> None:
        if self.restart_bytes_per_rank and not self.leg_s:
            raise ValueError("restart_bytes_per_rank needs leg_s")
        if self.leg_s and self.run_s > MAX_LEGS * self.leg_s:
            raise ValueError(f"leg_s makes more than {MAX_LEGS:,} legs")

    def boundaries_s(self, seed: int) -> list[float]:
        """The progress at which each leg but the first begins. The draws come in opposite pairs, to keep their sum."""
        legs = max(round(self.run_s / (self.leg_s or math.inf)), 1)
        if legs == 1:
            return []
        luck = random.Random(f"{seed}/{self.id}/legs")
        draws = [luck.uniform(0, LEG_SPREAD) for _ in range(legs // 2)]
        draws += [-draw for draw in draws] + [0.0] * (legs % 2)
        luck.shuffle(draws)
        return list(itertools.accumulate(self.run_s / legs * (1 + draw) for draw in draws[:-1]))


FaultKind = Literal[
    "coordinator_crash",
    "gateway_crash",
    "slow_gateway",
    "site_cut_off",
    "link_cut",
    "freeze_pilots",
    "queue_down",
    "storage_full",
    "storage_lost",
    "clock_step",
]
_FAULT_NEEDS: dict[str, tuple[str, ...]] = {
    "coordinator_crash": (),
    "slow_gateway": ("site", "factor"),
    "link_cut": ("source", "to"),
    "freeze_pilots": ("site", "pilots"),
    "clock_step": ("site", "offset_s"),
}


class Fault(Part):
    kind: FaultKind
    at_s: Amount
    duration_s: Amount = 0.0
    site: str = ""
    factor: Positive | None = None
    source: str = msgspec.field(default="", name="from")
    to: str = ""
    one_way: bool = False
    pilots: Count | None = None
    offset_s: float | None = None

    def __post_init__(self) -> None:
        for name in _FAULT_NEEDS.get(self.kind, ("site",)):
            if getattr(self, name) in (None, ""):
                raise ValueError(f"a {self.kind} fault needs `{'from' if name == 'source' else name}`")
        if self.kind != "clock_step" and not self.duration_s:
            raise ValueError(f"a {self.kind} fault needs `duration_s`")

    def victims(self, seed: int, running: Sequence[T]) -> list[T]:
        """The pilots that `freeze_pilots` stops."""
        luck = random.Random(f"{seed}/{self.site}/freeze {self.at_s}")
        return luck.sample(running, min(self.pilots or 0, len(running)))


class _Versioned(msgspec.Struct):
    version: int = 1  # traces were first written without one


class Trace(Part, kw_only=True):
    version: int = TRACE_VERSION
    name: str
    about: str = ""
    seed: int = 0
    horizon_s: Positive
    tell_bandwidths: bool = False  # a new deployment states none
    idle_pilot_s: Amount | None = None
    sites: Annotated[list[Site], msgspec.Meta(min_length=1, max_length=256)]
    links: list[Link] = []
    members: list[Member] = []
    faults: list[Fault] = []
    initial_pilots: list[InitialPilot] = []
    summary: dict[str, float] = {}

    def __post_init__(self) -> None:
        sites = {site.name: site for site in self.sites}
        _check_unique("site", (site.name for site in self.sites))
        _check_unique("member", (member.id for member in self.members))
        _check_unique("link between", (" and ".join(sorted(link.between)) for link in self.links))
        named = [name for link in self.links for name in link.between]
        named += [pilot.site for pilot in self.initial_pilots]
        named += [member.deliver_to for member in self.members if member.deliver_to]
        named += [name for fault in self.faults for name in (fault.site, fault.source, fault.to) if name]
        for name in named:
            if name not in sites:
                raise ValueError(f"there is no site {name!r}; the sites are {', '.join(sites)}")
        linked = {frozenset(link.between) for link in self.links}
        for one, other in itertools.combinations(sites, 2):
            if frozenset((one, other)) not in linked:
                raise ValueError(f"`links` has no entry between {one} and {other}")
        if any(pilot.end_s <= pilot.start_s for pilot in self.initial_pilots):
            raise ValueError("an initial pilot's end_s is not after its start_s")
        for name, site in sites.items():
            own = [pilot for pilot in self.initial_pilots if pilot.site == name]
            changes = sorted(change for p in own for change in ((p.start_s, p.nodes), (p.end_s, -p.nodes)))
            if max(itertools.accumulate(nodes for _, nodes in changes), default=0) > site.node_limit:
                raise ValueError(f"the initial pilots at {name} hold more nodes at once than its node_limit")

    def site(self, name: str) -> Site:
        return next(site for site in self.sites if site.name == name)

    def timing(self) -> Timing:
        """The default time-outs, shortened where the trace's pilots live for minutes or less."""
        lives_s = [site.wall_limit_s for site in self.sites if site.wall_limit_s]
        lives_s += [3600 / site.preemption.per_pilot_hour for site in self.sites if site.preemption.per_pilot_hour]
        life_s = min(lives_s, default=math.inf)
        default = Timing()
        lease_s = min(default.lease_s, max(3.0, life_s / 8))
        return Timing(
            lease_s=lease_s,
            patience_s=min(default.patience_s, max(2 * lease_s, life_s / 4)),
            idle_pilot_s=min(default.idle_pilot_s, max(5.0, life_s / 4))
            if self.idle_pilot_s is None
            else self.idle_pilot_s,
            orphan_s=min(default.orphan_s, max(60.0, 4 * life_s)),
        )


def _check_unique(what: str, names: Iterable[str]) -> None:
    for name, count in Counter(names).items():
        if count > 1:
            raise ValueError(f"the {what} {name} appears {count} times")


def parse_trace(data: bytes, source: str = "trace") -> Trace:
    if len(data) > MAX_TRACE_BYTES:
        raise TraceError(f"{source}: larger than {MAX_TRACE_BYTES >> 20} MiB")
    try:
        text = data.removeprefix(codecs.BOM_UTF8).decode()
        version = msgspec.json.decode(text, type=_Versioned).version
        check_version(f"{source}: the trace", version, TRACE_VERSION, error=TraceError)
        return msgspec.json.decode(text, type=Trace)
    except UnicodeDecodeError:
        raise TraceError(f"{source}: not UTF-8 text; save it as UTF-8") from None
    except (msgspec.DecodeError, RecursionError) as error:
        raise TraceError(f"{source}: {error}") from None


def load_trace(path: Path) -> Trace:
    try:
        with path.open("rb") as file:
            return parse_trace(file.read(MAX_TRACE_BYTES + 1), str(path))
    except OSError as error:
        raise TraceError(f"{path}: {error.strerror}") from None
