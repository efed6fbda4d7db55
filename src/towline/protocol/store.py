"""What is asked of a store server. Each docstring names the reply, and every request may be sent again.

Chunks travel behind a request or a reply (see `store/wire.py`). Whoever receives one works out its digest.
"""

from typing import Annotated

import msgspec

from towline.protocol.base import Digest, Incarnation, Message, Record
from towline.protocol.carrying import Carried, Carry
from towline.protocol.datasets import ListDataset, ReadDataset, SurveyDataset
from towline.protocol.delivery import ListDelivered, ReadInPlace, Round
from towline.protocol.jobs import Stored
from towline.protocol.mirror import MirrorRequest
from towline.protocol.orders import CutStored, Exited
from towline.protocol.transfers import MAX_TALLIES, Priority, Tallies, Tally, Urgency

MAX_DIGESTS = 4096  # in one request
BULK_BYTES = 256 << 10  # a smaller message never waits behind larger ones, nor holds them up
IN_DOUBT = -1  # in place of a size: the server may have the chunk, but cannot read it or cannot tell
FINAL_CUT = 1 << 31  # the number under which a job's output is first written
FINAL_CUT_AGAIN = FINAL_CUT + 1  # a later try has this or a higher one, and writes only what its site still lacks

_Digest = Annotated[Digest, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]
_PackName = Annotated[str, msgspec.Meta(pattern=r"\A[^/]{1,200}/[0-9]{1,9}\.pack\Z")]
_Size = Annotated[int, msgspec.Meta(ge=0, le=4 << 20)]
Digests = Annotated[list[_Digest], msgspec.Meta(max_length=MAX_DIGESTS)]
_Sizes = Annotated[dict[_Digest, _Size], msgspec.Meta(max_length=MAX_DIGESTS)]
Sites = Annotated[list[str], msgspec.Meta(max_length=64)]
_Number = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]


class Hold(msgspec.Struct, frozen=True):
    """Whose data is being written. That data is safe from collection while the coordinator lists the hold."""

    name: Annotated[str, msgspec.Meta(max_length=1024)]  # a job's id or, with epoch 0, an upload's name
    epoch: _Number = 0
    cut: _Number = 0

    @classmethod
    def of_upload(cls, name: str) -> "Hold":
        return cls(name)

    @classmethod
    def of_cut(cls, incarnation: Incarnation, cut: int) -> "Hold":
        """The final output takes a number above that of every cut."""
        return cls(incarnation.job, incarnation.epoch, cut)

    @property
    def label(self) -> str:
        """The name of its write, and of a cut's copy, in the stores' lines."""
        return f"{self.name}/{self.epoch}/{self.cut}"


Addresses = dict[str, list[str]]  # of the store servers, by site


class Roster(msgspec.Struct, array_like=True):
    """Which servers the sender of a reply knows of. See `store/server_list.py`."""

    fingerprint: bytes
    own_site: Annotated[list[str], msgspec.Meta(max_length=1024)]


class Keep(Record):
    """All that the coordinator still needs at a site. A listed hold also covers its incarnation's later cuts."""

    roots: list[Stored]
    holds: list[Hold]
    lasting: list[Digest] = []  # the roots that are whole at the site, and stay until a job is removed
    # More such roots, none of which is listed twice or in `lasting`. They are packed in short lists, most of which are
    # the same from one collection to the next.
    archived: list[bytes] = []
    # Roots that have yet to count, and were written only at other sites, whose storage has been away for long.
    stranded: list[Digest] = []
    # Roots that have yet to count, and that the site must confirm anew after this collection has begun.
    unconfirmed: list[Digest] = []


class Collected(Record):
    freed_bytes: int = 0
    incomplete: list[Digest] = []  # roots that should be whole at the site, and are not
    doubtful: list[Digest] = []  # roots with a part that is out of reach there
    whole: list[Digest] = []  # roots that were looked at, and are whole there
    missed: list[Digest] = []  # roots with a manifest that no site has; what they may have named was kept
    obstacle: str | None = None  # why nothing was deleted
    partial: bool = False  # some server took no part


