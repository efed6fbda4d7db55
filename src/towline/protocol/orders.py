"""Orders that travel coordinator -> agent -> proxy, and the reports that travel back.

Any of them may arrive twice, so each is idempotent. The sender repeats an order until a report shows its effect.
A proxy and an agent keep an incarnation's newest reports, and send them again after a reconnection.
"""

from collections.abc import Iterable
from typing import NamedTuple

from msgspec import field

from towline.protocol.base import Digest, Endpoint, Incarnation, Message, PilotId, Record
from towline.protocol.causes import Breakage, CutProblem, Failure, Node, Stall
from towline.protocol.delivery import DeliveryTerms
from towline.protocol.gang_tree import FAN_OUT
from towline.protocol.jobs import JobSpec, Stored
from towline.protocol.levels import FIRST_LEVEL
from towline.protocol.progress import PrintedLine
from towline.protocol.steps import MAIN, Span, spans_of
from towline.protocol.transfers import Priority, Urgency
from towline.protocol.user_events import Position, UserEvent


def in_ranges(ranks: Iterable[int]) -> list[int | Span]:
    """Keeps their order."""
    return [start if end == start + 1 else (start, end) for start, end in spans_of(ranks)]


class Assignment(Record):
    """The ranks that one node runs."""

    pilot: PilotId
    node: int  # index within the pilot
    endpoint: Endpoint  # its proxy
    held: list[int | Span] = field(name="ranks")  # as `in_ranges` gives them. Earlier releases stored each by itself
    fast_address: str | None = None  # as in NodeInfo
    host_name: str = ""  # likewise
    network: str = "tcp"  # what its ranks try for their messages to other nodes, as in NodeInfo

    @property
    def ranks(self) -> list[int]:
        ranks: list[int] = []
        for each in self.held:
            ranks += (each,) if isinstance(each, int) else range(*each)
        return ranks

    @property
    def name(self) -> Node:
        return Node(self.endpoint.site, self.pilot, self.node, self.endpoint.address, self.host_name)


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
    lost_position: Position | None = None  # that of work which it repeats. `Reached` says when it is there again
    delivery: DeliveryTerms | None = None
    submitted_at: float = 0.0
    placed_at: float = 0.0  # the time that filled templates get, on every node
    is_fenced: bool = False  # the deployment has other users, whose data its processes must not be able to read
    predates_fence: bool = False  # it was submitted while jobs had no fence, and keeps what it may have counted on
    fan_out: int = FAN_OUT  # of its `GangTree`


class FormerNodes(Record):
    incarnation: Incarnation
    nodes: list[Assignment]


class EarlyLaunch(Message):
    """Sent to every node of a launch that is expected, under the name `launch.early`. It has no answer.

    The nodes connect to each other and, once `launch.resume` is given, restore the ranks. Those stay parked, with no
    lease, until a Launch of that name. A name is only ever given one checkpoint, which need not count yet.
    """

    launch: Launch
    copy_to: list[str] = []  # the sites that the checkpoint is on its way to. Nodes there wait for each chunk
    former: FormerNodes | None = None  # until there is a checkpoint: those that will write it, and can name its chunks
    called_off: bool = False


class TakeCut(Message):
    """For the lead. `cut` counts up within the incarnation, and a proxy runs one cut at a time.

    A cut with `stay_parked` interrupts an earlier cut without it. The earlier cut then gets no answer.

    A lead may take the next cuts `unasked`, with `stay_parked` (`pilot/lead/last_resort.py`). The report of one answers
    every order up to its number.
    """

    incarnation: Incarnation
    cut: int
    copy_to: list[str] = []  # the sites that will be asked to hold it, so that copying can start early
    stay_parked: bool = False  # for a move: the ranks stay still until Stop or Unpark
    whole: bool = False  # an earlier cut is stuck or lost, so put every chunk again
    urgency: Urgency = Urgency.PERIODIC
    priority: Priority = Priority()
    head_start_s: float = 0.0  # for a move: the ranks first run on for so long, while their present state is copied
    boundary_within_s: float = 0.0  # it waits so long for a boundary between steps, and then holds the next one's start
    events: list[UserEvent] = []  # as in `Unpark`, since it too ends a cut that has left the ranks parked
    delivery: DeliveryTerms | None = None


