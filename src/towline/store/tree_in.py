"""Stores real files as a tree: a job's input directory as `tree_scan.py` has listed it, or the files of a bundle."""

import asyncio
import contextlib
import os
import stat
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Protocol

from blake3 import blake3

from towline.host.tasks import for_each
from towline.protocol.base import Digest, Refusal
from towline.store.api import MAX_CHUNK_BYTES, Writer
from towline.store.times import mtime_of
from towline.store.tree import (
    Directory,
    Entry,
    Extent,
    File,
    HardLink,
    Progress,
    SubmitterPaths,
    Symlink,
    Tree,
    is_within,
    put_tree,
)
from towline.store.tree_scan import MAX_ENTRIES, Found, Scanned, Scanner

PACKED_BELOW_BYTES = 256 << 10  # smaller files share chunks
_READS_AT_ONCE, _LOOKUPS_AT_ONCE = 4, 16
_TINY_FILES = 16  # reading this few small files is quicker than handing them to a thread
_REREADS, _MOST_REREAD_BYTES = 20, 64 << 20  # for a file in use
CHANGED = "input_changed"  # the code of a refusal after which a directory in use may be listed and sent again

Filled = Mapping[bytes, tuple[Path, bytes]]  # by path in the tree: a template, and the text that it has become
Version = tuple[int, int, int, int, int]


def _version(status: os.stat_result) -> Version:
    return status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


class EarlierUploads(Protocol):
    """See `client/known_digests.py`."""

    least_bytes: int

    async def stored(self, path: bytes, version: Version) -> dict[int, Digest]:
        """By their numbers, the file's chunks that need not be written again."""

    def may_remember(self, path: bytes) -> bool: ...

    def remember(self, path: bytes, version: Version, digests: Sequence[Digest]) -> None: ...


@dataclass
class _Source:
    path: bytes
    version: Version
    file: File
    data: bytes | None = None  # of a file that exists only in memory
    may_change: bool = False  # if it does, `has_changed` is set, and what has been read of it is void
    has_changed: bool = False

    def read(self, offset: int, length: int) -> bytes:
        try:
            return self._read(offset, length)
        except Refusal:
            if not self.may_change:
                raise
            self.has_changed = True
            return bytes(length)

    def _read(self, offset: int, length: int) -> bytes:
        if self.data is not None:
            return self.data[offset : offset + length]
        try:
            with open(self.path, "rb") as file:
                file.seek(offset)
                data, version = file.read(length), _version(os.fstat(file.fileno()))
        except OSError as error:
            raise Refusal(f"cannot read {os.fsdecode(self.path)}: {error.strerror}") from None
        if len(data) != length or version != self.version:
            raise Refusal(f"{os.fsdecode(self.path)} changed while it was being read")
        return data


def _as_it_is_now(source: _Source) -> tuple[File, bytes] | None:
    """A version that a file in use has had, or None if it has been removed. It may go on growing meanwhile."""
    name = os.fsdecode(source.path)
    try:
        for _ in range(_REREADS):
            with open(source.path, "rb", buffering=0) as file:
                if (status := os.fstat(file.fileno())).st_size > _MOST_REREAD_BYTES:
                    break
                data, again = (os.pread(file.fileno(), status.st_size, 0) for _ in range(2))
            if data == again and len(data) == status.st_size:
                return File(source.file.path, stat.S_IMODE(status.st_mode), mtime_of(status), len(data)), data
    except FileNotFoundError:
        return None
    except OSError as error:
        raise Refusal(f"cannot read {name}: {error.strerror}") from None
    raise Refusal(f"{name} changed while it was being read", CHANGED)


_Piece = tuple[_Source, int, int]  # offset and length


