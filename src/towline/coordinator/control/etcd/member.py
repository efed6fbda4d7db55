"""Keeps this replica's etcd member running, and decides when it may vote.

A member that comes back with an empty or older disk has forgotten writes that it acknowledged. With a lagging member
it would form a quorum that loses them. No disk can show that it is the newest, so a member that has stopped never
votes again, and the replica starts a new one in one of three ways:

- It joins a live quorum as a learner, and is promoted once it has caught up.
- If every replica is present and none has a member running, the one with the newest records founds a new cluster
  from them. Every acknowledged write was on a majority of the disks, so this survives the loss of any minority.
- Two of three replicas do the same if they were the only members when they stopped, provided that the evidence for this
  holds even if one of their disks is lost or older.

A replica does not join a quorum whose records have halted and give way to its own (`standing.py`). It waits, so once a
majority has its true disks back, the cluster starts cold from those.

A member whose records do not match their checksum stops, and its disk counts as unreadable. Each checks its records
when it has joined, before it lets another copy them, and every hour.
"""

import asyncio
import contextlib
import functools
import logging
import secrets
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from towline.coordinator.control.etcd.admission import CATCH_UP_LIMIT_S, Admission, majority, member_name, peer_url
from towline.coordinator.control.etcd.client import Etcd, EtcdError, Health, Position
from towline.coordinator.control.etcd.peers import POLL_EVERY_S, Admit, GetStanding, MemberStatus, Peer, Promote
from towline.coordinator.control.etcd.process import Peering, quota_bytes, running_etcd
from towline.coordinator.control.etcd.revoked import RevokedList
from towline.coordinator.control.etcd.room import keep_room
from towline.coordinator.control.etcd.salvage import MEMBER, ReplicaDisk, Salvage
from towline.coordinator.control.etcd.writes import split
from towline.coordinator.control.standing import Standing
from towline.host.clock import now_s
from towline.host.tasks import watched
from towline.net.network import Network
from towline.protocol.base import Refusal

_START_LIMIT_S = 20.0
_FIRST_VOTE_LIMIT_S = 5.0
_LEADERLESS_JOIN_S = 5.0
_STUCK_S = 30.0
_COMPLAIN_EVERY_S = 10.0
_CHECK_EVERY_S = 3600.0

log = logging.getLogger(__name__)


def choose_founder(statuses: Mapping[int, MemberStatus | None]) -> int | None:
    """The index of the replica that may found a new cluster from its records, if any may."""
    present = {index: s for index, s in statuses.items() if s and s.state == "waiting"}
    if len(present) == len(statuses):
        unreadable = sum(not status.readable for status in present.values())
        empty = sum(status.readable and status.position == Position() for status in present.values())
        if unreadable and unreadable + empty > (len(statuses) - 1) // 2:
            return None  # what cannot be read may hold the only copy of a write
    elif len(present) != 2 or sum(map(bool, statuses.values())) != 2 or not any(_vouches(i, present) for i in present):
        return None
    standings = [status.standing for status in present.values()]
    fit = [index for index, s in present.items() if not (s.standing and any(map(s.standing.gives_way_to, standings)))]
    return max(fit, key=lambda index: (present[index].position.place, -index))


def _vouches(index: int, present: Mapping[int, MemberStatus]) -> bool:
    """Whether that replica's record of a pair proves that the two have every write, given at most one bad disk."""
    own = present[index]
    if not own.readable or own.partner is None or (other := present.get(own.partner)) is None:
        return False
    return own.is_firsthand or other.partner == index or not other.readable or other.position == Position()


async def _keep_checking(etcd: Etcd) -> None:
    while True:
        await asyncio.sleep(_CHECK_EVERY_S)
        with contextlib.suppress(EtcdError):  # `etcd.damage` has the verdict
            await etcd.contents(only=())