class Unpark(Message):
    incarnation: Incarnation
    cut: int
    events: list[UserEvent] = []  # those that are tied to the newest checkpoint, which the ranks get once


class StartStep(Message):
    """For the lead: the step that waits at a boundary is to start without a cut. It is not repeated if it is lost."""

    incarnation: Incarnation


class AwaitHandlers(Message):
    """For the lead. Answered with EventsTaken, once the ranks are ready for the signal."""

    incarnation: Incarnation
    number: int


class StoreOutput(Message):
    """For a lead whose output has found a store too full: try this site now. Answered with Stalled if that fails."""

    incarnation: Incarnation
    turn: int  # as in `OutputNotStored`
    site: str


class Terminate(Message):
    """For the lead: kill the ranks, and store the files as they stand. Answered with Terminated or Exited."""

    incarnation: Incarnation


class Stop(Message):
    """Kill the incarnation's ranks and forget it. Answered with Gone, even if it was never launched."""

    incarnation: Incarnation


LeadOrder = TakeCut | Unpark | StartStep | Terminate | AwaitHandlers | StoreOutput
Order = Launch | EarlyLaunch | LeadOrder | Stop


class Accepted(Message):
    """From an agent: every node at its site has taken the Launch."""

    incarnation: Incarnation


class Started(Message):
    """From the lead: every rank runs."""

    incarnation: Incarnation
    launch_s: float = 0.0


class Stalled(Message):
    """From the lead: the ranks wait for a lease, a peer or a store. None: they go on again."""

    incarnation: Incarnation
    cause: Stall | None
    total_s: float = 0.0  # of the incarnation's stalls that are over, since the coordinator may have heard of none


class Lingering(Message):
    """From the lead: the step's ranks have exited, and these background processes are waited for. Empty: no longer."""

    incarnation: Incarnation
    names: str


class Stuck(Message):
    """From the lead: all of the job's processes have long only waited for each other, or they no longer do."""

    incarnation: Incarnation
    is_stuck: bool
    for_s: float = 0.0


class LastPrinted(Message):
    """From the lead, at most once in each `last_line_gap_s`, and before it reports the job's end."""

    incarnation: Incarnation
    line: PrintedLine


class Noted(Message):
    """From any proxy: all that its node has to tell the job's owner. Each text goes into the job's history once."""

    incarnation: Incarnation
    texts: list[str]


class Profile(Message):
    """From the lead, now and then: what the job has measured of itself."""

    incarnation: Incarnation
    exchanges_per_s: float = 0.0  # exchanges that follow one another, per second of computing
    computing_share: float | None = None  # of its time, for the rank that waits least for messages
    sent_bytes_s: float = 0.0  # by all ranks together, also per second of computing
    cross_site_bytes_s: float = 0.0
    state_bytes: int = 0
    pairs: list[tuple[int, int, int]] = []  # the heaviest (rank, rank, weight), by their waits and bytes


class NodePace(NamedTuple):
    exchanges_per_s: float  # by all its ranks together
    computing_share: float  # of its time, for its rank that waits least for messages


class Paced(Message):
    """From the lead, at first more often than each `pace_gap_s`: what each node of the launch has just measured."""

    incarnation: Incarnation
    span_s: float
    nodes: list[NodePace]


class Carried(Message):
    """From the lead: the network that has carried most bytes between the nodes so far."""

    incarnation: Incarnation
    network: str


