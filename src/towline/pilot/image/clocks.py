"""A rank's clocks, which go on from the cut after a move. See `rank_clocks` in native/image/clocks.c.

The offsets are the same for all of a rank's processes, also those that start later. Ranks that stay together keep one
clock.
"""

import os
import struct
import time
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import cache

from towline.host.layouts import image as native
from towline.host.layouts import packer
from towline.pilot.process import procfs
from towline.pilot.run_directory import RunPath

Readings = Mapping[int, int]  # nanoseconds by clock

_MONOTONIC_COARSE, _BOOTTIME_ALARM = 6, 9
_SAME_AS = {_MONOTONIC_COARSE: time.CLOCK_MONOTONIC, _BOOTTIME_ALARM: time.CLOCK_BOOTTIME}
_FILE = packer(native.RankClocks, "offsets_ns vdso_part_bytes")
_TICK_NS = 10_000_000
_COARSE_STEP_NS = 10_000_000  # a coarse clock lags by up to this much, and must not go back either


def read_host() -> Readings:
    clocks = (time.CLOCK_MONOTONIC, time.CLOCK_MONOTONIC_RAW, time.CLOCK_BOOTTIME)
    return {clock: time.clock_gettime_ns(clock) for clock in clocks}


@cache
def _vdso_part_bytes() -> list[int]:
    sizes = [part.size_bytes for part in procfs.vdso_parts(os.getpid())]
    return sizes + [0] * (native.MAX_VDSO_PARTS - len(sizes))


@dataclass
class RankClocks:
    offsets_ns: dict[int, int] = field(default_factory=dict)  # the program's clock minus this host's
    starts: dict[int, int] = field(default_factory=dict)  # in ticks, of the restored processes

    @classmethod
    def going_on_from(cls, at_cut: Readings, host: Readings) -> "RankClocks":
        return cls({clock: ns + _COARSE_STEP_NS - host[clock] for clock, ns in at_cut.items()})

    def at(self, host: Readings) -> dict[int, int]:
        return {clock: ns + self.offsets_ns.get(clock, 0) for clock, ns in host.items()}

    def start_of(self, pid: int, host_ticks: int) -> int:
        """Monitors tell a process from a later one of the same id by its start. Mirrors native/image/proc.c."""
        return self.starts.get(pid, max(0, host_ticks + int(self.offsets_ns.get(time.CLOCK_BOOTTIME, 0) / _TICK_NS)))

    def publish(self, run_dir: RunPath, rank: int) -> None:
        offsets = [self.offsets_ns.get(_SAME_AS.get(clock, clock), 0) for clock in range(native.CLOCKS)]
        (run_dir / f"clocks-{rank & 0xFFFF_FFFF}").write_bytes(_FILE.pack(*offsets, *_vdso_part_bytes()))
        for pid, ticks in self.starts.items():
            (run_dir / f"start-{rank & 0xFFFF_FFFF}-{pid}").write_bytes(struct.pack("q", ticks))
