"""Where a path of the submitter's leads on this node.

The job's own directory comes first, then what its bundle holds, and then the site (left_behind.py). Below a directory
that was brought whole, the site's files are never seen.
"""

import asyncio
import contextlib
import errno
import filecmp
import os
import re
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, Protocol

from towline.pilot.fence import NoFence
from towline.pilot.software.bundles import BundleFiles
from towline.pilot.software.hidden import HiddenPlaces
from towline.pilot.software.left_behind import Hidden, LeftBehind, NotBrought, Was, is_of_the_machine
from towline.protocol.looks import Use
from towline.protocol.software import (
    BUNDLE_PATH,
    COPIES,
    JOB_PATH,
    LIBC_DATA,
    LISTINGS,
    NEVER_LISTED,
    SYSTEM_PATH,
    UNLISTED,
    Software,
    kind_of,
)
from towline.store.tree import MAX_LINKS, Directory, Entry, File, Symlink, follow_links, is_within

# A site's program runs on the site's C library, and meets the submitter's system files only where the site lacks them.
_FOR_ALL_PROGRAMS = re.compile(r"/(usr/(local/)?)?s?bin(/|$)|/etc/|/usr/share/zoneinfo/")
_MAMBAS_PROCESSES = "/mamba/proc"  # `mamba run` must list this folder, and cannot make it
_KERNELS = ("/proc/", "/sys/", "/dev/")
_SHARED_MEMORY = "/dev/shm"


class JobFiles(Protocol):
    """The job's own directory, and its $TMPDIR."""

    def real_path(self, shown: bytes, /) -> Path | None: ...

    def shown_path(self, real: bytes, /) -> bytes: ...

    def own_link(self, shown: bytes, /) -> bytes | None: ...

    def has_made(self, path: bytes, /) -> bool: ...

    async def check_owner(self, path: bytes, rank: int, /) -> None: ...

    async def expect_look(self, path: Path | None, /) -> None: ...

    async def materialize(self, path: Path, /) -> None: ...

    async def compare_between_nodes(self, path: bytes, /) -> None: ...

    async def admit_code(self, real: str, shown: str, /) -> None: ...

    def follow_raw_calls(
        self,
        find: Callable[[bytes, bool, bool, bool], Awaitable[bytes]],
        own_loaders: Sequence[bytes],
        start: Callable[[Sequence[bytes], int], Coroutine[None, None, bytes]],
        /,
    ) -> None: ...

    def show_as_submitted(self, bundle: Path, entries: Mapping[str, Entry], /) -> None: ...

    def audit_software(self, find_lost: Callable[[], Awaitable[bytes | None]], /) -> None: ...

    def add_glibcs(self, paths: Iterable[bytes], /) -> None: ...


@dataclass(frozen=True)
class Found:
    """Where a path leads. If no file is there, the call that uses `real` fails as it should."""

    where: Literal["job", "bundle", "site"]
    shown: str  # the submitter's path, with no links
    real: str  # on this node


@dataclass(frozen=True)
class LeftToSite:
    """Paths at which the site's files are never judged."""

    writable: list[str]  # by TOWLINE_WRITABLE. A program there is the job's, unless it is in `software` too
    software: list[str]  # by --site-software
    towlines: list[str]


def _is_below(path: str, directories: Iterable[str]) -> bool:
    return any(is_within(path, directory) for directory in directories)


def _with_real_paths(paths: Sequence[str]) -> list[str]:
    return list(dict.fromkeys((*paths, *map(os.path.realpath, paths))))


