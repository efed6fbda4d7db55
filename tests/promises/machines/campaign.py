"""The users' side of a campaign on separate machines. Faults come from each machine itself, and from outside."""

import contextlib
import io
import itertools
import random
import tarfile
import time

from tests.promises.coupled import add_coupled_user, coupled_shapes
from tests.promises.disks import Unseen
from tests.promises.load import REST_WITHIN_S, Load, draw_shapes
from tests.promises.machines.dismissals import Dismissals
from tests.promises.machines.layout import Layout
from tests.promises.machines.merge import merge
from tests.promises.machines.pulse import Pulse
from tests.promises.machines.witness import Witness, look_from_afar
from tests.promises.record import Record, Recorder, now_s, wait_for
from tests.promises.steering import add_steering_users, steered_shapes
from tests.promises.users import ENDED, Users
from tests.promises.workload import Shape, Workload

_UNSYNCED_S = 90.0  # what is older than this, the kernel has written out by itself
_HASTY = Shape(ranks=2, seed=1, steps=8, pause_ms=300, checkpoint_every="1s")
_HEAVY = Shape(ranks=3, seed=2, steps=300, ballast_kb=16384, checkpoint_every="1s")


def play(home, directory, seed, user_count, hasty_count, heavy_count, steering_count, duration_s):
    """Hasty users make sure that every fault comes just after an acknowledgement, a checkpoint and an output.

    Heavy ones make sure that it comes in the middle of a transfer.
    """
    layout, recorder = Layout.load(home), Recorder(directory)
    workload, pulse = Workload(recorder), Pulse(layout, layout.users, recorder)
    if layout.coordinators == 1:
        recorder.add("lone coordinator", machine=layout.hosts[0])
    site_slots = layout.slots_per_node * max(len(site.nodes) for site in layout.sites.values())
    shapes = draw_shapes(seed, widths=(2, 3, 5, site_slots - 1, site_slots + 2))
    shapes += [Shape(3, seed, steps=300, ballast_kb=16384, checkpoint_every="10s")]
    shapes += steered_shapes(seed) if steering_count else []
    for shape in {each.name: each for each in (*shapes, *coupled_shapes(seed), _HASTY, _HEAVY)}.values():
        workload.record_stock_run(shape)
    with contextlib.closing(Users(home, recorder, workload, lambda: look_from_afar(layout, pulse))) as users:
        load = Load(users, seed, shapes, user_count)
        for number in range(hasty_count):
            load.add_user(f"hasty{number}-", [_HASTY])
        for number in range(heavy_count):
            load.add_user(f"heavy{number}-", [_HEAVY])
        add_steering_users(load, users, recorder, seed, steering_count)
        add_coupled_user(load, users, recorder, "coupler-", coupled_shapes(seed))
        users.start(_audit_after_restarts, layout, pulse, users)
        print("at work", flush=True)
        pulse.facts["at_work"], luck, end_s, others = True, random.Random(seed), now_s() + duration_s, []
        dismissals = Dismissals(home, recorder, users.pause)
        others.append(users.start(dismissals.run, lambda: now_s() < end_s))
        while now_s() < end_s:
            time.sleep(max(0.0, min(end_s - now_s(), luck.expovariate(1 / 20))))
            if jobs := [name for name, job in users.statuses.items() if job.state not in ENDED and name in users.ids]:
                others.append(users.start(users.cancel, luck.choice(jobs)))
        pulse.facts["at_work"] = False

        def live_ranks():
            return [name for name, beat in pulse.heard.items() if beat.get("ranks") and pulse.is_heard(name)]

        if users.come_to_rest(load.wind_down() + others, live_ranks, REST_WITHIN_S):
            users.start(users.remove_all)
            dismissals.ask_again()
            wait_for(lambda: not _left_over(layout, pulse), REST_WITHIN_S, 2.0)
            recorder.add("left over", what=_left_over(layout, pulse))
        gather(layout, directory)
    merge(directory)
    return Record(directory)


def _audit_after_restarts(layout, pulse, users):
    """What was read from a page cache may not have been on the disk."""
    first_seen_s, starts = {}, None
    while True:
        first_seen_s = {root: first_seen_s.get(root, now_s()) for root in users.roots()}
        if starts != (starts := [pulse.heard.get(host, {}).get("since_s") for host in layout.hosts]):
            users.pause(0.5)  # for others that start with it
            young = [root for root in first_seen_s if first_seen_s[root] > now_s() - _UNSYNCED_S]
            users.audit(sorted(young, key=first_seen_s.get, reverse=True))
        users.pause(0.05)


def _ask(layout, machine, question):
    with contextlib.closing(Witness((machine, layout.witness_port), timeout_s=60.0)) as witness:
        return witness.ask(question)


def _left_over(layout, pulse):
    found = {}
    for machine in filter(pulse.is_heard, layout.machines):
        with contextlib.suppress(Unseen):
            found[machine] = _ask(layout, machine, "count" if machine in layout.hosts else "node_files")
    return {machine: what for machine, what in found.items() if what}


def gather(layout, directory):
    """Also call this before a machine is destroyed, once it is cut off from the other sites and runs no rank."""
    for machine in layout.machines:
        with contextlib.suppress(Unseen):
            boot, packed = _ask(layout, machine, "record")
            with tarfile.open(fileobj=io.BytesIO(packed)) as archive:
                archive.extractall(directory / "machines" / f"{machine}+{boot}")


def closest_calls(record, layout):
    """For each time that all hosts went down together: how long before it each kind of thing was last confirmed."""
    confirmed = {"acknowledgement": [], "checkpoint": [], "output": []}
    for submission in record.all("submitting"):
        confirmed["acknowledgement"] += [each.at_s for each in record.all("acknowledged", submission.job)[:1]]
        for old, new in itertools.pairwise(record.all("status", submission.job)):
            if len(new.status["checkpoints"]) > len(old.status["checkpoints"]):
                confirmed["checkpoint"].append(new.at_s)
            if new.status["state"] == "completed" != old.status["state"]:
                confirmed["output"].append(new.at_s)
    downs = [each for each in record.all("silence") if each.restarted and each.machine == layout.users]
    for down in (each for each in downs if each.peer == layout.hosts[0]):
        together = {each.peer: each.began_s for each in downs if abs(each.began_s - down.began_s) < 2}
        if set(layout.hosts) <= set(together):
            at_s = max(together[host] for host in layout.hosts) + 0.05
            yield {what: at_s - max(each for each in times if each < at_s) for what, times in confirmed.items()}
