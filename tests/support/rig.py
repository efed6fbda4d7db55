"""Real proxies, stores and gateways on this machine. The test plays the agents and the coordinator."""

import asyncio
import itertools
import signal
import subprocess
import sys

import msgspec

from tests.support.patience import Patience
from towline.embedded import describe_local
from towline.host.services import services
from towline.host.tasks import Wakeup
from towline.net.channel import Channel
from towline.net.network import Network
from towline.protocol.base import Incarnation
from towline.protocol.deployment import Timing
from towline.protocol.identity import Identity
from towline.protocol.jobs import JobSpec, Program, Stored
from towline.protocol.levels import LEVEL
from towline.protocol.orders import (
    Assignment,
    Broken,
    CutFailed,
    CutStored,
    Exited,
    Gone,
    Launch,
    Stop,
    TakeCut,
    in_ranges,
)
from towline.protocol.pilot import Join, NodeLease, NodeOrders, NodeReports, RenewNodeLease, Warned
from towline.protocol.snapshot import RankOutput, Snapshot
from towline.protocol.store import Hold
from towline.store.client import StoreClient
from towline.store.tree import get_tree
from towline.store.tree_in import TreeUploader
from towline.store.tree_out import write_tree

PATIENCE_S = 90


class Node:
    def __init__(self, pilot, process):
        self.pilot, self.process = pilot, process
        self.joins, self.reports, self.warnings = [], [], []
        self.channel = None

    def order(self, *orders):
        self.channel.send(NodeOrders(orders=list(orders)))


class Run:
    """One incarnation."""

    def __init__(self, rig, launch, nodes):
        self.rig, self.launch, self.nodes = rig, launch, nodes
        self.incarnation = launch.incarnation
        self._cuts = itertools.count(1)

    def reports(self, kinds):
        heard = (report for node in self.nodes for report in node.reports)
        return [report for report in heard if report.incarnation == self.incarnation and isinstance(report, kinds)]

    async def report(self, kinds, matching=lambda report: True):
        """Fails at once if the incarnation ends in some other way."""

        def found():
            return [report for report in self.reports(kinds) if matching(report)]

        await self.rig.until(lambda: found() or self.reports(Broken | Exited))
        assert found(), self.reports(Broken | Exited)
        return found()[0]

    async def cut(self, **options):
        number = next(self._cuts)
        self.nodes[0].order(TakeCut(incarnation=self.incarnation, cut=number, **options))
        answer = await self.report(CutStored | CutFailed, lambda report: report.cut == number)
        assert isinstance(answer, CutStored), str(answer)
        return Stored(root=answer.root, sites=answer.sites)

    async def stop(self):
        for node in self.nodes:
            node.order(Stop(incarnation=self.incarnation))
        await self.rig.until(lambda: len(self.reports(Gone)) >= len(self.nodes))


