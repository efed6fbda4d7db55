"""What all incarnations on one node share."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from towline.host.clock import now_s
from towline.host.home import Home
from towline.pilot.accounts.descriptors import NodeDescriptors
from towline.pilot.accounts.memory import NodeMemory
from towline.pilot.directories import CACHE_NAME
from towline.pilot.node.part_makers import PartMakers
from towline.pilot.node.peer_connections import PeerConnections
from towline.pilot.node.sharing import SharedChunks
from towline.pilot.node.watch.health import Health
from towline.pilot.software.cache import SoftwareCache
from towline.store.client import StoreClient

_SLOW_WRITE_BYTES_S = 100e6  # what a node may get while all its site's nodes write


@dataclass
class NodeResources:
    home: Home
    slots: int
    memory_bytes: int
    directories: list[Path]  # in memory and on disk. On a node that starts sick, they are made once it has recovered
    peer_connections: PeerConnections
    store: StoreClient
    shared_chunks: SharedChunks
    health: Health
    makers: PartMakers = field(default_factory=PartMakers)
    software: SoftwareCache = field(default_factory=SoftwareCache)
    killed_at_s: float | None = None  # set once the queue has warned this proxy
    warned_at_s: float | None = None  # when it first did
    ends_at_s: Callable[[], float] = lambda: math.inf  # if no warning comes
    memory: NodeMemory = field(default_factory=NodeMemory)
    descriptors: NodeDescriptors = field(init=False)

    def __post_init__(self) -> None:
        self.descriptors = NodeDescriptors(self.slots)

    def ends_in_s(self) -> float:
        return min(self.killed_at_s or math.inf, self.ends_at_s()) - now_s()

    def must_save(self, leased_until_s: float, resident_bytes: Callable[[], int]) -> bool:
        """Whether this node's end is near, and a job's lease shows that no order to cut would get here.

        Once the lease has run out the ranks stand still anyway, so a cut costs them nothing and may come early.
        After a warning it comes as early, since every job of the site may then need the storage.
        """
        timing, lease_left_s = self.home.deployment.timing, leased_until_s - now_s()
        if lease_left_s > timing.unrenewed_lease_s:
            return False
        is_early = lease_left_s <= 0 or self.killed_at_s is not None
        margin_s = max(timing.lease_s, timing.departure_margin_s) if is_early else timing.lease_s
        return self.ends_in_s() < margin_s + resident_bytes() / _SLOW_WRITE_BYTES_S

    @property
    def memory_dir(self) -> Path:
        return self.directories[0]

    @property
    def disk_dir(self) -> Path:
        return self.directories[1]

    @property
    def cache_dir(self) -> Path:
        return self.disk_dir / CACHE_NAME
