"""What the scheduler asks for. It gives each instruction once, and assumes that it is carried out.

No promise rests on the scheduler: whoever drives it stores epochs, waits out leases and commits checkpoints.

A move is: CutJob(stay_parked), CutStored, CutCommitted, StopJob, JobVacated, PlaceJob. If the ranks cannot wait, they
are stopped sooner, so a stored cut must still be copied and committed after they are gone. The scheduler places
no job while it waits for such a commit.
"""

from towline.protocol.base import JobId, PilotId, Record
from towline.protocol.transfers import Priority, Urgency
from towline.scheduler.events import Share


class RequestPilot(Record):
    site: str
    pilot: PilotId
    nodes: int
    wall_s: float | None


class ReleasePilot(Record):
    """The pilot, queued or running, holds no job. The scheduler has already forgotten it."""

    site: str
    pilot: PilotId
    why: str


class PlaceJob(Record):
    """Start a new incarnation from the newest checkpoint. `shares` covers every rank once."""

    job: JobId
    shares: list[Share]
    cpu_flags: list[str]  # the job's baseline; store it at the first placement
    why: str
    on_loan: bool = False  # in slots that are reserved for another job; store it for JobFound


class PrepareJob(Record):
    """Where the job will run next, so that ranks can be started and filled early. It replaces the last such order.

    No shares: it is called off. The slots may still hold the job's own old ranks, or those of jobs that make way.
    """

    job: JobId
    shares: list[Share]


class CutJob(Record):
    """Answered by CutStored or CutFailed, unless the incarnation ends first.

    `copy_to` lists the sites that should hold the checkpoint, best first, the job's own first: copy it to the
    first two, and fall back on later ones. Ranks at a site that is not listed write to the first.
    Empty: store it only where the ranks are, and keep it until a newer cut is
    stored or CopyCut asks for it. (With one storage site, it counts at once.)

    A parked cut may be asked for while a periodic one is being written. That one is abandoned, and needs no answer.
    It may also be asked for while the ranks are parked behind a cut that has failed, and they then stay parked.
    """

    job: JobId
    copy_to: list[str]
    stay_parked: bool
    why: str
    urgency: Urgency = Urgency.PERIODIC  # of the write, and of the copy
    priority: Priority = Priority()
    request: int = 0  # the answer repeats it
    head_start_s: float = 0.0  # as in TakeCut
    at_boundary: bool = False  # it answers a JobAtBoundary


class PassBoundary(Record):
    """The job's next step is to start without a cut."""

    job: JobId


class CopyCut(Record):
    """Make a stored cut count. Answered by CutCommitted, CopyFailed or CutFailed. `copy_to` is as in CutJob.

    For a cut that is being copied already, it changes the targets and the urgency.
    """

    job: JobId
    cut: int
    copy_to: list[str]
    urgency: Urgency = Urgency.RESTART
    priority: Priority = Priority()


class Reorder(Record):
    """A cut that is being written or copied has a new place in the stores' order. It has no answer.

    `cut` None: the one that is being written, and its copy if that has begun. If there is no such cut, nothing happens.
    """

    job: JobId
    urgency: Urgency
    priority: Priority
    cut: int | None = None


class CancelCopy(Record):
    """Stop copying the cut, and keep it where it is stored. It has no answer, but the cut may have counted already."""

    job: JobId
    cut: int


class UnparkJob(Record):
    """A move is called off."""

    job: JobId


class StopJob(Record):
    """Answered by JobVacated."""

    job: JobId
    why: str


class RefuseJob(Record):
    """The job can never run, and fails with this reason. The scheduler has already forgotten it."""

    job: JobId
    reason: str


Instruction = (
    RequestPilot
    | ReleasePilot
    | PrepareJob
    | PlaceJob
    | CutJob
    | PassBoundary
    | CopyCut
    | Reorder
    | CancelCopy
    | UnparkJob
    | StopJob
    | RefuseJob
)
