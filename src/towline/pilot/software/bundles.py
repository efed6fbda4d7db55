"""A job's bundle on a node. The members of an ensemble share it.

Its copies of the submitter's files are fetched when they are asked for, since a job uses few of an environment's. A
file is on the disk whole or not at all, so whatever is found there can be used without asking.
"""

import asyncio
import contextlib
import functools
import os
import stat
import tempfile
import time
import weakref
from collections import defaultdict
from collections.abc import Iterable, Mapping
from pathlib import Path

import msgspec

from towline.host.tasks import Tasks, for_each
from towline.pilot.software.cache import bundle_name
from towline.protocol.base import Digest
from towline.protocol.settings import SETTINGS_FILE, SUBMITTER_FILE, ProcessSettings, Submitter, decode_settings
from towline.protocol.software import COPIES, SOFTWARE_FILE, FirstSoftware, Software, decode_software
from towline.store.api import Data, Reader
from towline.store.tree import Directory, Entry, Extent, File, HardLink, Symlink, cut_extent, decode_tree
from towline.store.tree_out import write_all

_TREE_FILE, _DRAFTS = ".tree", ".drafts"
_AT_ONCE = 8
_SMALL_BYTES = 256 << 10  # such files share chunks, and are written without a trip to a thread
_CHUNKS_KEPT, _KEPT_FOR_S = 32, 5.0


async def unpack_bundle(bundle: Digest, reader: Reader, cache_dir: Path) -> Path:
    """Writes every file of the bundle that a process may open without asking the proxy first."""
    path = cache_dir.resolve() / bundle_name(bundle)
    (path / _DRAFTS).mkdir(parents=True, exist_ok=True)
    if not (path / _TREE_FILE).exists():
        payload = await reader.get_manifest(bundle)
        with _Draft(path, _TREE_FILE) as fd, open(fd, "wb", closefd=False) as file:
            file.write(payload)
    contents = await asyncio.to_thread(_contents, path)
    files = BundleFiles(path, reader)
    try:
        await files.bring_all(name for name in contents.entries if not name.startswith(COPIES))
        if not isinstance(read_software(path), Software):  # the first release's processes never ask
            await files.bring_all(contents.entries)
    finally:
        await files.close()
    return path


@functools.lru_cache(maxsize=16)
def read_software(bundle: Path | None) -> Software | FirstSoftware | None:
    if bundle and (bundle / SOFTWARE_FILE).exists():
        return decode_software((bundle / SOFTWARE_FILE).read_bytes())
    return None


@functools.lru_cache(maxsize=64)
def read_settings(bundle: Path | None) -> ProcessSettings | None:
    if bundle and (bundle / SETTINGS_FILE).exists():
        return decode_settings((bundle / SETTINGS_FILE).read_bytes())
    return None


@functools.lru_cache(maxsize=64)
def read_submitter(bundle: Path) -> Submitter:
    path = bundle / SUBMITTER_FILE
    return msgspec.msgpack.decode(path.read_bytes(), type=Submitter) if path.exists() else Submitter()


class _Contents:
    def __init__(self, entries: Iterable[Entry]) -> None:
        self.entries = {os.fsdecode(entry.path): entry for entry in entries}

    @functools.cached_property
    def children(self) -> dict[str, list[str]]:
        children = defaultdict(list)
        for name in self.entries:
            children[name.rpartition("/")[0]].append(name)
        return children


@functools.lru_cache(maxsize=8)
def _contents(bundle: Path) -> _Contents:
    tree = bundle / _TREE_FILE
    return _Contents(decode_tree(tree.read_bytes()).entries if tree.exists() else ())


class _Draft(contextlib.AbstractContextManager[int]):
    """A file that gets its name once it is whole. It never replaces an existing file, which may be mapped."""

    def __init__(self, bundle: Path, name: str) -> None:
        self._target = f"{bundle}/{name}"
        self._fd, self._path = tempfile.mkstemp(dir=f"{bundle}/{_DRAFTS}")

    def __enter__(self) -> int:
        return self._fd

    def __exit__(self, error: type[BaseException] | None, *_: object) -> None:
        try:
            os.close(self._fd)
            with contextlib.suppress(FileExistsError):
                if not error:
                    os.link(self._path, self._target)
        finally:
            os.unlink(self._path)


class _Members:
    """Those on this node that use one bundle. The node's cache has no other users."""

    def __init__(self) -> None:
        self.all = weakref.WeakSet["BundleFiles"]()
        self.fetched: set[str] = set()  # the files that any of them has found on the disk
        self.under_way: dict[str, tuple[BundleFiles, asyncio.Task[None]]] = {}


_members_of = weakref.WeakValueDictionary[Path, _Members]()


