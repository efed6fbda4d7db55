"""Deployments that live wholly on this machine, on Unix sockets in their home directory."""

import asyncio
import contextlib
import fcntl
import getpass
import os
import sys
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

from towline.host import supervisor
from towline.host.home import Home
from towline.host.removal import remove_tree
from towline.host.services import services
from towline.net import sockets
from towline.net.credentials import issue_all
from towline.protocol.deployment import (
    DEPLOYMENT_VERSION,
    EMBEDDED,
    AgentConfig,
    CoordinatorConfig,
    Deployment,
    GatewayConfig,
    SiteConfig,
    StoreConfig,
    Timing,
)
from towline.protocol.providers import LocalConfig
from towline.site.providers.base import Site


@contextlib.contextmanager
def temporary_deployment(slots: int) -> Iterator[tuple[Home, int]]:
    """One site with at least `slots` slots, and its lifeline: a descriptor that keeps its daemons running.

    It ends with the block or with this process, and leaves nothing unless it has a `keep_marker`.
    """
    path = Path(tempfile.mkdtemp(prefix="towline-"))
    try:
        home = describe_local(path, slots_per_node=_slots(slots), name=EMBEDDED)
        process = supervisor.start(home, services(home.deployment), temporary=True, pilot=_first_pilot(home))
    except BaseException:  # such as an interrupt, with no supervisor yet to delete it
        remove_tree(path)
        raise
    with process:
        assert process.stdin
        yield home, process.stdin.fileno()


def create_embedded(path: Path, slots: int) -> None:
    """Makes a lasting one-site deployment in `path`, unless another process has just done so."""
    path.mkdir(mode=0o700, parents=True, exist_ok=True)
    directory = os.open(path, os.O_RDONLY)
    try:
        fcntl.flock(directory, fcntl.LOCK_EX)
        if not Home(path).file.exists():
            describe_local(path, slots_per_node=_slots(slots), name=EMBEDDED)
    finally:
        os.close(directory)


def wake_embedded(home: Home) -> None:
    """Starts an embedded deployment's daemons if they do not run, as after a reboot.

    They may run here under another host name, as seen from a container.
    """
    if not home.file.exists() or home.deployment.name != EMBEDDED or supervisor.running_pid(home):
        return
    if not asyncio.run(sockets.listens(home.deployment.coordinators[0].address, home.path)):
        supervisor.refuse_second_host(home)
        supervisor.start(home, services(home.deployment))


def _first_pilot(home: Home) -> list[str]:
    (site,) = home.deployment.sites
    return [sys.executable, *Site(home, site).proxy_arguments("first"), "0"]


def _slots(needed: int) -> int:
    return max(needed, len(os.sched_getaffinity(0)))


def describe_local(
    path: Path,
    sites: Sequence[str] = ("local",),
    *,
    slots_per_node: int = 4,
    nodes: int = 1,
    stores: int = 1,
    gateways: int | None = None,
    timing: Timing | None = None,
    name: str = "local",
) -> Home:
    """Writes the deployment and its credentials. Several sites get two gateways each, unless `gateways` is given."""
    gateways = (2 if len(sites) > 1 else 0) if gateways is None else gateways

    def site(name: str) -> SiteConfig:
        doors = [f"unix:run/gateway-{name}-{index}" for index in range(gateways)]
        return SiteConfig(
            provider=LocalConfig(),
            agents=[AgentConfig(address=f"unix:run/agent-{name}", path=f"sites/{name}/agent")],
            gateways=[GatewayConfig(address=door, public=door) for door in doors],
            stores=[
                StoreConfig(address=f"unix:run/store-{name}-{index}", path=f"sites/{name}/store-{index}")
                for index in range(stores)
            ],
            node_path=str(path.absolute() / "sites" / name / "nodes"),
            kind="on_demand",
            slots_per_node=slots_per_node,
            node_limit=nodes,
            queue_wait_s=0.5,
        )

    home = Home(path)
    home.deployment = Deployment(
        version=DEPLOYMENT_VERSION,
        name=name,
        coordinators=[CoordinatorConfig(site=sites[0], address="unix:run/coordinator", path="coordinator")],
        sites={each: site(each) for each in sites},
        timing=timing or Timing(),
    )
    path.mkdir(mode=0o700, parents=True, exist_ok=True)
    home.make_private("sites")
    issue_all(home, getpass.getuser())
    home.save(home.deployment)  # last, since other processes take the file to mean that the home is ready
    return home
