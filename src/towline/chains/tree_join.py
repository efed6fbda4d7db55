"""Adds files of other jobs' outputs to a job's inputs. The new tree names the same chunks, so no content is copied.

What such a job removed stays removed: an input that matches the pattern is dropped if that job started with a file of
the same path and content, and ended without it. A filled template counts with the content that it was filled with.
"""

import functools
import os
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass

import msgspec

from towline.protocol.base import Refusal
from towline.store.tree import Directory, Entry, File, Symlink, Tree, is_within, parents_of
from towline.store.tree_content import StoredContent
from towline.store.tree_namespace import Named, Namespace, shown
from towline.store.tree_patterns import Patterns, fixed_start
from towline.store.tree_scan import MAX_ENTRIES


@dataclass
class Output:
    files: Namespace
    inputs: Tree  # of the job that made it
    knows_inputs: bool = True  # otherwise they were destroyed, and `inputs` is empty
    latest_ns: int = 0  # as in `Tree`
    kept: frozenset[bytes] = frozenset()  # the inputs that the job has at most appended to, by its own record

    @classmethod
    def of(cls, files: Tree, inputs: Tree | None) -> "Output":
        """Without `inputs`, they have been destroyed."""
        sent, rewritten = inputs.entries if inputs else [], set(files.rewritten)
        kept = (
            entry.path
            for at, (entry, origin) in enumerate(zip(files.entries, files.origins, strict=False))
            if 0 <= origin < len(sent) and sent[origin].path == entry.path and at not in rewritten
        )
        return cls(Namespace(files), inputs or Tree([]), inputs is not None, files.latest_ns, frozenset(kept))

    def _has_bytes_of(self, old: File, entry: File) -> bool:
        """A delivery gives a file other extents, so those do not always tell."""
        is_kept = entry.path in self.kept and entry.path == old.path and entry.mtime_ns == old.mtime_ns
        return entry.size_bytes == old.size_bytes and (is_kept or entry.extents == old.extents)

    def indexed(self) -> "Output":
        """Works out now what a join would have to."""
        _ = self._gone
        return self

    @functools.cached_property
    def _before(self) -> tuple[Namespace, dict[bytes, list[Named]]]:
        """What the job was submitted with or given, and by absolute path the versions that others had displaced."""
        before, versions = Namespace(self.inputs), defaultdict[bytes, list[Named]](list)
        for entry in self.inputs.displaced:
            versions[real := os.path.join(before.directory, entry.path)].append(entry)
            if real not in before.entries:
                before.put(real, entry)
        return before, versions

    def removed(self, start: Sequence[bytes]) -> Iterator[tuple[bytes, list[Named]]]:
        """Paths along `start` that the job ended without, parents first, with each version that it had been given."""
        before, _ = self._before
        for path in before.all_paths(start) if self._gone else ():
            if before.place_of(path) in self._gone:
                yield path, self.given_at(path)

    def given_at(self, path: bytes) -> list[Named]:
        before, versions = self._before
        real = before.place_of(path)
        return [before.entries[real], *versions.get(real, ())] if real in before.entries else []

    @functools.cached_property
    def _gone(self) -> set[bytes]:
        return self._before[0].entries.keys() - self.files.entries.keys()

    @functools.cached_property
    def _own(self) -> dict[bytes, tuple[Entry, bool]]:
        """The inputs that came from no other job, and whether each is a filled template."""
        supplied, given = set(self.inputs.supplied), set(self.inputs.given)
        return {each.path: (each, at in supplied) for at, each in enumerate(self.inputs.entries) if at not in given}

    @functools.cached_property
    def filled(self) -> set[bytes]:
        """The paths at which the job was submitted with a filled template."""
        marked = set(self.inputs.displaced_filled)
        dropped = {each.path for at, each in enumerate(self.inputs.displaced) if at in marked}
        return dropped | {path for path, (_, is_filled) in self._own.items() if is_filled}

    def is_as_submitted(self, entry: Named) -> bool:
        sent = self._sent(entry)
        return sent is not None and sent.mtime_ns == entry.mtime_ns and not self.is_rewritten(entry)

    def has_written(self, path: bytes, entry: Named) -> bool:
        """Whether the job made or changed it, and does not merely pass on what it was submitted with or given."""
        before, _ = self._before
        if not isinstance(entry, File):
            return self.knows_inputs  # a link stays one only if its target is taken too
        old = before.entries.get(before.resolve(before.place_of(path)))
        is_same = isinstance(old, File) and old.mtime_ns == entry.mtime_ns and self._has_bytes_of(old, entry)
        return self.knows_inputs and not is_same and not self.is_filled_template(entry)

    def passes_on(self, path: bytes, entry: Named, is_maker: Callable[[int], bool]) -> bool:
        """Whether the job has left alone a file or link that one of those jobs had made."""
        before, _ = self._before
        if not self.inputs.history or not (history := self.inputs.history.get(real := before.place_of(path))):
            return False
        is_unchanged = real in before.entries and _looks_the_same(before.entries[real], entry)
        return is_unchanged and history.base is None and is_maker(history.writes[-1].job)

    def is_filled_template(self, entry: Named) -> bool:
        """One whose content the job has left alone."""
        return self._sent(entry) is not None and self._own[entry.path][1] and not self.is_rewritten(entry)

    def is_rewritten(self, entry: Named) -> bool:
        """Whether the job has changed an input's content, though perhaps not its size and time, as `cp -p` may."""
        sent = self._sent(entry)
        if sent is None or not isinstance(entry, File):
            return False
        return not self._has_bytes_of(sent, entry)

    def _sent(self, entry: Named) -> File | None:
        sent, _ = self._own.get(entry.path, (None, False))
        return sent if isinstance(entry, File) and isinstance(sent, File) else None


