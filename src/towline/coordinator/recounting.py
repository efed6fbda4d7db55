"""Surveys a dataset again, and stores the files of a job's version that only one site still has."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Sequence

from towline.coordinator.state.chains.recounts import Recounted
from towline.coordinator.state.instructions import RecountDataset
from towline.coordinator.stores import Driver
from towline.host.tasks import Tasks, for_each, together
from towline.net.network import Network
from towline.protocol.base import Digest, Refusal
from towline.protocol.datasets import Listed
from towline.protocol.jobs import Stored
from towline.protocol.store import Hold
from towline.store.api import Reader, StoreError
from towline.store.client import StoreClient
from towline.store.datasets.listing import content_of, decode_listing
from towline.store.datasets.surveys import SiteSurvey
from towline.store.in_place import PIECE_BYTES
from towline.store.manifest import load_manifest, unpack_digests

_INDEXES_AT_ONCE = 16


def _short_files(payload: bytes, lists: dict[str, list[Listed]], needed: int) -> list[tuple[Listed, list[str]]]:
    """The files of that version that fewer than `needed` of these sites have, each with those that do."""
    had = {site: {(each.path, content_of(each)) for each in names} for site, names in lists.items()}
    files = (each for each in decode_listing(payload) if each.size_bytes)
    holders = ((each, [site for site in had if (each.path, content_of(each)) in had[site]]) for each in files)
    return [(each, sites) for each, sites in holders if len(sites) < needed]


async def _pieces_of(reader: Reader, files: Sequence[Listed]) -> dict[bytes, list[Digest]]:
    """By each file's digest."""
    pieces = {file.content: [file.content.hex()] for file in files}

    async def read_index(index: bytes) -> None:
        pieces[index] = unpack_digests(bytes(await reader.get(index.hex())))

    await for_each({file.content for file in files if file.size_bytes > PIECE_BYTES}, read_index, _INDEXES_AT_ONCE)
    return pieces


async def _store_from(holder: str, survey: SiteSurvey, order: RecountDataset, files: Sequence[Listed]) -> str:
    """Returns the site that has taken them."""
    errors = list[StoreError]()
    for site in dict.fromkeys([holder, *order.sites]):
        try:
            await survey.store(order.use.name, [(file, True) for file in files], Hold.of_upload(order.hold), site, [])
        except StoreError as error:
            errors.append(error)
        else:
            return site
    raise errors[0]


async def recount(store: StoreClient, order: RecountDataset, copies: int, survey_s: float) -> Recounted:
    """A holder that is out of reach is taken to have its files, or each outage would fill the stores with all.

    So is one that needs longer than `survey_s`.
    """
    version = Stored(root=order.use.root, sites=order.listed_at)
    surveys, lacking, use = dict[str, SiteSurvey](), set[str](), order.use

    async def survey_at(site: str) -> None:
        try:
            async with asyncio.timeout(survey_s):
                surveys[site] = await store.survey_dataset(site, use.name, lambda _: None, hashes=True, only=version)
        except TimeoutError:
            pass
        except StoreError as error:
            lacking.update([site] if error.code != "unreachable" else [])

    await together(map(survey_at, order.sites))
    if sum(each.survey.content_id == use.content_id for each in surveys.values()) >= copies:
        return Recounted()
    if not surveys:
        return Recounted(doubt="no site that holds it has answered")
    silent = sorted({site for each in surveys.values() for site in each.survey.holders} - surveys.keys() - lacking)
    lists = dict(zip(surveys, await together(each.names() for each in surveys.values()), strict=True))
    reader = store.reader(order.listed_at)
    manifest = await load_manifest(reader.get, use.root)
    short = await asyncio.to_thread(_short_files, manifest.payload, lists, copies)
    doubt = f"the copy at {silent[0]} could not be checked" if short and silent else ""
    short = [(file, sites) for file, sites in short if sites and len(sites) + len(silent) < copies]
    pieces, stored = await _pieces_of(reader, [file for file, _ in short]), set(manifest.chunks)
    due = defaultdict[str, list[Listed]](list)
    for file, sites in short:
        if not stored.issuperset(pieces[file.content]):
            due[sites[0]].append(file)
    if not due:
        return Recounted(doubt=doubt)
    sizes = {file.content: file.size_bytes for files in due.values() for file in files}
    if (size_bytes := sum(sizes.values())) > order.most_bytes:
        return Recounted(doubt=f"the stores cannot spare {size_bytes / 1e6:,.1f} MB, so copy them to a second site")
    sites = await together(_store_from(holder, surveys[holder], order, files) for holder, files in due.items())
    writer = store.writer(sites[0], Hold.of_upload(order.hold))
    root = await writer.put_manifest(manifest.payload, sorted(stored.union(*map(pieces.__getitem__, sizes))))
    await writer.sync()
    return Recounted(Stored(root=root, sites=list(dict.fromkeys(sites))), doubt)


class Recounting:
    def __init__(self, network: Network, driver: Driver) -> None:
        self._network, self._driver = network, driver
        self._store: StoreClient | None = None
        self._tasks = Tasks(lambda error: driver.give_up(error) if isinstance(error, Exception) else None)

    def carry_out(self, order: RecountDataset) -> None:
        self._store = self._store or StoreClient(self._network)
        self._tasks.start(self._run(self._store, order))

    async def close(self) -> None:
        await self._tasks.close()
        if self._store:
            await self._store.close()

    async def _run(self, store: StoreClient, order: RecountDataset) -> None:
        result: Recounted | StoreError
        deployment = self._network.deployment
        try:
            async with asyncio.timeout(deployment.timing.recount_s):
                result = await recount(store, order, deployment.copies, deployment.timing.recount_survey_s)
        except TimeoutError:
            return  # the state has stopped waiting by now
        except StoreError as error:
            result = error
        with contextlib.suppress(Refusal):  # the term is over
            self._driver.apply(lambda state: state.recounted(order.ticket, result))
