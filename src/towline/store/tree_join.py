"""Adds files of other jobs' outputs to a job's inputs. Only the trees are read: the new one names the same chunks."""

import os

import msgspec

from towline.protocol.base import Refusal
from towline.store.tree import Directory, File, Symlink, Tree, parents_of
from towline.store.tree_namespace import Named, Namespace
from towline.store.tree_patterns import Patterns
from towline.store.tree_scan import MAX_ENTRIES


class Join:
    def __init__(self, inputs: Tree) -> None:
        self._joined = Namespace(inputs)
        paths = enumerate(self._joined.entries)
        self._supplied = {path for at, path in paths if at in inputs.supplied}
        self._givers: dict[bytes, str] = {}  # by path: whose file lies there

    def add(self, giver: str, output: Namespace, pattern: str, directory: str) -> None:
        """Raises Refusal, with a reason for the job to fail. A file takes the place of the job's own of that path."""
        patterns, has_matched = Patterns([pattern]), False
        top = b"" if directory == "." else os.fsencode(directory) + b"/"
        for count, (path, entry) in enumerate(output.walk()):
            if max(count, len(self._joined.entries)) > MAX_ENTRIES:
                raise Refusal(f"with the output of {giver}, it would have more than {MAX_ENTRIES:,} files")
            if patterns.choose(path):
                has_matched = True
                self._put(giver, top + path, entry)
        if not has_matched:
            raise Refusal(f"no file in the output of {giver} matches {pattern}")

    def tree(self) -> Tree:
        tree, directory = self._joined.to_tree(), self._joined.directory
        paths = (os.path.join(directory, entry.path) for entry in tree.entries)
        tree.supplied = [at for at, path in enumerate(paths) if path in self._givers or path in self._supplied]
        return tree

    def _put(self, giver: str, path: bytes, entry: Named) -> None:
        joined, (parent, _, name) = self._joined, path.rpartition(b"/")
        if isinstance(entry, Directory):
            self._make_directory(giver, path, entry)
            return
        real = self._make_directory(giver, parent, Directory(b"", mtime_ns=entry.mtime_ns)) + b"/" + name
        there = joined.entries.get(real)
        if isinstance(there, Directory):
            raise Refusal(f"{_shown(path)} is a file in the output of {giver}, and a directory among its inputs")
        if self._givers.setdefault(real, giver) != giver and there and not _has_same_content(there, entry):
            raise Refusal(
                f"{self._givers[real]} and {giver} each give it a different {_shown(path)}. Give each a folder of its"
                " own, by a directory such as members/{from}"
            )
        joined.put(real, msgspec.structs.replace(entry))  # a copy, or two of one file would become hard links

    def _make_directory(self, giver: str, path: bytes, like: Directory) -> bytes:
        """Goes through the job's own links, as `cp` would. Returns the absolute path."""
        joined = self._joined
        real = joined.resolve(joined.directory + b"/" + path)
        if (real != joined.directory and not isinstance(joined.entries.get(real), Directory)) or not joined.travels(
            real
        ):
            for each in reversed([real, *parents_of(real)]):
                there = joined.entries.get(each)
                if not joined.travels(real) or (there and not isinstance(there, Directory)):
                    raise Refusal(f"the output of {giver} goes into {_shown(path)}, which is no directory of its own")
                if not there and each != joined.directory and joined.travels(each):
                    joined.put(each, like)
        return real


def _has_same_content(one: Named, other: Named) -> bool:
    if isinstance(one, File) and isinstance(other, File):
        return (one.size_bytes, one.extents) == (other.size_bytes, other.extents)
    return isinstance(one, Symlink) and isinstance(other, Symlink) and one.target == other.target


def _shown(path: bytes) -> str:
    return path.decode(errors="backslashreplace")
