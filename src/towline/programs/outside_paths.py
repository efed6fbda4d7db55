"""The paths outside its directory that a batch script names, so that `submit` can ask for all of them at once.

Otherwise each costs a wait in the queue and a failed run. Only a change that the script surely makes is refused, since
it would fail the job. Whatever is missed here is still caught when the job runs.
"""

import contextlib
import glob
import itertools
import os
import re
import shlex
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field
from pathlib import Path

from towline.programs.parts import is_common, is_within
from towline.protocol.base import Refusal
from towline.protocol.queue_commands import LAUNCHER
from towline.protocol.software import CACHES_FOLDER, KNOWN_CACHE, MACHINES_PATH, SECRET_PATH, SYSTEM_PATH
from towline.shell.shell_text import read_script
from towline.shell.shell_walk import UNKNOWN, Command, ShellWalk, Word, absolute
from towline.store.tree import follow_links

MEMBER = "{member}"
_MEMBERS_NUMBER = ("SLURM_ARRAY_TASK_ID", "PBS_ARRAY_INDEX", "PBS_ARRAYID")
_NOT_PLAIN = re.compile(rf"[*?\[{UNKNOWN}]|\{{(?!member\}})")
_OF_A_NODE = re.compile(r"/(dev|proc|sys)(/.*)?|/(var/)?tmp")
_SMALL_BYTES, _SMALL_ENTRIES = 64 << 20, 1000
_MOST_COMMANDS, _MOST_MATCHES, _MOST_NAMED = 20_000, 100, 40
_COPIERS = ("cp", "mv", "ln", "install", "rsync")
_TAKE_ONLY_NAMES = ("echo", "printf", "cd", "pushd", "mkdir", "dirname", "basename", "rm", "touch", "tee")
_SWITCHES = re.compile(r"-[afFlLpPrRsvz]+|--(parents|force|verbose|recursive|archive|append)")


@dataclass
class Advice:
    """In both, MEMBER stands for the member's number."""

    writes: dict[str, bool] = field(default_factory=dict)  # by path: whether the script surely changes it
    bring: list[str] = field(default_factory=list)

    def give(self, script: str) -> str:
        """Raises if the job would surely fail. Returns a note, which may be empty."""
        options = [f"--writes {_quoted(path)}" for path in self.writes]
        options += [f"--bring {_quoted(path)}" for path in self.bring]
        lines = "".join(f"\n  {option}" for option in options[:_MOST_NAMED])
        how = "with these options, or with each in a line that begins with #TOWLINE"
        if any(self.writes.values()):
            why = "changes files outside its directory, which would fail the job"
            raise Refusal(f"{script} {why}. Submit it {how}:{lines}")
        reasons = ["if it changes one"] * bool(self.writes) + ["if it reads one that its site lacks"] * bool(self.bring)
        why = f"names paths outside its directory. The job fails {' or '.join(reasons)}"
        return lines and f"{script} {why}, unless you submit it {how}:{lines}"


def _quoted(path: str) -> str:
    return path if re.fullmatch(r"[\w./+@=:-]+", path.replace(MEMBER, "")) else shlex.quote(path)


@dataclass
class OutsidePaths:
    directory: str  # the input directory's real path
    member: int | None
    may_change: Collection[str]  # real paths: the targets of its links and of `--writes`, and what is left to sites
    is_provided: Callable[[str], bool]  # whether the job can read that real path at any site

    def advice_for(self, text: str, env: Mapping[str, str]) -> Advice:
        """`env` has what the script starts with, and PWD."""
        numbers = dict.fromkeys(_MEMBERS_NUMBER if self.member is not None else (), MEMBER)
        walk, advice, read = ShellWalk.starting_with({**env, **numbers}, self._text_of), Advice(), list[str]()
        for command in itertools.islice(walk.commands(text), _MOST_COMMANDS):
            name = os.path.basename(command.words[0].text) if command.words else ""
            changed, sources = _uses(command, "" if name in walk.functions else name, self._filled)
            for path in changed:
                if place := self._place_to_write(path.text, is_folder=name == "mkdir"):
                    has_folder = name == "mkdir" or os.path.isdir(self._filled(os.path.dirname(path.text)))
                    may_exist = name == "mkdir" and _may_exist(self._filled(path.text))
                    is_sure = command.is_sure and path.is_sure and has_folder and not may_exist
                    advice.writes[place] = advice.writes.get(place, False) or is_sure
            read += (path.text for path in sources)
        tops = _outermost(advice.writes)
        advice.writes = {top: any(sure for path, sure in advice.writes.items() if is_within(path, top)) for top in tops}
        places = filter(None, map(self._place_to_bring, dict.fromkeys(read)))
        advice.bring = [path for path in _outermost(places) if not any(is_within(path, top) for top in tops)]
        return advice

    def _filled(self, path: str) -> str:
        return path.replace(MEMBER, str(self.member))

    def _text_of(self, path: str) -> str | None:
        with contextlib.suppress(OSError):
            return read_script(Path(path)) if os.path.isfile(path := self._filled(path)) else None
        return None

    def _is_settled(self, real: str) -> bool:
        if any(each.fullmatch(real) for each in (_OF_A_NODE, MACHINES_PATH, KNOWN_CACHE, CACHES_FOLDER)):
            return True
        return any(is_within(real, top) for top in (self.directory, *self.may_change))

    def _place_to_write(self, path: str, *, is_folder: bool) -> str | None:
        """The narrowest that will do. None if the job may change the path, or no option would help."""
        known = _known_start(path)
        if not known or self._is_settled(real := _real(self._filled(known))):
            return None
        place, is_whole = known, not _NOT_PLAIN.search(path)
        while not os.path.lexists(self._filled(os.path.dirname(place))):
            place = os.path.dirname(place)
        folder = _real(self._filled(os.path.dirname(place)))
        if os.path.isdir(real):
            is_unsure = not is_whole and any(is_within(top, real) for top in (self.directory, *self.may_change))
            return None if (is_folder and is_whole) or is_unsure or is_common(real) or not _is_mine(real) else place
        if not _is_mine(real if os.path.lexists(real) else folder) or SECRET_PATH.search(real) or folder == "/":
            return None
        is_file = is_whole and not is_folder and place == known
        if is_file and not is_common(folder) and not is_within(self.directory, folder) and _is_small(folder):
            return os.path.dirname(place) if _is_mine(folder) else place
        return place

    def _place_to_bring(self, path: str) -> str | None:
        if not (known := _known_start(path)) or UNKNOWN in path:
            return None
        matches = itertools.islice(glob.iglob(self._filled(path)), _MOST_MATCHES)
        for real in map(_real, matches):
            is_foreign = SYSTEM_PATH.match(real) or SECRET_PATH.search(real) or is_within(self.directory, real)
            if not (is_foreign or self._is_settled(real) or self.is_provided(real)):
                top = _real(self._filled(known))
                return None if os.path.isdir(top) and (is_common(top) or is_within(self.directory, top)) else known
        return None


