"""The files that travel with one job, besides its input directory. protocol/software.py has their layout."""

import contextlib
import functools
import os
import stat
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path

import msgspec
from blake3 import blake3

from towline.host.elf import SYSTEM_LIBRARY_DIRS, Loaded
from towline.programs import glibc, mentions
from towline.programs.elf import OPEN_MPI, OPEN_MPI_LIBRARY, Binary, find_library, follow_needs, library_path
from towline.programs.environment import Shell
from towline.programs.installation import NO_BINARY, Installations
from towline.programs.machine import Machine
from towline.programs.mounts import read_mounts
from towline.programs.mpi import Evidence, MpiChoice, open_mpi_parts
from towline.programs.named_files import describe
from towline.programs.neighbours import neighbours
from towline.programs.parts import Part, is_within
from towline.programs.spare_commands import describe_commands
from towline.programs.survey import survey
from towline.programs.text_inputs import text_inputs
from towline.programs.tools import preloaded
from towline.protocol.base import Refusal
from towline.protocol.jobs import WRITABLE_VARIABLE, Mpi
from towline.protocol.settings import MOUNTS_FILE, SETTINGS_FILE, SUBMITTER_FILE, TIMES_FILE
from towline.protocol.software import (
    BUNDLE_PATH,
    COPIES,
    OPEN_MPI_COMPONENTS,
    SOFTWARE_FILE,
    SOFTWARE_VERSION,
    SURVEY_FILE,
    Software,
    encode_software,
)
from towline.store.times import mtime_of

Files = dict[str, Path | bytes]  # by name in the bundle; a path may be a directory

# Libraries often read these files, and their code does not show the names.
_SYSTEM_SETTINGS = (
    *("/etc/ld.so.cache", "/etc/papersize", "/etc/magic"),
    *(f"/etc/{directory}mime.types" for directory in ("", "httpd/", "httpd/conf/", "apache/", "apache2/")),
)
_FONTS = ("/etc/fonts", "/usr/share/fonts", "/usr/local/share/fonts", "~/.fonts", "~/.local/share/fonts")

_PASSING_MOUNTS = (b"/proc/", b"/sys/", b"/run/", b"/snap/", b"/tmp/", b"/var/lib/")


@dataclass(frozen=True)
class Scope:
    """How much a job brings."""

    own_system: bool  # the C library, commands and Python that it would use on this machine
    open_mpi: str | None  # an Open MPI installation to use instead of the one that the programs were built with
    elsewhere: bool  # whether the job may run without this machine's files, and so brings plug-ins and data too
    sites_software: tuple[str, ...] = ()  # the paths of `--site-software`, also without their links
    is_in_use: bool = False  # others are at work in the input directory, so its files may grow while they are sent


@dataclass(frozen=True)
class Contents:
    """Everything that determines a bundle's files. Members of an array with equal contents share one bundle."""

    scope: Scope
    parts: frozenset[Part]
    libraries: frozenset[tuple[str, str]]
    loaders: tuple[tuple[str, Path], ...]  # each with its libc
    locales: frozenset[str]
    stdin: Path | None
    command_dirs: tuple[str, ...]  # the folders on PATH from which commands travel
    watches_modules: bool
    lacks_mpi: bool
    spare: frozenset[Part]  # commands that go in case the job runs them. A key does not stand for these


