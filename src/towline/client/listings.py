"""Which names a job was after when it listed a folder. Only those count if they have come or gone since its submission.

Users add files to their folders all day, and the calls do not say what a listing was for. So a name counts if
1. it matches a pattern in the job's scripts, or
2. no pattern accounts for the listing, and it is like a name in that folder, by its ending or but for its numbers.

The job's own directory holds a mix of everything, so less is taken for alike there. Members fill one folder with alike
names, each for itself, so another job's names count only by a pattern that is sure to have been meant for them, or by
a command that takes every name in the folder.
"""

import fnmatch
import os
import re
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec

from towline.programs.name_uses import VARIABLE, Glob, NameUses
from towline.store.tree import Lister

_BACKUP = re.compile(r"[.#].*|.*(~|\.(bak|orig|sw[a-p]|yours\d*|job-\d+))", re.DOTALL)
_NO_DATA = re.compile(
    r"(?i:readme|notes?|todo|makefile|log)(\..*)?|(slurm-.*|nohup)\.out"
    r"|.*\.(\w*sh|py|sbatch|slurm|pbs|log|err|md|m|jl|R)"
)


class Folder(NamedTuple):
    paths: Collection[str]  # that lead to it
    is_top: bool  # it is the job's directory
    used_ns: Mapping[str, int]  # when the job last used each name that it was given there, or 0
    written: Collection[str]  # the names that it wrote
    missed: Collection[str]  # and those that it looked for in vain, as a shell's pattern that matches nothing is
    listed: Collection[str] = ()  # the folders in it that the job has listed too
    depth: int = 0  # how many of those above it the job has listed, without a gap


class Listing(msgspec.Struct, array_like=True):
    """With the times by which the job had looked."""

    patterns: dict[str, int]  # regular expressions
    kinds: dict[str, int] = {}  # as from `_kinds_of`, or "*" for all

    def matched_ns(self, name: str) -> int:
        times_ns = (at_ns for pattern, at_ns in self.patterns.items() if re.fullmatch(pattern, name))
        return 0 if _BACKUP.fullmatch(name) else max(times_ns, default=0)

    def sought_ns(self, name: str) -> int:
        """0 if the job was not after that name."""
        kinds = ("*", *_kinds_of(name)) if _may_be_data(name) else ()
        return max([self.matched_ns(name), *(self.kinds.get(kind, 0) for kind in kinds)])


def listing_of(folder: Folder, times_ns: Mapping[Lister, int], scripts: NameUses, *, for_jobs: bool) -> Listing:
    """What counts of the user's names, or with `for_jobs` of other jobs'."""
    globs = [each for each in scripts.globs if _may_apply(each, folder)]
    own = [*folder.written, *(name for name, at_ns in folder.used_ns.items() if at_ns)]
    listed_ns, patterns = max(times_ns.values()), dict[str, int]()
    for glob in (each for each in globs if not (each.is_idle or each.is_bare)):
        for pattern in _expressions(glob.name, own):
            if not for_jobs or _is_meant_for_others(glob, pattern, folder):
                matches = filter(re.compile(pattern).fullmatch, folder.used_ns)
                patterns[pattern] = listed_ns if glob.is_counted else _listed_by_ns(folder, matches, listed_ns)
    if for_jobs and "program" in times_ns and _was_gathered(folder, scripts):
        patterns[".*"] = max(patterns.get(".*", 0), _listed_by_ns(folder, folder.used_ns, times_ns["program"]))
    if for_jobs or any(each.folders for each in globs):
        return Listing(patterns)
    given = list(filter(_may_be_data, folder.used_ns))
    has_used_all = bool(given) and not folder.is_top and all(map(folder.used_ns.get, given))
    is_explained = any(re.fullmatch(pattern, name) for pattern in patterns for name in (*folder.used_ns, *own))
    by_program = "program" in times_ns and (scripts.uses_a_lister or has_used_all) and not is_explained
    by_shell = "shell" in times_ns and any(each.is_bare and not each.is_idle for each in globs)
    if not (by_shell or by_program):
        return Listing(patterns)
    kinds = _alike(folder, scripts) or ([] if folder.is_top or patterns else ["*"])
    return Listing(patterns, dict.fromkeys(kinds, _listed_by_ns(folder, given, listed_ns)))


