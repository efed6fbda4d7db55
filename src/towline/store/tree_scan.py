"""Lists an input directory, and whatever its links lead to. No content is read here."""

import os
import re
import stat
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from towline.protocol.base import Refusal
from towline.protocol.delivery import STATE_NAME
from towline.store.tree import MAX_LINKS, SubmitterPaths, is_within, parents_of

MAX_ENTRIES = 2_000_000
DRAFT_NAME = re.compile(rb"\.towline-[0-9a-f]{16}(-[0-9a-f]{8})?")  # what a fetch that was killed leaves behind
STAMP_NAME = b".towline-fetched"  # see client/fetching/receipts.py

_KERNELS = (b"/dev/", b"/proc/", b"/sys/")
_REFUSED = {stat.S_IFIFO: "a named pipe", stat.S_IFBLK: "a device", stat.S_IFCHR: "a device"}


class Found(NamedTuple):
    status: os.stat_result
    text: bytes = b""  # of a link


@dataclass
class Scanned:
    paths: SubmitterPaths
    inside: dict[bytes, Found]  # by real path, parents first
    outside: dict[bytes, Found]  # in no order: the targets, all that they hold, and the links on the way
    with_lost_rows: dict[bytes, int] = field(default_factory=dict)  # as in `Tree`
    from_checkpoints: dict[bytes, int] = field(default_factory=dict)  # as in `Tree`
    removed_since_fetch: dict[bytes, tuple[int, int]] = field(default_factory=dict)  # likewise


@dataclass
class _Way:
    """How a path was resolved."""

    root: bytes  # the input directory, which may itself lie in one that is excluded
    directories: set[bytes]
    links: dict[bytes, Found]
    end: bytes | None = None  # None if the path cannot be resolved, or leads into /dev, /proc or /sys


def _is_kernels(path: bytes) -> bool:
    return path != b"/dev" and (path + b"/").startswith(_KERNELS) and not is_within(path, b"/dev/shm")


