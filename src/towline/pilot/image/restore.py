"""Restores a node's ranks side by side, filling each process's memory while further chunks are being fetched."""

import asyncio
import contextlib
import fcntl
import functools
import os
import tempfile
from collections.abc import Callable, Collection, Container, Iterable, Mapping, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, field
from typing import BinaryIO, NamedTuple, TypeVar, TypeVarTuple

import msgspec

from towline.host.cpu import missing_flags
from towline.host.descriptors import memfd_create
from towline.host.tasks import for_each, together
from towline.pilot.accounts.descriptors import Use
from towline.pilot.cells import NodeCells
from towline.pilot.contracts import NodeContext
from towline.pilot.image import clocks, limits, rebuild
from towline.pilot.image.cell_memory import Holder, end_of_views
from towline.pilot.image.common_files import CommonFiles
from towline.pilot.image.copies import Copies, get_file
from towline.pilot.image.filling import WINDOWS, WINDOWS_FD, Filling, Windows, filling_for, inherit
from towline.pilot.image.head_starts import HeadStart
from towline.pilot.image.limits import naming_the_limit
from towline.pilot.image.paths import Roots
from towline.pilot.image.rank_parent import RankParent
from towline.pilot.image.records import IMAGE_VERSION, CannotRestore, NodeImages, Place, ProcessState, RankImage, decode
from towline.pilot.image.reopen import reopen_all, reopen_named_pipes
from towline.pilot.image.restorers import Restorer, stack_bytes_of, start_restorers
from towline.pilot.image.shared_memory import SharedMemoryNames
from towline.pilot.image.sharing import stretches_in_common
from towline.pilot.image.tcp.rejoining import descriptors_to_rejoin
from towline.pilot.image.tcp.service import JobTcp
from towline.pilot.image.tree import Tree
from towline.pilot.image.writable_files import WritableFiles, set_status
from towline.pilot.process.pids import GENERATIONS_OF_VERSION_5, PidTable, Window, generations_of, next_generation
from towline.pilot.process.remote_process import Call, RemoteProcess
from towline.protocol.base import Digest
from towline.store.api import Reader

_CHUNKS_AT_ONCE, _CHUNKS_AT_ONCE_A_PROCESS = 32, 12
_REOPENED_AT_ONCE = 16  # ranks, each of which takes several of the proxy's descriptors meanwhile
_FILLS_A_PROCESS = 2  # one chunk is decoded while the process reads the one before
_FILLS_A_CORE = 3
_SEAL_WRITE, _SEAL_FUTURE_WRITE, _F_ADD_SEALS = 8, 16, 1033
_Result = TypeVar("_Result")
_Arguments = TypeVarTuple("_Arguments")
_LendStdio = Callable[[], contextlib.AbstractContextManager[Sequence[int]]]


@dataclass
class SavedNodes:
    """What nodes of an earlier incarnation stored."""

    manifests: dict[int, Digest | bytes]  # by rank: its manifest, or the payload that this would have
    last_generation: int
    generations_held: set[int]
    generations_alive: set[int] = field(default_factory=set)
    blocks_alive: set[int] = field(default_factory=set)


async def read_nodes(reader: Reader, saved: Sequence[Digest]) -> SavedNodes:
    return _decode_nodes(await together(map(reader.get_manifest, saved)))


def sum_of(summaries: Iterable[bytes]) -> bytes:
    nodes = _decode_nodes(summaries)
    summary = NodeImages(version=IMAGE_VERSION, ranks={}, generation=nodes.last_generation)
    summary.generations_held, summary.generations_alive = (
        sorted(nodes.generations_held),
        sorted(nodes.generations_alive),
    )
    summary.blocks_alive = sorted(nodes.blocks_alive)
    return msgspec.msgpack.encode(summary)


def _decode_nodes(payloads: Iterable[bytes]) -> SavedNodes:
    nodes = SavedNodes({}, 0, set())
    for payload in payloads:
        node = decode(payload, NodeImages)
        nodes.manifests |= node.ranks | node.small_ranks
        nodes.last_generation = node.generation
        held = GENERATIONS_OF_VERSION_5 if node.generations_held is None else node.generations_held
        nodes.generations_held.update(held)
        nodes.generations_alive.update(held if node.generations_alive is None else node.generations_alive)
        nodes.blocks_alive.update(node.blocks_alive)
    return nodes


