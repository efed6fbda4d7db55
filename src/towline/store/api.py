"""What the rest of Towline sees of the store.

A chunk is up to MAX_CHUNK_BYTES of opaque data. A manifest has an opaque payload and names the chunks and other
manifests that it needs, so the store can copy, check and collect all that a root reaches without understanding it.
A manifest may name what is so far held only at another site.

A cut may name a chunk or manifest without putting it again if the job's inputs or the checkpoint that it resumed from
reach it, or if an earlier cut put it, a `sync` after that returned, and every cut since then has named it.
So it may a chunk that has been claimed for it.
"""

from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor
from typing import Literal, Protocol

from blake3 import blake3

from towline.protocol.base import Digest

MAX_CHUNK_BYTES = 4 << 20
DATASET_MARK = "@"

Data = bytes | bytearray | memoryview
ServerId = tuple[str, int]  # a store server's site and index
# Gets a chunk from another node, or else by the call that it is given.
Share = Callable[[Digest, Callable[[], Awaitable[Data]]], Awaitable[Data]]
ErrorCode = Literal[
    "unreachable", "full", "lost", "invalid", "denied", "fenced", "behind", "newer", "too_large", "moved", "declined"
]


class StoreError(Exception):
    """`unreachable` and `full` may pass. `lost`: every server that could have a whole copy says that it has none.

    `fenced`: a newer epoch or term has been seen. `behind`: the coordinator's state is older than one seen before.
    `newer`: a later release wrote it. That never means that it is lost.
    `too_large`: a copy was not begun, since it needs more room than its caller allows.
    `moved`: content that no store holds is no longer in its plain file. The text names the file.
    `declined`: this server cannot reach other sites, and another of its site can. The caller goes on to the next.
    """

    def __init__(self, text: str, code: ErrorCode = "unreachable") -> None:
        super().__init__(text)
        self.code = code


def invalid(text: str) -> StoreError:
    return StoreError(text, "invalid")


def digest_of(data: Data) -> Digest:
    return blake3(data).hexdigest()


def is_in_place(chunk: str) -> bool:
    """Whether it is no digest, but the address of a piece of a plain file. See `in_place.py`."""
    return ":" in chunk


def is_in_dataset(chunk: str) -> bool:
    """Whether it is in place, and an address as in `datasets/addresses.py`."""
    return chunk.startswith(DATASET_MARK)


class Writer(Protocol):
    """Writes to one site's store, under a hold that keeps the data from being collected."""

    async def put(self, data: Data) -> Digest:
        """Returns once `data` may be reused, which may be before it is stored. Waits when too much is in flight."""

    async def put_some(self, chunks: Iterator[Data], threads: Executor, rank: int = 0) -> list[tuple[Digest, int]]:
        """Puts the next one or more of `chunks`, and gives their digests and sizes; none once they have run out.

        `chunks` may block, and is advanced in one of `threads`. Where that thread can also write them, this costs far
        less than a `put` for each. They are of the memory of `rank`, and so taken for new unless they are known.
        """

    async def put_manifest(
        self, payload: bytes, chunks: Iterable[Digest] = (), manifests: Iterable[Digest] = ()
    ) -> Digest:
        """The payload and the lists may be of any size."""

    async def sync(self) -> None:
        """Returns once all that was put is hash-checked and fsynced."""


class Reader(Protocol):
    """Reads from the nearest site that has a whole copy. Every answer is hash-checked. Calls may overlap."""

    async def get(self, chunk: Digest) -> Data: ...

    async def get_manifest(self, manifest: Digest) -> bytes:
        """Its payload."""

    def expect(self, chunks: Sequence[Digest]) -> None:
        """Says that these will all be read soon. It only saves time."""
