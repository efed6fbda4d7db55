"""The scheduler's figures, on a simulated clock.

python -m benchmarks.scheduling traces [NAME ...] [--policies towline chained no-migration] [--seeds 5] [--only SITE]
python -m benchmarks.scheduling table        the same, with one line for each trace and policy
python -m benchmarks.scheduling hardware     the ensemble with each bandwidth scaled at random
python -m benchmarks.scheduling variants     the ensemble with other limits, rates and first guesses
python -m benchmarks.scheduling random       seeded random traces, against the better of the other policies
python -m benchmarks.scheduling pilot-size   one node, one member, or the scheduler's choice
python -m benchmarks.scheduling scale        the cost of a pass on 2,500 and 20,000 nodes, with and without a long queue
"""

import argparse
import copy
import random
import statistics
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import msgspec

from tests.support.traces import HOUR_S, random_trace
from towline.sim.limit import limit_of
from towline.sim.model.costs import Costs
from towline.sim.simulate import simulate, site_configs
from towline.sim.trace import Fault, LognormalWait, load_trace

TRACES = Path(__file__).parent / "traces"
USUAL = ["ensemble", "storm", "fragmented", "mixed"]
OTHERS = ["no-migration", "chained"]
CLOSE = 0.85  # a random trace on which one run of Towline is further ahead than this is not run again


def checked(outcome):
    assert outcome.policy != "towline" or not outcome.first_needless_wait, outcome.first_needless_wait
    return outcome


def _told_sites(trace, only, **told):
    """`told` changes what the policy is told of every batch site. With `only`, the other sites run no pilots."""
    sites = {
        name: msgspec.structs.replace(config, **told) if config.kind == "batch" else config
        for name, config in site_configs(trace).items()
    }
    for name in sites.keys() - set(only or sites):
        sites[name] = msgspec.structs.replace(sites[name], provider=None)
    return sites


def measure(trace, seed, policy="towline", only=(), **told):
    began_s = time.process_time()
    outcome = checked(simulate(trace, seed, policy, timeline=True, sites=_told_sites(trace, only, **told)))
    waits_s = defaultdict(list)
    for job in outcome.members:
        if job.first_start_s is not None:
            waits_s[job.member.user].append(job.first_start_s - job.member.submit_s)
    at_limits = [[each for each in job.interruptions if _is_at_wall_limit(each)] for job in outcome.members]
    limit = limit_of(trace, seed, Costs())
    return msgspec.structs.asdict(outcome.summary) | {
        "limit_s": limit and limit.limit_s,
        "attainable_s": limit and limit.attainable_s,
        "wrong": len(outcome.ended_wrongly),
        "excess_node_s": sum(_excess_node_s(site, outcome.timeline) for site in trace.sites),
        "cpu_s": time.process_time() - began_s,
        "waits_s": waits_s,
        "shut_out_s": {user: _longest_shut_out_s(outcome.members, user) for user in waits_s},
        "lost_at_limits_s": max(sum(each.redone_s + each.on_pilots_s for each in own) for own in at_limits),
        "decisions_s": sorted(outcome.decision_times_s),
    }


def _excess_node_s(site, timeline):
    """Of the pilots that ran beyond the site's node limit."""
    own = [pilot for pilot in timeline.pilots if pilot.site == site.name]
    changes = [each for p in own for each in ((p.start_s, p.nodes), (p.end_s or timeline.now_s, -p.nodes))]
    nodes = excess_node_s = since_s = 0
    for at_s, more in sorted(changes):
        excess_node_s += max(nodes - site.node_limit, 0) * (at_s - since_s)
        nodes, since_s = nodes + more, at_s
    return excess_node_s


def _longest_shut_out_s(members, user):
    """The longest time for which the user had a job waiting and none running."""
    own = [job for job in members if job.member.user == user and job.ended_s is not None]
    changes = [each for job in own for each in ((job.member.submit_s, 1, 0), (job.ended_s, -1, 0))]
    changes += [each for job in own for run in job.spans for each in ((run.start_s, 0, 1), (run.end_s, 0, -1))]
    jobs = running = longest_s = 0
    since_s = None
    for at_s, more_jobs, more_running in sorted(changes):
        jobs, running = jobs + more_jobs, running + more_running
        if since_s is not None:
            longest_s = max(longest_s, at_s - since_s)
        since_s = (at_s if since_s is None else since_s) if jobs and not running else None
    return longest_s


def _is_at_wall_limit(interruption):
    return "wall limit" in interruption.cause or "expired" in interruption.cause


