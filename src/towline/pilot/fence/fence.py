"""One incarnation's fence on one node, as the proxy holds it.

The proxy itself stays outside, so it must not act on a path of the job's as it stands: a link could lead it anywhere,
and a directory that it opens would give the process that gets it a way out. It opens such a path with `open`, or asks
`obstacle` first.
"""

import asyncio
import contextlib
import errno
import marshal
import os
import re
import socket
import stat
import subprocess
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path

from towline.host.descriptors import memfd_create
from towline.host.home import Home
from towline.pilot.directories import MEMORY_PATH, account_name
from towline.pilot.fence.plan import Access, Plan, make_users_folders, plan_for
from towline.pilot.run_directory import RunPath
from towline.protocol.jobs import WRITABLE_VARIABLE
from towline.protocol.orders import Launch
from towline.store.tree import MAX_LINKS

_SCRIPT = (sys.executable, "-I", "-S", str(Path(__file__).with_name("namespaces_main.py")))
_NAMESPACES = [f"/proc/self/ns/{kind}" for kind in ("user", "mnt", "ipc")]  # in the order in which they are entered
_QUEUES = MEMORY_PATH / account_name() / "queues"
_MARK = "fenced"  # in the run directory, for native/files/outside.c
_OF_A_PROCESS = re.compile(rb"/proc/\d+(?=/)")
_MAKE_WITHIN_S = 60.0
_TICK_S = 0.25
_MOST_TICKS_BETWEEN_LOOKS = 240


def python_environment() -> dict[str, str]:
    """All that one of the proxy's scripts needs. The rest of a pilot's variables may hold secrets."""
    return {name: os.environ[name] for name in ("LD_LIBRARY_PATH",) if name in os.environ}


class NoFence:
    """For a job that sees its node as the proxy does."""

    is_up = False
    entry: Sequence[str] = ()  # the start of a command that runs behind the fence
    entry_fds: Sequence[int] = ()  # which that command must inherit
    queues: bytes | None = None  # a directory that lists the job's POSIX message queues

    async def build(
        self, run_dir: RunPath, data_dir: Path, bundle: Path | None, network_dir: Path | None = None
    ) -> None:
        """Call it before any process starts. Raises OSError."""

    async def keep_current(self) -> None:
        """Hides the places that become private while the job runs. Raises OSError if it cannot."""

    def close(self) -> None:
        pass

    def on_node(self, path: bytes) -> bytes:
        """The path by which the proxy can look at one of the job's real paths. Only those in /dev/shm differ."""
        return path

    def open(self, path: bytes, flags: int) -> int:
        """Opens what a process of the job would find at this absolute path."""
        return os.open(path, flags, 0o666)

    def obstacle(self, path: str, *, follows: bool = True, lists: bool = False) -> Access | None:
        """The rule that keeps the job from what the node has at this path, if any does."""
        return None

    def may_read(self, path: bytes) -> bool:
        """Whether the proxy may read the path for the job."""
        return True

    def may_write(self, path: bytes) -> bool:
        return True

    def is_of_another_process(self, real_path: bytes) -> bool:
        """Whether it is a file in /proc about a process that is not the job's."""
        return False

    def system_v_table(self, kind: str) -> bytes:
        """The text of a table in /proc/sysvipc, as the job sees it."""
        with contextlib.suppress(FileNotFoundError):
            return Path("/proc/sysvipc", kind).read_bytes()
        return b""

    def namespace(self, name: str) -> bytes | None:
        """What /proc/PID/NAME reads as for the job's processes, if that differs from the proxy's own."""
        return None