class DiskAge(Record):
    """Lets the coordinator notice that a server's disk has been replaced by an empty or an older one."""

    identity: str  # chosen at random when the server's index was made
    probes: int  # how many it has recorded


class Usage(Record):
    stored_bytes: int = 0
    free_bytes: int = 0  # within both the quota and the disk
    sent_bytes: int = 0  # out of the site, ever
    full: bool = False
    servers_up: int = 0
    servers_down: int = 0
    problem: str | None = None  # for a person
    highest_term: int = 0
    highest_revision: int = 0
    foreign_id: str = ""  # of the records that a server belongs to, if they are not the caller's
    is_stranger: bool = False  # only a bucket names those records, or they were last served under another authority
    halts: list[str] = []  # the ids of those for which servers are set aside. Such a server counts as down
    disks: dict[int, DiskAge] = {}  # by server
    slow: list[str] = []  # for a person: the servers that work avoids
    hung: list[int] = []  # the servers that answer, but whose storage does not
    unreadable: bool = False  # some of its chunks cannot be read
    failing: bool = False  # it is `full` because of an error, which freeing room would not mend
    # How long ago new data was stored, if within a lease: by the root being copied, or by the name of the hold.
    # For an upload's hold, any request counts.
    arrivals: dict[str, float] = {}
    sent_to: dict[str, int] = {}  # `sent_bytes` by the receiving site; what users have fetched is left out
    left_reports: list[tuple[str, CutStored | Exited]] = []  # for the leader, each with the site of its sender
    homes: list[str] = []  # of the servers, as in `SiteLease`


class Claim(Message):
    """-> dict[Digest, int]: the sizes of the chunks that the server has, which then stay as if just written."""

    digests: Digests
    hold: Hold | None = None
    copy_to: Sites = []
    with_doubts: bool = False  # the answer may hold IN_DOUBT
    urgency: Urgency = Urgency.RESTART  # of the copy
    priority: Priority = Priority()
    # A chunk that was last hashed longer ago than this is read again. With None, the server decides.
    hashed_within_s: Annotated[float, msgspec.Meta(ge=0)] | None = None
    afresh: bool = False  # that holds in S3 too, whose own checks are otherwise trusted
    leaves_to_copy: bool = False  # it waits until a copy to another site has read them, or has long read none
    is_hint: bool = False  # nothing is concluded from the answer, so no file is looked at, and seldom the index


class SurveyChunks(Message):
    """Between a site's servers. -> dict[Digest, tuple[int, float]], of the chunks in its index. It reads none.

    Each has its size, and the seconds since the server hashed it.
    """

    digests: Digests


_Turn = Annotated[str, msgspec.Meta(max_length=64)]  # any name that the caller has not used before


class Put(Message):
    """-> list[Digest], once the chunks that follow are on disk."""

    hold: Hold
    copy_to: Sites = []
    urgency: Urgency = Urgency.RESTART
    priority: Priority = Priority()
    is_repeat: bool = False  # another server that seems well has been sent the same, so this waits for all others
    turn: _Turn = ""  # that it was given. Without one, or once that has lapsed, it waits for its own


class AwaitTurn(Message):
    """-> float, once the server would read a `Put`: its bytes a second, or 0 if unknown. It keeps the place briefly."""

    turn: _Turn
    hold: Hold
    urgency: Urgency
    priority: Priority
    fills_card: bool = False  # the write has filled its node's own card


class LeaveTurn(Message):
    """-> None. No `Put` will name it."""

    turn: _Turn


class Get(Message):
    """-> None, followed by the chunks that the server has; without `in_parts`, as many as fit one message."""

    digests: Digests
    urgency: Urgency | None = None  # None: it neither waits for other transfers nor holds them up
    unchecked: bool = False  # the server need not hash them: the caller asks again without this if one is wrong
    in_parts: bool = False  # all are sent, in as many messages as they need, ahead of the reply


