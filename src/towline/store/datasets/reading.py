"""Finds a sound copy of a piece of a dataset's file."""

import asyncio
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Sequence

from msgspec.structs import replace

from towline.protocol.base import Digest
from towline.protocol.datasets import ReadDataset
from towline.protocol.transfers import Urgency
from towline.store.api import Data, Share, StoreError, invalid
from towline.store.datasets.addresses import ONLY_PIECE, Address
from towline.store.fleet import Fleet
from towline.store.in_place import digest_at

_INDEXES_KEPT = 16

_GetChunk = Callable[[Digest], Awaitable[Data]]


class DatasetReader:
    def __init__(self, fleet: Fleet, share: Share | None = None) -> None:
        self._fleet, self._share = fleet, share
        self._indexes: OrderedDict[Digest, bytes] = OrderedDict()
        self._getting_index = asyncio.Lock()

    async def get(self, text: str, get_chunk: _GetChunk) -> Data:
        """Through the caller's own site if that has a store, so that the piece comes there only once."""
        address = Address.parse(text)
        digest = address.digest
        if address.number != ONLY_PIECE:
            digest = digest_at(await self._index(digest, get_chunk), address.number)
            if address.number < 0 or not digest:
                raise invalid(f"invalid tree: {text[:200]!r} names no piece")
        request = ReadDataset(name=address.dataset, path=address.path, number=max(address.number, 0), digest=digest)
        return await (self._share(digest, lambda: self._ask(request)) if self._share else self._ask(request))

    async def _ask(self, request: ReadDataset) -> Data:
        fleet = self._fleet
        if (here := fleet.network.identity.site) in fleet.search_order():
            try:
                return await ask_site(fleet, here, request)
            except StoreError as error:
                if error.code != "unreachable" or not all(server.is_suspect() for server in fleet.servers(here)):
                    raise
        holders = fleet.network.deployment.datasets.get(request.name, {})
        return await ask_in_turn(fleet, fleet.search_order(holders), request, [])

    async def _index(self, digest: Digest, get_chunk: _GetChunk) -> bytes:
        async with self._getting_index:
            index = self._indexes[digest] = self._indexes.pop(digest, b"") or bytes(await get_chunk(digest))
            if len(self._indexes) > _INDEXES_KEPT:
                self._indexes.popitem(last=False)
            return index


async def ask_site(fleet: Fleet, site: str, request: ReadDataset) -> Data:
    """A piece's hash chooses the server, so all nodes ask the one that has it in its cache.

    The next is asked even if that one is up, since its host may lack the dataset's mount.
    """
    errors = list[StoreError]()
    for server in fleet.ranked(site, request.digest):
        try:
            found = await server.promptly(server.fetch(request), None)
        except StoreError as error:
            if error.code != "unreachable":
                raise
            errors.append(error)
        else:
            if request.digest in found:
                return found[request.digest]
            errors.append(StoreError(f"{server} sent other bytes"))
    raise errors[0]


async def ask_in_turn(fleet: Fleet, sites: Sequence[str], request: ReadDataset, errors: list[StoreError]) -> Data:
    """These sites, and then all stores. `errors` are those so far. Only if every place has answered is it `moved`."""
    for site in sites:
        try:
            return await ask_site(fleet, site, replace(request, only_there=True))
        except StoreError as error:
            errors.append(error)
    try:
        return await fleet.get(request.digest, fleet.search_order(), Urgency.RESTART)
    except StoreError as error:
        errors += [error] * (error.code != "lost")
    if doubt := next((error for error in errors if error.code != "moved"), None):
        raise StoreError(f"no site within reach has that part of the dataset {request.name}: {doubt}")
    found = "; ".join(filter(None, map(str, errors))) or "no deployment.toml lists it any more"
    raise StoreError(
        f"no site still has that file of the dataset {request.name} as it was at the submission ({found}). Put it back"
        " at one of them and use `towline rerun --from-checkpoint`, or submit the job again",
        "moved",
    )
