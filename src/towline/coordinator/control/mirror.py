"""One mirror of a lone coordinator's records: finding out what it holds, and keeping it up to date."""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

from towline.coordinator.control.api import Changes, Deposed
from towline.coordinator.control.checksum import Damaged
from towline.coordinator.control.lineage import LINEAGE_KEY, CheckedRecords, Lineage, check_in_slices, read_lineage
from towline.protocol.mirror import MIRROR_PAGE_BYTES, MirrorMark, MirrorPage, ReadMirror, RefillMirror, UpdateMirror
from towline.store.api import StoreError
from towline.store.remote import Server

MAX_BACKLOG_BYTES = 4 * MIRROR_PAGE_BYTES


class Claim(NamedTuple):
    lineage: Lineage
    records_id: str  # of the records that the server's data belongs to, if it has been told
    had_other_authority: bool  # when those records were last served
    replicas_term: int  # the term in which they were last served, if that was by replicated coordinators


async def ask_claim(server: Server) -> Claim:
    """What the mirror claims to hold. Only `read_all` can show that it does."""
    page: MirrorPage = await server.call(ReadMirror(after=LINEAGE_KEY[:-1]), MirrorPage)
    try:
        lineage = read_lineage(page.records)
    except Damaged:
        lineage = Lineage()
    # The server refuses older terms by its mark, so the mark's term stands even if the rest is worthless.
    lineage = lineage if lineage.mark == page.mark else Lineage(term=page.mark.term)
    return Claim(lineage, page.records_id, page.had_other_authority, page.replicas_term)


async def read_all(server: Server, lineage: Lineage) -> CheckedRecords:
    records: dict[str, bytes] = {}
    while True:
        try:
            page: MirrorPage = await server.call(ReadMirror(after=next(reversed(records), "")), MirrorPage)
        except StoreError as error:
            raise Deposed(f"could not catch up from {server}: {error}") from None
        if page.mark != lineage.mark:
            raise Deposed(f"the mirror on {server} changed while it was read")
        if not page.records:
            return await check_in_slices(records)
        if not records.keys().isdisjoint(page.records):
            raise Damaged("its keys are out of order")
        records.update(page.records)


class Mirror:
    """One term's view of a mirror: what the mirror is known to hold, and the changes still to be sent to it."""

    def __init__(self, server: Server, base: int) -> None:
        self.server = server
        self.heard = False  # it has shown that it holds nothing which this term must keep
        self.had_proven_records = False  # when it was heard, a proven term had written it last
        self.revision = -1  # the newest revision that it has acknowledged in this term
        self.in_reach = True
        self.base: int | None = base  # None: it needs a refill
        self._backlog: dict[str, bytes | None] = {}  # all that has changed since `base`
        self._backlog_bytes = 0

    def add(self, changes: Changes) -> None:
        """A record counts once however often it changes, or a long refill would always be followed by another."""
        replaced = {key: self._backlog[key] for key in changes if key in self._backlog}
        self._backlog.update(changes)
        self._backlog_bytes += _size_bytes(changes) - _size_bytes(replaced)
        if self._backlog_bytes > MAX_BACKLOG_BYTES:
            self.restart(None)

    def go_back(self, base: int, changes: Changes) -> None:
        """The mirror also lacks these earlier changes, which lead on from the revision `base`."""
        if self.base is not None:
            later = self._backlog
            self.restart(base)
            self.add({**changes, **later})

    def restart(self, base: int | None) -> None:
        self.base, self._backlog, self._backlog_bytes = base, {}, 0

    async def update(self, base: int, mark: MirrorMark) -> None:
        changes = self._backlog
        self.restart(mark.revision)
        try:
            applied = await self.server.call(UpdateMirror(mark=mark, base=base, changes=changes), bool)
        except StoreError:
            self.go_back(base, changes)
            raise
        if applied:
            self.revision = mark.revision
        else:
            self.restart(None)

    async def refill(self, records: Mapping[str, bytes], mark: MirrorMark) -> None:
        """Call `restart` with the mark's revision at the moment that the records are read."""
        pages = list(_pages(records))
        try:
            for index, page in enumerate(pages):
                await self.server.call(RefillMirror(mark=mark, index=index, last=index == len(pages) - 1, records=page))
        except StoreError:
            self.restart(None)
            raise
        self.revision = mark.revision


def _size_bytes(changes: Changes) -> int:
    return sum(len(key) + len(value or b"") for key, value in changes.items())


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
