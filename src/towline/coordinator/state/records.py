"""What the coordinator stores. Fields that end in `_at` are Unix times, on which no promise depends."""

from typing import Literal

import msgspec

from towline.coordinator.state.job_states import HAS_EXIT, Ended, Exit, Outcome, Ranks, Stage, State, Terminating
from towline.protocol.base import Digest, Incarnation, JobId, Record
from towline.protocol.causes import NodeFault
from towline.protocol.jobs import CheckpointStatus, IncarnationStatus, JobSpec
from towline.protocol.levels import FIRST_LEVEL
from towline.protocol.orders import Assignment
from towline.protocol.progress import LostTo, PrintedLine, TimeUse
from towline.protocol.site import PilotNews
from towline.protocol.steps import MAIN
from towline.protocol.stops import StopCause
from towline.protocol.store import DiskAge, Halt
from towline.protocol.transfers import Urgency
from towline.protocol.user_events import Position, UserEvent

RECORDS_VERSION = 5
MAX_HISTORY = 1000  # incarnations, and checkpoints, that a job's status lists
MAX_HOSTS_LISTED = 2000  # beyond so many, its older incarnations no longer list their nodes

Place = tuple[str, str]  # a node, whichever pilot has it: its site and its host name


class Meta(Record):
    version: int = RECORDS_VERSION
    revision: int = 0  # counts commits
    committed_at: float = 0.0
    next_job: int = 1
    lease_s: float = 0.0  # the longest that a lease granted so far may last
    behind: str | None = None  # the evidence that these records are older than what a site has seen
    is_harmless: bool = False  # so far, that evidence shows the loss of nothing that was promised
    promised: int = 0  # the newest revision that holds a promise
    skipped_terms: int = 0  # after an accepted loss, terms and epochs up to these numbers are never used
    skipped_epochs: int = 0
    first_job_after_loss: int = 0  # an earlier one may have run without these records showing it
    restored_term: int = 0  # `skipped_terms`, as of the last loss that an admin accepted
    epoch_floor: int = 0  # new epochs lie above it
    outlast_leases: bool = False  # epochs that were lost may hold leases, at any site
    id: str = ""  # see `identity.py`
    is_id_lasting: bool = False
    lost_term: int = 0  # while they are behind: the highest term that a site has seen
    lost_id: str = ""  # while they are behind: the id of the records that the sites remember
    unasked_sites: list[str] = []  # whose agents have not been heard since before the id was drawn
    other_ids: list[str] = []  # of lost records of this deployment, which some agents still remember
    halt: Halt | None = None  # while they are behind
    accepted_halts: list[str] = []  # the ids of the newest, for which no store need stay set aside
    first_person: str = ""  # to have submitted. This and the next four are `fencing.py`'s
    is_shared: bool = False
    fenced_from_job: int = 0  # the first job that was submitted while jobs get a fence; 0 while they get none
    unfenced_epochs: dict[JobId, int] = {}  # of the jobs that had slots when that began
    homes: list[str] = []  # as in `SiteLease`


