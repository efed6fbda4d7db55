"""The two campaigns of `benchmarks/final_check.py`. Each strikes for a given time, whatever that lets it reach."""

import contextlib
import json
import random
import time

from tests.promises.coupled import add_coupled_user, coupled_shapes
from tests.promises.delivering import add_delivering_user, delivering_shapes
from tests.promises.legs import add_users_of_legs, datasets_of
from tests.promises.load import REST_WITHIN_S, Load
from tests.promises.nemesis import Nemesis
from tests.promises.record import now_s, wait_for
from tests.promises.stage import SITES, staged, three_sites
from tests.promises.steering import add_steering_users, steered_shapes
from tests.promises.workload import Shape
from tests.support.lab import site, trace
from towline.client import Refusal

_MEMBERS = "ada", "bo", "cy"
_STEPS_TO_FILL = 61  # after these, none of chatter's ballast can be compressed
_BLOWS_TO_A_COPY = (
    *((kind, "node") for kind in ("freeze_pilots", "crash_pilot", "kill_pilot", "node_disk_full", "node_no_store")),
    *((kind, "target") for kind in ("kill", "freeze", "lose_host", "wipe", "disk_hung", "storage_full")),
    *((kind, "source") for kind in ("kill", "freeze", "site_cut_off")),
    ("gateway_crash", "target"),
    ("coordinator_crash", "target"),
)


def members_under_faults(directory, seed, duration_s, timing):
    """Every kind of user at once, on libfabric, under faults and sickness. Odd seeds have a lone coordinator."""
    luck, coupled, historians = random.Random(seed), coupled_shapes(seed)[1:], delivering_shapes(seed)[1:2]
    shapes = [*coupled, *historians, *steered_shapes(seed | 1)]  # an even seed would add a shape that fills a quota
    options = {"timing": timing, "datasets": datasets_of(directory, _MEMBERS), "coordinators": 1 if seed % 2 else 3}
    with staged(directory, shapes, three_sites(150, node_limit=4, network="shm"), **options) as stage:
        users, recorder = stage.users, stage.recorder
        load = stage.load = Load(users, seed, shapes, 0)
        add_users_of_legs(load, users, recorder, seed, _MEMBERS)
        add_coupled_user(load, users, recorder, "coupler-", coupled)
        add_delivering_user(load, users, recorder, "historian-", historians)
        add_steering_users(load, users, recorder, seed | 1, 1)
        faults, sickness = Nemesis(stage, seed, timing=timing), Nemesis(stage, seed, only_sickness=True, timing=timing)
        strikes = faults.strike, faults.strike, sickness.strike, faults.strike, faults.strike, faults.strike_a_disk
        faults.keep_old_disks()
        end_s = now_s() + duration_s
        while now_s() < end_s:
            for strike in strikes:
                if now_s() < end_s and strike():
                    time.sleep(luck.uniform(0, timing.lease_s))
                    wait_for(lambda: len(stage.lab.state().faults) < 4, 15.0, 0.5)
            faults.keep_old_disks()
        stage.come_to_rest(load.wind_down(), REST_WITHIN_S)


def carried_copies_under_faults(directory, seed, duration_s, timing):
    """A heavy job is moved over thin links again and again. A fault strikes while its next node fetches the copy."""
    luck, blows = random.Random(seed), []
    shape = Shape(2, seed, steps=400, ballast_kb=115_000, checkpoint_every="1h")
    sites = [site(name, node_limit=2, network="shm") for name in SITES]
    with staged(directory, [shape], trace(*sites, link_bytes_s=25e6), timing=timing, coordinators=1) as stage:
        users, load, end_s = stage.users, Load(stage.users, seed, [shape], 0), now_s() + duration_s
        load.add_user_of_own_jobs("heavy", lambda key: users.run(key, shape, remove=True))
        while source := wait_for(lambda: now_s() < end_s and _site_of_a_filled_job(stage), end_s - now_s(), 0.2):
            before = len(carried_packs(directory))
            users.insist("drain", None, lambda client, site=source: client.drain(site))
            if packs := wait_for(lambda known=before: carried_packs(directory)[known:], 25.0, 0.1):
                blows = blows or luck.sample(_BLOWS_TO_A_COPY, len(_BLOWS_TO_A_COPY))
                time.sleep(luck.uniform(0, 4))
                _strike_a_copy(stage, luck, blows.pop(), source, packs[0], timing.lease_s * luck.uniform(0.2, 2))
            users.insist("drain", None, lambda client, site=source: client.drain(site, draining=False))
        stage.come_to_rest(load.wind_down(), REST_WITHIN_S)


def _site_of_a_filled_job(stage):
    for name, job in stage.users.statuses.items():
        for process in stage.processes(name)[-1:] if job.state == "running" else ():
            steps = [note for note in process.notes if note.kind == "p" and note.at_s > now_s() - 3]
            if len(steps) > 5 and steps[-1].peer > _STEPS_TO_FILL:
                return process.host.split("-")[1]


def carried_packs(directory):
    """The site of each pack that a node has begun to fetch, oldest first. This aims faults, and judges nothing."""
    found = []
    for name in SITES:
        with contextlib.suppress(FileNotFoundError):
            for line in (directory / "lab" / "logs" / f"pilots-{name}.log").read_text(errors="replace").splitlines():
                if "fetching a part of the copy" in line:
                    with contextlib.suppress(ValueError):  # a proxy was killed as it wrote
                        found.append((json.loads(line)["at"], name))
    return [name for _, name in sorted(found)]


def _strike_a_copy(stage, luck, blow, source, target, duration_s):
    (kind, victim), users, began_s = blow, stage.users, now_s()
    at = source if victim == "source" else target
    where = {"site": at, "daemon": f"store-{at}-{luck.randrange(2)}"}
    if victim == "node":
        where = {"pilot": luck.choice([pilot.id for pilot in stage.lab.busy(at) or stage.lab.running(at)] or [""])}
    if kind == "wipe" and not all(set(sites) - {at} for sites in users.audit(users.roots(), "audited before a loss")):
        return
    with contextlib.suppress(Refusal):  # its pilot has just ended
        stage.lab.fault(kind, duration_s=duration_s, **where)
        stage.recorder.add("struck", label=f"{kind} at the {victim} of a carried copy")
        if kind == "wipe":
            stage.recorder.add("destroyed", site=at, began_s=began_s)
