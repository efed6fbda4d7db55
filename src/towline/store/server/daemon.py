"""Runs one store server."""

import asyncio
import contextlib
import errno
import logging
import os
from pathlib import Path

from towline.host.disk import sync_directory
from towline.host.folder_owner import claim_folder
from towline.host.home import Home
from towline.host.private_places import note_data_folder
from towline.host.sqlite import close_to_others
from towline.host.tasks import Wakeup, first_of, together
from towline.net.network import Network
from towline.protocol.base import Refusal
from towline.protocol.deployment import StoreConfig
from towline.protocol.identity import Identity
from towline.store.api import StoreError
from towline.store.fleet import Fleet
from towline.store.server import activity
from towline.store.server.blobs import Blobs, DiskBlobs
from towline.store.server.bucket_folders import choose_folder
from towline.store.server.chunk_store import ChunkStore
from towline.store.server.index import INDEX_FILE, MIRROR_FILE
from towline.store.server.reconcile import reconcile
from towline.store.server.requests import Requests
from towline.store.server.salvage import salvage
from towline.store.server.scrub import scrub

_PASSING_ERRORS = (errno.EIO, errno.ESTALE, errno.ETIMEDOUT)
OWNER_MARK = "store-owner"  # its note is the whole prefix of the objects, which stays if the server is renamed
_OLD_BUCKET_FILE = "s3_url"  # in which earlier releases noted only the `s3_url`
_WATCH_EVERY_S, _PRESENCE_EVERY_S = 1.0, 10.0
_FIRST_CHECK_S = 2.0  # a server that needs longer to check its disk serves meanwhile

log = logging.getLogger(__name__)


def _claim(home: Home, path: Path, config: StoreConfig, name: str) -> str | None:
    """As `claim_folder`. It also refuses a new place for the chunks, since nothing would read the old one."""
    if config.s3_url and (folder := path / "chunks").exists():
        raise Refusal(
            f"{name} has an `s3_url`, but its `path` {path} has been used without one. If it has already run with this"
            f" bucket, under an earlier release, move {folder} away. Otherwise take the `s3_url` out again and add a"
            " new server for the bucket, or give this one an empty `path` if another site holds all of its data"
        )
    url, note = (config.s3_url or "").rstrip("/"), path / _OLD_BUCKET_FILE
    used = note.read_text() if note.exists() else url
    is_new = bool(url) and not any((path / each).exists() for each in (OWNER_MARK, INDEX_FILE, _OLD_BUCKET_FILE))
    in_bucket = choose_folder(home.deployment, config, name) if is_new else name
    if (prefix := claim_folder(path / OWNER_MARK, name, used and f"{used}/{in_bucket}", config.address)) is not None:
        with contextlib.suppress(OSError):
            note.unlink()
        note, used = path / OWNER_MARK / name, prefix.rpartition("/")[0]
    elif in_bucket != name:
        raise Refusal(f"{name} cannot write in its `path` {path}, and must note there where its objects are")
    if used != url:
        raise Refusal(
            f"{name} has kept its chunks in {used or path}, which is not its `s3_url` now. Put that back, and add a"
            f" new server for the new place. Or remove {note}, if the old one holds nothing of this server's any more"
        )
    return prefix


def open_store(home: Home, config: StoreConfig, name: str, suspect: bool) -> ChunkStore:
    path = home.resolve(config.path)
    created = [directory for directory in (path, *path.parents) if not directory.exists()]
    path.mkdir(mode=0o700, parents=True, exist_ok=True)
    for directory in created:
        sync_directory(directory.parent)
    prefix = _claim(home, path, config, name)
    note_data_folder(home, path / OWNER_MARK)
    for database in (INDEX_FILE, MIRROR_FILE):
        close_to_others(path / database)
    blobs: Blobs
    if config.s3_url:
        from towline.store.server.s3 import S3Blobs, Signature  # boto3 is slow to import

        blobs = S3Blobs(
            config.s3_url, config.s3_endpoint, (prefix or name).rpartition("/")[2], Signature(name, config.address)
        )
    else:
        blobs = DiskBlobs(path / "chunks")
    return ChunkStore(path, blobs, config.quota_bytes, suspect=suspect, owns_folder=prefix is not None)


