"""Which witnesses may have acknowledged a commit, so that a start need not wait for one that has never run.

A server that is added beside earlier witnesses takes two steps.

1. Once it has answered, a commit lists it as *joining*. A start from those records waits for it.
2. Once every counting witness has that commit, it *counts*, and its word is enough for a commit to be replicated.

So if a start has records that do not list a server, and a counting witness has no better ones, that server has never
counted. Only a witness that has kept its records can show that. Without such a one, or without the list, every
witness is waited for. That includes a deployment's second site: a first site that has been put back to the time before
it was added would look just the same.
"""

import msgspec

from towline.coordinator.control.api import Changes
from towline.coordinator.control.mirror import Mirror

WITNESSES_KEY = "~counted"  # before the lineage's key, which must be the last


class _Listed(msgspec.Struct):
    """Each server is given by its site, and its place in that site's list."""

    counting: list[tuple[str, int]] = []
    joining: list[tuple[str, int]] = []


def _name(mirror: Mirror) -> tuple[str, int]:
    return mirror.server.site, mirror.server.index


class Witnesses:
    def __init__(self, mirrors: list[Mirror], record: bytes | None) -> None:
        """`mirrors` are the witnesses that deployment.toml names."""
        listed = msgspec.msgpack.decode(record, type=_Listed) if record else _Listed()
        self._all = mirrors
        self.counting = [each for each in mirrors if _name(each) in listed.counting] or mirrors
        self._joining = [each for each in mirrors if _name(each) in listed.joining and each not in self.counting]
        self._listed_at: int | None = None  # a revision of this term that lists those who are joining

    @property
    def to_hear(self) -> list[Mirror]:
        is_list_current = any(each.had_proven_records for each in self.counting)
        return self.counting + self._joining if is_list_current else self._all

    @property
    def are_all_counting(self) -> bool:
        return len(self.counting) == len(self._all)

    def record(self) -> Changes:
        listed = _Listed([*map(_name, self.counting)], [*map(_name, self._joining)])
        return {WITNESSES_KEY: msgspec.msgpack.encode(listed)}

    def advance(self, revision: int) -> bool:
        """For a proven term that has committed `record` by `revision`. Returns whether it must do so again."""
        if not self._joining:
            self._joining = [each for each in self._all if each.revision >= 0 and each not in self.counting]
            return bool(self._joining)
        self._listed_at = self._listed_at or revision
        if any(each.revision < self._listed_at for each in self.counting):
            return False
        self.counting, self._joining, self._listed_at = self.counting + self._joining, [], None
        return True
