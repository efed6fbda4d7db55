"""Moves a parked process's pages out into a buffer, and from there into chunks. Blocking, so for threads."""

import mmap
import os
import resource
import threading
from collections.abc import Callable, Iterator

import numpy as np

from towline.pilot.contracts import CannotCut
from towline.pilot.image import codec
from towline.pilot.image.address_space import AddressSpace
from towline.pilot.image.buffers import Buffer
from towline.pilot.image.page_table import Chunk, PageTable, run_starts
from towline.pilot.image.regions import Rows
from towline.pilot.image.tasks import in_turns
from towline.pilot.process.layout import PAGE_BYTES
from towline.pilot.process.remote_process import Call, RemoteProcess
from towline.store.api import MAX_CHUNK_BYTES, Data

_WINDOW_PAGES = 2 * codec.RAW_PAGES_A_CHUNK
_LEAST_PAGES_FOR_HUGE = 4 * _WINDOW_PAGES
_SENT_AT_ONCE_BYTES = 4 << 20
_numbering = threading.Lock()


def copy_out(remote: RemoteProcess, space: AddressSpace, runs: Rows, buffer: Buffer) -> Iterator[None]:
    """A job for `in_turns`. The runs land end to end.

    The process does the copying, on its own core and with no right to trace.
    """
    addresses, lengths = runs[:, 0], runs[:, 1]
    offsets, size_bytes = np.cumsum(lengths) - lengths, int(lengths.sum())
    os.ftruncate(buffer.fd, max(os.fstat(buffer.fd).st_size, size_bytes))
    # The buffer is a file, and writing past `ulimit -f` would kill the process.
    is_limited = 0 <= resource.prlimit(remote.pid, resource.RLIMIT_FSIZE)[0] < size_bytes
    with remote.session():
        remote.post_give(buffer.fd, -1, wants_reply=True)
        yield
        fd = remote.result()
        for mapping in space.unreadable:
            remote.post(Call.MPROTECT, mapping.start, mapping.size_bytes, mapping.protection | mmap.PROT_READ)
        if is_limited:
            for address, length, offset in np.column_stack((addresses, lengths, offsets)).tolist():
                for at in range(0, length, _SENT_AT_ONCE_BYTES):
                    data = remote.read(address + at, min(_SENT_AT_ONCE_BYTES, length - at))
                    try:
                        os.pwrite(buffer.fd, data, offset + at)
                    except PermissionError:  # the process must still be put back as it was
                        if not buffer.is_recalled:
                            raise
        else:
            remote.post_each(Call.COPY, len(runs), fd, addresses, lengths, offsets)
        for mapping in space.unreadable:
            remote.post(Call.MPROTECT, mapping.start, mapping.size_bytes, mapping.protection)
        remote.post(Call.CLOSE, fd, wants_reply=True)
        remote.flush()
        yield
        remote.result()


def fill_buffer(remote: RemoteProcess, space: AddressSpace, runs: Rows, buffer: Buffer) -> Iterator[None]:
    """Like `copy_out`, for a buffer that may be recalled meanwhile."""
    try:
        yield from copy_out(remote, space, runs, buffer)
    except PermissionError:
        if not buffer.is_recalled:
            raise
    buffer.promised_bytes = 0


def first_of(runs: Rows, size_bytes: int) -> Rows:
    """The runs of so many bytes from the start."""
    before = np.cumsum(runs[:, 1]) - runs[:, 1]
    return np.column_stack((runs[:, 0], np.minimum(runs[:, 1], size_bytes - before)))[before < size_bytes]


def from_buffer(buffer: Buffer, pages: codec.Table) -> Iterator[tuple[Buffer, codec.Table]]:
    """For a process that has copied these pages."""
    yield buffer, pages


def through_window(
    remote: RemoteProcess, space: AddressSpace, window: Buffer, pages: codec.Table
) -> Iterator[tuple[Buffer, codec.Table]]:
    """For a process that is still parked, and copies a few pages at a time."""
    if len(pages) >= _LEAST_PAGES_FOR_HUGE:
        window.prepare_window(0, 2 * MAX_CHUNK_BYTES)
    for first in range(0, len(pages), _WINDOW_PAGES):
        part = pages[first : first + _WINDOW_PAGES]
        starts = run_starts(np.diff(part["address"]) == PAGE_BYTES)
        lengths = np.diff(starts, append=len(part)) * PAGE_BYTES
        runs = np.column_stack((part["address"][starts].astype(np.int64), lengths))
        try:
            in_turns([copy_out(remote, space, runs, window)])
        except OSError as error:
            raise CannotCut(f"a process could not be read: {error}") from error
        part["source"] = np.arange(len(part))
        yield window, part


def changed_chunks(
    key: codec.Key,
    table: PageTable,
    parts: Iterator[tuple[Buffer, codec.Table]],
    count: int,
    on_chunk: Callable[[Chunk], None],
) -> Iterator[Data]:
    """Encodes those of `count` pages that have changed, and notes their places.

    `on_chunk` gets the table's entry for each chunk, in order, so that the caller can add its digest.
    """

    def open_chunk() -> codec.OpenChunk:
        with _numbering:
            table.chunks.append(Chunk())
            number = len(table.chunks) - 1
        return codec.OpenChunk(number, count)

    def close(chunk: codec.OpenChunk) -> Iterator[Data]:
        table.chunks[chunk.number].record_bytes = chunk.record_bytes
        if data := chunk.close():
            on_chunk(table.chunks[chunk.number])
            yield data

    chunk = open_chunk()
    for buffer, pages in parts:
        while (done := chunk.add(key, buffer.fd, pages)) < len(pages):
            yield from close(chunk)
            del chunk  # its memory may be free by now, and still in the processor's cache
            chunk, pages = open_chunk(), pages[done:]
    yield from close(chunk)
