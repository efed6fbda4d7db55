"""How Slurm's commands print a date: in the caller's time zone, and as its SLURM_TIME_FORMAT asks."""

import re
from collections.abc import Mapping
from datetime import datetime, timezone

DATE_FIELDS = ("SubmitTime", "StartTime", "EndTime")  # of a row
LOCAL_TIME_FORMAT = "%s %z %Z"  # for the command `date`
_STANDARD = "%Y-%m-%dT%H:%M:%S"
_NEAR_DAYS = {-1: "Ystday %H:%M", 0: "%H:%M:%S", 1: "Tomorr %H:%M"} | dict.fromkeys(range(2, 7), "%a %H:%M")


def date_text(at: datetime, now: datetime, env: Mapping[str, str]) -> str:
    """Both times are in the caller's zone."""
    pattern, days = env.get("SLURM_TIME_FORMAT", ""), (at.date() - now.date()).days
    if pattern == "relative":
        pattern = _NEAR_DAYS.get(days, "%-d %b %Y" if abs(days) > 365 else "%-d %b %H:%M")
    elif "%" not in pattern:
        pattern = _STANDARD
    # strftime would compute %s in the zone of this process.
    return at.strftime(re.sub("%.", lambda code: str(int(at.timestamp())) if code[0] == "%s" else code[0], pattern))


def read_local_time(line: str) -> datetime:
    """Reads what `date` prints for LOCAL_TIME_FORMAT. Raises ValueError."""
    seconds, offset, name = line.split(" ")
    ahead = datetime.strptime(offset, "%z").utcoffset()
    assert ahead is not None
    return datetime.fromtimestamp(int(seconds), timezone(ahead, name))
