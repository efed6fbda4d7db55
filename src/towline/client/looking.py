"""Lists and reads a job's files: from its lead proxy while it runs, and from what is committed otherwise."""

import asyncio
import bisect
import contextlib
import os
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

from towline.client.download import open_snapshot
from towline.client.session import Session
from towline.net.channel import Channel
from towline.protocol.base import Incarnation, JobId, Refusal
from towline.protocol.jobs import ENDED, JobStatus
from towline.protocol.looking import MAX_LISTED, MAX_READ_BYTES, FilePiece, Listed, ListFiles, ReadFile
from towline.store.api import Reader
from towline.store.tree import Directory, File, Symlink, cut_extent, read_tree
from towline.store.tree_namespace import Named, Namespace

_ANSWER_S, _POLL_S = 30.0, 0.5
_OVERLAP_BYTES = 256  # read again each time, to notice a file that has been written anew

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
        self._job, self._reader, self._files = job, reader, files

    def find(self, path: bytes) -> tuple[bytes, Named | None]:
        real = self._files.resolve(os.path.join(self._files.directory, path))
        entry = Directory(b"") if real == self._files.directory else self._files.entries.get(real)
        return real, entry if self._files.travels(real) else None

    def listing(self, path: bytes) -> list[Listed] | None:
        real, entry = self.find(path)
        if not isinstance(entry, Directory):
            return [_listed(os.path.basename(path), entry)] if entry else None
        return [_listed(name, self._files.entries[real + b"/" + name]) for name in sorted(self._files.names_in(real))]

    async def read(self, path: bytes, offset: int) -> FilePiece:
        if not isinstance(file := self.find(path)[1], File):
            raise Refusal(f"{os.fsdecode(path)} is a directory", "no_such_file") if file else _missing(self._job, path)
        data = bytearray(max(0, min(MAX_READ_BYTES, file.size_bytes - offset)))
        first = bisect.bisect_right(file.extents, offset, key=lambda extent: extent.offset + extent.length)
        for extent in file.extents[
            first : bisect.bisect_left(file.extents, offset + len(data), key=lambda e: e.offset)
        ]:
            piece = cut_extent(memoryview(await self._reader.get(extent.chunk)), extent)
            start, end = max(offset, extent.offset), min(offset + len(data), extent.offset + extent.length)
            data[start - offset : end - offset] = piece[start - extent.offset : end - extent.offset]
        return FilePiece(data=bytes(data), size_bytes=file.size_bytes, mtime_ns=file.mtime_ns)


@contextlib.asynccontextmanager
async def _committed(session: Session, job: JobStatus) -> AsyncIterator[_Committed]:
    assert job.inputs
    async with contextlib.AsyncExitStack() as stack:
        reader, tree = session.store.reader(job.inputs.sites), job.inputs.root
        if job.snapshot:
            reader, snapshot = await stack.enter_async_context(open_snapshot(session, job))
            tree = snapshot.files
        yield _Committed(job, reader, Namespace(await read_tree(reader, tree)))


class _Gone(Exception):
    """The incarnation cannot be asked."""


class _Live:
    def __init__(self, session: Session, job: JobStatus) -> None:
        self._session, self._job = session, job
        self._channel: Channel | None = None
        self._incarnation = Incarnation(job.id, job.incarnations[-1].epoch if job.incarnations else 0)

    async def listing(self, path: bytes) -> list[Listed]:
        listed: list[Listed] = []
        while True:
            request = ListFiles(incarnation=self._incarnation, path=path, after=listed[-1].name if listed else b"")
            listed += (page := await self._ask(request, list[Listed]))
            if len(page) < MAX_LISTED:
                return listed

    async def read(self, path: bytes, offset: int) -> FilePiece:
        piece: FilePiece = await self._ask(ReadFile(incarnation=self._incarnation, path=path, offset=offset), FilePiece)
        return piece

    async def _ask(self, request: ListFiles | ReadFile, reply: Any) -> Any:
        if self._job.lead is None or self._job.state in ENDED:
            raise _Gone
        try:
            async with asyncio.timeout(_ANSWER_S):
                self._channel = self._channel or Channel(await self._session.network.dial(self._job.lead, role="proxy"))
                return await self._channel.call(request, reply)
        except (OSError, Refusal) as error:
            raise error if isinstance(error, Refusal) and error.code == "no_such_file" else _Gone from None

    def close(self) -> None:
        if self._channel:
            self._channel.close()


async def list_files(session: Session, name: JobId, path: bytes, tell: Tell) -> list[FileStatus]:
    job = await session.job(name)
    async with _committed(session, job) as committed:
        saved = committed.listing(path)
    with contextlib.closing(_Live(session, job)) as live:
        try:
            listed = await live.listing(path)
        except _Gone:
            _say_what_is_shown(job, tell)
            if saved is None:
                raise _missing(job, path) from None
            listed = saved
    saved_by_name = {each.name: each for each in saved or ()}
    return [_status(each, saved_by_name.get(each.name)) for each in listed]


