"""A stub proxy. Its programs are `sleep SECONDS`, `fail SECONDS` and `uncuttable SECONDS`.

With a path as a further word, a program goes on until that file exists.
"""

import asyncio
import os
import secrets
from dataclasses import dataclass, field

from towline.host.clock import now_s
from towline.net import lifeline
from towline.net.network import Network
from towline.pilot.proxy.uplink import Uplink
from towline.protocol import orders
from towline.protocol.base import Endpoint, Incarnation, PilotId
from towline.protocol.causes import CutProblem, DataUnreadable, Failure, Node, NoLease
from towline.protocol.pilot import Join, NodeOrders, NodeReports, Release
from towline.protocol.site import NodeInfo
from towline.protocol.store import Hold
from towline.store.api import StoreError
from towline.store.client import StoreClient

FINAL_CUT = 1 << 31
CPU_FLAGS = [f"feature{number}" for number in range(40)]  # so that messages and records have their real size


@dataclass
class _HostedLaunch:
    launch: orders.Launch
    leased: asyncio.Event = field(default_factory=asyncio.Event)
    leased_until_s: float = 0.0
    began_s: float | None = None  # when its program would have begun, had it never been stopped
    newest_cut: int = 0
    is_terminated: bool = False
    reports: dict[type, orders.Report] = field(default_factory=dict)
    tasks: list[asyncio.Task[None]] = field(default_factory=list)


