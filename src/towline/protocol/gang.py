"""What an incarnation's lead asks of each node, itself included.

- A request goes down the gang's tree (gang_tree.py) inside an `Ask`. Only a parent calls, and only its own children.
- When a connection breaks, the parent dials again and repeats the call. So a node does each step once, and gives a
  repeated request the same answer.
- A node passes a request on only while its parent awaits the answer, so an old one cannot overtake later ones.
- A silent node is named by its parent. Nothing is known of those below it, and they are not blamed.
- `attempt` counts the lead's tries at a cut. A step of a newer attempt ends the older one, and a step of an attempt
  that has ended is refused.
"""

from typing import Literal

import msgspec

from towline.protocol.base import Digest, Incarnation, Message, Record
from towline.protocol.causes import Failure as Failure
from towline.protocol.delivery import NodeRequest as AboutDelivery
from towline.protocol.progress import PrintedLine
from towline.protocol.snapshot import Follow
from towline.protocol.stacks import GetStacks
from towline.protocol.steps import Span, Step
from towline.protocol.transfers import Priority, Urgency

PASSING = "passing"  # the codes with which a node refuses a step of a cut
LASTING = "lasting"
NO_ROOM = "no_room"
STORE_FAILED = "store_failed"
PURPOSE = "lead"
PREFETCH_PURPOSE, CHUNKS_PURPOSE = "heir", "chunks"  # the two for which a proxy outside the incarnation is called


class Greeting(Record):
    """The first thing that one proxy sends to another."""

    incarnation: Incarnation
    caller: int  # both index the launch's nodes
    called: int
    purpose: str
    early: str = ""  # the launch's `early` name, since abandoned early launches may have had the same epoch


class Prepare(Message):
    """-> None, once the node has its lease, its files and any restored processes."""


class Resume(Message):
    """-> None. The restored processes, if there are any, go on."""


class Begin(Message):
    """-> None, once the node's processes of this step run. A launched step goes only to the nodes that it is on."""

    step: Step
    read_to: dict[int, int] = {}  # by process, for those that get a launcher's stdin: how much of it each has had


Piece = tuple[int, int, bytes]  # of output: the process, its descriptor, and what it wrote


class Collect(Message):
    """-> Collected, as soon as the launched step has output from piece number `since` on, or after `wait_s`."""

    step: int
    since: int
    wait_s: float
    drains: bool  # all that is in the pipes is wanted at once, since the ranks are parked or dead


class FilesStamp(Record):
    """All changes to the job's files that a node's processes can have seen, as in native/files/stamp.h."""

    node: int
    changes: int  # that the node has made
    batches: int  # of all nodes' changes, that it has begun to apply


class Collected(Record):
    first: int  # the number of the first piece
    pieces: list[Piece]
    has_more: bool
    read_to: dict[int, int]  # as in `Begin`, for those of the node's processes that have not ended
    stamp: FilesStamp | None = None  # the launcher gets the pieces only once its node has these changes


class Feed(Message):
    """-> `read_to`, once none is left at the offset `since`, or after `wait_s`. It gives a launched step input."""

    step: int
    offset: int
    data: bytes
    is_last: bool
    since: int
    wait_s: float = 0.0
    stamp: FilesStamp | None = None


class SignalStep(Message):
    """-> None. `index` counts the signals that the step's launcher has passed on."""

    step: int
    index: int
    number: int
    stamp: FilesStamp | None = None


class Kill(Message):
    """-> list[str], once all of the launched step's processes are dead: the names of those in the background."""

    step: int


class Forget(Message):
    """-> None. It follows the Kill of all nodes."""

    step: int


class Watch(Message):
    """-> NodeState, as soon as its version is not `since`, or after `wait_s`."""

    since: int
    wait_s: float


def is_worse(failure: Failure, other: Failure) -> bool:
    """The text breaks a tie, so that the answer does not depend on which came first."""
    return (failure.exit_status, other.text) > (other.exit_status, failure.text)


class StepState(Record):
    has_finished: bool = False  # its processes here have ended, and the other nodes see their files
    awaited: list[str] = []  # names of background processes, while only they keep it from finishing
    # The rest is for a launched step. A planned step's failure is the job's.
    failure: Failure | None = None
    is_fatal: bool = False  # its other ranks are to be killed
    failed_before_mpi: bool = False  # a rank has failed without having called MPI_Init
    uses_mpi: bool = False  # a rank has called it
    has_ended_rank: bool = False  # told only if its request has a `wait_s`


