"""Decides about a path that the job did not bring. It must not appear to be absent if the submitter had it.

The site's file is used if there is one. Otherwise the survey that was taken at submission decides, and where that does
not reach, the path counts as absent only if the site is on the submitter's file system.
"""

import contextlib
import enum
import errno
import functools
import os
import re
import shutil
from pathlib import Path

import msgspec

from towline.host.elf import SYSTEM_LIBRARY_DIRS, system_places
from towline.protocol.software import (
    MACHINES_PATH,
    NAME_HASH_BYTES,
    SECRET_PATH,
    SURVEY_FILE,
    Listing,
    Survey,
    identity_of,
    link_hash,
    name_hash,
)

# Paths about a machine's own devices and identity. Programs probe for them, and may rightly find them missing.
_OF_THE_MACHINE = re.compile(
    rf"{MACHINES_PATH.pattern}|/(usr/)?s?bin/(nvidia-smi|lsb_release)"
    r"|.*/lib(cuda|nvidia-[\w-]+|amdhip64|hsa-runtime64|ze_loader|OpenCL|ibverbs|rdmacm|psm\w*|cxi|nss_\w+)\.so[\d.]*"
)
# A login shell's start-up files, which belong to the machine that the shell runs on.
_LOGIN_FILE = re.compile(
    r"\.((bash_|z)?(profile|login|logout)|(bash|zsh|t?csh|ksh|input|module)rc|zshenv|lmod\.d(/.*)?)"
)
_GITS_SETTING = re.compile(r"\.(gitconfig|config/git(/.*)?)")
_COMMAND = re.compile(r".*/s?bin/([^/]+)")


class Was(enum.Enum):
    """What the submitter had at a path."""

    NOTHING = enum.auto()
    DIRECTORY = enum.auto()
    FILE = enum.auto()  # or a link
    UNKNOWN = enum.auto()


class CannotShow(Exception):
    """The job would see other software or data than its submitter. The text is the reason for which it fails."""


class Misled(CannotShow):
    def __init__(self, library: str) -> None:
        super().__init__(
            f"an absolute DT_RPATH leads to the site's {library}, which differs from the one that went with the job. "
            "Link the library that needs it with -Wl,--enable-new-dtags, or keep the job off that site."
        )


class NotBrought(CannotShow):
    def __init__(self, path: str, was: Was, site: str) -> None:
        doubt = "may have existed" if was is Was.UNKNOWN else "existed"
        shown = os.fsencode(path).decode(errors="backslashreplace")
        super().__init__(
            f"the program looked for {shown}, which {doubt} where the job was submitted, but did not go with it and is "
            f"not the same at {site}. Submit it again with --bring {shown}, or a directory above that. To leave it to "
            "each site, also where it is missing, name it in --env TOWLINE_WRITABLE=PATH."
        )


def _hashes(packed: bytes) -> list[bytes]:
    return [packed[at : at + NAME_HASH_BYTES] for at in range(0, len(packed), NAME_HASH_BYTES)]


