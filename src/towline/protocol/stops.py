"""Why an incarnation was stopped, why a job has ended, and why work was not saved. All of these are stored."""

from towline.protocol.base import JobId
from towline.protocol.causes import Breakage, Cause, CutProblem, Failure, NodeFault, NodeTrouble, Stall


class Recorded(Cause, frozen=True):
    """What an earlier release stored, which kept only the words."""

    text: str


class SiteSilent(Cause, frozen=True):
    words = "{site} is out of reach"
    site: str


class PilotMissing(Cause, frozen=True):
    words = "pilot {pilot} has not been heard from since its site's agent restarted"
    pilot: str


Hindrance = Stall | SiteSilent | PilotMissing  # why live ranks may be standing still


class StorageTrouble(Cause, frozen=True):
    """What keeps data from becoming durable, in the stores' words."""

    text: str
    lacks_room: bool = False


class Displaced(Cause, frozen=True):
    """The scheduler wants it elsewhere, or wants its slots."""

    text: str


class StoppedForHold(Cause, frozen=True):
    words = "it is held by {user}"
    user: str


class SiteHasNoRanks(Cause, frozen=True):
    words = "its ranks at {site} are gone"
    site: str


class LaunchUnanswered(Cause, frozen=True):
    sites: tuple[str, ...]
    waited_s: float

    def __str__(self) -> str:
        return f"its launch was not acknowledged at {' and '.join(self.sites)} within {self.waited_s:g} s"


class StoodStill(Cause, frozen=True):
    words = "it stood still for over {waited_s:g} s: {stall}"
    stall: Stall
    waited_s: float


class RecordsLost(Cause, frozen=True):
    words = "the coordinator lost its newest records"


class ProgramEnded(Cause, frozen=True):
    has_failed: bool = False

    def __str__(self) -> str:
        return "the program failed" if self.has_failed else "the program ended"


class OutputMissing(Cause, frozen=True):
    words = "the program ended, but its output was not stored"


class WholeCutDestroyed(Cause, frozen=True):
    words = "even a cut that wrote everything again was destroyed"


class WholeCutStranded(Cause, frozen=True):
    words = "later cuts would build on data that is out of reach"


class Cancelled(Cause, frozen=True):
    words = "cancelled by {user}"
    user: str


class Withdrawn(Cause, frozen=True):
    """A chain often ends in this way, so it is no failure of the chain."""

    words = "cancelled by the script of job {job}, which had submitted it"
    job: JobId


class ChainEnded(Cause, frozen=True):
    words = "its chain has ended, since Towline could not carry on job {job}, which submitted it"
    job: JobId


class TimeUp(Cause, frozen=True):
    words = "it has run for its --max-time of {limit_s:g} s"
    limit_s: float


class CannotCheckpoint(Cause, frozen=True):
    words = "it cannot be checkpointed: {problem}"
    problem: CutProblem


class NeverFits(Cause, frozen=True):
    """No site of the deployment can hold it, in the scheduler's words."""

    text: str


class RepeatedFault(Cause, frozen=True):
    count: int
    last: "StopCause"

    def __str__(self) -> str:
        where = f", last on {self.last.node}" if isinstance(self.last, NodeTrouble) else ""
        what = self.last.text if isinstance(self.last, NodeFault) else self.last
        return f"it went wrong {self.count} times in a row{where}: {what}"


class StepTooLong(Cause, frozen=True):
    words = (
        "it has restarted {restarts} times and reached no checkpoint in up to {longest_s:.0f} s of running. With"
        " --checkpoint files a job is saved only between steps, so each step must end within one pilot's time. Use"
        " --checkpoint process, or split the run into shorter legs: see docs/legs.md"
    )
    restarts: int
    longest_s: float


class DataDestroyed(Cause, frozen=True):
    words = "every copy of {what} has been destroyed; submit it again"
    what: str  # such as "its inputs"


class TieLost(Cause, frozen=True):
    """A user's event is tied to a checkpoint that is gone."""

    what: str
    checkpoint: int
    has_checkpoint: bool  # an earlier one

    def __str__(self) -> str:
        remedy = "`towline rerun --from-checkpoint` goes on without it" if self.has_checkpoint else "submit it again"
        return (
            f"it got {self.what} at checkpoint {self.checkpoint}, and every copy of that and of later ones has"
            f" been destroyed. At an earlier point the effect might differ, so {remedy}"
        )


class NeededJobEnded(Cause, frozen=True):
    job: JobId
    outcome: str | None  # None: it was removed

    def __str__(self) -> str:
        how = {None: "was removed", "cancelled": "was cancelled"}.get(self.outcome, self.outcome)
        return f"it needs job {self.job}{' to fail' * (how == 'completed')}, which {how}"


class FollowsUnneeded(Cause, frozen=True):
    words = "it follows job {job}, which was not needed"
    job: JobId


class TooFewCompleted(Cause, frozen=True):
    words = "it needs at least {least} of {needed} to complete, and {missing} did not"
    least: int
    needed: str  # this and the next are such as "jobs 1-300"
    missing: str


class NeededOutputDestroyed(Cause, frozen=True):
    words = "every copy of the output of job {job} is destroyed"
    job: JobId


class InputsRefused(Cause, frozen=True):
    """The files that it takes from other jobs cannot be put together."""

    text: str


# Whatever ends a job also stops its ranks, so one type serves for both.
StopCause = (
    Recorded
    | Breakage
    | Displaced
    | StoppedForHold
    | SiteHasNoRanks
    | LaunchUnanswered
    | StoodStill
    | RecordsLost
    | ProgramEnded
    | OutputMissing
    | WholeCutDestroyed
    | WholeCutStranded
    | Failure
    | Cancelled
    | Withdrawn
    | ChainEnded
    | TimeUp
    | CannotCheckpoint
    | NeverFits
    | RepeatedFault
    | StepTooLong
    | DataDestroyed
    | TieLost
    | NeededJobEnded
    | FollowsUnneeded
    | TooFewCompleted
    | NeededOutputDestroyed
    | InputsRefused
)


def was_not_needed(cause: object) -> bool:
    """Whether the job stood by for a failure that did not come. So it has neither succeeded nor gone wrong."""
    return isinstance(cause, FollowsUnneeded) or (isinstance(cause, NeededJobEnded) and cause.outcome == "completed")


class FilesNotStored(Cause, frozen=True):
    words = "its files could not be stored"


class FilesDestroyed(Cause, frozen=True):
    words = "its output was destroyed before it could count: {text}"
    text: str


class NothingStored(Cause, frozen=True):
    words = "its nodes stored nothing for {waited_s:g} s"
    waited_s: float


class BeingRemoved(Cause, frozen=True):
    words = "it is being removed"


Unsaved = Hindrance | StorageTrouble | FilesNotStored | FilesDestroyed | NothingStored | BeingRemoved
