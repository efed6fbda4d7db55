"""The clock, randomness, threads, sockets and disks that the simulation replaces under the daemons.

What is not listed here, or handed to a constructor as a proxy's parts are in nodes.py, is real.

Each is replaced by identity, in every module of Towline that has imported it, and only while a host runs.
"""

import contextlib
import functools
import gc
import logging
import secrets
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from types import ModuleType, SimpleNamespace
from typing import Any

from tests.simulation import disks, links, shared_files, stores, transitions, wide
from tests.simulation.kernel import Kernel
from tests.simulation.wire import Wire
from towline.coordinator.state.machine import actions, table
from towline.coordinator.state.sizes import SIZES
from towline.host import ballast, disk, sqlite
from towline.host.threads import ThreadPool
from towline.net import lifeline
from towline.pilot.fabric import addresses
from towline.protocol.store import BULK_BYTES
from towline.store import carrying, fleet, pack, wire, writer
from towline.store.server import daemon, index, mirror, requests

_kernels: list[Kernel] = []  # the one that runs


def _now_s(_: object = None) -> float:
    return _kernels[0].host.now_s


def _wall_s() -> float:
    return _kernels[0].now_s + _kernels[0].host.wall_offset_s


def _nothing(*_: object, **__: object) -> None:
    pass


class _Threads:
    def __init__(self, *_: object, **__: object) -> None:
        self.shutdown = _nothing

    def submit(self, work: Callable[..., object], *args: object) -> Any:
        return _kernels[0].host.loop.run_in_executor(self, work, *args)


class _Sizes:
    def __getattr__(self, name: str) -> int:
        return _kernels[0].sizes.get(name, getattr(SIZES, name))


_STAND_INS: list[tuple[object, object]] = [
    # The machine
    (time, SimpleNamespace(clock_gettime=_now_s, monotonic=_now_s, time=_wall_s, CLOCK_BOOTTIME=None)),
    (secrets, SimpleNamespace(token_hex=lambda size: _kernels[0].random.randbytes(size).hex())),
    (gc, SimpleNamespace(collect=_nothing, callbacks=[])),
    (ThreadPoolExecutor, _Threads),
    (ThreadPool, _Threads),
    # The job's state machine is real, but watched
    (table.apply, transitions.checked_apply),
    (actions.actions, lambda job: transitions.shuffled_actions(job, _kernels[0].duty_draws)),
    (SIZES, _Sizes()),
    # The network
    (lifeline.hold, links.hold_lifeline),
    (lifeline.watch, links.watch_lifeline),
    (wire.Wire, Wire),
    # The disks
    (disk.sync_directory, _nothing),
    (addresses.write, _nothing),
    (daemon.open_store, stores.open_store),
    (fleet.Fleet, stores.SparingFleet),
    (requests.Requests, stores.WatchedRequests),
    (index.connect, disks.connect),
    (ballast.Ballast, lambda _: SimpleNamespace(commit=lambda db, transaction, **_: transaction())),
    (mirror.free_bytes, lambda disk: disk.free_bytes()),
    (sqlite.read_whole, disks.read_whole),
    (sqlite.move_aside, disks.move_aside),
    (pack.is_shared, lambda _: True),
    (pack.PackFile, lambda path: shared_files.create_pack(_kernels[0], path)),
    (pack.read_range, lambda *args, **options: shared_files.read_range(_kernels[0], *args, **options)),
    (writer.LEAST_PACKED_BYTES, 400),  # as much as the larger of its cuts
    (BULK_BYTES, 500),
]


@functools.cache
def _uses() -> list[tuple[ModuleType, str, object, object]]:
    stand_ins = {id(real): stand_in for real, stand_in in _STAND_INS}
    return [
        (module, name, value, stand_ins[id(value)])
        for path, module in list(sys.modules.items())
        if path.startswith("towline.")
        for name, value in vars(module).items()
        if id(value) in stand_ins
    ]


class _Log(logging.Handler):
    """An exception that a daemon catches only to log it is a bug, and fails the run."""

    def handle(self, record: logging.LogRecord) -> bool:
        kernel = _kernels[0]
        if kernel.trace and kernel.host.up:
            job = f"{record.__dict__['job']}.{record.__dict__.get('epoch')} " if "job" in record.__dict__ else ""
            kernel.note(kernel.host, job + record.getMessage())
        if record.levelno >= logging.ERROR and record.exc_info and (error := record.exc_info[1]):
            error.add_note(f"{kernel.host} logged: {record.getMessage()}")
            kernel.fail(error)
        return True


_LOG = _Log()


@contextlib.contextmanager
def simulated(kernel: Kernel) -> Iterator[None]:
    log = logging.getLogger("towline")
    before = log.handlers, log.propagate, log.level
    log.handlers, log.propagate = [_LOG], False
    log.setLevel(logging.INFO if kernel.trace else logging.ERROR)
    _kernels.append(kernel)
    for module, name, _, stand_in in _uses():
        setattr(module, name, stand_in)
    least_carried = carrying.LEAST_CARRIED_CHUNKS
    carrying.LEAST_CARRIED_CHUNKS = 1 if kernel.nodes_carry else least_carried
    usual_limits = wide.usual_limits()
    for limit in wide.LIMITS if kernel.is_wide else ():
        setattr(*limit)
    try:
        yield
    finally:
        for limit in usual_limits:
            setattr(*limit)
        carrying.LEAST_CARRIED_CHUNKS = least_carried
        for module, name, real, _ in _uses():
            setattr(module, name, real)
        _kernels.clear()
        log.handlers, log.propagate = before[:2]
        log.setLevel(before[2])
