"""The other files in a folder whose modules or libraries travel. A job that lists the folder must see them too."""

import contextlib
import os
from collections.abc import Collection, Iterable
from pathlib import Path

from towline.programs.environment import holds_secret
from towline.programs.installation import DATA_BYTES, looks_private
from towline.programs.parts import Part, is_common, is_within
from towline.protocol.software import NEVER_LISTED, SECRET_PATH

_MOST_FILES = 1_000
_SETTINGS_BYTES = 64 << 10
_LOGS = (".log", ".out", ".err")  # a file that grows while it is sent has the submission refused


def neighbours(parts: Collection[Part], inputs: Iterable[Path], umask: int) -> list[str]:
    """A folder's other files go only if that leaves nothing out. A job that lists any other such folder fails."""
    known = {path for part in parts for path in (*part.sources, *part.links)} | set(map(str, inputs))
    whole = {path for part in parts for path in part.whole}
    known |= {str(parent) for path in known for parent in Path(path).parents}
    found, room_bytes = list[str](), DATA_BYTES
    for folder in sorted({path for part in parts for path in part.listable}):
        if is_common(folder) or any(is_within(folder, top) for top in whole):
            continue
        with contextlib.suppress(OSError):
            entries = [each for each in os.scandir(folder) if each.path not in known and each.name not in NEVER_LISTED]
            if len(entries) <= _MOST_FILES and all(entry.is_file(follow_symlinks=False) for entry in entries):
                size_bytes = sum(entry.stat().st_size for entry in entries)
                if size_bytes <= room_bytes and all(_may_go(entry, umask) for entry in entries):
                    found += [entry.path for entry in entries]
                    room_bytes -= size_bytes
    return found


def _may_go(entry: os.DirEntry[str], umask: int) -> bool:
    path = entry.path
    if SECRET_PATH.search(path) or looks_private(path, umask) or not os.access(path, os.R_OK):
        return False
    if path.endswith(_LOGS) or path in (os.path.realpath(f"/proc/self/fd/{fd}") for fd in (1, 2)):
        return False
    return entry.stat().st_size > _SETTINGS_BYTES or not holds_secret(os.fsdecode(Path(path).read_bytes()))
