"""SQLite with mirrors on store servers, so that a lone coordinator survives the loss of its disk, or an older one.

- A commit goes to the local disk first, and then to the mirrors: two servers at each of up to three sites. So a mirror
  is never ahead of a disk that has lost nothing. It is `replicated` once a mirror at each of two sites has it.
- A term begins only after every mirror has answered, at all sites but one. That includes one of any two that took a
  commit. If a mirror is ahead, its records replace the local ones.

A commit waits only for mirrors that are within reach, so that leases and moves go on without them. If the disk is
lost while they are away, the sites notice: see `state/history.py`.
"""

import asyncio
import contextlib
import logging
from collections.abc import Iterator, Mapping

from towline.coordinator.control.api import Changes, ControlStore, Deposed, Term
from towline.coordinator.state.ledger import read_meta
from towline.net.network import Network
from towline.protocol.mirror import MIRROR_PAGE_BYTES, MirrorMark, MirrorPage, ReadMirror, RefillMirror, UpdateMirror
from towline.store.api import StoreError
from towline.store.fleet import Fleet, Server

log = logging.getLogger(__name__)

MAX_SITES, SERVERS_PER_SITE = 3, 2
MAX_BACKLOG_BYTES = 4 * MIRROR_PAGE_BYTES
FIRST_RETRY_S, LAST_RETRY_S = 0.02, 1.0


class MirroredStore:
    def __init__(self, local: ControlStore, network: Network) -> None:
        self._local = local
        self._fleet = Fleet(network)
        self._wait_s = network.deployment.timing.lease_s / 8
        self._copies = network.deployment.copies
        sites = network.deployment.storage_sites[:MAX_SITES]
        self._servers = [server for site in sites for server in self._fleet.servers(site)[:SERVERS_PER_SITE]]
        self._term: MirroredTerm | None = None

    async def campaign(self, above: int = 0) -> Term:
        term = await self._local.campaign(above)  # so that a standby asks the mirrors only once it is its turn
        records = await term.load()
        revision = read_meta(records).revision
        marks = await self._survey(is_new=not records)
        highest_term = max(mark.term for mark in marks.values())
        if term.number <= highest_term:
            term = await self._local.campaign(highest_term)
        if marks[best := max(marks, key=lambda server: marks[server].revision)].revision > revision:
            newer = await _read_all(best, marks[best])
            await term.commit(dict.fromkeys(records) | newer)
            log.warning("this disk was at revision %d; caught up to %d from %s", revision, marks[best].revision, best)
            revision = marks[best].revision
        self._term = MirroredTerm(term, revision, self._servers, self._copies, self._wait_s)
        await self._term.mirrored()
        return self._term

    async def close(self) -> None:
        if self._term:
            await self._term.resign()
        await self._fleet.close()
        await self._local.close()

    def _suffice(self, marks: dict[Server, MirrorMark], is_new: bool) -> bool:
        """An empty mirror may have lost its disk, so it vouches for nothing unless the deployment seems to be new."""
        is_new = is_new and not any(mark.term for mark in marks.values())
        unsure = {each.site for each in self._servers if each not in marks or not (marks[each].term or is_new)}
        return len(marks) == len(self._servers) or len(unsure) < self._copies

    async def _survey(self, is_new: bool) -> dict[Server, MirrorMark]:
        """Those beyond the needed ones are given a moment as well."""
        marks: dict[Server, MirrorMark] = {}
        enough = asyncio.Event()

        async def ask(server: Server) -> None:
            for retry_s in _retries():
                with contextlib.suppress(StoreError):
                    marks[server] = (await server.call(ReadMirror(), MirrorPage)).mark
                    break
                await asyncio.sleep(min(retry_s, self._wait_s / 4))
            if self._suffice(marks, is_new):
                enough.set()

        asking = [asyncio.create_task(ask(server)) for server in self._servers]
        try:
            while not enough.is_set():
                try:
                    await asyncio.wait_for(enough.wait(), 8 * self._wait_s)
                except TimeoutError:
                    silent = ", ".join(str(server) for server in self._servers if server not in marks)
                    log.warning("cannot tell whether this disk is current until a mirror answers: %s", silent)
            await asyncio.wait(asking, timeout=self._wait_s)
        finally:
            for task in asking:
                task.cancel()
        return marks


class _Follower:
    """Keeps one mirror up to date."""

    def __init__(self, server: Server, revision: int) -> None:
        self.server = server
        self.revision = -1  # that the mirror is known to have, in this term
        self.in_reach = True
        self.news = asyncio.Event()
        self.base: int | None = revision  # None: it needs a refill
        self.backlog: dict[str, bytes | None] = {}  # all that has changed since `base`
        self.backlog_bytes = 0

    def add(self, changes: Changes) -> None:
        self.backlog.update(changes)
        self.backlog_bytes += sum(len(key) + len(value or b"") for key, value in changes.items())
        if self.backlog_bytes > MAX_BACKLOG_BYTES:
            self.restart(None)
        self.news.set()

    def restart(self, base: int | None) -> None:
        self.base, self.backlog, self.backlog_bytes = base, {}, 0


