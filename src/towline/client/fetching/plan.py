"""Compares what a directory holds with what it is to hold, and decides what to do. It changes nothing."""

import contextlib
import enum
import functools
import os
import stat
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

import msgspec
from blake3 import blake3

from towline.client.fetching.ledger import VOID, Ledgers, Lines, Pending, Piece
from towline.client.fetching.receipts import Receipt
from towline.client.fetching.record import Descent, ModeSet, Record, Written, inputs_in, is_as
from towline.client.fetching.view import NO_INODE, Item, Items, Source
from towline.protocol.base import JobId, Refusal
from towline.store.tree import Directory, Extent, File, Symlink, is_within, parents_of
from towline.store.tree_content import extents_within, ranges_of
from towline.store.tree_out import FILE_MODE_BITS
from towline.store.tree_scan import DRAFT_NAME

_Inode = tuple[int, int]  # of this machine


class Way(enum.Enum):
    NEW = enum.auto()  # the draft has all the content, and becomes the file
    IN_PLACE = enum.auto()  # the draft has the ranges that differ from `old`, which are copied into that inode
    APPEND = enum.auto()  # the draft has the job's lines, which follow whatever the file holds now


@dataclass
class Adding:
    """Of a file that the job only appended to."""

    name: bytes  # under which the ledger has it
    sent_bytes: int  # where the job's lines begin
    lines: Lines  # those that are here
    start: int  # from where the draft has them
    sent: tuple[int, int] = (0, 0)  # as in `Lines`
    branched_from: JobId = ""  # as in `Lines`
    earlier_tries: list[str] = field(default_factory=list)  # the jobs in the ledger of which this one is a rerun
    has_whole: bool = False  # no file is here, so the draft has all of the job's
    makes_file: bool = False  # no file is here, and only the job's own lines are to make a new one
    changes_mode: bool = False
    unproven: list[Piece] = field(default_factory=list)  # lines that are here, which this version may lack
    is_put_back: bool = False  # the file is as it was submitted, so it has no lines, whatever the ledger says
    doubt: str = ""  # why the lines may not follow others' changes, as the end of a sentence about the file
    is_forced: bool = False  # they are to follow them all the same
    is_all_there: bool = False  # the file is the job's version, whatever the ledger says
    begins_again: bool = False  # the user has chosen the job's version, in place of a file with others' lines


@dataclass
class FileStep:
    """What to do for one inode, which may have several names."""

    file: File
    names: list[bytes]
    way: Way
    draft: bytes
    needed: list[Extent]
    old: File | None = None  # a file here whose content is known, under its real path
    origin: int = -1  # as in `Written`
    adding: Adding | None = None  # with another way than APPEND, if the lines that are here are not this version's
    is_filled: bool = False  # as in `Written`
    is_from_run: bool = False  # as in `Written`
    is_interim: bool = False  # as in `Written`
    is_nameless: bool = False  # the job has removed or replaced these names, so the step comes before all others
    also: list[bytes] = field(default_factory=list)  # the inode's other names, which see the lines that are appended

    def written(self, real: bytes, by: Descent) -> Written:
        """What the record is to say of one name, as far as that is known beforehand."""
        entry, is_rewritten = msgspec.structs.replace(self.file, path=real), self.adding is None
        written = Written(entry, by.job, entry.mtime_ns, origin=self.origin, is_rewritten=is_rewritten)
        written.deployment, written.author = by.deployment, by.author_of(entry)
        written.is_filled, written.is_from_run, written.is_interim = self.is_filled, self.is_from_run, self.is_interim
        return written


@dataclass
class Plan:
    removals: list[bytes] = field(default_factory=list)  # children first
    directories: list[Directory] = field(default_factory=list)  # those in which anything happens, parents first
    files: list[FileStep] = field(default_factory=list)
    links: list[Symlink] = field(default_factory=list)
    twins: dict[bytes, bytes] = field(default_factory=dict)  # by link: an earlier one that is the same inode in the job
    present: list[File] = field(default_factory=list)  # already here, under these paths
    outdated: list[bytes] = field(default_factory=list)  # where another job gave it an older file than lies here
    found: dict[bytes, os.stat_result | None] = field(default_factory=dict)  # what was here when the plan was made