def _listed_by_ns(folder: Folder, names: Iterable[str], last_ns: int) -> int:
    """The folder's last listing may have been for something else. The one for these names came before their use."""
    return min([last_ns, *filter(None, map(folder.used_ns.get, names))])


def _is_meant_for_others(glob: Glob, pattern: str, folder: Folder) -> bool:
    """Not if the job may be after its own files, or has not used the pattern there."""
    if not (glob.folders or _starts_in(glob, folder)):
        return False
    matches = re.compile(pattern).fullmatch
    given = [at_ns for name, at_ns in folder.used_ns.items() if matches(name) and not _BACKUP.fullmatch(name)]
    was_empty = any("*" in name and matches(name) for name in folder.missed)
    is_used = all(given) if any(given) else bool(was_empty or glob.folders)
    return glob.is_counted or (is_used and not any(map(matches, folder.written)))


def _was_gathered(folder: Folder, scripts: NameUses) -> bool:
    """The job's uses must bear that out, since it may have passed that command by. As with a pattern, it wrote none."""
    unused = (name for name, at_ns in folder.used_ns.items() if not at_ns and name not in folder.listed)
    if folder.is_top or folder.written or not all(map(_BACKUP.fullmatch, unused)):
        return False
    paths = [path.split("/") for path in folder.paths]
    return any(
        _ends_with(path[: len(path) - depth], each.folders)
        for each in scripts.gatherings
        for path in paths
        for depth in range(1 + folder.depth * each.is_recursive)
    )


def _ends_with(path: Sequence[str], folders: Sequence[str]) -> bool:
    return bool(path) and all(map(fnmatch.fnmatchcase, reversed(path), reversed(folders)))


def _alike(folder: Folder, scripts: NameUses) -> set[str]:
    data, kinds = list(filter(_may_be_data, {*folder.used_ns, *folder.written})), set[str]()
    picked = {kind for name in scripts.names.intersection(data) for kind in _kinds_of(name) if folder.is_top}
    for shape, ending in map(_kinds_of, data):
        is_sought = not folder.is_top or (ending != "/" and not scripts.names.isdisjoint((ending[1:], ending[2:])))
        kinds |= {shape, ending} if is_sought else {shape}
    return kinds - picked


def shape_of(name: str) -> str:
    return re.sub(r"[0-9]+", "0", name)


def _kinds_of(name: str) -> tuple[str, str]:
    return shape_of(name), "/" + os.path.splitext(shape_of(name))[1]


def _may_be_data(name: str) -> bool:
    return not (_BACKUP.fullmatch(name) or _NO_DATA.fullmatch(name))


def _may_apply(glob: Glob, folder: Folder) -> bool:
    if not glob.folders:
        return _starts_in(glob, folder) or not folder.is_top
    return any(_ends_with(path.split("/"), glob.folders) for path in folder.paths)


def _starts_in(glob: Glob, folder: Folder) -> bool:
    if not glob.entered:
        return folder.is_top
    return any(f"/{path}".endswith("/" + os.path.normpath(glob.entered)) for path in folder.paths)


def _expressions(glob: str, names: Collection[str]) -> Iterator[str]:
    """A variable, as in `out.$MEMBER.*`, stands for the values with which the pattern matches one of the names."""
    parts = [fnmatch.translate(part)[:-2] for part in re.split(f"(?:{VARIABLE})+", glob)]  # without their anchors
    if len(parts) == 1:
        yield parts[0]
        return
    for value in (r"([0-9]+(?![0-9])|[^\W_]+(?![^\W_]))", "(.+)"):
        if matches := list(filter(None, map(re.compile(value.join(parts)).fullmatch, names))):
            for values in {match.groups() for match in matches}:
                yield parts[0] + "".join(
                    f"{re.escape(each)}(?![0-9]){part}" for each, part in zip(values, parts[1:], strict=True)
                )
            return
