"""One ssh connection, driven through its control socket: the user's ControlMaster, or else a master of our own.

Each process here ends when its stdin does, so none outlives the gateway. The user's master is never closed.
"""

import asyncio
import collections
import contextlib
import os
import re
import signal
import socket
import subprocess
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

from towline.host.ssh import BEGUN, Ssh, SshError
from towline.site.providers import shell

_LOGIN_WITHIN_S = 120.0  # a login node's start-up files can be slow


class Session:
    """A command at the far end, whose stdout and stderr are read as lines."""

    def __init__(self, ssh: Ssh, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._ssh, self._reader, self.writer = ssh, reader, writer
        self._other_lines: collections.deque[str] = collections.deque(maxlen=30)

    async def line_after(self, mark: str) -> str:
        """The rest of the next line that holds `mark`. If the session ends first, raises what ssh has said."""
        with contextlib.suppress(ConnectionError, ValueError):
            while line := (await self._reader.readline()).decode(errors="replace"):
                if mark in line:
                    return line.partition(mark)[2].strip()
                self._other_lines.append(line)
        raise self._ssh.explain("".join(self._other_lines))


@contextlib.asynccontextmanager
async def _session(ssh: Ssh, command: list[str], timeout_s: float) -> AsyncIterator[Session]:
    near, far = socket.socketpair()
    with far:
        reader, writer = await asyncio.open_connection(sock=near)
        process = subprocess.Popen(command, stdin=far, stdout=far, stderr=far, start_new_session=True)  # type: ignore[call-overload]
    try:
        session = Session(ssh, reader, writer)
        async with asyncio.timeout(timeout_s):
            await session.line_after(BEGUN)
        yield session
    finally:
        writer.close()
        os.killpg(process.pid, signal.SIGKILL)
        await asyncio.to_thread(process.wait)


class Connection:
    def __init__(self, ssh: Ssh, control_path: str, timeout_s: float) -> None:
        self._ssh, self._timeout_s = ssh, timeout_s
        # Without the user's settings, whose own forwards `-O cancel` would end, and with no way but the master.
        options = ("-F", "/dev/null", "-S", control_path.replace("%", "%%"), "-oProxyCommand=false")
        self._shared = Ssh(ssh.destination, options, ssh.program)

    def session(self, remote: Sequence[str]) -> contextlib.AbstractAsyncContextManager[Session]:
        return _session(self._ssh, self._shared.command(remote=remote), _LOGIN_WITHIN_S)

    async def control(self, request: str, *options: str) -> None:
        async with asyncio.timeout(self._timeout_s):
            done = await shell.run(self._shared.command("-O", request, *options), os.environ)
        if done.status:
            raise self._ssh.explain(done.stderr)


async def users_master(ssh: Ssh, timeout_s: float) -> Connection | None:
    """Raises TimeoutError if there is one, but it is frozen."""
    async with asyncio.timeout(_LOGIN_WITHIN_S):
        settings = await shell.run(ssh.command("-G"), os.environ)
    if (path := re.search(r"^controlpath (.+)$", settings.stdout, re.MULTILINE)) and os.path.exists(path[1]):
        with contextlib.suppress(SshError):
            await (connection := Connection(ssh, path[1], timeout_s)).control("check")
            return connection
    return None


@contextlib.asynccontextmanager
async def own_master(ssh: Ssh, control_path: Path, timeout_s: float) -> AsyncIterator[Connection]:
    options = ["-oControlMaster=yes", "-oControlPersist=no", "-oClearAllForwardings=yes"]
    private = Ssh(ssh.destination, (*ssh.options, "-S", str(control_path)), ssh.program)
    async with _session(ssh, private.command(*options, remote=["cat"]), _LOGIN_WITHIN_S) as session:

        async def discard_output() -> None:
            """It reports each connection that the far end refuses, and would stop once nobody read that."""
            with contextlib.suppress(SshError):
                await session.line_after(BEGUN)

        reading = asyncio.create_task(discard_output())
        try:
            yield Connection(ssh, str(control_path), timeout_s)
        finally:
            reading.cancel()