@dataclass
class _Scan:
    """A tree's entries, and where their content is. In a bundle, a link that leads out is replaced by its target."""

    root: bytes = b""
    mount: bytes = b""  # where `root` goes in the tree, with a slash after it
    given: Collection[bytes] = ()  # paths in the tree that are filled in later
    entries: list[Entry] = field(default_factory=list)
    sources: list[_Source] = field(default_factory=list)
    first_names: dict[Version, bytes] = field(default_factory=dict)

    def add_file(self, real: bytes, path: bytes, status: os.stat_result, *, may_link: bool) -> None:
        if may_link and status.st_nlink > 1 and (first := self.first_names.setdefault(_version(status), path)) != path:
            self.entries.append(HardLink(path, first))
            return
        file = File(path, stat.S_IMODE(status.st_mode), mtime_of(status), status.st_size)
        self.entries.append(file)
        self.sources.append(_Source(real, _version(status), file))

    def add_inputs(self, scanned: Scanned, filled: Filled) -> None:
        start = len(scanned.paths.directory) + 1
        outside = {**dict.fromkeys(scanned.paths.directories_on_the_way), **scanned.outside}
        listed = [(real, real[start:], found) for real, found in scanned.inside.items()]
        for real, path, found in listed:
            if path not in filled:
                self.add_found(real, path, found)
        for path, (template, text) in filled.items():
            parent = scanned.inside.get(scanned.paths.directory + b"/" + os.path.dirname(path))
            if b"/" in path and (parent is None or parent.text):
                raise Refusal(f"a template cannot become {os.fsdecode(path)}, which lies behind a link")
            status = template.stat()
            mode = stat.S_IMODE(status.st_mode)
            with contextlib.suppress(OSError):  # a program that is written over stays executable
                mode |= os.stat(scanned.paths.directory + b"/" + path).st_mode & 0o111
            self.add_text(File(path, mode, mtime_of(status), len(text)), text)
        for real in sorted(outside):
            self.add_found(real, real, outside[real])

    def add_text(self, file: File, text: bytes) -> None:
        self.entries.append(file)
        self.sources.append(_Source(file.path, (-1, id(text), len(text), 0, 0), file, text))

    def add_found(self, real: bytes, path: bytes, found: Found | None) -> None:
        if found is None:
            self.entries.append(Directory(path))
        elif found.text:
            self.entries.append(Symlink(path, found.text, mtime_of(found.status)))
        elif stat.S_ISDIR(found.status.st_mode):
            self.entries.append(Directory(path, stat.S_IMODE(found.status.st_mode), mtime_of(found.status)))
        else:
            self.add_file(real, path, found.status, may_link=True)

    def add_given(self, path: bytes, source: Path | bytes) -> None:
        if isinstance(source, bytes):
            self.add_text(File(path, size_bytes=len(source)), source)
        elif source.is_dir():
            self.root, self.mount = os.path.realpath(os.fsencode(source)), path + b"/"
            self.add(self.root, path, {})
        else:
            self.add_file(os.fsencode(source), path, source.stat(), may_link=False)

    def add_children(self, real: bytes, prefix: bytes, parents: dict[bytes, bytes]) -> None:
        """`parents` maps the real directories that enclose this point to their paths in the tree."""
        for name in sorted(os.listdir(real)):
            if prefix + name not in self.given:
                self.add(os.path.join(real, name), prefix + name, parents)
            if len(self.entries) > MAX_ENTRIES:
                raise Refusal(f"{os.fsdecode(self.root)} holds more than {MAX_ENTRIES:,} files")

    def add(self, real: bytes, path: bytes, parents: dict[bytes, bytes]) -> None:
        status = os.lstat(real)
        if stat.S_ISLNK(status.st_mode):
            self.add_link(real, path, status, parents)
        elif stat.S_ISDIR(status.st_mode):
            self.entries.append(Directory(path, stat.S_IMODE(status.st_mode), mtime_of(status)))
            self.add_children(real, path + b"/", {**parents, real: path})
        elif stat.S_ISREG(status.st_mode):
            self.add_file(real, path, status, may_link=True)

    def keeps_meaning(self, real: bytes, path: bytes, text: bytes) -> bool:
        """Whether the link's folder is copied to its own absolute path, and the text leads straight to a name there."""
        named = os.path.normpath(os.path.join(os.path.dirname(real), text))
        is_direct = os.path.normpath(text) == text and os.path.realpath(above := os.path.dirname(named)) == above
        return is_direct and path.endswith(real) and real.startswith(self.root + b"/") and is_within(named, self.root)

    def add_link(self, real: bytes, path: bytes, status: os.stat_result, parents: dict[bytes, bytes]) -> None:
        text, target = os.readlink(real), os.path.realpath(real)
        inside = parents.get(target)
        if inside is None and target.startswith(self.root + b"/"):
            inside = self.mount + target[len(self.root) + 1 :]
        if inside is not None:
            here = os.path.dirname(path)
            walked = os.path.normpath(os.path.join(here, text))
            is_astray = walked.startswith((b"/", b"../")) or walked == b".." or real != os.path.join(self.root, path)
            if is_astray and not self.keeps_meaning(real, path, text):
                text = os.path.relpath(b"/" + inside, b"/" + here)
            self.entries.append(Symlink(path, text, mtime_of(status)))
        elif (self.root + b"/").startswith(target.rstrip(b"/") + b"/"):
            raise Refusal(f"{os.fsdecode(real)} links to {os.fsdecode(target)}, which contains it")
        elif os.path.isfile(target) or os.path.isdir(target):
            self.add(target, path, parents)
        else:  # dangling, or a device such as /dev/null
            self.entries.append(Symlink(path, text, mtime_of(status)))


