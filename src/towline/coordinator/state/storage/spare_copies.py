"""Frees the copies that a site holds beyond those that are needed, when it is short of room.

They come of a repair during an outage, or of the same inputs being submitted at another site. Deleting needs proof, so
the site is struck off as a holder only once enough other holders have hashed all of the root again.
"""

import itertools
from collections import defaultdict

from towline.coordinator.state.context import Context
from towline.coordinator.state.instructions import Log
from towline.coordinator.state.records import Copies
from towline.coordinator.state.storage.replication import Copying, Replication
from towline.protocol.base import Digest
from towline.protocol.transfers import Urgency

_CHECKS_AT_ONCE = 32  # for each site


class SpareCopies:
    def __init__(self, context: Context, replication: Replication) -> None:
        self._context, self._replication = context, replication
        self._checks: dict[str, dict[Digest, Copying]] = defaultdict(dict)  # by site
        self._began_s: dict[str, dict[Digest, float]] = defaultdict(dict)  # of its checks, also those that failed

    def free(self, site: str) -> bool:
        """Call it again for as long as the site is short. Returns whether it has freed a copy, or soon may."""
        context, checks, began_s = self._context, self._checks[site], self._began_s[site]
        ended = [each for each in checks.values() if each.durable or each.lost or each.trouble]
        freed = [self._settle(site, checks.pop(each.root)) for each in ended]
        long_ago_s = context.now_s - context.timing.patience_s
        archived = context.tables.archive.roots
        groups = [
            group.roots() for group in archived.groups() if site in group.sites and len(group.sites) > self._needed
        ]
        unarchived = [root for root, each in archived.others.items() if len(each.sites) > self._needed]
        for root in itertools.chain(unarchived, *groups):
            if len(checks) >= _CHECKS_AT_ONCE:
                break
            is_due = root not in checks and began_s.get(root, long_ago_s) <= long_ago_s
            if is_due and (others := self._other_holders(root, site)):
                checks[root] = self._replication.begin(root, others, others, lambda: None, urgency=Urgency.REPAIR)
                began_s[root] = context.now_s
        return any(freed) or any(context.now_s < began_s[root] + context.timing.lease_s for root in checks)

    def leave(self, site: str) -> None:
        """It has room enough."""
        self._began_s.pop(site, None)
        for copying in self._checks.pop(site, {}).values():
            self._end(copying)

    def _end(self, check: Copying) -> None:
        """It has kept the root at each site that it asked, also at one that has given its copy up meanwhile."""
        self._replication.end(check)
        self._context.garbage_marks += not set(check.sources) <= set(self._replication.holders(check.root))

    @property
    def _needed(self) -> int:
        return self._context.deployment.copies

    def _other_holders(self, root: Digest, site: str) -> list[str]:
        """None unless the site's copy is a spare one."""
        holders = self._replication.holders(root)
        is_spare = site in holders and self._replication.is_safe(root, without=site)
        return [each for each in holders if each != site] if is_spare else []

    def _settle(self, site: str, check: Copying) -> bool:
        context, root = self._context, check.root
        self._end(check)
        others = self._other_holders(root, site)
        if len(set(check.done).intersection(others)) < self._needed:
            return False
        context.tables.copies.put(root, Copies(sites=others))
        context.instruct(Log("storage", f"{site} makes room by giving up its spare copy of {root[:12]}"))
        return True
