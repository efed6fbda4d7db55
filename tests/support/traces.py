"""Traces for tests and benchmarks: hand-made ones from a few words, and seeded random ones."""

import itertools
import random

import msgspec

from towline.sim.trace import Trace

HOUR_S = 3600


def site(name, nodes, slots=4, wall_s=None, wait_s=(10, 20), **more):
    return {
        "name": name,
        "kind": "batch" if wall_s else "on_demand",
        "slots_per_node": slots,
        "node_limit": nodes,
        "max_nodes_per_pilot": nodes if wall_s else 1,
        "max_pilots_queued_or_running": max(4 * nodes, 12),
        "queue_wait": {"kind": "uniform", "min_s": wait_s[0], "max_s": wait_s[1]},
        "wall_limit_s": wall_s,
        "uplink_bytes_s": 1e9,
        "node_bytes_s": 1e9,
        "storage_bytes_s": 4e9,
    } | more


def member(name, ranks, run_s, **more):
    return {
        "id": str(name),
        "user": "ada",
        "ranks": ranks,
        "run_s": run_s,
        "requested_s": run_s,
        "state_bytes_per_rank": 1e7,
        "step_ms": 40,
        "sent_bytes_per_rank_step": 1e4,
    } | more


def trace(sites, members, **more):
    names = [each["name"] for each in sites]
    links = [{"between": pair, "rtt_ms": 10, "bytes_s": 1e9} for pair in itertools.combinations(names, 2)]
    whole = {"name": "test", "horizon_s": 1000 * HOUR_S, "sites": sites, "links": links, "members": members} | more
    return msgspec.convert(whole, Trace)


def random_trace(seed, most_members=40):
    """One to five unlike sites, an ensemble or a mix of users and shapes, and faults of every kind."""
    luck = random.Random(seed)
    sites = [_random_site(luck, f"s{index}") for index in range(luck.choice([1, 2, 2, 3, 3, 3, 4, 5]))]
    names = [each["name"] for each in sites]
    slots = [each["node_limit"] * each["slots_per_node"] for each in sites]
    links = [
        {"between": pair, "rtt_ms": luck.choice([2, 10, 25, 60]), "bytes_s": luck.choice([1e9, 3e9, 1e10])}
        for pair in itertools.combinations(names, 2)
    ]

    def shape():
        return {
            "ranks": min(luck.choice([1, 6, 32, 64, 100, 128, 256, 512]), max(slots)),
            "state_bytes_per_rank": luck.choice([2e7, 1e8, 3e8]),
            "exchanges_per_step": luck.choice([1, 1, 3, 40]),
            "sent_bytes_per_rank_step": luck.choice([1e4, 5e5]),
        }

    count = luck.randint(1, most_members)
    if luck.random() < 0.5:
        same, run_s = shape(), luck.uniform(2, 30) * HOUR_S
        same["ranks"] = min(max(round(sum(slots) * luck.uniform(0.3, 1.6) / count / 16), 1) * 16, max(slots))
        members = [member(index, run_s=run_s, **same) for index in range(count)]
    else:
        members = [
            member(index, run_s=(run_s := luck.uniform(0.1, 20) * HOUR_S), **shape())
            | {"user": f"u{luck.randrange(4)}", "submit_s": luck.uniform(0, 10) * HOUR_S * luck.randrange(2)}
            | {"requested_s": run_s * luck.uniform(1, 3)}
            for index in range(count)
        ]
        if len(sites) > 1 and luck.random() < 0.4:
            members.append(member("wide", max(slots) + min(slots) // 3, 3 * HOUR_S, submit_s=HOUR_S))
    faults = [_random_fault(luck, names) for _ in range(luck.randrange(8))]
    return trace(sites, members, name=f"random-{seed}", seed=seed, links=links, faults=faults, horizon_s=2000 * HOUR_S)


def _random_site(luck, name):
    nodes = luck.choice([4, 8, 16, 30, 60])
    bursts = [
        {"at_s": luck.uniform(0, 60) * HOUR_S, "spread_s": 30, "fraction_of_pilots": luck.uniform(0.1, 0.7)}
        for _ in range(luck.choice([0, 0, 4]))
    ]
    preemption = {
        "per_pilot_hour": luck.choice([0, 0, 0.03, 0.15]),
        "bursts": bursts,
        "notice_s": luck.choice([0, 30, 120]),
        "no_notice_probability": luck.choice([0, 0.1]),
    }
    common = {
        "slots": luck.choice([32, 48, 64]),
        "preemption": preemption,
        "crashes_per_node_hour": luck.choice([0, 2e-4]),
        "uplink_bytes_s": luck.choice([2e9, 1e10]),
        "node_bytes_s": 2.5e9,
        "storage_bytes_s": luck.choice([5e9, 4e10]),
    }
    if luck.random() < 0.3:
        return site(name, nodes, wait_s=(60, luck.choice([120, 600])), **common)
    median_s = luck.choice([0.1, 0.5, 2, 6]) * HOUR_S
    wait = luck.choice(
        [
            {"kind": "uniform", "min_s": 0.2 * median_s, "max_s": 1.8 * median_s},
            {"kind": "uniform", "min_s": 0.9 * median_s, "max_s": 1.1 * median_s},
            {"kind": "lognormal", "median_s": median_s, "sigma": 1.0},
        ]
    )
    return site(
        name,
        nodes,
        wall_s=luck.choice([2, 6, 12, 48]) * HOUR_S,
        queue_wait=wait,
        max_nodes_per_pilot=luck.choice([max(nodes // 4, 2), nodes]),
        max_pilots_queued_or_running=luck.choice([10, 30, 200]),
        **common,
    )


def _random_fault(luck, names):
    kinds = ["coordinator_crash", "gateway_crash", "slow_gateway", "site_cut_off", "freeze_pilots", "queue_down"]
    kind = luck.choice([*kinds, "storage_full", *(["storage_lost", "link_cut"] if len(names) > 1 else [])])
    fault = {"kind": kind, "at_s": luck.uniform(0, 30) * HOUR_S, "duration_s": luck.choice([15, 200, 2000])}
    if kind == "link_cut":
        return fault | dict(zip(("from", "to"), luck.sample(names, 2), strict=True))
    if kind == "coordinator_crash":
        return fault
    return fault | {"site": luck.choice(names), "factor": 0.2, "pilots": 3}
