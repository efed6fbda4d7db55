"""What the coordinator needs from a control store.

A replica follows the records until it wins a term, and is then the only writer until it loses the term. Records are
opaque bytes under short text keys. One task makes the commits, one at a time; `confirm` may overlap with them.
"""

from collections.abc import Mapping
from typing import Protocol

MAX_COMMIT_KEYS = 50_000
MAX_COMMIT_BYTES = 48 << 20

Changes = Mapping[str, bytes | None]  # None deletes


class Deposed(Exception):
    """The term is over, or can no longer be shown to hold. The replica drops its state and campaigns again."""


class Follower(Protocol):
    """Keeps a copy of the records while its replica does not lead, so that a term begins with nothing left to load."""

    def reset(self) -> None:
        """Forgets all that it was given."""

    async def absorb(self, changes: Changes) -> None:
        """Until the campaign has been won, these may be a part of a commit, or even damaged."""


class Term(Protocol):
    """One replica's time as the leader."""

    @property
    def number(self) -> int:
        """Stored before the term began, and higher than that of every earlier term."""

    @property
    def limit_bytes(self) -> float:
        """The size of the records beyond which no further job may be accepted."""

    async def load(self) -> dict[str, bytes]:
        """Every record, with the effect of every commit of earlier terms that succeeded or ever will.

        A key that this term commits meanwhile may show its old value or its new one.
        """

    async def commit(self, changes: Changes) -> None:
        """Stores all of `changes` durably or none, and only if no later term has begun.

        Raises Deposed on any failure, also one that leaves the outcome unknown: the next `load` settles it.
        """

    async def confirm(self) -> None:
        """Returns only if, at some instant after the call, a quorum knew of no later term. Else raises Deposed."""

    async def replicated(self) -> None:
        """Returns once this term is known to have every replicated commit, and its own commits so far are replicated.

        They then survive the loss of this replica's disk or site, where the deployment makes that possible.
        """

    async def ended(self) -> None:
        """Returns once the term is known to be lost, so that an idle leader steps down too."""

    async def resign(self) -> None:
        """Lets another replica lead without waiting for a time-out. Best effort; never raises."""


class ControlStore(Protocol):
    @property
    def awaited(self) -> str:
        """For a person: the absent hosts that keep this replica from serving, and how to end the wait. Or empty."""

    async def campaign(self, above: int = 0, follower: Follower | None = None) -> Term:
        """Waits until this replica leads, in a term whose number is greater than `above`. Rides out any outage.

        The follower has by then absorbed exactly the records that `load` would return.
        """

    async def close(self) -> None: ...
