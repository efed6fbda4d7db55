"""Three replicas as processes, each with its real etcd."""

import asyncio
import contextlib
import json
import shutil
import sys
from pathlib import Path

import psutil

from tests.stub_ranks.rig import describe_stubs
from towline.protocol.deployment import Timing


class Cluster:
    def __init__(self, path):
        self.home = describe_stubs(path, dict.fromkeys("abc", 1), 1, 3, Timing())
        self.processes, self.paused, self._asking = {}, set(), {}

    def disk(self, index):
        return self.home.resolve(self.home.deployment.coordinators[index].path)

    async def start(self, *indexes, home=None):
        for index in indexes:
            with (self.home.path / f"replica-{index}.log").open("ab") as log:
                command = [sys.executable, Path(__file__).with_name("replica.py"), home or self.home.path, str(index)]
                self.processes[index] = await asyncio.create_subprocess_exec(
                    *command, stdin=-1, stdout=-1, stderr=log, limit=1 << 26
                )
            self._asking[index] = asyncio.Lock()

    def family(self, index):
        replica = psutil.Process(self.processes[index].pid)
        return [replica, *replica.children()]

    async def kill(self, *indexes):
        """Only the replica is signalled: its etcd must go with it."""
        doomed = [process for index in indexes for process in self.family(index)]
        replicas = [self.processes.pop(index) for index in indexes]
        self.paused -= set(indexes)
        for replica in replicas:
            replica.kill()
        for replica in replicas:
            await replica.wait()
        for process in doomed:
            with contextlib.suppress(psutil.NoSuchProcess):
                while process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                    await asyncio.sleep(0.01)

    def pause(self, index, with_etcd=True):
        self.paused.add(index)
        for process in self.family(index)[: None if with_etcd else 1]:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.suspend()

    def resume(self, index):
        self.paused.discard(index)
        for process in self.family(index):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.resume()

    def replace_disk(self, index, copy=None):
        shutil.rmtree(self.disk(index), ignore_errors=True)
        if copy:
            shutil.copytree(copy, self.disk(index))

    def copy_disk(self, index, to):
        was_running = index in self.processes and index not in self.paused
        if was_running:
            self.pause(index)
        shutil.copytree(self.disk(index), to, ignore=shutil.ignore_patterns("*:0", "*.tmp"))
        if was_running:
            self.resume(index)
        return to

    async def ask(self, index, verb, **arguments):
        """None if the replica does not lead, or has died."""
        process = self.processes.get(index)
        async with self._asking[index]:
            if process is None or process.returncode is not None:
                return None
            process.stdin.write(json.dumps({"verb": verb, **arguments}).encode() + b"\n")
            return json.loads(await process.stdout.readline() or "null")

    async def leader(self):
        async with asyncio.timeout(90):
            while True:
                for index in set(self.processes) - self.paused:
                    if await self.ask(index, "confirm"):
                        return index
                await asyncio.sleep(0.02)

    async def settled(self):
        async with asyncio.timeout(90):
            while not all([await self.ask(index, "votes") for index in self.processes]):
                await asyncio.sleep(0.05)
        return await self.leader()

    async def paired(self):
        async with asyncio.timeout(90):
            while not all([await self.ask(index, "paired") for index in self.processes]):
                await asyncio.sleep(0.05)

    async def insist(self, verb, **arguments):
        while (answer := await self.ask(await self.leader(), verb, **arguments)) is None:
            pass
        return answer

    async def close(self):
        await self.kill(*self.processes)
