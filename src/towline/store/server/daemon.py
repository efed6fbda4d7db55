"""Runs one store server."""

import asyncio
import contextlib
import logging

from towline.host.disk import sync_directory
from towline.host.home import Home
from towline.net.network import Network
from towline.protocol.base import Refusal
from towline.protocol.deployment import StoreConfig
from towline.protocol.identity import Identity
from towline.store.api import StoreError
from towline.store.fleet import Fleet
from towline.store.server.blobs import Blobs, DiskBlobs
from towline.store.server.requests import Requests
from towline.store.server.scrub import scrub
from towline.store.server.shelf import Shelf

_WATCH_EVERY_S = 1.0

log = logging.getLogger(__name__)


def _open_shelf(home: Home, config: StoreConfig, name: str) -> Shelf:
    path = home.resolve(config.path)
    created = [directory for directory in (path, *path.parents) if not directory.exists()]
    path.mkdir(mode=0o700, parents=True, exist_ok=True)
    for directory in created:
        sync_directory(directory.parent)
    blobs: Blobs
    if config.s3_url:
        from towline.store.server.s3 import S3Blobs  # boto3 is slow to import

        blobs = S3Blobs(config.s3_url, config.s3_endpoint, name)
    else:
        blobs = DiskBlobs(path / "chunks")
    return Shelf(path, blobs, config.quota_bytes)


async def _watch(shelf: Shelf, requests: Requests) -> None:
    """Returns once the index is removed or damaged."""
    noted_bytes = requests.sent_bytes
    while not shelf.index.broken:
        await asyncio.sleep(_WATCH_EVERY_S)
        with contextlib.suppress(StoreError):
            shelf.index.check_present()
            if noted_bytes != requests.sent_bytes:
                await shelf.index.note("sent_bytes", noted_bytes := requests.sent_bytes)


async def _serve_shelf(network: Network, config: StoreConfig) -> None:
    async with contextlib.AsyncExitStack() as stack:
        try:
            shelf = await asyncio.to_thread(_open_shelf, network.home, config, str(network.identity))
            stack.push_async_callback(shelf.close)
            await shelf.adopt_strays()
        except (OSError, StoreError) as error:
            raise Refusal(f"{network.identity} cannot open its storage: {error}") from None
        fleet = Fleet(network)
        stack.push_async_callback(fleet.close)
        fleet.watch()
        requests = Requests(fleet, shelf)
        stack.callback((await network.listen(config.address, requests.serve)).close)
        fleet.background.start(scrub(shelf, network.deployment.timing.lease_s, metered=bool(config.s3_url)))
        log.info("serving", extra={"address": config.address, "stored_bytes": shelf.stored_bytes})
        await _watch(shelf, requests)


async def serve(home: Home, site: str, index: int) -> None:
    stores = home.deployment.sites[site].stores if site in home.deployment.sites else []
    if not 0 <= index < len(stores):
        raise Refusal(f"{home.file} has no store {index} at {site}")
    network = Network(home, Identity("store", str(index), site))
    while True:
        await _serve_shelf(network, stores[index])
        log.error("the index was removed or damaged; starting again from what is on the disk")
