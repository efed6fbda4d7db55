"""The stored form of a directory: one manifest whose payload lists every entry, or lists pages of them.

Rules, checked whenever a tree is stored or loaded:
- A path has no empty, `.` or `..` component. No path appears twice.
- A path is relative. Only a job's tree, which has `SubmitterPaths`, may go on with absolute ones: what the links of the
  input directory lead to on the submitter's machine, and the directories and links on the way there.
- An entry's parent is the root or an earlier Directory, so no path leads through a symbolic link.
- A HardLink names an earlier File.
- A file's extents are in order, do not overlap, and end within its size. What they leave out reads as zeros.

`tree_in.py` stores a real directory, and `tree_out.py` writes one.
"""

import asyncio
import itertools
from collections.abc import Callable, Iterable, Iterator
from typing import Annotated, AnyStr, Literal

import msgspec

from towline.protocol.base import Digest, Versioned
from towline.protocol.queue_job import Received
from towline.protocol.versions import decode_versioned
from towline.store.api import MAX_CHUNK_BYTES, Reader, StoreError, Writer, invalid, is_in_dataset

TREE_VERSION = 3  # lists pages: see `paged/`
_FLAT = 2  # the version that lists every entry. 1 had no `SubmitterPaths`, and is written if there are none
MAX_PATH_BYTES = 4095
MAX_NAME_BYTES = 255
MAX_LINKS = 40  # that one path may lead through, as in Linux
SOUGHT_NAME_BYTES, WAS_PUT = 55, 2**62  # see `Tree.sought`
MOST_GIVEN = 5000  # see `Sights.given`
UNKNOWN_FORK = -1  # in `Write.forks`: that checkpoint is no longer stored
FORGOTTEN = 0  # as a `Write.job`: several of `Lineage.forgotten`, whose appends have been joined
_IN_THREAD_FROM_ENTRIES = 500

Progress = Callable[[int, int], None]  # bytes done, bytes in all

_Count = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
_Mode = Annotated[int, msgspec.Meta(ge=0, le=0o7777)]
_Time = Annotated[int, msgspec.Meta(ge=-(2**63), le=2**63 - 1)]


