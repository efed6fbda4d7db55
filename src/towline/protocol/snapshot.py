"""Stored formats that both proxies and clients read: a snapshot of a job, and its ranks' output."""

import msgspec
from msgspec import field

from towline.protocol.base import Digest, Incarnation, Message, Record, Versioned
from towline.protocol.queue_calls import ScriptState
from towline.protocol.steps import AFTER, BEFORE, MAIN, Span
from towline.protocol.user_events import Sight
from towline.protocol.versions import decode_versioned

SNAPSHOT_VERSION = 2
MOST_PUT_PATHS = 20_000  # in `Snapshot.put`. Older ones count as the job's work


class Stream(Record):
    """All that one rank has written to stdout or stderr: these chunks, end to end, and then `rest`."""

    size_bytes: int = 0
    chunks: list[Digest] = []
    chunk_bytes: list[int] = []  # the size of each
    rest: bytes = b""  # too short to be worth a chunk
    tail: bytes = b""  # of stderr: its last bytes, for the reason of a failure after a restore
    counts_from: int = 0  # its size when the rank called MPI_Init, if the job has a success check
    model_ends_at: int | None = 0  # its size when the process that had done so was gone. None until then
    lines: int = 0  # without those that an earlier release has stored
    programs: int = 0  # of stdout, likewise: those that the rank has started that may be a model. -1: it has MPI


class RankOutput(Record):
    rank: int  # the process's id: see protocol/steps.py
    stdout: Stream
    stderr: Stream


class PartIndex(Record):
    nodes: list[Span]  # those that wrote the part's manifests, in their order
    summary: Digest


class SnapshotIndex(Record):
    """Which manifests hold which ranks. See pilot/node/snapshot_index.py."""

    slots: list[list[Span]]  # by node, like `Snapshot.output`
    parts: dict[str, PartIndex]


class Snapshot(Record):
    """The payload of the root manifest of a checkpoint or a final output. Every digest names a manifest."""

    version: int
    files: Digest  # a tree: the working directory
    output: list[Digest]  # each payload is a list[RankOutput]
    parts: dict[str, list[Digest]] = {}  # what only a restore reads, by the name of the part that wrote it
    step: int = MAIN  # the planned step that had begun last
    steps_begun: int = 0  # as in `Position`
    sights: list[Sight] = []  # likewise: those that the job had come past
    stuck_s: float = 0.0  # for how long the job has made no progress
    lingered_s: float = 0.0  # for how long that step's background processes have been waited for
    killed: list[str] = []  # the names of the background processes that were killed at the ends of launched steps
    # Of the signals that an earlier release has listed in the job's record, how many the processes have had.
    former_signals: int = field(default=0, name="signals")
    # The paths in `files` that a process has open or mapped. Earlier releases did not say.
    in_use: list[bytes] | None = None
    read_back: list[bytes] = []  # of an output with deliveries: the paths of what the job made, and then read
    # Of a branch's changed files, those that nobody has read: their paths, by file id. A copy or an archive of some has
    # its id negated, and their paths joined by zero bytes.
    unread: dict[int, bytes] = {}
    # The paths in `files` at which a put or a branch has laid something, each with the time that it got. Newest last.
    put: dict[bytes, int] = {}
    put_logs: dict[int, str] = {}  # of such files, those that may hold the success text: a description, by file id
    looks: Digest | None = None  # its payload is a `Looks`. Only under a user's key
    script: ScriptState | None = None
    index: SnapshotIndex | None = None  # of a checkpoint of several nodes. Earlier releases wrote none


class _Version1(Versioned):
    phase: str = "ranks"


def decode_snapshot(what: str, payload: bytes) -> Snapshot:
    """Version 1 names the planned step, where later ones give its number."""
    snapshot = decode_versioned(what, payload, Snapshot, SNAPSHOT_VERSION, oldest=1)
    if snapshot.version == 1:
        phase = msgspec.msgpack.decode(payload, type=_Version1).phase
        snapshot.step = {"before": BEFORE, "after": AFTER}.get(phase, MAIN)
    return snapshot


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
    lines: int = 0  # in the whole stream so far