class IncarnationRecord(Record, omit_defaults=True):
    """A job's newest incarnation."""

    id: Incarnation
    nodes: list[Assignment]
    placed_at: float
    resume: Digest | None = None
    early: str = ""  # the name of the early launch that it takes over
    on_loan: bool = False  # it was placed in slots that were reserved for another job
    started_at: float | None = None
    stop_cause: StopCause | None = None
    has_fault: bool = False  # something of Towline's went wrong on pilots that seemed healthy
    lacking_site: str = ""  # the job is to keep off it, for want of a file or an instruction
    disturbed: bool = False  # a pilot or a site was lost or silent before its ranks were known to be dead
    closed: bool = False  # no further cut or exit of it is taken
    asked_cut: int = 0
    answered_cut: int = 0
    copy_to: list[str] = []  # this and the next four fields describe `asked_cut`
    head_start_s: float = 0.0
    urgency: Urgency = Urgency.PERIODIC
    stay_parked: bool = False
    whole: bool = False
    # The newest cut that was stuck or lost. Until it or a later cut counts, cuts write everything again.
    troubled_cut: int = 0
    first_cut_after_loss: int = 0  # the first cut that was asked for after a cut was known to be lost
    unpark_cut: int = 0  # an Unpark to repeat until a later cut is answered
    stored_cut: int = 0
    counted_cut: int = 0
    stored_root: Digest | None = None  # later cuts may name its chunks without writing them again
    stored_sites: list[str] = []
    event_cut: int = 0  # the newest cut that was ordered for a user's event
    ready_for: list[int] = []  # as in `EventsTaken`
    position: Position | None = None  # this and the next are as in its last `Reached`, once its ranks are stopped
    was_idle: bool = False
    step_began_s: float = 0.0  # when the last step of `position` began, after `started_at`. 0 if that is not known
    is_loss_waived: bool = False  # its user has been told that events no longer wait for the work that it has lost
    step: int = MAIN  # the planned one that its lead has last begun
    lacked_bytes: int | None = None  # a cut or its output has found no room: about how much it needs, or 0
    counted_at: list[float] = []
    slowdown: float = 1.0  # of its steps, if it spans sites
    useful_until_at: float = 0.0
    least_room_bytes: int | None = None  # in the stores, since `lacked_bytes` was set

    @property
    def is_being_cut(self) -> bool:
        return self.asked_cut > self.answered_cut

    @property
    def unsaved_since_at(self) -> float | None:
        return self.counted_at[-1] if self.counted_at else self.started_at

    def expects(self, cut: int) -> bool:
        """Whether a report that this cut is stored would be news."""
        return self.stored_cut < cut <= self.asked_cut

    @property
    def sites(self) -> dict[str, int]:
        """The number of ranks at each site."""
        ranks: dict[str, int] = {}
        for node in self.nodes:
            ranks[node.endpoint.site] = ranks.get(node.endpoint.site, 0) + len(node.ranks)
        return ranks

    @property
    def places(self) -> list[Place]:
        return [(node.endpoint.site, node.host_name) for node in self.nodes]

    @property
    def pilots(self) -> dict[str, int]:
        """The number of ranks on each pilot."""
        ranks: dict[str, int] = {}
        for node in self.nodes:
            ranks[node.pilot] = ranks.get(node.pilot, 0) + len(node.ranks)
        return ranks


class Candidate(Record):
    """A cut of the newest incarnation that is stored, and does not count yet."""

    cut: int
    root: Digest
    sources: list[str]
    copy_to: list[str]  # empty: not to be copied so far
    size_bytes: int
    taken_at: float
    whole: bool = False  # the cut was asked to build on no earlier cut
    urgency: Urgency = Urgency.RESTART  # of its copy
    written_bytes: int | None = None  # None: all of it
    pause_s: float = 0.0
    progress_s: float | None = None  # the scheduler's estimate of the run time that it holds
    calls: list[bytes] = []  # as in `ScriptState`
    stuck_since_at: float | None = None  # of its copy, so that a new leader does not begin the wait afresh


class Checkpoint(Record):
    number: int
    root: Digest


class BranchPoint(Record):
    """The checkpoint of another job that a branch has as its start. See `branches.py`."""

    checkpoint: Checkpoint
    status: CheckpointStatus
    progress_s: float
    member: int | None  # as its processes know it


class LostWork(Record):
    """See `lost_work.py`."""

    run_s: float
    in_step_s: float  # for how long the last step of `position` has yet to run
    position: Position


class DeliveryRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    """See `deliveries.py`. From the stage "shown" on, users see that the job has ended."""

    stage: Literal["open", "slim", "shown", "given up"] = "open"
    root: Digest | None = None  # of the last round
    problem: str | None = None  # why that round has not delivered everything
    owner: str = ""  # as in `Target`. Empty if a release before level 6 accepted its first try
    follows_unlisted: bool = False  # as in `Round`
    seals: int = 0  # how many of its checkpoints have been lent to branches, or have gone missing
    is_cancelled: bool = False  # if the job completes, its delivery is given up at the first problem
    awaits_clearing: bool = False  # it was shown as completed before its destinations had cleared up