class NodeState(Record):
    version: int = 0
    steps: dict[int, StepState] = {}  # by number
    failure: Failure | None = None
    must_save: bool = False  # its pilot is about to end, and no order would get there
    is_under_notice: bool = False  # set only with `must_save`
    leased: bool = True
    unreachable: list[int] = []
    killed: list[str] = []  # names of what was still running in the background at the job's end
    last_line: PrintedLine | None = None


class ListLooks(Message):
    """-> list[Look], of those that the node has recorded. See looks.py."""

    after: int  # how many the lead has


class CheckProgress(Message):
    """-> Progress since the last such call, or None if the node cannot tell."""

    asks_for_timers: bool = False  # which parks the processes for a moment


# blocked: outside MPI, in a wait that has no time limit. A script that "awaits steps" is so but for Towline's programs.
Activity = Literal["works", "awaits messages", "blocked", "awaits steps"]


class Progress(Record):
    ranks: set[Activity] = set()
    scripts: set[Activity] = set()  # and all else that is no rank


class Measure(Message):
    """-> Usage"""


class MeasurePace(Message):
    """-> NodePace"""


class Usage(Record):
    """Totals since the incarnation began, but for `resident_bytes`."""

    sent_bytes: int
    cross_site_bytes: int
    exchanges: int
    waited_s: float
    pairs: list[tuple[int, int, int]]
    resident_bytes: int
    cross_node_bytes: int = 0  # this and the next are as in `Traffic`
    provider_bytes: int = 0


class Search(Message):
    """-> set[Printer]: who has printed the text as whole words on that node, since the model's start."""

    text: str
    skips_traces: bool = False  # as in `WordSearch`


Printer = Literal["a rank", "the model"]  # see pilot/lead/success/check.py


class SearchBeforeStart(Message):
    """-> bool: whether one of the node's ranks printed the text before the model's start."""

    text: str


class CountPrograms(Message):
    """-> int: the most programs that one of the node's ranks has started, as in `Stream`."""


class FindErrors(Message):
    """-> tuple[int, str] | None: the lowest rank whose stderr has lately said more than `known`, and how that ends."""

    known: str
    within_s: float


class AreLeftoversIdle(Message):
    """-> bool: whether the background processes that are waited for only wait for `tail -f` or `sleep`."""


class EndIdleTools(Message):
    """-> list[str]: the names of those that it has killed."""


class StopWaiting(Message):
    """-> None. The step's background processes no longer keep it from finishing."""

    for_output_too: bool  # nor do those that hold a rank's output


class ListReads(Message):
    """-> dict[int, int]: see `Workspace.input_reads_ns`."""

    put: list[int] = []


class SignalRanks(Message):
    """-> bool: whether the node has a rank that has not ended. They are parked, and take the signal as they go on."""

    key: str  # of the user's event
    number: int


class PlaceFiles(Message):
    """-> None. The processes are parked."""

    key: str  # of the user's event
    files: Digest
    paths: list[bytes]  # as `Destination.add` has given them
    time_ns: int
    must_be_read: bool = False
    hard_links: dict[bytes, list[bytes]] = {}  # the further names of some of `paths`


class ListUnread(Message):
    """-> dict[int, bytes]: as `Snapshot.unread`, by what the node's processes have done."""

    known: dict[int, bytes] = {}  # the lead's


class CheckHandlers(Message):
    """-> bool: whether the node's ranks are ready for the signal. None if none of them runs."""

    number: int


class AwaitLines(Message):
    """-> bool: whether the node's processes have printed so many, as soon as they have, or else after `wait_s`."""

    lines: dict[int, tuple[int, int]]  # as in `Position`
    wait_s: float


class CatchUp(Message):
    """-> None, once every node has applied what this one has so far done to the files. The ranks run meanwhile."""

    # How long the node may first spend allocating the buffers that the ranks' memory will be copied to.
    allocate_s: float = 0.0
    copy_to: list[str] = []  # the same value as in the `Store` that follows
    urgency: Urgency = Urgency.RESTART  # likewise


class Reclaim(Message):
    """-> None. Between two tries with the ranks parked: claims for the next what sound servers hold of this one."""

    attempt: int
    cut: int
    copy_to: list[str]
    urgency: Urgency


class Park(Message):
    """-> CutStatus. `final`: kill what still runs, and cut only the files and the output."""

    attempt: int
    final: bool = False
    whole: bool = False  # put every chunk again, and rely on none that an earlier cut put
    keeps_reclaimed: bool = False  # except those that `Reclaim` has just found


