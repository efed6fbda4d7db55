"""Tells the submitter if the cells that the coordinator has chosen may change a job's result."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from towline.client.session import Session
from towline.protocol.api import GetJobs
from towline.protocol.base import JobId, Refusal
from towline.protocol.cells import groups_of, warnings_on_cells
from towline.protocol.jobs import WRITABLE_VARIABLE, JobSpec, JobStatus

_PATIENCE_S = 20.0


async def warn_about_cells(session: Session, specs: Mapping[JobId, JobSpec], tell: Callable[[str], object]) -> None:
    """Once for all members that ask for the same. The jobs are acknowledged already, so an error changes nothing."""
    firsts: dict[str, JobId] = {}
    for id, spec in specs.items():
        if spec.cells and spec.ranks > 1 and (spec.cells.are_whole or spec.env.get(WRITABLE_VARIABLE)):
            firsts.setdefault(repr((groups_of(spec), spec.sites, spec.cells)), id)
    if firsts:
        with contextlib.suppress(OSError, asyncio.TimeoutError, Refusal):
            asking = session.leader.call(GetJobs(ids=list(firsts.values())), list[JobStatus])
            for job in await asyncio.wait_for(asking, _PATIENCE_S):
                for warning in warnings_on_cells(replace(specs[job.id], cells=job.cells)):
                    tell(f"job {job.id}: {warning}")
