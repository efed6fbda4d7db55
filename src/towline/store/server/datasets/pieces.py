"""Serves a piece of a dataset's file from the nearest sound copy, and checks its hash.

It tries the site's own file, the cache, the site's store, other sites' files and caches, and other sites' stores. As
with a chunk, knowing the hash is the right to read.
"""

import asyncio
import contextlib
import os
from weakref import WeakValueDictionary

from msgspec.structs import astuple

from towline.protocol.datasets import ReadDataset
from towline.store.api import Data, StoreError, digest_of
from towline.store.datasets.reading import ask_in_turn
from towline.store.fleet import Fleet
from towline.store.server import site_files
from towline.store.server.datasets.cache import PieceCache
from towline.store.server.datasets.places import Places, place_of
from towline.store.server.site_calls import Place, in_thread, turn
from towline.store.server.site_files import closing, shown

_READS_AT_ONCE = 16  # of the site's own files
_FETCHES_AT_ONCE = 48


class Pieces:
    def __init__(self, fleet: Fleet, places: Places, cache: PieceCache) -> None:
        self._fleet, self._places, self._cache, self._site = fleet, places, cache, places.site
        self._reads, self._fetches = asyncio.Semaphore(_READS_AT_ONCE), asyncio.Semaphore(_FETCHES_AT_ONCE)
        self._coming = WeakValueDictionary[tuple[object, ...], asyncio.Task[Data | StoreError]]()
        self._being_read = WeakValueDictionary[str, Place]()

    async def read(self, request: ReadDataset) -> Data:
        """All who want one piece at the same time share one search."""
        if request.only_there:
            return await self._from_this_site(request)
        if not (search := self._coming.get(key := astuple(request))) or search.done():
            search = self._coming[key] = self._fleet.background.start(self._search(request))
        if isinstance(result := await asyncio.shield(search), StoreError):
            raise StoreError(str(result), result.code)
        return result

    async def _search(self, request: ReadDataset) -> Data | StoreError:
        async with self._fetches:
            try:
                return await self._from_this_site(request)
            except StoreError as error_here:
                try:
                    return await self._from_elsewhere(request, error_here)
                except StoreError as error:
                    return error

    async def _from_this_site(self, request: ReadDataset) -> Data:
        try:
            return await self.read_in_place(request)
        except StoreError:
            if (data := await asyncio.to_thread(self._cache.get, request.digest)) is None:
                raise
            return data

    async def _from_elsewhere(self, request: ReadDataset, error_here: StoreError) -> Data:
        fleet, digest = self._fleet, request.digest
        with contextlib.suppress(StoreError):
            located, _ = await fleet.locate([digest], fleet.responsive(self._site))
            if located and digest in (found := await located[digest][0].get([digest])):
                return found[digest]
        holders = await asyncio.to_thread(self._places.paths_of, request.name)
        others = [site for site in fleet.search_order(holders) if site != self._site]
        data = await ask_in_turn(fleet, others, request, [error_here])
        await asyncio.to_thread(self._cache.put, digest, data)
        return data

    async def read_in_place(self, request: ReadDataset) -> bytes:
        """A file system that hangs, or a file that must come from tape, counts as out of reach until it answers."""

        async def attempt() -> bytes | StoreError:
            async with turn(self._reads):
                return await in_thread(self._read_checked, request)

        place = self._being_read.setdefault(request.name, place_of(self._fleet, request.name))
        if isinstance(result := await place.run(attempt), StoreError):
            raise result
        return result

    def _read_checked(self, request: ReadDataset) -> bytes | StoreError:
        if not request.path.startswith(b"/") or b".." in request.path.split(b"/") or b"\0" in request.path:
            return StoreError("that is no path in a dataset", "invalid")
        if self._site not in self._places.paths_of(request.name):
            return StoreError("", "moved")
        try:
            place = f"{shown((top := self._places.top_of(request.name)) + request.path)} at {self._site}"
            at = self._places.open_top(request.name, top)
        except StoreError as error:
            return error if error.code == "unreachable" else StoreError(str(error), "moved")
        except OSError as error:
            return StoreError(f"the dataset {request.name} at {self._site} cannot be read: {error.strerror}")
        with closing(at):
            result = self._read_below(at, request, place)
            if isinstance(result, StoreError) and _shows_nothing(at):
                return self._places.seems_unmounted(request.name, top, "is empty or cannot be listed")
        return result

    def _read_below(self, at: int, request: ReadDataset, place: str) -> bytes | StoreError:
        try:
            with closing(site_files.open_file(at, request.path)) as fd:
                data = site_files.read_piece(fd, request.number)
        except (FileNotFoundError, NotADirectoryError):
            return StoreError(f"{place} is gone", "moved")
        except PermissionError:
            return StoreError(f"{place} is closed to Towline", "moved")
        except OSError as error:
            return StoreError(f"{place} cannot be read: {error.strerror}")
        return data if digest_of(data) == request.digest else StoreError(f"{place} has changed", "moved")


def _shows_nothing(at: int) -> bool:
    with contextlib.suppress(OSError), closing(os.open(".", os.O_RDONLY, dir_fd=at)) as fd, os.scandir(fd) as names:
        return next(names, None) is None
    return True
