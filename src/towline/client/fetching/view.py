"""Decides which entries a directory is to hold.

A job's tree has the submitter's links as they were, and their targets under absolute paths. A target is written only
when the submitted directory is updated, and only if it is this job's alone. Any other link that leads out stays a link
if its target here still has what the job saw, and this fetch leaves it so. If not, the job's version takes the place of
the link.
"""

import contextlib
import enum
import functools
import os
import stat
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass

import msgspec

from towline.chains.tree_history import look_of
from towline.client.fetching.inherited import Gap, appenders, gap_in, has_had_other_try, lack_at
from towline.client.fetching.places import NO_PLACES, Kind, Places
from towline.client.fetching.receipts import Had
from towline.client.fetching.record import Descent, Record, is_as
from towline.store.tree import (
    Directory,
    File,
    HardLink,
    SubmitterPaths,
    Symlink,
    Tree,
    follow_links,
    is_within,
    parents_of,
)
from towline.store.tree_patterns import Patterns

UNREACHED = b"outside"  # the folder for what the job wrote to a target that none of its links leads to any more
NO_INODE = -(2**63)  # of an item that stands for none of the job's
_SET_ID = stat.S_ISUID | stat.S_ISGID


class Source(enum.Enum):
    OWN = enum.auto()  # from the submitted directory, or the job's work
    FILLED = enum.auto()  # from a template, with its content unchanged
    GIVEN = enum.auto()  # from another job, and unchanged
    PUT = enum.auto()  # from a put or a branch, and unchanged
    INHERITED = enum.auto()  # unchanged too, from a job that this one follows, whose changes come back with its own


@dataclass
class Item:
    """An entry, in which a hard link has become the file that it names."""

    entry: Directory | File | Symlink
    inode: int  # from 0, the index of the same inode in the job's inputs. Below 0 if the job made it
    was_only_appended_to: bool = False
    source: Source = Source.OWN
    keeps_inputs_bytes: bool = False  # by the job's own record, it is an input that has at most been appended to
    placed_ns: int = 0  # as in `Tree`

    def at(self, path: bytes) -> "Item":
        entry = msgspec.structs.replace(self.entry, path=path)
        return Item(entry, self.inode, self.was_only_appended_to, Source.OWN, self.keeps_inputs_bytes, self.placed_ns)

    def has_bytes_of(self, other: "Item") -> bool:
        """For two versions of one input file. A delivery gives a file other extents, so those do not always tell."""
        own, theirs = self.entry, other.entry
        if not (isinstance(own, File) and isinstance(theirs, File)) or self.inode != other.inode:
            return False
        is_kept = (self.keeps_inputs_bytes or other.keeps_inputs_bytes) and own.mtime_ns == theirs.mtime_ns
        return own.size_bytes == theirs.size_bytes and (is_kept or own.extents == theirs.extents)

    def is_same(self, other: "Item | None") -> bool:
        """Whether two items for the same path are equal, ignoring the time of a directory or a link."""
        if other is None or type(self.entry) is not type(other.entry):
            return False
        if isinstance(self.entry, File):
            return look_of(self.entry) == look_of(other.entry) and self.has_bytes_of(other)
        if isinstance(self.entry, Symlink):
            return isinstance(other.entry, Symlink) and self.entry.target == other.entry.target
        return isinstance(other.entry, Directory) and self.entry.mode == other.entry.mode


Items = dict[bytes, Item]  # by absolute path, parents first


def items_of(tree: Tree, directory: bytes, inputs: Items | None = None, whole: Collection[int] = ()) -> Items:
    """Lists a tree by absolute path. For a job's output, pass its `inputs` too, so that inodes can be matched.

    An output that the first release wrote does not record inodes, so each changed file counts as a new one.
    The entries of `whole` are never written by appending.
    """
    items: Items = {}
    rewritten = set(tree.rewritten)

    def absolute(path: bytes) -> bytes:
        return path if path.startswith(b"/") else directory + b"/" + path

    for index, entry in enumerate(tree.entries):
        path, placed_ns = absolute(entry.path), tree.placed_ns[index] if tree.placed_ns else 0
        if isinstance(entry, HardLink):
            items[path] = items[absolute(entry.target)].at(path)
            items[path].placed_ns = placed_ns
            continue
        inode = index
        if inputs is not None and tree.origins:
            inode = tree.origins[index] if tree.origins[index] >= 0 else -1 - index
        elif inputs is not None:
            sent = inputs.get(path)
            inode = sent.inode if sent and sent.entry == msgspec.structs.replace(entry, path=path) else -1 - index
        if index in tree.linked_symlinks:
            inode = items.get(absolute(tree.entries[tree.linked_symlinks[index]].path), Item(entry, inode)).inode
        has_grown = bool(tree.origins) and isinstance(entry, File) and index not in rewritten
        is_input = inputs is not None and inode >= 0
        items[path] = Item(
            entry,
            inode,
            has_grown and index not in whole,
            keeps_inputs_bytes=has_grown and is_input,
            placed_ns=placed_ns,
        ).at(path)
    return items


