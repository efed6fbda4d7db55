"""Files outside the roots that a process has mapped or is reading, such as its libraries.

They travel with the image, since another site may lack them or have other versions. Each is stored once, and a node
that has the very same file uses its own.
"""

import asyncio
import contextlib
import itertools
import os
import tempfile
import zlib
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import BinaryIO

import msgspec

from towline.host.fingerprint import COSTLY_BYTES, Version, fingerprint_of
from towline.pilot.contracts import CannotCut
from towline.pilot.fence import NoFence
from towline.pilot.image import sparse
from towline.pilot.image.records import FileCopy, LacksFile
from towline.protocol.base import Digest
from towline.store.api import MAX_CHUNK_BYTES, Reader, Writer

MAX_COPY_BYTES = COSTLY_BYTES
# A shell and its libraries are most of a cut between steps. A model's are not, and would take seconds to compress.
_MOST_COMPRESSED_BYTES = 16 << 20


def _version_of(found: os.stat_result) -> Version:
    """With the ctime, since a file may be rewritten to the same size and given its old time."""
    return found.st_dev, found.st_ino, found.st_size, found.st_ctime_ns


async def put_file(writer: Writer, file: BinaryIO) -> list[Digest]:
    fd, chunks, hole = file.fileno(), [], None
    for offset in range(0, os.fstat(fd).st_size, MAX_CHUNK_BYTES):
        if await asyncio.to_thread(sparse.next_data, fd, offset) >= offset + MAX_CHUNK_BYTES:
            chunks.append(hole := hole or await writer.put(bytes(MAX_CHUNK_BYTES)))
        else:
            chunks.append(await writer.put(await asyncio.to_thread(os.pread, fd, MAX_CHUNK_BYTES, offset)))
    return chunks


async def get_file(reader: Reader, chunks: Iterable[Digest], file: BinaryIO) -> None:
    """`file` is empty."""
    offset = 0
    for chunk, same in itertools.groupby(chunks):
        data = await reader.get(chunk)
        for _ in same:
            await asyncio.to_thread(sparse.write_at, file, data, offset)
            offset += len(data)
    file.truncate(offset)


async def _put_compressed(writer: Writer, file: BinaryIO) -> list[Digest]:
    data = await asyncio.to_thread(lambda: zlib.compress(file.read(_MOST_COMPRESSED_BYTES), zlib.Z_BEST_SPEED))
    return [await writer.put(data[at : at + MAX_CHUNK_BYTES]) for at in range(0, len(data), MAX_CHUNK_BYTES)]


async def _get_compressed(reader: Reader, chunks: Iterable[Digest], file: BinaryIO) -> None:
    data = b"".join([await reader.get(chunk) for chunk in chunks])
    await asyncio.to_thread(lambda: file.write(zlib.decompress(data)))


class Copies:
    def __init__(self, reader: Reader, cache_dir: Path, fence: NoFence) -> None:
        self._reader, self._fence = reader, fence
        self._directory = cache_dir / "mapped"
        self._stored: dict[tuple[bytes, Version], FileCopy] = {}
        self._found: dict[tuple[bytes, str], asyncio.Task[bytes]] = {}
        self._few_at_once = asyncio.Semaphore(8)

    def has_stored(self, files: Mapping[bytes, os.stat_result]) -> bool:
        return all((path, _version_of(found)) in self._stored for path, found in files.items())

    async def store(self, writer: Writer, files: Mapping[bytes, os.stat_result]) -> dict[bytes, FileCopy]:
        """What the last cut stored is named again, which the store allows once that cut has synced."""
        earlier, self._stored = self._stored, {}
        stored = {}
        compresses = sum(found.st_size for found in files.values()) <= _MOST_COMPRESSED_BYTES
        for path, found in files.items():
            key = (path, _version_of(found))
            stored[key] = earlier.get(key) or await self._store_one(writer, *key, compresses=compresses)
        if stored.keys() - earlier.keys():
            await writer.sync()
        self._stored = stored
        return {path: copy for (path, _), copy in stored.items()}

    def forget_stored(self) -> None:
        """Makes the next cut put every file again."""
        self._stored = {}

    async def _store_one(self, writer: Writer, path: bytes, version: Version, *, compresses: bool) -> FileCopy:
        changed = CannotCut(f"{os.fsdecode(path)} changed while it was being saved")
        size_bytes = version[2]
        try:
            with open(self._fence.open(path, os.O_RDONLY), "rb") as file:
                put = _put_compressed if compresses else put_file
                chunks = await put(writer, file) if size_bytes <= MAX_COPY_BYTES else None
            fingerprint = await asyncio.to_thread(fingerprint_of, path, version)
            if _version_of(os.stat(path)) != version:
                raise changed
        except FileNotFoundError:
            raise changed from None
        return FileCopy(
            path=path,
            size_bytes=size_bytes,
            fingerprint=fingerprint,
            chunks=chunks,
            modified=(version[1], version[3]),
            is_compressed=compresses,
        )

    async def find_all(self, copies: Sequence[FileCopy]) -> list[bytes]:
        """For each, a path on this node that has its contents."""
        for copy in copies:
            if (key := (copy.path, copy.fingerprint)) not in self._found:
                self._found[key] = asyncio.create_task(self._find(copy))
        return [await self._found[copy.path, copy.fingerprint] for copy in copies]

    async def _find(self, copy: FileCopy) -> bytes:
        cached = self._directory / copy.fingerprint
        async with self._few_at_once:
            for path in filter(self._fence.may_read, (copy.path, bytes(cached))):
                if version := await asyncio.to_thread(_matching_version, path, copy):
                    if copy.chunks is None:  # spares the next cut reading all of it
                        self._stored[path, version] = msgspec.structs.replace(copy, modified=(version[1], version[3]))
                    return path
            if copy.chunks is None:
                raise LacksFile(
                    f"the job reads {os.fsdecode(copy.path)}, which is missing or different here and too large to"
                    " travel with it. Link it into the job's input directory, or keep the job to one site"
                )
            self._directory.mkdir(parents=True, exist_ok=True)
            with tempfile.TemporaryDirectory(dir=self._directory) as directory:
                with open(partial := Path(directory, "partial"), "wb") as file:
                    await (_get_compressed if copy.is_compressed else get_file)(self._reader, copy.chunks, file)
                # A link fails rather than replace a file that another job's ranks have mapped.
                with contextlib.suppress(FileExistsError):
                    cached.hardlink_to(partial)
        return bytes(cached)


def _matching_version(path: bytes, copy: FileCopy) -> Version | None:
    try:
        _, inode, size_bytes, changed_ns = version = _version_of(os.stat(path))
        untouched = copy.chunks is None and (inode, changed_ns) == copy.modified
        if size_bytes == copy.size_bytes and (untouched or fingerprint_of(path, version) == copy.fingerprint):
            return version
    except OSError:
        pass
    return None
