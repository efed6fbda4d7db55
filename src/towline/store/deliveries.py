"""Asks a site's servers about plain files there."""

from collections.abc import Sequence

from blake3 import blake3

from towline.host.tasks import together
from towline.protocol.base import Digest
from towline.protocol.delivery import DeliveredFile, ListDelivered, ReadInPlace, Target
from towline.store.api import Data, StoreError
from towline.store.fleet import Fleet
from towline.store.in_place import Piece
from towline.store.remote import Server


def deliverer_of(fleet: Fleet, target: Target) -> Server:
    """Always the same server, since a site's file system may have no lock that would keep two of them apart."""
    servers = fleet.servers(target.site)
    return servers[int.from_bytes(blake3(target.owner.encode()).digest(8)) % len(servers)]


async def list_delivered(
    fleet: Fleet, targets: Sequence[Target], root: Digest, taken: list[str]
) -> list[DeliveredFile]:
    """The files of that root which every destination that is to get them has."""

    async def list_at(target: Target) -> list[DeliveredFile]:
        server, files = deliverer_of(fleet, target), list[DeliveredFile]()
        while True:
            request = ListDelivered(target=target, root=root, taken=taken, first=len(files))
            if not (page := await server.promptly(server.call(request, list[DeliveredFile]), None)):
                return files
            files += page

    listed = [file for files in await together(map(list_at, targets)) for file in files]
    staying = {file.path for file in listed if not file.site}
    return list({file.path: file for file in listed if file.path not in staying}.values())


async def read_in_place(fleet: Fleet, address: str) -> Data:
    piece, errors = Piece.at(address), list[StoreError]()
    try:
        servers = fleet.ranked(piece.site, piece.digest)
    except StoreError as error:  # the site has been taken out
        servers, errors = [], [error]
    for server in servers:
        try:
            found = await server.fetch(ReadInPlace(address=address))
        except StoreError as error:
            if error.code != "unreachable":
                raise
            errors.append(error)
        else:
            if piece.digest in found:
                return found[piece.digest]
            errors.append(StoreError(f"{server} sent other bytes"))
    raise StoreError(f"{piece.path.decode(errors='backslashreplace')} at {piece.site} is out of reach: {errors[0]}")
