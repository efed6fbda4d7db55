"""Shows a job the submitter's paths. native/files/mapping.c follows the table that is written here.

The input directory, and whatever its links lead to, lie on a node at ROOT/submitter/PATH, where PATH is their absolute
path on the submitter's machine. So the kernel follows `..` and relative links rightly by itself, also for the loader
and for static programs. ROOT/work is a link to the input directory there.
"""

import enum
import os
import struct
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from towline.host.layouts import files as native
from towline.host.layouts import packer
from towline.pilot.files.errors import CannotFollow
from towline.store.paged.names import SHOWN_ROOT
from towline.store.tree import MAX_PATH_BYTES, SubmitterPaths, follow_links, is_within, parents_of

# GNU awk takes every path that starts with /dev/fd/800 for that descriptor, so scratch is shown by another way there.
SHOWN_SCRATCH = b"/proc/thread-self/fd/800/scratch"
MOUNTS_TABLE = b".mounts"
COPY = b"submitter"
_MOST_PLACES = 1024

_HEADER = packer(native.MountsHeader, "count reverse_count inode_count")
_ROW = packer(native.Mount, "kind is_fixed shown_at shown_bytes real_at real_bytes")


class Kind(enum.IntEnum):
    MOUNTED = native.MOUNTED  # this path, and all below it, lie at `real`
    ON_THE_WAY = native.ON_THE_WAY  # a directory above another row. `real` stands in for it on a node that lacks it
    LINK_ON_THE_WAY = native.LINK_ON_THE_WAY  # the submitter's link to a mount. `real` is a copy of it
    NODES_OWN = native.NODES_OWN  # not mapped, though it lies in a mount


@dataclass(frozen=True)
class _Row:
    kind: Kind
    real: bytes = b""
    is_fixed: bool = False