class Member:
    def __init__(self, network: Network, index: int, directory: Path) -> None:
        self._network, self._index = network, index
        self._deployment = network.deployment
        self._address = str(self._deployment.coordinators[index].etcd_client)
        self._disk = ReplicaDisk(directory)
        self.peers = [Peer(network, other) for other in range(len(self._deployment.coordinators)) if other != index]
        self.status = MemberStatus()
        self.etcd: Etcd | None = None  # set while the member votes
        self.admission: Admission | None = None
        self.highest_term = 0  # on any waiting replica's disk. Stores may have seen it, even if its records gave way
        self._is_firsthand = False
        self._holds_out_until_s = 0.0
        self._revoked = RevokedList(directory, network.credential.revocations)

    async def run(self) -> None:
        while True:
            try:
                async with contextlib.AsyncExitStack() as stack:
                    etcd = await self._enter(stack)
                    self._tell_peers(votes_at=self._address)
                    stack.callback(self._tell_peers, votes_at="")
                    await etcd.retry(functools.partial(etcd.contents, only=()), CATCH_UP_LIMIT_S)
                    await asyncio.to_thread(self._disk.forget_earlier)
                    log.info("the etcd member votes")
                    log.warning("the etcd member stops: %s", await self._vote(etcd))
            except (OSError, EtcdError) as error:
                log.warning("the etcd member could not start: %s (see %s/etcd.log)", error, self._disk.directory)
                await asyncio.sleep(1.0)

    def _tell_peers(self, votes_at: str) -> None:
        for peer in self.peers:
            peer.asking = GetStanding(votes_at=votes_at)

    def consent(self, wait_id: str) -> bool:
        if self.status.state != "waiting" or self.status.wait_id != wait_id:
            return False
        self.status = replace(self.status, partner=None)
        self._disk.give_up_pair()
        return True

    async def _enter(self, stack: contextlib.AsyncExitStack) -> Etcd:
        salvage, readable = await self._disk.retire_member()
        complain_at_s = now_s() + _COMPLAIN_EVERY_S
        while True:
            if self.status.state != "waiting":
                wait_id = secrets.token_hex(8)
                self.status = MemberStatus(
                    state="waiting",
                    wait_id=wait_id,
                    position=salvage.position,
                    standing=salvage.standing,
                    readable=readable,
                )
                if self._index in (pair := self._disk.pair()):
                    self.status.partner, self.status.is_firsthand = sum(pair) - self._index, self._is_firsthand
            await asyncio.sleep(POLL_EVERY_S)
            seen = {peer.index: peer.status for peer in self.peers}
            self.highest_term = max([self.highest_term, *(s.position.term for s in (self.status, *seen.values()) if s)])
            if leader := next((peer for peer in self.peers if peer.status and peer.status.leads_etcd), None):
                if now_s() > self._holds_out_until_s and (etcd := await self._join(stack, leader, salvage.standing)):
                    return etcd
            elif choose_founder(seen | {self._index: self.status}) == self._index:
                self.status = MemberStatus(state="founding")
                # If the others have waited throughout, there was an instant at which no member could write.
                consents = [peer.consents(s.wait_id) for peer in self.peers if (s := seen[peer.index])]
                if all(await asyncio.gather(*consents)):
                    self._disk.give_up_pair()
                    present = {self._index, *(index for index, status in seen.items() if status)}
                    return await self._found(stack, salvage, present)
            elif now_s() > complain_at_s:
                complain_at_s = now_s() + _COMPLAIN_EVERY_S
                states = {index: s and (s.state if s.readable else "unreadable") for index, s in seen.items()}
                log.warning("waiting for a quorum, or for enough replicas to start cold", extra={"others": states})
                if not readable:  # the cause may have passed, as with a full disk
                    self.status = MemberStatus()
                    salvage, readable = await self._disk.retire_member()

    async def _start(self, stack: contextlib.AsyncExitStack, members: Mapping[str, str], token: str | None) -> Etcd:
        home = self._network.home
        self._revoked.write()
        credential = home.credential(self._network.identity)
        peering = Peering(member_name(self._index), members, credential, home.authority, self._revoked.file, token)
        etcd = await stack.enter_async_context(running_etcd(self._disk.directory, MEMBER, peering))
        await etcd.retry(etcd.health, CATCH_UP_LIMIT_S)
        return etcd

    async def _join(self, stack: contextlib.AsyncExitStack, leader: Peer, standing: Standing) -> Etcd | None:
        self.status = MemberStatus()
        with contextlib.closing(await leader.connect()) as channel:
            try:
                admit = Admit(standing=standing, peer_url=peer_url(self._deployment, self._index))
                members = await channel.call(admit, dict[str, str])
            except Refusal as refusal:
                log.debug("not admitted: %s", refusal)
                if refusal.code == "behind":
                    log.warning("it does not join: %s. Put back the other replicas' disks too", refusal)
                    self._holds_out_until_s = now_s() + _COMPLAIN_EVERY_S
                return None
            starting = asyncio.ensure_future(self._start(stack, members, None))
            leaderless = asyncio.ensure_future(self._until_leaderless())
            try:
                first_of: list[asyncio.Future[Any]] = [starting, leaderless, channel.closed]
                done, _ = await asyncio.wait(first_of, return_when=asyncio.FIRST_COMPLETED)
            finally:
                starting.cancel()
                leaderless.cancel()
            if done != {starting} or not channel.is_open:
                await asyncio.gather(starting, return_exceptions=True)
                raise EtcdError("the leader went away")
            etcd = starting.result()
            await asyncio.to_thread(self._disk.mark_voter)
            try:
                await channel.call(Promote(votes_at=self._address))
            except Refusal as refusal:
                raise EtcdError(str(refusal)) from None
        await etcd.retry(etcd.barrier, _FIRST_VOTE_LIMIT_S)
        return etcd

    async def _until_leaderless(self) -> None:
        """Returns once no replica has led etcd for a while, so that this replica gives up joining.

        A learner cannot catch up without a quorum, and the cold start that follows needs this replica to be waiting.
        """
        led_at_s = now_s()
        while now_s() - led_at_s < _LEADERLESS_JOIN_S:
            await asyncio.sleep(POLL_EVERY_S)
            if any(peer.status and peer.status.leads_etcd for peer in self.peers):
                led_at_s = now_s()

    async def _found(self, stack: contextlib.AsyncExitStack, salvage: Salvage, present: set[int]) -> Etcd:
        log.info("starting the cluster cold", extra={"term": salvage.position.term, "records": len(salvage.records)})
        members = {member_name(self._index): peer_url(self._deployment, self._index)}
        etcd = await self._start(stack, members, secrets.token_hex(8))
        await etcd.retry(etcd.barrier, _START_LIMIT_S)
        for batch in split(salvage.records):
            await etcd.advance(None, None, batch, _START_LIMIT_S)
        # Written last, so that a half-copied store has no position.
        await etcd.advance(None, salvage.position, {}, _START_LIMIT_S)
        if len(present) == 2:  # they are still a pair, so that either may stop again at once
            await etcd.set_pair(present)
        await etcd.barrier(_START_LIMIT_S)
        await asyncio.to_thread(self._disk.mark_voter)
        return etcd

    async def _vote(self, etcd: Etcd) -> str:
        """Returns why the member must stop."""
        self.etcd, self.admission = etcd, Admission(etcd, self._deployment)
        led_at_s = now_s()
        works = (self._pair_off(etcd, self.admission), _keep_checking(etcd), keep_room(etcd, quota_bytes()))
        chores = [watched(asyncio.create_task(work)) for work in works]
        try:
            while etcd.is_alive:
                if etcd.damage:
                    return etcd.damage
                health = Health()
                with contextlib.suppress(EtcdError):
                    health = await etcd.health()
                misses = [peer.index for peer in self.peers if peer.is_gone]
                self.status = MemberStatus(state="voting", leads_etcd=health.is_leader, misses=misses)
                others = [peer.status for peer in self.peers if peer.status]
                if health.has_leader:
                    led_at_s = now_s()
                elif await self._partner_waits(etcd):
                    return "its partner waits for a cold start"
                elif len(others) == len(self.peers):
                    if 1 + sum(other.state != "waiting" for other in others) < majority(self._deployment):
                        return "the others wait for a cold start"
                    if now_s() - led_at_s > _STUCK_S:
                        return "every replica is present, yet it finds no leader"
                if not self._disk.is_voter:
                    return "its data has been removed"
                await asyncio.sleep(POLL_EVERY_S)
            return f"etcd has exited (see {self._disk.directory}/etcd.log)"
        finally:
            for chore in chores:
                chore.cancel()
            self._is_firsthand = self._disk.is_voter
            self.etcd = self.admission = None
            self.status = MemberStatus()

    async def _partner_waits(self, etcd: Etcd) -> bool:
        try:
            pair, _ = await etcd.pair()
        except EtcdError:
            return False
        return any(peer.index in pair and peer.status and peer.status.state == "waiting" for peer in self.peers)

    async def _pair_off(self, etcd: Etcd, admission: Admission) -> None:
        """Removes the third replica's member once both other replicas take it to be gone."""
        while len(self.peers) == 2:
            await asyncio.sleep(2 * POLL_EVERY_S)
            for partner, third in (self.peers, self.peers[::-1]):
                if self.status.leads_etcd and third.is_gone and (s := partner.status) and third.index in s.misses:
                    with contextlib.suppress(EtcdError):
                        if not (await etcd.pair())[0] and third.is_gone:  # it may have been promoted meanwhile
                            log.warning("replica %d is gone; the other two go on as a pair", third.index)
                            await admission.pair_off({self._index, partner.index})
