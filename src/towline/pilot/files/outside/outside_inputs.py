"""Checks that a file which the job reads from outside its directory is the same on every node and after every move."""

import asyncio
import os
import sys

from towline.host.fingerprint import fingerprint_now
from towline.pilot.contracts import NodeContext
from towline.pilot.files.coherence.exchange import Exchange
from towline.pilot.files.errors import readable
from towline.pilot.files.replica.changes import ReadOutside
from towline.protocol.jobs import WRITABLE_VARIABLE

# Software and settings, which differ between sites by design. Processes have this list too, and do not ask about them.
# One that starts with a slash is the start of a path, and any other is a part of one.
NOT_DATA = (
    *(b"/%b/" % top for top in b"dev proc sys run var etc usr opt bin sbin lib lib64".split()),
    *(b"lib/python", b"lib64/python", b"site-packages/", b"__pycache__/", b"pyvenv.cfg"),
)
_MOST_FILES = 100_000


def _fingerprint(path: bytes) -> bytes:
    return fingerprint_now(path)[:16]


def _is_data(path: bytes) -> bool:
    return not any(path.startswith(part) if part.startswith(b"/") else part in path for part in NOT_DATA)


class OutsideInputs:
    def __init__(self, context: NodeContext, exchange: Exchange) -> None:
        self._fail, self._exchange = context.fail, exchange
        self._not_compared = tuple(bytes(path.resolve()) + b"/" for path in (context.data_dir, context.cache_dir))
        self._not_compared += (os.fsencode(os.path.realpath(sys.prefix)) + b"/",)
        self._not_compared += tuple(
            os.fsencode(os.path.realpath(path)) + b"/" for path in context.launch.spec.site_software
        )
        self._home_settings = os.path.expanduser(b"~/.")
        self.fingerprints: dict[bytes, bytes] = {}  # by path; they roll back with the files
        self._under_way: dict[bytes, asyncio.Future[bytes]] = {}

    async def on_opened(self, real_path: bytes, given_path: bytes) -> None:
        """Checks a file under the path that the program gave, which may lead to different places at other sites."""
        path = os.path.normpath(given_path) if given_path.startswith(b"/") else real_path
        if (
            not _is_data(real_path)
            or (real_path + b"/").startswith(self._not_compared)
            or path.startswith(self._home_settings)
        ):
            return
        await self.check(real_path, path)

    async def check(self, real_path: bytes, path: bytes) -> None:
        if real_path not in self._under_way:
            self._under_way[real_path] = asyncio.ensure_future(asyncio.to_thread(_fingerprint, real_path))
            self._under_way[real_path].add_done_callback(lambda _: self._under_way.pop(real_path))
        read = ReadOutside(0, path, await asyncio.shield(self._under_way[real_path]))
        if path not in self.fingerprints:
            self._exchange.flush(read)
        self.compare(read)

    def compare(self, read: ReadOutside) -> None:
        if read.path not in self.fingerprints and len(self.fingerprints) >= _MOST_FILES:
            self._fail(
                f"the program has read more than {_MOST_FILES:,} files outside its directory, too many to compare"
                f" between nodes. The last was {readable(read.path)}. Link to their directory from the input directory,"
                f" or if they are the same everywhere, name it in --env {WRITABLE_VARIABLE}=DIR."
            )
        elif self.fingerprints.setdefault(read.path, read.fingerprint) != read.fingerprint:
            self._fail(
                f"{readable(read.path)}, which the program reads, differs between its nodes or has changed since it"
                " was first read, so the result would depend on where the ranks run. Link to it from the input"
                f" directory. If the difference does no harm, name its directory in --env {WRITABLE_VARIABLE}=DIR, or a"
                " program in --site-software PATH."
            )
