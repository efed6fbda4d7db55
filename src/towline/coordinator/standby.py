"""The records as a replica keeps them while it does not lead: decoded, so that it can take over at once."""

from pathlib import Path

from towline.coordinator.control.api import Changes
from towline.coordinator.control.slices import in_slices
from towline.coordinator.page_file import PageFile
from towline.coordinator.state.tables import Tables


class Standby:
    """The control store's `Follower`. It serves one campaign."""

    def __init__(self, directory: Path | None) -> None:
        self._directory = directory
        self.reset()

    def reset(self) -> None:
        self.tables = Tables(archive_pages=PageFile(self._directory) if self._directory else None)

    async def absorb(self, changes: Changes) -> None:
        async for some in in_slices(changes):
            self.tables.absorb(some)
