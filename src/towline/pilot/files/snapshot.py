"""What a cut stores of the files. Each node stores the bytes that it wrote, and the first one also the listing."""

import asyncio
import stat
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Annotated

import msgspec

from towline.pilot.files.cleared import covered_by
from towline.pilot.files.counted_writes import SavedWrites
from towline.pilot.files.last_set import Earlier, copies_of
from towline.pilot.files.model import OUTPUT_TOPS, SCRATCH, SUBMITTER, TOPS, UNLINKED_TOP, WORK, Inode
from towline.pilot.files.mounts import SHOWN_ROOT
from towline.pilot.files.sought import newest_looks
from towline.protocol.base import Digest, Versioned
from towline.protocol.orders import Launch
from towline.protocol.versions import decode_versioned
from towline.store.api import Reader, StoreError, Writer, invalid
from towline.store.tree import (
    Directory,
    Entry,
    Extent,
    File,
    HardLink,
    Nameless,
    SubmitterPaths,
    Symlink,
    Tree,
    check_paths,
    check_tree,
    put_tree,
    read_tree,
)

PART_VERSION = 4  # 3 lacked the top called "submitter", and the fields from `paths` on

_WORK = TOPS[WORK] + b"/"
_SUBMITTER = TOPS[SUBMITTER]
_FIRST_ID = 16  # the inputs are numbered from here, in the order of their tree
_MOST_INPUTS = 1 << 24  # a file that the job makes has a random id of 63 bits

_Time = Annotated[int, msgspec.Meta(ge=-(2**63), le=2**63 - 1)]


class History(msgspec.Struct, array_like=True, gc=False):
    """The times that a tree does not hold of a file. The fields are as in `model.Inode`."""

    btime_ns: _Time
    atime_ns: _Time
    changed_ns: _Time


class Part(Versioned):
    """The payload of one node's manifest."""

    fingerprint: bytes  # of the names, sizes and data ranges as this node knew them
    data_bytes: int  # of all files, holes aside
    extents: dict[int, list[Extent]]  # by file id
    entries: list[Entry] = []  # paths start with one of TOPS; files have no extents here
    ids: list[int] = []  # of the entries
    outside: dict[bytes, bytes] = {}  # by path: the fingerprints of what the job has read from elsewhere
    paths: SubmitterPaths | None = None
    rewritten: list[int] = []  # ids, as in `Inode.is_rewritten`
    history: list[History] = []  # of the entries
    read_ns: dict[int, _Time] = {}  # by file id: the access times that reads on this node have set
    earlier: Earlier = msgspec.field(default_factory=Earlier)
    chunk_bytes: dict[Digest, int] = {}  # the sizes of the chunks that `extents` use only in part
    cleared: list[bytes] = []  # see `cleared.py`
    sought: dict[bytes, int] = {}  # see `sought.py`
    emptied: list[int] = []  # ids, as in `Inode.was_emptied`
    unkept: list[int] = []  # as in `Model`
    outside_ids: dict[bytes, int] = {}  # by path: the inode numbers that `identities.py` could not work out again
    reserved: list[int] = []  # ids, as in `Inode.is_reserved`
    raw_calls: list[tuple[int, int, bytes]] = []  # see `RawCalls.admitted`
    abandoned_names: list[bytes] = []  # see `SharedMemory.abandon`
    stand_ins: list[int] = []  # as in `Model`
    refused: list[bytes] = []  # only from an earlier release: paths below caches that the job could not change
    remarks: list[str] = []  # likewise: what it had yet to tell the job's owner
    counted: SavedWrites | None = None  # see `counted_writes.py`


Listing = list[tuple[int, Entry, History]]


@dataclass
class OutsideFacts:
    """As in `Part`."""

    fingerprints: dict[bytes, bytes] = field(default_factory=dict)
    ids: dict[bytes, int] = field(default_factory=dict)
    raw_calls: list[tuple[int, int, bytes]] = field(default_factory=list)
    abandoned_names: list[bytes] = field(default_factory=list)


@dataclass
class SavedFiles:
    listing: Listing
    paths: SubmitterPaths | None
    rewritten: Sequence[int] = ()
    outside: OutsideFacts = field(default_factory=OutsideFacts)
    earlier: Earlier = field(default_factory=Earlier)
    chunk_bytes: dict[Digest, int] = field(default_factory=dict)  # as in `Part`
    cleared: set[bytes] = field(default_factory=set)
    emptied: Sequence[int] = ()
    reserved: Sequence[int] = ()
    sought: dict[bytes, int] = field(default_factory=dict)
    unkept: Sequence[int] = ()
    stand_ins: Sequence[int] = ()
    refused: Sequence[bytes] = ()
    remarks: Sequence[str] = ()
    counted: SavedWrites | None = None


