"""Sets a deployment up: its description, the homes handed to sites and people, and the start of its daemons."""

import asyncio
import getpass
import os
import socket
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from towline.embedded import describe_local
from towline.host import supervisor
from towline.host.clock import now_s
from towline.host.disk import replace_file
from towline.host.home import Home
from towline.host.services import Service, services
from towline.net import credentials, herald, sockets
from towline.net.credentials import daemon_identities, issue, issue_all
from towline.net.network import Network
from towline.net.revocation import list_file
from towline.protocol.base import Refusal
from towline.protocol.deployment import DEPLOYMENT_VERSION
from towline.protocol.identity import Identity, Role

FIRST_PORT = 7400
_START_LIMIT_S = 20.0
_TELL_LIMIT_S = 8.0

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


@dataclass(frozen=True)
class SitePlan:
    """The site's daemons listen on `host`, on `first_port` and the next few."""

    name: str
    provider: str
    host: str
    first_port: int = FIRST_PORT

    def address(self, offset: int) -> str:
        return f'"{self.host}:{self.first_port + offset}"'

    def coordinator_text(self, *, replicated: bool) -> str:
        etcd = f"etcd_peer = {self.address(7)}\netcd_client = {self.address(8)}\n" if replicated else ""
        return (
            f'[[coordinators]]\nsite = "{self.name}"\naddress = {self.address(0)}\npath = "state/coordinator"\n'
            f"web = {self.address(6)}\n{etcd}"
        )

    def site_text(self) -> str:
        settings, provider = PROVIDER_TEMPLATES[self.provider]
        gateways = [f"  {{ address = {self.address(at)}, public = {self.address(at)} }},\n" for at in (2, 3)]
        return (
            f'[sites."{self.name}"]\n{settings}'
            'node_path = "/tmp"  # a compute node\'s own disk\n'
            f'agents = [{{ address = {self.address(1)}, path = "state/{self.name}/agent" }}]\n'
            "# Checkpoints go here: use large storage that outlives pilots.\n"
            f'stores = [{{ address = {self.address(4)}, path = "state/{self.name}/store" }}]\n'
            "# Other sites connect to `public`. Leave it out if this site allows only outbound connections.\n"
            f"gateways = [\n{''.join(gateways)}]\n\n"
            f'[sites."{self.name}".provider]\nkind = "{self.provider}"\n{provider}'
        )


def initialise(home: Home, plans: Sequence[SitePlan]) -> None:
    """Never replaces a description or a credential."""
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
    issue_all(home, getpass.getuser())


def export_site(home: Home, site: str, directory: Path) -> None:
    _check_sites(home, [site])
    issue_all(home, getpass.getuser())
    _export(home, [identity for identity in daemon_identities(home.deployment) if identity.site == site], directory)


def export_person(home: Home, person: Identity, directory: Path) -> None:
    if not home.credential(person).exists():
        issue(home, person)
    _export(home, [person], directory)


def _export(home: Home, identities: Iterable[Identity], directory: Path) -> None:
    copy = Home(directory)
    if copy.authority.exists() and copy.authority.read_bytes() != home.authority.read_bytes():
        raise Refusal(f"{directory} has another authority's credentials: remove it, or name a new directory")
    copy.path.mkdir(mode=0o700, parents=True, exist_ok=True)
    copy.credentials.mkdir(mode=0o700, exist_ok=True)
    revoked = [list_file(home)] if list_file(home).exists() else []
    for source in (home.file, home.authority, *revoked, *map(home.credential, identities)):
        replace_file(copy.path / source.relative_to(home.path), source.read_bytes())


def holders_named(home: Home, name: str) -> list[Identity]:
    """Those called `name` whose credential this home has: a person's name, or that of the file without `.pem`."""
    everyone = [*daemon_identities(home.deployment), *_people(home)]
    held = [each for each in everyone if home.credential(each).exists()]
    exact = [each for each in held if str(each) == name]
    if not (found := exact or [each for each in held if each.is_person and each.name == name]):
        raise Refusal(f"{home.credentials} has no credential of {name!r}. It has: {', '.join(map(str, held))}")
    return found


async def revoke(home: Home, holders: Sequence[Identity]) -> dict[Service, str]:
    """A daemon, and the last admin, get a new credential. Returns the other daemons that were not reached, and why."""
    daemons = services(home.deployment)
    admins = [each for each in _people(home) if each.role == "admin"]
    if admins:  # this home's list may be from a backup
        coordinators = [each for each in daemons if each.kind == "coordinator"]
        await herald.tell(Network(home, admins[0]), coordinators, _TELL_LIMIT_S)
    credentials.revoke(home, [home.credential(each) for each in holders])
    admin = min(admins, key=lambda each: each in holders, default=Identity("admin", getpass.getuser()))
    issue_all(home, admin.name)
    others = [each for each in daemons if each.identity not in holders]
    return await herald.tell(Network(home, admin), others, _TELL_LIMIT_S)


def _people(home: Home) -> list[Identity]:
    roles: tuple[Role, ...] = ("admin", "user")
    files = ((role, file) for role in roles for file in sorted(home.credentials.glob(f"{role}-*.pem")))
    return [Identity(role, file.stem.removeprefix(f"{role}-")) for role, file in files]


def services_here(home: Home, sites: Sequence[str]) -> list[Service]:
    """Those whose credential is in `home`, and whose address is one of this host's."""
    _check_sites(home, sites)
    held = [each for each in services(home.deployment) if home.credential(each.identity).exists()]
    wanted = [service for service in held if not sites or service.site in sites]
    if not wanted:
        raise Refusal(f"{home.path} holds no credential for these daemons: write a site's home with `towline export`")
    if not (here := [service for service in wanted if sockets.is_local(service.address)]):
        addresses = ", ".join(sorted({service.address.rpartition(":")[0] for service in wanted}))
        raise Refusal(f"this host is {socket.gethostname()}, but the daemons are to listen on {addresses}")
    return here


def start_services(home: Home, chosen: Sequence[Service]) -> None:
    """Returns once each listens, except agents, which may be standing by."""
    for service in chosen:
        try:
            sockets.bind(service.address, home.path).close()
        except OSError as error:
            raise Refusal(f"{service.name} cannot listen on {service.address}: {error.strerror}") from None
    starter = supervisor.start(home, chosen)

    async def listening(service: Service) -> None:
        deadline_s = now_s() + _START_LIMIT_S
        while starter.poll() is None and now_s() < deadline_s:
            try:
                return (await sockets.connect(service.address, home.path)).close()
            except OSError:
                await asyncio.sleep(0.05)
        starter.terminate()
        log = service.log(home)
        last_words = log.read_text(errors="replace").strip().rpartition("\n")[2] if log.exists() else ""
        raise Refusal(f"{service.name} did not start. {log} ends: {last_words}")

    for service in chosen:
        if service.kind != "agent":
            asyncio.run(listening(service))


def _check_sites(home: Home, names: Iterable[str]) -> None:
    for name in set(names).difference(home.deployment.sites):
        raise Refusal(f"there is no site called {name!r}: the sites are {', '.join(home.deployment.sites)}")
