"""Random faults under load, from start to verdict."""

import asyncio
import contextlib
import itertools
import json
import math
import random
import time
from collections import Counter

from tests.promises.coupled import add_coupled_user, coupled_shapes, wide_shape
from tests.promises.coupled_rules import owed_signals
from tests.promises.delivering import add_delivering_user, delivering_shapes
from tests.promises.drifting import add_drifting_user, drifting_shapes
from tests.promises.editor import Editor
from tests.promises.load import REST_WITHIN_S, Load, draw_shapes
from tests.promises.nemesis import Nemesis
from tests.promises.record import Record, now_s, wait_for
from tests.promises.stage import SITES, TIMING, staged, three_sites
from tests.promises.steering import add_steering_users, steered_shapes
from tests.promises.steering_rules import owed_steps
from tests.promises.workload import Shape
from tests.support.lab import site, trace
from towline.client import Refusal
from towline.host.home import Home
from towline.lab.user import admin_network
from towline.net.leader import find_leader
from towline.protocol.api import GetSites, SiteStatus
from towline.protocol.deployment import Timing

_QUOTA_BYTES = 300_000_000


@contextlib.contextmanager
def under_load(directory, seed, users, lab_trace, more_shapes=(), **options):
    """A stage on which each user runs one job after another. The widest jobs are wider than a site."""
    shapes = [*draw_shapes(seed, widths=(2, 3, 4, 5, 7)), *more_shapes]
    with staged(directory, shapes, lab_trace, **options) as stage:
        stage.load = Load(stage.users, seed, shapes, users)
        yield stage
        stage.come_to_rest(stage.load.wind_down(), REST_WITHIN_S)


def random_faults(directory, seed, faults, users=4, gap_s=1.5, at_stake=(), **only):
    """Even seeds have short wall limits and a heavy job. One in four has a lone coordinator and a closed site."""
    luck, lab_trace = random.Random(seed), three_sites(wall_limit_s=600 if seed % 2 else 40)
    options = {"coordinators": 1, "outbound_only": ["marlin"]} if seed % 4 == 3 else {}
    heavy = [] if seed % 2 else [Shape(3, seed, steps=300, ballast_kb=16384, checkpoint_every="10s")]
    with under_load(directory, seed, users, lab_trace, heavy, **options) as stage:
        nemesis, struck = Nemesis(stage, seed, **only), 0
        while struck < faults:
            if struck % 20 == 3:
                nemesis.keep_old_disks()
            if nemesis.strike():
                struck += 1
                time.sleep(luck.expovariate(1 / gap_s))
                # With more at once, nothing would run, and so nothing would be at stake.
                wait_for(lambda: len(stage.lab.state().faults) < 3, 30.0, 0.25)
        _preempt_until(stage, nemesis, at_stake)
    return Record(directory)


def _preempt_until(stage, nemesis, at_stake):
    """Until `tally` counts each of these. Random faults may happen to restore or move nothing."""

    def has_all():
        counts = tally(Record(stage.recorder.directory))
        if not (is_enough := all(counts[name] for name in at_stake)):
            stage.lab.heal()
            nemesis.preempt()
        return is_enough

    if at_stake:
        wait_for(has_all, REST_WITHIN_S, 8.0)


def disk_faults(directory, seed, faults):
    return random_faults(directory, seed, faults, only_disks=True)


def sick_faults(directory, seed, faults, users=4):
    """Nodes, disks and sites that answer, but do not work as they should."""
    return random_faults(directory, seed, faults, users, only_sickness=True)


def steered_faults(directory, seed, faults, users=3, gap_s=9.0):
    """Users steer their jobs, with calm spells between the faults.

    With odd seeds one site's disks rot silently. With even ones every site has a quota.
    """
    shapes, rots = steered_shapes(seed), seed % 2
    lab_trace = three_sites(wall_limit_s=90, storage_quota_bytes=None if rots else _QUOTA_BYTES)
    with staged(directory, shapes, lab_trace) as stage:
        if not rots:
            stage.recorder.add("quota")
        stage.load = Load(stage.users, seed, shapes, 0)
        add_steering_users(stage.load, stage.users, stage.recorder, seed, users)
        _strike_with_calm_spells(stage, seed, faults, gap_s, rots)
    return Record(directory)


