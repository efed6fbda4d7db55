"""What travels on a lane.

A packet is its number and then records: sender, receiver and length, and that many bytes of the pair's stream.
An acknowledgement goes the other way, and is the count of packets that have come out of the lane.
"""

import struct
from collections.abc import Iterator

NUMBER = struct.Struct("<Q")
ADDRESS = struct.Struct("<III")
SEND_AT_BYTES = 64 << 10  # a packet of this size waits for no further records


def records_in(contents: memoryview) -> Iterator[tuple[int, int, memoryview]]:
    """`contents` is a packet without its number. Raises ValueError if a record is cut short."""
    at = 0
    while at < len(contents):
        if at + ADDRESS.size > len(contents):
            raise ValueError("a record's address is cut short")
        sender, receiver, length = ADDRESS.unpack_from(contents, at)
        at += ADDRESS.size + length
        if at > len(contents):
            raise ValueError("a record is cut short")
        yield sender, receiver, contents[at - length : at]
