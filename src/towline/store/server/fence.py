"""The highest term, revision and epochs that a server has seen. Whoever is behind them is refused.

So is a coordinator whose records are not those that the server's data belongs to.

A disk that is no newer than records which have halted was probably put in place with them, as from a backup, and will
be taken away again if the true records return. So it is *set aside*: until an admin accepts that loss, it confirms and
deletes nothing, and never says that it lacks a chunk.
"""

import logging
from collections.abc import Awaitable, Callable

import msgspec

from towline.protocol.store import Halt, Hold, Leader
from towline.store.api import StoreError
from towline.store.server.index import Index

log = logging.getLogger(__name__)

FOREIGN = "its `path` or `s3_url` holds another deployment's data: give it an empty one"
SET_ASIDE = (
    "its `path` is as old as records that were out of date, so it is set aside. Put back its newest folder, or run "
    "`towline accept-loss` to go on with this one"
)


def halt_id(index: Index) -> str:
    """Of the halt for which the disk is set aside, if it is."""
    return str(index.facts.get("halt", ""))


class Fence:
    def __init__(self, index: Index, authority_mark: str, ask_bucket: Callable[[str], Awaitable[str]] | None) -> None:
        """Two servers with different paths may name one bucket, so a bucket says itself whose it is."""
        self._index, self._ask_bucket, self._buckets_id = index, ask_bucket, ""
        self._authority_mark = authority_mark
        facts = index.facts
        self.leader = msgspec.json.decode(facts["leader"], type=Leader) if "leader" in facts else None
        self._epochs = {key.removeprefix("epoch/"): value for key, value in facts.items() if key.startswith("epoch/")}

    @property
    def records_id(self) -> str:
        return str(self._index.facts.get("records_id", ""))

    @property
    def owner_id(self) -> str:
        return self._buckets_id or self.records_id

    @property
    def is_stranger(self) -> bool:
        """For a foreign server: whether nothing ties its data to this deployment, whatever records that has lost."""
        return self.owner_id != self.records_id or self.had_other_authority

    @property
    def had_other_authority(self) -> bool:
        """When its own records were last served."""
        return bool(self._index.facts.get("authority", self._authority_mark) != self._authority_mark)

    @property
    def replicas_term(self) -> int:
        return self.leader.term if self.leader and self.leader.is_replica else 0

    def is_foreign_to(self, leader: Leader) -> bool:
        if self._buckets_id not in ("", self.records_id, leader.records_id.value):
            return True
        is_known = self.leader is not None and self.leader.token == leader.token  # a late request may lack the id
        return not is_known and self.records_id not in ("", leader.records_id.value)

    async def admit_leader(self, leader: Leader) -> None:
        if self._ask_bucket and not self._buckets_id and not self.is_foreign_to(leader):
            self._buckets_id = await self._ask_bucket(leader.records_id.value if leader.records_id.is_lasting else "")
        if self.is_foreign_to(leader):
            raise StoreError(FOREIGN)
        if halt := halt_id(self._index):
            if (accepted := leader.records_id.accepted_halts) is not None and halt not in accepted:
                raise StoreError(SET_ASIDE)
            await self._index.forget(["halt"])
        await self._admit_term(leader)
        if leader.records_id.is_lasting and not self.records_id:
            await self._index.note("records_id", leader.records_id.value)
        if self.records_id and self._index.facts.get("authority", "") != self._authority_mark:
            await self._index.note("authority", self._authority_mark)

    async def note_halt(self, leader: Leader, halt: Halt) -> None:
        seen, known = self.leader, halt_id(self._index)
        is_newer = seen and seen.token != leader.token and seen.revision > min(leader.first_revision, halt.revision)
        if known != halt.id and (known or not is_newer) and not self.is_foreign_to(leader):
            await self._index.put_fact("halt", halt.id, frees_room=True)  # so that even a full disk takes it
            log.warning("%s", SET_ASIDE)

    async def _admit_term(self, leader: Leader) -> None:
        seen = self.leader
        if seen and leader.term < seen.term:
            raise StoreError(f"term {leader.term} is over: term {seen.term} has been seen", "fenced")
        if seen and leader.token == seen.token and leader.revision <= seen.revision:
            return
        if seen and leader.token != seen.token and leader.first_revision < seen.revision:
            raise StoreError(
                f"the coordinator's control store is at revision {leader.first_revision}, but revision "
                f"{seen.revision} has been seen: its disk is older than the data that it would manage",
                "behind",
            )
        self.leader = leader
        await self._index.note("leader", msgspec.json.encode(leader))

    async def learn_epoch(self, hold: Hold) -> None:
        if hold.epoch > self._epochs.get(hold.name, 0):
            self._epochs[hold.name] = hold.epoch
            await self._index.note(f"epoch/{hold.name}", hold.epoch)

    async def admit_hold(self, hold: Hold) -> None:
        await self.learn_epoch(hold)
        if 0 < hold.epoch < self._epochs[hold.name]:
            text = f"epoch {hold.epoch} of job {hold.name} is over: epoch {self._epochs[hold.name]} has been seen"
            raise StoreError(text, "fenced")