class Fence(NoFence):
    is_up = True

    def __init__(self, home: Home, site: str, user: str, kept_writable: list[str] | None = None) -> None:
        self._home, self._site, self._user, self._kept_writable = home, site, user, kept_writable
        self._plan = Plan()
        self._laid = Plan()  # only the rules that have a mount. A place that did not exist yet has none
        self._own: Mapping[Path, Access] = {}
        self._planned_from = self._settings()
        self._fds: dict[str, int] = {}  # by the paths at which they were opened inside

    async def build(
        self, run_dir: RunPath, data_dir: Path, bundle: Path | None, network_dir: Path | None = None
    ) -> None:
        (run_dir / _MARK).touch()
        own = {run_dir.unchecked: Access.WRITE, data_dir: Access.READ, data_dir / "files": Access.WRITE}
        own |= {network_dir: Access.WRITE} if network_dir else {}
        await self.make(own | ({bundle: Access.READ} if bundle else {}))

    async def make(self, own: Mapping[Path, Access]) -> None:
        self._own = own
        await asyncio.to_thread(make_users_folders, self._home, self._site, self._user)
        self._plan = await self._plan_anew()
        changes = self._plan.changes()
        self._laid.rules |= {path: Access(access) for path, access in changes}
        ours, theirs = socket.socketpair()
        with ours, theirs, open(memfd_create("plan"), "w+b", buffering=0) as plan:
            plan.write(marshal.dumps((changes, self._plan.links, str(_QUEUES))))
            socket.send_fds(ours, [b"."], [plan.fileno()])
            if problem := await asyncio.to_thread(_run_script, ["make"], theirs.fileno()):
                raise OSError(f"the job's fence could not be made: {problem}")
            paths, fds, _, _ = socket.recv_fds(ours, 4096, 16)
        for fd in fds:
            os.set_inheritable(fd, False)
        self._fds = dict(zip(marshal.loads(paths), fds, strict=True))
        self.entry_fds = [self._fds[path] for path in _NAMESPACES]
        self.entry = [*_SCRIPT, "enter", ",".join(map(str, self.entry_fds))]
        self.queues = self.on_node(bytes(_QUEUES))

    def _settings(self) -> tuple[object, ...]:
        return self._home.deployment, self._home.other_homes

    async def _plan_anew(self) -> Plan:
        self._planned_from = self._settings()
        return await asyncio.to_thread(plan_for, self._home, self._site, self._user, self._own, self._kept_writable)

    async def keep_current(self) -> None:
        """A new place is often made a little after the edit that names it, so it looks more often after an edit."""
        ticks = _MOST_TICKS_BETWEEN_LOOKS // 10
        while True:
            for _ in range(ticks):
                await asyncio.sleep(_TICK_S)
                if self._planned_from != self._settings():
                    ticks = 0
                    break
            ticks = min(ticks + ticks // 4 + 1, _MOST_TICKS_BETWEEN_LOOKS)
            await self.hide_new_places()

    async def hide_new_places(self) -> None:
        more = await asyncio.to_thread((await self._plan_anew()).beyond, self._laid)
        if not (changes := more.changes()):
            return
        self._plan.add(more)  # first, or what is hidden would pass as absent for a moment
        self._laid.add(more)
        with open(memfd_create("plan"), "w+b", buffering=0) as plan:
            plan.write(marshal.dumps((changes, more.links, closed := self._fds["closed"])))
            words = ["cover", ",".join(map(str, self.entry_fds))]
            if problem := await asyncio.to_thread(_run_script, words, plan.fileno(), [*self.entry_fds, closed]):
                raise OSError(f"the job's fence could not hide a new private place: {problem}")

    def close(self) -> None:
        while self._fds:
            os.close(self._fds.popitem()[1])

    def on_node(self, path: bytes) -> bytes:
        if not (path + b"/").startswith(bytes(MEMORY_PATH) + b"/"):
            return path
        return b"/proc/self/fd/%d%b" % (self._fds.get("/", -1), path)

    def open(self, path: bytes, flags: int) -> int:
        """It follows links itself, since the kernel would start an absolute one at the proxy's root."""
        names, links = [name for name in path.split(b"/") if name], 0
        with contextlib.ExitStack() as stack:
            way = [(b"", self._fds["/"])]
            while names:
                name, at = names.pop(0), way[-1][1]
                if name in (b".", b".."):
                    del way[max(1, len(way) - (name == b"..")) :]
                elif links and len(way) == 1 and name == b"proc":  # where the proxy may read much that the job may not
                    raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), path)
                elif _is_link(name, at):
                    if (links := links + 1) > MAX_LINKS or (way[1:2] and way[1][0] == b"proc"):
                        raise OSError(errno.ELOOP, os.strerror(errno.ELOOP), path)
                    text = os.readlink(name, dir_fd=at)
                    names[:0] = filter(None, text.split(b"/"))
                    way = way[:1] if text.startswith(b"/") else way
                elif names:
                    way.append((name, os.open(name, os.O_PATH | os.O_NOFOLLOW | os.O_DIRECTORY, dir_fd=at)))
                    stack.callback(os.close, way[-1][1])
                else:
                    return os.open(name, flags | os.O_NOFOLLOW, 0o666, dir_fd=at)
            return os.open(b".", flags, dir_fd=way[-1][1])

    def obstacle(self, path: str, *, follows: bool = True, lists: bool = False) -> Access | None:
        return self._plan.obstacle(path, follows=follows, lists=lists)

    def may_read(self, path: bytes) -> bool:
        return not (self.obstacle(os.fsdecode(path), lists=True) or os.path.realpath(path).startswith(b"/proc/"))

    def may_write(self, path: bytes) -> bool:
        access = self._plan.access(os.path.realpath(os.fsdecode(path)))
        return access is Access.FRESH or (access is Access.WRITE and self.may_read(path))

    def is_of_another_process(self, real_path: bytes) -> bool:
        if not (process := _OF_A_PROCESS.match(real_path)):
            return False
        try:
            return os.readlink(process[0] + b"/ns/user") != self.namespace("ns/user")
        except OSError as error:
            return error.errno == errno.EACCES

    def system_v_table(self, kind: str) -> bytes:
        fd, text = self._fds.get(f"/proc/sysvipc/{kind}"), b""
        while fd is not None and (more := os.pread(fd, 1 << 16, len(text))):
            text += more
        return text

    def namespace(self, name: str) -> bytes | None:
        fd = self._fds.get(f"/proc/self/{name}")
        return None if fd is None else os.readlink(b"/proc/self/fd/%d" % fd)


