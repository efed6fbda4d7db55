"""Who gets a store's disks and a link first."""

import enum

import msgspec


class Urgency(enum.IntEnum):
    """A lower value is served first. Within one urgency, the transfer that began first is served first."""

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


class Bulk(msgspec.Struct, frozen=True):
    """What gateways are told of a connection between two sites' stores."""

    urgency: Urgency
    is_paced: bool  # jobs' messages may share the link, so no queue may build up on it
