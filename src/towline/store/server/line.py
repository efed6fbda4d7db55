"""The transfers of a site, and the one order in which all of its servers serve them.

Nothing here holds a transfer back. Each server gives the places of its windows (`window.py`) to the first in the order
that has a request waiting there, so a transfer that moves nothing keeps nobody waiting.

The order needs each transfer's bytes at all servers. So a server that is busy sends its own counts to the site's first
live server a few times a second, and gets the sums back. Nothing else is kept there: if it goes, the next one has the
sums again after one round, and until then each server orders by what it last heard.
"""

import asyncio
import contextlib
import math
from collections import OrderedDict
from collections.abc import Callable, Iterable
from typing import NamedTuple

from towline.host.clock import now_s
from towline.protocol.store import CompareTallies, Hold
from towline.protocol.transfers import MAX_TALLIES, Priority, Tallies, Tally, Urgency
from towline.store.api import StoreError
from towline.store.fleet import Fleet
from towline.store.remote import Server
from towline.store.server.ordering import Standing, in_order, served_alike

SMALL_BYTES = 8 << 20
_COMPARE_S = 0.25
_LIVE_S = 1.5  # a transfer that no server has had a request of for this long has ended, or is stuck elsewhere
_REMEMBERED_TRANSFERS = 4096

Rank = tuple[Urgency, int]  # the lowest goes first


class _Share(NamedTuple):
    """What some other servers have counted of a transfer."""

    heard_s: float
    done_bytes: int
    under_way: int
    waiting: int


class Transfer(Standing):
    def __init__(self, urgency: Urgency, line: "Line | None" = None, name: str = "", source: str | None = None) -> None:
        """Without a line it stands for all requests of its urgency, which are then served as they come."""
        super().__init__(name, urgency, since_s=now_s())
        self._line = line
        self.is_copy, self.source = source is not None, source or ""
        self.version = (0, 0)
        self.planned_bytes = self.whole_bytes = 0
        self.own_bytes = self.under_way = self.waiting = 0  # at this server
        self.shares: dict[str, _Share] = {}  # by server at the one that sums them, and elsewhere one for all
        self.used_s = self.heard_s = -math.inf  # when this server, and any other, last had a request of it
        self.has_news = False  # that the summing server has yet to hear

    @property
    def rank(self) -> Rank:
        return self.urgency, self._line.position(self) if self._line else 0

    @property
    def is_small(self) -> bool:
        """Whether somebody waits for it, and it is too short to be worth a wait. One of unknown size begins so."""
        is_short = max(self.size_bytes, self.done_bytes) <= SMALL_BYTES
        return is_short and self.urgency <= Urgency.RESTART and self._line is not None

    @property
    def is_live(self) -> bool:
        return bool(self.under_way or self.waiting) or now_s() < max(self.used_s, self.heard_s) + _LIVE_S

    @property
    def is_queued(self) -> bool:
        """Whether any server of the site has a request of it that waits for its turn."""
        return bool(self.waiting) or any(
            each.waiting and now_s() < each.heard_s + _LIVE_S for each in self.shares.values()
        )

    def expect(self, left_bytes: int) -> None:
        """Says how much is still to come, at all servers of the site."""
        self.size_bytes = self.whole_bytes = max(self.done_bytes + left_bytes, 1)
        self.count(0)

    def count(self, size_bytes: int) -> None:
        self.own_bytes += size_bytes
        self.done_bytes += size_bytes
        self.used_s, self.has_news = now_s(), True
        if self._line:
            self._line.note_use(self)

    def prioritise(self, urgency: Urgency, priority: Priority) -> None:
        if self.is_copy and urgency == Urgency.RESCUE:
            # Only a write races a kill. The copy that runs beside it must not overtake those of stored cuts.
            urgency, priority = Urgency.RESTART, Priority(None, priority.worth_s, priority.size_bytes)
        self.urgency, self.worth_s, self.planned_bytes = urgency, priority.worth_s, priority.size_bytes
        self.due_s = math.inf if priority.due_in_s is None else now_s() + priority.due_in_s
        self.size_bytes = self.whole_bytes or self.planned_bytes

    def tally(self, *, is_own: bool) -> Tally:
        """With this server's counts, or the site's."""
        now = now_s()
        priority = Priority(self.due_s - now if self.due_s < math.inf else None, self.worth_s, self.planned_bytes)
        recent = [] if is_own else [share for share in self.shares.values() if now < share.heard_s + _LIVE_S]
        return Tally(
            self.name,
            self.is_copy,
            self.urgency,
            priority,
            self.version,
            self.source,
            now - self.since_s,
            self.whole_bytes,
            self.own_bytes if is_own else self.done_bytes,
            self.under_way + sum(share.under_way for share in recent),
            self.waiting + sum(share.waiting for share in recent),
            self.fills_card,
        )

    def take_share(self, sender: str, share: _Share) -> None:
        if sender and "" in self.shares:  # this server has just begun to do the sums
            del self.shares[""]
        self.shares = self.shares | {sender: share} if sender else {"": share}
        self.done_bytes = self.own_bytes + sum(each.done_bytes for each in self.shares.values())


