"""Atomic writes of any size.

etcd 3.4 accepts a transaction of over 10 MiB, but cannot read it back from its log, and so never starts again. A large
write is therefore staged in parts, and takes effect when the head's `staged` is set to their number. The parts are then
applied one by one. Whoever finds `staged` above zero first finishes applying the parts.
"""

from collections.abc import Awaitable, Callable, Iterator

from msgspec.structs import replace

from towline.coordinator.control.api import Changes
from towline.coordinator.control.etcd.client import CALL_LIMIT_S, Etcd, Position

PART_BYTES, PART_KEYS = 4 << 20, 5000
_WRITE_LIMIT_S = 15.0  # rides out a slow disk; a term ends sooner if its quorum is gone
_BYTES_S, _KEYS_S = 2e6, 2e3  # the lowest rates expected of etcd, from which time limits are computed


def split(changes: Changes) -> Iterator[Changes]:
    part: dict[str, bytes | None] = {}
    size_bytes = 0
    for key, value in changes.items():
        if len(part) >= PART_KEYS or size_bytes >= PART_BYTES:
            yield part
            part, size_bytes = {}, 0
        part[key] = value
        size_bytes += len(key) + len(value or b"")
    yield part


async def _insist(etcd: Etcd, attempt: Callable[[float], Awaitable[bool]], changes: Changes) -> bool:
    work_s = sum(len(value or b"") for value in changes.values()) / _BYTES_S + len(changes) / _KEYS_S
    limits_s = (min(CALL_LIMIT_S * (1 + number / 2), _WRITE_LIMIT_S) + work_s for number in range(1 << 30))
    return await etcd.retry(lambda: attempt(next(limits_s)), _WRITE_LIMIT_S + work_s)


async def _advance(etcd: Etcd, old: Position | None, new: Position, changes: Changes) -> bool:
    return await _insist(etcd, lambda limit_s: etcd.advance(old, new, changes, limit_s), changes)


async def _stage(etcd: Etcd, head: Position | None, number: int, part: Changes) -> bool:
    return await _insist(etcd, lambda limit_s: etcd.stage(head, number, part, limit_s), part)


async def settled_head(etcd: Etcd) -> Position | None:
    """The head, once no write is half applied."""
    while (head := await etcd.head()) and head.staged:
        for number in range(head.staged):
            if (part := await etcd.staged(number)) is None or not await _advance(etcd, head, head, part):
                break
        else:
            await _advance(etcd, head, replace(head, staged=0), {})
    return head


async def write(etcd: Etcd, old: Position | None, new: Position, changes: Changes) -> bool:
    """Returns False if another write came first. After True, the write survives a cold start from any majority."""
    parts = list(split(changes))
    if len(parts) == 1:
        written = await _advance(etcd, old, new, changes)
    else:
        for number, part in enumerate(parts):
            if not await _stage(etcd, old, number, part):
                return False
        written = await _advance(etcd, old, replace(new, staged=len(parts)), {})
        written = written and await etcd.retry(lambda: settled_head(etcd), _WRITE_LIMIT_S) == new
    return written and await _insist(etcd, etcd.barrier, {})
