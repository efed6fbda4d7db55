"""One checksum over a whole copy of the records, and over its place in the order of commits.

It is the sum of a hash of each record, so a commit updates it at the cost of its own changes. Unlike a checksum in each
record, it also shows a record that has vanished, or has gone back to an older value. The leader computes it from what
it holds in memory, so it covers every disk, copy and connection that the records pass through.
"""

from collections.abc import Mapping

import msgspec
from blake3 import blake3

from towline.coordinator.control.api import Changes, Deposed

_MODULUS = 1 << 64


class Damaged(Deposed):
    """A copy of the records was read without an error, and is not what was written."""


def _hash(*parts: object) -> int:
    return int.from_bytes(blake3(msgspec.msgpack.encode(parts)).digest(8), "little")


class RunningChecksum:
    def __init__(self, records: Mapping[str, bytes]) -> None:
        self._hashes: dict[str, int] = {}
        self._sum = 0
        self.apply(records)

    def apply(self, changes: Changes) -> None:
        for key, value in changes.items():
            self._sum -= self._hashes.pop(key, 0)
            if value is not None:
                self._hashes[key] = _hash(key, value)
                self._sum += self._hashes[key]

    def add_for_good(self, records: Mapping[str, bytes]) -> None:
        """For new records that will not change, which therefore take no memory here."""
        self._sum += sum(_hash(key, value) for key, value in records.items())

    def at(self, position: object) -> int:
        return (self._sum + _hash(position)) % _MODULUS


def moved(checksum: int, old_position: object, new_position: object) -> int:
    """The checksum of the same records at another position. A wrong checksum stays wrong."""
    return (checksum - _hash(old_position) + _hash(new_position)) % _MODULUS
