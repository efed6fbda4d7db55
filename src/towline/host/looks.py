"""Looks at a path on this machine, on a node for the record and in a client to compare (protocol/looks.py)."""

import glob
import os
import stat
from collections.abc import Iterable

from towline.host.fingerprint import fingerprint_now
from towline.protocol.looks import Look, Use
from towline.protocol.software import NEVER_LISTED, name_hash

_MODULES = (".py", ".pyc", ".so")
_NEVER_LISTED = set(map(name_hash, NEVER_LISTED))


def look_at(path: str, use: Use, earlier: Look | None = None) -> Look:
    """A file that is unchanged since the `earlier` look is not read again."""
    name = os.fsencode(path)
    try:
        status = os.lstat(path) if Use.KEEP_LINK in use else os.stat(path)
        mtime_ns = status.st_mtime_ns % 2**63  # as far as a record holds it
        version, content = (status.st_ino, status.st_ctime_ns), None
        times = (mtime_ns, version) if Use.DATED in use else (None, None)
        if stat.S_ISLNK(status.st_mode):
            return Look(name, use, "link", os.readlink(name), None, None, *times)
        if stat.S_ISDIR(status.st_mode):
            listed = pack_names(map(name_hash, names_in(path, use))) if Use.READ in use else None
            return Look(name, use, "directory", listed, None, None, *times)
        if not stat.S_ISREG(status.st_mode):
            return Look(name, use, "other")
        if Use.READ in use:
            is_unchanged = earlier and earlier.content and earlier.version == version
            content = earlier.content if earlier and is_unchanged else fingerprint_now(name)
        return Look(name, use, "file", content, stat.S_IMODE(status.st_mode), status.st_size, mtime_ns, version)
    except (FileNotFoundError, NotADirectoryError):
        return Look(name, use, "absent")
    except OSError:  # such as a file that may not be read, or a loop of links
        return Look(name, use, "other")


def names_in(directory: str, use: Use) -> list[str]:
    """Those that a listing shows, or of them those that an import can find."""
    names = [name for name in os.listdir(directory) if name not in NEVER_LISTED]
    return [name for name in names if _is_importable(directory, name)] if Use.MODULES in use else names


def _is_importable(directory: str, name: str) -> bool:
    """A folder counts if it has a module, or a folder that has one."""
    path = glob.escape(os.path.join(directory, name))
    patterns = (f"{path}/{below}*{ending}" for below in ("", "*/") for ending in (".py", ".so"))
    return name.endswith(_MODULES) or (name.isidentifier() and any(any(glob.iglob(each)) for each in patterns))


def pack_names(hashes: Iterable[bytes]) -> bytes:
    return b"".join(sorted(set(hashes) - _NEVER_LISTED))
