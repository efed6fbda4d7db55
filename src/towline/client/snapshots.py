"""Reads what is stored of a job."""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import TypeVar

from msgspec.structs import replace

from towline.client.session import Session
from towline.protocol.api import Pin
from towline.protocol.base import JobId, Refusal
from towline.protocol.jobs import JobStatus
from towline.protocol.snapshot import Snapshot, decode_snapshot
from towline.store.api import Reader, StoreError
from towline.store.tree import Tree, read_tree

_PIN_S, _UNPIN_PATIENCE_S = 120.0, 1.0

T = TypeVar("T")


@contextlib.asynccontextmanager
async def open_snapshot(session: Session, job: JobStatus) -> AsyncIterator[tuple[Reader, Snapshot]]:
    """Keeps the snapshot from being collected while it is read, should a newer checkpoint replace it."""
    assert job.snapshot
    pin = Pin(id=job.id, root=job.snapshot.root, for_s=_PIN_S, reader=secrets.token_hex(8))

    async def keep_pinned() -> None:
        while True:
            await asyncio.sleep(_PIN_S / 3)
            with contextlib.suppress(OSError, Refusal):  # if the data is collected, the read reports that
                await session.leader.call(pin, dict)

    session.store.avoid(await session.leader.call(pin, dict[str, list[int]]))
    pinning = asyncio.create_task(keep_pinned())
    try:
        reader = session.store.reader(job.snapshot.sites)
        payload = await reader.get_manifest(job.snapshot.root)
        yield reader, decode_snapshot(f"the stored data of job {job.id}", payload)
    finally:
        pinning.cancel()
        with contextlib.suppress(OSError, Refusal):  # or it would hold its room after it has been replaced or removed
            await asyncio.wait_for(session.leader.call(replace(pin, for_s=0.0), dict), _UNPIN_PATIENCE_S)


async def at_newest(session: Session, job: JobStatus, read: Callable[[JobStatus], Awaitable[T]]) -> tuple[JobStatus, T]:
    """Calls `read`, and again with the job's new status if its checkpoint was replaced before it could be opened."""
    while True:
        try:
            return job, await read(job)
        except Refusal as refusal:
            if refusal.code != "gone" or (newer := await session.job(job.id)).snapshot == job.snapshot:
                raise
            job = newer


async def jobs_had_by(session: Session, job: JobStatus) -> list[JobId]:
    try:
        inputs = await read_tree(session.store.reader(job.inputs.sites), job.inputs.root) if job.inputs else Tree([])
    except StoreError as error:
        if error.code != "lost":  # a fetch then takes each file for one that the job wrote
            raise
        return []
    return list(map(str, inputs.had))
