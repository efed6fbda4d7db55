"""One coordinator: it campaigns, and while it leads it serves users and the sites' agents."""

import asyncio
import contextlib
import logging
import time
from pathlib import Path
from typing import Any

from towline.coordinator.control.api import ControlStore, Deposed
from towline.coordinator.garbage import free_the_last_term, spare_the_new_term
from towline.coordinator.leader import Leader, not_leader
from towline.coordinator.metrics import REQUEST_SECONDS, exposition
from towline.coordinator.standby import Standby
from towline.coordinator.state.core import Coordinator
from towline.coordinator.state.user_requests import Deferred
from towline.host.clock import now_s
from towline.net.channel import Channel
from towline.net.leader import NOT_LEADER
from towline.net.link import Link
from towline.net.network import Network
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity
from towline.protocol.site import RenewLease, SaveWork, SiteHello, SiteNews

log = logging.getLogger(__name__)

MAX_WAIT_S = 60.0
CANCEL_WAIT_S = 2.0
REST_S = 0.2
MAX_PLAN_PAUSE_S = 60.0

_AgentMessage = SiteHello | RenewLease | SiteNews | SaveWork
_ADVICE: dict[type, str] = {
    api.Submit: "the jobs may run, but are not acknowledged, so submit them again with the same --key",
    api.Branch: "the new jobs may run, but are not acknowledged, so look in `towline status` before another try",
    api.Rerun: "the new jobs may run, but are not acknowledged, so look in `towline status` before another try",
    api.Cancel: "the jobs are being stopped, but the cancel is not confirmed",
    api.Remove: "the removal is not confirmed",
}
_READS = (
    api.GetJobs,
    api.AwaitChange,
    api.GetRemoved,
    api.GetSubmitted,
    api.GetStory,
    api.Explain,
    api.GetSettings,
    api.GetSites,
    api.GetPilots,
    api.GetTimeline,
)


class Replica:
    def __init__(self, network: Network, control: ControlStore, directory: Path | None = None) -> None:
        """It keeps the archive's pages in `directory`, or else in memory."""
        self._directory = directory
        self._network = network
        self._control = control
        self._leader: Leader | None = None
        self._next_term_above = 0
        self._plan_after_s = 0.0
        self._problem = ""

    async def campaign_forever(self) -> None:
        while True:
            began_s = now_s()
            try:
                await self._lead()
            except Deposed as reason:
                if self._problem != str(reason):
                    log.warning("not leading: %s", reason)
                self._problem, self._plan_after_s = str(reason), 0.0
            except Refusal:
                raise
            except Exception:
                log.exception("the term ended in an error; the state will be loaded again")
                # After repeated errors, the next term delays its planning. If planning is what fails, leases and
                # requests are then still served between the failures.
                recurs = now_s() - began_s < self._plan_after_s + MAX_PLAN_PAUSE_S
                self._plan_after_s = min(2 * self._plan_after_s + 1, MAX_PLAN_PAUSE_S) if recurs else 0.0
            await asyncio.sleep(REST_S)
            free_the_last_term()

    async def on_link(self, link: Link) -> None:
        if link.peer.is_person:
            await Channel(link, api.Request, lambda channel, request: self.ask(channel.peer, request)).wait_closed()
        elif link.peer.role == "agent":
            channel = Channel(link, _AgentMessage, self._hear_agent)
            try:
                await channel.wait_closed()
            finally:
                self._agent_left(channel)
        else:
            link.close()

    async def ask(self, who: Identity, request: api.Request) -> Any:
        """Answers as `protocol/api.py` says. An answer or a refusal never rests on anything uncommitted."""
        leader = self._leading()
        if not isinstance(request, api.NOT_ABOUT_JOBS):
            await leader.caught_up(lambda: self._control.awaited)
        if isinstance(request, api.AwaitChange):
            return await _await_change(leader, who, request)
        with REQUEST_SECONDS.labels(type(request).__name__).time():
            if isinstance(request, api.Remove):  # after a failover, an ended job keeps its slots for up to a lease
                await _await_stop(
                    leader, leader.read(lambda state: state.ended_with_slots(who, request.ids)), MAX_WAIT_S
                )
            answer = await _ask(leader, who, request)
            if isinstance(request, api.Cancel):
                await _await_stop(leader, [job.id for job in answer], CANCEL_WAIT_S)
            return answer

    def metrics(self) -> bytes:
        with contextlib.suppress(Refusal):
            return self._leading().read(exposition)
        return exposition(None)

    async def _lead(self) -> None:
        standby = Standby(self._directory)
        term = await self._control.campaign(self._next_term_above, standby)
        spare_the_new_term()
        try:
            began_s, deployment = now_s(), self._network.deployment
            given = (deployment, term.number, standby.tables, began_s, time.time(), self._plan_after_s)
            lone = len(deployment.coordinators) == 1
            # In a thread, since the other replicas would depose a leader that does not answer meanwhile.
            state = await asyncio.to_thread(Coordinator, *given, mirrored=lone, limit_bytes=term.limit_bytes)
            log.info("leading", extra={"term": term.number, "load_s": now_s() - began_s})
            self._leader = Leader(self._network, term, state, began_s)
            self._problem = ""
            await self._leader.run()
        finally:
            self._next_term_above = self._leader.next_term_above if self._leader else 0
            self._leader = None
            await term.resign()

    def _leading(self) -> Leader:
        if self._leader is None:
            lone = len(self._network.deployment.coordinators) == 1
            waiting = (
                "it waits for the stores that mirror its records" if lone else "another does, or there is no quorum"
            )
            raise not_leader(self._problem if lone and self._problem else self._control.awaited or waiting)
        return self._leader

    def _hear_agent(self, channel: Channel, message: _AgentMessage) -> object:
        """Not a coroutine, so that an agent's messages take effect in order."""
        leader, agent = self._leading(), channel.peer
        if isinstance(message, SiteHello):
            try:
                welcome = leader.apply(lambda state: state.hello(agent, message, self._network.home.reported_path))
            except Refusal as refusal:
                return _once_committed(leader, refusal)
            # A standby that takes over counts on its predecessor getting no further lease.
            previous, leader.agents[agent.site] = leader.agents.get(agent.site), channel
            if previous not in (None, channel):
                previous.close("another connection has taken over for this site")
            return _once_committed(leader, welcome)
        if isinstance(message, SaveWork):
            return _once_committed(leader, leader.apply(lambda state: state.save_work(agent, message)))
        if leader.agents.get(agent.site) is not channel:
            channel.close("it has not said hello to this leader")
            raise not_leader()
        if isinstance(message, RenewLease):
            return _once_committed(leader, leader.apply(lambda state: state.renew(agent)))
        return leader.apply(lambda state: state.news(agent, message))

    def _agent_left(self, channel: Channel) -> None:
        site = channel.peer.site
        if (leader := self._leader) and leader.agents.get(site) is channel:
            del leader.agents[site]
            with contextlib.suppress(Refusal):
                leader.apply(lambda state: state.agent_left(site))


