"""Decides about a path that the job did not bring. It must not appear to be absent if the submitter had it.

The survey that was taken at submission decides. A site's file stands in for the submitter's only if it is shown to be
the same. Where the survey does not reach, a path counts as absent only if the site is on the submitter's file system.
"""

import asyncio
import contextlib
import enum
import errno
import functools
import os
import re
import shutil
from collections.abc import Collection, Mapping
from pathlib import Path

import msgspec

from towline.host.elf import SYSTEM_LIBRARY_DIRS, system_places
from towline.host.fingerprint import build_of, fingerprint_now
from towline.protocol.software import (
    LOGIN_FILE,
    MACHINES_PATH,
    NAME_HASH_BYTES,
    SECRET_PATH,
    SITES_COMMAND,
    SURVEY_FILE,
    SYSTEM_PATH,
    UNKNOWN_IDENTITY,
    Listing,
    NamedFile,
    Survey,
    disk_of,
    identity_of,
    link_hash,
    mark_of,
    name_hash,
)

# Paths about a machine's own devices and identity. Programs probe for them, and may rightly find them missing.
_OF_THE_MACHINE = re.compile(
    rf"{MACHINES_PATH.pattern}|/(usr/)?s?bin/(nvidia-smi|lsb_release)"
    r"|.*/etc/(libnl(-3)?|libibverbs\.d|rdma|ucx)(/.*)?|.*/lib(64)?/(ucx|libibverbs)(/.*)?"  # as in conda's packages
    r"|.*/ssl/openssl\.cnf"  # conda's OpenSSL reads it as any program with NetCDF starts
    r"|.*/lib(cuda|nvidia-[\w-]+|amdhip64|hsa-runtime64|ze_loader|OpenCL|ibverbs|rdmacm|psm\w*|cxi|nss_\w+)\.so[\d.]*"
)
_GITS_SETTING = re.compile(r"\.(gitconfig|config/git(/.*)?)")
_COMMAND = re.compile(r".*/s?bin/([^/]+)")
SYSTEM_COMMAND = re.compile(r"/(usr/)?s?bin/(?!python)[^/]+")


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


class NamedByPath(CannotShow):
    def __init__(self, program: str, library: str) -> None:
        super().__init__(
            f"{program} needs the library {library} by its path, and a loader before glibc 2.30 cannot be led to the "
            "job's copy. Link it with -l."
        )


class CannotPreload(CannotShow):
    def __init__(self, entry: str, path: str) -> None:
        super().__init__(
            f"{entry} in LD_PRELOAD leads to {_shown(path)}, whose colon or blank the loader would take for the end of "
            "the path. Name it by a relative path without `..` or links, or rename its folder."
        )


class NotBrought(CannotShow):
    def __init__(self, path: str, was: Was, site: str) -> None:
        doubt = "may have existed" if was is Was.UNKNOWN else "existed"
        super().__init__(
            f"the program looked for {_shown(path)}, which {doubt} where the job was submitted, but did not go with it "
            f"and is not the same at {site}. {_remedy(path)}"
        )


class Hidden(NotBrought):
    def __init__(self, path: str, site: str) -> None:
        CannotShow.__init__(
            self,
            f"the program looked for {_shown(path)}, which is hidden from jobs at {site}, since the deployment has "
            f"several users. Submit it again with --bring {_shown(path)}, or have the operator list it, or its "
            f"directory, in `readable` or `writable` under [sites.{site}] in deployment.toml.",
        )


class NotTheSame(CannotShow):
    def __init__(self, path: str, site: str, *, is_sure: bool) -> None:
        super().__init__(
            f"{_shown(path)}, which the program reads, {'differs' if is_sure else 'may differ'} between {site} and the "
            f"machine where the job was submitted. {_remedy(path)}"
        )


class OtherBuild(CannotShow):
    def __init__(self, path: str, site: str) -> None:
        super().__init__(
            f"the program ran {_shown(path)}, which did not go with the job, and {site} has another build of it than "
            f"the machine where the job was submitted. Submit it again with --bring {_shown(path)}, or with the path "
            f"of your own. If each site's build will do, give --site-software {_shown(path)}."
        )


class Replaced(CannotShow):
    def __init__(self, path: str, site: str) -> None:
        super().__init__(
            f"{_shown(path)} has changed at {site} since the job was submitted, but the job would run the copy that "
            "went with it. If the job makes that file, make it in the working directory or $TMPDIR, or remove it "
            "before you submit. If not, name a directory in TOWLINE_WRITABLE that does not hold it."
        )