class LeftBehind:
    def __init__(self, bundle: Path, site: str, home: str) -> None:
        """`home` is the job's $HOME."""
        self._home = home.rstrip("/") + "/"
        self._file, self._site = bundle / SURVEY_FILE, site
        self.is_surveyed = self._file.exists()  # if not, the job runs where it was submitted
        self._hashes_of_links = functools.lru_cache(maxsize=256)(self._read_links)
        self._listing = functools.lru_cache(maxsize=4096)(self._read_listing)

    @functools.cached_property
    def _survey(self) -> Survey:
        return msgspec.msgpack.decode(self._file.read_bytes(), type=Survey)

    def system_places(self, name: str, found_at: str | None) -> list[str]:
        """Where the submitter's loader looked for a library last. One of the job's programs has it at `found_at`."""
        if not self.is_surveyed:
            return list(dict.fromkeys(system_places(name)))
        directories, cache = list(map(os.fsdecode, self._survey.library_dirs)), self._survey.cached_libraries
        first = [directories[cache[key]]] if (key := name_hash(name)) in cache else []
        if not cache and found_at and os.path.dirname(found_at) in directories:  # an older survey lacks the cache
            first = [os.path.dirname(found_at)]
        return [f"{directory}/{name}" for directory in dict.fromkeys((*first, *SYSTEM_LIBRARY_DIRS, *directories))]

    def _stored(self, directory: str) -> Listing | None:
        return self._survey.listings.get(name_hash(directory)) if self.is_surveyed else None

    def _read_listing(self, directory: str) -> dict[bytes, int | None] | None:
        """Each name's hash, with its identity if it is a directory."""
        if not (listing := self._stored(directory)):
            return None
        return dict.fromkeys(_hashes(listing.others)) | dict(
            zip(_hashes(listing.directories), listing.identities, strict=True)
        )

    def _read_links(self, directory: str) -> set[bytes]:
        return set(_hashes(listing.links)) if (listing := self._stored(directory)) else set()

    def shared_link(self, path: str) -> str | None:
        """The text of the site's link, if the submitter had the same."""
        with contextlib.suppress(OSError):
            if (hashes := self._hashes_of_links(os.path.dirname(path))) and link_hash(path) in hashes:
                return os.readlink(path)
        return None

    def _nearest_listed(self, path: str) -> tuple[str, dict[bytes, int | None] | None]:
        """The longest start of the path whose parent directory was surveyed, and that parent's names."""
        while (names := self._listing(os.path.dirname(path))) is None and path != "/":
            path = os.path.dirname(path)
        return path, names

    def was(self, path: str) -> Was:
        if not self.is_surveyed or is_of_the_machine(path):
            return Was.NOTHING
        if self._listing(path) is not None:
            return Was.DIRECTORY
        child, names = self._nearest_listed(path)
        key = name_hash(os.path.basename(child))
        if names is not None and key not in names:
            return Was.NOTHING
        identity = names[key] if names else None
        if child == path:
            return Was.DIRECTORY if identity else Was.FILE
        return Was.NOTHING if _is_same(child, identity) else Was.UNKNOWN

    def sites_setting(self, path: str, *, own: bool) -> str | None:
        """For a setting of a login shell or of the site's git, the same file in the site's own home. Otherwise None."""
        name = path.removeprefix(self._home)
        if self.is_surveyed and (_LOGIN_FILE.fullmatch(name) or (not own and _GITS_SETTING.fullmatch(name))):
            return os.path.join(os.path.expanduser("~"), name)
        return None

    def is_in_sites_installation(self, path: str) -> bool:
        """Whether the path is a dot file in the site's home, or lies in software that is installed at the site.

        A site's program, such as its Python, looks for optional files in those places.
        """
        if path.startswith(os.path.expanduser("~/.")):
            return True
        prefixes = (str(prefix) for prefix in Path(path).parents[:-1] if not self._home.startswith(f"{prefix}/"))
        return any(os.path.isdir(f"{prefix}/bin") and os.path.isdir(f"{prefix}/lib") for prefix in prefixes)

    def judge_missing(self, path: str, was: Was) -> str | None:
        """For a path that the site lacks. Returns a substitute, or None if it is truly absent, or raises."""
        if was is Was.NOTHING:
            return None
        if SECRET_PATH.search(path) and not path.endswith("/.env"):  # libraries often probe for keys
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES))
        if (command := _COMMAND.fullmatch(path)) and (sites := shutil.which(command[1])):
            return sites
        raise NotBrought(path, was, self._site)

    def check_listing(self, path: str, sites: str | None) -> dict[bytes, int]:
        """Checks a listing of a directory that the job did not bring. `sites` is the site's directory there, if any.

        If that may lack some of the submitter's names, it returns them from the survey, or raises if it cannot.
        """
        if not self.is_surveyed or is_of_the_machine(path):
            return {}
        child, siblings = self._nearest_listed(path)
        identity = (siblings or {}).get(name_hash(os.path.basename(child)))
        if sites and _is_same(sites if child == path else child, identity):
            return {}
        here = set(map(name_hash, os.listdir(sites))) if sites else set()
        if (names := self._listing(path)) is not None and here.issuperset(names):
            return {}
        if (listing := self._stored(path)) and listing.kinds:
            return listing.kinds
        self.judge_missing(path, Was.UNKNOWN if names is None and child != path else Was.DIRECTORY)
        return {}


def is_of_the_machine(path: str) -> bool:
    return bool(_OF_THE_MACHINE.fullmatch(path))


def _is_same(directory: str, identity: int | None) -> bool:
    try:
        return identity_of(os.stat(directory)) == identity
    except OSError:
        return False
