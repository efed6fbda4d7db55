"""How long a job's ranks have run, by which its signals are timed."""

from typing import Literal

from towline.host.clock import now_s

Cause = Literal["not begun", "parked", "stalled"]


class RunClock:
    """It stands still while the ranks do, since a restarted job repeats their work but not their pauses."""

    def __init__(self, longest_step_s: float) -> None:
        """If it is not told anything for longer than `longest_step_s`, the proxy was frozen."""
        self._longest_step_s = longest_step_s
        self._ran_s, self._told_s = 0.0, now_s()
        self._causes: set[Cause] = {"not begun"}

    @property
    def ran_s(self) -> float:
        return self._ran_s + (0.0 if self._causes else min(now_s() - self._told_s, self._longest_step_s))

    def begin(self, ran_s: float) -> None:
        self.note("not begun", holds=False)
        self._ran_s = ran_s

    def note(self, cause: Cause, *, holds: bool) -> None:
        self._ran_s, self._told_s = self.ran_s, now_s()
        self._causes = self._causes | {cause} if holds else self._causes - {cause}
