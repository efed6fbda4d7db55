"""The check for models that exit with status 0 after a fatal error.

The text must stand as whole words in a rank's stdout or stderr, or in a file. Only what the job wrote counts, since
the log of an earlier run is often among the inputs, and a script may copy it. Nor does what `before` wrote.
What came before MPI_Init (see `pilot/node/mpi_start.py`) counts only if it can be nothing but the work of a model
that has no MPI, after which the script ran a tool that has.
"""

import asyncio
import glob
import itertools
import os
from collections.abc import Iterator
from pathlib import Path

from towline.pilot.files.model import InChunk, Inode
from towline.pilot.files.snapshot import input_index, is_input
from towline.pilot.lead.copies import Originals
from towline.pilot.lead.gang import Gang
from towline.pilot.node.words import LineSearch, WordSearch
from towline.protocol.gang import Failure, ListEarlyLines, Search
from towline.protocol.jobs import SuccessCheck
from towline.store.api import Reader
from towline.store.tree import Entry, File, HardLink, cut_extent, read_tree

_READ_BYTES = 1 << 20
_TOO_EARLY = (
    "only before MPI_Init, and may come from a file that the job had read. If the model has no MPI, and a later tool"
    " has, run that tool in --after"
)


async def check_success(check: SuccessCheck, nodes: Gang) -> Failure | None:
    if check.file is not None:
        problem = await _search_files(check.text, check.file, nodes)
    else:
        problem = await _search_output(check.text, nodes)
    return Failure(text=f"every rank exited with status 0, but {problem}") if problem else None


async def _search_output(text: str, nodes: Gang) -> str | None:
    """Returns what is wrong, if the text is not found."""
    if any(await nodes.ask_all(Search(text=text), bool)):
        return None
    if not (lines := [line for own in await nodes.ask_all(ListEarlyLines(text=text), list[bytes]) for line in own]):
        return f"{text!r} is not in the job's stdout or stderr, as whole words"
    return f"{text!r} was printed {_TOO_EARLY}" if await Originals(nodes, text).may_account_for(lines) else None


async def _search_files(text: str, pattern: str, nodes: Gang) -> str | None:
    """Returns what is wrong, if the text is not found."""
    files, reader = nodes.own.files, nodes.own.context.reader
    matches = (files.cwd / name for name in sorted(glob.glob(pattern, root_dir=files.cwd, recursive=True)))
    paths = [path.resolve() for path in matches if path.is_file() and nodes.own.context.fence.may_read(bytes(path))]
    if not paths:
        return f"no file matches {pattern}"
    entries = (await read_tree(reader, nodes.launch.spec.inputs)).entries
    inputs = _input_files(entries, files.shown_path(bytes(files.cwd.resolve())))
    originals, problem, is_written = Originals(nodes, text), None, False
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
        if not (doubt := await _doubt_about(text, path, old, nodes, originals)):
            return None
        problem = f"{text!r} {doubt.format(pattern)}"
    if problem:
        return problem
    if not is_written:
        return f"it did not write {pattern}: that is as it was among the inputs"
    return f"{text!r} is not in {pattern}, as whole words that the job wrote"


async def _doubt_about(text: str, path: Path, old: list[tuple[int, int]], nodes: Gang, originals: Originals) -> str:
    """For a file that holds the text outside the `old` ranges. Empty if it counts. Otherwise {} stands for its name."""
    counted, inode = nodes.own.files.counted, nodes.own.files.inode_at(path)
    first_period = int(bool(nodes.launch.spec.before))  # of the ranks

    def earlier_than(period: int) -> list[tuple[int, int]]:
        return counted.earlier_than(period, inode.id, inode.size) if inode else []

    skipped = [*old, *earlier_than(first_period)]
    if first_period and not await asyncio.to_thread(_holds, path, skipped, text):
        return "was written to {} only by the `before` step"
    skipped += await originals.copied_to(path)
    if not await asyncio.to_thread(_holds, path, [*skipped, *(early := earlier_than(counted.period))], text):
        if not (lines := await asyncio.to_thread(_lines_with, path, skipped, text)):
            return "is in {} only as part of a copy of a file that the job had read"
        return "was written to {} " + _TOO_EARLY if await originals.may_account_for(lines, inode) else ""
    unpacked = await originals.unpacked_to(path, has_begun_mpi=counted.period > first_period)
    if unpacked and not await asyncio.to_thread(_holds, path, [*skipped, *early, *unpacked], text):
        return "is in {} only as part of what the job had unpacked from an archive or a compressed file"
    return ""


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
    return any(any(map(WordSearch(text).feed, stretch)) for stretch in _stretches(path, skipped))


def _lines_with(path: Path, skipped: list[tuple[int, int]], text: str) -> set[bytes]:
    search = LineSearch(text)
    for piece in itertools.chain.from_iterable(_stretches(path, skipped)):
        search.feed(piece)
    return search.lines


def _stretches(path: Path, skipped: list[tuple[int, int]]) -> Iterator[Iterator[bytes]]:
    """What lies between the ranges that are `skipped`. Each comes in pieces, of which the last is empty."""
    size_bytes, start = path.stat().st_size, 0
    with path.open("rb") as file:
        for end, next_start in (*sorted(skipped), (size_bytes, size_bytes)):
            offsets = range(start, end, _READ_BYTES)
            pieces = (os.pread(file.fileno(), min(_READ_BYTES, end - offset), offset) for offset in offsets)
            yield itertools.chain(pieces, [b""])
            start = max(start, next_start)