class Scanner:
    """All members of a submission use one scanner, so that what they share is listed once."""

    def __init__(self, exclude: Collection[Path] = (), datasets: Collection[str] = (), *, in_use: bool = False) -> None:
        """The paths in `datasets` become targets with no entries. A node fills them in.

        In a directory that is `in_use`, whatever is removed while it is being listed is left out.
        """
        self._in_use = in_use
        self._datasets = {name: os.path.realpath(name) for name in map(os.fsencode, datasets)}
        self._exclude = {os.path.realpath(os.fsencode(path)) for path in exclude}.union(self._datasets.values())
        self._shells = os.environb.get(b"PWD", b"/")  # the current directory
        self._real_shells = os.path.realpath(self._shells)
        self._seen: dict[bytes, Found] = {}
        self._targets: dict[bytes, dict[bytes, Found]] = {}

    def scan(self, directory: Path, writes: Sequence[str] = ()) -> Scanned:
        """Raises Refusal, with the file's name, if something cannot be read or cannot travel.

        The paths in `writes` travel as if links led to them.
        """
        try:
            root = os.path.realpath(os.fsencode(directory))
            return self._scan(root, self._logical_path(os.fsencode(directory), root), writes)
        except OSError as error:
            name = os.fsdecode(error.filename or directory)
            name = name if len(name) < 400 else f"{name[:200]}...{name[-100:]}"
            raise Refusal(f"cannot read {name}: {error.strerror}") from None

    def _logical_path(self, name: bytes, real: bytes) -> bytes:
        """The absolute path as the user's shell would write it, which may lead through links."""
        if name == real:
            name = os.path.relpath(real, self._real_shells)
        logical = b"/" + os.path.normpath(os.path.join(self._shells, name)).lstrip(b"/")
        return logical if logical == real or (os.path.realpath(logical) == real and not _is_kernels(logical)) else real

    def _scan(self, root: bytes, logical: bytes, writes: Sequence[str]) -> Scanned:
        way = _Way(root, set(), {})
        if root == b"/":
            raise Refusal("the input directory is /, which would send the whole machine: choose one with --input")
        self._resolve(logical, way)
        inside = self._list(root)
        mode = stat.S_IMODE(inside.pop(root).status.st_mode) | 0o700
        outside: dict[bytes, Found] = {}
        tops, links = {root}, [path for path, found in inside.items() if found.text]

        def is_held(path: bytes) -> bool:
            return not tops.isdisjoint((path, *parents_of(path)))

        links += (changeable := {self._written_path(os.fsencode(name), way) for name in writes})
        written = {path for path in changeable if not os.path.isfile(path)}
        for name, real in self._datasets.items():
            _check_place_of_dataset(real, root)
            self._resolve(name, way)
            way.directories.update(parents_of(real))
            tops.add(real)
        while links:
            self._resolve(links.pop(), way)
            if way.end is None or is_held(way.end):
                continue
            if is_within(root, way.end) and way.end not in written:  # it is reached like `..`, and is not brought
                way.directories.add(way.end)
            elif (held := self._list_target(way.end, root)) is not None:
                tops.add(way.end)
                links += [path for path, found in held.items() if found.text and path not in outside]
                outside |= held
                _check_count(len(inside) + len(outside), root)
        targets = sorted(top for top in tops - {root} if tops.isdisjoint(parents_of(top)))
        links_on_the_way = {path: found for path, found in way.links.items() if not is_held(path)}
        directories = sorted(path for path in way.directories if path and not is_held(path))
        paths = SubmitterPaths(root, logical, mode, targets, [], directories, sorted(links_on_the_way))
        paths.written = sorted(top for top in written if written.isdisjoint(parents_of(top)))
        paths.written_files = sorted(
            path for path in changeable - written if {root, *written}.isdisjoint(parents_of(path))
        )
        return Scanned(paths, inside, outside | links_on_the_way)

    def _written_path(self, name: bytes, way: _Way) -> bytes:
        """The job may use the real path, or the one with links in it by which the user's shell knows it."""
        self._resolve(self._logical_path(name, real := os.path.realpath(name)), way)
        if any(is_within(real, top) for top in self._datasets.values()):
            raise Refusal(f"--writes: {os.fsdecode(name)} is part of a dataset, which no job may change")
        parent = os.path.dirname(real)
        is_new = not os.path.lexists(real) and parent != b"/" and not is_within(real, way.root)
        if way.end != real or real in (b"/dev", b"/tmp") or not (is_new or os.path.isdir(real) or os.path.isfile(real)):
            raise Refusal(
                "--writes takes a folder or a file of yours, or a new name in a folder outside the input directory,"
                f" and {os.fsdecode(name)} is none"
            )
        if not os.access(parent if is_new else real, os.W_OK):
            raise Refusal(
                f"--writes: changes could not come back to {os.fsdecode(name)}, since you may not write there"
            )
        return real

    def _look(self, path: bytes) -> Found:
        if path not in self._seen:
            self._seen[path] = _found(path, os.lstat(path))
        return self._seen[path]

    def _resolve(self, path: bytes, way: _Way) -> None:
        """Adds to `way` what the path leads through. Its last name need not exist, since the job may make it."""
        place, names, links, way.end = b"", path.split(b"/")[::-1], 0, None
        while names:
            name = names.pop()
            if name in (b"", b".", b".."):
                place = place.rpartition(b"/")[0] if name == b".." else place
                continue
            parent, place = place, place + b"/" + name
            if _is_kernels(place) or (place in self._exclude and not is_within(way.root, place)):
                return
            try:
                found = self._look(place)
            except OSError as error:
                way.end = place if isinstance(error, FileNotFoundError) and not any(names) else None
                return
            if found.text:
                if (links := links + 1) > MAX_LINKS:
                    return
                way.links[place] = found
                place = b"" if found.text.startswith(b"/") else parent
                names += found.text.split(b"/")[::-1]
            elif stat.S_ISDIR(found.status.st_mode):
                way.directories.add(place)
            elif names:
                return
        way.end = place

    def _list_target(self, target: bytes, root: bytes) -> dict[bytes, Found] | None:
        """None for a socket, a device or /dev, which are each node's own."""
        if not os.path.lexists(target):
            return {}
        if target == b"/dev" or stat.S_IFMT(self._look(target).status.st_mode) in (stat.S_IFSOCK, stat.S_IFCHR):
            return None
        if is_within(root, target):
            return self._list(target, but=root)
        if target not in self._targets:
            self._targets[target] = self._list(target)
        return self._targets[target]

    def _list(self, top: bytes, but: bytes = b"") -> dict[bytes, Found]:
        listed, todo = {}, [top]
        while todo:
            try:
                found = _found(path := todo.pop(), status := os.lstat(path))
                children = set(self._children(path)) - {but} if stat.S_ISDIR(status.st_mode) else set()
            except FileNotFoundError:
                if path == top or not self._in_use:
                    raise
                continue
            if kind := _REFUSED.get(stat.S_IFMT(status.st_mode)):
                raise Refusal(
                    f"{os.fsdecode(path)} is {kind}, which can neither travel with the job nor move between nodes."
                    " Remove it, and have the program use a file or an ordinary pipe"
                )
            if stat.S_ISSOCK(status.st_mode):
                continue
            listed[path] = found
            if stat.S_ISDIR(status.st_mode):
                todo += sorted(children, reverse=True)
                _check_count(len(listed) + len(todo), top)
        return listed

    def _children(self, directory: bytes) -> Iterator[bytes]:
        for name in os.listdir(directory):
            is_towlines = name in (STAMP_NAME, STATE_NAME) or DRAFT_NAME.fullmatch(name)
            if (path := directory + b"/" + name) not in self._exclude and not is_towlines:
                yield path


def _found(path: bytes, status: os.stat_result) -> Found:
    return Found(status, os.readlink(path) if stat.S_ISLNK(status.st_mode) else b"")


def _check_place_of_dataset(top: bytes, root: bytes) -> None:
    if is_within(root, top):
        raise Refusal(f"the input directory {os.fsdecode(root)} is part of a dataset: choose another with --input")
    for parent in (each for each in parents_of(top) if os.path.lexists(each) and not os.path.isdir(each)):
        raise Refusal(f"a job cannot see a dataset at {os.fsdecode(top)}, since {os.fsdecode(parent)} is a file here")


def _check_count(count: int, directory: bytes) -> None:
    if count > MAX_ENTRIES:
        raise Refusal(f"{os.fsdecode(directory)} holds more than {MAX_ENTRIES:,} files")


def mark_shared(members: Sequence[SubmitterPaths]) -> None:
    """Fills in each member's `shared_targets`: its targets that overlap another member's target or directory."""
    tops = Counter(top for paths in members for top in (paths.directory, *paths.targets))
    above_some = {parent for top in tops for parent in parents_of(top)}
    for paths in members:
        paths.shared_targets = [
            target
            for target in paths.targets
            if tops[target] > 1 or target in above_some or any(parent in tops for parent in parents_of(target))
        ]
