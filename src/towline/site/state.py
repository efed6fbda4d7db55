"""An acting agent, as a pure function of events and time: it touches no socket, disk or clock.

Make one when an agent starts to act, from what it last saved. Give it a Tick at once, and whenever the clock reaches
`wake_at_s`. Carry out the instructions in order.
"""

import math
from typing import assert_never

from msgspec.structs import replace

from towline.protocol.base import PilotId, Refusal
from towline.protocol.deployment import Timing
from towline.protocol.orders import EarlyLaunch, Launch, Order, Report, Stop
from towline.protocol.pilot import RELEASED, Checked, Join, NodeOrders, NodeReports, RenewNodeLease, Warned
from towline.protocol.providers import PilotRequest
from towline.protocol.site import ReleasePilot, RequestPilot, SiteHello, SiteNews, SiteOrders
from towline.site import events as ev
from towline.site.budget import Budget
from towline.site.leases import Leases
from towline.site.pilot import Pilot
from towline.site.pilots import Pilots
from towline.site.requests import Requests
from towline.site.saved_state import SavedState

_BATCH_S = 0.005  # news goes out at once after a lull, and at most this often in a rush
_SPENDING_STEP = 0.001  # what is spent of a budget is saved whenever it has changed by this share


class AgentState:
    def __init__(
        self, site: str, timing: Timing, poll_s: float, memory: SavedState, now_s: float, has_standby: bool = False
    ) -> None:
        self.ready = False  # to greet a coordinator: it has found out what runs here, or has waited long enough
        self.highest_term, self._takeovers = memory.highest_term, memory.takeovers
        self._highest_promise, self._obeyed = memory.highest_promise, (0, 0)
        self._records_id, self._spent_slot_s = memory.records_id, memory.spent_slot_s
        self._spent_until_at = memory.spent_until_at
        self.seen_at_s: dict[PilotId, float] = {}  # when pilots last ran, before this agent began
        self._timing, self._has_standby = timing, has_standby
        self._out: list[ev.Instruction] = []
        self._orders: dict[int, list[Order]] = {}

        self.pilots = Pilots(timing, self._out.append, self._pilot_changed)
        self.pilots.live = {known.request.id: Pilot.recall(known, memory.cpus, now_s) for known in memory.pilots}
        self.requests = Requests(self.pilots, timing, poll_s, self._out.append)
        self.leases = Leases(site, timing, self._order, self._report)
        self.leases.highest_epochs.update(memory.highest_epochs)
        self.leases.assume_leased(now_s)
        self.budget = Budget(self.pilots, self.leases, timing, now_s)

        self._now_s = self._began_at_s = self._greeted_at_s = self._review_at_s = now_s
        self._connected = self._welcomed = False
        self._renew_at_s = now_s
        self._renewal_asked_at_s: float | None = None
        self._changed: dict[PilotId, Pilot] = {}
        self._reports: list[Report] = []
        self._told_problem: str | None = None
        self._told_at_s = float("-inf")

        self._unsaved = True
        self._saving: list[Launch] | None = None  # the launches that wait for the write under way
        self._to_launch: list[Launch] = []  # the launches that wait for the next write
        self._unsaved_requests: dict[PilotId, bool] = {}  # and whether the write under way has each
        self._save_at_s = now_s
        self._disk_problem: str | None = None

    @property
    def wake_at_s(self) -> float:
        if self._welcomed and (self._changed or self._reports):
            return min(self._review_at_s, self._told_at_s + _BATCH_S)
        return self._review_at_s

    def memory(self) -> SavedState:
        cpus: dict[tuple[str, ...], int] = {}
        pilots = [pilot.known(cpus) for pilot in self.pilots.live.values() if pilot.request.nodes]
        return SavedState(
            takeovers=self._takeovers,
            highest_term=self.highest_term,
            highest_promise=self._highest_promise,
            records_id=self._records_id,
            spent_slot_s=self._spent_slot_s,
            spent_until_at=self._spent_until_at,
            highest_epochs=dict(self.leases.highest_epochs),
            pilots=pilots,
            cpus=[list(flags) for flags in cpus],
        )

    def handle(self, event: ev.Event, now_s: float) -> list[ev.Instruction]:
        if now_s - self._review_at_s > self._timing.agent_frozen_s:
            self.pilots.excuse_silence(now_s)
        self._now_s, self.pilots.is_trusted = now_s, self.leases.is_established(now_s)
        self._apply(event, now_s)
        if now_s >= self._review_at_s:
            self._review(now_s)
        self.ready = self.ready or now_s - self._began_at_s > self._timing.agent_ready_s or self._has_heard_all()
        self.requests.advance(now_s)
        self._save(now_s)
        self._speak(now_s)
        instructions = self._out + [ev.Send(link, NodeOrders(orders=orders)) for link, orders in self._orders.items()]
        self._out.clear()
        self._orders = {}
        return instructions

    def _apply(self, event: ev.Event, now_s: float) -> None:
        match event:
            case ev.Tick():
                pass
            case ev.FromProxy():
                self._from_proxy(event.link, event.message, now_s)
            case ev.ProxyHangUp():
                self.pilots.hang_up(event.link)
            case ev.LifelineEnd():
                self.pilots.lifeline_ended(event.node, event.died, now_s)
                if self.pilots.is_written_off(event.node):
                    self.leases.node_died(event.node, now_s)
            case ev.Connection():
                self._greet(now_s)
            case ev.Disconnection():
                self._connected, self._welcomed, self._renewal_asked_at_s = False, False, None
            case ev.Greeting():
                self.leases.allow_for(event.longest_lease_s)
                if self._accept_term(event.term, now_s) and event.has_rival:
                    self.leases.assume_leased(now_s)
            case ev.Renewal():
                asked_at_s, self._renewal_asked_at_s = self._renewal_asked_at_s, None
                if asked_at_s is not None and self._accept_term(event.lease.term, now_s):
                    self.leases.renew(event.lease, asked_at_s, now_s)
                    self.budget.renew(event.lease.budget_left_slot_s, now_s)
                    self._note_promise(event.lease.promise, now_s)
                    if not math.isclose(event.lease.spent_slot_s, self._spent_slot_s, rel_tol=_SPENDING_STEP):
                        self._spent_slot_s, self._unsaved = event.lease.spent_slot_s, True
                        self._spent_until_at = event.lease.spent_until_at
                    if event.lease.records_id and not self._records_id:
                        self._records_id, self._unsaved = event.lease.records_id, True
            case SiteOrders():
                if self._accept_term(event.term, now_s):
                    self._obeyed = (event.term, event.revision)
                    self._note_promise(event.promise, now_s)
                    for order in event.orders:
                        self._obey(order, now_s)
            case ev.SubmitResult():
                self.requests.submitted(event, now_s)
            case ev.PollResult():
                self.requests.polled(event, now_s)
            case ev.SaveResult():
                self._saved(event.error, now_s)
            case _:
                assert_never(event)

    def _note_promise(self, promise: int, now_s: float) -> None:
        """It is saved at once, since the next command may be the `down` before a restore."""
        if promise > self._highest_promise:
            self._highest_promise, self._unsaved, self._save_at_s = promise, True, now_s

    def _review(self, now_s: float) -> None:
        self._review_at_s = now_s + self._timing.agent_review_s
        self.pilots.review(now_s)
        self.leases.review(now_s)
        self.budget.review(now_s)
        for key in self.leases.deaf_nodes(now_s - self._timing.deaf_proxy_s):
            pilot, node = self.pilots.get(key[0]), self.pilots.node(key)
            if pilot and node and now_s - node.heard_at_s < self._timing.quiet_proxy_s:
                self.pilots.fail_node(pilot, key[1], f"node {key[1]} does not acknowledge a launch", now_s)

    def _has_heard_all(self) -> bool:
        return self.requests.has_polled and all(
            pilot.whole and all(node.link is not None for node in pilot.kept_nodes.values())
            for pilot in self.pilots.live.values()
            if pilot.nodes or pilot.starting_at_s is not None
        )

    def _greet(self, now_s: float) -> None:
        self._connected, self._welcomed, self._renewal_asked_at_s = True, False, None
        self._changed, self._reports, self._told_problem, self._greeted_at_s = {}, [], None, now_s
        pilots = [*self.pilots.ended.values(), *(pilot for pilot in self.pilots.live.values() if pilot.request.nodes)]
        hello = SiteHello(
            pilots=[pilot.news(now_s) for pilot in pilots],
            incarnations=list(self.leases.runs),
            reports=[report for run in self.leases.runs.values() for report in run.reports.values()],
            highest_term=self.highest_term,
            highest_promise=self._highest_promise,
            highest_epochs=dict(self.leases.highest_epochs),
            obeyed=self._obeyed,
            heard_all=self._has_heard_all(),
            records_id=self._records_id,
            spent_slot_s=self._spent_slot_s,
            spent_until_at=self._spent_until_at,
            seen_ago_s={pilot: now_s - at_s for pilot, at_s in self.seen_at_s.items()},
            was_leased=now_s < self.leases.leased_until_s,
        )
        self._out.append(ev.Greet(hello))

    def _accept_term(self, term: int, now_s: float) -> bool:
        if not self._connected:
            return False
        if term < self.highest_term:
            self._connected = self._welcomed = False
            self._out.append(ev.HangUp(f"the coordinator has term {term}, but this site has seen {self.highest_term}"))
            return False
        if term > self.highest_term:
            self.highest_term, self._unsaved = term, True
        if not self._welcomed:
            self._welcomed, self._renew_at_s = True, now_s
            if now_s - self._greeted_at_s > self._timing.deadline_precision_s:  # so its deadlines are stale
                self._changed |= {id: pilot for id, pilot in self.pilots.live.items() if pilot.state == "running"}
            if self._has_standby:  # until this moment the coordinator may have been leasing to another agent
                self.leases.assume_leased(now_s)
        return True

    def _obey(self, order: RequestPilot | ReleasePilot | Order, now_s: float) -> None:
        match order:
            case RequestPilot():
                request = PilotRequest(id=order.id, nodes=order.nodes, wall_s=order.wall_s, exclude=order.exclude)
                self._request(request, now_s)
            case ReleasePilot():
                pilot = self.pilots.get(order.id) or self.pilots.add(PilotRequest(id=order.id, nodes=0), now_s)
                self.pilots.end(pilot, "released", "", now_s)
                self._note(pilot)
            case Launch():
                self._launch(order, now_s)
            case EarlyLaunch():
                for node in self.leases.nodes_of(order.launch):
                    self._order(node, order)
            case Stop():
                self.leases.stop(order.incarnation, now_s)
                self._forget_dead_nodes(now_s)
            case _:
                self.leases.tell_lead(order)

    def _request(self, request: PilotRequest, now_s: float) -> None:
        pilot = self.pilots.get(request.id)
        if pilot is None:
            pilot = self.pilots.add(request, now_s)
            self.requests.add(pilot)
            # Saved at once, and acknowledged only then. If a restart forgot an acknowledged request, the coordinator
            # would wait `patience_s` for a pilot that is in no queue.
            self._unsaved, self._save_at_s, self._unsaved_requests[request.id] = True, now_s, False
        elif not pilot.request.nodes and pilot.state != "ended":
            pilot.request = request
            self.pilots.start_if_whole(pilot, now_s)
        self._note(pilot)

    def _launch(self, launch: Launch, now_s: float) -> None:
        if not self.leases.admit(launch, now_s):
            return
        self.leases.include(launch, self._obeyed)
        for id in dict.fromkeys(id for id, _ in self.leases.nodes_of(launch)):
            if id in self.pilots.ended:
                self.leases.pilot_ended(id, self.pilots.ended[id].end or "lost", "before the launch")
        if all(launch.incarnation != waiting.incarnation for waiting in self._to_launch):
            self._to_launch.append(launch)
        self._unsaved, self._renew_at_s = True, now_s

    def _forget_dead_nodes(self, now_s: float) -> None:
        """Nodes may have died before a launch named them."""
        for key in [key for run in self.leases.runs.values() if run.stopped for key in run.holders]:
            if self.pilots.is_written_off(key):
                self.leases.node_died(key, now_s)

    def _from_proxy(self, link: int, message: ev.ProxyMessage, now_s: float) -> None:
        if isinstance(message, Join):
            try:
                self.pilots.join(link, message, now_s)
            except Refusal as refusal:
                self._out.append(ev.Answer(link, refusal))
                return
        key = self.pilots.links.get(link)
        pilot = self.pilots.get(key[0]) if key else None
        if not key or not pilot:
            if isinstance(message, RenewNodeLease):
                self._out.append(ev.Answer(link, Refusal("this connection has not joined, or has been replaced")))
            return
        self.pilots.heard(key, pilot, now_s)
        match message:
            case Join():
                self._out.append(ev.Answer(link, None))
                self.leases.excuse_absence(key)
                for incarnation in message.incarnations:
                    self.leases.adopt(key, incarnation, now_s)
            case RenewNodeLease() if pilot.state == "ended" or pilot.nodes[key[1]].info.is_lost:
                self._out.append(ev.Answer(link, Refusal(f"pilot {pilot.id} has ended on this node", RELEASED)))
            case RenewNodeLease():
                lease = self.leases.grant(key, message.incarnations, now_s)
                lease.paid_for_s = self.budget.paid_for_s(now_s)
                lease.ends_in_s = None if pilot.deadline_s is None else pilot.deadline_s - now_s
                self._out.append(ev.Answer(link, lease))
            case Checked():
                self.pilots.note_info(pilot, key[1], replace(pilot.nodes[key[1]].info, ailment=message.ailment))
            case Warned() if not pilot.nodes[key[1]].info.is_lost:
                self.pilots.warn(pilot, now_s + message.killed_in_s)
        if isinstance(message, Join | NodeReports):
            for report in message.reports:
                self.leases.reported(key, report, now_s)

    def _pilot_changed(self, pilot: Pilot) -> None:
        self._unsaved = True
        self._note(pilot)
        if pilot.state == "running":
            self.requests.success()
        elif pilot.state == "ended":
            self.leases.pilot_ended(pilot.id, pilot.end or "lost")
            if (pilot.end == "lost" or (pilot.end == "refused" and pilot.listed)) and not pilot.whole:
                self.requests.setback(f"pilot {pilot.id} never ran: {pilot.detail}", self._now_s)
        for key in filter(self.pilots.is_written_off, [(pilot.id, index) for index in pilot.nodes]):
            self.leases.node_died(key, self._now_s)

    # While there is no connection nothing is kept to send, because the next greeting holds the whole state.
    def _note(self, pilot: Pilot) -> None:
        if pilot.state == "queued" and pilot.id in self._unsaved_requests:
            return
        if self._connected and (pilot.request.nodes or pilot.state == "ended"):
            self._changed[pilot.id] = pilot

    def _report(self, report: Report) -> None:
        if self._connected:
            self._reports.append(report)

    def _order(self, key: ev.NodeKey, order: Order) -> None:
        if (node := self.pilots.node(key)) and node.link is not None:
            self._orders.setdefault(node.link, []).append(order)

    def _save(self, now_s: float) -> None:
        if self._unsaved and self._saving is None and (self._to_launch or now_s >= self._save_at_s):
            self._unsaved, self._saving, self._to_launch = False, self._to_launch, []
            self._save_at_s = now_s + self._timing.agent_save_gap_s
            self._unsaved_requests = dict.fromkeys(self._unsaved_requests, True)
            self._out.append(ev.Save(self.memory()))

    def _saved(self, error: str | None, now_s: float) -> None:
        """Launches go ahead even if the save failed: an agent can recover from an older saved state anyway."""
        launches, self._saving = self._saving or [], None
        self._disk_problem = error and f"the agent cannot write its state: {error}"
        self._unsaved |= error is not None
        for id in [id for id, is_written in self._unsaved_requests.items() if is_written]:
            del self._unsaved_requests[id]
            if pilot := self.pilots.live.get(id):
                self._note(pilot)
        for launch in launches:
            self.leases.launch(launch, now_s)

    def _speak(self, now_s: float) -> None:
        if not self._welcomed:
            return
        if self._renewal_asked_at_s is None and now_s >= self._renew_at_s:
            self._renewal_asked_at_s = now_s
            self._renew_at_s = now_s + self._timing.agent_renewal_s
            self._out.append(ev.Renew())
        problem = self._disk_problem or self.requests.problem
        if (self._changed or self._reports or problem != self._told_problem) and now_s >= self._told_at_s + _BATCH_S:
            pilots = [pilot.news(now_s) for pilot in self._changed.values()]
            self._out.append(ev.Tell(SiteNews(pilots=pilots, reports=self._reports, problem=problem)))
            self._changed, self._reports, self._told_problem, self._told_at_s = {}, [], problem, now_s
