"""Writes a new deployment's `deployment.toml`, with comments for whoever edits it next."""

import asyncio
import getpass
import os
import re
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field

import tomli_w

from towline.embedded import describe_local
from towline.host.disk import replace_file
from towline.host.home import Home
from towline.host.services import Service, services
from towline.net.credentials import daemon_identities, issue_all, replace_revoked
from towline.net.sockets import UNIX, is_local, join_address
from towline.protocol.base import Refusal
from towline.protocol.deployment import DEPLOYMENT_VERSION
from towline.protocol.providers import SlurmConfig
from towline.site.providers import slurm
from towline.site.providers.base import QueueError
from towline.site.providers.slurm_limits import Limits

FIRST_PORT, PORTS_OF_A_SITE = 7400, 9
GATEWAY_OFFSETS = (2, 3)  # from a site's first port
_ASK_QUEUE_S = 10.0

_BATCH_LIMITS = """\
slots_per_node = 64  # cores of one node
node_limit = 16  # the most nodes to hold at once
max_nodes_per_pilot = 8
wall_limit_s = 43200
"""
_SETUP = 'setup = []  # lines that each pilot runs first, such as "module load netcdf"\n'
# For each kind of provider: the site's own settings, and those of its provider.
PROVIDER_TEMPLATES = {
    "local": ('kind = "on_demand"\nslots_per_node = 4\nnode_limit = 1\n', ""),
    "slurm": (
        _BATCH_LIMITS + "kill_after_term_s = 30  # KillWait in `scontrol show config`\n",
        '# account = "my-project"\n# partition = "compute"\n# options = ["--exclusive"]\n' + _SETUP,
    ),
    "pbs": (
        _BATCH_LIMITS + "kill_after_term_s = 10  # the queue's kill_delay\n",
        '# account = "my-project"\n# queue = "workq"\n# options = ["-l", "place=scatter:excl"]\n' + _SETUP,
    ),
    "command": (
        _BATCH_LIMITS,
        "# Your own commands. docs/sites.md says what each must do.\n"
        'submit = "~/bin/pilot-submit"\nlist = "~/bin/pilot-list"\ncancel = "~/bin/pilot-cancel"\n' + _SETUP,
    ),
    "ec2": (
        'kind = "on_demand"\nslots_per_node = 64\nnode_limit = 8\nnotice_s = 115\n'
        "budget_slot_hours = 1000  # no more workers are requested once this is spent\n",
        'region = "us-east-1"\nimage = "ami-CHANGE-ME"  # Linux, with Towline installed or installed by `setup`\n'
        'instance_types = ["c6a.32xlarge"]\n# subnets = ["subnet-..."]\n# security_groups = ["sg-..."]\n'
        '# python = "/opt/towline/bin/python"\nsetup = []\n',
    ),
}


def _slurm_limits() -> Limits | None:
    try:
        return asyncio.run(asyncio.wait_for(slurm.limits(SlurmConfig()), _ASK_QUEUE_S))
    except (QueueError, OSError):
        return None


def settings_within(limits: Limits) -> str:
    return (
        f"# Within the limits of the partition or queue {limits.partition}.\n"
        f"slots_per_node = {limits.cores_per_node}  # cores of one node\n"
        f"node_limit = {max(min(16, limits.nodes), limits.least_nodes)}  # the most nodes to hold at once\n"
        f"max_nodes_per_pilot = {max(min(8, limits.nodes_per_job), limits.least_nodes)}\n"
        f"wall_limit_s = {limits.wall_s or 43200:.0f}\n"
        f"kill_after_term_s = {limits.kill_wait_s}\n"
    ) + (f"notice_s = {limits.grace_s}\n" if limits.grace_s else "")


