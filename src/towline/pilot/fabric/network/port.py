"""Drives a port from Python, in a lower half as a rank does. See native/port/port.h.

Only for a process of its own that has no threads and no signal handlers.
"""

import ctypes
from ctypes import c_char_p, c_long, c_void_p

from towline.host.layouts import fabric as native
from towline.host.native import NATIVE_DIR

NAME_BYTES = native.PORT_NAME_BYTES


class PortError(Exception):
    pass


class Port:
    def __init__(self, command: bytes) -> None:
        self._shim = ctypes.CDLL(str(NATIVE_DIR / "libtowline-image.so"))
        self._shim.shim_half_start.restype, self._shim.shim_half_call.restype = c_void_p, c_long
        if not (address := self._shim.shim_half_start(command, c_long(len(command)))):
            raise PortError("towline-port does not start inside another process, which needs Linux 5.11")
        self._port = native.Port.from_address(address)
        if self._call(self._port.open):
            raise PortError(self.problem)
        self.name = bytes(self._port.name)

    @property
    def problem(self) -> str:
        return bytes(self._port.problem).partition(b"\0")[0].decode(errors="replace")

    def _call(self, function: int, *arguments: object) -> int:
        if (result := self._shim.shim_half_call(c_void_p(function), *arguments)) == native.HALF_HAS_DIED:
            raise PortError("the provider crashed")
        return int(result)

    def meet(self, name: bytes) -> int:
        """Returns the address of the port that has this name."""
        if self._call(self._port.meet, c_char_p(name), ctypes.byref(address := c_long())):
            raise PortError("it does not take another port's name")
        return address.value

    def send(self, address: int, packet: bytes) -> bool:
        """False: poll, and try again."""
        assert len(packet) <= self._port.packet_bytes
        ctypes.memmove(self._port.packet, packet, len(packet))
        return not self._call(self._port.send, c_long(address), c_long(len(packet)))

    def poll(self) -> list[bytes]:
        arrivals = self._port.arrivals[: self._call(self._port.poll)]
        return [ctypes.string_at(each.iov_base, each.iov_len) for each in arrivals]

    def close(self) -> None:
        self._call(self._port.close)
        self._shim.shim_half_drop()
