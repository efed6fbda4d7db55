"""Says which nodes may write packs to the site's shared file system. One server does so for the whole site.

Transfers are served whole, in the order of the line, until as many nodes write as raise the total rate. The first is
never held back. A node that writes nothing for long is not counted, and one that stops asking is forgotten. A server
that takes over learns all that it needs from the nodes' next requests.

One periodic cut at a time that has waited for long is served beside the others, unless any of those races a kill.
"""

import asyncio
import math
from dataclasses import dataclass, field

from towline.host.clock import now_s
from towline.host.tasks import Tasks, Wakeup
from towline.protocol.transfers import Urgency
from towline.store.api import MAX_CHUNK_BYTES
from towline.store.server.line import Transfer
from towline.store.server.width import SELDOM, Width

_LOOK_S = 0.05
_LINGER_S = 0.25  # between two requests of one node
_LEAST_REPORT_S, _REPORTS_A_SECOND = 0.1, 400
_PAUSED_WATCH_S = 5.0
_LEAST_STALL_S, _STALL_FACTOR = 1.0, 3
_LAPS = 4  # a node may wait in the file system's queue behind so many writes of each other node
_WARMING_REPORTS, _ROUND_REPORTS = 1, 3  # of each writing node: those that a round leaves out, and those that it counts
_MOST_NODES = 1 << 16
_SMOOTHING = 0.3
_LONGEST_WAIT_S = 60.0


@dataclass
class _Node:
    moved_s: float  # when it last wrote, or was let write
    reports_before: int = 0  # of all nodes, at that time
    is_stalled: bool = False
    heard_s: float = 0.0
    is_asking: bool = False


@dataclass
class _Writers:
    """The nodes that write one transfer."""

    nodes: dict[str, _Node] = field(default_factory=dict)
    is_served: bool = False
    is_overdue: bool = False  # it has once waited for too long
    served_s: float = field(default_factory=now_s)  # when it last was, or began to wait
    counted: tuple[int, int] = (0, 0)  # what has been added to the transfer's `under_way` and `waiting`
    changed: Wakeup = field(default_factory=Wakeup)


