"""The main process of one of the daemons' batch jobs.

1. It prepares its daemons, starts the gateways, and only then takes a turn. A job that fails sooner harms nothing.
2. The job before sees that, stops its other daemons, and ends its turn. Its gateways go on a little longer.
3. This job starts its agent. It does so even if the other does not answer, since leases make two agents safe.
4. It starts its store servers and coordinator once all earlier turns have ended.
5. It keeps its successors queued, until one of them takes a turn.
"""

import asyncio
import contextlib
import logging
import os
import socket
from collections.abc import Sequence

from towline.host.backoff import growing_waits
from towline.host.clock import now_s
from towline.host.disk import replace_file
from towline.host.services import services
from towline.host.tasks import first_of, together
from towline.host.turns import Turns
from towline.net.sockets import listens
from towline.protocol.providers import Listed
from towline.protocol.strict_sites import Turn
from towline.site.chain.daemon import Daemon
from towline.site.chain.jobs import Jobs, live, of_kind, time_left_s, turn_of
from towline.site.chain.life import SignsOfLife, doubt_about, end_the_dead
from towline.site.providers.base import QueueError

_LOOK_EVERY_S, _DIAL_WITHIN_S = 1.0, 5.0
_LATE_SHARE = 0.2  # with so little of its time left, a job reports that the next has not started

log = logging.getLogger(__name__)


def renewal_problem(listing: list[Listed], turn: Turn, wall_s: float) -> str:
    if (left_s := time_left_s(listing, turn)) is None:
        return ""
    ends = f"the daemons' {turn} ends in {left_s / 60:.0f} min"
    successors = of_kind(listing, turn.number, "next")
    if failed := [job for job in successors if job.state == "ended" and not job.detail.endswith("CANCELLED")]:
        return f"{ends}, and the next has failed, and is being tried again: {failed[-1].detail}"
    if left_s < _LATE_SHARE * wall_s and (waiting := [job for job in successors if job.state == "queued"]):
        remedy = "set `queue_wait_s`, or choose a quicker partition in `daemon_options`"
        return f"{ends}, and the next is still queued ({waiting[0].detail or 'no reason given'}): {remedy}"
    return ""


