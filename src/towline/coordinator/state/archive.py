"""Jobs that ended a while ago, in compressed pages.

A page is two ordinary records of the control store, so every checksum, mirror and backup covers it:

- `archived/PAGE` lists its jobs, each with its label and the roots that it keeps. A job is archived if it is listed.
- `archive/PAGE` has their rows and stories. It is read only when somebody asks about one of them.

A job enters or leaves a page in the same commit that deletes or writes its own rows. Leaving rewrites only the list.
The body follows later, so that one request may remove jobs from thousands of pages.
"""

import functools
import zlib
from collections import Counter
from collections.abc import MutableMapping, Sequence
from typing import Any, NamedTuple

import msgspec
from msgspec import msgpack

from towline.coordinator.state.archived_roots import ArchivedRoots
from towline.coordinator.state.catalog import Label, number_of
from towline.coordinator.state.job_states import Outcome
from towline.coordinator.state.records import Job
from towline.protocol.base import Digest, JobId
from towline.protocol.jobs import JobSpec
from towline.store.manifest import unpack_digests

LISTING, BODY = "archived", "archive"
_ROWS, _STORIES = 0, 1  # the two parts of a body, which are compressed apart
_OPEN_PARTS = 32


class Entry(msgspec.Struct, array_like=True, gc=False):
    label: Label
    outcome: Outcome
    roots: bytes  # packed
    has_output: bool  # which is then the first of them

    def __post_init__(self) -> None:
        if len(self.roots) % 32:
            raise ValueError("a digest is cut short")


class Listing(msgspec.Struct, array_like=True):
    entries: list[Entry] = []
    in_body: int = 0  # how many jobs the body holds, including those that have left since

    def roots(self) -> dict[Digest, None]:
        return dict.fromkeys(unpack_digests(b"".join(entry.roots for entry in self.entries)))


class Rows(NamedTuple):
    """All that is stored of one job, still encoded."""

    entry: Entry
    job: bytes
    spec: bytes
    story: dict[str, bytes]  # its pages, by their keys

    @property
    def size_bytes(self) -> int:
        return len(self.job) + len(self.spec) + sum(map(len, self.story.values()))


decode_listing = msgpack.Decoder(Listing).decode
_decode_body = msgpack.Decoder(tuple[bytes, bytes]).decode
_decode_job, _decode_spec = msgpack.Decoder(Job).decode, msgpack.Decoder(JobSpec).decode


def page_records(page: str, jobs: Sequence[Rows]) -> dict[str, bytes]:
    rows = {each.entry.label.number: (each.job, each.spec) for each in jobs}
    stories = {each.entry.label.number: each.story for each in jobs}
    return {
        f"{LISTING}/{page}": msgpack.encode(Listing([each.entry for each in jobs], len(jobs))),
        f"{BODY}/{page}": msgpack.encode([zlib.compress(msgpack.encode(part), 4) for part in (rows, stories)]),
    }


class Archive:
    def __init__(self, records: MutableMapping[str, bytes], roots: ArchivedRoots) -> None:
        """`records` is where it keeps its pages, which need not be in memory."""
        self._records, self.roots = records, roots
        self._page_of: dict[int, str] = {}
        self._untidy: dict[str, None] = {}  # the pages whose bodies hold jobs that have left
        self._part = functools.lru_cache(_OPEN_PARTS)(self._read_part)
        self.outcomes = Counter[Outcome]()
        self.changed: dict[str, bytes | None] = {}  # since the last commit

    def __len__(self) -> int:
        return len(self._page_of)

    def __contains__(self, name: JobId) -> bool:
        return bool(self._page_of) and number_of(name) in self._page_of

    def job(self, name: JobId) -> Job:
        return _decode_job(self._read(int(name), _ROWS)[0])

    def spec(self, name: JobId) -> JobSpec:
        return _decode_spec(self._read(int(name), _ROWS)[1])

    def story(self, name: JobId) -> dict[str, bytes]:
        return dict(self._read(int(name), _STORIES))

    def some_jobs_with(self, root: Digest) -> list[JobId]:
        entries = (entry for page in self.roots.pages_with(root)[:1] for entry in self._listing(page).entries)
        return [str(entry.label.number) for entry in entries if root in unpack_digests(entry.roots)]

    def jobs_with_output(self, root: Digest) -> list[JobId]:
        entries = (entry for page in self.roots.pages_with(root) for entry in self._listing(page).entries)
        packed = bytes.fromhex(root)
        return [str(entry.label.number) for entry in entries if entry.has_output and entry.roots.startswith(packed)]

    def add(self, page: str, jobs: Sequence[Rows]) -> None:
        for key, value in page_records(page, jobs).items():
            self._write(key, value)

    def discard(self, name: JobId) -> None:
        listing = self._listing(page := self._page_of[int(name)])
        listing.entries = [entry for entry in listing.entries if entry.label.number != int(name)]
        self._write(f"{LISTING}/{page}", msgpack.encode(listing) if listing.entries else None)
        if not listing.entries:
            self._write(f"{BODY}/{page}", None)

    def tidy_one_page(self) -> bool:
        """Deletes the rows of jobs that have left a page. Returns whether there was such a page."""
        if (page := next(iter(self._untidy), None)) is None:
            return False
        entries = {entry.label.number: entry for entry in self._listing(page).entries}
        rows, stories = self._part(page, _ROWS), self._part(page, _STORIES)
        self.add(page, [Rows(entry, rows[job][0], rows[job][1], stories[job]) for job, entry in entries.items()])
        return True

    def absorb(self, key: str, value: bytes | None) -> tuple[list[Label], list[Label]]:
        """Returns the jobs that the page has gained, and those that it has lost."""
        kind, _, page = key.partition("/")
        moved = self._relist(page, Listing() if value is None else decode_listing(value)) if kind == LISTING else None
        if value is not None:
            self._records[key] = value
        elif key in self._records:
            del self._records[key]
        return moved or ([], [])

    def _write(self, key: str, value: bytes | None) -> None:
        self.absorb(key, value)
        self.changed[key] = value

    def _relist(self, page: str, new: Listing) -> tuple[list[Label], list[Label]]:
        old = self._listing(page)
        before, after = ({entry.label.number: entry for entry in each.entries} for each in (old, new))
        gained = [entry for number, entry in after.items() if number not in before]
        lost = [entry for number, entry in before.items() if number not in after]
        self._page_of.update((entry.label.number, page) for entry in gained)
        for entry in lost:
            if self._page_of.get(entry.label.number) == page:  # a standby may have heard of its next page first
                del self._page_of[entry.label.number]
        self.outcomes.update(entry.outcome for entry in gained)
        self.outcomes.subtract(entry.outcome for entry in lost)
        old_roots, new_roots = old.roots(), new.roots()
        self.roots.add(page, (root for root in new_roots if root not in old_roots))
        self.roots.remove(page, (root for root in old_roots if root not in new_roots))
        self._untidy.pop(page, None)
        if len(new.entries) < new.in_body:
            self._untidy[page] = None
        return [entry.label for entry in gained], [entry.label for entry in lost]

    def _listing(self, page: str) -> Listing:
        stored = self._records.get(f"{LISTING}/{page}")
        return Listing() if stored is None else decode_listing(stored)

    def _read(self, number: int, part: int) -> Any:
        return self._part(self._page_of[number], part)[number]

    def _read_part(self, page: str, part: int) -> Any:
        """It may be cached for ever: a page only loses jobs, and its name is never used again."""
        return msgpack.decode(zlib.decompress(_decode_body(self._records[f"{BODY}/{page}"])[part]))
