"""An agent while it acts: feeds its state with what happens, and carries out the instructions."""

import asyncio
import itertools
import logging
from collections.abc import Awaitable, Callable, Coroutine
from typing import assert_never

import msgspec

from towline.host.clock import now_s
from towline.net import lifeline
from towline.net.channel import Channel
from towline.net.leader import find_leader
from towline.net.link import Link
from towline.net.network import Network
from towline.protocol.base import Refusal
from towline.protocol.pilot import Join, NodeLease, Redeploy
from towline.protocol.providers import BatchSettings, Ec2Config, ProviderSettings
from towline.protocol.site import REPLACED, RenewLease, SiteHello, SiteLease, SiteNews, SiteOrders, Welcome
from towline.site import events as ev
from towline.site.providers.base import Provider, QueueError, QueueRefusal
from towline.site.providers.ec2_launches import MAX_PILOTS_IN_A_CALL
from towline.site.providers.local import LocalProvider
from towline.site.providers.slurm import SlurmProvider
from towline.site.saved_state import SavedState
from towline.site.state import AgentState

log = logging.getLogger(__name__)

_REDIAL_S = 0.05
_MAX_CANCELS_AT_ONCE = 8


def _describe(error: Exception) -> str:
    """Whatever a provider raises is a problem of the queue's. Running jobs need the agent, and not the queue."""
    if isinstance(error, QueueError | OSError):
        return str(error) or "it timed out"
    log.error("the provider has failed", exc_info=error)
    return f"{type(error).__name__}: {error}"[:500]


