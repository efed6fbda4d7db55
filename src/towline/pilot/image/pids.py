"""The process and thread ids that a program knows, which stay the same across restores. Mirrors native/image/pids.c."""

import struct
from dataclasses import dataclass, field
from pathlib import Path

MAX_PROCESSES = 1023  # of one rank; the rank parent takes one more entry
_HOST_PID_BITS = 22
_GENERATIONS = 255


@dataclass
class PidTable:
    restores: int = 0
    restored: dict[int, int] = field(default_factory=dict)  # the program's id by the host's

    @property
    def _generation(self) -> int:
        return self.restores and (self.restores - 1) % _GENERATIONS + 1

    def program_pid(self, host_pid: int) -> int:
        return self.restored.get(host_pid, host_pid | self._generation << _HOST_PID_BITS)

    def publish(self, run_dir: Path, rank: int) -> None:
        pairs = [pid for host_pid, program_pid in self.restored.items() for pid in (program_pid, host_pid)]
        table = struct.pack(f"{2 + len(pairs)}i", self._generation, len(self.restored), *pairs)
        _path(run_dir, rank).write_bytes(table)

    def add_threads(self, run_dir: Path, rank: int) -> None:
        """Each restored thread but a process's first has appended its ids to the file."""
        _, *pairs = struct.iter_unpack("2i", _path(run_dir, rank).read_bytes())
        self.restored = {host_id: program_id for program_id, host_id in pairs}


def _path(run_dir: Path, rank: int) -> Path:
    return run_dir / f"pids-{rank & 0xFFFF_FFFF:08x}"
