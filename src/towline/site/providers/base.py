"""What every provider does. Pilots go by name alone, so that a new agent finds those of the last."""

from dataclasses import dataclass
from typing import Protocol

from towline.host.home import Home
from towline.protocol.base import PilotId
from towline.protocol.deployment import SiteConfig
from towline.protocol.providers import Listed, PilotRequest


class QueueError(Exception):
    """A call to the queue failed, and may or may not have had its effect."""


class QueueRefusal(QueueError):
    """The queue turned a request down, and nothing was queued."""


class Provider(Protocol):
    """Each call may raise QueueError or OSError, and is cancelled if it takes too long."""

    async def submit(self, request: PilotRequest) -> None: ...

    async def poll(self) -> list[Listed]:
        """All of this deployment's pilots at the site. Those that have ended may be left out."""

    async def cancel(self, pilot: PilotId) -> None:
        """Whether it is queued, running, ended or unknown."""


@dataclass(frozen=True)
class Site:
    home: Home
    name: str

    @property
    def config(self) -> SiteConfig:
        return self.home.deployment.sites[self.name]

    def proxy_arguments(self, pilot: PilotId) -> list[str]:
        """For Python. The node's index goes last."""
        return ["-m", "towline.pilot", "--home", str(self.home.path), "--site", self.name, "--pilot", pilot, "--node"]
