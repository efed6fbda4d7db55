"""What a client asks the coordinator. Each docstring names the reply.

A replica that does not lead refuses with the code `not_leader`, and the client tries the others. Every request
may be sent again safely. A copy may also arrive after the client's later requests, so one that could undo those has a
random `once`, and is carried out only once. A user reads and changes only their own jobs; an admin, all.
"""

from typing import Literal

from msgspec.structs import replace

from towline.protocol.base import Digest, JobId, Message, PilotId, Record
from towline.protocol.call_status import CallStatus
from towline.protocol.causes import PilotEnd
from towline.protocol.jobs import Delivery, JobSpec, JobState, JobStatus, MadeAtSubmission
from towline.protocol.progress import TimeSpent
from towline.protocol.queue_job import ChainPlace
from towline.protocol.site import LimitsCheck, NodeInfo
from towline.protocol.stops import StopCause

MOVING_BEHIND_FENCES = "moving_behind_fences"  # the code of a refusal that passes by itself
MAX_JOBS_PER_REQUEST = 5_000  # jobs that one request may create or change, so that one commit can hold them


class BeginUpload(Message):
    """-> UploadPlan"""

    key: str
    sites: list[str] = []  # where the jobs may run
    home: str = ""  # the sender's. An admin's is hidden from fenced jobs
    lacking_bytes: dict[str, int] = {}  # by site, from a client that has found them too full and waits for room


class UploadPlan(Record):
    hold: str  # write under this hold, so that nothing is collected before Submit
    sites: list[str]  # stores, best first; write to any one
    stores: dict[str, list[str]] = {}  # the servers' addresses, which may be newer than the caller's file
    key: str = ""  # as in the request
    free_bytes: dict[str, int] = {}  # by site, as is the next
    stored_bytes: dict[str, int] = {}
    is_making_room: bool = False  # for `lacking_bytes`. The client asks again until this is false


class Submit(Message):
    """-> list[JobId], once the records are stored and every spec's trees are durable at two sites.

    The same specs under the same key get the same jobs. Other specs under that key are refused.
    """

    key: str
    specs: list[JobSpec]
    uploaded_to: str
    # Whether a manifest that lists `roots_of(specs)` was uploaded too, so that they can be made durable together.
    listed: bool = False
    dry_run: bool = False  # only check that the jobs could be accepted; the reply has the key's jobs, if it has any
    repeat: bool = False  # nothing was uploaded, since the key has jobs: only compare
    once: str = ""


class Withdraw(Message):
    """-> list[JobId]. The Submit with this `once` makes no job from now on. Those that it has made are cancelled."""

    key: str
    once: str


class GetJobs(Message):
    """-> list[JobStatus]. No ids: all of the caller's. The id `last` means the caller's newest."""

    ids: list[JobId] = []
    missing_ok: bool = False  # leave out what matches no job, and do not refuse it
    as_names: bool = False  # every word is a name, even a number or `last`; implies `missing_ok`
    after: int | None = None  # with no ids: only a page of the jobs above this number, in order; the last is empty
    unended: bool = False  # with `after`: only those that have not ended
    groups: list[str] | None = None  # with `after`: only the caller's own that have one of these names or array ids
    key: str = ""  # in the place of `ids`: the jobs that the caller has submitted under this key


class AwaitChange(Message):
    """-> Changes, as soon as one of the jobs has changed since `since`, or after `wait_s`."""

    ids: list[JobId]
    since: str = ""  # the cursor of an earlier reply; empty for an answer at once
    wait_s: float = 10.0
    removed_ok: bool = False  # a job that is gone is no reason to refuse, if its end is known or it is named by its id


class RemovedLink(Record, omit_defaults=True):
    """What its chain still needs to know of a removed job, as in `JobStatus`."""

    submitted_at: float
    submission: JobId
    submitter: JobId = ""
    place: ChainPlace | None = None
    calls: int = 0
    rerun_of: list[JobId] = []
    cause: StopCause | None = None  # only if it was spare
    spent: TimeSpent | None = None


