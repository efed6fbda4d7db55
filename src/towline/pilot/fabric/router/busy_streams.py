"""Which streams of a wide job leave the trunks for lanes of their own. No sockets and no clock.

A lane costs handshakes, and between sites also sockets in two gateways. That pays for a stream that carries a good
share of what a plane sends, such as a halo's. If all streams carry the same, lanes for a few would gain nothing.
Inside a site, bulk earns a lane too, since passing it on soon costs more than a handshake. See journal/trunks.md.
"""

from collections import Counter
from collections.abc import Container

from towline.pilot.fabric.router.packets import SEND_AT_BYTES

# Packets to this site and to others are counted apart, in rounds. A large one counts once more for each 64 KB.
_ROUND_PACKETS, _BUSY_PACKETS = 320, 32
_BULK_BYTES = 4 << 20
_MOST_FAR = 8
_REPLACE_AFTER_S = 5.0  # for so long a stream has not been busy, and no other has been replaced


class BusyStreams:
    def __init__(self, far: Container[int]) -> None:
        self._far = far
        self.nodes: set[int] = set()
        self._far_busy_at_s: dict[int, float] = {}  # of those nodes
        self._replaced_at_s = 0.0
        self._packets: list[Counter[int]] = [Counter(), Counter()]  # in this round, by whether the node is far
        self._round_packets = [0, 0]
        self._bulk_bytes: Counter[int] = Counter()

    def note_packet(self, node: int, size_bytes: int, now_s: float) -> int | None:
        """Returns the node that has lost its place among `nodes` to this one, if any has."""
        is_far, weight = node in self._far, 1 + size_bytes // SEND_AT_BYTES
        if self._round_packets[is_far] >= _ROUND_PACKETS:
            self._packets[is_far], self._round_packets[is_far] = Counter(), 0
        self._round_packets[is_far] += weight
        self._packets[is_far][node] += weight
        is_busy = self._packets[is_far][node] >= _BUSY_PACKETS
        if is_far:
            return self._admit_far(node, now_s) if is_busy else None
        self._bulk_bytes[node] += size_bytes
        if is_busy or self._bulk_bytes[node] >= _BULK_BYTES:
            self.nodes.add(node)
        return None

    def _admit_far(self, node: int, now_s: float) -> int | None:
        busy_at_s, replaced = self._far_busy_at_s, None
        if node not in busy_at_s and len(busy_at_s) == _MOST_FAR:
            replaced = min(busy_at_s, key=busy_at_s.__getitem__)
            if now_s < max(busy_at_s[replaced], self._replaced_at_s) + _REPLACE_AFTER_S:
                return None
            del busy_at_s[replaced]
            self.nodes.remove(replaced)
            self._replaced_at_s = now_s
        busy_at_s[node] = now_s
        self.nodes.add(node)
        return replaced
