"""Orders that travel coordinator -> agent -> proxy, and the reports that travel back.

Any of them may arrive twice, so each is idempotent. The sender repeats an order until a report shows its effect.
A proxy and an agent keep an incarnation's newest reports, and send them again after a reconnection.
"""

from typing import Literal

from towline.protocol.base import Digest, Endpoint, Incarnation, Message, PilotId, Record
from towline.protocol.jobs import JobSpec, Stored
from towline.protocol.levels import FIRST_LEVEL
from towline.protocol.snapshot import Phase
from towline.protocol.steps import MAIN
from towline.protocol.transfers import Urgency
from towline.protocol.user_events import UserEvent

CANNOT_STORE = "its output cannot be stored"  # how the reason of such a Stalled begins, in every release


class Assignment(Record):
    """The ranks that one node runs."""

    pilot: PilotId
    node: int  # index within the pilot
    endpoint: Endpoint  # its proxy
    ranks: list[int]
    fast_address: str | None = None  # as in NodeInfo


class Launch(Message):
    """Sent to every node in `nodes`; the first one leads. No rank runs until all nodes are ready."""

    incarnation: Incarnation
    user: str
    spec: JobSpec
    nodes: list[Assignment]
    input_sites: list[str]
    resume: Stored | None = None
    cpu_flags: list[str] = []  # the job's baseline, fixed at its first launch; empty: this node's own
    repeats: int = 0  # how many earlier incarnations started from the same point
    level: int = FIRST_LEVEL  # the job's, fixed at its first launch
    early: str = ""  # the name of the EarlyLaunch whose work it takes over
    events: list[UserEvent] = []  # those that are tied to `resume`, which the ranks get before they go on
    placed_at: float = 0.0  # the time that filled templates get, on every node
    is_fenced: bool = False  # the deployment has other users, whose data its processes must not be able to read
    predates_fence: bool = False  # it was submitted while jobs had no fence, and keeps what it may have counted on


class EarlyLaunch(Message):
    """Sent to every node of a launch that is expected, under the name `launch.early`. It has no answer.

    The nodes connect to each other and, once `launch.resume` is given, restore the ranks. Those stay parked, with no
    lease, until a Launch of that name. A name is only ever given one checkpoint, which need not count yet.
    """

    launch: Launch
    copy_to: list[str] = []  # the sites that the checkpoint is on its way to. Nodes there wait for each chunk
    called_off: bool = False


class TakeCut(Message):
    """For the lead. `cut` counts up within the incarnation, and a proxy runs one cut at a time.

    A cut with `stay_parked` interrupts an earlier cut without it. The earlier cut then gets no answer.
    """

    incarnation: Incarnation
    cut: int
    copy_to: list[str] = []  # the sites that will be asked to hold it, so that copying can start early
    stay_parked: bool = False  # for a move: the ranks stay still until Stop or Unpark
    whole: bool = False  # an earlier cut is stuck or lost, so put every chunk again
    # For a move: the proxy that each node's ranks are to go to.
    next_nodes: list[Endpoint] = []
    urgency: Urgency = Urgency.PERIODIC
    head_start_s: float = 0.0  # for a move: the ranks first run on for so long, while their present state is copied
    boundary_within_s: float = 0.0  # it waits so long for a boundary between steps, and then holds the next one's start
    events: list[UserEvent] = []  # as in `Unpark`, since it too ends a cut that has left the ranks parked


class Unpark(Message):
    incarnation: Incarnation
    cut: int
    events: list[UserEvent] = []  # those that are tied to the newest checkpoint, which the ranks get once


class AwaitHandlers(Message):
    """For the lead. Answered with EventsTaken, once the ranks are ready for the signal."""

    incarnation: Incarnation
    number: int


class Halt(Message):
    """For the lead: kill the ranks, and store the files and output as they stand. Answered with Halted or Exited."""

    incarnation: Incarnation


class Stop(Message):
    """Kill the incarnation's ranks and forget it. Answered with Gone, even if it was never launched."""

    incarnation: Incarnation


LeadOrder = TakeCut | Unpark | Halt | AwaitHandlers
Order = Launch | EarlyLaunch | LeadOrder | Stop


class Accepted(Message):
    """From an agent: every node at its site has taken the Launch."""

    incarnation: Incarnation


class Started(Message):
    """From the lead: every rank runs."""

    incarnation: Incarnation
    launch_s: float = 0.0


