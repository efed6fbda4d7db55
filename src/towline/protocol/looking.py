"""What a job's owner asks its lead proxy about its files as they are now. A path starts at the working directory.

Each is refused with the code `no_such_file` if the path does not lead to one of the job's files.
"""

from typing import Annotated, Literal

import msgspec

from towline.protocol.base import Incarnation, Message, Record

MAX_READ_BYTES = 4 << 20
MAX_LISTED = 10_000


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
    """-> FilePiece, with up to MAX_READ_BYTES."""

    incarnation: Incarnation
    path: bytes
    offset: Annotated[int, msgspec.Meta(ge=0, le=2**62)]


class FilePiece(Record):
    data: bytes
    size_bytes: int  # of the whole file
    mtime_ns: int
