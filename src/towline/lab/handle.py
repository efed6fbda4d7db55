"""A running lab, as seen from outside it."""

import contextlib
import errno
import json
import os
import socket
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from towline.lab import control
from towline.lab.layout import Files
from towline.protocol.base import Refusal
from towline.protocol.lab import MAX_LINE_BYTES

_ANSWER_WITHIN_S = 120.0


class Lab:
    def __init__(self, home: Path) -> None:
        self.home = home.resolve()
        self.files = Files(self.home)

    def fault(self, kind: str, **fields: object) -> str:
        """`fields` are those of `control.Strike`. Returns what was hit."""
        try:
            strike = msgspec.convert({"kind": kind, **fields}, control.Strike)
        except msgspec.ValidationError as error:
            hint = f"; the kinds are {', '.join(control.STRIKE_KINDS)}" if kind not in control.STRIKE_KINDS else ""
            raise Refusal(f"that is no fault: {error}{hint}") from None
        return str(self.ask(strike, str))

    def heal(self) -> None:
        self.ask(control.Heal(), None)

    def state(self) -> control.LabState:
        state: control.LabState = self.ask(control.Look(), control.LabState)
        return state

    def events(self) -> list[dict[str, Any]]:
        """What the lab has done to pilots and daemons. It can still be read after `down`."""
        return [json.loads(line) for line in self.files.events.read_text().split("\n")[:-1]]

    def doorway(self, site: str, machine: str = "login", confined: bool = False) -> control.Doorway:
        doorway: control.Doorway = self.ask(
            control.Enter(site=site, machine=machine, confined=confined), control.Doorway
        )
        return doorway

    def prefix(self, site: str, machine: str = "login", confined: bool = False) -> list[str]:
        """Put before a command to run it on that machine. See `control.Enter`."""
        process = Path(f"/proc/{self.pid()}/root/proc/{self.doorway(site, machine, confined).pid}")
        kinds = {"net": "net", "uts": "uts", "mount": "mnt", "pid": "pid"}
        options = [f"--{option}={process}/ns/{kind}" for option, kind in kinds.items()]
        if not os.path.samefile(process / "ns/user", "/proc/self/ns/user"):
            options += [f"--user={process}/ns/user", "--preserve-credentials"]
        return ["nsenter", *options, f"--wd={process}/cwd" if confined else "--wd=.", "--"]

    def pid(self) -> int:
        with self._connection() as sock:
            pid: int = struct.unpack("3i", sock.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
            return pid

    def ask(self, request: control.Request, shape: Any) -> Any:
        with self._connection() as sock, sock.makefile("rb") as replies:
            try:
                sock.sendall(msgspec.json.encode(request) + b"\n")
                reply = msgspec.json.decode(replies.readline(MAX_LINE_BYTES), type=control.Reply)
            except (OSError, msgspec.DecodeError):
                raise Refusal(f"the lab did not answer; see {self.files.log}", "no_lab") from None
        if reply.error is not None:
            raise Refusal(reply.error)
        return msgspec.json.decode(reply.body, type=shape)

    @contextlib.contextmanager
    def _connection(self) -> Iterator[socket.socket]:
        with socket.socket(socket.AF_UNIX) as sock:
            sock.settimeout(_ANSWER_WITHIN_S)
            try:
                directory = os.open(self.files.lab, os.O_PATH)  # the whole path may be too long for a socket
                try:
                    sock.connect(f"/proc/self/fd/{directory}/control")
                finally:
                    os.close(directory)
            except OSError as error:
                cause = "" if error.errno in (errno.ENOENT, errno.ECONNREFUSED) else f" ({error.strerror})"
                raise Refusal(f"no lab is running in {self.home}{cause}", "no_lab") from None
            yield sock