async def read_images(
    reader: Reader, manifests: dict[int, Digest | bytes], ranks: Collection[int]
) -> dict[int, RankImage]:
    async def get(manifest: Digest | bytes) -> bytes:
        return manifest if isinstance(manifest, bytes) else await reader.get_manifest(manifest)

    if absent := [rank for rank in ranks if rank not in manifests]:
        raise CannotRestore(f"the checkpoint has no image of rank {absent[0]}")
    payloads = await together(get(manifests[rank]) for rank in ranks)
    images = {rank: decode(payload, RankImage) for rank, payload in zip(ranks, payloads, strict=True)}
    if lacking := missing_flags(flag for image in images.values() if image.processes for flag in image.cpu_flags):
        raise CannotRestore(
            f"this node's processor lacks {', '.join(lacking)}, which the job may have been using since it started."
            " Keep the job to the sites that it was first launched for"
        )
    return images


def page_chunks(images: Mapping[int, RankImage], head_starts: Mapping[int, HeadStart]) -> list[list[Digest]]:
    """For each process, those that it lacks."""

    def lacking(rank: int, state: ProcessState) -> list[Digest]:
        uses = state.memory.chunks if state.memory else state.pages
        filled = head_starts[rank].filled if rank in head_starts else ()
        return [uses[index].chunk for index in range(len(uses)) if index not in filled]

    return [lacking(rank, each.state) for rank, image in images.items() for each in image.processes if each.state]


def descriptors_to_restore(images: Mapping[int, RankImage], cells: NodeCells) -> dict[Use, int]:
    """The most that the proxy needs for these ranks, beyond the few that each rank takes."""
    by_cell: dict[int, list[RankImage]] = {}
    kept: set[object] = set()
    for rank, image in images.items():
        by_cell.setdefault(cells.members(rank)[0], []).append(image)
        kept.update(("unnamed", image.shared_in_cell.get(at, (rank, at))) for at in range(len(image.unnamed)))
        kept.update(
            file.first_holder or (rank, index)
            for index, file in enumerate(image.files)
            if file.first_holder or file.kind == "named_pipe"
        )
    return {
        Use.PROCESSES: sum(len(image.processes[1:]) for image in images.values()),
        Use.FILES: len(kept) + sum(image.unread is not None for image in images.values()),
        Use.CONNECTIONS: sum(map(descriptors_to_rejoin, by_cell.values())),
    }


class Restored(NamedTuple):
    pid: int  # of the rank's first process
    ending: asyncio.Future[int]
    pids: PidTable
    time: clocks.RankClocks


def _fills_at_once() -> int:
    return min(WINDOWS, _FILLS_A_CORE * len(os.sched_getaffinity(0)))


