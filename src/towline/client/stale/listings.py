"""Which names a job was after when it listed a folder. Only those count if they have come or gone since its submission.

Users add files to their folders all day, and the calls do not say what a listing was for. So a name counts if
1. it matches a pattern that the job's scripts are sure to have used there, or
2. they take all names in that folder, and it is like one there, by its ending or but for its numbers.

The job's own directory holds a mix of everything, so less is taken for alike there. Members fill one folder with alike
names, each for itself, so another job's names count only where the job's own uses bear out that they were meant.
"""

import fnmatch
import os
import re
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec

from towline.programs.name_uses import NameUses
from towline.programs.script_patterns import Gathering, Glob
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

    patterns: dict[str, int]  # regular expressions. Those for folders alone take a slash after the name
    kinds: dict[str, int] = {}  # as from `_kinds_of`, or "*" for all

    def matched_ns(self, name: str, *, may_be_folder: bool = True) -> int:
        forms = (name, name + "/") if may_be_folder else (name,)
        times_ns = (at_ns for pattern, at_ns in self.patterns.items() for form in forms if re.fullmatch(pattern, form))
        return 0 if _BACKUP.fullmatch(name) else max(times_ns, default=0)

    def sought_ns(self, name: str, *, may_be_folder: bool = True) -> int:
        """0 if the job was not after that name."""
        kinds = ("*", *_kinds_of(name)) if _may_be_data(name) else ()
        return max([self.matched_ns(name, may_be_folder=may_be_folder), *(self.kinds.get(kind, 0) for kind in kinds)])


def listing_of(folder: Folder, times_ns: Mapping[Lister, int], scripts: NameUses, *, for_jobs: bool) -> Listing:
    """What counts of the user's names, or with `for_jobs` of other jobs'."""
    patterns, all_ns = dict[str, int](), 0
    for glob in (each for each in _globs_at(folder, scripts) if each.lister in times_ns):
        pattern = f"(?!.*/){fnmatch.translate(glob.wildcard)}"
        pattern = fnmatch.translate(glob.wildcard + "/") if glob.is_for_folders else pattern
        listed_ns = times_ns[glob.lister]
        if not (glob.folders or re.search(r"\w", glob.name)):  # as `*` is
            all_ns = max(all_ns, listed_ns)
        elif not for_jobs or _is_meant_for_others(glob, folder):
            used_ns = _listed_by_ns(folder, _matches(glob, folder.used_ns), listed_ns)
            patterns[pattern] = max(patterns.get(pattern, 0), listed_ns if glob.is_counted else used_ns)
    gatherings = [each for each in scripts.patterns.gatherings if "program" in times_ns and _covers(each, folder)]
    if for_jobs:
        if not all(each.only_lists for each in gatherings) and _has_only_read_all(folder):
            patterns[".*"] = _listed_by_ns(folder, folder.used_ns, times_ns["program"])
        return Listing(patterns)
    if not (all_ns := max(all_ns, times_ns["program"] if gatherings else 0)):
        return Listing(patterns)
    kinds = _alike(folder, scripts) or ([] if folder.is_top else ["*"])
    return Listing(patterns, dict.fromkeys(kinds, _listed_by_ns(folder, filter(_may_be_data, folder.used_ns), all_ns)))


def counted_names(folder: Folder, opened_ns: Mapping[str, int], scripts: NameUses) -> set[str]:
    """Those of which the job took the number. If it opened some, it may only have asked whether there are any."""
    globs = (each for each in _globs_at(folder, scripts) if each.is_in_count)
    counts = (_matches(glob, folder.used_ns) for glob in globs)
    return {name for names in counts if not any(map(opened_ns.get, names)) for name in names}


def _listed_by_ns(folder: Folder, names: Iterable[str], last_ns: int) -> int:
    """The folder's last listing may have been for something else. The one for these names came before their use."""
    return min([last_ns, *filter(None, map(folder.used_ns.get, names))])


def _matches(glob: Glob, names: Iterable[str]) -> list[str]:
    return [name for name in names if fnmatch.fnmatchcase(name, glob.wildcard) and not _BACKUP.fullmatch(name)]


def _globs_at(folder: Folder, scripts: NameUses) -> list[Glob]:
    """One that may not have run must have left a trace, if another explains why a shell has listed the folder."""
    globs = [each for each in scripts.patterns.globs if _applies(each, folder)]
    sure = [each for each in globs if not each.may_not_run or _was_used(each, folder)]
    return sure if any(each.lister == "shell" for each in sure) else globs


def _applies(glob: Glob, folder: Folder) -> bool:
    """Where the scripts leave its folder in doubt, the job must have used a match there, or found none."""
    is_there = (
        any(_ends_with(path.split("/"), glob.folders) for path in folder.paths) if glob.folders else folder.is_top
    )
    return is_there and (not glob.may_be_elsewhere or _was_used(glob, folder))


def _was_used(glob: Glob, folder: Folder) -> bool:
    return glob.name in folder.missed or any(map(folder.used_ns.get, _matches(glob, folder.used_ns)))


def _is_meant_for_others(glob: Glob, folder: Folder) -> bool:
    """Not if the job may be after its own files, or has not used the pattern there."""
    given = [folder.used_ns[name] for name in _matches(glob, folder.used_ns)]
    is_used = all(given) if any(given) else bool(glob.name in folder.missed or glob.folders)
    return glob.is_counted or (is_used and not _matches(glob, folder.written))


def _has_only_read_all(folder: Folder) -> bool:
    unused = (name for name, at_ns in folder.used_ns.items() if not at_ns and name not in folder.listed)
    return not folder.written and all(map(_BACKUP.fullmatch, unused))


def _covers(gathering: Gathering, folder: Folder) -> bool:
    paths = [] if folder.is_top else [path.split("/") for path in folder.paths]
    depths = range(1 + folder.depth * gathering.is_recursive)
    return any(_ends_with(path[: len(path) - depth], gathering.folders) for path in paths for depth in depths)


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
