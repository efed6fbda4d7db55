"""What every provider does. Pilots are found by name alone, so that a new agent finds its predecessor's."""

import hashlib
import re
from dataclasses import dataclass
from functools import cached_property
from typing import Protocol

from towline.host.home import Home
from towline.protocol.base import PilotId
from towline.protocol.deployment import SiteConfig
from towline.protocol.providers import Listed, PilotRequest

_PLAIN_ID = re.compile(r"[A-Za-z0-9_-]{1,64}")


class QueueError(Exception):
    """A call to the queue failed, and may or may not have had its effect."""


class QueueRefusal(QueueError):
    """The queue turned a request down, and nothing was queued."""

    most_nodes: int | None = None  # these two are as in `Listed`
    least_nodes: int | None = None


class Provider(Protocol):
    """Each call may raise QueueError or OSError, and is cancelled if it takes too long."""

    async def submit(self, request: PilotRequest) -> None: ...

    async def poll(self) -> list[Listed]:
        """All of this deployment's pilots at the site. Those that have ended may be left out."""

    async def cancel(self, pilot: PilotId) -> None:
        """Cancels the pilot, whether it is queued, running, ended or unknown."""


@dataclass(frozen=True)
class Site:
    home: Home
    name: str

    @property
    def config(self) -> SiteConfig:
        return self.home.deployment.sites[self.name]

    @cached_property
    def name_prefix(self) -> str:
        """Marks this deployment's pilots among the account's other jobs, another deployment's pilots included."""
        mark = hashlib.sha256(self.home.authority.read_bytes() + self.name.encode()).hexdigest()[:8]
        return f"towline-{mark}-"

    def queue_name(self, pilot: PilotId) -> str:
        if not _PLAIN_ID.fullmatch(pilot):
            raise QueueRefusal(f"{pilot!r} cannot name a pilot")
        return self.name_prefix + pilot

    def pilot_named(self, queue_name: str) -> PilotId | None:
        """Returns None for a job in the queue that is not one of this deployment's pilots."""
        pilot = queue_name.removeprefix(self.name_prefix)
        return pilot if pilot != queue_name and _PLAIN_ID.fullmatch(pilot) else None

    def proxy_arguments(self, pilot: PilotId, home: str | None = None) -> list[str]:
        """The arguments with which Python starts a proxy. The caller appends the node's index."""
        home = home or str(self.home.path)
        return ["-m", "towline.pilot", "--home", home, "--site", self.name, "--pilot", pilot, "--node"]
