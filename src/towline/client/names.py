"""Turns the words by which a user names jobs into jobs."""

import re
from collections.abc import Sequence

from towline.client.session import Session
from towline.client.units import parse_members
from towline.protocol.api import GetJobs
from towline.protocol.base import Refusal
from towline.protocol.job_names import name_of
from towline.protocol.jobs import JobStatus

NUMBERS = r"\d[\d,-]*"


def expand_names(word: str) -> list[str]:
    """One name for each job in an id, a range such as 7-306, `last`, NAME, or NAME:MEMBERS such as gyre:1-300."""
    name, colon, numbers = word.rpartition(":")
    if not re.fullmatch(NUMBERS, numbers):
        return [word]
    try:
        return [f"{name}{colon}{number}" for number in parse_members(numbers)]
    except ValueError:
        raise Refusal(f"{word!r} is not a job's id or name, or a range of up to 5,000", "invalid") from None


async def find_jobs(session: Session, names: Sequence[str]) -> dict[str, JobStatus]:
    """Returns the jobs, keyed by the given names. Raises Refusal for a name that matches no job."""
    found = {"last": await session.job("last")} if "last" in names else {}
    ids = [name for name in dict.fromkeys(names) if name.isdecimal()]
    others = [name for name in dict.fromkeys(names) if not name.isdecimal() and name != "last"]
    for job in await session.leader.call(GetJobs(ids=ids), list[JobStatus]) if ids else ():
        found[job.id] = job
    for job in await session.leader.call(GetJobs(ids=others), list[JobStatus]) if others else ():
        found[name_of(job.name, job.member)] = job
    return {name: found[name] for name in names}
