"""When each byte was written: before the `before` step ended, before the ranks called MPI_Init, or since."""

import msgspec

from towline.pilot.files.changes import Wrote
from towline.pilot.files.spans import Spans


class SavedWrites(msgspec.Struct):
    period: int
    written: dict[int, list[tuple[int, int, int]]]  # by file id: the start, the end and the period


class CountedWrites:
    """Only the first node keeps them, and only for a job with `--success-file`.

    A new period begins when `before` ends, and when a rank calls MPI_Init. Nothing is noted in period 0.
    """

    def __init__(self, saved: SavedWrites | None = None) -> None:
        self.period = saved.period if saved else 0
        self._written: dict[int, Spans[int]] = {}
        for file_id, ranges in saved.written.items() if saved else ():
            for start, end, period in ranges:
                self._written.setdefault(file_id, Spans()).set(start, end, period)

    def begin_anew(self) -> None:
        self.period += 1

    def note(self, change: Wrote) -> None:
        if self.period:
            self._written.setdefault(change.id, Spans()).set(change.start, change.end, self.period)

    def forget(self, file_id: int) -> None:
        self._written.pop(file_id, None)

    def saved(self) -> SavedWrites:
        return SavedWrites(self.period, {file_id: list(spans.within()) for file_id, spans in self._written.items()})

    def earlier_than(self, period: int, file_id: int, size_bytes: int) -> list[tuple[int, int]]:
        """The ranges of the file that were last written before that period began."""
        if not 0 < period <= self.period:
            return []
        early = Spans[None]()
        early.set(0, size_bytes, None)
        for start, end, written_in in self._written.get(file_id, Spans()).within():
            if written_in >= period:
                early.clear(start, end)
        return [span[:2] for span in early.within()]
