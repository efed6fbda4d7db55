"""Finds the shell scripts in the job's directory that are no inputs as they were submitted, for the success check."""

import asyncio
import contextlib
import heapq
import os
import stat

from towline.pilot.files.owner.looking import Looking
from towline.pilot.files.replica.replica import Replica
from towline.protocol.base import Refusal
from towline.shell.shells import SCRIPTS_SUFFIX, is_shell_script

_MOST_FILES = 500  # to look into
_FILES_AT_ONCE = 1000


async def made_scripts(replica: Replica, looking: Looking, most_bytes: int) -> list[str]:
    """Their texts. It prefers files whose name or mode suggests a script, and then the newest."""
    replica.drain()
    candidates = []
    for count, file_id in enumerate(list(replica.model.inodes)):
        if count % _FILES_AT_ONCE == 0:
            await asyncio.sleep(0)
        inode = replica.model.peek(file_id)
        if inode and inode.changed_ns and stat.S_ISREG(inode.mode) and 0 < inode.size <= most_bytes:
            name = os.fsdecode(inode.links[0][1])
            is_likely = bool(inode.mode & stat.S_IXUSR or SCRIPTS_SUFFIX.search(name))
            if not inode.is_nameless and (is_likely or inode.atime_ns != inode.btime_ns or replica.read_ns(file_id)):
                candidates.append((is_likely, inode.changed_ns, file_id, name))
    scripts = []
    for _, _, file_id, name in heapq.nlargest(_MOST_FILES, candidates):
        with contextlib.suppress(Refusal):  # it was delivered, and has been moved since
            if is_shell_script(name, text := (await looking.first_bytes(file_id)).decode(errors="replace")):
                scripts.append(text)
    return scripts