class Removed(Record, omit_defaults=True):
    """How a job had ended, as in `JobStatus`. With no `state`, that is no longer known."""

    user: str = ""
    name: str = ""
    member: int | None = None
    state: JobState | None = None
    exit_status: int | None = None
    failed_saves: int = 0
    work_lost: bool = False
    submitter: JobId = ""  # this and `kin` keep deliveries in order, and are set only for a job that delivers
    kin: list[tuple[int, int]] = []  # spans of ids: its other tries, and the jobs that it has submitted
    link: RemovedLink | None = None  # if it is part of a chain

    def status(self, id: JobId, seen: JobStatus | None = None) -> JobStatus:
        """The job as it ended, with no files. `seen` is an earlier status of it."""
        assert self.state
        job = replace(seen or JobStatus(id=id, state=self.state, reason=None, ranks=0, incarnations=[], checkpoints=[]))
        job.user, job.name, job.member, job.state = self.user, self.name, self.member, self.state
        job.exit_status, job.failed_saves, job.work_lost = self.exit_status, self.failed_saves, self.work_lost
        job.snapshot = job.checkpoint = job.lead = job.starting_lead = job.cause = None
        job.reason = None if self.state == "completed" else "it has since been removed"
        job.is_removed, job.partial, job.saving = True, False, False
        if link := self.link:
            job.submitted_at, job.submission = link.submitted_at, link.submission
            job.calls, job.has_submitted = link.calls, link.calls > 0
            job.rerun_of, job.cause, job.spent = link.rerun_of, link.cause, link.spent
            if link.place and not job.call:
                job.call = CallStatus(follows={}, command="", output="", error="", place=link.place)
                job.call.submitter = link.submitter
        return job


class GetRemoved(Message):
    """-> dict[JobId, Removed]: a page of the removed jobs of the chains that these have begun. The last is empty."""

    firsts: list[JobId]
    after: int = 0


class GetSubmitted(Message):
    """-> dict[JobId, float]: these jobs and all that they have submitted, each with its `submitted_at`."""

    ids: list[JobId]


class Changes(Record):
    cursor: str
    jobs: list[JobStatus]  # those that changed; all of them if the cursor was empty or another leader's
    removed: dict[JobId, Removed] = {}


class GetStory(Message):
    """-> list[StoryLine]"""

    id: JobId


class Explain(Message):
    """-> str: why the job waits, and when it should start."""

    id: JobId


class Cancel(Message):
    """-> list[JobStatus], once the cancel is recorded. A job that runs ends a little later, with its files saved."""

    ids: list[JobId]


class Steer(Message):
    """-> list[JobStatus], once it is recorded. `saving` and `state` then show when it has taken effect."""

    action: Literal["checkpoint", "hold", "release"]
    ids: list[JobId]
    once: str = ""


class SetPriority(Message):
    """-> list[JobStatus]"""

    ids: list[JobId]
    priority: int
    once: str = ""


class SendSignal(Message):
    """-> list[JobId]: those whose ranks will get it, unless they end first. The others have no ranks to get it."""

    key: str
    ids: list[JobId]
    number: int  # SIGUSR1 or SIGUSR2


class PutFiles(Message):
    """-> None, once it is recorded. Each job's `events` then show what becomes of it, under the upload's hold."""

    key: str  # as in BeginUpload
    ids: list[JobId]
    files: Digest  # this and the next two are as in `UserEvent`
    what: str
    uploaded_to: str


class Rerun(Message):
    """-> list[JobId]: new jobs with the specs of these ended ones."""

    key: str
    ids: list[JobId]
    from_checkpoint: bool = False  # each goes on from its newest one
    max_time_s: float | None = None  # this and `memory_per_rank_bytes` override the spec's values
    memory_per_rank_bytes: int | None = None


class BranchMember(Record):
    number: int | None
    files: Digest | None = None  # this and the next are as in `UserEvent`
    what: str = ""
    deliveries: list[Delivery] = []
    made: MadeAtSubmission | None = None  # in the place of the parent's


class Branch(Message):
    """-> list[JobId]: new jobs that go on from a checkpoint of the parent. `key` and `once` are as for Submit."""

    key: str
    parent: JobId
    members: list[BranchMember]
    name: str
    root: Digest = ""  # the checkpoint, kept or pinned. Empty: only check, and answer with the key's jobs if it has any
    uploaded_to: str = ""  # where `trees` are, with a manifest that lists them
    members_at_once: int | None = None
    once: str = ""

    @property
    def trees(self) -> list[Digest]:
        return list(dict.fromkeys(each.files for each in self.members if each.files))


class Remove(Message):
    """-> None. Forgets ended jobs and lets their data be collected."""

    ids: list[JobId]


