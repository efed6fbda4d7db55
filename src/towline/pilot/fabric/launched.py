"""What keeps a launched step's MPI world apart from the others: a directory, and connections of its own."""

import shutil
from collections.abc import Awaitable, Callable

from towline.net.link import Link
from towline.pilot.contracts import NodeContext
from towline.protocol.steps import Step


class LaunchedWorld:
    """Implements `Peers`. A connection of an earlier step never gets through, since no step's number is used twice."""

    def __init__(self, context: NodeContext, step: Step) -> None:
        self._peers, self._prefix = context.peers, f"{step.number}/"
        self._purposes: list[str] = []
        self.directory = context.run_dir / f"world-{step.first_id}"  # as in native/image/shim.c
        self.directory.mkdir()

    async def dial(self, node: int, purpose: str, via: int | None = None) -> Link:
        return await self._peers.dial(node, self._prefix + purpose, via)

    def listen(self, purpose: str, accept: Callable[[int, Link], Awaitable[None]]) -> None:
        self._purposes.append(purpose)
        self._peers.listen(self._prefix + purpose, accept)

    def stop_listening(self, purpose: str) -> None:
        self._purposes.remove(purpose)
        self._peers.stop_listening(self._prefix + purpose)

    def close(self) -> None:
        for purpose in list(self._purposes):
            self.stop_listening(purpose)
        shutil.rmtree(self.directory.unchecked, ignore_errors=True)  # which follows no link
