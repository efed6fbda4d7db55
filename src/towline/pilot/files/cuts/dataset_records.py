"""Adds a job's datasets to the files that it starts with. Checkpoints then have their records, but no content."""

import itertools
import os
import stat
from collections.abc import Sequence

from towline.pilot.files.errors import CannotFollow, readable
from towline.protocol.datasets import Listed
from towline.protocol.jobs import DatasetUse
from towline.store.api import invalid
from towline.store.datasets.addresses import ALL_PIECES, ONLY_PIECE, Address
from towline.store.datasets.listing import decode_listing
from towline.store.in_place import PIECE_BYTES
from towline.store.paged.names import ABOVE_DATASET_IDS, DATASET_IDS, ROOT, WORK, path_in_job
from towline.store.paged.records import Piece, Record, check_records


class DatasetRecords:
    def __init__(self, records: dict[int, Record], input_directory: bytes) -> None:
        """`records` are the inputs', and it adds to them."""
        self._records, self._inside = records, input_directory + b"/"
        self._named = {link: record for record in records.values() for link in record.links}
        self._ids, self._ids_above = itertools.count(DATASET_IDS.start), iter(ABOVE_DATASET_IDS)

    def add(self, use: DatasetUse, listing: bytes) -> None:
        """Each path gets all the names, since `find`, `tar` and `cp -r` would not enter a link to another."""
        for top in use.paths:
            self._add_at(os.fsencode(top), use, listing)

    def _add_at(self, top: bytes, use: DatasetUse, listing: bytes) -> None:
        directories: dict[bytes, int] = {}
        for each in decode_listing(listing):
            parent, _, name = each.path.rpartition(b"/")
            if each.path and parent not in directories:
                raise invalid(f"invalid list of a dataset: {each.path[:200]!r} is in no directory")
            link = (directories[parent], name) if each.path else self._free_place(use, top)
            record = self._make(next(self._ids), link, each)
            if stat.S_ISDIR(each.mode):
                directories[each.path] = record.id
            elif each.size_bytes:
                number = ALL_PIECES if each.size_bytes > PIECE_BYTES else ONLY_PIECE
                address = Address(use.name, each.content.hex(), number, each.path)
                record.size, record.pieces = each.size_bytes, [Piece(0, each.size_bytes, str(address))]

    def _make(self, file_id: int, link: tuple[int, bytes], listed: Listed) -> Record:
        mode = listed.mode & ~(stat.S_ISUID | stat.S_ISGID)
        record = Record(file_id, mode, (link,), listed.mtime_ns, listed.mtime_ns, listed.mtime_ns)
        record.target = listed.content if stat.S_ISLNK(listed.mode) else b""
        check_records([record])
        self._records[record.id] = record
        return record

    def _free_place(self, use: DatasetUse, shown: bytes) -> tuple[int, bytes]:
        """The directory and the name for that path. It makes the directories that are missing on the way."""
        *way, name = path_in_job(shown.removeprefix(self._inside)).split(b"/")
        if (parent := self._directory_at(way)) is None or (parent, name) in self._named:
            raise CannotFollow(f"the dataset {use.name} belongs at {readable(shown)}, where an input is in its way")
        return parent, name

    def _directory_at(self, way: Sequence[bytes]) -> int | None:
        parent = ROOT
        for name in way:
            if (link := (parent, name)) not in self._named:
                folder = Listed(name, stat.S_IFDIR | 0o755, mtime_ns=self._records[WORK].mtime_ns)
                self._named[link] = self._make(next(self._ids_above), link, folder)
            if not stat.S_ISDIR(self._named[link].mode):
                return None
            parent = self._named[link].id
        return parent