class Bundle:
    def __init__(self, scope: Scope, installations: Installations, directory: Path, env: Mapping[str, str]) -> None:
        """`directory` is the input directory, and `env` what the job sets itself."""
        self.scope, self._installations, self._directory = scope, installations, directory
        self._inside = os.path.join(directory, "")
        self.env = {**installations.environ, **env}
        self.library_path = library_path(directory, env, scope.open_mpi)
        self.mpi = MpiChoice()
        named = filter(None, env.get(WRITABLE_VARIABLE, "").split(":"))
        self._left_to_sites = [*map(os.path.realpath, named), *scope.sites_software]
        self._spare: set[Part] = set()
        self._parts: set[Part] = set()
        self._binaries: set[tuple[str, bool]] = set()
        self._libraries: dict[str, str] = {}
        self._loaders: dict[str, Path] = {}
        self._locales: set[str] = set()
        self.stdin: Path | None = None
        self.asked_for_files: list[Path] = []
        self._asked_for: list[str] = []  # real paths
        self.command_dirs: set[str] = set()
        self.watches_modules = False

    def add(self, part: Part | None) -> None:
        if part is None or part in self._parts:
            return
        if self._comes_anyway(part.path):
            part = self._installations.without_files(part)
        self._parts.add(part)
        self.add_all(self._installations.tuned_builds(part))
        for name, found in self._installations.needs_of(part, self.library_path):
            self.add_needs({name: found})

    def _comes_anyway(self, path: str) -> bool:
        return f"{path}/".startswith(self._inside)

    def add_needs(self, libraries: Mapping[str, Loaded]) -> None:
        for name, found in libraries.items():
            part = self._installations.file(found.path)
            if not self._comes_anyway(part.path):
                self._libraries.setdefault(name, found.path)
                self._parts.add(part)
                self.add_all(self._installations.tuned_builds(part))

    def add_file(self, path: Path) -> str:
        """Returns its name in the bundle."""
        part = self._installations.file(str(path))
        self.add(part)
        return COPIES + part.path

    def add_asked_for(self, path: Path) -> None:
        if path.parent.is_relative_to(glibc.LOCALE_DIR) and not path.exists():
            name = path.relative_to(glibc.LOCALE_DIR).parts[0]
            if name in glibc.archived_locales():
                return self._locales.add(name)
        if not os.access(path, os.R_OK):
            raise Refusal(
                f"{path}, which the job is to bring, {'cannot be read' if path.exists() else 'does not exist'}"
            )
        self._asked_for.append(os.path.realpath(path))
        if not path.is_dir():
            self.add_file(path)
            self.asked_for_files.append(path)
        elif part := self._installations.directory(str(path), float("inf")):
            self.add(part)
        else:
            raise Refusal(f"{path} holds too many files to bring: name the directories in it that the job needs")

    def is_sites(self, program: Path | str) -> bool:
        """Whether the job wants each site's own program at that path."""
        paths = (os.path.normpath(program), os.path.realpath(program)) if self.scope.sites_software else ()
        return any(is_within(path, top) for path in paths for top in self.scope.sites_software)

    def is_left_to_sites(self, path: Path) -> bool:
        return any(is_within(os.path.realpath(path), top) for top in self._left_to_sites)

    def add_spare(self, parts: Iterable[Part]) -> None:
        self._spare.update(part for part in parts if not self._comes_anyway(part.path))

    def add_spare_command(self, path: Path, binary: Binary) -> None:
        """With all that would go if a script named it."""
        alone = Bundle(self.scope, self._installations, self._directory, self.env)
        alone.add_file(path)
        alone.add_binary(binary, Evidence.NAMED)
        self.add_spare(alone._parts)

    def is_asked_for(self, path: Path) -> bool:
        return any(is_within(os.path.realpath(path), top) for top in self._asked_for)

    def add_binary(self, binary: Binary, evidence: Evidence) -> None:
        """Adds the libraries, loader and installation that the binary needs."""
        self.mpi.note(binary, evidence)
        is_program = evidence is Evidence.RUN or (evidence is Evidence.NAMED and binary.uses_mpi)
        if evidence is Evidence.AMONG_INPUTS and not self.scope.elsewhere:
            return
        self.add_needs(binary.libraries)
        if self.scope.own_system and binary.libc and (loader := binary.own.linkage.loader):
            self._loaders.setdefault(loader, binary.libc)
        if self.scope.elsewhere:
            self._add_installation(binary.own, is_program=is_program)
            for library in binary.libraries.values() if is_program else ():
                self._add_installation(library, is_program=False)

    def add_mpi(self) -> Mpi:
        """Chooses the job's MPI and adds its files. Call it after all binaries have been added."""
        if named := self.scope.open_mpi and find_library(OPEN_MPI_LIBRARY, NO_BINARY, self.library_path):
            binary = follow_needs(named, self.library_path)
            binary.libraries[OPEN_MPI_LIBRARY] = named
            self.mpi.note(binary, Evidence.RUN)
        if not (use := self.mpi.decide()):
            return "mpich"
        if use.mpi.startswith("openmpi"):
            try:
                self.add_all(open_mpi_parts(use.binary))
            except Refusal:
                if use.evidence >= Evidence.NAMED:
                    raise
                return "mpich"  # the job may never use it
            self.add_needs(use.binary.libraries)
        return use.mpi

    def add_preloads(self) -> list[str]:
        """Returns the paths of the libraries in LD_PRELOAD."""
        found = []
        for name in preloaded(self.env.get("LD_PRELOAD", "")):
            library = find_library(name, NO_BINARY, self.library_path) if "/" not in name else None
            if os.path.isfile(path := library.path if library else os.path.join(self._directory, name)):
                self.add_needs({name: library} if library else {})
                self.add_file(Path(path))
                found.append(path)
        return found

    def _add_installation(self, binary: Loaded, *, is_program: bool) -> None:
        if (binary.path, is_program) not in self._binaries:
            self._binaries.add((binary.path, is_program))
            self.add_all(self._installations.around(binary, is_program=is_program))
            self._add_named(self._installations.mentions_in(binary.path), binary)

    def add_named_in(self, text: str) -> None:
        """Adds the files and locales that a script or a command line names."""
        self._locales.update(glibc.LOCALE_NAME.findall(text))
        if self.scope.elsewhere:
            self._add_named(mentions.in_text(text, self.env), None)

    def _add_named(self, named: mentions.Mentions, user: Loaded | None) -> None:
        parts = self._installations.named_by(named, user, self._directory, self.library_path, self.env)
        for part in parts:
            if not any(is_within(part.path, top) for top in self._left_to_sites):
                is_input = self.scope.is_in_use and part.sources and self._comes_by_a_link(part)
                self.add(self._installations.without_files(part) if is_input else part)

    def _comes_by_a_link(self, part: Part) -> bool:
        """The target of a link among the inputs goes with those, unless it holds the input directory."""
        targets = map(os.path.realpath, filter(self._comes_anyway, part.links))
        return any(is_within(part.path, each) and not is_within(str(self._directory), each) for each in targets)

    def add_sites_command(self, path: Path) -> None:
        if self.scope.elsewhere:
            self.add_all(self._installations.of_sites_command(str(path)))

    def add_sites_modules(self, paths: Iterable[str]) -> None:
        """Has the survey list those directories of a site's Python that lie outside its installation."""
        for path in filter(os.path.isdir, paths if self.scope.elsewhere else ()):
            if {"bin", "lib", "lib64"}.isdisjoint((*Path(path).parts, *os.listdir(path))):
                self.add(self._installations.to_survey(path))

    def add_data(self, paths: Iterable[str]) -> None:
        """Adds those of the paths that exist.

        A directory that is too large stays behind, and fails a job that uses it.
        """
        self.add_all(filter(None, map(self._installations.data, paths)))

    def has_locale(self) -> bool:
        """Whether the job uses a locale that a site's commands may lack."""
        return any(map(glibc.LOCALE_NAME.match, (*self._locales, self.env.get("LANG", ""), self.env.get("LC_ALL", ""))))

    def add_fonts(self) -> bool:
        """Adds this machine's fonts if a library of the job uses fonts. Returns whether one does."""
        if draws_text := self.scope.elsewhere and any(map(self._installations.draws_text, self._parts)):
            self.add_data(_FONTS)
        return draws_text

    def add_all(self, parts: Iterable[Part | None]) -> None:
        for part in parts:
            self.add(part)

    def finish(self) -> Contents:
        locales: Iterable[str] = ()
        if self.scope.elsewhere:
            self.add_all(map(self._installations.file, glibc.time_zone_files(self.env)))
            self.add_all(map(self._installations.way_to, searched_directories(self.env)))
        if self.scope.own_system:
            locales = {*glibc.locale_variables(self.env).values(), *self._locales}
        if self.scope.own_system and self.scope.elsewhere:
            iconv = filter(None, [_iconv_directory(self._loaders.items())])
            self.add_data(
                [*_SYSTEM_SETTINGS, *glibc.locale_data(frozenset(locales), self.env.get("LANGUAGE", "")), *iconv]
            )
        return Contents(
            self.scope,
            frozenset(self._parts),
            frozenset(self._libraries.items()),
            tuple(self._loaders.items()),
            frozenset(locales),
            self.stdin,
            tuple(filter(self.command_dirs.__contains__, map(os.path.abspath, os.get_exec_path()))),
            self.watches_modules,
            not (use := self.mpi.decide()) or use.evidence < Evidence.SPELT_OUT,
            frozenset(self._spare - self._parts),
        )


