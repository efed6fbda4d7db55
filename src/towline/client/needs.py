"""Reads `needs` and `input_from`, and turns the names in them into ids."""

import os
import re
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import msgspec
from blake3 import blake3

from towline.batch.request import Request
from towline.client.fetching.receipts import ids_in
from towline.client.fetching.record import identity_of, load_record, written_by_runs
from towline.client.names import NUMBERS
from towline.client.placeholders import Values, fill
from towline.protocol.base import JobId, Refusal
from towline.protocol.jobs import ENDED, InputFrom, JobSpec, JobStatus
from towline.protocol.queue_ids import parse_id
from towline.protocol.queue_job import Ending, Received, dependencies_of
from towline.store.tree_patterns import Patterns

_PATTERN = r"(?:[^:]|:[\d?*]{1,2}:[\d?*]{1,2})+"  # with the colons of a time of day, as in WRF's names
_INPUT_FROM = re.compile(rf"(?P<jobs>{NUMBERS}|last|[^:]+(?::{NUMBERS}(?=:))?):(?P<pattern>{_PATTERN})(?::(?P<to>.+))?")
_FROM = re.compile(r"\{from(:[^{}]*)?\}")
_ANY: Ending = "any"


@dataclass
class _Taken:
    word: str
    pattern: str
    directory: str  # with its placeholders


class Needs:
    """The jobs that one member waits for, and the files that it takes from them."""

    def __init__(
        self, needs: Sequence[str | int], input_from: Sequence[str], values: Values, request: Request | None = None
    ) -> None:
        self._values = values
        self.is_singleton = bool(request and request.is_singleton)
        self._follows = request.follows if request else {}
        self._taken = [self._read(text) for text in input_from]
        self.words = [*(fill(str(word), values) for word in needs), *(taken.word for taken in self._taken)]
        self._plain_words = list(self.words)
        self._followed_words = [parse_id(word).job for word in self._follows]
        self.words += self._followed_words
        # Whether a job has ended in that way, and the input directory is past it. It is then not followed.
        self.is_settled: Callable[[JobId, Ending], bool] = lambda id, ending: False

    @property
    def id(self) -> str:
        """A hash of what the user wrote, which stays the same when a needed job is removed."""
        endings = [self._follows] * bool(self._follows)
        return blake3(msgspec.msgpack.encode([self.words, self._taken, *endings])).hexdigest(16)

    @property
    def has_dependency(self) -> bool:
        return self.is_singleton or bool(self._follows)

    def drop_met(self, is_met: Callable[[str, Ending], bool]) -> bool:
        """Leaves out those of the script's dependencies, so that their jobs are not looked up. Returns whether any."""
        before, self._follows = self._follows, {w: end for w, end in self._follows.items() if not is_met(w, end)}
        self._followed_words = [parse_id(word).job for word in self._follows]
        self.words = [*self._plain_words, *self._followed_words]
        return self._follows != before

    def groups(self, spec: JobSpec) -> list[str]:
        """The names and the array ids of the jobs that the script's dependencies may mean."""
        return [*self._followed_words, *[spec.name] * self.is_singleton]

    def _read(self, text: str) -> _Taken:
        hidden = _FROM.sub(lambda found: f"\0{(found[1] or '').replace(':', '')}\0", text)  # it is filled in later
        if not (found := _INPUT_FROM.fullmatch(fill(hidden, self._values))):
            raise Refusal(
                f"{text!r} does not say which files to take from which jobs. Write such as 1-300:*.nc:m{{from}}"
            )
        if "\0" in found["jobs"] + found["pattern"]:
            raise Refusal(f"in {text!r}, {{from}} may stand only in the directory, after the second colon")
        Patterns([found["pattern"]])
        return _Taken(found["jobs"], found["pattern"], found["to"] or ".")

    def put_into(
        self,
        spec: JobSpec,
        jobs: dict[str, list[JobStatus]],
        own: Sequence[JobStatus] = (),
        received: Received | None = None,
        written: Sequence[Received] = (),
    ) -> None:
        """`jobs` has those of each of `words`. `own` are the user's jobs of the `groups`.

        With a dependency, `received` is what the input directory has had, and `written` the folders of `--writes`.
        """
        if spec.queue:
            spec.queue.follows, groups = dependencies_of(
                ([each.id for each in _named_by(word, jobs, own)], ending) for word, ending in self._follows.items()
            )
            spec.queue.one_must_fail = [ids for ids in groups if not any(self.is_settled(id, "notok") for id in ids)]
            undecided = {id for ids in spec.queue.one_must_fail for id in ids}
            namesakes = _namesakes(spec, own, received, written) if self.is_singleton and received else []
            follows = dict.fromkeys(namesakes, _ANY) | spec.queue.follows
            spec.queue.follows = {
                id: ending for id, ending in follows.items() if id in undecided or not self.is_settled(id, ending)
            }
        named = (job.id for word in self._plain_words for job in jobs[word])
        spec.needs = list(dict.fromkeys((*named, *(spec.queue.follows if spec.queue else ()))))
        spec.input_from = []
        for taken in self._taken:
            by_directory: dict[str, list[JobId]] = defaultdict(list)
            for job in jobs[taken.word]:
                by_directory[_directory_for(taken.directory, job)].append(job.id)
            spec.input_from += [
                InputFrom(jobs=ids, pattern=taken.pattern, directory=to) for to, ids in by_directory.items()
            ]


