"""Finds the coordinator that leads, by asking all replicas at once. The others refuse with `not_leader`."""

import asyncio
import functools
from typing import Any, TypeVar, overload

from towline.host.backoff import growing_waits
from towline.net.channel import Channel, Handler
from towline.net.handshake import OtherRelease, Revoked
from towline.net.network import Network
from towline.net.race import first_success
from towline.protocol.base import Endpoint, Message, Refusal

NOT_LEADER = "not_leader"
_RETRY_S = 0.2
_SILENCE_S = 2.0  # with replicas, a leader that froze or was cut off must be left well within a failover's 5 s
_HELD_S = 5.0  # a replica that keeps a request for longer is at work on it, so that time is no outage
R = TypeVar("R")


class NoneLeads(ConnectionError):
    """No replica has taken the request, and at least one has said that it does not lead."""


async def find_leader(
    network: Network,
    request: Message,
    reply: Any,
    accepts: Any = None,
    handler: Handler | None = None,
    patience_s: float | None = None,
) -> tuple[Channel, Any]:
    """Calls `request` on every replica until one takes it, and returns that one's channel and reply.

    Raises the leader's Refusal, or ConnectionError once no replica has led for `patience_s`.
    """
    replicas = network.deployment.coordinators
    problems: dict[Endpoint, str] = {}
    asking: set[Endpoint] = set()
    refusing: set[Endpoint] = set()
    other_releases: list[OtherRelease] = []
    kept: dict[Endpoint, Channel] = {}  # to replicas that do not lead yet. A handshake for each try would swamp them
    loop = asyncio.get_running_loop()
    hopeful_s = loop.time()
    refuses_within_s = network.deployment.timing.mirror_wait_s  # a lone coordinator that waits for its mirrors

    async def ask(endpoint: Endpoint) -> tuple[Channel, Any]:
        nonlocal hopeful_s
        if (channel := kept.pop(endpoint, None)) is None or not channel.is_open:
            link = await network.dial(endpoint, role="coordinator", timeout_s=5.0)
            channel = Channel(link, accepts, handler, silence_s=_SILENCE_S if len(replicas) > 1 else None)
        asking.add(endpoint)
        asked_s = loop.time()
        try:
            return channel, await channel.call(request, reply)
        except BaseException as error:
            if isinstance(error, Refusal) and error.code == NOT_LEADER:
                kept[endpoint] = channel
            else:
                channel.close()
            raise
        finally:
            asking.remove(endpoint)
            if (held_s := loop.time() - asked_s) > max(_HELD_S, 2 * refuses_within_s):
                hopeful_s = min(hopeful_s + held_s, loop.time())

    async def insist(endpoint: Endpoint) -> tuple[Channel, Any]:
        waits = growing_waits(_RETRY_S, growth=1.1)
        while patience_s is None or asking or loop.time() - hopeful_s < patience_s:
            try:
                return await ask(endpoint)
            except (OSError, Refusal) as error:
                if isinstance(error, Refusal) and error.code != NOT_LEADER:
                    raise
                if isinstance(error, Revoked) and network.identity.is_person:
                    raise Refusal(str(error), "revoked") from None
                if isinstance(error, OtherRelease) and patience_s is not None:
                    other_releases.append(error)
                    raise  # waiting will not help, but another replica may yet answer
                (refusing.add if isinstance(error, Refusal) else refusing.discard)(endpoint)
                problems[endpoint] = f"{endpoint.site}: {error}"
            await asyncio.sleep(next(waits))
        raise (NoneLeads if refusing else ConnectionError)(f"no coordinator answers ({'; '.join(problems.values())})")

    attempts = [functools.partial(insist, replica.endpoint) for replica in replicas]
    try:
        return await first_success(attempts, 0.0, lambda found: found[0].close())
    except OSError:
        if 2 * len(other_releases) > len(replicas):  # so the others cannot lead
            raise other_releases[0] from None
        raise
    finally:
        for channel in kept.values():
            channel.close()


class LeaderConnection:
    """Calls that follow the leader through failovers. A request may be sent more than once."""

    def __init__(self, network: Network, patience_s: float | None = 30.0) -> None:
        self._network, self.patience_s = network, patience_s
        self._channel: Channel | None = None

    @overload
    async def call(self, request: Message, reply: type[R]) -> R: ...
    @overload
    async def call(self, request: Message, reply: Any = None) -> Any: ...
    async def call(self, request: Message, reply: Any = None) -> Any:
        if (channel := self._channel) and channel.is_open:
            try:
                return await channel.call(request, reply)
            except (OSError, Refusal) as error:
                if isinstance(error, Refusal) and error.code != NOT_LEADER:
                    raise
                channel.close()
        channel, answer = await find_leader(self._network, request, reply, patience_s=self.patience_s)
        if self._channel and self._channel.is_open:  # an overlapping call got there first
            channel.close()
        else:
            self._channel = channel
        return answer

    def close(self) -> None:
        if self._channel:
            self._channel.close()
