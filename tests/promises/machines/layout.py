"""Which machine does what in a campaign on separate machines, and the deployment that follows from it."""

from pathlib import Path

import msgspec

from towline import deploy
from towline.host.home import Home
from towline.protocol.deployment import DEPLOYMENT_VERSION


class SiteLayout(msgspec.Struct, forbid_unknown_fields=True):
    hosts: list[str]  # each has an agent, a gateway and a store server; the first also has a coordinator
    nodes: list[str]  # one that is also a host sees that host's store, and so writes packs


class Layout(msgspec.Struct, forbid_unknown_fields=True):
    """Machines go by names that all of them resolve."""

    users: str  # runs the clients, keeps the reference clock, and suffers no fault
    sites: dict[str, SiteLayout]
    slots_per_node: int = 4
    coordinators: int = 3
    timing: dict[str, float] = {}
    links: list[dict] = []
    witness_port: int = 7390

    @classmethod
    def load(cls, home):
        return msgspec.json.decode((home / "layout.json").read_bytes(), type=cls)

    @property
    def machines(self):
        """Each one's site."""
        return {name: site for site, each in self.sites.items() for name in each.hosts + each.nodes}

    @property
    def hosts(self):
        return [name for site in self.sites.values() for name in site.hosts]


def write_home(layout, directory):
    """Each machine gets a copy, and links `state` in it to its disk."""
    replicated = layout.coordinators > 1
    coordinators = [
        {"site": name, "path": "state/coordinator", "address": f"{site.hosts[0]}:7400"}
        | ({"etcd_peer": f"{site.hosts[0]}:7407", "etcd_client": f"{site.hosts[0]}:7408"} if replicated else {})
        for name, site in list(layout.sites.items())[: layout.coordinators]
    ]
    deployment = {
        "version": DEPLOYMENT_VERSION,
        "name": "machines",
        "coordinators": coordinators,
        "sites": {name: _site(site, layout.slots_per_node) for name, site in layout.sites.items()},
        "links": layout.links,
        "timing": {"idle_pilot_s": 3600} | layout.timing,
    }
    directory.mkdir(mode=0o700, parents=True)
    Path(directory, "layout.json").write_bytes(msgspec.json.encode(layout))
    Path(directory, "deployment.toml").write_bytes(msgspec.toml.encode(deployment))
    deploy.initialise(Home(directory), [])


def _site(site, slots_per_node):
    """Nodes start their own pilots, so the queue only lists them. Its `cancel` kills nothing."""
    return {
        "slots_per_node": slots_per_node,
        "node_limit": len(site.nodes),
        "kill_after_term_s": 3,
        "notice_s": 6,
        "agents": [{"address": f"{host}:7401", "path": "state/agent"} for host in site.hosts],
        "gateways": [{"address": f"{host}:7402", "public": f"{host}:7402"} for host in site.hosts],
        "stores": [{"address": f"{host}:7404", "path": "state/store-0"} for host in site.hosts],
        "provider": {
            "kind": "command",
            "submit": "echo 'the nodes start their own pilots' >&2; exit 2",
            "list": 'cat "$TOWLINE_HOME/queue"',
            "cancel": "true",
            "poll_s": 2,
        },
    }
