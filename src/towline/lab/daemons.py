"""The product's daemons, each on a machine of its own, and started again when it exits as an init system would."""

import asyncio
import contextlib
import os
import random
import resource
import shutil
import signal
import socket
import subprocess
from collections.abc import Callable

from towline.host.services import Service
from towline.lab import linux
from towline.lab.disk_faults import DiskSwitch, flip_bits
from towline.lab.machines import Machines, freeze, processes_of, send_signal
from towline.lab.power import PowerSupply
from towline.lab.record import Recorder
from towline.net.sockets import split_address
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity

_RESTART_S = 1.0
_UNFLUSHED_S = 0.5  # before a power loss, the time in which only what is synced reaches the disk


class Daemon:
    def __init__(self, service: Service, machines: Machines, record: Recorder, bytes_s: float | None) -> None:
        self.service, self.name = service, service.name
        self.machine = machines.add(service.site, service.name, split_address(service.address)[0], bytes_s)
        self.pid: int | None = None
        self.unexpected_exits = 0
        self.log = machines.files.logs / f"{self.name}.log"
        self._machines, self._record = machines, record
        self._disk = machines.files.disk(service.site, service.name)
        self._old_disk = machines.files.lab / "old-disks" / service.name
        self._holds = 0  # faults that keep it down
        self._fulls = 0  # faults that fill its disk
        self._iops: list[float] = []  # of the faults that slow its disk
        self._outages = 0  # faults that fail its reads
        self._switch = DiskSwitch(machines.files.lab / "disk-faults" / service.name)
        self._killed = False
        self._power: PowerSupply | None = None
        self._meddling = asyncio.Lock()
        if service.kind == "coordinator":
            self._power = PowerSupply(self._disk, machines.files.lab / "synced" / service.name)
            with self._power.far:
                machines.watch(subprocess.Popen(self._power.command, stdin=self._power.far.fileno()))

    def start(self) -> None:
        if self.pid is not None or self._holds:
            return
        files, (kind, site, index) = self._machines.files, (self.service.kind, self.service.site, self.service.index)
        if kind == "gateway":
            shown = {files.entry(site): files.doors(site)}
        else:
            self._disk.mkdir(parents=True, exist_ok=True)
            shown = {self._disk: self._disk} | ({files.queue(site): files.queue(site)} if kind == "agent" else {})
        shown[self._switch.switch] = self._switch.switch
        arguments = self.service.command(self._machines.home)[1:]
        log_fd = self._open_log()
        try:
            identity = Identity(kind, str(index), site)
            prepare = self._power.plug_in if self._power else None
            self.pid = self._machines.run_python(
                self.machine, arguments, identity, shown, log_fd, self._exited, prepare, self._switch.environment
            )
        finally:
            os.close(log_fd)
        self._killed = False
        self._limit_writes()
        self._machines.on_daemon_started(self.machine, self.pid)
        if self.machine.freezes:
            send_signal([self.machine], signal.SIGSTOP)
        self._record.note("daemon started", daemon=self.name)

    def _open_log(self) -> int:
        file_fd = os.open(self.log, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        if self.service.kind != "store":
            return file_fd
        # Through a pipe, so that a server whose disk is full can still say so.
        read_fd, write_fd = os.pipe()
        loop = asyncio.get_running_loop()

        def copy() -> None:
            if not os.write(file_fd, os.read(read_fd, 1 << 16)):
                loop.remove_reader(read_fd)
                os.close(read_fd)
                os.close(file_fd)

        loop.add_reader(read_fd, copy)
        return write_fd

    def _exited(self, status: int) -> None:
        self.pid = None
        send_signal([self.machine], signal.SIGKILL)
        self.unexpected_exits += not (self._killed or self._outages)
        self._record.note("daemon exited", daemon=self.name, status=status, expected=self._killed or self._outages > 0)
        self._record.at(self._record.now_s + (0.0 if self._killed else _RESTART_S), self.start)

    @property
    def listens(self) -> bool:
        with linux.in_network(self.machine.port.namespace.fd), socket.socket() as sock:
            sock.settimeout(0.2)
            return sock.connect_ex(split_address(self.service.address)) == 0

    async def kill(self, lose_host: bool = False) -> Callable[[], None]:
        """Returns what lets it come back. With `lose_host`, its peers hear nothing, not even that it is gone."""

        def come_back() -> None:
            if lose_host:
                self.machine.port.plug()
            self._holds -= 1
            self.start()

        self._holds, self._killed = self._holds + 1, True
        if lose_host:
            self.machine.port.unplug()
        send_signal([self.machine], signal.SIGKILL)
        while self.pid is not None or processes_of([self.machine]):
            await asyncio.sleep(0.005)
        return come_back

    async def cut_power(self) -> Callable[[], None]:
        assert self._power
        async with self._meddling:
            thaw = freeze([self.machine])
            try:
                await self._power.arm()
            finally:
                thaw()
            await asyncio.sleep(_UNFLUSHED_S)
            come_back = await self.kill(lose_host=True)
            self._record.note("power lost", daemon=self.name, unsynced=await self._power.cut())
        return come_back

    async def wipe(self) -> Callable[[], None]:
        async with self._meddling:
            come_back = await self.kill()
            for entry in self._disk.glob("*"):  # the directory itself may be mounted on the site's nodes
                shutil.rmtree(
                    entry, ignore_errors=True
                ) if entry.is_dir() and not entry.is_symlink() else entry.unlink()
        return come_back

    def copy_disk(self) -> None:
        if not any(self._disk.glob("*")):
            raise Refusal(f"{self.name} has no disk")
        thaw = freeze([self.machine])
        try:
            shutil.rmtree(self._old_disk, ignore_errors=True)
            shutil.copytree(self._disk, self._old_disk, symlinks=True, ignore=_not_data)
        finally:
            thaw()

    async def rewind(self) -> Callable[[], None]:
        if not self._old_disk.exists():
            raise Refusal(f"{self.name} has no older disk yet: strike it with copy_disk first")
        come_back = await self.wipe()
        shutil.copytree(self._old_disk, self._disk, symlinks=True, dirs_exist_ok=True)
        return come_back

    async def damage_disk(self, luck: random.Random) -> Callable[[], None]:
        """Damages the disk while the daemon is down, or the daemon would go on from what it has in memory."""
        async with self._meddling:
            come_back = await self.kill()
            files = [str(path.relative_to(self._disk)) for path in flip_bits(self._disk, luck)]
            self._record.note("disk damaged", daemon=self.name, files=files[:20])
        return come_back

    def fail_reads(self) -> Callable[[], None]:
        def mend() -> None:
            self._outages -= 1
            self._switch.fail_reads(self._disk if self._outages else None)

        self._outages += 1
        self._switch.fail_reads(self._disk)
        return mend

    def slow_disk(self, iops: float) -> Callable[[], None]:
        def mend() -> None:
            self._iops.remove(iops)
            self._switch.limit_iops(min(self._iops, default=None))

        self._iops.append(iops)
        self._switch.limit_iops(min(self._iops))
        return mend

    def fill_disk(self) -> Callable[[], None]:
        def free() -> None:
            self._fulls -= 1
            self._limit_writes()

        self._fulls += 1
        self._limit_writes()
        return free

    def _limit_writes(self) -> None:
        """A limit of zero on the size of files fails every write, as a full disk does, and needs no privilege."""
        soft, hard = resource.getrlimit(resource.RLIMIT_FSIZE)
        for pid in processes_of([self.machine]):
            with contextlib.suppress(ProcessLookupError):
                resource.prlimit(pid, resource.RLIMIT_FSIZE, (0 if self._fulls else soft, hard))


def _not_data(directory: str, names: list[str]) -> list[str]:
    paths = {name: os.path.join(directory, name) for name in names}
    return [name for name, path in paths.items() if not (os.path.isfile(path) or os.path.isdir(path))]