def _links_to(target: bytes, text: bytes, scanned: Scanned) -> list[bytes]:
    """Those that end in its name, or as `text` does. A link to one of these follows it anyway."""
    ends = (os.path.basename(target), os.path.basename(text))
    alike = (real for real, each in scanned.inside.items() if each.text.endswith(ends))
    return [real for real in alike if os.path.realpath(real) == target]


def _under_real_names(filled: Filled, scanned: Scanned) -> Filled:
    """A template that is filled in its own place is so under each name that it has in the directory.

    Links stay, unless the file lies outside: each then becomes a filled copy.
    """
    top, placed = scanned.paths.directory + b"/", dict[bytes, tuple[Path, bytes]]()
    for path, (template, text) in filled.items():
        names, own = [], scanned.inside.get(top + path)
        if own and (own.text or own.status.st_nlink > 1) and os.path.realpath(top + path) == bytes(template.resolve()):
            status = template.stat()
            names = [real[len(top) :] for real, each in scanned.inside.items() if os.path.samestat(each.status, status)]
            names = names or [real[len(top) :] for real in _links_to(bytes(template.resolve()), own.text, scanned)]
        others = (name for name in names if name == path or name not in filled)
        placed |= dict.fromkeys([*others] or [path], (template, text))
    return placed


def _group_pieces(sources: list[_Source]) -> Iterator[list[_Piece]]:
    """Each group becomes one chunk. A large file has chunks of its own, so that every tree with it shares them."""
    pack: list[_Piece] = []
    pack_bytes = 0
    for source in sources:
        size = source.file.size_bytes
        if size >= PACKED_BELOW_BYTES:
            for offset in sorted(set(range(0, size, MAX_CHUNK_BYTES)) - {each.offset for each in source.file.extents}):
                yield [(source, offset, min(MAX_CHUNK_BYTES, size - offset))]
        elif size:
            if pack_bytes + size > MAX_CHUNK_BYTES:
                yield pack
                pack, pack_bytes = [], 0
            pack.append((source, 0, size))
            pack_bytes += size
    if pack:
        yield pack


def _read_pieces(pieces: list[_Piece]) -> bytes:
    return b"".join([source.read(offset, length) for source, offset, length in pieces])


def _above(directory: bytes, name: str, source: Path | bytes) -> Directory:
    """The folder of what is copied to its own absolute path keeps its mode and time. Those further up often change."""
    if isinstance(source, Path) and name.endswith(str(source)) and directory == os.fsencode(os.path.dirname(name)):
        return Directory(directory, stat.S_IMODE((status := source.parent.stat()).st_mode), mtime_of(status))
    return Directory(directory)


