"""The uploads that every site has refused for want of room, and whose clients wait while `room.py` makes some."""

from dataclasses import dataclass

from towline.coordinator.state.context import Context
from towline.coordinator.state.storage.replication import Replication
from towline.protocol.api import UploadPlan
from towline.store.api import MAX_CHUNK_BYTES


@dataclass
class _Wait:
    lacking_bytes: dict[str, int]  # by site, for those that may yet free something
    since_s: float
    asked_s: float = 0.0  # the last time


class UploadRoom:
    def __init__(self, context: Context, replication: Replication) -> None:
        self._context, self._storage = context, replication.storage
        self._waits: dict[str, _Wait] = {}  # by the upload's name

    def fill_in(self, plan: UploadPlan, lacking_bytes: dict[str, int]) -> None:
        context = self._context
        for site, storage in self._storage.items():
            plan.free_bytes[site] = min(storage.usage.free_bytes, 1 << 62)
            plan.stored_bytes[site] = storage.usage.stored_bytes
        wait = self._waits.pop(plan.hold, None)
        if lacking_bytes:
            known = {site: size for site, size in lacking_bytes.items() if site in self._storage}
            wait = self._waits[plan.hold] = wait or _Wait(known, context.now_s)
            wait.asked_s = context.now_s
            is_short = any(self._shortage_bytes(site, size) for site, size in wait.lacking_bytes.items())
            # At first the stores' figures may be from before the upload.
            plan.is_making_room = is_short or context.now_s < wait.since_s + 2 * context.timing.probe_gap_s

    def awaits_room_at(self, site: str) -> bool:
        return any(self._shortage_bytes(site, size) for size in self._lacking_at(site))

    def wanted_from_checkpoints(self, site: str) -> int:
        """Only for an upload that jobs' older checkpoints would make enough room for."""
        most_bytes = self._storage[site].usage.free_bytes + self._storage[site].freeable_bytes
        return max(
            (self._shortage_bytes(site, size) for size in self._lacking_at(site) if size <= most_bytes), default=0
        )

    def owed_bytes(self, site: str) -> int:
        """The room that cuts must leave to uploads."""
        margin_bytes = self._storage[site].usage.servers_up * MAX_CHUNK_BYTES
        return sum(size + margin_bytes for size in self._lacking_at(site))

    def note_exhausted(self, site: str) -> None:
        """An upload that fits is still owed its room."""
        for wait in self._waits.values():
            if site in wait.lacking_bytes and self._shortage_bytes(site, wait.lacking_bytes[site]):
                del wait.lacking_bytes[site]

    def _lacking_at(self, site: str) -> list[int]:
        """A client that has not asked for a lease has gone."""
        since_s = self._context.now_s - self._context.timing.lease_s
        self._waits = {name: wait for name, wait in self._waits.items() if wait.asked_s > since_s}
        return [wait.lacking_bytes[site] for wait in self._waits.values() if site in wait.lacking_bytes]

    def _shortage_bytes(self, site: str, lacking_bytes: int) -> int:
        """A server is full once it has no room for a whole chunk."""
        storage, usage = self._storage[site], self._storage[site].usage
        if not storage.reachable or usage.failing:
            return 0
        return max(0, lacking_bytes + usage.servers_up * MAX_CHUNK_BYTES - usage.free_bytes)
