"""Elects the leading coordinator.

Safety rests on etcd alone: a term begins with a compare-and-swap of the head. Who tries, and when, rests on what the
replicas tell each other, so a busy disk causes no election, and a leader whose process has died is missed at once.
A leader that is silent because of its own work is deposed too, but the others then wait longer for its successor.
A replica tries only once it has read the records, so a term is never spent on loading them.
"""

import asyncio
import contextlib
import fcntl
import logging
import os
import secrets
import time
from collections import deque

from msgspec.structs import replace

from towline.coordinator.control.api import ControlStore, Deposed, Follower
from towline.coordinator.control.etcd.admission import majority
from towline.coordinator.control.etcd.client import Etcd, EtcdError, Position
from towline.coordinator.control.etcd.following import Following
from towline.coordinator.control.etcd.member import Member
from towline.coordinator.control.etcd.peers import ANSWER_LIMIT_S, POLL_EVERY_S, Admit, Consent, GetStanding, Promote
from towline.coordinator.control.etcd.process import find_etcd, quota_bytes
from towline.coordinator.control.etcd.room import RECORDS_SHARE
from towline.coordinator.control.etcd.routes import Routes, is_parted
from towline.coordinator.control.etcd.term import EtcdTerm
from towline.coordinator.control.etcd.writes import settled_head, write
from towline.host.clock import now_s
from towline.host.home import Home
from towline.host.tasks import cancel_all, watched
from towline.net.channel import Channel
from towline.net.link import Link
from towline.net.network import Network
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity

_GIVE_WAY_S = 0.5  # others wait for the replica beside etcd's leader, whose commits take one round trip fewer
_APPLICANT_SILENCE_S = 3.0
_REMEMBER_BUSY_S = 600.0
_LEAST_SHARE_OF_A_CORE = 0.25
_Request = GetStanding | Consent | Admit | Promote

log = logging.getLogger(__name__)


