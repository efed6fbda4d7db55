"""How the proxy drives the parts of an incarnation on one node: the fabric, the files and the ranks' processes.

Starting: every part is opened and `start`ed, files first. When all nodes are ready, ranks are spawned or resumed.

A cut, with a barrier over all nodes after each of the first three steps:
1. `Ranks.park`, then `Part.cut_status`. If a part's `may_cut` refuses the statuses of all nodes, skip to step 4.
2. `Part.settle` and `Ranks.settle`: finish with what other nodes have sent.
3. `Part.freeze` and `Ranks.freeze`: capture the state, quickly, so that nothing done later can change it.
4. `Part.thaw`, then `Ranks.release`. These also undo a cut that was given up at any step.
5. `Frozen.store`, while the ranks run on.

A cut may name chunks that earlier cuts put. If those may be out of reach, `forget_stored` comes before step 1.

The final output is a cut with no ranks left, of the files alone.
"""

from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Protocol, runtime_checkable

from towline.host.home import Home
from towline.net.link import Link
from towline.pilot.accounts.descriptors import JobDescriptors
from towline.pilot.accounts.memory import JobMemory
from towline.pilot.cells import NodeCells
from towline.pilot.fence import NoFence
from towline.pilot.page import NodePage
from towline.pilot.run_directory import RunPath
from towline.protocol.base import Digest
from towline.protocol.gang import ComingImage
from towline.protocol.gang_tree import GangTree
from towline.protocol.looks import Look
from towline.protocol.orders import Launch
from towline.store.api import Data, Reader, Writer

STDOUT_MODE = 0o620  # of a rank's pipe. Processes tell it from others by that: native/fabric/openmpi/pmix.c


class CannotCut(Exception):
    """This cut cannot be taken. `lasting`: nor can a later one; the text then gives the cause and the remedy."""

    def __init__(self, reason: str, *, lasting: bool = False, no_room: bool = False, by_store: bool = False) -> None:
        super().__init__(reason)
        self.lasting, self.no_room, self.by_store = lasting, no_room, by_store or no_room


class WillStay(CannotCut):
    """An obstacle that programs keep for as long as they run, so that waiting for it to pass is of no use."""


class Peers(Protocol):
    """Authenticated connections to the same part on the incarnation's other nodes. Other epochs never get through."""

    async def dial(self, node: int, purpose: str, via: int | None = None) -> Link:
        """One attempt, which raises OSError. `node` indexes `launch.nodes`; `via` picks among the gateways."""

    def listen(self, purpose: str, accept: Callable[[int, Link], Awaitable[None]]) -> None:
        """`accept` gets the dialling node and the link. Dials that came early have been kept waiting."""

    def stop_listening(self, purpose: str) -> None: ...


class Pages(Protocol):
    """Gives a restore the chunks of its processes' memory."""

    async def next_image(self) -> ComingImage | None:
        """Of a cut that is still being written, and at most one for a process. None once no more can be of use."""

    async def take_early(self, chunk: Digest, size_bytes: int) -> Data | None:
        """Waits for one of such an image's chunks, whose pages have that size. None if it is not being read ahead."""

    def expect_only(self, chunks: Sequence[Sequence[Digest]]) -> None:
        """Names all of them, by process, each in the order of their use."""

    def take(self, chunk: Digest) -> Data | None:
        """In place of `get`, for one that is in this node's memory already."""

    async def wait_for(self, chunk: Digest) -> None:
        """Returns once `get` would not have to wait for a copy to this site."""

    async def get(self, chunk: Digest) -> Data: ...


@dataclass(frozen=True)
class NodeContext:
    """One incarnation on one node."""

    launch: Launch
    node: int  # this node's index in `launch.nodes`
    home: Home
    run_dir: RunPath  # fresh, private, short and in memory: sockets and shared pages
    data_dir: Path  # fresh and private, on the node's disk
    cache_dir: Path  # on the node's disk, shared by all incarnations on this pilot's node
    cores: Sequence[int]  # those that this node's ranks have to themselves; empty if cores are oversubscribed
    page: NodePage
    peers: Peers
    reader: Reader
    fail: Callable[[str], None]  # the program did something that Towline cannot run rightly: fail the job
    break_off: Callable[[str], None]  # this incarnation cannot go on, through no fault of the program
    software_reader: Reader | None = None  # unlike `reader`, it never waits for a checkpoint's copy to bring a chunk
    pages: Pages | None = None  # without it, a restore gets them from `reader`
    announce_image: Callable[[int, bytes], None] = lambda process, payload: None  # for the next node's `next_image`
    fence: NoFence = field(default_factory=NoFence)  # whatever a path of the job's leads to is reached through it
    avoid_site: Callable[[str], None] | None = None  # this site cannot run the job, so it goes on at another
    note: Callable[[str], None] = lambda text: None  # for the job's history: its result may differ from a plain run's
    network_dir: Path | None = None  # if its ranks use a libfabric provider: where that keeps its shared memory
    blame_provider: Callable[[str], None] = lambda text: None  # like `break_off`, and the site then avoids it
    blame_disk: Callable[[str], None] = lambda text: None  # the node then gets no new job for a while
    cells: NodeCells = field(default_factory=NodeCells)
    need_whole_cells: Callable[[str], None] = lambda text: None  # like `break_off`. The text says what a rank has done
    prefer_whole_cells: Callable[[str], None] = lambda text: None  # the same, but the job goes on if they fit no nodes
    looks: list[Look] = field(default_factory=list)  # what this node has seen of the submitter's machine. It only grows
    descriptors: JobDescriptors = field(default_factory=JobDescriptors)
    memory: JobMemory = field(default_factory=JobMemory)

    @cached_property
    def tree(self) -> GangTree:
        return GangTree([node.endpoint.site for node in self.launch.nodes], self.launch.fan_out)


