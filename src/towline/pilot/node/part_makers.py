"""How an incarnation makes all that touches the machine or the ranks. A simulation gives its own."""

import tempfile
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from towline.host.cpu import missing_flags
from towline.host.home import Home
from towline.pilot.contracts import NodeContext
from towline.pilot.directories import remove_tree
from towline.pilot.fabric.network.directory import NetworkDirectory
from towline.pilot.fabric.part import Fabric
from towline.pilot.fence import NoFence, fence_for
from towline.pilot.files import Workspace, merge
from towline.pilot.node.cores import CoreClaim
from towline.pilot.node.output import Output
from towline.pilot.node.rank_processes import RankProcesses
from towline.pilot.node.step_table import StepTable
from towline.pilot.page import NodePage
from towline.pilot.run_directory import RunPath
from towline.protocol.base import Digest
from towline.protocol.orders import Launch
from towline.protocol.steps import Step
from towline.store.api import Reader, Writer


def _make_directory(parent: Path) -> Path:
    return Path(tempfile.mkdtemp(prefix="", dir=parent))


@dataclass(frozen=True)
class PartMakers:
    make_directory: Callable[[Path], Path] = _make_directory
    remove_directory: Callable[[Path], None] = remove_tree
    missing_cpu_flags: Callable[[Sequence[str]], Sequence[str]] = missing_flags
    claim_cores: Callable[[int, int], CoreClaim] = CoreClaim
    fence: Callable[[Home, Launch, int], NoFence] = fence_for
    network_directory: Callable[[str], NetworkDirectory | None] = NetworkDirectory
    page: Callable[[RunPath, int], NodePage] = NodePage
    output: Callable[[Path, Reader, Callable[[str], None]], Output] = Output
    files: Callable[[NodeContext], Workspace] = Workspace
    merge_files: Callable[[Sequence[Digest], Reader, Writer], Awaitable[Digest]] = merge
    fabric: Callable[[NodeContext, Step], Fabric] = Fabric
    rank_processes: Callable[[NodeContext, Workspace, StepTable, Output, CoreClaim, Path | None], RankProcesses] = (
        RankProcesses
    )