class Pin(Message):
    """Keeps a root that the caller is reading from being collected for `for_s`.

    -> dict[str, list[int]]: by site, the store servers that are away, so that the caller need not find that out.
    """

    id: JobId
    root: Digest
    for_s: float
    reader: str = ""  # random. Its next request replaces this one, so with `for_s` 0 it lets go


class Drain(Message):
    """-> None. Admins only."""

    site: str
    draining: bool
    once: str = ""


class AcceptLoss(Message):
    """-> None. Admins only. Lets a coordinator that refuses everything as `behind` go on with the records it has."""


class CheckStores(Message):
    """-> StoresChecked. Admins only. With `without`, each new `token` has the stores audited."""

    without: list[str] = []  # the sites that are to lose a store
    token: str = ""
    leaving: list[str] = []  # instead of `without`: the sites that are to be taken out altogether
    roots: dict[str, list[str]] = {}  # likewise: the `deliver_roots` that are left to each site that is to lose one


class StoresChecked(Record):
    absent: list[str]  # the sites with a store server that does not answer
    is_auditing: bool = False  # the rest is not known yet: ask again with the same token
    last_copies: int = 0  # inputs, checkpoints and outputs that only the sites of `without` are known to hold
    jobs: list[JobId] = []  # some of those that they belong to
    delivering: list[JobId] = []  # some unended jobs that may need files which `leaving` or `roots` put out of reach


class GetSettings(Message):
    """-> bytes: the coordinator's `Deployment`, as JSON"""


class GetSites(Message):
    """-> list[SiteStatus]"""


class GetPilots(Message):
    """-> list[PilotStatus]"""

    include_ended: bool = False


class GetTimeline(Message):
    """-> Timeline, with all pilots and the caller's jobs."""

    last_s: float | None = None  # leave out what ended longer ago than this


class GetAccounts(Message):
    """-> list[SlotHours], of the caller's jobs, or for an admin of all."""

    since_day: int = 0  # counted from 1970, in UTC


Request = (
    BeginUpload
    | Submit
    | Withdraw
    | GetJobs
    | AwaitChange
    | GetRemoved
    | GetSubmitted
    | GetStory
    | Explain
    | Cancel
    | Steer
    | SetPriority
    | SendSignal
    | PutFiles
    | Rerun
    | Branch
    | Remove
    | Pin
    | Drain
    | AcceptLoss
    | CheckStores
    | GetSettings
    | GetSites
    | GetPilots
    | GetTimeline
    | GetAccounts
)


class SiteStatus(Record):
    name: str
    reachable: bool
    awaited: bool = False  # not `reachable` yet, but probably only because the leader is new
    draining: bool = False
    problem: str | None = None
    pilots_queued: int = 0
    pilots_running: int = 0
    slots: int = 0
    slots_busy: int = 0
    granted_slot_s: float = 0.0
    useful_slot_s: float = 0.0
    stored_bytes: int = 0
    sent_bytes: int = 0
    is_storage_known: bool = True  # False: its stores have not answered this leader, so those two figures are missing
    cost: float = 0.0  # of its slot-hours and of `sent_bytes`, at the deployment's prices
    bottleneck: str | None = None  # how its storage, uplink, queue or quota holds jobs back, and what would help
    limits: LimitsCheck | None = None  # as its agent found them when it joined
    stores: list[str] = []  # the addresses of its store servers
    network: str = ""  # what its nodes use between them, and why
    sick_nodes: dict[str, str] = {}  # why each gets no work, by host name


class PilotStatus(Record):
    id: PilotId
    site: str
    state: Literal["queued", "running", "ended"]
    nodes: int
    slots: int
    requested_at: float  # Unix times, for display only
    first_node: NodeInfo | None = None
    started_at: float | None = None
    deadline_at: float | None = None
    ended_at: float | None = None
    jobs: list[JobId] = []
    end: PilotEnd | None = None
    reason: str = ""  # why it is held, or why it ended
    sick_nodes: dict[str, str] = {}  # as in SiteStatus


class SlotHours(Record):
    user: str
    project: str
    site: str
    slot_hours: float


def roots_of(specs: list[JobSpec]) -> list[Digest]:
    return list(dict.fromkeys(root for spec in specs for root in spec.roots))


NOT_ABOUT_JOBS = (GetSettings, GetSites, GetPilots, Drain, AcceptLoss, CheckStores)
