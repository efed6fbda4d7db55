"""The control plane of the main job at full width, on one machine: its real daemons and timetable, with stand-in nodes.

python -m benchmarks.wide_control [--pilots 110 --members 300 --hosts 15] [--marlins-speed 0.55] [--keep DIR]

A stand-in reports what a member of 512 ranks would, and takes as long to start, to be cut and to be restored. But it
stores only a few kilobytes. The leader and a store host are killed in the storm. The run takes about ten minutes.
"""

import argparse
import asyncio
import collections
import contextlib
import multiprocessing
import random
import secrets
import statistics
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from benchmarks.wide_ensemble.deployment import write_home
from benchmarks.wide_ensemble.machine import _pilot_name, _queue
from benchmarks.wide_ensemble.timetable import GRACE_S, LISTED_AFTER_S, lay_out
from tests.stub_ranks.proxy import StubProxy
from tests.stub_ranks.rig import StubRig
from towline.host.daemon import raise_file_limit
from towline.host.home import Home
from towline.host.services import services
from towline.net.network import Network
from towline.pilot.lead.lead import FIRST_PROFILE_S, LAST_PROFILE_S
from towline.pilot.lead.profile import FIRST_PACE_S, PAIRS_PER_RANK
from towline.protocol import api, orders
from towline.protocol.identity import Identity
from towline.protocol.jobs import ENDED, StoryLine
from towline.protocol.pilot import Warned
from towline.site.providers.base import Site
from towline.store.client import StoreClient

NODES, SLOTS, IMAGE_BYTES = 8, 64, 720_000_000
WORK_S, ESTIMATE_S, START_S, RESTORE_S, CUT_S = 480, 432, 9, 4, 3
PACE_NOISE = 0.06  # about what separate machines showed
SUBMIT_AT_S, KILL_LEADER_AT_S, KILL_HOST_AT_S, MOST_S, LOOK_S = 30, 347, 372, 900, 15


class StandIn(StubProxy):
    def join(self):
        join = super().join()
        join.info.host_name = self._endpoint.address
        return join

    def warn(self, killed_in_s):
        self._uplink.send(Warned(killed_in_s=killed_in_s))

    def _report(self, hosted, report):
        if isinstance(report, orders.CutStored):
            report.size_bytes, report.pause_s, report.store_s = IMAGE_BYTES, 0.5, CUT_S
        super()._report(hosted, report)
        if isinstance(report, orders.Started):
            hosted.tasks += [asyncio.create_task(each(hosted)) for each in (self._profile, self._pace)]

    async def _lead(self, hosted):
        await asyncio.sleep(RESTORE_S if hosted.launch.resume else START_S)
        await super()._lead(hosted)

    async def _cut(self, hosted, order):
        await asyncio.sleep(CUT_S)
        await super()._cut(hosted, order)

    async def _profile(self, hosted):
        ranks, gap_s = hosted.launch.spec.ranks, FIRST_PROFILE_S
        pairs = [(rank, rank ^ 1 << bit, 100_000 >> bit) for rank in range(ranks) for bit in range(PAIRS_PER_RANK)]
        facts = {"exchanges_per_s": 11, "computing_share": 0.95, "sent_bytes_s": 2e7, "state_bytes": 12e6 * ranks}
        facts["state_bytes"] = int(facts["state_bytes"])
        while True:
            await asyncio.sleep(gap_s)
            self._report(hosted, orders.Profile(incarnation=hosted.launch.incarnation, pairs=pairs, **facts))
            gap_s = min(2 * gap_s, LAST_PROFILE_S)

    async def _pace(self, hosted):
        gap_s = FIRST_PACE_S
        while True:
            await asyncio.sleep(gap_s)
            pace = 700 * self.speed * random.gauss(1, PACE_NOISE)
            nodes = [orders.NodePace(pace, 0.95) for _ in hosted.launch.nodes]
            self._report(hosted, orders.Paced(incarnation=hosted.launch.incarnation, span_s=gap_s, nodes=nodes))
            gap_s = min(1.5 * gap_s, self._network.deployment.timing.pace_gap_s)


async def run_pilots(home, name, layout, start_at):
    site, timetable = Site(home, name), layout.sites[name]
    network = Network(home, Identity("proxy", "node", name))
    store = StoreClient(network)

    async def until(at_s):
        await asyncio.sleep(start_at + at_s - time.time())

    async def one_after_another(group):
        now_s = 0
        while True:
            number, begin_s, end_s = timetable.pilot_at(group, now_s)
            await until(begin_s)
            nodes = [StandIn(network, store, _pilot_name(site, group, number), node) for node in range(NODES)]
            tasks = [asyncio.create_task(node.run()) for node in nodes]
            for before_s in filter(None, [timetable.notice_s]):
                await until(end_s - before_s)
                for node in nodes:
                    node.warn(before_s)
            await until(end_s + GRACE_S)
            for task in tasks:
                task.cancel()
            now_s = end_s + timetable.life_s / 2

    async def keep_listing():
        while True:
            (new := home.path / f"queue-{name}.new").write_text("".join(_queue(site, layout, time.time() - start_at)))
            new.replace(new.with_suffix(""))
            await asyncio.sleep(0.5)

    await asyncio.gather(keep_listing(), *map(one_after_another, range(len(timetable.first_ends_s))))