class Mounts:
    """With no `paths`, as for a job that the first release submitted, nothing is mapped."""

    def __init__(self, root: Path, paths: SubmitterPaths | None = None, own: Iterable[Path] = ()) -> None:
        """`own` are Towline's directories on this node, which may lie in the submitter's."""
        self._root, self.paths = bytes(root), paths
        self._copy = self._root + b"/" + COPY
        self._rows: dict[bytes, _Row] = {}
        self._own: list[bytes] = []
        self._places: dict[bytes, bytes] = {}  # what `_on_disk` has given. Each path's parents are asked for too
        if paths is None:
            return
        rows, copy = self._rows, SHOWN_ROOT + b"/" + COPY
        rows |= {path: _Row(Kind.ON_THE_WAY, copy + path) for path in paths.directories_on_the_way}
        rows |= {path: _Row(Kind.LINK_ON_THE_WAY, copy + path) for path in paths.links_on_the_way}
        rows |= {path: _Row(Kind.MOUNTED, copy + path) for path in paths.targets}
        rows[paths.directory] = _Row(Kind.MOUNTED, copy + paths.directory, is_fixed=True)
        for path in {os.fsencode(name(each)) for each in own for name in (os.path.abspath, os.path.realpath)}:
            if path not in rows and self.is_mounted(path):
                rows[path] = _Row(Kind.NODES_OWN)
                self._own.append(path)
        rows[SHOWN_ROOT + b"/work"] = _Row(Kind.LINK_ON_THE_WAY, SHOWN_ROOT + b"/work")
        rows[SHOWN_SCRATCH] = rows[SHOWN_ROOT + b"/scratch"] = _Row(Kind.MOUNTED, SHOWN_ROOT + b"/scratch")
        for path in list(rows):
            for parent in parents_of(path):
                rows.setdefault(parent, _Row(Kind.ON_THE_WAY))

    @property
    def working_directory(self) -> str:
        """As $PWD has it."""
        return os.fsdecode(self.paths.logical_directory if self.paths else SHOWN_ROOT + b"/work")

    @property
    def scratch(self) -> str:
        return os.fsdecode(SHOWN_SCRATCH if self.paths else SHOWN_ROOT + b"/scratch")

    def write_table(self) -> None:
        """Once the directories are on the disk."""
        assert self.paths
        stand_ins = [self._root, self._copy, *(self._copy + path for path in self.paths.directories_on_the_way)]
        inodes = sorted(os.lstat(path).st_ino for path in stand_ins)
        rows = sorted(self._rows.items(), key=lambda item: item[0])
        reverse = [(b"", _Row(Kind.MOUNTED, self._copy)), (SHOWN_SCRATCH, _Row(Kind.MOUNTED, self._root + b"/scratch"))]
        table = bytearray(_HEADER.pack(len(rows), len(reverse), len(inodes)) + struct.pack(f"{len(inodes)}Q", *inodes))
        start, strings = len(table) + _ROW.size * (len(rows) + len(reverse)), bytearray()
        for shown, row in rows + reverse:
            at = start + len(strings)
            table += _ROW.pack(row.kind, row.is_fixed, at, len(shown), at + len(shown) + 1, len(row.real))
            strings += shown + b"\0" + row.real + b"\0"
        if len(table) + len(strings) > native.MOUNTS_BYTES:
            raise CannotFollow(
                f"the input directory has links to {len(self.paths.targets):,} files outside it, which is too many."
                " Link to their directories instead."
            )
        with open(os.path.join(self._root, MOUNTS_TABLE), "xb") as file:
            file.write(table + strings)

    def is_mounted(self, shown: bytes) -> bool:
        """Whether the path lies in the job's copy of the submitter's files. Links and `..` are not resolved."""
        for path in (shown, *parents_of(shown)):
            if (row := self._rows.get(path)) and row.kind in (Kind.MOUNTED, Kind.NODES_OWN):
                return row.real.startswith(SHOWN_ROOT + b"/" + COPY)
        return False

    def link_on_disk(self, text: bytes) -> bytes:
        """What a link must hold on this node's disk. `link_on_disk` in mapping.c does this for the job's own links."""
        rows = (self._rows.get(path) for path in (text, *parents_of(text)))
        deepest = next((row for row in rows if row and row.kind is not Kind.ON_THE_WAY), _Row(Kind.NODES_OWN))
        is_copied = deepest.real.startswith(SHOWN_ROOT + b"/" + COPY)
        return self._copy + text if is_copied and len(self._copy + text) <= MAX_PATH_BYTES else text

    def real_path(self, shown: bytes) -> Path | None:
        """Where an absolute path of the submitter's leads on this node, if that is in a mount. Follows a last link."""
        real = self._on_disk(follow_links(shown, self._link_at))
        return Path(os.fsdecode(real)) if real else None

    def real_name(self, shown: bytes) -> bytes | None:
        """As `real_path`, but keeps a last link. For a place on the way that the node lacks, its stand-in."""
        directory, name = os.path.split(path := shown.rstrip(b"/"))
        if name and (real := self.real_path(directory)):
            return os.path.join(bytes(real), name) + shown[len(path) :]
        return self._on_disk(path) or (None if os.path.lexists(path) else self.on_the_way(path))

    def on_the_way(self, shown: bytes) -> bytes | None:
        """The stand-in for a directory or link of the submitter's that only leads to a mount."""
        if (row := self._rows.get(shown)) and row.kind in (Kind.ON_THE_WAY, Kind.LINK_ON_THE_WAY) and row.real:
            return self._root + row.real.removeprefix(SHOWN_ROOT)
        return None

    def stable(self, real: bytes) -> bytes:
        """A name for a path on this node that the kernel understands on every node, in a process of the job."""
        return SHOWN_ROOT + real.removeprefix(self._root) if is_within(real, self._root) else real

    def _on_disk(self, shown: bytes) -> bytes | None:
        """For a path in a mount, of which scratch is one. Links and `..` are not resolved."""
        if (place := self._places.get(shown)) is None:
            if len(self._places) >= _MOST_PLACES:
                self._places.clear()
            place = self._places[shown] = self._find_on_disk(shown) or b""
        return place or None

    def _find_on_disk(self, shown: bytes) -> bytes | None:
        for scratch in (SHOWN_SCRATCH, SHOWN_ROOT + b"/scratch"):
            if self.paths and is_within(shown, scratch):
                return self._root + b"/scratch" + shown.removeprefix(scratch)
        return self._copy + shown if self.is_mounted(shown) else None

    def past_own_links(self, shown: bytes) -> bytes:
        """Where an absolute path leads if it meets one of the job's links. Otherwise the path as it is."""
        place = follow_links(shown, self._link_at)
        return shown if place == follow_links(shown, lambda _: None) else place

    def own_link(self, shown: bytes) -> bytes | None:
        """The text of the link there, if it lies in a mount."""
        return self._link_at(shown) if self._on_disk(shown) else None

    def _link_at(self, shown: bytes) -> bytes | None:
        real = self._on_disk(shown)
        if (row := self._rows.get(shown)) and row.kind is Kind.LINK_ON_THE_WAY:
            real = self._root + row.real.removeprefix(SHOWN_ROOT)
        return self.shown_path(os.readlink(real)) if real and os.path.islink(real) else None

    def leads_to_own(self, shown: bytes) -> bool:
        """Whether one of Towline's own directories lies below the path."""
        return any(is_within(path, shown) for path in self._own)

    def is_stand_in(self, real: bytes) -> bool:
        """Whether a path on this node lies beside the mounts, where only calls that bypass the C library arrive."""
        return is_within(real, self._copy) and not self.is_mounted(real.removeprefix(self._copy))

    def shown_path(self, real: bytes) -> bytes:
        """A path on this node, as the job's processes are shown it."""
        if self.paths and is_within(real, self._copy):
            return real.removeprefix(self._copy)
        if is_within(real, self._root + b"/scratch"):
            return os.fsencode(self.scratch) + real.removeprefix(self._root + b"/scratch")
        return self.stable(real)
