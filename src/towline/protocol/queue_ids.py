"""How scripts and the queues' commands name jobs. Every place reads such a word here, so that it means the same."""

import re
from typing import NamedTuple

from towline.protocol.base import JobId
from towline.protocol.queue_calls import first_member_behind

_SPAN = r"(\d{1,9})(?:-(\d{1,9})(?::([1-9]\d{0,8}))?)?"
_ID = re.compile(
    rf"(?P<job>\d{{1,19}})(?:_(?P<member>\d{{1,9}})|_\*|_?\[(?P<spans>{_SPAN}(?:,{_SPAN})*)?(?:%\d+)?\])?"
    r"(?:\.(?P<step>.*))?",
    re.ASCII,
)


class QueueId(NamedTuple):
    job: str  # a job's id, an array's, or an alias
    members: tuple[range, ...] = ()  # none: all
    step: str = ""  # what follows a dot: a step of Slurm's, or a server of PBS's

    def has(self, member: int | None) -> bool:
        return not self.members or (member is not None and any(member in span for span in self.members))

    def names(self, job: JobId, array_id: str, member: int | None, alias: str = "") -> bool:
        if first := first_member_behind(self.job):
            return job in (first, self.job)
        if self.members:
            return self.job == array_id and self.has(member)
        return self.job in (job, alias, array_id)


def parse_id(word: str) -> QueueId:
    """Such as 7, 7_2, 7_[1-3,5], 7_*, 7.batch, 7[2].server or 7[]. Any other word stays whole, as a name."""
    if not (found := _ID.fullmatch(word)):
        return QueueId(word)
    spans = re.findall(_SPAN, found["member"] or found["spans"] or "")
    members = tuple(range(int(first), int(last or first) + 1, int(step or 1)) for first, last, step in spans)
    return QueueId(found["job"], members, found["step"] or "")


def split_ids(text: str) -> list[str]:
    """At the commas outside brackets."""
    return re.findall(r"(?:\[[^][]*\]|[^,])+", text)
