"""Remembers the digests of large input files, so that a later submission reads only those that have changed.

A file counts as unchanged while its inode, size and both times are. That proves something only if any later write would
move its change time, so a file is remembered only under the conditions of `may_remember`.
"""

import asyncio
import contextlib
import os
import socket
import time
from collections.abc import Awaitable, Callable, Collection, Sequence
from pathlib import Path

import msgspec
from blake3 import blake3

from towline.host.change_times import shows_later_writes
from towline.host.disk import replace_file
from towline.protocol.base import Digest
from towline.store.tree_in import Version

LEAST_BYTES = 16 << 20
_UNUSED_S = 90 * 86400.0

Claimer = Callable[[Sequence[Digest]], Awaitable[Collection[Digest]]]  # gives those that the stores have, and will keep


class KnownDigests:
    """It is only a cache: whatever goes wrong with it, the file is read."""

    def __init__(self, claim: Claimer) -> None:
        self._claim, self._has_pruned = claim, False
        self._folder = Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"), "towline", "digests")
        self.least_bytes = LEAST_BYTES

    async def stored(self, path: bytes, version: Version) -> dict[int, Digest]:
        digests = await asyncio.to_thread(self._recall, path, version)
        held = await self._claim(digests) if digests else ()
        return {number: digest for number, digest in enumerate(digests) if digest in held}

    def may_remember(self, path: bytes) -> bool:
        """Call it before the file is read."""
        with contextlib.suppress(OSError), open(path, "rb") as file:
            return shows_later_writes(file.fileno())
        return False

    def remember(self, path: bytes, version: Version, digests: Sequence[Digest]) -> None:
        with contextlib.suppress(OSError):
            self._folder.mkdir(0o700, parents=True, exist_ok=True)
            replace_file(self._entry(path), msgspec.msgpack.encode((_mark(version), digests)))
            if not self._has_pruned:
                self._has_pruned = True
                self._prune()

    def _recall(self, path: bytes, version: Version) -> list[Digest]:
        with contextlib.suppress(OSError, msgspec.DecodeError, UnicodeError):
            mark, digests = msgspec.msgpack.decode(self._entry(path).read_bytes(), type=tuple[str, list[Digest]])
            if mark == _mark(version):
                self._entry(path).touch()
                return list(digests)
        return []

    def _entry(self, path: bytes) -> Path:
        """Hosts that share a home may have different files at one path."""
        return self._folder / blake3(socket.gethostname().encode() + b"\0" + path).hexdigest(16)

    def _prune(self) -> None:
        for entry in self._folder.iterdir():
            if time.time() - entry.stat().st_mtime > _UNUSED_S:
                entry.unlink()


def _mark(version: Version) -> str:
    return " ".join(map(str, version))