class View:
    def __init__(
        self,
        software: Software,
        files: BundleFiles,
        job: JobFiles,
        left_behind: LeftBehind,
        *,
        roots: Mapping[str, Path],
        left_to_site: LeftToSite,
        input_path: str,
        stable: Callable[[str], str],
        fence: NoFence,
        runs_mamba: bool,
    ) -> None:
        """`stable` gives the name of a real path on every node."""
        self._runs_mamba = runs_mamba
        self._files, self._job, self.left_behind = files, job, left_behind
        self._fence, self.hidden = fence, HiddenPlaces(fence, left_behind)
        self._input_path, self.stable = input_path, stable
        self._sites_own = [*left_to_site.writable, *left_to_site.software, *left_to_site.towlines]
        self._real_sites_own = list(map(os.path.realpath, self._sites_own))
        self._writable, self._sites_software = map(_with_real_paths, (left_to_site.writable, left_to_site.software))
        self.on_look: Callable[[Found, list[str], Use], Awaitable[None]] | None = None  # set for a job with a key
        self._links, self._whole = software.links, set(software.whole)
        self._withheld, self._listable = set(software.left_behind), set(software.listable)
        self.has_own_system, self._iconv_modules = bool(software.loaders), software.iconv_modules
        self._copies = f"{files.path}/{COPIES}"
        bundle, job_root = files.path, roots["job"]
        self._copies_names = (
            self._copies,
            f"{bundle.resolve()}/{COPIES}",
            stable(self._copies),
            f"{BUNDLE_PATH}/{COPIES}",
        )
        self._job_names = (str(job_root), str(job_root.resolve()), stable(str(job_root)), JOB_PATH)

    def shown(self, path: str) -> str:
        """The submitter's name for a path that may be this node's."""
        for name in (*self._copies_names, LISTINGS, UNLISTED):
            if is_within(path, name):
                return self.shown(path[len(name) :] or "/")
        for name in self._job_names:
            if is_within(path, name):
                return os.fsdecode(self._job.shown_path(os.fsencode(self._job_names[1] + path[len(name) :])))
        return path

    def is_copy(self, real: str) -> bool:
        return any(is_within(real, name) for name in self._copies_names)

    def is_jobs(self, path: str) -> bool:
        return self._job.real_path(os.fsencode(self.shown(path))) is not None

    def past_nodes_links(self, path: str) -> str:
        """Where an absolute path enters the job's files, if this machine's own links lead it there. Else the path."""
        if self.left_behind.is_surveyed:  # the submitter's links are known then, and `peek` follows them
            return path

        def link_at(place: bytes) -> bytes | None:
            with contextlib.suppress(OSError):
                text = os.readlink(place)
                return None if self.is_jobs(os.fsdecode(os.path.dirname(place))) else text
            return None

        place = os.fsdecode(follow_links(os.fsencode(path), link_at))
        return place if place != os.path.normpath(path) and self.is_jobs(place) and not self.is_jobs(path) else path

    async def is_same_on_node(self, path: str, found: Found) -> bool:
        """Whether a loader that opens `path` on this node gets the bytes of that file of the job's."""
        await self.expect_look(found)
        if not (os.path.isfile(path) and os.path.isfile(found.real) and self._fence.may_read(os.fsencode(path))):
            return False
        await self._job.materialize(Path(found.real))
        filecmp.clear_cache()  # it goes by size and date, which two builds may share
        with contextlib.suppress(OSError):
            return await asyncio.to_thread(filecmp.cmp, path, found.real, shallow=False)
        return False

    def may_change(self, found: Found, links: list[str]) -> bool:
        """Whether the job can make the path lead elsewhere."""
        is_jobs = found.where == "job" or any(self._job.own_link(os.fsencode(link)) for link in links)
        return is_jobs or self.covers_writable(found)

    def covers_writable(self, found: Found) -> bool:
        """Whether it is a brought file at whose path the job may write to the site's disk."""
        return found.where == "bundle" and _is_below(found.shown, self._writable)

    def is_own(self, found: Found) -> bool:
        """Whether the program is the job's. That follows from its place, and never from who may have put it there."""
        if found.where != "site" or self._job.has_made(os.fsencode(found.real)):
            return True
        paths = (found.shown, os.path.realpath(found.real))
        is_sites = any(_is_below(path, self._sites_software) for path in paths)
        return _is_below(paths[1], self._writable) and not is_sites

    def may_write(self, found: Found) -> bool:
        """Whether the job may put another file in the place of a site's, also by way of the site's links."""
        return self.is_left_to_site(found.shown) or _is_below(os.path.realpath(found.real), self._real_sites_own)

    def peek(self, path: str, use: Use = Use.FOLLOW, *, own: bool = True) -> tuple[Found, list[str]]:
        """Resolves a path without fetching or judging it, and returns the links on the way.

        `own` is False if the caller is a site's program, and True if it is one of the job's.
        """
        path = self.shown(path)
        place, names, links = "", path.split("/"), list[str]()
        while True:
            if real := self._job.real_path(os.fsencode("/".join((place, *names)))):
                return Found("job", self.shown(str(real)), str(real)), links
            place, text = self._walk_to_link(place, names, use, own)
            if text is None:
                break
            if len(links) == MAX_LINKS:
                raise OSError(errno.ELOOP, os.strerror(errno.ELOOP))
            links.append(place)
            place, names = "" if text.startswith("/") else place.rpartition("/")[0], [*text.split("/"), *names]
            if self._job.own_link(os.fsencode(links[-1])):  # on this node's own disk, the path leads another way
                path = "/".join((place, *names))
        place = place or "/"
        if self._is_brought(place, own):
            return Found("bundle", place, self._copies + place), links
        is_here = os.path.lexists(path) if use & Use.KEEP_LINK else os.path.exists(path)
        return Found("site", place, path if is_here else place), links

    def _walk_to_link(self, place: str, names: list[str], use: Use, own: bool) -> tuple[str, str | None]:
        """Takes steps off `names`. Returns where they end, and the text of the link there if it is to be followed."""
        while names:
            if (name := names.pop(0)) == "..":
                place = place.rpartition("/")[0]
            elif name not in ("", "."):
                place = f"{place}/{name}"
                if not names and use & Use.KEEP_LINK:
                    break
                if text := os.fsdecode(self._job.own_link(os.fsencode(place)) or b"") or self._link_at(place, own):
                    return place, text
        return place, None

    def link_text(self, path: str) -> str | None:
        return self._link_at(path, own=True)

    def _link_at(self, path: str, own: bool) -> str | None:
        if not self._is_visible(path, own):
            return self.left_behind.shared_link(path)
        if isinstance(entry := self._files.entries.get(COPIES + path), Symlink):
            return os.fsdecode(entry.target)
        return self._links.get(path) or self.left_behind.shared_link(path)

    def _is_visible(self, path: str, own: bool) -> bool:
        if path.startswith(_KERNELS) and not path.startswith(f"{_SHARED_MEMORY}/"):
            return False
        return own or not SYSTEM_PATH.match(path) or bool(_FOR_ALL_PROGRAMS.match(path))

    def is_left_to_site(self, path: str) -> bool:
        return _is_below(path, self._sites_own)

    def _is_brought(self, path: str, own: bool) -> bool:
        if not self._is_visible(path, own):
            return False
        if path in self._listable or (path in self._links and not os.path.islink(path)):
            return True
        is_neighbour = os.path.dirname(path) in self._listable and isinstance(
            self._files.entries.get(COPIES + path), File
        )
        return (is_neighbour and path not in self._withheld) or self._is_whole(path)

    def is_withheld(self, path: str) -> bool:
        return path in self._withheld

    def went_in_part(self, directory: str) -> bool:
        return directory in self._listable and not self._is_whole(directory)

    def _is_whole(self, path: str) -> bool:
        while path and path not in self._withheld:
            if path in self._whole:
                return True
            path = path.rpartition("/")[0]
        return False

    async def expect_look(self, found: Found) -> None:
        """One of the job's files may not be on this node's disk before this."""
        if found.where == "job":
            await self._job.expect_look(Path(found.real))

    def exists(self, found: Found) -> bool:
        if found.where == "bundle":
            return COPIES + found.shown in self._files.entries
        return os.path.exists(self.on_node(found))

    def on_node(self, found: Found) -> str:
        """The path at which the proxy can read it."""
        return os.fsdecode(self._fence.on_node(os.fsencode(found.real))) if found.where == "site" else found.real

    def was(self, path: str, *, own: bool) -> Was:
        """What the submitter had at a path that did not go with the job."""
        is_sites_libc = not (own and self.has_own_system)
        if not self._is_visible(path, own=True) or (is_sites_libc and LIBC_DATA.fullmatch(path)):
            return Was.NOTHING
        was = self._was(path)
        # Then only a file that the submitter surely had counts.
        is_sites_by_choice = not own and not self.has_own_system
        if is_sites_by_choice and (not self._is_visible(path, own) or self.left_behind.is_in_sites_installation(path)):
            is_only_ours = was is Was.DIRECTORY and self._is_brought(path, own=True) and not os.path.lexists(path)
            return was if was is Was.FILE or is_only_ours else Was.NOTHING
        return was

    def _was(self, path: str) -> Was:
        entry = self._files.entries.get(COPIES + path)
        if isinstance(entry, Directory):
            return Was.DIRECTORY
        if self.is_left_to_site(path) or not self.left_behind.is_surveyed:
            return Was.NOTHING
        if not self._withheld.isdisjoint((path, *map(str, Path(path).parents))):
            return Was.UNKNOWN
        return Was.FILE if entry and not is_of_the_machine(path) else self.left_behind.was(path)

    async def find(self, path: str, use: Use = Use.FOLLOW, *, own: bool = True) -> Found:
        """Fetches what the bundle has there. Raises NotBrought, or OSError with an error for the caller's call."""
        found, links = self.peek(path, use, own=own)
        await self.expect_look(found)
        await self._note_look(found, links, use)
        if found.where == "bundle" and Use.READ in use and Use.MODULES not in use and self._lacks_names(found.shown):
            sites = (
                found.shown if os.path.isdir(found.shown) and self._fence.may_read(os.fsencode(found.shown)) else None
            )
            if kinds := self.left_behind.check_listing(found.shown, sites):
                return self._only_names(found.shown, kinds, sites)
            if sites:
                return Found("site", sites, sites)
        if found.where == "bundle":
            await self.bring(found.shown, links, with_children=Use.READ in use)
        try:
            return self._judge_with_fence(found, use, own) if found.where == "site" else found
        except NotBrought:
            if own:
                raise
            return await self.find(path, use)

    def _lacks_names(self, path: str) -> bool:
        """Whether it is a directory that was brought in part, and so lacks some of the submitter's names."""
        if not self.went_in_part(path) or not self.left_behind.is_exact:
            return False
        children = (*self._files.children(COPIES + path), *self._links_in(path), *self._way_to_inputs(path))
        return not self.left_behind.had_only(path, [*map(os.path.basename, children), *NEVER_LISTED])

    def _links_in(self, directory: str) -> list[str]:
        return [link for link in self._links if link.rpartition("/")[0] == directory]

    def _way_to_inputs(self, directory: str) -> list[str]:
        """Its child that is, or that holds, the input directory."""
        return [str(each) for each in Path(self._input_path, "x").parents if str(each.parent) == directory != str(each)]

    async def find_data(self, path: str, use: Use, *, own: bool) -> Found:
        """As `find`, but where the job has left a directory to the sites, their files come first."""
        is_left = self.is_left_to_site(os.path.normpath(path))
        if is_left and (os.path.lexists(path) or not self.exists(self.peek(path, use, own=own)[0])):
            directory = self.hidden.judge(path, use, is_wanted=True)
            return self._stand_in(path, directory) if directory else Found("site", path, path)
        return await self.find(path, use, own=own)

    async def note_read(self, path: str, *, own: bool) -> None:
        """For a file that the kernel or the loader reads or looks for, unseen."""
        if self.on_look:
            await self._note_look(*self.peek(path, own=own), Use.READ)

    def in_shared_memory(self, path: str) -> str | None:
        """The real path, if it leads to /dev/shm or a name there."""
        try:
            found, _ = self.peek(path)
        except OSError:  # a loop of links
            return None
        real = os.path.realpath(found.real) if found.where == "site" else ""
        return real if _SHARED_MEMORY in (real, os.path.dirname(real)) else None

    async def check_owner(self, path: str, rank: int | None) -> bool:
        """For a path that the kernel or the loader will try for the rank, unseen. Returns whether it is in /dev/shm.

        The job fails if another rank owns the name.
        """
        if (real := self.in_shared_memory(path)) and rank is not None:
            await self._job.check_owner(os.fsencode(real), rank)
        return bool(real)

    async def _note_look(self, found: Found, links: list[str], use: Use) -> None:
        """A look holds a hash of the content, so none is taken at what is hidden."""
        if not self.on_look:
            return
        if found.where != "site" or self._fence.may_read(os.fsencode(found.real)) or not os.path.lexists(found.real):
            await self.on_look(found, links, use)

    async def bring(self, path: str, links: list[str], *, with_children: bool = False) -> None:
        files = self._files
        for link in (*links, path):
            if text := self._link_at(link, own=True):
                files.make_link(COPIES + link, text)
        if COPIES + path in files.entries and path not in self._links:
            await files.bring(COPIES + path)
        elif isinstance(files.entries.get(parent := os.path.dirname(COPIES + path)), Directory):
            files.make_directory(parent)  # so that an attempt to create the file is seen, and refused
        if os.path.dirname(path) == self._iconv_modules:
            await files.bring_all(files.children(COPIES + self._iconv_modules))
        is_directory = path in self._listable or isinstance(files.entries.get(COPIES + path), Directory)
        if with_children and is_directory and self._is_brought(path, own=True):
            files.make_directory(COPIES + path)
            for link in self._links_in(path):
                files.make_link(COPIES + link, self._links[link])
            for child in self._way_to_inputs(path):
                files.make_directory(COPIES + child)
            children = (name.removeprefix(COPIES) for name in files.children(COPIES + path))
            await files.bring_all(COPIES + child for child in children if self._is_listed(child))

    def _is_listed(self, path: str) -> bool:
        """What stayed behind is listed as an empty file. A use of it is judged like any other."""
        if path in self._withheld:
            return self.left_behind.is_exact and os.path.basename(path) not in NEVER_LISTED
        return path not in self._links

    async def bring_for_loader(self, found: Found, links: list[str]) -> None:
        if found.where == "job":
            await self._job.materialize(Path(found.real))
        elif found.where == "bundle":
            await self.bring(found.shown, links)
        await self._job.admit_code(self.on_node(found), found.shown)

    def _judge_with_fence(self, found: Found, use: Use, own: bool) -> Found:
        directory = self.hidden.judge(found.real, use)
        if directory == found.real:
            return self._stand_in(found.shown, found.shown)
        judged = self._judge(found, use, own)
        if judged.where == "site" and judged.real != found.real:
            self.hidden.judge(judged.real, use)
        return self._stand_in(found.shown, os.path.dirname(found.shown)) if directory and judged == found else judged

    def _judge(self, found: Found, use: Use, own: bool) -> Found:
        path, is_here = found.shown, os.path.lexists(found.real)
        if is_here and not (Use.READ in use and os.path.isdir(found.real)):
            return found
        if not is_here and path.endswith(_MAMBAS_PROCESSES):
            caches = path.removesuffix(_MAMBAS_PROCESSES)  # a script may have set XDG_CACHE_HOME itself
            if self._runs_mamba or caches == self.left_behind.caches or caches.endswith("/.cache"):
                return self._stand_in(path, path)
        if not is_here and path not in self._withheld and (setting := self.left_behind.sites_setting(path, own=own)):
            return Found("site", setting, setting)
        was = self.was(path, own=own)
        if was is Was.DIRECTORY or (is_here and was is not Was.NOTHING):
            sites = found.real if is_here else None
            if Use.READ in use and (kinds := self.left_behind.check_listing(path, sites)):
                return self._only_names(path, kinds, sites)
            return found if is_here else self._stand_in(path, path)
        if not is_here and (other := self.left_behind.judge_missing(path, was)):
            return Found("site", other, other)
        parent = os.path.dirname(path)
        if not is_here and not os.path.isdir(parent) and self.was(parent, own=own) is Was.DIRECTORY:
            return self._stand_in(path, parent)
        return found

    def _only_names(self, path: str, kinds: Mapping[bytes, int], sites: str | None) -> Found:
        """Makes a directory that only shows names, as csh needs for PATH. A path through it leads to the true file."""
        here = {os.fsencode(entry.name): kind_of(entry) for entry in list(os.scandir(sites))} if sites else {}
        self._files.make_names(COPIES + LISTINGS + path, {**here, **kinds})
        return Found("bundle", LISTINGS + path, self._copies + LISTINGS + path)

    async def unlisted(self, path: str, use: Use, *, own: bool) -> Found | None:
        """For a directory whose names cannot be shown, a stand-in from which paths can start. None for a file."""
        found = await self.find_data(path, use & ~Use.READ, own=own)
        if found.shown == "/" or not os.path.isdir(found.real):
            return None
        return self._stand_in(UNLISTED + found.shown, UNLISTED + found.shown)

    def refusal_to_list(self, stand_in: str) -> NotBrought:
        if self._fence.obstacle(path := self.shown(stand_in), lists=True):
            return Hidden(path, self.left_behind.site)
        return NotBrought(path, self.was(path, own=True), self.left_behind.site)

    def _stand_in(self, path: str, directory: str) -> Found:
        """Makes an empty stand-in for a directory that the site lacks, so that a process can enter it."""
        self._files.make_directory(COPIES + directory)
        return Found("bundle", path, self._copies + path)
