"""With `--checkpoint files`, keeps what a program wrote before a restart and then wipes out by starting its file anew.

Many models create their history file or log at every start, and an uninterrupted run would have had all their records.
The version that the restart found is added to the output under another name. The program never sees it, and no byte
is copied: the store has them from the checkpoint.
"""

import asyncio
import stat
from collections.abc import Callable

import msgspec

from towline.pilot.files.model import OUTPUT_TOPS, InChunk, Inode, Model, Source, View
from towline.pilot.files.snapshot import Earlier, SavedFiles, is_input
from towline.store.tree import File

_HARMLESS_SHARE = 0.1  # of a file's bytes: an appending program may rewrite its header, or cut off a torn last record
_FILES_PER_TURN = 256
_MOST_DISCARDED = 100_000


class EarlierVersions:
    """On the first node. Restart files and status files are left out, as an uninterrupted run replaces them too."""

    def __init__(
        self,
        saved: SavedFiles,
        model: Model,
        is_restart_file: Callable[[bytes], bool],
        has_seen_marker: Callable[[], bool],
    ) -> None:
        self._earlier, self._has_seen_marker = saved.earlier, has_seen_marker
        self._discarded_at_start: set[int] = set()
        self._found = {  # by this incarnation, and not yet wiped out
            entry.path: (file_id, entry)
            for file_id, entry, history in saved.listing
            if isinstance(entry, File) and entry.extents and entry.path.startswith(OUTPUT_TOPS)
            if (history.changed_ns or not is_input(file_id)) and not is_restart_file(entry.path)
        }
        self._last_cut = -1
        self._own_bytes: dict[bytes, tuple[int, int]] = {}  # at that cut: written in this incarnation, and the size
        self._discarded: dict[bytes, tuple[int, int]] = {}  # the last version's size, and the last cut before it went
        self._model, model.on_discarding = model, self._on_discarding

    def _on_discarding(self, inode: Inode) -> None:
        """Notes that a file is emptied or removed.

        While the program starts, that never counts as a routine replacement.
        """
        is_starting = self._last_cut < 0 and not self._has_seen_marker()
        if not stat.S_ISREG(inode.mode) or not inode.size:
            return
        if _bytes_where(inode, _is_inherited):
            self._discarded_at_start.update([inode.id] * is_starting)
        elif not is_starting and (path := self._model.path(inode.id)).startswith(OUTPUT_TOPS):
            if inode.size <= self._discarded.get(path, (0, 0))[0]:
                self._earlier.replaced_routinely[path] = inode.size
            if len(self._discarded) >= _MOST_DISCARDED:
                self._discarded.clear()
            self._discarded[path] = inode.size, self._last_cut

    @property
    def needed(self) -> list[File]:
        """Every cut must name their chunks, or those might be collected before it is clear that they are wanted."""
        return [*self._earlier.files, *(entry for _, entry in self._found.values())]

    async def update(self, view: View, cut: int) -> Earlier:
        own_bytes, earlier = {}, self._earlier
        for count, (path, inode) in enumerate(view.walk()):
            if stat.S_ISREG(inode.mode) and path.startswith(OUTPUT_TOPS):
                own_bytes[path] = _bytes_where(inode, lambda source: not _is_inherited(source)), inode.size
                if self._is_replaced_routinely(path, inode):
                    earlier.replaced_routinely[path] = inode.size
                if path in self._found and _is_wiped_out(*self._found[path], view):
                    earlier.files.append(self._found.pop(path)[1])
            if count % _FILES_PER_TURN == 0:
                await asyncio.sleep(0)
        for path in [path for path, (file_id, _) in self._found.items() if file_id in self._discarded_at_start]:
            earlier.files.append(self._found.pop(path)[1])  # also if nothing has taken its name
        self._last_cut, self._own_bytes = cut, own_bytes
        # A file that is replaced routinely is left out, unless its earlier version was over twice the usual size.
        routine = earlier.replaced_routinely
        earlier.replaced_routinely = {path: size for path, size in routine.items() if path in own_bytes}
        overwritten = [file for file_id, file in self._found.values() if _is_being_overwritten(file_id, file, view)]
        earlier.files, overwritten = (
            [file for file in files if file.size_bytes > 2 * routine.get(file.path, -1)]
            for files in (earlier.files, overwritten)
        )
        return msgspec.structs.replace(earlier, files=earlier.files + overwritten)

    def _is_replaced_routinely(self, path: bytes, inode: Inode) -> bool:
        """Whether it has been written all over again since the last cut, with no restart between, and has not grown."""
        own_bytes, size = self._own_bytes.get(path, (0, 0))
        new_bytes = _bytes_where(inode, lambda source: getattr(source, "cuts", -1) > self._last_cut)
        if self._discarded.get(path, (0, -2))[1] == self._last_cut:  # also if the lead's node has only heard of it
            new_bytes = inode.size
        return inode.size <= size and min(own_bytes, new_bytes) > (1 - _HARMLESS_SHARE) * inode.size


def _is_wiped_out(file_id: int, found: File, view: View) -> bool:
    """Whether over a tenth of what the restart found is gone. Renaming a file does not wipe it out."""
    inode = view.get(file_id)
    left_bytes = _bytes_where(inode, _is_inherited) if inode and not inode.is_nameless else 0
    return left_bytes < (1 - _HARMLESS_SHARE) * sum(extent.length for extent in found.extents)


def _is_being_overwritten(file_id: int, found: File, view: View) -> bool:
    """Whether any old bytes are gone from a file that has not grown. A file that grows only had its header changed."""
    if not (inode := view.get(file_id)) or inode.is_nameless or inode.size > found.size_bytes:
        return False
    return _bytes_where(inode, _is_inherited) < sum(extent.length for extent in found.extents)


def _is_inherited(source: Source) -> bool:
    return isinstance(source, InChunk) and not source.written_here


def _bytes_where(inode: Inode, counts: Callable[[Source], bool]) -> int:
    return sum(end - start for start, end, source in inode.sources.within() if counts(source))
