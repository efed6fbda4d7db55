"""Tells the files of a program's restart sets from its other files, for a job that gives no `--restart-files`.

A file belongs to a set if all of it was written between two markers, and the program is seen to replace such a file for
a later set with no restart between. It has a *role*: its path, or if it bears a marker's number, its path with the
numbers left out. A series may be saved in just that way, so the file must also show a sign of being a state
(`state_signs.py`). One that is only renamed, or a text whose words get longer, must show both, and keep its size.
"""

import re
from collections import Counter
from dataclasses import dataclass, field

from towline.pilot.files.changes import Compared, Resized, Wrote
from towline.pilot.files.model import Inode, Model
from towline.pilot.files.restart_sets import Rule, without_numbers
from towline.pilot.files.snapshot import SavedFiles
from towline.pilot.files.spans import Spans
from towline.pilot.files.state_signs import Sign

_MOST_ROLES = 20_000
_OVERWRITES = 2  # one proves nothing: a history may be made of fill values, which its records then replace
_GROWTHS = 2  # one proves nothing either: a step's number may gain a digit
_WAVERS = -1  # in the place of that count: its size goes up and down, as that of a state in text does
_DIGITS_BYTES = 3  # how much shorter a number may come out by chance


@dataclass
class _Writes:
    """To one file, since the last marker."""

    overwrites: int | None  # of whole versions in a row, before this one; None if it follows no whole version
    spans: Spans[None] = field(default_factory=Spans)


class SetFiles:
    def __init__(self, saved: SavedFiles, model: Model, rule: Rule, *, needs_signs: bool) -> None:
        """The nodes of a job that an earlier release launched give no signs."""
        self._model, self._rule, self._needs_signs = model, rule, needs_signs
        self.read_roles = set(saved.earlier.read_roles)  # of files that a restarted program has read
        self.renewals = Counter(saved.earlier.renewals)  # by role: above 0 if most of what changes, changes again
        self.records = dict(saved.earlier.records)  # by path: bytes that were written once and have stayed
        self.begun_anew = set(saved.earlier.begun_anew)  # the roles of files in which a restart has wiped those out
        self.words = Counter(saved.earlier.words)  # by role: how many every version has had, or else 0
        self._first_sizes: dict[bytes, int] = {}  # by role: of this incarnation's first whole version
        self.roles = set(saved.earlier.roles_in_sets)  # that are known to be those of restart files
        self.written_whole = set(saved.earlier.written_whole)  # for one set, and not changed since
        self._own_versions: dict[int, int] = {}  # those of them that this incarnation wrote, and their overwrites
        self._writes: dict[int, _Writes] = {}
        self._replaced: set[bytes] = set()  # the paths at which such a version has gone since the last marker
        self._sizes: dict[bytes, int] = {}  # of the last whole version at each path
        self.growths = Counter(saved.earlier.growths)  # how often a whole version was longer than the one before
        self._marker_numbers = {_numbers(entry.path) for _, entry, _ in saved.listing if rule.is_marker(entry.path)}

    def role_of(self, file_id: int, path: bytes) -> bytes:
        """Empty for a file that cannot belong to a set."""
        if self._rule.has_files or file_id not in self.written_whole:
            return b""
        numbers = _numbers(path)
        is_numbered = any(each and each <= numbers for each in self._marker_numbers)
        return without_numbers(path) if is_numbered else path

    def is_in_set(self, role: bytes, size_bytes: int) -> bool:
        """For a version of that size which a restart found."""
        was_read, is_renewed = role in self.read_roles, self.renewals[role] > 0
        has_grown = self.growths[role] >= _GROWTHS
        if role in self.begun_anew or (has_grown and not self.words[role]):
            return False
        if role in self.roles and not has_grown:
            return was_read or is_renewed or not self._needs_signs
        least_bytes = size_bytes - min(_DIGITS_BYTES * (self.words[role] or 1), size_bytes // 4)
        return was_read and is_renewed and self._first_sizes.get(role, 0) >= least_bytes

    def on_sign(self, sign: Sign) -> None:
        if isinstance(sign, Compared):
            if sign.name in self.renewals or len(self.renewals) < _MOST_ROLES:
                self.renewals[sign.name] += sign.renewed_bytes - sign.stayed_bytes
                if sign.record is not None:
                    self.records[sign.name] = sign.record
                if sign.words is not None and self.words.setdefault(sign.name, sign.words) != sign.words:
                    self.words[sign.name] = 0
            if sign.is_begun_anew:
                _add_roles(self.begun_anew, sign.name)
        else:
            _add_roles(self.read_roles, sign.path)

    def on_writing(self, inode: Inode, change: Wrote | Resized) -> bool:
        """Returns whether it is the first change to the file since the last marker."""
        if is_first := inode.id not in self._writes:
            self._writes[inode.id] = _Writes(self._own_versions.pop(inode.id, None))
            self.written_whole.discard(inode.id)
        if isinstance(change, Wrote):
            self._writes[inode.id].spans.set(change.start, change.end, None)
        return is_first

    def on_discarding(self, inode: Inode) -> None:
        if self._own_versions.pop(inode.id, None) is not None:
            self._replaced.add(self._model.path(inode.id))
        self.written_whole.discard(inode.id)

    def end_set(self) -> None:
        numbered_bytes = Counter[bytes]()
        for file_id, writes in self._writes.items():
            inode = self._model.inodes.get(file_id)
            if inode and not inode.is_nameless and _covers(writes.spans, inode):
                self.written_whole.add(file_id)
                self._own_versions[file_id] = 0 if writes.overwrites is None else writes.overwrites + 1
                path = self._model.path(file_id)
                for role in {path, without_numbers(path)} if len(self._first_sizes) < _MOST_ROLES else ():
                    self._first_sizes.setdefault(role, inode.size)
                if without_numbers(path) != path:
                    numbered_bytes[without_numbers(path)] += inode.size
                if self._has_grown(path, inode.size):
                    self._replaced.discard(path)
                elif self._own_versions[file_id] >= _OVERWRITES:
                    self._replaced.add(path)
        grown = {role for role, size_bytes in numbered_bytes.items() if self._has_grown(role, size_bytes)}
        for role in numbered_bytes.keys() - grown:  # with a new name for each set, only growth in a row shows a series
            if 0 < self.growths[role] < _GROWTHS:
                del self.growths[role]
        for path in self._replaced:
            if without_numbers(path) not in grown:
                _add_roles(self.roles, path)
        self._writes.clear()
        self._replaced.clear()

    def _has_grown(self, path: bytes, size_bytes: int) -> bool:
        before_bytes = self._sizes.pop(path, size_bytes)
        if before_bytes / 2 < size_bytes < before_bytes:  # a series that starts anew shrinks by more
            self.growths[path] = _WAVERS
        if has_grown := size_bytes > before_bytes and self.growths[path] != _WAVERS:
            self.growths[path] += 1
        self._sizes[path] = size_bytes
        if len(self._sizes) > _MOST_ROLES:
            del self._sizes[next(iter(self._sizes))]
        return has_grown


def _add_roles(roles: set[bytes], path: bytes) -> None:
    roles.add(without_numbers(path))
    if len(roles) < _MOST_ROLES:
        roles.add(path)


def _numbers(path: bytes) -> frozenset[bytes]:
    return frozenset(number.lstrip(b"0") for number in re.findall(rb"\d+", path))


def _covers(spans: Spans[None], inode: Inode) -> bool:
    """Whether the file has data, and none of it outside these spans."""
    data = inode.sources.within()
    return bool(data) and all(spans.within(start, end) == [(start, end, None)] for start, end, _ in data)
