"""Compares what a directory holds with what it is to hold, and decides what to do. It changes nothing."""

import enum
import os
import stat
from collections import defaultdict
from dataclasses import dataclass, field

import msgspec
from blake3 import blake3

from towline.client.fetching.record import Record, is_as
from towline.client.fetching.view import Item, Items
from towline.protocol.base import Refusal
from towline.store.tree import Directory, Extent, File, Symlink, parents_of


class Way(enum.Enum):
    NEW = enum.auto()  # the draft has all the content, and becomes the file
    IN_PLACE = enum.auto()  # the draft has the ranges that differ from `old`, which are copied into that inode
    APPEND = enum.auto()  # the draft has the job's lines, which follow whatever the file holds now


@dataclass
class FileStep:
    """What to do for one inode, which may have several names."""

    file: File
    names: list[bytes]
    way: Way
    draft: bytes
    needed: list[Extent]
    old: File | None = None  # a file here whose content is known, under its real path
    append_from: int | None = None  # where the job's new lines begin, if it only appended


@dataclass
class Plan:
    removals: list[bytes] = field(default_factory=list)  # children first
    directories: list[Directory] = field(default_factory=list)  # those in which anything happens, parents first
    files: list[FileStep] = field(default_factory=list)
    links: list[Symlink] = field(default_factory=list)
    present: list[File] = field(default_factory=list)  # already here, under these paths
    found: dict[bytes, os.stat_result | None] = field(default_factory=dict)  # what was here when the plan was made


def draft_name(*parts: object) -> bytes:
    """A name that depends only on the content, so that a repeated fetch finds and reuses its drafts."""
    return b".towline-" + blake3(msgspec.msgpack.encode(parts)).hexdigest(8).encode()


def differing_extents(new: File, old: File) -> list[Extent]:
    held: dict[tuple[str, int], list[Extent]] = defaultdict(list)
    for extent in old.extents:
        held[extent.chunk, extent.offset - extent.chunk_offset].append(extent)
    return [
        extent
        for extent in new.extents
        if not any(
            other.offset <= extent.offset and extent.offset + extent.length <= other.offset + other.length
            for other in held.get((extent.chunk, extent.offset - extent.chunk_offset), ())
        )
    ]


def _extents_from(file: File, start: int) -> list[Extent]:
    return [
        Extent(extent.offset + cut, extent.length - cut, extent.chunk, extent.chunk_offset + cut)
        for extent in file.extents
        if (cut := max(0, start - extent.offset)) < extent.length
    ]