def _iconv_directory(loaders: Iterable[tuple[str, Path]]) -> str | None:
    return next((glibc.iconv_directory(libc) for _, libc in loaders), None)


def searched_directories(env: Mapping[str, str]) -> list[str]:
    entries = (
        entry for name in ("HOME", "PATH", "LD_LIBRARY_PATH", "PYTHONPATH") for entry in env.get(name, "").split(":")
    )
    return ["/bin", "/sbin", *SYSTEM_LIBRARY_DIRS, *(entry for entry in entries if entry.startswith("/"))]


def files_of(contents: Contents, shell: Shell, *, with_spare: bool) -> Files:
    parts = contents.parts | contents.spare if with_spare else contents.parts
    files: Files = {SETTINGS_FILE: shell.settings(with_paths=contents.scope.own_system or not contents.scope.elsewhere)}
    if contents.stdin:
        files["stdin"] = contents.stdin
    software = _merge(parts)
    software.libraries = dict(contents.libraries)
    software.imposed = sorted(filter(OPEN_MPI.fullmatch, software.libraries))
    whole = set(software.whole) - {OPEN_MPI_COMPONENTS}
    for source in (source for part in parts for source in part.sources):
        if whole.isdisjoint(map(str, Path(source).parents)):
            files[COPIES + source] = Path(source)
    for path in (*software.left_behind, *software.links):
        if not whole.isdisjoint(map(str, Path(path).parents)):
            files[COPIES + path] = b""
    for number, (loader, libc) in enumerate(contents.loaders):
        files |= {f"glibc/{number}/{name}": path for name, path in glibc.glibc_files(loader, libc).items()}
        software.loaders[loader] = f"glibc/{number}/{os.path.basename(loader)}"
    for locale in sorted(contents.locales):
        files |= {f"locale/{name}": part for name, part in glibc.locale_files(locale, glibc.locale_dirs()).items()}
    if contents.scope.own_system:
        software.env["LOCPATH"] = f"{BUNDLE_PATH}/locale"
    if (directory := _iconv_directory(contents.loaders)) and os.path.realpath(directory) in software.whole:
        software.iconv_modules = os.path.realpath(directory)
        if cache := glibc.iconv_cache(directory):
            files[f"{COPIES}{software.iconv_modules}/{glibc.ICONV_CACHE}"] = cache
        else:
            software.env["GCONV_PATH"] = f"{BUNDLE_PATH}/{COPIES}{software.iconv_modules}"
    return files | {SOFTWARE_FILE: encode_software(software)}


