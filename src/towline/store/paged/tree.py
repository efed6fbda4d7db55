"""A tree of version 3, which lists pages. Every checkpoint is one, and so is an output of many files.

The first node's pages have a record of every inode, scratch files too. The other nodes' pages have their shares.
"""

import asyncio
import stat
from collections import defaultdict
from collections.abc import Iterable, Iterator

import msgspec

from towline.host.tasks import for_each
from towline.protocol.base import Digest, Versioned
from towline.protocol.versions import decode_versioned
from towline.store.api import Reader, invalid
from towline.store.paged import names
from towline.store.paged.names import ROOT, TOPS, input_index, is_input, path_in_tree
from towline.store.paged.records import Record, Share, check_records, decode_page, entry_of
from towline.store.tree import (
    MAX_PATH_BYTES,
    MOST_GIVEN,
    TREE_VERSION,
    Directory,
    Entry,
    File,
    HardLink,
    Nameless,
    Sights,
    SubmitterPaths,
    Symlink,
    Tree,
    check_paths,
    check_whole_tree,
)

_PAGES_AT_ONCE = 32

Listing = list[tuple[Record, Entry]]  # each name, parents first. Its path starts with one of TOPS


class StoredPage(msgspec.Struct, array_like=True, gc=False):
    manifest: Digest  # whose payload is the page, and which names its chunks. Empty for a small page
    payload: bytes  # of a small page
    weight: int  # the count of its records and their pieces
    fingerprint: int  # by which the nodes check that they agree about these files


class PagedTree(Versioned):
    directories: list[StoredPage] = []
    files: list[StoredPage] = []  # and symbolic links, and named pipes
    shares: list[StoredPage] = []
    paths: SubmitterPaths | None = None
    cleared: list[bytes] = []  # see pilot/files/replica/cleared.py
    sought: dict[bytes, int] = {}  # as in `Tree`
    unkept: list[int] = []  # as in `Tree`, but ids
    for_restore: bytes = b""  # see `Facts` in pilot/files/cuts/parts.py
    looks: dict[bytes, int] = {}  # these three are as in `Tree`
    reads: dict[int, int] = {}
    sights: Sights | None = None


def decode_paged_tree(payload: bytes) -> PagedTree:
    tree = decode_versioned("a tree", payload, PagedTree, TREE_VERSION, error=invalid)
    if tree.paths:
        check_paths(tree.paths)
    return tree


class Pages:
    """A tree's pages, read from the store."""

    def __init__(self, tree: PagedTree, payloads: dict[Digest, bytes]) -> None:
        self._tree, self._payloads = tree, payloads

    @classmethod
    async def read(cls, reader: Reader, tree: PagedTree) -> "Pages":
        payloads: dict[Digest, bytes] = {}

        async def get(manifest: Digest) -> None:
            payloads[manifest] = await reader.get_manifest(manifest)

        pages = (*tree.directories, *tree.files, *tree.shares)
        await for_each([page.manifest for page in pages if page.manifest], get, _PAGES_AT_ONCE)
        return cls(tree, payloads)

    def payload_of(self, page: StoredPage) -> bytes:
        return self._payloads.get(page.manifest, page.payload)

    def whole(self) -> Iterator[tuple[StoredPage, list[Record]]]:
        """Each page with its checked records, directories first. One that shares add to is no longer that manifest."""
        shares: dict[int, list[Share]] = {}
        for page in self._tree.shares:
            for share in decode_page(self.payload_of(page), list[Share]):
                shares.setdefault(share.id, []).append(share)
        for count, page in enumerate((*self._tree.directories, *self._tree.files)):
            records = decode_page(self.payload_of(page), list[Record])
            shared = [record for record in records if record.id in shares] if shares else []
            for record in shared:
                _add_shares(record, shares.pop(record.id))
            check_records(records)
            if {stat.S_ISDIR(record.mode) for record in records} != {count < len(self._tree.directories)}:
                raise invalid("invalid saved files: a page is empty, or has both directories and files")
            if shared:
                page = StoredPage("", b"", sum(1 + len(record.pieces) for record in records), page.fingerprint)
            yield page, records

    def listing(self) -> Listing:
        """Without named pipes, which only a running job has any use for."""
        children: dict[int, dict[bytes, Record]] = defaultdict(dict)
        for _, records in self.whole():
            for record in records:
                for parent, name in () if stat.S_ISFIFO(record.mode) else record.links:
                    if children[parent].setdefault(name, record) is not record:
                        raise invalid(f"invalid saved files: {name!r} appears twice")
        tops = children.pop(ROOT, {})
        todo = [(name, tops[name]) for name in reversed(TOPS.values()) if name in tops]
        listing: Listing = []
        first_paths: dict[int, bytes] = {}
        while todo:
            path, record = todo.pop()
            if stat.S_ISDIR(record.mode) and len(path) <= MAX_PATH_BYTES:
                below = children.pop(record.id, {})
                todo += [(path + b"/" + name, below[name]) for name in sorted(below, reverse=True)]
            has_other_names = len(record.links) > 1 and stat.S_ISREG(record.mode)
            first = first_paths.setdefault(record.id, path) if has_other_names else path
            listing.append((record, entry_of(record, path) if first is path else HardLink(path, first)))
        if children:
            raise invalid("invalid saved files: some are in no directory")
        return listing


