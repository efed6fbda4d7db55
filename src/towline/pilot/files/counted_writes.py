"""For the success check: which bytes the model wrote, and whether others came before or after the model's start."""

import msgspec

from towline.pilot.files.changes import Wrote
from towline.pilot.files.spans import Spans

OF_THE_MODEL = 1 << 30  # stands for the period of the model's own writes, and is later than any other


class SavedWrites(msgspec.Struct):
    period: int
    has_launched: bool = False
    step_printed_text: bool = False


class CountedWrites:
    """Only the first node keeps them, and only for a job with a success check.

    With `--success-file`, a new period begins when `before` ends, when a rank calls MPI_Init, and at a batch script's
    first step. Nothing is noted in period 0.
    """

    def __init__(self, saved: SavedWrites | None = None) -> None:
        self.period = saved.period if saved else 0
        self.has_launched = bool(saved and saved.has_launched)  # the batch script has started a step
        self.step_printed_text = bool(saved and saved.step_printed_text)  # the model has, in a step that has ended

    def begin_anew(self) -> None:
        self.period += 1

    def period_of(self, change: Wrote) -> int:
        return OF_THE_MODEL if change.by_model else self.period

    def saved(self) -> SavedWrites:
        return SavedWrites(self.period, self.has_launched, self.step_printed_text)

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