class Extent(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The file's bytes from `offset` are the chunk's from `chunk_offset`."""

    offset: _Count
    length: _Count
    chunk: Digest
    chunk_offset: _Count = 0


class Directory(msgspec.Struct, array_like=True, tag="d"):
    path: bytes
    mode: _Mode = 0o755
    mtime_ns: _Time = 0


class File(msgspec.Struct, array_like=True, tag="f"):
    path: bytes
    mode: _Mode = 0o644
    mtime_ns: _Time = 0
    size_bytes: _Count = 0
    extents: list[Extent] = []


class Symlink(msgspec.Struct, array_like=True, tag="s"):
    path: bytes
    target: bytes
    mtime_ns: _Time = 0


class HardLink(msgspec.Struct, array_like=True, tag="h"):
    path: bytes
    target: bytes


Entry = Directory | File | Symlink | HardLink


class SubmitterPaths(msgspec.Struct):
    """Where a job's files were on the submitter's machine. Paths are absolute; only `logical_directory` has links."""

    directory: bytes
    logical_directory: bytes  # as the submitter's shell called it
    mode: _Mode = 0o755  # of that directory
    # The targets of links that lead out of the directory. None lies inside another, and a target that did not exist has
    # no entry in the tree.
    targets: list[bytes] = []
    shared_targets: list[bytes] = []  # the targets that other members of the array have too
    directories_on_the_way: list[bytes] = []
    links_on_the_way: list[bytes] = []
    # The directories of `--writes`, of which none lies inside another. Each is within a target or the input directory,
    # and only such a target may hold the input directory.
    written: list[bytes] = []
    # The files of `--writes` that lie in none of those, nor in the input directory. Earlier releases listed none, so
    # their jobs' files pass for links' targets.
    written_files: list[bytes] = []


class Nameless(msgspec.Struct, array_like=True):
    """An input that the job changed and then removed. A hard link from elsewhere is still to show the change."""

    file: File
    origin: _Count  # its index in the job's inputs
    is_rewritten: bool


class Write(msgspec.Struct, array_like=True):
    """One job's change of a path. A removal is a write too."""

    job: int
    at_ns: int
    start: int = -1  # these two are the range of bytes of an append, and -1 for any other write
    end: int = -1
    mode: int = -1  # if an append has changed it. A change of only the mode or the time is an append of no bytes
    is_removal: bool = False
    inherited: tuple[int, int] | None = None  # a branch's append begins with this range of what its parent appended
    forks: tuple[int, ...] = ()  # how much of that each earlier ancestor had appended, in the order of `parents`

    @property
    def is_append(self) -> bool:
        return self.start >= 0


class History(msgspec.Struct, array_like=True):
    base: Directory | File | Symlink | None  # the entry that the first writer started from
    writes: list[Write]  # since the last one that was no append
    first: int = 0  # that writer
    since_ns: int = 0  # when the user's directory had `base`. 0 if that is not known, or it was a filled template
    is_log: bool = False  # a script's output or errors go there
    leg: int | None = None  # if a side job's version has replaced a leg's, that leg


class Lineage(msgspec.Struct, omit_defaults=True):
    """What a merge needs to know besides the history of each path. See `tree_history.py`."""

    submitted_ns: int  # this and the next are of the user's submission that the directory stems from
    received: list[Received] = []
    tries: dict[int, list[int]] = {}  # for each rerun or branch in `Tree.had`, the jobs that it takes the place of
    forgotten: list[int] = []  # the jobs of which some writes are no longer in the history
    forgotten_shapes: dict[bytes, int] = {}  # of the paths that those have removed, each with its last time
    parents: dict[int, list[int]] = {}  # for each branch in `tries`, those that it stems from. The nearest is last
    side_jobs: list[int] = []  # those of `Tree.had` that no leg has named
    put: dict[bytes, tuple[int, int]] = {}  # where a put or a branch has laid something: the job, and the time it got


# "program" is any but a shell, as earlier releases recorded it.
Lister = Literal["shell", "ls", "find", "python", "other", "program"]


class Sights(msgspec.Struct, omit_defaults=True):
    """What a batch script's job has learnt of its names, and when it last did, in Unix nanoseconds."""

    found: dict[int, int] = {}  # the inputs that it has tested, opened or followed, by their indexes
    listed: dict[bytes, dict[Lister, int]] = {}  # by the folder's absolute path
    # Likewise, for shells other than that of the job's script: by the name of the file that each ran, or by no name.
    shells: dict[bytes, dict[bytes, int]] = {}
    touched: dict[bytes, int] = {}  # like `Tree.looks`, where it then made the file with `touch`
    script: bytes = b""  # the start of its text, which tells what those were for
    appending: set[int] = set()  # the ids of the files that Fortran has opened at their ends
    opened: dict[int, int] = {}  # the inputs that it has opened by name, by their indexes
    removed: dict[bytes, int] = {}  # the absolute paths that an input has left, and when anything last left them
    # The last MOST_GIVEN times at which a rename or a link gave a name, by the folder's id and that name, or at which a
    # file was given a time other than the present, by its id and no name.
    given: dict[tuple[int, bytes], int] = {}


class Tree(msgspec.Struct):
    entries: list[Entry]
    paths: SubmitterPaths | None = None
    # In inputs only: the indexes of files that came from a template or another job, not from the directory.
    supplied: list[int] = []
    # In a job's output only:
    origins: list[int] = []  # for each entry, the index of the same inode in the job's inputs, or -1
    rewritten: list[int] = []  # indexes of the files that the job renamed, began afresh, or did not just append to
    given: list[int] = []  # in inputs only: those of `supplied` that came from another job
    # In a job's output only:
    nameless: list[Nameless] = []
    unkept: list[int] = []  # indexes in the job's inputs of those that would be `nameless`, but were too large
    linked_symlinks: dict[int, int] = {}  # by index: the earlier symbolic link that is the same inode
    passed_on: list[int] = []  # in inputs only: those of `supplied` that another job had filled, and not in `given`
    # In inputs only: submitted files that were replaced by another job's, or dropped since that job removed them.
    displaced: list[Directory | File | Symlink] = []
    # Like `looks`, from processes of earlier releases. They kept only last names, cut to SOUGHT_NAME_BYTES.
    sought: dict[bytes, int] = {}
    displaced_filled: list[int] = []  # in inputs only: the indexes in `displaced` of filled templates
    had: list[int] = []  # in inputs only: the jobs whose changes they hold
    history: dict[bytes, History] = {}  # in inputs only: for each absolute path that one of those jobs has changed
    lineage: Lineage | None = None  # in inputs only, with those two
    # In inputs only: what those jobs have left at paths that do not travel with this one. It is only passed on.
    elsewhere: list[Directory | File | Symlink] = []
    # In a job's output only, in Unix nanoseconds:
    looks: dict[bytes, int] = {}  # when it last looked in vain for each path, or WAS_PUT. See `looks.py`
    reads: dict[int, int] = {}  # when a batch script's job last began to read each input, by its index in the inputs
    sights: Sights | None = None
    # In submitted inputs only: the absolute paths that are, or are gone, as a job's checkpoint or lost run left them.
    from_checkpoints: dict[bytes, int] = {}
    # Likewise: the shared files that a job has added to, which has since run again after a restore.
    with_lost_rows: dict[bytes, int] = {}
    # Likewise: what an earlier release has fetched, and is gone since. Each has its time and size, or -1 for a link.
    removed_since_fetch: dict[bytes, tuple[int, int]] = {}
    # In a put only: for an entry that is a link at its user's, or has hard links, the real paths of that file there.
    real_names: dict[bytes, list[bytes]] = {}
    # The last change by a job whose files these are, on that job's clock. A later time of a file was set on purpose.
    latest_ns: int = 0
    # In the output of a batch script's job only: for each entry, when it had both its name and its content, or 0 if the
    # job has left it alone. Earlier releases did not say.
    placed_ns: list[int] = []

    @property
    def inside(self) -> list[Entry]:
        return [entry for entry in self.entries if not entry.path.startswith(b"/")]


def is_within(path: AnyStr, directory: AnyStr) -> bool:
    """The root is the empty path."""
    return path == directory or path.startswith(directory + (b"/" if isinstance(directory, bytes) else "/"))


def parents_of(path: bytes) -> Iterator[bytes]:
    """The nearest first, and without the root."""
    while path := path.rpartition(b"/")[0]:
        yield path


def follow_links(path: bytes, link_at: Callable[[bytes], bytes | None]) -> bytes:
    """Where an absolute path leads. `link_at` gives the text of the link at a path, if there is one."""
    place, names, links = b"", path.split(b"/")[::-1], 0
    while names:
        name = names.pop()
        if name in (b"", b".", b".."):
            place = place.rpartition(b"/")[0] if name == b".." else place
        elif (text := link_at(place + b"/" + name)) and (links := links + 1) <= MAX_LINKS:
            place = b"" if text.startswith(b"/") else place
            names += text.split(b"/")[::-1]
        else:
            place += b"/" + name
    return place


def fault_in_extents(extents: Iterable[Extent], size_bytes: int) -> str | None:
    end = 0
    for extent in extents:
        is_too_long = extent.chunk_offset + extent.length > MAX_CHUNK_BYTES and not is_in_dataset(extent.chunk)
        if extent.offset < end or extent.length <= 0 or is_too_long:
            return "has a bad extent"
        end = extent.offset + extent.length
    return "has data past its end" if end > size_bytes else None


def _check_entry(entry: Entry, earlier: dict[bytes, Entry], may_be_absolute: bool) -> str | None:
    parent, slash, name = entry.path.rpartition(b"/")
    if name in (b"", b".", b"..") or b"\0" in name or len(name) > MAX_NAME_BYTES or len(entry.path) > MAX_PATH_BYTES:
        return "is not a valid path"
    if (parent or (slash and not may_be_absolute)) and not isinstance(earlier.get(parent), Directory):
        return "is not in a directory of the tree"
    if entry.path in earlier:
        return "appears twice"
    if isinstance(entry, HardLink) and not isinstance(earlier.get(entry.target), File):
        return "is a hard link to no file of the tree"
    if isinstance(entry, Symlink) and (not 0 < len(entry.target) <= MAX_PATH_BYTES or b"\0" in entry.target):
        return "has an invalid target"
    return fault_in_extents(entry.extents, entry.size_bytes) if isinstance(entry, File) else None


def check_tree(entries: Iterable[Entry], *, may_be_absolute: bool = False) -> None:
    earlier: dict[bytes, Entry] = {}
    was_absolute = False
    for entry in entries:
        fault = _check_entry(entry, earlier, may_be_absolute)
        if was_absolute and not entry.path.startswith(b"/"):
            fault = "comes after an absolute path"
        if fault:
            raise StoreError(f"invalid tree: {entry.path[:200]!r} {fault}", "invalid")
        earlier[entry.path], was_absolute = entry, entry.path.startswith(b"/")


def check_paths(paths: SubmitterPaths) -> None:
    listed = (paths.written, paths.written_files, paths.targets, paths.shared_targets, paths.directories_on_the_way)
    for path in itertools.chain([paths.directory, paths.logical_directory], *listed, paths.links_on_the_way):
        first, *names = path.split(b"/")
        if first or not names or {b"", b".", b".."}.intersection(names) or b"\0" in path:
            raise StoreError(f"invalid tree: {path[:200]!r} is not a plain absolute path", "invalid")


def check_whole_tree(tree: Tree) -> Tree:
    check_tree(tree.entries, may_be_absolute=tree.paths is not None)
    if tree.paths:
        check_paths(tree.paths)
    for each in tree.nameless:
        check_tree([each.file])
    if not all(each.writes for each in tree.history.values()):
        raise StoreError("invalid tree: a path's history is empty", "invalid")
    for entry in (*tree.displaced, *tree.elsewhere):
        check_tree([msgspec.structs.replace(entry, path=b"displaced")])
    indexes = [*tree.supplied, *tree.given, *tree.rewritten, *tree.linked_symlinks, *tree.linked_symlinks.values()]
    counts = {len(tree.origins), len(tree.placed_ns)}
    if not counts <= {0, len(tree.entries)} or not all(0 <= at < len(tree.entries) for at in indexes):
        raise StoreError("invalid tree: it describes entries that it does not have", "invalid")
    return tree


def encode_tree(tree: Tree) -> bytes:
    check_whole_tree(tree)
    fields = {name: value for name, value in msgspec.structs.asdict(tree).items() if value or name == "entries"}
    if tree.paths:  # so a repeated submission keeps the digest that earlier releases gave it
        paths = msgspec.structs.asdict(tree.paths).items()
        fields["paths"] = {name: each for name, each in paths if each or name not in ("written", "written_files")}
    return msgspec.msgpack.encode({"version": _FLAT if tree.paths else 1, **fields})


def decode_tree(payload: bytes) -> Tree:
    """One that lists every entry."""
    return check_whole_tree(decode_versioned("a tree", payload, Tree, TREE_VERSION, oldest=1, error=invalid))


def version_of(payload: bytes) -> int:
    """0 if it is damaged, which its decoder will then say."""
    try:
        return msgspec.msgpack.decode(payload, type=Versioned).version
    except (msgspec.DecodeError, UnicodeError, RecursionError):
        return 0


async def put_tree(writer: Writer, tree: Tree) -> Digest:
    """Stores the tree's manifest. The caller must have put its chunks, and must sync the writer afterwards."""
    is_small = len(tree.entries) + len(tree.history) < _IN_THREAD_FROM_ENTRIES
    payload = encode_tree(tree) if is_small else await asyncio.to_thread(encode_tree, tree)
    entries = [*tree.entries, *tree.displaced, *tree.elsewhere, *(each.file for each in tree.nameless)]
    entries += filter(None, (each.base for each in tree.history.values()))
    chunks = {extent.chunk: None for entry in entries if isinstance(entry, File) for extent in entry.extents}
    return await writer.put_manifest(payload, chunks)


async def read_tree(reader: Reader, tree: Digest) -> Tree:
    if version_of(payload := await reader.get_manifest(tree)) != TREE_VERSION:
        return await asyncio.to_thread(decode_tree, payload)
    from towline.store.paged.tree import read_flattened  # only here, since it builds on this module

    return await read_flattened(reader, payload)


async def get_tree(reader: Reader, tree: Digest) -> list[Entry]:
    """The entries of the directory itself."""
    return (await read_tree(reader, tree)).inside


def cut_extent(chunk: memoryview, extent: Extent) -> memoryview:
    data = chunk[extent.chunk_offset : extent.chunk_offset + extent.length]
    if len(data) != extent.length:
        raise StoreError(f"invalid tree: an extent runs past the end of chunk {extent.chunk}", "invalid")
    return data
