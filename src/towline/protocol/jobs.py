"""What a user asks to run, and what becomes of it."""

import re
from collections.abc import Sequence
from typing import Literal

import msgspec

from towline.protocol.base import Digest, Endpoint, JobId, Record
from towline.protocol.call_status import CallStatus
from towline.protocol.own_options import FirstScript
from towline.protocol.progress import LastOutput, TimeSpent
from towline.protocol.queue_job import QueueJob
from towline.protocol.stops import StopCause
from towline.protocol.user_events import UserEvent
from towline.protocol.waits import Wait

PROJECT_NAME = re.compile(r"\w[\w .:/@+-]{0,79}")

JobState = Literal["queued", "starting", "running", "paused", "completed", "failed", "cancelled"]
Mpi = Literal["mpich", "intel", "openmpi4", "openmpi5"]  # "mpich" also covers other MPIs of its ABI, and no MPI
# Which MPI of MPICH's ABI a program has at home, beside Towline's. Empty if unknown. See native/fabric/mpich/earlier.c.
BuiltWith = Literal["", "same", "earlier", "intel"]
ENDED: frozenset[JobState] = frozenset({"completed", "failed", "cancelled"})
JobCause = StopCause | Wait
WRITABLE_VARIABLE = "TOWLINE_WRITABLE"  # names the directories outside its own that a job may change


class Program(Record):
    """One executable of a job, and how many ranks run it.

    `executable` is relative to the working directory (`input`), relative to the job's bundle (`bundle`), or
    installed at every site as a path or a name on PATH (`site`). `argv[0]` is as the user typed it.
    """

    ranks: int
    argv: list[str]
    executable: str
    source: Literal["input", "bundle", "site"] = "input"
    cores_per_rank: int | None = None  # this and `memory_per_rank_bytes` override the job's values
    memory_per_rank_bytes: int | None = None
    slots_by_node: list[int] = []  # of a batch script: the nodes that it asks for. Empty: one. See queue_nodes.py


class ProgramSize(msgspec.Struct, frozen=True, omit_defaults=True):
    """How many ranks run one of a job's programs, and what each of them gets."""

    ranks: int
    cores: int
    memory_bytes: int | None
    ranks_per_cell: int = 1  # so many consecutive ranks must be on one node. It divides `ranks`


class Cells(Record):
    """See cells.py."""

    most_ranks: list[int] = []  # of a cell, in each of `cells.groups_of`. Empty until the coordinator has chosen
    are_whole: bool = False  # each is kept on one node
    divided_from: int = 0  # the ranks of the cells that it would have had, if those fit no nodes and had to be whole
    fit_no_nodes: bool = False  # so they stay split when the job changes a node's own disk


class SuccessCheck(Record):
    """A job that exits 0 has failed all the same unless it wrote `text`, as whole words.

    `file` is a glob for where; None means stdout or stderr.
    """

    text: str
    file: str | None = None
    # Only the steps that have this word in their command count. Unset, it leaves the `content_id` of older jobs alone.
    step: str | msgspec.UnsetType = msgspec.UNSET


class InputFrom(Record):
    """The output files of these jobs that match the pattern become inputs, with their paths, below the directory."""

    jobs: list[JobId]
    pattern: str
    directory: str = "."


class Delivery(Record):
    """The job's files that match the pattern are written below the directory at the site, with their paths."""

    pattern: str
    site: str
    directory: str


class DatasetUse(Record):
    """The version of a dataset that a job reads. See datasets.py."""

    name: str
    paths: list[str]  # where the job sees it
    root: Digest = ""  # a manifest with its list of names
    content_id: str = ""  # the same for versions that differ only in their times, modes and copies


class Branching(Record):
    """How a job was made from another's checkpoint. See `coordinator/state/branches.py`."""

    parent: JobId
    name: str  # tells it from all other branches
    files: Digest | None = None  # those that it changes, as in `UserEvent`


class MadeAtSubmission(Record):
    """The inputs from which the client has made something else, which a later put of them would not make again."""

    templates: list[str] = []  # and the files that they have become
    columns: list[str] = []  # that were filled into those
    stdin: list[str] = []  # the names of the file of which standard input is a copy

    @staticmethod
    def name_of(place: str) -> str:
        return place.encode(errors="backslashreplace").decode()


