"""How a process that no image can hold is reported."""

import math

from towline.host.clock import now_s
from towline.pilot.contracts import CannotCut, WillStay

FALLBACK = "or split the run into legs that each fit a pilot, with --checkpoint files: see docs/legs.md"
_LASTING_AFTER_CUTS, _LASTING_AFTER_S = 3, 60.0
_PROBING_S = 2.0
_TRIAL_S = 300.0
RESTARTS_IN_VAIN = 2
_STANDSTILLS_IN_A_ROW = 2
UNPARKED_LIMIT_S = 300.0  # long, since a sound process may be waiting for a large library from another site
_SHARE_OF_A_PILOT, _UNTIL_FIRST_CUT_S = 0.8, 15.0


class Unsupported(Exception):
    """The text goes after the name of a process, and ends with a remedy."""

    def __init__(self, text: str, *, lasting: bool = False) -> None:
        super().__init__(text)
        self.lasting = lasting


class UnknownState(Unsupported):
    """State of a kind that programs set up once and keep, such as a device, a sandbox or a kernel feature."""


class LikelyToStay(CannotCut):
    """The rank's own program has unknown state. It gets a moment, in case it was only probing for a feature."""


class DidNotStop(CannotCut):
    """A process has not parked in time. `threads` says where each of its threads stood, for the log."""

    def __init__(self, text: str, pid: int, threads: list[str]) -> None:
        super().__init__(text)
        self.pid, self.threads = pid, threads


class StandsStill(DidNotStop):
    """A process gets no time from the kernel, so it cannot park. That says nothing of the program."""


class Patience:
    """Most obstacles may be gone by the next cut, as a name lookup's socket is. One that stays fails a job in its first
    minutes. Later the job may still outlive it, and fails only once restarts have shown that it gets nowhere.

    A step, such as a download, may outlive its obstacle too, but not one that lasts about as long as any pilot can.
    """

    def __init__(self, repeats: int, longest_pilot_s: float = math.inf) -> None:
        most_s = _SHARE_OF_A_PILOT * longest_pilot_s
        self._hopeless_s = max(most_s - _UNTIL_FIRST_CUT_S, most_s / 2)
        self._is_in_step = False
        self._failures = self._standstills = 0
        self._since_s = 0.0
        self._unparked: dict[int, tuple[int, float]] = {}  # by process id: its work, and since when that has stood
        self._on_trial_until_s = math.inf if repeats >= RESTARTS_IN_VAIN else -math.inf

    def step_started(self) -> None:
        self._is_in_step = True

    def program_started(self) -> None:
        self._is_in_step = False
        self._on_trial_until_s = max(self._on_trial_until_s, now_s() + _TRIAL_S)

    def succeeded(self) -> None:
        self._failures = self._standstills = 0

    def all_have_parked(self) -> None:
        self._unparked.clear()

    def is_worn_out_by(self, error: DidNotStop, work_ticks: int) -> bool:
        """The job restarts in the end if a process neither parks nor works. One that works may yet finish.

        `work_ticks` is the processor time that the process and its offspring have used.
        """
        earlier_ticks, since_s = self._unparked.get(error.pid, (None, 0.0))
        if work_ticks != earlier_ticks:
            since_s = now_s()
            self._unparked[error.pid] = work_ticks, since_s
        is_still = isinstance(error, StandsStill) and self.is_worn_out_by_standstill()
        return is_still or now_s() - since_s > UNPARKED_LIMIT_S

    def is_worn_out_by_standstill(self) -> bool:
        """Counts one. The job then restarts, as its work can no longer be saved here."""
        self._standstills += 1
        return self._standstills >= _STANDSTILLS_IN_A_ROW

    def judge(self, error: CannotCut) -> CannotCut:
        if not self._failures:
            self._since_s = now_s()
        self._failures += 1
        stayed_s = now_s() - self._since_s if self._failures >= _LASTING_AFTER_CUTS else -math.inf
        limit_s = _PROBING_S if isinstance(error, LikelyToStay) else min(_LASTING_AFTER_S, self._hopeless_s)
        stayed = stayed_s >= limit_s or isinstance(error, WillStay)
        lasting = error.lasting or (stayed and self._since_s < self._on_trial_until_s)
        if not lasting and self._is_in_step and stayed_s >= self._hopeless_s:
            return CannotCut(f"{error}. The step has had this obstacle for most of a pilot's life", lasting=True)
        return CannotCut(f"{error}, {FALLBACK}", lasting=lasting)
