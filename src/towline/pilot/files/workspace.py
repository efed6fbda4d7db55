"""The working directory as a part of an incarnation on one node."""

from collections.abc import Mapping, Sequence
from pathlib import Path

from towline.pilot.parts import Frozen, NodeContext, RankSetup
from towline.protocol.base import Digest


class Workspace:
    def __init__(self, context: NodeContext) -> None:
        self.roots: Mapping[str, Path] = {name: context.data_dir / "files" / name for name in ("work", "scratch")}
        self.cwd = self.roots["work"]

    async def start(self, saved: Sequence[Digest] | None) -> None:
        """`saved` is a tree, then the parts that it was merged from. With the tree alone, scratch starts empty."""
        raise NotImplementedError

    def rank_setup(self, rank: int) -> RankSetup:
        raise NotImplementedError

    async def materialize(self, path: Path) -> None:
        """Brings a file's content to this node, for a reader that is not a rank: an executable, or stdin."""
        raise NotImplementedError

    async def written(self, pattern: str) -> str:
        """Waits until a process on any node has written and closed a file that matches the glob; returns its path."""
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
