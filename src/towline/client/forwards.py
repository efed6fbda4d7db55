"""The directory that a job was submitted from only moves forwards.

Later jobs start from that directory, and tell the user's changes from other jobs' by the files' times. An old leg's
files that arrive after a later leg has replaced or removed them would pass for the user's.
"""

import os
from collections.abc import Sequence
from pathlib import Path

from towline.client.download import jobs_had_by
from towline.client.names import all_jobs
from towline.client.session import Session
from towline.protocol.base import Refusal
from towline.protocol.jobs import JobStatus


async def refuse_old_legs(session: Session, places: Sequence[tuple[JobStatus, Path]]) -> None:
    """A follower that has failed does not count, since its user may well go back to the leg before it."""
    for job, place in places:
        if job.ended_at is None or os.path.realpath(place) != job.input_path:
            continue
        later = (each for each in await all_jobs(session, int(job.id)) if _may_follow(each, job))
        # The members of an array share their inputs. The newest comes first, since it mostly has the others' changes.
        for other in reversed({each.inputs.root: each for each in later if each.inputs}.values()):
            if job.id in await jobs_had_by(session, other):
                raise Refusal(
                    f"job {other.id} has gone on from job {job.id}, and the directory that they were submitted from"
                    f" only moves forwards. Fetch job {other.id} there, which brings the changes of both, or"
                    f" fetch job {job.id} to another directory",
                    "old_leg",
                )


def _may_follow(other: JobStatus, job: JobStatus) -> bool:
    """A job's files are newer than these once it has completed, or while it delivers them to this very directory."""
    places = (os.path.realpath(each.directory) for each in other.deliveries)
    if other.ended_at is None:
        return other.input_path == job.input_path and job.input_path in places
    return other.input_path == job.input_path and other.state == "completed" and other.ended_at > (job.ended_at or 0.0)
