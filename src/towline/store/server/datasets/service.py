"""Answers the requests about datasets, and takes the surveys of each in turn."""

import asyncio
import os
from collections import OrderedDict
from dataclasses import dataclass, field
from pathlib import Path
from weakref import WeakValueDictionary

from blake3 import blake3

from towline.host.tasks import batches, for_each
from towline.protocol.datasets import ListDataset, Listed, ReadDataset, Survey, SurveyDataset
from towline.protocol.jobs import Stored
from towline.protocol.store import MAX_DIGESTS, StoreDatasetFiles
from towline.protocol.transfers import Urgency
from towline.store.api import Data, StoreError
from towline.store.datasets.listing import content_id, decode_listing, in_pages
from towline.store.fleet import Fleet
from towline.store.in_place import PIECE_BYTES
from towline.store.manifest import load_manifest, unpack_digests
from towline.store.reader import NearestReader
from towline.store.server.datasets.cache import PieceCache
from towline.store.server.datasets.hashes import KnownHashes
from towline.store.server.datasets.pieces import Pieces
from towline.store.server.datasets.places import Places, place_of
from towline.store.server.datasets.survey import Surveyor, digest_of_file
from towline.store.server.room import Room
from towline.store.server.site_calls import Place, in_thread
from towline.store.server.site_files import closing, shown
from towline.store.writer import SiteWriter

_ANSWER_WITHIN_S = _TRIM_EVERY_S = 1.0
_TICKETS_KEPT, _LISTS_KEPT = 10_000, 32
_HASHING_THREADS = _STORED_AT_ONCE = _READS_AT_ONCE = 8

_Kind = tuple[str, bool, str]  # a survey's dataset, whether it hashes, and the one version that it looks for, if any


@dataclass
class _Run:
    """One survey, for all the tickets that came before it began."""

    progress: Survey = field(default_factory=Survey)
    ended: asyncio.Event = field(default_factory=asyncio.Event)
    error: StoreError | None = None