class Stalled(Message):
    """From the lead: the ranks wait for a lease or for a peer that is out of reach. None: they go on again."""

    incarnation: Incarnation
    reason: str | None
    for_room: bool = False  # the program has ended, and the stores are too full for its output
    failure: str | None = None  # as in `Exited`, once every store has been tried for the files of a failed program
    tried_bytes: int = 0  # as in `CutFailed`


class Lingering(Message):
    """From the lead: the step's ranks have exited, and these background processes are waited for. Empty: no longer."""

    incarnation: Incarnation
    names: str


class Profile(Message):
    """From the lead, now and then: what the job has measured of itself."""

    incarnation: Incarnation
    exchanges_per_s: float = 0.0  # exchanges that follow one another, per second of computing
    computing_share: float | None = None  # of its time, for the rank that waits least for messages
    sent_bytes_s: float = 0.0  # by all ranks together, also per second of computing
    cross_site_bytes_s: float = 0.0
    state_bytes: int = 0
    pairs: list[tuple[int, int, int]] = []  # the heaviest (rank, rank, bytes)


class BetweenSteps(Message):
    """From the lead: a step is about to start while no slot is in use, so a cut would be small."""

    incarnation: Incarnation
    waits_for_cut: bool = True  # with `--checkpoint files`: the step waits briefly for a TakeCut
    memory_bytes: int = 0  # of the script and its helpers. Besides that, a cut would write only the changed files


class CutStored(Message):
    """From the lead: every part of the cut is synced at one of `sites`. It does not count yet."""

    incarnation: Incarnation
    cut: int
    root: Digest
    sites: list[str]
    size_bytes: int = 0  # the size of all the data in the cut
    written_bytes: int | None = None  # of that, what no earlier cut had written; None: all
    pause_s: float = 0.0
    store_s: float = 0.0
    left_behind: list[str] = []  # some of the open files that are too large to travel with it


class CutFailed(Message):
    """From the lead; the ranks run on. `lasting`: this program can never be cut, and `reason` gives the remedy."""

    incarnation: Incarnation
    cut: int
    reason: str
    lasting: bool = False
    no_room: bool = False  # a store was too full for it
    tried_bytes: int = 0  # the new data that the nodes had handed to the stores, taken or not. 0: not known


class Exited(Message):
    """From the lead: the program itself has ended, and its output is synced at `sites`. `failure` None: success."""

    incarnation: Incarnation
    root: Digest | None
    sites: list[str]
    failure: str | None = None  # names the rank and the status, and ends with the last of its stderr
    exit_status: int = 0
    remark: str = ""  # what the job's owner must know, however it has ended
    is_abort: bool = False  # `exit_status` was given to MPI_Abort, so it stands for no signal
    is_final: bool = False  # a retry would fail in the same way
    killed: str = ""  # names what a program that succeeded had left running in the background


class Halted(Message):
    """From the lead: the program was killed before its end. Its files and output are synced at `sites`, if `root`.

    Without `root` and with no Started before it, the ranks have not run and never will.
    """

    incarnation: Incarnation
    root: Digest | None
    sites: list[str]


class EventsTaken(Message):
    """From the lead: what has become of the user's events. Also sent as each planned step begins."""

    incarnation: Incarnation
    step: int = MAIN  # the planned one that has begun last
    problems: dict[str, str] = {}  # for the events that were delivered last, by key. Empty: it has taken effect
    ready_for: list[int] = []  # of the signals that an AwaitHandlers has named, those that the ranks now take
    former_signals: int = 0  # as in `Snapshot`

    @property
    def phase(self) -> Phase:
        names: tuple[Phase, ...] = ("before", "ranks", "after")
        return names[self.step]


class Broken(Message):
    """From any proxy or agent: the incarnation cannot go on, through no fault of the program.

    `restore`: a restore, or something else that may well recur, failed on a healthy pilot.
    `data`: the checkpoint or the inputs could not be read from any store.
    """

    incarnation: Incarnation
    reason: str
    cause: Literal["pilot", "network", "restore", "data"] = "pilot"
    lacking_site: str = ""  # it lacks a file that could not travel with the checkpoint


class Gone(Message):
    """From a proxy: its ranks are dead. From an agent: all at its site are dead, or their leases have run out."""

    incarnation: Incarnation


_AboutRunning = Accepted | Started | Stalled | Lingering | Profile
_AboutCuts = BetweenSteps | CutStored | CutFailed
Report = _AboutRunning | _AboutCuts | Exited | Halted | EventsTaken | Broken | Gone
