"""The fabric as the proxy sees it."""

import asyncio
from collections.abc import Sequence

from towline.pilot.parts import Frozen, NodeContext, RankSetup
from towline.protocol.base import Digest, Record


class Traffic(Record):
    """What this node's ranks have done since the incarnation began. Subtract two readings for a rate."""

    sent_bytes: int = 0
    cross_site_bytes: int = 0
    exchanges: int = 0  # by the rank with the most: times that it waited for a message after sending one
    waited_s: float = 0.0  # by that rank, for messages; the rest of its time was computing
    pairs: list[tuple[int, int, int]] = []  # the heaviest (rank, rank, bytes)


class Fabric:
    """A `Part`. `start` does not wait for other nodes: links to them are dialled when a message needs one."""

    def __init__(self, context: NodeContext) -> None:
        self.aborted: asyncio.Future[tuple[int, int]] = asyncio.get_running_loop().create_future()
        """The rank and the code of the first MPI_Abort. That rank waits to be killed, or exits with the code."""

    async def start(self, saved: Sequence[Digest] | None) -> None:
        raise NotImplementedError

    def rank_setup(self, rank: int) -> RankSetup:
        raise NotImplementedError

    def rank_exited(self, rank: int) -> str | None:
        """Call when a rank has exited, or reads as exited after a restore. A text: it left MPI unfinished."""
        raise NotImplementedError

    def unreachable(self) -> list[int]:
        """The nodes that messages have been waiting for, with no link to them, for over a second."""
        raise NotImplementedError

    def profile(self) -> Traffic:
        raise NotImplementedError

    def standing(self) -> str:
        raise NotImplementedError

    def may_cut(self, standings: Sequence[str]) -> bool:
        raise NotImplementedError

    async def settle(self) -> None:
        raise NotImplementedError

    async def freeze(self) -> Frozen:
        raise NotImplementedError

    def thaw(self) -> None:
        raise NotImplementedError

    async def close(self) -> None:
        raise NotImplementedError
