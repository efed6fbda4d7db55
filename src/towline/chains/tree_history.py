"""A directory that knows who wrote each of its paths, and whose changes it has had. `tree_follow.py` merges two.

- A job's own change is the difference between its inputs and its result, path by path.
- A path's history has the last write that replaced or removed it, and the appends and changes of mode since then.
- A long chain would pile up appends, and removals of files that it made itself. So the oldest are forgotten. Their jobs
  are recorded, and so are the shapes of the removed paths, so that a merge can tell whether it needed one of them.
"""

import functools
import itertools
import os
import re
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from towline.protocol.queue_job import Received
from towline.store.tree import FORGOTTEN, UNKNOWN_FORK, File, History, Lineage, Symlink, Tree, Write, parents_of
from towline.store.tree_namespace import Named, Namespace

SPARE_WRITES = 1000  # that are kept though they could be forgotten, besides one for each entry
_MOST_SHAPES = 1000
ANY_SHAPE = b""


@dataclass
class Run:
    """What the coordinator knows of an ended job. Times are in Unix nanoseconds."""

    job: int
    submitted_ns: int
    ended_ns: int
    received: Sequence[Received] = ()
    logs: Collection[bytes] = ()  # the paths of its script's output and errors
    earlier_tries: Sequence[int] = ()  # the jobs that it is a rerun or a branch of
    delivered: Sequence[str] = ()  # the patterns of its deliveries
    parents: Sequence[int] = ()  # those of `earlier_tries` that it is a branch of
    # These two are for inputs that an earlier release has gathered, which have no history.
    ancestors: Sequence[int] = ()
    credited: int = 0  # the one of those that stands for all as a writer


def look_of(entry: Named | None) -> object:
    """What tells two versions apart without reading them. Extents do not, since a delivery replaces them."""
    if isinstance(entry, File):
        return entry.size_bytes, entry.mtime_ns, entry.mode
    return entry.target if isinstance(entry, Symlink) else entry and entry.mode


def shape_of(path: bytes) -> bytes:
    """The files that each leg makes and the next removes mostly differ only in their numbers."""
    return re.sub(rb"[0-9]+", b"0", path)


def _fork_of(files: Mapping[bytes, Named] | None, path: bytes, start: int, most: int) -> int:
    if files is None:
        return UNKNOWN_FORK
    return min(max(entry.size_bytes - start, 0), most) if isinstance(entry := files.get(path), File) else 0


