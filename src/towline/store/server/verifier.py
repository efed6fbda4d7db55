"""Hashes the chunks that a site is asked to confirm, except any that a copy to another site is about to read.

A cut's two sites are asked at the same moment. If the first went ahead by itself, its disk would be read twice. So it
leaves to the copy what the second site lacks, until the coordinator says that the copy has ended (`StoreAdmin`), or
no copy has read any of it for minutes. Sites that copy from each other must not wait for each other, so they only pause
while a copy is reading.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass

from towline.host.clock import now_s
from towline.host.tasks import Wakeup, together
from towline.protocol.base import Digest
from towline.store.api import MAX_CHUNK_BYTES

_READERS = 6  # for one request; twice as many in all, which leaves threads for other work
_CHUNKS_AT_ONCE, _MOST_SMALL_CHUNKS = 4, 128  # for one turn of a thread
_COPY_PAUSE_S = 0.2  # after a copy that is not waited for has read one of them
_AWAITED_PAUSE_S = 120.0  # likewise for one that is, and before it has begun


@dataclass(eq=False)
class _Work:
    pending: dict[Digest, None]
    left_to_copies: list[Digest]
    pause_s: float
    resumes_at_s: float


class Verifier:
    def __init__(self) -> None:
        self._readers = asyncio.Semaphore(2 * _READERS)
        self._under_way: list[_Work] = []
        self._finished = Wakeup()

    def is_awaited(self, digest: Digest) -> bool:
        """Any thread may ask."""
        return any(digest in work.pending for work in list(self._under_way))

    def note_hashed(self, digests: Sequence[Digest]) -> None:
        """A copy has read them."""
        for work in self._under_way:
            for digest in filter(work.pending.__contains__, digests):
                del work.pending[digest]
                work.left_to_copies.append(digest)
                work.resumes_at_s = now_s() + work.pause_s
                if not work.pending:
                    self._finished.notify()

    async def run(
        self, sizes: dict[Digest, int], verify: Callable[[Sequence[Digest]], Awaitable[None]], *, leaves_to_copy: bool
    ) -> list[Digest]:
        """Calls `verify` on the chunks, and returns the ones that it skipped because a copy has hashed them."""
        pause_s = _AWAITED_PAUSE_S if leaves_to_copy else _COPY_PAUSE_S
        work = _Work(dict.fromkeys(sizes), [], pause_s, now_s() + pause_s if leaves_to_copy else -math.inf)

        most = min(max(len(sizes) // _READERS, _CHUNKS_AT_ONCE), _MOST_SMALL_CHUNKS)

        def take_next() -> list[Digest]:
            taken, room_bytes = list[Digest](), _CHUNKS_AT_ONCE * MAX_CHUNK_BYTES
            while work.pending and room_bytes >= MAX_CHUNK_BYTES and len(taken) < most:
                taken.append(work.pending.popitem()[0])
                room_bytes -= sizes[taken[-1]]
            return taken

        async def read() -> None:
            while work.pending:
                if (wait_s := work.resumes_at_s - now_s()) > 0:
                    await self._finished.until(lambda: not work.pending, wait_s)
                    continue
                async with self._readers:  # from the end, since a copy begins at the start
                    await verify(take_next())

        self._under_way.append(work)
        try:
            await together(read() for _ in range(min(_READERS, math.ceil(len(sizes) / _CHUNKS_AT_ONCE))))
        finally:
            self._under_way.remove(work)
        return work.left_to_copies