class Rig:
    def __init__(self, path, sites=("a",), timing=None, stores=1):
        self.path = path
        self.home = describe_local(path / "home", sites, stores=stores, timing=timing or Timing(lease_s=4))
        self.daemons = {}
        self.nodes = {}
        self.leasing = True
        self._changes = Wakeup()
        self._listeners = []
        self._epochs = itertools.count(1)
        self.network = Network(self.home, Identity("proxy", "node", sites[0]))

    async def __aenter__(self):
        self.start_daemons(*(s.name for s in services(self.home.deployment) if s.kind in ("store", "gateway")))
        await self.start_agents()
        self.store = StoreClient(self.network)
        for service in services(self.home.deployment):
            while service.name in self.daemons and not (self.home.path / service.address[len("unix:") :]).exists():
                assert self.daemons[service.name].poll() is None, service.name
                await asyncio.sleep(0.02)
        return self

    async def __aexit__(self, *_):
        await self.store.close()
        self.stop_agents()
        for node in self.nodes.values():
            node.process.send_signal(signal.SIGINT)
        try:
            for node in self.nodes.values():
                await asyncio.to_thread(node.process.wait, 30)
        finally:
            for node in self.nodes.values():
                node.process.kill()
            self.kill_daemons(*self.daemons)

    def start_daemons(self, *names):
        self.daemons |= {s.name: s.start(self.home) for s in services(self.home.deployment) if s.name in names}

    def kill_daemons(self, *names):
        for name in names:
            self.daemons[name].kill()
            self.daemons.pop(name).wait()

    async def start_agents(self, index=0):
        for name, site in self.home.deployment.sites.items():
            network = Network(self.home, Identity("agent", "0", name))
            self._listeners.append(await network.listen(site.agents[index].address, self._serve))

    def stop_agents(self):
        while self._listeners:
            self._listeners.pop().close()

    async def _serve(self, link):
        node = None

        def handle(channel, message):
            nonlocal node
            self._changes.notify()
            if isinstance(message, Join):
                node = self.nodes[message.pilot]
                node.channel = channel
                node.joins.append(message)
                node.reports += message.reports
            elif isinstance(message, RenewNodeLease):
                lease_s = self.home.deployment.timing.lease_s / 2
                return NodeLease(lease_s=lease_s, incarnations=message.incarnations if self.leasing else [])
            elif isinstance(message, NodeReports):
                node.reports += message.reports
            else:
                node.warnings.append(message)

        await Channel(link, Join | RenewNodeLease | NodeReports | Warned, handle).wait_closed()

    async def until(self, condition, patience_s=PATIENCE_S):
        patience = Patience(patience_s)
        while not await self._changes.until(condition, patience_s / 10):
            assert not patience.is_over, "it did not happen"

    async def add_nodes(self, *sites, wrapper=()):
        """One proxy for each name; a name may be repeated."""
        added = []
        for site in sites:
            pilot = f"{site}-{len(self.nodes)}"
            options = ["--home", str(self.home.path), "--site", site, "--pilot", pilot]
            command = [*wrapper, sys.executable, "-m", "towline.pilot", *options]
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL)
            self.nodes[pilot] = Node(pilot, process)
            added.append(self.nodes[pilot])
        await self.until(lambda: all(node.joins for node in added))
        return added

    async def spec(self, ranks, *argv, inputs=None, **options):
        """A program whose name starts with `./` is taken from `inputs`."""
        if inputs is None:
            (inputs := self.path / "empty").mkdir(exist_ok=True)
        writer = self.store.writer(self.store.nearest_site(), Hold.of_upload("rig"))
        tree = await TreeUploader(writer).put_directory(inputs)
        await writer.sync()
        source = "input" if argv[0].startswith("./") else "site"
        program = Program(ranks=ranks, argv=list(argv), executable=argv[0], source=source)
        return JobSpec(programs=[program], inputs=tree, **options)

    def launch(self, spec, nodes, resume=None, job="1"):
        return self.send(self.plan(spec, nodes, resume, job), nodes)

    def send(self, launch, nodes):
        for node in nodes:
            node.order(launch)
        return Run(self, launch, nodes)

    def plan(self, spec, nodes, resume=None, job="1"):
        """Spreads the ranks evenly, in blocks."""
        places = [
            Assignment(
                pilot=node.pilot,
                node=0,
                endpoint=node.joins[0].info.endpoint,
                held=in_ranges(rank for rank in range(spec.ranks) if rank * len(nodes) // spec.ranks == index),
            )
            for index, node in enumerate(nodes)
        ]
        incarnation = Incarnation(job, next(self._epochs))
        sites = [self.network.identity.site]
        launch = Launch(incarnation=incarnation, user="ada", spec=spec, nodes=places, input_sites=sites, resume=resume)
        launch.level, launch.fan_out = LEVEL, 1  # so that three nodes make a tree of three levels
        return launch

    async def _snapshot(self, stored):
        return msgspec.msgpack.decode(await self.store.reader(stored.sites).get_manifest(stored.root), type=Snapshot)

    async def printed(self, stored, stream="stdout"):
        """`stored` is anything with a root and sites. The text is in rank order."""
        reader, outputs = self.store.reader(stored.sites), []
        for manifest in (await self._snapshot(stored)).output:
            outputs += msgspec.msgpack.decode(await reader.get_manifest(manifest), type=list[RankOutput])
        streams = [getattr(output, stream) for output in sorted(outputs, key=lambda output: output.rank)]
        texts = [b"".join([await reader.get(chunk) for chunk in stream.chunks]) + stream.rest for stream in streams]
        return b"".join(texts).decode()

    async def fetch(self, stored):
        reader, directory = self.store.reader(stored.sites), self.path / f"fetched-{stored.root[:8]}"
        await write_tree(reader, await get_tree(reader, (await self._snapshot(stored)).files), directory)
        return directory