@dataclass
class Planner:
    root: bytes
    wanted: Items
    sent: Items  # what the directory held at submission; empty unless `updates` is set
    record: Record
    job: str
    updates: bool  # whether the destination is the directory that was submitted
    mirrors: bool  # whether to remove what the job removed, and not to restore what the user removed
    edited: set[bytes]  # files whose content has changed, though their sizes and times have not

    def __post_init__(self) -> None:
        self._plan = Plan()
        self._sent_names: dict[int, list[bytes]] = defaultdict(list)
        for real, item in self.sent.items():
            if isinstance(item.entry, File):
                self._sent_names[item.inode].append(real)

    def known(self, real: bytes, status: os.stat_result | None) -> File | Symlink | None:
        """The entry at the path, if it is unchanged since it was submitted or since a fetch wrote it."""
        if real in self.edited:
            return None
        written, sent = self.record.written.get(real), self.sent.get(real)
        if status and written and not written.is_merged and is_as(written.entry, written.mtime_ns, status, real):
            return written.entry
        if status and sent and not isinstance(sent.entry, Directory):
            return sent.entry if is_as(sent.entry, sent.entry.mtime_ns, status, real) else None
        return None

    def plan(self) -> Plan:
        plan, inodes = self._plan, defaultdict(list)
        for real, item in self.wanted.items():
            self._look(real)
            if isinstance(item.entry, File):
                inodes[item.inode].append(item)
            elif isinstance(item.entry, Symlink) and self._needs_link(item, item.entry):
                plan.links.append(item.entry)
        for names in inodes.values():
            self._plan_file(names)
        for real, item in self.sent.items():
            now, status = self.wanted.get(real), self._look(real)
            if status and (type(now.entry) is not type(item.entry) if now else self._goes(real)):
                plan.removals.append(real)
        plan.removals.reverse()
        self._plan_directories()
        return plan

    def _goes(self, real: bytes) -> bool:
        """Whether to remove a path that the job removed.

        It is always removed if the job replaced a directory above it with a file or a link.
        """
        kept = (self.wanted[parent].entry for parent in parents_of(real) if parent in self.wanted)
        return self.mirrors or not isinstance(next(kept, Directory(b"")), Directory)

    def _look(self, real: bytes) -> os.stat_result | None:
        """The path's status, or None if it is missing or its parent is no real directory. Look up parents first."""
        found, parent = self._plan.found, real.rpartition(b"/")[0]
        if real not in found:
            try:
                found[real] = os.lstat(real) if parent not in found or self._is_directory(parent) else None
            except FileNotFoundError:
                found[real] = None
        return found[real]

    def _is_directory(self, real: bytes) -> bool:
        status = self._plan.found[real]
        return status is not None and stat.S_ISDIR(status.st_mode)

    def _is_untouched(self, item: Item) -> bool:
        """Whether the job has done nothing there since the submission, or since it was last fetched to here."""
        real = item.entry.path
        if not self.updates or not (self.mirrors or self._plan.found[real]):
            return False
        written = self.record.written.get(real)
        return written.entry == item.entry if written and written.job == self.job else item.is_same(self.sent.get(real))

    def _needs_link(self, item: Item, link: Symlink) -> bool:
        status = self._plan.found[link.path]
        return not self._is_untouched(item) and not (status and is_as(link, 0, status, link.path))

    def _plan_file(self, items: list[Item]) -> None:
        found, first = self._plan.found, items[0]
        items = [item for item in items if not self._is_untouched(item)]
        if not items:
            return
        file, names = items[0].entry, [item.entry.path for item in items]
        assert isinstance(file, File)
        knowns = [self.known(name, found[name]) for name in names]
        if not self.updates and all(known == item.entry for known, item in zip(knowns, items, strict=True)):
            self._plan.present.append(file)
            return
        for name in names:
            if not self.updates and self._is_directory(name) and os.listdir(name) and not self.holds_only_fetched(name):
                raise Refusal(f"cannot write the file {os.fsdecode(name)}: a directory is there. Move it away")
        directory = next((each for each in parents_of(names[0]) if each not in found or self._is_directory(each)), b"")
        draft = directory + b"/" + draft_name(file)
        start = self._appends_from(items[0])
        if old := self._same_inode(first, names):
            step = FileStep(file, names, Way.IN_PLACE, draft, differing_extents(file, old), old)
            step.append_from = None if start is None else old.size_bytes
        elif start is not None:
            step = FileStep(file, names, Way.APPEND, draft, _extents_from(file, start), append_from=start)
        else:
            old = knowns[0] if isinstance(knowns[0], File) else None
            step = FileStep(file, names, Way.NEW, draft, file.extents, old)
            step.append_from = 0 if self.updates and first.was_only_appended_to else None
        self._plan.files.append(step)

    def holds_only_fetched(self, directory: bytes) -> bool:
        """Whether the directory holds only what earlier fetches wrote, so that a file of the job may replace it."""
        todo = [directory]
        while todo:
            if stat.S_ISDIR((status := os.lstat(real := todo.pop())).st_mode) and real in self.record.directories:
                todo += [real + b"/" + name for name in os.listdir(real)]
            elif not self.known(real, status):
                return False
        return True

    def _same_inode(self, item: Item, names: list[bytes]) -> File | None:
        """An earlier version of the job's file that is here, unchanged since submission or a fetch of this job."""
        for real in sorted(self._sent_names.get(item.inode, ()), key=lambda real: real not in names):
            sent, status = self.sent[real].entry, self._look(real)
            if (
                isinstance(sent, File)
                and status
                and is_as(sent, sent.mtime_ns, status, real)
                and real not in self.edited
            ):
                return sent
        written, status = self.record.written.get(names[0]), self._plan.found[names[0]]
        if written and written.job == self.job and status and status.st_nlink <= len(names):
            return (
                written.entry
                if self.known(names[0], status) is written.entry and isinstance(written.entry, File)
                else None
            )
        return None

    def _appends_from(self, item: Item) -> int | None:
        """Where the job's own lines begin, if it only appended to a file that is here."""
        real = item.entry.path
        status, sent = self._plan.found[real], self.sent.get(real)
        if not (self.updates and item.was_only_appended_to and status and stat.S_ISREG(status.st_mode)):
            return None
        if sent.inode != item.inode if sent else item.inode >= 0:
            return None
        sent_bytes = sent.entry.size_bytes if sent and isinstance(sent.entry, File) else 0
        return self.record.appended.get(real, {}).get(self.job, sent_bytes)

    def taken_on_trust(self, plan: Plan) -> list[File]:
        """The files that the plan replaces, changes, removes or copies from, and knows only by size and time."""
        steps, files = plan.files, []
        entries: list[Symlink | Directory | File] = [*plan.links, *plan.directories, *plan.present]
        paths = [*plan.removals, *(entry.path for entry in entries)]
        paths += [name for step in steps if step.way is not Way.APPEND for name in step.names]
        for real in dict.fromkeys([*paths, *(step.old.path for step in steps if step.old)]):
            status, written = plan.found.get(real), self.record.written.get(real)
            is_proven = status and written and written.ctime_ns == status.st_ctime_ns
            if not is_proven and isinstance(known := self.known(real, status), File):
                files.append(known)
        return files

    def _plan_directories(self) -> None:
        plan = self._plan
        busy = {*plan.removals, *(link.path for link in plan.links), *(n for step in plan.files for n in step.names)}
        busy = {path.rpartition(b"/")[0] for path in busy}
        for real, item in reversed(self.wanted.items()):
            if not isinstance(item.entry, Directory):
                continue
            sent = self.sent.get(real)
            is_missing = not self.mirrors and not plan.found[real]
            if real in busy or is_missing or not sent or sent.entry != item.entry:
                plan.directories.append(item.entry)
                busy.add(real.rpartition(b"/")[0])
        plan.directories.reverse()
