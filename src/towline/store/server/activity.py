"""Logs where a server's time goes, if `TOWLINE_LOG_ACTIVITY` is set. docs/performance/store.md explains the figures.

It is off by default, since it adds up to 3 MB an hour to the log. Turn it on to find out why copies are slow, as in
journal/what-limits-a-host.md.
"""

import asyncio
import contextlib
import logging
import os
import resource
import time
from pathlib import Path

from towline.host.clock import now_s
from towline.store import spent

SWITCH = "TOWLINE_LOG_ACTIVITY"
_EVERY_S = 2.0
_BUSY_CPU_S = 0.1  # a server that has used less in one interval is not woken to time its loop
_TICK_S = 0.05

log = logging.getLogger(__name__)


def _counters() -> dict[str, float]:
    """Call it on the event loop's thread."""
    usage = resource.getrusage(resource.RUSAGE_SELF)
    counters = {"span_s": now_s(), "cpu_s": usage.ru_utime + usage.ru_stime, "loop_cpu_s": time.thread_time()}
    counters |= {"kernel_s": usage.ru_stime, "sleeps": usage.ru_nvcsw}
    return counters | {"loop_without_core_s": _without_core_s(Path("/proc/thread-self"))}


def _without_core_s(thread: Path) -> float:
    with contextlib.suppress(OSError):  # not every kernel counts it
        return int((thread / "schedstat").read_text().split()[1]) / 1e9
    return 0.0


def _slow_counters() -> dict[str, float]:
    """Blocks. All but the first are of the whole host."""
    counters = {"without_core_s": sum(map(_without_core_s, Path("/proc/self/task").iterdir()))}
    tcp = dict(
        zip(
            *(line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:"),
            strict=True,
        )
    )
    ticks = [int(each) / os.sysconf("SC_CLK_TCK") for each in Path("/proc/stat").read_text().split(maxsplit=9)[1:9]]
    counters |= {"host_busy_s": sum(ticks[:3] + ticks[5:7]), "host_stolen_s": ticks[7]}
    return counters | {"segments": int(tcp["OutSegs"]), "resent": int(tcp["RetransSegs"])}


async def _time_loop() -> None:
    """A timer is as late as the loop waits for the interpreter's lock, for a core, and for its other work."""
    for _ in range(round(_EVERY_S / _TICK_S)):
        due_s = now_s() + _TICK_S
        await asyncio.sleep(_TICK_S)
        spent.note("loop late", max(now_s() - due_s, 0.0))


async def log_activity() -> None:
    latest, is_busy = _counters() | await asyncio.to_thread(_slow_counters), False
    while True:
        await (_time_loop() if is_busy else asyncio.sleep(_EVERY_S))
        before, latest = latest, _counters() | await asyncio.to_thread(_slow_counters)
        used = {name: round(latest[name] - before[name], 4) for name in latest}
        totals = {name: [count, round(amount, 4)] for name, (count, amount) in spent.take().items()}
        log.info("activity", extra=used | {"spent": totals})
        is_busy = used["cpu_s"] >= _BUSY_CPU_S
