"""The first node puts all nodes' changes in one order, and hands out the token.

Each node has one ordered stream to the hub and one back. A node sends its changes before it yields the token or answers
a probe, so whoever hears of either has already heard of the changes.
"""

from collections import deque
from collections.abc import Callable

import msgspec

from towline.pilot.files.replica.file_table import Token, first_stamp


class _Note(msgspec.Struct, array_like=True, tag=True):
    pass


class Batch(_Note):
    """To the hub, and from there to every node. It returns to its sender without the changes."""

    origin: int
    count: int  # of the sender's changes that messages wait for, up to and including these
    changes: bytes
    continued: bool = False  # the sender's next batch was flushed with this one


class Applied(_Note):
    batches: int  # of all nodes together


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


class Probed(_Note):
    asker: int
    number: int
    conflict: bool
    conflict_anywhere: bool  # if the lock were for all of the file
    has_locks: bool  # of any kind


Note = Batch | Applied | Settled | Want | Grant | Revoke | Yield | Probe | Probed


class Hub:
    def __init__(self, nodes: int, epoch: int, send: Callable[[int, Note], None]) -> None:
        self._nodes, self._send = range(nodes), send
        self._applied = [0] * nodes
        self._batches = 0
        self._unsettled: list[deque[int]] = [deque() for _ in self._nodes]
        self._token, self._token_grants = Token.SHARED, first_stamp(epoch)
        self._holders = set(self._nodes)
        self._revoked = False
        self._wants: dict[int, Token] = {}
        self._served_last = 0

    def receive(self, node: int, note: Note) -> None:
        match note:
            case Batch():
                self._batches += 1
                self._unsettled[node].append(self._batches)
                for other in self._nodes:
                    self._send(other, Batch(node, note.count, b"") if other == node else note)
            case Applied():
                self._applied[node] = note.batches
                self._settle()
            case Want() if self._revoked or node not in self._holders or note.token > self._token:
                self._wants[node] = max(note.token, self._wants.get(node, Token.NONE))
                self._pass_token()
            case Yield():
                self._holders.discard(node)
                self._pass_token()
            case Probe():
                for other in self._nodes:
                    self._send(other, note)
            case Probed():
                self._send(note.asker, note)

    def _settle(self) -> None:
        slowest, next_slowest = sorted(self._applied)[:2]
        for node, numbers in enumerate(self._unsettled):
            by_all_others = next_slowest if self._applied[node] == slowest else slowest
            while numbers and numbers[0] <= by_all_others:
                numbers.popleft()
                self._send(node, Settled())

    def _pass_token(self) -> None:
        if self._wants and not self._holders:
            # In turn by number, which is fair, and crosses between sites least: a site's nodes are neighbours.
            node = min(self._wants, key=lambda node: (node - self._served_last - 1) % len(self._nodes))
            self._served_last, self._token, self._revoked = node, self._wants.pop(node), False
            self._token_grants += 1
            self._holders = {node} if self._token == Token.EXCLUSIVE else set(self._nodes)
            self._wants = {node: token for node, token in self._wants.items() if not self._has(node, token)}
            for holder in self._holders:
                self._send(holder, Grant(self._token, self._token_grants))
        if self._wants and not self._revoked:
            self._revoked = True
            for holder in self._holders:
                self._send(holder, Revoke())

    def _has(self, node: int, token: Token) -> bool:
        return node in self._holders and token <= self._token
