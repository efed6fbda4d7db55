"""What a job that has not ended is waiting for, or is troubled by. These are shown in its status, and never stored."""

from towline.protocol.base import JobId
from towline.protocol.causes import Cause, CutProblem, Failure, OutputNotStored
from towline.protocol.stops import Hindrance, StopCause, StorageTrouble


class Held(Cause, frozen=True):
    words = "held by {user}; `towline release {job}` lets it go on"
    job: JobId
    user: str


class AwaitsJobs(Cause, frozen=True):
    jobs: str  # such as "jobs 1-300"
    at_least: int | None = None
    may_fail: bool = False  # some of them need not complete

    def __str__(self) -> str:
        how = "end" if self.may_fail else "complete"
        how = how if self.at_least is None else f"end, with at least {self.at_least} completed"
        return f"it waits for {self.jobs} to {how}"


class GatheringInputs(Cause, frozen=True):
    words = "its inputs are being gathered from {jobs}"
    jobs: str


class InputsNotGathered(Cause, frozen=True):
    words = "its inputs could not be gathered yet: {text}"
    text: str


class InputsNotDurable(Cause, frozen=True):
    words = "its inputs are not yet durable: {trouble}"
    trouble: StorageTrouble


class Throttled(Cause, frozen=True):
    words = "its array runs {limit} at a time"
    limit: int


class AwaitsEpochs(Cause, frozen=True):
    words = "the coordinator waits for the store of another site to record its next epochs"


class AwaitsRoom(Cause, frozen=True):
    job: JobId
    tries: int
    size_bytes: int

    def __str__(self) -> str:
        return (
            f"it has run {self.tries} times with no room to save its work, and waits for "
            f"{self.size_bytes / 1e6:,.0f} MB at each site that keeps a copy: raise `quota_bytes`, add a server, or "
            f"`towline remove` ended jobs. `towline release {self.job}` tries again as it is"
        )


class AwaitsCopy(Cause, frozen=True):
    words = "its newest cut is being copied to a second site"


class DataOutOfReach(Cause, frozen=True):
    what: str  # such as "checkpoint 3"
    sites: tuple[str, ...]

    def __str__(self) -> str:
        return f"every copy of {self.what} is out of reach (at {' and '.join(self.sites)})"


class DataSought(Cause, frozen=True):
    words = "looking for a whole copy of {what}"
    what: str


class Resting(Cause, frozen=True):
    failures: int
    last: StopCause | None

    def __str__(self) -> str:
        return f"resting after {self.failures} launches that failed" + (f": {self.last}" if self.last else "")


class CommittingOutput(Cause, frozen=True):
    words = "committing its output"


class OutputLost(Cause, frozen=True):
    words = "its output is lost; looking for a whole copy of what it would run again from"


class OutputNotDurable(Cause, frozen=True):
    trouble: StorageTrouble
    failure: Failure | None = None

    def __str__(self) -> str:
        failed = f". It has failed: {self.failure}" if self.failure else ""
        return f"its output is not yet durable: {self.trouble}{failed}"


# Why a job must not be placed now, however many slots are free.
class AwaitsDelivery(Cause, frozen=True):
    problem: str | None
    other_job: JobId | None = None  # if the files are those of another member, or of a job with the same destination

    def __str__(self) -> str:
        files = f"the files of job {self.other_job}" if self.other_job else "its files"
        words = f"its ranks wait until more of {files} have been delivered, since the stores are filling up"
        return f"{words}: {self.problem}" if self.problem else words


Obstacle = (
    Held
    | AwaitsJobs
    | GatheringInputs
    | InputsNotGathered
    | InputsNotDurable
    | Throttled
    | AwaitsEpochs
    | AwaitsRoom
    | AwaitsDelivery
    | AwaitsCopy
    | DataOutOfReach
    | DataSought
    | Resting
    | CommittingOutput
    | OutputLost
    | OutputNotDurable
)


class AwaitsPlacement(Cause, frozen=True):
    """In the scheduler's words."""

    text: str

    def __str__(self) -> str:
        return self.text  # with no template, since most jobs of a long queue have this cause


class SavingForHold(Cause, frozen=True):
    words = "held by {user}; its work is being saved"
    user: str


