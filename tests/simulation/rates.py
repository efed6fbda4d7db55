"""Network cards and links of limited rates. Only chunks take time on them, and only in a run that gives them rates."""

from typing import TYPE_CHECKING

from tests.simulation.links import pause

if TYPE_CHECKING:
    from tests.simulation.kernel import Host

_TURN_BYTES = 512 << 10  # senders take turns of this size, and so share a rate evenly


class Rates:
    def __init__(self, cards_bytes_s: dict["Host", float], link_bytes_s: float) -> None:
        """Each way. A host that is not named has no limit of its own."""
        self._cards_bytes_s, self._link_bytes_s = cards_bytes_s, link_bytes_s
        self._free_at_s: dict[tuple[str, str], float] = {}

    async def carry(self, source: "Host", target: "Host", size_bytes: int) -> None:
        ends = {(source.name, "out"): source, (target.name, "in"): target}
        ways = {way: self._cards_bytes_s[host] for way, host in ends.items() if host in self._cards_bytes_s}
        if source.site != target.site:
            ways[source.site, target.site] = self._link_bytes_s
        for sent_bytes in range(0, size_bytes, _TURN_BYTES) if ways else ():
            now_s, turn_bytes = source.kernel.now_s, min(_TURN_BYTES, size_bytes - sent_bytes)
            for way, bytes_s in ways.items():
                self._free_at_s[way] = max(self._free_at_s.get(way, 0.0), now_s) + turn_bytes / bytes_s
            await pause(source, max(self._free_at_s[way] for way in ways) - now_s)