def _scan_files(files: Mapping[str, Path | bytes]) -> _Scan:
    scan, directories, seen = _Scan(given={os.fsencode(name) for name in files}), set[bytes](), 0
    try:
        for name in sorted(files, key=Path):
            directories.update(entry.path for entry in scan.entries[seen:] if isinstance(entry, Directory))
            seen = len(scan.entries)
            parents = map(os.fsencode, reversed(Path(name).parents[:-1]))
            scan.entries += [_above(parent, name, files[name]) for parent in parents if parent not in directories]
            scan.add_given(os.fsencode(name), files[name])
    except OSError as error:
        raise Refusal(f"cannot read {os.fsdecode(error.filename or '')}: {error.strerror}") from None
    return scan


def hash_files(files: Mapping[str, Path | bytes]) -> str:
    """A hash of the names, modes and bytes that `put_files` would store. Times and Python's caches do not count."""
    scan, digest = _scan_files(files), blake3()
    sources = {source.file.path: source for source in scan.sources}
    for entry in (entry for entry in scan.entries if b"__pycache__" not in entry.path.split(b"/")):
        if isinstance(entry, File):
            digest.update(b"%b\0%o %d\0" % (entry.path, entry.mode, entry.size_bytes))
            for offset in range(0, entry.size_bytes, MAX_CHUNK_BYTES):
                digest.update(sources[entry.path].read(offset, min(MAX_CHUNK_BYTES, entry.size_bytes - offset)))
        else:
            digest.update(b"%b\0->%b\0" % (entry.path, b"" if isinstance(entry, Directory) else entry.target))
    return digest.hexdigest(16)


