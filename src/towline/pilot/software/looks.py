"""Records what this node's processes see of the submitter's machine, for a job with a key (protocol/looks.py).

A job that was sent elsewhere sees that machine through its bundle and its survey, and directly only where the site
shares a file system with it. A job that runs where it was submitted sees all of it directly.
"""

import asyncio
import os
from pathlib import Path

from towline.host.looks import look_at, pack_names
from towline.pilot.software.left_behind import Was, is_of_the_machine
from towline.pilot.software.view import Found, JobFiles, View
from towline.protocol.looks import MOST_LOOKS, Look, Use
from towline.protocol.software import CACHES_FOLDER, LIBC_DATA, LISTINGS, OPEN_MPI_COMPONENTS, UNLISTED

_SHARED_MEMORY = "/dev/shm"  # where a job makes files of its own beside those of the machine
_EVERYONES = ("/", "/tmp", "/var/tmp", _SHARED_MEMORY)  # their times describe the machine
_MADE_UP = (OPEN_MPI_COMPONENTS, LISTINGS, UNLISTED)  # no machine has these


class LookRecorder:
    def __init__(self, view: View, job: JobFiles, looks: list[Look]) -> None:
        """It appends to `looks`."""
        self._view, self._left_behind, self._job, self._looks = view, view.left_behind, job, looks
        self._known: set[Look] = set()

    async def note(self, found: Found, links: list[str], use: Use) -> None:
        """For what `View.peek` has found. It must return before the process goes on."""
        view, left_behind = self._view, self._left_behind
        if len(self._known) > MOST_LOOKS:
            return
        for link in links:
            if self._counts(link) and not self._job.own_link(os.fsencode(link)) and (text := view.link_text(link)):
                self._add(Look(os.fsencode(link), Use.KEEP_LINK, "link", os.fsencode(text)))
        if found.where == "job" or not self._counts(found.shown):
            return
        if found.where == "bundle":
            self._add(self._as_brought(found.shown, use))
        elif left_behind.is_surveyed and not self._is_shared(found.shown):
            self._add(self._as_surveyed(found.shown, use))
        elif self._counts(os.path.realpath(found.real)):
            look = await asyncio.to_thread(look_at, found.real, use)
            is_in_doubt = left_behind.is_surveyed and look.kind == "other"  # the site's account may be denied more
            is_jobs_own = found.shown.startswith(_SHARED_MEMORY) and not (look.kind == "file" and look.content)
            self._add(None if is_in_doubt or is_jobs_own else look)

    async def note_date(self, real: str) -> None:
        """A process has been shown the times of the directory or link at this path of the node."""
        view, use = self._view, Use.DATED | Use.KEEP_LINK
        if len(self._known) > MOST_LOOKS or view.is_jobs(real) or not self._counts(shown := view.shown(real)):
            return
        if view.is_copy(real):
            self._add(Look(os.fsencode(shown), use, "brought"))
        elif shown == real and real not in _EVERYONES and (not self._left_behind.is_surveyed or self._is_shared(real)):
            self._add(await asyncio.to_thread(look_at, real, use))

    def _add(self, look: Look | None) -> None:
        if look and look not in self._known:
            self._known.add(look)
            self._looks.append(look)

    def _counts(self, path: str) -> bool:
        if path.startswith(_MADE_UP):
            return False
        if is_of_the_machine(path) or LIBC_DATA.fullmatch(path) or CACHES_FOLDER.fullmatch(path):
            return False
        return not (self._view.is_left_to_site(path) or self._job.has_made(os.fsencode(path)))

    def _is_shared(self, path: str) -> bool:
        nearest = next(each for each in (path, *map(str, Path(path).parents)) if os.path.isdir(each))
        return self._left_behind.is_submitters(nearest)

    def _as_brought(self, path: str, use: Use) -> Look | None:
        """The key's own comparison covers a folder that went whole, and the modules in any."""
        if self._view.went_in_part(path):
            return self._as_surveyed(path, use)
        return Look(os.fsencode(path), Use.FOLLOW, "brought")

    def _as_surveyed(self, path: str, use: Use) -> Look | None:
        left_behind, name = self._left_behind, os.fsencode(path)
        match left_behind.surveyed_as(path):
            case Was.NOTHING:
                return Look(name, Use.KEEP_LINK, "absent")
            case Was.DIRECTORY:
                if Use.READ in use and Use.MODULES not in use and (names := left_behind.names_in(path)) is not None:
                    return Look(name, Use.READ, "directory", pack_names(names))
                return Look(name, Use.FOLLOW, "directory")
        if not (named := left_behind.named(path)):
            return Look(name, Use.KEEP_LINK, "present") if left_behind.surveyed_as(path) is Was.FILE else None
        if Use.READ in use and named.fingerprint:
            return Look(name, Use.READ, "file", bytes.fromhex(named.fingerprint), size_bytes=named.size_bytes)
        return Look(name, Use.FOLLOW, "file", size_bytes=named.size_bytes, mtime_ns=named.mtime_ns % 2**63)