def _merge(parts: Iterable[Part]) -> Software:
    parts = list(parts)
    sources = {source for part in parts for source in part.sources}
    whole = {path for part in parts for path in part.whole}
    left = {path for part in parts for path in part.named_but_left if whole.isdisjoint(map(str, Path(path).parents))}
    links = {path: text for part in parts for path, text in part.links.items()}
    return Software(
        version=SOFTWARE_VERSION,
        links=links,
        whole=sorted(path for path in whole if whole.isdisjoint(map(str, Path(path).parents))),
        left_behind=sorted({path for part in parts for path in part.left_behind}.union(left - links.keys()) - sources),
        wrappers={path: chosen for part in parts for path, chosen in part.wrappers.items()},
        listable=sorted({path for part in parts for path in part.listable}),
    )


def identify(files: Files) -> str:
    """A hash of the bundle that a repeated submission keeps, even if surveyed directories have changed."""
    digest = blake3()
    for name, source in sorted(files.items()):
        content = source if isinstance(source, bytes) else b"%d %d" % _size_and_time(source)
        digest.update(b"%b\0%d\0%b" % (os.fsencode(name), len(content), content))
    return digest.hexdigest(16)


def _size_and_time(path: Path) -> tuple[int, int]:
    status = path.stat()
    return (0, 0) if path.is_dir() else (status.st_size, status.st_mtime_ns)


