"""What a job has seen of its submitter's machine, outside its input directory. Only a job with a user's key keeps this.

A repeat under that key would give the same output if each of these looks still finds the same (client/repeats.py).
The nodes make them (pilot/software/looks.py), and each checkpoint and output holds all so far. A look always tells of
the submitter's machine, and never of a file that is a site's own.
"""

import enum
from typing import Literal

import msgspec

from towline.protocol.base import Incarnation, Message, Record
from towline.protocol.levels import Since
from towline.protocol.orders import Launch

MOST_LOOKS = 200_000


class Use(enum.IntFlag):
    """What a call does at the end of its path. Mirrored in native/shim.h."""

    FOLLOW = 0
    KEEP_LINK = 1
    READ = 2  # the file, or the names in the directory
    MODULES = 4  # of those names, only the ones that Python can import. The proxy adds this
    DATED = 8  # the process was shown the times of this directory or link. See native/image/dates.c


# `present` is anything at all. `brought` is the copy that the job's bundle has.
Kind = Literal["absent", "file", "directory", "link", "other", "present", "brought"]


class Look(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A field that is None says nothing."""

    path: bytes
    use: int  # a `Use`
    kind: Kind
    content: bytes | None = None  # a file's hash, a link's text, or the sorted hashes of a directory's names
    mode: int | None = None
    size_bytes: int | None = None
    mtime_ns: int | None = None
    version: tuple[int, int] | None = None  # inode and change time. While both stay, a file need not be read again


class Looks(Record):
    """With over MOST_LOOKS, the record is not whole."""

    looks: list[Look]


class GetLooks(Message):
    """From the job's owner to its lead proxy. -> Looks of all nodes and incarnations, or None if it keeps none."""

    incarnation: Incarnation


def decode_looks(payload: bytes) -> list[Look]:
    return msgspec.msgpack.decode(payload, type=Looks).looks


def records_looks(launch: Launch) -> bool:
    return bool(launch.spec.content_id) and launch.level >= Since.RECORDED_LOOKS
