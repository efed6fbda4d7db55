"""A site's real agent state, driven as `site/acting.py` drives it."""

import itertools
from typing import TYPE_CHECKING

from towline.protocol.base import Endpoint
from towline.protocol.identity import Identity
from towline.protocol.site import SiteLease, SiteOrders, Welcome
from towline.sim.deterministic.kernel import End, Host, connect
from towline.site import events as ev
from towline.site.memory import Memory
from towline.site.state import AgentState

if TYPE_CHECKING:
    from towline.sim.deterministic.nodes import Node
    from towline.sim.deterministic.replicas import Leader
    from towline.sim.deterministic.world import World

POLL_S = 8.0
TICKS_PER_LEASE = 5  # fewer than it asks for, to keep a run short


class Agent:
    def __init__(self, world: "World", site: str, index: int) -> None:
        self._world, self._kernel = world, world.kernel
        self.identity = Identity("agent", str(index), site)
        self.host = Host(world.kernel, f"agent-{site}-{index}", site)
        self.saved = [Memory()]  # every version that its disk has held

    def start(self, memory: Memory) -> None:
        self.host.start()
        site, deployment = self.host.site, self._world.deployment
        has_standby = len(deployment.sites[site].agents) > 1
        self._state = AgentState(site, deployment.timing, POLL_S, memory, self.host.now_s, has_standby)
        self._uplink: End | None = None
        self._leader: Leader | None = None
        self._asked_s: float | None = None
        self._links: dict[End, int] = {}
        self._nodes: dict[int, tuple[End, Node]] = {}
        self._lifelines: dict[Endpoint, ev.NodeKey] = {}
        self._numbers = itertools.count()
        self._speaking = False
        self._tick()

    def hear_welcome(self, _: End, welcome: Welcome) -> None:
        self._asked_s = None
        self._handle(ev.Greeting(welcome.term))

    def hear_lease(self, _: End, lease: SiteLease) -> None:
        self._asked_s = None
        self._handle(ev.Renewal(lease))

    def hear_orders(self, _: End, orders: SiteOrders) -> None:
        self._handle(orders)

    def hear_node(self, end: End, node: "Node", message: ev.ProxyMessage) -> None:
        if end not in self._links:
            self._links[end] = next(self._numbers)
            self._nodes[self._links[end]] = (end, node)
        self._handle(ev.FromProxy(self._links[end], message))

    def node_hung_up(self, end: End) -> None:
        if (link := self._links.pop(end, None)) is not None:
            self.host.after(0.1, self._feel, self._nodes.pop(link)[1].info.endpoint)
            self._handle(ev.ProxyHangUp(link))

    def _tick(self) -> None:
        lease_s = self._world.deployment.timing.lease_s
        self.host.after(lease_s / TICKS_PER_LEASE, self._tick)
        self._handle(ev.Tick())
        if self._uplink and self._asked_s is not None and self.host.now_s > self._asked_s + lease_s:
            self._uplink.close()
        if self._uplink is None and self._state.ready and (leader := self._world.find_leader(self.host.site)):
            self._leader, self._uplink = leader, connect(self.host, self._hung_up, leader.host, leader.hung_up)
            self._handle(ev.Connection())

    def _hung_up(self, _: End) -> None:
        self._uplink = self._leader = self._asked_s = None
        self._handle(ev.Disconnection())

    def _handle(self, event: ev.Event) -> None:
        for instruction in self._state.handle(event, self.host.now_s):
            self._carry_out(instruction)
        if self._state.wake_at_s < self.host.now_s + 0.01 and not self._speaking and isinstance(event, _NEWS):
            self._speaking = True
            self.host.after(0.02, self._speak)

    def _speak(self) -> None:
        self._speaking = False
        self._handle(ev.Tick())

    def _carry_out(self, instruction: ev.Instruction) -> None:
        queue, uplink, leader = self._world.queues[self.host.site], self._uplink, self._leader
        match instruction:
            case ev.Answer(link, reply):
                end, node = self._nodes[link]
                end.send(node.hear_answer, reply)
            case ev.Send(link, message) if link in self._nodes:
                end, node = self._nodes[link]
                end.send(node.hear_orders, message)
            case ev.Greet(hello) if uplink and leader:
                self._asked_s = self.host.now_s
                uplink.send(leader.hear_hello, self, hello)
            case ev.Renew() if uplink and leader:
                self._asked_s = self.host.now_s
                uplink.send(leader.hear_renewal, self)
            case ev.Tell(news) if uplink and leader:
                uplink.send(leader.hear_news, self, news)
            case ev.HangUp() if uplink:
                self.host.soon(uplink.close)
            case ev.TieLifeline():
                self.host.after(0.1, self._tie, instruction)
            case ev.Submit(request):
                self.host.soon(self._handle, queue.submit(request))
            case ev.Poll():
                self.host.soon(self._handle, queue.poll())
            case ev.Cancel(pilot):
                queue.cancel(pilot)
            case ev.Save(memory):
                self.host.soon(self._save, memory)

    def _tie(self, tie: ev.TieLifeline) -> None:
        if self._world.queues[self.host.site].probe(tie.endpoint):
            self._lifelines[tie.endpoint] = tie.node
        else:
            self._handle(ev.LifelineEnd(tie.node, died=False))

    def _feel(self, endpoint: Endpoint) -> None:
        if self._world.queues[self.host.site].probe(endpoint) is False and endpoint in self._lifelines:
            self._handle(ev.LifelineEnd(self._lifelines.pop(endpoint), died=True))

    def _save(self, memory: Memory) -> None:
        self.saved.append(memory)
        self._handle(ev.SaveResult())


_NEWS = (ev.FromProxy, ev.LifelineEnd, ev.PollResult, ev.SubmitResult, SiteOrders)
