"""Lets another replica's member in: its old self is removed, and the new one votes only once it has caught up."""

import asyncio
from dataclasses import dataclass

from towline.coordinator.control.etcd.client import Etcd, EtcdError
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

    async def admit(self, channel: Channel) -> dict[str, str]:
        if self._changing.locked() or (self._applicant and self._applicant.channel.is_open):
            raise Refusal("another replica is joining", "busy")
        applicant = self._applicant = _Applicant(channel)
        index = int(channel.peer.name)
        name, url = member_name(index), peer_url(self._deployment, index)
        async with self._changing:
            await self._etcd.barrier()  # every earlier change of members has then been applied here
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
            if not member.name:  # it names itself through the log, which shows that it follows the log
                raise EtcdError("the applicant has not started")
            if member.isLearner:
                await self._etcd.promote(member_id)

        async with self._changing:
            await self._etcd.retry(attempt, CATCH_UP_LIMIT_S)