@dataclass
class Restoration:
    """The restore of one node's ranks. However it ends, the caller calls `close` and dismisses all in `trees`."""

    context: NodeContext
    rank_parent: RankParent
    roots: Roots
    copies: Copies
    names: SharedMemoryNames
    threads: Executor
    generation: int
    window: Window
    bind: Callable[[int, int], None]  # as for `Ranks.load`
    cell_files: dict[Holder, tuple[Holder, int]]  # see `makers_and_sizes`
    images: dict[int, RankImage]
    tcp: JobTcp | None
    head_starts: dict[int, HeadStart] = field(default_factory=dict)  # by rank
    writable: WritableFiles = field(default_factory=WritableFiles)
    trees: list[Tree] = field(default_factory=list)
    _restorers: dict[int, Restorer] = field(default_factory=dict)  # by rank, until its tree has it
    _resumed_at: clocks.Readings | None = None  # the same for all ranks, so that those who shared a clock still do
    _of_cells: dict[Holder, BinaryIO] = field(default_factory=dict)
    _making: asyncio.Lock = field(default_factory=asyncio.Lock)
    _cells_stack: contextlib.ExitStack = field(default_factory=contextlib.ExitStack)
    _unread: dict[int, BinaryIO] = field(default_factory=dict)  # by rank: see unread.py
    _common: CommonFiles = field(default_factory=lambda: CommonFiles({}, {}, None))
    _windows: Windows = field(default_factory=Windows)
    _fetching: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(_CHUNKS_AT_ONCE))
    _filling: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(_fills_at_once()))
    _reopening: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(_REOPENED_AT_ONCE))

    async def _run(self, function: Callable[[*_Arguments], _Result], *arguments: *_Arguments) -> _Result:
        return await asyncio.get_running_loop().run_in_executor(self.threads, function, *arguments)

    def close(self) -> None:
        while self._restorers:
            self._restorers.popitem()[1].remote.dismiss()
        self.writable.close()
        self._common.close()
        while self._unread:
            self._unread.popitem()[1].close()
        self._cells_stack.close()
        self.context.descriptors.note(Use.FILES, 0)

    async def begin(self) -> None:
        """Call it before `restore`."""
        await self.context.descriptors.draw_for_restore(descriptors_to_restore(self.images, self.context.cells))
        groups: dict[int, list[int]] = {}
        self._restorers.update((rank, each.restorer) for rank, each in self.head_starts.items())
        for rank, image in self.images.items():
            if image.processes and rank not in self._restorers:
                groups.setdefault(stack_bytes_of(image), []).append(rank)
        for stack_bytes, ranks in groups.items():
            try:
                started = await start_restorers(self.rank_parent, len(ranks), stack_bytes, self.threads)
            except OSError as error:
                raise CannotRestore(f"rank {ranks[0]} could not be rebuilt: {error}") from error
            self._restorers.update(zip(ranks, started, strict=True))
        await together(self._get_unread(rank, image.unread) for rank, image in self.images.items() if image.unread)
        try:
            named_pipes = reopen_named_pipes(self.images, self.roots, self._unread)
        except OSError as error:
            raise CannotRestore(f"a named pipe could not be opened again: {naming_the_limit(error)}") from error
        tcp = self.tcp.restore(self.images, self._unread) if self.tcp else None
        self._common = CommonFiles(self.images, named_pipes, tcp)

    async def _get_unread(self, rank: int, chunks: list[Digest]) -> None:
        self._unread[rank] = tempfile.TemporaryFile(dir=self.context.data_dir)  # noqa: SIM115
        await get_file(self.context.reader, chunks, self._unread[rank])

    def finish(self) -> None:
        """Call it after the last `restore`. Before that, a seal or a mode would keep a cell's other ranks out."""
        for first, file in self._of_cells.items():
            (rank, number), _ = self.cell_files[first]
            _finish_unnamed(file, self.images[rank], number)

    async def restore(self, rank: int, image: RankImage, stdio: _LendStdio) -> Restored:
        try:
            return await self._restore(rank, image, stdio)
        except OSError as error:
            raise CannotRestore(f"rank {rank} could not be rebuilt: {naming_the_limit(error)}") from error

    async def _restore(self, rank: int, image: RankImage, stdio: _LendStdio) -> Restored:
        states = {process.pid: process.state for process in image.processes if process.state}
        root, ending, vdso = self._restorers.pop(rank)
        self.trees.append(tree := Tree(image, root))
        self.bind(rank, root.pid)
        rebuild.move_channel(root)
        remotes, found = tree.remotes, await self.copies.find_all(image.copies)
        copies = {copy.path: path for copy, path in zip(image.copies, found, strict=True)}
        with contextlib.ExitStack() as stack:
            unnamed = [await self._restore_unnamed(rank, image, number, stack) for number in range(len(image.unnamed))]
            await self._grow_and_fill(tree, states, copies, unnamed, self.head_starts.get(rank))
            restored = await self._run(tree.finish, self.rank_parent.pid) | {
                self.rank_parent.pid: image.rank_parent_pid
            }
            # The node's own is passed over only if there are more nodes than free generations, and this rank holds it.
            generation = next_generation(0, self.generation - 1, generations_of(restored.values()))
            pids = PidTable(generation, image.restores + 1, restored, self.window)
            pids.publish(self.context.run_dir, rank)
            descriptors = [(remotes[known], state.descriptors) for known, state in states.items()]
            await self.roots.expect_reopening(image.files)
            for remote, own in descriptors:
                rebuild.move_channel(remote, own)
            host_pids = {known: remote.pid for known, remote in remotes.items()}
            in_common = functools.partial(self._common.open, rank)
            places = self.roots, copies, unnamed, host_pids, self.writable, self._unread.get(rank), in_common
            async with self._reopening:
                with stdio() as fds:
                    await self._run(reopen_all, image, descriptors, fds, *places)
            for number, file in enumerate(unnamed):
                if number not in image.shared_in_cell:
                    _finish_unnamed(file, image, number)
        self._resumed_at = self._resumed_at or clocks.read_host()
        time = clocks.RankClocks.going_on_from(image.clocks_ns, self._resumed_at)
        time.starts = {
            process.pid: process.start_ticks for process in image.processes if process.start_ticks is not None
        }
        time.publish(self.context.run_dir, rank)
        for known, state in states.items():
            await self._run(rebuild.resume, remotes[known], state, vdso)
        pids.add_threads(self.context.run_dir, rank)
        host_ids = {known: host_id for host_id, known in pids.restored.items()}
        for known, state in states.items():
            await self._run(rebuild.finish, remotes[known], state, host_ids)
        return Restored(root.pid, ending, pids, time)

    async def _restore_unnamed(self, rank: int, image: RankImage, number: int, stack: contextlib.ExitStack) -> BinaryIO:
        if not (first := image.shared_in_cell.get(number)):
            return await self._make_unnamed(rank, number, end_of_views(image, number), stack)
        async with self._making:
            if first not in self._of_cells:
                maker, size_bytes = self.cell_files[first]
                self._of_cells[first] = await self._make_unnamed(*maker, size_bytes, self._cells_stack)
        return self._of_cells[first]

    async def _make_unnamed(self, rank: int, number: int, views_bytes: int, stack: contextlib.ExitStack) -> BinaryIO:
        image = self.images[rank]
        states = filter(None, (process.state for process in image.processes))
        views = [mapping for state in states for mapping in state.mappings if mapping.unnamed == number]
        file: BinaryIO
        names = [path for path, named in image.shared_memory_names.items() if named == number]
        borrowed = _borrowed_name(image, number)
        if names and not borrowed:
            # Before version 6, a person's file that the rank was only reading passed for the rank's own.
            opens = [
                file.flags & os.O_ACCMODE for file in image.files if (file.kind, file.number) == ("unnamed", number)
            ]
            opens += [view.opened_for_writing for view in views]
            may_be_input = number not in image.shared_memory_status and bool(opens) and not any(opens)
            file = stack.enter_context(self.names.make_again(rank, names, may_go_unnamed=may_be_input))
        elif views_bytes or number in image.memfd_names:
            name = os.fsdecode(image.memfd_names.get(number, b"shared"))
            file = stack.enter_context(os.fdopen(memfd_create(name, may_be_sealed=number in image.memfd_seals), "r+b"))
        else:
            file = stack.enter_context(tempfile.TemporaryFile(dir=self.context.data_dir))  # noqa: SIM115
        if (chunks := image.unnamed[number]) is None:
            file.truncate(views_bytes)
        else:
            await get_file(self.context.reader, chunks, file)
        if borrowed:
            borrowed = self.context.fence.on_node(borrowed)
            path = await self._run(
                self.writable.find_again, borrowed, os.O_RDWR, image.shared_memory_status[number], file
            )
            file = stack.enter_context(open(path or borrowed, "r+b"))  # noqa: SIM115
        return file

    async def _grow_and_fill(
        self,
        tree: Tree,
        states: dict[int, ProcessState],
        copies: dict[bytes, bytes],
        unnamed: Sequence[BinaryIO],
        head_start: HeadStart | None,
    ) -> None:
        filled: dict[int, tuple[ProcessState, Filling]] = {}

        async def fill(known: int) -> None:
            state = states[known]
            template = filled[state.template] if state.template else None
            remote = tree.remotes[known]
            filled[known] = state, await self._restore_memory(remote, state, template, copies, unnamed, head_start)

        async def grow() -> None:
            if not tree.is_grown:
                await self._run(tree.grow, filled)

        await grow()
        while wave := [known for known in states if known in tree.remotes and known not in filled]:
            await together(map(fill, wave))
            await grow()

    async def _restore_memory(
        self,
        remote: RemoteProcess,
        state: ProcessState,
        template: tuple[ProcessState, Filling] | None,
        copies: dict[bytes, bytes],
        unnamed: Sequence[BinaryIO],
        head_start: HeadStart | None,
    ) -> Filling:
        def locate(place: Place) -> bytes:
            return self.roots.path(place) if place.root else copies[place.path]

        for place in {mapping.source for mapping in state.mappings if mapping.source and mapping.source.root}:
            await self.roots.materialize(place)
        for place in {mapping.source for mapping in state.mappings if mapping.source and mapping.changes_its_file}:
            await self.roots.expect_stores(place)

        def prepare() -> Filling:
            fence, windows = self.context.fence, head_start.filling.windows if head_start else self._windows
            filling = head_start.filling if head_start else filling_for(remote, state, windows)
            limits.lift_for_restore(remote.pid)
            kept = stretches_in_common(state, template[0], template[1].addresses()) if template else []
            kept = head_start.mapped if head_start else kept
            rebuild.map_memory(remote, state, filling, locate, [file.fileno() for file in unnamed], kept, fence)
            if template:
                inherit(filling, template[1], kept)
            if state.cwd_may_be_absent and fence.may_write(state.cwd.path):
                os.makedirs(fence.on_node(state.cwd.path), exist_ok=True)
            rebuild.change_directory(remote, self.roots.path(state.cwd), fence)
            remote.give(windows.buffer.fd, WINDOWS_FD)
            return filling

        await self._fill(filling := await self._run(prepare), head_start.filled if head_start else ())
        remote.post(Call.CLOSE, WINDOWS_FD)
        return filling

    async def _fill(self, filling: Filling, filled: Container[int] = ()) -> None:
        """A chunk that is at hand needs no turn to fetch, or a few processes would hold all of those."""
        turns, pages = asyncio.Semaphore(_FILLS_A_PROCESS), self.context.pages

        async def fill(index: int) -> None:
            if pages:
                async with turns, self._filling:
                    if (chunk := pages.take(filling.chunks[index])) is not None:
                        return await self._run(filling.fill, index, chunk)
                # Outside the turns, or a rank whose chunks come last would hold up the others.
                await pages.wait_for(filling.chunks[index])
            async with self._fetching:
                chunk = await (pages or self.context.reader).get(filling.chunks[index])
                async with turns, self._filling:
                    await self._run(filling.fill, index, chunk)

        lacking = [index for index in range(len(filling.chunks)) if index not in filled]
        await for_each(lacking, fill, _CHUNKS_AT_ONCE_A_PROCESS)
        await self._run(filling.check)


def _borrowed_name(image: RankImage, number: int) -> bytes | None:
    return next((path for path in image.borrowed_names if image.shared_memory_names[path] == number), None)


def _finish_unnamed(file: BinaryIO, image: RankImage, number: int) -> None:
    if (status := image.shared_memory_status.get(number)) and not _borrowed_name(image, number):
        set_status(file, status.mode, status.modified_ns)
    if number in image.memfd_seals:
        _seal(file, image.memfd_seals[number])


def _seal(file: BinaryIO, seals: int) -> None:
    """A restored mapping is writable while it is filled, which leaves only the weaker seal against writing."""
    try:
        fcntl.fcntl(file, _F_ADD_SEALS, seals)
    except OSError:
        fcntl.fcntl(file, _F_ADD_SEALS, seals & ~_SEAL_WRITE | _SEAL_FUTURE_WRITE)
