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


class Bulk(msgspec.Struct, frozen=True):
    """What gateways are told of a connection between two sites' stores."""

    urgency: Urgency
    is_paced: bool  # jobs' messages may share the link, so no queue may build up on it
