"""A site's real acting agent, with a simulated queue and disk. Which of a site's agents acts is left to the faults."""

import asyncio
import errno
import io
import os
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any, cast

from tests.simulation.disks import flip_a_bit
from tests.simulation.kernel import Host
from tests.simulation.links import Network, pause
from towline.net.link import Link
from towline.protocol.identity import Identity
from towline.protocol.providers import LocalConfig
from towline.site.acting import ActingAgent
from towline.site.marks import MarkFile
from towline.site.saved_state import SavedState, encode_saved_state, load_saved_state

if TYPE_CHECKING:
    from tests.simulation.world import World

SETTINGS = LocalConfig(poll_s=8.0)
TIMER_GRAIN_S = 0.1  # keeps a run short, and is no kinder than reality


@dataclass
class _File:
    data: bytes

    def open(self, mode: str) -> io.BytesIO:
        return io.BytesIO(self.data)

    def __str__(self) -> str:
        return "its disk"


class Marks(MarkFile):
    def __init__(self, agent: Any) -> None:
        super().__init__(Path("its mark"))
        self._agent = agent

    def _read(self) -> bytes:
        if self._agent.host.kernel.now_s < self._agent.failing_until_s and self._agent.failing_with == errno.EIO:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return self._agent.marks[-1]

    def _write(self, data: bytes) -> None:
        if self._agent.host.kernel.now_s < self._agent.failing_until_s:
            raise OSError(self._agent.failing_with, os.strerror(self._agent.failing_with))
        self._agent.marks.append(data)


class Agent:
    def __init__(self, world: "World", site: str, index: int) -> None:
        self._world = world
        self._identity, self._config = Identity("agent", str(index), site), world.deployment.sites[site].agents[index]
        self.host = Host(world.kernel, f"agent-{site}-{index}", site)
        self.host.timer_grain_s = TIMER_GRAIN_S
        self.failing_until_s, self.failing_with = 0.0, errno.ENOSPC
        self.saved = [SavedState()]  # every version that its disk has held
        self.marks = [b""]  # the same, of a lone coordinator's mark
        self.seen_at_s: dict[str, float] = {}  # what it finds of `host/sightings.py` at its next start

    def start(self, memory: SavedState, *, damaged: bool = False) -> None:
        data = encode_saved_state(memory)
        data = flip_a_bit(data, self._world.kernel.random) if damaged else data
        if damaged or memory is not self.saved[-1]:  # `voters.py` tries older marks
            self.marks.append(self.marks[-1][::-1] if damaged else b"")
        self.host.start(lambda: self._act(data))

    async def _act(self, saved: bytes) -> None:
        kernel = self._world.kernel
        if self.failing_with == errno.EIO:  # it exits and is started again until it can read its file
            await pause(self.host, max(0.0, self.failing_until_s - kernel.now_s))
        memory = load_saved_state(cast(Path, _File(saved)))

        async def save(memory: SavedState) -> None:
            if kernel.now_s < self.failing_until_s:
                await pause(self.host, 0.01)
                raise OSError(self.failing_with, os.strerror(self.failing_with))
            await asyncio.to_thread(self.saved.append, memory)

        async def may_greet() -> bool:
            return True

        network = Network(self._world, self.host, self._identity)
        acting = ActingAgent(
            network, self._world.queues[self.host.site], SETTINGS, memory, save, may_greet, self.seen_at_s
        )
        marks = Marks(self)

        async def serve(link: Link) -> None:
            await (marks.serve(link) if link.peer.role == "coordinator" else acting.serve_proxy(link))

        network.serve(self._config.address, serve)
        await acting.failure
