"""Lets the processes of one node at a time change a file through a shared mapping.

- Before the first such mapping, the node tells all others and brings the whole file. It then *holds* the file.
- What was stored is logged as writes: at each cut, when another node asks, and when the holder lets go.
- Nothing sees a mapping end. The holder looks for the mappings at each cut and question, and lets go if none is left.
- Another node asks before each `read` or `stat`, and so sees all that came before. To write or map the file there, it
  needs the holder to let go. If that cannot, the cells become whole, or else the job fails.
- Nothing can ask before a store. So what a cut needs of the file is set aside before the processes go on.
"""

import asyncio
import errno
import itertools
import os
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from towline.host.layouts.files import FOREIGN, HELD, HELD_ELSEWHERE, MAPPED
from towline.host.tasks import Tasks, Wakeup
from towline.pilot.contracts import NodeContext
from towline.pilot.files.coherence.claims import Claims
from towline.pilot.files.coherence.content import Content
from towline.pilot.files.coherence.evicting import locked
from towline.pilot.files.coherence.exchange import Exchange
from towline.pilot.files.errors import readable
from towline.pilot.files.replica.changes import AboutHolding, AskedHolder, Holds, LetGo, ToldByHolder, Touched, Wrote
from towline.pilot.files.replica.mapped_blocks import MappedBlocks
from towline.pilot.files.replica.model import is_library
from towline.pilot.files.replica.processes import mapped_inodes
from towline.pilot.files.replica.replica import Replica
from towline.pilot.files.replica.spans import END
from towline.protocol.cells import cells_of, index_at
from towline.protocol.levels import Since
from towline.store.times import mtime_of

_SWEEP_EVERY_S = 0.5
_AT_ONCE = (
    "the program mapped {} for writing with MAP_SHARED, and meanwhile wrote or mapped it on another node. Use read and"
    " write, or keep its users in one cell, whose size --ranks-per-cell sets."
)
_LIBRARY = "the program mapped the library {} for writing, which other nodes could not follow. Link it with GNU ld."


@dataclass
class _Held:
    since_ns: int
    blocks: MappedBlocks = field(default_factory=MappedBlocks)
    is_for_mprotect: bool = False  # a process has been allowed to make its mapping writable, and may have yet to


