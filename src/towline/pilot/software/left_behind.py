"""Judges a path that the job did not bring. It may not pass as absent if the submitter had it.

The site's file is used if there is one. Otherwise the survey that was taken at submission decides, and where that does
not reach, the path counts as absent only if the site is on the submitter's file system.
"""

import enum
import errno
import functools
import os
import re
import shutil
from pathlib import Path

import msgspec

from towline.host.elf import SYSTEM_LIBRARY_DIRS
from towline.protocol.software import (
    MACHINES_PATH,
    NAME_HASH_BYTES,
    SECRET_PATH,
    SURVEY_FILE,
    SYSTEM_PATH,
    Survey,
    identity_of,
    name_hash,
)

# Programs look for a machine's devices, compilers and queue, and do without them.
_OPTIONAL = re.compile(
    rf"{MACHINES_PATH.pattern}|.*/lib(cuda|nvidia-|amdhip|hsa-|ze_loader|OpenCL|ibverbs|rdmacm|psm|cxi|nss_)[^/]*"
    r"|/(usr/)?s?bin/((\w+-linux-gnu-)?(cc|c\+\+|gcc|g\+\+|gfortran|clang|ld|as|objdump)(-\d+)?|nvidia-smi|lsb_release"
    r"|s(run|batch|queue|control|info|acct|cancel)|q(sub|stat|del)|mpi(run|exec)[\w.]*)"
)
# A login shell prepares for the machine that it runs on.
_LOGIN_FILE = re.compile(
    r"\.((bash_|z)?(profile|login|logout)|(bash|zsh|t?csh|ksh|input|module)rc|zshenv|lmod\.d(/.*)?)"
)
_COMMAND = re.compile(r".*/s?bin/([^/]+)")


class Was(enum.Enum):
    """What the submitter had at a path."""

    NOTHING = enum.auto()
    DIRECTORY = enum.auto()
    FILE = enum.auto()  # or a link
    UNKNOWN = enum.auto()


class NotBrought(Exception):
    """Its text is the reason for which the job fails."""

    def __init__(self, path: str, was: Was, site: str) -> None:
        doubt = "may have existed" if was is Was.UNKNOWN else "existed"
        shown = os.fsencode(path).decode(errors="backslashreplace")
        super().__init__(
            f"the program looked for {shown}, which {doubt} where the job was submitted, but did not go with it and is "
            f"not the same at {site}. Submit it again with --bring {shown}, or a directory above that. To leave it to "
            "each site, name it in --env TOWLINE_WRITABLE=PATH."
        )


def _hashes(packed: bytes) -> list[bytes]:
    return [packed[at : at + NAME_HASH_BYTES] for at in range(0, len(packed), NAME_HASH_BYTES)]


class LeftBehind:
    def __init__(self, bundle: Path, site: str, home: str) -> None:
        """`home` is the job's $HOME."""
        self._home = home.rstrip("/") + "/"
        self._file, self._site = bundle / SURVEY_FILE, site
        self.is_surveyed = self._file.exists()  # if not, the job runs where it was submitted
        self._listing = functools.lru_cache(maxsize=4096)(self._read_listing)

    @functools.cached_property
    def _survey(self) -> Survey:
        return msgspec.msgpack.decode(self._file.read_bytes(), type=Survey)

    def _read_listing(self, directory: str) -> dict[bytes, int | None] | None:
        """Each name's hash, with its identity if it is a directory."""
        if not self.is_surveyed or not (listing := self._survey.listings.get(name_hash(directory))):
            return None
        return dict.fromkeys(_hashes(listing.others)) | dict(
            zip(_hashes(listing.directories), listing.identities, strict=True)
        )

    def was(self, path: str) -> Was:
        if not self.is_surveyed or _OPTIONAL.fullmatch(path):
            return Was.NOTHING
        if self._listing(path) is not None:
            return Was.DIRECTORY
        child = path
        while (names := self._listing(os.path.dirname(child))) is None and child != "/":
            child = os.path.dirname(child)
        key = name_hash(os.path.basename(child))
        if names is not None and key not in names:
            return Was.NOTHING
        identity = names[key] if names else None
        if child == path:
            return Was.DIRECTORY if identity else Was.FILE
        return Was.NOTHING if _is_same(child, identity) else Was.UNKNOWN

    def sites_setting(self, path: str, *, own: bool) -> str | None:
        """A site's program, such as git, and a login shell read their settings from the site's account."""
        name = path.removeprefix(self._home)
        if self.is_surveyed and name.startswith(".") and (not own or _LOGIN_FILE.fullmatch(name)):
            return os.path.join(os.path.expanduser("~"), name)
        return None

    def is_in_sites_installation(self, path: str) -> bool:
        """A site's program, such as its Python, looks for optional files around itself. Only the site's can count."""
        prefixes = (str(prefix) for prefix in Path(path).parents[:-1] if not self._home.startswith(f"{prefix}/"))
        return any(os.path.isdir(f"{prefix}/bin") and os.path.isdir(f"{prefix}/lib") for prefix in prefixes)

    def judge_missing(self, path: str, was: Was) -> str | None:
        """For a path that the site lacks. Returns one to use in its place, or raises."""
        if was is Was.NOTHING:
            return None
        if SECRET_PATH.search(path):  # libraries try for these by habit
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES))
        if (command := _COMMAND.fullmatch(path)) and (sites := shutil.which(command[1])):
            return sites
        raise NotBrought(path, was, self._site)

    def check_listing(self, path: str, sites: str | None) -> None:
        """The job is about to list a directory that it did not bring, or else the site's in its place."""
        if not self.is_surveyed or _OPTIONAL.fullmatch(path) or (sites and _is_every_machines(path)):
            return
        names, siblings = self._listing(path), self._listing(os.path.dirname(path)) or {}
        if sites and (names is None or _is_same(sites, siblings.get(name_hash(os.path.basename(path))))):
            return
        here = set(map(name_hash, os.listdir(sites))) if sites else set()
        if names is None or not here.issuperset(names):
            self.judge_missing(path, Was.DIRECTORY)


def _is_every_machines(directory: str) -> bool:
    """Such as /tmp or /usr/bin, whose names differ between any two."""
    depth = directory.count("/")
    return depth < 2 or directory in SYSTEM_LIBRARY_DIRS or (depth == 2 and bool(SYSTEM_PATH.match(directory)))


def _is_same(directory: str, identity: int | None) -> bool:
    try:
        return identity_of(os.stat(directory)) == identity
    except OSError:
        return False
