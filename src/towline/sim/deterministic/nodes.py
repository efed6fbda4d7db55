"""A model of a proxy towards its agent, as `protocol/pilot.py` lays down."""

from collections import deque
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from towline.protocol.base import Endpoint, Incarnation, Refusal
from towline.protocol.orders import Gone, Launch, Order, Report, Stop
from towline.protocol.pilot import RELEASED, Join, NodeLease, NodeOrders, NodeReports, Release, RenewNodeLease, Warned
from towline.protocol.site import NodeInfo
from towline.sim.deterministic.kernel import End, Host, connect
from towline.site.events import ProxyMessage

if TYPE_CHECKING:
    from towline.sim.deterministic.agents import Agent
    from towline.sim.deterministic.world import World

RENEWALS_PER_LEASE = 4
HURRIED_RENEWAL_S = 0.4


@dataclass(eq=False)
class Tenant:
    """One incarnation's ranks on one node."""

    node: "Node"
    launch: Launch
    ranks: int
    leased_until_s: float = 0.0  # on the node's clock
    alive: bool = True
    reports: dict[type, Report] = field(default_factory=dict)

    @property
    def leased(self) -> bool:
        """A frozen process counts: it may thaw at any instant."""
        return self.alive and self.node.host.now_s < self.leased_until_s

    def report(self, report: Report) -> None:
        if self.alive:
            self.reports.pop(type(report), None)
            self.reports[type(report)] = report
            self.node.send(NodeReports(reports=[report]))


class Node:
    def __init__(self, world: "World", pilot: str, index: int, endpoint: Endpoint) -> None:
        self._world, self.pilot, self.index = world, pilot, index
        self.info = NodeInfo(endpoint=endpoint, slots=world.deployment.sites[endpoint.site].slots_per_node)
        self.host = Host(world.kernel, f"{pilot}/{index}", endpoint.site)
        self.tenants: dict[Incarnation, Tenant] = {}
        self.powered_off = False
        self._stopped: set[Incarnation] = set()
        self._uplink: tuple[End, Agent] | None = None
        self._asked_s: deque[float] = deque()  # when each unanswered call was sent
        self._born_s = self._heard_s = self.host.now_s
        self._killed_at_s: float | None = None
        self._hurrying = False
        self.host.start()
        self.host.soon(self._beat)

    def die(self, *, power_off: bool = False) -> None:
        if self.host.up:
            self.powered_off = power_off
            self.host.crash(silently=power_off)
            for tenant in self.tenants.values():
                tenant.alive = False
            self.tenants.clear()

    def warn(self, killed_in_s: float) -> None:
        self._killed_at_s = self.host.now_s + killed_in_s
        self.send(Warned(killed_in_s=killed_in_s))

    def send(self, message: ProxyMessage) -> None:
        if self._uplink:
            end, agent = self._uplink
            end.send(agent.hear_node, self, message)

    def hear_answer(self, end: End, answer: NodeLease | Refusal | None) -> None:
        asked_s = self._asked_s.popleft()
        if isinstance(answer, Refusal):
            return self.die() if answer.code == RELEASED else end.close()
        self._heard_s = self.host.now_s
        for incarnation in answer.incarnations if answer else ():
            if answer and (tenant := self.tenants.get(incarnation)):
                tenant.leased_until_s = max(tenant.leased_until_s, asked_s + answer.lease_s)
                self._world.checker.leased(tenant)
        fresh = [tenant for tenant in self.tenants.values() if not tenant.leased_until_s]
        if fresh and not self._hurrying:
            self._hurrying = True
            self.host.after(HURRIED_RENEWAL_S, self._renew)

    def hear_orders(self, _: End, message: NodeOrders | Release) -> None:
        if isinstance(message, Release):
            return self.die()
        for order in message.orders:
            self._obey(order)

    def _obey(self, order: Order) -> None:
        incarnation = order.incarnation
        tenant = self.tenants.get(incarnation)
        if isinstance(order, Stop):
            self._stopped.add(incarnation)
            if tenant:
                self.tenants.pop(incarnation).alive = False
            self.send(NodeReports(reports=[Gone(incarnation=incarnation)]))
        elif not isinstance(order, Launch):
            if tenant:
                self._world.gangs[incarnation].order(tenant, order)
        elif tenant:
            self.send(NodeReports(reports=list(tenant.reports.values())))
        elif incarnation not in self._stopped:
            place = [(place.pilot, place.node) for place in order.nodes].index((self.pilot, self.index))
            tenant = self.tenants[incarnation] = Tenant(self, order, len(order.nodes[place].ranks))
            self._world.gang_of(order).add(place, tenant)
            self._renew()

    def _beat(self) -> None:
        timing = self._world.deployment.timing
        if self.host.now_s > self._heard_s + timing.orphan_s:
            return self.die()
        self.host.after(timing.lease_s / RENEWALS_PER_LEASE, self._beat)
        if self._uplink is None and (agent := self._world.find_agent(self.host.site)):
            self._uplink = (connect(self.host, self._hung_up, agent.host, agent.node_hung_up), agent)
            self._call(self._join())
        self._renew()

    def _renew(self) -> None:
        self._hurrying = False
        self._call(RenewNodeLease(incarnations=list(self.tenants)))

    def _call(self, message: ProxyMessage) -> None:
        if self._uplink:
            self._asked_s.append(self.host.now_s)
            self.send(message)

    def _join(self) -> Join:
        return Join(
            pilot=self.pilot,
            node=self.index,
            instance=self.info.endpoint.address,
            info=self.info,
            up_s=self.host.now_s - self._born_s,
            incarnations=list(self.tenants),
            reports=[report for tenant in self.tenants.values() for report in tenant.reports.values()],
            killed_in_s=None if self._killed_at_s is None else max(0.0, self._killed_at_s - self.host.now_s),
        )

    def _hung_up(self, _: End) -> None:
        self._uplink = None
        self._asked_s.clear()