def _shown(path: str) -> str:
    return os.fsencode(path).decode(errors="backslashreplace")


def _remedy(path: str) -> str:
    return (
        f"Submit it again with --bring {_shown(path)}, or a directory above that. To leave it to each site, also where "
        "it is missing, name it in --env TOWLINE_WRITABLE=PATH, or a program in --site-software PATH."
    )


def _hashes(packed: bytes) -> list[bytes]:
    return [packed[at : at + NAME_HASH_BYTES] for at in range(0, len(packed), NAME_HASH_BYTES)]


def _searched(env: Mapping[str, str]) -> set[str]:
    entries = (entry for name in ("PATH", "LD_LIBRARY_PATH") for entry in env.get(name, "").split(":"))
    return {spelt(entry) for entry in filter(os.path.isabs, entries) for spelt in (os.path.normpath, os.path.realpath)}


@functools.lru_cache(maxsize=4)
def _decode_survey(packed: bytes) -> Survey:
    """The members of an ensemble share it."""
    return msgspec.msgpack.decode(packed, type=Survey)


class LeftBehind:
    def __init__(self, bundle: Path, site: str, env: Mapping[str, str], *, has_own_system: bool) -> None:
        """`env` has the variables that the job got from its submitter."""
        self._home, self._has_own_system = env.get("HOME", "").rstrip("/") + "/", has_own_system
        self.caches = os.path.normpath(env.get("XDG_CACHE_HOME") or f"{self._home}.cache")
        self._searched_by_site = _searched(os.environ) - _searched(env)
        self._file, self.site = bundle / SURVEY_FILE, site
        self.is_surveyed = self._file.exists()  # if not, the job runs where it was submitted
        self._hashes_of_links = functools.lru_cache(maxsize=256)(self._read_links)
        self._listing = functools.lru_cache(maxsize=4096)(self._read_listing)

    @functools.cached_property
    def _survey(self) -> Survey:
        return _decode_survey(self._file.read_bytes())

    @property
    def is_exact(self) -> bool:
        """Whether the survey can vouch for a site's files. A job with an older one goes on under the older rules."""
        return self.is_surveyed and bool(self._survey.disks)

    @property
    def knows_commands(self) -> bool:
        """A job with an older survey goes on without the checks that came with the record of commands."""
        return self.is_surveyed and self._survey.commands is not None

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
        """What the job must take the submitter to have had."""
        if not self.is_surveyed or is_of_the_machine(path):
            return Was.NOTHING
        if (was := self.surveyed_as(path)) is not Was.UNKNOWN:
            return was
        child, names = self._nearest_listed(path)
        identity = (names or {}).get(name_hash(os.path.basename(child)))
        if _is_same(child, identity) or self.is_searched_by_site(path) or self._is_setting_in_sites_home(path):
            return Was.NOTHING
        return Was.UNKNOWN

    def surveyed_as(self, path: str) -> Was:
        """What the survey proves that the submitter had."""
        if self._listing(path) is not None:
            return Was.DIRECTORY
        child, names = self._nearest_listed(path)
        key = name_hash(os.path.basename(child))
        if names is not None and key not in names:
            return Was.NOTHING
        if child == path:
            return Was.DIRECTORY if names and names[key] else Was.FILE
        return Was.NOTHING if self._was_named_and_absent(path) else Was.UNKNOWN

    def names_in(self, directory: str) -> Collection[bytes] | None:
        """Their hashes, if the survey has them."""
        return self._listing(directory)

    def _is_setting_in_sites_home(self, path: str) -> bool:
        """Whether a job looks there only because its HOME is the site's, as UCX does for its ucx.conf."""
        is_in_home = os.path.dirname(path) == os.path.realpath(os.path.expanduser("~"))
        return not self._has_own_system and is_in_home and not self.named(path)

    def is_searched_by_site(self, path: str) -> bool:
        """Whether a job looks there only because the site's PATH or LD_LIBRARY_PATH follows its own."""
        return not self._searched_by_site.isdisjoint((path, os.path.dirname(path)))

    def _was_named_and_absent(self, path: str) -> bool:
        starts = (path, *map(str, Path(path).parents))
        return any(self._survey.named.get(name_hash(start), True) is None for start in starts)

    def named(self, path: str) -> NamedFile | None:
        return self._survey.named.get(name_hash(path))

    def is_submitters(self, directory: str) -> bool:
        """Whether the site's directory is the very one that the submitter had, on a file system that both see."""
        child, names = self._nearest_listed(directory)
        identity = (names or {}).get(name_hash(os.path.basename(child)))
        is_listed = self._stored(directory) is not None
        known = (
            directory if is_listed else child if identity not in (None, UNKNOWN_IDENTITY) else os.path.dirname(child)
        )
        listing = self._stored(directory if is_listed else os.path.dirname(child))
        try:
            status = os.stat(known)
            if status.st_dev != os.stat(directory).st_dev:  # it lies on a file system that is mounted further down
                return disk_of(directory) in self._survey.disks
            marks = _hashes(listing.marks) if listing else []
            return (known == child and _is_same(known, identity)) or mark_of(known, disk_of(known), status) in marks
        except OSError:
            return False

    def is_watched(self, path: str) -> bool:
        """Whether it is a file of the submitter's own, which must not change even for a job on the site's software."""
        return self._survey.watches_own_files and bool(self.named(path) or self.is_submitters(os.path.dirname(path)))

    async def require_same(self, path: str, sites: str) -> None:
        """Raises unless the site's file is the submitter's. On a file system that both see, it may have changed."""
        status, is_shared = os.stat(sites), self.is_submitters(os.path.dirname(path))
        if not (named := self.named(path)):
            if not is_shared:
                raise NotTheSame(path, self.site, is_sure=False)
        elif not (is_shared and (status.st_mtime_ns >= named.mtime_ns or 0 < named.ctime_ns <= status.st_ctime_ns)):
            if status.st_size != named.size_bytes:
                raise NotTheSame(path, self.site, is_sure=True)
            if named.fingerprint:
                if named.fingerprint != (await asyncio.to_thread(fingerprint_now, os.fsencode(sites))).hex():
                    raise NotTheSame(path, self.site, is_sure=True)
            elif self.knows_commands or status.st_mtime_ns not in (named.mtime_ns, named.mtime_ns // 10**9 * 10**9):
                raise NotTheSame(path, self.site, is_sure=False)

    async def require_same_build(self, path: str, sites: str, called: str) -> None:
        """Raises if the submitter had a command of that name on PATH, and the site's is another."""
        commands = self._survey.commands or {}
        builds = [commands[key] for key in map(name_hash, {called, os.path.basename(path)}) if key in commands]
        if builds and (SYSTEM_PATH.match(path) or not self.is_submitters(os.path.dirname(path))):
            build = await asyncio.to_thread(build_of, sites)
            if not any(build in each for each in builds):
                raise OtherBuild(path, self.site)

    def is_in_home(self, path: str) -> bool:
        return self._home != "/" and path.startswith(self._home)

    def sites_setting(self, path: str, *, own: bool) -> str | None:
        """For a setting of a login shell or of the site's git, the same file in the site's own home. Otherwise None."""
        name = path.removeprefix(self._home)
        if self.is_surveyed and (LOGIN_FILE.fullmatch(name) or (not own and _GITS_SETTING.fullmatch(name))):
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
        if SECRET_PATH.search(path) and "/.env/" not in f"{path}/":  # libraries often probe for keys
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES))
        command = _COMMAND.fullmatch(path) if was is not Was.DIRECTORY else None
        if command and self._may_be_sites(path) and (sites := shutil.which(command[1])):
            return sites
        raise NotBrought(path, was, self.site)

    def _may_be_sites(self, command: str) -> bool:
        """Whether the site's command of that name will do. It will not for one of an environment or a private build."""
        is_sites = SYSTEM_COMMAND.fullmatch(command) or SITES_COMMAND.fullmatch(os.path.basename(command))
        return bool(is_sites) or not self._has_own_system or not self.is_exact

    def had_only(self, directory: str, names: Collection[str]) -> bool:
        listing = self._listing(directory)
        return listing is not None and set(map(name_hash, names)).issuperset(listing)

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
        here, names = set(map(name_hash, os.listdir(sites))) if sites else set(), self._listing(path)
        may_have_more = not self.is_exact or SYSTEM_PATH.match(path) or self.is_in_sites_installation(f"{path}/")
        if names is not None and (here.issuperset(names) if may_have_more else here == names.keys()):
            return {}
        if sites and self.is_exact and self.is_submitters(path):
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
