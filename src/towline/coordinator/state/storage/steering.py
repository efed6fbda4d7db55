"""Keeps the stores' lines in the planner's order, and tells the planner how its transfers advance.

A transfer's first place travels with its requests. While a site has transfers that last, it is also told all of their
places about once a second, and answers with their progress. So no change of order is lost with a message, a server or
a leader.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from towline.coordinator.state.context import Context
from towline.coordinator.state.incarnations import Active, Incarnations
from towline.coordinator.state.instructions import Steer
from towline.coordinator.state.storage.places import Place
from towline.coordinator.state.storage.replication import Copying, Replication
from towline.protocol.store import Hold
from towline.protocol.transfers import MAX_TALLIES, Tallies, Tally
from towline.scheduler.events import TransferProgressed
from towline.store.api import StoreError

_RATE_MEMORY_S = 3.0

_Key = tuple[str, bool]  # a transfer's name, and whether it is a copy


@dataclass
class _Transfer:
    """At one site."""

    place: Place
    hold: Hold | None  # if it is a cut
    source: str | None  # None for a write
    copying: Copying | None = None  # None while the cut is being written
    heard_s: float | None = None
    done_bytes: int = 0
    recent_bytes: float = 0.0  # this and the next fade with time
    recent_s: float = 0.0

    def note(self, tally: Tally, now_s: float) -> bool:
        """Returns whether it has advanced. Time in the queue is no part of its rate."""
        new_bytes = max(tally.done_bytes - self.done_bytes, 0)
        if self.heard_s is not None and (new_bytes or not _is_queued(tally)):
            kept = math.exp((self.heard_s - now_s) / _RATE_MEMORY_S)
            self.recent_bytes = kept * self.recent_bytes + new_bytes
            self.recent_s = kept * self.recent_s + now_s - self.heard_s
        # The count falls back for a moment when another server takes over the sums.
        self.heard_s, self.done_bytes = now_s, self.done_bytes + new_bytes
        return new_bytes > 0


def _is_queued(tally: Tally) -> bool:
    return bool(tally.waiting and not tally.under_way)


@dataclass
class _Site:
    transfers: dict[_Key, _Transfer] = field(default_factory=dict)
    told: set[tuple[int, int]] = field(default_factory=set)  # the versions of the places in the last order
    asked_s: float = -math.inf
    is_asked: bool = False


class Steering:
    def __init__(self, context: Context, replication: Replication, incarnations: Incarnations) -> None:
        self._context, self._replication, self._incarnations = context, replication, incarnations
        self._sites = {name: _Site() for name in replication.storage}

    def tick(self) -> None:
        """A transfer that ends between two ticks is never mentioned."""
        context, listed = self._context, defaultdict[str, dict[_Key, _Transfer]](dict)
        for name, label, transfer in self._under_way():
            listed[name][label, transfer.source is not None] = transfer
        for name, site in self._sites.items():
            known, site.transfers = site.transfers, {}
            for key, transfer in listed[name].items():
                kept = site.transfers[key] = known.get(key, transfer)
                kept.place, kept.source, kept.copying = transfer.place, transfer.source, transfer.copying
            lasting = {key: each for key, each in site.transfers.items() if key in known}
            if not lasting or site.is_asked or not self._replication.storage[name].reachable:
                continue
            versions = {each.place.version for each in lasting.values()}
            if versions - site.told or context.now_s >= site.asked_s + context.timing.steering_gap_s:
                site.is_asked, site.asked_s, site.told = True, context.now_s, versions
                first = sorted(lasting.items(), key=lambda each: each[1].place.urgency)[:MAX_TALLIES]
                context.instruct(Steer(name, [self._order(key, each) for key, each in first]))

    def _order(self, key: _Key, transfer: _Transfer) -> Tally:
        place = transfer.place
        return Tally(*key, place.urgency, place.priority_at(self._context.now_s), place.version, transfer.source or "")

    def _under_way(self) -> Iterator[tuple[str, str, _Transfer]]:
        """Each with its site and its name."""
        for active in self._incarnations.active.values():
            if active.job.is_live and active.incarnation.is_being_cut:
                yield from self._of_write(active)
        for copying in self._replication.active:
            name, source = copying.hold.label if copying.hold else copying.root, next(iter(copying.sources), "")
            for site in copying.flying:
                origin = next((other for other in copying.sources if other != site), source)
                yield site, name, _Transfer(copying.place, copying.hold, origin, copying)

    def _of_write(self, active: Active) -> Iterator[tuple[str, str, _Transfer]]:
        incarnation, copy_to = active.incarnation, active.incarnation.copy_to
        hold, place = Hold.of_cut(incarnation.id, incarnation.asked_cut), active.place_of_cut
        written_at = dict.fromkeys(site if site in copy_to or not copy_to else copy_to[0] for site in active.sites)
        for site in written_at:
            yield site, hold.label, _Transfer(place, hold, None)
        for site in copy_to[: self._context.deployment.copies]:
            if source := next((other for other in written_at if other != site), None):
                yield site, hold.label, _Transfer(place, hold, source)

    def steered(self, name: str, result: Tallies | StoreError) -> None:
        site = self._sites[name]
        site.is_asked = False
        heard = [
            (transfer, tally, transfer.note(tally, self._context.now_s))
            for tally in (() if isinstance(result, StoreError) else result.transfers)
            if (transfer := site.transfers.get((tally.name, tally.is_copy)))
        ]
        does_line_move = any(has_advanced and tally.is_copy for _, tally, has_advanced in heard)
        for transfer, tally, has_advanced in heard:
            if transfer.copying:
                is_queued = _is_queued(tally) and does_line_move
                has_more = tally.done_bytes < tally.whole_bytes and bool(tally.under_way or tally.waiting)
                self._replication.note_progress(transfer.copying, name, has_advanced, is_queued, has_more)
            if transfer.hold and transfer.source != name:
                self._tell_planner(name, transfer.hold, transfer, tally, has_advanced)

    def _tell_planner(self, site: str, hold: Hold, transfer: _Transfer, tally: Tally, has_advanced: bool) -> None:
        """Of a transfer that has yet to begin, or that is only being read back, the stores can say nothing."""
        job = self._context.tables.jobs.at_hand(hold.name)
        is_current = job is not None and job.epoch == hold.epoch and not (job.outcome or job.is_terminating)
        if is_current and (has_advanced or tally.waiting or tally.under_way):
            news = TransferProgressed(
                job=hold.name,
                cut=hold.cut if transfer.copying else None,
                source=transfer.source and (tally.source or transfer.source),
                target=site,
                done_bytes=transfer.done_bytes,
                left_bytes=max(tally.whole_bytes - transfer.done_bytes, 0) if tally.whole_bytes else None,
                bytes_s=transfer.recent_bytes / transfer.recent_s if transfer.recent_s else 0.0,
                is_served=bool(transfer.recent_s) and (has_advanced or not _is_queued(tally)),
            )
            self._context.tell(news)