NOTHING_DELIVERED = DeliveryRecord()


class Timesheet(Record, omit_defaults=True):
    """What a job's time has gone to, from its submission to `until_at`. See `machine/timesheets.py`."""

    until_at: float
    use: TimeUse  # of the time since then
    use_began_at: float = 0.0
    work_s: float = 0.0
    lost_s: dict[LostTo, float] = {}
    standstill: LostTo | None = None  # what holds it up, where its state does not show that
    earlier_work_s: float = 0.0  # before its newest incarnation, as is the next
    earlier_outage_s: float = 0.0
    work_in_cuts_s: dict[int, float] = {}  # by number, as is the next
    work_in_checkpoints_s: dict[int, float] = {}
    work_at_line_s: float = 0.0  # when the job's `last_line` was printed
    moves: int = 0


class Job(Record, omit_defaults=True):
    """Only `machine/` changes it, and the records inside it."""

    id: JobId
    user: str
    submitted_at: float
    submission: str
    state: State
    first_submission: str = ""  # if it is a rerun: that of the job which it repeats, through any reruns between
    incarnation: IncarnationRecord | None = None  # its newest
    candidates: list[Candidate] = []
    kept: list[Checkpoint] = []  # oldest first
    missing: list[Checkpoint] = []  # no site has them. They stay until a newer one counts, as a disk may come back
    incarnations: list[IncarnationStatus] = []
    checkpoints: list[CheckpointStatus] = []
    cpu_flags: list[str] = []  # this and `level` are fixed at the job's first launch
    level: int = FIRST_LEVEL
    retries_used: int = 0
    former_exit: Exit | None = None  # a failed attempt's files, until its retry has started
    # These four count since the last checkpoint.
    struck_places: list[Place] = []  # the node of each fault and failure, unless that was known to be sick
    faults_on_healthy_pilots: int = 0
    excused_failures: int = 0  # that used no retry, since a pilot or a site was lost at the time
    restarts: int = 0  # incarnations that have gone, for whatever cause
    last_stop: StopCause | None = None  # of the last of those
    has_left_files: bool = False  # its story says that some are too large for its checkpoints
    lacking_sites: list[str] = []  # those that have refused a restore for want of such a file
    unsaved_s: float = 0.0  # run time since it last finished a step, for `--checkpoint files`
    longest_unsaved_s: float = 0.0  # of one incarnation
    false_starts: int = 0  # launches in a row whose ranks never ran
    progress_s: float = 0.0
    state_bytes: int = 0
    story_lines: int = 0
    priority: int | None = None  # in place of its spec's, which stays as it was submitted
    held_by: str | None = None
    wanted_cut: int = 0  # a user waits for this cut of its newest incarnation, or a later one, to count
    failed_saves: int = 0  # how often the work that a user was waiting to have saved was lost first
    run_s: float = 0.0  # over all its incarnations; counted only if it has a limit
    goes_on_from: tuple[JobId, float] | None = None  # as in `JobStatus`
    rerun_of: list[JobId] = []  # as in `JobStatus`
    tries_submitted_at: dict[JobId, float] = {}  # as in `JobStatus`
    reruns: list[JobId] = []  # the last few jobs that have it in their `rerun_of`
    branch_point: BranchPoint | None = None
    epochs_before: int = 0  # the epochs of the job whose checkpoint this job continues
    tries_without_room: int = 0  # incarnations in a row whose work found no room in the stores
    awaited_bytes: int = 0  # the room that it waits for, after too many of those
    events: list[UserEvent] = []  # see `user_events.py`
    calls_taken: int = 0  # how many of its calls of `sbatch` have become jobs
    varied_variables: list[str] | None = None  # those in which these calls differ. None: not recorded
    counted_calls: list[bytes] = []  # all of its calls that count, for as long as some have yet to be taken
    delivery: DeliveryRecord = NOTHING_DELIVERED
    has_gone_back: bool = False  # a restart has made it repeat work
    lost_work: LostWork | None = None  # that its newest incarnation was placed to repeat, until it has
    signals: list[int] = []  # these two are from an earlier release. 0 stands for a signal that was given up
    signals_sent_at: list[float] = []
    timesheet: Timesheet | None = None  # None while it only waits, so that a long queue takes no more memory
    last_line: PrintedLine | None = None  # of the incarnations that are over
    cancel_asked_by: str = ""  # see `events.CancelAsked`
    chain_predates_fence: bool = False
    inputs_at: float | None = None  # as in `JobStatus`

    def predates_fence(self, meta: Meta) -> bool:
        """As in `Launch`."""
        return self.chain_predates_fence or int(self.id) < meta.fenced_from_job

    @property
    def origin(self) -> str:
        return self.first_submission or self.submission

    @property
    def epoch(self) -> int:
        return self.incarnation.id.epoch if self.incarnation else self.epochs_before

    @property
    def stage(self) -> Stage:
        return type(self.state), self.state.ranks

    @property
    def ranks(self) -> Ranks:
        return self.state.ranks

    @property
    def is_live(self) -> bool:
        return self.state.ranks in ("starting", "running")

    @property
    def holds_slots(self) -> bool:
        return self.state.ranks != "gone"

    @property
    def is_terminating(self) -> bool:
        return isinstance(self.state, Terminating)

    @property
    def exit(self) -> Exit | None:
        return self.state.exit if isinstance(self.state, HAS_EXIT) else None

    @property
    def outcome(self) -> Outcome | None:
        return self.state.outcome if isinstance(self.state, Ended) else None

    @property
    def output(self) -> Digest | None:
        return self.state.output if isinstance(self.state, Ended) else None

    @property
    def result(self) -> Digest | None:
        """What an ended job has left: its output, or else its newest checkpoint, even one that is missing."""
        return self.output or next((each[-1].root for each in (self.kept, self.missing) if each), None)

    @property
    def work_lost(self) -> bool:
        """Whether it had to end before the work that it was ending with was saved."""
        return isinstance(self.state, Ended) and self.state.loss is not None and self.state.loss.was_being_saved

    @property
    def blamed_place(self) -> Place | None:
        """Where its newest incarnation has failed, or has had a fault of Towline's."""
        cause = self.incarnation.stop_cause if self.incarnation else None
        failure = self.exit.failure if self.exit else None
        node = cause.node if isinstance(cause, NodeFault) else failure.node if failure else None
        return (node.site, node.host) if node and node.host else None

    @property
    def resume_point(self) -> Checkpoint | None:
        return self.kept[-1] if self.kept else self.branch_point.checkpoint if self.branch_point else None

    def number_of(self, root: Digest) -> int:
        """Of that kept checkpoint, or 0."""
        return next((each.number for each in self.kept if each.root == root), 0)

    @property
    def may_yet_be_saved(self) -> bool:
        """Ranks may run before the report of their start has come. Stopped ones may yet report a cut or an exit."""
        has_run = self.incarnation is not None and self.incarnation.started_at is not None
        return bool(self.is_live or (self.holds_slots and has_run) or self.exit or self.candidates)

    def awaits_delivery(self, spec: JobSpec) -> bool:
        """Whether it has ended, but is not yet shown so."""
        return bool(spec.deliveries and self.outcome) and self.delivery.stage in ("open", "slim")

    def candidate(self, cut: int) -> Candidate:
        return next(each for each in self.candidates if each.cut == cut)

    def is_parked(self, spec: JobSpec) -> bool:
        """Whether the ranks stay still from the newest cut on. With `--checkpoint files` they first end their step."""
        newest = self.incarnation
        if newest is None or (spec.checkpoint == "files" and newest.is_being_cut):
            return False
        return newest.stay_parked and newest.unpark_cut < newest.asked_cut

    def is_all_in(self, cut: int, spec: JobSpec) -> bool:
        """Whether the ranks of the newest incarnation have done nothing that this cut of it lacks."""
        newest = self.incarnation
        return newest is None or newest.started_at is None or (self.is_parked(spec) and cut == newest.asked_cut)

    def has_left_work_at(self, site: str) -> bool:
        """Whether its ranks have stopped, and it needs that site's stores for a cut or an output to count."""
        if self.outcome or self.is_live:
            return False
        return any(site in each.sources for each in [*self.candidates[-1:], self.exit] if each)


