"""What can happen to a job. `table.py` says in which states each event counts."""

from collections.abc import Sequence
from typing import ClassVar

import msgspec

from towline.coordinator.state.job_states import Outcome
from towline.coordinator.state.records import BranchPoint, Checkpoint, Job, LostWork
from towline.protocol import orders
from towline.protocol.base import Digest, JobId
from towline.protocol.causes import Breakage, Failure
from towline.protocol.progress import LostTo, PrintedLine
from towline.protocol.stops import StopCause, Unsaved
from towline.protocol.transfers import Urgency
from towline.protocol.user_events import Position, UserEvent


class Event(msgspec.Struct):
    needs_commit: ClassVar[bool] = True  # False: a measurement, which is stored with the job's next other change


# A new job


class Repeated(Event):
    """It is a rerun of that job."""

    id: JobId
    earlier: Job | None  # None: it has been removed meanwhile
    puts: list[UserEvent]  # those that it gets too
    from_checkpoint: bool
    tries_submitted_at: dict[JobId, float] = {}  # of its other tries
    is_called: bool = False  # by the rerun of that job's submitter


class RerunMade(Event):
    """That job is a rerun of it."""

    id: JobId


class Continued(Event):
    """It goes on from the newest checkpoint of that ended job."""

    earlier: Job


class Branched(Event):
    """It has that checkpoint as its start. `earlier` is its parent, or the branch that it repeats."""

    point: BranchPoint
    earlier: Job
    puts: list[UserEvent]


class CheckpointLent(Event):
    """Branches are about to start from it."""

    root: Digest


# The incarnation


class Placed(Event):
    epoch: int
    nodes: list[orders.Assignment]
    why: str = ""
    cpu_flags: list[str] = []  # the baseline, if this is its first launch
    on_loan: bool = False
    early: str = ""


class PlacementRefused(Event):
    """The scheduler has chosen a node that is no longer there."""


class Started(Event):
    pass


class StopWanted(Event):
    cause: StopCause


class Disturbed(Event):
    """A pilot or a site of the incarnation has been lost, or has kept it waiting for too long."""

    cause: StopCause


class Broke(Event):
    cause: Breakage


class RanksGone(Event):
    """No lease of the incarnation can be left."""

    has_silent_site: bool = False
    older_site: str | None = None  # one of its sites whose processors are older than another's that it may use
    cannot_rerun: StopCause | None = None  # known only if its program has failed
    ran_s: float = 0.0
    met_wall_limit: bool = False
    # These are about the node of a fault or a failure.
    sickness: str = ""  # why it gets no more work, if so
    can_go_elsewhere: bool = False  # there is a node that the job has not tried yet
    must_leave_site: bool = False  # but only at another site


class ReportsOver(Event):
    """No report of a cut or an exit of the incarnation is waited for any longer."""


# The end


class Exited(Event):
    root: Digest | None
    sites: list[str]
    failure: Failure | None = None
    killed: str = ""
    was_hindered: bool = False  # its nodes had lost a lease or each other
    calls: list[bytes] = []


class Terminated(Event):
    """Its lead has answered the order to terminate."""

    root: Digest | None
    sites: list[str]
    calls: list[bytes] = []


class LateFilesStored(Event):
    """A report of stored files has come after the job's end."""

    root: Digest
    sites: list[str]
    cut: int | None = None  # None: they are the incarnation's last
    has_succeeded: bool = False
    calls: list[bytes] = []


class ExitCounted(Event):
    sites: list[str]


class ExitGivenUp(Event):
    """The files of a failed program are waited for no longer."""

    why: Unsaved


class ExitDestroyed(Event):
    why: Unsaved
    cannot_rerun: StopCause | None = None


class TerminationWanted(Event):
    outcome: Outcome
    cause: StopCause


class TerminationOver(Event):
    unsaved: Unsaved | None = None  # why the wait for its work has been given up


class CallsLeft(Event):
    """Not all of these can be carried out in the commit in which they count."""

    calls: list[bytes]


class CancelAsked(Event):
    """It may still complete or fail, if its script is over by now. Its chain ends all the same."""

    user: str


class CallTaken(Event):
    """The next of its calls of `sbatch` or `scancel` has been carried out."""

    varied: frozenset[str] = frozenset()  # the variables in which it differs from the submission before


class CannotRun(Event):
    cause: StopCause


