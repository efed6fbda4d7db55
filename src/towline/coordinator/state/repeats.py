"""Remembers which requests have been carried out, so that a copy that was held up on its way changes nothing."""

from collections import deque
from collections.abc import Sequence

from towline.coordinator.state.context import Context
from towline.coordinator.state.storage.retention import submission_name
from towline.protocol.base import JobId

MOST_REMEMBERED = 10_000  # a copy lives only until its silent connection is dropped, some seconds later


class Repeats:
    """A request with an empty `once` is always new."""

    def __init__(self, context: Context) -> None:
        self._tables = tables = context.tables
        self._oldest_first = deque(sorted(tables.requests, key=tables.requests.__getitem__))

    def knows(self, user: str, once: str) -> bool:
        return submission_name(user, once) in self._tables.requests

    def missed_jobs(self, user: str, once: str) -> list[JobId]:
        return self._tables.missed_jobs.get(submission_name(user, once), [])

    def add(self, user: str, once: str, missed_jobs: Sequence[JobId] = ()) -> None:
        if once and not self.knows(user, once):
            self._oldest_first.append(name := submission_name(user, once))
            self._tables.requests.put(name, self._tables.meta.revision)
            if missed_jobs:
                self._tables.missed_jobs.put(name, list(missed_jobs))
            if len(self._oldest_first) > MOST_REMEMBERED:
                self._tables.requests.drop(oldest := self._oldest_first.popleft())
                self._tables.missed_jobs.drop(oldest)
