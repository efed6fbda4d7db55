"""Lists and reads a job's files: from its lead proxy while it runs, and from what is committed otherwise."""

import asyncio
import contextlib
import os
import re
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass
from typing import Any, Literal

from towline.client.replay import Replay
from towline.client.session import Session
from towline.client.snapshots import at_newest, open_snapshot
from towline.net.channel import Channel
from towline.protocol.base import Endpoint, Incarnation, JobId, Refusal
from towline.protocol.jobs import ENDED, JobStatus
from towline.protocol.looking import MAX_LISTED, MAX_READ_BYTES, FilePiece, Holding, Listed, ListFiles, ReadFile
from towline.protocol.looks import GetLooks, Look, Looks
from towline.protocol.stacks import NO_STACKS, GetStacks, Stack
from towline.store.api import Reader
from towline.store.tree import Directory, File, Symlink, is_within, read_tree
from towline.store.tree_content import StoredContent
from towline.store.tree_namespace import Named, Namespace

_ANSWERS = ("no_such_file", "changed", NO_STACKS)  # refusals that do not mean that the incarnation has gone
_ANSWER_S, _POLL_S = 30.0, 0.5
_OVERLAP_BYTES = 256  # read again each time, to notice a file that has been written anew
_IS_NO_LINE = re.compile(rb"[\0\r]")  # binary data or a progress bar, for whose line end it is no use waiting

Tell = Callable[[str], object]


@dataclass
class FileStatus:
    name: str
    kind: Literal["file", "directory", "link"]
    size_bytes: int
    modified_at: float  # Unix time
    target: str | None  # of a link
    # Whether the output or the newest checkpoint has the file in this state. If not, a restart would undo the change.
    counted: bool


def committed_name(job: JobStatus) -> str:
    """Describes, for a message, the version of the job's files that `fetch` would write."""
    if not job.snapshot:
        return "its inputs"
    if job.state == "completed":
        return "its output"
    return (
        f"checkpoint {job.checkpoints[-1].number}" if job.checkpoints and not job.partial else "its files as they stood"
    )


class _Committed:
    def __init__(self, job: JobStatus, reader: Reader, files: Namespace) -> None:
        self.job, self._content, self._files = job, StoredContent([reader]), files

    def find(self, path: bytes) -> tuple[bytes, Named | None]:
        real = self._files.resolve(os.path.join(self._files.directory, path))
        entry = Directory(b"") if real == self._files.directory else self._files.entries.get(real)
        return real, entry if self._files.travels(real) else None

    def is_in_dataset(self, path: bytes) -> bool:
        """No checkpoint shows such a file, and it cannot change."""
        real = os.fsdecode(self.find(path)[0])
        return any(is_within(real, top) for each in self.job.datasets for top in each.paths)

    def missing(self, path: bytes) -> Refusal:
        if not self.is_in_dataset(path):
            return _missing(self.job, path)
        return Refusal(f"{os.fsdecode(path)} lies in a dataset, which only a running job shows", "no_such_file")

    def listing(self, path: bytes) -> list[Listed] | None:
        real, entry = self.find(path)
        if not isinstance(entry, Directory):
            return [_listed(os.path.basename(path), entry)] if entry else None
        return [_listed(name, self._files.entries[real + b"/" + name]) for name in sorted(self._files.names_in(real))]

    async def read(self, path: bytes, offset: int, _: Holding = "none") -> FilePiece:
        if not isinstance(file := self.find(path)[1], File):
            raise Refusal(f"{os.fsdecode(path)} is a directory", "no_such_file") if file else self.missing(path)
        data = await self._content.read(file, offset, offset + MAX_READ_BYTES)
        return FilePiece(data=data, size_bytes=file.size_bytes, mtime_ns=file.mtime_ns)


@contextlib.asynccontextmanager
async def _committed(session: Session, job: JobStatus) -> AsyncIterator[_Committed]:
    """The result has the job's new status, if its checkpoint has just been replaced."""
    async with contextlib.AsyncExitStack() as stack:

        async def opened(job: JobStatus) -> _Committed:
            assert job.inputs
            reader, tree = session.store.reader(job.inputs.sites), job.inputs.root
            if job.snapshot:
                reader, snapshot = await stack.enter_async_context(open_snapshot(session, job))
                tree = snapshot.files
            return _Committed(job, reader, Namespace(await read_tree(reader, tree)))

        yield (await at_newest(session, job, opened))[1]


class Gone(Exception):
    """The incarnation cannot be asked."""