class JobSpec(Record):
    programs: list[Program]
    inputs: Digest  # a tree: the working directory at the start
    # Its first program runs once and launches steps. Each program stands for one component of a heterogeneous job,
    # and its `ranks` are that component's slots.
    batch: bool = False
    queue: QueueJob | None = None  # if that program has Slurm's or PBS's directives
    bundle: Digest | None = None  # a tree: the programs and libraries that travel with the job (software.py)
    software_id: str = ""  # a hash of the bundle that stays the same when a submission is repeated
    mpi: Mpi = "mpich"
    input_path: str = ""  # where the inputs were on the submitter's machine
    made: MadeAtSubmission | None = None
    name: str = ""
    member: int | None = None
    members_at_once: int | None = None  # of its submission, the most that may run
    env: dict[str, str] = {}
    time_s: float | None = None
    max_time_s: float | None = None  # it fails once it has run this long, over all its incarnations
    fail_if_stuck_s: float | None = None  # it fails once it has made no progress for this long
    checkpoint: Literal["process", "files"] = "process"  # "files": it is cut only between its steps
    checkpoint_every_s: float | None = None
    restart_marker: str | None = None  # set only in stored jobs of releases that had restart markers
    compiled_for: list[str] = []  # processor features that its binaries use without a run-time check
    any_vendor: bool = False  # it may move between processors of different vendors
    max_slowdown: float | None = None  # the highest slowdown that it accepts in order to span sites
    max_uncopied_s: float | None = None  # the most work that may be saved at one site only
    cores_per_rank: int = 1
    memory_per_rank_bytes: int | None = None
    ranks_per_cell: int | None = None  # as the user has asked
    cells: Cells | None = None  # None: each rank is alone, as in a job of an earlier release
    sites: list[str] = []  # empty: any
    priority: int = 0
    retries: int = 0
    stdin: str | None = None  # a file in the working directory, for rank 0
    before: str | None = None  # shell commands, run once per job in the working directory
    after: str | None = None
    success: SuccessCheck | None = None
    linger_s: float | None = None  # how long a step's background processes are waited for. None: as its launcher does
    site_software: list[str] = []  # directories whose programs are each site's own, and get that site's libraries
    allows_raw_calls: bool = False  # it may run where system calls that bypass the C library cannot be followed
    standard_external32: bool = False  # it wants the standard's layout, though its own MPI has another
    project: str = ""
    needs: list[JobId] = []  # the jobs that it waits for, including those in `input_from`
    needs_at_least: int | None = None  # it runs once all of those have ended, if this many completed
    input_from: list[InputFrom] = []
    branchings: list[Branching] = []  # that lead to this job, oldest first. A script's later legs keep them
    deliveries: list[Delivery] = []
    # The coordinator adds those of the jobs whose files it has, a few for each site. It may read files there.
    inherited_deliveries: list[Delivery] | msgspec.UnsetType = msgspec.UNSET
    datasets: list[DatasetUse] = []
    submitted_inputs: Digest | None = None  # set once `needs` are met, when `inputs` gains the files that it takes
    # The coordinator sets these three for a rerun. See `coordinator/state/chains/legs.py`.
    awaits_repeats: dict[JobId, JobId] = {}  # those of `needs` that a job is yet to submit again, each with that job
    keeps_inputs: bool = False  # it has all its files, and waits for `needs` only to deliver after them
    replaces_deliveries_of: list[tuple[int, int]] = []  # spans of ids, each without its end
    # These tell a repeat from other work, and are set only under a key that the user chose.
    content_id: str = ""  # a hash of all the bundle's bytes, in the place of `software_id`
    needs_id: str = ""  # a hash of `needs` and `input_from` as the user wrote them
    built_with: BuiltWith = ""
    mpi_version: str = ""  # of the standard, as that MPI states it. Empty: as the job's own MPI does
    neighbour_order: str = ""  # see `MpiChoice.neighbour_order`
    former_content_ids: list[str] = []  # in a repeat: the `content_id` as older clients made it, which counted more
    first_script: FirstScript | None = None  # of a batch script's chain, for the jobs that it submits

    def __post_init__(self) -> None:
        if self.restart_marker:  # see `pilot/files/cuts/last_set.py`
            self.checkpoint = "process"

    @property
    def roots(self) -> list[Digest]:
        """All that the stores must keep for it to start."""
        return [root for root in (self.inputs, self.bundle, *(each.root for each in self.datasets)) if root]

    @property
    def waits(self) -> bool:
        return bool(self.needs) and self.submitted_inputs is None

    @property
    def ranks(self) -> int:
        return sum(program.ranks for program in self.programs)

    @property
    def longest_step_s(self) -> float:
        """By the estimate, one of its steps takes at least this long. A batch script may have any number of steps."""
        return 0.0 if self.batch else (self.time_s or 0.0) / (1 + bool(self.before) + bool(self.after))

    @property
    def sizes(self) -> list[ProgramSize]:
        """The size of each program."""
        return [self._size_of(program) for program in self.programs]

    @property
    def differing_sizes(self) -> list[ProgramSize]:
        """The size of each program, or an empty list if all ranks get the same cores and memory."""
        sizes = self.sizes if len(self.programs) > 1 else []
        return sizes if len({(size.cores, size.memory_bytes) for size in sizes}) > 1 else []

    def program_of(self, rank: int) -> Program:
        for program in self.programs:
            if rank < program.ranks:
                return program
            rank -= program.ranks
        raise IndexError(rank)

    def size_at(self, rank: int) -> ProgramSize:
        return self._size_of(self.program_of(rank))

    def slots_of(self, ranks: Sequence[int]) -> int:
        if len(self.programs) == 1:
            return len(ranks) * self.size_at(0).cores
        return sum(self.size_at(rank).cores for rank in ranks)

    def _size_of(self, program: Program) -> ProgramSize:
        memory_bytes = program.memory_per_rank_bytes or self.memory_per_rank_bytes
        return ProgramSize(program.ranks, program.cores_per_rank or self.cores_per_rank, memory_bytes)


