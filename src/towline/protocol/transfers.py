"""Who gets a store's disks and a link first, and what they were measured to carry."""

import enum

from towline.protocol.base import Record


class Urgency(enum.IntEnum):
    """A lower value is served first. Within one urgency, the transfer that began first is served first."""

    RESCUE = 0  # a cut that races its pilot's end
    RESTART = 1  # a job or a person stands still until the data has arrived
    MOVE = 2  # a planned move
    PERIODIC = 3  # periodic cuts and their copies
    UPKEEP = 4  # repair


class Transfer(Record):
    """What a site's store took in from one source, and for how long data from there was under way.

    The quotient is the rate of the slowest stage between them, or less if the source had too little to send.
    """

    source: str  # another site's store or, if it is the site itself, its own nodes
    size_bytes: int
    busy_s: float
