"""Copies what a running job has written from its node. It asks neither a coordinator nor a store."""

import contextlib
import os
from pathlib import Path

from towline.client.fetching.view import UNREACHED
from towline.client.looking import Gone, Live, read_whole
from towline.client.session import Session
from towline.protocol.base import Refusal
from towline.protocol.jobs import JobStatus
from towline.protocol.looking import Listed
from towline.store.times import mtime_of
from towline.store.tree_scan import Scanner

_TRIES = 3  # for a file that changes while it is read


async def copy_from_node(session: Session, job: JobStatus, sent_from: Path, folder: Path) -> None:
    """Writes the job's files that differ from those in `sent_from`, and from those that its links lead to.

    A target's files take the place of the first link to it, as in a fetch.
    """
    with contextlib.closing(Live(session, job)) as live:
        rescue = _Rescue(live, os.path.realpath(bytes(sent_from)))
        try:
            await rescue.copy_all(bytes(folder))
        except Gone:
            raise Refusal(f"the node of job {job.id} does not answer") from None
    if rescue.problems:
        raise Refusal("; ".join(rescue.problems[:5]))


class _Rescue:
    def __init__(self, live: Live, inputs: bytes) -> None:
        self._live, self._inputs = live, inputs
        self._links: dict[bytes, tuple[bytes, bytes]] = {}  # by where each is to lie: its path in the job, and its text
        self.problems: list[str] = []  # none keeps the other files from being copied

    async def copy_all(self, folder: bytes) -> None:
        await self._copy_directory(b".", folder)
        for target in self._targets():
            first = next((at for at, link in self._links.items() if self._leads_to(*link) == target), None)
            place = first or folder + b"/" + UNREACHED + target
            await self._copy_target(target, place)
        for at, (_, text) in self._links.items():
            if not os.path.lexists(at):
                os.makedirs(os.path.dirname(at), exist_ok=True)
                os.symlink(text, at)

    def _targets(self) -> list[bytes]:
        try:
            return Scanner().scan(Path(os.fsdecode(self._inputs))).paths.targets
        except Refusal as refusal:  # the directory has changed since, so go by the job's own links
            self.problems.append(str(refusal))
            return sorted({self._leads_to(*link) for link in self._links.values()})

    def _leads_to(self, path: bytes, text: bytes) -> bytes:
        return os.path.realpath(os.path.join(self._inputs, os.path.dirname(path), text))

    async def _copy_target(self, target: bytes, to: bytes) -> None:
        if (listing := await self._listing(target)) is None:
            return
        name = os.path.basename(target)
        if [each.name for each in listing] == [name] and not await self._is_in(target, listing[0]):
            await self._copy_file(target, listing[0], to)  # a file is listed as a directory that held just it would be
        else:
            await self._copy_directory(target, to)

    async def _is_in(self, directory: bytes, listed: Listed) -> bool:
        return listed.kind != "file" or await self._listing(directory + b"/" + listed.name) is not None

    async def _listing(self, path: bytes) -> list[Listed] | None:
        try:
            return await self._live.listing(path)
        except Refusal:  # the job has no such file
            return None

    async def _copy_directory(self, top: bytes, to: bytes) -> None:
        waiting = [(top, to)]
        while waiting:
            directory, to = waiting.pop()
            for listed in await self._listing(directory) or ():
                path, at = (each + b"/" + os.path.basename(listed.name) for each in (directory, to))
                if listed.kind == "directory":
                    waiting.append((path, at))
                elif listed.kind == "link":
                    self._links[at] = path, listed.target
                else:
                    await self._copy_file(path, listed, at)

    async def _copy_file(self, path: bytes, listed: Listed, to: bytes) -> None:
        with contextlib.suppress(OSError):
            status = os.lstat(os.path.join(self._inputs, path))
            if (status.st_size, mtime_of(status)) == (listed.size_bytes, listed.mtime_ns):
                return
        os.makedirs(os.path.dirname(to), exist_ok=True)
        with open(to, "xb") as file:
            for _ in range(_TRIES):
                try:
                    async for data in read_whole(self._live, path, await self._live.read(path, 0, "open")):
                        file.write(data)
                    return
                except Refusal as refusal:
                    problem = str(refusal)
                    file.truncate(file.seek(0))
        os.unlink(to)
        self.problems.append(problem)