class View:
    def __init__(
        self,
        inputs: Tree,
        output: Tree,
        destination: bytes,
        patterns: Patterns | None = None,
        places: Places = NO_PLACES,
        had_in: Callable[[bytes], Mapping[int, Had]] | None = None,
        datasets: Collection[str] = (),
        whole: Collection[int] = (),
        still_had_by: Callable[[bytes], Mapping[int, Had]] | None = None,
    ) -> None:
        """For an update, `had_in` says what a folder has had of the jobs whose changes the inputs hold.

        `places` are the job's other places, or the one that this view is of.
        `datasets` are the directories of the sites' copies. `whole` is as for `items_of`, of the output.
        `still_had_by` says what one file has kept of the jobs that an older one's fetch has undone.
        """
        paths = inputs.paths
        self.directory = paths.directory if paths else destination
        self.is_submitted_directory = paths is not None and paths.directory == destination
        self.root_modes = (paths.mode, output.paths.mode) if paths and output.paths else None
        self._destination, self._paths, self._kind = destination, paths, places.kind
        self._new_top: Item | None = None  # a folder of `--writes` that the job or its earlier legs have made
        self._targets, self._datasets = set(paths.targets if paths else ()), set(map(os.fsencode, datasets))
        self.before = items_of(inputs, self.directory)
        self.after = self.before if output is inputs else items_of(output, self.directory, self.before, whole)
        self._supplied, self._given = set(inputs.supplied), set(inputs.given)
        self._inherited: Items = {}  # the inputs that take the place of the destination's version whole
        self.lacking: set[bytes] = set()  # the paths at which the destination lacks an earlier job's change
        self.carried: dict[bytes, list[int]] = {}  # by file: the earlier jobs whose lines come with it
        self.retried: set[bytes] = set()  # files that are due an earlier job's lines, and may have its first try's
        self.bytes_before_rows: dict[bytes, int] = {}  # by file: where the earlier jobs' lines begin in the input
        self.gaps: dict[bytes, Gap] = {}  # by file
        self._still_had_by, self._sights = still_had_by, output.sights
        self._earlier_put: dict[bytes, int] = {}  # like `Snapshot.put`, for the jobs that this one follows
        if had_in and inputs.history:
            self._take_back(inputs, had_in)
        self._kept_out = {*places.kept_out, *(paths.shared_targets if paths else ())}
        if paths and places.kind is Kind.FILES:
            self._keep_only(places.files)
        elif paths and (places.folders or places.files):
            self._part_from(paths, places)
        self.nameless = [
            Item(each.file, each.origin, not each.is_rewritten)
            for each in output.nameless
            if each.origin not in self._supplied
        ]
        self.unkept = set(output.unkept) - self._supplied - {each.origin for each in output.nameless}
        if places.kind is Kind.FILES:
            self.nameless, self.unkept = [], set()
        self.has_set_id_input = any(isinstance(each, File) and each.mode & _SET_ID for each in inputs.entries)
        self._patterns = patterns or Patterns()
        self._dropped: set[bytes] = set()  # earlier results
        self.replaced_links: dict[bytes, bytes] = {}  # where the job's version takes a link's place: the link's target
        self.written_in_place: set[bytes] = set()  # the targets that an update may write
        self.unreached: dict[bytes, bytes] = {}  # by file outside that is not written in its place: where it goes
        self._children: dict[bytes, list[bytes]] = defaultdict(list)
        for path in self.after if self._targets else ():
            self._children[path.rpartition(b"/")[0]].append(path)

    def _take_back(self, inputs: Tree, had_in: Callable[[bytes], Mapping[int, Had]]) -> None:
        """Makes `before` what the destination holds: see `inherited.py`."""
        before, forgotten = dict(self.before), inputs.lineage.forgotten if inputs.lineage else []
        for path, (job, time_ns) in inputs.lineage.put.items() if inputs.lineage else ():
            is_as_laid = path in before and before[path].entry.mtime_ns == time_ns
            is_replaced = is_as_laid and not (path in self.after and self.after[path].was_only_appended_to)
            if is_replaced or had_in(os.path.dirname(path)).get(job, Had.NOTHING) < Had.ALL_BUT_REMOVALS:
                self._earlier_put[path] = time_ns
        for path, history in sorted(inputs.history.items()):
            item, (parent, _, name) = before.get(path), path.rpartition(b"/")
            if item and item.inode in self._given:
                self._given.remove(item.inode)
                self._supplied.discard(item.inode)
            if item and (jobs := appenders(history, forgotten)):
                self.carried[path] = jobs
                self.bytes_before_rows[path] = min(each.start for each in history.writes if each.is_append)
            entry = item.entry if item else None
            had = had_in(parent)
            kept = self._still_had_by(path) if self._still_had_by else {}
            if kept and path in self.after and self.after[path].was_only_appended_to:
                had = {**had, **{id: each for id, each in kept.items() if each > had.get(id, Had.NOTHING)}}
            if not (history.writes and (lack := lack_at(history, entry, had, forgotten))):
                continue
            self.lacking.add(path)
            if gap := gap_in(history, had):
                self.gaps[path] = gap
            if inputs.lineage and has_had_other_try(history, inputs.lineage, had_in(parent)):
                self.retried.add(path)
            if item and lack.version and lack.is_start:
                before[path] = Item(lack.version, item.inode).at(path)
                continue
            if item:
                self._inherited[path] = before.pop(path)
            has_parent = parent == self.directory or parent in before or parent in self.before
            if has_parent and name not in (b"", b".", b"..") and (lack.version or not item):
                # What one job made and another removed goes only if it is an empty folder, or the record knows it.
                before[path] = Item(lack.version or Directory(path), NO_INODE).at(path)
        self.before = dict(sorted(before.items()))

    def _keep_only(self, files: Collection[bytes]) -> None:
        self._targets, self.root_modes = set(files), None
        self.before, self.after = (
            {path: items[path] for path in sorted(files) if path in items} for items in (self.before, self.after)
        )

    def _part_from(self, paths: SubmitterPaths, places: Places) -> None:
        """Each folder of `--writes` is updated by itself, as if it had been submitted. Links into it stay links."""
        is_one_of_them = places.kind is Kind.FOLDER
        tops, files = [self._destination] if is_one_of_them else places.folders, set(places.files)
        if is_one_of_them and (own := self.after.get(self._destination)) and isinstance(own.entry, Directory):
            is_new = self._destination not in self.before or not os.path.lexists(self._destination)
            self._new_top = own.at(self._destination) if is_new else None

        def is_written(path: bytes) -> bool:
            holders = (top for top in tops if path.startswith(top + b"/"))
            return any(is_within(top, paths.directory) or not is_within(path, paths.directory) for top in holders)

        def is_shown(path: bytes) -> bool:
            return (
                is_written(path) if is_one_of_them else self._is_inside(path) or not (path in files or is_written(path))
            )

        self.before = {path: item for path, item in self.before.items() if is_shown(path)}
        self.after = {path: item for path, item in self.after.items() if is_shown(path)}
        for top in (top for top in tops if top not in self.before and not self._is_inside(top)):
            self.after.pop(top, None)  # the job has made it
        self.after |= {top: self.before[top] for top in tops if top in self.before and not self._is_inside(top)}
        if is_one_of_them:
            self.directory, self.is_submitted_directory = self._destination, True
            self._targets, self.root_modes = set(), None

    def for_update(self, record: Record, descent: Descent, put: Mapping[bytes, int]) -> tuple[Items, Items]:
        """What the destination held at submission and what it is to hold, each with the targets that may be written.

        `put` is as in `Snapshot`.
        """
        writable = self.written_in_place = {each for each in self._targets if self._may_write(each, record, descent)}
        sent, wanted = (
            {self._moved(path): item.at(self._moved(path)) for path, item in items.items() if self._is_inside(path)}
            | {path: item.at(path) for path, item in items.items() if self.target_of(path) in writable}
            for items in (self.before, self.after)
        )
        # A file that was filled in from a template or taken from another job is not the file here, so never append.
        for path, item in wanted.items():
            item.was_only_appended_to &= item.inode not in self._supplied
            item.source = self._source_of(item, sent.get(path))
        as_put = set()
        for name, time_ns in {**self._earlier_put, **put}.items():
            path = os.path.join(self.directory if not self._paths else self._paths.directory, name)
            if path in self.after and self.after[path].entry.mtime_ns == time_ns:
                as_put.add(path)
            real = self._moved(path) if self._is_inside(path) else path
            if not (laid := wanted.get(real)) or laid.is_same(sent.get(real)):
                continue
            if laid.entry.mtime_ns == time_ns:
                laid.source = Source.PUT
            elif not isinstance(laid.entry, Directory):  # the job's version does not descend from the submitted one
                sent.pop(real, None)
        unwritable = (path for path in self._outside() if self.target_of(path) not in writable)
        changed = self._changed([path for path in unwritable if path not in as_put])
        if changed and self._kind is not Kind.FILES:
            self._replace_links(wanted, changed, keep_text=True)
        if self._new_top:
            wanted = {self._destination: self._new_top} | wanted
        return {path: item for path, item in sent.items() if item.inode not in self._given}, wanted

    def _source_of(self, item: Item, sent: Item | None) -> Source:
        if inherited := self._inherited.get(item.entry.path):
            return Source.INHERITED if item.is_same(inherited) else Source.OWN
        if sent is None or sent.inode not in self._supplied:
            return Source.OWN
        if sent.inode in self._given:
            return Source.GIVEN if item.is_same(sent) else Source.OWN
        return Source.FILLED if item.has_bytes_of(sent) else Source.OWN

    def for_copy(self, leave_out: Collection[bytes], filled: Collection[bytes] = ()) -> Items:
        """What a destination other than the submitted directory is to hold.

        Unchanged inputs in the `leave_out` directories are the results of earlier fetches, and are left out. Other
        jobs are being fetched to the `filled` directories.
        """
        self._dropped = self._earlier_results({path for path in leave_out if not is_within(self.directory, path)})
        self.after = {path: item for path, item in self.after.items() if path not in self._dropped}
        inside = {
            self._moved(path): item.at(self._moved(path)) for path, item in self.after.items() if self._is_inside(path)
        }
        if not self._paths:
            return inside
        outside = self._outside()
        differing = {path for path in outside if path in self.before and not self._is_as_sent(path)}
        differing.update(path for path in outside if any(top in filled for top in (path, *parents_of(path))))
        # So that files can be chosen from it, a link to a directory becomes a directory.
        differing.update(path for path in outside if self._patterns.include and path in self._children)
        while True:
            changed = self._changed(outside, differing)
            self._replace_links(wanted := dict(inside), changed, keep_text=False)
            if not (overwritten := self._overwritten(outside, wanted) - changed):
                return wanted
            differing |= overwritten

    def _overwritten(self, outside: list[bytes], wanted: Items) -> set[bytes]:
        """The outside paths that this very fetch changes, so that a link to one would not show the job's version."""
        replaced = {path for path, item in wanted.items() if not isinstance(item.entry, Directory)}
        grown = {path.rpartition(b"/")[0] for path in wanted if path not in self.after}
        return {
            path
            for path in outside
            if path in self.after
            and (
                (path in grown if isinstance(self.after[path].entry, Directory) else path in wanted)
                or not replaced.isdisjoint((path, *parents_of(path)))
            )
        }

    def _is_inside(self, path: bytes) -> bool:
        return path.startswith(self.directory + b"/")

    def _moved(self, path: bytes) -> bytes:
        return self._destination + path[len(self.directory) :]

    def may_have_listed(self, real: bytes) -> bool:
        """Only a batch script's job records that."""
        return self._sights is None or self.in_job(real) in self._sights.listed

    def in_job(self, real: bytes) -> bytes:
        return self.directory + real[len(self._destination) :] if is_within(real, self._destination) else real

    def target_of(self, path: bytes) -> bytes | None:
        if not self._targets or is_within(path, self.directory):  # a directory of `--writes` may hold that
            return None
        return next((top for top in (path, *parents_of(path)) if top in self._targets), None)

    def _outside(self) -> list[bytes]:
        return [path for path in self.before | self.after if not self._is_inside(path) and self.target_of(path)]

    def _is_as_sent(self, path: bytes) -> bool:
        return is_here(self.before.get(path), path)

    def _may_write(self, target: bytes, record: Record, descent: Descent) -> bool:
        """Whether a link's target may be written.

        If anything but a fetch of this job or of an earlier try or leg has changed it here, only appending is allowed:
        that loses nothing.
        """
        parent, item, written = os.path.dirname(target), self.after.get(target), record.written.get(target)
        if not self.is_submitted_directory or not self._kept_out.isdisjoint((target, *parents_of(target))):
            return False
        if os.path.realpath(parent) != parent or not os.path.isdir(parent):
            return False
        if written and descent.includes(written) and not written.is_merged:
            with contextlib.suppress(OSError):
                if is_as(written.entry, written.mtime_ns, os.lstat(target), target):
                    return True
        is_of_writes = self._paths is not None and target in (*self._paths.written, *self._paths.written_files)
        if is_of_writes and not os.path.lexists(target) and item and isinstance(item.entry, File):  # as a rotated log
            return not item.is_same(self.before.get(target))
        appends = item and item.was_only_appended_to and os.path.isfile(target) and not os.path.islink(target)
        return bool(appends) or self._is_as_sent(target) or is_here(item, target)

    def _earlier_results(self, tops: set[bytes]) -> set[bytes]:
        """Those that a link of the job's leads to are not among them."""
        dropped, needed = set(), set()
        for path, item in reversed(self.after.items()):
            within = path in tops or not tops.isdisjoint(parents_of(path))
            if within and path not in needed and item.is_same(self.before.get(path)):
                dropped.add(path)
            else:
                needed.add(path.rpartition(b"/")[0])
        todo = [path for path in self.after if path not in dropped and self._link_at(path)] if dropped else []
        while todo:
            way: list[bytes] = []
            if (end := self._resolve(todo.pop(), way)) in tops:  # copying all earlier results would nest them for ever
                continue
            is_folder = end in self.after and isinstance(self.after[end].entry, Directory)
            if is_folder and not tops.isdisjoint(parents_of(end)):
                way += [path for path in dropped if is_within(path, end)]
            todo += [path for path in way if path in dropped and self._link_at(path)]
            dropped.difference_update(way)
        return dropped

    def _changed(self, outside: list[bytes], also: Collection[bytes] = ()) -> set[bytes]:
        """The outside paths that must be copied, because a link to them on this machine would not show the job's
        version.
        """
        changed: set[bytes] = set()
        links = {path: self._resolve(path) for path in outside if self._link_at(path)}
        fresh = [
            path for path in outside if path not in self.after or not self.after[path].is_same(self.before.get(path))
        ]
        if not self.is_submitted_directory:
            fresh += [path for path, end in links.items() if is_within(end, self.directory)]
        fresh += also
        while fresh:
            changed.update(each for path in fresh for each in (path, *parents_of(path)) if self.target_of(each))
            fresh = [path for path, end in links.items() if end in changed and path not in changed]
        return changed

    def _link_at(self, path: bytes) -> Symlink | None:
        item = self.after.get(path)
        return item.entry if item and isinstance(item.entry, Symlink) else None

    def _resolve(self, path: bytes, way: list[bytes] | None = None) -> bytes:
        """Where the path led when the job ended. Adds to `way` each path that it led through."""

        def text_at(at: bytes) -> bytes | None:
            if way is not None:
                way.append(at)
            return link.target if (link := self._link_at(at)) else None

        return follow_links(path, text_at)

    @functools.cached_property
    def _inner_datasets(self) -> set[bytes]:
        """Those that this machine has in the submitted directory."""
        tops = filter(self._is_inside, map(os.path.realpath, self._datasets))
        return {top for top in tops if top not in self.before and top not in self.after and os.path.exists(top)}

    def _is_in_inner_dataset(self, path: bytes) -> bool:
        is_lacking = self._is_inside(path) and path not in self.after
        return is_lacking and any(is_within(path, top) for top in self._inner_datasets)

    def _stays_inside(self, path: bytes, text: bytes) -> bool:
        """Whether a link with this text leads to the same file in a copy of the directory."""
        names = [name for name in text.split(b"/") if name not in (b"", b".")]
        ups = names.count(b"..")
        is_plain = not text.startswith(b"/") and names[:ups] == [b".."] * ups
        return is_plain and self._is_inside(path) and ups < path.count(b"/", len(self.directory))

    def _replace_links(self, wanted: Items, changed: set[bytes], *, keep_text: bool) -> None:
        """Puts what has `changed` in the place of the first link to it. Other links to it then lead there."""
        placed = {self.directory: self._destination}
        todo = [(self._moved(path), path) for path in self.after if self._is_inside(path) and self._link_at(path)]

        def turn(real: bytes, path: bytes) -> tuple[bool, int, bool]:
            """A link that is fetched comes first, a directory before what it holds, and a target stays where it is."""
            end = self._resolve(path)
            return self._patterns.excludes(real[len(self._destination) + 1 :]), end.count(b"/"), real != end

        todo.sort(key=lambda pair: turn(*pair), reverse=True)

        def place_of(end: bytes) -> bytes | None:
            top = next((top for top in (end, *parents_of(end)) if top in placed), None)
            return None if top is None else placed[top] + end[len(top) :]

        def point(real: bytes, text: bytes, mtime_ns: int) -> None:
            wanted[real] = Item(Symlink(real, text, mtime_ns), NO_INODE)
            if text == real:  # the destination holds the target itself, just where the link would be
                del wanted[real]

        def copy(source: bytes, to: bytes) -> None:
            placed[source], pending = to, [(source, to)]
            while pending:
                source, to = pending.pop()
                item = self.after[source]
                wanted[to] = item.at(to)
                if source not in changed:
                    point(to, source, item.entry.mtime_ns)
                elif isinstance(item.entry, Symlink):
                    copied_links.append((to, source))
                else:
                    below = [child for child in self._children[source] if child in self.after]
                    pending += [(child, to + child[len(source) :]) for child in below]

        copied_links: list[tuple[bytes, bytes]] = []
        while todo or copied_links:
            real, path = (todo or copied_links).pop()
            link, end = self._link_at(path), self._resolve(path)
            assert link
            if end in self._dropped or (not keep_text and self._is_in_inner_dataset(end)):  # no copy holds these
                point(real, end, link.mtime_ns)
                continue
            if self._stays_inside(path, link.target) or (keep_text and self._is_inside(path) and end not in changed):
                continue
            if (place := place_of(end)) is not None:
                text = os.path.relpath(place, os.path.dirname(real))
            elif end in changed and end in self.after:
                copy(end, real)
                self.replaced_links[real] = end
                continue
            elif end in self.before and end not in self.after:  # the job removed it, but it is still here
                del wanted[real]
                continue
            else:
                text = (end or b"/") if end in self.after or self.target_of(end) else link.target
            point(real, text, link.mtime_ns)
        self._add_unreached(wanted, [path for path in self.after if path in changed and place_of(path) is None])

    def _add_unreached(self, wanted: Items, paths: list[bytes]) -> None:
        top, self.unreached = self._destination + b"/" + UNREACHED, {}
        while top in wanted:
            top += b"_"
        for path in paths:
            item = self.after[path]
            if isinstance(item.entry, File) and not item.is_same(self.before.get(path)):
                for parent in reversed([*parents_of(path), b""]):
                    wanted.setdefault(top + parent, Item(Directory(top + parent, 0o755, item.entry.mtime_ns), NO_INODE))
                wanted[top + path], self.unreached[path] = item.at(top + path), top + path


def is_here(item: Item | None, path: bytes) -> bool:
    """Whether this machine has the item at the path, as far as that shows without reading. None stands for nothing."""
    try:
        status = os.lstat(path)
    except OSError:
        return item is None
    if item is None or isinstance(item.entry, Directory):
        return item is not None and stat.S_ISDIR(status.st_mode)
    return is_as(item.entry, item.entry.mtime_ns, status, path)
