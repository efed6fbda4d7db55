"""Chooses what goes with a job's binaries and scripts: their plug-ins, their data, and the files that they name.

A wrong choice costs time or fails the job with a remedy. It never changes a result, since a node can tell what was
left behind from what did not exist (survey.py).
"""

import functools
import glob
import os
import re
from collections.abc import Iterator, Mapping
from pathlib import Path

from towline.host.elf import GLIBC, SYSTEM_LIBRARY_DIRS, TUNED_BUILDS, X86_64, Linkage, Loaded, read_linkage
from towline.host.mpich import MPICH_NAMES
from towline.programs import mentions, parts
from towline.programs.elf import LIBRARY_NAME, LibraryPath, find_library, follow_needs
from towline.programs.environment import Shell, holds_secret
from towline.programs.mentions import Mentions
from towline.programs.parts import Part, is_common, is_private, is_within
from towline.protocol.software import LIBC_DATA, LOGIN_FILE, MACHINES_PATH, SYSTEM_PATH

# Size limits on what travels with a job unless the user asks for it with --bring.
PROGRAM_DIRECTORY_BYTES = 4 << 30  # in each directory of the installation of a job's own program
LIBRARY_DIRECTORY_BYTES = 1 << 30  # in the libraries beside one that it needs
DATA_BYTES = 256 << 20  # in any other directory or file
_SETTINGS_BYTES = 1 << 20

STANDARD_DIRECTORIES = ("bin", "lib", "lib64", "libexec", "share", "etc", "plugins")
_BELOW_A_PREFIX = re.compile(r"(.*)/(?:s?bin|lib|lib64|libexec)(?:/[^/]+){0,2}")
_INSTALLED_DATA = re.compile(r".*/(lib|lib64|libexec|share|etc|plugins?)(/.*)?")
# Paths that never travel merely because a binary names them: it means those of the machine that it runs on.
_OF_THE_MACHINE = re.compile(
    rf"{MACHINES_PATH.pattern}|{LIBC_DATA.pattern}|/(usr/)?s?bin/.*|/usr/share/zoneinfo(/.*)?"
    r"|.*/(openmpi|pmix2?|ucx|libfabric|libibverbs|krb5|sasl2)(/.*)?"
)
_DRAWS_TEXT = re.compile(r"/(libfontconfig|ft2font)[^/]*$")
_SECRET_FILE = re.compile(r"secret|token|passw|credential|\.(pem|key|p12|keytab)$", re.IGNORECASE)