@dataclass
class RankSetup:
    """What a part needs in a new rank's process."""

    env: dict[str, str] = field(default_factory=dict)
    preload: list[Path] = field(default_factory=list)
    library_dirs: list[Path] = field(default_factory=list)


class Frozen(Protocol):
    async def store(self, writer: Writer) -> Digest:
        """Writes the captured state, and returns its manifest. The caller syncs the writer."""

    def discard(self) -> None:
        """Frees what was captured. Always called, stored or not."""


@runtime_checkable
class Summarised(Protocol):
    """A `Frozen` with facts that every node needs at a restore. See pilot/node/snapshot_index.py."""

    def summary(self) -> bytes:
        """The payload of a manifest of its own kind, with those facts and no ranks."""


class Part(Protocol):
    async def start(self, saved: Sequence[Digest] | None) -> None:
        """`saved` holds what nodes of an earlier incarnation stored, with all those that had this node's ranks."""

    def rank_setup(self, rank: int) -> RankSetup: ...

    def cut_status(self) -> str:
        """Called while the ranks are parked. The lead passes all nodes' answers to `may_cut`."""

    def may_cut(self, statuses: Sequence[str]) -> bool: ...

    async def settle(self) -> None: ...

    async def freeze(self) -> Frozen: ...

    def thaw(self) -> None: ...

    async def close(self) -> None: ...


@dataclass(frozen=True)
class Stdio:
    stdin: int
    stdout: int
    stderr: int


OpenStdio = Callable[[], AbstractContextManager[Stdio]]  # called once, and left as soon as the process has its own


class Ranks(Protocol):
    """This node's ranks and all that they start. They die with the proxy, and get none of its signals."""

    left_behind: list[str]  # some of the files that were open at the last `freeze`, and too large to save
    in_use: set[bytes]  # the paths below the root `job` that were open or mapped then

    async def spawn(
        self, rank: int, executable: Path, argv: Sequence[str], env: Mapping[str, str], cwd: Path, stdio: Stdio
    ) -> None:
        """`env` holds what `rank_setup` of this and of every part asked for."""

    def rank_setup(self, rank: int) -> RankSetup: ...

    async def saved_ranks(self, saved: Sequence[Digest]) -> Collection[int]:
        """Those that have an image, on any node. Every node of a restored incarnation calls it, before any `spawn`."""

    def fill_ahead(self, bind: Callable[[int, int], None]) -> None:
        """For an early launch, whose `load` then has less to do. `bind` takes a slot and a pid."""

    async def load(
        self, saved: Sequence[Digest], stdio: Mapping[int, OpenStdio], bind: Callable[[int, int], None]
    ) -> None:
        """Rebuilds this node's ranks, parked until `release`. One that had exited reads as exited again.

        `bind` gets each rank and its process before that has any memory, so that the memory lies near its cores.
        """

    async def wait(self, rank: int) -> int:
        """The rank's exit status, or minus the signal that killed it."""

    async def wait_for_first(self, rank: int) -> None:
        """Returns when the rank's first process has ended. `wait` also waits for what it has left in the background."""

    def awaited(self, rank: int) -> list[str]:
        """The names of the background processes that `wait` is waiting for."""

    def stop_waiting(self, *, for_output_too: bool) -> None:
        """`for_output_too`: even for those that hold a rank's output."""

    @property
    def can_run(self) -> bool: ...

    def forget(self, spawned_id: int) -> bool:
        """Leaves one that has ended out of later images. False: not yet, since a process that it started lives on."""

    def pids(self) -> Mapping[int, int]:
        """Of the live ranks."""

    def leftovers(self, ranks: Collection[int] | None = None) -> list[int]:
        """The processes whose parents have ended, and their offspring. Without `ranks`, those of all."""

    async def let_filters_finish(self, ranks: Collection[int]) -> None:
        """Before `kill`: waits for those of their leftovers that are writing the last of what a pipe gave them."""

    async def end_idle_tools(self, ranks: Collection[int]) -> list[str]:
        """Ends `tail -f` and `sleep` among their leftovers, so that the others can finish. Returns those names."""

    async def kill(self, ranks: Collection[int]) -> list[str]:
        """Returns once all their processes are dead, with the names of those that were in the background."""

    def drop(self, ranks: Collection[int]) -> None:
        """Leaves ranks that have no process any more out of later images, and frees their ids."""

    def known_pid(self, rank: int, host_pid: int) -> int:
        """The id by which the job knows one of the rank's processes, on every node."""

    def is_running(self, rank: int, known_pid: int) -> bool: ...

    def families(self, ranks: Collection[int] | None = None) -> Mapping[int, Sequence[int]]:
        """All of each rank's processes, parents first. Without `ranks`, those of all."""

    def forget_stored(self, kept: Collection[Digest] = ()) -> None:
        """The next cut may still name those of the memory's chunks that are `kept`."""

    async def prepare_buffers(self, within_s: float, is_awaited: bool = False) -> None:
        """Shortens the next `freeze` that does not stay parked."""

    def look_for_suspended(self) -> None:
        """Breaks the incarnation off once several calls have found the same rank suspended."""

    async def park(self) -> None: ...

    async def settle(self) -> None: ...

    async def freeze(self, *, stay_parked: bool) -> Frozen: ...

    def release(self) -> None: ...

    async def close(self) -> None:
        """Kills every process, and returns once they are dead."""
