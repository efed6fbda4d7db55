"""What the loader is to be given when a process executes a program or opens a library.

A program is the job's own if it lies in the bundle, the job's directory or $TMPDIR, if the job put it in /dev/shm, or
if it lies below TOWLINE_WRITABLE and not below --site-software. It runs on the loader and C library that the job
brought, if any. A site's program runs on the site's.
"""

import asyncio
import contextlib
import copy
import filecmp
import functools
import os
import re
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path

from towline.host.cpu import cpu_flags
from towline.host.elf import ELF_MAGIC, SYSTEM_LIBRARY_DIRS, Loaded, is_elf, read_linkage, tuned_levels
from towline.host.mpich import LIBMPI, MPICH_NAMES, own_libraries
from towline.pilot.files.tracing.unobserved import interpreter_of
from towline.pilot.run_directory import RunPath
from towline.pilot.software.lasting import LastingAnswers
from towline.pilot.software.left_behind import CannotPreload, Misled, NamedByPath
from towline.pilot.software.libraries import NO_FILE, Library, Search, needing_only, sites_library
from towline.pilot.software.links import NOWHERE, SHARED_LINKS, Links, folder_for
from towline.pilot.software.plain_commands import is_plain_command, without_mpi
from towline.pilot.software.sites_files import SitesFiles
from towline.pilot.software.view import Found, View
from towline.protocol.levels import Since
from towline.protocol.orders import Launch
from towline.protocol.software import RUN_PATH, Software

PROGRAM_VARIABLE = "TOWLINE_PROGRAM"  # the path of a program of the job's own
COMMAND_VARIABLE = "TOWLINE_COMMAND"  # the name that `ps` is to show, for one that starts as the loader's argument
FIRST_LINE = re.compile(r"#![ \t]*([^\s\0]+)[ \t]*([^\n\0]*?)[ \t]*(?:\n|\Z)")
FIRST_LINE_BYTES = 256  # as in the kernel
_MOST_INTERPRETERS = 4
_BESIDE_GLIBC = ("libgcc_s.so.1",)
_LONGEST_SEARCH_PATH = 6000  # so that an answer fits a process's buffer
_TOWLINES = (f"{RUN_PATH}/native", f"{RUN_PATH}/lib")


@dataclass
class Start:
    file: str
    words: list[str]  # in the place of argv[0]
    env: dict[str, str] = field(default_factory=dict)  # an empty value drops the variable
    is_lasting: bool = False  # the same question will always get this answer on this node


@dataclass(frozen=True)
class Caller:
    """The settings of a process that decide where the loader looks."""

    cwd: str
    library_path: str
    preload: str = ""
    rank: int | None = None

    @property
    def preloads(self) -> list[str]:
        return _entries(self.preload, "[: ]")

    @property
    def own_preloads(self) -> list[str]:
        return [each for each in self.preloads if not each.startswith(_TOWLINES)]

    @property
    def own_library_path(self) -> list[str]:
        """The entries of LD_LIBRARY_PATH, without Towline's own directories. An empty one means `cwd`."""
        entries = re.split("[:;]", self.library_path) if self.library_path else []
        return [each for each in entries if not each.startswith(_TOWLINES)]


def _entries(text: str, separators: str = "[:;]") -> list[str]:
    return [entry for entry in re.split(separators, text) if entry]


def _preload_entry(library: Library, caller: Caller) -> str:
    """The loader splits LD_PRELOAD at colons and blanks. Children inherit it over a move, so a link would not do."""
    name = library.name
    if not re.search("[: ]", library.file):
        return library.file
    if "/" in name and os.path.realpath(os.path.join(caller.cwd, name)) != os.path.realpath(library.found.real):
        raise CannotPreload(name, library.found.shown)
    return name


def _is_an_mpich(library: Library | None, name: str) -> bool:
    """Whether it is an MPICH under a name of its own, such as libmpi.so. It cannot work beside Towline's."""
    if not library:
        return name == "libmpich.so"
    with contextlib.suppress(OSError, ValueError):
        return bool(MPICH_NAMES.fullmatch(read_linkage(library.found.real).soname))
    return False


@functools.lru_cache(maxsize=16)
def _glibc_release(directory: Path) -> int:
    """Some releases add a version only to libm, so all of the libraries count."""
    return max(read_linkage(path).glibc_release for path in directory.iterdir() if is_elf(path))


@functools.lru_cache(maxsize=16)
def _takes_preloads(loader: Path) -> bool:
    return b"--preload" in loader.read_bytes()