def _named_by(word: str, jobs: dict[str, list[JobStatus]], own: Sequence[JobStatus]) -> list[JobStatus]:
    id = parse_id(word)
    members = _meant(id.job, jobs[id.job], own)
    named = [each for each in members if id.has(each.member)]
    if members and not named:
        raise Refusal(f"you have no job {word[:80]}", "unknown_job")
    return named


def _meant(word: str, named: list[JobStatus], own: Sequence[JobStatus]) -> list[JobStatus]:
    """To a queue, the id of an array's first member stands for all of them. Each one's newest try is meant."""
    tries = sorted((each for each in own if each.array_id == word), key=lambda each: int(each.id))
    repeated = {id for each in tries for id in each.rerun_of}
    newest = {each.id if each.member is None else each.member: each for each in tries if each.id not in repeated}
    return list(newest.values()) or named


def _namesakes(spec: JobSpec, own: Sequence[JobStatus], received: Received, written: Sequence[Received]) -> list[JobId]:
    """Those that have yet to end, and each from this directory whose changes are not all there."""
    namesakes = [each for each in own if each.name == spec.name]
    had = set(map(str, ids_in(received.whole)))
    had -= {str(id) for each in written for id in ids_in(each.without_removals)}
    had.update(id for each in namesakes for id in each.rerun_of)  # their reruns stand for them
    from_here = [each for each in namesakes if each.input_path == spec.input_path]
    last_at = max((each.submitted_at for each in from_here if each.snapshot), default=0.0)
    lacking = [each for each in from_here if each.id not in had and not _is_abandoned(each, last_at)]
    last_fetched = _last_fetched_without_marks(lacking, received.directory)
    followed = {each.id for each in lacking if int(each.id) > last_fetched}
    return [each.id for each in namesakes if each.state not in ENDED or each.id in followed]


def _is_abandoned(job: JobStatus, last_at: float) -> bool:
    """Whether it had failed, with no checkpoint to go on from, before the last namesake with files was submitted.

    That one has either followed it, and passes its changes on, or has taken its place.
    """
    return job.state in ENDED and job.state != "completed" and job.checkpoint is None and (job.ended_at or 0) < last_at


def _last_fetched_without_marks(jobs: Sequence[JobStatus], directory: bytes) -> int:
    """Earlier releases recorded only who wrote each file, and took the last such job to stand for those before it."""
    written = written_by_runs(directory) | load_record(directory).written if jobs else {}
    fetched = {each.job for each in written.values() if not (each.is_interim or each.deployment)}
    return max((int(each.id) for each in jobs if identity_of(each) in fetched), default=0)


def _directory_for(text: str, giver: JobStatus) -> str:
    values = {"from": giver.id if giver.member is None else str(giver.member)}
    text = re.sub("\0([^\0]*)\0", lambda form: fill(f"{{from{':' * bool(form[1])}{form[1]}}}", values), text)
    if (directory := os.path.normpath(text)).startswith("/") or directory.split("/")[0] == "..":
        raise Refusal(f"files from other jobs go into the working directory, and {text} lies outside it")
    return directory