class Live:
    def __init__(self, session: Session, job: JobStatus, lead: Endpoint | None = None) -> None:
        self._session, self._job, self._lead = session, job, lead or job.lead
        self._channel: Channel | None = None
        self._incarnation = Incarnation(job.id, job.incarnations[-1].epoch if job.incarnations else 0)

    async def listing(self, path: bytes) -> list[Listed]:
        listed: list[Listed] = []
        while True:
            request = ListFiles(incarnation=self._incarnation, path=path, after=listed[-1].name if listed else b"")
            listed += (page := await self._ask(request, list[Listed]))
            if len(page) < MAX_LISTED:
                return listed

    async def read(self, path: bytes, offset: int, holding: Holding = "none") -> FilePiece:
        request = ReadFile(incarnation=self._incarnation, path=path, offset=offset, holding=holding)
        piece: FilePiece = await self._ask(request, FilePiece)
        return piece

    async def looks(self) -> list[Look] | None:
        answer: Looks | None = await self._ask(GetLooks(incarnation=self._incarnation), Looks | None)
        return answer.looks if answer else None

    async def stacks(self) -> list[Stack]:
        return list(await self._ask(GetStacks(incarnation=self._incarnation), list[Stack]))

    async def _ask(self, request: ListFiles | ReadFile | GetLooks | GetStacks, reply: Any) -> Any:
        if self._lead is None or self._job.state in ENDED:
            raise Gone
        try:
            async with asyncio.timeout(_ANSWER_S):
                self._channel = self._channel or Channel(await self._session.network.dial(self._lead, role="proxy"))
                return await self._channel.call(request, reply)
        except (OSError, Refusal) as error:
            raise error if isinstance(error, Refusal) and error.code in _ANSWERS else Gone from None

    def close(self) -> None:
        if self._channel:
            self._channel.close()


async def read_stacks(session: Session, name: JobId) -> list[Stack]:
    job = await session.job(name)
    with contextlib.closing(Live(session, job)) as live, contextlib.suppress(Gone):
        return await live.stacks()
    if job.lead and job.state not in ENDED:
        raise Refusal(f"not all nodes of job {job.id} have answered. See `towline status {job.id}`, and try again")
    raise Refusal(f"job {job.id} has no processes, since its state is {job.state}")


async def list_files(session: Session, name: JobId, path: bytes, tell: Tell) -> list[FileStatus]:
    async with _committed(session, await session.job(name)) as committed:
        job, saved = committed.job, committed.listing(path)
    with contextlib.closing(Live(session, job)) as live:
        try:
            listed = await live.listing(path)
        except Gone:
            _say_what_is_shown(job, tell)
            if saved is None:
                raise committed.missing(path) from None
            listed = saved
    saved_by_name = {each.name: each for each in (listed if committed.is_in_dataset(path) else saved or ())}
    return [_status(each, saved_by_name.get(each.name)) for each in listed]


async def read_file(session: Session, name: JobId, path: bytes, tell: Tell) -> AsyncIterator[bytes]:
    async with _committed(session, await session.job(name)) as committed:
        job = committed.job
        with contextlib.closing(Live(session, job)) as live:
            source: Live | _Committed = live
            try:
                piece = await live.read(path, 0, "open")
            except Gone:
                _say_what_is_shown(job, tell)
                source, piece = committed, await committed.read(path, 0)
            saved = committed.find(path)[1]
            stamp = (saved.size_bytes, saved.mtime_ns) if isinstance(saved, File) else None
            if stamp != (piece.size_bytes, piece.mtime_ns) and not committed.is_in_dataset(path):
                tell(f"{os.fsdecode(path)} has changed since {committed_name(job)}, so this has not counted yet")
            try:
                async for data in read_whole(source, path, piece):
                    yield data
            except Gone:
                raise Refusal(f"job {job.id} stopped or moved during the reading: try again") from None


async def read_whole(source: Live | _Committed, path: bytes, first: FilePiece) -> AsyncIterator[bytes]:
    """Yields the version of the file that `first` is the start of, or raises Refusal."""
    piece, offset, end = first, 0, first.size_bytes
    while piece.data:
        yield piece.data[: end - offset]
        if (offset := offset + len(piece.data)) >= end:
            return
        piece = await source.read(path, offset, "go on")
    if offset < end:
        raise Refusal(f"the job overwrote {os.fsdecode(path)} while it was being read: try again", "changed")


