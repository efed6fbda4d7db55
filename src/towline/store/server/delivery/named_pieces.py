"""Finds which pieces of delivered files a job's checkpoints and output still name, so that those are kept."""

import asyncio
import itertools
from array import array
from collections.abc import Iterable, Sequence

from towline.host.tasks import for_each
from towline.protocol.base import Digest
from towline.protocol.jobs import Stored
from towline.protocol.snapshot import decode_snapshot
from towline.store.api import Reader, StoreError, is_in_dataset, is_in_place
from towline.store.in_place import Piece
from towline.store.paged.records import Record, decode_page
from towline.store.paged.tree import StoredPage, decode_paged_tree
from towline.store.server.delivery.changed_pages import key_of
from towline.store.tree import TREE_VERSION, Extent, File, decode_tree, version_of

_PAGES_AT_ONCE = 8

Summaries = dict[str, "array[int]"]  # by page or flat tree: the `hash` of each digest that it names


def _in_flat_tree(payload: bytes) -> Iterable[Extent]:
    tree = decode_tree(payload)
    files = (*tree.entries, *(each.file for each in tree.nameless))
    return (extent for file in files if isinstance(file, File) for extent in file.extents)


def _in_page(payload: bytes) -> Iterable[Extent]:
    """Files in $TMPDIR and unlinked ones count too. Other nodes' shares never lie in place."""
    return (piece for record in decode_page(payload, list[Record]) for piece in record.pieces)


class NamedPieces:
    """For one round. It brings `summaries` up to date, which lets later rounds pass over pages unread."""

    def __init__(self, roots: Sequence[Stored], reader: Reader, summaries: Summaries) -> None:
        self._roots, self._reader, self._summaries = roots, reader, summaries
        self._parts: dict[Digest, list[tuple[StoredPage, bool]]] = {}  # by root: its pages, or with True its flat tree
        self._pieces: dict[str, set[Piece]] = {}  # of the parts that have matched

    async def find(self, wanted: set[Digest]) -> set[Piece]:
        """Those with any of these digests."""
        hashes, keys, passed_over = set(map(hash, wanted)), set[str](), set[str]()

        async def look_at(part: tuple[StoredPage, bool]) -> None:
            (page, is_flat), key = part, key_of(part[0])
            if key in passed_over or (key in self._summaries and hashes.isdisjoint(self._summaries[key])):
                passed_over.add(key)  # the roots share most of their pages
                return
            if key not in self._pieces:
                payload = page.payload or await self._reader.get_manifest(page.manifest)
                pieces = await asyncio.to_thread(self._summarise, key, payload, is_flat)
                if hashes.isdisjoint(self._summaries[key]):
                    return
                self._pieces[key] = pieces
            keys.add(key)

        for root in self._roots if wanted else ():
            try:
                await for_each(await self._parts_of(root.root), look_at, _PAGES_AT_ONCE)
            except StoreError as error:
                if error.code != "lost" or root is self._roots[0]:  # an older one may have been collected by now
                    raise
        present = {key_of(page) for page, _ in itertools.chain(*self._parts.values())}
        for key in self._summaries.keys() - present if wanted else ():
            del self._summaries[key]
        return {each for key in keys for each in self._pieces[key] if each.digest in wanted}

    async def _parts_of(self, root: Digest) -> list[tuple[StoredPage, bool]]:
        if root not in self._parts:
            tree = decode_snapshot("the checkpoint", await self._reader.get_manifest(root)).files
            if version_of(payload := await self._reader.get_manifest(tree)) == TREE_VERSION:
                self._parts[root] = [(page, False) for page in decode_paged_tree(payload).files]
            else:
                self._parts[root] = [(StoredPage(tree, payload, 0, 0), True)]
        return self._parts[root]

    def _summarise(self, key: str, payload: bytes, is_flat: bool) -> set[Piece]:
        chunks = (extent.chunk for extent in (_in_flat_tree if is_flat else _in_page)(payload))
        pieces = {Piece.at(chunk) for chunk in chunks if is_in_place(chunk) and not is_in_dataset(chunk)}
        self._summaries[key] = array("q", {hash(piece.digest) for piece in pieces})
        return pieces