class Join:
    def __init__(self, inputs: Tree, *, lacks_givers: bool = False, followed: Collection[int] = ()) -> None:
        """The inputs hold the changes of the `followed` jobs already."""
        self._inputs, self._history, self._lacks_givers = inputs, dict(inputs.history), lacks_givers
        # If it lacks some, the paths of the files that their givers have written.
        self._written = {path for path, each in inputs.history.items() if each.writes[-1].job in followed}
        self._joined, self._latest_ns = Namespace(inputs), inputs.latest_ns
        paths = list(self._joined.entries)
        self._filled = {paths[at] for at in set(inputs.supplied).difference(inputs.given)}  # from templates
        self._givers = {paths[at]: "a job that it follows" for at in inputs.given}  # by path: whose file lies there
        self._given_directories: set[bytes] = set()
        self._alike: set[bytes] = set()  # where that is the job's own file, which the other job had left alone
        self._filled_by_giver: set[bytes] = set()  # where the job's own file is the template of the other job's
        self._rivals: list[tuple[File, File, Refusal]] = []  # two jobs' files for one path, which may be equal
        self._copies: dict[tuple[str, bytes, bytes, bytes], Named] = {}  # see `_copy_of`
        self._removed: list[tuple[bytes, list[Named]]] = []  # as in `Output.removed`, by the job's own absolute path
        self._displaced = {os.path.join(self._joined.directory, each.path): each for each in inputs.displaced}
        self._overruled: set[bytes] = set()  # where another job gives a file, but a filled template stays
        self._removed_templates: dict[bytes, Refusal] = {}  # by path: for a file there that may be one, unfilled

    def add(
        self, giver: str, output: Output, pattern: str, directory: str, is_apart: Callable[[int], bool] | None = None
    ) -> None:
        """Raises Refusal, with a reason for the job to fail.

        A file takes the place of the job's own of that path, unless that is a filled template. `is_apart` says whether
        a job is another member of the giver's array, whose files go to a directory of their own.
        """
        patterns, has_matched = Patterns([pattern]), False
        top, self._latest_ns = _top_of(directory), max(self._latest_ns, output.latest_ns, output.inputs.latest_ns)
        start = fixed_start(pattern)  # each member of an ensemble may take a little of one large output
        walk = output.files.walk(patterns.choose, lambda path: self._has_room_for_link(giver, top + path), start)
        for count, (path, entry) in enumerate(walk):
            if max(count, len(self._joined.entries)) > MAX_ENTRIES:
                raise Refusal(f"with the output of {giver}, it would have more than {MAX_ENTRIES:,} files")
            if patterns.choose(path) and not (is_apart and output.passes_on(path, entry, is_apart)):
                has_matched = True
                place = self._behind_shared_link(top + path, output.files, path)
                if self._would_undo(output, entry, place):
                    continue
                if not (os.path.isabs(place) and output.is_as_submitted(entry)):  # the job's own may be newer
                    self._put(giver, place, self._copy_of(giver, top, path, entry, output.files), output)
                if self._lacks_givers and output.has_written(path, entry):
                    self._written |= {self._joined.place_of(top + path), place}
        if not has_matched:
            raise Refusal(f"no file in the output of {giver} matches {pattern}")
        if not output.knows_inputs:
            self._refuse_if_perhaps_removed(giver, patterns, top)
        for path, versions in output.removed(start):
            if patterns.choose(path):
                self._removed.append((real := self._joined.place_of(top + path), versions))
                if real not in self._filled and any(each.path in output.filled for each in versions):
                    self._removed_templates[real] = Refusal(
                        f"{giver} filled the template {shown(top + path)} and removed it, and the file of that name"
                        " may be the same template. Name it with --template again, or leave it out of the inputs"
                    )

    def _would_undo(self, output: Output, entry: Named, place: bytes) -> bool:
        """Whether the job has merely left alone what one that is followed has changed."""
        if not (self._history and output.is_as_submitted(entry)):
            return False
        history = self._history.get(place if os.path.isabs(place) else self._joined.place_of(place))
        return bool(history and history.base and _looks_the_same(history.base, entry))

    def _refuse_if_perhaps_removed(self, giver: str, patterns: Patterns, top: bytes) -> None:
        if path := self._first_match(patterns, top, self._is_own):
            raise Refusal(
                f"the inputs of {giver} are destroyed, so nothing shows whether it removed {shown(path)}. Fetch"
                " its output, and submit from there"
            )

    def refuse_stale(self, giver: str, pattern: str, directory: str) -> None:
        """For a job that gives nothing. Its file would have replaced one from an earlier cycle.

        Nothing tells which names it would have written, so each match is in doubt that no other job has written.
        """
        if path := self._first_match(Patterns([pattern]), _top_of(directory), self._may_be_stale):
            raise Refusal(
                f"{giver} did not complete, and the input {shown(path)} would pass for its output. Submit this job"
                " again with a pattern that matches only what the jobs write, or with a new directory for each, such"
                " as members/{from}"
            )

    def _may_be_stale(self, real: bytes) -> bool:
        is_file = isinstance(self._joined.entries.get(real), File | Symlink)
        return is_file and real not in self._written and real not in self._overruled

    def _first_match(self, patterns: Patterns, top: bytes, counts: Callable[[bytes], bool]) -> bytes | None:
        for path in self._joined.all_paths(top.split(b"/")[:-1]):
            if path.startswith(top) and patterns.choose(path[len(top) :]) and counts(self._joined.place_of(path)):
                return path
        return None

    def _is_own(self, real: bytes) -> bool:
        """Whether a file or link lies there as it was submitted."""
        is_file = isinstance(self._joined.entries.get(real), File | Symlink)
        return is_file and real not in self._givers and real not in self._overruled

    async def compare(self, content: StoredContent) -> None:
        """Drops what the other jobs have removed. Raises Refusal in doubt, or if two give one path different files."""
        while self._removed:  # children first
            real, versions = self._removed.pop()
            if await self._is_among(real, versions, content):
                self._displaced[real] = self._joined.remove(real)
            elif real in self._removed_templates and self._is_own(real):
                raise self._removed_templates[real]
        while self._rivals:
            one, other, refusal = self._rivals.pop()
            if not await content.are_equal(one, other):
                raise refusal

    async def _is_among(self, real: bytes, versions: list[Named], content: StoredContent) -> bool:
        own = self._joined.entries.get(real)
        if isinstance(own, Directory):
            is_empty = not (self._joined.names_in(real) or real in self._given_directories)
            return is_empty and any(isinstance(each, Directory) for each in versions)
        if not (own and self._is_own(real)):
            return False
        if isinstance(own, Symlink):
            return any(_looks_the_same(own, each) for each in versions)
        return any([await content.are_equal(own, each) for each in versions if isinstance(each, File)])

    def tree(self) -> Tree:
        tree, directory = self._joined.to_tree(), self._joined.directory
        paths = [os.path.join(directory, entry.path) for entry in tree.entries]
        filled = self._filled | self._filled_by_giver
        given = self._givers.keys() - self._alike - filled
        files = {id(self._joined.entries[path]) for path in given}
        given |= {path for path in self._alike - filled if id(self._joined.entries[path]) in files}  # their other names
        tree.given = [at for at, path in enumerate(paths) if path in given]
        tree.supplied = [at for at, path in enumerate(paths) if path in given or path in filled]
        tree.passed_on = [at for at, path in enumerate(paths) if path in self._filled_by_giver]
        tree.displaced_filled = [at for at, path in enumerate(self._displaced) if path in self._filled]
        for path, entry in self._displaced.items():
            tree.displaced.append(msgspec.structs.replace(entry, path=path.removeprefix(directory + b"/")))
        tree.had, tree.history, tree.latest_ns = self._inputs.had, self._history, self._latest_ns
        tree.lineage, tree.elsewhere = self._inputs.lineage, self._inputs.elsewhere
        return tree

    def _copy_of(self, giver: str, top: bytes, path: bytes, entry: Named, output: Namespace) -> Named:
        """Paths that get one copy become hard links. A file's names do, but not what links or two folders repeat."""
        if not isinstance(entry, File):
            return entry
        key = (giver, top, output.last_link_in(path), entry.path)
        return self._copies.setdefault(key, msgspec.structs.replace(entry))

    def _has_room_for_link(self, giver: str, path: bytes) -> bool:
        """Not where a folder lies, or another job's file."""
        real = self._joined.place_of(path)
        return self._givers.get(real, giver) == giver and not isinstance(self._joined.entries.get(real), Directory)

    def _behind_shared_link(self, path: bytes, output: Namespace, path_there: bytes) -> bytes:
        """Where both jobs have one link to a file outside, the file is taken and the link stays."""
        joined, real_there = self._joined, output.directory + b"/" + path_there
        if not (joined.paths and joined.paths.targets):
            return path
        end = joined.resolve(joined.directory + b"/" + path)
        is_shared = end == output.resolve(real_there) and isinstance(joined.entries.get(end), File)
        return end if is_shared and joined.travels(end) and not is_within(end, joined.directory) else path

    def _put(self, giver: str, path: bytes, entry: Named, output: Output) -> None:
        joined, (parent, _, name) = self._joined, path.rpartition(b"/")
        if isinstance(entry, Directory):
            self._given_directories.add(self._make_directory(giver, path, entry))
            return
        real = path
        if not os.path.isabs(path):
            real = self._make_directory(giver, parent, Directory(b"", mtime_ns=entry.mtime_ns)) + b"/" + name
        there = joined.entries.get(real)
        if isinstance(there, Directory):
            raise Refusal(f"{shown(path)} is a file in the output of {giver}, and a directory among its inputs")
        if real in self._filled:
            self._overruled.add(real)
            if real in self._displaced:  # a third job had removed it
                joined.put(real, self._displaced.pop(real))
            return
        if self._givers.get(real, giver) != giver and there:
            refusal = Refusal(
                f"{self._givers[real]} and {giver} each give it a different {shown(path)}. Give each a folder of its"
                " own, by a directory such as members/{from}"
            )
            if isinstance(end := joined.entries.get(joined.resolve(real)), File) and isinstance(entry, File):
                self._rivals.append((end, entry, refusal))
            elif not _looks_the_same(there, entry):
                raise refusal
            return
        is_alike = there and _looks_the_same(there, entry) and not output.is_rewritten(entry)
        if is_alike and (real in self._alike or real not in self._givers):
            self._alike.add(real)
        else:
            self._alike.discard(real)
        if there and output.is_filled_template(entry):
            self._filled_by_giver.add(real)
        if there and not is_alike and real not in self._givers:
            self._displaced[real] = there
        self._givers[real] = giver
        self._history.pop(real, None)
        joined.put(real, entry)

    def _make_directory(self, giver: str, path: bytes, like: Directory) -> bytes:
        """Goes through the job's own links, as `cp` would. Returns the absolute path."""
        joined = self._joined
        if isinstance(joined.entries.get(real := joined.directory + b"/" + path), Directory):
            return real
        real = joined.resolve(real)
        if (real != joined.directory and not isinstance(joined.entries.get(real), Directory)) or not joined.travels(
            real
        ):
            for each in reversed([real, *parents_of(real)]):
                there = joined.entries.get(each)
                if not joined.travels(real) or (there and not isinstance(there, Directory)):
                    raise Refusal(f"the output of {giver} goes into {shown(path)}, which is no directory of its own")
                if not there and each != joined.directory and joined.travels(each):
                    joined.put(each, like)
        return real


def _top_of(directory: str) -> bytes:
    return b"" if directory == "." else os.fsencode(directory) + b"/"


def _looks_the_same(one: Named, other: Named) -> bool:
    if isinstance(one, File) and isinstance(other, File):
        return (one.size_bytes, one.mtime_ns, one.mode) == (other.size_bytes, other.mtime_ns, other.mode)
    return isinstance(one, Symlink) and isinstance(other, Symlink) and one.target == other.target
