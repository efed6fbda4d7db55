"""Two voters for each promise, so that a lone coordinator can start with any one of them away.

The voters are the witnesses, and the agents at their sites. An agent keeps no records, only a mark that says how far
they have got. These rules come on top of those in `mirrored.py` and `witnesses.py`.

- A commit is replicated only once two voters have it. A term is proven only once two voters have its number.
- So a term can also be proven when all voters but one *vouch* for its records: each was last written by a proven term,
  and knows of no better records and of no term as high. An emptied disk vouches for nothing.
- The records list the voters. The list changes in two steps. First a commit names the next list beside the present
  one. Until that commit is replicated, and the next list has become the present one, everything needs two voters of
  each, and no start does without a witness.
- The list is empty, and asks for nothing, where the loss of one host or site would leave a witness with no second
  voter. Promises then go on with one witness, and a start waits for all.
- A voter that deployment.toml no longer names cannot be waited for. If that leaves one, that one is enough to change
  the list.
"""

import asyncio
import contextlib
from collections.abc import Callable, Mapping
from typing import Literal, NamedTuple, Protocol

import msgspec

from towline.coordinator.control.api import Changes
from towline.coordinator.control.lineage import Lineage
from towline.host.backoff import growing_waits
from towline.net.channel import Channel
from towline.net.network import Network, host_of
from towline.protocol.base import Endpoint, Refusal
from towline.protocol.deployment import Deployment
from towline.protocol.mirror import AgentMark, RaiseMark

QUORUM_KEY = "~in quorum"  # before the lineage's key, which must be the last
VOTES = 2


class Name(NamedTuple):
    role: Literal["store", "agent"]
    site: str
    place: int  # in that site's list


class Voter(Protocol):
    @property
    def revision(self) -> int:
        """The newest that it has acknowledged in this term. Negative until it has the term's number."""

    @property
    def vouches(self) -> bool: ...


class _Lists(msgspec.Struct):
    present: list[Name] = []
    next: list[Name] | None = None


def address_of(deployment: Deployment, name: Name) -> str | None:
    """None if deployment.toml no longer names it."""
    site = deployment.sites.get(name.site)
    daemons = [] if site is None else site.stores if name.role == "store" else site.agents
    return daemons[name.place].address if name.place < len(daemons) else None


def choose_voters(deployment: Deployment, own_site: str, witnesses: list[Name]) -> list[Name]:
    """Nothing at the coordinator's own site votes, since it may share the coordinator's disk."""
    sites = sorted({each.site for each in witnesses})
    agents = [Name("agent", site, place) for site in sites for place in range(len(deployment.sites[site].agents))]
    voters = sorted(witnesses + agents)
    if own_site in sites or len(witnesses) < VOTES or len(voters) <= VOTES:
        return []
    hosts = {each: (each.site, host_of(address_of(deployment, each) or "")) for each in voters}
    survivors = [[each for each in voters if each.site != site] for site in sites]
    survivors += [[each for each in voters if hosts[each] != host] for host in hosts.values()]
    return [] if any(len(left) < VOTES and set(left) & set(witnesses) for left in survivors) else voters


class Quorum:
    def __init__(self, record: bytes | None, wanted: list[Name], find: Callable[[Name], Voter | None]) -> None:
        self._lists = lists = msgspec.msgpack.decode(record, type=_Lists) if record else _Lists()
        self._wanted = wanted
        names = dict.fromkeys([*lists.present, *(lists.next or ()), *wanted])
        self._voters: Mapping[Name, Voter] = {name: voter for name in names if (voter := find(name))}

    @property
    def is_changing(self) -> bool:
        return self._lists.next is not None

    @property
    def is_as_wanted(self) -> bool:
        return self._lists == _Lists(self._wanted)

    @property
    def vouches(self) -> bool:
        """Whether the records that the term began with are known to hold every promise."""
        doubts = sum(not (name in self._voters and self._voters[name].vouches) for name in self._lists.present)
        return bool(self._lists.present) and not self.is_changing and doubts < VOTES

    def has(self, revision: int) -> bool:
        return self._two_have(self._lists.present, revision) and self._two_have(self._lists.next or [], revision)

    def _two_have(self, names: list[Name], revision: int) -> bool:
        voters = [self._voters[name] for name in names if name in self._voters]
        return sum(each.revision >= revision for each in voters) >= min(VOTES, len(voters))

    def begin_change(self) -> bool:
        """Returns whether there is one to make. No list is taken up until each of its voters has answered."""
        if all(self._voters[name].revision >= 0 for name in self._wanted):
            target = self._wanted
        else:
            target = self._lists.present if set(self._lists.present) <= set(self._wanted) else []
        self._lists.next = None if target == self._lists.present else target
        return self.is_changing

    def end_change(self) -> None:
        """Once a commit of this term that names both lists is replicated."""
        self._lists = _Lists(self._lists.next or [])

    def record(self) -> Changes:
        return {QUORUM_KEY: msgspec.msgpack.encode(self._lists)}


class AgentVoter:
    """One term's view of an agent's mark."""

    def __init__(self, network: Network, endpoint: Endpoint, term: int, first: Lineage) -> None:
        self.revision, self.vouches = -1, False
        self._network, self._endpoint, self._first = network, endpoint, first
        self._is_heard = False
        # An unproven term gives only its number, or an emptied agent would come to vouch for older records.
        self._wanted = AgentMark(term=term)
        self._news = asyncio.Event()

    def raise_to(self, revision: int) -> None:
        """Only for a commit of a proven term."""
        if revision > self._wanted.proven[1]:
            self._wanted = AgentMark(term=self._wanted.term, proven=(self._wanted.term, revision))
            self._news.set()

    async def follow(self, on_progress: Callable[[], None]) -> None:
        retries = growing_waits()
        while True:
            with contextlib.suppress(OSError, Refusal):
                link = await self._network.dial(self._endpoint, role="agent")
                with contextlib.closing(Channel(link)) as channel:
                    channel.closed.add_done_callback(lambda _: self._news.set())  # it may come back with an empty disk
                    while True:
                        await self._bring_up(channel)
                        on_progress()
                        retries = growing_waits()
                        await self._news.wait()
            await asyncio.sleep(next(retries))

    async def _bring_up(self, channel: Channel) -> None:
        if not self._is_heard:
            held = await channel.call(RaiseMark(), AgentMark)
            self.vouches = (0, 0) < held.proven <= self._first.proven and held.term < self._wanted.term
            self._is_heard = True
        self._news.clear()
        mark = self._wanted
        await channel.call(RaiseMark(mark=mark), AgentMark)
        self.revision = mark.proven[1]