def coupled_faults(directory, seed, faults, users=2, gap_s=5.0, wide=True):
    """Models with output servers, one of them over all three sites. With odd seeds one site's disks rot silently."""
    shapes, wide_shapes = coupled_shapes(seed), [wide_shape(seed)] * wide
    with staged(directory, shapes + wide_shapes, three_sites(120, node_limit=4, slots_per_node=4)) as stage:
        stage.load = Load(stage.users, seed, shapes + wide_shapes, 0)
        for number, own in enumerate([shapes] * users + [wide_shapes] * wide):
            add_coupled_user(stage.load, stage.users, stage.recorder, f"coupler{number}-", own)
        _strike_with_calm_spells(stage, seed, faults, gap_s, rots=seed % 2)
    return Record(directory)


def drifting_faults(directory, seed, faults, users=3, gap_s=4.0):
    """Models that draw at random and load plug-ins late, while an operator edits the deployment."""
    shapes, luck = drifting_shapes(seed), random.Random(seed)
    with staged(directory, shapes, three_sites(wall_limit_s=90), coordinators=1) as stage:
        stage.load = Load(stage.users, seed, shapes, 0)
        for number in range(users):
            add_drifting_user(stage.load, stage.users, stage.recorder, f"drifter{number}-", shapes)
        nemesis, editor = Nemesis(stage, seed), Editor(stage, seed)
        strikes = nemesis.strike_sparing_daemons, editor.take_out, nemesis.strike_sparing_daemons, editor.put_back
        for strike in strikes * math.ceil(faults / len(strikes)):
            time.sleep(gap_s * luck.uniform(0.5, 1.5))
            strike()
        _preempt_until(stage, nemesis, ["processes restored"])
        stage.come_to_rest(stage.load.wind_down(), REST_WITHIN_S)
    return Record(directory)


def delivering_faults(directory, seed, faults, users=3, gap_s=4.0):
    """Models whose history is delivered and dropped, and later reopened, renamed and removed."""
    shapes = delivering_shapes(seed)
    with staged(directory, shapes, three_sites(wall_limit_s=60), coordinators=1 if seed % 4 == 3 else 3) as stage:
        stage.load = Load(stage.users, seed, shapes, 0)
        for number in range(users):
            add_delivering_user(stage.load, stage.users, stage.recorder, f"historian{number}-", shapes)
        wait_for(Nemesis(stage, seed).roll_back, REST_WITHIN_S)  # a few random faults may restart nothing
        _strike_with_calm_spells(stage, seed, faults, gap_s, rots=False)
    return Record(directory)


def _strike_with_calm_spells(stage, seed, faults, gap_s, rots):
    luck = random.Random(seed)
    nemesis, site = Nemesis(stage, seed), luck.choice(SITES)
    for number in range(faults):
        if rots and number % 4 == 2:
            nemesis.rot(site)
        while not (nemesis.strike_sparing_stores() if rots else nemesis.strike()):
            pass
        time.sleep(luck.expovariate(1 / gap_s))
    stage.lab.heal()
    for index in (0, 1) if rots else ():  # a server that starts trusts no earlier hash
        stage.lab.fault("kill", daemon=f"store-{site}-{index}", duration_s=0.1)
    stage.come_to_rest(stage.load.wind_down(), REST_WITHIN_S)


def lasting_faults(directory, seed, faults, users=3):
    """One at a time, and none is healed until each user has seen the end of the job that it met, and of the next."""
    with under_load(directory, seed, users, three_sites(wall_limit_s=3600, node_limit=2)) as stage:
        nemesis = Nemesis(stage, seed)
        for _ in range(faults):
            fault, before = nemesis.strike_for_good(), stage.load.runs.copy()

            def stuck(before=before):
                return [user for user in stage.load.runs if stage.load.runs[user] < before[user] + 2]

            wait_for(lambda: not stuck(), REST_WITHIN_S, 0.25)
            stage.recorder.add("outlasted", fault=fault, stuck_users=stuck())
            stage.lab.heal()
            time.sleep(3 * TIMING.lease_s)
    return Record(directory)


