"""The file `network.RANK`. native/fabric/transport/network.h explains the fields."""

import ctypes
import enum
import fcntl
import mmap
import os
import secrets
import struct

from towline.host.layouts import fabric as native
from towline.host.layouts import packer
from towline.pilot.fabric.network.port import NAME_BYTES
from towline.pilot.fabric.router.node_file import Mailbox
from towline.pilot.run_directory import RunPath
from towline.protocol.base import Record

PACKET = packer(native.Packet, "secret sent received epoch sender length kind heard")
_LOCK = struct.Struct("hhqqi4x")
_Name = ctypes.c_ubyte * NAME_BYTES


class PortState(enum.IntEnum):
    UNUSED, OPENING, OPEN, FAILED = native.PORT_UNUSED, native.PORT_OPENING, native.PORT_OPEN, native.PORT_FAILED


class Link(native.Link):
    @property
    def is_unconfirmed(self) -> bool:
        return bool(self.confirmed < self.sent and not self.has_gone)


class Contact(Record):
    """All that another rank needs to send to a rank's port."""

    name: bytes
    secret: int


class RankFile:
    def __init__(self, run_dir: RunPath, rank: int, mailbox: Mailbox, command: bytes) -> None:
        self.mailbox = mailbox
        self._path, self.drained = run_dir / f"network.{rank}", run_dir / f"drained.{rank}"
        with open(self._path.open(os.O_RDWR | os.O_CREAT | os.O_EXCL), "r+b") as file:
            file.write(bytes(native.NetworkFile(secret=secrets.randbits(64))) + command)
            file.flush()
            self.shared = native.NetworkFile.from_buffer(mmap.mmap(file.fileno(), 0))
        self.links: dict[int, Link] = {}  # by peer

    @property
    def contact(self) -> Contact:
        return Contact(name=bytes(self.shared.name), secret=self.shared.secret)

    @property
    def problem(self) -> str:
        return bytes(self.shared.problem).partition(b"\0")[0].decode(errors="replace")

    def link_to(self, peer: int, contact: Contact, *, greets: bool) -> None:
        link = self.links.get(peer) or Link.from_buffer(self.shared.links[len(self.links)])
        link.peer, link.secret, link.name = peer, contact.secret, _Name.from_buffer_copy(contact.name)
        link.greets |= greets
        self.links[peer] = link
        self.shared.link_count = len(self.links)
        self.give_orders()

    def give_orders(self) -> None:
        self.shared.orders += 1

    def holder(self) -> int | None:
        """The process that has the port. None before it begins to open that, and after its end."""
        fd = self._path.open(os.O_RDONLY)
        try:
            kind, *_ = _LOCK.unpack(fcntl.fcntl(fd, fcntl.F_GETLK, _LOCK.pack(fcntl.F_RDLCK, 0, 0, 0, 0)))
        finally:
            os.close(fd)
        return None if kind == fcntl.F_UNLCK else int(self.shared.pid)

    def make_drained(self) -> None:
        """The rank only fills it, since growing a file beyond its `ulimit -f` would kill it."""
        self.drained.unlink(missing_ok=True)
        with open(self.drained.open(os.O_WRONLY | os.O_CREAT | os.O_EXCL), "wb") as file:
            if self.shared.unread_bytes:
                os.posix_fallocate(file.fileno(), 0, self.shared.unread_bytes)

    def read_drained(self) -> bytes:
        return self.drained.read_bytes()
