"""Finds a process's libraries as the loader would have on the submitter's machine, and fetches them.

The loader opens files by itself, unseen. So before it runs, all that it will load is worked out here, and it is told
where that lies: by a search path, and through a directory of links for whatever a path cannot express.
"""

import contextlib
import dataclasses
import filecmp
import itertools
import os
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field

from towline.host.elf import GLIBC, TUNED_BUILDS, X86_64, Linkage, Loaded, read_linkage, system_places
from towline.host.mpich import supplied
from towline.host.tasks import together
from towline.pilot.software.left_behind import Was
from towline.pilot.software.sites_files import SitesFiles
from towline.pilot.software.view import Found, View
from towline.protocol.looks import Use
from towline.protocol.software import Software
from towline.store.tree import is_within

NO_FILE = Loaded("/", Linkage(X86_64))


@dataclass(frozen=True)
class Library:
    name: str  # as it is asked for
    loaded: Loaded
    found: Found
    file: str  # what to give the loader, on any node
    is_beside_its_user: bool = False  # so the loader finds it by its user's $ORIGIN


@dataclass
class Search:
    """For one exec or dlopen."""

    view: View
    sites_files: SitesFiles
    software: Software
    uses_mpich: bool  # if so, Towline's MPICH comes before all other libraries
    library_path: list[str]
    cwd: str
    own: bool
    tuned_levels: Sequence[str]
    rank: int | None
    libraries: dict[str, Library] = field(default_factory=dict)
    by_path: dict[str, Library] = field(default_factory=dict)  # needed by a path, which the loader would open unseen
    unfound: list[str] = field(default_factory=list)  # names that are left to the loader
    order: list[str] = field(default_factory=list)  # all needs, as the loader comes to them
    # Names that the loader would seek by a path that holds another thing for the job than on this node.
    astray: set[str] = field(default_factory=set)
    # The job's libraries that were found by a link outside, whose folder is their $ORIGIN. The loader gets their files.
    displaced: list[Library] = field(default_factory=list)
    # Libraries that Towline supplies or imposes, whatever a run path says.
    replaced: set[str] = field(default_factory=set)
    looked_in_job: bool = False  # the search looked in the job's directory or in /dev/shm, so its result may change
    tried: set[str] = field(default_factory=set)
    _has_tuned_builds: dict[str, bool] = field(default_factory=dict)
    _folders: dict[str, str] = field(default_factory=dict)

    def can_change(self) -> bool:
        """Whether anything that the job does could give this search another result."""
        is_writable = (self.view.may_write(Found("site", os.path.normpath(path), path)) for path in self.tried)
        return self.looked_in_job or bool(self.by_path) or not self.own or any(is_writable)

    def must_ignore_rpath(self, user: Loaded) -> bool:
        """Whether the file's DT_RPATH, which the loader tries first, could lead to a site's or a replaced library."""
        linkage = user.linkage
        return linkage.has_fixed_rpath or bool(linkage.rpath and self.replaced.intersection(linkage.needed))

    def is_hidden_by_rpath(self, library: Library) -> bool:
        """Whether an absolute DT_RPATH would lead the loader to another file of that name on this node."""
        entries = (entry for user in library.loaded.users() for entry in user.linkage.rpath if entry.startswith("/"))
        sites = filter(os.path.isfile, (f"{entry}/{library.name}" for entry in entries))
        return any(not filecmp.cmp(path, library.found.real, shallow=False) for path in sites)

    def is_overtaken(self, library: Library) -> bool:
        """Whether the loader would miss it, and then find another file of that name further on in a DT_RPATH."""
        user = library.loaded.needed_by
        if not user or user.linkage.runpath or library.name not in self.astray:
            return False
        paths = (os.path.join(self.cwd, folder, library.name) for folder in user.search_path(()))
        others = (self.view.peek(path, own=self.own)[0] for path in paths)
        return any(each.shown != library.found.shown and self.view.exists(each) for each in others)

    def needed_by_mapped_paths(self) -> list[Library]:
        """Those of `by_path` whose paths would lead the loader elsewhere."""
        return [each for name, each in self.by_path.items() if name in self.astray]

    async def add_needs(self, users: Sequence[Loaded]) -> None:
        """Finds the libraries that these files need, breadth first as the loader does."""
        seen = set(self.libraries)
        while users:
            wanted = {name: user for user in reversed(users) for name in user.linkage.needed if name not in seen}
            names = dict.fromkeys(name for user in users for name in user.linkage.needed if name in wanted)
            seen.update(names)
            self.order += names
            found = await together(self.find(name, wanted[name]) for name in names)
            for name, library in zip(names, found, strict=True):
                if library:
                    (self.by_path if "/" in name else self.libraries)[name] = library
                elif "/" not in name and not GLIBC.fullmatch(name) and name not in self.replaced:
                    self.unfound.append(name)
            users = [library.loaded for library in found if library]

    def left_to_loader(self) -> list[Library]:
        """The site's own libraries, which the loader finds if nothing comes before them."""
        return list(filter(None, map(sites_library, self.unfound)))

    async def admit_the_rest(self, first: Loaded) -> None:
        """Has the node check the site's libraries that the loader will find by itself, for this file and its needs."""
        users = [first, *(each.loaded for each in (*self.libraries.values(), *self.by_path.values()))]
        seen = {*self.libraries, *self.by_path, *self.replaced}
        for user in users:
            for name in (name for name in user.linkage.needed if name not in seen and not GLIBC.fullmatch(name)):
                seen.add(name)
                if name not in self.unfound and await self._is_up_to_job(name, user):
                    await self.add_needs([needing_only(user, name)])
                if library := self.libraries.get(name):
                    users.append(library.loaded)
                elif found := self._at_site(name, user):
                    await self.view.bring_for_loader(found, [])
                    with contextlib.suppress(OSError, ValueError):  # the loader will say what is wrong with it
                        users.append(Loaded(found.shown, read_linkage(self.view.on_node(found)), user))

    async def _is_up_to_job(self, name: str, user: Loaded) -> bool:
        """Whether a folder of the job's, in which the loader seeks a need of a site's library, has or has had it."""
        folders = [] if "/" in name else user.search_path(self.library_path)
        paths = [await self._past_links(os.path.join(self.cwd, folder, name)) for folder in folders]
        for path in filter(self.view.is_jobs, paths):
            self.looked_in_job = True
            await self.view.expect_look(found := self.view.peek(path, own=self.own)[0])
            if self.view.exists(found) or os.path.exists(path):
                return True
        return False

    async def _past_links(self, path: str) -> str:
        """As `View.past_nodes_links`. A link to a file that the job has not changed stays, as the library's origin."""
        if not self._is_link_outside(path):
            return self._past_folders_links(path)
        if (target := self.view.past_nodes_links(path)) == path:
            return path
        self.looked_in_job = True
        await self._note_tried(target)
        return path if await self.view.is_same_on_node(path, self.view.peek(target, own=self.own)[0]) else target

    def _past_folders_links(self, path: str) -> str:
        folder, name = os.path.split(path)
        if folder not in self._folders:
            self._folders[folder] = self.view.past_nodes_links(folder)
        return path if self._folders[folder] == folder else os.path.join(self._folders[folder], name)

    def _is_link_outside(self, path: str) -> bool:
        return os.path.islink(path) and not self.view.is_jobs(self._past_folders_links(path))

    def _with_origin(self, library: Library, sought: str) -> Library:
        """The loader takes a library's $ORIGIN from the path by which it was sought, with no link resolved."""
        if library.found.where != "job" or not library.loaded.linkage.uses_origin:
            return library
        if self.view.left_behind.is_surveyed or not self._is_link_outside(sought):
            return library
        loaded = dataclasses.replace(library.loaded, path=sought)
        self.displaced.append(dataclasses.replace(library, loaded=loaded, is_beside_its_user=False))
        return self.displaced[-1]

    def _leads_to(self, name: str, library: Library) -> bool:
        """Whether the relative path does so on this node's disk too, where `..` may leave the job's directory."""
        cwd = self.view.peek(self.cwd, own=self.own)[0]
        with contextlib.suppress(OSError):
            return cwd.where != "bundle" and os.path.samefile(os.path.join(cwd.real, name), library.found.real)
        return False

    def _at_site(self, name: str, user: Loaded) -> Found | None:
        directories = [""] if "/" in name else user.search_path(self.library_path)
        searched = (os.path.join(self.cwd, directory, name) for directory in directories)
        paths = self._with_tuned_builds(itertools.chain(searched, system_places(name)))
        return next(filter(self.view.exists, (Found("site", path, path) for path in paths)), None)

    def _with_tuned_builds(self, paths: Iterable[str]) -> Iterator[str]:
        for path in paths:
            directory, name = os.path.split(path)
            if (below := f"{directory}/{TUNED_BUILDS}") not in self._has_tuned_builds:
                self._has_tuned_builds[below] = self.view.exists(self.view.peek(below, own=self.own)[0])
            if self._has_tuned_builds[below]:
                yield from (f"{below}/{level}/{name}" for level in self.tuned_levels)
            yield path

    async def find(self, name: str, user: Loaded) -> Library | None:
        """Finds one library for `user`. Returns None to leave the search to the loader. Raises NotBrought."""
        if "/" in name:
            sought = os.path.join(self.cwd, name.replace("$ORIGIN", os.path.dirname(user.path)))
            path = await self._past_links(sought)
            self.tried.add(path)
            self.looked_in_job |= self.view.may_change(*self.view.peek(path, own=self.own))
            if name.startswith("/"):
                await self._note_if_astray(name, path)
            library = await self._try(name, (await self.view.find(path, own=self.own)).shown, user)
            if name.startswith("../") and not (library and self._leads_to(name, library)):
                self.astray.add(name)
            return library and self._with_origin(library, sought)
        if GLIBC.fullmatch(name):
            return None
        if self.uses_mpich and (ours := supplied(name)):
            self.replaced.add(name)
            found = Found("site", str(ours), str(ours))
            return None if ours.name == name else Library(name, NO_FILE, found, str(ours))  # under Cray's name
        if name in self.software.imposed:
            self.replaced.add(name)
            return await self._try(name, self.software.libraries[name], user)
        searched = [os.path.join(self.cwd, directory, name) for directory in user.search_path(self.library_path)]
        searched = list(self._with_tuned_builds(searched))
        elsewhere = self.software.libraries.get(name)
        system = list(self._with_tuned_builds(self.view.left_behind.system_places(name, elsewhere)))
        absolute = [*self.library_path, *user.linkage.runpath]
        absolute += [entry for each in (user, *user.users()) for entry in each.linkage.rpath]
        absolute = [entry.rstrip("/") for entry in absolute if entry.startswith("/")]
        at_site, missed = [], []
        for sought in itertools.chain(searched, system):
            path = sought if sought in system else await self._past_links(sought)
            await self._note_tried(path)
            found, links = self.view.peek(path, own=self.own)
            self.looked_in_job |= self.view.may_change(found, links)
            if name not in self.astray and (path != sought or any(is_within(path, each) for each in absolute)):
                await self._note_if_astray(name, path)
            if found.where != "site":
                if library := await self._try(name, path, user):
                    return self._with_origin(library, sought)
            elif path in searched and self._is_submitters_own(found):
                if library := await self._try(name, self._copied_as(path), user):
                    return self._with_origin(library, sought)
            elif (was := self.view.was(found.shown, own=self.own)) is Was.FILE and path not in system:
                if not os.path.exists(found.real) and self._has_sites_build(name, user):
                    continue
                return await self._try(name, (await self.view.find(path, own=self.own)).shown, user)
            elif os.path.exists(found.real):
                at_site += [path] if path not in system else []
            elif was is not Was.NOTHING:
                missed.append((found.shown, was))
        # It may be another program's private build, so it serves only where the submitter's loader would find none.
        others = [elsewhere] if elsewhere and not any(map(self._submitter_had, system)) else []
        for path in (*others, *at_site):
            if library := await self._try(name, path, user):
                return library
        if missed and not any(map(os.path.exists, system_places(name))):
            if not self.own:  # the job may have brought it
                return await dataclasses.replace(self, own=True).find(name, user)
            self.view.left_behind.judge_missing(*missed[0])
        return None

    async def _note_if_astray(self, name: str, path: str) -> None:
        """The loader opens `path` as it is. The node may see the user's directory there, with an older build."""
        found, links = self.view.peek(path, own=self.own)
        if found.where == "bundle" or self.view.may_change(found, links):
            await self.view.expect_look(found)
            if self.view.exists(found) or os.path.exists(path):
                self.astray.add(name)

    def _has_sites_build(self, name: str, user: Loaded) -> bool:
        """Whether software that the job takes from the site by choice needs it, and so has its own build there."""
        if self.view.has_own_system or self.own or name not in user.linkage.needed:
            return False
        return self.view.peek(user.path, own=False)[0].where == "site"

    def _is_submitters_own(self, found: Found) -> bool:
        """Where a job was submitted, the site's files are the submitter's. A bundle of version 1 may be anywhere."""
        left_behind = self.view.left_behind
        if left_behind.is_surveyed or self.software.version == 1 or left_behind.is_searched_by_site(found.shown):
            return False
        return os.path.exists(found.real)

    def _copied_as(self, path: str) -> str:
        """Links that the job did not bring may lead to a file that it did, and that has changed since."""
        directory, name = os.path.split(path)
        resolved = os.path.join(os.path.realpath(directory), name), os.path.realpath(path)
        return next((each for each in resolved if self.view.peek(each, own=self.own)[0].where != "site"), path)

    def _submitter_had(self, path: str) -> bool:
        if not self.view.left_behind.is_surveyed:
            return os.path.exists(path)
        return self.view.was(self.view.peek(path)[0].shown, own=True) is Was.FILE

    async def _note_tried(self, path: str) -> None:
        self.tried.add(path)
        await self.view.note_read(path, own=self.own)
        if await self.view.check_owner(path, self.rank):
            self.looked_in_job = True

    async def _try(self, name: str, path: str, user: Loaded) -> Library | None:
        view = self.view
        await self._note_tried(path)
        found, links = view.peek(path, own=self.own)
        self.looked_in_job |= view.may_change(found, links)
        await view.expect_look(found)
        if not view.exists(found):
            return None
        if found.where == "site":
            view.hidden.judge(found.real, Use.READ)
        await view.bring_for_loader(found, links)
        await self.sites_files.check_library(found, own=self.own)
        directory, _ = view.peek(os.path.dirname(path), own=self.own)
        shown = os.path.join(directory.shown, os.path.basename(path))
        real = found.real.removesuffix(found.shown) + shown
        if found.where == directory.where == "job":  # a path in $TMPDIR is not the end of the real one
            real = os.path.join(directory.real, os.path.basename(path))
        file = view.stable(real)
        if found.where == "site" or not os.path.exists(real):
            shown, file = (path, path) if found.real == path else (found.shown, view.stable(found.real))
        try:
            linkage = read_linkage(view.on_node(found))
        except (OSError, ValueError):  # the loader will say what is wrong with it
            linkage = NO_FILE.linkage
        if linkage.machine != X86_64 and "/" not in name:
            return None
        relative = [entry for entry in (*user.linkage.rpath, *user.linkage.runpath) if "ORIGIN" in entry]
        origins = Loaded(user.path, Linkage(X86_64, runpath=tuple(relative))).search_path(())
        is_beside = os.path.dirname(path) in origins and view.peek(user.path, own=self.own)[0].where == found.where
        return Library(name, Loaded(shown, linkage, user), found, file, is_beside and file.endswith(f"/{name}"))


def needing_only(user: Loaded, name: str) -> Loaded:
    return dataclasses.replace(user, linkage=dataclasses.replace(user.linkage, needed=(name,)))


def sites_library(name: str) -> Library | None:
    path = next(filter(os.path.isfile, system_places(name)), None)
    return Library(name, NO_FILE, Found("site", path, os.path.realpath(path)), path) if path else None
