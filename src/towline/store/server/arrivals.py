"""When this server last stored new data for each copy and job, so that the coordinator can tell slow from stuck."""

from towline.host.clock import now_s


class Arrivals:
    def __init__(self, remembered_s: float) -> None:
        self._remembered_s = remembered_s
        self._at_s: dict[str, float] = {}  # oldest first

    def note(self, name: str) -> None:
        """`name` is the root that is being copied here, or the name of the hold that is being written under."""
        self._at_s.pop(name, None)
        self._at_s[name] = now_s()
        while now_s() - self._at_s[oldest := next(iter(self._at_s))] > self._remembered_s:
            del self._at_s[oldest]

    def ages_s(self) -> dict[str, float]:
        ages_s = {name: now_s() - at_s for name, at_s in self._at_s.items()}
        return {name: age_s for name, age_s in ages_s.items() if age_s <= self._remembered_s}
