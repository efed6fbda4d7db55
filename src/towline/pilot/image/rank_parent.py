"""The proxy's end of rank_parent_main.py."""

import asyncio
import errno
import marshal
import os
import resource
import signal
import socket
import subprocess
import sys
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

from towline.host.descriptors import memfd_create
from towline.pilot.fence.fence import NoFence, python_environment
from towline.pilot.image import limits
from towline.pilot.process import layout
from towline.pilot.run_directory import RunPath
from towline.protocol.settings import ProcessSettings


def _soft_limits(settings: ProcessSettings | None, stack_bytes: int | None) -> dict[int, int]:
    wanted = dict(settings.soft_limits) if settings else {}
    if stack_bytes is not None:
        wanted[resource.RLIMIT_STACK] = stack_bytes
    if 0 <= wanted.get(resource.RLIMIT_NOFILE, -1) <= layout.RUN_DIR_FD:
        wanted[resource.RLIMIT_NOFILE] = layout.RUN_DIR_FD + 1
    limits.check_node_allows(wanted)
    return {limit: limits.allowed(limit, soft) for limit, soft in wanted.items()}


class RankParent:
    """`on_lost` is called if the rank parent dies before `close`. The processes that it started die with it."""

    def __init__(self, run_dir: RunPath, fence: NoFence, on_lost: Callable[[], None]) -> None:
        self._run_dir = run_dir
        self._on_lost = on_lost
        self._loop = asyncio.get_running_loop()
        self._one_spawn = asyncio.Lock()
        self._spawn_counts: asyncio.Future[tuple[int, int]] | None = None
        self._endings: dict[int, asyncio.Future[int]] = {}
        self._channel, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        with theirs:
            self._process = subprocess.Popen(
                [*fence.entry, sys.executable, "-I", "-S", str(Path(__file__).with_name("rank_parent_main.py"))],
                stdin=theirs.fileno(),
                stdout=subprocess.DEVNULL,
                cwd="/",
                env=python_environment(),
                pass_fds=fence.entry_fds,
                start_new_session=True,
            )
        self.pid = self._process.pid
        self._channel.setblocking(False)
        self._loop.add_reader(self._channel.fileno(), self.catch_up)

    async def spawn(
        self,
        executable: str,
        argv: Sequence[str],
        env: Mapping[str, str],
        cwd: Path,
        stdio: Sequence[int],
        stack_bytes: int | None = None,
        *,
        settings: ProcessSettings | None = None,
    ) -> tuple[int, asyncio.Future[int]]:
        """Returns the pid, and its exit status to come: minus the signal if one kills it."""
        if any("\0" in text for text in (*argv, *env, *env.values())) or any("=" in name or not name for name in env):
            raise ValueError("an argument or variable holds a null character, or a variable's name is not valid")
        request = {
            "executable": os.fsencode(executable),
            "argv": [os.fsencode(word) for word in argv],
            "env": {os.fsencode(name): os.fsencode(value) for name, value in env.items()},
            "cwd": bytes(cwd),
            "run_dir": bytes(self._run_dir.unchecked),
            "run_dir_fd": layout.RUN_DIR_FD,
            "soft_limits": _soft_limits(settings, stack_bytes),
            "umask": settings.umask if settings else None,
            "ignored": [int(number) for number in layout.SHIELDED],
        }
        async with self._one_spawn:
            if self._spawn_counts:  # the answer to a spawn that was cancelled may be outstanding
                await asyncio.shield(self._spawn_counts)
            with open(memfd_create("request"), "wb") as file:
                file.write(marshal.dumps(request))
                file.flush()
                socket.send_fds(self._channel, [b"."], [file.fileno(), *stdio])
            self._spawn_counts = self._loop.create_future()
            pid, error = await asyncio.shield(self._spawn_counts)
            self._endings = {each: ending for each, ending in self._endings.items() if each == pid or not ending.done()}
            if error:
                raise OSError(error, os.strerror(error), executable)
            return pid, self._endings[pid]

    def ending_of(self, pid: int) -> asyncio.Future[int]:
        """For a child that another has forked. Make sure afterwards that it lives, and is still the rank parent's."""
        self._endings[pid] = self._loop.create_future()
        return self._endings[pid]

    def catch_up(self) -> None:
        """Takes in what the rank parent has reported."""
        while self._channel.fileno() >= 0:
            try:
                packet = self._channel.recv(256)
            except BlockingIOError:
                return
            except ConnectionError:
                packet = b""
            if not packet:
                self._hang_up()
                self._on_lost()
                return
            event, pid, number = marshal.loads(packet)
            if event == "spawned" and self._spawn_counts:
                self._endings[pid] = self._loop.create_future()
                self._spawn_counts.set_result((pid, number))
            elif (ending := self._endings.get(pid)) and not ending.done():
                status = os.waitstatus_to_exitcode(number)
                ending.set_result(status if status >= 0 else -layout.program_signal(-status))

    def _hang_up(self) -> None:
        if self._channel.fileno() >= 0:
            self._loop.remove_reader(self._channel.fileno())
            self._channel.close()
        if self._spawn_counts and not self._spawn_counts.done():
            self._spawn_counts.set_result((0, errno.ECHILD))
        for ending in self._endings.values():
            if not ending.done():
                ending.set_result(-signal.SIGKILL)

    async def close(self) -> None:
        """Returns once every process below the rank parent is dead."""
        self._hang_up()
        self._process.send_signal(signal.SIGCONT)
        while self._process.poll() is None:
            await asyncio.sleep(0.002)