def show(label, runs):
    def mean(key):
        return statistics.mean(run[key] for run in runs)

    hours = " ".join(f"{run['makespan_s'] / HOUR_S:.2f}" for run in runs)
    wrong = sum(run["wrong"] for run in runs)
    print(
        f"{label}: makespan {mean('makespan_s') / HOUR_S:.2f} h ({hours}), goodput {mean('goodput'):.3f}, "
        f"mean completion {mean('mean_completion_s') / HOUR_S:.2f} h, pool {mean('pool_slot_hours'):,.0f} slot-h, "
        f"WAN {mean('wan_bytes') / 1e12:,.0f} TB, {mean('pilot_requests'):,.0f} requests, "
        f"at most {max(run['cpu_s'] for run in runs):.0f} s a run"
        + (f"; {wrong} MEMBERS ENDED WRONGLY" if wrong else ""),
        flush=True,
    )
    if mean("excess_node_s"):
        print(f"  {mean('excess_node_s') / HOUR_S:.1f} node-hours beyond the node limits")
    if runs[0]["limit_s"]:
        print(f"  limit {mean('limit_s') / HOUR_S:.2f} h, attainable {mean('attainable_s') / HOUR_S:.2f} h")
    for key, whose in (
        ("lost_s", "mean member"),
        ("last_lost_s", "last members"),
        ("needless_waits_s", "needless waits"),
    ):
        hours = {cause: statistics.mean(run[key][cause] for run in runs) / HOUR_S for cause in runs[0][key]}
        print(
            f"  {whose}: "
            + (", ".join(f"{cause} {each:.2f}" for cause, each in hours.items() if each > 0.005) or "none")
        )


def start(pool, args, trace, policy="towline", **told):
    seeds = range(args.first_seed, args.first_seed + args.seeds)
    return [pool.submit(measure, trace, seed, policy, args.only, **told) for seed in seeds]


def _load(name, through_store_hosts):
    trace = load_trace(TRACES / f"{name}.json")
    for site in trace.sites:
        site.nodes_bypass_store_hosts &= not through_store_hosts
    return trace


def traces(pool, args):
    loaded = {name: _load(name, args.through_store_hosts) for name in args.names or USUAL}
    started = {
        (name, policy): start(pool, args, trace, policy, **({"max_queued_pilots": args.queued} if args.queued else {}))
        for name, trace in loaded.items()
        for policy in args.policies
    }
    for (name, policy), futures in started.items():
        runs = [future.result() for future in futures]
        show(f"{name}, {policy}", runs)
        summary = loaded[name].summary
        bound_s = summary.get("makespan_lower_bound_s") or summary["makespan_floor_s"]
        over = statistics.mean(run["makespan_s"] for run in runs) / bound_s
        print(f"  {over:.3f} x the bound; most lost to wall limits {max(r['lost_at_limits_s'] for r in runs):.0f} s")
        users = sorted(runs[0]["waits_s"].items(), key=lambda item: -len(item[1]))
        for user, waits_s in users if args.waits else ():
            median_h, longest_h = statistics.median(waits_s) / HOUR_S, max(waits_s) / HOUR_S
            print(
                f"  {user}: {len(waits_s)} members start after {median_h:.2f} h (median), {longest_h:.2f} h (max); "
                f"none ran for at most {runs[0]['shut_out_s'][user] / HOUR_S:.2f} h"
            )


def _row(name, seed, policy, only, through_store_hosts):
    trace = _load(name, through_store_hosts)
    began_s = time.process_time()
    outcome = simulate(trace, seed, policy, sites=_told_sites(trace, only))
    is_idle = policy == "towline" and outcome.first_needless_wait
    faults = ["MEMBERS ENDED WRONGLY"] * bool(outcome.ended_wrongly) + [f"seed {seed}: {is_idle}"] * bool(is_idle)
    return outcome.summary.makespan_s / HOUR_S, outcome.summary.goodput, time.process_time() - began_s, faults


def table(pool, args):
    seeds = range(args.first_seed, args.first_seed + args.seeds)
    started = {
        (name, policy): [pool.submit(_row, name, seed, policy, args.only, args.through_store_hosts) for seed in seeds]
        for name in args.names or USUAL
        for policy in args.policies
    }
    for (name, policy), futures in started.items():
        hours, goodputs, cpu_s, faults = zip(*(future.result() for future in futures), strict=True)
        print(
            f"{name}, {policy}: {statistics.mean(hours):.2f} h ({' '.join(f'{each:.1f}' for each in hours)}), "
            f"goodput {statistics.mean(goodputs):.3f}, {statistics.mean(cpu_s):.0f} s",
            *sorted({fault for each in faults for fault in each}),
            flush=True,
        )


