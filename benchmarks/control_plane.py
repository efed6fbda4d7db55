"""The control plane at full scale, with stub ranks: 8 sites, 2,400 proxies, 153,600 ranks, 50 users, and etcd.

.venv/bin/python -m benchmarks.control_plane [--steady-s 45] [--sqlite] [--keep DIR]

3,300 members of 512 ranks are submitted while the queues grant nothing. Then all slots are granted at once, and 300
members run and checkpoint. Meanwhile each user asks for the status of all their jobs once a second, and waits for
changes. Then all 300 are cancelled, so that the next 300 launch at once. At the end the leader
and its etcd member are killed, under that same load.
"""

import argparse
import asyncio
import contextlib
import random
import statistics
import sys
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from tests.stub_ranks.rig import StubRig, describe_stubs
from towline.host.daemon import raise_file_limit
from towline.protocol import api
from towline.protocol.deployment import Timing
from towline.protocol.jobs import JobStatus, StoryLine

NODES = {f"site{index}": 304 if index < 4 else 296 for index in range(8)}
USERS, MEMBERS, GANGS, RANKS = 50, 3300, 300, 512
JOB = {"time_s": 30 * 3600.0, "checkpoint_every_s": 20.0}  # far more often than a real member would


def demands():
    """Members for each user, by Zipf's law."""
    weights = [1 / rank for rank in range(1, USERS + 1)]
    counts = [max(1, int((MEMBERS - GANGS) * weight / sum(weights))) for weight in weights]
    counts[0] += MEMBERS - GANGS - sum(counts)
    return counts


async def poll(user, latencies):
    await asyncio.sleep(random.random())
    while True:
        began = time.monotonic()
        await user.status()
        latencies.append(time.monotonic() - began)
        await asyncio.sleep(random.uniform(0.5, 1.5))


async def watch(user, jobs, seen):
    cursor = ""
    while True:
        changes = await user.leader.call(api.AwaitChange(ids=jobs, since=cursor), api.Changes)
        cursor = changes.cursor
        seen.update((job.id, job) for job in changes.jobs)


def running(seen):
    return {job.id: job.incarnations[-1].epoch for job in seen.values() if job.state == "running"}


def percentiles(latencies):
    cuts = statistics.quantiles(latencies, n=100)
    return f"p50 {cuts[49] * 1e3:.0f} ms, p99 {cuts[98] * 1e3:.0f} ms, max {max(latencies) * 1e3:.0f} ms"


def cpu_s(processes):
    return [sum(process.cpu_times()[:2]) for process in processes]


async def submit_all(rig):
    """Returns each user's jobs. The timed array comes last, behind 3,000 that are queued."""
    jobs = {}
    for index, members in enumerate(demands()):
        jobs[rig.user(f"user{index}")] = await rig.user(f"user{index}").submit("sleep 108000", RANKS, members, **JOB)
    user, began = rig.user("user1"), time.monotonic()
    jobs[user] += await user.submit("sleep 108000", RANKS, GANGS, **JOB)
    print(f"a 300-member array was uploaded and acknowledged in {time.monotonic() - began:.2f} s (target 2)")
    return jobs


async def launch(rig, seen, latencies):
    (rig.home.path / "hold").unlink()
    began = time.monotonic()
    latencies.clear()
    async with asyncio.timeout(300):
        while len(running(seen)) < GANGS:
            await asyncio.sleep(0.1)
    print(f"300 gangs ran {time.monotonic() - began:.1f} s after the queues began to start pilots (target 30)")
    sites = await rig.admin.leader.call(api.GetSites(), list[api.SiteStatus])
    print(f"  {sum(site.slots_busy for site in sites):,} ranks; status meanwhile: {percentiles([*latencies, 0, 0])}")


async def hold_steady(rig, seen, latencies, for_s):
    leader = psutil.Process(rig.processes[await rig.leader_name()].pid)
    processes = [leader, *leader.children()]
    before, counted = cpu_s(processes), sum(len(job.checkpoints) for job in seen.values())
    latencies.clear()
    await asyncio.sleep(for_s)
    cores = [(after - start) / for_s for start, after in zip(before, cpu_s(processes), strict=True)]
    counted = sum(len(job.checkpoints) for job in seen.values()) - counted
    print(f"status over {len(latencies)} requests: {percentiles(latencies)} (target p99 100)")
    print(f"the leader used {cores[0]:.2f} cores (target 1), and its etcd {sum(cores[1:]):.2f}")
    print(f"  {leader.memory_info().rss >> 20} MiB; {counted} checkpoints counted in {for_s:.0f} s")


async def relaunch(rig, seen, latencies):
    """The harshest launch: every slot comes free at once, on pilots that already run."""
    cancelled, began = list(running(seen)), time.monotonic()
    latencies.clear()
    await rig.admin.leader.call(api.Cancel(ids=cancelled), list[JobStatus])
    async with asyncio.timeout(300):
        while len(running(seen).keys() - cancelled) < GANGS:
            await asyncio.sleep(0.1)
    print(f"300 more ran {time.monotonic() - began:.1f} s after those were cancelled (target 30)")
    print(f"  status meanwhile, over {len(latencies)} requests: {percentiles([*latencies, 0, 0])}")


async def fail_over(rig, seen):
    """Returns how many jobs restarted."""
    before, name = running(seen), await rig.leader_name()
    killed_at, began = time.time(), time.monotonic()
    rig.kill(name)
    if len(rig.home.deployment.coordinators) == 1:
        rig.start(name)
    await rig.leader_name()
    print(f"a new leader answered {time.monotonic() - began:.1f} s after the kill (target 5)")
    await asyncio.sleep(1.25 * rig.home.deployment.timing.lease_s)
    after = running({job.id: job for job in await rig.admin.status()})
    restarted = sum(after.get(job) != epoch for job, epoch in before.items())
    stories = [await rig.admin.leader.call(api.GetStory(id=job), list[StoryLine]) for job in before]
    paused = sum(any(line.kind == "paused" and line.at > killed_at for line in story) for story in stories)
    print(f"a full lease later, {restarted} of {len(before)} jobs had restarted (target 0), and {paused} had paused")
    return restarted


async def measure(path, args):
    home = describe_stubs(path, NODES, RANKS // 8, 1 if args.sqlite else 3, Timing())
    (home.path / "hold").touch()
    async with StubRig(home) as rig:
        jobs, seen, latencies = await submit_all(rig), {}, []
        load = [asyncio.create_task(poll(user, latencies)) for user in jobs]
        load += [asyncio.create_task(watch(user, own, seen)) for user, own in jobs.items()]
        await asyncio.sleep(5)
        await launch(rig, seen, latencies)
        await hold_steady(rig, seen, latencies, args.steady_s)
        await relaunch(rig, seen, latencies)
        restarted = await fail_over(rig, seen)
        for task in load:
            if task.done():
                task.result()
            task.cancel()
        return 1 if restarted else 0


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--steady-s", type=float, default=45.0)
    parser.add_argument("--sqlite", action="store_true", help="one coordinator, which is restarted after its kill")
    parser.add_argument("--keep", type=Path, help="leave the deployment and its logs here")
    args = parser.parse_args()
    raise_file_limit()
    with contextlib.nullcontext(args.keep) if args.keep else tempfile.TemporaryDirectory() as path:
        return uvloop.run(measure(Path(path), args))


if __name__ == "__main__":
    sys.exit(main())
