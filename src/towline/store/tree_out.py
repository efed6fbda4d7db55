"""Writes a tree into a directory of Towline's own. `client/fetching/` writes into a user's.

Nothing is written through a symbolic link: one that stands in the way is replaced. A file that is already there is
replaced only once all the new data has arrived. Whatever the tree does not name is left alone.
"""

import asyncio
import contextlib
import os
import secrets
import stat
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

from towline.host.tasks import for_each
from towline.protocol.base import Digest
from towline.store.api import Reader
from towline.store.times import both_times
from towline.store.tree import Directory, Entry, Extent, File, HardLink, Progress, Symlink, check_tree, cut_extent

CHUNKS_AT_ONCE = 16
FILE_MODE_BITS = 0o1777  # never set-user-ID or set-group-ID


def write_all(fd: int, data: memoryview, offset: int) -> None:
    while data:
        written = os.pwrite(fd, data, offset)
        data, offset = data[written:], offset + written


class _Output:
    def __init__(self, directory: Path, entries: Sequence[Entry]) -> None:
        self.root = os.fsencode(directory) + b"/"
        self.entries = entries
        self.drafts: dict[bytes, bytes] = {}  # by path in the tree

    def draft_beside(self, path: bytes) -> bytes:
        draft = os.path.join(os.path.dirname(self.root + path), b".towline-" + secrets.token_hex(8).encode())
        self.drafts[path] = draft
        return draft

    def make_directory(self, real: bytes) -> None:
        try:
            os.mkdir(real, 0o700)
        except FileExistsError:
            mode = os.lstat(real).st_mode
            if stat.S_ISDIR(mode):
                os.chmod(real, mode | 0o700)
            else:
                os.unlink(real)
                os.mkdir(real, 0o700)

    def lay_out(self) -> None:
        check_tree(self.entries)
        os.makedirs(self.root, exist_ok=True)
        for entry in self.entries:
            if isinstance(entry, Directory):
                self.make_directory(self.root + entry.path)
            elif isinstance(entry, File):
                fd = os.open(self.draft_beside(entry.path), os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
                try:
                    if sum(extent.length for extent in entry.extents) < entry.size_bytes:
                        os.ftruncate(fd, entry.size_bytes)
                finally:
                    os.close(fd)

    def fill(self, chunk: memoryview, uses: list[tuple[bytes, Extent]]) -> None:
        for draft, extent in uses:
            fd = os.open(draft, os.O_WRONLY | os.O_NOFOLLOW)
            try:
                write_all(fd, cut_extent(chunk, extent), extent.offset)
            finally:
                os.close(fd)

    def finish(self) -> None:
        for entry in self.entries:
            if isinstance(entry, Directory):
                continue
            if isinstance(entry, HardLink):
                os.link(self.root + entry.target, self.draft_beside(entry.path), follow_symlinks=False)
            else:
                if isinstance(entry, Symlink):
                    os.symlink(entry.target, self.draft_beside(entry.path))
                else:
                    os.chmod(self.drafts[entry.path], entry.mode & FILE_MODE_BITS)
                os.utime(self.drafts[entry.path], ns=both_times(entry.mtime_ns), follow_symlinks=False)
            real = self.root + entry.path
            try:
                os.rename(self.drafts[entry.path], real)
            except IsADirectoryError:
                os.rmdir(real)  # refuses unless it is empty
                os.rename(self.drafts[entry.path], real)
            del self.drafts[entry.path]
        for entry in reversed(self.entries):
            if isinstance(entry, Directory):
                os.utime(self.root + entry.path, ns=both_times(entry.mtime_ns))
                os.chmod(self.root + entry.path, entry.mode & FILE_MODE_BITS)

    def discard_drafts(self) -> None:
        for draft in list(self.drafts.values()):
            with contextlib.suppress(OSError):
                os.unlink(draft)


async def write_tree(
    reader: Reader, entries: Sequence[Entry], directory: Path, progress: Progress | None = None
) -> None:
    """Creates `directory` if need be. Raises StoreError, or OSError if the directory cannot take the files."""
    output = _Output(directory, entries)
    uses: dict[Digest, list[tuple[bytes, Extent]]] = defaultdict(list)
    total_bytes = done_bytes = 0

    async def fill(chunk: Digest) -> None:
        nonlocal done_bytes
        await asyncio.to_thread(output.fill, memoryview(await reader.get(chunk)), uses[chunk])
        done_bytes += sum(extent.length for _, extent in uses[chunk])
        if progress:
            progress(done_bytes, total_bytes)

    try:
        await asyncio.to_thread(output.lay_out)
        for entry in entries:
            if isinstance(entry, File):
                for extent in entry.extents:
                    uses[extent.chunk].append((output.drafts[entry.path], extent))
                    total_bytes += extent.length
        await for_each(uses, fill, CHUNKS_AT_ONCE)
        await asyncio.to_thread(output.finish)
    finally:
        output.discard_drafts()