class StubProxy:
    speed = 1.0  # of the programs that it leads

    def __init__(self, network: Network, store: StoreClient, pilot: PilotId, node: int) -> None:
        self._network, self._store, self._pilot, self._node = network, store, pilot, node
        self._site = network.identity.site
        self._slots = network.deployment.sites[self._site].slots_per_node
        self._uplink = Uplink(network, self)
        self._instance, self._started_s = secrets.token_hex(8), now_s()
        self._hosted: dict[Incarnation, _HostedLaunch] = {}
        self._stopped: set[Incarnation] = set()

    async def run(self) -> None:
        """Until it is released or cancelled. Its port is there for the agent's lifeline."""
        self._running = asyncio.current_task()
        server = await self._network.listen(
            "127.0.0.1:0", lambda link: lifeline.hold_while_running(link, self._instance)
        )
        self._endpoint = Endpoint(self._site, server.address)
        try:
            await self._uplink.run()
        finally:
            server.close()
            for incarnation in list(self._hosted):
                self._evict(incarnation)

    def join(self) -> Join:
        return Join(
            pilot=self._pilot,
            node=self._node,
            instance=self._instance,
            info=NodeInfo(endpoint=self._endpoint, slots=self._slots, cpu_flags=CPU_FLAGS),
            up_s=now_s() - self._started_s,
            incarnations=list(self._hosted),
            reports=[report for hosted in self._hosted.values() for report in hosted.reports.values()],
        )

    @property
    def _name(self) -> Node:
        return Node(self._site, self._pilot, self._node, self._endpoint.address)

    def incarnations(self) -> list[Incarnation]:
        return list(self._hosted)

    def extend_lease(self, incarnation: Incarnation, until_s: float) -> None:
        if hosted := self._hosted.get(incarnation):
            if 0 < hosted.leased_until_s < now_s():  # real ranks would have stood still, which the job's story shows
                self._report(hosted, orders.Stalled(incarnation=incarnation, cause=NoLease(self._name)))
                self._report(hosted, orders.Stalled(incarnation=incarnation, cause=None))
            hosted.leased_until_s = max(hosted.leased_until_s, until_s)
            hosted.leased.set()

    def obey(self, message: NodeOrders | Release) -> None:
        if isinstance(message, Release):
            assert self._running
            self._running.cancel()
            return
        for order in message.orders:
            if isinstance(order, orders.EarlyLaunch):
                continue
            hosted = self._hosted.get(order.incarnation)
            if isinstance(order, orders.Stop):
                self._evict(order.incarnation)
                self._uplink.send(NodeReports(reports=[orders.Gone(incarnation=order.incarnation)]))
            elif isinstance(order, orders.Launch) and not hosted and order.incarnation not in self._stopped:
                self._launch(order)
            elif isinstance(order, orders.TakeCut) and hosted and hosted.tasks and order.cut > hosted.newest_cut:
                hosted.newest_cut = order.cut
                hosted.tasks = [task for task in hosted.tasks if not task.done()]
                hosted.tasks.append(asyncio.create_task(self._cut(hosted, order)))
            elif isinstance(order, orders.Terminate) and hosted and hosted.tasks and not hosted.is_terminated:
                hosted.is_terminated = True
                hosted.tasks.append(asyncio.create_task(self._terminate(hosted)))
            elif hosted:
                self._uplink.send(NodeReports(reports=list(hosted.reports.values())))

    def _launch(self, launch: orders.Launch) -> None:
        hosted = self._hosted[launch.incarnation] = _HostedLaunch(launch)
        self._uplink.renew_now()
        if (launch.nodes[0].pilot, launch.nodes[0].node) == (self._pilot, self._node):
            hosted.tasks.append(asyncio.create_task(self._lead(hosted)))

    def _evict(self, incarnation: Incarnation) -> None:
        self._stopped.add(incarnation)
        if hosted := self._hosted.pop(incarnation, None):
            for task in hosted.tasks:
                task.cancel()

    def _report(self, hosted: _HostedLaunch, report: orders.Report) -> None:
        hosted.reports.pop(type(report), None)
        hosted.reports[type(report)] = report
        self._uplink.send(NodeReports(reports=[report]))

    async def _lead(self, hosted: _HostedLaunch) -> None:
        launch, incarnation = hosted.launch, hosted.launch.incarnation
        program, run_s, *awaited = launch.spec.programs[0].argv
        await hosted.leased.wait()
        try:
            done_s = float(await self._store.reader().get_manifest(launch.resume.root)) if launch.resume else 0.0
        except StoreError as error:
            return self._report(
                hosted, orders.Broken(incarnation=incarnation, cause=DataUnreadable(str(error), self._name))
            )
        hosted.began_s = now_s() - done_s / self.speed
        self._report(hosted, orders.Started(incarnation=incarnation))
        await asyncio.sleep((float(run_s) - done_s) / self.speed)
        while not all(map(os.path.exists, awaited)):
            await asyncio.sleep(0.05)
        root = await self._write_output(hosted)
        failure = Failure("rank 0 exited with status 3", 3, node=self._name) if program == "fail" else None
        self._report(hosted, orders.Exited(incarnation=incarnation, root=root, sites=[self._site], cause=failure))

    async def _terminate(self, hosted: _HostedLaunch) -> None:
        root = await self._write_output(hosted)
        self._report(hosted, orders.Terminated(incarnation=hosted.launch.incarnation, root=root, sites=[self._site]))

    async def _write_output(self, hosted: _HostedLaunch) -> str:
        while True:
            try:
                return await self._write(hosted, FINAL_CUT)
            except StoreError:
                await asyncio.sleep(0.5)

    async def _cut(self, hosted: _HostedLaunch, order: orders.TakeCut) -> None:
        incarnation, lasting = order.incarnation, hosted.launch.spec.programs[0].argv[0] == "uncuttable"
        report: orders.Report
        try:
            if lasting:
                raise StoreError("it holds a socket open")
            root = await self._write(hosted, order.cut)
            report = orders.CutStored(incarnation=incarnation, cut=order.cut, root=root, sites=[self._site])
        except StoreError as error:
            report = orders.CutFailed(incarnation=incarnation, cut=order.cut, cause=CutProblem(str(error), lasting))
        self._report(hosted, report)

    async def _write(self, hosted: _HostedLaunch, cut: int) -> str:
        """A snapshot is the seconds that the program has run."""
        writer = self._store.writer(self._site, Hold.of_cut(hosted.launch.incarnation, cut))
        state = await writer.put(secrets.token_bytes(4096))
        done_s = self.speed * (now_s() - (hosted.began_s or now_s()))
        root = await writer.put_manifest(str(done_s).encode(), chunks=[state])
        await writer.sync()
        return root
