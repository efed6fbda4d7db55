"""Finds the files that a job has missed because they were made in its input directory after its submission.

The job's checkpoint or output says which names it has looked for in vain, and when (pilot/files/replica/sought.py).
"""

import asyncio
import contextlib
import os
from collections import deque
from collections.abc import Iterator, Sequence
from pathlib import Path

from towline.client.deliveries import may_be_delivered
from towline.client.download import open_snapshot
from towline.client.fetching.record import FetchedPaths
from towline.client.session import Session
from towline.host.tasks import for_each
from towline.protocol.base import JobId, Refusal
from towline.protocol.jobs import JobStatus
from towline.store.api import StoreError
from towline.store.tree import SOUGHT_NAME_BYTES, WAS_PUT, read_tree
from towline.store.tree_namespace import Namespace

_MOST_DIRECTORIES = 10_000
_JOBS_AT_ONCE = 8
_PATIENCE_S = 20.0  # for the stores. Their outage must not keep a command from giving the jobs' outcome


def directories_below(top: str, most: int) -> Iterator[tuple[str, list[str]]]:
    """Each with the names in it, the nearest first. Links are followed, since their targets went with the job."""
    todo, seen = deque([top]), set[tuple[int, int]]()
    while todo and len(seen) < most:
        with contextlib.suppress(OSError):
            status = os.stat(directory := todo.popleft())
            if (status.st_dev, status.st_ino) not in seen:
                seen.add((status.st_dev, status.st_ino))
                entries = list(os.scandir(directory))
                todo += (entry.path for entry in entries if entry.is_dir())
                yield directory, [entry.name for entry in entries]


def _changed_since(top: str, since_ns: int) -> dict[str, int]:
    """When each file or folder that may be new last changed."""
    changed: dict[str, int] = {}
    for directory, names in directories_below(top, _MOST_DIRECTORIES):
        with contextlib.suppress(OSError):
            has_news = os.stat(directory).st_ctime_ns >= since_ns
            for path in (f"{directory}/{name}" for name in names if has_news):
                with contextlib.suppress(OSError):
                    changed[path] = os.lstat(path).st_ctime_ns
    fetched = FetchedPaths(top)
    return {path: time_ns for path, time_ns in changed.items() if time_ns >= since_ns and path not in fetched}


async def missed_inputs(
    session: Session, jobs: Sequence[JobStatus], since: float | None, only_new_names: bool = False
) -> dict[JobId, list[Path]]:
    """Of the jobs whose input directory is on this machine. `since` is a Unix time before their submission."""
    jobs = [job for job in jobs if job.snapshot and job.input_path and job.user == session.network.identity.name]
    since_ns = int(1e9 * (since or min((job.submitted_at for job in jobs), default=0.0)))
    tops = {job.input_path for job in jobs}
    changed = {top: await asyncio.to_thread(_changed_since, top, since_ns) for top in tops}
    missed: dict[JobId, list[Path]] = {}

    async def look(job: JobStatus) -> None:
        from_ns, until_ns = 1e9 * (since or job.submitted_at), 1e9 * (job.ended_at or float("inf"))
        if late := {path: at_ns for path, at_ns in changed[job.input_path].items() if from_ns <= at_ns <= until_ns}:
            with contextlib.suppress(Refusal, StoreError):  # it has been removed, or its data is out of reach
                missed[job.id] = await _missed_by(session, job, late, only_new_names)

    with contextlib.suppress(TimeoutError, ConnectionError):
        async with asyncio.timeout(_PATIENCE_S):
            await for_each(jobs, look, _JOBS_AT_ONCE)
    return {job.id: missed[job.id] for job in jobs if missed.get(job.id)}


async def _missed_by(session: Session, job: JobStatus, late: dict[str, int], only_new_names: bool) -> list[Path]:
    assert job.inputs
    async with open_snapshot(session, job) as (reader, snapshot):
        output = await read_tree(reader, snapshot.files)
    paths = [
        path
        for path, made_ns in late.items()
        if made_ns <= output.sought.get(os.fsencode(os.path.basename(path))[:SOUGHT_NAME_BYTES], 0) < WAS_PUT
        and not may_be_delivered(path, job.deliveries)
    ]
    if not paths:
        return []
    had = Namespace(output), Namespace(await read_tree(reader, job.inputs.root))
    if only_new_names:
        names = {os.fsdecode(os.path.basename(path)) for each in had for path in each.entries}
        paths = [path for path in paths if os.path.basename(path) not in names]
    return [Path(path) for path in paths if not any(each.resolve(os.fsencode(path)) in each.entries for each in had)]
