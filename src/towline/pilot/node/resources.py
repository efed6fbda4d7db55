"""What all incarnations on one node share."""

from dataclasses import dataclass, field
from pathlib import Path

from towline.host.home import Home
from towline.pilot.directories import CACHE_NAME
from towline.pilot.node.health import Health
from towline.pilot.node.part_makers import PartMakers
from towline.pilot.node.peer_connections import PeerConnections
from towline.pilot.node.prefetch import RestorePrefetch
from towline.pilot.software.cache import SoftwareCache
from towline.store.client import StoreClient


@dataclass
class NodeResources:
    home: Home
    slots: int
    directories: list[Path]  # in memory and on disk. On a node that starts sick, they are made once it has recovered
    peer_connections: PeerConnections
    store: StoreClient
    prefetch: RestorePrefetch
    health: Health
    makers: PartMakers = field(default_factory=PartMakers)
    software: SoftwareCache = field(default_factory=SoftwareCache)
    killed_at_s: float | None = None  # set once the queue has warned this proxy
    warned_at_s: float | None = None  # when it first did

    @property
    def memory_dir(self) -> Path:
        return self.directories[0]

    @property
    def disk_dir(self) -> Path:
        return self.directories[1]

    @property
    def cache_dir(self) -> Path:
        return self.disk_dir / CACHE_NAME