class FileSystemTurns:
    def __init__(self, background: Tasks) -> None:
        self._background = background
        self.bytes_s = 0.0  # when several transfers last shared it
        self._writers: dict[Transfer, _Writers] = {}
        self._width = Width(1, _MOST_NODES, SELDOM)  # a node that is paused has many writes under way
        self._first_nodes = self._served_nodes = 0
        self._usual_gap_s = _LEAST_STALL_S  # between two writes of one node
        self._reports, self._reported_s = 0, -math.inf  # of writes, by any node
        self._looking: asyncio.Task[None] | None = None
        self._begin_round()

    async def watch(self, transfer: Transfer, name: str, is_paused: bool | None, wrote_bytes: int) -> bool:
        """Returns whether the node should pause: when that changes, or when it is time to report again."""
        writers = self._writers.setdefault(transfer, _Writers())
        node = writers.nodes.setdefault(name, _Node(now_s(), self._reports))
        node.is_asking = True
        try:
            transfer.count(wrote_bytes)
            if wrote_bytes:
                self._note_written(node, wrote_bytes)
            if is_paused is None and (len(self._writers) == 1 or transfer.is_small):  # else rivals may be on their way
                self._look()
            if not self._looking or self._looking.done():
                self._looking = self._background.start(self._keep_looking())
            wait_s = _PAUSED_WATCH_S if is_paused else self._report_s()
            await writers.changed.until(lambda: is_paused is None or writers.is_served == is_paused, wait_s)
            node.heard_s = now_s()
            return not writers.is_served
        except asyncio.CancelledError:
            node.heard_s = -math.inf  # it has finished or gone
            raise
        finally:
            node.is_asking = False

    def _report_s(self) -> float:
        return max(_LEAST_REPORT_S, self._served_nodes / _REPORTS_A_SECOND)

    def _stall_s(self) -> float:
        return max(_LEAST_STALL_S, _STALL_FACTOR * max(self._usual_gap_s, self._report_s()))

    async def _keep_looking(self) -> None:
        while self._writers:
            await asyncio.sleep(_LOOK_S)
            self._look()

    def _look(self) -> None:
        now, long_ago_s, lap = now_s(), now_s() - self._stall_s(), _LAPS * self._served_nodes
        self._first_nodes = self._served_nodes = 0
        overdue = self._overdue()
        for transfer in sorted(self._writers, key=lambda each: each.rank):
            writers = self._writers[transfer]
            writers.nodes = {k: n for k, n in writers.nodes.items() if n.is_asking or now < n.heard_s + _LINGER_S}
            has_room = self._served_nodes < self._width.places(self._first_nodes)
            if (is_served := has_room or transfer.is_small or transfer is overdue) != writers.is_served:
                writers.is_served = is_served
                writers.changed.notify()
                for node in writers.nodes.values():
                    node.moved_s, node.reports_before, node.is_stalled = now, self._reports, False
            writers.served_s = now if is_served else writers.served_s
            if is_served and not transfer.is_small:
                for node in [node for node in writers.nodes.values() if node.moved_s < long_ago_s]:
                    node.is_stalled |= self._reported_s < long_ago_s or self._reports > node.reports_before + lap
                self._served_nodes += sum(not node.is_stalled for node in writers.nodes.values())
                self._first_nodes = self._first_nodes or self._served_nodes
            counted = (len(writers.nodes), 0) if is_served else (0, len(writers.nodes))
            transfer.under_way += counted[0] - writers.counted[0]
            transfer.waiting += counted[1] - writers.counted[1]
            writers.counted = counted
            if not writers.nodes:
                del self._writers[transfer]
        if sum(not transfer.is_small for transfer in self._writers) < 2:
            self._begin_round()
        if not self._writers:  # others use the file system too, so the next burst may find it much slower
            self._width = Width(1, _MOST_NODES, SELDOM)

    def _overdue(self) -> Transfer | None:
        for transfer, writers in self._writers.items():
            writers.is_overdue |= transfer.urgency >= Urgency.PERIODIC and now_s() > writers.served_s + _LONGEST_WAIT_S
        if any(each.urgency == Urgency.RESCUE and each.due_s < math.inf for each in self._writers):
            return None
        return next((transfer for transfer, writers in self._writers.items() if writers.is_overdue), None)

    def _begin_round(self) -> None:
        self._round_began_s, self._round_bytes, self._round_reports = now_s(), 0, 0
        self._is_warming_up = True

    def _note_written(self, node: _Node, size_bytes: int) -> None:
        """A round begins and ends with a report, so that it is exact even if few chunks fit in it."""
        now = now_s()
        self._usual_gap_s += _SMOOTHING * (min(now - node.moved_s, self._stall_s()) - self._usual_gap_s)
        self._reports, self._reported_s = self._reports + 1, now
        node.moved_s, node.reports_before, node.is_stalled = now, self._reports, False
        self._round_bytes += size_bytes
        self._round_reports += 1
        reports = _WARMING_REPORTS if self._is_warming_up else _ROUND_REPORTS
        took_s = now - self._round_began_s
        if self._round_reports < reports * self._served_nodes or took_s < reports * self._report_s():
            return
        if self._is_warming_up:
            self._begin_round()
            self._is_warming_up = False
        elif self._round_bytes >= 2 * _ROUND_REPORTS * MAX_CHUNK_BYTES:
            self._width.limit(sum(len(writers.nodes) for writers in self._writers.values()))
            error = math.sqrt(self._served_nodes) * MAX_CHUNK_BYTES / self._round_bytes  # each node is within a chunk
            self._width.note(bytes_s := self._round_bytes / took_s, self._first_nodes, error)
            self.bytes_s = (self.bytes_s + bytes_s) / 2 if self.bytes_s else bytes_s
            self._begin_round()
