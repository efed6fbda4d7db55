"""What the scheduler is told. Each event is a fact that has already happened.

An event about a job or pilot that the scheduler does not know, or that no longer applies, is ignored. Events about
an incarnation (started, stalled, profiled, cuts) must be about the job's newest one.

After a failover, build a fresh scheduler, let it `recall` the last stored `experience`, and tell it: SiteChanged and
StorageChanged for each site, PilotChanged for each pilot, JobSubmitted for each job that has not ended, then JobFound
(and JobStopping, if so) for each incarnation that may still have ranks, then CutFound for each job's newest cut that
is stored and does not count yet. Only then call `decide`.
"""

import msgspec

from towline.protocol.base import JobId, PilotId, Record
from towline.protocol.jobs import ProgramSize
from towline.protocol.orders import Profile
from towline.protocol.site import PilotNews


class Share(msgspec.Struct, frozen=True):
    """The ranks of one job on one node."""

    pilot: PilotId
    node: int
    ranks: list[int]


class JobSubmitted(Record):
    job: JobId
    user: str
    ranks: int
    cores_per_rank: int = 1
    memory_per_rank_bytes: int | None = None
    # The sizes of its programs, if they differ or have whole cells. See packing.py for the three fields above.
    sizes: list[ProgramSize] = []
    sites: list[str] = []  # where it may run; empty: anywhere
    time_s: float | None = None
    # Set if it is cut only between its steps, which it asks for itself: its longest step takes at least this long.
    uncut_s: float | None = None
    checkpoint_every_s: float | None = None
    priority: int = 0
    any_vendor: bool = False  # it computes the same on processors of all vendors
    max_slowdown: float | None = None  # the highest slowdown that it accepts in order to span sites
    max_uncopied_s: float | None = None  # the most work that may be saved at one site only
    command: str = ""  # jobs with the same one must compute the same
    earlier_cpu_flags: list[str] = []  # the baseline that its command has run with
    # The rest is for a job that is told again after a failover.
    age_s: float = 0.0
    compiled_for: list[str] = []
    cpu_flags: list[str] = []  # its baseline, once fixed
    progress_s: float = 0.0  # `Scheduler.progress_s` as of its newest checkpoint
    checkpoint_sites: list[str] = []
    state_bytes: int = 0
    ran_on: dict[str, int] = {}  # for each site of its last incarnation, the most memory that it asked of one node

    @property
    def unit(self) -> str:
        """What `ranks` counts."""
        return "cores" if self.sizes else "ranks"


class JobFound(Record):
    """An earlier leader placed this incarnation."""

    job: JobId
    shares: list[Share]
    started: bool
    age_s: float = 0.0  # since the cut of its newest checkpoint was taken, or its start if that is later
    lent_ago_s: float | None = None  # since it was placed, if that was `on_loan`
    is_being_saved: bool = False  # a cut for a move is under way


class JobStarted(Record):
    job: JobId
    launch_s: float = 0.0


class JobExited(Record):
    """The program has ended, and its output could not be stored yet. The scheduler's cuts hold none of that."""

    job: JobId


class JobStalled(Record):
    """The ranks stand still (`stalled`), or go on again."""

    job: JobId
    stalled: bool


class JobAtBoundary(Record):
    """None of its steps runs. The next one waits briefly for a CutJob or a PassBoundary."""

    job: JobId
    ran_s: float  # since the last such event, or since the incarnation's start
    unwritten_bytes: int = 0  # about what a cut would write
    is_waiting: bool = True  # False: it has gone on. This tells a new leader that the job runs in legs


class JobProfiled(Record):
    job: JobId
    profile: Profile


class JobPaced(Record):
    """How many exchanges the job's ranks have made each second, over the last `span_s`. Nothing held it up."""

    job: JobId
    kin: str  # jobs with the same one run the same program, on as many ranks
    span_s: float
    exchanges_per_s: float  # above zero


class JobSlowed(Record):
    """The job would run faster without its sick nodes. It moves once it can have others, and runs on until then."""

    job: JobId
    why: str


class JobStopping(Record):
    """The incarnation is over, though ranks may remain: it broke, was stopped, or lost a pilot or a site."""

    job: JobId


class JobVacated(Record):
    """All ranks are dead or past their lease. The slots are free, and a job that has not ended is queued again.

    Also the answer to a PlaceJob that could not be carried out.
    """

    job: JobId
    lacking_site: str = ""  # it lacks an open file or an instruction, so the job keeps to any others that hold it
    resized: JobSubmitted | None = None  # its ranks and their sizes, which change once if its cells become whole


class JobAvoids(Record):
    """The job, which has just been vacated, has failed on these nodes. It takes them only if no others are free."""

    job: JobId
    hosts: dict[str, list[str]]  # by site
    wait_s: float = 0.0  # for so long it rather waits for others
    leaves_sites: bool = False  # these sites have no others, so it waits for another site, and for its queue too


