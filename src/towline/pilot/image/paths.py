"""Paths that outlive a move.

A process keeps its environment, its library search path and `$0` for life, while the directories that they name
differ from node to node. So it is given paths through the run directory, which it holds as a fixed descriptor.
"""

import errno
import itertools
import os
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path
from typing import Protocol

from towline.host.mpich import library_dirs, own_libraries
from towline.host.native import NATIVE_DIR
from towline.pilot.fence import NoFence
from towline.pilot.image.records import CannotRestore, OpenFile, Place
from towline.pilot.image.tcp.relay import Stamps
from towline.pilot.process.layout import RUN_DIR
from towline.pilot.run_directory import RunPath
from towline.pilot.software.view import JobFiles

_OUR_LIBRARIES = (f"{RUN_DIR}/native", f"{RUN_DIR}/lib")
_MAX_PINS_BYTES = 4000


class LazyFiles(JobFiles, Stamps, Protocol):
    """The owner of a root whose files may have lost their names, or may not have their contents on this node yet."""

    def locate(self, device: int, inode: int, /) -> Path | None: ...

    async def expect_stores(self, path: Path, /) -> None: ...

    def forget_ranks(self, ranks: Collection[int], /) -> None: ...

    def note_restored_ids(self, ids: Collection[int], /, *, is_other_account: bool) -> None: ...


def _below(path: bytes, directory: bytes) -> bytes | None:
    return path[len(directory) + 1 :] if (path + b"/").startswith(directory + b"/") else None


class Roots:
    """The directories whose contents others save and roll back."""

    def __init__(self, roots: Mapping[str, Path], lazy_files: LazyFiles | None, fence: NoFence) -> None:
        self.fence = fence  # whatever a process is given must be opened through it
        self._roots = {name: os.fsencode(path.resolve()) for name, path in roots.items()}
        self._lazy_files = lazy_files

    def place(self, path: bytes) -> Place:
        for name, root in self._roots.items():
            if (relative := _below(path, root)) is not None:
                return Place(name, relative)
        return Place(None, path)

    def place_of_unlinked(self, device: int, inode: int) -> Place | None:
        path = self._lazy_files and self._lazy_files.locate(device, inode)
        return self.place(os.fsencode(os.path.realpath(path))) if path else None

    def path(self, place: Place) -> bytes:
        if place.root is None:
            return place.path
        if place.root not in self._roots:
            raise CannotRestore(f"the job has no directory {place.root!r} here")
        return os.path.join(self._roots[place.root], place.path)

    async def expect_reopening(self, files: Iterable[OpenFile]) -> None:
        """One of the job's files may not be on this node's disk before this. A watch must see every new name."""
        if not self._lazy_files:
            return
        for file in files:
            if file.watched:
                await self._lazy_files.expect_look(None)
            elif file.place and file.place.root == "job":
                await self._lazy_files.expect_look(Path(os.fsdecode(self.path(file.place))))

    async def expect_stores(self, place: Place) -> None:
        if self._lazy_files and place.root == "job":
            await self._lazy_files.expect_stores(Path(os.fsdecode(self.path(place))))

    async def materialize(self, place: Place) -> None:
        if self._lazy_files and place.root != "bundle":
            await self._lazy_files.materialize(Path(os.fsdecode(self.path(place))))


class StablePaths:
    def __init__(self, run_dir: RunPath, roots: Mapping[str, Path]) -> None:
        targets = {"native": NATIVE_DIR, **{f"root-{name}": path for name, path in roots.items()}}
        self._trees = {str(run_dir.top): RUN_DIR} | {str(path): f"{RUN_DIR}/{name}" for name, path in targets.items()}
        abi, prefix, below = library_dirs()
        self._libraries = {str(path): f"{RUN_DIR}/lib{number}" for number, path in enumerate(library_dirs())}
        (run_dir / "lib1").mkdir()  # not the prefix's own folder, whose other libraries would replace the job's
        targets |= {f"lib1/{path.name}": path for path in (below, *own_libraries().values()) if path.parent == prefix}
        for name, path in (targets | {"lib0": abi, "lib2": below}).items():
            (run_dir / name).symlink_to(path.absolute())

    def of_path(self, path: str) -> str:
        for directory, stable in self._trees.items():
            if f"{path}/".startswith(f"{directory}/"):
                return stable + path[len(directory) :]
        return path

    def of_environment(self, env: Mapping[str, str], pinned: Mapping[str, str]) -> dict[str, str]:
        """Every descendant gets `pinned` and Towline's libraries, whatever it is given (native/image/environment.c)."""
        if "LD_LIBRARY_PATH" in env:  # Towline's entries come first, and the job's own may name the same folders again
            ours = dict(self._libraries)
            entries = (ours.pop(entry, entry) for entry in env["LD_LIBRARY_PATH"].split(":"))
            env = {**env, "LD_LIBRARY_PATH": ":".join(entries)}
        env = {name: ":".join(map(self.of_path, value.split(":"))) for name, value in env.items()}
        pins = {**pinned, **{name: env.get(name, "") for name in ("TOWLINE_HOST", "TOWLINE_CELL")}}
        for name in ("LD_PRELOAD", "LD_LIBRARY_PATH"):
            paths = env.get(name, "").split(":")
            pins[name] = ":".join(itertools.takewhile(lambda path: path.startswith(_OUR_LIBRARIES), paths))
        listed = ";".join(f"{name}={value}" for name, value in pins.items() if value)
        if len(os.fsencode(listed)) > _MAX_PINS_BYTES:
            raise OSError(errno.E2BIG, "GLIBC_TUNABLES is too long")  # the only one that a user can lengthen
        return env | {"TOWLINE_PINNED": listed}

    def of_executable(self, executable: Path, cwd: Path) -> str:
        return f"./{executable.relative_to(cwd)}" if executable.is_relative_to(cwd) else self.of_path(str(executable))
