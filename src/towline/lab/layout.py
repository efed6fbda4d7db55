"""The deployment that stands for a trace: its daemons, their addresses, and the lab's files in the home directory.

Site n has 10.n.0.0/16. Only its edge, 10.n.0.0/24, has a route to other sites, and only to their edges.
"""

import shutil
from pathlib import Path

import msgspec

from towline.protocol.base import Record, Refusal
from towline.protocol.deployment import (
    DEPLOYMENT_VERSION,
    AgentConfig,
    CoordinatorConfig,
    Deployment,
    GatewayConfig,
    SiteConfig,
    StoreConfig,
    Timing,
)
from towline.protocol.providers import LabConfig
from towline.sim.trace import Site, Trace

DEPLOYMENT_NAME = "lab"
MAX_SITES = 16
_FASTER_THAN_A_DISK_BYTES_S = 2e9
MAX_DAEMONS_OF_A_KIND = 32
MAX_NODES_PER_SITE = 60_000


class Options(Record):
    """How a lab differs from the default. Counts are for each site."""

    gateways: int = 2
    stores: int = 2
    agents: int = 2
    coordinators: int | None = None  # in all: 1 or 3; by default 3 where there are three sites and etcd is installed
    timing: Timing | None = None  # by default scaled to the trace
    outbound_only: list[str] = []  # sites that accept no connection from outside
    shared_storage: list[str] | None = None  # sites whose nodes see their stores' disks; see `shares_storage`
    stores_beside_gateways: bool = False  # each pair shares a host and its network card, and so also its faults
    shared: list[str] = []  # paths that all sites see, as if installed at each
    deliver_roots: list[str] = msgspec.field(default_factory=lambda: ["/"])  # on the host, for all sites
    datasets: dict[str, dict[str, str]] = {}  # as in `Deployment`, with paths on the host
    start: list[str] = msgspec.field(default_factory=lambda: ["coordinator", "agent", "gateway", "store"])


class Plan(Record):
    """What `up` hands to the lab's own process."""

    trace: Trace
    options: Options
    core_locks: str  # the host's directory in which proxies claim cores: all labs' nodes share the same real ones


class Files:
    def __init__(self, home: Path) -> None:
        self.home = home
        self.lab = home / "lab"
        self.plan, self.lock, self.hosts = self.lab / "plan.json", self.lab / "lock", self.lab / "hosts"
        self.scratch = self.lab / "scratch"  # each machine's own /tmp
        self.logs = home / "logs"
        self.log, self.events = self.logs / "lab.log", self.logs / "lab-events.jsonl"

    control_address = "unix:lab/control"

    def queue(self, site: str) -> Path:
        return self.lab / "queues" / site

    def doors(self, site: str) -> Path:
        """Holds the sockets by which clients enter the site. They find it through the link `entry`."""
        return self.lab / "doors" / site

    def entry(self, site: str) -> Path:
        return self.home / "entry" / site

    def open_entry(self, site: str) -> None:
        self.entry(site).unlink(missing_ok=True)
        self.entry(site).symlink_to(Path("..", self.doors(site).relative_to(self.home)))

    def disk(self, site: str, daemon: str) -> Path:
        return self.home / "sites" / site / daemon


class Addresses:
    def __init__(self, trace: Trace, site: str) -> None:
        self._prefix = f"10.{1 + trace.sites.index(trace.site(site))}"
        self.network, self.edge = f"{self._prefix}.0.0/16", f"{self._prefix}.0.0/24"
        self.login, self.coordinator = f"{self._prefix}.0.2", f"{self._prefix}.0.3"

    def gateway(self, index: int) -> str:
        return f"{self._prefix}.0.{10 + index}"

    def agent(self, index: int) -> str:
        return f"{self._prefix}.1.{10 + index}"

    def store(self, index: int) -> str:
        return f"{self._prefix}.1.{100 + index}"

    def node(self, index: int) -> str:
        return f"{self._prefix}.{2 + index // 250}.{1 + index % 250}"

    def is_edge(self, address: str) -> bool:
        return address.startswith(f"{self._prefix}.0.")


