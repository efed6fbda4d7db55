"""One incarnation's fabrics and real ranks in the test's own process, joined by links that the test can damage."""

import asyncio
import contextlib
import itertools
import os
import secrets
import shutil
import socket
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

from tests.support.patience import Patience, patiently
from towline.host.clock import now_s
from towline.net.link import Link
from towline.pilot.contracts import CannotCut, NodeContext, Stdio
from towline.pilot.fabric.network.directory import NetworkDirectory
from towline.pilot.fabric.part import Fabric
from towline.pilot.image import Processes
from towline.pilot.node.environment import build_environment
from towline.pilot.page import NodePage
from towline.pilot.run_directory import RunPath
from towline.protocol.base import Endpoint, Incarnation
from towline.protocol.deployment import Timing
from towline.protocol.identity import Identity
from towline.protocol.jobs import JobSpec, Program
from towline.protocol.levels import LEVEL
from towline.protocol.orders import Assignment, Launch
from towline.protocol.steps import planned_steps

PATIENCE_S = 60
_HOME = SimpleNamespace(
    path=None,
    deployment=SimpleNamespace(
        sites=defaultdict(lambda: SimpleNamespace(gateways=range(4), provider=None)), timing=Timing()
    ),
)


def spec_of(ranks, *argv, env=None):
    program = Program(ranks=ranks, argv=list(map(str, argv)), executable=str(argv[0]), source="site")
    return JobSpec(programs=[program], inputs="", env=env or {})


async def until(condition):
    patience = Patience(PATIENCE_S)
    while not condition():
        if patience.is_over:
            raise TimeoutError
        await asyncio.sleep(0.005)


def _connected_pair():
    with socket.create_server(("127.0.0.1", 0)) as server:
        ends = socket.create_connection(server.getsockname()), server.accept()[0]
    for end in ends:
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        end.setblocking(False)
    return ends


