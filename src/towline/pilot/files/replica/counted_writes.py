"""For the success check: which bytes the model wrote, and whether others came before or after the model's start."""

import msgspec

from towline.pilot.files.replica.changes import Wrote
from towline.pilot.files.replica.spans import Spans

# These stand for periods later than any other: that of the model's own writes, and that of other writes while one step
# runs alone. That step's place is added to either, counting from 1.
IN_A_STEP, OF_THE_MODEL = 1 << 29, 1 << 30
PUT = 0  # stands for bytes that came with a put or a branch, since no write is noted with this period


class Moment(msgspec.Struct, array_like=True):
    period: int  # the part of one that begins then
    sizes: list[int]  # of the script's stdout and stderr


class Run(msgspec.Struct, omit_defaults=True):
    """A program that a script has started without a launcher. See `pilot/node/success/script_runs.py`."""

    command: str
    likeness: str
    pid: int  # as the job knows it
    start: Moment
    end: Moment | None = None
    is_alone: bool = True
    logs: list[bytes] = []  # the files that are its stdout and stderr, or that get a copy of those
    callers_logs: list[bytes] = []
    prints_elsewhere: bool = False  # its stdout is no such file
    program: bytes = b""  # from the job's directory, if it is one of the job's files
    is_seen: bool = False  # all that it prints gets to `logs` or to the script's output, perhaps through `tee`
    # What stood before the success text on the first few lines that had come there by its end. None: that is unknown.
    line_starts: list[str] | None = None
    handed: list[bytes] = []  # the job's own files that it, or a tool that it ran, was given
    is_viewer: bool = False  # the text was in one of those before
    calls: list[bytes] = []  # the first few programs that it ran


class SavedWrites(msgspec.Struct):
    period: int
    has_steps: bool = False
    running: set[int] = set()
    part: int = 0
    runs: list[Run] = []
    has_one_step: bool = False


class CountedWrites:
    """Only the first node keeps them, and only for a job with a success check.

    With `--success-file`, a new period begins when `before` ends, when a rank calls MPI_Init, and at a batch script's
    first step. Each start and end of a `Run` begins a part of one. Periods and parts take their numbers from one count,
    and nothing is noted while that is 0.
    """

    def __init__(self, saved: SavedWrites | None = None) -> None:
        saved = saved or SavedWrites(0)
        self.period = saved.period
        self.has_steps = saved.has_steps  # one that the check looks at has started
        self.has_one_step = saved.has_one_step  # so the runs after it may still be the model's legs
        self.running = set(saved.running)  # the places of such steps
        self.part, self.runs = max(saved.part, saved.period), list(map(msgspec.structs.replace, saved.runs))

    def begin_anew(self) -> None:
        self.period = self.begin_part()

    def begin_part(self) -> int:
        self.part += 1
        return self.part

    def period_of(self, change: Wrote) -> int:
        alone = min(self.running) if len(self.running) == 1 else 0
        if change.by_model:
            return OF_THE_MODEL + alone
        return IN_A_STEP + alone if alone else self.part

    def saved(self) -> SavedWrites:
        runs = list(map(msgspec.structs.replace, self.runs))
        return SavedWrites(self.period, self.has_steps, set(self.running), self.part, runs, self.has_one_step)

    def earlier_than(self, period: int, written: Spans[int] | None, size_bytes: int) -> list[tuple[int, int]]:
        """The ranges of a file that were last written before that period began. `written` is its `Inode.counted`."""
        if not self.period:
            return []
        early = Spans[None]()
        early.set(0, size_bytes, None)
        for start, end, written_in in written.within() if written else ():
            if written_in >= period:
                early.clear(start, end)
        return [span[:2] for span in early.within()]
