"""Which bytes can show a job's success: those written since its `before` step ended, or its ranks called MPI_Init."""

from towline.pilot.files.changes import Wrote
from towline.pilot.files.spans import Spans

Ranges = dict[int, list[tuple[int, int]]]  # by file id


class CountedWrites:
    """Only the first node keeps them, and only for a job with `--success-file`. Until `begin_anew`, all bytes count."""

    def __init__(self, saved: Ranges | None = None) -> None:
        self._written: dict[int, Spans[None]] | None = None if saved is None else {}
        for file_id, ranges in (saved or {}).items():
            for start, end in ranges:
                self.note(Wrote(file_id, start, end, 0))

    def begin_anew(self) -> None:
        self._written = {}

    def note(self, change: Wrote) -> None:
        if self._written is not None:
            self._written.setdefault(change.id, Spans()).set(change.start, change.end, None)

    def forget(self, file_id: int) -> None:
        if self._written is not None:
            self._written.pop(file_id, None)

    def saved(self) -> Ranges | None:
        if self._written is None:
            return None
        return {file_id: [span[:2] for span in spans.within()] for file_id, spans in self._written.items()}

    def too_early(self, file_id: int, size_bytes: int) -> list[tuple[int, int]]:
        """The ranges of the file that do not count."""
        if self._written is None:
            return []
        early = Spans[None]()
        early.set(0, size_bytes, None)
        for start, end, _ in self._written.get(file_id, Spans()).within():
            early.clear(start, end)
        return [span[:2] for span in early.within()]
