"""One daemon of a batch job. It does its imports ahead of its turn, so that a change of host is brief."""

import asyncio
import logging
import socket
import subprocess
from collections.abc import Sequence

from towline.host.home import Home
from towline.host.services import Service
from towline.host.supervisor import GRACE_S, RESTART_AFTER_S, end_notice, end_with_parent
from towline.net.sockets import join_address
from towline.protocol.base import Refusal

log = logging.getLogger(__name__)


class Daemon:
    def __init__(self, home: Home, service: Service, host: str, inherited: Sequence[int]) -> None:
        self._home, self.service, self._inherited = home, service, inherited
        # This socket never listens. It only keeps the port, which the daemon can then bind as often as it starts.
        family, _, _, _, target = socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM)[0]
        self._port = socket.socket(family)
        self._port.bind(target)
        self._port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.address = join_address(*self._port.getsockname()[:2])
        self._process: subprocess.Popen[bytes] | None = None

    async def prepare(self) -> None:
        """Returns once it is ready to begin. It has then opened none of its files."""
        if not await self._start():
            raise Refusal(f"{self.service.name} did not start: see {self.service.log(self._home)}")

    async def run(self) -> None:
        """Lets it begin, and starts it again whenever it dies. Cancel this before `stop`."""
        while True:
            try:
                if self._process and self._process.returncode is not None:
                    await self._start()
                self._line.send(b".")
                log.warning("%s %s", end_notice(self.service), await self._status(look_every_s=0.2))
            except OSError as error:
                log.warning("%s could not be started: %s", self.service.name, error)
                await self.stop()
            await asyncio.sleep(RESTART_AFTER_S)

    async def stop(self) -> None:
        """Returns only once the process is dead."""
        if self._process:
            self._process.terminate()
            killing = asyncio.get_running_loop().call_later(GRACE_S, self._process.kill)
            await self._status(look_every_s=0.005)
            killing.cancel()

    async def _start(self) -> bool:
        self._line, far_end = socket.socketpair()
        with far_end:
            self._process = self.service.start(
                self._home,
                prepare=end_with_parent,
                options=["--in-batch-job", self.service.address, self.address],
                stdin=far_end.fileno(),
                inherited=self._inherited,
            )
        self._line.setblocking(False)
        return bool(await asyncio.get_running_loop().sock_recv(self._line, 1))

    async def _status(self, look_every_s: float) -> int:
        assert self._process
        while (status := self._process.poll()) is None:
            await asyncio.sleep(look_every_s)
        self._line.close()
        return status
