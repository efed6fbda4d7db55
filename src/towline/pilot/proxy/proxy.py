"""The daemon on one node of a pilot: it takes its agent's orders, and keeps the reports that answer them."""

import asyncio
import contextlib
import logging
import secrets

from msgspec.structs import replace

from towline.host.clock import now_s
from towline.host.heap import release_unused_memory
from towline.host.tasks import Tasks
from towline.net import lifeline
from towline.net.channel import Channel
from towline.net.link import Link
from towline.net.network import Network
from towline.pilot.node.resources import NodeResources
from towline.pilot.proxy.early_launches import EarlyLaunches, GivenUp
from towline.pilot.proxy.hosted_launch import HostedLaunch
from towline.pilot.proxy.uplink import Uplink
from towline.protocol.base import Incarnation, PilotId, Refusal
from towline.protocol.causes import Node, NodeFault, NodeUnavailable
from towline.protocol.looking import ListFiles, ReadFile
from towline.protocol.looks import GetLooks
from towline.protocol.orders import Broken, EarlyLaunch, Gone, Launch, Report, Stop
from towline.protocol.pilot import Checked, Join, NodeOrders, NodeReports, Release, Warned
from towline.protocol.site import Ailment, NodeInfo
from towline.protocol.snapshot import Follow
from towline.protocol.stacks import GetStacks

log = logging.getLogger(__name__)

MAX_TOMBSTONES = 10_000
_COLLECT_AFTER_S = 1.0
_VACATED_EVERY_S = 0.05