class BundleFiles:
    """Fetches a bundle's files to this node. Its methods take paths from the top of the bundle."""

    def __init__(self, path: Path, reader: Reader) -> None:
        self.path, self._reader = path, reader
        self._contents = _contents(path)
        self.entries = self._contents.entries
        self._here: set[str] = set()
        self._fetched_again: str | None = None  # by another member, so it was gone for a while
        self._members = _members_of.setdefault(path, _Members())
        self._members.all.add(self)
        self._tasks = Tasks(lambda _: None)  # those who wait for a task hear of its failure
        self._chunks: dict[Digest, asyncio.Task[Data]] = {}  # the oldest first

    async def close(self) -> None:
        await self._tasks.close()
        self._chunks.clear()

    def children(self, name: str) -> list[str]:
        return self._contents.children.get(name, [])

    async def bring_all(self, names: Iterable[str]) -> None:
        await for_each(names, self.bring, _AT_ONCE)

    async def bring(self, name: str) -> None:
        """Fetches one entry. A directory is made without its contents."""
        if name in self._here:
            return
        entry = self.entries[name]
        if isinstance(entry, Directory):
            self.make_directory(name)
        elif isinstance(entry, Symlink):
            self.make_link(name, os.fsdecode(entry.target))
        else:
            await self._bring_file(name)
            self._members.fetched.add(name)
        self._here.add(name)

    async def _bring_file(self, name: str) -> None:
        """Members that start together want the same files. One fetches each, and the next tries if that one fails."""
        under_way = self._members.under_way
        while not os.path.lexists(f"{self.path}/{name}"):
            for each in self._members.all if name in self._members.fetched else ():
                if name in each._here:
                    each._fetched_again = name
            if name not in under_way:
                under_way[name] = self, self._tasks.start(self._write(name))
                under_way[name][1].add_done_callback(lambda _: under_way.pop(name))
            fetcher, task = under_way[name]
            if fetcher is self:
                return await asyncio.shield(task)
            await asyncio.wait([task])

    async def find_lost(self) -> bytes | None:
        """The submitter's path of a file that was fetched, and has gone from the disk since."""
        files = [name for name in self._here if isinstance(self.entries.get(name), File | HardLink)]
        lost = (os.fsencode(name.removeprefix(COPIES)) for name in files if not os.path.lexists(f"{self.path}/{name}"))
        if files and (path := await asyncio.to_thread(next, lost, None)):
            return path
        return os.fsencode(self._fetched_again.removeprefix(COPIES)) if self._fetched_again else None

    def make_directory(self, name: str) -> None:
        if name not in self._here:
            os.makedirs(f"{self.path}/{name}", exist_ok=True)
            self._here.add(name)

    def make_names(self, directory: str, kinds: Mapping[bytes, int]) -> None:
        """Fills a directory with empty files, directories and links, so that a listing shows these names."""
        self.make_directory(directory)
        for name, kind in kinds.items():
            path = os.path.join(os.fsencode(self.path / directory), os.path.basename(name))
            with contextlib.suppress(FileExistsError):
                if kind == stat.S_IFDIR:
                    os.mkdir(path)
                elif kind == stat.S_IFLNK:
                    os.symlink(name, path)
                else:
                    os.close(os.open(path, os.O_CREAT | os.O_EXCL, 0o400))

    def make_link(self, name: str, text: str) -> None:
        """An absolute link is made to lead to the copy. A process that reads it is shown the original."""
        if name not in self._here:
            self.make_directory(os.path.dirname(name))
            with contextlib.suppress(FileExistsError):
                os.symlink(f"{self.path}/{COPIES}{text}" if text.startswith("/") else text, f"{self.path}/{name}")
            self._here.add(name)

    async def _write(self, name: str) -> None:
        entry = self.entries[name]
        file = self.entries[os.fsdecode(entry.target)] if isinstance(entry, HardLink) else entry
        assert isinstance(file, File)
        self.make_directory(os.path.dirname(name))
        with _Draft(self.path, name) as fd:

            async def fill(extent: Extent) -> None:
                if file.size_bytes < _SMALL_BYTES:
                    _write_extent(fd, await self._shared_chunk(extent.chunk), extent)
                else:  # through a descriptor of its own, since the thread outlives a cancellation
                    chunk = await self._reader.get(extent.chunk)
                    await asyncio.to_thread(_write_and_close, os.dup(fd), chunk, extent)

            await for_each(file.extents, fill, _AT_ONCE)
            os.ftruncate(fd, file.size_bytes)
            os.fchmod(fd, file.mode & 0o777 | 0o400)
            os.utime(fd, ns=(time.time_ns(), file.mtime_ns))  # a purge would take a copy that seems unused

    async def _shared_chunk(self, chunk: Digest) -> Data:
        """Keeps the chunk for a while, since the other small files in it are often needed next."""
        if not (task := self._chunks.get(chunk)):
            task = self._chunks[chunk] = self._tasks.start(self._reader.get(chunk))
            asyncio.get_running_loop().call_later(_KEPT_FOR_S, self._forget, chunk)
            if len(self._chunks) > _CHUNKS_KEPT:
                self._forget(next(iter(self._chunks)))
        return await asyncio.shield(task)

    def _forget(self, chunk: Digest) -> None:
        self._chunks.pop(chunk, None)


def _write_extent(fd: int, chunk: Data, extent: Extent) -> None:
    write_all(fd, cut_extent(memoryview(chunk), extent), extent.offset)


def _write_and_close(fd: int, chunk: Data, extent: Extent) -> None:
    try:
        _write_extent(fd, chunk, extent)
    finally:
        os.close(fd)
