"""Whose files a job's own come after. Such a file is neither the user's nor a rival's, wherever it has been fetched."""

from typing import NamedTuple

from towline.client.fetching.record import tries_of, try_named
from towline.client.session import Session
from towline.protocol.api import GetSubmitted
from towline.protocol.base import JobId
from towline.protocol.jobs import JobStatus
from towline.store.tree import Lineage, Tree


class Forerunners(NamedTuple):
    ids: set[JobId]
    replaced: list[str]  # as `is_earlier_try` takes them: those whose changes the job is meant to do without


async def forerunners_of(session: Session, job: JobStatus, inputs: Tree) -> Forerunners:
    """The jobs that it has had, all their earlier tries and its own, and what those tries have submitted.

    The tries must stay out of `inputs.had`. That says whose changes the inputs hold, so receipts would skip lines.
    """
    lineage, had = inputs.lineage or Lineage(0), set(map(str, inputs.had))
    parents = {str(id) for ids in lineage.parents.values() for id in ids}  # a branch does not replace its parent
    tries = {*job.rerun_of, *(str(id) for ids in lineage.tries.values() for id in ids)}
    times_at = dict[JobId, float]()
    if asked := sorted(tries - parents):
        times_at = await session.leader.call(GetSubmitted(ids=asked), dict[JobId, float])
    others = (try_named(id, at) for id, at in times_at.items() if id not in had and id != job.id)
    return Forerunners(had | tries | times_at.keys(), [*tries_of(job), *others])
