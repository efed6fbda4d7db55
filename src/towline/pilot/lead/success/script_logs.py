"""Tells what a queue's script has printed since its first step.

It prints to files, which native/launcher/script.c copies to the job's output only a moment later. So that output does
not show which words came before the step.
"""

import asyncio
import glob
import os
from pathlib import Path

from towline.batch.variables import file_name, known_id, user_of
from towline.pilot.lead.gang import Gang
from towline.pilot.node.success.words import holds_words
from towline.pilot.node.success.written_words import pieces_of


async def _logs_of(nodes: Gang) -> dict[str, Path]:
    """By name. One that lies outside the job's files may be missing."""
    spec, files, logs = nodes.launch.spec, nodes.own.files, dict[str, Path]()
    assert spec.queue
    job, in_folders = (
        known_id(spec, nodes.launch.incarnation.job, nodes.launch.level),
        spec.queue.names_in_folders or ("", ""),
    )
    for patterns in zip((spec.queue.output, spec.queue.error), in_folders, strict=True):
        own, in_folder = (file_name(each, spec, spec.queue, job, user_of(spec.env)) for each in patterns)
        for name in (os.path.join(spec.queue.directory, *each) for each in ([own], [own, in_folder])):
            paths = [files.cwd / each for each in await files.glob(glob.escape(name))]
            logs.update((name, path.resolve()) for path in paths if path.is_file())
    return {name: path for name, path in logs.items() if nodes.own.context.fence.may_read(bytes(path))}


async def sizes_of_logs(nodes: Gang) -> dict[str, int]:
    return {name: path.stat().st_size for name, path in (await _logs_of(nodes)).items()}


async def have_gained(text: str, sizes: dict[str, int], nodes: Gang) -> bool:
    for name, path in (await _logs_of(nodes)).items():
        await nodes.own.files.materialize(path)
        if name in sizes and await asyncio.to_thread(_holds_from, path, sizes[name], text):
            return True
    return False


def _holds_from(path: Path, start: int, text: str) -> bool:
    with path.open("rb") as file:
        return holds_words(pieces_of(file.fileno(), start, path.stat().st_size), text)
