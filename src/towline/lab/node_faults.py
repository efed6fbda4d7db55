"""What a compute node can suffer short of death. A fault stays with the machine, whichever pilot has it."""

import asyncio
import contextlib
import os
import resource
import signal
from collections.abc import Callable
from pathlib import Path

from towline.lab.machines import Machine, processes_of
from towline.lab.queue import Queue
from towline.pilot.process.layout import LIBRARY
from towline.protocol.base import Refusal

Undo = Callable[[], None]
_THROTTLE_PERIOD_S = 0.02
_PERIODS_PER_LOOK = 25


def _ranks_on(machine: Machine) -> list[int]:
    """With their children, and any batch script."""
    ranks = []
    for pid in processes_of([machine]):
        with contextlib.suppress(OSError):
            if LIBRARY.name.encode() in Path(f"/proc/{pid}/maps").read_bytes():
                ranks.append(pid)
    return ranks


def _signal(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def fail_writes(queue: Queue, machine: Machine) -> Undo:
    """Every write of the node's proxy to a file fails, as on a disk that is full or read-only."""
    soft, hard = resource.getrlimit(resource.RLIMIT_FSIZE)

    def limit(pids: list[int], size_bytes: int) -> None:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                resource.prlimit(pid, resource.RLIMIT_FSIZE, (size_bytes, hard))

    def strike(started_on: Machine, proxy: int) -> None:
        limit([proxy] * (started_on is machine), 0)

    def undo() -> None:
        queue.on_proxy_started.remove(strike)
        limit(processes_of([machine]), soft)

    queue.on_proxy_started.append(strike)
    for pilot in queue.running:
        for node, pid in pilot.proxies.items():
            strike(pilot.machines[node], pid)
    return undo


def cut_off_from(machine: Machine, others: list[Machine]) -> Undo:
    addresses = sorted({other.port.address for other in others})

    def undo() -> None:
        machine.port.block(addresses, on=True)  # an overlapping fault may have ended first
        machine.port.block(addresses, on=False)

    machine.port.block(addresses, on=True)
    return undo


def slow_down(machine: Machine, factor: float) -> Undo:
    """Its ranks run for only that share of the time."""
    if factor >= 1:
        raise Refusal("a node is slowed by a factor below 1, such as 0.5 for half its speed")

    async def throttle() -> None:
        while True:
            ranks = _ranks_on(machine)
            for _ in range(_PERIODS_PER_LOOK):
                try:
                    _signal(ranks, signal.SIGSTOP)
                    await asyncio.sleep(_THROTTLE_PERIOD_S * (1 - factor))
                finally:
                    _signal(ranks, signal.SIGCONT)
                await asyncio.sleep(_THROTTLE_PERIOD_S * factor)

    def undo() -> None:
        task.cancel()

    task = asyncio.create_task(throttle())
    return undo


def stop_rank(machine: Machine) -> Undo:
    if not (ranks := _ranks_on(machine)[-1:]):
        raise Refusal(f"no pilot has a rank on {machine.name}", "no_pilot")
    _signal(ranks, signal.SIGSTOP)
    return lambda: _signal([pid for pid in _ranks_on(machine) if pid in ranks], signal.SIGCONT)
