"""How a process that no image can hold is reported."""

from towline.host.clock import now_s
from towline.pilot.parts import CannotCut

FALLBACK = "or submit the job with --checkpoint files"
_LASTING_AFTER_CUTS, _LASTING_AFTER_S = 3, 60.0


class Unsupported(Exception):
    """The text goes after the name of a process, and ends with a remedy."""

    def __init__(self, text: str, *, lasting: bool = False) -> None:
        super().__init__(text)
        self.lasting = lasting


class Patience:
    """Most obstacles may be gone by the next cut, as a name lookup's socket is. One that stays is lasting."""

    def __init__(self) -> None:
        self._failures = 0
        self._since_s = 0.0

    def succeeded(self) -> None:
        self._failures = 0

    def judge(self, error: CannotCut) -> CannotCut:
        if not self._failures:
            self._since_s = now_s()
        self._failures += 1
        stayed = self._failures >= _LASTING_AFTER_CUTS and now_s() - self._since_s >= _LASTING_AFTER_S
        return CannotCut(f"{error}, {FALLBACK}", lasting=error.lasting or stayed)
