"""Coordinators around a model of the control store, each driven by the rule that `coordinator/leader.py` follows."""

import contextlib
from collections.abc import Callable
from typing import TYPE_CHECKING

from towline.coordinator.state import instructions as do
from towline.coordinator.state.bulletin import FIRST_SILENCE_S, READ_LEASE_S
from towline.coordinator.state.core import Coordinator
from towline.coordinator.state.desk import Deferred
from towline.protocol.api import GetJobs, Request
from towline.protocol.base import Digest, Refusal
from towline.protocol.identity import Identity
from towline.protocol.site import SiteHello, SiteNews, SiteOrders
from towline.protocol.store import Collected, Keep
from towline.sim.deterministic.kernel import End, Host

if TYPE_CHECKING:
    from towline.sim.deterministic.agents import Agent
    from towline.sim.deterministic.world import World

TICK_S = 1.0  # timers fire this coarsely, which keeps a run short and is no kinder than reality


class ControlStore:
    def __init__(self) -> None:
        self.term = 0
        self.records: dict[str, bytes] = {}


class Replica:
    def __init__(self, world: "World", index: int, site: str) -> None:
        self.world = world
        self.host = Host(world.kernel, f"coordinator-{index}", site)
        self.leader: Leader | None = None
        self.wall_offset_s = 1.8e9

    def campaign(self) -> None:
        """Wins at once, whether or not the last leader knows."""
        if self.leader:
            self.leader.step_down()
        self.world.control.term += 1
        self.world.kernel.note(self.host, f"leads in term {self.world.control.term}")
        self.leader = Leader(self, self.world.control.term)

    def crash(self, *, silently: bool) -> None:
        self.leader = None
        self.host.crash(silently=silently)