class DatasetService:
    def __init__(self, fleet: Fleet, store_path: Path, room: Room) -> None:
        self._fleet, self._path, self._room = fleet, store_path / "datasets", room
        self._places = Places(fleet.network.home, fleet.network.identity.site)
        self._cache = PieceCache(self._path / "pieces", room.unused_quota_bytes)
        self._pieces = Pieces(fleet, self._places, self._cache)
        self._known: dict[str, KnownHashes] = {}
        self._surveyed: dict[str, Place] = {}
        self._turns = WeakValueDictionary[_Kind, asyncio.Lock]()
        self._waiting: dict[_Kind, _Run] = {}
        self._runs: OrderedDict[str, _Run] = OrderedDict()  # by ticket
        self._lists: OrderedDict[str, list[bytes]] = OrderedDict()
        self._hashing = asyncio.Semaphore(_HASHING_THREADS)
        self._rehashing = asyncio.Semaphore(_HASHING_THREADS)  # for a version, which must not wait behind new files
        self._reading = asyncio.Semaphore(_READS_AT_ONCE)
        self._trimming: asyncio.Task[None] | None = None
        if fleet.network.deployment.datasets:
            self._start_trimming()

    async def read(self, request: ReadDataset) -> Data:
        self._start_trimming()
        return await self._pieces.read(request)

    def _start_trimming(self) -> None:
        self._trimming = self._trimming or self._fleet.background.start(self._keep_cache_small())

    async def _keep_cache_small(self) -> None:
        await asyncio.to_thread(self._cache.load)
        while True:
            if self._cache.size_bytes:
                await asyncio.to_thread(self._cache.make_room)
            self._room.yielding_bytes = self._cache.size_bytes
            await asyncio.sleep(_TRIM_EVERY_S)

    async def answer(self, request: SurveyDataset | ListDataset | StoreDatasetFiles) -> object:
        match request:
            case SurveyDataset():
                return await self._survey(request)
            case StoreDatasetFiles():
                await self._store(request)
                return None
            case ListDataset():
                if request.page >= len(pages := self._lists.get(request.list_id, [])):
                    raise StoreError("it no longer has that survey")
                return pages[request.page]

    async def _survey(self, request: SurveyDataset) -> Survey:
        await asyncio.to_thread(self._places.path_of, request.name)
        holders = list(await asyncio.to_thread(self._places.paths_of, request.name))
        place = self._surveyed.setdefault(request.name, place_of(self._fleet, request.name))
        place.require_answer()
        if not (run := self._runs.get(request.ticket)):
            kind = request.name, request.hashes, request.only.root if request.only else ""
            if not (run := self._waiting.get(kind)):
                run = self._waiting[kind] = _Run(Survey(holders=holders))
                place.start(lambda: self._take_turn(kind, request))
            self._runs[request.ticket] = run
            if len(self._runs) > _TICKETS_KEPT:
                self._runs.popitem(last=False)
        try:
            await asyncio.wait_for(run.ended.wait(), _ANSWER_WITHIN_S)
        except TimeoutError:
            return run.progress
        if run.error:
            raise StoreError(str(run.error), run.error.code)
        return run.progress

    async def _take_turn(self, kind: _Kind, request: SurveyDataset) -> None:
        async with self._turns.setdefault(kind, asyncio.Lock()):
            run, name = self._waiting.pop(kind), request.name
            try:
                only = await self._sizes_in(request.only) if request.only else None
                names = await self._list(name, request.hashes, only, run.progress)
                pages, content = await asyncio.to_thread(lambda: (in_pages(names), content_id(names)))
            except StoreError as error:
                run.error = error
            except OSError as error:
                folder = shown(os.fsencode(error.filename)) if error.filename else f"the dataset {name}"
                run.error = StoreError(f"{folder} at {self._places.site} cannot be listed: {error.strerror}")
            else:
                list_id = blake3(b"".join(blake3(page).digest() for page in pages)).hexdigest(16)
                self._lists[list_id] = self._lists.pop(list_id, pages)
                if len(self._lists) > _LISTS_KEPT:
                    self._lists.popitem(last=False)
                run.progress.list_id, run.progress.content_id, run.progress.pages = list_id, content, len(pages)
            run.ended.set()

    async def _sizes_in(self, version: Stored) -> dict[bytes, int]:
        reader = NearestReader(self._fleet, version.sites, self._reading, Urgency.RESTART, lambda: None)
        try:
            payload = (await load_manifest(reader.get, version.root)).payload
            return await asyncio.to_thread(lambda: {each.path: each.size_bytes for each in decode_listing(payload)})
        except StoreError as error:  # any other code would say that this site has none of the files
            raise StoreError(f"{self._places.site} cannot read the job's list of files: {error}") from None

    async def _list(self, name: str, hashes: bool, only: dict[bytes, int] | None, progress: Survey) -> list[Listed]:
        top = await in_thread(self._places.top_of, name)
        if hashes and name not in self._known:
            self._known.setdefault(name, await asyncio.to_thread(KnownHashes, self._path / f"{name}.hashes"))
        with closing(await in_thread(self._places.open_top, name, top)) as at:
            surveyor = Surveyor(top, at, self._known[name] if hashes else None, progress, only)
            names = await surveyor.run(self._hashing if only is None else self._rehashing)
        if len(names) == 1 and not surveyor.has_left_out:
            raise self._places.seems_unmounted(name, top, "is empty")
        return names

    async def _store(self, request: StoreDatasetFiles) -> None:
        known, wanted = self._known.get(request.name), list[ReadDataset]()
        site = request.site or self._places.site
        writer = SiteWriter(self._fleet, site, request.hold, request.copy_to, Urgency.RESTART)
        for path, digest, size_bytes, with_content in request.files:
            hashed = known.files.get(path) if known else None
            if not hashed or digest_of_file(hashed.pieces, size_bytes) != digest:
                raise StoreError("it no longer has that survey")
            if size_bytes > PIECE_BYTES:
                await writer.put(hashed.pieces)
            for number, piece in enumerate(unpack_digests(hashed.pieces) if with_content else ()):
                wanted.append(ReadDataset(name=request.name, path=path, number=number, digest=piece))

        async def store_piece(piece: ReadDataset) -> None:
            await writer.put(await self._pieces.read_in_place(piece))

        for batch in batches(wanted, MAX_DIGESTS):
            held = await writer.claim_anywhere([piece.digest for piece in batch])
            await for_each((piece for piece in batch if piece.digest not in held), store_piece, _STORED_AT_ONCE)
        await writer.sync()
