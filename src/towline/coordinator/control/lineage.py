"""The record that says where a copy of a lone coordinator's records stands, and proves that the copy is intact."""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from towline.coordinator.control.checksum import Damaged, RunningChecksum
from towline.coordinator.control.slices import in_slices
from towline.protocol.mirror import MirrorMark

LINEAGE_KEY = "~lineage"  # after every other key, so that it can be read alone
LAST_COMMIT_KEY = "~last"


class Lineage(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A copy's place in the order of commits, and its checksum. Every commit rewrites it."""

    term: int = 0
    revision: int = 0
    # The term and revision of this copy's newest commit by a proven term: one that is known to have lost nothing.
    proven: tuple[int, int] = (0, 0)
    checksum: int | None = None  # None in the first release's records, until their next commit

    @property
    def rank(self) -> tuple[tuple[int, int], int]:
        return self.proven, self.revision

    @property
    def mark(self) -> MirrorMark:
        return MirrorMark(term=self.term, revision=self.revision)

    def with_checksum(self, checksum: RunningChecksum) -> "Lineage":
        return msgspec.structs.replace(self, checksum=checksum.at((self.term, self.revision, self.proven)))


class LastCommit(msgspec.Struct, frozen=True):
    """A crash usually leaves the mirrors one commit behind. With this, the next term sends them only that commit."""

    before: Lineage
    keys: list[str]


def read_last_commit(records: Mapping[str, bytes]) -> LastCommit | None:
    """None if an earlier release made the newest commit, and so noted nothing."""
    if LAST_COMMIT_KEY not in records:
        return None
    last = msgspec.msgpack.decode(records[LAST_COMMIT_KEY], type=LastCommit)
    return last if last.before.revision + 1 == read_lineage(records).revision else None


class CheckedRecords(NamedTuple):
    records: dict[str, bytes]  # with the lineage among them
    lineage: Lineage
    checksum: RunningChecksum


def read_lineage(records: Mapping[str, bytes]) -> Lineage:
    try:
        return msgspec.msgpack.decode(records[LINEAGE_KEY], type=Lineage) if records else Lineage()
    except (KeyError, msgspec.DecodeError, UnicodeError, RecursionError):
        raise Damaged("its lineage is missing or unreadable") from None


async def check_in_slices(records: dict[str, bytes]) -> CheckedRecords:
    checksum = RunningChecksum({})
    async for some in in_slices(records):
        checksum.apply(some)
    return check_records(records, checksum)


def check_records(records: dict[str, bytes], summed: RunningChecksum | None = None) -> CheckedRecords:
    lineage, checksum = read_lineage(records), summed or RunningChecksum(records)
    checksum.apply({LINEAGE_KEY: None})
    if lineage.checksum is not None and lineage.with_checksum(checksum) != lineage:
        raise Damaged("its records do not match their checksum")
    return CheckedRecords(records, lineage, checksum)