@dataclass(frozen=True)
class SitePlan:
    """The site's daemons listen on `host`, on `first_port` and the next few."""

    name: str
    provider: str
    host: str
    first_port: int = FIRST_PORT
    limits: str | None = None  # lines of its table, in place of the template's
    settings: Mapping[str, object] = field(default_factory=dict)
    provider_settings: Mapping[str, object] = field(default_factory=dict)
    store: str | None = None
    is_open: bool = True  # to connections from other sites
    public: str | None = None  # the host that those dial, if it is not `host`
    listen: str | None = None  # the host that its gateways bind for them

    def address(self, offset: int, host: str | None = None) -> str:
        return f'"{join_address(host or self.host, self.first_port + offset)}"'

    def coordinator_text(self, *, replicated: bool) -> str:
        etcd = f"etcd_peer = {self.address(7)}\netcd_client = {self.address(8)}\n" if replicated else ""
        return (
            f'[[coordinators]]\nsite = "{self.name}"\naddress = {self.address(0)}\npath = "state/coordinator"\n'
            f"web = {self.address(6)}\n{etcd}"
        )

    def site_text(self) -> str:
        settings, provider = PROVIDER_TEMPLATES[self.provider]
        if self.limits:
            settings = self.limits
        elif self.provider == "slurm" and is_local(f"{self.host}:0") and (limits := _slurm_limits()):
            settings = settings_within(limits)
            provider += 'notice_signal = "TERM"\n' * bool(limits.grace_s and limits.grace_signal_is_term)
        elif self.provider in ("slurm", "pbs"):
            settings = f"# The queue's limits have not been read, so these are guesses.\n{settings}"
        for key in self.provider_settings:
            provider = re.sub(rf"(?m)^(# )?{key} = .*\n", "", provider)
        store = tomli_w.dumps({"path": self.store or f"state/{self.name}/store"}).strip()
        return (
            f'[sites."{self.name}"]\n{tomli_w.dumps(self.settings)}{settings}'
            'node_path = "/tmp"  # a compute node\'s own disk, or scratch space if it has none\n'
            f'agents = [{{ address = {self.address(1)}, path = "state/{self.name}/agent" }}]\n'
            "# Checkpoints go here: use large storage that outlives pilots.\n"
            f"stores = [{{ address = {self.address(4)}, {store} }}]\n"
            "# Other sites connect to `public`. Leave it out if this site allows only outbound connections.\n"
            f"gateways = [\n{''.join(map(self._gateway_text, GATEWAY_OFFSETS))}]\n\n"
            f'[sites."{self.name}".provider]\nkind = "{self.provider}"\n'
            f"{tomli_w.dumps(self.provider_settings)}{provider}"
        )

    def _gateway_text(self, offset: int) -> str:
        public = f", public = {self.address(offset, self.public)}" * self.is_open
        listen = f", listen = {self.address(offset, self.listen)}" * (self.listen != self.public)
        return f"  {{ address = {self.address(offset)}{public}{listen} }},\n"


def initialise(home: Home, plans: Sequence[SitePlan]) -> None:
    """Never replaces a description."""
    if home.file.exists():
        if plans:
            raise Refusal(f"{home.file} exists: edit it, then run `towline init` with no options")
    elif plans:
        if len({plan.name for plan in plans}) < len(plans):
            raise Refusal("two sites have the same name")
        head = f'# docs/deployment.md describes every setting.\nversion = {DEPLOYMENT_VERSION}\nname = "towline"\n'
        replicas = plans[:3] if len(plans) >= 3 else plans[:1]
        tables = [plan.coordinator_text(replicated=len(replicas) > 1) for plan in replicas]
        home.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        replace_file(home.file, "\n".join([head, *tables, *(plan.site_text() for plan in plans)]).encode())
    else:
        describe_local(home.path, slots_per_node=len(os.sched_getaffinity(0)))
    if problem := next(_start_problems(home), None):
        raise Refusal(f"{home.file}: {problem}")
    issue_all(home, getpass.getuser())
    replace_revoked(home, daemon_identities(home.deployment))


def _start_problems(home: Home) -> Iterator[str]:
    """What would keep a daemon from starting. `down` and the clients must still be able to read such a file."""
    deployment = home.deployment
    if len(deployment.coordinators) == 2:
        yield "`coordinators`: list one, or at least three"
    for name, site in deployment.sites.items():
        if site.agents and not site.provider:
            yield f"the site {name} has no provider, so take out its `agents` too"
    yield from shared_paths(home, services(deployment), all_are_here=False)


def shared_paths(home: Home, daemons: Sequence[Service], *, all_are_here: bool) -> Iterator[str]:
    """Daemons that would use each other's files. Those of different kinds have none in common.

    A standby agent may share the acting one's. Hosts of two sites may have the same name.
    """
    deployment, owners = home.deployment, dict[tuple[object, ...], Service]()
    for daemon in [each for each in daemons if each.kind != "gateway"]:
        if daemon.kind == "coordinator":
            path = deployment.coordinators[daemon.index].path
        else:
            site = deployment.sites[daemon.site]
            path = site.stores[daemon.index].path if daemon.kind == "store" else site.agents[daemon.index].path
        host = None if all_are_here else (daemon.site, _host_of(daemon.address))
        other = owners.setdefault((daemon.kind, host, home.resolve(path)), daemon)
        if other != daemon and (daemon.kind != "agent" or other.site != daemon.site):
            yield f"{other.name} and {daemon.name} are on one host and share the `path` {path}: give each its own"


def _host_of(address: str) -> str:
    return "" if address.startswith(UNIX) else address.rpartition(":")[0]
