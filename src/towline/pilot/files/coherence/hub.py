"""The first node puts all nodes' changes in one order, and hands out the token.

Each node has one ordered stream to the hub and one back (`relay.py`). A node sends its changes before it yields the
token or answers a probe, so whoever hears of either has already heard of the changes.
"""

from collections import defaultdict, deque
from collections.abc import Callable

import msgspec

from towline.pilot.files.replica.file_table import Token, first_stamp

EVERYONE = -1  # in place of a node


class _Note(msgspec.Struct, array_like=True, tag=True):
    pass


class Batch(_Note):
    """To the hub, and from there to every node. It may return to its sender without the changes."""

    origin: int
    count: int  # of the sender's changes that messages wait for, up to and including these
    changes: bytes
    continued: bool = False  # the sender's next batch was flushed with this one
    dropped: list[int] = []  # unlinked files that are now open on no node of the subtree, or on the way down on none


class Applied(_Note):
    """How many batches, of all nodes together, every node of a subtree has applied. A node's own may go unreported."""

    batches: int
    slowest: int  # the only node that has applied no more, or EVERYONE if there are several
    by_others: int = 2**63 - 1  # the same count without that node


class Settled(_Note):
    """All nodes have applied the receiver's oldest batch that was not yet settled."""


class Want(_Note):
    token: Token


class Grant(_Note):
    token: Token
    token_grants: int


class Revoke(_Note):
    pass


class Yield(_Note):
    pass


class Probe(_Note):
    """To every node: would this lock conflict with one of yours? Take no more on this file without asking."""

    origin: int
    number: int
    id: int
    start: int
    end: int
    exclusive: bool
    whole_file: bool  # flock, which does not interact with fcntl
    is_new: bool = False  # the file was made in this incarnation, so no lock on it has been restored

    @property
    def only_shares(self) -> bool:
        """Any other probe ends the right that `Shared` has given."""
        return self.whole_file and not self.exclusive


class Probed(_Note):
    asker: int
    number: int
    conflict: bool
    conflict_anywhere: bool  # if the lock were for all of the file
    has_locks: bool  # of any kind
    nodes: int = 1  # that this is the answer of


class Share(_Note):
    """To every node: do you hold an exclusive `flock` lock on this file? Take none without asking.

    The hub drops one that comes while the last for that file is still being answered.
    """

    id: int


class Shared(_Note):
    """The answer, of a whole subtree. From the hub to every node, it grants all of them the right to shared locks."""

    id: int
    is_granted: bool


Note = Batch | Applied | Settled | Want | Grant | Revoke | Yield | Probe | Probed | Share | Shared


class Hub:
    def __init__(self, nodes: int, epoch: int, send: Callable[[int, Note], None]) -> None:
        self._nodes, self._send = range(nodes), send
        self._batches = 0
        self._unapplied: deque[int] = deque()  # the origins of the last batches, which some node has yet to report
        self._unsettled: dict[int, deque[int]] = defaultdict(deque)  # by origin: its batches' numbers
        self._token, self._token_grants = Token.SHARED, first_stamp(epoch)
        self._holders = set(self._nodes)
        self._revoked = False
        self._wants: dict[int, Token] = {}
        self._served_last = 0
        self._asked_about: set[int] = set()  # the files on which a lock has been wanted
        self._sharing: dict[int, bool] = {}  # by file, until all have answered: whether no probe has come between

    def receive(self, node: int, note: Note) -> None:
        match note:
            case Batch():
                self._batches += 1
                self._unsettled[node].append(self._batches)
                self._unapplied.append(node)
                self._asked_about.difference_update(note.dropped)
                self._send(EVERYONE, note)
            case Applied():
                while len(self._unapplied) > self._batches - note.batches:
                    self._settle(self._unapplied.popleft(), note.batches)
                self._settle(note.slowest, note.by_others)
            case Want() if self._revoked or node not in self._holders or note.token > self._token:
                self._wants[node] = max(note.token, self._wants.get(node, Token.NONE))
                self._pass_token()
            case Yield():
                self._holders.discard(node)
                self._pass_token()
            case Probe():
                self._pass_probe(note)
            case Probed():
                self._send(note.asker, note)
            case Share() if note.id not in self._sharing:
                self._asked_about.add(note.id)
                self._sharing[note.id] = True
                self._send(EVERYONE, note)
            case Shared():
                self._send(EVERYONE, Shared(note.id, self._sharing.pop(note.id) and note.is_granted))

    def _pass_probe(self, probe: Probe) -> None:
        if probe.is_new and probe.id not in self._asked_about:
            self._send(probe.origin, probe)
            self._send(probe.origin, Probed(probe.origin, probe.number, False, False, False, len(self._nodes) - 1))
        else:
            self._send(EVERYONE, probe)
        self._asked_about.add(probe.id)
        if probe.id in self._sharing and not probe.only_shares:
            self._sharing[probe.id] = False

    def _settle(self, origin: int, batches: int) -> None:
        numbers = self._unsettled[origin]
        while numbers and numbers[0] <= batches:
            numbers.popleft()
            self._send(origin, Settled())
        if not numbers:
            del self._unsettled[origin]

    def _pass_token(self) -> None:
        if self._wants and not self._holders:
            # In turn by number, which is fair, and crosses between sites least: a site's nodes are neighbours.
            node = min(self._wants, key=lambda node: (node - self._served_last - 1) % len(self._nodes))
            self._served_last, self._token, self._revoked = node, self._wants.pop(node), False
            self._token_grants += 1
            self._holders = {node} if self._token == Token.EXCLUSIVE else set(self._nodes)
            self._wants = {node: token for node, token in self._wants.items() if not self._has(node, token)}
            self._tell_holders(Grant(self._token, self._token_grants))
        if self._wants and not self._revoked:
            self._revoked = True
            self._tell_holders(Revoke())

    def _tell_holders(self, note: Note) -> None:
        self._send(self._served_last if self._token == Token.EXCLUSIVE else EVERYONE, note)

    def _has(self, node: int, token: Token) -> bool:
        return node in self._holders and token <= self._token