def storm(directory, seed, foreseen, pilots=80, first_limit_s=45.0, spread_s=60.0, checkpoint_every=None):
    """Every pilot reaches its limit within `spread_s`, and a quarter outlive their kill. Returns the record.

    Towline leaves pilots ahead of limits that it has `foreseen`, so few are hit. Otherwise the limits come unannounced.
    """
    luck = random.Random(seed)
    shapes = [
        Shape(
            ranks, luck.randrange(10**6), round(3 * (first_limit_s + spread_s)), 330, checkpoint_every=checkpoint_every
        )
        for ranks in (2, 4, 8, 12)
    ]
    limits = [
        {
            "site": SITES[number % 2],
            "nodes": 1,
            "end_s": first_limit_s + luck.uniform(0, spread_s),
            "outlives_kill_s": luck.uniform(5, 40) if number % 8 < 2 else 0,
        }
        for number in range(pilots)
    ]
    shape = {"node_limit": pilots // 2, "max_pilots_queued_or_running": 2 * pilots, "wait_s": (1, 5)}
    sites = site("kestrel", **shape), site("marlin", **shape), site("pool", kind="on_demand", node_limit=pilots // 8)
    timing = Timing(lease_s=8.0, patience_s=16.0, idle_pilot_s=first_limit_s + spread_s, orphan_s=120.0)
    initial = limits if foreseen else [each | {"end_s": 600, "outlives_kill_s": 0} for each in limits]
    with staged(directory, shapes, trace(*sites, initial_pilots=initial), timing=timing) as stage:
        tasks, slots, began_s = [], 2 * pilots, now_s()
        while fitting := [each for each in shapes if each.ranks <= slots]:
            shape = luck.choice(fitting)
            tasks.append(stage.users.start(stage.users.run, f"member{len(tasks)}", shape))
            slots -= shape.ranks
        for limit in sorted(limits, key=lambda each: each["end_s"]):
            time.sleep(max(0.0, began_s + limit["end_s"] - now_s()))
            kind = "outlive_kill" if limit["outlives_kill_s"] else "expire_pilot"
            for pilot in () if foreseen else _unharmed_pilots(stage.lab):
                with contextlib.suppress(Refusal):  # it has just been released
                    stage.lab.fault(kind, pilot=pilot, duration_s=limit["outlives_kill_s"])
                    stage.recorder.add("struck", label=kind)
                    break
        stage.come_to_rest(tasks, 3 * REST_WITHIN_S)
    return Record(directory)


def _unharmed_pilots(lab):
    """Oldest first. Asking the lab for its state would take too long here."""
    latest = {event["pilot"]: event["event"] for event in lab.events() if "pilot" in event}
    return [pilot for pilot, event in latest.items() if event == "started"]


def lose_each_daemon(directory, spanning, kinds=("kill", "lose_host"), rounds=1):
    """With the default time-outs, under a job of seven ranks. Each stays away until the job has moved on.

    Returns the record, whose `outage` events say how long the job stood still, and how long a submission took.
    """
    shape, probe = Shape(ranks=7, seed=1, steps=10**6), Shape(ranks=1, seed=1, steps=1)
    with staged(
        directory, [probe], three_sites(wall_limit_s=7200, node_limit=2 if spanning else 3), timing=Timing()
    ) as stage:
        lab, users, numbers, tasks = stage.lab, stage.users, itertools.count(), []
        users.submit("job", shape)
        stage.await_checkpoints("job", 1)
        site = stage.processes("job")[0].host.split("-")[1]
        victims = [f"{kind}-{site}-{index}" for kind in ("gateway", "agent", "store") for index in (0, 1)]
        for _, kind, victim in itertools.product(range(rounds), kinds, [*victims, "leader"]):
            votes = _votes(lab)
            began_s = now_s()
            if victim != "leader":
                lab.fault(kind, daemon=victim)
            elif kind == "lose_host":
                lab.fault("coordinator_crash")
                began_s = now_s()  # the call first notes for a while what is not synced
            else:
                lab.fault(kind, daemon=_leader(lab))
            users.submit(name := f"probe{next(numbers)}", probe)
            submission_s = now_s() - began_s
            tasks.append(users.start(users.collect, name))
            stage.await_checkpoints("job", len(users.statuses["job"].checkpoints) + 2)
            checkpoints_s = now_s() - began_s
            stage.await_messages("job", shape.ranks, now_s())
            moments_s = [note.at_s for note in stage.processes("job")[-1].notes if note.at_s > began_s - 1]
            still_s = max(later - earlier for earlier, later in itertools.pairwise(moments_s))
            facts = {"submission_s": submission_s, "still_s": still_s, "checkpoints_s": checkpoints_s}
            stage.recorder.add("outage", kind=kind, victim=victim.partition("-")[0], **facts)
            lab.heal()
            assert wait_for(lambda: all(daemon.listens for daemon in lab.state().daemons), 120.0)
            assert victim != "leader" or wait_for(lambda: _votes(lab) > votes, 120.0)  # noqa: B023
            time.sleep(2.0)
        users.cancel("job")
        stage.come_to_rest([*tasks, users.start(users.collect, "job")], REST_WITHIN_S)
    return Record(directory)


def _votes(lab):
    return sum(log.read_bytes().count(b"the etcd member votes") for log in lab.files.logs.glob("coordinator-*"))


def _leader(lab):
    """The lab's own fault finds it, but also unplugs its host."""

    async def find():
        channel, _ = await find_leader(admin_network(Home(lab.home)), GetSites(), list[SiteStatus], patience_s=30.0)
        channel.close()
        return f"coordinator-{channel.peer.site}-{channel.peer.name}"

    return asyncio.run(find())


def tally(record):
    """What a campaign put at stake."""
    counts = Counter()
    for submission in record.all("submitting"):
        counts.update(f"jobs {seen.status['state']}" for seen in record.all("status", submission.job)[-1:])
        processes = record.notes(submission.job).processes.values()
        counts["processes"] += len(processes)
        counts["processes restored"] += sum(process.parent is not None for process in processes)
        for answer in record.all("steered", submission.job):
            counts[f"requests to {answer.action}"] += 1
            counts[f"requests to {answer.action} that owed work"] += bool(owed_steps(record, answer, list(processes)))
        counts["jobs on Open MPI"] += getattr(submission, "mpi", "") == "openmpi"
        counts["jobs that waited for another"] += bool(getattr(submission, "takes_from", None))
        counts["jobs of two programs"] += bool(getattr(submission, "servers", 0))
        counts["jobs of 24 ranks or more"] += submission.ranks >= 24
        counts["reruns from a checkpoint"] += bool(getattr(submission, "goes_on_from", None))
        for process in processes:
            counts["signals owed to a process"] += owed_signals(record, submission.job, process).total()
            got = [note for note in process.notes if note.kind == "r"]
            counts["messages"] += len(got)
            counts["messages from before a restore"] += sum(
                note.sent_s < process.born_s for note in got if process.parent
            )
    counts.update(f"{audit.what} audited on disk" for audit in record.all("audited"))
    counts["directories fetched into repeatedly"] = len(record.all("drained"))
    counts["audits that followed a chunk out of its pack"] = len(record.all("chunks followed"))
    for command, event in {"rerun": "rerunning", "signal": "signal asked", "ls": "ls", "cat": "cat"}.items():
        counts[f"requests to {command}"] = len(record.all(event))
    arrivals = Counter((each.job, each.file) for each in record.all("arrived"))
    counts["files delivered"], counts["files replaced"] = len(arrivals), arrivals.total() - len(arrivals)
    counts["dropped files refused by name"] = sum(bool(each.refusal) for each in record.all("read after taking"))
    counts["sites drained"] = len(record.all("site drained"))
    counts["fetches before the end"] = len(record.all("peeked"))
    counts.update(f"fault: {each.label}" for each in record.all("struck"))
    for event in record.lab_events:
        if event.event == "ended":
            counts[f"pilots {event.ending}"] += 1
    counts.update(_proxies_deeds(record.directory / "lab" / "logs"))
    counts["faults"] = len(record.all("struck"))
    return counts


def _proxies_deeds(logs):
    lines = (line for log in logs.glob("pilots-*.log") for line in log.read_text(errors="replace").splitlines())
    for line in lines:
        with contextlib.suppress(ValueError):  # a proxy was killed as it wrote
            entry = json.loads(line)
            if entry["text"].startswith("preparing as node 0 "):
                yield "early launches"
            elif entry.get("written_bytes", 0) < entry.get("size_bytes", 0) / 2:
                yield "cuts that mostly named earlier chunks"
