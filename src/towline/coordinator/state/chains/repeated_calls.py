"""Finds the job that a rerun's call of `sbatch` submits again, so that the new job takes its place.

A rerun may take another way through its script, so calls are matched by what they ask for, and not by their order.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterator

import msgspec
from blake3 import blake3

from towline.coordinator.state.records import Job
from towline.coordinator.state.tables import Tables
from towline.protocol.base import JobId
from towline.protocol.jobs import JobSpec
from towline.protocol.queue_calls import MOST_CALLS, caller_of, is_alias

_NUMBER = re.compile(rb"\d+")

_Variables = dict[str, bytes | None]  # the hash of each value


class EarlierCalls:
    """Those of one job's earlier tries. `made_by` gives the jobs of a caller's call."""

    def __init__(self, tables: Tables, caller: Job, made_by: Callable[[JobId, int], list[JobId]]) -> None:
        self._tables, self._caller, self._made_by = tables, caller.id, made_by
        self._repeated = {old for jobs in self._calls_of(caller.id) for job in jobs for old in job.rerun_of}
        self._tries: dict[JobId, dict[bytes, list[tuple[_Variables, list[JobId]]]]] = {}  # the newest first
        for name in reversed(caller.rerun_of):
            calls = self._tries[name] = defaultdict(list)
            for jobs in filter(None, made := list(self._calls_of(name))):
                command, variables = _hashes_of(tables.specs[jobs[0].id], {})
                calls[command].append((variables, [job.id for job in jobs]))
            varied = earlier.varied_variables if (earlier := tables.jobs.get(name)) else None
            for alike in calls.values():
                telling = {key for variables, _ in alike for key in variables}
                if all(made):
                    telling = {key for key in telling if len({variables.get(key) for variables, _ in alike}) > 1}
                elif varied is not None:  # or else any of them may tell a call from one whose jobs have been removed
                    telling = set(varied)
                alike[:] = [({key: variables.get(key) for key in telling}, ids) for variables, ids in alike]

    def _calls_of(self, name: JobId) -> Iterator[list[Job]]:
        caller = self._tables.jobs.get(name)
        for index in range(caller.calls_taken if caller else MOST_CALLS):
            yield list(filter(None, map(self._tables.jobs.get, self._made_by(name, index))))

    def take(self, spec: JobSpec) -> dict[int | None, Job]:
        """The jobs that this call repeats, by member. Variables count only where they tell two calls apart."""
        for name, calls in self._tries.items():
            readings = [_hashes_of(spec, ids) for ids in ({}, {self._caller: name})]
            for command, _ in readings:
                for theirs, names in calls.get(command, []):
                    agree = (any(ours.get(key) == value for _, ours in readings) for key, value in theirs.items())
                    if names[0] not in self._repeated and all(agree):
                        jobs = list(filter(None, map(self._tables.jobs.get, names)))
                        self._repeated.update(names, *(job.rerun_of for job in jobs))
                        return {self._tables.specs[job.id].member: job for job in jobs}
        return {}


def _hashes_of(spec: JobSpec, ids: dict[JobId, JobId]) -> tuple[bytes, _Variables]:
    """Of its command, and of its variables. Neither depends on the ids that its caller's calls have printed."""
    queue = spec.queue
    assert queue

    def plain_number(found: re.Match[bytes]) -> bytes:
        is_printed = is_alias(word := found[0].decode()) and caller_of(word) == caller_of(queue.alias)
        return b"\0" + found[0][-3:] if is_printed else ids.get(word, word).encode()

    def hash_of(*texts: str | bytes) -> bytes:
        encoded = (each if isinstance(each, bytes) else each.encode(errors="surrogatepass") for each in texts)
        return blake3(msgspec.msgpack.encode([_NUMBER.sub(plain_number, each) for each in encoded])).digest()

    variables: _Variables = {key: hash_of(value) for key, value in spec.env.items()}
    return hash_of(spec.name, queue.directory, queue.script, *spec.programs[0].argv), variables
