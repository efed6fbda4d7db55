"""Keeps this node's replica in step with the others, and shows the ranks how far it is (native/files/stamp.h)."""

import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable, Mapping
from typing import TypeVar

from towline.host.tasks import Tasks, Wakeup
from towline.net.link import Link
from towline.pilot.contracts import NodeContext
from towline.pilot.files.coherence.content import Content
from towline.pilot.files.coherence.hub import Applied, Batch, Note, Settled
from towline.pilot.files.coherence.kept_current import KeptCurrent
from towline.pilot.files.coherence.relay import Relay, Routed
from towline.pilot.files.coherence.unfetched import Unfetched
from towline.pilot.files.coherence.wire import Wire, dial
from towline.pilot.files.replica.changes import (
    Change,
    Created,
    Dropped,
    Echo,
    NameChange,
    Removed,
    Resized,
    Touched,
    Wanted,
    Wrote,
    decode_changes,
    encode_changes,
)
from towline.pilot.files.replica.file_table import NO_SLOT, Doorbell
from towline.pilot.files.replica.replica import Preserve, Replica
from towline.pilot.files.replica.staging import Staged, Stager
from towline.protocol.gang import FilesStamp

MOST_EAGER_NODES = 8  # in a wider job, most nodes never use a given file, so it is not sent or made for them unasked
_PURPOSE = "files"
_BATCH_CHANGES = 256  # of at most 16 KiB each
_MAX_UNSETTLED_BYTES = 4 << 20  # beyond this the log is left to fill, and processes wait
_MAX_UNSETTLED_BYTES_OF_ALL = 64 << 20
_BATCHES_PER_REPORT = 16  # or one for each node, if that is more
_MOST_TO_FETCH = 8  # batches under way that each cost another node a round trip; more changes then gather in the log
_MOST_WITH_ROWS = 2  # likewise for batches with rows, which cost each node the same however many they have
_CHANGES_PER_TURN = 32  # of the lock on names, and of the event loop
_WRITES_AT_ONCE = 64  # to one file, which count as one change
_NAMES_AT_ONCE = 64  # of files that are made in one directory, or removed from it
_URGENT_PACE_S, _ALONE_PACE_S, _QUIET_PACE_S = 0.001, 0.02, 1.0
_QUIET_BATCHES_A_SECOND, _SLOWEST_PACE_S = 8, 20.0  # of all nodes together, since each node applies them all

_Naming = TypeVar("_Naming", Created, Removed)


