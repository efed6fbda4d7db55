"""Adds and removes etcd members.

When a replica comes back, its old member is removed, and its new member votes only once it has caught up.

When a replica stays away, its member is removed, and the two that are left are recorded as a pair. Every write then
needs both, so either disk has every write. That record is cleared, on both disks, before the third replica votes.
"""

import asyncio
from dataclasses import dataclass
from typing import Any

from towline.coordinator.control.etcd.client import Etcd, EtcdError
from towline.coordinator.control.standing import Standing
from towline.coordinator.state.tables import META_KEY
from towline.net.channel import Channel
from towline.protocol.base import Refusal
from towline.protocol.deployment import Deployment

CATCH_UP_LIMIT_S = 120.0


def member_name(index: int) -> str:
    return f"coordinator-{index}"


def peer_url(deployment: Deployment, index: int) -> str:
    return f"https://{deployment.coordinators[index].etcd_peer}"


def majority(deployment: Deployment) -> int:
    return len(deployment.coordinators) // 2 + 1


@dataclass
class _Applicant:
    channel: Channel
    member_id: int | None = None


class Admission:
    def __init__(self, etcd: Etcd, deployment: Deployment) -> None:
        self._etcd, self._deployment = etcd, deployment
        self._applicant: _Applicant | None = None  # etcd takes one learner at a time
        self._changing = asyncio.Lock()

    @property
    def _is_busy(self) -> bool:
        return self._changing.locked() or bool(self._applicant and self._applicant.channel.is_open)

    async def pair_off(self, pair: set[int]) -> None:
        def are_the_pair(members: list[Any]) -> list[bool]:
            return [not member.isLearner and member.name in map(member_name, pair) for member in members]

        if self._is_busy:
            return
        async with self._changing:
            await self._etcd.barrier()
            members = await self._etcd.members()
            if sum(staying := are_the_pair(members)) != 2:
                return
            for member in [member for member, stays in zip(members, staying, strict=True) if not stays]:
                await self._etcd.remove_member(member.ID)
            # A promotion first writes the `pair` key. So if one races with this, either the check below sees the new
            # member, or the compare-and-swap on the key's revision fails.
            _, revision = await self._etcd.pair()
            await self._etcd.barrier()
            if are_the_pair(await self._etcd.members()) == [True, True]:
                await self._etcd.set_pair(pair, revision)

    async def admit(self, channel: Channel, standing: Standing | None, url: str) -> dict[str, str]:
        if self._is_busy:
            raise Refusal("another replica is joining", "busy")
        applicant = self._applicant = _Applicant(channel)
        index = int(channel.peer.name)
        name, url = member_name(index), url or peer_url(self._deployment, index)
        async with self._changing:
            await self._etcd.barrier()  # every earlier change of members has then been applied here
            # The applicant may be sent this member's data, so all of it is checked first.
            contents = await self._etcd.contents(only=[META_KEY])
            if Standing.of(contents.records).gives_way_to(standing):
                raise Refusal("the others' records have halted, and this disk's have got further", "behind")
            members = await self._etcd.members()
            staying = [m for m in members if not (m.isLearner or m.name == name or url in m.peerURLs)]
            voters = [member for member in members if not member.isLearner]
            if len(staying) < min(len(voters), majority(self._deployment)):
                raise Refusal("too few members would be left")
            for member in members:
                if member not in staying:
                    await self._etcd.remove_member(member.ID)
            applicant.member_id = await self._etcd.add_learner(url)
        return {member.name or f"{member.ID:x}": member.peerURLs[0] for member in staying} | {name: url}

    async def promote(self, channel: Channel) -> None:
        applicant = self._applicant
        if not applicant or applicant.channel is not channel or (member_id := applicant.member_id) is None:
            raise Refusal("not admitted")

        async def attempt() -> None:
            if not channel.is_open:
                raise Refusal("the applicant has gone")
            member = next((member for member in await self._etcd.members() if member_id == member.ID), None)
            if member is None:
                raise Refusal("the applicant was removed")
            if not member.name:  # a member sets its name through the Raft log, so a name shows that it has started
                raise EtcdError("the applicant has not started")
            if member.isLearner:
                pair, _ = await self._etcd.pair()
                await self._etcd.set_pair(pair if int(channel.peer.name) in pair else set())
                await self._etcd.promote(member_id)

        async with self._changing:
            await self._etcd.retry(attempt, CATCH_UP_LIMIT_S)
