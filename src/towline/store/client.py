"""Reading and writing the stores of a deployment."""

from collections.abc import Sequence
from typing import Any

from towline.protocol.store import Hold
from towline.store.api import Reader, Writer


class StoreClient:
    """One for each process. It keeps connections to the servers."""

    def __init__(self, network: Any) -> None:
        raise NotImplementedError

    def nearest_site(self) -> str:
        """The caller's own site if it has a store, else the closest that has."""
        raise NotImplementedError

    def writer(self, site: str, hold: Hold, copy_to: Sequence[str] = ()) -> Writer:
        """A writer needs no closing. Once a call has raised StoreError, every later one does."""
        raise NotImplementedError

    def reader(self, sites: Sequence[str] = ()) -> Reader:
        """`sites` are tried first, after the caller's own; then every other site."""
        raise NotImplementedError

    async def close(self) -> None:
        raise NotImplementedError
