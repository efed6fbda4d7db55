"""Reads only those pages of a job's tree that a round has to look at.

A page is *settled* once each of its files has been delivered, or does not match. It stays so while its digest is the
same, and the same paths lead to its files. Those paths depend on directories and symbolic links alone, so each round
still has all of these.
"""

import asyncio
import os
import stat
from array import array
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from towline.protocol.delivery import DeliveredFile
from towline.store.api import Reader, digest_of
from towline.store.paged.names import WORK, is_of_dataset
from towline.store.paged.records import Record, Share, decode_page
from towline.store.paged.tree import PagedTree, Pages, StoredPage, flatten
from towline.store.tree import Directory, File, Symlink, Tree, check_whole_tree, follow_links
from towline.store.tree_namespace import Namespace
from towline.store.tree_patterns import Patterns

_BYTES_PER_OBJECT = 500  # about what a record or a file of an offer takes in memory

Offer = list[tuple[bytes, DeliveredFile]]  # each with its path below the destination
_Way = tuple[int, bytes, bytes, tuple[bytes, ...]]  # into a directory: its id, a path, where that ends, and its links


@dataclass(eq=False)
class _Page:
    skeleton: list[Record]  # its directories and symbolic links
    parents: set[int]  # of its files
    has_hard_links: bool
    offer: Offer | None = None  # once it is settled: its files that the job has yet to drop


class _Decoded(Pages):
    def __init__(self, pages: Iterable[list[Record]]) -> None:
        self._decoded = list(pages)

    def whole(self) -> Iterator[tuple[StoredPage, list[Record]]]:
        return ((StoredPage("", b"", 0, 0), records) for records in self._decoded)


def key_of(page: StoredPage) -> str:
    return page.manifest or digest_of(page.payload)


def links_along(files: Namespace, path: bytes) -> tuple[bytes, list[bytes]]:
    """Where a path of the job's ends, and the symbolic links that it leads through."""
    links = []

    def link_at(place: bytes) -> bytes | None:
        if not isinstance(link := files.entries.get(place), Symlink):
            return None
        links.append(link.path)
        return link.target

    return follow_links(files.directory + b"/" + path, link_at), links