class SavingToEnd(Cause, frozen=True):
    end: StopCause
    trouble: Hindrance | StorageTrouble | None = None
    removable: JobId | None = None  # the job, if only its removal would end the wait

    def __str__(self) -> str:
        trouble = f", but {self.trouble}" if self.trouble else ""
        remedy = f". `towline remove {self.removable}` ends the wait, and deletes its files" if self.removable else ""
        return f"{self.end}; its work is being saved{trouble}{remedy}"


class SavingLastCut(Cause, frozen=True):
    words = "its work is being saved"


class SiteMayHaveWork(Cause, frozen=True):
    words = (
        "{site} is out of reach, and may have stored its newest work; `towline release {job}` lets it go on without"
        " that"
    )
    job: JobId
    site: str


class NothingCanCount(Cause, frozen=True):
    words = "no checkpoint can count: {trouble}"
    trouble: StorageTrouble


class CutOutOfReach(Cause, frozen=True):
    words = "it waits for its newest cut, which cannot be copied to a second site now: {trouble}"
    trouble: StorageTrouble


class LastCutFailed(Cause, frozen=True):
    problem: CutProblem

    def __str__(self) -> str:
        return f"its last cut failed: {self.problem}" + (f" (on {self.problem.node})" if self.problem.node else "")


class StoppingRanks(Cause, frozen=True):
    words = "stopping its ranks: {cause}"
    cause: StopCause | None


class Restarting(Cause, frozen=True):
    restarts: int
    last: StopCause | None
    is_imaged: bool = True

    def __str__(self) -> str:
        steps = "" if self.is_imaged else ". With --checkpoint files, a step that is lost runs again from its start"
        return f"it has restarted {self.restarts} times with no checkpoint between, last because {self.last}{steps}"


class Lingering(Cause, frozen=True):
    words = "its program has ended, and left {names} running in the background"
    names: str


class Stuck(Cause, frozen=True):
    words = "it seems stuck: all its ranks wait, and no message moves. `towline stacks` shows where"


class AwaitsHandler(Cause, frozen=True):
    words = "{what} waits until the ranks have a handler for it, since a restart has set them back"
    what: str


class AwaitsCatchUp(Cause, frozen=True):
    words = "{what} waits while the ranks repeat the work that a restart has lost"
    what: str


class EventAwaitsCheckpoint(Cause, frozen=True):
    what: str
    is_imaged: bool = True

    def __str__(self) -> str:
        return f"{self.what} waits for a checkpoint" + ("" if self.is_imaged else ", which comes between two steps")


class Submitting(Cause, frozen=True):
    words = "the jobs that its script has submitted are being made"


class Delivering(Cause, frozen=True):
    words = "its last files are being delivered"


class NotDelivered(Cause, frozen=True):
    problem: str
    ended_job: JobId | None = None  # the job, if only this keeps it from having completed

    def __str__(self) -> str:
        remedy = f". `towline cancel {self.ended_job}` completes it as it is" if self.ended_job else ""
        return f"the stores keep the files that cannot be delivered yet: {self.problem}{remedy}"


class Withheld(Cause, frozen=True):
    words = "its newest state is not shown until the store of another site has recorded it"


Wait = (
    Obstacle
    | Hindrance
    | AwaitsPlacement
    | SavingForHold
    | SavingToEnd
    | SavingLastCut
    | SiteMayHaveWork
    | NothingCanCount
    | CutOutOfReach
    | LastCutFailed
    | StoppingRanks
    | Restarting
    | Lingering
    | Stuck
    | AwaitsHandler
    | AwaitsCatchUp
    | EventAwaitsCheckpoint
    | Submitting
    | Delivering
    | NotDelivered
    | Withheld
)


def is_saving_smoothly(cause: Cause | None) -> bool:
    """Whether a held or ending job's work is being saved, and nothing holds that up."""
    return isinstance(cause, SavingForHold) or (isinstance(cause, SavingToEnd) and cause.trouble is None)


def lacks_room(cause: Cause | None) -> bool:
    """Whether the job's last files wait because a store is full."""
    if isinstance(cause, SavingToEnd | OutputNotDurable):
        cause = cause.trouble
    return isinstance(cause, StorageTrouble | OutputNotStored) and cause.lacks_room
