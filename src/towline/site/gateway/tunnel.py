"""Keeps a way through ssh to the gateways of a site that has `via`.

- Each far gateway is forwarded to a Unix socket in a private folder, so no port is opened at either end. The far site
  calls back on spare connections (`spares.py`), so it needs no way out.
- A shell loop at the far end answers twice a second. Its silence shows a hang, wherever that is. Its answers also say
  where the site's daemons are, if they run in batch jobs.
- The user's ControlMaster comes first. Logins of our own that are refused are repeated ever more rarely, since centres
  lock out a host that keeps failing.
"""

import asyncio
import contextlib
import logging
import secrets
import socket
import tempfile
import weakref
from pathlib import Path

import msgspec

from towline.host.clock import now_s
from towline.host.home import Home
from towline.host.ssh import Ssh, SshError
from towline.host.turns import RECORDS, Turns
from towline.net import sockets
from towline.net.watchdog import hang_up
from towline.protocol.base import Refusal
from towline.protocol.intervals import doubled
from towline.protocol.strict_sites import Turn
from towline.site.gateway.ssh_connection import Connection, own_master, users_master
from towline.site.providers.base import QueueError

_ASK_EVERY_S, _LOOK_FOR_MASTER_EVERY_S = 0.5, 2.0
_STEADY_S = 10.0  # a connection that has lasted so long is made again at once
_MARK = "towline-turn:"

log = logging.getLogger(__name__)


class LoginPace:
    """When to try the next login of our own."""

    def __init__(self) -> None:
        self.due_s, self._failures, self._failed_at_s = 0.0, 0, 0.0

    def failed(self, at_s: float, *, needs_person: bool) -> None:
        first_s, longest_s = (60.0, 1800.0) if needs_person else (1.0, 30.0)
        self.due_s, self._failed_at_s = at_s + doubled(first_s, self._failures, longest_s), at_s
        self._failures += 1

    def worked(self) -> None:
        self.due_s, self._failures = 0.0, 0

    def hasten(self) -> None:
        """A person is looking, and may just have renewed a key."""
        self.due_s = min(self.due_s, self._failed_at_s + 60.0)


class Tunnel:
    def __init__(self, home: Home, site: str) -> None:
        self._site, self._config = site, home.deployment.sites[site]
        self._silence_s = home.deployment.timing.silence_s
        # Only the shell's own commands, so that it costs the login node next to nothing.
        newest = f'for file in "$HOME"/{Turns(home, site).signpost}/{RECORDS}; do :; done'
        answer = f'turn=; read -r turn 2>/dev/null <"$file"; printf "{_MARK} %s\\n" "$turn"'
        self._script = f"while read -r line; do {newest}; {answer}; done"
        self.problem = f"`{self._config.via}` is logging in"  # empty while the connection works
        self.pace = LoginPace()
        self._forwards: dict[int, tuple[Path, str]] = {}  # by gateway: the near end, and the far address
        self._sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()

    async def connect(self, gateway: int) -> socket.socket:
        if gateway not in self._forwards:
            raise ConnectionError(self.problem or f"ssh has no way to the gateways of {self._site} at present")
        self._sockets.add(sock := await sockets.connect(f"{sockets.UNIX}{self._forwards[gateway][0]}", Path()))
        return sock

    async def run(self) -> None:
        try:
            ssh = Ssh.parse(self._config.via or "")
        except Refusal as refusal:
            return self._report(f"`via`: {refusal}")
        while True:
            trouble = await self._use_users_master(ssh)
            if now_s() >= self.pace.due_s:
                await self._use_own_master(ssh, trouble)
            await asyncio.sleep(min(max(self.pace.due_s - now_s(), 0), _LOOK_FOR_MASTER_EVERY_S))

    async def _use_users_master(self, ssh: Ssh) -> str:
        """Returns when there is none that works: with what to say of it, if it hangs."""
        try:
            if connection := await users_master(ssh, self._silence_s):
                with _private_folder() as folder:
                    await self._use(connection, Path(folder))
        except TimeoutError:
            end = Ssh(ssh.destination, ("-O", "exit", *ssh.options), ssh.program)
            self._report(trouble := f"the ControlMaster of `{ssh}` hangs. If that lasts, run `{end}`, and log in again")
            return trouble
        except (SshError, QueueError, OSError) as error:
            self._report(str(error))
            self.pace.hasten()
        return ""

    async def _use_own_master(self, ssh: Ssh, trouble_of_users_master: str) -> None:
        began_s, needs_person = now_s(), False
        try:
            with _private_folder() as folder:
                async with own_master(ssh, Path(folder, "master"), self._silence_s) as connection:
                    await self._use(connection, Path(folder))
        except (SshError, QueueError, OSError) as error:
            needs_person = isinstance(error, SshError) and error.code == "ssh_login"
            if not self.problem and now_s() > began_s + _STEADY_S:
                self.pace.worked()
            else:
                self.pace.failed(now_s(), needs_person=needs_person)
            self._report(trouble_of_users_master or str(error) or f"`{ssh}` hung, and is being started again")

    async def _use(self, connection: Connection, folder: Path) -> None:
        """Only ever raises."""
        try:
            while True:
                async with connection.session(["sh", "-c", self._script]) as session:
                    has_answered = False
                    try:
                        while True:
                            session.writer.write(b"\n")
                            async with asyncio.timeout(self._silence_s):
                                answer = await session.line_after(_MARK)
                            has_answered = True
                            await self._forward(connection, folder, self._far_addresses(answer))
                            self._report("")
                            await asyncio.sleep(_ASK_EVERY_S)
                    except SshError:
                        if not has_answered:
                            raise
                await connection.control("check")  # the login node may have ended only the shell
                await asyncio.sleep(_ASK_EVERY_S)
        finally:
            hang_up(self._sockets)
            forwards, self._forwards = self._forwards, {}
            await asyncio.gather(*(_cancel(connection, *forward) for forward in forwards.values()))

    def _far_addresses(self, answer: str) -> dict[int, str]:
        names = dict(enumerate(gateway.address for gateway in self._config.gateways))
        if self._config.daemons != "batch":
            return names
        try:
            published = msgspec.json.decode(answer, type=Turn).addresses
        except msgspec.DecodeError:
            return {}
        return {index: published[name] for index, name in names.items() if name in published}

    async def _forward(self, connection: Connection, folder: Path, addresses: dict[int, str]) -> None:
        """A forward is also made again if a purge of /tmp has taken its socket."""
        have_moved = any(addresses.get(index, far) != far for index, (_, far) in self._forwards.items())
        to_old_host = weakref.WeakSet(self._sockets if have_moved else ())
        for index, address in addresses.items():
            if not (old := self._forwards.get(index)) or old[1] != address or not old[0].exists():
                await connection.control("forward", "-L", f"{(path := folder / secrets.token_hex(4))}:{address}")
                self._forwards[index] = path, address
                if old:
                    await _cancel(connection, *old)
        hang_up(to_old_host)  # or the spare connections would stay there, and the new gateways could call nobody

    def _report(self, problem: str) -> None:
        if (problem := " ".join(problem.split())) != self.problem:
            log.warning("%s", problem or f"ssh reaches {self._site}")
            self.problem = problem


def _private_folder() -> tempfile.TemporaryDirectory[str]:
    return tempfile.TemporaryDirectory(prefix="towline-ssh-", dir="/tmp")  # a socket's path must be short


async def _cancel(connection: Connection, path: Path, address: str) -> None:
    with contextlib.suppress(SshError, QueueError, OSError):
        async with asyncio.timeout(1.0):
            await connection.control("cancel", "-L", f"{path}:{address}")
