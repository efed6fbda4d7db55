"""Pilots that are processes on the agent's own host. Like a queue's, they outlive the agent."""

import asyncio
import contextlib
import os
import resource
import select
import signal
import subprocess
import sys
from dataclasses import dataclass, field
from pathlib import Path

from towline.host.clock import now_s
from towline.host.descriptors import pidfd_open, pidfd_send_signal
from towline.host.stopping import starts_allowed
from towline.protocol.base import PilotId
from towline.protocol.providers import VACATE_SIGNAL, Listed, PilotRequest
from towline.site.providers.base import QueueRefusal, Site

_EXIT_WAIT_S = 2.0


@dataclass
class _Proxy:
    pid: int
    pidfd: int  # unlike a pid, it can never come to mean another process
    child: subprocess.Popen[bytes] | None = None
    has_notice: bool = False

    @property
    def alive(self) -> bool:
        watch = select.poll()
        watch.register(self.pidfd, select.POLLIN)
        return not watch.poll(0)

    @property
    def notice_signal(self) -> int | None:
        """None while it starts, and once it has had notice and has no job left: it then ignores VACATE_SIGNAL.

        A proxy that `7f5d46f` or an earlier release left running knows only a queue's notice, and then ends.
        """
        try:
            status = Path(f"/proc/{self.pid}/status").read_text()
        except OSError:
            return None
        caught, ignored = (int(status.partition(field)[2].split()[0], 16) << 1 for field in ("SigCgt:", "SigIgn:"))
        if not self.alive or ignored >> VACATE_SIGNAL & 1:
            return None
        return next((each for each in (VACATE_SIGNAL, signal.SIGTERM) if caught >> each & 1), None)

    @property
    def has_job(self) -> bool:
        with contextlib.suppress(OSError):
            return any((task / "children").read_text() for task in Path(f"/proc/{self.pid}/task").iterdir())
        return False

    def signal(self, signum: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            pidfd_send_signal(self.pidfd, signum)

    def close(self) -> None:
        if self.child:
            self.child.poll()
        os.close(self.pidfd)


@dataclass
class _Pilot:
    proxies: list[_Proxy] = field(default_factory=list)
    deadline_s: float | None = None


def _lift_soft_limit(pid: int) -> None:
    """A limit on address space that suits the daemons is too low for most jobs."""
    _, hard = resource.getrlimit(resource.RLIMIT_AS)
    with contextlib.suppress(ProcessLookupError):
        resource.prlimit(pid, resource.RLIMIT_AS, (hard, hard))


def _is_same(home: Path, named: str) -> bool:
    return named == str(home) or home.samefile(named)  # the first holds even if the home has been deleted


class LocalProvider:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._log = site.home.path / "logs" / f"pilots-{site.name}.log"
        self._pilots = self._find_running()

    def _find_running(self) -> dict[PilotId, _Pilot]:
        """The home may have been reached by another path when they were started."""
        home = self._site.home.path
        ours = self._site.proxy_arguments("")[:-2]
        at = ours.index("--home") + 1
        pilots: dict[PilotId, _Pilot] = {}
        for entry in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                words = os.fsdecode((entry / "cmdline").read_bytes()).split("\0")[1:]
                if words[:at] != ours[:at] or words[at + 1 : len(ours)] != ours[at + 1 :]:
                    continue
                pid = int(entry.name)
                # A proxy leads its own session, which tells it from a child that it has forked.
                if os.getsid(pid) == pid and entry.stat().st_uid == os.getuid() and _is_same(home, words[at]):
                    pilots.setdefault(words[len(ours)], _Pilot()).proxies.append(_Proxy(pid, pidfd_open(pid)))
        return pilots

    async def submit(self, request: PilotRequest) -> None:
        if request.id in self._pilots:
            return
        limit = self._site.config.node_limit
        with starts_allowed(self._site.home) as is_allowed:
            if not is_allowed:
                raise QueueRefusal("`towline down` is stopping the daemons of its host")
            if request.nodes + sum(proxy.alive for each in self._pilots.values() for proxy in each.proxies) > limit:
                raise QueueRefusal(f"{self._site.name} has only {limit} node{'s' * (limit != 1)}")
            self._start(request)

    def _start(self, request: PilotRequest) -> None:
        pilot = self._pilots[request.id] = _Pilot(deadline_s=request.wall_s and now_s() + request.wall_s)
        self._log.parent.mkdir(exist_ok=True)
        with open(self._log, "ab") as log:
            for node in range(request.nodes):
                child = subprocess.Popen(
                    [sys.executable, *self._site.proxy_arguments(request.id), str(node)],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    cwd="/",
                    start_new_session=True,
                )
                _lift_soft_limit(child.pid)
                pilot.proxies.append(_Proxy(child.pid, pidfd_open(child.pid), child))

    async def poll(self) -> list[Listed]:
        return [self._describe(id, pilot) for id, pilot in self._pilots.items()]

    def _describe(self, id: PilotId, pilot: _Pilot) -> Listed:
        nodes = len(pilot.proxies)
        left_s = None if pilot.deadline_s is None else pilot.deadline_s - now_s()
        if left_s is not None and left_s <= 0:
            return Listed(id=id, state="ended", nodes=nodes, end="expired", detail="it reached its wall limit")
        if not nodes or not all(proxy.alive for proxy in pilot.proxies):
            return Listed(id=id, state="ended", nodes=nodes, end="lost", detail=f"a proxy exited; see {self._log}")
        return Listed(id=id, state="running", nodes=nodes, ends_in_s=left_s)

    @property
    def pilots(self) -> list[PilotId]:
        return list(self._pilots)

    @property
    def busy_pilots(self) -> list[PilotId]:
        return [id for id, pilot in self._pilots.items() if any(proxy.has_job for proxy in pilot.proxies)]

    def give_notice(self) -> None:
        """Has the jobs on all pilots checkpointed and stopped, as before a preemption.

        A proxy that is still starting gets its notice from a later call.
        """
        for proxy in self._proxies():
            if not proxy.has_notice and (signum := proxy.notice_signal):
                proxy.has_notice = True
                proxy.signal(signum)

    @property
    def is_vacated(self) -> bool:
        return not any(proxy.notice_signal for proxy in self._proxies())

    def _proxies(self) -> list[_Proxy]:
        return [proxy for pilot in self._pilots.values() for proxy in pilot.proxies]

    async def cancel(self, pilot: PilotId) -> None:
        proxies = self._pilots.pop(pilot, _Pilot()).proxies
        try:
            for signum in (signal.SIGINT, signal.SIGKILL):
                for proxy in proxies:
                    proxy.signal(signum)
                give_up_s = now_s() + _EXIT_WAIT_S
                while any(proxy.alive for proxy in proxies) and now_s() < give_up_s:
                    await asyncio.sleep(0.01)
        finally:
            for proxy in proxies:
                proxy.close()
