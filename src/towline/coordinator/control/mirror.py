"""One mirror of a lone coordinator's records: finding out what it holds, and keeping it up to date."""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

from towline.coordinator.control.api import Changes, Deposed
from towline.coordinator.control.checksum import Damaged
from towline.coordinator.control.lineage import LINEAGE_KEY, CheckedRecords, Lineage, check_in_slices, read_lineage
from towline.coordinator.control.slices import in_slices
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
    return await check_in_slices(await _read_unchecked(server, lineage.mark))


async def _read_unchecked(server: Server, mark: MirrorMark) -> dict[str, bytes]:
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

    @property
    def vouches(self) -> bool:
        return self.heard and self.had_proven_records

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
        try:
            try:
                await self._write_afresh(records, mark, total_bytes=_size_bytes(records))
            except StoreError as error:
                if error.code != "full":
                    raise
                await self._write_with_little_room(records, mark)
        except (StoreError, Deposed):
            self.restart(None)
            raise
        self.revision = mark.revision

    async def _write_afresh(self, records: Mapping[str, bytes], mark: MirrorMark, total_bytes: int = 0) -> None:
        pages = list(_pages(records))
        for index, page in enumerate(pages):
            request = RefillMirror(mark=mark, index=index, last=index == len(pages) - 1, records=page)
            request.total_bytes = total_bytes
            await self.server.call(request)

    async def _write_with_little_room(self, records: Mapping[str, bytes], mark: MirrorMark) -> None:
        """Sends only what differs. The `remove` that would make room there may be waiting for this very mirror."""
        held_at: MirrorMark = (await self.server.call(ReadMirror(), MirrorPage)).mark
        try:
            changes = await _differences(await _read_unchecked(self.server, held_at), records)
        except Damaged:
            changes = None
        if changes is None or _size_bytes(changes) > MAX_BACKLOG_BYTES:
            return await self._write_afresh(records, mark)
        update = UpdateMirror(mark=mark, base=held_at.revision, changes=changes, only_at=held_at)
        if not await self.server.call(update, bool):
            raise StoreError("it changed while it was read")


async def _differences(held: dict[str, bytes], records: Mapping[str, bytes]) -> dict[str, bytes | None]:
    """The changes that turn `held`, which is used up, into `records`."""
    changes: dict[str, bytes | None] = {}
    async for some in in_slices(records):
        changes.update((key, value) for key, value in some.items() if held.pop(key, None) != value)
    return changes | dict.fromkeys(held)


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
