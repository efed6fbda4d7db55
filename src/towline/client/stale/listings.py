"""Which names a job may have been after when it listed a folder. Those count if they have come or gone by then.

The calls do not say what a listing was for. If patterns in the job's scripts explain why that program has listed that
folder, the names that match count. Otherwise all may. Only a name that matches a pattern with no unknown part was
surely sought, and `rivals.py` lets another job's file pass in doubt.
"""

import fnmatch
import re
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec

from towline.programs.name_uses import NameUses
from towline.programs.script_patterns import Glob
from towline.store.tree import Lister

_BACKUP = re.compile(r"[.#].*|.*(~|\.(bak|orig|sw[a-p]|yours[.\d]*|job-\d+))", re.DOTALL)
_ANY_NAME = fnmatch.translate("*")


class Folder(NamedTuple):
    paths: Collection[str]  # that lead to it
    is_top: bool  # it is the job's directory
    used_ns: Mapping[str, int]  # when the job last used each name that it was given there, or 0
    missed: Collection[str]  # the names that it looked for in vain, as a shell's pattern that matches nothing is


class Listing(msgspec.Struct, array_like=True):
    """Regular expressions, with the times by which the job had looked. Those for folders alone end in a slash."""

    patterns: dict[str, int]
    # Those for which a name that has gone counts too. A job that picks one name is judged by its use of that.
    taken_whole: dict[str, int] = {}
    sure_part: "Listing | None" = None  # None if that is all of it, as in the records of earlier releases

    @property
    def sure(self) -> "Listing":
        return self.sure_part or self

    def sought_ns(self, name: str, *, may_be_folder: bool = True) -> int:
        """0 if the job was not after that name."""
        return _matched_ns(self.patterns, name, may_be_folder)

    def taken_ns(self, name: str, *, is_folder: bool) -> int:
        return _matched_ns(self.taken_whole, name, is_folder)


def _matched_ns(patterns: Mapping[str, int], name: str, may_be_folder: bool) -> int:
    forms = (name, name + "/") if may_be_folder else (name,)
    times_ns = (at_ns for pattern, at_ns in patterns.items() for form in forms if re.fullmatch(pattern, form))
    return 0 if _BACKUP.fullmatch(name) else max(times_ns, default=0)


def listing_of(folder: Folder, times_ns: Mapping[Lister, int], scripts: NameUses) -> Listing:
    listing = Listing({}, {}, Listing({}, {}))

    def note(pattern: str, at_ns: int, *, is_whole: bool, is_sure: bool) -> None:
        for each in (listing, listing.sure)[: 1 + is_sure]:
            for patterns in (each.patterns, each.taken_whole)[: 1 + is_whole]:
                patterns[pattern] = max(patterns.get(pattern, 0), at_ns)

    for lister, listed_ns in times_ns.items():
        globs = _globs_at(folder, [each for each in scripts.patterns.globs if _may_be(lister, each.lister)])
        if not globs or any(_may_be(lister, each) for each in scripts.patterns.unexplained):
            note(_ANY_NAME, listed_ns, is_whole=True, is_sure=False)
        for glob in (each for each in globs if each.use != "idles"):
            pattern = f"(?!.*/){fnmatch.translate(glob.wildcard)}"
            pattern = fnmatch.translate(glob.wildcard + "/") if glob.is_for_folders else pattern
            # With several patterns, the last listing may have been for another. This one's came before its names' use.
            uses_ns = filter(None, map(folder.used_ns.get, _matches(glob, folder.used_ns) if globs[1:] else ()))
            note(pattern, min([listed_ns, *uses_ns]), is_whole=glob.use == "takes all", is_sure=glob.is_spelt_out)
    return listing


def _may_be(recorded: Lister, lister: Lister) -> bool:
    return recorded == lister or (recorded == "program" and lister != "shell")


def _matches(glob: Glob, names: Iterable[str]) -> list[str]:
    return [name for name in names if fnmatch.fnmatchcase(name, glob.wildcard) and not _BACKUP.fullmatch(name)]


def _globs_at(folder: Folder, globs: Iterable[Glob]) -> list[Glob]:
    """One that may not have run must have left a trace, if another explains the listing."""
    globs = [each for each in globs if _applies(each, folder)]
    return [each for each in globs if not each.may_not_run or _was_used(each, folder)] or globs


def _applies(glob: Glob, folder: Folder) -> bool:
    """Where the scripts leave its folder in doubt, the job must have used a match there, or found none."""
    paths = [path.split("/") for path in folder.paths]
    if glob.is_recursive:
        paths = [path[:length] for path in paths for length in range(1, len(path) + 1)]
    if glob.folders:
        is_there = any(_ends_with(path, glob.folders) for path in paths)
    else:
        is_there = folder.is_top or glob.is_anywhere or glob.is_recursive
    return is_there and (not glob.may_be_elsewhere or glob.use == "idles" or _was_used(glob, folder))


def _was_used(glob: Glob, folder: Folder) -> bool:
    used = (name for name, at_ns in folder.used_ns.items() if at_ns)
    return glob.wildcard in folder.missed or bool(_matches(glob, (*used, *folder.missed)))


def _ends_with(path: Sequence[str], folders: Sequence[str]) -> bool:
    return bool(path) and all(map(fnmatch.fnmatchcase, reversed(path), reversed(folders)))


def shape_of(name: str) -> str:
    return re.sub(r"[0-9]+", "0", name)
