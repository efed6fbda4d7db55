"""What a user does to a job from outside: a signal, or files that are put into its directory.

- An event *waits* until it is *tied* to a checkpoint. That happens only while no rank has run on from that checkpoint.
- Whichever ranks go on from that checkpoint get the event first, be they the parked ones or restored ones. So every
  later checkpoint holds it, no earlier one does, and a restart repeats it at the very same point of the program.
- Checkpoint 0 is the job's start.
"""

from typing import Literal

from towline.protocol.base import Digest, Record

MAX_PUT_ENTRIES = 10_000  # the files, directories and links of one put


class Position(Record, omit_defaults=True):
    """How far a job has come since its start, in terms that do not depend on its speed."""

    steps: int = 0  # that have begun, planned or launched
    lines: dict[int, tuple[int, int]] = {}  # of stdout and of stderr, by process, as far as anyone was shown them
    sizes_bytes: dict[bytes, int] = {}  # of the files that anyone has read from outside, by their paths as given

    def or_further(self, other: "Position") -> "Position":
        lines = dict(self.lines)
        for process, (stdout, stderr) in other.lines.items():
            known = lines.get(process, (0, 0))
            lines[process] = max(stdout, known[0]), max(stderr, known[1])
        larger = {path: size for path, size in other.sizes_bytes.items() if size > self.sizes_bytes.get(path, -1)}
        return Position(steps=max(self.steps, other.steps), lines=lines, sizes_bytes=self.sizes_bytes | larger)


class UserEvent(Record, omit_defaults=True):
    key: str  # tells it from the job's other events
    what: str  # for people: the signal's name, or the files'
    sent_at: float  # Unix time
    # `copying`: its files are not durable yet. `done`: the job has had it. `missed`: it never will, for `problem`.
    state: Literal["copying", "waiting", "tied", "done", "missed"]
    signal: int = 0
    gap_s: float = 0.0  # how long the ranks run after the signal before this one, so that the two do not merge
    files: Digest | None = None  # a tree, with paths that start at the working directory
    uploaded_to: str = ""  # the site that had the files first
    checkpoint: int | None = None  # the number of the one that it is tied to
    problem: str = ""