async def _once_committed(leader: Leader, answer: object) -> object:
    await leader.committed()
    if isinstance(answer, Refusal):
        raise answer
    return answer


async def _ask(leader: Leader, who: Identity, request: api.Request) -> Any:
    if not isinstance(request, _READS):
        await leader.wait_for_room()
    try:
        answer = (leader.read if isinstance(request, _READS) else leader.apply)(lambda state: state.ask(who, request))
        answer = await leader.finish(answer)
    except Refusal as refusal:
        answer = refusal
    if isinstance(answer, Deferred):
        answer = await leader.submitted(answer.ticket)
    if isinstance(request, api.GetJobs | api.AwaitChange) and not isinstance(answer, Refusal):
        await leader.confirmed()
        return answer
    await _once_committed(leader, answer)
    if _tells_of_a_promise(leader, who, request, answer):
        try:
            await leader.replicated()
        except Refusal as refusal:
            advice = _ADVICE.get(type(request), "the job has changed, but this is not shown yet")
            raise refusal if refusal.code == NOT_LEADER else Refusal(f"{advice}: {refusal}", refusal.code) from None
    return answer


def _tells_of_a_promise(leader: Leader, who: Identity, request: api.Request, answer: Any) -> bool:
    """Whether the answer would tell the user of a promise that is not replicated yet."""
    committed_statuses = leader.read(lambda state: state.committed_statuses)
    match request:
        case api.Submit() | api.Rerun() | api.Branch():
            names = answer
        case api.Cancel() | api.Steer() | api.SetPriority():
            names = [job.id for job in answer]
        case api.Remove():
            return committed_statuses.withholds_any
        case api.GetStory() | api.Explain():
            names = committed_statuses.find(who, [request.id])
        case _:
            names = []
    return any(map(committed_statuses.withholds, names))


async def _await_change(leader: Leader, who: Identity, request: api.AwaitChange) -> Any:
    until_s = now_s() + min(MAX_WAIT_S, request.wait_s)
    while now_s() < until_s:
        names = leader.read(lambda state: state.committed_statuses.to_watch(who, request))
        if names is None:
            break
        await leader.changed(names, until_s - now_s())
    return await _ask(leader, who, request)


async def _await_stop(leader: Leader, names: list[str], limit_s: float) -> None:
    """A cancelled job's ranks are usually dead by the time that its user hears back."""
    until_s = now_s() + limit_s
    while now_s() < until_s:
        jobs = leader.read(lambda state: state.tables.jobs)
        names = [name for name in names if (job := jobs.at_hand(name)) and job.holds_slots]
        if not names:
            return
        await leader.changed(names, until_s - now_s())
