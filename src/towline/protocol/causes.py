"""What the nodes and agents report when something goes wrong.

A cause is a tagged record. Code decides by its type and its fields, and `str(cause)` gives the words, for display only.
Causes are stored in the jobs' records under their class names, so a new name is a change of that format.
"""

from typing import ClassVar, Literal

import msgspec

from towline.protocol.base import PilotId

PilotEnd = Literal["expired", "preempted", "lost", "released", "refused"]
PILOT_END_WORDS: dict[PilotEnd, str] = {
    "expired": "reached its wall limit",
    "preempted": "was preempted",
    "lost": "was lost",
    "released": "was released",
    "refused": "was refused",
}


class Node(msgspec.Struct, frozen=True):
    site: str
    pilot: PilotId
    index: int  # within the pilot
    address: str  # of its proxy
    host: str = ""

    def __str__(self) -> str:
        return (self.host and f"node {self.host} of ") + f"pilot {self.pilot} at {self.site}"


class Cause(msgspec.Struct, frozen=True, tag=True, omit_defaults=True):
    words: ClassVar[str] = "{text}"  # a template over the fields

    def __str__(self) -> str:
        return self.words.format_map(msgspec.structs.asdict(self))


class Failure(Cause, frozen=True):
    """The program's own fault."""

    text: str  # names the rank and the status, and ends with the last of its stderr
    exit_status: int = 1
    is_abort: bool = False  # the status was given to MPI_Abort, so it stands for no signal
    is_final: bool = False  # a retry would end in the same way
    node: Node | None = None  # None: the job as a whole has failed
    process: int | None = None  # the id of the one whose end it was, if any
    is_refusal: bool = False  # it did something that Towline cannot run rightly, as its next leg would too


class CutProblem(Cause, frozen=True):
    text: str
    lasting: bool = False  # this program can never be cut, and `text` gives the remedy
    no_room: bool = False  # a store was too full for it
    tried_bytes: int = 0  # the new data that the nodes had handed to the stores, taken or not. 0: not known
    node: Node | None = None  # the one that refused a step of the cut. None: no single node did
    by_store: bool = False  # a store failed it, for want of room or otherwise


class NodeSilent(Cause, frozen=True):
    words = "{node} is out of reach"
    node: Node


class NoLease(Cause, frozen=True):
    words = "{node} has no lease, since it does not hear from the coordinator"
    node: Node


class PeerUnreachable(Cause, frozen=True):
    words = "{node} cannot reach {peer}"
    node: Node
    peer: Node


class OutputNotStored(Cause, frozen=True):
    """The program has ended, and only its nodes have its output."""

    problem: CutProblem  # of the last try
    lacks_room: bool = False  # a store was too full in the last round of tries
    has_tried_all: bool = False  # every store has been tried
    failure: Failure | None = None
    first_held_cut: int = 0  # what was written under an earlier number found no room, and is not needed
    awaited_turn: int = 0  # if not 0, the lead waits for the `StoreOutput` that has this number
    least_bytes: int = 0  # about the least room that it needs at any site
    most_bytes: int = 0  # what it needs at a site that has none of it

    def __str__(self) -> str:
        failed = f". It has failed: {self.failure}" if self.failure else ""
        return f"its output cannot be stored: {self.problem}{failed}"


Stall = NodeSilent | NoLease | PeerUnreachable | OutputNotStored


class NodeTrouble(Cause, frozen=True):
    """Why a node cannot go on with an incarnation, through no fault of the program."""

    text: str
    node: Node


class NodeUnavailable(NodeTrouble, frozen=True):
    """Its pilot is ending, has lost it, has been started afresh, or is busy with something else."""


class NodeFault(NodeTrouble, frozen=True):
    """A restore, or something else that may well recur, failed on a pilot that seemed healthy."""

    words = "{text} (on {node})"


class FileLacking(NodeTrouble, frozen=True):
    """Its site lacks a file that could not travel with the checkpoint."""


class NeedsWholeCells(NodeTrouble, frozen=True):
    """A rank has done something that works only within one real node. See cells.py."""

    words = "{text}, so from here on each cell is kept on one node"


class PrefersWholeCells(NodeTrouble, frozen=True):
    """A rank has changed a node's own disk. Whether another will read that cannot be seen, so it fails no job."""

    words = "{text}, so from here on each cell is kept on one node if its sites can hold that"


class NetworkFault(NodeTrouble, frozen=True):
    """Messages to or from its ranks were lost."""

    words = "{text} (seen on {node})"
    provider: str = ""  # the libfabric provider that is to blame, if one is


class DataUnreadable(NodeTrouble, frozen=True):
    """No store gave it the checkpoint or the inputs."""

    words = "its data could not be read: {text}"


class PilotEnded(Cause, frozen=True):
    site: str
    pilot: PilotId
    end: PilotEnd
    detail: str = ""

    def __str__(self) -> str:
        return f"pilot {self.pilot} at {self.site} {PILOT_END_WORDS[self.end]}" + (self.detail and f" ({self.detail})")


class RanksMissing(Cause, frozen=True):
    words = "{site} has none of its ranks"
    site: str


class EpochOver(Cause, frozen=True):
    words = "{site} has seen this epoch end"
    site: str


NodeBreakage = (
    NodeUnavailable | NodeFault | FileLacking | NeedsWholeCells | PrefersWholeCells | NetworkFault | DataUnreadable
)
Breakage = NodeBreakage | PilotEnded | RanksMissing | EpochOver
