"""What a job's owner asks its lead proxy about its files as they are now. A path starts at the working directory.

Each is refused with the code `no_such_file` if the path does not lead to one of the job's files.
"""

from typing import Annotated, Literal

import msgspec

from towline.protocol.base import Incarnation, Message, Record

MAX_READ_BYTES = 4 << 20
MAX_LISTED = 10_000

Holding = Literal["none", "open", "go on"]


class Listed(Record):
    name: bytes
    kind: Literal["file", "directory", "link"]
    size_bytes: int = 0
    mtime_ns: int = 0
    target: bytes = b""  # of a link


class ListFiles(Message):
    """-> list[Listed]: what a directory holds, by name, or else the one file. Ask again while MAX_LISTED come."""

    incarnation: Incarnation
    path: bytes
    after: bytes = b""  # a name


class ReadFile(Message):
    """-> FilePiece, with up to MAX_READ_BYTES.

    `open` holds the file for this connection, as a descriptor would, and `go on` reads that file whatever has its name
    by then. That is refused with the code `changed` if those bytes have been overwritten since it was opened.
    """

    incarnation: Incarnation
    path: bytes
    offset: Annotated[int, msgspec.Meta(ge=0, le=2**62)]
    holding: Holding = "none"


class FilePiece(Record):
    data: bytes
    size_bytes: int  # of the whole file
    mtime_ns: int
    # Within an incarnation, it changes when the file is replaced or cut short. Stored files have none.
    version: tuple[int, int] | None = None
