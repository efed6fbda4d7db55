"""A site's real acting agent, with a simulated queue and disk. Which of a site's agents acts is left to the faults."""

import asyncio
import errno
from typing import TYPE_CHECKING

from tests.simulation.kernel import Host
from tests.simulation.links import Network, pause
from towline.protocol.identity import Identity
from towline.protocol.providers import LocalConfig
from towline.site.acting import ActingAgent
from towline.site.saved_state import Memory, decode_memory, encode_memory

if TYPE_CHECKING:
    from tests.simulation.world import World

SETTINGS = LocalConfig(poll_s=8.0)
TIMER_GRAIN_S = 0.1  # keeps a run short, and is no kinder than reality


class Agent:
    def __init__(self, world: "World", site: str, index: int) -> None:
        self._world = world
        self._identity, self._config = Identity("agent", str(index), site), world.deployment.sites[site].agents[index]
        self.host = Host(world.kernel, f"agent-{site}-{index}", site)
        self.host.timer_grain_s = TIMER_GRAIN_S
        self.full_until_s = 0.0
        self.saved = [Memory()]  # every version that its disk has held

    def start(self, memory: Memory) -> None:
        self.host.start(lambda: self._act(decode_memory(encode_memory(memory), "its disk")))

    async def _act(self, memory: Memory) -> None:
        async def save(memory: Memory) -> None:
            if self._world.kernel.now_s < self.full_until_s:
                await pause(self.host, 0.01)
                raise OSError(errno.ENOSPC, "No space left on device")
            await asyncio.to_thread(self.saved.append, memory)

        async def may_greet() -> bool:
            return True

        network = Network(self._world, self.host, self._identity)
        acting = ActingAgent(network, self._world.queues[self.host.site], SETTINGS, memory, save, may_greet)
        network.serve(self._config.address, acting.serve_proxy)
        await acting.failure
