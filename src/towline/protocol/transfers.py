"""Who gets a store's disks and a link first."""

import enum
from typing import Annotated

import msgspec

MAX_TALLIES = 1024  # in one message

_Count = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]


class Urgency(enum.IntEnum):
    """A lower value is served first. `store/server/ordering.py` has the order within one urgency."""

    RESCUE = 0  # a cut that must be stored before its pilot ends
    RESTART = 1  # a job or a person stands still until the data has arrived
    MOVE = 2  # a planned move
    PERIODIC = 3  # periodic cuts and their copies
    REPAIR = 4


class Priority(msgspec.Struct, frozen=True):
    """Orders the transfers of one urgency. A cut's write and its copy each have one."""

    due_in_s: float | None = None  # counted from when this is sent, since clocks differ
    worth_s: float = 0.0  # the slot-seconds that are lost if it is late
    size_bytes: int = 0  # as expected; 0 if nobody knows

    def after(self, delay_s: float) -> "Priority":
        """The same, for sending that much later."""
        return self if self.due_in_s is None else Priority(self.due_in_s - delay_s, self.worth_s, self.size_bytes)


class Tally(msgspec.Struct, array_like=True):
    """What the sender knows of one transfer at a site: a write to it, or a copy to it."""

    name: Annotated[str, msgspec.Meta(max_length=1100)]  # the label of a hold, or else the root
    is_copy: bool
    urgency: Urgency
    priority: Priority
    version: tuple[int, int] = (0, 0)  # the term and number of the `Steer` that set those two. The highest holds
    source: str = ""  # the site that a copy comes from
    age_s: float = 0.0
    whole_bytes: _Count = 0  # done and still to come, if a server has found that out
    done_bytes: _Count = 0
    under_way: _Count = 0  # requests, or nodes that write to a shared file system
    waiting: _Count = 0  # for their turn
    fills_card: bool = False  # as in `AwaitTurn`


class Tallies(msgspec.Struct, array_like=True):
    transfers: Annotated[list[Tally], msgspec.Meta(max_length=MAX_TALLIES)]
    write_bytes_s: float = 0.0  # how fast writes are taken while some must wait; 0 if that is not known


class Bulk(msgspec.Struct, frozen=True):
    """What gateways are told of a connection between two sites' stores."""

    urgency: Urgency
    is_paced: bool  # jobs' messages may share the link, so no queue may build up on it