class Line:
    def __init__(self, fleet: Fleet, write_bytes_s: Callable[[], float]) -> None:
        """`write_bytes_s` gives the rate at which this server takes writes while some must wait."""
        self._fleet, self._own_bytes_s = fleet, write_bytes_s
        self._site, self._name = fleet.network.identity.site, fleet.network.identity.name
        self._transfers: OrderedDict[tuple[str, bool], Transfer] = OrderedDict()  # the last used comes last
        self._live: dict[Transfer, None] = {}
        self._positions: dict[Standing, int] = {}
        self._ordered_s = -math.inf
        self._others_bytes_s: dict[str, tuple[float, float]] = {}  # with when it was heard; the keys are as in `shares`
        self._comparing: asyncio.Task[None] | None = None
        self._compared_with: Server | None = None

    def write(self, hold: Hold, urgency: Urgency, priority: Priority) -> Transfer:
        return self._asked_for(hold.label, None, urgency, priority)

    def copy(self, name: str, source: str, urgency: Urgency, priority: Priority) -> Transfer:
        """`name` is the label of the hold for a cut, and otherwise the root."""
        transfer = self._asked_for(name, source, urgency, priority)
        transfer.source = source or transfer.source
        return transfer

    def _asked_for(self, name: str, source: str | None, urgency: Urgency, priority: Priority) -> Transfer:
        """Requests repeat the priority that their transfer began with, so only the first is believed."""
        transfer = self._find(name, source, urgency, priority)
        is_blank = not (transfer.is_planned or transfer.planned_bytes)
        is_raised = max(urgency, Urgency.RESTART if transfer.is_copy else urgency) < transfer.urgency
        if transfer.version == (0, 0) and (is_raised or (is_blank and urgency <= transfer.urgency)):
            transfer.prioritise(urgency, priority)
        return transfer

    def _find(self, name: str, source: str | None, urgency: Urgency, priority: Priority) -> Transfer:
        if (transfer := self._transfers.get(key := (name, source is not None))) is None:
            transfer = self._transfers[key] = Transfer(urgency, self, name, source)
            transfer.prioritise(urgency, priority)
            if len(self._transfers) > _REMEMBERED_TRANSFERS:
                self._transfers.popitem(last=False)
        self._transfers.move_to_end(key)
        return transfer

    def note_use(self, transfer: Transfer) -> None:
        self._live[transfer] = None
        if not self._comparing or self._comparing.done():
            self._comparing = self._fleet.background.start(self._keep_comparing())

    def position(self, transfer: Transfer) -> int:
        if transfer not in self._positions or now_s() > self._ordered_s + _COMPARE_S:
            self._live[transfer] = None
            self._live = {each: None for each in self._live if each.is_live or each is transfer}
            self._positions, self._ordered_s = {}, now_s()
            writes = in_order((each for each in self._live if not each.is_copy), now_s(), self._write_bytes_s())
            for line in writes, in_order((each for each in self._live if each.is_copy), now_s()):
                self._positions.update((each, at) for at, each in enumerate(line))
            if alike := served_alike(writes, now_s(), self._write_bytes_s()):
                self._positions.update(dict.fromkeys(alike, self._positions[alike[-1]]))
        return self._positions[transfer]

    def _write_bytes_s(self) -> float:
        recent = (bytes_s for heard_s, bytes_s in self._others_bytes_s.values() if now_s() < heard_s + _LIVE_S)
        return self._own_bytes_s() + sum(recent)

    def steer(self, orders: Iterable[Tally]) -> Tallies:
        """Takes the coordinator's priorities, and tells it how those transfers stand."""
        steered = [self._learn(order) for order in orders]
        for transfer in steered:
            if transfer.has_news:
                self.note_use(transfer)
        return Tallies([each.tally(is_own=False) for each in steered], self._write_bytes_s())

    def compare(self, sender: str, theirs: Tallies) -> Tallies:
        """Takes another server's counts, and gives it the site's."""
        self._others_bytes_s.pop("", None)
        self._others_bytes_s[sender] = now_s(), theirs.write_bytes_s
        for tally in theirs.transfers:
            transfer = self._learn(tally)
            transfer.take_share(sender, _Share(now_s(), tally.done_bytes, tally.under_way, tally.waiting))
            self._note_heard(transfer)
        self._live = {each: None for each in self._live if each.is_live}
        return Tallies([each.tally(is_own=False) for each in self._live][:MAX_TALLIES], self._write_bytes_s())

    def _learn(self, tally: Tally, *, is_from_sums: bool = False) -> Transfer:
        transfer = self._find(tally.name, tally.source if tally.is_copy else None, tally.urgency, tally.priority)
        told = tally.version, -tally.urgency, tally.priority != Priority()
        known = transfer.version, -transfer.urgency, bool(transfer.is_planned or transfer.planned_bytes)
        if tally.whole_bytes and not (transfer.whole_bytes and transfer.has_news and is_from_sums):
            transfer.size_bytes = transfer.whole_bytes = tally.whole_bytes
        if told > known or (
            told == known and is_from_sums
        ):  # all take the same deadline, so that they break ties alike
            transfer.has_news |= not is_from_sums
            transfer.version = tally.version
            transfer.prioritise(tally.urgency, tally.priority)
            self._ordered_s = -math.inf
        transfer.source = tally.source or transfer.source
        transfer.fills_card |= tally.fills_card
        began_s = now_s() - tally.age_s
        transfer.since_s = began_s if is_from_sums else min(transfer.since_s, began_s)
        return transfer

    def _note_heard(self, transfer: Transfer) -> None:
        transfer.heard_s, self._live[transfer] = now_s(), None

    async def _keep_comparing(self) -> None:
        """For as long as this server has requests. A transfer that ends before the first round is never mentioned."""
        while self._live:
            await asyncio.sleep(_COMPARE_S)
            news = [each for each in self._live if each.under_way or each.waiting or each.has_news]
            for transfer in news:
                transfer.has_news = bool(transfer.under_way or transfer.waiting)  # so that its end is told too
            news = [each for each in news if each.has_news or not each.is_small or each.version > (0, 0)]
            if news and str((server := self._fleet.coordinating_server(self._site)).index) != self._name:
                with contextlib.suppress(StoreError):  # the counts are totals, so the next round makes up for it
                    await self._compare_with(server, news)
            self._live = {each: None for each in self._live if each.is_live or each.has_news}

    async def _compare_with(self, server: Server, news: list[Transfer]) -> None:
        if server is not self._compared_with:
            news = list(dict.fromkeys([*news, *self._live]))
        sent = {each: each.tally(is_own=True) for each in news[:MAX_TALLIES]}
        own = Tallies(list(sent.values()), self._own_bytes_s())
        sums: Tallies = await server.promptly(server.call(CompareTallies(own=own), Tallies), None)
        self._compared_with = server
        self._others_bytes_s = {"": (now_s(), max(sums.write_bytes_s - own.write_bytes_s, 0.0))}
        for tally in sums.transfers:
            transfer = self._learn(tally, is_from_sums=True)
            told = sent.get(transfer) or transfer.tally(is_own=True)
            others = tally.done_bytes - told.done_bytes, tally.under_way - told.under_way, tally.waiting - told.waiting
            transfer.take_share("", _Share(now_s(), *(max(count, 0) for count in others)))
            self._note_heard(transfer)