def is_input(file_id: int) -> bool:
    return file_id < _MOST_INPUTS


def is_changed_input(inode: Inode) -> bool:
    return is_input(inode.id) and stat.S_ISREG(inode.mode) and inode.mtime_ns != inode.btime_ns


def input_index(file_id: int) -> int:
    """Of an input's entry in its tree."""
    return file_id - _FIRST_ID


def decode_part(payload: bytes) -> Part:
    return decode_versioned("the record of saved files", payload, Part, PART_VERSION, oldest=3, error=invalid)


def combine(payloads: Sequence[bytes]) -> SavedFiles:
    parts = [decode_part(payload) for payload in payloads]
    lead = next((part for part in parts if part.entries), None)
    if (
        lead is None
        or len(lead.ids) != len(lead.entries)
        or len(lead.history) not in (0, len(lead.entries))
        or any(part.fingerprint != lead.fingerprint for part in parts)
    ):
        raise StoreError("invalid saved files: the nodes disagree about the directory", "invalid")
    listing = list(zip(lead.ids, lead.entries, lead.history or map(_history_of, lead.entries), strict=True))
    if lead.version == 3:
        listing.append((SUBMITTER, Directory(_SUBMITTER), History(0, 0, 0)))
    data_bytes = 0
    reads_ns = dict(sorted((read for part in parts for read in part.read_ns.items()), reverse=True))  # each first read
    for file_id, entry, history in listing:
        history.atime_ns = reads_ns.get(file_id, history.atime_ns)
        if isinstance(entry, File):
            entry.extents = [extent for part in parts for extent in part.extents.get(file_id, ())]
            entry.extents.sort(key=lambda extent: extent.offset)
            data_bytes += sum(extent.length for extent in entry.extents)
    check_tree(lead.entries)
    if lead.paths:
        check_paths(lead.paths)
    tops = {entry.path: (file_id, type(entry)) for file_id, entry, _ in listing if b"/" not in entry.path}
    tops[TOPS[SCRATCH]] = SCRATCH, Directory  # the job may have removed or replaced it
    if data_bytes != lead.data_bytes or tops != {name: (top, Directory) for top, name in TOPS.items()}:
        raise StoreError("invalid saved files: a node's part is missing", "invalid")
    chunk_bytes = {chunk: size for part in parts for chunk, size in part.chunk_bytes.items()}
    cleared = {path for part in parts for path in part.cleared}
    outside_ids = {path: file_id for part in parts for path, file_id in part.outside_ids.items()}
    outside = OutsideFacts(lead.outside, outside_ids, [each for part in parts for each in part.raw_calls])
    outside.abandoned_names = [path for part in parts for path in part.abandoned_names]
    saved = SavedFiles(
        listing, lead.paths, lead.rewritten, outside, lead.earlier, chunk_bytes, cleared, lead.emptied, lead.reserved
    )
    saved.stand_ins, saved.counted = lead.stand_ins, lead.counted
    saved.unkept, saved.refused, saved.remarks = lead.unkept, lead.refused, lead.remarks
    saved.sought = newest_looks(part.sought for part in parts)
    return saved


def _history_of(entry: Entry) -> History:
    """For a file of which only the modification time is known."""
    mtime_ns = 0 if isinstance(entry, HardLink) else entry.mtime_ns
    return History(mtime_ns, mtime_ns, 0)


async def _get_parts(parts: Sequence[Digest], reader: Reader) -> SavedFiles:
    payloads = await asyncio.gather(*(reader.get_manifest(part) for part in parts))
    return await asyncio.to_thread(combine, payloads)


def path_in_job(path_in_tree: bytes) -> bytes:
    return (_SUBMITTER if path_in_tree.startswith(b"/") else _WORK) + path_in_tree


def _path_in_tree(path_in_job: bytes) -> bytes:
    return path_in_job.removeprefix(_WORK if path_in_job.startswith(_WORK) else _SUBMITTER)


def paths_in_tree(paths_in_job: Iterable[bytes]) -> list[bytes]:
    """Leaves out those that no tree holds, such as scratch files."""
    return [_path_in_tree(path) for path in paths_in_job if path.startswith(OUTPUT_TOPS)]


