"""The control plane after a year of use, with stub ranks: 20,000 nodes, 100,000 queued jobs and 500,000 ended ones.

.venv/bin/python -m benchmarks.year_of_use [--nodes 20032] [--queued 100000] [--ended 500000] [--sqlite]

Eight sites and three coordinators run on this machine, in a network namespace of their own, since each stub proxy takes
two ports. It needs about 16 GB. Each of 50 users asks about 20 of their running, queued and ended jobs once a second.
An admin keeps the web page open and lists all jobs. The leader is killed under that load, and as many members launch.
"""

import argparse
import asyncio
import contextlib
import functools
import json
import multiprocessing
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import msgspec
import psutil
import uvloop

from benchmarks.control_plane import percentiles
from benchmarks.year_of_use import history
from tests.stub_ranks.rig import StubRig, describe_stubs
from towline.host.daemon import raise_file_limit
from towline.host.services import Service
from towline.net.leader import LeaderConnection
from towline.protocol import api
from towline.protocol.deployment import Timing
from towline.protocol.jobs import JobStatus

RANKS, NODES_PER_JOB, SITES = 512, 8, 8
ENVIRONMENT = {f"VARIABLE_{number}": random.Random(number).randbytes(25).hex() for number in range(60)}
JOB = {"time_s": 108000.0, "checkpoint_every_s": 300.0, "env": ENVIRONMENT}
OWN_NETWORK = 'ip link set lo up && echo 2048 65535 >/proc/sys/net/ipv4/ip_local_port_range && exec "$@"'
say = functools.partial(print, flush=True)


class Unread(msgspec.Struct):
    id: str = ""


class Seeded(Service):
    def command(self, home):
        return [sys.executable, str(Path(__file__).with_name("seeded_coordinator.py")), *super().command(home)[3:]]


