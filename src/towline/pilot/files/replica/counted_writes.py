"""For the success check: which bytes the model wrote, and whether others came before or after the model's start."""

import msgspec

from towline.pilot.files.replica.changes import Wrote
from towline.pilot.files.replica.spans import Spans

# Stands for the period of the model's own writes, and is later than any other. While one step runs alone, its place
# among the launches is added, counting from 1.
OF_THE_MODEL = 1 << 30


class SavedWrites(msgspec.Struct):
    period: int
    launches: list[int] = []
    running: dict[int, int] = {}
    printed_text: set[int] = set()


class CountedWrites:
    """Only the first node keeps them, and only for a job with a success check.

    With `--success-file`, a new period begins when `before` ends, when a rank calls MPI_Init, and at a batch script's
    first step. Nothing is noted in period 0.
    """

    def __init__(self, saved: SavedWrites | None = None) -> None:
        saved = saved or SavedWrites(0)
        self.period = saved.period
        self.launches = list(saved.launches)  # a checksum of each step's command, in the order of their starts
        self.running = dict(
            saved.running
        )  # places among those, by step. A step's number may be used again after a move
        self.printed_text = set(saved.printed_text)  # the places of the ended steps in which the model did

    def begin_anew(self) -> None:
        self.period += 1

    def period_of(self, change: Wrote) -> int:
        if not change.by_model:
            return self.period
        return OF_THE_MODEL + (min(self.running.values()) if len(self.running) == 1 else 0)

    def note_launch(self, step: int, command: int) -> None:
        self.launches.append(command)
        self.running[step] = len(self.launches)

    def note_end(self, step: int, *, printed_text: bool) -> None:
        place = self.running.pop(step, 0)
        if printed_text:
            self.printed_text.add(place)

    def earlier_legs(self) -> set[int]:
        """The places of the steps whose command was started again later."""
        last = {command: place for place, command in enumerate(self.launches, 1)}
        return set(range(1, len(self.launches) + 1)).difference(last.values())

    def saved(self) -> SavedWrites:
        return SavedWrites(self.period, list(self.launches), dict(self.running), set(self.printed_text))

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
