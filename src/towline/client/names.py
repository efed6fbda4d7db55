"""Turns the words by which a user names jobs into jobs. A word that has two readings is refused."""

import re
from collections.abc import Iterable, Sequence
from numbers import Integral

from towline.batch.arrays import parse_members
from towline.client.session import Session
from towline.protocol.api import GetJobs
from towline.protocol.base import JobId, Refusal
from towline.protocol.job_names import as_ranges, name_of
from towline.protocol.jobs import JobStatus
from towline.protocol.queue_calls import first_members_id, is_alias

NUMBERS = r"\d[\d,-]*"


def listed(words: str | Iterable[str]) -> list[str]:
    """A lone string is a list of one, never of its characters. An id may be given as a number."""
    return [str(word) for word in ([words] if isinstance(words, str | Integral) else words)]


def expand_names(word: str) -> list[str]:
    """One name for each job in an id, a range such as 7-306, `last`, NAME, or NAME:MEMBERS such as gyre:1-300.

    It is empty for what only looks like a range, such as 2027-01-03.
    """
    name, colon, numbers = word.rpartition(":")
    if not re.fullmatch(NUMBERS, numbers):
        return [word]
    try:
        return [f"{name}{colon}{number}" for number in parse_members(numbers)]
    except ValueError:
        return [word] if re.fullmatch(r"[1-9]\d*", word) else []


def may_be_a_name(word: str, *, destructive: bool = False) -> bool:
    """Whether the word, which reads as something else, has to be tried as a job's name too.

    A lone id and `last` always mean what scripts rely on, unless taking them wrongly would be `destructive`.
    """
    return expand_names(word) != [word] or (destructive and (word.isdecimal() or word == "last"))


async def read_words(session: Session, words: Iterable[str], *, destructive: bool = False) -> dict[str, list[str]]:
    """Each word's ids and names, one for each job. A number is an id if the job of that name is listed by its own."""
    meanings = {word: expand_names(word) for word in words}
    doubtful = {word for word in meanings if may_be_a_name(word, destructive=destructive)}
    for job in await _find_any(session, doubtful, as_names=True):
        if (word := name_of(job.name, job.member)) in doubtful and not (word.isdecimal() and job.id in meanings):
            if others := {each.id for each in await _find_any(session, meanings[word])} - {job.id}:
                first = min(others, key=int)
                raise Refusal(
                    f"{word!r} is the name of job {job.id}, and also stands for {as_ranges(others)}. Write {job.id} if"
                    f" you mean that job, or else give each id as a range of one, such as {first}-{first}",
                    "ambiguous",
                )
            meanings[word] = [job.id]
    for word, names in meanings.items():
        if not names:
            raise Refusal(f"{word!r} is not a job's id or name, or a range of up to 5,000", "invalid")
    return meanings


async def find_jobs(session: Session, names: Sequence[str], *, missing_ok: bool = False) -> dict[str, JobStatus]:
    """Returns the jobs, keyed by the given names. Raises Refusal for a name that matches no job."""

    async def find(words: list[str]) -> list[JobStatus]:
        return await session.leader.call(GetJobs(ids=words, missing_ok=missing_ok), list[JobStatus]) if words else []

    unique = dict.fromkeys(names)
    numbered = sorted(await find([name for name in unique if name.isdecimal()]), key=lambda job: int(job.id))
    found = {job.name: job for job in numbered if job.member is None and job.name.isdecimal()}  # such as 20270106
    found |= {word: job for job in numbered for word in (first_members_id(job.id), job.alias, job.id)}
    for job in await find([name for name in unique if not name.isdecimal() and name != "last"]):
        found[name_of(job.name, job.member)] = found[name_of(job.alias, job.member)] = job
    for job in await find(["last"] if "last" in unique else []):
        found["last"] = job
    return {name: found[name] for name in unique if name in found}


async def all_jobs(
    session: Session, after: int = 0, *, unended: bool = False, groups: list[str] | None = None
) -> list[JobStatus]:
    """Those that the caller may see, narrowed as in `GetJobs`."""
    jobs = list[JobStatus]()
    while page := await session.leader.call(GetJobs(after=after, unended=unended, groups=groups), list[JobStatus]):
        jobs += page
        after = max(int(job.id) for job in page)
    return jobs


async def jobs_of_groups(session: Session, groups: set[str]) -> list[JobStatus]:
    """The caller's own jobs that have one of these names or array ids, and the other members of their arrays."""
    jobs = await all_jobs(session, groups=sorted(groups)) if groups else []
    arrays = {job.array_id for job in jobs if job.array_id}
    return jobs if arrays <= groups else await all_jobs(session, groups=sorted(groups | arrays))


async def find_ids(session: Session, names: Sequence[str]) -> list[JobId]:
    """A request that changes a job names it by its id, since it may be repeated when a name means a newer job."""
    found = await find_jobs(session, [name for name in names if not name.isdecimal() or is_alias(name)])
    return list(dict.fromkeys(found[name].id if name in found else name for name in names))


async def _find_any(session: Session, words: Iterable[str], *, as_names: bool = False) -> list[JobStatus]:
    if not (ids := list(words)):
        return []
    try:
        return await session.leader.call(GetJobs(ids=ids, missing_ok=True, as_names=as_names), list[JobStatus])
    except Refusal as refusal:
        if refusal.code != "unknown_job":  # which comes from a coordinator that has yet to be upgraded
            raise
        return []
