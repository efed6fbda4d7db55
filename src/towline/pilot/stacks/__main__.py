"""The unwinder. It is a process of its own, so that a large or damaged binary cannot stall or end the proxy.

It reads list[Stopped] from stdin, and writes a list[Unwound] for each. It lets the processes go before it looks up
any name, since that is the slow part.
"""

import bisect
import contextlib
import functools
import itertools
import os
import re
import socket
import struct
import sys
from collections.abc import Iterator
from typing import NamedTuple

import drgn
import msgspec

from towline.host.elf import GLIBC, read_linkage
from towline.pilot.process import layout
from towline.pilot.process.remote_process import RemoteProcess
from towline.pilot.stacks.work import Binary, Stopped, Unwound
from towline.protocol.stacks import Frame

_MOST_FRAMES, _MOST_THREADS, _LONGEST_NAME = 64, 256, 200
_SAVED = struct.Struct("40x17Q")  # the general registers in a ucontext_t
_IN_PT_REGS = (7, 6, 5, 4, 10, 11, 3, 2, 1, 0, 13, 14, 12, 9, 8, None, 16, None, None, 15, None)  # indexes into those
_MPI = re.compile(r"lib(mpi|mpich|mpifort|mpichfort|mpi_\w+|open-pal|open-rte|fabric|pmix)\.so.*|mca_\w+\.so")
_TOWLINES = "libtowline"


class _Spot(NamedTuple):
    path: str  # empty for code that is in no file
    name: str
    address: int  # as in that file


def _new_program() -> drgn.Program:
    program = drgn.Program(drgn.Platform(drgn.Architecture.X86_64))
    program.set_enabled_debug_info_finders([])  # one of them would ask servers on the network
    return program


class _Process:
    def __init__(self, stopped: Stopped, remote: RemoteProcess) -> None:
        self._stopped, self._program = stopped, _new_program()
        self._read_page = functools.cache(lambda page: remote.read(page, layout.PAGE_BYTES))
        self._program.add_memory_segment(0, layout.USER_SPACE_END, self._read)
        for index, binary in enumerate(stopped.binaries):
            module = self._program.extra_module(binary.name, index, create=True)
            module.address_range = binary.start, binary.end
            module.debug_file_status = drgn.ModuleFileStatus.DONT_WANT
            module.try_file(binary.path, force=True)

    def _read(self, address: int, count: int, *_: object) -> bytes:
        """A read of an address that is not mapped would end the conversation."""
        pages = range(address - address % layout.PAGE_BYTES, address + count, layout.PAGE_BYTES)
        readable = self._stopped.readable
        for page in pages:
            if page not in range(*readable[bisect.bisect(readable, page, key=lambda each: each[0]) - 1]):
                raise drgn.FaultError("not mapped", address)
        return b"".join(map(self._read_page, pages))[address - pages.start :][:count]

    def threads(self) -> Iterator[tuple[bool, list[_Spot]]]:
        at = self._stopped.first_thread
        while at:
            at, is_main, frame = layout.THREAD.unpack(self._read(at, layout.THREAD.size))
            yield bool(is_main), self._unwind(_SAVED.unpack(self._read(frame, _SAVED.size)))

    def _unwind(self, saved: tuple[int, ...]) -> list[_Spot]:
        registers = b"".join(struct.pack("Q", 0 if at is None else saved[at]) for at in _IN_PT_REGS)
        kind = self._program.struct_type("pt_regs", len(registers), ())
        trace = self._program.stack_trace(drgn.Object.from_bytes_(self._program, kind, registers))
        spots = []
        for each in itertools.islice(iter(trace), _MOST_FRAMES):
            with contextlib.suppress(LookupError):  # the outermost frame has no caller
                spots.append(self._spot(each.pc - (not each.interrupted)))  # a return address may be on the next line
        return spots

    def _spot(self, address: int) -> _Spot:
        with contextlib.suppress(LookupError):
            module = self._program.module(address)
            assert isinstance(module, drgn.ExtraModule)
            binary: Binary = self._stopped.binaries[module.id]
            return _Spot(binary.path, binary.name, address - (module.loaded_file_bias or 0))
        return _Spot("", "", 0)


def _read_stacks(stopped: Stopped) -> list[tuple[bool, list[_Spot]]]:
    with socket.socket(fileno=stopped.channel) as channel, contextlib.suppress(OSError, drgn.FaultError):
        try:
            return list(itertools.islice(_Process(stopped, RemoteProcess(channel, 0)).threads(), _MOST_THREADS))
        finally:
            channel.shutdown(socket.SHUT_RDWR)
    return []


@functools.cache
def _symbols_of(path: str) -> drgn.Program:
    program = _new_program()
    module = program.extra_module(path, create=True)
    module.try_file(path, force=True)
    module.address_range = 0, layout.USER_SPACE_END  # set last, so that addresses stay those of the file
    return program


def _library_of(spot: _Spot) -> str:
    """A restored process may map a copy of a library, under another name."""
    with contextlib.suppress(OSError, ValueError):
        return spot.name if spot.name.startswith(_TOWLINES) else read_linkage(spot.path).soname or spot.name
    return spot.name


def _is_runtime(spot: _Spot) -> bool:
    name = _library_of(spot)
    return not name or name.startswith(_TOWLINES) or bool(GLIBC.fullmatch(name) or _MPI.fullmatch(name))


@functools.cache
def _frames_at(spot: _Spot) -> list[Frame]:
    """Several, where functions were inlined."""
    if not spot.path:
        return [Frame("", "code that is in no file")]
    symbols, function = _symbols_of(spot.path), ""
    if names := [each.name.partition("@")[0] for each in symbols.symbols(spot.address) if each.name]:
        function = min(names, key=lambda name: (len(name), name))[:_LONGEST_NAME].replace("PMPI_", "MPI_")
    if _is_runtime(spot):
        return [Frame(function, "Towline" if spot.name.startswith(_TOWLINES) else _library_of(spot))]
    with contextlib.suppress(LookupError):
        if lines := [each for each in symbols.source_location(spot.address) if each.line]:
            return [
                Frame((each.name() or function)[:_LONGEST_NAME], f"{os.path.basename(each.filename)}:{each.line}")
                for each in lines
            ]
    return [Frame(function, f"{_library_of(spot)}+{spot.address:#x}")]


def _shown(is_main: bool, spots: list[_Spot]) -> list[Frame]:
    """The program's frames, and the call into MPI or the C library that it is in. Polling ranks differ inside it."""
    own = [at for at, spot in enumerate(spots) if not _is_runtime(spot)]
    spots = spots[max(0, own[0] - 1) : own[-1] + 1] if own else spots * is_main
    frames = [frame for spot in spots for frame in _frames_at(spot)]
    return frames[: next((at + 1 for at, frame in enumerate(frames) if frame.function == "main"), None)]


def main() -> None:
    processes = list(map(_read_stacks, msgspec.msgpack.decode(sys.stdin.buffer.read(), type=list[Stopped])))
    unwound = [
        [Unwound(is_main=is_main, frames=frames) for is_main, spots in threads if (frames := _shown(is_main, spots))]
        for threads in processes
    ]
    sys.stdout.buffer.write(msgspec.msgpack.encode(unwound))


if __name__ == "__main__":
    main()
