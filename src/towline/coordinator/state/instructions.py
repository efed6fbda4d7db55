"""What the state asks of whoever drives it.

One rule carries every promise: an instruction is carried out, and a reply is sent, only after all changes made before
it are committed and the term is confirmed. So nobody ever sees the effect of something that could still be lost.
"""

from collections.abc import Collection, Sequence
from dataclasses import dataclass

from towline.chains.tree_history import Run
from towline.protocol.base import Digest, JobId, Refusal
from towline.protocol.delivery import Round, Target
from towline.protocol.jobs import DatasetUse, InputFrom, JobStatus, Stored
from towline.protocol.orders import Order
from towline.protocol.queue_job import Received
from towline.protocol.site import ReleasePilot, RequestPilot
from towline.protocol.store import Halt, Hold
from towline.protocol.transfers import Priority, Tally, Urgency

SiteOrder = RequestPilot | ReleasePilot | Order


@dataclass(slots=True)
class SendOrders:
    """May be lost, as when no agent is connected: the state repeats what matters."""

    site: str
    orders: list[SiteOrder]


@dataclass(slots=True)
class MakeDurable:
    """Answered by `Coordinator.copied`, unless it is called off."""

    ticket: int
    root: Digest
    site: str
    sources: list[str]
    urgent: bool  # a user is waiting
    urgency: Urgency = Urgency.PERIODIC
    afresh: bool = False  # every chunk is to be hashed again
    most_bytes: int | None = None  # that the site could find room for
    hold: Hold | None = None  # under which it was written, if it is a cut that has yet to count
    priority: Priority = Priority()
    stalls: int = 0  # so many tries have come to a standstill, and each next one goes through another server


@dataclass(slots=True)
class Steer:
    """Answered by `Coordinator.steered`."""

    site: str
    orders: list[Tally]


@dataclass(slots=True)
class CallOff:
    ticket: int


@dataclass(slots=True)
class ProbeStorage:
    """Answered by `Coordinator.probed`."""

    site: str
    spanned: list[str]  # the sites that jobs span at present


@dataclass(slots=True)
class Collect:
    """Answered by `Coordinator.collected`. On the way, the store asks for `Coordinator.keep`."""

    site: str
    audit: bool  # also check that everything which should be at the site is there


@dataclass(slots=True)
class AnnounceHalt:
    """To the site's stores, for the rest of the term."""

    site: str
    halt: Halt


@dataclass(slots=True)
class Source:
    job: JobId
    output: Stored
    pattern: str
    directory: str
    inputs: Stored
    submission: str = ""  # as in `Job`: the members of an array share it


@dataclass(slots=True)
class Followed:
    """A job whose changes another is to get."""

    run: Run
    inputs: Stored
    result: Stored | None  # None: it has not run
    directory: str = "."  # from that of the other job
    is_named: bool = True  # otherwise it is a side job
    first: Stored | None = None  # see `Tracked.after`. It has no sites if that job is removed
    branch_point: Stored | None = None  # the checkpoint that it was branched from
    earlier_points: tuple[Stored | None, ...] = ()  # those of the branches that it stems from, if they are still stored
    tries: "tuple[Followed, ...]" = ()  # those that it or a leg before it is a rerun of, if still stored


@dataclass(slots=True)
class ReadAhead:
    """A later GatherInputs will have this source. It only saves time, and is not answered."""

    source: Source


@dataclass(slots=True)
class GatherInputs:
    """Stores a tree of the job's inputs and the sources' files. Answered by `Coordinator.gathered`."""

    ticket: int
    job: JobId
    hold: str
    inputs: Stored
    sources: list[Source]
    sites: list[str]  # to write to, best first
    absent: Sequence[InputFrom] = ()  # what it would have taken from jobs that did not complete
    submitter: Followed | None = None  # its result takes the place of `inputs`
    followed: Sequence[Followed] = ()  # their changes come before the sources' files
    submission: str = ""
    submitted_ns: int = 0
    received: Sequence[Received] = ()


@dataclass(slots=True)
class RecountDataset:
    """Stores the files of that version which too few sites still have. Answered by `Coordinator.recounted`."""

    ticket: int
    hold: str
    use: DatasetUse
    listed_at: list[str]  # the sites with its manifest
    sites: list[str]  # those in reach, best first
    most_bytes: int


@dataclass(slots=True)
class DeliverFiles:
    """Answered by `Deliveries.delivered`."""

    ticket: int
    job: JobId
    rounds: list[Round]


@dataclass(slots=True)
class SlimOutput:
    """Stores the output again, with its delivered files named by their places. Answered by `Deliveries.slimmed`."""

    ticket: int
    job: JobId
    hold: str
    output: Stored
    targets: list[Target]
    taken: list[str]  # as in `DeliveryTerms`
    sites: list[str]  # to write to, best first


@dataclass(slots=True)
class AnswerSubmission:
    ticket: int
    answer: list[JobId] | Refusal


@dataclass(slots=True)
class Resign:
    """End the term, and campaign for one with a number above this."""

    above: int


@dataclass(slots=True)
class Log:
    kind: str
    text: str
    job: JobId | None = None
    epoch: int | None = None


Instruction = (
    SendOrders | MakeDurable | CallOff | ProbeStorage | Collect | AnnounceHalt | GatherInputs | AnswerSubmission
    | ReadAhead | DeliverFiles | SlimOutput | RecountDataset | Steer | Resign | Log
)  # fmt: skip


@dataclass(slots=True)
class Batch:
    """Commit `changes` (with none, confirm the term), and only then carry out `instructions`."""

    changes: dict[str, bytes | None]
    revision: int
    instructions: list[Instruction]
    sequence: int
    statuses: dict[JobId, JobStatus | None]  # of the jobs that the batch changes; None for a removed job
    promised: int = 0  # the newest revision, up to its own, that holds a promise
    promised_jobs: Collection[JobId] = ()  # the jobs about which the batch makes a promise
    must_replicate: bool = False  # even with no new promise, the state waits to hear that it is replicated
    drafted_s: float = 0.0  # when `statuses` were described
