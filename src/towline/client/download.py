"""Brings a job's committed files back."""

import asyncio
import contextlib
import itertools
import os
import stat
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

import msgspec

from towline.client.session import Session
from towline.protocol.api import Pin
from towline.protocol.base import Refusal
from towline.protocol.jobs import JobStatus
from towline.protocol.snapshot import SNAPSHOT_VERSION, Snapshot
from towline.store.api import Reader
from towline.store.tree import Directory, Entry, File, HardLink, Progress, Symlink, get_tree
from towline.store.tree_out import changed_entries, write_tree

_PIN_S = 120.0


@contextlib.asynccontextmanager
async def open_snapshot(session: Session, job: JobStatus) -> AsyncIterator[tuple[Reader, Snapshot]]:
    """Keeps the snapshot from being collected while it is read, should a newer checkpoint replace it."""
    assert job.snapshot
    pin = Pin(id=job.id, root=job.snapshot.root, for_s=_PIN_S)

    async def keep_pinned() -> None:
        while True:
            await asyncio.sleep(_PIN_S / 3)
            with contextlib.suppress(OSError, Refusal):  # if the data goes, the reading says so
                await session.leader.call(pin)

    await session.leader.call(pin)
    pinning = asyncio.create_task(keep_pinned())
    try:
        reader = session.store.reader(job.snapshot.sites)
        snapshot = msgspec.msgpack.decode(await reader.get_manifest(job.snapshot.root), type=Snapshot)
        if snapshot.version != SNAPSHOT_VERSION:
            raise Refusal(f"job {job.id} is stored in version {snapshot.version}: upgrade Towline to read it")
        yield reader, snapshot
    finally:
        pinning.cancel()


async def fetch(session: Session, job: JobStatus, directory: Path, progress: Progress | None) -> None:
    """Before the first checkpoint, what is committed is the inputs."""
    if job.snapshot:
        async with open_snapshot(session, job) as (reader, snapshot):
            await write_tree(reader, await get_tree(reader, snapshot.files), directory, progress)
    elif job.inputs:
        reader = session.store.reader(job.inputs.sites)
        await write_tree(reader, await get_tree(reader, job.inputs.root), directory, progress)


async def update_inputs(session: Session, job: JobStatus, directory: Path, progress: Progress | None) -> list[Path]:
    """Does to the input directory what the job did to its copy. Returns the files that were set aside."""
    if not (job.snapshot and job.inputs):
        return []
    async with open_snapshot(session, job) as (reader, snapshot):
        before, after = await asyncio.gather(get_tree(reader, job.inputs.root), get_tree(reader, snapshot.files))
        changes = changed_entries(after, before)
        set_aside = _set_aside_edits(changes, before, directory)
        await _write_changes(reader, changes, before, directory, progress)
        _remove_deleted(before, after, directory)
    return set_aside


def _is_as_sent(status: os.stat_result, sent: File | None) -> bool:
    return sent is not None and (status.st_size, status.st_mtime_ns) == (sent.size_bytes, sent.mtime_ns)


def _files_by_path(entries: Sequence[Entry]) -> dict[bytes, File]:
    files = {entry.path: entry for entry in entries if isinstance(entry, File)}
    return files | {entry.path: files[entry.target] for entry in entries if isinstance(entry, HardLink)}


def _set_aside_edits(changes: Sequence[Entry], before: Sequence[Entry], directory: Path) -> list[Path]:
    """Renames each file that was changed or made here during the run, and that the job's own would replace."""
    sent, set_aside = _files_by_path(before), []
    links = {entry.path for entry in before if isinstance(entry, Symlink)}  # these are replaced, not written through
    for entry in changes:
        if entry.path in links or os.path.dirname(entry.path) in links:
            links.add(entry.path)
            continue
        real = (directory / os.fsdecode(entry.path)).resolve()
        if real.is_file() and not _is_as_sent(real.stat(), sent.get(entry.path)):
            names = (real.with_name(f"{real.name}.yours{number or ''}") for number in itertools.count())
            set_aside.append(real.rename(next(name for name in names if not os.path.lexists(name))))
    return set_aside


async def _write_changes(
    reader: Reader, changes: Sequence[Entry], before: Sequence[Entry], directory: Path, progress: Progress | None
) -> None:
    """A link out of the input directory was sent as what it leads to, so changes go back through it."""
    kinds = {entry.path: type(entry) for entry in before}
    files = {entry.path: entry for entry in changes if isinstance(entry, File)}
    places: dict[bytes, tuple[Path, bytes]] = {b"": (directory, b"")}  # a real directory, and the path below it
    trees: dict[Path, list[Entry]] = {}
    for entry in changes:
        parent, name = os.path.split(entry.path)
        top, path = places[parent][0], os.path.join(places[parent][1], name)
        real = top / os.fsdecode(path)
        if not isinstance(entry, Symlink) and kinds.get(entry.path) is type(entry) and real.is_symlink():
            top, path = real.resolve(), b""
            if isinstance(entry, File):
                top, path = top.parent, os.fsencode(top.name)
        places[entry.path] = top, path
        if isinstance(entry, HardLink):
            target_top, target = places[entry.target]
            entry = HardLink(path, target) if target_top == top else files[entry.target]
        if path:
            trees.setdefault(top, []).append(msgspec.structs.replace(entry, path=path))
    for top, entries in trees.items():
        await write_tree(reader, entries, top, progress)


def _remove_deleted(before: Sequence[Entry], after: Sequence[Entry], directory: Path) -> None:
    """Spares whatever has been changed here since it was sent."""
    kept = {entry.path for entry in after}
    kinds = {entry.path: type(entry) for entry in after}
    sent = _files_by_path(before)
    unlinked: list[bytes] = []
    for entry in before:
        real = directory / os.fsdecode(entry.path)
        if entry.path in kept or entry.path.startswith(tuple(unlinked)):
            continue
        with contextlib.suppress(FileNotFoundError, NotADirectoryError):
            status = real.lstat()
            if kinds.get(os.path.dirname(entry.path), Directory) is not Directory:
                unlinked.append(entry.path + b"/")  # its parent has become something else
            elif stat.S_ISLNK(status.st_mode):
                real.unlink()
                unlinked.append(entry.path + b"/")
            elif _is_as_sent(status, sent.get(entry.path)):
                real.unlink()
    for entry in reversed(before):
        if isinstance(entry, Directory) and entry.path not in kept and not entry.path.startswith(tuple(unlinked)):
            with contextlib.suppress(OSError):  # not empty
                (directory / os.fsdecode(entry.path)).rmdir()