class TreeUploader:
    """Stores directories through one writer, which the caller syncs. A file that they share is read once."""

    def __init__(self, writer: Writer, earlier: EarlierUploads | None = None, *, in_use: bool = False) -> None:
        """If the inputs are `in_use`, a file that has changed since it was listed goes as it is now."""
        self._writer, self._earlier, self._in_use = writer, earlier, in_use
        self._known: dict[Version, list[Extent]] = {}

    async def put_directory(self, directory: Path, progress: Progress | None = None) -> Digest:
        return await self.put_inputs(await asyncio.to_thread(Scanner().scan, directory), progress)

    async def put_inputs(
        self, scanned: Scanned, progress: Progress | None = None, filled: Filled | None = None
    ) -> Digest:
        """Raises Refusal, with the file's name, if something cannot be read."""
        scan, filled = _Scan(), _under_real_names(filled or {}, scanned)
        scan.add_inputs(scanned, filled)
        for source in scan.sources:
            source.may_change = self._in_use
        await self._put_content(scan, progress)
        if changed := {source.version for source in scan.sources if source.has_changed}:
            await self._put_again(scan, [source for source in scan.sources if source.version in changed])
        supplied = [index for index, entry in enumerate(scan.entries) if entry.path in filled] if filled else []
        tree = Tree(scan.entries, scanned.paths, supplied, from_checkpoints=scanned.from_checkpoints)
        tree.removed_since_fetch, tree.with_lost_rows = scanned.removed_since_fetch, scanned.with_lost_rows
        return await put_tree(self._writer, tree)

    async def put_files(
        self,
        files: Mapping[str, Path | bytes],
        progress: Progress | None = None,
        templates: Mapping[str, Path] = {},
        real_names: Callable[[bytes, bytes], list[bytes]] = lambda path, source: [],
    ) -> Digest:
        """A tree with each of these files, directories or contents at the given path, in the place of any there.

        A content that was filled from one of the `templates` has that file's mode and names.
        """
        scan = await asyncio.to_thread(_scan_files, files)
        origins = {each.file.path: each.path for each in scan.sources if each.data is None}
        for source in scan.sources if templates else ():
            if template := templates.get(os.fsdecode(source.file.path)):
                source.file.mode, origins[source.file.path] = stat.S_IMODE(template.stat().st_mode), bytes(template)
        await self._put_content(scan, progress)
        tree = Tree(sorted(scan.entries, key=lambda entry: entry.path.startswith(b"/")))
        if len(tree.inside) < len(tree.entries):  # only a tree with paths may hold absolute ones
            tree.paths = SubmitterPaths(b"/work", b"/work")
        tree.real_names = {path: names for path, origin in origins.items() if (names := real_names(path, origin))}
        return await put_tree(self._writer, tree)

    async def _put_again(self, scan: _Scan, changed: list[_Source]) -> None:
        linked = {entry.target for entry in scan.entries if isinstance(entry, HardLink)}
        files: dict[bytes, Entry | None] = {}
        for source in changed:
            if source.file.path in linked:
                raise Refusal(f"{os.fsdecode(source.path)} changed while it was being read", CHANGED)
            if now := await asyncio.to_thread(_as_it_is_now, source):
                (alone := _Scan()).add_text(*now)
                await self._put_content(alone, None)
            files[source.file.path] = now[0] if now else None
        scan.entries = [each for entry in scan.entries if (each := files.get(entry.path, entry))]

    async def _put_content(self, scan: _Scan, progress: Progress | None) -> None:
        fresh = {source.version: source for source in scan.sources if source.version not in self._known}
        to_remember = await self._take_earlier_chunks(fresh.values())
        total_bytes = sum(source.file.size_bytes for source in fresh.values())
        done_bytes = sum(extent.length for source in fresh.values() for extent in source.file.extents)

        async def put_chunk(pieces: list[_Piece]) -> None:
            nonlocal done_bytes
            is_tiny = len(pieces) <= _TINY_FILES and sum(length for _, _, length in pieces) <= PACKED_BELOW_BYTES
            chunk = await self._writer.put(
                _read_pieces(pieces) if is_tiny else await asyncio.to_thread(_read_pieces, pieces)
            )
            at = 0
            for source, offset, length in pieces:
                source.file.extents.append(Extent(offset, length, chunk, at))
                at += length
            done_bytes += at
            if progress:
                progress(done_bytes, total_bytes)

        await for_each(_group_pieces(list(fresh.values())), put_chunk, _READS_AT_ONCE)
        for version, source in fresh.items():
            source.file.extents.sort(key=lambda extent: extent.offset)
            if source.data is None and not source.has_changed:
                self._known[version] = source.file.extents
        for source in scan.sources:
            twin = fresh.get(source.version)
            source.file.extents = twin.file.extents if twin else self._known[source.version]
        for source in (each for each in to_remember if not each.has_changed):
            assert self._earlier
            digests = [extent.chunk for extent in source.file.extents]
            await asyncio.to_thread(self._earlier.remember, source.path, source.version, digests)

    async def _take_earlier_chunks(self, sources: Collection[_Source]) -> list[_Source]:
        """Gives large files the extents that are stored already. Returns the others that may be remembered."""
        if not (earlier := self._earlier):
            return []
        to_remember = []

        async def take(source: _Source) -> None:
            stored, size = await earlier.stored(source.path, source.version), source.file.size_bytes
            await asyncio.to_thread(source.read, 0, 0)  # an open asks a file server, where a stat may ask a cache
            offsets = range(0, size, MAX_CHUNK_BYTES)
            source.file.extents = [
                Extent(at, min(MAX_CHUNK_BYTES, size - at), stored[number])
                for number, at in enumerate(offsets)
                if number in stored
            ]
            if len(stored) < len(offsets) and await asyncio.to_thread(earlier.may_remember, source.path):
                to_remember.append(source)

        least_bytes = max(earlier.least_bytes, PACKED_BELOW_BYTES)
        large = [each for each in sources if each.data is None and each.file.size_bytes >= least_bytes]
        await for_each(large, take, _LOOKUPS_AT_ONCE)
        return to_remember