class Run:
    def __init__(self, rig, args):
        self.rig, self.args, self.path = rig, args, rig.home.path
        self.users = {f"user{index}": rig.user(f"user{index}") for index in range(history.USERS)}
        self.running, self.latencies, self.load = [], [], []
        self.jobs = {kind: defaultdict(list) for kind in ("running", "queued", "ended")}
        for user in [*self.users.values(), rig.admin]:
            user.leader.patience_s = None

    def logged(self, text):
        command = ["grep", "-hF", text, *self.path.glob("logs/coordinator*.log")]
        lines = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout.splitlines()
        return [json.loads(line) for line in lines if line.endswith("}")]

    async def until(self, condition, limit_s=600):
        async with asyncio.timeout(limit_s):
            while not await condition():
                await asyncio.sleep(1)

    async def leader(self):
        await self.rig.admin.status("1")
        peer = self.rig.admin.leader._channel.peer
        return f"coordinator-{peer.site}-{peer.name}"

    async def kill_leader(self):
        """Returns its name, and how long it took until another answered."""
        name, began = await self.leader(), time.monotonic()
        await asyncio.to_thread(self.rig.kill, name)
        if self.args.sqlite:
            self.rig.start(name)
        await self.leader()
        return name, time.monotonic() - began

    async def restart(self, name):
        async def stands_by():
            logs = await asyncio.to_thread(self.logged, "standing by")
            return any(line["at"] > began_at for line in logs)

        if not self.args.sqlite:
            began_at = time.time()
            self.rig.start(name)
            await self.until(stands_by)

    async def seed(self):
        async def has_completed():
            return (await self.rig.admin.status("1"))[0].state == "completed"

        await self.users["user0"].submit("sleep 4", RANKS, checkpoint_every_s=1.0, env=ENVIRONMENT)
        await self.until(has_completed)
        await self.restart((await self.kill_leader())[0])  # its successor writes the template
        (self.path / "seed").mkdir()
        numbers, began = range(history.FIRST, history.FIRST + self.args.ended), time.monotonic()
        files = [
            (self.path, numbers[at : at + history.JOBS_PER_FILE])
            for at in range(0, len(numbers), history.JOBS_PER_FILE)
        ]
        with multiprocessing.get_context("spawn").Pool(self.args.seeders) as pool:
            size_bytes = sum(await asyncio.to_thread(pool.starmap, history.write_seed, files))
        name = await self.leader()
        self.rig.kill(name)
        self.rig.start(name)
        await self.leader()
        for number in numbers:
            self.jobs["ended"][history.user_of(number)].append(str(number))
        say(f"{len(numbers):,} ended jobs: {size_bytes >> 20} MiB of records, made in {time.monotonic() - began:.0f} s")

    async def poll(self, name, user):
        while True:
            await asyncio.sleep(random.uniform(0.5, 1.5))
            wanted = zip(self.jobs.values(), (10, 5, 5), strict=True)
            ids = [job for jobs, count in wanted for job in random.sample(jobs[name], min(count, len(jobs[name])))]
            began = time.monotonic()
            statuses = await user.status(*ids)
            self.latencies.append(time.monotonic() - began)
            assert [(job.id, job.user) for job in statuses] == [(job, name) for job in ids]

    async def browse(self):
        """The answers are not decoded here, or this process would hold up the users that it times."""
        connection = LeaderConnection(self.rig.admin.network, None)
        while True:
            await connection.call(api.GetTimeline(), Unread)
            await connection.call(api.GetSites(), list[api.SiteStatus])
            await asyncio.sleep(3)

    async def list_all(self):
        connection, after = LeaderConnection(self.rig.admin.network, None), 0
        while True:
            page = await connection.call(api.GetJobs(after=after), list[Unread])
            after = int(page[-1].id) if page else 0
            await asyncio.sleep(0.5)

    async def all_slots_are_busy(self):
        sites = await self.rig.admin.leader.call(api.GetSites(), list[api.SiteStatus])
        return sum(site.slots_busy for site in sites) >= self.args.nodes // NODES_PER_JOB * RANKS

    async def all_run(self):
        return all(job.state == "running" for job in await self.rig.admin.status(*self.running))

    async def launch(self):
        for index, (name, user) in enumerate(self.users.items()):
            if count := len(range(index, self.args.nodes // NODES_PER_JOB, len(self.users))):
                self.jobs["running"][name] = await user.submit("sleep 108000", RANKS, count, **JOB)
                self.running += self.jobs["running"][name]
                self.load.append(asyncio.create_task(self.poll(name, user)))
        await self.until(self.all_slots_are_busy)
        await self.until(self.all_run)

    async def fill_queue(self):
        for index in range(self.args.queued // 1000):
            name = f"user{min(int(random.paretovariate(0.5)), len(self.users)) - 1}"  # a few users have most
            self.jobs["queued"][name] += await self.users[name].submit(
                "sleep 108000", RANKS, 1000, name=f"q{index}", **JOB
            )

    @contextlib.asynccontextmanager
    async def phase(self, title):
        leader = psutil.Process(self.rig.processes[await self.leader()].pid)
        began, cpu_s = time.monotonic(), sum(leader.cpu_times()[:2])
        self.latencies.clear()
        yield
        took_s, cpu_s = time.monotonic() - began, sum(leader.cpu_times()[:2]) - cpu_s
        cost = f"{cpu_s / took_s:.2f} cores, {leader.memory_info().rss >> 20} MiB"
        say(f"{title}, {took_s:.0f} s: status {percentiles([*self.latencies, 0, 0])}; leader {cost}")
        for task in self.load:
            if task.done():
                task.result()

    async def fail_over(self, is_last):
        """A tenth of the members are cancelled just before, so that others are launching. Returns how many suffered."""
        cancelled, self.running = self.running[::10], [job for at, job in enumerate(self.running) if at % 10]
        before = {job.id: len(job.incarnations) for job in await self.rig.admin.status(*self.running)}
        await self.rig.admin.leader.call(api.Cancel(ids=cancelled), list[JobStatus])
        killed_at = time.time()
        name, took_s = await self.kill_leader()
        await self.users["user0"].submit("sleep 108000", RANKS, **JOB)
        submitted_s = time.time() - killed_at
        async with self.phase("  after a failover"):
            await asyncio.sleep(1.25 * self.rig.home.deployment.timing.lease_s)
        after = await self.rig.admin.status(*self.running)
        restarted = sum(len(job.incarnations) != before[job.id] or job.state != "running" for job in after)
        logs = await asyncio.to_thread(self.logged, '"paused"')
        paused = len({line.get("job") for line in logs if line["at"] > killed_at})
        say(
            f"FAILOVER: a status after {took_s:.1f} s, a submission after {submitted_s:.1f} s; "
            f"of {len(after)} jobs {paused} paused, {restarted} restarted"
        )
        if not is_last:
            async with self.phase("  the killed replica returns"):
                await self.restart(name)
        return paused + restarted

    async def lose_a_store(self):
        self.rig.kill("store-site1-0")
        shutil.rmtree(self.rig.home.resolve(self.rig.home.deployment.sites["site1"].stores[0].path))
        self.rig.start("store-site1-0")
        for _ in range(3):
            await asyncio.sleep(self.args.repair_s / 3)
            sites = await self.rig.admin.leader.call(api.GetSites(), list[api.SiteStatus])
            say(" ", next(site.problem for site in sites if site.name == "site1") or "the site has no problem")


async def measure(path, args):
    nodes = {f"site{index}": args.nodes // SITES for index in range(SITES)}
    rig = StubRig(describe_stubs(path, nodes, RANKS // NODES_PER_JOB, 1 if args.sqlite else 3, Timing()))
    rig.services |= {name: Seeded(**vars(each)) for name, each in rig.services.items() if each.kind == "coordinator"}
    async with rig:
        await (run := Run(rig, args)).seed()
        async with run.phase(f"launch on {args.nodes:,} nodes"):
            await run.launch()
        async with run.phase(f"{args.queued:,} are submitted"):
            await run.fill_queue()
        async with run.phase("steady"):
            await asyncio.sleep(args.steady_s)
        run.load += [asyncio.create_task(run.browse()), asyncio.create_task(run.list_all())]
        async with run.phase("with the web page and a list"):
            await asyncio.sleep(args.steady_s)
        suffered = sum([await run.fail_over(not left) for left in reversed(range(args.failovers))])
        if args.repair_s:
            async with run.phase("a store is lost"):
                await run.lose_a_store()
        for task in run.load:
            task.cancel()
        return 1 if suffered else 0


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=20_032, help="a multiple of 64")
    parser.add_argument("--queued", type=int, default=100_000)
    parser.add_argument("--ended", type=int, default=500_000)
    parser.add_argument("--failovers", type=int, default=3)
    parser.add_argument("--steady-s", type=float, default=15.0)
    parser.add_argument("--repair-s", type=float, default=0.0, help="at the end, wipe a store and watch for so long")
    parser.add_argument("--seeders", type=int, default=os.cpu_count(), help="processes that make the ended jobs")
    parser.add_argument("--sqlite", action="store_true", help="one coordinator, which is restarted after its kill")
    parser.add_argument("--keep", type=Path, help="leave the deployment and its logs here")
    parser.add_argument("--in-this-network", action="store_true", help="make no namespace")
    args = parser.parse_args()
    if not args.in_this_network:
        command = [sys.executable, "-m", __package__, *sys.argv[1:], "--in-this-network"]
        os.execvp("unshare", ["unshare", "-rn" if os.getuid() else "-n", "sh", "-c", OWN_NETWORK, "sh", *command])
    raise_file_limit()
    with contextlib.nullcontext(args.keep) if args.keep else tempfile.TemporaryDirectory() as path:
        return uvloop.run(measure(Path(path), args))


if __name__ == "__main__":
    sys.exit(main())