class BetweenSteps(Message):
    """From the lead: a step is about to start while no slot is in use, so a cut would be small."""

    incarnation: Incarnation
    waits_for_cut: bool = True  # with `--checkpoint files`: the step waits briefly for a TakeCut
    asks: bool = False  # otherwise: it waits briefly for a TakeCut or a StartStep. A second report ends that
    ran_s: float = 0.0  # if it asks or has asked: since the last such boundary, or the incarnation's start
    memory_bytes: int = 0  # of the script and its helpers. Besides that, a cut would write only the changed files
    changed_bytes: int = 0  # of those files


class OutputPiledUp(Message):
    """From the lead: since that cut, the job has written a batch of files that are to be delivered."""

    incarnation: Incarnation
    after_cut: int
    size_bytes: int = 0
    ranks_wait: bool = False  # they are parked until the next cut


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
    calls: list[bytes] = []  # as in `ScriptState`
    events: dict[str, str] = {}  # as `EventsTaken.problems`, which this report may overtake through another site
    at_boundary: bool = False
    unasked: bool = False
    is_under_notice: bool = False  # one of its pilots. The agent's news of that may come later than this report
    ran_s: float | None = None  # of an unasked cut: how long the incarnation had lasted, without its stalls
    # The site and index of each store server that holds a part of the cut, also one that an earlier cut of this
    # incarnation wrote. What it names of the job's inputs or of the restored checkpoint has counted, and is left out.
    holders: list[tuple[str, int]] = []
    troubled_holder: str = ""  # the report is repeated with this, if one is hung or quiet while the ranks are parked


class CutFailed(Message):
    """From the lead; the ranks run on."""

    incarnation: Incarnation
    cut: int
    cause: CutProblem
    unasked: bool = False

    @property
    def lasting(self) -> bool:
        return self.cause.lasting


class Exited(Message):
    """From the lead: the program itself has ended, and its output is synced at `sites`."""

    incarnation: Incarnation
    root: Digest | None
    sites: list[str]
    cause: Failure | None = None  # None: success
    killed: str = ""  # names what a program that succeeded had left running in the background
    calls: list[bytes] = []  # as in `ScriptState`
    events: dict[str, str] = {}  # as in `CutStored`

    @property
    def failure(self) -> str | None:
        """In words."""
        return str(self.cause) if self.cause else None

    @property
    def exit_status(self) -> int:
        return self.cause.exit_status if self.cause else 0


class Terminated(Message):
    """From the lead: the program was killed before its end. Its files and output are synced at `sites`, if `root`.

    Without `root` and with no Started before it, the ranks have not run and never will.
    """

    incarnation: Incarnation
    root: Digest | None
    sites: list[str]
    calls: list[bytes] = []  # as in `ScriptState`
    events: dict[str, str] = {}  # as in `CutStored`


class EventsTaken(Message):
    """From the lead: what has become of the user's events. Also sent as each planned step begins."""

    incarnation: Incarnation
    step: int = MAIN  # the planned one that has begun last
    problems: dict[str, str] = {}  # for the events that were delivered last, by key. Empty: it has taken effect
    ready_for: list[int] = []  # of the signals that an AwaitHandlers has named, those that the ranks now take
    former_signals: int = 0  # as in `Snapshot`


class Reached(Message):
    """From the lead: before a step begins, after a launched one has ended, and before anyone is shown new output."""

    incarnation: Incarnation
    position: Position
    is_idle: bool = False  # a batch script runs, and none of its steps
    has_caught_up: bool = False  # with the launch's `lost_position`


class Broken(Message):
    """From any proxy or agent: the incarnation cannot go on, through no fault of the program."""

    incarnation: Incarnation
    cause: Breakage


class Gone(Message):
    """From a proxy: its ranks are dead. From an agent: all at its site are dead, or their leases have run out."""

    incarnation: Incarnation


_AboutRunning = Accepted | Started | Stalled | Lingering | Stuck | Noted | Profile | Paced | Carried | Reached
_AboutCuts = BetweenSteps | OutputPiledUp | CutStored | CutFailed
Report = _AboutRunning | LastPrinted | _AboutCuts | Exited | Terminated | EventsTaken | Broken | Gone
