"""Where each page of a process is stored, and its fingerprint: what one cut hands to the next.

No cut has a parent. A table lists the pages that the process has now, each with a chunk of this cut or an earlier one.
A page that it does not list is zero or its file's, whatever it held before.
"""

from collections.abc import Container
from dataclasses import dataclass, field

import numpy as np
import numpy.typing as npt

from towline.pilot.image import codec
from towline.pilot.image.records import ChunkUse, Memory
from towline.pilot.image.regions import Rows
from towline.pilot.process.layout import PAGE_BYTES
from towline.protocol.base import Digest

RUN = np.dtype([("address", "<u8"), ("slot", "<u2"), ("count", "<u2")])  # of ChunkUse.runs

# These bound what a restore reads, however old the job is: a third more bytes than a first cut has, in chunks of which
# only a few are small.
_LEAST_SHARE_IN_USE = 0.75
_SMALL_CHUNK_PAGES, _MOST_SMALL_CHUNKS = 256, 8


def counting_up(starts: npt.NDArray[np.generic], counts: npt.NDArray[np.generic], step: int) -> npt.NDArray[np.int64]:
    """For each start and count, `count` numbers from `start` on, `step` apart, all in one array."""
    lengths = counts.astype(np.int64)
    before = np.cumsum(lengths) - lengths
    return np.repeat(starts.astype(np.int64) - before * step, lengths) + np.arange(0, lengths.sum() * step, step)


def run_starts(*continues: npt.NDArray[np.bool_]) -> npt.NDArray[np.int64]:
    """Each array says, for every item but the first, whether it continues the one before."""
    return np.concatenate(([0], np.flatnonzero(~np.logical_and.reduce(continues)) + 1))


@dataclass
class Chunk:
    digest: Digest = ""  # empty until it has been put
    record_bytes: int = 0


@dataclass
class PageTable:
    pages: codec.Table = field(default_factory=lambda: np.zeros(0, codec.PAGE))  # by rising address
    chunks: list[Chunk] = field(default_factory=list)
    runs: Rows = field(default_factory=lambda: np.zeros((0, 3), np.int64))  # that `pages` cover, as in `AddressSpace`

    def carried_to(self, runs: Rows) -> "PageTable":
        """A table of the pages that the process has now. Each has its old place, until the codec finds it changed.

        It may take over this table's memory.
        """
        if np.array_equal(runs, self.runs):  # the usual case once a program has allocated its arrays
            self.pages["source"] = np.arange(len(self.pages), dtype=np.uint32)
            return PageTable(self.pages, list(self.chunks), runs)
        starts, lengths, keeps_zeros = runs.T
        addresses = counting_up(starts, lengths // PAGE_BYTES, PAGE_BYTES).view(np.uint64)
        assert (addresses[1:] > addresses[:-1]).all(), "a checkpoint with a page twice could not be restored"
        earlier = np.ascontiguousarray(self.pages["address"])
        if not len(earlier):
            pages = np.zeros(len(addresses), codec.PAGE)
            pages["chunk"] = codec.NOT_STORED
        else:
            nearest = np.searchsorted(earlier, addresses).clip(max=len(earlier) - 1)
            pages = self.pages.take(nearest)
            pages["chunk"][earlier[nearest] != addresses] = codec.NOT_STORED
        pages["address"], pages["source"] = addresses, np.arange(len(pages))
        pages["keeps_zeros"] = np.repeat(keeps_zeros, lengths // PAGE_BYTES)
        return PageTable(pages, list(self.chunks), runs)

    def keep_only(self, kept: Container[Digest]) -> None:
        """The pages of the other chunks are then stored again, as if they were new."""
        lost = [number for number, chunk in enumerate(self.chunks) if chunk.digest not in kept]
        self.pages["chunk"][np.isin(self.pages["chunk"], lost)] = codec.NOT_STORED

    def to_store_again(self, earlier_chunks: int) -> npt.NDArray[np.int64]:
        """The indices of pages whose earlier chunk is mostly out of use, or is one of too many small chunks."""
        numbers = self.pages["chunk"]
        kept = np.flatnonzero((numbers >= 0) & (numbers < earlier_chunks))
        counts = np.bincount(numbers[kept], minlength=earlier_chunks)
        used_bytes = np.bincount(numbers[kept], self.pages["size_bytes"][kept], earlier_chunks)
        whole_bytes = np.array([chunk.record_bytes for chunk in self.chunks[:earlier_chunks]])
        unwanted = used_bytes < _LEAST_SHARE_IN_USE * whole_bytes
        small = (counts > 0) & (counts < _SMALL_CHUNK_PAGES) & ~unwanted
        if small.sum() > _MOST_SMALL_CHUNKS:
            unwanted |= small
        return kept.compress(unwanted[numbers[kept]])

    def finish(self, key: codec.Key) -> Memory:
        """Drops the chunks that are out of use, and describes the pages for the image, without those of zeros."""
        pages = self.pages
        stored = np.flatnonzero(pages["chunk"] >= 0)
        addresses, numbers, slots = (pages[name][stored] for name in ("address", "chunk", "slot"))
        memory = Memory(key=key.seed, checksum=codec.checksum(addresses, pages["print"][stored]), chunks=[])
        is_used = np.bincount(numbers, minlength=len(self.chunks)) > 0
        self.chunks = [chunk for chunk, used in zip(self.chunks, is_used, strict=True) if used]
        if not self.chunks:
            return memory
        pages["chunk"][stored] = numbers = (np.cumsum(is_used, dtype=np.int32) - 1)[numbers]
        firsts = run_starts(np.diff(numbers) == 0, np.diff(addresses) == PAGE_BYTES, np.diff(slots) == 1)
        runs = np.empty(len(firsts), RUN)
        runs["address"], runs["slot"] = addresses[firsts], slots[firsts]
        runs["count"] = np.diff(firsts, append=len(stored))
        by_chunk = runs.take(np.argsort(numbers[firsts], kind="stable"))
        ends = np.cumsum(np.bincount(numbers[firsts]))
        for chunk, own in zip(self.chunks, np.split(by_chunk, ends[:-1]), strict=True):
            memory.chunks.append(ChunkUse(chunk.digest, own.tobytes()))
        return memory