class RemovedSideJob(Record):
    """See `removed_side_jobs.py`."""

    job: Job
    spec: JobSpec
    is_given_up: bool = False

    @property
    def roots(self) -> list[Digest]:
        is_kept = self.job.outcome == "completed" and not self.is_given_up
        return [root for root in (self.job.result, self.spec.inputs) if root and is_kept]


class Submission(Record):
    jobs: list[JobId]
    level: int = FIRST_LEVEL  # of the release that accepted it
    once: str = ""  # of the request that made the jobs
    asked_in: int = 0  # the revision at which it was last submitted, or repeated
    removed: dict[JobId, str] = {}  # a hash of each removed job's spec, against which a repeat is still compared


class Account(Record):
    """One month of one user's project."""

    user: str
    project: str
    slot_s: dict[str, dict[int, float]] = {}  # by site, and by the day since 1970 in UTC


class Baseline(Record):
    """The processor features that a command was last shown."""

    cpu_flags: list[str]
    used_at: float


class Upload(Record):
    user: str
    age_s: float = 0.0  # roughly: it is stored only now and then
    refusal: str | None = None  # why its data has been given up


class Copies(Record):
    """Where a root was last found whole. `lost`: it is known to be nowhere."""

    sites: list[str]
    lost: bool = False


class Pin(Record):
    root: Digest
    for_s: float
    checkpoint: int = 0  # its number, if the root is one
    job: JobId = ""  # whose root it is


