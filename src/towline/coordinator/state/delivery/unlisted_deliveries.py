"""Finds the completed jobs whose ledgers an earlier release has deleted. Their outputs show what they delivered."""

import itertools
from collections import defaultdict
from dataclasses import dataclass, field

from towline.coordinator.state.storage.replication import Replication
from towline.coordinator.state.tables import Tables
from towline.protocol.base import JobId
from towline.protocol.delivery import Target, Unlisted
from towline.protocol.levels import LEVEL

_JOBS_PER_LOOK = 2000  # a longer history takes several rounds
_MOST_PER_ROUND = 16


@dataclass
class _History:
    """Of one user. It is read from the oldest job on, until one that this release has accepted."""

    read_to: int | None = 0  # None: to its end
    by_destination: dict[tuple[str, str], list[JobId]] = field(default_factory=dict)


class UnlistedDeliveries:
    def __init__(self, tables: Tables, replication: Replication) -> None:
        self._tables, self._replication = tables, replication
        self._histories = defaultdict[str, _History](_History)

    def at(self, target: Target) -> list[Unlisted]:
        """Those that the target's job repeats come first, and then the newest."""
        tables, stored, history = self._tables, self._replication.stored, self._histories[target.user]
        self._read_on(target.user, history)
        if not (names := history.by_destination.get((target.site, target.directory))):
            return []
        spans, tries = tables.specs[target.job].replaces_deliveries_of, tables.jobs[target.job].rerun_of
        repeated = {name for name in names if name in tries or any(first <= int(name) < end for first, end in spans)}
        found = []
        for name in sorted(names, key=lambda name: (name not in repeated, -int(name)))[:_MOST_PER_ROUND]:
            if name != target.job and (job := tables.jobs.get(name)) and job.output:
                inputs = stored(tables.specs[name].inputs)
                found.append(Unlisted(output=stored(job.output), inputs=inputs, is_repeated=name in repeated))
        return found

    def _read_on(self, user: str, history: _History) -> None:
        if history.read_to is None:
            return
        tables = self._tables
        for name in itertools.islice(tables.catalog.of_user(user).above(history.read_to), _JOBS_PER_LOOK):
            if job := tables.jobs.get(name):
                if tables.submissions[job.submission].level >= LEVEL:
                    history.read_to = None
                    return
                for each in tables.specs[name].deliveries if job.outcome == "completed" else ():
                    if name not in (names := history.by_destination.setdefault((each.site, each.directory), []))[-1:]:
                        names.append(name)
            history.read_to = int(name)