def _real(path: str) -> str:
    """It stops in /dev and /proc, whose links lead elsewhere in the job, as /dev/stderr does."""

    def link_at(place: bytes) -> bytes | None:
        return (
            None
            if place.startswith((b"/dev/std", b"/dev/fd", b"/proc/")) or not os.path.islink(place)
            else os.readlink(place)
        )

    return os.fsdecode(follow_links(os.fsencode(path), link_at)) or "/"


def _known_start(path: str) -> str:
    """Up to the first name that is not plain. Empty if `..` may undo that."""
    names = path.split("/")
    known = list(itertools.takewhile(lambda name: not _NOT_PLAIN.search(name), names))
    if known[:1] != [""] or ".." in names[len(known) :]:
        return ""
    start = "/".join(known) or "/"
    plain = "/" + os.path.normpath(start).lstrip("/")
    return plain if _real(plain) == _real(start) else _real(start)


def _uses(command: Command, name: str, fill: Callable[[str], str]) -> tuple[list[Word], list[Word]]:
    """The paths that it changes, and those that it may read."""
    options = [each.text for each in command.words[1:] if each.text.startswith("-")]
    operands = [absolute(each, command.directory) for each in command.words[1:] if each.text[:1] not in ("", "-")]
    changed = [absolute(each, command.directory) for each in command.outputs]
    read = [absolute(each, command.directory) for each in (*command.inputs, *command.words[:1]) if "/" in each.text]
    is_plain = all(map(_SWITCHES.fullmatch, options))  # another option may take a value, or change nothing
    if name in ("mkdir", "touch", "tee"):
        changed += (Word(each.text, each.is_sure and is_plain) for each in operands)
    elif name in _COPIERS and is_plain and len(operands) > 1 and ":" not in operands[-1].text:
        *operands, last = operands
        if os.path.isdir(fill(last.text).replace(UNKNOWN, "*")):
            names = (UNKNOWN if name == "rsync" else os.path.basename(each.text) or UNKNOWN for each in operands)
            changed += (Word(f"{last.text}/{each}", last.is_sure) for each in names)
        else:
            changed.append(last)
    elif LAUNCHER.fullmatch(name):  # a model usually writes where it runs
        changed.append(Word(f"{command.directory.text}/{UNKNOWN}", False))
    return changed, read + operands * (name not in _TAKE_ONLY_NAMES)


def _may_exist(path: str) -> bool:
    """Whether something matches, if what the walk could not spell out stands for anything."""
    return any(glob.iglob(re.sub(rf"\{{.*\}}|{UNKNOWN}", "*", path)))


def _outermost(paths: Iterable[str]) -> list[str]:
    unique = dict.fromkeys(paths)
    return [path for path in unique if not any(top != path and is_within(path, top) for top in unique)]


def _is_mine(path: str) -> bool:
    return (os.path.isdir(path) or os.path.isfile(path)) and os.access(path, os.W_OK)


def _is_small(folder: str) -> bool:
    entries = size_bytes = 0
    for parent, folders, files in os.walk(folder):
        if (entries := entries + len(folders) + len(files)) > _SMALL_ENTRIES:
            return False
        with contextlib.suppress(OSError):
            size_bytes += sum(os.stat(os.path.join(parent, name)).st_size for name in files)
    return size_bytes <= _SMALL_BYTES
