"""Several nodes' working directories in this process, used by real processes. Nothing else of a proxy runs."""

import asyncio
import contextlib
import dataclasses
import itertools
import os
import pickle
import socket
import struct
import sys
from pathlib import Path

from tests.support.memory_store import MemoryStore
from towline.host.native import NATIVE_DIR
from towline.net.link import Link
from towline.pilot.contracts import NodeContext
from towline.pilot.files import Workspace, merge
from towline.pilot.page import NodePage
from towline.pilot.run_directory import RunPath
from towline.protocol.base import Endpoint, Incarnation
from towline.protocol.identity import Identity
from towline.protocol.jobs import JobSpec, Program
from towline.protocol.levels import LEVEL
from towline.protocol.orders import Assignment, Launch
from towline.store.tree import get_tree
from towline.store.tree_in import TreeUploader
from towline.store.tree_out import write_tree

PUPPET = Path(__file__).with_name("puppet.py")

LATE_EPOCH = 4_000_000_000  # after a lone coordinator's restart, epochs count from the Unix time


class Stamps:
    """Makes the test's commands and their answers count as messages, as native/files/stamp.h describes."""

    def __init__(self):
        self.changes, self.batches = {}, 0

    def take(self, header):
        self.changes[header.node] = header.changes
        self.batches = max(self.batches, header.batches_begun)

    async def await_at(self, header):
        changes, batches = dict(self.changes), self.batches
        changes.pop(header.node, None)
        while header.batches_applied < batches or any(header.changes_applied[n] < c for n, c in changes.items()):
            await asyncio.sleep(0.001)


class Puppet:
    def __init__(self, process, stamps=None, header=None):
        self.process, self.stamps, self.header = process, stamps, header

    @classmethod
    async def start(cls, cwd, env=None, *stamping):
        pipe = asyncio.subprocess.PIPE
        command = [sys.executable, "-S", "-B", PUPPET]
        return cls(await asyncio.create_subprocess_exec(*command, cwd=cwd, env=env, stdin=pipe, stdout=pipe), *stamping)

    async def attempt(self, code, **variables):
        """The value of an expression, or the exception that it raised."""
        if self.stamps:
            await self.stamps.await_at(self.header)
        request = pickle.dumps((code, variables))
        self.process.stdin.write(struct.pack("q", len(request)) + request)
        (size,) = struct.unpack("q", await self.process.stdout.readexactly(8))
        result = pickle.loads(await self.process.stdout.readexactly(size))
        if self.stamps:
            self.stamps.take(self.header)
        return result

    async def __call__(self, code, **variables):
        if isinstance(result := await self.attempt(code, **variables), Exception):
            raise result
        return result

    async def shell(self, script):
        return await self("subprocess.check_output(['bash', '-ec', script], text=True)", script=script)

    async def kill(self):
        if self.process.returncode is None:
            self.process.kill()
        await self.process.wait()


def _hang_up(*sockets):
    for sock in sockets:
        with contextlib.suppress(OSError):
            sock.shutdown(socket.SHUT_RDWR)


class Switch:
    """Joins the nodes with socket pairs, through a relay that can delay and break them."""

    def __init__(self, delay_s):
        self.delay_s, self.listeners, self.tasks, self.relays = delay_s, {}, set(), set()

    def peers(self, node):
        switch = self

        class Peers:
            def listen(self, purpose, accept):
                switch.listeners[node, purpose] = accept

            async def dial(self, other, purpose, via=None):
                return await switch.connect(node, other, purpose)

        return Peers()

    async def connect(self, node, other, purpose):
        if (other, purpose) not in self.listeners:
            raise ConnectionRefusedError
        (near, near_relay), (far, far_relay) = socket.socketpair(), socket.socketpair()
        for end in (near, near_relay, far, far_relay):
            end.setblocking(False)
        keys, peer = (os.urandom(32), os.urandom(32)), Identity("proxy", "node", "a")
        self.relays.add(relay := asyncio.create_task(self._relay(near_relay, far_relay)))
        relay.add_done_callback(lambda _: _hang_up(near_relay, far_relay))  # also if it had not yet begun
        self.tasks.add(asyncio.create_task(self.listeners[other, purpose](node, Link(far, peer, *keys, 600))))
        return Link(near, peer, *keys[::-1], 600)

    async def _relay(self, one, other):
        async def pump(reader, writer):
            queue, loop = asyncio.Queue(), asyncio.get_running_loop()

            async def deliver():
                while (item := await queue.get())[1]:
                    await asyncio.sleep(item[0] - loop.time())
                    writer.write(item[1])
                writer.close()

            async with asyncio.TaskGroup() as group:
                group.create_task(deliver())
                with contextlib.suppress(OSError):
                    while data := await reader.read(1 << 20):
                        queue.put_nowait((loop.time() + self.delay_s, data))
                queue.put_nowait((0, b""))

        ends = [await asyncio.open_connection(sock=sock) for sock in (one, other)]
        try:
            await asyncio.gather(pump(ends[0][0], ends[1][1]), pump(ends[1][0], ends[0][1]))
        finally:
            for _, writer in ends:
                writer.transport.abort()

    def break_connections(self):
        while self.relays:
            self.tasks.add(relay := self.relays.pop())
            relay.cancel()

    async def close(self):
        self.break_connections()
        for task in self.tasks:
            task.cancel()
        await asyncio.gather(*self.tasks, return_exceptions=True)


