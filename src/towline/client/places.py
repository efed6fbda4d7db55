"""Says in which folder of a directory of results a job's files go."""

import os
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path

from towline.client.fetching.record import Owner, has_record, identity_of, is_earlier_try, load_record, tries_of
from towline.protocol.base import JobId, Refusal
from towline.protocol.jobs import JobStatus


def places_in(directory: Path, jobs: Sequence[JobStatus]) -> dict[JobId, Path]:
    """A member's folder has its number, and any other job's its id. A job that cannot have that gets `job-ID`.

    So a member's folder passes only to a rerun of that job. A lone job goes to the directory itself,
    unless earlier fetches have filled that with folders.
    """
    if len(jobs) == 1 and not _has_folders(directory, jobs[0]):
        return {jobs[0].id: directory}
    rivals = defaultdict(list)
    for job in jobs:
        rivals[job.member].append(job)
    has_members = any(job.member is not None for job in jobs) or Owner.MEMBER in _owners_in(directory)
    places = {}
    for job in jobs:
        own, apart = directory / str(job.id if job.member is None else job.member), directory / f"job-{job.id}"
        if job.member is None:
            is_free = _owner_of(own) is Owner.JOB or not (has_members or has_record(_real(apart)))
        else:
            is_free = _may_take(own, job, rivals[job.member])
            if is_free and _owner_of(own) is Owner.JOB:
                raise Refusal(
                    f"{own} holds job {job.member}, so member {job.member} cannot go there. Choose another directory"
                )
        places[job.id] = own if is_free else apart
    return places


def _may_take(folder: Path, job: JobStatus, rivals: Sequence[JobStatus]) -> bool:
    """Whether only this job and its earlier tries have been fetched to a member's folder, or are to be now."""
    identity, record = identity_of(job), load_record(_real(folder))
    holders = {each.job for real, each in record.written.items() if os.path.lexists(real)}
    others = holders - {identity} if record.owner is not Owner.JOB else set()  # the caller refuses a plain job's
    is_newest_try = all(each.id in (job.id, *job.rerun_of) for each in rivals)
    is_unrivalled = is_newest_try or (identity in holders and not any(job.id in each.rerun_of for each in rivals))
    return is_unrivalled and all(is_earlier_try(other, identity, tries_of(job)) for other in others)


def _has_folders(directory: Path, job: JobStatus) -> bool:
    """Whether earlier fetches have given this job, or its fellow members, folders in the directory."""
    if job.member is None:
        return _owner_of(directory / f"job-{job.id}") is not None or _owner_of(directory / job.id) is Owner.JOB
    may_be_its_own = _owner_of(directory / str(job.member)) is Owner.UNKNOWN and not has_record(_real(directory))
    return may_be_its_own or Owner.MEMBER in _owners_in(directory)


def _owners_in(directory: Path) -> Iterator[Owner | None]:
    return (_owner_of(folder) for folder in directory.glob("[0-9]*") if folder.name.isdecimal())


def _owner_of(folder: Path) -> Owner | None:
    return load_record(_real(folder)).owner if folder.is_dir() and has_record(_real(folder)) else None


def _real(path: Path) -> bytes:
    return os.path.realpath(os.fsencode(path))
