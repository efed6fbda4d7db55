"""What a user does to a job from outside: a signal, or files that are put into its directory.

- An event *waits* until it is *tied* to a checkpoint. That happens only while no rank has run on from that checkpoint.
- Whichever ranks go on from that checkpoint get the event first, be they the parked ones or restored ones. So every
  later checkpoint holds it, no earlier one does, and a restart repeats it at the very same point of the program.
- Checkpoint 0 is the job's start.
"""

from collections.abc import Iterable
from typing import Literal

import msgspec

from towline.protocol.base import Digest, Record

MAX_PUT_ENTRIES = 10_000  # the files, directories and links of one put
_MOST_SIGHTS = 128


class Sight(msgspec.Struct, frozen=True, array_like=True):
    """What `ls` or `cat` has shown of one of a running job's files."""

    path: bytes  # from the job's directory
    changed_ns: int
    size_bytes: int | None  # None: the job had removed it
    checksum: bytes = b""  # of a small file that the job keeps rewriting, whose size does not say how far it has come


def newest_sights(sights: Iterable[Sight]) -> list[Sight]:
    """Oldest first, without those that a later sight of the same file implies."""
    kept: list[Sight] = []
    sizes_bytes: dict[tuple[bytes, bool], int] = {}
    for sight in sorted(sights, key=lambda each: (each.changed_ns, each.size_bytes or 0, each.checksum), reverse=True):
        key, size_bytes = (sight.path, sight.size_bytes is None), sight.size_bytes or 0
        is_compared = any(each.path == sight.path and each.checksum for each in kept) and sight.size_bytes is not None
        if not is_compared and (sight.checksum or size_bytes > sizes_bytes.get(key, -1)):
            sizes_bytes[key] = size_bytes
            kept.append(sight)
        if len(kept) == _MOST_SIGHTS:
            break
    return kept[::-1]


class Position(Record, omit_defaults=True):
    """How far a job has come since its start, in terms that do not depend on its speed."""

    steps: int = 0  # that have begun, planned or launched
    lines: dict[int, tuple[int, int]] = {}  # of stdout and of stderr, by process, as far as anyone was shown them
    sights: list[Sight] = []

    def or_further(self, other: "Position") -> "Position":
        lines = dict(self.lines)
        for process, (stdout, stderr) in other.lines.items():
            known = lines.get(process, (0, 0))
            lines[process] = max(stdout, known[0]), max(stderr, known[1])
        sights = newest_sights(self.sights + other.sights)
        return Position(steps=max(self.steps, other.steps), lines=lines, sights=sights)


class UserEvent(Record, omit_defaults=True):
    key: str  # tells it from the job's other events
    what: str  # for people: the signal's name, or the files'
    sent_at: float  # Unix time
    # `copying`: its files are not durable yet. `done`: the job has had it. `missed`: it never will, for `problem`.
    state: Literal["copying", "waiting", "tied", "done", "missed"]
    signal: int = 0
    gap_s: float = 0.0  # how long the ranks run after the signal before this one, so that the two do not merge
    files: Digest | None = None  # a tree, with paths that start at the working directory
    must_be_read: bool = False  # they are what a branch changes
    uploaded_to: str = ""  # the site that had the files first
    checkpoint: int | None = None  # the number of the one that it is tied to
    problem: str = ""
