"""What the proxy and the unwinder tell each other."""

from towline.protocol.base import Record
from towline.protocol.stacks import Frame


class Binary(Record):
    path: str  # at which the proxy can read it
    name: str
    start: int
    end: int


class Stopped(Record):
    """A process that serves the proxy's requests from a signal handler."""

    channel: int  # a descriptor
    first_thread: int  # the address of a `struct thread`
    readable: list[tuple[int, int]]  # ascending ranges of addresses
    binaries: list[Binary]


class Unwound(Record):
    is_main: bool
    frames: list[Frame]