def _those_that_mislead(users: dict[Loaded, str], search: Search) -> list[str]:
    """The files whose run paths would lead to a wrong library on this node. An answer has no room for all `users`."""
    hidden = [library for library in search.libraries.values() if search.is_hidden_by_rpath(library)]
    misleading = {user for user in users if user.linkage.rpath and search.replaced.intersection(user.linkage.needed)}
    misleading.update(user for library in hidden for user in library.loaded.users() if user.linkage.has_fixed_rpath)
    names = [name for user, name in users.items() if user in misleading]
    if hidden and len(":".join(names)) > _LONGEST_SEARCH_PATH // 2:
        raise Misled(hidden[0].name)
    return names


class Starter:
    def __init__(
        self, software: Software, view: View, sites_files: SitesFiles, bundle: Path, run_dir: RunPath, launch: Launch
    ) -> None:
        self._is_batch = launch.spec.batch
        self._uses_mpich = not launch.spec.mpi.startswith("openmpi")
        self._tuned_levels = tuned_levels(launch.cpu_flags or cpu_flags())
        # An older process would take the folder of a link for that of its library.
        self._reads_links = launch.level >= Since.LINKED_LIBRARIES
        self._software, self._view, self._run_dir = software, view, run_dir
        self._bundle, self._real_bundle = view.stable(str(bundle)), bundle
        self._links, self._sites_files = Links(run_dir), sites_files
        self._starts, self._openings = LastingAnswers[Start](), LastingAnswers[list[str]]()

    def _search(self, caller: Caller, *, own: bool) -> Search:
        view, cwd = self._view, self._view.shown(caller.cwd)
        entries = [view.shown(entry or ".") for entry in caller.own_library_path]
        levels = self._tuned_levels
        return Search(view, self._sites_files, self._software, self._uses_mpich, entries, cwd, own, levels, caller.rank)

    def _links_of(self, program: str, caller: Caller) -> str:
        return folder_for(program, *filter(None, caller.own_library_path))

    async def start(self, real: str, path: str, name: str, argv0: str, caller: Caller) -> Start:
        """`name` is the path as the process gave it, `path` what that was mapped to, and `real` where this leads."""
        view = self._view
        is_plain = path.startswith("/") and view.shown(real) == real
        found = await view.find(path if is_plain else real or os.path.join(caller.cwd, path))
        is_superseded = found.where == "job" and view.is_copy(real)  # a link has made it one of the job's files
        if is_superseded or (is_plain and found.where != "site"):
            path = view.stable(found.real)
        start = await self._start(found, path, name, argv0, caller)
        start.env = dict.fromkeys((PROGRAM_VARIABLE, COMMAND_VARIABLE, *self._software.env), "") | start.env
        return start

    async def _start(self, found: Found, file: str, name: str, argv0: str, caller: Caller, depth: int = 0) -> Start:
        """`file` is a path by which the kernel can open the program that was `found`."""
        view = self._view
        if chosen := self._software.wrappers.get(found.shown):
            found, argv0 = await view.find(chosen), chosen
            file = view.stable(found.real)
        is_own = view.is_own(found)
        is_fixed = not view.covers_writable(found) if found.where == "bundle" else not (is_own or view.may_write(found))
        start = Start(file, [argv0], is_lasting=is_fixed)
        start.is_lasting &= not await view.check_owner(found.shown, caller.rank)
        await view.bring_for_loader(found, [])
        if not os.path.isfile(here := view.on_node(found)) or not os.access(here, os.R_OK | os.X_OK):
            return Start(file, [argv0])  # the kernel's exec fails with its usual error
        await view.note_read(found.shown if view.left_behind.is_surveyed else found.real, own=True)
        await self._sites_files.check_program(found, os.path.basename(name))
        with open(here, "rb") as opened:
            head = opened.read(FIRST_LINE_BYTES)
        if interpreter_path := interpreter_of(os.fsencode(here)):
            interpreter_shown = os.path.join(view.shown(caller.cwd), os.fsdecode(interpreter_path))
            start.is_lasting &= not await view.check_owner(interpreter_shown, caller.rank)
        if view.on_look and not is_own and not view.left_behind.is_surveyed:
            await self._note_needs(found, head, caller)
        if head.startswith(ELF_MAGIC):
            try:
                program = Loaded(found.shown, read_linkage(here))
            except ValueError:
                return start
            if program.linkage.loader:
                start = await self._start_binary(program, found, start, caller, is_own=is_own)
        elif is_own and depth < _MOST_INTERPRETERS and (line := FIRST_LINE.match(os.fsdecode(head))):
            interpreter = await view.find(os.path.join(view.shown(caller.cwd), line[1]))
            inner = await self._start(interpreter, view.stable(interpreter.real), line[1], line[1], caller, depth + 1)
            inner.words += [*filter(None, [line[2]]), name]
            inner.is_lasting &= start.is_lasting
            if inner.file != line[1] or COMMAND_VARIABLE in inner.env or file != name:
                start = inner
            elif self._is_batch:  # the kernel starts it, but its images are 20 MB smaller if it does not load MPI
                start.env["LD_PRELOAD"] = inner.env.get("LD_PRELOAD", caller.preload)
        if COMMAND_VARIABLE in start.env:
            start.env[COMMAND_VARIABLE] = os.path.basename(name)
        return start

    async def _note_needs(self, found: Found, head: bytes, caller: Caller) -> None:
        """Notes the interpreter and libraries of a program that runs where it lies, as the kernel starts it."""
        view = self._view
        with contextlib.suppress(OSError, ValueError):
            if line := FIRST_LINE.match(os.fsdecode(head)):
                await view.note_read(path := os.path.join(view.shown(caller.cwd), line[1]), own=True)
                found = view.peek(path)[0]
            program = Loaded(os.path.realpath(found.real), read_linkage(found.real))
            await view.note_read(program.linkage.loader or program.path, own=True)  # it changes with the C library
            await self._search(caller, own=False).add_needs([program])

    async def _start_binary(
        self, program: Loaded, found: Found, start: Start, caller: Caller, *, is_own: bool
    ) -> Start:
        """`start` says how the kernel would start the program if Towline changed nothing."""
        if not caller.own_preloads and is_plain_command(program):
            library_path, preload = ":".join(caller.own_library_path), ":".join(without_mpi(caller.preloads))
            caller = replace(caller, library_path=library_path, preload=preload)
            start.env |= {"LD_LIBRARY_PATH": caller.library_path, "LD_PRELOAD": caller.preload}
        search = self._search(caller, own=is_own or bool(caller.own_preloads))

        async def work() -> tuple[Start, bool]:
            plain = Start(start.file, start.words, dict(start.env), is_lasting=True)
            return await self._load_binary(program, found, plain, caller, search), not search.can_change()

        question = program, found, start.file, *start.words, replace(caller, rank=None), is_own
        answer = copy.deepcopy(await self._starts.get(question, work))
        answer.is_lasting &= start.is_lasting
        return answer

    async def _load_binary(self, program: Loaded, found: Found, start: Start, caller: Caller, search: Search) -> Start:
        view, preloads, added = self._view, caller.preloads, caller.own_preloads
        is_own = view.is_own(found)
        is_mpi = any(MPICH_NAMES.fullmatch(name) for name in program.linkage.needed)
        paths = [name for name in program.linkage.needed if "/" in name]
        folders = (os.path.join(search.cwd, each) for each in (*program.search_path(search.library_path), *paths))
        if not (
            is_own or added or is_mpi or any(view.is_jobs(each) or view.in_shared_memory(each) for each in folders)
        ):
            await search.admit_the_rest(program)
            start.is_lasting &= not search.looked_in_job
            if not search.order:
                return start
            search = self._search(caller, own=search.own)  # a link or a library's run path has led into the job's files
        first = {each: library for each in added if (library := await search.find(each, program))}
        search.libraries |= {name: library for name, library in first.items() if "/" not in name}
        await search.add_needs([program, *(library.loaded for library in first.values())])
        await search.admit_the_rest(program)
        self._settle_astray(search)
        start.is_lasting &= not search.looked_in_job
        if first:
            entries = (_preload_entry(first[each], caller) if each in first else each for each in preloads)
            start.env["LD_PRELOAD"] = ":".join(entries)
        if is_own:
            start.env[PROGRAM_VARIABLE] = found.shown
        own_loader = self._own_loader(program, found) if is_own else None
        moved = [library for library in search.libraries.values() if library.found.where != "site"]
        users = [program, *(library.loaded for library in search.libraries.values())]
        is_as_built = all(each.is_beside_its_user for each in moved) and search.replaced.isdisjoint(search.libraries)
        is_misled = any(each.linkage.rpath and search.replaced.intersection(each.linkage.needed) for each in users)
        is_misled |= bool(search.displaced)
        if not own_loader and found.where != "bundle" and is_as_built and not is_misled and not search.astray:
            return start
        loader = f"{self._bundle}/{own_loader}" if own_loader else program.linkage.loader or ""
        options = self._loader_options(program, search, caller, [os.path.dirname(loader)] if own_loader else [])
        options[:0] = await self._preload_option(program, search, self._real_bundle / (own_loader or loader))
        env = {PROGRAM_VARIABLE: found.shown, COMMAND_VARIABLE: ""}
        env |= start.env | (self._software.env if own_loader else {})
        return Start(loader, [*start.words, *options, view.stable(found.real)], env, start.is_lasting)

    def _settle_astray(self, search: Search) -> None:
        """A name that the job's folders lack cannot be left to the loader if this node has a file at such a path."""
        for name in search.astray.intersection(search.order).difference(search.libraries, search.by_path):
            if "/" in name:
                search.by_path[name] = self._links.absent(name)
            else:
                search.libraries[name] = sites_library(name) or self._links.absent(name)
        search.unfound = [name for name in search.unfound if name not in search.libraries]

    async def _preload_option(self, program: Loaded, search: Search, loader: Path) -> list[str]:
        if not (mapped := search.needed_by_mapped_paths()):
            return []
        if _takes_preloads(loader):
            return ["--preload", ":".join(self._links.preloads(search.order, search.by_path, mapped))]
        for each in mapped:
            is_here = each.name.startswith("/") and os.path.isfile(each.name)
            if not is_here or not await asyncio.to_thread(filecmp.cmp, each.name, each.found.real, shallow=False):
                raise NamedByPath(program.path, each.name)
        return []

    def _own_loader(self, program: Loaded, found: Found) -> str | None:
        """Its path in the bundle. What a site's compiler has built for a newer glibc runs only on the site's."""
        loader = self._software.loaders.get(program.linkage.loader or "")
        if not loader or found.where == "bundle":
            return loader
        is_new_enough = program.linkage.glibc_release <= _glibc_release((self._real_bundle / loader).parent)
        return loader if is_new_enough else None

    def _loader_options(self, program: Loaded, search: Search, caller: Caller, glibc: list[str]) -> list[str]:
        """The search path comes last: native/image/identity.c may write argv[0] over it."""
        libraries = list(search.libraries.values())
        directories = self._directories_of([each for each in libraries if each not in search.displaced])
        links, chosen = self._links_of(program.path, caller), [*libraries, *search.left_to_loader()]
        taken = self._links.taken(links, chosen)
        linked = [each for each in libraries if each not in taken and not self._is_first_in(directories, each)]
        self._links.share(links, (each for each in chosen if each not in taken), linked)
        private = [f"{RUN_PATH}/{self._links.private(taken)}"] if taken else []
        for directory in glibc:  # each further directory that the loader tries costs it 20 system calls
            with contextlib.suppress(FileExistsError):
                (self._run_dir / links / "libc.so.6").symlink_to(f"{directory}/libc.so.6")
        entries = _entries(caller.library_path)
        towlines = [each for each in entries if each.startswith(_TOWLINES) and each != f"{RUN_PATH}/{SHARED_LINKS}"]
        sites = caller.own_library_path
        path = [*private, f"{RUN_PATH}/{links}", *glibc, *towlines, *directories]
        path += sites if len(":".join(sites)) < _LONGEST_SEARCH_PATH else []
        names = {each.name: f"{RUN_PATH}/{links}/{each.name}" for each in linked}
        names |= {each.name: f"{private[0]}/{each.name}" for each in taken}
        users = {program: ""} | {each.loaded: names.get(each.name, each.file) for each in libraries}
        fixed = [name for user, name in users.items() if search.must_ignore_rpath(user)]
        if len(":".join(fixed)) > _LONGEST_SEARCH_PATH // 2:
            fixed = _those_that_mislead(users, search)
        fixed += [names.get(each.name, each.file) for each in search.displaced if each.loaded.linkage.rpath]
        return [*(["--inhibit-rpath", ":".join(fixed)] if fixed else []), "--library-path", ":".join(path)]

    def _directories_of(self, libraries: Sequence[Library]) -> dict[str, str]:
        """Maps each library's directory on this node to the submitter's. A library loaded from there finds its data.

        System directories are left out, since libraries that other processes fetch there could hide a plug-in's own.
        """
        directories = {
            os.path.dirname(each.file): os.path.dirname(each.loaded.path)
            for each in libraries
            if each.loaded is not NO_FILE and not re.search("[:;]", each.file)  # the loader would split its path there
        }
        directories = {file: shown for file, shown in directories.items() if shown not in SYSTEM_LIBRARY_DIRS}
        while len(":".join(directories)) > _LONGEST_SEARCH_PATH:
            directories.popitem()
        return directories

    def _is_first_in(self, directories: dict[str, str], library: Library) -> bool:
        if library.name in _BESIDE_GLIBC or library.name in own_libraries():  # those folders are searched before these
            return False
        for directory, shown in directories.items():
            if f"{directory}/{library.name}" == library.file:
                return True
            if self._view.exists(self._view.peek(f"{shown}/{library.name}")[0]):
                return False
        return False

    async def open_library(self, name: str, user: str, program: str, caller: Caller, *, via_loader: bool) -> list[str]:
        """The name to give dlopen, and then a stub to open in its place if the loader would miss what it needs.

        `user` is the library that calls it, or empty for the program.
        """
        search = self._search(caller, own=bool(program))
        folder = self._links_of(program, caller) if via_loader else SHARED_LINKS
        loaded = NO_FILE
        for path in filter(None, (program, user)):
            loaded = await self._already_loaded(os.path.join(search.cwd, path), loaded)

        async def work() -> tuple[list[str], bool]:
            names = await self._find_library(name, loaded, search, folder)
            return names, self._view.is_copy(names[0]) and not search.can_change()

        return await self._openings.get((name, loaded, folder, replace(caller, rank=None), search.own), work)

    async def _find_library(self, name: str, loaded: Loaded, search: Search, folder: str) -> list[str]:
        library = await search.find(name, loaded)
        if self._uses_mpich and name not in search.replaced and _is_an_mpich(library or sites_library(name), name):
            return [LIBMPI]
        if not library:
            search.unfound.append(name)
            await search.admit_the_rest(needing_only(loaded, name))
            if "/" not in name and search.order and (sites := sites_library(name)):  # the job decides one of its needs
                self._settle_astray(search)
                return [sites.file, self._links.stub(sites, list(search.libraries.values()))]
            # The loader would find another process's library, or one that the job has removed.
            if "/" not in name and (self._links.has_link(folder, name) or name in search.astray):
                return [sites.file if (sites := sites_library(name)) else f"{NOWHERE}/{name}"]
            return [self._view.stable(self._view.peek(name, own=search.own)[0].real) if name.startswith("/") else name]
        await search.add_needs([library.loaded])
        await search.admit_the_rest(library.loaded)
        self._settle_astray(search)
        chosen, linked = [*search.libraries.values(), *search.left_to_loader()], self._to_link(library, search)
        by_path, needs = search.needed_by_mapped_paths(), search.libraries.values()
        is_hidden = await asyncio.to_thread(any, map(search.is_hidden_by_rpath, needs))
        is_hidden |= any(map(search.is_overtaken, needs)) or bool(search.displaced)
        is_hidden |= any(each.found.where == "site" and each.name in search.astray for each in needs)
        is_for_all_programs = self._reads_links and folder == SHARED_LINKS  # a link there would reach each of them
        if is_hidden or by_path or self._links.taken(folder, chosen) or (is_for_all_programs and linked):
            return [library.file, self._links.stub(library, [*chosen, *by_path])]
        self._links.share(folder, () if is_for_all_programs else chosen, linked)
        return [library.file]

    def _to_link(self, target: Library, search: Search) -> list[Library]:
        """The needs of a library that the loader might not find by itself.

        That may be one that lies beside its user: the loader never looks again in a folder that it has found missing,
        as the bundle's are until a file in them is fetched.
        """
        linked: dict[Loaded, Library] = {}
        for each in search.libraries.values():
            is_found = each.found.where == target.found.where == "site"
            if not (is_found or (each.is_beside_its_user and not self._reads_links)) or each.loaded.needed_by in linked:
                linked[each.loaded] = each
        return list(linked.values())

    async def _already_loaded(self, path: str, needed_by: Loaded) -> Loaded:
        """Reads a file that the process has loaded, because its run paths apply to the libraries that it opens."""
        path = self._links.target_of(path)
        found, links = self._view.peek(path)
        try:
            await self._view.bring_for_loader(found, links)
            return Loaded(self._view.shown(path), read_linkage(self._view.on_node(found)), needed_by)
        except (FileNotFoundError, ValueError):  # removed or rewritten since
            return needed_by
