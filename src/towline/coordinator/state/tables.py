"""The stored records, as tables in memory that remember what has changed since the last commit."""

import functools
import math
import sys
from collections.abc import Callable, Iterable, Mapping, MutableMapping, Sequence
from typing import Any, TypeVar

import msgspec
from msgspec.structs import astuple

from towline.coordinator.state.archive import BODY, LISTING, Archive, Rows
from towline.coordinator.state.archived_roots import ArchivedRoots
from towline.coordinator.state.catalog import Catalog, Label
from towline.coordinator.state.earlier_records import convert_job
from towline.coordinator.state.job_index import JobIndex
from towline.coordinator.state.nodes.pilot_rows import decode_pilot, encode_pilot
from towline.coordinator.state.records import (
    RECORDS_VERSION,
    Account,
    Baseline,
    Copies,
    Job,
    Meta,
    Pilot,
    Pin,
    RemovedSideJob,
    Rest,
    Site,
    Submission,
    TrafficSample,
    Upload,
)
from towline.coordinator.state.table import Table, TableWithArchive, job_of
from towline.protocol.api import Removed
from towline.protocol.base import JobId, Refusal, Versioned
from towline.protocol.jobs import JobSpec
from towline.protocol.timeline import RunSpan
from towline.protocol.versions import check_version

META_KEY = "meta"
_RECORD_OVERHEAD_BYTES = 64
_NEW_JOB_BYTES = 1000  # all its records but the spec
_UNORDERED = {"spec", "story", "copies", "submission"}  # large tables, whose order nothing depends on
REWRITTEN_BYTES = 1 << 20  # in one commit

T = TypeVar("T")

encode = msgspec.msgpack.Encoder().encode
_decode_fields = msgspec.msgpack.Decoder(dict[str, Any]).decode


