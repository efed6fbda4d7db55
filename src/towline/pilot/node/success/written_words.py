"""Finds a text among what was written to the job's files in some periods. See `CountedWrites`."""

import asyncio
import os
from collections.abc import Iterator
from pathlib import Path

from towline.pilot.files import Workspace
from towline.pilot.node.success.words import holds_words

_READ_BYTES = 1 << 20


def _written_in(files: Workspace, path: Path, periods: range) -> list[tuple[int, int]]:
    spans = inode.counted.within() if (inode := files.inode_at(path)) and inode.counted else []
    return [(start, end) for start, end, period in spans if period in periods]


async def was_written(text: str, files: Workspace, paths: list[Path], periods: range) -> bool:
    for path in paths:
        if written := _written_in(files, path, periods):
            await files.materialize(path)
            if await asyncio.to_thread(_holds_within, path, written, text):
                return True
    return False


def _holds_within(path: Path, ranges: list[tuple[int, int]], text: str) -> bool:
    with path.open("rb") as file:
        return any(holds_words(pieces_of(file.fileno(), start, end), text) for start, end in ranges)


def pieces_of(fd: int, start: int, end: int) -> Iterator[bytes]:
    return (os.pread(fd, min(_READ_BYTES, end - offset), offset) for offset in range(start, end, _READ_BYTES))
