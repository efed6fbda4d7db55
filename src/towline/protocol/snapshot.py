"""Stored formats that both proxies and clients read: a snapshot of a job, and its ranks' output."""

from typing import Literal

from towline.protocol.base import Digest, Incarnation, Message, Record

SNAPSHOT_VERSION = 1

Phase = Literal["before", "ranks", "after"]


class Stream(Record):
    """All that one rank has written to stdout or stderr: these chunks, end to end."""

    size_bytes: int = 0
    chunks: list[Digest] = []
    chunk_bytes: list[int] = []  # the size of each
    tail: bytes = b""  # of stderr: its last bytes, for the reason of a failure after a restore


class RankOutput(Record):
    rank: int  # -1 for the `before` step, the number of ranks for the `after` step, or a spawned process's id
    stdout: Stream
    stderr: Stream


class Snapshot(Record):
    """The payload of the root manifest of a checkpoint or a final output. Every digest names a manifest."""

    version: int
    files: Digest  # a tree: the working directory
    output: list[Digest]  # each payload is a list[RankOutput]
    parts: dict[str, list[Digest]] = {}  # what only a restore reads, by the name of the part that wrote it
    phase: Phase = "ranks"  # what was running
    signals: int = 0  # how many of the user's signals the processes have had
    ran_s: float = 0.0  # in the `ranks` phase, without pauses


class Follow(Message):
    """From the job's owner to its lead proxy. -> list[Printed], as soon as there is any, or empty after `wait_s`."""

    incarnation: Incarnation
    seen: dict[int, tuple[int, int]]  # bytes of stdout and of stderr that the caller has, by rank
    wait_s: float = 5.0


class Printed(Record):
    rank: int
    stderr: bool
    offset: int
    data: bytes
