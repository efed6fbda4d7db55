"""For the success check: which bytes the model wrote, and whether others came before or after the model's start."""

import msgspec

from towline.pilot.files.replica.changes import Wrote
from towline.pilot.files.replica.spans import Spans

# These stand for periods later than any other: that of the model's own writes, and that of other writes while one step
# runs alone. That step's place is added to either, counting from 1.
IN_A_STEP, OF_THE_MODEL = 1 << 29, 1 << 30
PUT = 0  # stands for bytes that came with a put or a branch, since no write is noted with this period


class SavedWrites(msgspec.Struct):
    period: int
    has_steps: bool = False
    running: set[int] = set()
    part: int = 0  # an earlier release split periods, and this is the highest number that it had used


class CountedWrites:
    """Only the first node keeps them, and only for a job with a success check.

    With `--success-file`, a new period begins when `before` ends, when a rank calls MPI_Init, and at a batch script's
    first step. Nothing is noted while the period is 0.
    """

    def __init__(self, saved: SavedWrites | None = None) -> None:
        saved = saved or SavedWrites(0)
        self.period = saved.period
        self.has_steps = saved.has_steps  # one that the check looks at has started
        self.running = set(saved.running)  # the places of such steps
        self._highest = max(saved.part, saved.period)

    def begin_anew(self) -> None:
        self.period = self._highest = self._highest + 1

    def period_of(self, change: Wrote) -> int:
        alone = min(self.running) if len(self.running) == 1 else 0
        if change.by_model:
            return OF_THE_MODEL + alone
        return IN_A_STEP + alone if alone else self.period

    def saved(self) -> SavedWrites:
        return SavedWrites(self.period, self.has_steps, set(self.running), self._highest)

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
