"""Brings a job's committed files back."""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

import msgspec

from towline.client.fetching.destination import Fetch, write_job
from towline.client.fetching.record import prune_records
from towline.client.session import Session
from towline.host.tasks import for_each
from towline.protocol.api import Pin
from towline.protocol.base import Refusal
from towline.protocol.jobs import JobStatus
from towline.protocol.snapshot import SNAPSHOT_VERSION, Snapshot
from towline.store.api import Reader
from towline.store.tree import Progress, Tree, read_tree

_PIN_S = 120.0
_JOBS_AT_ONCE = 8


@contextlib.asynccontextmanager
async def open_snapshot(session: Session, job: JobStatus) -> AsyncIterator[tuple[Reader, Snapshot]]:
    """Keeps the snapshot from being collected while it is read, should a newer checkpoint replace it."""
    assert job.snapshot
    pin = Pin(id=job.id, root=job.snapshot.root, for_s=_PIN_S)

    async def keep_pinned() -> None:
        while True:
            await asyncio.sleep(_PIN_S / 3)
            with contextlib.suppress(OSError, Refusal):  # if the data goes, the reading says so
                await session.leader.call(pin)

    await session.leader.call(pin)
    pinning = asyncio.create_task(keep_pinned())
    try:
        reader = session.store.reader(job.snapshot.sites)
        snapshot = msgspec.msgpack.decode(await reader.get_manifest(job.snapshot.root), type=Snapshot)
        if snapshot.version != SNAPSHOT_VERSION:
            raise Refusal(f"job {job.id} is stored in version {snapshot.version}: upgrade Towline to read it")
        yield reader, snapshot
    finally:
        pinning.cancel()


async def fetch(session: Session, job: JobStatus, directory: Path, progress: Progress | None) -> None:
    await fetch_all(session, [(job, directory)], progress)


async def fetch_all(
    session: Session, places: Sequence[tuple[JobStatus, Path]], progress: Progress | None, results: Path | None = None
) -> list[Path]:
    """Writes each job's files to its directory, and returns the user's files that were set aside.

    `results` is the directory that holds them all. What it held at submission is not copied into it again.
    """
    directories = [directory for _, directory in places] + ([results] if results else [])
    shared = Fetch(progress, results={os.path.realpath(os.fsencode(directory)) for directory in directories})
    set_aside: list[Path] = []

    async def fetch_one(place: tuple[JobStatus, Path]) -> None:
        set_aside.extend(await _write(session, shared, *place))

    await for_each(places, fetch_one, _JOBS_AT_ONCE)
    await asyncio.to_thread(prune_records)
    return set_aside


async def update_inputs(session: Session, job: JobStatus, directory: Path, progress: Progress | None) -> list[Path]:
    """Does to the input directory what the job did to its copy. Returns the files that were set aside."""
    return await _write(session, Fetch(progress, mirrors=True), job, directory) if job.snapshot else []


async def _write(session: Session, shared: Fetch, job: JobStatus, directory: Path) -> list[Path]:
    """Before the first checkpoint, what is committed is the inputs."""
    if not job.inputs:
        return []
    identity = f"{job.id} {job.submitted_at} {job.inputs.root}"
    reader = session.store.reader(job.inputs.sites)
    if not job.snapshot:
        inputs = await read_tree(reader, job.inputs.root)
        return await write_job(shared, reader, identity, inputs, inputs, directory)
    async with open_snapshot(session, job) as (output_reader, snapshot):
        output = await read_tree(output_reader, snapshot.files)
        # Only a tree that names the submitter's paths can be told apart from its inputs, so no other needs them.
        inputs = await read_tree(reader, job.inputs.root) if output.paths or shared.mirrors else Tree([])
        return await write_job(shared, output_reader, identity, inputs, output, directory)
