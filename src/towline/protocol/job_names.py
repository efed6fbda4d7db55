"""The ways to name a job: its id, `last`, NAME:MEMBER for a member of an array, and NAME for any other job."""

import re
from collections.abc import Iterable

from towline.protocol.base import JobId


def name_of(name: str, member: int | None) -> str:
    return name if member is None else f"{name}:{member}"


def is_given_id(word: str, next_id: int) -> bool:
    """Whether some job has this id, or had it."""
    return bool(re.fullmatch(r"[1-9][0-9]{0,18}", word)) and int(word) < next_id


def as_ranges(ids: Iterable[JobId]) -> str:
    """Such as 1-300,307."""
    runs: list[list[int]] = []
    for number in sorted(map(int, ids)):
        if runs and runs[-1][1] == number - 1:
            runs[-1][1] = number
        else:
            runs.append([number, number])
    return ",".join(str(first) if first == last else f"{first}-{last}" for first, last in runs)
