"""With `--checkpoint files`, keeps what a program wrote before a restart and then wipes out by starting its file anew.

Many models create their history file or log at every start, and an uninterrupted run would have had all their records.
If any byte that a restart found in a file is gone, that version is kept, unless it belongs to a restart set
(`set_files.py`). `earlier_copies.py` adds it to the output. The program never sees it, and no byte is copied: the store
has them from the checkpoint.
"""

import asyncio

import msgspec

from towline.pilot.files.changes import ReadAtRestart, Resized, Wrote
from towline.pilot.files.errors import may_be_ahead
from towline.pilot.files.model import OUTPUT_TOPS, SCRATCH_TOP, InChunk, Inode, Model, View
from towline.pilot.files.restart_sets import Rule
from towline.pilot.files.set_files import SetFiles
from towline.pilot.files.snapshot import Earlier, SavedFiles, is_input
from towline.pilot.files.state_signs import Sign
from towline.store.tree import File

_FILES_PER_TURN = 256


class EarlierVersions:
    """On the first node, which hears of every change."""

    def __init__(
        self, saved: SavedFiles, model: Model, rule: Rule, *, needs_signs: bool, is_restart: bool = True
    ) -> None:
        """It is no restart if a step's processes go on where they were."""
        self._model, self._set_files = model, SetFiles(saved, model, rule, needs_signs=needs_signs)
        self._found_excused = set(saved.earlier.excused)
        self.excused: list[bytes] = []  # of the newest cut
        # Each version that is kept, with the name under which it may yet prove to be a restart file.
        roles = saved.earlier.roles or [b""] * len(saved.earlier.files)
        self._kept = list(zip(saved.earlier.files, roles, strict=True))
        self._found = {  # by this incarnation, and still whole
            file_id: (entry, self._set_files.role_of(file_id, entry.path))
            for file_id, entry, history in saved.listing
            if isinstance(entry, File) and entry.extents and entry.path.startswith((*OUTPUT_TOPS, SCRATCH_TOP))
            if is_restart and (history.changed_ns or not is_input(file_id)) and not rule.names(entry.path)
        }
        # The file that was last written under each name in $TMPDIR. It may be moved into the output later.
        self._in_scratch = {
            entry.path: file_id for file_id, entry, _ in saved.listing if entry.path.startswith(SCRATCH_TOP)
        }
        model.on_discarding.append(self._set_files.on_discarding)
        model.on_writing.append(self._on_writing)

    def _on_writing(self, inode: Inode, change: Wrote | Resized) -> None:
        if self._set_files.on_writing(inode, change) and (path := self._model.path(inode.id)) in self._in_scratch:
            self._in_scratch[path] = inode.id

    def on_sign(self, sign: Sign) -> None:
        self._set_files.on_sign(sign)
        if isinstance(sign, ReadAtRestart) and sign.path in self._found_excused:
            self._found_excused.clear()
            self._model.add_remark(may_be_ahead(sign.path))

    def on_whole_set(self) -> None:
        self._set_files.end_set()

    def freeze(self) -> list[int]:
        """For a cut. Returns the files that hold only what was written for one set."""
        return list(self._set_files.written_whole)

    @property
    def needed(self) -> list[File]:
        """Every cut must name their chunks, or those might be collected before it is clear that they are wanted."""
        return [file for file, _ in (*self._kept, *self._found.values())]

    async def update(self, view: View, written_whole: list[int]) -> Earlier:
        for count, (file_id, (file, _)) in enumerate(list(self._found.items())):
            if _has_lost_bytes(view.get(file_id), file):
                self._kept.append(self._found.pop(file_id))
            if count % _FILES_PER_TURN == 0:
                await asyncio.sleep(0)
        is_in_set = self._set_files.is_in_set
        self._kept = [(self._followed(file), role) for file, role in self._kept if not is_in_set(role, file.size_bytes)]
        return Earlier(
            files=[file for file, _ in self._kept],
            roles=[role for _, role in self._kept],
            written_whole=written_whole,
            roles_in_sets=list(self._set_files.roles),
            growths=dict(self._set_files.growths),
            read_roles=list(self._set_files.read_roles),
            renewals=dict(self._set_files.renewals),
            excused=self.excused,
            records=dict(self._set_files.records),
            begun_anew=list(self._set_files.begun_anew),
            words=dict(self._set_files.words),
        )

    def _followed(self, file: File) -> File:
        """A version from $TMPDIR takes the name under which its successor has been moved into the output."""
        successor = self._in_scratch.get(file.path)
        if successor in self._model.inodes and (path := self._model.path(successor)).startswith(OUTPUT_TOPS):
            return msgspec.structs.replace(file, path=path)
        return file


def _has_lost_bytes(inode: Inode | None, found: File) -> bool:
    """Renaming a file, or appending to it, loses none."""
    if inode is None or inode.is_nameless:
        return True
    spans = inode.sources.within()
    left_bytes = sum(end - start for start, end, each in spans if isinstance(each, InChunk) and not each.written_here)
    return left_bytes < sum(extent.length for extent in found.extents)
