"""The check for models that exit with status 0 after a fatal error.

The text must stand as whole words in a rank's stdout or stderr, or in a file. Only what the job wrote counts, since
the log of an earlier run is often among the inputs, and a script may copy it. Nor does what was written before
the ranks began, or before they called MPI_Init: see `pilot/node/mpi_start.py`.
"""

import asyncio
import glob
import os
from pathlib import Path

from towline.pilot.files.model import InChunk, Inode
from towline.pilot.files.snapshot import input_index, is_input
from towline.pilot.lead.copies import Originals
from towline.pilot.lead.gang import Gang
from towline.pilot.node.words import WordSearch
from towline.protocol.gang import Failure, Search
from towline.protocol.jobs import SuccessCheck
from towline.store.api import Reader
from towline.store.tree import Entry, File, HardLink, cut_extent, read_tree

_READ_BYTES = 1 << 20


async def check_success(check: SuccessCheck, nodes: Gang) -> Failure | None:
    if check.file is not None:
        problem = await _search_files(check.text, check.file, nodes)
    elif any(await nodes.ask_all(Search(text=check.text), bool)):
        problem = None
    else:
        problem = f"{check.text!r} is not in the job's stdout or stderr, as whole words"
        problem += ". What a rank prints before MPI_Init does not count"
    return Failure(text=f"every rank exited with status 0, but {problem}") if problem else None


async def _search_files(text: str, pattern: str, nodes: Gang) -> str | None:
    """Returns what is wrong, if the text is not found."""
    files, reader = nodes.own.files, nodes.own.context.reader
    matches = (files.cwd / name for name in sorted(glob.glob(pattern, root_dir=files.cwd, recursive=True)))
    paths = [path.resolve() for path in matches if path.is_file() and nodes.own.context.fence.may_read(bytes(path))]
    if not paths:
        return f"no file matches {pattern}"
    entries = (await read_tree(reader, nodes.launch.spec.inputs)).entries
    inputs = _input_files(entries, files.shown_path(bytes(files.cwd.resolve())))
    originals, is_copy, is_early, is_written = Originals(nodes, text), False, False, False
    for path in paths:
        await files.materialize(path)
        inode, size_bytes = files.inode_at(path), path.stat().st_size
        old = _kept_ranges(inode, entries) if inode else []
        namesake = inputs.get(files.shown_path(bytes(path)))
        if not old and namesake and size_bytes > namesake.size_bytes and await _begins_with(path, namesake, reader):
            old = [(0, namesake.size_bytes)]  # a longer copy has taken the input's place
        is_written |= not old or sum(end - start for start, end in old) < size_bytes
        if not await asyncio.to_thread(_holds, path, old, text):
            continue
        early = files.too_early(inode) if inode else []
        if early and not await asyncio.to_thread(_holds, path, [*old, *early], text):
            is_early = True
        elif await asyncio.to_thread(_holds, path, [*old, *early, *await originals.copied_to(path)], text):
            return None
        else:
            is_copy = True
    if is_early:
        return f"{text!r} was written to {pattern} only by the `before` step, or before MPI_Init"
    if is_copy:
        return f"{text!r} is in {pattern} only as part of a copy of a file that the job had read"
    if not is_written:
        return f"it did not write {pattern}: that is as it was among the inputs"
    return f"{text!r} is not in {pattern}, as whole words that the job wrote"


def _input_files(entries: list[Entry], directory: bytes) -> dict[bytes, File]:
    """The job's input files, by the absolute paths under which it sees them."""
    files = {entry.path: entry for entry in entries if isinstance(entry, File)}
    files |= {entry.path: files[entry.target] for entry in entries if isinstance(entry, HardLink)}
    return {os.path.join(directory, path): file for path, file in files.items()}


def _kept_ranges(inode: Inode, inputs: list[Entry]) -> list[tuple[int, int]]:
    """Where the file is still the input that it began as, under whatever name.

    A model that empties its log and writes the same again has kept none, though a cut may give it the same chunk.
    """
    sent = inputs[input_index(inode.id)] if is_input(inode.id) and not inode.was_emptied else None
    if not isinstance(sent, File):
        return []
    return [
        (start, end)
        for extent in sent.extents
        for start, end, source in inode.sources.within(extent.offset, extent.offset + extent.length)
        if source == InChunk(extent.chunk, extent.offset - extent.chunk_offset)
    ]


async def _begins_with(path: Path, sent: File, reader: Reader) -> bool:
    with path.open("rb") as file:
        for extent in sent.extents:
            original = cut_extent(memoryview(await reader.get(extent.chunk)), extent)
            if os.pread(file.fileno(), extent.length, extent.offset) != bytes(original):
                return False
    return True


def _holds(path: Path, skipped: list[tuple[int, int]], text: str) -> bool:
    """Whether the file holds the text as whole words, outside the ranges that are `skipped`."""
    size_bytes, start = path.stat().st_size, 0
    with path.open("rb") as file:
        for end, next_start in (*sorted(skipped), (size_bytes, size_bytes)):
            search, offsets = WordSearch(text), range(start, end, _READ_BYTES)
            pieces = (os.pread(file.fileno(), min(_READ_BYTES, end - offset), offset) for offset in offsets)
            if any(map(search.feed, pieces)) or search.feed(b""):
                return True
            start = max(start, next_start)
    return False
