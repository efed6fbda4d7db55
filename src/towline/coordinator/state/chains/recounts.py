"""Counts a dataset's copies again for the jobs that take their version of it from another job.

Such a job is made only once each file that a single site still has is durable in the stores. It then gets the same
list of names, in a manifest that also names those files. Whoever asks while a recount is under way shares the next.
One that fails, or outlasts `recount_s`, turns no job away, since the job may never read those files. Nothing is
stored, so a new leader starts again.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from msgspec.structs import replace

from towline.coordinator.state.context import Context
from towline.coordinator.state.instructions import RecountDataset
from towline.coordinator.state.records import Job
from towline.coordinator.state.storage.replication import Copying, Replication
from towline.coordinator.state.storage.retention import Retention
from towline.protocol.base import Digest
from towline.protocol.jobs import DatasetUse, JobSpec, Stored
from towline.store.api import StoreError

_SHARE_OF_ROOM = 0.5  # the most that a recount takes, so that the chain's own checkpoints still fit

_Version = tuple[str, Digest]


@dataclass
class Recounted:
    manifest: Stored | None = None  # a new one, if files have been stored
    doubt: str = ""  # why some files may have too few copies all the same


@dataclass(eq=False)
class _Recount:
    use: DatasetUse
    waiters: dict[str, Callable[[], object]] = field(default_factory=dict)
    ticket: int | None = None
    ends_by_s: float = 0.0
    copying: Copying | None = None
    doubt: str = ""
    root: Digest = ""  # once it has ended

    @property
    def version(self) -> _Version:
        return self.use.name, self.use.root

    @property
    def hold(self) -> str:
        """It is also the owner that the hold counts under: no user has that name."""
        return f"recount {self.ticket} of {self.use.root}"


class Recounts:
    def __init__(self, context: Context, replication: Replication, retention: Retention) -> None:
        self._context, self._replication, self._retention = context, replication, retention
        self._next: dict[_Version, _Recount] = {}
        self._under_way: dict[_Version, _Recount] = {}
        self._by_waiter: dict[str, dict[_Version, _Recount]] = {}
        for name, upload in list(context.tables.uploads.items()):
            if upload.user == name and name.startswith("recount "):  # of an earlier term
                retention.close_upload(name)

    def have_ended(self, waiter: str, specs: Iterable[JobSpec], wake: Callable[[], object]) -> bool:
        """Asks for those that these jobs need. `wake` must only take note. Call `leave` in the end."""
        for use in (use for spec in specs for use in spec.datasets):
            if (version := (use.name, use.root)) not in (own := self._by_waiter.setdefault(waiter, {})):
                own[version] = self._next.setdefault(version, _Recount(use))
                own[version].waiters[waiter] = wake
        return all(each.root for each in self._by_waiter.get(waiter, {}).values())

    def datasets_for(self, waiter: str, spec: JobSpec) -> list[DatasetUse]:
        if waiter not in self._by_waiter:
            return spec.datasets
        return [replace(use, root=self._by_waiter[waiter][use.name, use.root].root) for use in spec.datasets]

    def tell_doubts(self, waiter: str, job: Job) -> None:
        for each in (each for each in self._by_waiter.get(waiter, {}).values() if each.doubt):
            text = f"files of the dataset {each.use.name} may be down to one copy: {each.doubt}"
            self._context.narrate(job, "dataset", text)

    def leave(self, waiter: str) -> None:
        """From this commit on, only the jobs that have been made keep the new manifests."""
        for recount in self._by_waiter.pop(waiter, {}).values():
            del recount.waiters[waiter]
            if recount.waiters:
                continue
            for table in (self._next, self._under_way):
                if table.get(recount.version) is recount:
                    del table[recount.version]
            if recount.copying:
                self._replication.end(recount.copying)
            self._retention.close_upload(recount.hold)
            self._context.garbage_marks += bool(recount.copying or recount.doubt)

    def settle(self) -> None:
        for recount in list(self._under_way.values()):
            if copying := recount.copying:
                self._follow_copy(recount, copying)
            if not recount.root and self._context.now_s >= recount.ends_by_s:
                recount.doubt = "storing them took too long, so copy them to a second site"
                self._end(recount, recount.use.root)
        for version in [version for version in self._next if version not in self._under_way]:
            self._under_way[version] = self._next.pop(version)
            self._begin(self._under_way[version])

    def recounted(self, ticket: int, result: Recounted | StoreError) -> None:
        if not (recount := next((each for each in self._under_way.values() if each.ticket == ticket), None)):
            return
        if isinstance(result, StoreError):
            result = Recounted(doubt=str(result))
        recount.doubt = result.doubt
        if manifest := result.manifest:
            holders = self._replication.stored(recount.use.root).sites
            sources = list(dict.fromkeys([*manifest.sites, *holders]))
            recount.copying = self._replication.begin(manifest.root, sources, sources, lambda: None)
        else:
            self._end(recount, recount.use.root)

    def _begin(self, recount: _Recount) -> None:
        replication, use = self._replication, recount.use
        recount.ticket = self._context.new_ticket()
        recount.ends_by_s = self._context.now_s + self._context.timing.recount_s
        self._retention.open_upload(recount.hold, recount.hold)
        sites = [site for site, storage in replication.storage.items() if storage.reachable]
        sites.sort(key=lambda site: replication.storage[site].usage.full)
        most_bytes = int(_SHARE_OF_ROOM * replication.room_bytes())
        order = RecountDataset(recount.ticket, recount.hold, use, replication.stored(use.root).sites, sites, most_bytes)
        self._context.instruct(order)

    def _follow_copy(self, recount: _Recount, copying: Copying) -> None:
        if copying.durable:
            self._replication.record(copying)
            self._end(recount, copying.root)
        elif copying.lost or copying.stuck_for_s() > self._context.timing.stuck_submission_s:
            recount.doubt = copying.lost or str(copying.trouble)
            self._end(recount, recount.use.root)

    def _end(self, recount: _Recount, root: Digest) -> None:
        recount.root = root
        del self._under_way[recount.version]
        for wake in recount.waiters.values():
            wake()