class FileFollower:
    """Yields a file from its start, and then as it grows, until the job has ended.

    After a restart the file is read again, and shown from the first line that differs. A file that is written anew is
    shown from its start, unless it begins with all that has been shown.
    """

    def __init__(self, session: Session, path: bytes, tell: Tell) -> None:
        self._session, self._path, self._tell = session, path, tell
        self._replay, self._overlap = Replay(), b""
        self._epoch: int | None = None  # in which the replay is being read
        self._version: tuple[int, int] | None = None
        self._is_anew = False  # it is being read again because the job has rewritten it
        self._was_rewritten = False
        self._ends_line = True  # whether what has been shown does
        self._has_existed = False

    async def follow(self, name: JobId) -> AsyncIterator[bytes]:
        job, shown = await self._session.job(name), None
        if job.state not in ENDED:
            self._tell(
                f"job {job.id} is {job.state}: what it has written since its last checkpoint has not counted yet"
            )
        while True:
            epoch = job.incarnations[-1].epoch if job.incarnations else 0
            with contextlib.closing(Live(self._session, job)) as live, contextlib.suppress(Gone):
                while True:
                    async for data in self._news(live, epoch):
                        yield data
                    await asyncio.sleep(_POLL_S)
            if job.state in ENDED or (job.snapshot and job.snapshot != shown and not job.lead):
                async with _committed(self._session, job) as committed:
                    async for data in self._saved_news(committed):
                        yield data
                job, shown = committed.job, committed.job.snapshot
            if job.state in ENDED:
                break
            await asyncio.sleep(_POLL_S)
            with contextlib.suppress(ConnectionError):
                job = await self._session.job(job.id)
            if epoch and job.incarnations[-1].epoch != epoch:
                self._tell(f"job {job.id} has restarted; what it writes again is not shown twice")
        if not self._has_existed:
            raise _missing(job, self._path)
        is_whole = job.state == "completed" and committed.find(self._path)[1] is not None
        if data := self._shown(self._replay.end() if is_whole else self._replay.take(b"", last=True)):
            yield data

    def _saved_news(self, committed: _Committed) -> AsyncIterator[bytes]:
        job = committed.job
        if job.state == "completed" or job.partial:
            return self._news(committed, job.incarnations[-1].epoch if job.incarnations else 0, is_final=True)
        epoch = job.checkpoints[-1].epoch if job.checkpoints else 0
        # A checkpoint may be older than what has been shown. Then it can only add to that.
        is_older = self._epoch is not None and epoch <= self._epoch
        return self._news(committed, self._epoch if is_older else epoch, only_adds=is_older)

    async def _news(
        self, source: Live | _Committed, epoch: int | None, *, is_final: bool = False, only_adds: bool = False
    ) -> AsyncIterator[bytes]:
        """Yields what is new since the last call."""
        may_be_anew = is_final and self._replay.offset <= MAX_READ_BYTES  # the last change may have been missed
        while piece := await self._read(source):
            if epoch != self._epoch:
                self._epoch, self._version, may_be_anew = epoch, piece.version, False
                self._rewind(is_anew=False)
                continue
            is_replaced = piece.version not in (None, self._version)
            if is_replaced or may_be_anew or not piece.data.startswith(self._overlap):
                if only_adds:
                    return
                self._version, may_be_anew = piece.version or self._version, False
                self._was_rewritten = self._was_rewritten or not is_final
                self._rewind(is_anew=True)
                continue
            fresh = piece.data[len(self._overlap) :]
            self._overlap, is_all = piece.data[-_OVERLAP_BYTES:], self._replay.offset + len(fresh) >= piece.size_bytes
            data = self._replay.take(fresh)
            if is_all and not self._is_log():
                data += self._replay.take(b"", last=True)
            if self._is_anew and (self._replay.take_withdrawn() or (is_all and self._replay.is_behind)):
                self._tell(f"{os.fsdecode(self._path)} has been written anew, and is shown from its start")
                self._replay = Replay()
                self._rewind(is_anew=False)
                continue
            self._is_anew &= self._replay.is_behind
            if data := self._shown(data):
                yield data
            if is_all or not fresh:
                return

    def _is_log(self) -> bool:
        """Then an unfinished line waits for its end, since a restart might give it another."""
        unfinished = self._overlap.rpartition(b"\n")[2]
        return self._replay.has_lines and not self._was_rewritten and not _IS_NO_LINE.search(unfinished)

    async def _read(self, source: Live | _Committed) -> FilePiece | None:
        try:
            piece = await source.read(self._path, self._replay.offset - len(self._overlap))
        except Refusal as refusal:
            if refusal.code != "no_such_file":
                raise
            return None
        self._has_existed = True
        return piece

    def _rewind(self, *, is_anew: bool) -> None:
        self._replay.rewind()
        self._overlap, self._is_anew = b"", is_anew

    def _shown(self, data: bytes) -> bytes:
        if self._replay.take_withdrawn():
            self._tell(
                f"since the restart, {os.fsdecode(self._path)} differs from what was shown. It is shown from the first"
                " line that differs"
            )
            data = b"\n" * (not self._ends_line) + data
        self._ends_line = data.endswith(b"\n") if data else self._ends_line
        return data


def _say_what_is_shown(job: JobStatus, tell: Tell) -> None:
    if job.state != "completed":
        how = "has failed" if job.state == "failed" else "cannot be reached" if job.lead else f"is {job.state}"
        tell(f"job {job.id} {how}, so this shows {committed_name(job)}")


def _missing(job: JobStatus, path: bytes) -> Refusal:
    return Refusal(f"job {job.id} has no file {os.fsdecode(path)}", "no_such_file")


def _listed(name: bytes, entry: Named) -> Listed:
    if isinstance(entry, File):
        return Listed(name=name, kind="file", size_bytes=entry.size_bytes, mtime_ns=entry.mtime_ns)
    if isinstance(entry, Symlink):
        return Listed(name=name, kind="link", mtime_ns=entry.mtime_ns, target=entry.target)
    return Listed(name=name, kind="directory", mtime_ns=entry.mtime_ns)


def _status(listed: Listed, saved: Listed | None) -> FileStatus:
    target = os.fsdecode(listed.target) if listed.kind == "link" else None
    name = os.fsdecode(listed.name)
    return FileStatus(name, listed.kind, listed.size_bytes, listed.mtime_ns / 1e9, target, listed == saved)