class OutputAudited(Event):
    is_lost: bool


# Cuts and checkpoints


class CutAsked(Event):
    copy_to: list[str]
    urgency: Urgency
    stay_parked: bool = False
    head_start_s: float = 0.0
    for_event: bool = False  # a user's, which is to be tied to it


class CutTakenUnasked(Event):
    """The lead has answered, or is about to be heard answering, an order that it has never had."""

    cut: int
    stored_at: list[str]  # empty if the cut has failed


class Unparked(Event):
    pass


class CutStored(Event):
    report: orders.CutStored
    superseded: Sequence[int]  # the earlier cuts that nobody waits for
    has_one_copy: bool = False  # the deployment keeps no second


class CutRefused(Event):
    cut: int
    lacked_bytes: int | None = None  # if it found no room: about how much it needs


class CutEstimated(Event):
    cut: int
    progress_s: float | None


class CopyAimed(Event):
    cut: int
    copy_to: list[str]  # empty: it is called off
    urgency: Urgency


class CopyStuck(Event):
    cut: int
    since_at: float | None  # None: data has arrived again


class CutTroubled(Event):
    """Its copy is stuck or lost."""

    cut: int


class CutDestroyed(Event):
    cut: int
    detail: str


class CutStranded(Event):
    """A cut that wrote everything again has a part on a server that is down."""

    cut: int


class CutGivenUp(Event):
    cut: int


class CutCounted(Event):
    cut: int
    sites: list[str]
    progress_s: float | None
    has_one_copy: bool = False


class OlderCheckpointFreed(Event):
    pass


class FormerExitFreed(Event):
    pass


class CheckpointLost(Event):
    checkpoint: Checkpoint


class CheckpointFound(Event):
    checkpoint: Checkpoint
    sites: list[str]


# Users


class SaveWanted(Event):
    pass


class SaveMissed(Event):
    """The wanted cut will never come, since the ranks are gone."""


class Held(Event):
    user: str


class Released(Event):
    user: str


class PrioritySet(Event):
    priority: int
    user: str


class KeyGivenUp(Event):
    submission: str  # its new name


# Users' signals and files, each named by its key


class UserEventSent(Event):
    event: UserEvent


class UserEventCopied(Event):
    key: str


class UserEventTied(Event):
    key: str


class UserEventDone(Event):
    key: str


class UserEventMissed(Event):
    key: str
    problem: str
    stays_tied: bool = False  # for a rerun from that checkpoint


class StepReported(Event):
    step: int
    ready_for: list[int]


class PositionReached(Event):
    position: Position
    is_idle: bool
    step_began_s: float


class WentBack(Event):
    """It is about to go on from its newest checkpoint, or from its start."""

    lost_work: LostWork | None
    had_run_on: bool  # its last incarnation was not parked at that checkpoint


class CaughtUp(Event):
    """It has repeated its lost work."""


class LostWorkWaived(Event):
    """Events no longer wait for it."""


class FormerSignalsCounted(Event):
    """Its processes have had so many of the signals that an earlier release listed."""

    count: int


# Deliveries


class FilesDelivered(Event):
    """A round has ended at all destinations."""

    root: Digest
    problem: str | None
    files: int
    size_bytes: int


class OutputSlimmed(Event):
    root: Digest | None  # None: the output stays as it is


class DeliveryOver(Event):
    """The job's end may be shown."""

    awaits_clearing: bool = False


class DeliveryGivenUp(Event):
    """The files that have not been delivered stay in the stores."""


# Measurements


class RanFor(Event):
    seconds: float


class NeedsMet(Event):
    """It no longer waits for other jobs."""


class HeldUp(Event):
    """Something that its state does not show has begun to hold it up, or with None no longer does."""

    by: LostTo | None
    for_s: float = 0.0  # so far
    why: str = ""  # for its story


class StallsMeasured(Event):
    total_s: float  # as in `orders.Stalled`


class LineKept(Event):
    line: PrintedLine


class WorkCredited(Event):
    until_at: float


class SlowdownMeasured(Event):
    needs_commit = False
    slowdown: float


class NetworkMeasured(Event):
    network: str


class OutputLackedRoom(Event):
    size_bytes: int


class RoomSeen(Event):
    needs_commit = False
    free_bytes: int


class ClockStepped(Event):
    step_s: float
    until_at: float  # times after this one are on the new clock already
