"""Moves a process's pages: out into a buffer, and from there into chunks. Blocking, so for threads."""

import errno
import mmap
import os
import resource
from collections.abc import Sequence

import numpy as np

from towline.pilot.image.address_space import AddressSpace, Batch, Run, marked_runs
from towline.pilot.image.buffers import Buffer
from towline.pilot.image.layout import PAGE_BYTES
from towline.pilot.image.packing import pack
from towline.pilot.image.puppet import Call, Puppet
from towline.store.api import Data
from towline.store.pool import borrow, finish


def copy_out(puppet: Puppet, space: AddressSpace, batches: Sequence[Batch], buffer: Buffer) -> None:
    """The process does the copying, on its own core and with no right to trace. The batches land end to end."""
    size_bytes = sum(batch.size_bytes for batch in batches)
    os.ftruncate(buffer.fd, max(os.fstat(buffer.fd).st_size, size_bytes))
    # The buffer is a file, and writing past `ulimit -f` would kill the process.
    is_limited = 0 <= resource.prlimit(puppet.pid, resource.RLIMIT_FSIZE)[0] < size_bytes
    with puppet.session():
        fd, offset = puppet.give(buffer.fd), 0
        for mapping in space.unreadable:
            puppet.post(Call.MPROTECT, mapping.start, mapping.size_bytes, mapping.protection | mmap.PROT_READ)
        for batch in batches:
            for address, length in batch.runs:
                if is_limited:
                    os.pwrite(buffer.fd, puppet.read(address, length), offset)
                else:
                    puppet.post(Call.COPY, fd, address, length, offset)
                offset += length
        for mapping in space.unreadable:
            puppet.post(Call.MPROTECT, mapping.start, mapping.size_bytes, mapping.protection)
        puppet.call(Call.CLOSE, fd)


def read_chunks(batches: Sequence[Batch], buffer: Buffer, offset: int) -> list[tuple[Data, list[Run]]]:
    """The chunk for each batch, without its pages of zeros, and where its bytes belong."""
    chunks = []
    for batch in batches:
        if os.preadv(buffer.fd, [chunk := borrow(batch.size_bytes)], offset) != batch.size_bytes:
            raise OSError(errno.EIO, "an image's buffer is cut short")
        offset += batch.size_bytes
        pages = np.frombuffer(chunk, np.uint64).reshape(-1, PAGE_BYTES // 8)
        # One word of each page settles it for nearly all dense data.
        if batch.keep_zeros or pages[:, 99].all() or (kept := pages.max(axis=1) > 0).all():
            chunks.append((finish(chunk) if (packed := pack(chunk)) is chunk else packed, batch.runs))
        elif kept.any():
            chunks.append((pack(pages[kept].tobytes()), _kept_runs(batch.runs, kept.tobytes())))
    return chunks


def _kept_runs(runs: Sequence[Run], kept: bytes) -> list[Run]:
    result, page = [], 0
    for address, length in runs:
        count = length // PAGE_BYTES
        result += marked_runs(address, kept[page : page + count])
        page += count
    return result