class Tracked:
    """All paths are absolute. An entry or a history is only ever replaced, since other directories may share it."""

    def __init__(self, inputs: Tree, submitted_ns: int, received: Sequence[Received]) -> None:
        """The last two count only if the tree is as it was submitted."""
        self.files, self.had, self.history = Namespace(inputs), set(inputs.had), dict(inputs.history)
        self.lineage = replace(inputs.lineage or Lineage(submitted_ns, list(received)))
        self.elsewhere = {entry.path: entry for entry in inputs.elsewhere}
        filled = set(inputs.supplied).difference(inputs.given)
        self.filled = {path for at, path in enumerate(self.files.entries) if at in filled}  # from templates
        self.from_checkpoints, self.with_lost_rows = inputs.from_checkpoints, inputs.with_lost_rows
        self.removed_since_fetch = inputs.removed_since_fetch
        self.latest_ns = inputs.latest_ns
        self.is_result = False  # of a job, which has therefore read those templates
        self.began_with: dict[bytes, Named] = {}  # of an earlier release's leg, whose files have no known writers
        self.copied_bytes: dict[bytes, int] = {}  # up to where a merge has taken the user's file for a copy of a job's

    def at(self, path: bytes) -> Named | None:
        return (self.files.entries if self.files.travels(path) else self.elsewhere).get(path)

    @functools.cached_property
    def other_names(self) -> dict[int, list[bytes]]:
        """The paths of each file that has several, by the `id` of its entry."""
        names = defaultdict[int, list[bytes]](list)
        for path, entry in self.files.entries.items():
            names[id(entry)].append(path)
        return {key: paths for key, paths in names.items() if len(paths) > 1}

    @classmethod
    def after(cls, run: Run, inputs: Tree, result: Tree | None, first: Tree | None = None) -> "Tracked":
        """As the job has left it. One that has not run has no result.

        A leg that an earlier release has started also needs `first`, the inputs of its chain's first job. That is an
        empty tree if they are gone.
        """
        self = cls(inputs, run.submitted_ns, run.received)
        self.had |= {run.job, *run.ancestors}
        self.is_result = True
        if run.earlier_tries:
            self.lineage.tries = self.lineage.tries | {run.job: list(run.earlier_tries)}
        if run.parents:
            self.lineage.parents = self.lineage.parents | {run.job: list(run.parents)}
        if first is None:
            self._credit_given(run, inputs)
        else:
            self._credit_chain(run, first)
        if result is not None:
            self._take_result(run, result)
        for log in run.logs:
            if (path := self.files.resolve(os.path.join(self.files.directory, log))) in self.history:
                self.history[path] = replace(self.history[path], is_log=True)
        return self

    def note_puts(self, job: int, put: Mapping[bytes, int]) -> None:
        """`put` is as in `Snapshot`. Later jobs get these like the job's own writes, but a fetch tells them apart."""
        laid = {os.path.join(self.files.directory, path): (job, time_ns) for path, time_ns in put.items()}
        self.lineage.put = {path: each for path, each in (self.lineage.put | laid).items() if path in self.history}

    def note_branch_points(self, job: int, checkpoint: Tree, earlier_ones: Sequence[Tree | None]) -> None:
        """Records how much of each of that job's appends its parent had made, and each ancestor before that one."""
        earlier_files = [Namespace(each).entries if each else None for each in earlier_ones]
        for path, entry in Namespace(checkpoint).entries.items():
            if isinstance(entry, File) and (history := self.history.get(path)):
                *earlier, write = history.writes
                if write.job == job and 0 <= write.start < entry.size_bytes <= write.end:
                    inherited = entry.size_bytes - write.start
                    forks = (_fork_of(files, path, write.start, inherited) for files in earlier_files)
                    write = replace(write, inherited=(0, inherited), forks=tuple(forks))
                    self.history[path] = replace(history, writes=[*earlier, write])

    def _credit_given(self, run: Run, inputs: Tree) -> None:
        """What the job got without a history, by `--input-from` or from an earlier release, is passed on too."""
        entries, top, indexes = self.files.entries, self.files.directory, set(inputs.given)
        displaced = {os.path.join(top, entry.path): entry for entry in inputs.displaced}
        known = {id(entries[path]) for path in self.history if path in entries}  # perhaps under another name
        given = [path for at, path in enumerate(entries) if at in indexes and id(entries[path]) not in known]
        for path in {*given, *displaced} - self.history.keys():
            self._credit(run, path, displaced.get(path))

    def _credit_chain(self, run: Run, first: Tree) -> None:
        start, given = Tracked(first, 0, ()), set(first.given)
        self.began_with = dict(self.files.entries)
        before = {path: entry for at, (path, entry) in enumerate(start.files.entries.items()) if at not in given}
        before |= {os.path.join(start.files.directory, entry.path): entry for entry in first.displaced}
        for path in filter(self.files.travels, before | self.files.entries):
            old, new = before.get(path), self.at(path)
            if path in start.filled and isinstance(old, File) and isinstance(new, File) and old.extents == new.extents:
                self.filled.add(path)
            elif look_of(old) != look_of(new):
                self._credit(run, path, old)
        if not first.entries:
            self.lineage.forgotten = [run.credited or run.job]
            self.lineage.forgotten_shapes = {ANY_SHAPE: run.submitted_ns}

    def _credit(self, run: Run, path: bytes, old: Named | None) -> None:
        job, new = run.credited or run.job, self.at(path)
        write = Write(job, new.mtime_ns if new else run.submitted_ns, is_removal=new is None)
        self.history[path] = History(old, [write], job)

    def _take_result(self, run: Run, result: Tree) -> None:
        before, self.files = self.files.entries, Namespace(result)
        self.latest_ns = max(self.latest_ns, result.latest_ns)
        inputs, rewritten = list(before.values()), set(result.rewritten)
        for at, (path, new) in enumerate(self.files.entries.items()):
            old, origin = before.get(path), result.origins[at] if result.origins else len(inputs)
            is_same_inode = origin < len(inputs) and (inputs[origin] if origin >= 0 else None) is old
            if write := self._write_of(run, path, old, new, is_same_inode and at not in rewritten):
                self._note(path, old, write)
        removed = result.sights.removed if result.sights else {}
        for path in before.keys() - self.files.entries.keys():
            self._note(path, before[path], Write(run.job, self._removal_ns(run, path, removed), is_removal=True))

    def _removal_ns(self, run: Run, path: bytes, removed: Mapping[bytes, int]) -> int:
        """`removed` is as in `Sights`. If that tells nothing of the path or of a folder that is gone, the job's end."""
        known = [each for each in (path, *parents_of(path)) if each in removed] if removed else []
        if all(each in self.files.entries for each in known):
            return run.ended_ns
        last_ns = max(removed[each] for each in known)
        return last_ns if run.submitted_ns <= last_ns <= run.ended_ns else run.ended_ns

    def _write_of(self, run: Run, path: bytes, old: Named | None, new: Named, only_grew: bool) -> Write | None:
        # `mv`, `tar` and `cp -p` leave a time that is not that of the write.
        is_dated = run.submitted_ns <= new.mtime_ns <= run.ended_ns and not (old and old.mtime_ns >= new.mtime_ns)
        whole = Write(run.job, new.mtime_ns if is_dated else run.ended_ns)
        if isinstance(new, File) and old is None and only_grew:
            return replace(whole, start=0, end=new.size_bytes)
        if not (isinstance(new, File) and isinstance(old, File)):
            return None if look_of(old) == look_of(new) else whole
        has_same_content = old.size_bytes == new.size_bytes and (only_grew or old.extents == new.extents)
        if path in self.filled:  # it gets a new time as the job starts, and is not the file that others have there
            return None if has_same_content else whole
        if has_same_content and look_of(old) == look_of(new):
            return None
        if not only_grew or new.size_bytes < old.size_bytes:
            return whole
        return replace(whole, start=old.size_bytes, end=new.size_bytes, mode=-1 if new.mode == old.mode else new.mode)

    def _note(self, path: bytes, old: Named | None, write: Write) -> None:
        if self.files.travels(path):
            since_ns = 0 if path in self.filled else self.lineage.submitted_ns
            history = self.history.get(path) or History(old, [], write.job, since_ns)
            self.history[path] = replace(history, writes=[*history.writes, write] if write.is_append else [write])
            self.filled.discard(path)

    def forget_oldest(self, spared: Collection[int]) -> None:
        """Keeps all the writes of the `spared` jobs."""
        gone = {path: each.writes[-1] for path, each in self.history.items() if not (each.base or self.at(path))}
        longer = {path: each for path, each in self.history.items() if len(each.writes) > 1}
        counts = Counter(
            write.job for write in itertools.chain(gone.values(), *(h.writes[1:] for h in longer.values()))
        )
        excess, jobs = counts.total() - SPARE_WRITES - len(self.files.entries), {FORGOTTEN}
        for job in sorted(counts.keys() - {FORGOTTEN, *spared}):
            if excess > 0:
                jobs.add(job)
                excess -= counts[job]
        if jobs == {FORGOTTEN}:
            return
        shapes, forgotten = dict(self.lineage.forgotten_shapes), {*self.lineage.forgotten, *jobs}
        for path, write in gone.items():
            if write.job in jobs:
                shapes[shape_of(path)] = max(write.at_ns, shapes.get(shape_of(path), 0))
                del self.history[path]
        for path, history in longer.items():
            writes, first = history.writes, 0 if history.writes[0].is_append else 1
            last = max((at for at, write in enumerate(writes) if write.job in jobs), default=0)
            if last > first:
                old = writes[first : last + 1]
                forgotten.update(write.job for write in old)
                folded = Write(FORGOTTEN, old[-1].at_ns, old[0].start, old[-1].end, mode_after(old, -1))
                self.history[path] = replace(history, writes=[*writes[:first], folded, *writes[last + 1 :]])
        self.lineage.forgotten = sorted(forgotten - {FORGOTTEN})
        self.lineage.forgotten_shapes = shapes if len(shapes) <= _MOST_SHAPES else {ANY_SHAPE: max(shapes.values())}

    def to_inputs(self) -> Tree:
        files, top = self.files, self.files.directory + b"/"
        files.entries = dict(sorted(files.entries.items()))
        tree = files.to_tree()
        paths = [os.path.join(top, entry.path) for entry in tree.entries]
        written = {id(entry) for path in self.history if isinstance(entry := self.at(path), File | Symlink)}
        tree.given = [at for at, path in enumerate(paths) if id(files.entries[path]) in written]
        filled = [at for at, path in enumerate(paths) if path in self.filled and id(files.entries[path]) not in written]
        tree.supplied, tree.passed_on = sorted(tree.given + filled), filled if self.is_result else []
        tree.had, tree.history, tree.lineage = sorted(self.had), dict(sorted(self.history.items())), self.lineage
        for path, history in tree.history.items():
            if history.base and files.travels(path):
                tree.displaced.append(replace(history.base, path=path.removeprefix(top)))
        tree.elsewhere = [replace(entry, path=path) for path, entry in sorted(self.elsewhere.items())]
        tree.latest_ns = self.latest_ns
        return tree


def mode_after(writes: Sequence[Write], before: int) -> int:
    return next((write.mode for write in reversed(writes) if write.mode >= 0), before)
