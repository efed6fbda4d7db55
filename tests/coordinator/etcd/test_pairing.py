"""When two replicas go on without the third."""

import asyncio
from types import SimpleNamespace

import pytest

from towline.coordinator.control.etcd.member import Member
from towline.coordinator.control.etcd.peers import MemberStatus


@pytest.mark.parametrize("is_back", [False, True])
async def test_a_replica_that_comes_back_while_the_leader_reads_the_pair_is_not_removed(is_back):
    partner = SimpleNamespace(index=1, is_gone=False, status=MemberStatus(misses=[2]))
    third = SimpleNamespace(index=2, is_gone=True, status=None)
    leader = SimpleNamespace(_index=0, peers=[partner, third], status=MemberStatus(leads_etcd=True))
    pairs = []

    async def pair():
        third.is_gone, leader.peers = not is_back, [partner]  # with one peer, this round is its last
        return set(), 0

    async def pair_off(pair):
        pairs.append(pair)

    async with asyncio.timeout(60):
        await Member._pair_off(leader, SimpleNamespace(pair=pair), SimpleNamespace(pair_off=pair_off))
    assert pairs == ([] if is_back else [{0, 1}])
