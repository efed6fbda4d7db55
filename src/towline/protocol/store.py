"""What is asked of a store server."""

import msgspec

from towline.protocol.base import Digest, Incarnation, Record
from towline.protocol.jobs import Stored


class Hold(msgspec.Struct, frozen=True):
    """Whose data is being written. It is safe from collection while the coordinator lists the hold."""

    name: str  # a job's id or, with epoch 0, an upload's name
    epoch: int = 0
    cut: int = 0

    @classmethod
    def of_upload(cls, name: str) -> "Hold":
        return cls(name)

    @classmethod
    def of_cut(cls, incarnation: Incarnation, cut: int) -> "Hold":
        """The final output takes a number above that of every cut."""
        return cls(incarnation.job, incarnation.epoch, cut)


class Keep(Record):
    """All that the coordinator still needs at a site. A listed hold also covers its incarnation's later cuts."""

    roots: list[Stored]
    holds: list[Hold]


class Collected(Record):
    freed_bytes: int = 0
    incomplete: list[Digest] = []  # roots that should be whole at the site, and are not


class Usage(Record):
    stored_bytes: int = 0
    free_bytes: int = 0  # within both the quota and the disk
    sent_bytes: int = 0  # out of the site, ever
    full: bool = False
    servers_up: int = 0
    problem: str | None = None  # for a person
    highest_term: int = 0
    highest_revision: int = 0
