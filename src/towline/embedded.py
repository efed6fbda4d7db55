"""Deployments that live wholly on this machine, on Unix sockets in their home directory."""

import getpass
from collections.abc import Sequence
from pathlib import Path

from towline.host.home import Home
from towline.net.credentials import issue_all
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
from towline.protocol.providers import LocalConfig


def describe_local(
    path: Path,
    sites: Sequence[str] = ("local",),
    *,
    slots_per_node: int = 4,
    nodes: int = 1,
    stores: int = 1,
    gateways: int | None = None,
    timing: Timing | None = None,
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
    home.save(
        Deployment(
            version=DEPLOYMENT_VERSION,
            name="embedded",
            coordinators=[CoordinatorConfig(site=sites[0], address="unix:run/coordinator", path="coordinator")],
            sites={name: site(name) for name in sites},
            timing=timing or Timing(),
        )
    )
    issue_all(home, getpass.getuser())
    return home
