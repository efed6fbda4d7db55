"""Keeps a member's file within etcd's quota.

A file that reaches it raises an alarm, which is stored with the data, and which stops every write until it is cleared.
The records may fill only a part of the quota. The rest is for the history that etcd keeps, for the staged parts of a
large write, and for the jobs that are accepted already to grow and end.
"""

import asyncio
import contextlib
import logging

from towline.coordinator.control.etcd.client import Etcd, EtcdError

RECORDS_SHARE = 0.5
_COMPACT_ABOVE, _SHRINK_ABOVE, _WORTH_FREEING = 0.6, 0.9, 0.05
_LOOK_EVERY_S, _RETRY_S = 0.5, 5.0

log = logging.getLogger(__name__)


async def keep_room(etcd: Etcd, quota_bytes: int) -> None:
    """Dropping the history breaks off every long read, so it waits until there is some to drop."""
    worth_bytes, least_used_bytes = _WORTH_FREEING * quota_bytes, 0
    while True:
        await asyncio.sleep(_LOOK_EVERY_S)
        with contextlib.suppress(EtcdError):
            size = await etcd.size()
            least_used_bytes = min(least_used_bytes, size.used_bytes)
            if size.has_alarm or size.used_bytes > max(_COMPACT_ABOVE * quota_bytes, least_used_bytes + worth_bytes):
                await etcd.drop_history()
                least_used_bytes = (size := await etcd.size()).used_bytes
            # Pages that were just freed count as used until the next write, which an alarm forbids.
            if size.has_alarm or size.file_bytes > max(_SHRINK_ABOVE * quota_bytes, size.used_bytes + worth_bytes):
                await etcd.shrink_file()
                size = await etcd.size()
            if size.has_alarm and size.file_bytes < quota_bytes:
                await etcd.clear_alarms()
                log.warning("etcd had reached its quota of %d MiB, and has room again", quota_bytes >> 20)
            elif size.has_alarm:
                log.error("the records fill etcd's quota of %d MiB: raise `ulimit -v`, and restart", quota_bytes >> 20)
                await asyncio.sleep(_RETRY_S)