class Locate(Message):
    """-> dict[Digest, tuple[int, int]]: for each that the site holds, a server's index and the size. It is a hint."""

    digests: Digests
    wait_s: Annotated[float, msgspec.Meta(ge=0, le=10)] = 0.0  # for so long, it waits until the site has any of them


class Bring(Message):
    """From a node that is about to read these. -> None, once its site has copied them. No cut counts for that."""

    digests: Digests
    sources: Sites
    urgency: Urgency
    name: Annotated[str, msgspec.Meta(max_length=200)]  # of the copy, in the site's line


class JoinChains(Message):
    """-> dict[Digest, str]: the address of the node to get each from, if any. See `store/server/reader_chains.py`."""

    digests: Digests
    address: Annotated[str, msgspec.Meta(max_length=512)]  # at which the caller passes them on


class FindBlobs(Message):
    """-> dict[Digest, tuple[str, int]]: names in the server's `chunks` directory, and sizes, for a node to read.

    A chunk that lies in the index has an empty name.
    """

    digests: Digests


class PackDirectory(Record):
    name: Annotated[str, msgspec.Meta(pattern=r"\A[^/]+\Z")]  # in the server's `chunks` directory
    most_bytes: int  # of the first pack


class OpenPacks(Message):
    """-> PackDirectory, newly made. See `store/pack.py`."""

    hold: Hold


class HandOver(Message):
    """-> int, once the pack is indexed: the most that the next may hold. With 0, there is to be no next."""

    hold: Hold
    pack: _PackName
    size_bytes: _Number
    table_hash: bytes
    copy_to: Sites = []
    urgency: Urgency = Urgency.RESTART
    priority: Priority = Priority()


class DropPack(Message):
    """-> None. The node has no more use for a pack that was refused. It stays if the index has a chunk in it."""

    hold: Hold
    pack: _PackName


class WatchTurn(Message):
    """From a node that is writing packs. -> bool, when it changes or after a while: whether it should pause."""

    hold: Hold
    urgency: Urgency
    priority: Priority
    node: Annotated[str, msgspec.Meta(max_length=64)]  # any name that no other writer of the hold has
    is_paused: bool | None  # with None it is answered at once
    wrote_bytes: _Number  # since its last request


class CompareTallies(Message):
    """Between a site's servers. -> Tallies, for the whole site. See `store/server/line.py`."""

    own: Tallies


class Steer(Message):
    """-> Tallies, of the same transfers, for the whole site. They take the urgencies and priorities given here."""

    orders: Annotated[list[Tally], msgspec.Meta(max_length=MAX_TALLIES)]


class GetThrough(Message):
    """-> None, followed by the chunk. A server that lacks it fetches it from `sources`, and keeps it for the site."""

    digest: Digest
    sources: Sites
    urgency: Urgency = Urgency.RESTART


class Pull(Message):
    """To the site's dealing server. -> dict[Digest, int]: the index of a server with each, once the site has all."""

    digests: Digests
    sources: Sites
    urgency: Urgency = Urgency.RESTART
    root: Digest = ""  # of the copy that it is a part of
    hold: Hold | None = None  # under which that root was written, if it is a cut
    priority: Priority = Priority()
    missed_ago_s: Annotated[float, msgspec.Meta(ge=0)] = 0.0  # when the site was found to lack them
    are_manifests: bool = False
    is_restore: bool = False  # it may use all of `sources` at once, and fails once nothing reaches the site any more


class Offer(Message):
    """To another site's dealing server. -> None, soon. That site fetches from the caller the chunks that it lacks."""

    sizes: _Sizes
    hold: Hold
    urgency: Urgency = Urgency.RESTART
    priority: Priority = Priority()


