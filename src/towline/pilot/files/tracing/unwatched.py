"""For nodes whose kernel does not let the proxy hear of a raw read, which would get a placeholder's zeros.

Such a read moves the access time on the disk, which the library's own reads leave alone there, so the job fails before
anything counts. A disk that keeps no access times leaves no such trace, so it is given no placeholders.
"""

import asyncio
import os
from pathlib import Path

from towline.host.tasks import Tasks
from towline.pilot.files.coherence.claims import Claims
from towline.pilot.files.coherence.content import Content
from towline.pilot.files.replica.replica import Replica


def keeps_access_times(directory: Path) -> bool:
    (probe := directory / ".atime").write_bytes(b"?")
    os.utime(probe, (0, 1))
    probe.read_bytes()
    return probe.stat().st_atime_ns != 0


class Unwatched:
    def __init__(self, replica: Replica, claims: Claims, content: Content, tasks: Tasks) -> None:
        self._replica, self._claims, self._content, self._tasks = replica, claims, content, tasks
        self._preparing: asyncio.Task[None] | None = None

    async def prepare(self) -> None:
        """Returns once a process may run."""
        self._preparing = self._preparing or self._tasks.start(self._prepare())
        await asyncio.shield(self._preparing)

    async def _prepare(self) -> None:
        await self._replica.deferred.bring_all()
        if not keeps_access_times(self._replica.root):
            self._replica.keeps_all_current = True
            await self._claims.forbid_all()
            await self._content.bring_all(self._replica.missing)
