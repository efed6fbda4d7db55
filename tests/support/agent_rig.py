"""An AgentState on a made-up clock, with a queue, a coordinator and proxies that tests control."""

import itertools

from towline.protocol.base import Endpoint, Incarnation
from towline.protocol.deployment import Timing
from towline.protocol.jobs import JobSpec, Program
from towline.protocol.orders import Accepted, Assignment, Launch
from towline.protocol.pilot import Join, NodeOrders, RenewNodeLease
from towline.protocol.providers import Listed
from towline.protocol.site import NodeInfo, RequestPilot, SiteLease, SiteOrders
from towline.site import events as ev
from towline.site.saved_state import SavedState
from towline.site.state import AgentState

TIMING = Timing(lease_s=20, patience_s=90)
POLL_S = 30.0
RUN = Incarnation("1", 1)


def endpoint(pilot, node):
    return Endpoint("here", f"{pilot}.{node}:1")


def launch_of(incarnation, *nodes):
    spec = JobSpec(programs=[Program(ranks=len(nodes), argv=["x"], executable="x")], inputs="0" * 64)
    assignments = [
        Assignment(pilot=pilot, node=node, endpoint=endpoint(pilot, node), held=[rank])
        for rank, (pilot, node) in enumerate(nodes)
    ]
    return Launch(incarnation=incarnation, user="u", spec=spec, nodes=assignments, input_sites=[])


class Rig:
    def __init__(self, has_standby=False):
        self.now_s, self.term, self.has_standby = 1000.0, 1, has_standby
        self.longest_lease_s = TIMING.lease_s
        self.queue = {}
        self.queue_down = self.queue_hides = self.submit_times_out = self.disk_full = False
        self.refusal, self.least_poll_gap_s = None, 0.0
        self.submitted, self.cancelled, self.polls = [], [], 0
        self.firewalled = set()  # the nodes to which no lifeline can be tied
        self.leased, self.renews, self.unbroken_only = [], True, False
        self.nodes_of = {}  # by incarnation
        self.pilots, self.reports, self.problem, self.hung_up = {}, [], None, None
        self.disk, self.accepted = SavedState(), []
        self.numbers = itertools.count()
        self.start()
        self.connect()
        self.advance(TIMING.lease_s)  # past the lease that a new agent assumes

    def start(self):
        self.links, self.inboxes, self.beating, self.lifelines = {}, {}, set(), set()
        self.state = AgentState("here", TIMING, POLL_S, self.disk, self.now_s, self.has_standby)
        self.give(ev.Tick())

    def connect(self):
        self.give(ev.Connection())

    def give(self, event):
        """Returns the answer to a proxy's call."""
        answer, events = None, [event]
        while events:
            for instruction in self.state.handle(events.pop(0), self.now_s):
                if isinstance(instruction, ev.Answer):
                    answer = instruction.reply
                elif result := self.carry_out(instruction):
                    events.append(result)
        return answer

    def carry_out(self, instruction):
        match instruction:
            case ev.Greet(hello):
                self.hello, self.pilots = hello, {news.id: news for news in hello.pilots}
                return ev.Greeting(self.term, self.longest_lease_s)
            case ev.Renew() if self.renews:
                nodes = [self.nodes_of.get(incarnation, []) for incarnation in self.leased]
                lease = SiteLease(term=self.term, lease_s=TIMING.lease_s, incarnations=list(self.leased), nodes=nodes)
                lease.unbroken_only = self.unbroken_only
                return ev.Renewal(lease)
            case ev.Tell(news):
                self.pilots |= {pilot.id: pilot for pilot in news.pilots}
                self.accepted += [each.incarnation for each in news.reports if isinstance(each, Accepted)]
                self.reports += [each for each in news.reports if not isinstance(each, Accepted)]
                self.problem = news.problem
            case ev.HangUp(reason):
                self.hung_up = reason
                return ev.Disconnection()
            case ev.Send(link, message):
                self.inboxes[link] += message.orders if isinstance(message, NodeOrders) else [message]
            case ev.TieLifeline(node) if node in self.firewalled:
                return ev.LifelineEnd(node, died=False)
            case ev.TieLifeline(node):
                self.lifelines.add(node)
            case ev.Submit(request):
                return self.submit(request)
            case ev.Poll():
                self.polls += 1
                listing = [] if self.queue_hides else list(self.queue.values())
                answer = ev.PollResult(listing, least_gap_s=self.least_poll_gap_s)
                return ev.PollResult([], "down") if self.queue_down else answer
            case ev.Cancel(pilot) if not self.queue_down:
                self.cancelled.append(pilot)
                self.queue.pop(pilot, None)
            case ev.Save(memory):
                self.disk = self.disk if self.disk_full else memory
                return ev.SaveResult("no space" if self.disk_full else None)
        return None

    def submit(self, request):
        self.submitted.append(request.id)
        if self.queue_down or self.refusal:
            return ev.SubmitResult(request.id, self.refusal or "down", refused=bool(self.refusal))
        self.queue[request.id] = Listed(id=request.id, state="queued", nodes=request.nodes)
        return ev.SubmitResult(request.id, "it timed out" if self.submit_times_out else None)

    def advance(self, seconds):
        until_s = self.now_s + seconds
        while self.now_s < until_s:
            self.now_s = min(until_s, max(self.state.wake_at_s, self.now_s + 1e-3))
            self.give(ev.Tick())
            for node in sorted(self.beating):
                self.say(node, RenewNodeLease(incarnations=[]))

    def order(self, *orders, term=None):
        self.give(SiteOrders(term=term or self.term, orders=list(orders)))
        self.advance(0.01)

    def join(self, node, instance="first", **fields):
        link = self.links[node] = next(self.numbers)
        self.inboxes[link] = []
        self.beating.add(node)
        info = NodeInfo(endpoint=endpoint(*node), slots=2, cpu_flags=["sse2"])
        return self.say(node, Join(pilot=node[0], node=node[1], instance=instance, info=info, up_s=1.0, **fields))

    def say(self, node, message):
        return self.give(ev.FromProxy(self.links[node], message))

    def inbox(self, node):
        return self.inboxes[self.links[node]]

    def lose(self, node, died):
        """Its connection closes. Its lifeline ends too, unless `died` is None."""
        self.beating.discard(node)
        self.give(ev.ProxyHangUp(self.links[node]))
        if died is not None and node in self.lifelines:
            self.lifelines.remove(node)
            self.give(ev.LifelineEnd(node, died))

    def run_pilot(self, id, nodes=1, wall_s=None):
        self.order(RequestPilot(id=id, nodes=nodes, wall_s=wall_s))
        self.queue[id] = Listed(id=id, state="running", nodes=nodes)
        for node in range(nodes):
            self.join((id, node))
        self.advance(POLL_S / 4)

    def launch(self, incarnation, *nodes):
        self.leased.append(incarnation)
        self.nodes_of[incarnation] = list(nodes)
        self.order(launch_of(incarnation, *nodes))

    def lease(self, node, incarnation=RUN):
        return self.say(node, RenewNodeLease(incarnations=[incarnation]))

    def told(self, kind):
        return [report for report in self.reports if isinstance(report, kind)]