def _add_shares(record: Record, shares: list[Share]) -> None:
    first = shares[0]
    is_one_piece = len(shares) == len(first.pieces) == len(record.pieces) == 1 and not record.pieces[0].chunk
    if is_one_piece and first.pieces[0].length == record.pieces[0].length and not (first.read_ns or record.read_ns):
        record.pieces = first.pieces  # as below, but five times as fast
        return
    pieces = [*(piece for piece in record.pieces if piece.chunk), *(piece for each in shares for piece in each.pieces)]
    if sum(piece.length for piece in pieces) != sum(piece.length for piece in record.pieces):
        raise invalid("invalid saved files: a node's part is missing")
    record.pieces = sorted(pieces, key=lambda piece: piece.offset)
    if reads_ns := list(filter(None, (record.read_ns, *(share.read_ns for share in shares)))):
        since_change = (read_ns for read_ns in reads_ns if read_ns > record.changed_ns)  # the first of these counts
        record.atime_ns, record.read_ns = min(since_change, default=max(reads_ns)), 0


class _Placings:
    """Works out `Tree.placed_ns`. A later change of a file's mode, or of its other names, does not count."""

    def __init__(self, sights: Sights) -> None:
        self._given, self._folders = sights.given, dict[bytes, tuple[int, int]]()  # by path: its id and its time
        self._forgotten_ns = min(sights.given.values()) if len(sights.given) >= MOST_GIVEN else 0

    def time_of(self, record: Record, path: bytes) -> int:
        """Call it for each name, parents first."""
        folder, _, name = path.rpartition(b"/")
        folder_id, folder_ns = self._folders.get(folder, (ROOT, 0))
        made_ns = record.btime_ns if record.changed_ns and not is_input(record.id) and folder_id != ROOT else 0
        named_ns = max(folder_ns, made_ns, self._given.get((folder_id, name), 0))
        if stat.S_ISDIR(record.mode):
            self._folders[path] = record.id, named_ns
            return named_ns
        if record.changed_ns <= self._forgotten_ns:
            return max(named_ns, record.changed_ns)
        written_ns = record.mtime_ns if record.btime_ns < record.mtime_ns <= record.changed_ns else 0
        mode_ns = record.changed_ns if len(record.links) == 1 else 0  # for an input of which nothing else has changed
        return max(named_ns, written_ns, self._given.get((record.id, b""), 0)) or mode_ns


def flatten(paged: PagedTree, listing: Iterable[tuple[Record, Entry]]) -> Tree:
    """The working directory and its links' targets, without datasets. It takes the listing's entries over."""
    paths, shown_work = paged.paths, names.SHOWN_ROOT + b"/" + names.WORK_TOP
    tree = Tree([], paths, sought=paged.sought, unkept=sorted(map(input_index, paged.unkept)))
    tree.looks, tree.reads, tree.sights = paged.looks, paged.reads, paged.sights
    is_cleared = names.covered_by(set(paged.cleared))
    first_indexes: dict[int, int] = {}  # of the symbolic links, by id
    placings = _Placings(paged.sights) if paged.sights else None
    for record, entry in listing:
        placed_ns = placings.time_of(record, entry.path) if placings else 0
        if names.is_of_dataset(record.id, record.changed_ns):
            continue
        tree.latest_ns = max(tree.latest_ns, record.changed_ns)
        origin = input_index(record.id) if is_input(record.id) else -1
        if not entry.path.startswith(names.OUTPUT_TOPS):
            was_changed = origin >= 0 and record.mtime_ns != record.btime_ns
            if paths and was_changed and isinstance(entry, File) and entry.path.startswith(names.UNLINKED_TOP):
                entry.path = b"nameless"
                tree.nameless.append(Nameless(entry, origin, record.is_rewritten))
            elif paths and record.id == names.WORK and isinstance(entry, Directory):
                tree.paths = msgspec.structs.replace(paths, mode=entry.mode)
            continue
        index = len(tree.entries)
        if paths:
            tree.origins.append(origin)
            is_new_file = origin < 0 and isinstance(entry, File)
            if record.is_rewritten or (is_new_file and paged.cleared and is_cleared(entry.path)):
                tree.rewritten.append(index)
        if placings:
            tree.placed_ns.append(placed_ns)
        entry.path = path_in_tree(entry.path)
        if isinstance(entry, HardLink):
            entry.target = path_in_tree(entry.target)
        elif isinstance(entry, Symlink):
            if (entry.target + b"/").startswith(shown_work):  # that path means nothing outside the job
                top = paths.directory + b"/" if paths else b"../" * entry.path.count(b"/")
                entry.target = top + entry.target[len(shown_work) :] or b"."
            if first_indexes.setdefault(record.id, index) != index:
                tree.linked_symlinks[index] = first_indexes[record.id]
        tree.entries.append(entry)
    return tree


async def read_flattened(reader: Reader, payload: bytes) -> Tree:
    pages = await Pages.read(reader, paged := decode_paged_tree(payload))
    return await asyncio.to_thread(lambda: check_whole_tree(flatten(paged, pages.listing())))
