"""The nodes on which a proxy has lately failed at birth. New pilots leave them out for a while.

Such a node is free again at once, so a queue would otherwise choose it first, time after time.
"""

from towline.host.clock import now_s

_FIRST_REST_S, _LONGEST_REST_S = 600.0, 86400.0
_MOST_REMEMBERED = 256


class BadNodes:
    def __init__(self) -> None:
        self._rests: dict[str, tuple[float, float]] = {}  # when each began, and its length; oldest first

    def note(self, name: str) -> float:
        """Returns how long the node is left out: twice as long as before, if it has failed again soon after."""
        since_s, rest_s = self._rests.pop(name, (0.0, 0.0))
        if not rest_s or now_s() > since_s + rest_s + _LONGEST_REST_S:
            rest_s = _FIRST_REST_S
        elif now_s() > since_s + rest_s:  # otherwise that pilot was submitted before the rest began
            rest_s = min(2 * rest_s, _LONGEST_REST_S)
        self._rests[name] = now_s(), rest_s
        if len(self._rests) > _MOST_REMEMBERED:
            del self._rests[next(iter(self._rests))]
        return rest_s

    def resting(self) -> list[str]:
        return [name for name, (since_s, rest_s) in self._rests.items() if now_s() < since_s + rest_s]
