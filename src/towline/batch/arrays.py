"""The members of an array, as the queues write them."""

import re

MAX_MEMBERS = 5_000


def parse_array(text: str) -> tuple[list[int], int | None]:
    """The members, and how many may run at once if `%N` follows them."""
    members, sign, limit = text.partition("%")
    if sign and not re.fullmatch(r"\s*[1-9][0-9]{0,8}\s*", limit):
        raise ValueError(f"in {text!r}, % must be followed by how many members may run at once, as in 1-300%20")
    return parse_members(members), int(limit) if sign else None


def parse_members(text: str) -> list[int]:
    """`1-300`, `1,5,9-12`, or with a step `0-100:10`."""
    members: list[int] = []
    for part in text.split(","):
        if not (found := re.fullmatch(r"\s*(\d{1,9})(?:\s*-\s*(\d{1,9})(?::([1-9]\d{0,8}))?)?\s*", part)):
            raise ValueError(f"{text!r} is not a list of members: write it as 1-300 or 1,5,9-12")
        span = range(int(found[1]), int(found[2] or found[1]) + 1, int(found[3] or 1))
        if not span:
            raise ValueError(f"the range {part.strip()} runs backwards")
        if len(members) + len(span) > MAX_MEMBERS:
            raise ValueError(f"an array may have {MAX_MEMBERS:,} members at most")
        members += span
    if len(set(members)) < len(members):
        raise ValueError(f"{text!r} names a member twice")
    return members