class WritableMappings:
    def __init__(
        self,
        context: NodeContext,
        replica: Replica,
        exchange: Exchange,
        claims: Claims,
        content: Content,
        preserve: Callable[[int, int, int], Awaitable[None]],
        tasks: Tasks,
    ) -> None:
        self._context, self._replica, self._exchange, self._tasks = context, replica, exchange, tasks
        self._claims, self._content, self._preserve = claims, content, preserve
        self.is_allowed = context.launch.level >= Since.WRITABLE_MAPPINGS
        self.is_restoring = False  # processes have yet to get their mappings back
        self._held: dict[int, _Held] = {}
        self._taking: dict[int, asyncio.Task[None]] = {}
        self._announced: set[int] = set()  # those that are held, or that other nodes have been told will be
        self._holders: dict[int, int] = {}  # of the files that other nodes hold
        self._questions, self._open_questions = itertools.count(), set[int]()
        self._news, self._logging = Wakeup(), asyncio.Lock()
        self._is_in_cut = False  # all nodes must then freeze the same model, so nothing may be logged
        self._sweeping: asyncio.Task[None] | None = None

    # For this node's processes.

    async def hold(self, file_id: int) -> int | None:
        """Returns minus an errno if the file cannot be held."""
        inode = self._replica.model.inodes[file_id]
        if self._exchange.nodes > 1 and any(is_library(name) for _, name in inode.links):  # the loader never asks
            self._context.fail(_LIBRARY.format(self._name(file_id)))
            return -errno.ENODEV
        if file_id not in self._held:
            if file_id not in self._taking:
                self._taking[file_id] = self._tasks.start(self._take(file_id))
            await asyncio.shield(self._taking[file_id])
        return None

    async def keep_for_mprotect(self, file_id: int) -> bool:
        """After `hold`. Returns False if the file has been let go again. `mprotect` takes no lock, unlike `mmap`."""
        async with self._logging:
            if held := self._held.get(file_id):
                held.is_for_mprotect = True
            return held is not None

    async def _take(self, file_id: int) -> None:
        replica, header = self._replica, self._replica.file_table.header
        with replica.pinned(file_id):
            if self._exchange.nodes > 1:
                await self._claims.forbid(file_id)
                while file_id in self._holders:
                    await self.recall(file_id)
                self._announced.add(file_id)
                self._exchange.flush(Holds(file_id))
                await self._exchange.settle()
                replica.entry(file_id).flags |= MAPPED
            self._content.unread.note_asked_for(file_id)
            await self._content.bring(file_id)
            held = _Held(max(time.time_ns(), header.latest_ns))
            replica.model.watched.setdefault(file_id, []).append(held.blocks.unknown)
            with open(await replica.open(file_id, os.O_RDONLY), "rb") as file:
                await held.blocks.begin(file.fileno())
            while file_id not in self._held:
                cuts = replica.fresh.cuts
                await self._preserve(file_id, 0, END)
                async with locked(replica, file_id, os.O_RDONLY) as fd:
                    if cuts == replica.fresh.cuts:
                        replica.verify(replica.model.inodes[file_id], fd)
                        self._held[file_id], replica.held[file_id] = held, held.blocks
                        replica.entry(file_id).flags |= HELD
                        del self._taking[file_id]
        self._sweeping = self._sweeping or self._tasks.start(self._sweep())

    async def look(self, file_id: int, start: int, end: int) -> None:
        """Before a process reads that range, which may be empty, or is shown the file's times."""
        if file_id in self._held:
            await self._log_between_cuts(file_id, 0, 0, may_let_go=False)
        elif file_id in self._holders:
            self._open_questions.add(question := next(self._questions))
            self._exchange.flush(AskedHolder(file_id, self._holders[file_id], question, start, end))
            await self._news.until(lambda: question not in self._open_questions)

    async def look_at_all_elsewhere(self) -> None:
        for file_id in list(self._holders):
            await self.look(file_id, 0, END)

    async def recall(self, file_id: int) -> None:
        """Before a process writes or maps the file. It never returns while the other node's mapping lasts."""
        if file_id in self._holders:
            await self.look(file_id, 0, 0)
        if (holder := self._holders.get(file_id)) is not None:
            self._refuse(file_id, holder)
            await self._news.until(lambda: file_id not in self._holders)

    def _refuse(self, file_id: int, other_node: int) -> None:
        context, cells = self._context, cells_of(self._context.launch.spec)
        nodes = (context.launch.nodes[node] for node in (context.node, other_node))
        here, there = ({index_at(slot, cells) for slot in node.ranks} for node in nodes)
        if here & there:
            context.need_whole_cells(f"its processes share {self._name(file_id)} through a mapping")
        else:
            context.fail(_AT_ONCE.format(self._name(file_id)))

    def _name(self, file_id: int) -> str:
        return readable(self._replica.model.path(file_id))

    # Between nodes.

    async def on_change(self, change: AboutHolding, origin: int) -> None:
        """The caller holds the lock on names."""
        replica, node = self._replica, self._context.node
        if isinstance(change, AskedHolder):
            if change.holder == node:
                self._tasks.start(self._answer(change, origin))
        elif isinstance(change, ToldByHolder):
            if change.asker == node:
                self._open_questions.discard(change.question)
        elif change.id not in replica.slots:
            self._holders.pop(change.id, None)
        elif isinstance(change, Holds):
            await self._give_way(change.id, origin)
        elif self._holders.pop(change.id, None) is not None:
            replica.entry(change.id).flags &= ~(HELD_ELSEWHERE | FOREIGN)
        self._news.notify()

    async def _give_way(self, file_id: int, holder: int) -> None:
        replica = self._replica
        replica.deferred.lay_out([file_id])
        self._holders[file_id], entry = holder, replica.entry(file_id)
        await replica.expect_no_reads(file_id)
        async with entry.lock:  # after this, no call that missed the flag is still under way
            entry.flags |= HELD_ELSEWHERE
        is_mapped = entry.flags & MAPPED and entry.inode in mapped_inodes(bytes(replica.root), to_write=False)
        if is_mapped or file_id in self._announced or replica.keeps_all_current:
            self._refuse(file_id, holder)
        else:
            entry.flags &= ~MAPPED
        self._exchange.flush()

    async def _answer(self, question: AskedHolder, asker: int) -> None:
        await self._log_between_cuts(question.id, question.start, question.end, may_let_go=True)
        self._exchange.flush(ToldByHolder(question.id, asker, question.question))

    # What was stored.

    async def _log_between_cuts(self, file_id: int, start: int, end: int, *, may_let_go: bool) -> None:
        while True:
            await self._news.until(lambda: not self._is_in_cut)
            async with self._logging:
                if not self._is_in_cut:
                    return await self._log(file_id, start, end, self._is_unmapped if may_let_go else lambda _: False)

    def _is_unmapped(self, inode: int) -> bool:
        return not self.is_restoring and inode not in self._mapped_for_writing()

    def _mapped_for_writing(self) -> set[int]:
        allowed = {self._replica.entry(each).inode for each, held in self._held.items() if held.is_for_mprotect}
        return mapped_inodes(bytes(self._replica.root), to_write=True, may_be_made_writable=allowed)

    async def _log(self, file_id: int, start: int, end: int, is_unmapped: Callable[[int], bool]) -> None:
        """A process maps a file only under its lock."""
        if not (held := self._held.get(file_id)):
            return
        replica = self._replica
        async with locked(replica, file_id, os.O_RDONLY) as fd:
            inode, entry = replica.model.inodes[file_id], replica.entry(file_id)
            if is_over := is_unmapped(entry.inode):
                start, end = 0, END
            status = replica.verify(inode, fd)
            if mtime_of(status) != entry.mtime_ns and not entry.unstamped:  # the kernel has seen a store
                time_ns = max(mtime_of(status), held.since_ns + 1)
                replica.take([Wrote(file_id, inode.size, inode.size, time_ns)], show=False)
                entry.note(status)
                replica.show(inode)
            if start < end:
                self._log_writes(file_id, held, await held.blocks.take_changed(fd, inode.sources, start, end))
            if is_over:
                entry.note(status)
                entry.flags &= ~HELD
                replica.show(inode)
                self._let_go(file_id)

    def _log_writes(self, file_id: int, held: _Held, changed: list[tuple[int, int]]) -> None:
        """The stores are older than this, so they move the file's time only if nothing else has."""
        replica, inode = self._replica, self._replica.model.inodes[file_id]
        if not changed:
            return
        has_time, mtime_ns = inode.mtime_set_ns > held.since_ns, inode.mtime_ns
        time_ns = inode.mtime_set_ns if has_time else max(time.time_ns(), held.since_ns + 1)
        replica.take([Wrote(file_id, low, high, time_ns) for low, high in changed], show=False)
        if has_time and inode.mtime_ns != mtime_ns:
            replica.take([Touched(file_id, time_ns, None, None, mtime_ns)], show=False)
        held.blocks.note_logged(changed)
        replica.show(inode)

    def _let_go(self, file_id: int) -> None:
        watched, unknown = self._replica.model.watched, self._replica.held.pop(file_id).unknown
        watched[file_id] = [each for each in watched[file_id] if each is not unknown]
        if not watched[file_id]:
            del watched[file_id]
        del self._held[file_id]
        self._announced.discard(file_id)
        self._exchange.flush(LetGo(file_id))

    async def _sweep(self) -> None:
        """A file that has been removed keeps its room for as long as it is held."""
        while self._held:
            await asyncio.sleep(_SWEEP_EVERY_S)
            if removed := [each for each in self._held if self._replica.model.inodes[each].is_nameless]:
                mapped = self._mapped_for_writing()
                for file_id in [each for each in removed if self._replica.entry(each).inode not in mapped]:
                    await self._log_between_cuts(file_id, 0, 0, may_let_go=True)
        self._sweeping = None

    async def log_all(self) -> None:
        for file_id in list(self._held):
            await self._log_between_cuts(file_id, 0, END, may_let_go=False)

    # A cut. The processes are parked.

    async def settle(self) -> None:
        self._is_in_cut = True
        async with self._logging:
            mapped = self._mapped_for_writing() if self._held else set()
            for file_id in list(self._held):
                await self._log(file_id, 0, END, lambda inode: inode not in mapped)

    async def set_aside(self) -> None:
        """Once the cut is frozen."""
        for file_id in list(self._held):
            await self._preserve(file_id, 0, END)

    def thaw(self) -> None:
        self._is_in_cut = False
        self._news.notify()
