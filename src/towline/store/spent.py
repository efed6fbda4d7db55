"""Totals of how often this process did each thing, and for how long. A server logs them (`server/activity.py`).

Any thread may add to them. They take no lock, so a rare addition may be lost.
"""

from collections import defaultdict

from towline.host.clock import now_s

Totals = dict[str, list[float]]  # a count and a sum, by name

_totals: Totals = defaultdict(lambda: [0, 0.0])


def note(name: str, amount: float) -> None:
    total = _totals[name]
    total[0] += 1
    total[1] += amount


def take() -> Totals:
    """Those since the last call."""
    return {name: _totals.pop(name) for name in sorted(_totals)}


class Timed:
    """A context that notes its seconds."""

    __slots__ = ("_began_s", "_name")

    def __init__(self, name: str) -> None:
        self._name = name

    def __enter__(self) -> None:
        self._began_s = now_s()

    def __exit__(self, *_: object) -> None:
        note(self._name, now_s() - self._began_s)
