"""One mirror of a lone coordinator's records: finding out what it holds, and keeping it up to date."""

from collections.abc import Iterator, Mapping

import msgspec

from towline.coordinator.control.api import Changes, Deposed
from towline.coordinator.state.ledger import decode_record, read_meta
from towline.protocol.mirror import MIRROR_PAGE_BYTES, MirrorMark, MirrorPage, ReadMirror, RefillMirror, UpdateMirror
from towline.store.api import StoreError
from towline.store.remote import Server

LINEAGE_KEY = "~lineage"  # after every other key, so that it can be read alone
MAX_BACKLOG_BYTES = 4 * MIRROR_PAGE_BYTES


class Lineage(msgspec.Struct, frozen=True):
    """Where a copy of the records stands. It is written with every commit."""

    term: int = 0
    revision: int = 0
    # The term and revision of the newest commit in it that was made by a term known to have lost nothing.
    proven: tuple[int, int] = (0, 0)

    @property
    def rank(self) -> tuple[tuple[int, int], int]:
        return self.proven, self.revision

    @property
    def mark(self) -> MirrorMark:
        return MirrorMark(term=self.term, revision=self.revision)


def read_lineage(records: Mapping[str, bytes]) -> Lineage:
    if (stored := records.get(LINEAGE_KEY)) is None:
        return Lineage(revision=read_meta(records).revision)
    return decode_record(LINEAGE_KEY, stored, msgspec.msgpack.Decoder(Lineage))


async def ask_lineage(server: Server) -> Lineage:
    page: MirrorPage = await server.call(ReadMirror(after=LINEAGE_KEY[:-1]), MirrorPage)
    return Lineage(page.mark.term, page.mark.revision, read_lineage(page.records).proven)


async def read_all(server: Server, lineage: Lineage) -> dict[str, bytes]:
    records: dict[str, bytes] = {}
    while True:
        try:
            page: MirrorPage = await server.call(ReadMirror(after=next(reversed(records), "")), MirrorPage)
        except StoreError as error:
            raise Deposed(f"could not catch up from {server}: {error}") from None
        if page.mark != lineage.mark:
            raise Deposed(f"the mirror on {server} changed while it was read")
        if not page.records:
            return records
        records.update(page.records)


class Mirror:
    """As one term sees it."""

    def __init__(self, server: Server, base: int) -> None:
        self.server = server
        self.heard = False  # it has shown that it holds nothing which this term must keep
        self.revision = -1  # that it is known to have, in this term
        self.in_reach = True
        self.base: int | None = base  # None: it needs a refill
        self._backlog: dict[str, bytes | None] = {}  # all that has changed since `base`
        self._backlog_bytes = 0

    def add(self, changes: Changes) -> None:
        self._backlog.update(changes)
        self._backlog_bytes += sum(len(key) + len(value or b"") for key, value in changes.items())
        if self._backlog_bytes > MAX_BACKLOG_BYTES:
            self.restart(None)

    def restart(self, base: int | None) -> None:
        self.base, self._backlog, self._backlog_bytes = base, {}, 0

    async def update(self, base: int, mark: MirrorMark) -> None:
        changes, size_bytes = self._backlog, self._backlog_bytes
        self.restart(mark.revision)
        try:
            applied = await self.server.call(UpdateMirror(mark=mark, base=base, changes=changes), bool)
        except StoreError:
            if self.base is not None:
                self.base, self._backlog = base, changes | self._backlog
                self._backlog_bytes += size_bytes
            raise
        if applied:
            self.revision = mark.revision
        else:
            self.restart(None)

    async def refill(self, records: Mapping[str, bytes], mark: MirrorMark) -> None:
        self.restart(mark.revision)
        pages = list(_pages(records))
        try:
            for index, page in enumerate(pages):
                await self.server.call(RefillMirror(mark=mark, index=index, last=index == len(pages) - 1, records=page))
        except StoreError:
            self.restart(None)
            raise
        self.revision = mark.revision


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