class Fetched(Record):
    arrived: list[Digest]
    lacking: list[Digest] = []  # the source has not got these. Any others found no room, or met the failure
    failure: str = ""  # of the source
    pack: str = ""  # which they are written to, but is still open. Without one they are stored and read back


class Fetch(Message):
    """From the dealing server. -> Fetched, once the receiver has had these from a server of another site."""

    site: str
    server: _Number
    sizes: _Sizes
    copy: str  # its name in the site's line
    hold: Hold | None
    urgency: Urgency | None  # as in `Get`
    whole_bytes: _Number  # that the copy takes from that server
    open_s: Annotated[float, msgspec.Meta(ge=0, le=60)]  # for so long a new pack takes more of its fetches
    carrier: str = ""  # a node that waits for them
    reads_back: bool = True


class SealPack(Message):
    """From the dealing server. -> bool, once the pack is stored and read back. False: it is to be fetched again."""

    pack: _PackName


class Awaited(Message):
    """To the site's dealing server. -> None. A node that carries for the caller is waiting for these chunks."""

    carrier: str
    digests: Digests


class Added(Record):
    count: int
    places: dict[Digest, tuple[int, int]] = {}  # as in `Locate`


class FollowCopies(Message):
    """To the site's dealing server. -> Added, once copies have brought more, or after a while."""

    count: int | None  # of the last reply


class WarmUp(Message):
    """-> None, at once. A large copy is coming: `source` passes this on to `targets`, which connect to it meanwhile."""

    source: str
    targets: Sites
    urgency: Urgency = Urgency.RESCUE


class Reserve(Message):
    """Between a site's servers. -> float: the seconds until it is the caller's turn on the link to `site`."""

    site: str
    size_bytes: _Number


class TryWayOut(Message):
    """Between a site's servers. -> bool: whether this one reaches a gateway."""


class Names(msgspec.Struct, array_like=True, frozen=True):
    """What a manifest names."""

    keys: bytes  # of its chunks. See `store/server/keys.py`
    manifests: bytes  # whole hashes, end to end


class GetNames(Message):
    """Between servers. -> dict[Digest, Names], of those that it has read. The rest may not have fitted the reply."""

    manifests: Digests


class KeyPage(Record):
    keys: bytes  # of the chunks that the server has and can read, in order
    last: str  # for the next request; empty on the last page
    doubts: bytes  # the keys of chunks that it may have
    is_sure: bool  # that it has no others
    owns_folder: bool = False  # its `path` has a record of that, so no other server has the same files
    is_well: bool = True  # its copies are as good as another server's: it is not hung, and other sites can read them


class ListKeys(Message):
    """Between a site's servers. -> KeyPage."""

    after: str


class GiveUp(Message):
    """Between a site's servers. -> None. This collection may delete those of the chunks that `keeper` finds whole."""

    ticket: str
    keys: bytes
    keeper: int


class RecordsId(msgspec.Struct, frozen=True):
    """Whose records a coordinator has. See `coordinator/state/identity.py`."""

    value: Annotated[str, msgspec.Meta(max_length=64)] = ""
    is_lasting: bool = False  # a server that remembers none is to remember it
    accepted_halts: tuple[str, ...] | None = None  # None from a release that sets no server aside


class Leader(Record):
    """Which coordinator asks. Revisions count writes to the control store."""

    term: _Number
    token: str  # random, because an older disk can lead to the same term twice
    first_revision: _Number  # when the term began
    revision: _Number
    records_id: RecordsId = RecordsId()
    is_replica: bool = False  # one of several, which keep no mirrors


class MakeDurable(Message):
    """-> int: the bytes that `root` reaches, once all are on disk at the server's site."""

    leader: Leader
    root: Digest
    sources: Sites
    urgency: Urgency = Urgency.RESTART
    afresh: bool = False  # no hash from before the request is trusted
    most_bytes: int | None = None  # if the site lacks more than this, only manifests are copied, and it is `too_large`
    is_cut: bool = False  # most of the hashes of the last day are trusted
    copied_to: Sites = []  # the other sites that are fetching it meanwhile
    asked_ago_s: float = 0.0  # when it follows a request with `copied_to`, whose hashes still count
    hold: Hold | None = None  # under which the root was written, if it is a cut
    priority: Priority = Priority()