class ActingAgent:
    def __init__(
        self,
        network: Network,
        provider: Provider,
        settings: ProviderSettings,
        memory: SavedState,
        save: Callable[[SavedState], Awaitable[None]],
        may_greet: Callable[[], Awaitable[bool]],
        seen_at_s: dict[str, float] | None = None,
    ) -> None:
        site, deployment = network.identity.site, network.deployment
        has_standby = len(deployment.sites[site].agents) > 1 or deployment.sites[site].daemons == "batch"
        self._state = AgentState(site, deployment.timing, settings.poll_s, memory, now_s(), has_standby)
        self._state.requests.limits = self._state.budget.limits = deployment.sites[site]
        self._state.seen_at_s = seen_at_s or {}
        self._state.requests.backs_off = isinstance(settings, BatchSettings)
        if isinstance(settings, Ec2Config):
            self._state.requests.submits_at_once = MAX_PILOTS_IN_A_CALL
        self._network, self._provider, self._queue_timeout_s = network, provider, settings.timeout_s
        self._save, self._may_greet = save, may_greet
        self._address = deployment.sites[site].agents[int(network.identity.name)].address
        self._timing = deployment.timing
        self._loop = asyncio.get_running_loop()
        self._proxies: dict[int, Channel] = {}
        self._links = itertools.count()
        self._leader: Channel | None = None
        self._hello: SiteHello | None = None
        self._homes: list[str] = []  # of the last SiteLease
        self._cancelling: set[str] = set()
        self._cancel_turns = asyncio.Semaphore(_MAX_CANCELS_AT_ONCE)
        self._tasks: set[asyncio.Task[None]] = set()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at_s = float("inf")
        self._problem: str | None = None
        # An error in the state would leave it half changed, so the agent ends, and starts again from its disk.
        self.failure: asyncio.Future[None] = self._loop.create_future()
        self._handle(ev.Tick())
        self._spawn(self._follow_leader())

    def close(self) -> None:
        self.failure.cancel()
        for task in self._tasks:
            task.cancel()
        self.hang_up_on_proxies()

    def hang_up_on_proxies(self) -> None:
        for channel in self._proxies.values():
            channel.close()

    async def serve_proxy(self, link: Link) -> None:
        number = next(self._links)

        def receive(channel: Channel, message: ev.ProxyMessage) -> NodeLease | None:
            if isinstance(message, Join):
                self._redeploy([channel])
            answer = self._handle(ev.FromProxy(number, message))
            if isinstance(answer, Refusal):
                raise answer
            return answer

        channel = self._proxies[number] = Channel(link, ev.ProxyMessage, receive)
        try:
            await channel.wait_closed()
        finally:
            del self._proxies[number]
            self._handle(ev.ProxyHangUp(number))

    def _redeploy(self, proxies: list[Channel]) -> None:
        message = Redeploy(deployment=msgspec.json.encode(self._network.deployment), homes=self._homes)
        for channel in proxies:
            channel.send(message)

    def _handle(self, event: ev.Event) -> NodeLease | Refusal | None:
        """Returns the answer to a proxy's call."""
        if self.failure.done():
            return Refusal("this agent no longer acts")
        answer = None
        try:
            for instruction in self._state.handle(event, now_s()):
                if isinstance(instruction, ev.Answer):
                    answer = instruction.reply
                else:
                    self._carry_out(instruction)
        except Exception as error:
            self.failure.set_exception(error)
            return Refusal("this agent has failed")
        if self._state.wake_at_s < self._timer_at_s:
            if self._timer:
                self._timer.cancel()
            self._timer_at_s = self._state.wake_at_s
            self._timer = self._loop.call_later(max(0.001, self._timer_at_s - now_s()), self._tick)
        return answer

    def _tick(self) -> None:
        self._timer_at_s = float("inf")
        self._handle(ev.Tick())

    def _carry_out(self, instruction: ev.Instruction) -> None:
        match instruction:
            case ev.Answer():
                pass
            case ev.Send():
                if channel := self._proxies.get(instruction.link):
                    channel.send(instruction.message)
            case ev.Greet():
                home = self._network.home.reported_path
                self._hello = msgspec.structs.replace(instruction.hello, address=self._address, home=home)
            case ev.Tell():
                self._log(instruction.news)
                if self._leader:
                    self._leader.send(instruction.news)
            case ev.Renew():
                if self._leader:
                    self._spawn(self._renew(self._leader))
            case ev.HangUp():
                log.error("refusing the coordinator: %s", instruction.reason)
                if self._leader:
                    self._leader.close(instruction.reason)
            case ev.TieLifeline():
                self._spawn(self._watch_lifeline(instruction))
            case ev.Submit():
                self._spawn(self._submit(instruction))
            case ev.Poll():
                self._spawn(self._poll())
            case ev.Cancel():
                if instruction.pilot not in self._cancelling:
                    self._cancelling.add(instruction.pilot)
                    self._spawn(self._cancel(instruction.pilot))
            case ev.Save():
                self._spawn(self._write(instruction.memory))
            case _:
                assert_never(instruction)

    def _spawn(self, work: Coroutine[None, None, None]) -> None:
        task = self._loop.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._finished)

    def _finished(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()) and not self.failure.done():
            self.failure.set_exception(error)

    def _log(self, news: SiteNews) -> None:
        for pilot in news.pilots:
            state = pilot.end or ("warned" if pilot.warned else pilot.state)
            log.info("pilot %s: %s", state, pilot.detail, extra={"pilot": pilot.id, "ends_in_s": pilot.ends_in_s})
        for report in news.reports:
            facts = {"job": report.incarnation.job, "epoch": report.incarnation.epoch}
            log.debug("reporting %s", type(report).__name__, extra=facts)
        if news.problem != self._problem:
            self._problem = news.problem
            log.warning("%s", news.problem or "the site is in order again")

    async def _follow_leader(self) -> None:
        while True:
            if self._state.ready and await self._may_greet():
                try:
                    await self._talk_to_leader()
                except TimeoutError:
                    log.debug("no coordinator answers")
                except (OSError, Refusal) as error:
                    log.warning("the coordinator turned this agent away: %s", error)
                    if isinstance(error, Refusal) and error.code == REPLACED:
                        raise  # or it would cancel the other agent's pilots, from which it hears nothing
                    await asyncio.sleep(self._timing.greeting_retry_s)
                finally:
                    self._leader = None
                    self._handle(ev.Disconnection())
            await asyncio.sleep(_REDIAL_S)

    async def _talk_to_leader(self) -> None:
        early: list[tuple[Channel, SiteOrders]] = []  # orders can overtake the reply to the greeting

        def receive(channel: Channel, orders: SiteOrders) -> None:
            if channel is self._leader:
                self._handle(orders)
            elif self._leader is None:
                early.append((channel, orders))

        self._handle(ev.Connection())
        assert self._hello
        async with asyncio.timeout(self._timing.silence_s):  # then the greeting is written afresh
            leader, welcome = await find_leader(self._network, self._hello, Welcome, SiteOrders, receive)
        self._leader = leader
        log.info("joined the coordinator of term %d", welcome.term)
        self._handle(ev.Greeting(welcome.term, welcome.longest_lease_s, welcome.has_rival))
        if isinstance(self._provider, SlurmProvider):
            self._spawn(self._tell_limits(leader, self._provider))
        for channel, orders in early:
            receive(channel, orders)
        log.warning("lost the coordinator: %s", await leader.wait_closed())

    async def _tell_limits(self, leader: Channel, provider: SlurmProvider) -> None:
        """For `towline doctor` on other hosts, which cannot ask the queue."""
        limits = await provider.check_limits()
        if leader is self._leader:
            leader.send(SiteNews(problem=self._problem, limits=limits))

    async def _renew(self, leader: Channel) -> None:
        try:
            lease = await leader.call(RenewLease(), SiteLease, timeout_s=self._timing.lease_s)
        except (OSError, Refusal) as error:
            leader.close(f"it did not renew the lease: {error!r}")
        else:
            if leader is self._leader:
                if lease.homes != self._homes:
                    self._homes = lease.homes
                    self._redeploy(list(self._proxies.values()))
                self._handle(ev.Renewal(lease))

    async def _watch_lifeline(self, tie: ev.TieLifeline) -> None:
        self._handle(ev.LifelineEnd(tie.node, await lifeline.watch(self._network, tie.endpoint, tie.instance)))

    async def _submit(self, submit: ev.Submit) -> None:
        result = ev.SubmitResult(submit.request.id)
        try:
            async with asyncio.timeout(self._queue_timeout_s):
                await self._provider.submit(submit.request)
        except Exception as error:
            result.error = _describe(error)
            if isinstance(error, QueueRefusal):
                result.refused, result.most_nodes, result.least_nodes = True, error.most_nodes, error.least_nodes
        self._handle(result)

    async def _poll(self) -> None:
        try:
            async with asyncio.timeout(self._queue_timeout_s):
                result = ev.PollResult(
                    await self._provider.poll(), is_certain=isinstance(self._provider, LocalProvider)
                )
        except Exception as error:
            result = ev.PollResult([], _describe(error))
        result.least_gap_s = getattr(self._provider, "least_poll_gap_s", 0.0)
        self._handle(result)

    async def _cancel(self, pilot: str) -> None:
        try:
            async with self._cancel_turns, asyncio.timeout(self._queue_timeout_s):
                await self._provider.cancel(pilot)
        except Exception as error:
            log.warning("could not cancel the pilot yet: %s", _describe(error), extra={"pilot": pilot})
        finally:
            self._cancelling.discard(pilot)

    async def _write(self, memory: SavedState) -> None:
        try:
            await self._save(memory)
        except OSError as error:
            self._handle(ev.SaveResult(str(error)))
        else:
            self._handle(ev.SaveResult())
