"""The deployment of a layout, with default settings: it is told no bandwidth."""

import msgspec

from benchmarks.wide_ensemble.timetable import GRACE_S
from towline import deploy
from towline.host.home import Home


def write_home(directory, layout, node_path):
    coordinators = [
        {"site": name, "path": f"state/coordinator-{name}", "address": f"{site.control}:7400"}
        for name, site in layout.storage_sites.items()
    ]
    if len(coordinators) < 3:
        del coordinators[1:]
    else:
        for coordinator, site in zip(coordinators, layout.storage_sites.values(), strict=True):
            coordinator |= {"etcd_peer": f"{site.control}:7407", "etcd_client": f"{site.control}:7408"}
    deployment = {
        "version": 1,
        "name": "wide-ensemble",
        "timing": {"idle_pilot_s": 3600},  # a pilot that was given back would not come again before its time
        "coordinators": coordinators,
        "sites": {name: _site(name, site, layout, node_path) for name, site in layout.sites.items()},
    }
    directory.mkdir(mode=0o700, parents=True)
    (directory / "layout.json").write_bytes(msgspec.json.encode(layout))
    (directory / "deployment.toml").write_bytes(msgspec.toml.encode(deployment))
    deploy.initialise(Home(directory), [])


def _site(name, site, layout, node_path):
    agent_port = 7401 if site.hosts else 7411  # a site without hosts borrows another's control machine
    return {
        "slots_per_node": layout.slots,
        "node_limit": len(site.first_ends_s) * layout.nodes,
        "max_nodes_per_pilot": layout.nodes,
        "max_pilots": 1000,
        "kill_after_term_s": GRACE_S,
        "node_path": node_path,
        "agents": [{"address": f"{site.control}:{agent_port}", "path": f"state/agent-{name}"}],
        "gateways": [{"address": f"{host}:7402", "public": f"{host}:7402"} for host in site.hosts or [site.control]],
        "stores": [{"address": f"{host}:7404", "path": f"state/store-{host}", "direct": False} for host in site.hosts],
        "provider": {
            "kind": "command",
            "submit": "echo 'pilots follow a timetable' >&2; exit 2",
            "list": f'cat "$TOWLINE_HOME/queue-{name}"',
            "cancel": "true",
            "poll_s": 2,
        },
    } | ({"notice_s": site.notice_s} if site.notice_s else {"wall_limit_s": int(site.life_s * 1.5)})