class Installations:
    """Caches each answer for all members of an array. A `Part` compares by identity, so they must share the objects."""

    def __init__(self, shell: Shell) -> None:
        self._shell = shell
        self.environ = shell.environ
        self._variables = frozenset(name for name, value in shell.env.items() if "/" in value and len(name) > 3)
        self.named_paths: set[str] = set()  # what the jobs name and do not bring
        self.datasets: list[str] = []  # the real paths of the jobs' datasets, where nothing is brought or hashed
        self.file = functools.cache(parts.one_file)
        self.way_to = functools.cache(parts.way_to)
        self.to_survey = functools.cache(parts.to_survey)
        self.directory = functools.cache(parts.directory)
        self.without_files = functools.cache(lambda part: Part(part.path, links=part.links, libraries=part.libraries))
        self.data = functools.cache(self._data)
        self.settings = functools.cache(self._settings)
        self.draws_text = functools.cache(lambda part: any(map(_DRAWS_TEXT.search, part.libraries)))
        self.around = functools.cache(self._around)
        self.needs_of = functools.cache(self._needs_of)
        self.tuned_builds = functools.cache(self._tuned_builds)
        self.mentions_in = functools.cache(lambda path: mentions.in_binary(path, self._variables))
        self.libraries_in = functools.cache(self._find_plugins)
        self._named = functools.cache(self._find_named)

    def is_in_dataset(self, path: str) -> bool:
        return any(is_within(os.path.realpath(path), top) for top in self.datasets)

    def _data(self, name: str) -> Part | None:
        if self.is_in_dataset(path := os.path.expanduser(name)):
            return None
        if os.path.isdir(path):
            return None if is_common(os.path.realpath(path)) else self.directory(path, LIBRARY_DIRECTORY_BYTES)
        return self.file(path) if os.access(path, os.R_OK) else None

    def _settings(self, folder: str) -> Part | None:
        """A folder of start-up files, less those that would not go by themselves."""

        def is_secret(path: str) -> bool:
            return os.path.isfile(path) and (looks_private(path, self._shell.umask) or _has_secret_text(path))

        if not os.path.isdir(folder) or is_common(os.path.realpath(folder)):
            return None
        return parts.directory(folder, LIBRARY_DIRECTORY_BYTES, is_secret=is_secret)

    def _around(self, binary: Loaded, *, is_program: bool) -> list[Part]:
        """The rest of the binary's installation.

        Less goes with a library, or with a command that a script only names.
        """
        real = os.path.realpath(binary.path)
        searched = [os.path.dirname(real), *filter(os.path.isabs, Loaded(binary.path, binary.linkage).search_path(()))]
        found = list(map(self.libraries_in, searched))
        if below := _BELOW_A_PREFIX.fullmatch(os.path.dirname(real)):
            found += self._below(below[1] or "/", real, is_program=is_program)
        if is_program:  # such as WM_PROJECT_DIR, which lies far above OpenFOAM's programs
            tops = {os.path.realpath(self._shell.env[name]) for name in self._variables}
            for top in sorted(top for top in tops if is_within(real, top) and not is_common(top)):
                found += self._below(top, real, is_program=True)
        return list(filter(None, found))

    def _below(self, prefix: str, binary: str, *, is_program: bool) -> Iterator[Part | None]:
        stem = re.sub(r"^lib|[._-].*", "", os.path.basename(binary))
        for name in STANDARD_DIRECTORIES:
            if not os.path.isdir(path := os.path.join(prefix, name)):
                continue
            if not is_common(prefix) and not is_common(os.path.realpath(path)):
                if is_program or name in ("share", "etc", "plugins"):
                    yield self.directory(path, PROGRAM_DIRECTORY_BYTES if is_program else DATA_BYTES)
            elif is_program and stem and os.path.isdir(own := os.path.join(path, stem)):
                yield self.directory(own, PROGRAM_DIRECTORY_BYTES)

    def _find_plugins(self, directory: str) -> Part | None:
        if not os.path.isdir(directory) or os.path.realpath(directory) in SYSTEM_LIBRARY_DIRS:
            return None
        part = parts.directory(directory, LIBRARY_DIRECTORY_BYTES, _is_library)
        return part if part and part.libraries else None

    def _needs_of(self, part: Part, library_path: LibraryPath) -> list[tuple[str, Loaded]]:
        """The libraries that the part's libraries need, with their names. Two of one name may both be needed.

        A need that is not met on this machine is left out.
        """
        needs: dict[tuple[str, str], Loaded] = {}
        searched: set[tuple[str, ...]] = set()
        for path in part.libraries:
            try:
                library = Loaded(path, read_linkage(path))
            except (OSError, ValueError):  # such as a linker script
                continue
            directories = list(map(os.path.normpath, library.search_path(())))
            searches = {(name, *directories) for name in filter(_travels, library.linkage.needed)}
            if library.linkage.machine == X86_64 and not searches <= searched:
                searched |= searches
                for name, found in follow_needs(library, library_path).libraries.items():
                    if _travels(name):
                        needs.setdefault((name, os.path.normpath(found.path)), found)
        return [(name, found) for (name, _), found in needs.items()]

    def _tuned_builds(self, part: Part) -> list[Part]:
        """The builds of its libraries for later processors. A node chooses among them by the job's baseline."""
        directories = sorted(set(map(os.path.dirname, part.libraries)))
        return list(filter(None, (self.data(f"{directory}/{TUNED_BUILDS}") for directory in directories)))

    def named_by(
        self, named: Mentions, user: Loaded | None, directory: Path, library_path: LibraryPath, env: Mapping[str, str]
    ) -> Iterator[Part]:
        """Yields the parts for the paths, variables and libraries in `named`.

        `user` is the binary that names them, or None for a script. Relative paths start at `directory`.
        """
        is_systems = bool(user and SYSTEM_PATH.match(user.path) and not user.path.startswith("/usr/local/"))
        values = (entry for name in named.variables for entry in env.get(name, "").split(":") if entry.startswith("/"))
        starts = [Path("/")] if is_systems else [directory, *([Path(user.path).parent] if user else [])]
        for mention in (*named.paths, *values):
            if is_systems and (mention.startswith(("/etc/", "..")) or not _INSTALLED_DATA.fullmatch(mention)):
                continue
            for start in [Path("/")] if mention.startswith("/") else starts:
                if part := self._named(mention, start, is_packed=bool(user) and not is_systems):
                    yield part
                if not is_systems and not (part and part.sources):
                    self.named_paths.add(os.path.join(start, mention))
        for name in () if is_systems else filter(_travels, named.libraries):
            if found := find_library(name, user or NO_BINARY, library_path):
                yield self.file(found.path)

    def _find_named(self, mention: str, start: Path, *, is_packed: bool) -> Part | None:
        if not (path := mentions.existing_path(mention, start, is_packed=is_packed)) or self.is_in_dataset(path):
            return None
        real = os.path.realpath(path)
        if _OF_THE_MACHINE.fullmatch(real) or parts.holds_keys(real) or not os.access(real, os.R_OK):
            return None
        if os.path.isdir(real):
            brought = _INSTALLED_DATA.fullmatch(real) and not is_common(real) and self.directory(path, DATA_BYTES)
            return brought or (None if is_common(real) else self.to_survey(os.path.normpath(path)))
        if looks_private(real, self._shell.umask):  # a login file that is not recorded would be taken for the site's
            is_login_file = LOGIN_FILE.fullmatch(name := os.path.basename(path))
            return (
                Part(real, named_but_left=[os.path.join(os.path.realpath(os.path.dirname(path)), name)])
                if is_login_file
                else None
            )
        if not os.path.isfile(real) or os.path.getsize(real) > DATA_BYTES:
            return None
        is_setting = "/." in real + os.path.normpath(path)  # as ~/.bashrc, where people export their keys
        if is_setting and _has_secret_text(real):
            return Part(real, links=self.way_to(path).links, left_behind=[real])
        return self.file(path)

    def of_sites_command(self, path: str) -> list[Part]:
        """The directories to survey for a compiler or an interpreter that does not travel, and may look there."""
        real = os.path.realpath(path)
        prefix, name = os.path.dirname(os.path.dirname(real)), re.sub(r"script$|-?[\d.]+$", "", os.path.basename(path))
        below = ("include", *(f"{top}/{glob.escape(name)}*" for top in ("lib", "local/lib", "libexec", "share")))
        trees = [tree for each in below for tree in glob.glob(f"{prefix}/{each}")] if is_common(prefix) else [prefix]
        return [self.to_survey(tree) for tree in trees if os.path.isdir(tree)]


NO_BINARY = Loaded("/", Linkage(X86_64))


def looks_private(path: str, umask: int) -> bool:
    return bool(_SECRET_FILE.search(os.path.basename(path))) or is_private(path, umask)


def _has_secret_text(path: str) -> bool:
    is_small = os.path.isfile(path) and os.path.getsize(path) < _SETTINGS_BYTES
    return is_small and holds_secret(os.fsdecode(Path(path).read_bytes()))


def _is_library(path: str) -> bool:
    return bool(LIBRARY_NAME.fullmatch(path)) and os.path.isfile(path)


def _travels(name: str) -> bool:
    return "/" not in name and not any(kind.fullmatch(name) for kind in (GLIBC, MPICH_NAMES))