async def make_sure(store: ChunkStore) -> None:
    """Goes on trying, since until then the server cannot say that it lacks a chunk.

    It collects as soon as its index covers its disk. Checking an index of millions of chunks takes much longer.
    """

    async def check() -> None:
        await store.index.check()
        store.is_index_unchecked = False
        checked.notify()

    async def cover_disk() -> None:
        await checked.until(lambda: not store.is_index_unchecked, _FIRST_CHECK_S / 4)
        await salvage(store.index)
        await reconcile(store, verify=False)

    store.is_index_unchecked, checked = True, Wakeup()
    while (store.is_index_unchecked or not store.is_sure) and not store.index.broken:
        try:
            await together([check(), cover_disk()])
        except StoreError as error:
            log.warning("the disk cannot be checked yet: %s", error)
            store.why_unsure = f"its disk cannot be checked: {error}"
            await asyncio.sleep(5 * _WATCH_EVERY_S)


async def _keep_presence(store: ChunkStore) -> None:
    while True:
        if store.is_sure and not store.is_index_unchecked and store.table.presence.is_due:
            with contextlib.suppress(StoreError):
                await store.table.presence.load(store.index.chunk_count, store.table.keys_after)
        await asyncio.sleep(_PRESENCE_EVERY_S)


async def _watch(store: ChunkStore, requests: Requests) -> None:
    """Returns once the index is removed or cannot be read."""
    while not store.index.broken:
        await asyncio.sleep(_WATCH_EVERY_S)
        with contextlib.suppress(StoreError):
            store.index.check_present()
            await requests.sender.note_totals()
            await store.table.note_hashed(store.inspector.take_unrecorded())


async def _serve_store(network: Network, config: StoreConfig, *, suspect: bool) -> None:
    """Returns once the index must be examined. Raises OSError if the storage cannot be opened."""
    async with contextlib.AsyncExitStack() as stack:
        store = await asyncio.to_thread(open_store, network.home, config, str(network.identity), suspect)
        stack.push_async_callback(store.close)
        store.reads.limit_s = max(store.reads.limit_s, network.deployment.timing.lease_s)
        try:
            await asyncio.to_thread(store.index.load)
        except StoreError:
            return
        fleet = Fleet(network)
        stack.push_async_callback(fleet.close)
        await asyncio.wait([fleet.background.start(make_sure(store))], timeout=_FIRST_CHECK_S)
        if store.index.broken:
            return
        fleet.watch()
        fleet.background.start(_keep_presence(store))
        requests = Requests(fleet, store)
        stack.push_async_callback(requests.mirror.close)
        stack.callback((await network.listen(config.address, requests.serve)).close)
        fleet.background.start(requests.way_out.watch())
        fleet.background.start(scrub(store, network.deployment.timing.lease_s, metered=bool(config.s3_url)))
        log.info("serving", extra={"address": config.address, "stored_bytes": store.room.stored_bytes})
        await _watch(store, requests)


async def serve(home: Home, site: str, index: int) -> None:
    stores = home.deployment.sites[site].stores if site in home.deployment.sites else []
    if not 0 <= index < len(stores):
        raise Refusal(f"{home.file} has no store {index} at {site}")
    serving = keep_serving(Network(home, Identity("store", str(index), site)), stores[index])
    await (first_of(serving, activity.log_activity) if os.environ.get(activity.SWITCH) else serving)


async def keep_serving(network: Network, config: StoreConfig) -> None:
    try:
        await _serve_store(network, config, suspect=False)
    except OSError as error:
        if error.errno not in _PASSING_ERRORS:  # such as a wrong path, which only a person can mend
            raise Refusal(f"{network.identity} cannot open its storage: {error}") from None
    while True:
        log.error("the index was removed or cannot be read; examining what is on the disk")
        try:
            await _serve_store(network, config, suspect=True)
        except OSError as error:
            log.error("the storage cannot be read; nothing is deleted: %s", error)
            await asyncio.sleep(_WATCH_EVERY_S)
        await asyncio.sleep(_WATCH_EVERY_S / 10)
