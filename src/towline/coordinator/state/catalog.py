"""Finds jobs by their user and their name, whether they are archived or not, without reading any job's record."""

from collections import defaultdict
from collections.abc import Iterable, Iterator

import msgspec

from towline.protocol.base import JobId
from towline.protocol.job_names import name_of
from towline.protocol.jobs import JobSpec
from towline.protocol.queue_calls import caller_of, first_member_behind

_BLOCK = 1024


class Label(msgspec.Struct, array_like=True, gc=False):
    """What a job is found by. None of it ever changes."""

    number: int
    user: str
    name: str
    member: int | None
    alias: str
    array_id: JobId
    branched_from: JobId = ""

    @classmethod
    def of(cls, job: JobId, user: str, spec: JobSpec) -> "Label":
        alias, array_id = (spec.queue.alias, spec.queue.array_id) if spec.queue else ("", "")
        parent = spec.branchings[-1].parent if spec.branchings else ""
        return cls(number_of(job), user, spec.name, spec.member, alias, array_id, parent)


def number_of(word: str) -> int:
    """0, which no job has, unless the word is written as an id is."""
    return int(word) if word.isdecimal() and word.isascii() and len(word) < 20 and word[0] != "0" else 0


class Numbers:
    """A set of job numbers that lists them in order. It takes a bit for each."""

    def __init__(self) -> None:
        self._blocks: dict[int, int] = {}

    def __contains__(self, number: int) -> bool:
        return bool(self._blocks.get(number // _BLOCK, 0) >> number % _BLOCK & 1)

    def __len__(self) -> int:
        return sum(map(int.bit_count, self._blocks.values()))

    def add(self, number: int) -> None:
        self._blocks[number // _BLOCK] = self._blocks.get(number // _BLOCK, 0) | 1 << number % _BLOCK

    def discard(self, number: int) -> None:
        if bits := self._blocks.pop(number // _BLOCK, 0) & ~(1 << number % _BLOCK):
            self._blocks[number // _BLOCK] = bits

    def above(self, number: int) -> Iterator[JobId]:
        for block in sorted(block for block in self._blocks if block >= number // _BLOCK):
            yield from (str(each) for each in self._in_block(block) if each > number)

    def newest_first(self) -> Iterator[JobId]:
        for block in sorted(self._blocks, reverse=True):
            yield from map(str, reversed(self._in_block(block)))

    def _in_block(self, block: int) -> list[int]:
        digits = reversed(f"{self._blocks.get(block, 0):b}")
        return [number for number, digit in enumerate(digits, block * _BLOCK) if digit == "1"]


class Catalog:
    def __init__(self) -> None:
        self.all = Numbers()
        self._of_user: dict[str, Numbers] = defaultdict(Numbers)
        # Each job's member, by its number; and those by the user, the label's field, and what that field says.
        self._members: dict[tuple[str, str, str], dict[int, int | None]] = defaultdict(dict)

    def add(self, label: Label) -> None:
        self.all.add(label.number)
        self._of_user[label.user].add(label.number)
        for key in _keys(label):
            self._members[key][label.number] = label.member

    def discard(self, label: Label) -> None:
        self.all.discard(label.number)
        self._of_user[label.user].discard(label.number)
        for key in _keys(label):
            self._members[key].pop(label.number, None)
            if not self._members[key]:
                del self._members[key]

    def of_user(self, user: str) -> Numbers:
        return self._of_user.get(user, Numbers())

    def by_queue_id(self, user: str, word: str) -> list[JobId]:
        """The jobs that a batch script may mean by the word."""
        numbers = {each for field in ("alias", "repeated_alias", "array_id") for each in self._with(user, field, word)}
        if number_of(word) in self.of_user(user):
            numbers.add(int(word))
        return [str(number) for number in sorted(numbers)]

    def groups(self, user: str, words: Iterable[str]) -> Numbers:
        """The user's jobs that have one of the words as their name, or as their array's id."""
        numbers = Numbers()
        for word in set(words):
            for number in [*self._with(user, "name", word), *self._with(user, "array_id", word)]:
                numbers.add(number)
        return numbers

    def newest_by_name(self, user: str, words: Iterable[str]) -> dict[str, JobId]:
        """A name means the user's newest job that has it, so a member that was run again is found.

        The answer has every member of each array that one of the words names, or names a member of. It lacks a bare
        name whose newest job is a member, since that stands for no single job.
        """
        newest: dict[str, int] = {}
        for name in dict.fromkeys(name for word in words for name in (word, word.rsplit(":", 1)[0])):
            if (first := number_of(first_member_behind(name))) in self._with(user, "array_id", str(first)):
                newest[name] = first
            for field in ("name", "alias"):
                members = self._with(user, field, name)
                numbers = sorted(members)
                for member, number in dict(zip(map(members.get, numbers), numbers, strict=True)).items():
                    word = name_of(name, member)
                    if member is not None or number == numbers[-1]:
                        newest[word] = max(number, newest.get(word, 0))
        return {word: str(number) for word, number in newest.items()}

    def _with(self, user: str, field: str, word: str) -> dict[int, int | None]:
        return self._members.get((user, field, word), {})


def _keys(label: Label) -> Iterator[tuple[str, str, str]]:
    yield label.user, "name", label.name
    if label.alias:  # to a user, that of a call which branches have repeated means the parent's job
        is_repeated = label.branched_from and int(caller_of(label.alias)) <= int(label.branched_from)
        yield label.user, "repeated_alias" if is_repeated else "alias", label.alias
    if label.array_id:
        yield label.user, "array_id", label.array_id