class EtcdStore:
    def __init__(self, network: Network, index: int) -> None:
        self._network, self._index = network, index
        self._config = network.deployment.coordinators[index]
        self._directory = network.home.resolve(self._config.path) / "etcd"
        self._member = Member(network, index, self._directory)
        self._routes = Routes(network)
        self._term: EtcdTerm | None = None
        self._claiming = False
        self._busy_spells: deque[tuple[float, float]] = deque(maxlen=100)  # when each ended, and its length
        self._tasks: list[asyncio.Task[None]] = []
        self._stack = contextlib.ExitStack()

    @property
    def awaited(self) -> str:
        coordinators = self._network.deployment.coordinators
        absent = [f"coordinator-{coordinators[p.index].site}-{p.index}" for p in self._member.peers if not p.status]
        if self._member.status.state != "waiting" or not absent or self._someone_leads():
            return ""
        return (
            f"there is no quorum, and the replicas wait for {', '.join(absent)}, which may hold the only copy of a "
            "write. If it is only cut off, they go on once it is back. If it has stopped, start it with its `path` as "
            "it is. docs/operations.md says how to replace one whose disk is lost"
        )

    async def start(self) -> None:
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        lock = os.open(self._directory / "lock", os.O_RDWR | os.O_CREAT, 0o600)
        self._stack.callback(os.close, lock)
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise Refusal(f"another coordinator is using {self._directory}") from None
        self._stack.enter_context(await self._network.listen(str(self._config.etcd_client), self._serve))
        runs = [self._member.run(), self._note_busy_spells(), self._resign_if_parted()]
        runs += [run for peer in self._member.peers for run in (peer.watch(), self._routes.watch(peer.index))]
        self._tasks = [watched(asyncio.create_task(run)) for run in runs]

    async def close(self) -> None:
        if self._term:
            await self._term.resign()
        await cancel_all(self._tasks)
        self._stack.close()

    async def _note_busy_spells(self) -> None:
        """Only time with work in it counts, so that a replica which was frozen does not slow later failovers."""
        while True:
            began_s, worked_s = now_s(), time.process_time()
            await asyncio.sleep(POLL_EVERY_S)
            length_s = min(now_s() - began_s, (time.process_time() - worked_s) / _LEAST_SHARE_OF_A_CORE)
            if length_s > ANSWER_LIMIT_S:
                self._busy_spells.append((now_s(), length_s))

    async def _resign_if_parted(self) -> None:
        while True:
            await asyncio.sleep(POLL_EVERY_S)
            if self._term and self._term.holds and self._is_parted():
                log.warning("the other sites cannot be reached through this site's gateways, so another is to lead")
                await self._term.resign()

    def _is_parted(self) -> bool:
        statuses = ((peer.index, peer.status) for peer in self._member.peers)
        others = {index: status.unreached for index, status in statuses if status and status.state == "voting"}
        return is_parted(self._index, self._routes.unreached, others, majority(self._network.deployment))

    @property
    def _busy_s(self) -> float:
        return max((length_s for at_s, length_s in self._busy_spells if now_s() < at_s + _REMEMBER_BUSY_S), default=0.0)

    def _wait_before_claim_s(self) -> float:
        """A silent leader may have the same work to do that has kept another replica busy."""
        peers = self._member.peers
        busy_s = max([self._busy_s, *(peer.status.busy_s for peer in peers if peer.status)])
        give_way_s = 0.0 if self._member.status.leads_etcd else _GIVE_WAY_S * (2 + self._index / 2)
        return give_way_s + 2 * busy_s * any(peer.may_be_busy for peer in peers)

    def _limit_bytes(self) -> float:
        theirs = (peer.status.quota_bytes for peer in self._member.peers if peer.status)
        return RECORDS_SHARE * min([quota_bytes(), *filter(None, theirs)])

    async def _serve(self, link: Link) -> None:
        if link.peer.role != "coordinator" or link.peer.name not in [str(peer.index) for peer in self._member.peers]:
            return link.close()
        await Channel(link, _Request, self._answer, silence_s=_APPLICANT_SILENCE_S).wait_closed()

    def _answer(self, channel: Channel, request: _Request) -> object:
        if isinstance(request, GetStanding):
            self._note_vote(channel, request.votes_at)
            leads = self._claiming or bool(self._term and self._term.holds)
            hears_leader = any(peer.status and peer.status.leads for peer in self._member.peers)
            return replace(
                self._member.status,
                leads=leads,
                unreached=sorted(self._routes.unreached),
                hears_leader=hears_leader,
                quota_bytes=quota_bytes(),
                busy_s=self._busy_s,
            )
        if isinstance(request, Consent):
            return self._member.consent(request.wait_id)
        return self._change_members(channel, request)

    def _note_vote(self, channel: Channel, address: str) -> None:
        next(peer for peer in self._member.peers if str(peer.index) == channel.peer.name).note_vote_at(address)

    async def _change_members(self, channel: Channel, request: Admit | Promote) -> object:
        if not (admission := self._member.admission):
            raise Refusal("its member does not vote")
        try:
            if isinstance(request, Admit):
                return await admission.admit(channel, request.standing, request.peer_url)
            await admission.promote(channel)
            self._note_vote(channel, request.votes_at)
            return None
        except EtcdError as error:
            raise Refusal(str(error)) from None

    def _someone_leads(self) -> bool:
        """Whether a peer leads, or hears from a leader.

        Without the second case, two replicas that cannot reach each other would take the term from each other for ever.
        """
        return any(peer.status and (peer.status.leads or peer.status.hears_leader) for peer in self._member.peers)

    async def campaign(self, above: int = 0, follower: Follower | None = None) -> EtcdTerm:
        while True:
            if self._term:
                await self._term.resign()
            await self._pause()
            if etcd := self._member.etcd:
                following = Following(etcd, follower)
                try:
                    with contextlib.suppress(Deposed):
                        return await self._campaign_with(following, above)
                finally:
                    await following.stop()

    async def _pause(self) -> None:
        await asyncio.sleep(POLL_EVERY_S / 2)
        for task in self._tasks:
            if task.done():
                task.result()

    async def _campaign_with(self, following: Following, above: int) -> EtcdTerm:
        etcd, vacant_since_s = following.etcd, now_s()
        while self._member.etcd is etcd:
            if self._someone_leads() or self._is_parted():
                vacant_since_s = now_s()
            elif following.is_warm and now_s() - vacant_since_s >= self._wait_before_claim_s():
                with contextlib.suppress(EtcdError):
                    if position := await self._claim(etcd, above):
                        self._term = EtcdTerm(etcd, position, self._limit_bytes())
                        await self._term.begin(following)
                        return self._term
                    vacant_since_s = now_s()
            await self._pause()
        raise Deposed("its member has stopped")

    async def _claim(self, etcd: Etcd, above: int) -> Position | None:
        old = await settled_head(etcd)
        voters = [member for member in await etcd.members() if not member.isLearner]
        if len(voters) < majority(self._network.deployment):
            return None  # just after a cold start, when a write would be on one disk only
        # The peers are asked after the head was read. A replica says that it leads before it writes the head, so the
        # writer of that head is noticed here if it still leads.
        if any(s and s.leads for s in await asyncio.gather(*(p.ask() for p in self._member.peers if p.status))):
            return None
        last = old or Position()
        new = last.in_term(max(last.term, above, self._member.highest_term) + 1, secrets.token_hex(8))
        self._claiming = True
        try:
            return new if await write(etcd, old, new, {}) else None
        finally:
            self._claiming = False


async def open_etcd(home: Home, index: int) -> ControlStore:
    coordinators = home.deployment.coordinators
    if len(coordinators) < 3 or not all(config.etcd_peer and config.etcd_client for config in coordinators):
        raise Refusal(f"{home.file}: replicas need at least three coordinators, each with etcd_peer and etcd_client")
    find_etcd()
    store = EtcdStore(Network(home, Identity("coordinator", str(index), coordinators[index].site)), index)
    try:
        await store.start()
    except BaseException:
        await store.close()
        raise
    return store
