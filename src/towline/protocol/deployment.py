"""A deployment, as `deployment.toml` in its home directory describes it.

An address is `host:port` or `unix:PATH`. Relative paths, those of Unix sockets too, start at the home directory.
"""

import math
import re
from collections.abc import Iterator
from typing import Annotated, Literal

import msgspec

from towline.protocol.base import Endpoint
from towline.protocol.intervals import Intervals
from towline.protocol.networks import check_setting
from towline.protocol.providers import PbsConfig, ProviderConfig, SlurmConfig

DEPLOYMENT_VERSION = 1
EMBEDDED = "embedded"  # the name of a deployment that was made because there was none
USER_FIELD = "{user}"  # at the end of a path in a site's `writable`
_LONGEST_S = 1e9

Address = Annotated[str, msgspec.Meta(pattern=r"^(unix:.+|\S+:[0-9]{1,5})$")]
Count = Annotated[int, msgspec.Meta(ge=1)]
Positive = Annotated[float, msgspec.Meta(gt=0)]
Price = Annotated[float, msgspec.Meta(ge=0, le=1e15)]


class Config(msgspec.Struct, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    pass


class Timing(Config, Intervals):
    lease_s: Positive = 20.0  # coordinator to agent; each lease below it is shorter. See `intervals.py`
    patience_s: Positive = 90.0  # how long a silent site or pilot is waited for before its jobs restart elsewhere
    idle_pilot_s: float = 300.0  # how long a pilot that nothing needs is kept
    orphan_s: Positive = 900.0  # a pilot that has had no agent for this long ends itself

    def __post_init__(self) -> None:
        """Pilots are sent the deployment as JSON, which has no `inf`."""
        for name in self.__struct_fields__:
            setattr(self, name, min(getattr(self, name), _LONGEST_S))
        self.assert_order()


class CoordinatorConfig(Config):
    site: str
    address: Address
    path: str  # its control store
    web: Address | None = None  # where the web page and the metrics are served
    etcd_peer: Address | None = None  # set on all replicas if there are several; must be reachable from the others
    etcd_client: Address | None = None

    @property
    def endpoint(self) -> Endpoint:
        return Endpoint(self.site, self.address)


class AgentConfig(Config):
    """The first agent of a site that is up acts; the others stand by."""

    address: Address
    path: str


class GatewayConfig(Config):
    address: Address  # as the site's own nodes reach it
    public: Address | None = None  # as other sites reach it; None where the site allows only outbound connections
    entry: Address | None = None  # as clients reach it, if not at `public`
    listen: Address | None = None  # what to bind for `public`, if that is not an address of this host


class StoreConfig(Config):
    address: Address
    path: str
    s3_url: str | None = None  # s3://bucket/prefix; `path` then holds only bookkeeping
    s3_endpoint: str | None = None
    quota_bytes: int | None = None
    direct: bool = True  # nodes that can see `path` write and read there themselves


class SiteConfig(Config):
    """A site with no provider runs no ranks: it only hosts a coordinator or a store."""

    provider: ProviderConfig | None = None
    agents: list[AgentConfig] = []
    gateways: list[GatewayConfig] = []
    stores: list[StoreConfig] = []
    via: str | None = None  # "ssh HOST": other sites and clients reach its gateways through that connection
    daemons: Literal["login", "batch"] = "login"  # "batch": they run in overlapping batch jobs
    node_path: str = "/tmp"  # on each compute node: where a proxy keeps working directories
    # For fenced jobs: what they may read though it lies in a hidden place, what they may write, and what else to hide.
    readable: list[str] = []
    writable: list[str] = []
    hidden: list[str] = []
    deliver_roots: list[str] = []  # the directories below which jobs may have files delivered
    kind: Literal["batch", "on_demand"] = "batch"
    network: str = "auto"  # between its nodes: "auto", "tcp" or a libfabric provider
    exchange_us: Annotated[float, msgspec.Meta(ge=0, le=1e15)] | None = None  # that its network adds to each exchange
    slots_per_node: Count = 1
    memory_per_node_bytes: int | None = None
    cpu_flags: list[str] = []  # of its compute nodes; learned from the first pilot if left out
    node_limit: Count = 1
    overlap_nodes: Annotated[int, msgspec.Meta(ge=0)] | None = None  # beyond that limit, while jobs change pilots
    max_nodes_per_pilot: Count = 1
    max_pilots: Count = 100  # queued or running
    max_queued_pilots: Count | None = None  # of those, how many may wait in the queue at once
    wall_limit_s: Positive | None = None
    kill_after_term_s: float = 0.0
    notice_s: float = 0.0
    budget_slot_hours: float | None = None
    price_per_slot_hour: Price = 0.0  # in any one currency
    price_per_gb_out: Price = 0.0  # of traffic to other sites
    # First guesses for the scheduler, which measures them as it goes.
    queue_wait_s: float | None = None
    preemptions_per_pilot_hour: float | None = None
    uplink_bytes_s: float | None = None
    node_bytes_s: float | None = None
    storage_bytes_s: float | None = None

    def __post_init__(self) -> None:
        if self.wall_limit_s == math.inf:
            self.wall_limit_s = None
        check_setting(self.network)
        for gateway in self.gateways if self.is_strict else ():  # nothing outside can dial them
            gateway.public = gateway.listen = None
            gateway.entry = None if self.daemons == "batch" else gateway.entry

    @property
    def is_strict(self) -> bool:
        return bool(self.via) or self.daemons == "batch"

    def wind_up_s(self, timing: Timing) -> float:
        """How long before its budget ends the site is closed, beside the time that it takes to write its jobs."""
        return min(timing.departure_margin_s, 0.1 * (self.wall_limit_s or math.inf))


class LinkConfig(Config):
    between: tuple[str, str]
    rtt_ms: float
    bytes_s: Positive | None = None


class Deployment(Config):
    version: int
    name: str
    coordinators: list[CoordinatorConfig]
    sites: dict[str, SiteConfig]
    links: list[LinkConfig] = []
    datasets: dict[str, dict[str, str]] = {}  # by name: its directory at each site that holds it
    timing: Timing = msgspec.field(default_factory=Timing)
    shares: dict[str, Annotated[float, msgspec.Meta(ge=1e-6, le=1e6)]] = {}  # users' weights in fair share, if not 1
    whole_node_cores: Count | None = None  # for scripts that ask for whole nodes. Default: the least `slots_per_node`
    users_trust_each_other: bool = False  # jobs of several users may run without a fence between them

    def __post_init__(self) -> None:
        if problem := next(self._problems(), None):
            raise ValueError(problem)

    def _problems(self) -> Iterator[str]:
        if not self.coordinators:
            yield "`coordinators` is empty"
        if len(self.coordinators) > 1 and not all(each.etcd_peer and each.etcd_client for each in self.coordinators):
            yield "`coordinators`: when there are several, each needs etcd_peer and etcd_client"
        named = [each.site for each in self.coordinators] + [name for link in self.links for name in link.between]
        for name in set(named).difference(self.sites):
            yield f"there is no site called {name!r}: the sites are {', '.join(self.sites)}"
        if not self.storage_sites:
            yield "no site has a store"
        for name, site in self.sites.items():
            if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,31}", name):
                yield f"{name!r} cannot name a site: use up to 32 letters, digits and _ . -"
            if any(USER_FIELD in path.removesuffix(f"/{USER_FIELD}") for path in site.writable):
                yield f"the site {name}: in `writable`, {USER_FIELD} can only be the last name of a path"
            for root in site.deliver_roots:
                if not root.startswith("/") or USER_FIELD in root.removesuffix(f"/{USER_FIELD}"):
                    yield f"the site {name}: `deliver_roots` takes absolute paths, whose last name may be {USER_FIELD}"
            if site.provider and not site.agents:
                yield f"the site {name} has a provider, so it needs an agent"
            if len(self.sites) > 1 and site.provider and len(self.storage_sites) < 2:
                yield "a deployment of several sites keeps its data at two, so at least two need a store"
            if site.is_strict:
                yield from (f"the site {name}: {problem}" for problem in self._problems_of_strict_site(name, site))
        for name, paths in self.datasets.items():
            yield from (f"[datasets.{name[:80]}]: {problem}" for problem in self._problems_of_dataset(name, paths))

    def _problems_of_strict_site(self, name: str, site: SiteConfig) -> Iterator[str]:
        setting = "`via`" if site.via else '`daemons = "batch"`'
        coordinators = [each for each in self.coordinators if each.site == name]
        addresses = [each.address for some in (coordinators, site.agents, site.gateways, site.stores) for each in some]
        if not site.gateways or any(each.address.startswith("unix:") for each in site.gateways):
            yield f"with {setting}, it needs gateways whose addresses are host:port"
        if coordinators and len(self.coordinators) > 1:
            yield f"with {setting}, it cannot have one of several coordinators, which need fixed, open ports"
        if site.via and not self.ssh_site:
            yield '`via` needs another site to run ssh, with gateways and without `via` or `daemons = "batch"`'
        if site.daemons != "batch":
            return
        if not isinstance(site.provider, SlurmConfig | PbsConfig):
            yield '`daemons = "batch"` needs a provider of the kind slurm or pbs'
        if len(set(addresses)) < len(addresses) or any(each.startswith("unix:") for each in addresses):
            yield "each daemon needs a host:port of its own on the login node, which is its name in a batch job"
        if any(each.web for each in coordinators):
            yield "its coordinator has no fixed host, so take out its `web`. `towline web` still shows the page"
        is_open = any(gateway.public for other in self.sites.values() for gateway in other.gateways)
        if len(self.sites) > 1 and not (site.via or is_open):
            yield "its daemons have no fixed host, so it needs `via`, or another site with a `public` gateway"

    def _problems_of_dataset(self, name: str, paths: dict[str, str]) -> Iterator[str]:
        if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}", name):
            yield "for the name, use up to 64 letters, digits and _ . -"
        if not paths:
            yield f'give a path for each site that holds it, such as {self.storage_sites[0]} = "/data/forcing"'
        for site, path in paths.items():
            names = set(path.split("/"))
            if site not in self.sites:
                yield f"each key is a site, and there is none called {site!r}: the sites are {', '.join(self.sites)}"
            elif not self.sites[site].stores:
                yield f"{site} has no store server to read it"
            elif not path.startswith("/") or names <= {"", "."} or ".." in names or "\0" in path:
                yield f"{site} takes the absolute path of a directory below /, with no `..`, and not {path[:200]!r}"

    @property
    def ssh_site(self) -> str | None:
        """Whose gateways run ssh to the sites with `via`, if there are any: the first that can, coordinators' first."""
        if not any(site.via for site in self.sites.values()):
            return None
        names = [*(each.site for each in self.coordinators if each.site in self.sites), *self.sites]
        return next((name for name in names if self.sites[name].gateways and not self.sites[name].is_strict), None)

    @property
    def store_addresses(self) -> dict[str, list[str]]:
        return {name: [store.address for store in site.stores] for name, site in self.sites.items() if site.stores}

    @property
    def storage_sites(self) -> list[str]:
        return [name for name, site in self.sites.items() if site.stores]

    @property
    def is_one_machine(self) -> bool:
        """Whether everything runs on one machine, as shown by agents that all listen on Unix sockets."""
        return all(agent.address.startswith("unix:") for site in self.sites.values() for agent in site.agents)

    @property
    def copies(self) -> int:
        """How many sites must hold data before it counts."""
        return min(2, len(self.storage_sites))
