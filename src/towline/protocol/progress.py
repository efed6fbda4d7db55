"""How a job gets on: what its time has gone to, and what it has last printed. No promise or decision rests on these."""

from typing import Literal

import msgspec

LostTo = Literal["needs", "queued", "held", "starting", "saving", "redone", "outage", "stuck", "spanning", "unrecorded"]
TimeUse = Literal["work"] | LostTo
MAX_LINE_CHARS = 160

USE_WORDS: dict[TimeUse, str] = {
    "work": "working",
    "needs": "waiting for other jobs",
    "queued": "queued",
    "held": "held",
    "starting": "starting",
    "saving": "saving",
    "redone": "rolled back",
    "outage": "cut off",
    "stuck": "stuck",
    "spanning": "spanning sites",
    "unrecorded": "unrecorded",
}


class TimeSpent(msgspec.Struct, gc=False):
    """`work_s` and all of `lost_s` add up to `age_s`, which runs from the submission until the end or now."""

    age_s: float
    work_s: float  # the run time that it has not lost again
    lost_s: dict[LostTo, float]
    now: TimeUse | None = None  # what its time goes to at present. None once it has ended
    now_for_s: float = 0.0


class PrintedLine(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    at: float  # a Unix time on its node. An age would be wrong in a report that is sent again hours later
    text: str


class LastOutput(msgspec.Struct, gc=False):
    """The last line that any of the job's processes has written to stdout or stderr, whether or not it has counted."""

    text: str
    at: float  # Unix time
    age_s: float  # now, or at the job's end
    silent_s: float  # the job's work since then
