"""Where a job's processes are in their code, for `towline stacks` and for the reason of a crash."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

import msgspec

from towline.protocol.base import Incarnation, Message, Record
from towline.protocol.job_names import as_ranges

NO_STACKS = "no_stacks"  # the code with which GetStacks is refused
_FRAMES_IN_A_SENTENCE = 6


class GetStacks(Message):
    """-> list[Stack]. From a job's owner to its lead proxy, and from that to each node."""

    incarnation: Incarnation


class Frame(msgspec.Struct, frozen=True):
    function: str  # empty if the binary has no symbol for it
    place: str  # `model.f90:12`, or without debugging information `model+0x4a10`, or only a library's name

    def __str__(self) -> str:
        return f"{self.function} ({self.place})" if self.function else self.place


class Stack(Record):
    """The same stack in one or more ranks."""

    ranks: list[int]  # empty for what is no rank, such as a batch script
    of: str  # the launched step of those ranks, or the name of what is no rank
    program: str
    is_main_thread: bool = True
    frames: list[Frame] = []  # the innermost first
    problem: str = ""  # why there are no frames

    @property
    def who(self) -> str:
        ranks = f"rank{'s' * (len(self.ranks) > 1)} {as_ranges(map(str, self.ranks))}" if self.ranks else ""
        return " of ".join(filter(None, (ranks, self.of)))


def in_a_sentence(frames: Sequence[Frame]) -> str:
    return "in " + ", called from ".join(map(str, frames[:_FRAMES_IN_A_SENTENCE]))


def merged(stacks: Iterable[Stack]) -> list[Stack]:
    """Ranks that differ from most come first, since the others usually wait for them."""
    equal = defaultdict[object, list[Stack]](list)
    for each in stacks:
        equal[each.of, each.program, each.is_main_thread, each.problem, *each.frames].append(each)
    joined = (
        msgspec.structs.replace(same[0], ranks=sorted({rank for each in same for rank in each.ranks}))
        for same in equal.values()
    )
    return sorted(joined, key=lambda each: (not each.ranks, not each.is_main_thread, len(each.ranks), each.ranks))