def notes_for(contents: Collection[Contents], inputs: Collection[Path], machine: Machine) -> dict[Contents, Files]:
    """What each bundle says about the rest of this machine. It may differ in a repeat of the same submission."""
    shell, notes = machine.shell, dict[Contents, Files]()
    surveyed, mounts = _survey_for(contents, inputs, machine), _mount_points()
    profiles = functools.cache(functools.partial(shell.profiles, inputs))
    for each in contents:
        is_sites = each.scope.elsewhere and not each.scope.own_system
        submitter = shell.notes(
            each.command_dirs if is_sites else (), with_home=each.scope.own_system, with_paths=not is_sites
        )
        submitter.watches_modules, submitter.lacks_mpi = each.watches_modules, each.lacks_mpi
        submitter.profiles = profiles(with_paths=not is_sites)
        parts = each.parts | each.spare
        others = neighbours(parts, inputs, shell.umask)
        notes[each] = {
            SUBMITTER_FILE: msgspec.msgpack.encode(submitter),
            **surveyed,
            **{COPIES + path: Path(path) for path in others},
        }
        notes[each][TIMES_FILE] = _times_of({path for part in parts for path in (*part.links, *part.left_behind)})
        notes[each][MOUNTS_FILE] = mounts
    return notes


def _mount_points() -> bytes:
    """Without those that come and go, which would make each bundle a new one."""
    devices = {each.path: each.device for each in read_mounts() if not each.path.startswith(_PASSING_MOUNTS)}
    numbers: dict[bytes, int] = {}
    return msgspec.msgpack.encode(
        {path: numbers.setdefault(device, len(numbers) % 1024) for path, device in sorted(devices.items())}
    )


def _times_of(paths: Iterable[str]) -> bytes:
    times = {}
    for path in sorted(paths):
        with contextlib.suppress(OSError):
            if not stat.S_ISDIR((status := os.lstat(path)).st_mode):  # a cache's time would make each bundle a new one
                times[os.fsencode(path)] = mtime_of(status)
    return msgspec.msgpack.encode(times)


def _survey_for(contents: Collection[Contents], inputs: Collection[Path], machine: Machine) -> Files:
    """Makes a single survey for all members of an array."""
    parts = {part for each in contents if each.scope.elsewhere for part in each.parts | each.spare}
    if not parts:
        return {}
    searched = {part.path if os.path.isdir(part.path) else os.path.dirname(part.path) for part in parts}
    trees = {tree for part in parts for tree in part.surveyed}
    whole = {path for part in parts for path in part.whole}
    named = machine.installations.named_paths
    named |= {
        os.path.join(directory, path)
        for directory in inputs
        for _, text in text_inputs(directory)
        for path in mentions.in_text(os.fsdecode(text), machine.shell.env).paths
    }
    named -= {path for path in named if machine.installations.is_in_dataset(path)}
    has_own_system = any(each.scope.own_system for each in contents)
    commands = describe_commands([*os.defpath.split(":"), *os.get_exec_path()] if has_own_system else ())
    return {SURVEY_FILE: survey(inputs, searched, trees, whole, describe(named, machine.shell.umask, whole), commands)}
