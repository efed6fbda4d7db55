"""What replicas tell each other about their members, over direct connections to `etcd_client`."""

import asyncio
import contextlib
import math
from typing import Literal

from towline.coordinator.control.etcd.client import Position
from towline.coordinator.control.standing import Standing
from towline.host.clock import now_s
from towline.net.channel import Channel
from towline.net.handshake import Request
from towline.net.network import Network
from towline.protocol.base import Message, Record, Refusal
from towline.protocol.identity import Identity

POLL_EVERY_S = 0.1
ANSWER_LIMIT_S = 1.5
_STOPPED_FOR_S = 1.0
_MOVED_SILENCE_S = 10.0


class MemberStatus(Record):
    """What a replica tells the others about its etcd member.

    `waiting`: no member runs, and the records have been read from the disk. `founding`: it is about to start a new
    cluster. `voting`: its member votes. `joining`: any other state.
    """

    state: Literal["joining", "waiting", "founding", "voting"] = "joining"
    wait_id: str = ""  # new for each time that it waits
    position: Position = Position()  # while waiting: of the newest records on its disk
    standing: Standing | None = None  # while waiting: of those records
    readable: bool = True  # while waiting: whether that is all that its disk holds
    partner: int | None = None  # while waiting: its disk says that it and this replica were the only members
    is_firsthand: bool = False  # while waiting: that member ran in this very process, so the disk is no older copy
    misses: list[int] = []  # while voting: the replicas that it takes to be gone for long
    unreached: list[int] = []  # the replicas that it cannot reach through the gateways: see `routes.py`
    leads_etcd: bool = False
    quota_bytes: int | None = None  # of its member
    busy_s: float = 0.0  # the longest that its own work has lately kept it from answering
    leads: bool = False  # it holds a term
    hears_leader: bool = False  # another replica has just told this one that it leads


class GetStanding(Message):
    """-> MemberStatus"""

    votes_at: str = ""  # the caller's `etcd_client`, while its member may vote


class Consent(Message):
    """From a founder. -> bool: whether the replica is still in that wait. If so, it gives up its claim to a partner."""

    wait_id: str


class Admit(Message):
    """To etcd's leader. -> dict[str, str]: the members' peer URLs by name, with the caller as a fresh learner.

    No other replica is admitted until the connection ends. The refusal `behind` means that the cluster's records give
    way to the caller's.
    """

    standing: Standing | None = None  # of the records on its disk
    peer_url: str = ""  # its own. If it has moved, the leader's file may still have the old one


class Promote(Message):
    """After Admit, on the same connection. -> None, once the caller's member has caught up and votes."""

    votes_at: str = ""  # as in `GetStanding`


class Peer:
    def __init__(self, network: Network, index: int) -> None:
        self.index = index
        self._network, self._config = network, network.deployment.coordinators[index]
        self._channel: Channel | None = None
        self._status: MemberStatus | None = None
        self._heard_at_s = now_s()
        self._refuses = False
        self._voted_elsewhere_at_s = -math.inf
        self.asking = GetStanding()

    @property
    def status(self) -> MemberStatus | None:
        """None while it is out of reach."""
        return self._status if now_s() - self._heard_at_s < ANSWER_LIMIT_S else None

    @property
    def may_be_busy(self) -> bool:
        """Whether it is silent, though its process may be there."""
        return self.status is None and not self._refuses

    @property
    def is_gone(self) -> bool:
        """Whether the replica seems gone. This is only a guess, and no write's safety depends on it.

        A replica that is merely out of reach may soon be needed, so it gets longer than one that refuses connections.
        """
        limit_s = _STOPPED_FOR_S if self._refuses else self._network.deployment.timing.patience_s
        return now_s() - self._heard_at_s > limit_s and now_s() - self._voted_elsewhere_at_s > _MOVED_SILENCE_S

    def note_vote_at(self, address: str) -> None:
        """A replica that has moved can only be heard, and not asked, until this one has the new file."""
        if address and address != str(self._config.etcd_client):
            self._voted_elsewhere_at_s = now_s()

    async def connect(self) -> Channel:
        async with asyncio.timeout(2 * ANSWER_LIMIT_S):
            link = await self._network.open(str(self._config.etcd_client), Request())
        if link.peer != Identity("coordinator", str(self.index), self._config.site):
            link.close()
            raise ConnectionError(f"{self._config.etcd_client} turned out to be {link.peer}")
        return Channel(link)

    async def ask(self) -> MemberStatus | None:
        """A fresh answer, if there is a connection."""
        if self._channel:
            with contextlib.suppress(OSError, Refusal):
                return await self._channel.call(self.asking, MemberStatus, ANSWER_LIMIT_S)
        return None

    async def consents(self, wait_id: str) -> bool:
        if self._channel:
            with contextlib.suppress(OSError, Refusal):
                return await self._channel.call(Consent(wait_id=wait_id), bool, 4 * ANSWER_LIMIT_S)
        return False

    async def watch(self) -> None:
        while True:
            try:
                with contextlib.closing(await self.connect()) as self._channel:
                    self._refuses = False
                    while status := await self.ask():
                        self._status, self._heard_at_s = status, now_s()
                        await asyncio.sleep(POLL_EVERY_S)
            except OSError as error:
                self._refuses = isinstance(error, ConnectionRefusedError)
            self._status = None
            await asyncio.sleep(2 * POLL_EVERY_S)
