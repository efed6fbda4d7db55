"""Decides which copies may put bytes on the link to one site, and how many. Jobs' messages never pass through here.

- While a copy has bytes waiting for the link, less urgent ones get only a trickle.
- Copies that share the link with a job's messages are paced together, at the rate that `link_rate.py` learns.

With one urgency and no such job, nothing is measured and nothing is held back. The pumps' threads call this.
"""

import socket
import struct
import threading

from towline.host.clock import now_s
from towline.protocol.transfers import Bulk, Urgency
from towline.site.gateway.link_rate import LinkRate

UNLIMITED_BYTES = 1 << 30
_LOOK_EVERY_S = 0.004
_ACTIVE_S = 0.25  # a connection that has moved nothing for this long holds up no other
_LEAST_BYTES = 16 << 10  # worth a write; less than this is a request, and not a copy
_TRICKLE_BYTES_S = 128e3  # for each connection, so that neither end takes the other for gone
_BURST_S, _LEAST_BURST_BYTES = 0.002, 32 << 10
_MOST_UNSENT_BYTES = 256 << 10  # in a paced socket, from which they would leave as fast as TCP likes
_TCP_INFO = struct.Struct("68xI48xQ16xI")  # tcpi_rtt, tcpi_bytes_acked and tcpi_notsent_bytes


class Flow:
    """One connection's way out. `sock` is a TCP socket to another site's gateway."""

    def __init__(self, outflow: "Outflow", sock: socket.socket, bulk: Bulk) -> None:
        self.outflow, self._sock, self.urgency, self.is_paced = outflow, sock, bulk.urgency, bulk.is_paced
        self.moved_at_s = self.refused_at_s = self.trickled_at_s = 0.0
        self.round_trip_s = 0.0
        self.acked_bytes = self.counted_bytes = self.unsent_bytes = 0

    @property
    def delivered_bytes(self) -> int:
        """The bytes that have been acknowledged since they were last counted."""
        return self.acked_bytes - self.counted_bytes

    def measure(self) -> None:
        try:
            info = self._sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        except OSError:  # the socket has been closed
            self.unsent_bytes = 0
            return
        round_trip_us, self.acked_bytes, self.unsent_bytes = _TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0"))
        self.round_trip_s = round_trip_us / 1e6


class Outflow:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._active: dict[Flow, None] = {}
        self._rate = LinkRate()
        self._looked_at_s = self._paid_at_s = 0.0
        self._credit_bytes = 0.0
        self._delivered_bytes = 0
        self._was_rate_used = False
        self._most_urgent_waiting = max(Urgency)

    def allowance(self, flow: Flow) -> int:
        """How many bytes the flow may write now. With 0, ask again in a millisecond."""
        with self._lock:
            if (now := now_s()) > self._looked_at_s + _LOOK_EVERY_S:
                self._look(now)
            if flow.urgency > self._most_urgent_waiting:
                allowed_bytes = 0
            else:
                allowed_bytes = self._paced_bytes(flow, now) if flow.is_paced else UNLIMITED_BYTES
            if allowed_bytes >= _LEAST_BYTES:
                return allowed_bytes
            return _LEAST_BYTES if now > flow.trickled_at_s + _LEAST_BYTES / _TRICKLE_BYTES_S else 0

    def note_written(self, flow: Flow, size_bytes: int) -> None:
        with self._lock:
            flow.unsent_bytes += size_bytes
            if flow.is_paced:
                self._credit_bytes -= size_bytes
                self._was_rate_used |= self._credit_bytes < _LEAST_BYTES
            if size_bytes >= _LEAST_BYTES or flow in self._active:
                if flow not in self._active:
                    flow.measure()
                    flow.counted_bytes = flow.acked_bytes
                flow.moved_at_s = flow.trickled_at_s = now_s()
                self._active[flow] = None

    def _paced_bytes(self, flow: Flow, now: float) -> int:
        bytes_s = self._rate.bytes_s
        most_bytes = max(_BURST_S * bytes_s, _LEAST_BURST_BYTES)
        earned_bytes = max(0.0, now - max(self._paid_at_s, self._rate.paused_until_s)) * bytes_s
        self._credit_bytes, self._paid_at_s = min(max(self._credit_bytes, -most_bytes) + earned_bytes, most_bytes), now
        if self._credit_bytes < _LEAST_BYTES:
            flow.refused_at_s = now
            return 0
        if flow.unsent_bytes > _MOST_UNSENT_BYTES // 2:
            flow.measure()
        return int(min(self._credit_bytes, _MOST_UNSENT_BYTES - flow.unsent_bytes))

    def _look(self, now: float) -> None:
        self._looked_at_s, self._most_urgent_waiting = now, max(Urgency)
        flows = self._active = {flow: None for flow in self._active if now < flow.moved_at_s + _ACTIVE_S}
        is_paced = any(flow.is_paced for flow in flows)
        if not is_paced and len({flow.urgency for flow in flows}) < 2:
            return
        for flow in flows:
            flow.measure()
            if flow.delivered_bytes:
                flow.moved_at_s = now
            if flow.unsent_bytes or now < flow.refused_at_s + 2 * _LOOK_EVERY_S:
                self._most_urgent_waiting = min(self._most_urgent_waiting, flow.urgency)
        self._delivered_bytes += sum(flow.delivered_bytes for flow in flows if flow.is_paced)
        if is_paced and (round_trips_s := [flow.round_trip_s for flow in flows if flow.delivered_bytes]):
            self._rate.observe(now, self._delivered_bytes, min(round_trips_s), was_used=self._was_rate_used)
            self._was_rate_used = False
        for flow in flows:
            flow.counted_bytes = flow.acked_bytes
