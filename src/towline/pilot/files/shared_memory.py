"""Notices that a rank misses a file in /dev/shm which a rank on another node has made.

On one machine it would have found the file. A rank that goes on to make its own, as `cp` does after a look, has missed
nothing, so it is given some time for that. No cut is taken meanwhile. An open that creates the file, but would not
have emptied it, misses it too: that counts once the rank reads its blank one.

A process that lists /dev/shm is shown such files too, by way of empty ones of their size in the run directory. If
it removes one, the maker's node removes the real file and says so, so that only one of several ranks succeeds.

`rm -f` cannot fail, so a script either relies on what it has seen before, or tidies up as if it had its node to itself.
After a test of the name, it is like `rm`. Otherwise the name leaves all listings, but its maker can still use the file.
If it names a file of its own node too, or that has had one of a like name, it tidies up, and no other node notices.
"""

import asyncio
import contextlib
import os
import re
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from towline.host.tasks import Tasks
from towline.pilot.contracts import CannotCut, NodeContext
from towline.pilot.files.changes import RemovedInMemory, SoughtInMemory
from towline.pilot.files.exchange import Exchange
from towline.pilot.files.outside import Outside, two_ranks_use
from towline.pilot.image.node_objects import SHARED_MEMORY_DIR, NodeObjects

PATIENCE_S = 60.0
_MOST_NAMES = 10_000
_ELSEWHERE, _UNLISTED = "elsewhere", "unlisted"  # in native/files/outside.c
_NO_NODE = -1


def _stem(path: bytes) -> list[bytes]:
    """The first word of its name, by which a glob would find it among its like."""
    return re.findall(rb"[a-zA-Z]+", os.path.basename(path))[:1]


