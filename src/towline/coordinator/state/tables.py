"""The stored records, as tables in memory that remember what has changed since the last commit."""

import math
from collections.abc import Callable, Iterable, Mapping
from typing import Any, Generic, TypeVar

import msgspec

from towline.coordinator.state.earlier_records import convert_job
from towline.coordinator.state.records import (
    RECORDS_VERSION,
    Account,
    Baseline,
    Copies,
    Job,
    Meta,
    Pilot,
    Pin,
    Rest,
    Site,
    Submission,
    TrafficSample,
    Upload,
)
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


class Table(dict[str, T], Generic[T]):
    """Read it as a dict. Change it only through `put` and `drop`; `put` a row again after changing it in place."""

    def __init__(self, name: str, shape: type[T]) -> None:
        super().__init__()
        self.name = name
        self.decoder = msgspec.msgpack.Decoder(shape)
        self.changed: dict[str, None] = {}  # a set with a repeatable order

    def put(self, key: str, row: T) -> None:
        self[key] = row
        self.changed[key] = None

    def drop(self, key: str) -> None:
        if self.pop(key, None) is not None:
            self.changed[key] = None

    def sort(self) -> None:
        """Shorter keys come first, which puts numbers in their order."""
        rows = {key: self[key] for key in sorted(sorted(self), key=len)}
        self.clear()
        self.update(rows)


class Tables:
    """A standby fills them with `absorb`. After `begin_term`, the leader changes them and calls `take_changes`."""

    def __init__(self, records: Mapping[str, bytes] | None = None, limit_bytes: float = math.inf) -> None:
        self.meta = Meta()
        self.jobs = Table("job", Job)
        self.specs = Table("spec", JobSpec)
        self.stories = Table("story", bytes)  # pages stay encoded: there are many, and few are ever read
        self.spans = Table("span", RunSpan)
        self.submissions = Table("submission", Submission)
        self.requests = Table("request", int)  # the revision at which each was carried out
        self.missed_jobs = Table("missed", list[JobId])  # by request: those that a signal did not reach
        self.removed = Table("removed", dict[JobId, Removed])  # see `removals.py`
        self.uploads = Table("upload", Upload)
        self.copies = Table("copies", Copies)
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
            if key == META_KEY:
                self._stored_meta = value
            elif (table := self._tables.get(name)) is not None:
                try:
                    if value is None:
                        table.pop(row, None)
                    elif table is self.jobs:
                        table[row] = self._decode_job(row, value)
                    else:
                        table[row] = decode_record(key, value, table.decoder.decode)
                except Refusal as refusal:
                    self._unreadable[key] = str(refusal)

    def begin_term(self, limit_bytes: float) -> None:
        """Raises Refusal if the records are of a later release, or damaged."""
        self.meta, self._limit_bytes = read_meta({META_KEY: self._stored_meta}), limit_bytes
        self.meta.version = RECORDS_VERSION  # from the first commit on, so no older release drops the fields it lacks
        if self._unreadable:
            raise Refusal(min(self._unreadable.values()))
        for name in self._tables.keys() - _UNORDERED:
            self._tables[name].sort()

    def _decode_job(self, name: JobId, value: bytes) -> Job:
        key = f"{self.jobs.name}/{name}"
        self._converted.pop(name, None)
        try:
            return decode_record(key, value, self.jobs.decoder.decode)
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
            if name in self.jobs:
                self.jobs.put(name, self.jobs[name])

    @property
    def changed_rows(self) -> int:
        return sum(len(table.changed) for table in self._tables.values())

    def take_changes(self, unix_s: float) -> dict[str, bytes | None]:
        changes: dict[str, bytes | None] = {}
        for table in self._tables.values():
            for key in table.changed:
                changes[f"{table.name}/{key}"] = encode(table[key]) if key in table else None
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