def ensemble_variants():
    base = load_trace(TRACES / "ensemble.json")

    def variant(change):
        trace = copy.deepcopy(base)
        change(trace, *trace.sites)
        return trace

    def fewer_nodes(trace, *sites):
        for site in sites:
            site.node_limit = site.node_limit * 3 // 4

    def more_nodes(trace, *sites):
        for site in sites:
            site.node_limit *= 2

    def riskier(trace, *sites):
        for site in sites:
            site.preemption.per_pilot_hour *= 3
            site.preemption.no_notice_probability *= 3
            site.crashes_per_node_hour *= 3

    def slow_links(trace, *sites):
        for link in trace.links:
            link.bytes_s /= 4

    def long_tails(trace, kestrel, marlin, pool):
        for site in (kestrel, marlin):
            site.queue_wait = LognormalWait(median_s=site.queue_wait.median_s, sigma=1.0)
            site.wall_limit_s /= 2

    def few_requests(trace, kestrel, marlin, pool):
        kestrel.max_pilots_queued_or_running = marlin.max_pilots_queued_or_running = 60

    def lost_storage(trace, *sites):
        trace.faults.append(Fault(kind="storage_lost", site="marlin", at_s=18 * HOUR_S, duration_s=2400))

    def no_limit_enforced(trace, *sites):
        for site in sites:
            site.granted_node_limit = 2 * site.node_limit

    def short_memory(trace, *sites):
        for site in sites:
            site.memory_per_node_bytes = 24e9

    def much_output(trace, *sites):
        for member in trace.members:
            member.output_bytes = 100e9

    def few_hosts(trace, *sites):
        for site in sites:
            site.store_hosts, site.gateway_hosts = 8, 2

    changes = [lost_storage, no_limit_enforced, fewer_nodes, more_nodes, riskier, slow_links, long_tails, few_requests]
    changes += [short_memory, much_output, few_hosts]
    cases = {change.__name__.replace("_", " "): (variant(change), {}) for change in changes}
    cases["no limit enforced, overlap allowed"] = (variant(no_limit_enforced), {"overlap_nodes": 96})
    cases["no limit enforced, overlap forbidden"] = (variant(no_limit_enforced), {"overlap_nodes": 0})
    cases["no first guesses"] = (base, {"queue_wait_s": None, "preemptions_per_pilot_hour": None})
    return cases


def variants(pool, args):
    started = {
        f"{name}, {policy}": start(pool, args, trace, policy, **told)
        for name, (trace, told) in ensemble_variants().items()
        if not args.names or name in args.names
        for policy in args.policies
    }
    for label, futures in started.items():
        show(label, [future.result() for future in futures])


def scaled_ensemble(number):
    """Each bandwidth is multiplied by a draw from 0.25 to 2, even in its logarithm."""
    trace, luck = load_trace(TRACES / "ensemble.json"), random.Random(number)
    for site in trace.sites:
        site.uplink_bytes_s *= 2 ** luck.uniform(-2, 1)
        site.storage_bytes_s *= 2 ** luck.uniform(-2, 1)
        site.node_bytes_s *= 2 ** luck.uniform(-2, 1)
    for link in trace.links:
        link.bytes_s *= 2 ** luck.uniform(-2, 1)
    return trace


def hardware(pool, args):
    numbers = range(args.first, args.first + (args.count or 20))
    runs = [future.result() for future in [pool.submit(measure, scaled_ensemble(each), each) for each in numbers]]
    over_h = [(run["makespan_s"] - run["attainable_s"]) / HOUR_S for run in runs]
    print("hours over attainable:", " ".join(f"{each:.2f}" for each in over_h))
    print(f"median {statistics.median(over_h):.2f}, worst {max(over_h):.2f}")
    show("all draws", runs)


def _makespan_s(number, seed, policy):
    """None if a member ended wrongly, as it does without migration when no site can hold it."""
    outcome = checked(simulate(random_trace(number), seed, policy))
    return None if outcome.ended_wrongly else outcome.summary.makespan_s


def _ratio(number, seeds, policies):
    """Towline's mean makespan over the best of the others' for the same seeds, and the standard error of that."""
    others_s = [[_makespan_s(number, seed, policy) for seed in seeds] for policy in policies]
    ours_s = [_makespan_s(number, seed, "towline") for seed in seeds]
    assert None not in ours_s, f"a member of random trace {number} ended wrongly"
    best_s = min((each for each in others_s if None not in each), key=sum, default=None)
    if best_s is None:
        return None
    differences_s = [ours - theirs for ours, theirs in zip(ours_s, best_s, strict=True)]
    error_s = statistics.stdev(differences_s) / len(seeds) ** 0.5 if len(seeds) > 1 else 0.0
    return sum(ours_s) / sum(best_s), error_s / statistics.mean(best_s)