class MirroredTerm:
    def __init__(self, local: Term, revision: int, servers: list[Server], copies: int, wait_s: float) -> None:
        self.number = local.number
        self.load, self.confirm = local.load, local.confirm
        self._local, self._copies, self._wait_s = local, copies, wait_s
        self._overtaken = asyncio.Event()
        self._first_revision = self._revision = revision
        self._writing = asyncio.Lock()
        self._progress = asyncio.Event()
        self._followers = [_Follower(server, revision) for server in servers]
        self._tasks = [asyncio.create_task(self._follow(follower)) for follower in self._followers]

    async def commit(self, changes: Changes) -> None:
        """`changes` must hold the coordinator's meta record, which has their revision."""
        async with self._writing:
            await self._local.commit(changes)
            self._revision = read_meta(changes).revision
            for follower in self._followers:
                follower.add(changes)
        await self.mirrored()

    async def mirrored(self) -> None:
        def lagging() -> list[_Follower]:
            behind = [follower for follower in self._followers if follower.revision < self._revision]
            return [] if self._is_replicated(self._revision) else [each for each in behind if each.in_reach]

        try:
            async with asyncio.timeout(self._wait_s):
                while lagging():
                    self._progress.clear()
                    await self._progress.wait()
        except TimeoutError:
            for follower in lagging():
                follower.in_reach = False

    async def replicated(self) -> None:
        revision = self._revision
        while not self._is_replicated(revision):
            self._progress.clear()
            await self._progress.wait()

    async def ended(self) -> None:
        """A mirror that was away at the start may turn out to be ahead. The next term catches up from it."""
        await self._overtaken.wait()

    def _is_replicated(self, revision: int) -> bool:
        return len({each.server.site for each in self._followers if each.revision >= revision}) >= self._copies

    async def resign(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await self._local.resign()

    async def _follow(self, follower: _Follower) -> None:
        retries = _retries()
        while True:
            follower.news.clear()
            try:
                await (self._refill(follower) if follower.base is None else self._update(follower, follower.base))
                follower.in_reach, retries = True, _retries()
            except (StoreError, Deposed) as error:
                if follower.in_reach:
                    log.warning("the mirror on %s falls behind: %s", follower.server, error)
                follower.in_reach = False
                if isinstance(error, StoreError) and error.code in ("behind", "fenced"):
                    self._overtaken.set()
                self._progress.set()
                await asyncio.sleep(next(retries))
                continue
            self._progress.set()
            if follower.base is not None:
                # Even with no news it is asked now and then, in case it has lost its disk.
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(follower.news.wait(), 8 * self._wait_s)

    async def _update(self, follower: _Follower, base: int) -> None:
        mark, changes = MirrorMark(term=self.number, revision=self._revision), follower.backlog
        size_bytes = follower.backlog_bytes
        follower.restart(mark.revision)
        try:
            applied = await follower.server.call(UpdateMirror(mark=mark, base=base, changes=changes), bool)
        except StoreError:
            if follower.base is not None:
                follower.base, follower.backlog = base, changes | follower.backlog
                follower.backlog_bytes += size_bytes
            raise
        if applied:
            follower.revision = mark.revision
        else:
            follower.restart(None)

    async def _refill(self, follower: _Follower) -> None:
        await follower.server.call(ReadMirror(), MirrorPage)  # it is a waste to load everything for one that is away
        async with self._writing:
            records, mark = await self._local.load(), MirrorMark(term=self.number, revision=self._revision)
            follower.restart(mark.revision)
        pages = list(_pages(records))
        try:
            for index, page in enumerate(pages):
                last = index == len(pages) - 1
                await follower.server.call(
                    RefillMirror(mark=mark, first_revision=self._first_revision, index=index, last=last, records=page)
                )
        except StoreError:
            follower.restart(None)
            raise
        follower.revision = mark.revision


async def _read_all(server: Server, mark: MirrorMark) -> dict[str, bytes]:
    records: dict[str, bytes] = {}
    while True:
        try:
            page: MirrorPage = await server.call(ReadMirror(after=next(reversed(records), "")), MirrorPage)
        except StoreError as error:
            raise Deposed(f"could not catch up from {server}: {error}") from None
        if page.mark != mark:
            raise Deposed(f"the mirror on {server} changed while it was read")
        if not page.records:
            return records
        records.update(page.records)


def _pages(records: Mapping[str, bytes]) -> Iterator[dict[str, bytes]]:
    page: dict[str, bytes] = {}
    size_bytes = 0
    for key, value in records.items():
        if size_bytes > MIRROR_PAGE_BYTES:
            yield page
            page, size_bytes = {}, 0
        page[key] = value
        size_bytes += len(key) + len(value)
    yield page


def _retries() -> Iterator[float]:
    retry_s = FIRST_RETRY_S
    while True:
        yield retry_s
        retry_s = min(1.5 * retry_s, LAST_RETRY_S)