def differing_extents(new: File, old: File) -> list[Extent]:
    return [each for each in new.extents if extents_within(old, each.offset, each.offset + each.length) != [each]]


def changed_ranges(new: File, old: File) -> list[tuple[int, int]]:
    """In order, what a change in place writes: the extents that differ, and zeros where data has become a hole."""
    holes = [(start, end) for start, end in ranges_of(new.size_bytes, new) if not extents_within(new, start, end)]
    changed = differing_extents(new, old) + [extent for hole in holes for extent in extents_within(old, *hole)]
    return sorted((extent.offset, extent.offset + extent.length) for extent in changed)


def _inode_of(status: os.stat_result | None) -> _Inode | None:
    """None for all but a regular file."""
    return (status.st_dev, status.st_ino) if status and stat.S_ISREG(status.st_mode) else None


@dataclass
class Planner:
    root: bytes
    wanted: Items
    sent: Items  # what the directory held at submission; empty unless `updates` is set
    record: Record
    descent: Descent
    updates: bool  # whether the destination is the directory that was submitted
    mirrors: bool  # whether to apply only the job's changes, and not to restore what the user removed
    edited: set[bytes]  # files whose content has changed, though their sizes and times have not
    diverged: set[bytes]  # files that hold lines of an earlier version of the job's, which this one lacks
    root_modes: tuple[int, int] | None = None  # of the submitted directory itself, before and after the job
    nameless: Sequence[Item] = ()  # inputs that the job changed and then removed
    mode_bits: int = FILE_MODE_BITS  # those that a file may get
    removes: bool = False  # what the job has removed
    is_run: bool = False  # it appends without proof, as a program under mpiexec does
    with_lost_lines: set[bytes] = field(default_factory=set)  # as in the receipts
    spent: set[bytes] = field(default_factory=set)  # see `merging.find_spent`
    is_interim: bool = False  # the files are a checkpoint's, and the output is to follow
    replays: bool = False  # files appear in the order in which the job last wrote them
    has_neighbours: bool = False  # other jobs' changes come to the directory, as on a shared file system
    outdated: Collection[bytes] = ()  # the part of `sent` that was not submitted, but is left from a checkpoint
    is_repeat: bool = False  # the directory has had all of the job before, perhaps with a later one
    retried: Collection[bytes] = field(default=(), kw_only=True)  # as in `View`
    bytes_before_rows: Mapping[bytes, int] = field(default_factory=dict, kw_only=True)  # likewise
    carried: Collection[bytes] = ()  # files that have got the job's lines with a later job's version
    replaced: set[bytes] = field(default_factory=set)  # files that the job appended to, and whose place it is to take

    def __post_init__(self) -> None:
        self.job, self._plan, self._ledgers = self.descent.job, Plan(), Ledgers()
        self._sent_names: dict[int, list[bytes]] = defaultdict(list)
        for real, item in self.sent.items():
            if isinstance(item.entry, File):
                self._sent_names[item.inode].append(real)
        self._names_here: dict[_Inode | None, list[bytes]] = defaultdict(list)
        self._leaving: set[bytes] = set()  # the paths that are to be written or removed
        self._taken: set[_Inode | None] = set()  # the inodes that have a step
        self._mark = b"-" + blake3(self.root).hexdigest(4).encode()

    @functools.cached_property
    def receipt(self) -> Receipt:
        return Receipt(self.root, self.job, self.descent.rerun_of, self.descent.deployment)

    def written_link(self, link: Symlink) -> Written:
        written = Written(link, self.job, link.mtime_ns, is_interim=self.is_interim, deployment=self.descent.deployment)
        written.author = self.descent.author_of(link)
        return written

    def draft_in(self, directory: bytes, *content: object) -> bytes:
        """The name depends on the content, so that a repeated fetch finds and reuses its drafts.

        Outside the root it has a mark too, since fetches to other directories may be writing to the same target.
        """
        name = b"/.towline-" + blake3(msgspec.msgpack.encode(content)).hexdigest(8).encode()
        return directory + name + (b"" if is_within(directory, self.root) else self._mark)

    def drafts_in(self, directory: bytes) -> list[bytes]:
        """Those that fetches to this root have made."""
        marks = (self._mark, None) if is_within(directory, self.root) else (self._mark,)
        drafts = filter(None, map(DRAFT_NAME.fullmatch, os.listdir(directory)))
        return [directory + b"/" + draft[0] for draft in drafts if draft[1] in marks]

    def known(self, real: bytes, status: os.stat_result | None) -> File | Symlink | None:
        """The entry at the path, if it is unchanged since it was submitted or since a fetch wrote it."""
        if real in self.edited:
            return None
        written, sent = self.record.written.get(real), self.sent.get(real)
        if written and not self._supersedes(written):
            written = None
        if status and written and not written.is_merged and is_as(written.entry, written.mtime_ns, status, real):
            return written.entry
        if status and sent and not isinstance(sent.entry, Directory):
            return sent.entry if is_as(sent.entry, sent.entry.mtime_ns, status, real) else None
        return None

    def _supersedes(self, written: Written) -> bool:
        """Whether this job may replace what a fetch has written. If not, that counts as the user's."""
        return self.descent.includes(written) or (written.is_filled and not (written.is_from_run or self.removes))

    def known_within(self, directory: bytes) -> list[File | Symlink] | None:
        """What the directory holds, or None if any of that is the user's, so that nothing may take its place."""
        todo, held = [directory], []
        while todo:
            status = os.lstat(real := todo.pop())
            is_sent = real in self.sent and isinstance(self.sent[real].entry, Directory)
            if stat.S_ISDIR(status.st_mode) and (real in self.record.directories or is_sent):
                todo += [real + b"/" + name for name in os.listdir(real) if not DRAFT_NAME.fullmatch(name)]
            elif known := self.known(real, status):
                held.append(known)
            else:
                return None
        return held

    def is_directory(self, real: bytes) -> bool:
        status = self._plan.found[real]
        return status is not None and stat.S_ISDIR(status.st_mode)

    def names_of(self, real: bytes) -> list[bytes]:
        """All the paths of the plan at which this regular file lies now."""
        return self._names_here[_inode_of(self._plan.found[real])]

    def plan(self) -> Plan:
        plan, inodes, first_links = self._plan, defaultdict(list), dict[tuple[int, bytes], bytes]()
        for real in self.wanted | self.sent:
            self._names_here[_inode_of(self._look(real))].append(real)
        self._find_other_names()
        for real, item in self.wanted.items():
            if self._is_due(item):
                self._leaving.add(real)
            if isinstance(item.entry, File):
                inodes[item.inode].append(item)
            elif isinstance(item.entry, Symlink):
                first = first_links.setdefault((item.inode, item.entry.target), real)
                plan.links += [item.entry] * (real in self._leaving)
                plan.twins.update({real: first} if first != real and item.inode != NO_INODE else {})
        for names in ([item.entry.path for item in items] for items in inodes.values() if len(items) > 1):
            if len({_inode_of(plan.found[real]) for real in names}) > 1:  # it has gained a name since a checkpoint
                self._leaving.update(filter(self._is_from_checkpoint, names))
        plan.removals = [real for real in reversed(self.sent) if plan.found[real] and self._goes(real)]
        self._leaving.update(plan.removals)
        for item in self.nameless:
            self._plan_nameless(item)
        others = [items for items in inodes.values() if not self._plan_lines(items)]
        for items in sorted(others, key=lambda items: items[0].inode < 0):  # an input has the first claim on its inode
            self._plan_file(items)
        self._plan_directories()
        return plan

    def _is_from_checkpoint(self, real: bytes) -> bool:
        last = self._last_fetched(real)
        return bool(last and last.is_interim and self.known(real, self._plan.found[real]) is last.entry)

    def _find_other_names(self) -> None:
        """Looks for hard links to the plan's files among those that earlier fetches wrote."""
        found = self._plan.found
        if all(not _inode_of(each) or (each and each.st_nlink == len(self.names_of(at))) for at, each in found.items()):
            return
        for real in sorted(self.record.written.keys() - found.keys()):
            with contextlib.suppress(OSError):
                inode = _inode_of(status := os.lstat(real))
                if inode and inode in self._names_here and os.path.realpath(real) == real:
                    found[real] = status
                    self._names_here[inode].append(real)

    def _goes(self, real: bytes) -> bool:
        """Whether to remove a submitted path. One that is wanted is never just removed, but may be replaced.

        It is always removed if a directory above it is being replaced with a file or a link.
        """
        if real in self.wanted:
            return False
        above = next((parent for parent in parents_of(real) if parent in self.wanted), None)
        is_replaced = above and above in self._leaving and not isinstance(self.wanted[above].entry, Directory)
        return self.removes or real in self.outdated or bool(is_replaced)

    def _look(self, real: bytes) -> os.stat_result | None:
        """The path's status, or None if it is missing or its parent is no real directory. Look up parents first."""
        found, parent = self._plan.found, real.rpartition(b"/")[0]
        try:
            found[real] = os.lstat(real) if parent not in found or self.is_directory(parent) else None
        except FileNotFoundError:
            found[real] = None
        return found[real]

    def _last_fetched(self, real: bytes) -> Written | None:
        """What the last fetch of this job wrote at the path, whatever has become of it."""
        written = self.record.written.get(real)
        return written if written and written.job == self.job and not self._is_put_back(real, written) else None

    def _is_put_back(self, real: bytes, written: Written | None) -> bool:
        """Whether the file is as it was submitted, and not as it was fetched."""
        status, sent = self._plan.found.get(real), self.sent.get(real)
        if not (status and sent and isinstance(sent.entry, File)) or real in self.edited:
            return False
        is_as_fetched = written and is_as(written.entry, written.mtime_ns, status, real)
        return is_as(sent.entry, sent.entry.mtime_ns, status, real) and not is_as_fetched

    def _is_due(self, item: Item) -> bool:
        """Whether something else is to lie at the path than does now."""
        entry, real, status = item.entry, item.entry.path, self._plan.found[item.entry.path]
        if item.source is Source.PUT or (isinstance(entry, Directory) and self.is_directory(real)):
            return False
        if isinstance(entry, Symlink) and status and is_as(entry, 0, status, real):
            return False
        if not self.updates:
            return self.known(real, status) != entry
        return not ((status or self.mirrors) and self._is_untouched(item))

    def _is_untouched(self, item: Item) -> bool:
        """Whether the job has done nothing there since the submission, or since it was last fetched to here."""
        real, status = item.entry.path, self._plan.found[item.entry.path]
        if not status and self.record.removed.get(real) == self.job:  # the job has removed it, and brought it back
            return False
        if status and real in self.carried and not self._is_put_back(real, self.record.written.get(real)):
            return True
        if last := self._last_fetched(real):
            is_undone = self._is_undone(item, last, status) if status else self._comes_again(item, last)
            return last.entry == item.entry and not is_undone
        if not status and any(map(self._last_fetched, parents_of(real))):  # it was a fetch that removed it
            return False
        if item.source is Source.INHERITED and (not status or self.is_directory(real) or self.known(real, status)):
            return False
        if item.source in (Source.GIVEN, Source.INHERITED):
            is_newer = bool(status and status.st_mtime_ns > item.entry.mtime_ns)
            self._plan.outdated += [real] * (is_newer and isinstance(item.entry, File))
            return status is None or is_newer
        written = self.record.written.get(real)
        if item.source is Source.FILLED:  # what lies here is the template, unless another job's values were fetched
            return not (written and written.is_filled and self.known(real, status) is written.entry)
        if written and self.descent.repeats(written.job) and self.known(real, status) is written.entry:
            return False  # an earlier try's change goes, though this one has left the input alone
        return item.is_same(self.sent.get(real))

    def _has_same_origins(self, written: Written) -> bool:
        return self.descent.repeats(written.job) and inputs_in(written.job) == inputs_in(self.job)

    def _comes_again(self, item: Item, last: Written) -> bool:
        """Of a file that has gone since it was written. The end of `run` may be the last chance to get a result."""
        is_result = item.source is Source.OWN and not item.is_same(self.sent.get(item.entry.path))
        return is_result and (not self.is_run or (last.is_interim and not self.is_interim))

    def _is_undone(self, item: Item, last: Written, status: os.stat_result) -> bool:
        """Whether the job's work at the path has been overwritten here since it was fetched."""
        real = item.entry.path
        if item.was_only_appended_to:
            return (lines := self._lines_in(real)) is not None and lines.only_below is not None
        is_result = item.source is Source.OWN and not item.is_same(self.sent.get(real))
        return is_result and not is_as(last.entry, last.mtime_ns, status, real)

    def _step(self, items: list[Item], way: Way, needed: list[Extent], old: File | None) -> FileStep:
        file, found = items[0].entry, self._plan.found
        assert isinstance(file, File)
        directory = next((each for each in parents_of(file.path) if each not in found or self.is_directory(each)), b"")
        step = FileStep(file, [item.entry.path for item in items], way, self.draft_in(directory, file), needed, old)
        step.is_filled, step.is_from_run = items[0].source is Source.FILLED, self.removes
        step.is_interim = self.is_interim
        self._plan.files.append(step)
        return step

    def _plan_file(self, items: list[Item]) -> FileStep | None:
        """`items` are all the names of one of the job's files."""
        found, due = self._plan.found, [item for item in items if item.entry.path in self._leaving]
        file = (due or items)[0].entry
        assert isinstance(file, File)
        if not due:
            self._plan.present += [] if self.updates else [file]
            return None
        for name in (item.entry.path for item in due if not self.updates):
            is_users_folder = self.is_directory(name) and name not in self.record.directories  # others are set aside
            if is_users_folder and os.listdir(name) and self.known_within(name) is None:
                raise Refusal(f"cannot write the file {os.fsdecode(name)}: a directory is there. Move it away")
        versions = self._earlier_versions(items)
        for old, origin in versions:
            if self._may_change(old, origin, items):
                self._taken.add(_inode_of(found[old.path]))
                step = self._step(due, Way.IN_PLACE, differing_extents(file, old), old)
                step.origin = origin
                return step
        known = versions[0][0] if versions else self.known(file.path, found[file.path])
        return self._step(due, Way.NEW, file.extents, known if isinstance(known, File) else None)

    def _earlier_versions(self, items: list[Item]) -> list[tuple[File, int]]:
        """The files here that may be this one as it was submitted or last fetched, each with its `origin`."""
        inode, names, versions = items[0].inode, [item.entry.path for item in items], []
        for real in dict.fromkeys([*names, *self._sent_names.get(inode, ())]):
            status, last, sent = self._plan.found[real], self._last_fetched(real), self.sent.get(real)
            if not isinstance(known := self.known(real, status), File):
                continue
            if (written := self.record.written.get(real)) and written.origin >= 0 and self._has_same_origins(written):
                last = written
            if last and known is last.entry:
                is_same_file = last.origin == inode if last.origin >= 0 else real in names
                versions += [(known, last.origin)] * is_same_file
            elif status and sent and sent.inode == inode and isinstance(sent.entry, File):
                versions += [(sent.entry, inode)] * is_as(sent.entry, sent.entry.mtime_ns, status, real)
        return sorted(versions, key=lambda version: (version[1] < 0, version[0].path in self._leaving))

    def _may_change(self, old: File, origin: int, items: list[Item]) -> bool:
        """Whether the inode of `old` may become the job's file, with no harm to its other names."""
        status, names = self._plan.found[old.path], {item.entry.path for item in items}
        here = self.names_of(old.path)
        if _inode_of(status) in self._taken or any(real not in names and real not in self._leaving for real in here):
            return False
        # A submitted file's links from elsewhere see the job's changes. A link to a fetched file is the user's backup.
        return origin >= 0 or (status is not None and status.st_nlink == len(here))

    def linked_from_elsewhere(self, inodes: Iterable[int]) -> list[bytes]:
        """A name of each of these inputs that has a hard link which the job did not know."""
        names = (real for inode in sorted(inodes) for real in self._sent_names.get(inode, ())[:1])
        found = ((real, self._plan.found[real]) for real in names)
        return [
            real
            for real, status in found
            if status and status.st_nlink > len(self.names_of(real)) and _inode_of(status)
        ]

    def _plan_nameless(self, item: Item) -> None:
        """Changes the submitted inode before it loses its names, if it has a hard link from elsewhere."""
        for real in self._sent_names.get(item.inode, ()):
            status, last = self._plan.found[real], self._last_fetched(real)
            is_linked = status and _inode_of(status) and status.st_nlink > len(self.names_of(real))
            if not is_linked or (last and (last.origin != item.inode or last.entry == item.at(real).entry)):
                continue
            items, steps = [item.at(real)], len(self._plan.files)
            versions = self._earlier_versions(items)
            if item.was_only_appended_to:
                self._plan_append(items, may_replace=False)
            elif versions and isinstance(file := items[0].entry, File) and versions[0][0].path == real:
                self._step(items, Way.IN_PLACE, differing_extents(file, versions[0][0]), versions[0][0])
                self._taken.add(_inode_of(status))
            for step in self._plan.files[steps:]:
                step.is_nameless, step.origin, step.also = True, item.inode, []
                step.names += [name for name in self.names_of(real) if name != real]
            return

    def _plan_lines(self, items: list[Item]) -> bool:
        """Plans a file that the job only appended to, if the lines belong after whatever its name holds here."""
        first, found = items[0], self._plan.found
        if not (self.updates and first.was_only_appended_to and any(i.entry.path in self._leaving for i in items)):
            return False
        if first.inode >= 0:
            homes = [item for item in items if item.entry.path in self._sent_names.get(first.inode, ())]
        else:  # of several names, only the ledger can tell which the job appended to
            homes = [item for item in items if item.entry.path not in self.sent]
            homes = homes if len(items) == 1 else [item for item in homes if self._lines_in(item.entry.path)]
        by_inode: dict[_Inode | None, list[Item]] = defaultdict(list)
        for item in homes:
            by_inode[_inode_of(found[item.entry.path])].append(item)
        groups = [group for inode, group in by_inode.items() if inode] or list(by_inode.values())
        for group in groups[:1]:  # the user may have parted its names, and the others join the first
            placed = {item.entry.path for each in groups for item in each}
            group += [item for item in items if item.entry.path in self._leaving - placed]
        for group in groups:
            self._plan_append(group)
        return bool(groups)

    def _lines_in(self, real: bytes) -> Lines | None:
        """The job's lines that the file holds. An older release kept them in the record."""
        if (table := self._ledgers.table(real)) and self.job in table.jobs:
            return table.jobs[self.job]
        for each in self.record.being_appended:
            if (each.real, each.job) == (real, self.job):
                return Lines(each.start, pending=Pending(each.end, each.size_before))
        end = self.record.appended.get(real, {}).get(self.job)
        return None if end is None else Lines(end)

    def _plan_append(self, items: list[Item], *, may_replace: bool = True) -> None:
        file, real = items[0].entry, items[0].entry.path
        status, sent, last = self._plan.found[real], self.sent.get(real), self._last_fetched(real)
        assert isinstance(file, File)
        before = sent.entry if sent and isinstance(sent.entry, File) else File(real, file.mode)
        names = [real, *self.names_of(real)] if (inode := _inode_of(status)) else [real]
        name, lines = next(((each, lines) for each in names if (lines := self._lines_in(each))), (real, None))
        adding = Adding(name, before.size_bytes, Lines(before.size_bytes), before.size_bytes)
        adding.sent, adding.branched_from = (before.size_bytes, before.mtime_ns), self.descent.branched_from
        written, table = self.record.written.get(real), self._ledgers.table(name)
        adding.earlier_tries = list(filter(self.descent.repeats, table.jobs)) if table else []
        if self.has_neighbours and not status and 0 < before.size_bytes < file.size_bytes:
            # The earlier lines have been moved or removed, and must not come back.
            adding.lines = lines if lines and VOID < lines.end <= file.size_bytes else adding.lines
            adding.makes_file, adding.start = True, adding.lines.end
            self._step(items, Way.APPEND, extents_within(file, adding.start, file.size_bytes), None).adding = adding
            return
        if not (status and inode):
            adding.has_whole, adding.doubt = True, "has just been made"
            self._step(items, Way.APPEND, file.extents, None).adding = adding
            return
        if self._is_put_back(real, last):
            lines, adding.is_put_back = None, True
        adding.doubt = self._doubt(adding, names, lines, status)
        if lines and lines.only_below is not None:
            lines = None
        if table and not (lines or adding.is_put_back):
            lines = table.lines_of_kin(self.job, self.descent.branched_from)
        is_cut_back = lines and not VOID < (lines.pending or lines).end <= file.size_bytes
        is_first_trys = written and self.descent.repeats(written.job) and self.known(real, status) is written.entry
        adding.begins_again = real in self.replaced
        is_other_version = is_first_trys or is_cut_back or real in self.diverged or (last and last.is_rewritten)
        has_lost_name = not lines and self._is_from_checkpoint(real)  # the one under which the ledger has its lines
        if is_other_version or has_lost_name or adding.begins_again:
            if step := self._plan_file(items) if may_replace else None:
                step.adding = adding
            return
        earlier = last.entry if last and isinstance(last.entry, File) else before
        if lines:
            adding.lines, adding.start = lines, lines.end
            adding.unproven = [
                piece
                for piece in lines.pieces
                if extents_within(file, piece.start, piece.end) != extents_within(earlier, piece.start, piece.end)
            ]
        adding.changes_mode = file.mode != earlier.mode
        known = self.known(real, status)
        is_unmerged = last.entry is known if last else sent and is_as(before, before.mtime_ns, status, real)
        old = known if is_unmerged and isinstance(known, File) else None
        step = self._step(items, Way.APPEND, extents_within(file, adding.start, file.size_bytes), old)
        step.adding, step.origin = adding, last.origin if last else max(items[0].inode, -1)
        step.also = [each for each in self.names_of(real) if old and each not in self._leaving]
        self._taken.add(inode)

    def _doubt(self, adding: Adding, names: list[bytes], lines: Lines | None, status: os.stat_result) -> str:
        """What the records lack for a proof that the job's further lines are not in the file, and belong there."""
        if not self.receipt.exists:
            return "has changed, and this machine has no record of the job's submission and of its earlier fetches"
        if self.receipt.tries_in(names) - {self.job} or (names[0] in self.retried and not lines):
            return "has had the lines of another try of the job added, and has changed since"
        if self.receipt.is_outdated:
            return "may have had lines of the job added by a fetch of which this machine has no record"
        if not lines and self.receipt.tries_in(names):
            return "has had lines of the job added by a fetch of which this machine has no record"
        if not lines and self.is_repeat:
            return "has had the job's changes before, and may still have its lines"
        if lines and lines.only_below is None:
            return ""
        if lines and (lines.only_below != adding.sent_bytes or not self._ledgers.is_as_left(adding.name, status)):
            return "was begun again after the job's lines had been added, and may have got them back"
        if names[0] not in self.sent:
            return "did not exist at the submission, so the job might have removed it first"
        return ""

    def taken_on_trust(self, plan: Plan) -> list[File]:
        """The files that the plan replaces, changes, removes or copies from, and knows only by size and time."""
        entries: list[Symlink | Directory | File] = [*plan.links, *plan.directories]
        paths = [*plan.removals, *(entry.path for entry in entries), *(n for step in plan.files for n in step.names)]
        knowns = [self.known(real, plan.found[real]) for real in paths]
        for real in paths:
            if self.is_directory(real) and real in self.wanted and not isinstance(self.wanted[real].entry, Directory):
                knowns += self.known_within(real) or ()
        for file in plan.present:  # these stay, so a time that programs cannot set is proof enough
            status, written = plan.found[file.path], self.record.written[file.path]
            knowns += [] if status and written.ctime_ns == status.st_ctime_ns else [written.entry]
        knowns += [step.old for step in plan.files]
        return list({file.path: file for file in knowns if isinstance(file, File)}.values())

    def last_mode(self, real: bytes) -> ModeSet | None:
        """What a fetch of this job has given a directory, or a fetch of a job before it, if that still stands."""
        last, status = self.record.modes.get(real), self._plan.found.get(real)
        if not last or last.job == self.job:
            return last
        is_earlier = last.job.partition(" ")[0] in self.descent.earlier or self.descent.repeats(last.job)
        return last if is_earlier and status and stat.S_IMODE(status.st_mode) == last.shown else None

    def _plan_directories(self) -> None:
        plan = self._plan
        busy = {path.rpartition(b"/")[0] for path in self._leaving}
        for real, item in reversed(self.wanted.items()):
            if not isinstance(item.entry, Directory) or (item.source is Source.PUT and real not in busy):
                continue
            sent, last = self.sent.get(real), self.last_mode(real)
            is_set_otherwise = last and last.wanted != item.entry.mode
            if real in busy or real in self._leaving or not sent or sent.entry != item.entry or is_set_otherwise:
                plan.directories.append(item.entry)
                busy.add(real.rpartition(b"/")[0])
        plan.directories.reverse()