class Pilot(Record, omit_defaults=True):
    site: str
    news: PilotNews
    requested_at: float
    wall_s: float | None = None
    acknowledged: bool = False  # the agent has reported it
    released: str | None = None  # why
    started_at: float | None = None
    deadline_at: float | None = None
    warned_at: float | None = None
    ended_at: float | None = None
    given_up_at: float | None = None  # if it has come back after its end: when it ended for the jobs that it held
    slots: int = 0
    launched_at: float | None = None  # since when the site charges for it, if that is before `started_at`
    unchecked_s: float = 0.0  # the gaps between terms since its proxies last gave their age: outages, or clock steps
    seen_at: float | None = None  # when it last surely lived, while no leader has had word of it since
    settings: str = ""  # a fingerprint of those of its site, when it was requested

    def granted_slot_s(self, until_at: float) -> float:
        since_at = min(filter(None, (self.launched_at, self.started_at)), default=until_at)
        return self.slots * max(0.0, until_at - since_at)


class ProviderFailure(Record):
    failed_at: float
    text: str


class Site(Record):
    cannot_fence: str = ""  # why its newest pilot could fence no job, with the remedy
    network: str = ""  # this and the next are as in `NodeInfo`, for its newest pilot
    why_network: str = ""
    network_pilot_at: float = 0.0  # when that pilot was requested
    failed_providers: dict[str, ProviderFailure] = {}  # see `networks.py`
    drained: bool = False
    granted_slot_s: float = 0.0  # by pilots that have ended
    useful_slot_s: float = 0.0
    used_slot_hours: float = 0.0  # the count against the budget, of pilots that have ended
    outages: list[tuple[float, float | None]] = []  # the newest times in which its agent was silent: from, until
    storage_away_since_at: float | None = None
    disks: dict[int, DiskAge] = {}  # of its store servers, as they were before its last whole audit
    sampled_sent_to: dict[str, int] | None = None  # its stores' `sent_to`, as of the newest sample of the traffic


class Rest(Record):
    """A node's newest rest. See `sick_nodes.py`."""

    why: str
    since_at: float
    until_at: float
    count: int  # of the rests before it
    jobs: list[JobId] = []  # whose trouble is the evidence

    @property
    def gets_no_work(self) -> bool:
        return bool(self.jobs)


class TrafficSample(Record):
    ended_at: float
    length_s: float
    bytes_s: list[tuple[str, str, float]]  # from a site, to a site, at what mean rate