class SharedMemory:
    def __init__(self, context: NodeContext, outside: Outside, exchange: Exchange, tasks: Tasks) -> None:
        self._fail, self._outside, self._exchange, self._tasks = context.fail, outside, exchange, tasks
        self._objects = NodeObjects(context.run_dir)
        self._elsewhere, self._unlisted = context.run_dir / _ELSEWHERE, context.run_dir / _UNLISTED
        self._listing = asyncio.Lock()
        self._listed: dict[bytes, SoughtInMemory] | None = None  # the other nodes' files, while they are asked for
        self._shown: set[str] = set()
        self._tested: set[str] = set()  # those of `_shown` that a process has then found by name
        self._sought: set[bytes] = set()
        self._missed: set[bytes] = set()
        self._blank: dict[bytes, None] = {}  # made by an open that would have kept the content, and never written
        self._own: dict[bytes, int] = {}  # when this node's ranks last made or removed each name
        self._only_hidden: set[bytes] = set()  # those of `_own` where that was the removal of a stand-in
        self._removing: list[tuple[bytes, int]] = []  # paths and threads, until the other nodes have answered
        self._removers: dict[bytes, int] = {}  # the thread for which each was removed, until that removes the stand-in

    @property
    def shown(self) -> list[bytes]:
        """The names that a process may have got from a listing, and may still use after a move."""
        return [os.fsencode(name) for name in self._shown if (self._elsewhere / name).exists()]

    @property
    def tested(self) -> list[bytes]:
        return list(map(os.fsencode, self._tested & self._shown))

    @property
    def unlisted(self) -> list[bytes]:
        """This node's files that `rm -f` on another has taken out of the listings."""
        return os.listdir(bytes(self._unlisted)) if self._unlisted.exists() else []

    def inherit_marks(self, tested: Sequence[bytes], unlisted: Sequence[bytes]) -> None:
        self._tested.update(map(os.fsdecode, tested))
        for name in unlisted:
            self._unlist(name)

    def inherit(self, shown: Sequence[bytes]) -> None:
        """Any use of a stand-in asks the other nodes, so one whose file is gone does no harm."""
        for stand_in in map(self._stand_in, shown):
            self._elsewhere.mkdir(exist_ok=True)
            stand_in.touch()
            self._shown.add(stand_in.name)

    def note_changed(self, path: bytes, time_ns: int = 0) -> None:
        if self._outside.is_one_ranks(path):
            self._own[path] = time_ns or time.time_ns()
            if path not in self._blank:
                self._missed.discard(path)
            self._only_hidden.add(path) if time_ns else self._only_hidden.discard(path)
            self.list_again(path)
            if len(self._own) > _MOST_NAMES:
                del self._own[oldest := next(iter(self._own))]
                self._only_hidden.discard(oldest)

    def note_made_blank(self, path: bytes) -> None:
        if self._outside.is_one_ranks(path) and (path not in self._own or path in self._blank):
            if path not in self._blank:  # a look that came before has missed nothing
                self._missed.discard(path)
            self._blank[path] = None
            if len(self._blank) > _MOST_NAMES:
                del self._blank[next(iter(self._blank))]

    def note_filled(self, path: bytes) -> None:
        if path in self._blank:
            del self._blank[path]
            self._missed.discard(path)

    async def on_empty_read(self, path: bytes) -> None:
        if path in self._blank and path not in self._missed:
            await self._seek(path)

    def list_again(self, path: bytes) -> None:
        self._unlisted_mark(path).unlink(missing_ok=True)

    def _unlist(self, path: bytes) -> None:
        self._unlisted.mkdir(exist_ok=True)
        self._unlisted_mark(path).touch()

    def _unlisted_mark(self, path: bytes) -> Path:
        return self._unlisted / os.fsdecode(os.path.basename(path))

    def note_tested(self, inode: int) -> None:
        """A process has looked by name for the stand-in with this inode."""
        with os.scandir(self._elsewhere) as stand_ins:
            self._tested.update(each.name for each in stand_ins if each.inode() == inode)

    async def on_not_found(self, path: bytes) -> None:
        """Returns once every other node has said whether it has the file."""
        if self._outside.is_one_ranks(path) and path not in self._own:
            await self._seek(path)

    async def _seek(self, path: bytes) -> None:
        self._sought.add(path)
        self._exchange.flush(SoughtInMemory(0, path))
        await self._exchange.settle()
        self._sought.discard(path)

    async def list_elsewhere(self) -> None:
        async with self._listing:
            self._forget_removers()
            self._listed = {}
            self._exchange.flush(SoughtInMemory(0, SHARED_MEMORY_DIR))
            await self._exchange.settle()
            listed, self._listed = self._listed, None
            self._elsewhere.mkdir(exist_ok=True)
            changed_ns = self._elsewhere.stat().st_mtime_ns
            for name in self._shown - set(os.listdir(self._elsewhere)):  # a process has removed it
                self.note_changed(os.path.join(SHARED_MEMORY_DIR, os.fsencode(name)), changed_ns)
            # On one machine, a change here would have replaced or removed a file that was made before it.
            newer = (path for path, answer in listed.items() if answer.made_ns >= self._own.get(path, 0))
            shown = (path for path in newer if path not in self._removers and not os.path.lexists(path))
            sizes = {os.fsdecode(os.path.basename(path)): listed[path].size_bytes for path in shown}
            gone, self._shown = self._shown - sizes.keys(), set(sizes)
            self._tested &= self._shown
            for name in gone:
                (self._elsewhere / name).unlink(missing_ok=True)
            for name, size_bytes in sizes.items():
                with (self._elsewhere / name).open("ab") as file:
                    file.truncate(size_bytes)

    async def remove_by_force(self, path: bytes, thread: int, words: Sequence[bytes]) -> bool:
        """As `remove_elsewhere`, for an `rm -f` with these arguments."""
        others = {os.path.join(SHARED_MEMORY_DIR, word) for word in words} - {path}
        own = (self._own.keys() - self._only_hidden) | {made for _, made in self._objects.made()}
        if not own.isdisjoint(others) or _stem(path) in map(_stem, own - {path}):
            return True
        if self._stand_in(path).name in self._tested or path in self._removers:
            return await self.remove_elsewhere(path, thread)
        self._exchange.flush(RemovedInMemory(0, path, _NO_NODE, is_answer=True))
        await self._exchange.settle()
        return True

    async def remove_elsewhere(self, path: bytes, thread: int) -> bool:
        """Whether the thread may remove the stand-in. One that has missed the answer asks again, and gets the same."""
        self._removing.append((path, thread))
        try:
            async with self._listing:
                self._forget_removers()
                if path not in self._removers and self._stand_in(path).exists():  # or the thread has given up
                    self._exchange.flush(RemovedInMemory(0, path, self._exchange.node))
                    await self._exchange.settle()
                if path not in self._removers:
                    self._drop_stand_in(path)
                return self._removers.get(path) == thread
        finally:
            self._removing.remove((path, thread))

    def on_removed(self, change: RemovedInMemory) -> None:
        path = change.path
        if change.is_answer and change.asker == self._exchange.node:
            self._removers[path] = self._removing[0][1]  # the lock is taken in that order
            self._shown.discard(self._stand_in(path).name)
        elif change.asker == _NO_NODE and any(path == made for _, made in self._objects.made()):
            self._unlist(path)
        elif not change.is_answer and any(path == made for _, made in self._objects.made()):
            with contextlib.suppress(OSError):  # a rank here was first
                os.unlink(path)
                self._own.pop(path, None)
                self.list_again(path)
                self._exchange.flush(RemovedInMemory(0, path, change.asker, is_answer=True))

    def _stand_in(self, path: bytes) -> Path:
        return self._elsewhere / os.fsdecode(os.path.basename(path))

    def _drop_stand_in(self, path: bytes) -> None:
        self._stand_in(path).unlink(missing_ok=True)
        self._shown.discard(self._stand_in(path).name)

    def _forget_removers(self) -> None:
        for path, thread in list(self._removers.items()):
            if not (self._stand_in(path).exists() and os.path.exists(f"/proc/{thread}")):
                self._drop_stand_in(path)
                del self._removers[path]

    def _answers(self) -> Iterator[SoughtInMemory]:
        for _, path in self._objects.made():
            with contextlib.suppress(OSError):  # removed meanwhile
                if self._outside.is_one_ranks(path) and not self._unlisted_mark(path).exists():
                    yield SoughtInMemory(0, path, True, os.path.getsize(path), made_ns=self._own.get(path, 0))

    def on_change(self, change: SoughtInMemory) -> None:
        path = change.path
        if change.is_answer and self._listed is not None:
            self._listed[path] = change
        if path == SHARED_MEMORY_DIR:
            self._exchange.flush(*self._answers())
        elif not change.is_answer and os.path.lexists(path) and self._objects.has_made(None, path):
            answer = SoughtInMemory(0, path, is_answer=True)
            with contextlib.suppress(OSError):  # removed meanwhile
                answer.size_bytes = os.lstat(path).st_size
            self._exchange.flush(answer)
        elif change.is_answer and path in self._sought and path not in self._missed and self._lacks(change):
            self._missed.add(path)
            self._tasks.start(self._fail_unless_made(path))

    def _lacks(self, answer: SoughtInMemory) -> bool:
        return answer.size_bytes > 0 if answer.path in self._blank else answer.path not in self._own

    async def _fail_unless_made(self, path: bytes) -> None:
        await asyncio.sleep(PATIENCE_S)
        if path in self._missed:
            self._fail(two_ranks_use(path))

    def check(self, *, final: bool) -> None:
        self._forget_removers()
        if (self._removing or self._removers) and not final:  # restored, it would find no file, and nobody had won it
            raise CannotCut("a process is removing another node's file in /dev/shm")
        for path in self._missed:
            if not final:
                raise CannotCut(two_ranks_use(path))
            self._fail(two_ranks_use(path))
