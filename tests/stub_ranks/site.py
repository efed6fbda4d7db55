"""One site's real agent, with a queue whose pilots are stub proxies in the same process.

Pilots start as soon as there is room, unless the home directory has a file `hold`. A file `kill-PILOT` kills one.
"""

import asyncio

from tests.stub_ranks.proxy import StubProxy
from towline.host.daemon import run_daemon
from towline.host.home import Home
from towline.net.link import Link
from towline.net.network import Network
from towline.protocol.base import PilotId
from towline.protocol.identity import Identity
from towline.protocol.providers import Listed, PilotRequest
from towline.site.acting import ActingAgent
from towline.site.marks import MarkFile
from towline.site.saved_state import SavedState, load_saved_state, write_saved_state
from towline.store.client import StoreClient

LOOK_S = 0.05


class StubQueue:
    def __init__(self, home: Home, site: str) -> None:
        self._home, self._node_limit = home, home.deployment.sites[site].node_limit
        self._network = Network(home, Identity("proxy", "node", site))
        self._store = StoreClient(self._network)
        self._queued: dict[PilotId, PilotRequest] = {}
        self._running: dict[PilotId, list[asyncio.Task[None]]] = {}

    async def submit(self, request: PilotRequest) -> None:
        self._queued[request.id] = request

    async def poll(self) -> list[Listed]:
        queued = [Listed(id=name, state="queued", nodes=request.nodes) for name, request in self._queued.items()]
        return queued + [Listed(id=name, state="running", nodes=len(nodes)) for name, nodes in self._running.items()]

    async def cancel(self, pilot: PilotId) -> None:
        self._queued.pop(pilot, None)
        for node in self._running.pop(pilot, ()):
            node.cancel()

    async def step(self) -> None:
        for order in self._home.path.glob("kill-*"):
            await self.cancel(order.name.removeprefix("kill-"))
        if (self._home.path / "hold").exists():
            return
        free = self._node_limit - sum(map(len, self._running.values()))
        for name, request in list(self._queued.items()):
            if request.nodes <= free:
                free -= self._queued.pop(name).nodes
                proxies = [StubProxy(self._network, self._store, name, node) for node in range(request.nodes)]
                self._running[name] = [asyncio.create_task(proxy.run()) for proxy in proxies]


async def serve(home: Home, site: str, index: int) -> None:
    config = home.deployment.sites[site]
    assert config.provider
    network = Network(home, Identity("agent", str(index), site))
    queue, file = StubQueue(home, site), home.resolve(config.agents[index].path) / "agent.json"

    async def save(memory: SavedState) -> None:
        await asyncio.to_thread(write_saved_state, file, memory)

    async def always() -> bool:
        return True

    agent = ActingAgent(network, queue, config.provider, load_saved_state(file), save, always)
    marks = MarkFile(file.with_name("mark"))

    async def on_link(link: Link) -> None:
        await (marks.serve(link) if link.peer.role == "coordinator" else agent.serve_proxy(link))

    with await network.listen(config.agents[index].address, on_link):
        while not agent.failure.done():
            await queue.step()
            await asyncio.sleep(LOOK_S)
    agent.failure.result()


if __name__ == "__main__":
    run_daemon(serve)