class CutStatus(Record):
    parts: dict[str, str]  # by name: the part's answer for `may_cut`


class Settle(Message):
    """-> None"""

    attempt: int


class Freeze(Message):
    """-> None"""

    attempt: int
    stay_parked: bool


class Thaw(Message):
    """-> None. The ranks run on, and what was frozen is kept."""

    attempt: int


class Store(Message):
    """-> NodeStored, once all of it is synced."""

    attempt: int
    cut: int
    copy_to: list[str]
    urgency: Urgency = Urgency.PERIODIC
    priority: Priority = Priority()
    confirm_at: list[str] = []  # if given, it is refused unless these sites still hold what it names of earlier cuts
    may_repeat: bool = False  # the lead can take it again at once, so that check waits for no server, and gives `gap`


class Weigh(Message):
    """In place of Store: the node writes nothing, and its answer to EndCut has all that it would have written."""

    attempt: int


class AwaitChunks(Message):
    """From a node of an early launch to one that has some of its slots now. Any number of `Coming` follow."""

    slots: list[int]


class ComingImage(Message):
    """A rank's image without its files, once all of its chunks have been named. See `pilot/image/head_starts.py`."""

    slot: int
    process: int
    payload: bytes


class Coming(Message):
    """These chunks of those slots' memory are being written, in a cut for which the ranks stay parked."""

    chunks: list[Digest]
    image: ComingImage | None = None


class PassChunk(Message):
    """To any node of the site. -> None, after each `ChunkPiece` that it can give. See `pilot/node/sharing.py`."""

    chunk: Digest


class ChunkPiece(Message):
    """The next bytes of that chunk."""

    chunk: Digest
    data: bytes


class NodeStored(Record):
    site: str
    output: Digest
    parts: dict[str, Digest]
    size_bytes: int  # the size of all the data in this node's share of the cut
    written_bytes: int
    left_behind: list[str] = []  # as in `CutStored`
    in_use: list[bytes] = []  # as in `Snapshot`
    other_sites: list[str] = []  # as in `SiteWriter`
    holders: list[tuple[str, int]] = []  # as in `CutStored`
    gap: str = ""  # why a part of it is not in reach
    summaries: dict[str, bytes] = {}  # of those `parts` that have one: see pilot/node/snapshot_index.py


class EndCut(Message):
    """-> dict[int, int]. The ranks run on, and what was frozen is dropped."""

    attempt: int
    has_failed: bool = False  # the answer then has the sizes of the new chunks, by the start of their hashes


EventRequest = SignalRanks | PlaceFiles | CheckHandlers
CutStep = Reclaim | Park | Settle | Freeze | Thaw | Store | Weigh | EndCut
_AboutUse = AboutDelivery | CheckProgress | GetStacks | Measure | MeasurePace | ListLooks | AwaitLines
_AboutEnding = (
    AreLeftoversIdle
    | EndIdleTools
    | StopWaiting
    | FindErrors
    | Search
    | CountPrograms
    | SearchBeforeStart
    | ListReads
    | ListUnread
)
AboutStep = Begin | Collect | Feed | SignalStep | Kill | Forget
Request = Prepare | Resume | AboutStep | Watch | _AboutUse | _AboutEnding | EventRequest | CatchUp | Follow | CutStep


class Ask(Message):
    """-> Answered, once all have answered or one has refused. The called node's own refusal is raised."""

    number: int
    nodes: list[Span]  # the called one, or any below it
    request: Request
    most_bytes: int | None  # a larger answer is left out, so that all fit one frame. The lead asks for it by itself


class Answered(Record):
    answers: dict[int, msgspec.Raw] = {}  # by node
    refusal: tuple[int, str, str] | None = None  # the node, the text and the code


class Abandon(Message):
    """Nobody awaits that `Ask` any more. The end of its connection says the same."""

    number: int


class WatchBranch(Message):
    """-> News of the node and all below it, once its version is not `since`, or after `wait_s`. Also the heartbeat."""

    since: int
    wait_s: float


class Silence(Record):
    is_any_unheard: bool = False  # the last call to some node has failed
    node: int | None = None  # one to which all have failed for over a heartbeat


class News(Record):
    version: int
    states: dict[int, NodeState]  # by node, for those that have changed, in the order in which they were heard
    silence: Silence


FromParent = Ask | Abandon | WatchBranch
