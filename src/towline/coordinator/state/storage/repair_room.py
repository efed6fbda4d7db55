"""Shares a site's room among the repairs that are under way, so that together they never take more than there is.

Only the site can tell how much it lacks of a root, so each try is given an allowance, and writes nothing if it needs
more. A first try gets a small share, which nearly always does. If it does not, the repair waits until it can be given
all that it may need, and only a refusal of that means that the site has no room for it.
"""

import math
from typing import Protocol

MAX_REPAIRS = 32


class Repair(Protocol):
    size_bytes: int | None


class RepairRoom:
    def __init__(self) -> None:
        self._allowances: dict[Repair, tuple[int, bool]] = {}  # of tries under way, and whether each is only a share
        self._spent_bytes = (0, 0)  # since the last probe, and in the gap before, which that probe may have missed

    def probed(self) -> None:
        self._spent_bytes = 0, self._spent_bytes[0]

    def _left_bytes(self, room_bytes: int) -> int:
        lent = (min(size, repair.size_bytes or size) for repair, (size, _) in self._allowances.items())
        return max(0, room_bytes - sum(lent) - sum(self._spent_bytes))

    def has_all_for(self, repair: Repair, room_bytes: int | None) -> bool:
        """`room_bytes` is what the repair could have if it were alone, or None before the site has been probed."""
        return room_bytes is not None and self._left_bytes(room_bytes) >= min(room_bytes, repair.size_bytes or math.inf)

    def lend(self, repair: Repair, room_bytes: int | None, *, in_full: bool) -> int:
        most_bytes = room_bytes or 0
        size_bytes = min(self._left_bytes(most_bytes), most_bytes if in_full else most_bytes // MAX_REPAIRS)
        self._allowances[repair] = size_bytes, not in_full and size_bytes != room_bytes
        return size_bytes

    def is_share(self, repair: Repair) -> bool:
        return repair in self._allowances and self._allowances[repair][1]

    def settle(self, repair: Repair, copied_bytes: int = 0) -> None:
        """For a try that has ended, with the most that it may have copied."""
        lent_bytes, _ = self._allowances.pop(repair, (0, False))
        self._spent_bytes = self._spent_bytes[0] + min(lent_bytes, copied_bytes), self._spent_bytes[1]
