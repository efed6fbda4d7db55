"""What a provider learns, from its queue's refusals, of how long a pilot may be."""

import math
import re
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from towline.host.clock import now_s
from towline.protocol.providers import PilotRequest
from towline.site.providers.base import QueueRefusal

SHORTEST_WALL_S = 600
SHRUNK_WALL_S = 3600  # down to which a queue may shorten a pilot, so that it ends before a reservation
LIMIT_LASTS_S = 86400.0
# Words of sbatch and qsub that may mean a pilot is too long, unless they are about the number of jobs.
_MAY_BE_TOO_LONG = re.compile(
    r"time limit|wall ?(time|duration)|minutes|violates queue and/or server resource|all possible destinations", re.I
)
_TOO_MANY_JOBS = re.compile(r"(Max|Grp)Submit")


class WallTimes:
    def __init__(self) -> None:
        self._longest_s, self._until_s = math.inf, 0.0

    @property
    def longest_s(self) -> float:
        """The longest wall time that the queue has lately been seen to allow."""
        return self._longest_s if now_s() < self._until_s else math.inf

    def note_longest(self, wall_s: float, lasts_s: float = LIMIT_LASTS_S) -> None:
        self._longest_s, self._until_s = min(self.longest_s, wall_s), now_s() + lasts_s

    def forget(self) -> None:
        self._until_s = 0.0

    async def submit(self, request: PilotRequest, send: Callable[[PilotRequest], Awaitable[None]]) -> None:
        """Halves a pilot that is refused for its length, until one is accepted. Otherwise the last refusal stands."""
        wall_s = request.wall_s and min(request.wall_s, self.longest_s)
        try:
            await send(replace(request, wall_s=wall_s))
        except QueueRefusal as refusal:
            if not wall_s or not _MAY_BE_TOO_LONG.search(str(refusal)) or _TOO_MANY_JOBS.search(str(refusal)):
                raise
            while (wall_s := wall_s / 2) >= SHORTEST_WALL_S:
                try:
                    await send(replace(request, wall_s=wall_s))
                    return self.note_longest(wall_s)
                except QueueRefusal as later:  # it tells what is wrong besides the length
                    refusal = later
            raise refusal from None