async def read_file(session: Session, name: JobId, path: bytes, tell: Tell) -> AsyncIterator[bytes]:
    job = await session.job(name)
    async with _committed(session, job) as committed:
        with contextlib.closing(_Live(session, job)) as live:
            source: _Live | _Committed = live
            try:
                piece = await live.read(path, 0)
            except _Gone:
                _say_what_is_shown(job, tell)
                source, piece = committed, await committed.read(path, 0)
            saved, offset, end = committed.find(path)[1], 0, piece.size_bytes
            if not isinstance(saved, File) or (saved.size_bytes, saved.mtime_ns) != (end, piece.mtime_ns):
                tell(f"{os.fsdecode(path)} has changed since {committed_name(job)}, so this has not counted yet")
            while piece.data and offset < end:
                yield piece.data[: end - offset]
                if (offset := offset + len(piece.data)) < end:
                    try:
                        piece = await source.read(path, offset)
                    except _Gone:
                        raise Refusal(f"job {job.id} stopped or moved during the reading: try again") from None


async def copy_from_node(session: Session, job: JobStatus, sent_from: Path, folder: Path) -> None:
    """Writes the job's files that differ from those in `sent_from`. It asks neither a coordinator nor a store."""
    inputs, waiting = bytes(sent_from), [b"."]
    with contextlib.closing(_Live(session, job)) as live:
        try:
            while waiting:
                directory = waiting.pop()
                for listed in await live.listing(directory):
                    path = os.path.join(directory, os.path.basename(listed.name))
                    if listed.kind == "directory":
                        waiting.append(path)
                    elif not _is_as_listed(os.path.join(inputs, path), listed):
                        await _copy(live, path, listed, folder / os.fsdecode(path))
        except _Gone:
            raise Refusal(f"the node of job {job.id} does not answer") from None


def _is_as_listed(real: bytes, listed: Listed) -> bool:
    with contextlib.suppress(OSError):
        status = os.lstat(real)
        return (status.st_size, status.st_mtime_ns) == (listed.size_bytes, listed.mtime_ns)
    return False


async def _copy(live: _Live, path: bytes, listed: Listed, target: Path) -> None:
    target.parent.mkdir(parents=True, exist_ok=True)
    if listed.target:
        return os.symlink(listed.target, target)
    with target.open("xb") as file:
        while file.tell() < listed.size_bytes and (data := (await live.read(path, file.tell())).data):
            file.write(data)


class FileFollower:
    """Yields a file from its start, and then as it grows, until the job has ended. A restart repeats nothing."""

    def __init__(self, session: Session, path: bytes, tell: Tell) -> None:
        self._session, self._path, self._tell = session, path, tell
        self._offset, self._overlap = 0, b""
        self._read_in_epoch = 0  # of the last bytes that were read
        self._has_existed = False

    async def follow(self, name: JobId) -> AsyncIterator[bytes]:
        job, shown = await self._session.job(name), None
        if job.state not in ENDED:
            self._tell(
                f"job {job.id} is {job.state}: what it has written since its last checkpoint has not counted yet"
            )
        while True:
            epoch = job.incarnations[-1].epoch if job.incarnations else 0
            with contextlib.closing(_Live(self._session, job)) as live, contextlib.suppress(_Gone):
                while True:
                    async for data in self._news(live, epoch):
                        yield data
                    await asyncio.sleep(_POLL_S)
            if job.state in ENDED or (job.snapshot and job.snapshot != shown and not job.lead):
                async with _committed(self._session, job) as committed:
                    async for data in self._news(committed, epoch if job.state == "completed" else -1):
                        yield data
                shown = job.snapshot
            if job.state in ENDED:
                break
            await asyncio.sleep(_POLL_S)
            with contextlib.suppress(ConnectionError):
                job = await self._session.job(job.id)
            if epoch and job.incarnations[-1].epoch != epoch:
                self._tell(f"job {job.id} has restarted; what it writes again is not shown twice")
        if not self._has_existed:
            raise _missing(job, self._path)

    async def _news(self, source: _Live | _Committed, epoch: int) -> AsyncIterator[bytes]:
        """Yields the bytes added since the last call.

        If the bytes last read have changed within one incarnation, the file was rewritten and is shown from its start.
        """
        while True:
            try:
                piece = await source.read(self._path, self._offset - len(self._overlap))
            except Refusal as refusal:
                if refusal.code != "no_such_file":
                    raise
                return
            self._has_existed = True
            if epoch == self._read_in_epoch > 0 and not piece.data.startswith(self._overlap):
                self._tell(f"{os.fsdecode(self._path)} has been written anew, and is shown from its start")
                self._offset, self._overlap = 0, b""
                continue
            if not (fresh := piece.data[len(self._overlap) :]):
                return
            self._offset, self._overlap = self._offset + len(fresh), piece.data[-_OVERLAP_BYTES:]
            self._read_in_epoch = epoch
            yield fresh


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
