"""The simulated program, and the form in which a cut stores it.

Its ranks form a ring. In each step a rank sends its value to the next, mixes in what it gets from the one before, and
adds the result to its file and its stdout. So a message or a line that is lost or repeated changes the result.
The program's first argument is how many steps it needs, and its second the step at which rank 0 fails, if any.
"""

from collections.abc import Iterator

import msgspec

from towline.protocol.base import Digest
from towline.protocol.jobs import JobSpec

SCRIPT_STEPS = 2  # of a `before` or `after` step, which talks to nobody
STEPS_PER_PAGE = (1000, 6)  # for each page of a rank's memory, how often it changes
_RANKS_PER_PAGED_RANK = 3
_BALLAST_CHUNK_BYTES = 1 << 20

Log = tuple[int, int]  # a file or a stream: how many lines, and a hash of them all
EMPTY_LOG = (0, 0)


class Rank(msgspec.Struct, array_like=True):
    value: int
    steps: int = 0
    sent: bool = False  # in the step that it is in
    status: int | None = None


class Piece(msgspec.Struct, omit_defaults=True):
    """The payload of each manifest below a cut's root. A part fills in only its own field, by rank."""

    job: str
    instants: list[tuple[int, int]]  # the epoch, and how many things its ranks had done, when it was captured
    nonce: float = 0.0  # real images never come out the same twice
    images: dict[int, Rank] = {}
    pages: dict[int, list[Digest]] = {}  # of each image, as chunks that earlier cuts may have written
    ballast: dict[int, list[Digest]] = {}  # more of them, which only make an image large
    inboxes: dict[int, list[int]] = {}
    files: dict[int, Log] = {}
    blocks: dict[int, Digest] = {}  # the part of a file that seldom changes
    stdout: dict[int, Log] = {}
    events: dict[int, list[tuple[str, int]]] = {}  # see `events.py`


def decode_piece(payload: bytes) -> Piece:
    return msgspec.msgpack.decode(payload, type=Piece)


def joined(pieces: list[Piece]) -> Piece:
    whole = Piece(pieces[0].job, sorted({instant for piece in pieces for instant in piece.instants}))
    for piece in pieces:
        for field in ("images", "pages", "ballast", "inboxes", "files", "blocks", "stdout", "events"):
            getattr(whole, field).update(getattr(piece, field))
    return whole


def pages_of(job: str, number: int, rank: Rank) -> list[bytes]:
    """What the rank's memory holds besides its image."""
    periods = () if number % _RANKS_PER_PAGED_RANK else STEPS_PER_PAGE
    return [f"page {page} of {job} {number}: {rank.steps // period}".encode() for page, period in enumerate(periods)]


def ballast_of(job: str, number: int, rank: Rank, size_bytes: int) -> Iterator[bytes]:
    for at in range(0, size_bytes, _BALLAST_CHUNK_BYTES):
        yield f"ballast {at} of {job} {number}: {rank.steps}".encode().ljust(min(size_bytes - at, _BALLAST_CHUNK_BYTES))


def arguments(spec: JobSpec) -> tuple[int, int]:
    needed, fails_at = map(int, spec.programs[0].argv[1:])
    return needed, fails_at


def mix(value: int, other: int) -> int:
    return (value * 1_000_003 + other + 1) % 2_147_483_647


def appended(log: Log, value: int) -> Log:
    return log[0] + 1, mix(log[1], value)


def undisturbed_logs(spec: JobSpec) -> dict[int, Log]:
    """What each rank and script writes if nothing goes wrong."""
    values, logs = list(range(spec.ranks)), dict.fromkeys(range(spec.ranks), EMPTY_LOG)
    for _ in range(arguments(spec)[0]):
        values = [mix(value, values[rank - 1]) for rank, value in enumerate(values)]
        logs = {rank: appended(logs[rank], value) for rank, value in enumerate(values)}
    for rank in [rank for rank, command in ((-1, spec.before), (spec.ranks, spec.after)) if command]:
        value, logs[rank] = rank, EMPTY_LOG
        for _ in range(SCRIPT_STEPS):
            logs[rank] = appended(logs[rank], value := mix(value, 0))
    return logs
