"""The lab's machines. Each is a network namespace, and its processes are whatever runs in that namespace.

The lab is the first process of its own PID namespace, so /proc shows nothing but its own, and it reaps all orphans.
"""

import asyncio
import contextlib
import itertools
import os
import signal
import socket
import subprocess
import sys
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path

from towline.host.home import Home
from towline.lab import linux
from towline.lab.layout import Files, Plan
from towline.lab.network import Port, Wan
from towline.lab.view import View, software_paths
from towline.pilot.directories import MEMORY_PATH, NETWORKS
from towline.protocol.identity import Identity
from towline.protocol.lab import SITE_FILES_VARIABLE

OnExit = Callable[[int], object]
_NOT_INHERITED = ("TMPDIR", "TOWLINE_HOME", "XDG_RUNTIME_DIR")


@dataclass(eq=False)
class Machine:
    site: str
    name: str
    port: Port
    tmp: Path | None = None
    freezes: int = 0


def processes_of(machines: Iterable[Machine]) -> list[int]:
    """Oldest first, unless the pids have wrapped."""
    wanted = {os.fstat(machine.port.namespace.fd).st_ino for machine in machines}
    found = []
    for pid in sorted(int(name) for name in os.listdir("/proc") if name.isdecimal()):
        with contextlib.suppress(OSError):
            if os.stat(f"/proc/{pid}/ns/net").st_ino in wanted:
                found.append(pid)
    return found


def send_signal(machines: list[Machine], signum: int) -> None:
    """Signals every process. A signal that kills or stops is also sent to processes that are forked meanwhile."""
    reached: set[int] = set()
    while fresh := [pid for pid in processes_of(machines) if pid not in reached]:
        for pid in fresh:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signum)
        if signum not in (signal.SIGKILL, signal.SIGSTOP):
            return
        reached.update(fresh)


def freeze(machines: list[Machine]) -> Callable[[], None]:
    """Returns what thaws them, unless another freeze still holds."""

    def thaw() -> None:
        for machine in machines:
            machine.freezes -= 1
        send_signal([machine for machine in machines if not machine.freezes], signal.SIGCONT)

    for machine in machines:
        machine.freezes += 1
    send_signal(machines, signal.SIGSTOP)
    return thaw


class Machines:
    def __init__(self, home: Home, plan: Plan) -> None:
        self.home, self.files = home, Files(home.path)
        self.wan = Wan(plan)
        self._software = software_paths(plan.options.shared)
        self._shown_to_all = {
            Path("/etc/hosts"): self.files.hosts,
            MEMORY_PATH / f"towline-{os.getuid()}" / "cores": Path(plan.core_locks),
            MEMORY_PATH / f"towline-{os.getuid()}" / NETWORKS: self.files.lab / NETWORKS,
        }
        (self.files.lab / NETWORKS).mkdir(exist_ok=True)
        linux.mount("tmpfs", self.files.lab / NETWORKS)  # through it the `shm` provider joins a site's nodes
        self._children: dict[int, tuple[subprocess.Popen[bytes], OnExit | None]] = {}
        self.by_name: dict[str, Machine] = {}
        self.on_daemon_started: Callable[[Machine, int], None] = lambda machine, pid: None
        self._serials = itertools.count()
        self._host_files = os.open("/", os.O_PATH)  # store servers deliver there
        self.files.hosts.write_text("127.0.0.1 localhost\n")
        asyncio.get_running_loop().add_signal_handler(signal.SIGCHLD, self._reap)
        # Building many machines at once ends more tools than the loop can note, and one SIGCHLD reaps them all.
        signal.set_wakeup_fd(signal.set_wakeup_fd(-1), warn_on_full_buffer=False)

    def add(self, site: str, name: str, address: str, bytes_s: float | None = None) -> Machine:
        port = next((each.port for each in self.by_name.values() if each.port.address == address), None)
        machine = self.by_name[name] = Machine(site, name, port or self.wan.attach(site, address))
        if bytes_s:
            machine.port.limit(bytes_s)
        with self.files.hosts.open("a") as hosts:
            hosts.write(f"{address} {name}\n")
        return machine

    def run_python(
        self,
        machine: Machine,
        arguments: list[str],
        identity: Identity,
        shown: dict[Path, Path],
        log_fd: int,
        on_exit: OnExit,
        prepare: Callable[[], None] | None = None,
        environment: Mapping[str, str] = {},
    ) -> int:
        """Of the home directory it sees the deployment, its own credential, and `shown`."""
        own = {path: path for path in (self.home.file, self.home.authority, self.home.credential(identity))}
        command = [sys.executable, "-P", *arguments]
        if identity.role == "store":
            environment = {**environment, SITE_FILES_VARIABLE: str(self._host_files)}
        return self.run(machine, command, own | shown, log_fd, on_exit, prepare, environment)

    def run(
        self,
        machine: Machine,
        command: list[str],
        shown: dict[Path, Path] | None,
        log_fd: int = subprocess.DEVNULL,
        on_exit: OnExit | None = None,
        prepare: Callable[[], None] | None = None,
        environment: Mapping[str, str] = {},
    ) -> int:
        """With `shown` None, the command sees the host's whole file system."""
        if machine.tmp is None:
            machine.tmp = self.files.scratch / f"{machine.name}.{next(self._serials)}"
            (machine.tmp / machine.site).mkdir(parents=True)
        view = View(self.home.path, machine.tmp, self._software, self._shown_to_all | (shown or {}))

        def move_in() -> None:
            linux.unshare(linux.NEW_HOSTNAME | (0 if shown is None else linux.NEW_IPC))
            socket.sethostname(machine.name)
            if prepare:
                prepare()
            if shown is not None:
                try:
                    view.enter()
                except OSError as error:
                    os.write(2, f"the lab cannot lay out this machine's files: {error}\n".encode())
                    os._exit(1)
                linux.drop_privileges([*view.software, *view.shown])

        with linux.in_network(machine.port.namespace.fd):
            child = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log_fd,
                stderr=log_fd,
                env={name: value for name, value in os.environ.items() if name not in _NOT_INHERITED} | {**environment},
                pass_fds=[self._host_files] if SITE_FILES_VARIABLE in environment else [],
                start_new_session=True,
                preexec_fn=move_in,
            )
        self.watch(child, on_exit)
        return child.pid

    def watch(self, child: subprocess.Popen[bytes], on_exit: OnExit | None = None) -> None:
        self._children[child.pid] = (child, on_exit)

    def clear_tmp(self, machine: Machine) -> None:
        if machine.tmp:
            remove = 'rm -rf -- "$0" || { chmod -R u+rwX -- "$0"; rm -rf -- "$0"; }'
            self.watch(subprocess.Popen(["sh", "-c", remove, machine.tmp], stderr=subprocess.DEVNULL))
            machine.tmp = None

    def _reap(self) -> None:
        with contextlib.suppress(ChildProcessError):
            while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                if ended[0] in self._children:
                    child, on_exit = self._children.pop(ended[0])
                    child.returncode = os.waitstatus_to_exitcode(ended[1])
                    if on_exit:
                        asyncio.get_running_loop().call_soon(on_exit, child.returncode)