class Keeper:
    def __init__(self, turns: Turns, job: str, host: str) -> None:
        home = turns.home
        self._turns, self._timing, self._probed = turns, home.deployment.timing, asyncio.Event()
        self._signs = SignsOfLife(host, turns.lock_file(job), self._probed.set)
        own = [service for service in services(home.deployment) if service.site == turns.site]
        self._daemons = [Daemon(home, service, host, self._signs.descriptors) for service in own]
        sites = home.deployment.sites
        others = (gateway for name, site in sites.items() if name != turns.site for gateway in site.gateways)
        self._doors = [] if sites[turns.site].via else [gateway.public for gateway in others if gateway.public]
        self._turn = Turn(
            job=job,
            queue_id=os.environ.get("SLURM_JOB_ID") or os.environ.get("PBS_JOBID", ""),
            host=os.environ.get("SLURMD_NODENAME") or socket.gethostname(),
            life=self._signs.listener.address,
            addresses={daemon.service.address: daemon.address for daemon in self._daemons},
            lacks_route=bool(self._doors),
        )
        self._problems: dict[str, str] = {}
        self._file = home.file.read_bytes()

    async def run(self) -> None:
        try:
            await together(daemon.prepare() for daemon in self._daemons)
            await first_of(self._have_turn(), lambda: _run(self._of_kind("gateway")))
        finally:
            await asyncio.gather(*(daemon.stop() for daemon in self._daemons))
            if self._turn.number:
                self._turns.end(self._turn)

    async def _have_turn(self) -> None:
        async with asyncio.timeout(self._timing.slow_start_s):
            for gateway in self._of_kind("gateway"):
                while not await listens(gateway.address, self._turns.folder):
                    await asyncio.sleep(0.02)
        self._turn = self._turns.take(self._turn)
        with contextlib.suppress(OSError):
            if self._turns.wanted.exists():
                replace_file(self._turns.started_with, self._file)
        log.info("%s has turn %d", self._turn, self._turn.number)
        await first_of(self._until_unwanted(), self._serve)
        await asyncio.gather(*(daemon.stop() for daemon in self._of_kind("agent", "store", "coordinator")))
        self._turns.end(self._turn)
        log.info("turn %d has ended", self._turn.number)
        if self._turns.wanted.exists():  # until other sites have found the new gateways
            await asyncio.sleep(self._timing.silence_s)

    async def _until_unwanted(self) -> None:
        while True:
            self._probed.clear()
            try:
                if self._turns.newest_number() != self._turn.number or not self._turns.wanted.exists():
                    return
            except FileNotFoundError:  # no later job could know of this one
                return
            except OSError as error:
                log.warning("cannot read %s: %s", self._turns.folder, error)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_LOOK_EVERY_S):
                    await self._probed.wait()

    async def _serve(self) -> None:
        is_alone = asyncio.Event()

        async def run_agents() -> None:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._timing.standby_answer_s):
                    await is_alone.wait()
            await _run(self._of_kind("agent"))

        async def run_owners_of_data() -> None:
            await self._until_alone()
            is_alone.set()
            await _run(self._of_kind("store", "coordinator"))

        await together([run_agents(), run_owners_of_data(), self._keep_chain(), self._note_route()])

    async def _note_route(self) -> None:
        """Only here can it be seen whether compute nodes have a way out. `towline apply` waits for the record."""

        async def is_open(door: str) -> bool:
            with contextlib.suppress(TimeoutError):
                return await asyncio.wait_for(listens(door, self._turns.folder), _DIAL_WITHIN_S)
            return False

        if self._doors:
            for wait_s in growing_waits(_DIAL_WITHIN_S):
                if any(await together(map(is_open, self._doors))):
                    break
                await asyncio.sleep(wait_s)
            self._turn.lacks_route = False
            with contextlib.suppress(OSError):
                self._turns.rewrite(self._turn)

    async def _until_alone(self) -> None:
        report_at_s = now_s() + self._timing.lease_s
        for wait_s in growing_waits(_LOOK_EVERY_S, growth=1.1):
            try:
                if not (earlier := await end_the_dead(self._turns, self._timing.silence_s, before=self._turn)):
                    self._turns.clear_away()
                    return self._report("earlier", "")
                if now_s() > report_at_s:
                    self._report("earlier", doubt_about(earlier[0], self._turns.site))
            except OSError as error:
                self._report("earlier", f"the daemons cannot tell whether their earlier jobs have ended: {error}")
            await asyncio.sleep(wait_s)

    async def _keep_chain(self) -> None:
        turn, jobs = self._turn, Jobs(self._turns.home, self._turns.site)
        patient_until_s, wall_s = now_s() + self._timing.lease_s, 0.0
        while True:
            try:
                listing = await jobs.poll()
                await jobs.cancel([job for job in listing if job.state == "ended" and job.id != turn.job])
                earlier = [job for job in live(listing) if turn_of(job) < turn.number and job.id != turn.job]
                await jobs.cancel([job for job in earlier if job.state == "running" and now_s() > patient_until_s])
                await jobs.queue_successors(turn, listing)
                await jobs.cancel([job for job in earlier if job.state == "queued"])
                wall_s = max(wall_s, time_left_s(listing, turn) or 0)
                self._report("queue", renewal_problem(listing, turn, wall_s))
            except QueueError as error:
                remedy = f"`towline up` at {self._turns.site} tries from the login node"
                self._report("queue", f"the daemons' {turn} cannot queue the next ({error}). {remedy}")
            await asyncio.sleep(jobs.poll_s)

    def _report(self, subject: str, problem: str) -> None:
        """`towline sites` and `doctor` show it."""
        self._problems[subject] = problem
        if (text := "; ".join(filter(None, self._problems.values()))) != self._turn.problem:
            log.warning("%s", text or "the daemons' jobs are in order again")
            self._turn.problem = text
            with contextlib.suppress(OSError):
                self._turns.rewrite(self._turn)

    def _of_kind(self, *kinds: str) -> list[Daemon]:
        return [daemon for daemon in self._daemons if daemon.service.kind in kinds]


async def _run(daemons: Sequence[Daemon]) -> None:
    await together(daemon.run() for daemon in daemons)