class Leader:
    def __init__(self, replica: Replica, term: int) -> None:
        self._replica, self._world, self.host, self.term = replica, replica.world, replica.host, term
        self._kernel = self._world.kernel
        unix_s = self._kernel.now_s + replica.wall_offset_s
        self.state = Coordinator(self._world.deployment, term, self._world.control.records, self.host.now_s, unix_s)
        self._agents: dict[str, tuple[End, Agent]] = {}
        self._barrier: list[Callable[[], None]] = []
        self._answers: dict[int, list[Callable[[object], None]]] = {}
        self._committing = self._wanted = False
        self._timer_s = 0.0
        self._silent_until_s = self.host.now_s + FIRST_SILENCE_S
        self._confirmed_s = float("-inf")
        self._wake()

    @property
    def leads(self) -> bool:
        """As far as it knows."""
        return self._replica.leader is self

    def step_down(self) -> None:
        self._replica.leader = None
        for end in list(self.host.ends):
            end.close()

    def ask(self, who: Identity, request: Request, reply: Callable[[object], None]) -> None:
        if not self.leads:
            return
        try:
            answer = self._now().ask(who, request)
        except Refusal as refusal:
            answer = refusal
        if isinstance(answer, Deferred):
            self._answers.setdefault(answer.ticket, []).append(reply)
            self._wake()
        elif isinstance(request, GetJobs) and self.host.now_s < self._confirmed_s + READ_LEASE_S:
            self._world.checker.shown(answer)
            reply(answer)
        else:
            self._once_committed(lambda: reply(answer))

    def explanations(self) -> list[str]:
        return [self.state.views.explanation(job) for job in self.state.ledger.jobs.values() if not job.outcome]

    def hear_hello(self, end: End, agent: "Agent", hello: SiteHello) -> None:
        if not self.leads:
            return end.close()
        site = agent.identity.site
        try:
            welcome = self._now().hello(agent.identity, hello)
        except Refusal:  # the agent has seen a later term
            return self._once_committed(end.close)
        previous, self._agents[site] = self._agents.get(site), (end, agent)
        if previous:
            previous[0].close()
        self._once_committed(lambda: end.send(agent.hear_welcome, welcome))

    def hear_renewal(self, end: End, agent: "Agent") -> None:
        with contextlib.suppress(Refusal):
            lease = self._now().renew(agent.identity)
            self._once_committed(lambda: end.send(agent.hear_lease, lease))

    def hear_news(self, _: End, agent: "Agent", news: SiteNews) -> None:
        self._kernel.note(agent.host, news)
        with contextlib.suppress(Refusal):
            self._now().news(agent.identity, news)
        self._wake()

    def hung_up(self, end: End) -> None:
        for site in [site for site, (own, _) in self._agents.items() if own is end and self.leads]:
            del self._agents[site]
            self._now().agent_left(site)
            self._wake()

    def _now(self) -> Coordinator:
        return self.state.at(self.host.now_s)

    def _once_committed(self, then: Callable[[], None]) -> None:
        self._barrier.append(then)
        self._wake()

    def _wake(self) -> None:
        self._wanted = True
        if self._committing or not self.leads:
            return
        self._wanted = False
        barrier, self._barrier = self._barrier, []
        batch = self._now().seal()
        if batch.changes or batch.instructions or barrier:
            self._committing = True
            # The write is on its way even if this host now dies.
            self._sealed_s = self.host.now_s
            self._kernel.nature.soon(self._write, batch, barrier, self.host.life)
        else:
            self.state.bulletin.publish(batch)
            self._rest()

    def _write(self, batch: do.Batch, barrier: list[Callable[[], None]], life: int) -> None:
        world = self._world
        current = world.control.term == self.term and world.has_quorum(self.host.site)
        if current and batch.changes:
            for key, value in batch.changes.items():
                if value is None:
                    world.control.records.pop(key, None)
                else:
                    world.control.records[key] = value
            world.checker.committed(batch.changes)
        if self.host.life == life:
            self.host.soon(self._written, batch, barrier, current)

    def _written(self, batch: do.Batch, barrier: list[Callable[[], None]], current: bool) -> None:
        if not self.leads:
            return
        if not current:
            return self.step_down()
        if self.host.now_s < self._silent_until_s:
            return self.host.after(FIRST_SILENCE_S / 4, self._written, batch, barrier, current)
        self._confirmed_s = self._sealed_s
        self.state.bulletin.publish(batch)
        self._world.checker.published(batch.statuses)
        for then in barrier:
            then()
        for instruction in batch.instructions:
            self._carry_out(instruction)
        self._committing = False
        if self._wanted:
            self._wake()
        else:
            self._rest()

    def _rest(self) -> None:
        now_s = self._kernel.now_s
        if now_s >= self._timer_s:
            self._timer_s = now_s + TICK_S
            self.host.after(TICK_S, self._wake)

    def _carry_out(self, instruction: do.Instruction) -> None:
        nature, stores = self._kernel.nature, self._world.stores
        match instruction:
            case do.SendOrders(site, orders) if site in self._agents:
                end, agent = self._agents[site]
                end.send(agent.hear_orders, SiteOrders(term=self.term, orders=orders))
            case do.MakeDurable(ticket, root, site):
                nature.after(self._kernel.random.expovariate(1 / self._world.copy_s), self._copy, ticket, root, site)
            case do.ProbeStorage(site):
                usage = stores.usage(site, self.host.site)
                self._report(lambda state: state.probed(site, usage))
            case do.Collect(site):
                self._collect(site)
            case do.AnswerSubmission(ticket, answer):
                for reply in self._answers.pop(ticket, ()):
                    reply(answer)
            case do.Log(kind, text, job, epoch):
                self._kernel.note(self.host, f"{job}.{epoch} {kind}: {text}" if job else text)

    def _copy(self, ticket: int, root: Digest, site: str) -> None:
        error = self._world.stores.make_durable(root, site, self.host.site)
        self._report(lambda state: state.copied(ticket, error))

    def _collect(self, site: str) -> None:
        """The steps of `StoreAdmin.collect`."""
        stores, draw = self._world.stores, self._kernel.random
        recording = stores.begin_collection(site)

        def mark(keep: Keep) -> None:
            marked, unread = stores.mark(site, keep)

            def sweep_unless_outdated(now: Keep) -> None:
                if unread.issubset(stored.root for stored in now.roots):
                    self._sweep(site, recording, keep, marked)
                else:
                    self._report(lambda state: state.collected(site, Collected()))

            if unread:
                self.host.soon(self._ask_what_to_keep, site, 0.0, sweep_unless_outdated)
            else:
                self._kernel.nature.soon(self._sweep, site, recording, keep, marked)

        self.host.soon(self._ask_what_to_keep, site, draw.expovariate(draw.choice(self._world.marking_rates)), mark)

    def _ask_what_to_keep(self, site: str, used_in_s: float, then: Callable[[Keep], None]) -> None:
        if self.leads:
            with contextlib.suppress(Refusal):
                keep = self._now().keep(site)
                self._once_committed(lambda: self._kernel.nature.after(used_in_s, then, keep))

    def _sweep(self, site: str, recording: set[Digest], keep: Keep, marked: set[Digest]) -> None:
        before = set(self._world.stores.disks[site].chunks)
        result = self._world.stores.sweep(site, recording, keep, marked)
        self._world.checker.swept(site, before.difference(self._world.stores.disks[site].chunks))
        self._report(lambda state: state.collected(site, result))

    def _report(self, change: Callable[[Coordinator], None]) -> None:
        def apply() -> None:
            if self.leads:
                change(self._now())
                self._wake()

        self.host.soon(apply)
