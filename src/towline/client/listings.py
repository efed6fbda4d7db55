"""Which names a job was after when it listed a folder. Only those count if they have come or gone since its submission.

Users add files to their folders all day, and the calls do not say what a listing was for. So a name counts if
1. it matches a pattern in the job's scripts, or
2. no pattern accounts for the listing, and it is like a name in that folder, by its ending or but for its numbers.

The job's own directory holds a mix of everything, so less is taken for alike there.
"""

import fnmatch
import os
import re
from collections.abc import Collection, Iterator, Mapping

import msgspec

from towline.programs.name_uses import VARIABLE, Glob, NameUses
from towline.store.tree import Lister

_BACKUP = re.compile(r"[.#].*|.*(~|\.(bak|orig|sw[a-p]|yours\d*|job-\d+))", re.DOTALL)
_NO_DATA = re.compile(
    r"(?i:readme|notes?|todo|makefile|log)(\..*)?|(slurm-.*|nohup)\.out|.*\.(\w*sh|py|sbatch|slurm|pbs|log|err|md)"
)


class Listing(msgspec.Struct, array_like=True):
    at_ns: int
    patterns: list[str]  # regular expressions
    kinds: set[str]  # as from `_kinds_of`, or "*" for all
    is_named: bool  # the scripts name the folder. If not, other jobs' files count only by the patterns

    def matches(self, name: str) -> bool:
        return not _BACKUP.fullmatch(name) and any(re.fullmatch(each, name) for each in self.patterns)

    def is_after(self, name: str, *, of_a_job: bool = False) -> bool:
        is_alike = not self.kinds.isdisjoint(("*", *_kinds_of(name))) and _may_be_data(name)
        return self.matches(name) or (is_alike and (self.is_named or not of_a_job))


def listing_of(
    paths: Collection[str], names: Collection[str], times_ns: Mapping[Lister, int], scripts: NameUses, *, is_top: bool
) -> Listing | None:
    """`paths` lead to the folder, and `names` are those that the job had in it. None if no name can count."""
    globs = [each for each in scripts.globs if any(_may_list(each, path) for path in paths)]
    used = [each for each in globs if not each.is_idle]
    is_named = not is_top and any(os.path.basename(path) in scripts.names for path in paths)
    by_shell = "shell" in times_ns and (any(each.is_bare for each in used) or not (globs or is_top))
    by_program = "program" in times_ns and (scripts.uses_a_lister or not is_top)
    kinds = set[str]()
    if (by_shell or by_program) and not any(each.folders for each in globs):
        data = list(filter(_may_be_data, names))
        picked = {kind for name in scripts.names.intersection(data) for kind in _kinds_of(name) if is_top}
        for shape, ending in map(_kinds_of, data):
            is_sought = not is_top or (ending != "/" and not scripts.names.isdisjoint((ending[1:], ending[2:])))
            kinds |= ({shape, ending} if is_sought else {shape}) - picked
    patterns = sorted({pattern for each in used if not each.is_bare for pattern in _expressions(each.name, names)})
    if (by_shell or by_program) and not (is_top or kinds or patterns or any(each.folders for each in globs)):
        kinds = {"*"}
    return Listing(max(times_ns.values()), patterns, kinds, is_named) if patterns or kinds else None


def shape_of(name: str) -> str:
    return re.sub(r"[0-9]+", "0", name)


def _kinds_of(name: str) -> tuple[str, str]:
    return shape_of(name), "/" + os.path.splitext(shape_of(name))[1]


def _may_be_data(name: str) -> bool:
    return not (_BACKUP.fullmatch(name) or _NO_DATA.fullmatch(name))


def _may_list(glob: Glob, folder: str) -> bool:
    return all(map(fnmatch.fnmatchcase, reversed(folder.split("/")), reversed(glob.folders)))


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