def _judge(seeds, number):
    """One run, then more seeds for a trace that is close, then the same promise for both where Towline still loses."""
    once = _ratio(number, [number], OTHERS)
    is_close = once and once[0] > CLOSE
    mean = _ratio(number, range(1, seeds + 1), OTHERS) if is_close else once
    is_behind = is_close and mean and mean[0] > 1.005
    same = _ratio(number, range(1, seeds + 1), ["no-migration-two-copies"]) if is_behind else None
    return number, once, mean, same


def _count_above(ratios):
    return ", ".join(f"{sum(r > limit for r in ratios)} above {limit}" for limit in (1.0, 1.001, 1.005, 1.02, 1.05))


def report_random(results):
    judged = [each for each in results if each[1] and each[2]]
    print(f"{len(results)} traces, of which {len(judged)} can be run without migration. Over the better such policy:")
    for label, column in (("one seed", 1), (f"means of fresh seeds, where one gave over {CLOSE}", 2)):
        ratios = [each[column][0] for each in judged]
        print(f"  {label}: geometric mean {statistics.geometric_mean(ratios):.3f}, worst {max(ratios):.3f}")
        print(f"    {_count_above(ratios)}")
    sure = [ratio for _, _, (ratio, error), _ in judged if ratio - 1 > 3 * error]
    print(f"  by more than three standard errors: {_count_above(sure)}")
    for number, _, (ratio, error), same in sorted(judged, key=lambda each: each[2], reverse=True):
        if same:
            print(f"  trace {number}: {ratio:.3f} ± {error:.3f}; if both keep two copies {same[0]:.3f} ± {same[1]:.3f}")


def random_traces(pool, args):
    report_random(list(pool.map(partial(_judge, args.seeds), range(args.first, args.first + (args.count or 200)))))


def pilot_size(pool, args):
    trace = load_trace(TRACES / "ensemble.json")
    unlimited = copy.deepcopy(trace)
    for site in unlimited.sites:
        site.max_pilots_queued_or_running *= 8
    started = {
        "one node": start(pool, args, trace, max_nodes_per_pilot=1),
        "one node, with 8 times the requests allowed": start(pool, args, unlimited, max_nodes_per_pilot=1),
        "one member": start(pool, args, trace, max_nodes_per_pilot=8),
        "the scheduler's choice": start(pool, args, trace),
    }
    for label, futures in started.items():
        show(label, [future.result() for future in futures])


def _scaled(factor, queued):
    trace = load_trace(TRACES / "ensemble.json")
    trace.horizon_s, trace.faults = 4 * HOUR_S, []
    trace.members = [
        msgspec.structs.replace(trace.members[0], id=str(index), user=f"u{index % 50 if queued else 0}")
        for index in range((300 + queued) * factor)
    ]
    for site in trace.sites:
        for name in ("node_limit", "max_pilots_queued_or_running", "uplink_bytes_s", "storage_bytes_s"):
            setattr(site, name, getattr(site, name) * factor)
    for link in trace.links:
        link.bytes_s *= factor
    times_s = measure(trace, 1)["decisions_s"]
    return (
        f"{300 * factor} running, {queued * factor} queued: {len(times_s)} decisions, "
        f"median {1e3 * statistics.median(times_s):.2f} ms, p99 {1e3 * times_s[int(0.99 * len(times_s))]:.0f} ms, "
        f"longest {1e3 * times_s[-1]:.0f} ms, {sum(times_s) / trace.horizon_s:.1%} of a core"
    )


def scale(pool, args):
    for future in [pool.submit(partial(_scaled, factor, queued)) for queued in (0, 12500) for factor in (1, 8)]:
        print(future.result(), flush=True)


def main():
    commands = {
        "traces": traces,
        "table": table,
        "variants": variants,
        "hardware": hardware,
        "random": random_traces,
        "pilot-size": pilot_size,
        "scale": scale,
    }
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=commands)
    parser.add_argument(
        "names",
        nargs="*",
    )
    parser.add_argument("--policies", nargs="+", default=["towline"])
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--through-store-hosts", action="store_true", help="no node can see the storage itself")
    parser.add_argument("--queued", type=int, help="the most requests that may wait at once at a batch site")
    parser.add_argument("--only", nargs="+", default=(), metavar="SITE", help="run jobs at these sites alone")
    parser.add_argument("--waits", action="store_true", help="list the waits of each user, for the first seed")
    parser.add_argument("--first", type=int, default=10_000, help="the first seed of the random traces")
    parser.add_argument("--count", type=int, help="default: 200 random traces, or 20 draws of hardware")
    parser.add_argument("--processes", type=int, default=5)
    args = parser.parse_args()
    with ProcessPoolExecutor(args.processes) as pool:
        commands[args.command](pool, args)


if __name__ == "__main__":
    main()
