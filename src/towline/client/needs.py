"""Reads `needs` and `input_from`, and turns the names in them into ids."""

import os
import re
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

from towline.client.names import NUMBERS, expand_names
from towline.client.placeholders import Values, fill
from towline.protocol.base import JobId, Refusal
from towline.protocol.jobs import InputFrom, JobSpec, JobStatus
from towline.store.tree_patterns import Patterns

_INPUT_FROM = re.compile(rf"(?P<jobs>{NUMBERS}|last|[^:]+(?::{NUMBERS}(?=:))?):(?P<pattern>[^:]+)(?::(?P<to>.+))?")
_FROM = re.compile(r"\{from(:[^{}]*)?\}")


@dataclass
class _Taken:
    names: list[str]
    pattern: str
    directory: str  # with its placeholders


class Needs:
    """The jobs that one member waits for, and the files that it takes from them."""

    def __init__(self, needs: Sequence[str | int], input_from: Sequence[str], values: Values) -> None:
        self._values = values
        self._taken = [self._read(text) for text in input_from]
        self.names = [name for word in needs for name in expand_names(fill(str(word), values))]
        self.names += [name for taken in self._taken for name in taken.names]

    def _read(self, text: str) -> _Taken:
        hidden = _FROM.sub(lambda found: f"\0{(found[1] or '').replace(':', '')}\0", text)  # it is filled in later
        if not (found := _INPUT_FROM.fullmatch(fill(hidden, self._values))):
            raise Refusal(
                f"{text!r} does not say which files to take from which jobs. Write such as 1-300:*.nc:m{{from}}"
            )
        if "\0" in found["jobs"] + found["pattern"]:
            raise Refusal(f"in {text!r}, {{from}} may stand only in the directory, after the second colon")
        Patterns([found["pattern"]])
        return _Taken(expand_names(found["jobs"]), found["pattern"], found["to"] or ".")

    def put_into(self, spec: JobSpec, jobs: dict[str, JobStatus]) -> None:
        spec.needs = list(dict.fromkeys(jobs[name].id for name in self.names))
        spec.input_from = []
        for taken in self._taken:
            by_directory: dict[str, list[JobId]] = defaultdict(list)
            for job in (jobs[name] for name in taken.names):
                by_directory[_directory_for(taken.directory, job)].append(job.id)
            spec.input_from += [
                InputFrom(jobs=ids, pattern=taken.pattern, directory=to) for to, ids in by_directory.items()
            ]


def _directory_for(text: str, giver: JobStatus) -> str:
    values = {"from": giver.id if giver.member is None else str(giver.member)}
    text = re.sub("\0([^\0]*)\0", lambda form: fill(f"{{from{':' * bool(form[1])}{form[1]}}}", values), text)
    if (directory := os.path.normpath(text)).startswith("/") or directory.split("/")[0] == "..":
        raise Refusal(f"files from other jobs go into the working directory, and {text} lies outside it")
    return directory