class Tables:
    """A standby fills them with `absorb`. After `begin_term`, the leader changes them and calls `take_changes`."""

    def __init__(
        self,
        records: Mapping[str, bytes] | None = None,
        limit_bytes: float = math.inf,
        archive_pages: MutableMapping[str, bytes] | None = None,
    ) -> None:
        self.meta = Meta()
        self.copies = Table("copies", Copies)
        self.archive = archive = Archive({} if archive_pages is None else archive_pages, ArchivedRoots(self.copies))
        self.index = JobIndex()
        self.catalog = Catalog()  # of the jobs that users are shown, so in a term `committed_statuses.py` keeps it
        self.jobs = TableWithArchive("job", Job, archive.__contains__, archive.job, self._bring_back)
        self.specs = TableWithArchive("spec", JobSpec, archive.__contains__, archive.spec, self._bring_back)
        self.stories = TableWithArchive(
            "story",
            bytes,  # pages stay encoded: there are many, and few are ever read
            lambda key: job_of(key) in archive and key in archive.story(job_of(key)),
            lambda key: archive.story(job_of(key))[key],
            self._bring_back,
        )
        self.spans = Table("span", RunSpan)
        self.submissions = Table("submission", Submission)
        self.requests = Table("request", int)  # the revision at which each was carried out
        self.missed_jobs = Table("missed", list[JobId])  # by request: those that a signal did not reach
        self.removed = Table("removed", dict[JobId, Removed])  # see `removals.py`
        self.removed_side_jobs = Table("side_job", RemovedSideJob)
        self.uploads = Table("upload", Upload)
        self.pins = Table("pin", Pin)
        self.pilots = Table("pilot", Pilot)
        self.past_pilots = Table("past_pilot", Pilot)
        self.sites = Table("site", Site)
        self.rests = Table("rest", Rest)  # by site and host name
        self.traffic = Table("traffic", TrafficSample)
        self.accounts = Table("account", Account)
        self.baselines = Table("baseline", Baseline)  # by command; see `baselines.py`
        self.notes = Table("note", bytes)  # opaque, and versioned by whoever writes them
        self._tables: dict[str, Table[Any]] = {
            table.name: table for table in vars(self).values() if isinstance(table, Table)
        }
        self.jobs.on_change, self.specs.on_change = self._note_job, self._note_spec
        self.copies.on_change = archive.roots.note_copies
        self.copies.decode = functools.lru_cache(self.copies.decode)  # most rows are alike, and none changes in place
        for pilots in (self.pilots, self.past_pilots):
            pilots.encode, pilots.decode = encode_pilot, decode_pilot
        self._last_spec: JobSpec | None = None
        self._stored_meta: bytes | None = None
        self._limit_bytes, self._size_bytes, self._sizes = limit_bytes, 0, dict[str, int]()
        self._converted: dict[JobId, int] = {}  # rows that are still stored in an earlier form, with their sizes
        self._unreadable: dict[str, str] = {}  # why, by key
        if records is not None:
            self.absorb(records)
            self.begin_term(limit_bytes)

    def absorb(self, changes: Mapping[str, bytes | None]) -> None:
        """Takes in what is stored, in any order. A record that cannot be read counts only if it lasts until a term."""
        self._measure(changes)
        for key, value in changes.items():
            name, _, row = key.partition("/")
            self._unreadable.pop(key, None)
            try:
                if key == META_KEY:
                    self._stored_meta = value
                elif name in (LISTING, BODY):
                    self._absorb_page(key, value)
                elif name in (self.jobs.name, self.specs.name):
                    self._absorb_job(name, sys.intern(row), value)
                elif (table := self._tables.get(name)) is not None:
                    decoded = None if value is None else decode_record(key, value, table.decode)
                    table.absorb(sys.intern(row) if table is self.copies else row, decoded)
            except Refusal as refusal:
                self._unreadable[key] = str(refusal)

    def _absorb_job(self, table: str, name: JobId, value: bytes | None) -> None:
        if value is None:
            if (label := self._label(name)) and name not in self.archive:
                self.catalog.discard(label)
            return self._tables[table].absorb(name, None)
        is_new = self._tables[table].at_hand(name) is None
        if table == self.jobs.name:
            self.jobs.absorb(name, self._decode_job(name, value))
        else:
            self.specs.absorb(name, decode_record(f"{table}/{name}", value, self.specs.decode))
        if is_new and (label := self._label(name)):
            self.catalog.add(label)

    def _absorb_page(self, key: str, value: bytes | None) -> None:
        gained, lost = decode_record(key, value or b"", lambda _: self.archive.absorb(key, value))
        for label in gained:
            self.catalog.add(label)
        for label in lost:
            if (name := str(label.number)) not in self.archive and not self._label(name):
                self.catalog.discard(label)

    def _label(self, name: JobId) -> Label | None:
        job, spec = self.jobs.at_hand(name), self.specs.at_hand(name)
        return Label.of(name, job.user, spec) if job and spec else None

    def _note_job(self, name: JobId, _: object) -> None:
        self.index.note(name, self.jobs.at_hand(name), self.specs.at_hand(name))

    def _note_spec(self, name: JobId, _: object) -> None:
        """Members of an array share all that they have in common, such as a large environment. No spec is edited."""
        if spec := self.specs.at_hand(name):
            if last := self._last_spec:
                for field, own, other in zip(spec.__struct_fields__, astuple(spec), astuple(last), strict=True):
                    if own is not other and own == other and (field != "env" or list(own) == list(other)):
                        setattr(spec, field, other)
            self._last_spec = spec
        self._note_job(name, None)

    def move_to_archive(self, page: Sequence[Rows]) -> None:
        for rows in page:
            self.jobs.drop(name := str(rows.entry.label.number))
            self.specs.drop(name)
            for key in rows.story:
                self.stories.drop(key)
        self.archive.add(f"{self.meta.revision}-{page[0].entry.label.number}", page)

    def _bring_back(self, name: JobId) -> None:
        if name in (archive := self.archive):
            job, spec, story = archive.job(name), archive.spec(name), archive.story(name)
            archive.discard(name)
            self.jobs.put(name, job)
            self.specs.put(name, spec)
            for key, page in story.items():
                self.stories.put(key, page)

    def drop_job(self, name: JobId) -> None:
        """Leaves its story behind, unless it is archived."""
        if name in self.archive:
            self.archive.discard(name)
        self.jobs.drop(name)
        self.specs.drop(name)

    def begin_term(self, limit_bytes: float) -> None:
        """Raises Refusal if the records are of a later release, or damaged."""
        self.meta, self._limit_bytes = read_meta({META_KEY: self._stored_meta}), limit_bytes
        self.meta.version = RECORDS_VERSION  # from the first commit on, so no older release drops the fields it lacks
        if self._unreadable:
            raise Refusal(min(self._unreadable.values()))
        for name in self._tables.keys() - _UNORDERED:
            self._tables[name].sort()
        self.index.sort()

    def _decode_job(self, name: JobId, value: bytes) -> Job:
        key = f"{self.jobs.name}/{name}"
        self._converted.pop(name, None)
        try:
            return decode_record(key, value, self.jobs.decode)
        except Refusal:
            if "state" in (row := decode_record(key, value, _decode_fields)):
                raise
        self._converted[name] = len(value)
        return decode_record(key, value, lambda _: convert_job(row))

    def rewrite_converted(self) -> None:
        """Stores some of the rows that were converted on loading, so that a later term need not convert them again."""
        size_bytes = 0
        while self._converted and size_bytes < REWRITTEN_BYTES:
            name, row_bytes = self._converted.popitem()
            size_bytes += row_bytes
            if job := self.jobs.at_hand(name):
                self.jobs.put(name, job)

    @property
    def changed_rows(self) -> int:
        return len(self.archive.changed) + sum(len(table.changed) for table in self._tables.values())

    def take_changes(self, unix_s: float) -> dict[str, bytes | None]:
        changes, self.archive.changed = self.archive.changed, {}
        for table in self._tables.values():
            for key in table.changed:
                changes[f"{table.name}/{key}"] = None if (row := table.at_hand(key)) is None else table.encode(row)
            table.changed.clear()
        if changes or encode(self.meta) != self._stored_meta:
            self.meta.revision, self.meta.committed_at = self.meta.revision + 1, unix_s
            changes[META_KEY] = self._stored_meta = encode(self.meta)
        self._measure(changes)
        return changes

    def _measure(self, changes: Mapping[str, bytes | None]) -> None:
        for key, value in changes.items():
            self._size_bytes -= self._sizes.pop(key, 0)
            if value is not None:
                self._sizes[key] = len(key) + len(value) + _RECORD_OVERHEAD_BYTES
                self._size_bytes += self._sizes[key]

    def require_room_for(self, specs: Iterable[JobSpec]) -> None:
        if self._limit_bytes == math.inf:
            return
        needed_bytes = sum(len(encode(spec)) + _NEW_JOB_BYTES for spec in specs)
        if self._size_bytes + needed_bytes > self._limit_bytes:
            raise Refusal(
                f"the coordinators have no room for these jobs: their records take {self._size_bytes >> 20} of "
                f"{self._limit_bytes // 2**20:.0f} MiB, and need {-(-needed_bytes >> 20)} more. Remove jobs that have "
                "ended. If the coordinators run under `ulimit -v`, a higher limit gives more room",
                "full",
            )


def read_meta(records: Mapping[str, bytes | None]) -> Meta:
    if (stored := records.get(META_KEY)) is None:
        return Meta()
    version = decode_record(META_KEY, stored, msgspec.msgpack.Decoder(Versioned).decode).version
    check_version("the control store's set of records", version, RECORDS_VERSION, oldest=1)
    return decode_record(META_KEY, stored, msgspec.msgpack.Decoder(Meta).decode)


def decode_record(key: str, value: bytes, decode: Callable[[bytes], T]) -> T:
    try:
        return decode(value)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise Refusal(f"the control store's record {key} is damaged: {error}") from None
