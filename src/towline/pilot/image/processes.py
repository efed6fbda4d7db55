"""This node's rank processes."""

import asyncio
import contextlib
import os
import signal
from collections.abc import Mapping, Sequence
from pathlib import Path

from towline.host.native import NATIVE_DIR
from towline.pilot.parts import CannotCut, Frozen, NodeContext, RankSetup, Stdio
from towline.protocol.base import Digest


class Processes:
    """Implements `Ranks`. Others save what lies below `roots`; an image names such files relative to their root."""

    def __init__(self, context: NodeContext, roots: Mapping[str, Path]) -> None:
        self._context = context
        self._roots = roots
        self._ranks: dict[int, asyncio.subprocess.Process] = {}

    def rank_setup(self, rank: int) -> RankSetup:
        env = {"TOWLINE_RUN_DIR": str(self._context.run_dir), "TOWLINE_RANK": str(rank)}
        return RankSetup(env=env, preload=[NATIVE_DIR / "libtowline-image.so"])

    async def spawn(
        self, rank: int, executable: Path, argv: Sequence[str], env: Mapping[str, str], cwd: Path, stdio: Stdio
    ) -> None:
        self._ranks[rank] = await asyncio.create_subprocess_exec(
            *argv,
            executable=executable,
            env=dict(env),
            cwd=cwd,
            stdin=stdio.stdin,
            stdout=stdio.stdout,
            stderr=stdio.stderr,
            start_new_session=True,
        )

    async def load(self, saved: Sequence[Digest], stdio: Mapping[int, Stdio]) -> None:
        raise NotImplementedError

    async def wait(self, rank: int) -> int:
        return await self._ranks[rank].wait()

    def pids(self) -> Mapping[int, int]:
        return {rank: process.pid for rank, process in self._ranks.items() if process.returncode is None}

    async def park(self) -> None:
        raise CannotCut("this build takes no process images")

    async def freeze(self, *, stay_parked: bool) -> Frozen:
        raise CannotCut("this build takes no process images")

    def release(self) -> None:
        pass

    async def close(self) -> None:
        for pid in self.pids().values():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(pid, signal.SIGKILL)
        for process in self._ranks.values():
            await process.wait()
