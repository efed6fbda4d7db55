"""What must hold before a job uses a file that it did not bring and that the site has.

It must be the submitter's file, if they had one. And it must be the same on every node and after every move. What
differs between sites by design is exempt: whatever describes the machine, a site's compilers and the files of its own
programs, and all that the job has left to the sites.
"""

import asyncio
import contextlib
import os
import re
from collections.abc import Iterable
from pathlib import Path

from towline.host.elf import ELF_MAGIC, is_elf
from towline.host.fingerprint import fingerprint_now
from towline.pilot.software.left_behind import Replaced, Was, is_of_the_machine
from towline.pilot.software.view import Found, JobFiles, View
from towline.protocol.levels import Since
from towline.protocol.orders import Launch
from towline.protocol.software import LIBC_DATA, MACHINES_COMMAND, SITES_COMMAND, SITES_TOOL, SYSTEM_PATH, TOOLS_HELPER

_SOFTWARE = re.compile(r"/(usr|etc|s?bin|lib\w*)/")
# The system's settings, and what a site's profile reads to set a login shell up.
_SITES_SETTINGS = re.compile(r"/etc/|/usr/(local/)?(share/|lib\w*/)?(lmod|[mM]odules|modulefiles|bash-completion|zsh)/")


def _matches(names: Iterable[str], *patterns: re.Pattern[str]) -> bool:
    return any(pattern.fullmatch(name) for name in names for pattern in patterns)


class SitesFiles:
    """Its methods raise CannotShow, or fail the job themselves. `own` is False for a site's program."""

    def __init__(self, view: View, job: JobFiles, launch: Launch) -> None:
        self._view, self._left_behind, self._job = view, view.left_behind, job
        self._is_strict = launch.level >= Since.CHECKED_SITE_FILES
        self._checks_replaced, self._submitted_at = launch.level >= Since.NO_DROPPED_WRITES, launch.submitted_at

    async def check_read(self, found: Found, *, own: bool) -> None:
        if not self._is_checked(found):
            return
        path, left_behind, has_own_system = found.shown, self._left_behind, self._view.has_own_system
        is_installed = left_behind.is_in_sites_installation(path)
        is_sites_software = self._is_systems(found, own=own) or (is_installed and not (own and has_own_system))
        is_sites_setting = left_behind.sites_setting(path, own=own) and not self._view.is_withheld(path)
        if left_behind.is_exact and not is_sites_setting and (left_behind.named(path) or not is_sites_software):
            await self._require_submitters(found)
        if own:
            is_data = has_own_system or self._is_strict
        else:
            is_watched = has_own_system or left_behind.knows_commands or self._is_users(path)
            is_data = is_watched and not (_SOFTWARE.match(path) or is_installed)
        if is_data and not self._is_code(found):
            await self._job.compare_between_nodes(os.fsencode(found.real))

    def _is_systems(self, found: Found, *, own: bool) -> bool:
        """Whether the site's file will do though the submitter had one. The job's software needs its own data."""
        path = found.shown
        if not self._left_behind.knows_commands:
            return bool(SYSTEM_PATH.match(path))
        if not (own and self._view.has_own_system):
            return bool(_SOFTWARE.match(path))
        # A process opens a program before it runs it, and `check_program` then judges that.
        return bool(_SITES_SETTINGS.match(path) or (SYSTEM_PATH.match(path) and self._is_code(found)))

    async def check_program(self, found: Found, called: str) -> None:
        """`called` is the last part of the path that the process gave, which may be the name of a link."""
        await self._require_not_replaced(found)
        if not self._is_checked(found):
            return
        path, name, left_behind = found.shown, os.path.basename(found.shown), self._left_behind
        is_any_sites = SYSTEM_PATH.match(path) or SITES_COMMAND.fullmatch(name) or left_behind.is_searched_by_site(path)
        if not self._view.has_own_system:
            if not (is_any_sites or left_behind.is_in_sites_installation(path)) and self._is_users(path):
                await self._job.compare_between_nodes(os.fsencode(found.real))
            return
        is_personal = left_behind.is_in_home(path) or name.startswith("python")
        if not is_any_sites and (is_personal or not left_behind.is_in_sites_installation(path)):
            await self._require_submitters(found)
        is_compared = self._is_strict and (SITES_TOOL.fullmatch(name) or not is_any_sites)
        if left_behind.knows_commands:
            is_tool = _matches((name, called), SITES_TOOL, TOOLS_HELPER)
            is_command = not is_tool and not _matches((name, called), SITES_COMMAND, MACHINES_COMMAND)
            if is_command:
                await left_behind.require_same_build(path, found.real, called)
            is_compared = is_compared or is_tool or is_command
        if is_compared:
            await self._job.compare_between_nodes(os.fsencode(found.real))

    async def check_library(self, found: Found, *, own: bool) -> None:
        await self._require_not_replaced(found)
        if own and self._view.has_own_system and self._is_checked(found) and not SYSTEM_PATH.match(found.shown):
            await self._require_submitters(found)

    async def _require_not_replaced(self, found: Found) -> None:
        """Below TOWLINE_WRITABLE a write goes to the site's file, but the loader is given the brought binary."""
        if not (self._checks_replaced and self._view.covers_writable(found)):
            return
        with contextlib.suppress(OSError):  # the site has no such file
            if os.stat(found.shown).st_ctime > self._submitted_at and is_elf(Path(found.real)):
                sites, brought = os.fsencode(found.shown), os.fsencode(found.real)
                if await asyncio.to_thread(lambda: fingerprint_now(sites) != fingerprint_now(brought)):
                    raise Replaced(found.shown, self._left_behind.site)

    def _is_users(self, path: str) -> bool:
        return not SYSTEM_PATH.match(path) and self._left_behind.is_watched(path)

    def _is_checked(self, found: Found) -> bool:
        path = found.shown
        if found.where != "site" or not self._left_behind.is_surveyed or self._view.is_left_to_site(path):
            return False
        is_machines = is_of_the_machine(path) or LIBC_DATA.fullmatch(path) or path.startswith("/dev/")
        return not is_machines and os.path.isfile(found.real) and os.access(found.real, os.R_OK)

    async def _require_submitters(self, found: Found) -> None:
        path, left_behind = found.shown, self._left_behind
        if not left_behind.is_exact or left_behind.is_searched_by_site(path):
            return
        if left_behind.named(path) or self._view.was(path, own=True) is not Was.NOTHING:
            await left_behind.require_same(path, found.real)

    def _is_code(self, found: Found) -> bool:
        """Data often has a mode that lets it be executed, so the content decides."""
        if not self._is_strict:
            return os.access(found.real, os.X_OK) or ".so." in f"{os.path.basename(found.shown)}."
        with open(found.real, "rb") as file:
            return file.read(len(ELF_MAGIC)).startswith((ELF_MAGIC, b"#!"))
