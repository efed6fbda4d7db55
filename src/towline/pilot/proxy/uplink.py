"""A proxy's connection to the acting agent of its site, as `protocol/pilot.py` lays down."""

import asyncio
import contextlib
import functools
import logging
import math
from collections.abc import Iterator
from typing import Protocol

import msgspec

from towline.host.backoff import FIRST_WAIT_S, growing_waits
from towline.host.clock import now_s
from towline.net.channel import Channel
from towline.net.network import STAGGER_S, Network
from towline.net.race import first_success
from towline.protocol.base import Endpoint, Incarnation, Message, Refusal
from towline.protocol.deployment import Deployment, Timing
from towline.protocol.pilot import RELEASED, Join, NodeLease, NodeOrders, OtherAgents, Redeploy, Release, RenewNodeLease

log = logging.getLogger(__name__)

_RENEWALS_PER_LEASE = 5


class Node(Protocol):
    def join(self) -> Join: ...

    def incarnations(self) -> list[Incarnation]: ...

    def extend_lease(self, incarnation: Incarnation, until_s: float) -> None: ...

    def obey(self, message: NodeOrders | Release) -> None: ...


class Uplink:
    def __init__(self, network: Network, node: Node) -> None:
        self._network, self._node = network, node
        self._channels: list[Channel] = []  # the joined one, and any whose Join is under way
        self._other_agents: set[str] = set()  # the addresses that standbys have given
        self._renew_now = asyncio.Event()
        self._heard_s, self._has_heard = now_s(), False
        self._paid_time = asyncio.Timeout(None)
        self._deadline_s = self._paid_until_s = math.inf

    @property
    def _timing(self) -> Timing:
        """The agent may have sent a new deployment."""
        return self._network.deployment.timing

    @property
    def _longest_wait_s(self) -> float:
        """A proxy that has never had an agent has no job, and cannot know whether its site's budget is spent."""
        site = self._network.deployment.sites[self._network.identity.site]
        is_unwatched = site.budget_slot_hours is not None and not self._has_heard
        return min(self._timing.orphan_s, self._timing.patience_s if is_unwatched else math.inf)

    def ends_at_s(self) -> float:
        """When the pilot will end if nothing more is heard, unless its queue ends it sooner."""
        return min(self._deadline_s, self._paid_until_s, self._heard_s + self._longest_wait_s)

    def send(self, message: Message) -> None:
        """Lost while there is no agent; the next Join makes up for it."""
        for channel in self._channels:
            channel.send(message)

    def renew_now(self) -> None:
        self._renew_now.set()

    async def run(self) -> str:
        """Returns, with the reason, when the proxy has nothing more to wait for."""
        try:
            async with self._paid_time:
                return await self._follow_agents()
        except TimeoutError:
            return "its site has spent its budget"

    async def _follow_agents(self) -> str:
        retries, level = self._retries(), logging.INFO
        while now_s() - self._heard_s < self._longest_wait_s:
            try:
                site = self._network.identity.site
                listed = [agent.address for agent in self._network.deployment.sites[site].agents]
                addresses = listed + sorted(self._other_agents.difference(listed))
                attempts = [functools.partial(self._join, Endpoint(site, address)) for address in addresses]
                channel = await first_success(attempts, STAGGER_S, Channel.close)
                retries, level = self._retries(), logging.INFO
                await self._renew(channel)
            except (OSError, Refusal) as error:
                if isinstance(error, Refusal) and error.code == RELEASED:
                    return str(error)
                log.log(level, "no agent: %r", error)
                level = logging.DEBUG
            await asyncio.sleep(next(retries))
        return f"it has had no agent for {self._longest_wait_s:g} s"

    def _retries(self) -> Iterator[float]:
        return growing_waits(self._timing.longest_uplink_retry_s, growth=2)

    async def _join(self, agent: Endpoint) -> Channel:
        link = await self._network.dial(agent, role="agent", timeout_s=self._network.silence_s)
        channel = Channel(link, NodeOrders | OtherAgents | Redeploy | Release, self._hear)
        self._channels.append(channel)
        channel.closed.add_done_callback(lambda _: self._lose(channel))
        try:
            await channel.call(self._node.join())
        except BaseException as error:
            channel.close()
            if isinstance(error, Refusal) and error.code != RELEASED:
                raise ConnectionError(str(error)) from None
            raise
        return channel

    def _hear(self, _: Channel, message: NodeOrders | OtherAgents | Redeploy | Release) -> None:
        if isinstance(message, OtherAgents):
            self._other_agents.update(message.addresses)
            return
        if not isinstance(message, Redeploy):
            self._node.obey(message)
            return
        self._other_agents.clear()
        self._network.home.other_homes |= set(message.homes)
        if message.deployment != msgspec.json.encode(self._network.deployment):
            try:
                deployment = msgspec.json.decode(message.deployment, type=Deployment)
            except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
                log.warning("the deployment has changed in a way that this version cannot follow: %s", error)
            else:
                log.info("the deployment has changed")
                self._network.deployment = self._network.home.deployment = deployment

    def _lose(self, channel: Channel) -> None:
        self._channels.remove(channel)
        self._renew_now.set()

    async def _renew(self, channel: Channel) -> None:
        usual_gap_s = self._timing.proxy_renewal_s
        waits_for_lease = functools.partial(growing_waits, usual_gap_s, growth=1.2)
        waits = waits_for_lease()
        try:
            while True:
                self._renew_now.clear()
                asked, sent_s = self._node.incarnations(), now_s()
                lease = await channel.call(RenewNodeLease(incarnations=asked), NodeLease, self._network.silence_s)
                self._heard_s, self._has_heard = now_s(), True
                if lease.ends_in_s is not None:
                    self._deadline_s = sent_s + lease.ends_in_s
                if lease.paid_for_s is not None and not self._paid_time.expired():
                    self._paid_until_s = sent_s + lease.paid_for_s
                    ends_at_s = asyncio.get_running_loop().time() + lease.paid_for_s
                    self._paid_time.reschedule(ends_at_s if ends_at_s < math.inf else None)
                granted = [incarnation for incarnation in asked if incarnation in lease.incarnations]
                for incarnation in granted:
                    self._node.extend_lease(incarnation, sent_s + lease.lease_s)
                gap_s = usual_gap_s
                if len(granted) < len(asked):
                    gap_s = next(waits)
                elif granted:
                    waits = waits_for_lease()
                    gap_s = min(gap_s, max(lease.lease_s / _RENEWALS_PER_LEASE, FIRST_WAIT_S))
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(gap_s):
                        await self._renew_now.wait()
        finally:
            channel.close()
