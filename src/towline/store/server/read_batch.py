"""What the reads of one turn of a thread share: each file's stamp, and one read for each run of small neighbours.

Every system call lets go of the interpreter's lock, and getting it back costs more than a small chunk's bytes.
"""

import contextlib
import mmap
from collections.abc import Sequence
from dataclasses import dataclass

from towline.host.clock import now_s
from towline.store.api import MAX_CHUNK_BYTES, Data
from towline.store.pack import Place, place_in_name
from towline.store.pool import LEAST_POOLED_BYTES
from towline.store.server.blobs import Blobs, Row


@dataclass
class _Run:
    """Chunks that lie side by side in a pack. It begins at a page boundary, so that it is read past the cache."""

    pack: str
    start: int
    end: int
    places: list[Place]

    def takes(self, place: Place) -> bool:
        is_near = place.pack == self.pack and place.offset <= self.end + mmap.PAGESIZE
        return is_near and place.offset + place.size <= self.start + MAX_CHUNK_BYTES


class ReadBatch:
    """Its calls block, and fail with OSError."""

    def __init__(self, blobs: Blobs, rows: Sequence[Row] = ()) -> None:
        """All of `rows` are about to be read."""
        self._blobs = blobs
        self._stamps: dict[str, str] = {}
        self._runs: dict[str, _Run] = {}  # by blob
        self._read: dict[str, tuple[bytes, float, bool]] = {}  # by blob: also when, and whether from the cache
        small = (row for row in rows if row.plausible_size < LEAST_POOLED_BYTES and isinstance(row.blob, str))
        run = None
        for place in sorted(filter(None, (place_in_name(row.blob or "") for row in small))):
            if not (run and run.takes(place)):
                run = _Run(place.pack, place.offset - place.offset % mmap.PAGESIZE, 0, [])
            run.end = max(run.end, place.offset + place.size)
            run.places.append(place)
            self._runs[str(place)] = run

    def known_stamp(self, blob: str) -> str | None:
        return self._stamps.get(blob.partition("@")[0])

    def stamp(self, blob: str) -> str:
        """It may be older than the read that follows. If the file has changed since, it is only read once more."""
        if (file := blob.partition("@")[0]) not in self._stamps:
            self._stamps[file] = self._blobs.stamp(blob)
        return self._stamps[file]

    def read(self, blob: str, *, cached: bool) -> tuple[Data, float]:
        """Also gives the time at which the read began."""
        if (run := self._runs.get(blob)) and len(run.places) > 1:
            self._read_run(run, cached=cached)
        if (known := self._read.pop(blob, None)) and (cached or not known[2]):
            return known[0], known[1]
        began_s = now_s()
        return self._blobs.read(blob, cached=cached), began_s

    def _read_run(self, run: _Run, *, cached: bool) -> None:
        """After an error each chunk is read by itself, so that a bad block costs only its own."""
        began_s, places, run.places = now_s(), run.places, []
        with contextlib.suppress(OSError):
            data = self._blobs.pack_files.read_part(run.pack, run.start, run.end - run.start, cached=cached)
            for place in places:
                at = place.offset - run.start
                self._read[str(place)] = bytes(data[at : at + place.size]), began_s, cached