def _is_link(name: bytes, directory: int) -> bool:
    try:
        return stat.S_ISLNK(os.lstat(name, dir_fd=directory).st_mode)
    except FileNotFoundError:
        return False


def _run_script(words: list[str], stdin: int = subprocess.DEVNULL, fds: Sequence[int] = ()) -> str:
    """Returns what went wrong, if anything did. A session of its own keeps it from signals for the pilot's."""
    try:
        done = subprocess.run(
            [*_SCRIPT, *words],
            stdin=stdin,
            pass_fds=fds,
            stderr=subprocess.PIPE,
            env=python_environment(),
            start_new_session=True,
            timeout=_MAKE_WITHIN_S,
        )
    except subprocess.TimeoutExpired:
        return "a file system did not answer"
    last_line = done.stderr.decode(errors="replace").strip().rpartition("\n")[2]
    return (last_line or f"its script ended with status {done.returncode}") if done.returncode else ""


def fence_for(home: Home, launch: Launch, node: int) -> NoFence:
    if not launch.is_fenced:
        return NoFence()
    named = [path for path in launch.spec.env.get(WRITABLE_VARIABLE, "").split(":") if path.startswith("/")]
    return Fence(home, launch.nodes[node].endpoint.site, launch.user, named if launch.predates_fence else None)


async def why_no_fence() -> str:
    """Empty if this node allows the namespaces."""
    return await asyncio.to_thread(_run_script, ["try"])