class JobBlocked(Record):
    """The job must not be placed, for `reason`: its data is out of reach, say, or it has exited. None: it may be."""

    job: JobId
    reason: str | None


class PriorityChanged(Record):
    job: JobId
    priority: int


class JobEnded(Record):
    """Completed, failed or cancelled. Any slots stay held until JobVacated."""

    job: JobId


class CutStored(Record):
    """The cut that was asked for is whole at `sites`. It replaces any older cut that is not being copied."""

    job: JobId
    cut: int
    sites: list[str]
    size_bytes: int = 0  # the size of all the data in the cut, which is what a new site needs
    pause_s: float = 0.0
    store_s: float = 0.0
    written_bytes: int | None = None  # what this cut added; None: all of it
    request: int | None = None  # of the CutJob that it answers; None: the newest
    at_boundary: bool = False  # no step ran, so it holds no ranks


class CutFound(Record):
    """An earlier leader stored this cut. It is whole at `sites`, and is not being copied."""

    job: JobId
    cut: int
    sites: list[str]
    size_bytes: int = 0
    progress_s: float | None = None  # `Scheduler.cut_progress_s`, if that was stored
    age_s: float = 0.0  # since it was taken


class CutCommitted(Record):
    """The cut counts as a checkpoint."""

    job: JobId
    cut: int
    sites: list[str]
    progress_s: float | None = None  # an estimate, if the scheduler has not been told of the cut
    age_s: float | None = None  # likewise: since it was taken


class TransferProgressed(Record):
    """How far a cut's write at one site, or its copy from one site to another, has come. Told every few seconds."""

    job: JobId
    cut: int | None  # None: the cut that is being written
    source: str | None  # None: this is about its write
    target: str
    done_bytes: int
    left_bytes: int | None = None  # None: nobody knows yet
    bytes_s: float = 0.0  # over the last few seconds
    is_served: bool = True  # False: it waits for its turn, so its rate says nothing of the hardware


class StandbyFilled(Record):
    """This site now holds the job's newest checkpoint too."""

    job: JobId
    site: str


class CopyStuck(Record):
    """No data of the copy arrives, though the stores go on trying. It holds until told with None, or a CopyCut."""

    job: JobId
    cut: int
    waits_s: float | None  # for how much longer a restart would wait for it. CutFailed then ends the wait


class CopyFailed(Record):
    """The copy is stuck, and has been called off. The cut is still stored, and CopyCut may ask for it again."""

    job: JobId
    cut: int


class CutFailed(Record):
    """The cut could not be taken (`cut` None), or it was stored and will never count. `lasting`: none ever can be."""

    job: JobId
    cut: int | None = None
    lasting: bool = False
    no_room: bool = False  # a store refused it, for its quota
    request: int | None = None  # as in CutStored


class PilotChanged(Record):
    """A pilot's whole state. Tell `ended` also for a pilot whose request or agent is known to have lost it."""

    site: str
    news: PilotNews
    predates_edit: bool = False  # it was requested under other settings, so newer pilots may have more memory
    warned_ago_s: float = 0.0  # if it was given notice before this leader's term
    charged_slot_s: float | None = None  # of a pilot that has ended, which may have been long before this news


class SiteChanged(Record):
    """Every site is unreachable until told otherwise. Pilots at an unreachable site get no new jobs."""

    site: str
    reachable: bool
    drained: bool = False  # its jobs are moved away and its pilots released
    problem: str | None = None  # what is wrong with its queue
    used_slot_hours: float | None = None  # after a failover: what the pilots that have ended were charged


class NodesSick(Record):
    """All of the site's nodes that are to get no work, whether or not a pilot has them. Their jobs run on."""

    site: str
    hosts: dict[str, str]  # why, by host name


class StorageChanged(Record):
    """Storage is taken to be writable and without a quota until told otherwise."""

    site: str
    writable: bool = True
    used_bytes: int = 0
    quota_bytes: int | None = None
    is_readable: bool = True  # all its servers answer, so its cuts can be copied even while the site has no agent
    has_fault: bool = False  # some server is down, hung or failing
    freeable_bytes: int = 0  # of `used_bytes`, what would be deleted to make room for a cut


class FencesNeeded(Record):
    """From now on, a pilot whose nodes cannot fence a job is given back, and counts as a refusal of its site."""


Event = (
    JobSubmitted
    | JobFound
    | JobStarted
    | JobExited
    | JobStalled
    | JobAtBoundary
    | JobProfiled
    | JobPaced
    | JobSlowed
    | JobStopping
    | JobVacated
    | JobAvoids
    | JobBlocked
    | PriorityChanged
    | JobEnded
    | CutStored
    | CutFound
    | CutCommitted
    | TransferProgressed
    | StandbyFilled
    | CopyStuck
    | CopyFailed
    | CutFailed
    | PilotChanged
    | SiteChanged
    | NodesSick
    | StorageChanged
    | FencesNeeded
)
