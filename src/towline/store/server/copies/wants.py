"""What the dealing server remembers: which chunks are wanted and where they lie, and which are being fetched."""

import math
from collections import Counter, OrderedDict
from dataclasses import dataclass, field
from typing import NamedTuple

from towline.host.clock import now_s
from towline.host.tasks import Wakeup
from towline.protocol.base import Digest
from towline.protocol.store import Hold
from towline.protocol.transfers import Urgency
from towline.store.api import MAX_CHUNK_BYTES, StoreError
from towline.store.remote import Server
from towline.store.server.line import Transfer

TIMES_SLOWER = 3


class Holder(NamedTuple):
    server: Server
    size_bytes: int


class Carrier(NamedTuple):
    """A node that fetches for one of this site's servers."""

    server: Server
    name: str


@dataclass
class Queue:
    """What one want has yet to fetch from one source, in order."""

    sizes: OrderedDict[Digest, int] = field(default_factory=OrderedDict)
    size_bytes: int = 0
    whole_bytes: int = 0  # of all that has ever been found there


@dataclass(eq=False)
class Want:
    """One pull, or all that has been offered of one cut. Several may want the same chunk, which is fetched once."""

    transfer: Transfer
    offered: Hold | None = None
    are_manifests: bool = False
    missing: dict[Digest, Holder | None] = field(default_factory=dict)  # until they are stored and read back
    homeless: dict[Digest, None] = field(default_factory=dict)  # those of them whose holder is to be looked for
    queues: dict[Server, Queue] = field(default_factory=dict)
    queued_bytes: int = 0
    left_bytes: int = 0  # of the missing chunks whose holders are known
    stored_at: dict[Digest, int] = field(default_factory=dict)  # the servers' numbers, for a pull
    refusals: dict[Server, tuple[float, StoreError]] = field(default_factory=dict)  # by this site's servers, and when
    failed_sources: dict[Server, StoreError] = field(default_factory=dict)
    failed_ways: dict[Server, Server] = field(default_factory=dict)  # by source: the one target that it has failed
    doubted_sources: set[Server] = field(default_factory=set)  # other holders have been looked for once
    misses: Counter[Digest] = field(default_factory=Counter)  # how often a holder has not sent each
    failure: StoreError | None = None
    changed: Wakeup = field(default_factory=Wakeup)

    @property
    def is_over(self) -> bool:
        return bool(self.failure) or not self.missing

    def set_holder(self, digest: Digest, holder: Holder | None) -> None:
        self.dequeue(digest)
        if old := self.missing.get(digest):
            self.left_bytes -= old.size_bytes
        self.missing[digest] = holder
        if holder:
            self.homeless.pop(digest, None)
            self.left_bytes += holder.size_bytes
            self.queues.setdefault(holder.server, Queue()).whole_bytes += holder.size_bytes
        else:
            self.homeless[digest] = None

    def forget(self, digest: Digest) -> None:
        self.set_holder(digest, None)
        del self.missing[digest], self.homeless[digest]

    def enqueue(self, digest: Digest, *, first: bool = False) -> None:
        if (holder := self.missing[digest]) and digest not in (queue := self.queues[holder.server]).sizes:
            queue.sizes[digest] = holder.size_bytes
            queue.sizes.move_to_end(digest, last=not first)
            queue.size_bytes += holder.size_bytes
            self.queued_bytes += holder.size_bytes

    def dequeue(self, digest: Digest) -> None:
        if holder := self.missing.get(digest):
            size_bytes = (queue := self.queues[holder.server]).sizes.pop(digest, 0)
            queue.size_bytes -= size_bytes
            self.queued_bytes -= size_bytes

    def held_by(self, source: Server) -> list[Digest]:
        return [digest for digest, holder in self.missing.items() if holder and holder.server is source]


@dataclass(eq=False)
class Share:
    """The chunks of one fetch, from when they are dealt until they are stored and read back."""

    want: Want
    source: Server
    target: Server
    carrier: str
    sizes: dict[Digest, int]
    size_bytes: int
    urgency: Urgency
    is_small: bool  # it takes none of the places of large fetches
    began_s: float
    moved_before_bytes: tuple[int, int]  # by the source and by the target
    received_s: float = math.inf
    sealed_s: float = math.inf
    is_released: bool = False  # another fetch may repeat it, and the first to end is taken
    culprit: Server | None = None  # of that. It is dealt nothing more until this has ended

    @property
    def is_moving(self) -> bool:
        return self.received_s == math.inf

    def crawls_beside(self, stream_bytes_s: float) -> bool:
        """Whether a stream of this rate would have been done several times over."""
        return (now_s() - self.began_s) * stream_bytes_s > TIMES_SLOWER * max(self.size_bytes, MAX_CHUNK_BYTES)
