"""Stored formats that both proxies and clients read: a snapshot of a job, and its ranks' output."""

from typing import Literal

from msgspec import field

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
    lingered_s: float = 0.0  # for how long that step's background processes have been waited for
    # Of the signals that an earlier release has listed in the job's record, how many the processes have had.
    former_signals: int = field(default=0, name="signals")
    # The paths in `files` that a process has open or mapped. Earlier releases did not say.
    in_use: list[bytes] | None = None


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
