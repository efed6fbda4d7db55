"""The check for models that exit with status 0 after a fatal error.

The text must stand as whole words in a rank's stdout or stderr, or in a file. Only what the job wrote counts, since
the log of an earlier run is often among the inputs, and a script may copy it.
"""

import asyncio
import glob
import os
from collections.abc import Iterable
from pathlib import Path

from towline.pilot.files.model import Inode
from towline.pilot.files.snapshot import is_input
from towline.pilot.lead.copies import Originals
from towline.pilot.lead.gang import Gang
from towline.pilot.node.words import WordSearch
from towline.protocol.gang import Failure, Search
from towline.protocol.jobs import SuccessCheck
from towline.store.api import Reader
from towline.store.tree import File, HardLink, cut_extent, read_tree

_READ_BYTES = 1 << 20


async def check_success(check: SuccessCheck, nodes: Gang) -> Failure | None:
    if check.file is not None:
        problem = await _search_files(check.text, check.file, nodes)
    elif any(await nodes.ask_all(Search(text=check.text), bool)):
        problem = None
    else:
        problem = f"{check.text!r} is not in the job's stdout or stderr, as whole words"
    return Failure(text=f"every rank exited with status 0, but {problem}") if problem else None


async def _search_files(text: str, pattern: str, nodes: Gang) -> str | None:
    """Returns what is wrong, if the text is not found."""
    files, reader = nodes.own.files, nodes.own.context.reader
    matches = (files.cwd / name for name in sorted(glob.glob(pattern, root_dir=files.cwd, recursive=True)))
    paths = [path.resolve() for path in matches if path.is_file()]
    if not paths:
        return f"no file matches {pattern}"
    inputs = await _input_files(reader, nodes.launch.spec.inputs, files.shown_path(bytes(files.cwd.resolve())))
    as_sent = {(file.size_bytes, file.mtime_ns) for file in inputs.values()}  # renaming an input changes neither
    written = [path for path in paths if (path.stat().st_size, path.stat().st_mtime_ns) not in as_sent]
    originals, is_copy = Originals(nodes, text), False
    for path in written:
        await files.materialize(path)
        origins = _origins(path, files.inode_at(path), inputs.get(files.shown_path(bytes(path))), inputs.values())
        start = max([sent.size_bytes for sent in origins if await _begins_with(path, sent, reader)], default=0)
        if await asyncio.to_thread(_holds, path, [(0, start)], text):
            if await asyncio.to_thread(_holds, path, [(0, start), *await originals.copied_to(path)], text):
                return None
            is_copy = True
    if is_copy:
        return f"{text!r} is in {pattern} only as part of a copy of a file that the job had read"
    if not written:
        return f"it did not write {pattern}: that is as it was among the inputs"
    return f"{text!r} is not in {pattern}, as whole words that the job wrote"


async def _input_files(reader: Reader, tree: str, directory: bytes) -> dict[bytes, File]:
    """The job's input files, by the absolute paths under which it sees them."""
    entries = (await read_tree(reader, tree)).entries
    files = {entry.path: entry for entry in entries if isinstance(entry, File)}
    files |= {entry.path: files[entry.target] for entry in entries if isinstance(entry, HardLink)}
    return {os.path.join(directory, path): file for path, file in files.items()}


def _origins(path: Path, inode: Inode | None, namesake: File | None, inputs: Iterable[File]) -> list[File]:
    """The inputs whose bytes the file may have kept. A model that writes the same log again has kept none."""
    size_bytes = path.stat().st_size
    is_old = inode is not None and is_input(inode.id)
    if namesake is None:
        return [sent for sent in inputs if is_old and sent.size_bytes == size_bytes]  # renamed
    is_kept = is_old and inode is not None and not inode.is_rewritten
    return [namesake] if is_kept or size_bytes > namesake.size_bytes else []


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
