"""A stub proxy. Its programs are `sleep SECONDS`, `fail SECONDS` and `uncuttable SECONDS`."""

import asyncio
import secrets
from dataclasses import dataclass, field

from towline.host.clock import now_s
from towline.net import lifeline
from towline.net.network import Network
from towline.pilot.uplink import Uplink
from towline.protocol import orders
from towline.protocol.base import Endpoint, Incarnation, PilotId
from towline.protocol.levels import LEVEL
from towline.protocol.pilot import Join, NodeOrders, NodeReports, Release
from towline.protocol.site import NodeInfo
from towline.protocol.store import Hold
from towline.store.api import StoreError
from towline.store.client import StoreClient

FINAL_CUT = 1 << 31
CPU_FLAGS = [f"feature{number}" for number in range(40)]  # so that messages and records have their real size


@dataclass
class _Tenant:
    launch: orders.Launch
    leased: asyncio.Event = field(default_factory=asyncio.Event)
    leased_until_s: float = 0.0
    began_s: float | None = None  # when its program would have begun, had it never been stopped
    newest_cut: int = 0
    halted: bool = False
    reports: dict[type, orders.Report] = field(default_factory=dict)
    tasks: list[asyncio.Task[None]] = field(default_factory=list)


class StubProxy:
    def __init__(self, network: Network, store: StoreClient, pilot: PilotId, node: int) -> None:
        self._network, self._store, self._pilot, self._node = network, store, pilot, node
        self._site = network.identity.site
        self._slots = network.deployment.sites[self._site].slots_per_node
        self._uplink = Uplink(network, self)
        self._instance, self._started_s = secrets.token_hex(8), now_s()
        self._tenants: dict[Incarnation, _Tenant] = {}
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
            for incarnation in list(self._tenants):
                self._evict(incarnation)

    def join(self) -> Join:
        return Join(
            pilot=self._pilot,
            node=self._node,
            instance=self._instance,
            info=NodeInfo(endpoint=self._endpoint, slots=self._slots, cpu_flags=CPU_FLAGS, level=LEVEL),
            up_s=now_s() - self._started_s,
            incarnations=list(self._tenants),
            reports=[report for tenant in self._tenants.values() for report in tenant.reports.values()],
        )

    def incarnations(self) -> list[Incarnation]:
        return list(self._tenants)

    def extend_lease(self, incarnation: Incarnation, until_s: float) -> None:
        if tenant := self._tenants.get(incarnation):
            if 0 < tenant.leased_until_s < now_s():  # real ranks would have stood still, which the job's story shows
                self._report(tenant, orders.Stalled(incarnation=incarnation, reason="a node's lease ran out"))
                self._report(tenant, orders.Stalled(incarnation=incarnation, reason=None))
            tenant.leased_until_s = max(tenant.leased_until_s, until_s)
            tenant.leased.set()

    def obey(self, message: NodeOrders | Release) -> None:
        if isinstance(message, Release):
            assert self._running
            self._running.cancel()
            return
        for order in message.orders:
            if isinstance(order, orders.EarlyLaunch):
                continue
            tenant = self._tenants.get(order.incarnation)
            if isinstance(order, orders.Stop):
                self._evict(order.incarnation)
                self._uplink.send(NodeReports(reports=[orders.Gone(incarnation=order.incarnation)]))
            elif isinstance(order, orders.Launch) and not tenant and order.incarnation not in self._stopped:
                self._launch(order)
            elif isinstance(order, orders.TakeCut) and tenant and tenant.tasks and order.cut > tenant.newest_cut:
                tenant.newest_cut = order.cut
                tenant.tasks = [task for task in tenant.tasks if not task.done()]
                tenant.tasks.append(asyncio.create_task(self._cut(tenant, order)))
            elif isinstance(order, orders.Halt) and tenant and tenant.tasks and not tenant.halted:
                tenant.halted = True
                tenant.tasks.append(asyncio.create_task(self._halt(tenant)))
            elif tenant:
                self._uplink.send(NodeReports(reports=list(tenant.reports.values())))

    def _launch(self, launch: orders.Launch) -> None:
        tenant = self._tenants[launch.incarnation] = _Tenant(launch)
        self._uplink.renew_now()
        if (launch.nodes[0].pilot, launch.nodes[0].node) == (self._pilot, self._node):
            tenant.tasks.append(asyncio.create_task(self._lead(tenant)))

    def _evict(self, incarnation: Incarnation) -> None:
        self._stopped.add(incarnation)
        if tenant := self._tenants.pop(incarnation, None):
            for task in tenant.tasks:
                task.cancel()

    def _report(self, tenant: _Tenant, report: orders.Report) -> None:
        tenant.reports.pop(type(report), None)
        tenant.reports[type(report)] = report
        self._uplink.send(NodeReports(reports=[report]))

    async def _lead(self, tenant: _Tenant) -> None:
        launch, incarnation = tenant.launch, tenant.launch.incarnation
        program, run_s = launch.spec.programs[0].argv
        await tenant.leased.wait()
        try:
            done_s = float(await self._store.reader().get_manifest(launch.resume.root)) if launch.resume else 0.0
        except StoreError as error:
            return self._report(tenant, orders.Broken(incarnation=incarnation, reason=str(error), cause="data"))
        tenant.began_s = now_s() - done_s
        self._report(tenant, orders.Started(incarnation=incarnation))
        await asyncio.sleep(float(run_s) - done_s)
        root = await self._write_output(tenant)
        failure = "rank 0 exited with status 3" if program == "fail" else None
        exit_status = 3 if failure else 0
        self._report(
            tenant,
            orders.Exited(
                incarnation=incarnation, root=root, sites=[self._site], failure=failure, exit_status=exit_status
            ),
        )

    async def _halt(self, tenant: _Tenant) -> None:
        root = await self._write_output(tenant)
        self._report(tenant, orders.Halted(incarnation=tenant.launch.incarnation, root=root, sites=[self._site]))

    async def _write_output(self, tenant: _Tenant) -> str:
        while True:
            try:
                return await self._write(tenant, FINAL_CUT)
            except StoreError:
                await asyncio.sleep(0.5)

    async def _cut(self, tenant: _Tenant, order: orders.TakeCut) -> None:
        incarnation, lasting = order.incarnation, tenant.launch.spec.programs[0].argv[0] == "uncuttable"
        report: orders.Report
        try:
            if lasting:
                raise StoreError("it holds a socket open")
            root = await self._write(tenant, order.cut)
            report = orders.CutStored(incarnation=incarnation, cut=order.cut, root=root, sites=[self._site])
        except StoreError as error:
            report = orders.CutFailed(incarnation=incarnation, cut=order.cut, reason=str(error), lasting=lasting)
        self._report(tenant, report)

    async def _write(self, tenant: _Tenant, cut: int) -> str:
        """A snapshot is the seconds that the program has run."""
        writer = self._store.writer(self._site, Hold.of_cut(tenant.launch.incarnation, cut))
        state = await writer.put(secrets.token_bytes(4096))
        root = await writer.put_manifest(str(now_s() - (tenant.began_s or now_s())).encode(), chunks=[state])
        await writer.sync()
        return root