def describe(trace: Trace, options: Options) -> Deployment:
    _check(trace, options)
    timing = options.timing or trace.timing()
    return Deployment(
        version=DEPLOYMENT_VERSION,
        name=DEPLOYMENT_NAME,
        coordinators=_coordinators(trace, options),
        sites={site.name: _site(trace, site, options, timing) for site in trace.sites},
        links=[link.config(trace.tell_bandwidths) for link in trace.links],
        timing=timing,
        datasets=options.datasets,
    )


def _check(trace: Trace, options: Options) -> None:
    if len(trace.sites) > MAX_SITES or any(site.node_limit > MAX_NODES_PER_SITE for site in trace.sites):
        raise Refusal(f"a lab holds at most {MAX_SITES} sites of {MAX_NODES_PER_SITE} nodes; try `towline simulate`")
    if not all(1 <= count <= MAX_DAEMONS_OF_A_KIND for count in (options.gateways, options.stores, options.agents)):
        raise Refusal(f"each site of a lab has 1 to {MAX_DAEMONS_OF_A_KIND} gateways, store servers and agents")
    names = {site.name for site in trace.sites}
    if not set(options.outbound_only) < names:
        raise Refusal(f"the outbound-only sites must be some, but not all, of {', '.join(sorted(names))}")


def _coordinators(trace: Trace, options: Options) -> list[CoordinatorConfig]:
    sites = [site.name for site in trace.sites if site.name not in options.outbound_only]
    can_replicate = len(sites) >= 3 and shutil.which("etcd") is not None
    count = options.coordinators or (3 if can_replicate else 1)
    if count != 1 and not (count == 3 and can_replicate):
        raise Refusal("a lab has one coordinator, or three if etcd is installed and three sites accept connections")
    replicas = []
    for index, site in enumerate(sites[:count]):
        host = Addresses(trace, site).coordinator
        replica = CoordinatorConfig(site=site, address=f"{host}:7000", path=f"sites/{site}/coordinator-{site}-{index}")
        replica.web = f"{host}:7406"
        if count > 1:
            replica.etcd_peer, replica.etcd_client = f"{host}:2380", f"{host}:2379"
        replicas.append(replica)
    return replicas


def shares_storage(site: Site, options: Options) -> bool:
    """The lab limits rates only on its network, so by default only a cluster with limits above a disk's shares one."""
    if options.shared_storage is not None:
        return site.name in options.shared_storage
    return site.kind == "batch" and min(site.storage_bytes_s, site.node_bytes_s) >= _FASTER_THAN_A_DISK_BYTES_S


def _site(trace: Trace, site: Site, options: Options, timing: Timing) -> SiteConfig:
    name, config, addresses = site.name, site.config(trace.tell_bandwidths), Addresses(trace, site.name)
    config.provider = LabConfig(
        address=f"unix:lab/queues/{name}/socket", poll_s=timing.lease_s / 4, timeout_s=timing.lease_s
    )
    config.node_path, config.memory_per_node_bytes = f"/tmp/{name}", int(site.memory_per_node_bytes or 0) or None
    config.writable, config.deliver_roots = options.shared, options.deliver_roots
    config.agents = [
        AgentConfig(address=f"{addresses.agent(index)}:7100", path=f"sites/{name}/agent-{name}-{index}")
        for index in range(options.agents)
    ]
    store_host = addresses.gateway if options.stores_beside_gateways else addresses.store
    config.stores = [
        StoreConfig(
            address=f"{store_host(index)}:7200",
            path=f"sites/{name}/store-{name}-{index}",
            quota_bytes=int(site.storage_quota_bytes / options.stores) if site.storage_quota_bytes else None,
            direct=shares_storage(site, options),
        )
        for index in range(options.stores)
    ]
    config.gateways = [GatewayConfig(address=f"{addresses.gateway(index)}:7300") for index in range(options.gateways)]
    if name not in options.outbound_only:
        for index, gateway in enumerate(config.gateways):
            gateway.public, gateway.entry = f"{addresses.gateway(index)}:7301", f"unix:entry/{name}/gateway-{index}"
    return config