class Proxy:
    def __init__(
        self, network: Network, node_resources: NodeResources, pilot: PilotId, node: int, started_s: float
    ) -> None:
        self._node_resources, self._pilot, self._node, self._started_s = node_resources, pilot, node, started_s
        self._instance = secrets.token_hex(8)
        self._uplink = Uplink(network, self)
        node_resources.ends_at_s = self._uplink.ends_at_s
        self._hosted: dict[Incarnation, HostedLaunch] = {}
        self._early = EarlyLaunches(node_resources, self._free_slots, self._report)
        self._reports: dict[Incarnation, dict[type, Report]] = {}
        self._stopped: dict[Incarnation, None] = {}  # oldest first
        self._tasks = Tasks(lambda error: log.error("a task failed", exc_info=error))
        self._stops: set[asyncio.Task[None]] = set()
        self._collection_at = 0.0  # by the loop's clock
        self._ended: asyncio.Future[str] = asyncio.get_running_loop().create_future()

    async def run(self, info: NodeInfo) -> None:
        """Returns with no process of any job left."""
        self._info, health = info, self._node_resources.health
        info.ailment, health.on_change = health.ailment, self._note_ailment
        self._node_resources.shared_chunks.address = info.endpoint.address
        self._tasks.start(self._keep_uplink())
        log.info("ending: %s", await self._ended)
        for incarnation in list(self._hosted):
            self._stop(incarnation)
        await asyncio.gather(self._early.close(), *self._stops, return_exceptions=True)
        await self._tasks.close()

    async def _keep_uplink(self) -> None:
        try:
            self.end(await self._uplink.run())
        finally:
            self.end("its connection to the agent failed")

    def end(self, reason: str) -> None:
        if not self._ended.done():
            self._ended.set_result(reason)

    def _note_ailment(self, ailment: Ailment | None) -> None:
        self._info = replace(self._info, ailment=ailment)
        self._uplink.send(Checked(ailment=ailment))
        if ailment and ailment.kind == "disk":
            self._tasks.start(self._try_to_recover())

    async def _try_to_recover(self) -> None:
        """Jobs' files and software may be what fills the disk, and no launch will come to clear that away."""
        resources = self._node_resources
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            stack.callback(resources.software.use(None))
            await resources.software.make_room(resources.cache_dir)
        resources.health.doubt()

    def warn(self, killed_in_s: float) -> None:
        self._node_resources.warned_at_s = self._node_resources.warned_at_s or now_s()
        if self._node_resources.killed_at_s is None or now_s() + killed_in_s < self._node_resources.killed_at_s:
            self._node_resources.killed_at_s = now_s() + killed_in_s
            log.info("warned of a kill in %g s", killed_in_s)
            self._uplink.send(Warned(killed_in_s=killed_in_s))

    async def vacate(self, killed_in_s: float) -> None:
        """Returns once every job here has been stopped. Only the coordinator knows when their cuts count."""
        self.warn(killed_in_s)
        while self.incarnations():
            await asyncio.sleep(_VACATED_EVERY_S)

    def join(self) -> Join:
        killed_at_s = self._node_resources.killed_at_s
        return Join(
            pilot=self._pilot,
            node=self._node,
            instance=self._instance,
            info=self._info,
            up_s=now_s() - self._started_s,
            incarnations=list(self._hosted),
            reports=[report for reports in self._reports.values() for report in reports.values()],
            killed_in_s=None if killed_at_s is None else max(0.0, killed_at_s - now_s()),
        )

    def incarnations(self) -> list[Incarnation]:
        return [incarnation for incarnation, hosted in self._hosted.items() if not hosted.stopping]

    def extend_lease(self, incarnation: Incarnation, until_s: float) -> None:
        if (hosted := self._hosted.get(incarnation)) and not hosted.stopping:
            hosted.on_node.lease_until(until_s)

    def obey(self, message: NodeOrders | Release) -> None:
        if isinstance(message, Release):
            return self.end("it was released")
        for order in message.orders:
            if isinstance(order, Launch):
                self._launch(order)
            elif isinstance(order, EarlyLaunch):
                if (node := self._place_in(order.launch)) is not None and not self._ended.done():
                    self._early.obey(order, node)
            elif isinstance(order, Stop):
                self._stop(order.incarnation)
            elif (hosted := self._hosted.get(order.incarnation)) and hosted.lead:
                hosted.lead.order(order)

    def _report(self, report: Report) -> None:
        if isinstance(report, Broken):
            self._node_resources.health.doubt()
        if (kept := self._reports.get(report.incarnation)) is not None:
            kept.pop(type(report), None)  # so that they stay in the order of their making
            kept[type(report)] = report
        self._uplink.send(NodeReports(reports=[report]))

    def _launch(self, launch: Launch) -> None:
        incarnation = launch.incarnation
        if incarnation in self._stopped or self._ended.done():
            return
        if incarnation in self._reports:
            return self._uplink.send(NodeReports(reports=list(self._reports[incarnation].values())))
        self._reports[incarnation] = {}
        info = self._info
        name = Node(info.endpoint.site, self._pilot, self._node, info.endpoint.address, info.host_name)
        if (node := self._place_in(launch)) is None:  # a new agent mistook this proxy for the pilot's earlier one
            reason = f"the queue has started pilot {self._pilot} afresh"
            return self._report(Broken(incarnation=incarnation, cause=NodeUnavailable(reason, name)))
        try:
            hosted = self._early.hand_over(launch, node) or HostedLaunch(
                self._node_resources, launch, node, self._report
            )
        except GivenUp as error:
            return self._report(Broken(incarnation=incarnation, cause=NodeUnavailable(str(error), name)))
        except (OSError, ValueError, Refusal) as error:
            reason = f"pilot {self._pilot} could not take it: {error}"
            return self._report(Broken(incarnation=incarnation, cause=NodeFault(reason, name)))
        log.info("launching as node %d of %d", node, len(launch.nodes), extra=hosted.on_node.facts)
        self._hosted[incarnation] = hosted
        hosted.launch(launch)
        self._uplink.renew_now()

    def _place_in(self, launch: Launch) -> int | None:
        places = [(place.pilot, place.node, place.endpoint) for place in launch.nodes]
        own = self._pilot, self._node, self._info.endpoint
        return places.index(own) if own in places else None

    def _free_slots(self) -> int:
        return self._node_resources.slots - sum(hosted.slots for hosted in self._hosted.values())

    def _stop(self, incarnation: Incarnation) -> None:
        self._stopped[incarnation] = None
        if len(self._stopped) > MAX_TOMBSTONES:
            del self._stopped[next(iter(self._stopped))]
        if not (hosted := self._hosted.get(incarnation)):
            self._forget(incarnation)
        elif not hosted.stopping:
            hosted.stopping = self._tasks.start(self._evict(incarnation, hosted))
            self._stops.add(hosted.stopping)
            hosted.stopping.add_done_callback(self._evicted)

    async def _evict(self, incarnation: Incarnation, hosted: HostedLaunch) -> None:
        health = self._node_resources.health
        await hosted.stop()
        if hosted.on_node.has_had_trouble:  # the coordinator judges that once it has heard Gone
            await health.examine()
        del self._hosted[incarnation]
        self._forget(incarnation)
        self._early.advance()
        log.info("stopped", extra=hosted.on_node.facts)
        await hosted.on_node.clean_up()
        if health.ailment and health.ailment.kind == "disk":
            await self._try_to_recover()

    def _evicted(self, stopping: asyncio.Task[None]) -> None:
        self._stops.discard(stopping)
        # The parts refer to each other, so their mappings would stay until a full collection, which may be hours off.
        loop = asyncio.get_running_loop()
        if self._collection_at < loop.time() + _COLLECT_AFTER_S:  # members that end together share one
            self._collection_at = loop.time() + 2 * _COLLECT_AFTER_S
            loop.call_at(self._collection_at, release_unused_memory)

    def _forget(self, incarnation: Incarnation) -> None:
        self._reports.pop(incarnation, None)
        self._report(Gone(incarnation=incarnation))

    async def answer(self, link: Link) -> None:
        """Serves one caller at the proxy's port."""
        if link.peer.role == "proxy":
            await self._node_resources.peer_connections.answer(link)
        elif link.peer.role == "agent":
            await lifeline.hold(link, self._instance)
        elif link.peer.is_person:
            await Channel(link, Follow | ListFiles | ReadFile | GetLooks | GetStacks, self._show).wait_closed()
        else:
            link.close()

    async def _show(self, channel: Channel, request: Follow | ListFiles | ReadFile | GetLooks | GetStacks) -> object:
        hosted = self._hosted.get(request.incarnation)
        if (
            not hosted
            or not hosted.lead
            or hosted.stopping
            or not channel.peer.may_see(hosted.on_node.context.launch.user)
        ):
            raise Refusal(f"job {request.incarnation.job} is not led from here", "not_here")
        if isinstance(request, Follow):
            return await hosted.lead.follow(request)
        if isinstance(request, GetStacks):
            return await hosted.lead.stacks()
        if isinstance(request, GetLooks):
            return await hosted.lead.looks()
        if not (files := getattr(hosted.on_node, "files", None)):
            raise Refusal(f"job {request.incarnation.job} is still starting", "not_here")
        try:
            return await files.looking.answer(request, channel.closed)
        finally:  # that a file is missing is news too
            await hosted.lead.position.before_showing_files()