class Job:
    """One job's incarnations, one after another."""

    def __init__(self, path):
        self.path, self.store = path, MemoryStore()
        self.inputs = path / "inputs"
        self.inputs.mkdir()
        self.epoch, self.spaces, self.pages, self.puppets, self.switch = LATE_EPOCH, [], [], [], None
        self.failures, self.breaks, self.needs_cells = [], [], []
        self._outputs = itertools.count()
        self.level = None  # an earlier one, for the processes too

    async def start(self, nodes, saved=None, *, delay_s=0.0, ranks_per_node=1, **options):
        """Ends the running incarnation. Returns one process on each node."""
        await self.stop()
        self.epoch += 1
        self.switch, self._stamps = Switch(delay_s), Stamps()
        ranks = Program(ranks=nodes * ranks_per_node, argv=["puppet"], executable="puppet", source="site")
        spec = JobSpec(programs=[ranks], inputs=await TreeUploader(self.store).put_directory(self.inputs), **options)
        places = [Assignment(pilot="p", node=n, endpoint=Endpoint("a", ""), held=[n]) for n in range(nodes)]
        launch = Launch(incarnation=Incarnation("1", self.epoch), user="u", spec=spec, nodes=places, input_sites=[])
        launch.level, launch.fan_out = self.level or LEVEL, 2  # four nodes are then enough for one to pass notes on
        for node in range(nodes):
            run_dir = self.path / f"e{self.epoch}n{node}"
            (data_dir := self.path / f"e{self.epoch}n{node}-data").mkdir()
            run_dir.mkdir()
            run_dir = RunPath(run_dir)
            self.pages.append(page := NodePage(run_dir, self.level) if self.level else NodePage(run_dir))
            page.lease_until(1e9)
            peers, fail, break_off = self.switch.peers(node), self.failures.append, self.breaks.append
            context = NodeContext(
                launch, node, None, run_dir, data_dir, data_dir, [], page, peers, self.store, fail, break_off
            )
            self.spaces.append(Workspace(dataclasses.replace(context, need_whole_cells=self.needs_cells.append)))
        await asyncio.gather(*(space.start(saved) for space in self.spaces))
        return [await self.process(node) for node in range(nodes)]

    def environment(self, node):
        setup = self.spaces[node].rank_setup(node)
        preload = ":".join(map(str, [NATIVE_DIR / "libtowline-image.so", *setup.preload]))
        run_dir = str(self.path / f"e{self.epoch}n{node}")
        shim = {"LD_PRELOAD": preload, "TOWLINE_RUN_DIR": run_dir, "TOWLINE_RANK": str(node)}
        return {"PATH": os.environ["PATH"], **shim, **setup.env}

    def header(self, node):
        return self.spaces[node]._replica.file_table.header

    async def process(self, node, rank=None):
        stamping = self._stamps, self.header(node)
        env = self.environment(node) | {"TOWLINE_RANK": str(node if rank is None else rank)}
        self.puppets.append(await Puppet.start(self.spaces[node].cwd, env, *stamping))
        return self.puppets[-1]

    async def freeze(self):
        """The processes must be idle."""
        await asyncio.gather(*(space.settle() for space in self.spaces))
        frozen = [await space.freeze() for space in self.spaces]
        for space in self.spaces:
            space.thaw()
        return frozen

    async def save(self, frozen):
        try:
            parts = await asyncio.gather(*(part.store(self.store) for part in frozen))
        finally:
            for part in frozen:
                part.discard()
        return [await merge(parts, self.store, self.store), *parts]

    async def cut(self):
        return await self.save(await self.freeze())

    async def fetch(self, saved=None):
        tree = (saved or await self.cut())[0]
        (output := self.path / f"output{next(self._outputs)}").mkdir()
        await write_tree(self.store, await get_tree(self.store, tree), output)
        return output

    async def stop(self):
        for puppet in self.puppets:
            await puppet.kill()
        for space in self.spaces:
            await space.close()
        if self.switch:
            await self.switch.close()
        self.spaces, self.pages, self.puppets = [], [], []


@contextlib.asynccontextmanager
async def running_job(path):
    job = Job(path)
    try:
        yield job
    finally:
        await job.stop()
    assert job.breaks == []
