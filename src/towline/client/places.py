"""Says in which folder of a directory of results a job's files go."""

import os
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from pathlib import Path

from towline.client.fetching.record import Owner, has_record, identity_of, is_earlier_try, load_record, tries_of
from towline.protocol.base import JobId, Refusal
from towline.protocol.jobs import JobStatus


def places_in(
    directory: Path, jobs: Sequence[JobStatus], legs: Mapping[JobId, Sequence[JobStatus]]
) -> dict[JobId, Path]:
    """A member's folder has its number, and any other job's its id. A job that cannot have that gets `job-ID`.

    So a member's folder passes only to a rerun of that job, and among the `legs` of its chain. A lone job goes to the
    directory itself, unless earlier fetches have filled that with folders.
    """
    of_legs = {job.id: {identity_of(leg) for leg in legs[job.id] if leg.id != job.id} for job in jobs}
    if len(jobs) == 1 and not _has_folders(directory, jobs[0], of_legs[jobs[0].id]):
        return {jobs[0].id: directory}
    rivals = defaultdict(list)
    for job in jobs:
        rivals[job.member].append(job)
    has_members = any(job.member is not None for job in jobs) or Owner.MEMBER in _owners_in(directory)
    places = {}
    for job in jobs:
        own, apart = directory / str(job.id if job.member is None else job.member), directory / f"job-{job.id}"
        if job.member is None:
            is_own = _owner_of(own) is Owner.JOB or _holds_any(own, of_legs[job.id])
            is_free = is_own or not (has_members or has_record(_real(apart)))
        else:
            is_free = _may_take(own, job, rivals[job.member], of_legs[job.id])
            if is_free and _owner_of(own) is Owner.JOB:
                raise Refusal(
                    f"{own} holds job {job.member}, so member {job.member} cannot go there. Choose another directory"
                )
        places[job.id] = own if is_free else apart
    return places


def _may_take(folder: Path, job: JobStatus, rivals: Sequence[JobStatus], of_legs: set[str]) -> bool:
    """Whether only this job, its legs and its earlier tries have been fetched to a member's folder, or will be."""
    identity, record = identity_of(job), load_record(_real(folder))
    holders = {each.job for real, each in record.written.items() if os.path.lexists(real)}
    others = holders - {identity, *of_legs} if record.owner is not Owner.JOB else set()  # the caller refuses a job's
    is_newest_try = all(each.id in (job.id, *job.rerun_of) for each in rivals)
    is_unrivalled = is_newest_try or (identity in holders and not any(job.id in each.rerun_of for each in rivals))
    return is_unrivalled and all(is_earlier_try(other, identity, tries_of(job)) for other in others)


def _holds_any(folder: Path, identities: Collection[str]) -> bool:
    if not identities or _owner_of(folder) is not Owner.UNKNOWN:
        return False
    return any(each.job in identities for each in load_record(_real(folder)).written.values())


def _has_folders(directory: Path, job: JobStatus, of_legs: set[str]) -> bool:
    """Whether earlier fetches have given this job, or its fellow members, folders in the directory."""
    if job.member is None:
        own, apart = directory / job.id, directory / f"job-{job.id}"
        return _owner_of(apart) is not None or _owner_of(own) is Owner.JOB or _holds_any(own, of_legs)
    may_be_its_own = _owner_of(directory / str(job.member)) is Owner.UNKNOWN and not has_record(_real(directory))
    return may_be_its_own or Owner.MEMBER in _owners_in(directory)


def _owners_in(directory: Path) -> Iterator[Owner | None]:
    return (_owner_of(folder) for folder in directory.glob("[0-9]*") if folder.name.isdecimal())


def _owner_of(folder: Path) -> Owner | None:
    return load_record(_real(folder)).owner if folder.is_dir() and has_record(_real(folder)) else None


def _real(path: Path) -> bytes:
    return os.path.realpath(os.fsencode(path))