class Deliver(Message):
    """-> Delivered, once each file that could be written is synced and hash-checked at its place."""

    leader: Leader
    round: Round


class CheckRoot(Message):
    """-> bool: whether all that `root` reaches is at the server's site."""

    leader: Leader
    root: Digest


class BeginCollection(Message):
    """-> str: a ticket. From now on the server notes what is used.

    A ticket is `RANDOM/LIST/LOSSES`: the id of its list of lasting roots, and a word that changes whenever the server
    restarts or finds a chunk damaged, absent or unreadable.
    """

    leader: Leader
    audit: bool = True  # it first compares its index with its disk


class RootsChange(Record):
    """Makes the list `id` from the list `base`, or from none. Roots are whole hashes, end to end."""

    id: str
    base: str
    added: bytes
    removed: bytes


class MarkRoots(Message):
    """-> Marked. The server works out what the roots reach."""

    leader: Leader
    ticket: str
    lasting: RootsChange
    roots: list[Stored]  # all the others
    helper: int | None = None  # a server of the site that has done so already
    stranded: list[Digest] = []  # this and the next are as in `Keep`
    unconfirmed: list[Digest] = []


class Marked(Record):
    unread: list[Digest]  # roots with a manifest that cannot be read
    obstacle: str | None = None  # why it may not sweep


class CheckRoots(Message):
    """-> Collected, with only the verdicts on the roots. It follows MarkRoots at every server that has a ticket."""

    leader: Leader
    tickets: dict[int, str]
    audit: bool = False  # second copies within the site are given up


class Sweep(Message):
    """-> int: the bytes freed."""

    leader: Leader
    ticket: str
    holds: list[Hold]


class Halt(Record):
    """Of records that are out of date, until an admin accepts the loss. See `coordinator/state/rollback.py`."""

    id: Annotated[str, msgspec.Meta(max_length=64)]
    revision: _Number  # when they halted


class NoteHalt(Message):
    """-> None. A server that has seen no newer records than the halted ones sets itself aside."""

    leader: Leader
    halt: Halt


class StoreDatasetFiles(Message):
    """To the server that made a survey. -> None, once its site has stored the indexes of these files."""

    name: str
    files: list[tuple[bytes, bytes, int, bool]]  # each one's path, raw digest and size, and whether to store it too
    hold: Hold
    copy_to: Sites
    site: str = ""  # where they are to be written instead


class LeaveReport(Message):
    """From a lead whose agent may be away. -> None. The server passes it on in `Usage`."""

    report: CutStored | Exited


class GetUsage(Message):
    """-> Usage, of this server. It is answered even for a leader that is refused everything else."""

    leader: Leader | None = None
    spanned: Sites | None = None  # from the leader: the sites whose links carry jobs' messages


Request = (
    Claim | Put | Get | GetThrough | Pull | Offer | WarmUp | Reserve | SurveyChunks | GetNames | ListKeys | GiveUp
    | FindBlobs | OpenPacks | HandOver | DropPack | WatchTurn | LeaveReport | Deliver | ListDelivered | ReadInPlace
    | AwaitTurn | LeaveTurn | Carry | Carried | Locate | Bring | JoinChains
    | CompareTallies | Steer | Fetch | SealPack | Awaited | FollowCopies | TryWayOut
    | MakeDurable | CheckRoot | BeginCollection | MarkRoots | CheckRoots | Sweep | NoteHalt | GetUsage | MirrorRequest
    | SurveyDataset | ListDataset | ReadDataset | StoreDatasetFiles
)  # fmt: skip
