"""The states of a job, as they are stored. `machine/table.py` says how it moves between them.

Queued -> Starting -> Running -> Stopping -> Queued    an incarnation that is moved or lost
Running -> Committing -> Ended                         the program ends
any of those -> Terminating -> Ended                   it is cancelled, or has to fail

Each state says how far the newest incarnation's ranks are. The first four are named after that. In the last three the
job's fate and its ranks move apart: a job may end while ranks at a silent site cannot yet be shown to be dead.
"""

from typing import ClassVar, Literal

import msgspec

from towline.protocol.base import Digest
from towline.protocol.causes import Failure
from towline.protocol.stops import StopCause, Unsaved

Outcome = Literal["completed", "failed", "cancelled"]
Ranks = Literal["starting", "running", "stopping", "gone"]  # "gone" also if it has never had any

OUTPUT_DESTROYED = "every copy of its output has since been destroyed"
_MAX_WHY_CHARS = 300


class Exit(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """How the newest incarnation's program ended, and its last files, which do not count yet."""

    root: Digest | None
    sources: list[str]
    at: float
    failure: Failure | None = None
    is_cut_short: bool = False  # the program was stopped, and these are its files as they stood
    remark: str = ""  # a warning that an earlier release has left
    is_missing: bool = False  # the stores have once said that they have no whole copy
    calls: list[bytes] = []  # as in `ScriptState`


class Loss(msgspec.Struct, frozen=True, omit_defaults=True):
    """An ended job has done work that is neither in its output nor in a checkpoint."""

    was_being_saved: bool = False
    why: Unsaved | StopCause | None = None  # if it was being saved
    checkpoint: int | None = None  # if it was not: the newest that the job had


class _State(msgspec.Struct, frozen=True, kw_only=True, tag=True, omit_defaults=True):
    pass


class Queued(_State, frozen=True):
    ranks: ClassVar[Ranks] = "gone"


class Starting(_State, frozen=True):
    ranks: ClassVar[Ranks] = "starting"


class Running(_State, frozen=True):
    ranks: ClassVar[Ranks] = "running"


class Stopping(_State, frozen=True):
    ranks: ClassVar[Ranks] = "stopping"


class Committing(_State, frozen=True):
    """Its program has ended. It ends when the exit counts, and runs again if a failure is retried or excused."""

    ranks: Ranks
    exit: Exit


class Terminating(_State, frozen=True):
    """It is to end like this as soon as its work is saved. It is never placed again, and uses no retry."""

    ranks: Ranks
    outcome: Outcome
    cause: StopCause
    exit: Exit | None = None


class Ended(_State, frozen=True):
    ranks: Ranks
    outcome: Outcome
    at: float
    cause: StopCause | None = None
    remark: str = ""
    exit_status: int | None = None
    output: Digest | None = None
    is_output_lost: bool = False  # no site has it now
    loss: Loss | None = None
    exit: Exit | None = None  # files with only one copy. They become the output if they ever get their second

    def __str__(self) -> str:
        """The reason that users see. Empty for a job that has completed with nothing to be said."""
        words = "\n".join(filter(None, (str(self.cause or ""), self.remark)))
        if self.loss:
            words = (words or self.outcome) + ("\n" if "\n" in words else "; ") + self._loss_words(self.loss, words)
        if self.is_output_lost:
            words = f"{words}\n({OUTPUT_DESTROYED})" if words else OUTPUT_DESTROYED
        return words

    def _loss_words(self, loss: Loss, said: str) -> str:
        if loss.was_being_saved:
            why = str(loss.why or "")
            words = "its newest work could not be saved" + ("" if why in said else f": {why[:_MAX_WHY_CHARS]}")
        else:
            words = f"its work since {f'checkpoint {loss.checkpoint}' if loss.checkpoint else 'the start'} is not kept"
        if self.exit and not self.exit.is_missing:
            words += ". What was stored of it is kept, and `fetch` will give that once it has a second copy"
        return words


State = Queued | Starting | Running | Stopping | Committing | Terminating | Ended
HAS_EXIT = (Committing, Terminating, Ended)

# Every pair of a state and its ranks that can occur. The machine's tables are written over sets of these.
Stage = tuple[type[State], Ranks]
STAGES: frozenset[Stage] = frozenset(
    {
        (Queued, "gone"),
        (Starting, "starting"),
        (Running, "running"),
        (Stopping, "stopping"),
        (Committing, "stopping"),
        (Committing, "gone"),
        (Terminating, "starting"),
        (Terminating, "running"),
        (Terminating, "stopping"),
        (Terminating, "gone"),
        (Ended, "stopping"),
        (Ended, "gone"),
    }
)


def stages(*names: type[State] | Ranks) -> frozenset[Stage]:
    """Those that have one of these states, or whose ranks are that far."""
    return frozenset(stage for stage in STAGES if stage[0] in names or stage[1] in names)


ENDED = stages(Ended)
OPEN = STAGES - ENDED
GOING_ON = OPEN - stages(Terminating)  # nothing has been decided that keeps it from running again
LIVE = stages("starting", "running")
GONE = stages("gone")
