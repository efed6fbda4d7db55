"""The deployment of a layout, with default settings: it is told no bandwidth."""

import msgspec

from benchmarks.wide_ensemble.timetable import GRACE_S
from towline import deploy
from towline.host.home import Home


def write_home(directory, layout):
    coordinators = [
        {
            "site": name,
            "path": "state/coordinator",
            "address": f"{site.hosts[0]}:7400",
            "etcd_peer": f"{site.hosts[0]}:7407",
            "etcd_client": f"{site.hosts[0]}:7408",
        }
        for name, site in layout.sites.items()
    ]
    deployment = {
        "version": 1,
        "name": "wide-ensemble",
        "timing": {"idle_pilot_s": 3600},  # a pilot that was given back would not come again before its time
        "coordinators": coordinators,
        "sites": {name: _site(site, layout.slots) for name, site in layout.sites.items()},
    }
    directory.mkdir(mode=0o700, parents=True)
    (directory / "layout.json").write_bytes(msgspec.json.encode(layout))
    (directory / "deployment.toml").write_bytes(msgspec.toml.encode(deployment))
    deploy.initialise(Home(directory), [])


def _site(site, slots):
    return {
        "slots_per_node": slots,
        "node_limit": sum(map(len, site.groups)),
        "max_nodes_per_pilot": len(site.groups[0]),
        "kill_after_term_s": GRACE_S,
        "node_path": "/var/tmp",
        "agents": [{"address": f"{host}:7401", "path": "state/agent"} for host in site.hosts[:2]],
        "gateways": [{"address": f"{host}:7402", "public": f"{host}:7402"} for host in site.hosts],
        "stores": [{"address": f"{host}:7404", "path": "state/store"} for host in site.hosts],
        "provider": {
            "kind": "command",
            "submit": "echo 'pilots follow a timetable' >&2; exit 2",
            "list": 'cat "$TOWLINE_HOME/queue"',
            "cancel": "true",
            "poll_s": 2,
        },
    } | ({"notice_s": site.notice_s} if site.notice_s else {"wall_limit_s": site.wall_s})
