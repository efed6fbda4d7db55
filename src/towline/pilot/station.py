"""What all incarnations on one node share."""

from dataclasses import dataclass
from pathlib import Path

from towline.host.home import Home
from towline.pilot.head_start import HeadStart
from towline.pilot.switchboard import Switchboard
from towline.store.client import StoreClient


@dataclass
class Station:
    home: Home
    slots: int
    memory_dir: Path
    disk_dir: Path
    switchboard: Switchboard
    store: StoreClient
    head_start: HeadStart
    killed_at_s: float | None = None  # set once the queue has warned this proxy

    @property
    def cache_dir(self) -> Path:
        return self.disk_dir / "cache"
