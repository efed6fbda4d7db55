"""Decides about a path that leads behind the job's fence. What is hidden there must never pass as "not found"."""

import errno
import os
import re

from towline.host.private_places import account_homes
from towline.pilot.fence import NoFence
from towline.pilot.fence.plan import Access
from towline.pilot.software.left_behind import Hidden, LeftBehind, is_of_the_machine
from towline.protocol.looks import Use
from towline.protocol.software import CACHES_FOLDER, KEYS_PATH, LOGIN_FILE, SECRET_PATH

_TOOLS_SETTING = re.compile(r"\.(gitconfig|history|cshdirs|config/git(/.*)?|(X|ICE)authority|conda/environments\.txt)")


class HiddenPlaces:
    def __init__(self, fence: NoFence, left_behind: LeftBehind) -> None:
        self._fence, self._left_behind = fence, left_behind
        self._homes = account_homes() if fence.is_up else set()

    def judge(self, path: str, use: Use, *, is_wanted: bool = False) -> str | None:
        """Raises PermissionError or Hidden, or returns a directory for which the process needs a stand-in, or None.

        With a stand-in it can go on to a path below, or try to make a file, and each of those is judged in its turn.
        `is_wanted`: the job has named the place as the site's, so it counts on it even if nothing is there yet.
        """
        obstacle = self._fence.obstacle(path, follows=Use.KEEP_LINK not in use, lists=Use.READ in use)
        if obstacle is None:
            return None
        exists = os.path.lexists(path)
        if obstacle is Access.FRESH:  # the job's own /dev/shm is in the place of the node's
            if exists and not (is_of_the_machine(path) or os.path.lexists(self._fence.on_node(os.fsencode(path)))):
                raise Hidden(path, self._left_behind.site)
            return None
        if CACHES_FOLDER.fullmatch(path) and Use.READ not in use:
            return path
        if obstacle is Access.SEALED or KEYS_PATH.search(path) or (exists and self._is_the_accounts_setting(path)):
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES))
        if os.path.isdir(path) and Use.READ not in use:
            return path
        if exists or is_wanted:
            raise Hidden(path, self._left_behind.site)
        parent = os.path.dirname(path)
        lacks_parent = (os.path.isdir(parent) or CACHES_FOLDER.fullmatch(parent)) and self._fence.obstacle(parent)
        return parent if lacks_parent else None

    def _is_the_accounts_setting(self, path: str) -> bool:
        """Whether it is a secret, or a setting of the account's shell or tools, which programs do without.

        Any other file may change the job's results. So may one of these, if it lies in the submitter's own home.
        """
        name = next((path.removeprefix(f"{home}/") for home in self._homes if path.startswith(f"{home}/.")), "")
        if is_of_the_machine(path) or LOGIN_FILE.fullmatch(name) or name == ".gitconfig":
            return True
        is_known = SECRET_PATH.search(f"/{name}") or _TOOLS_SETTING.fullmatch(name)
        return bool(is_known) and not self._left_behind.is_in_home(path)
