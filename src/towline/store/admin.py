"""What the leading coordinator does with the stores. Every call may be repeated, and raises only StoreError."""

from collections.abc import Awaitable, Callable, Sequence
from typing import Any

from towline.protocol.base import Digest
from towline.protocol.store import Collected, Keep, Usage


class StoreAdmin:
    def __init__(self, network: Any, term: int, revision: Callable[[], int], *, accept_older: bool = False) -> None:
        """One for each term. `revision` gives a number that grows with every write to the control store."""
        raise NotImplementedError

    async def make_durable(self, root: Digest, site: str, sources: Sequence[str]) -> int:
        """Returns, with their size in bytes, once all that `root` reaches is hash-checked and fsynced at `site`."""
        raise NotImplementedError

    async def is_whole(self, root: Digest, site: str) -> bool:
        raise NotImplementedError

    async def collect(self, site: str, keep: Callable[[], Awaitable[Keep]]) -> Collected:
        raise NotImplementedError

    async def usage(self, site: str) -> Usage:
        raise NotImplementedError

    async def close(self) -> None:
        raise NotImplementedError