STDERR_ENDS = "; its stderr ends:"  # ends the first line of a reason whose other lines are the program's


class Stored(Record):
    """A root manifest, and the sites whose storage holds all that it reaches."""

    root: Digest
    sites: list[str]


class IncarnationStatus(Record):
    epoch: int
    sites: dict[str, int]  # ranks at each
    resumed_from: int | None
    nodes: list[str] = []  # their host names
    network: str = "tcp"  # or the libfabric provider that carries most traffic between its nodes


class CheckpointStatus(Record):
    number: int
    epoch: int
    sites: list[str]


class JobStatus(Record):
    id: JobId
    state: JobState
    reason: str | None  # in words, for display only
    ranks: int
    incarnations: list[IncarnationStatus]
    checkpoints: list[CheckpointStatus]
    cause: JobCause | None = None  # why it has ended, waits or is in trouble
    user: str = ""
    name: str = ""
    member: int | None = None
    submitted_at: float = 0.0  # Unix times, for display only
    ended_at: float | None = None
    exit_status: int | None = None
    inputs: Stored | None = None
    bundle: Stored | None = None  # only under a key that the user chose, for a repeat to be compared with
    snapshot: Stored | None = None  # the final output, else the newest checkpoint
    partial: bool = False  # `snapshot` holds the files as they stood when the job failed or was cancelled
    checkpoint: Stored | None = None  # the newest, unless the job has completed
    time_s: float | None = None  # the user's estimate of the run time
    saved_s: float = 0.0  # about how much of the run time its newest checkpoint holds
    running_since_at: float | None = None  # since when it has been doing work beyond `saved_s`
    saving: bool = False  # a checkpoint that a user asked for, or the work that it is ending with, has yet to count
    failed_saves: int = 0  # how many requested checkpoints were given up, because the work was lost first
    work_lost: bool = False  # it had to end before the work that it was ending with was saved, and `reason` says why
    held: bool = False
    sizes: list[ProgramSize] = []  # of each program, if they differ
    cells: Cells | None = None
    slowdown: float | None = None  # while it spans sites: how many times as long its steps are measured to take
    lead: Endpoint | None = None  # the proxy to ask for live output, while there is one
    starting_lead: Endpoint | None = None  # the proxy that is to be `lead`, until the job is known to run
    # If it resumes another job's checkpoint: the id of the first job in that line, and when that was submitted.
    goes_on_from: tuple[JobId, float] | None = None
    branched_from: JobId = ""  # the parent of this job, or of the first leg of its chain
    rerun_of: list[JobId] = []  # the last few jobs of which it is a rerun, directly or not
    inputs_at: float | None = None  # for a rerun or a branch: when the job whose inputs it has was submitted
    tries_submitted_at: dict[JobId, float] = {}  # for those of them that may have had other inputs
    input_path: str = ""  # this and the next three are as in `JobSpec`
    made: MadeAtSubmission | None = None
    deliveries: list[Delivery] = []
    datasets: list[DatasetUse] = []
    array_id: JobId = ""  # this and the next are as in `QueueJob`
    alias: str = ""  # it names the job as well as its id does
    call: CallStatus | None = None  # if another job has submitted it
    has_submitted: bool = False  # other jobs. It is not shown as ended before all of them exist
    calls: int = 0  # how many calls of `sbatch` and `scancel` its script has made for that
    submission: JobId = ""  # the first of the jobs that were submitted with it
    is_removed: bool = False  # see `api.Removed`
    events: list[UserEvent] = []  # its newest signals and puts, and all that it has yet to get
    spent: TimeSpent | None = None
    last_output: LastOutput | None = None
    moves: int = 0  # how often it has gone on on other pilots. A retry is no move

    @property
    def submitter(self) -> JobId:
        """The job whose script has submitted it, if any."""
        return self.call.submitter if self.call else ""


class StoryLine(Record):
    at: float  # Unix time
    kind: str  # submitted, placed, started, checkpointed, stopped, completed, ...
    text: str
    epoch: int | None = None
    figures: dict[str, float] = {}  # of a checkpoint: size_bytes, written_bytes, pause_s and count_s