class Relay:
    """Stands in for the gateways on one connection between sites."""

    def __init__(self, via, near, far):
        self.via = via
        self.flowing = asyncio.Event()
        self.flowing.set()
        self.damage_next = False
        self.sample = bytearray()
        self.task = asyncio.create_task(self._run(near, far))

    async def _run(self, near, far):
        with near, far, contextlib.suppress(ExceptionGroup):
            async with asyncio.TaskGroup() as group:
                group.create_task(self._copy(near, far))
                group.create_task(self._copy(far, near))

    async def _copy(self, source, sink):
        loop = asyncio.get_running_loop()
        while data := bytearray(await loop.sock_recv(source, 1 << 18)):
            await self.flowing.wait()
            if self.damage_next:
                self.damage_next = False
                data[len(data) // 2] ^= 1
            self.sample += data[: max(0, (1 << 20) - len(self.sample))]
            await loop.sock_sendall(sink, data)
            await asyncio.sleep(0)
        raise ConnectionResetError


class _Peers:
    def __init__(self, mesh, node):
        self._mesh, self._node = mesh, node

    def listen(self, purpose, accept):
        self._mesh.listeners[self._node, purpose] = accept

    async def dial(self, node, purpose, via=None):
        mesh = self._mesh
        await asyncio.sleep(0)
        if (node, purpose) not in mesh.listeners or mesh.refusing:
            raise ConnectionRefusedError
        ours, theirs = _connected_pair()
        if mesh.sites[node] != mesh.sites[self._node]:
            onward, far_end = _connected_pair()
            mesh.relays.append(Relay(via, theirs, onward))
            theirs = far_end
        mesh.dialled[purpose].append(ours)
        keys, peer = (secrets.token_bytes(32), secrets.token_bytes(32)), Identity("proxy", "node")
        mesh.tasks.append(asyncio.create_task(mesh.listeners[node, purpose](self._node, Link(theirs, peer, *keys))))
        return Link(ours, peer, *keys[::-1], silence_s=mesh.silence_s)


class Mesh:
    """`layout` gives each node's site and ranks, as in [("a", [0, 1]), ("b", [2])]. Output goes to files in `path`."""

    _epochs = itertools.count(1)

    def __init__(self, path, spec, layout, store=None, saved=None, own_cores=False, level=LEVEL, network="tcp"):
        self.path, self.spec, self.layout, self.store, self.saved = path, spec, layout, store, saved
        self.own_cores, self.level, self.network = own_cores, level, network
        self.sites = [site for site, _ in layout]
        self.listeners, self.relays, self.tasks, self.troubles = {}, [], [], []
        self.dialled = defaultdict(list)
        self.notes = []
        self.refusing = False
        self.silence_s = 10.0
        self.contexts, self.fabrics, self.rank_processes = [], [], []

    async def __aenter__(self):
        self._memory = Path(tempfile.mkdtemp(dir="/dev/shm"))
        self.network_dir = NetworkDirectory(self._memory.name) if self.network != "tcp" else None
        try:
            await self._start()
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def _start(self):
        epoch = next(self._epochs)
        self._output = self.path / f"epoch-{epoch}"
        self._output.mkdir()
        (work := self.path / "work").mkdir(exist_ok=True)
        nodes = [
            Assignment(pilot="p", node=0, endpoint=Endpoint(site, "127.0.0.1:1"), held=ranks, network=self.network)
            for site, ranks in self.layout
        ]
        launch = Launch(incarnation=Incarnation("1", epoch), user="ada", spec=self.spec, nodes=nodes, input_sites=[])
        launch.level = self.level
        for index, node in enumerate(nodes):
            run_dir, data_dir = self._memory / str(index), self._output / str(index)
            run_dir.mkdir(), data_dir.mkdir()
            page = NodePage(RunPath(run_dir), self.level)
            page.lease_until(now_s() + 3600)
            context = NodeContext(
                launch=launch,
                node=index,
                home=_HOME,
                run_dir=RunPath(run_dir),
                data_dir=data_dir,
                cache_dir=self.path,
                cores=node.ranks if self.own_cores else [],
                page=page,
                peers=_Peers(self, index),
                reader=self.store,
                fail=self.troubles.append,
                break_off=self.troubles.append,
                network_dir=self.network_dir and self.network_dir.path,
                blame_provider=self.troubles.append,
                note=self.notes.append,
            )
            self.contexts.append(context)
            self.fabrics.append(Fabric(context, *planned_steps(self.spec)))
            self.rank_processes.append(Processes(context, {"job": work}))
            await self.fabrics[-1].start(self.saved and self.saved[0])
        for node, fabric, rank_processes in zip(nodes, self.fabrics, self.rank_processes, strict=True):
            with contextlib.ExitStack() as stack:
                stdio = {rank: self._stdio(stack, rank) for rank in node.ranks}
                if self.saved:
                    await rank_processes.load(
                        self.saved[1],
                        {rank: lambda each=each: contextlib.nullcontext(each) for rank, each in stdio.items()},
                    )
                for rank in node.ranks if not self.saved else ():
                    setups = [rank_processes.rank_setup(rank), fabric.rank_setup(rank)]
                    env = build_environment(self.spec, work, None, setups, os.environ)
                    argv = self.spec.program_of(rank).argv
                    await rank_processes.spawn(rank, Path(shutil.which(argv[0])), argv, env, work, stdio[rank])
        for rank_processes in self.rank_processes if self.saved else ():
            rank_processes.release()

    def _stdio(self, stack, rank):
        fds = [os.open(os.devnull, os.O_RDONLY)]
        for name in ("out", "err"):
            reading, writing = os.pipe()
            fds.append(writing)
            file = self._output / f"{rank}.{name}"
            file.touch()
            self.tasks.append(asyncio.create_task(_keep(reading, file)))
        for fd in fds:
            stack.callback(os.close, fd)
        return Stdio(*fds)

    async def __aexit__(self, *_):
        self.troubles = list(self.troubles)  # nodes notice each other's end, which is no trouble
        for part in (*self.rank_processes, *self.fabrics):
            await part.close()
        tasks = self.tasks + [relay.task for relay in self.relays]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        shutil.rmtree(self._memory)
        if self.network_dir:
            self.network_dir.close()

    def printed(self, rank, stream="out"):
        return (self._output / f"{rank}.{stream}").read_text()

    def pair_sockets(self):
        """The calling end of each socket between two ranks."""
        held = (fabric._direct._sockets for fabric in self.fabrics if fabric._direct)
        return [sock for sockets in held for (rank, peer), sock in sockets.items() if rank < peer]

    def network_files(self):
        """By rank."""
        return {rank: file for each in self.fabrics if each._network for rank, file in each._network.files.items()}

    def provider_bytes(self):
        return sum(fabric.profile().provider_bytes for fabric in self.fabrics)

    def node_of(self, rank):
        return next(index for index, (_, ranks) in enumerate(self.layout) if rank in ranks)

    async def status(self, rank):
        status = await patiently(self.rank_processes[self.node_of(rank)].wait(rank), PATIENCE_S)
        await asyncio.sleep(0.02)  # its last output is still in a pipe
        return status

    def check_health(self):
        errors = "".join(self.printed(rank, "err") for rank in range(self.spec.ranks))
        assert not errors and not self.troubles, (errors, self.troubles)

    async def rounds(self, count):
        """Waits until rank 0 has printed `count` more dots."""
        goal = self.printed(0).count(".") + count
        await until(lambda: self.check_health() or self.printed(0).count(".") >= goal)

    async def finish(self):
        """Every rank's output, once all have ended well."""
        if "STOP" in self.spec.env:
            Path(self.spec.env["STOP"]).touch()
        statuses = asyncio.gather(*map(self.status, range(self.spec.ranks)))
        try:
            await until(lambda: self.check_health() or statuses.done())
        finally:
            statuses.cancel()
        assert statuses.result() == [0] * self.spec.ranks
        return [self.printed(rank) for rank in range(self.spec.ranks)]

    async def cut(self, give_up=False):
        """Returns what a later Mesh takes as `saved`. Like a proxy, it tries again while a rank is not ready."""
        while True:
            try:
                return await self._cut_once(give_up)
            except CannotCut as refusal:
                assert not refusal.lasting, refusal
                self.check_health()
                await asyncio.sleep(0.01)

    async def _cut_once(self, give_up):
        frozen = []
        try:
            try:
                for outcome in await asyncio.gather(
                    *(rank_processes.park() for rank_processes in self.rank_processes), return_exceptions=True
                ):
                    if outcome:
                        raise outcome
                await asyncio.gather(*(fabric.settle() for fabric in self.fabrics))
                if give_up:
                    return None
                for fabric in self.fabrics:
                    frozen.append(await fabric.freeze())
                for rank_processes in self.rank_processes:
                    frozen.append(await rank_processes.freeze(stay_parked=False))
            finally:
                for fabric, rank_processes in zip(self.fabrics, self.rank_processes, strict=True):
                    fabric.thaw()
                    rank_processes.release()
            self.released_s = time.monotonic()
            digests = [await each.store(self.store) for each in frozen]
            return digests[: len(self.fabrics)], digests[len(self.fabrics) :]
        finally:
            for each in frozen:
                each.discard()


async def _keep(fd, path):
    reader = asyncio.StreamReader()
    transport, _ = await asyncio.get_running_loop().connect_read_pipe(
        lambda: asyncio.StreamReaderProtocol(reader), os.fdopen(fd, "rb", 0)
    )
    with contextlib.closing(transport), path.open("ab", 0) as file:
        while data := await reader.read(1 << 16):
            file.write(data)
