"""The daemons' jobs in the site's queue. To the provider, each is a small pilot with another name and program.

The job of turn N queues two more. `N-next` may start once half of its time is over, and `N-spare` as soon as it has
ended, as by a preemption. `towline up` queues `N-first`. Whichever starts takes a turn, and cancels those of earlier
turns only after it has queued its own two, so the queue is never left empty.

Where the daemons must change at a chosen moment, as in an upgrade, `towline apply` first queues a *standby*. That job
waits on its node until it is called, so the site does not wait for its queue while it is down.
"""

import asyncio
import hashlib
import math
import os
import secrets
import sys
import time
from collections.abc import Awaitable
from functools import cached_property
from typing import TypeVar

from msgspec.structs import replace

from towline.host.home import Home
from towline.protocol.deployment import SiteConfig
from towline.protocol.providers import Listed, PbsConfig, PilotRequest, SlurmConfig
from towline.protocol.strict_sites import Turn
from towline.site.providers.base import Provider, QueueError, Site
from towline.site.providers.pbs import PbsProvider
from towline.site.providers.slurm import SlurmProvider

_CORES = 4
STANDBY = f"standby{hashlib.sha256(os.fsencode(sys.prefix)).hexdigest()[:4]}"  # another release must not call it
T = TypeVar("T")


class _DaemonsSite(Site):
    @property
    def config(self) -> SiteConfig:
        site = super().config
        cores, memory_bytes = min(_CORES, site.slots_per_node), site.memory_per_node_bytes
        share_bytes = memory_bytes and memory_bytes * cores // site.slots_per_node
        return replace(site, slots_per_node=cores, memory_per_node_bytes=share_bytes, notice_s=0, kill_after_term_s=0)

    @cached_property
    def name_prefix(self) -> str:
        """An agent would cancel a job with its pilots' prefix."""
        return Site(self.home, self.name).name_prefix.replace("towline-", "towline-daemons-")

    def proxy_arguments(self, pilot: str, home: str | None = None) -> list[str]:
        return ["-m", "towline.site.chain", *super().proxy_arguments(pilot, home)[2:]]


def renewal_delay_s(left_s: float, queue_wait_s: float | None) -> float:
    """When the next job may start. It is given twice the usual wait, but the daemons must not move all the time."""
    return max(min(left_s / 2, left_s - 2 * (queue_wait_s or 0)), left_s / 10)


def turn_of(job: Listed) -> int:
    """The number of the turn in which it was queued."""
    number = job.id.partition("-")[0]
    return int(number) if number.isdecimal() else 0


def of_kind(listing: list[Listed], number: int, kind: str) -> list[Listed]:
    return [job for job in listing if job.id.startswith(f"{number}-{kind}-")]


def standbys(listing: list[Listed]) -> list[Listed]:
    """Those of this installation. One that has been called keeps its name."""
    return [job for job in live(listing) if f"-{STANDBY}-" in job.id]


def live(listing: list[Listed]) -> list[Listed]:
    return [job for job in listing if job.state != "ended"]


def time_left_s(listing: list[Listed], turn: Turn) -> float | None:
    return next((job.ends_in_s for job in listing if job.id == turn.job), None)


class Jobs:
    """Each call may raise QueueError."""

    def __init__(self, home: Home, site: str) -> None:
        self._site, self._timing = _DaemonsSite(home, site), home.deployment.timing
        pilots = self._site.config.provider
        assert isinstance(pilots, SlurmConfig | PbsConfig)
        self._options = pilots.options if pilots.daemon_options is None else pilots.daemon_options
        self._config = config = replace(pilots, options=self._options)
        self._provider: Provider = (
            SlurmProvider(self._site, config) if isinstance(config, SlurmConfig) else PbsProvider(self._site, config)
        )
        self.poll_s = config.poll_s
        self._cancelled: set[str] = set()

    async def poll(self) -> list[Listed]:
        return await self._in_time(self._provider.poll())

    async def submit(self, number: int, kind: str, delay_s: float = 0, after: str = "") -> str:
        """`after` is the queue's id of a job that must have ended first."""
        request = PilotRequest(id=f"{number}-{kind}-{secrets.token_hex(3)}", nodes=1)
        request.wall_s = self._site.config.wall_limit_s
        if isinstance(self._config, SlurmConfig):
            later, behind = [f"--begin=now+{math.ceil(delay_s)}"], [f"--dependency=afterany:{after}"]
        else:
            later = ["-a", time.strftime("%Y%m%d%H%M.%S", time.localtime(time.time() + delay_s))]
            behind = ["-W", f"depend=afterany:{after}"]
        self._config.options = [*self._options, *later * bool(delay_s), *behind * bool(after)]
        await self._in_time(self._provider.submit(request))
        return request.id

    async def queue_successors(self, turn: Turn, listing: list[Listed]) -> None:
        """Those that the listing lacks."""
        if (left_s := time_left_s(listing, turn)) is not None and not live(of_kind(listing, turn.number, "next")):
            await self.submit(turn.number, "next", renewal_delay_s(max(left_s, 0), self._site.config.queue_wait_s))
        if not live(of_kind(listing, turn.number, "spare")):  # delayed, so that jobs which crash do not flood the queue
            await self.submit(turn.number, "spare", self._timing.patience_s, turn.queue_id)

    async def cancel(self, jobs: list[Listed]) -> None:
        """One that is listed as ended may be suspended, or wait for what will never be, so it is cancelled too."""
        for job in jobs:
            if job.state != "ended" or job.id not in self._cancelled:
                await self._in_time(self._provider.cancel(job.id))
                self._cancelled.add(job.id)

    async def _in_time(self, call: Awaitable[T]) -> T:
        try:
            async with asyncio.timeout(self._config.timeout_s):
                return await call
        except OSError as error:
            raise QueueError(str(error) or "the queue did not answer in time") from None