class ChangedPages:
    """For one destination of one job. Follow each `read` with `settle`, or make a new one."""

    def __init__(self) -> None:
        self._pages: dict[str, _Page] = {}
        self._shared_ids: dict[str, array[int]] = {}  # by page of shares
        self._ways: set[_Way] = set()
        self._page_of: dict[int, _Page] = {}  # by the `id` of each entry of the tree that was last read

    @property
    def size_bytes(self) -> int:
        objects = len(self._ways) + sum(1 + len(each.skeleton) + len(each.offer or ()) for each in self._pages.values())
        return _BYTES_PER_OBJECT * objects + 8 * sum(map(len, self._shared_ids.values()))

    def forget(self) -> None:
        """For a tree that has no pages."""
        self._pages, self._shared_ids, self._ways = {}, {}, set()

    async def read(self, reader: Reader, paged: PagedTree, patterns: Patterns) -> Tree:
        """The tree without the files of settled pages."""
        keys = list(map(key_of, (*paged.directories, *paged.files)))
        self._pages = {key: self._pages[key] for key in keys if key in self._pages}
        await self._note_shares(reader, paged)
        records = await self._decode(reader, paged, set(keys).difference(self._pages))
        await asyncio.to_thread(self._note_new_pages, paged, records, patterns)
        unsettled = {key for key, page in self._pages.items() if page.offer is None}
        records |= await self._decode(reader, paged, unsettled.difference(records))

        def make_tree() -> Tree:
            listing = _Decoded(records.get(key, page.skeleton) for key, page in self._pages.items()).listing()
            pages = {record.id: self._pages[key] for key, some in records.items() for record in some}
            self._page_of = {id(entry): pages[record.id] for record, entry in listing if isinstance(entry, File)}
            return check_whole_tree(flatten(paged, listing))

        return await asyncio.to_thread(make_tree)

    def settle(self, undelivered: Iterable[File], offered: Iterable[tuple[File, bytes, DeliveredFile]]) -> Offer:
        """Takes files of the tree that was last read. Returns the offers of the pages that it left out."""
        earlier = [each for page in self._pages.values() for each in page.offer or ()]
        if page_of := self._page_of:
            offers = {page: Offer() for page in self._pages.values() if page.offer is None}
            for file, path, copy in offered:
                offers[page_of[id(file)]].append((path, copy))
            for file in undelivered:
                offers.pop(page_of[id(file)], None)
            for page, offer in offers.items():
                page.offer = None if offer and page.has_hard_links else offer  # it may be opened under another name
        self._page_of = {}
        return earlier

    async def _note_shares(self, reader: Reader, paged: PagedTree) -> None:
        known, new = self._shared_ids, [page for page in paged.shares if key_of(page) not in self._shared_ids]
        pages = await Pages.read(reader, replace(paged, directories=[], files=[], shares=new))

        def ids_in(page: StoredPage) -> "array[int]":
            if (ids := known.get(key_of(page))) is not None:
                return ids
            return array("Q", [share.id for share in decode_page(pages.payload_of(page), list[Share]) if share.pieces])

        self._shared_ids = await asyncio.to_thread(lambda: {key_of(page): ids_in(page) for page in paged.shares})

    async def _decode(self, reader: Reader, paged: PagedTree, keys: set[str]) -> dict[str, list[Record]]:
        directories, files = (
            [page for page in some if key_of(page) in keys] for some in (paged.directories, paged.files)
        )
        pages = await Pages.read(reader, part := replace(paged, directories=directories, files=files, shares=[]))

        def needed_shares() -> list[StoredPage]:
            ids = {record.id for page in files for record in decode_page(pages.payload_of(page), list[Record])}
            return [page for page in paged.shares if not ids.isdisjoint(self._shared_ids[key_of(page)])]

        def decode() -> dict[str, list[Record]]:
            return {
                key_of(page): [record for record in records if not is_of_dataset(record.id, record.changed_ns)]
                for page, (_, records) in zip((*directories, *files), pages.whole(), strict=True)
            }

        if files and paged.shares and (shares := await asyncio.to_thread(needed_shares)):
            pages = await Pages.read(reader, replace(part, shares=shares))
        return await asyncio.to_thread(decode)

    def _note_new_pages(self, paged: PagedTree, new: dict[str, list[Record]], patterns: Patterns) -> None:
        for key, records in new.items():
            files = [record for record in records if stat.S_ISREG(record.mode)]
            self._pages[key] = _Page(
                [record for record in records if not stat.S_ISREG(record.mode)],
                {parent for record in files for parent, _ in record.links},
                any(len(record.links) > 1 for record in files),
                None if files else [],
            )
        ways = set(self._find_ways(paged, patterns))
        changed, self._ways = {way[0] for way in ways ^ self._ways}, ways
        for page in self._pages.values():
            if not changed.isdisjoint(page.parents):
                page.offer = None

    def _find_ways(self, paged: PagedTree, patterns: Patterns) -> Iterator[_Way]:
        """Each path of each directory, and each link that would deliver a file in one."""
        listing = _Decoded(page.skeleton for page in self._pages.values()).listing()
        ids, files = {id(entry): record.id for record, entry in listing}, Namespace(flatten(paged, listing))
        directories = {real: ids[id(entry)] for real, entry in files.entries.items()} | {files.directory: WORK}
        for path, entry in files.walk(lambda _: False, lambda _: False):
            if isinstance(entry, Directory) and path == entry.path:
                yield ids[id(entry)], path, path, ()
            elif isinstance(entry, Directory) or patterns.choose(path):
                end, links = links_along(files, path)
                directory = ids[id(entry)] if isinstance(entry, Directory) else directories.get(os.path.dirname(end), 0)
                yield directory, path, end, tuple(links)
