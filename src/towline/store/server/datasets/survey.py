"""Lists a dataset at this site, and hashes the files that are new or have changed."""

import asyncio
import os
import stat
from collections.abc import Iterator, Mapping

from blake3 import blake3

from towline.host.change_times import keeps_change_times, shows_later_writes
from towline.host.tasks import for_each
from towline.protocol.datasets import Listed, Survey
from towline.protocol.delivery import STATE_NAME
from towline.protocol.software import KEYS_PATH
from towline.store.api import StoreError
from towline.store.datasets.addresses import MAX_FILE_BYTES
from towline.store.in_place import PIECE_BYTES, count_pieces
from towline.store.server.datasets.hashes import Hashed, KnownHashes, stamp_of
from towline.store.server.site_calls import in_thread, note_progress, turn
from towline.store.server.site_files import closing, names_in, open_directory, open_file, read_piece, shown
from towline.store.server.site_files import real_path as site_real_path
from towline.store.times import mtime_of
from towline.store.tree import is_within
from towline.store.tree_scan import MAX_ENTRIES

_BATCHES_AT_ONCE = 8
_BATCH_FILES, _BATCH_BYTES = 1024, 64 << 20


def digest_of_file(pieces: bytes, size_bytes: int) -> bytes:
    return pieces if size_bytes <= PIECE_BYTES else blake3(pieces).digest()


def _give_up(listed: Listed, why: object) -> Listed:
    listed.mode, listed.size_bytes, listed.content = 0, 0, str(why).encode(errors="backslashreplace")
    return listed


def _batches(files: list[Listed]) -> Iterator[list[Listed]]:
    batch, size_bytes = list[Listed](), 0
    for file in files:
        batch.append(file)
        if (size_bytes := size_bytes + file.size_bytes) >= _BATCH_BYTES or len(batch) == _BATCH_FILES:
            yield batch
            batch, size_bytes = [], 0
    if batch:
        yield batch


class Surveyor:
    def __init__(
        self, top: bytes, at: int, known: KnownHashes | None, progress: Survey, only: Mapping[bytes, int] | None = None
    ) -> None:
        """`at` is a descriptor of `top`. With no `known`, nothing is hashed. `only` has a version's sizes by path."""
        self._top, self._at, self._known, self._progress, self._only = top, at, known, progress, only
        self.has_left_out = False  # some name that `only` lacks
        self._names, self._to_hash = list[Listed](), list[Listed]()

    async def run(self, readers: asyncio.Semaphore) -> list[Listed]:
        """In the order of their paths. `readers` bounds the threads that hash.

        Raises OSError if a folder cannot be listed, since nothing then shows which files the site has.
        """
        await in_thread(self._walk)
        if (known := self._known) is None:
            return self._names
        saving = asyncio.Lock()

        async def hash_batch(batch: list[Listed]) -> None:
            async with turn(readers):
                hashed = await in_thread(lambda: {file.path: each for file in batch if (each := self._hash(file))})
            async with saving:  # at once, so that a restart does not begin terabytes again
                await in_thread(known.add, hashed)

        self._progress.to_hash_bytes = sum(file.size_bytes for file in self._to_hash)
        await for_each(_batches(self._to_hash), hash_batch, _BATCHES_AT_ONCE)
        if self._only is None:
            await in_thread(lambda: known.keep_only([each.path for each in self._names]))
        return self._names

    def _walk(self) -> None:
        status, self._progress.may_remember = os.fstat(self._at), keeps_change_times(self._at)
        self._names.append(top := Listed(b"", status.st_mode, mtime_of(status)))
        todo = [top]
        while todo:
            directory = todo.pop()
            try:
                with closing(open_directory(self._at, directory.path)) as at:
                    found = [each for name in names_in(at) if (each := self._look(at, directory.path, name))]
            except OSError as error:
                raise OSError(error.errno, error.strerror, self._top + directory.path) from None
            self._names += found
            todo += (each for each in found if stat.S_ISDIR(each.mode))
            if len(self._names) > MAX_ENTRIES:
                raise StoreError(
                    f"{shown(self._top)} holds more than {MAX_ENTRIES:,} files. Divide it into several datasets",
                    "invalid",
                )
        self._names.sort(key=lambda each: each.path)

    def _look(self, at: int, directory: bytes, name: bytes) -> Listed | None:
        if self._only is not None and directory + b"/" + name not in self._only:
            self.has_left_out |= name != STATE_NAME
            return None
        try:
            status = os.lstat(name, dir_fd=at)
        except FileNotFoundError:
            return None
        note_progress()
        if name == STATE_NAME or stat.S_ISSOCK(status.st_mode):
            return None
        listed = Listed(directory + b"/" + name, status.st_mode, mtime_of(status))
        if KEYS_PATH.search(os.fsdecode(self._top + listed.path)):
            return _give_up(listed, "holds keys, which all users could then read")
        if stat.S_ISLNK(status.st_mode):
            return self._as_link(listed, os.readlink(name, dir_fd=at))
        if stat.S_ISDIR(status.st_mode):
            return listed
        if not stat.S_ISREG(status.st_mode):
            return _give_up(listed, "is a named pipe or a device")
        if status.st_size > MAX_FILE_BYTES:
            return _give_up(listed, f"is larger than {MAX_FILE_BYTES >> 30} GiB")
        listed.size_bytes = status.st_size
        if self._known and status.st_size and (self._only is None or self._only[listed.path] == status.st_size):
            if (hashed := self._known.files.get(listed.path)) and hashed.stamp == stamp_of(status):
                listed.content = digest_of_file(hashed.pieces, status.st_size)
            else:
                self._to_hash.append(listed)
        return listed

    def _as_link(self, listed: Listed, text: bytes) -> Listed:
        """Its text must hold wherever the dataset lies."""
        parent, names = os.path.dirname(self._top + listed.path), text.split(b"/")
        if not is_within(end := site_real_path(self._top + listed.path), self._top):
            return _give_up(listed, f"is a link to {shown(end)}, which lies outside the dataset")
        ups = names.count(b"..")
        stays_inside = names[0] and names[:ups] == [b".."] * ups and ups < listed.path.count(b"/")
        listed.content = text if stays_inside else os.path.relpath(end, parent)
        return listed

    def _hash(self, file: Listed) -> Hashed | None:
        try:
            with closing(open_file(self._at, file.path)) as fd:
                may_remember, before, pieces = shows_later_writes(fd), os.fstat(fd), bytearray()
                for number in range(count_pieces(file.size_bytes)):
                    pieces += blake3(data := read_piece(fd, number)).digest()
                    self._progress.hashed_bytes += len(data)
                if stamp_of(os.fstat(fd)) == stamp_of(before) and before.st_size == file.size_bytes:
                    file.content = digest_of_file(bytes(pieces), file.size_bytes)
                    return Hashed(stamp_of(before) if may_remember else None, bytes(pieces))
                _give_up(file, "changed while it was being read")
        except OSError as error:
            _give_up(file, f"cannot be read: {error.strerror}")
        return None