async def get_saved(saved: Sequence[Digest], reader: Reader) -> SavedFiles:
    """`saved` is a tree, then the parts that it was merged from, if it was."""
    if len(saved) > 1:
        return await _get_parts(saved[1:], reader)
    return _from_tree(await read_tree(reader, saved[0]))


async def get_inputs(launch: Launch, reader: Reader) -> SavedFiles:
    """Filled templates are the newest files, as if written just now. `make` and Python's cache go by their times."""
    tree = await read_tree(reader, launch.spec.inputs)
    if tree.given or not launch.spec.submitted_inputs:  # earlier releases did not tell other jobs' files from those
        newest_ns = max((_history_of(entry).btime_ns for entry in tree.inside), default=0)
        for index in set(tree.supplied).difference(tree.given, tree.passed_on):
            if isinstance(entry := tree.entries[index], File):
                entry.mtime_ns = max(newest_ns + 1, int(launch.placed_at * 1e9))
    return _from_tree(tree)


def _from_tree(tree: Tree) -> SavedFiles:
    work_mode = tree.paths.mode if tree.paths else 0o755
    newest_ns = max((_history_of(entry).btime_ns for entry in tree.inside), default=0)  # a tree has no time for its top
    tops = {top: Directory(name, work_mode if top == WORK else 0o755, newest_ns) for top, name in TOPS.items()}
    listing: Listing = [(top, entry, _history_of(entry)) for top, entry in tops.items()]
    for file_id, entry in enumerate(tree.entries, _FIRST_ID):
        entry.path = path_in_job(entry.path)
        if isinstance(entry, HardLink):
            entry.target = path_in_job(entry.target)
        listing.append((file_id, entry, _history_of(entry)))
    return SavedFiles(listing, tree.paths)


async def _with_earlier_versions(saved: SavedFiles, reader: Reader) -> Listing:
    if not saved.earlier.files:
        return saved.listing
    entries = [entry for _, entry, _ in saved.listing]
    copies = await copies_of(saved.earlier.files, entries, reader, compare=saved.earlier.is_final)
    inside = [each for each in saved.listing if each[1].path.startswith(_WORK)]
    inside += [(_MOST_INPUTS, copy, _history_of(copy)) for copy in copies]
    return inside + [each for each in saved.listing if not each[1].path.startswith(_WORK)]


async def merge(parts: Sequence[Digest], reader: Reader, writer: Writer) -> Digest:
    """The working directory and its links' targets as one tree, from what every node stored at one cut."""
    saved = await _get_parts(parts, reader)
    tree, rewritten, shown_work = (
        Tree([], saved.paths, sought=saved.sought),
        set(saved.rewritten),
        SHOWN_ROOT + b"/" + _WORK,
    )
    is_cleared, tree.unkept = covered_by(saved.cleared), sorted(map(input_index, saved.unkept))
    first_indexes: dict[int, int] = {}  # of the symbolic links, by id
    for file_id, entry, history in await _with_earlier_versions(saved, reader):
        was_changed = isinstance(entry, File) and is_input(file_id) and entry.mtime_ns != history.btime_ns
        if isinstance(entry, File) and was_changed and saved.paths and entry.path.startswith(UNLINKED_TOP):
            entry.path = b"nameless"
            tree.nameless.append(Nameless(entry, input_index(file_id), file_id in rewritten))
        if isinstance(entry, File) and file_id not in rewritten and not is_input(file_id) and is_cleared(entry.path):
            rewritten.add(file_id)
        if file_id == WORK and saved.paths and isinstance(entry, Directory):
            tree.paths = msgspec.structs.replace(saved.paths, mode=entry.mode)
        if not entry.path.startswith((_WORK, _SUBMITTER + b"/")):
            continue
        entry.path = _path_in_tree(entry.path)
        if isinstance(entry, HardLink):
            entry.target = _path_in_tree(entry.target)
        elif isinstance(entry, Symlink) and (entry.target + b"/").startswith(shown_work):
            # That path means nothing outside the job.
            top = saved.paths.directory + b"/" if saved.paths else b"../" * entry.path.count(b"/")
            entry.target = top + entry.target[len(shown_work) :] or b"."
        index = len(tree.entries)
        if isinstance(entry, Symlink) and first_indexes.setdefault(file_id, index) != index:
            tree.linked_symlinks[index] = first_indexes[file_id]
        if saved.paths:
            tree.rewritten += [index] * (file_id in rewritten)
            tree.origins.append(input_index(file_id) if is_input(file_id) else -1)
        tree.entries.append(entry)
    return await put_tree(writer, tree)