class Exchange:
    def __init__(
        self, context: NodeContext, replica: Replica, content: Content, preserve: Preserve, tasks: Tasks
    ) -> None:
        self._context, self._replica, self._preserve, self._tasks = context, replica, preserve, tasks
        self._content, self.kept_current = content, KeptCurrent(replica, content)
        self.node, self.nodes = context.node, len(context.launch.nodes)
        self._inbox: asyncio.Queue[Note] = asyncio.Queue()  # bounded by _MAX_UNSETTLED_BYTES_OF_ALL
        self._arrived: deque[tuple[list[Change], Staged]] = deque()  # for the other nodes' batches in the inbox
        self._continuing: set[int] = set()  # the nodes whose last batch is not the end of what they flushed
        self._stager = Stager(replica)
        self._unfetched = Unfetched(replica)
        self._rung = asyncio.Event()
        replica.on_mended = self.ring
        self._unconfirmed: deque[list[Change]] = deque()
        self._header = replica.file_table.header
        self._header.node = self.node
        self._unsettled: deque[int] = deque()  # the size of each batch
        self._with_rows = deque[int](maxlen=_MOST_WITH_ROWS)  # for the last such flushes, `_sent` after each
        self._sent = self._count_sent = self._unsettled_bytes = 0
        self._progress, self._applied = Wakeup(), Wakeup()
        self._wires: dict[int, Wire] = {}
        self._relay = Relay(context.tree, self.node, context.launch.incarnation.epoch, self._send_to, self._receive)
        self._room_bytes = min(_MAX_UNSETTLED_BYTES, _MAX_UNSETTLED_BYTES_OF_ALL // self.nodes)
        self._dropped: list[int] = []  # for the next batch
        self._changes_in_turn, self._is_wide = 0, self.nodes > MOST_EAGER_NODES
        self._quiet_pace_s = min(max(_QUIET_PACE_S, self.nodes / _QUIET_BATCHES_A_SECOND), _SLOWEST_PACE_S)
        self._gathering: asyncio.Task[None] | None = None
        self._gathered_s = -math.inf  # when that began
        self._unshown: set[int] = set()  # directories whose new times processes have yet to be shown

    def start(self, on_note: Callable[[Note], None], on_change: Callable[[Change, int], Awaitable[None]]) -> None:
        """The two functions get the notes and changes that are not about names or content, in the hub's order."""
        self._on_note, self._on_change = on_note, on_change
        self._tasks.start(self._watch_log())
        if self.nodes == 1:
            return
        self._tasks.start(self._read_inbox())
        relay = self._relay
        self._wires = {child: Wire(relay.pass_up) for child in relay.children}
        self._context.peers.listen(_PURPOSE, self._accept)
        if relay.parent is not None:
            self._wires[relay.parent] = Wire(relay.pass_down)
            self._tasks.start(self._stay_connected(relay.parent))

    async def close(self) -> None:
        for wire in self._wires.values():
            wire.close()
        await self._stager.close()

    async def _accept(self, node: int, link: Link) -> None:
        await self._wires[node].carry(link)

    async def _stay_connected(self, parent: int) -> None:
        while True:
            await self._wires[parent].carry(await dial(self._context.peers, parent, _PURPOSE))
            await asyncio.sleep(0.02)

    def _send_to(self, neighbour: int, note: Routed) -> None:
        self._wires[neighbour].send(note)

    def _receive(self, note: Note) -> None:
        if isinstance(note, Batch) and note.origin != self.node:
            changes = decode_changes(note.changes)
            self._arrived.append((changes, self._stager.stage([] if self._is_wide else changes)))
        self._inbox.put_nowait(note)

    def send(self, note: Note) -> None:
        self._relay.pass_up(self.node, note)

    # Outwards.

    def ring(self) -> None:
        self._rung.set()

    def _ring_for_outbox(self) -> None:
        """In a wide job, writes that no message waits for keep their pace, or one node's batch would set off all."""
        outbox = self._replica.outbox
        may_wait = self._quiet_pace_s > _QUIET_PACE_S and self._header.changes == self._count_sent
        if outbox and not (may_wait and len(outbox) < _BATCH_CHANGES and all(type(each) is Wrote for each in outbox)):
            self.ring()

    async def _watch_log(self) -> None:
        """Sleeps until a process rings. While changes keep coming, only those that messages wait for may ring."""
        header, loop = self._replica.file_table.header, asyncio.get_running_loop()
        while True:
            await self._rung.wait()
            self._rung.clear()
            await self.wait_for_room()
            await self._progress.until(lambda: len(self._unfetched.sent) < _MOST_TO_FETCH and not self._is_ahead)
            header.doorbell = Doorbell.IF_URGENT
            if self.flush():
                timer = loop.call_later(_ALONE_PACE_S if self.nodes == 1 else self._quiet_pace_s, self.ring)
                await asyncio.sleep(_URGENT_PACE_S)
                await self._rung.wait()
                timer.cancel()
            else:
                header.doorbell = Doorbell.ALWAYS
                await asyncio.sleep(0)  # a system call, after which a process either sees the doorbell or has logged
                self.flush()

    @property
    def _is_ahead(self) -> bool:
        return len(self._with_rows) == _MOST_WITH_ROWS and self._with_rows[0] > self._sent - len(self._unsettled)

    async def wait_for_room(self) -> None:
        await self._progress.until(lambda: self._unsettled_bytes < self._room_bytes)

    def report_dropped(self, file_id: int) -> None:
        """Once every node has done so, each gets the change `Dropped`."""
        self._dropped.append(file_id)
        self.ring()

    def flush(self, *more: Change) -> bool:
        """Sends all that has been logged so far, then `more`. Returns whether there was anything."""
        count = self._header.changes  # read first: a process counts a change after it has logged it
        self._replica.drain()
        changes, self._replica.outbox = [*self._replica.outbox, *more], []
        if self.nodes > 1 and (changes or self._dropped or count > self._count_sent):
            for at in range(0, len(changes) or 1, _BATCH_CHANGES):
                self._unconfirmed.append(batch := changes[at : at + _BATCH_CHANGES])
                encoded = encode_changes(batch)
                self._unsettled.append(len(encoded))
                self._unsettled_bytes += len(encoded)
                self._sent += 1
                if at + _BATCH_CHANGES < len(changes):
                    self.send(Batch(self.node, self._count_sent, encoded, continued=True))
                else:
                    self.send(Batch(self.node, count, encoded, dropped=self._dropped))
            self._count_sent, self._dropped = count, []
            self._unfetched.on_sent(changes, self._sent)
            if any(isinstance(change, Wrote) and change.rows for change in changes):
                self._with_rows.append(self._sent)
        return bool(changes)

    async def settle(self) -> None:
        """Returns once every node has applied all that this one has done so far."""
        self.flush()
        sent = self._sent
        await self._progress.until(lambda: self._sent - len(self._unsettled) >= sent)

    async def round_trip(self) -> None:
        """As `settle`. By then this node has also applied what the others had sent, and they what it had applied."""
        self.flush(Echo(0))
        await self.settle()

    async def gather(self) -> None:
        """For the job's owner, who is to be about a second behind also in a wide job. A silent node is not awaited."""
        if self._quiet_pace_s <= _QUIET_PACE_S or not (self._wires and self._replica.is_laid_out):
            return
        now_s = asyncio.get_running_loop().time()
        if not self._gathering or (self._gathering.done() and now_s > self._gathered_s + _QUIET_PACE_S):
            self.flush(Wanted(0))
            self._gathering, self._gathered_s = self._tasks.start(self.settle()), now_s
        await asyncio.wait([self._gathering], timeout=max(self._gathered_s + _QUIET_PACE_S - now_s, 0))

    async def wait_until_fetched(self, file_id: int, start: int, end: int) -> None:
        if self._unfetched.overlaps(file_id, start, end):
            await self.round_trip()

    def stamp(self) -> FilesStamp:
        return FilesStamp(node=self.node, changes=self._header.changes, batches=self._header.batches_begun)

    # Inwards.

    async def await_stamp(self, stamp: FilesStamp) -> None:
        header = self._header
        if stamp.node != self.node:
            await self._applied.until(
                lambda: header.changes_applied[stamp.node] >= stamp.changes and header.batches_applied >= stamp.batches
            )

    async def _read_inbox(self) -> None:
        header, reported, is_awaited = self._header, 0, False  # nobody waits for a report of this node's own batches
        while True:
            is_due = header.batches_applied - reported >= max(_BATCHES_PER_REPORT, self.nodes)
            if is_due or (is_awaited and self._inbox.empty()):
                reported, is_awaited = header.batches_applied, False
                self.send(Applied(reported, self.node))
            note = await self._inbox.get()
            if isinstance(note, Settled):
                self._unsettled_bytes -= self._unsettled.popleft()
                await self._unfetched.on_settled(self._sent - len(self._unsettled))
                self._progress.notify()
                self._ring_for_outbox()
            elif isinstance(note, Batch):
                header.batches_begun += 1
                if note.origin == self.node:
                    self._replica.confirm(self._unconfirmed.popleft())
                else:
                    await self._apply(note)
                    is_awaited = True
                for file_id in note.dropped:
                    await self._on_change(Dropped(file_id), note.origin)
                header.changes_applied[note.origin] = note.count
                header.batches_applied += 1
                self._applied.notify()
                self._replica.early_bytes.release()
                self._ring_for_outbox()  # applying the batch has drained this node's log
            else:
                self._on_note(note)

    async def _apply(self, batch: Batch) -> None:
        """A batch may show a write before a change that came first, so readers wait for the files that it touches."""
        changes, staged = self._arrived.popleft()
        await staged.ready()
        if self.nodes > 2:
            await self._unfetched.on_applied(changes)
        self._header.applying_from = self._header.applying_from or self._replica.file_table.stamp()
        todo = deque(changes)
        self._changes_in_turn += len(todo)
        while todo:
            self._replica.drain()  # most of the work, without keeping the processes out
            async with self._replica.file_table.names:
                self._replica.drain()
                must_catch_up = await self._apply_some(todo, staged, batch.origin)
                self._show_directories()
            if must_catch_up or not todo:
                await self.kept_current.catch_up()
            if todo or self._changes_in_turn >= _CHANGES_PER_TURN:
                self._changes_in_turn = 0
                await asyncio.sleep(0)
        self._continuing.add(batch.origin) if batch.continued else self._continuing.discard(batch.origin)
        if not self._continuing:
            self._header.applying_from = 0

    async def _apply_some(self, todo: deque[Change], staged: Staged, origin: int) -> bool:
        """True if the next change must wait for content."""
        replica = self._replica
        leave = max(len(todo) - _CHANGES_PER_TURN, 0)
        while len(todo) > leave:
            if self.kept_current.must_come_before(todo[0]):
                return True
            change = todo.popleft()
            if self._apply_if_deferred(change, origin):
                continue
            self._show_directories()
            if isinstance(change, Created) and staged.holds(change):
                staged.place(_take_neighbours(change, todo, staged.holds, staged.writes), origin)
            elif isinstance(change, Removed) and self._is_of_file(change):
                replica.remove_files(_take_neighbours(change, todo, self._is_of_file, {}))
            elif isinstance(change, NameChange):
                await replica.apply_names(change)
            elif change is staged.writes.get(change.id):
                continue
            elif isinstance(change, (Wrote, Resized)):
                await replica.apply_content([change, *self._take_further_writes(change, todo)], origin, self._preserve)
                self._content.note_written(change.id, origin)
                self.kept_current.on_applied(change)
            elif isinstance(change, Touched):
                await replica.apply_touch(change)
            elif isinstance(change, Wanted):
                self.flush()
            else:
                await self._on_change(change, origin)
        return False

    def _apply_if_deferred(self, change: Change, origin: int) -> bool:
        replica = self._replica
        if self._is_wide and isinstance(change, Created) and replica.may_defer(change):
            replica.create_deferred(change)
            self._unshown.add(change.parent)
        elif isinstance(change, (Wrote, Resized)) and replica.slots.get(change.id) == NO_SLOT:
            replica.change_deferred(change, origin)
            self._content.note_written(change.id, origin)
        else:
            return False
        return True

    def _show_directories(self) -> None:
        while self._unshown:
            self._replica.show(self._replica.model.inodes[self._unshown.pop()])
        self._replica.note_latest()

    def _is_of_file(self, change: Change) -> bool:
        return not self._replica.is_directory(change.id)

    def _take_further_writes(self, change: Wrote | Resized, todo: deque[Change]) -> list[Wrote]:
        writes: list[Wrote] = []
        if isinstance(change, Wrote) and todo and todo[0].id == change.id and not self.kept_current.includes(change.id):
            while todo and len(writes) < _WRITES_AT_ONCE and isinstance(write := todo[0], Wrote):
                if write.id != change.id:
                    break
                writes.append(write)
                todo.popleft()
        return writes


def _take_neighbours(
    first: _Naming, todo: deque[Change], is_alike: Callable[[Change], bool], included: Mapping[int, Change]
) -> list[_Naming]:
    """`first` and the changes like it that follow in its directory. Those `included` in them, by file, are dropped."""
    run, kind = [first], type(first)
    while todo and len(run) < _NAMES_AT_ONCE:
        if isinstance(change := todo[0], kind) and change.parent == first.parent and is_alike(change):
            run.append(change)
        elif change is not included.get(change.id):
            break
        todo.popleft()
    return run
