"""A model of the sites' stores that keeps to the contract in `store/admin.py`, and deletes all that it may."""

from dataclasses import dataclass, field

from towline.protocol.base import Digest
from towline.protocol.store import Collected, Hold, Keep, Usage
from towline.sim.deterministic.kernel import Kernel
from towline.store.api import StoreError

SERVERS = 2  # at each site


@dataclass
class Disk:
    chunks: dict[Digest, set[Hold]] = field(default_factory=dict)  # with the holds that each was written under
    recordings: list[set[Digest]] = field(default_factory=list)  # what was touched since each collection began
    away: set[Digest] = field(default_factory=set)  # on a server that is down, while the site's others answer
    down_until_s: float = 0.0
    full_until_s: float = 0.0
    damaged_at_s: float = -1.0


@dataclass(frozen=True)
class Content:
    """What a root stands for."""

    chunks: tuple[Digest, ...]
    made_at_s: float
    job: str = ""
    epoch: int = 0
    steps: int = 0


class Stores:
    def __init__(self, kernel: Kernel, sites: list[str]) -> None:
        self._kernel = kernel
        self.disks = {site: Disk() for site in sites}
        self.contents: dict[Digest, Content] = {}
        self.destroyed: set[Digest] = set()  # chunks that a fault took from some disk
        self.vanished: set[Digest] = set()  # those whose last copy it took; a user may upload them again
        self._count = 0

    def new_digest(self) -> Digest:
        self._count += 1
        return f"{self._count:012x}".ljust(64, "0")

    def answers(self, site: str, caller: str) -> bool:
        return self._kernel.now_s >= self.disks[site].down_until_s and self._kernel.joined(site, caller)

    def writable(self, site: str, caller: str) -> bool:
        return self.answers(site, caller) and self._kernel.now_s >= self.disks[site].full_until_s

    def put(self, site: str, chunk: Digest, hold: Hold | None) -> None:
        disk = self.disks[site]
        disk.chunks.setdefault(chunk, set()).update([hold] if hold else [])
        disk.away.discard(chunk)
        for recording in disk.recordings:
            recording.add(chunk)

    def is_whole(self, root: Digest, site: str) -> bool:
        return all(chunk in self.disks[site].chunks for chunk in self.contents[root].chunks)

    def missing(self, root: Digest, sites: list[str] | None = None) -> list[Digest]:
        disks = [self.disks[site] for site in (self.disks if sites is None else sites)]
        return [chunk for chunk in self.contents[root].chunks if not any(chunk in disk.chunks for disk in disks)]

    def readable(self, root: Digest, caller: str) -> bool:
        disks = [disk for site, disk in self.disks.items() if self.answers(site, caller)]
        chunks = self.contents[root].chunks
        return all(any(chunk in disk.chunks and chunk not in disk.away for disk in disks) for chunk in chunks)

    def make_durable(self, root: Digest, site: str, caller: str) -> StoreError | None:
        if not self.answers(site, caller):
            return StoreError(f"{site} does not answer")
        if not self.readable(root, site):
            if self.missing(root) and all(self.answers(other, site) for other in self.disks):
                return StoreError("no site has it", "lost")
            return StoreError("a site that may have it does not answer")
        if not self.is_whole(root, site) and not self.writable(site, site):
            return StoreError(f"{site} is full", "full")
        for chunk in self.contents[root].chunks:
            self.put(site, chunk, None)
        return None

    def usage(self, site: str, caller: str) -> Usage | StoreError:
        if not self.answers(site, caller):
            return StoreError(f"{site} does not answer")
        full, servers_up = not self.writable(site, site), SERVERS - bool(self.disks[site].away)
        return Usage(
            stored_bytes=len(self.disks[site].chunks),
            free_bytes=0 if full else 1 << 40,
            full=full,
            servers_up=servers_up,
        )

    def begin_collection(self, site: str) -> set[Digest]:
        recording: set[Digest] = set()
        self.disks[site].recordings = [*self.disks[site].recordings[-7:], recording]
        return recording

    def mark(self, site: str, keep: Keep) -> tuple[set[Digest], set[Digest]]:
        """Returns the chunks to spare, and the roots that should have been readable and were not.

        A site learns what a root reaches from its manifest, and looks elsewhere for that only if the root names it.
        """
        here, anywhere = self.disks[site].chunks, {chunk for disk in self.disks.values() for chunk in disk.chunks}
        known = [each.root for each in keep.roots if each.root in (anywhere if site in each.sites else here)]
        unread = {each.root for each in keep.roots if site in each.sites and each.root not in anywhere}
        return {chunk for root in known for chunk in self.contents[root].chunks}, unread

    def sweep(self, site: str, recording: set[Digest], keep: Keep, marked: set[Digest]) -> Collected | StoreError:
        disk = self.disks[site]
        if not any(recording is other for other in disk.recordings):
            return StoreError("the collection was interrupted")
        disk.recordings = [other for other in disk.recordings if other is not recording]
        before = len(disk.chunks)
        first_cuts = {(hold.name, hold.epoch): hold.cut for hold in keep.holds}
        for chunk, holds in list(disk.chunks.items()):
            held = any(hold.cut >= first_cuts.get((hold.name, hold.epoch), 1 << 62) for hold in holds)
            if chunk not in marked and chunk not in recording and not held:
                del disk.chunks[chunk]
        expected = [stored.root for stored in keep.roots if site in stored.sites]
        incomplete = [root for root in expected if not self.is_whole(root, site)]
        return Collected(freed_bytes=before - len(disk.chunks), incomplete=incomplete)

    def damage(self, site: str, share: float) -> None:
        disk = self.disks[site]
        disk.damaged_at_s, disk.recordings = self._kernel.now_s, []
        for chunk in [chunk for chunk in disk.chunks if self._kernel.chance(share)]:
            del disk.chunks[chunk]
            self.destroyed.add(chunk)
            if not any(chunk in other.chunks for other in self.disks.values()):
                self.vanished.add(chunk)