def site_process(path, name, layout, start_at, speed):
    StandIn.speed = speed
    uvloop.run(run_pilots(Home(path), name, layout, start_at))


def cores(rig, since):
    """Of the busiest daemon of each kind, since the last call."""
    most, now_s = collections.Counter(), time.monotonic()
    for name, process in rig.processes.items():
        daemon = psutil.Process(process.pid)
        for kind, each in (name.split("-")[0], daemon), *(("etcd", child) for child in daemon.children()):
            with contextlib.suppress(psutil.Error):
                used_s, (before_s, at_s) = sum(each.cpu_times()[:2]), since.get(each.pid, (0, 0))
                since[each.pid] = used_s, now_s
                most[kind] = max(most[kind], (used_s - before_s) / (now_s - at_s))
    return ", ".join(f"{kind} {share:.2f}" for kind, share in most.items())


async def watch(rig, user, jobs, start_at):
    since, slowest_s = {}, 0.0
    for tick in range(MOST_S):
        asked_s = time.monotonic()
        statuses = await user.status(*(jobs if tick % 5 == 0 else [random.choice(jobs)]))
        slowest_s = max(slowest_s, time.monotonic() - asked_s)
        states = collections.Counter(each.state for each in statuses)
        if tick % LOOK_S == 0:
            print(f"{time.time() - start_at:3.0f} s: {dict(states)}; status {slowest_s:.2f} s; {cores(rig, since)}")
            slowest_s = 0.0
        if tick % 5 == 0 and states.keys() <= ENDED:
            return
        await asyncio.sleep(1)


async def strike(rig, start_at):
    await asyncio.sleep(start_at + KILL_LEADER_AT_S - time.time())
    rig.kill(leader := await rig.leader_name())
    print(f"killed {leader}, and {await rig.leader_name()} led at {time.time() - start_at:.1f} s")
    await asyncio.sleep(start_at + KILL_HOST_AT_S - time.time())
    rig.kill("store-kestrel-1", "gateway-kestrel-1")


def spread(times_s):
    times_s = sorted(times_s) or [0]
    return f"{statistics.median(times_s):.1f}, {times_s[int(0.9 * len(times_s))]:.1f}, {times_s[-1]:.1f} s"


async def measure(home, layout, members, start_at):
    rig = StubRig(home)
    rig.services = {each.name: each for each in services(home.deployment)}
    try:
        rig.start(*rig.services)
        user, leader = rig.admin, await rig.leader_name()
        print(f"{leader} leads, as process {rig.processes[leader].pid}")
        await asyncio.sleep(start_at + SUBMIT_AT_S - time.time())
        began_at = time.time()
        jobs = await user.submit(f"sleep {WORK_S}", NODES * SLOTS, members, time_s=ESTIMATE_S)
        print(f"the submission was answered after {time.time() - began_at:.1f} s")
        await asyncio.gather(watch(rig, user, jobs, start_at), strike(rig, start_at))
        stories = [await user.leader.call(api.GetStory(id=job), list[StoryLine]) for job in jobs]
    finally:
        await rig.__aexit__()
    print("Half, 90% and the last:")
    for kind in "placed", "started", "completed":
        firsts_at = (next((line.at for line in story if line.kind == kind), None) for story in stories)
        print(f"  first {kind}: {spread(at - began_at for at in firsts_at if at)}")
    print(dict(collections.Counter(line.kind for story in stories for line in story)))
    for story in sorted(stories, key=lambda story: story[-1].at)[-3:]:
        print(*(f"{line.at - start_at:6.1f} {line.text[:150]}" for line in story), "", sep="\n")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--members", type=int, default=300)
    parser.add_argument("--pilots", type=int, default=110, help="at each site")
    parser.add_argument("--hosts", type=int, default=15, help="at each site")
    parser.add_argument("--seed", type=int, default=1, help="of the timetable")
    parser.add_argument("--marlins-speed", type=float, default=1.0, help="of that site's nodes, beside the others'")
    parser.add_argument("--keep", type=Path, help="leave the deployment and its logs here")
    parser.set_defaults(sites=3, computers=1, controls=0, stretch=1, nodes=NODES, slots=SLOTS)
    parser.set_defaults(
        listed_after_s=LISTED_AFTER_S, prefix=f"127.{1 + secrets.randbelow(250)}.{secrets.randbelow(250)}."
    )
    args = parser.parse_args()
    raise_file_limit()
    with contextlib.nullcontext(args.keep) if args.keep else tempfile.TemporaryDirectory() as top:
        write_home(path := Path(top) / "home", layout := lay_out(args), str(top))
        start_at = time.time() + 15
        for name in layout.sites:
            facts = path, name, layout, start_at, args.marlins_speed if name == "marlin" else 1.0
            multiprocessing.Process(target=site_process, args=facts, daemon=True).start()
        uvloop.run(measure(Home(path), layout, args.members, start_at))


if __name__ == "__main__":
    main()
