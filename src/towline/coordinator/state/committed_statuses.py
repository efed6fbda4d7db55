"""Jobs' statuses as last committed, so that reading them never waits for a disk.

A deposed leader must not show them, or a user could be told that an acknowledged job does not exist. So they are
shown only for READ_LEASE_S after the term was last confirmed, and a new leader lets nothing out for that long.

A lone coordinator's commit may be lost with its disk. So a promise (a new job, a counted checkpoint, an end, a removal)
is withheld until it is replicated, and the job is shown as it was before.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from msgspec import msgpack
from msgspec.structs import replace

from towline.coordinator.state.agents import CLOCK_DRIFT
from towline.coordinator.state.context import Context
from towline.coordinator.state.instructions import Batch
from towline.coordinator.state.removals import end_of
from towline.coordinator.state.views import Views
from towline.protocol import api
from towline.protocol.base import JobId, Refusal
from towline.protocol.identity import Identity
from towline.protocol.job_names import is_given_id, name_of
from towline.protocol.jobs import JobStatus
from towline.protocol.waits import Withheld

READ_LEASE_S = 0.5  # about as long as a large state takes to load, which it overlaps
FIRST_SILENCE_S = READ_LEASE_S * CLOCK_DRIFT
PAGE_BYTES = 8 << 20
WITHHELD = Withheld()


@dataclass
class _Withheld:
    """A promise, and the job's status as it last stood before the next one."""

    revision: int
    since_s: float
    status: JobStatus | None


class CommittedStatuses:
    def __init__(self, context: Context, views: Views) -> None:
        self._context = context
        self._views = views
        self._sequence = 0
        self._postings = 0
        self._withheld: dict[JobId, list[_Withheld]] = {}  # oldest first
        self._statuses: dict[JobId, JobStatus] = {}
        self._changed_in: dict[JobId, int] = {}
        self._of_user: dict[str, dict[JobId, None]] = {}
        self._post({name: views.jobs.status(job) for name, job in context.tables.jobs.items()})

    def draft(self, batch: Batch) -> None:
        jobs = self._context.tables.jobs
        batch.statuses = {
            name: self._views.jobs.status(jobs[name]) if name in jobs else None for name in batch.statuses
        }

    def publish(self, batch: Batch) -> None:
        self._sequence = batch.sequence
        for name, status in batch.statuses.items():
            if name in batch.promised_jobs:
                self._withheld.setdefault(name, []).append(_Withheld(batch.revision, self._context.now_s, None))
            if name in self._withheld:
                self._withheld[name][-1].status = status
        self._post({name: status for name, status in batch.statuses.items() if name not in self._withheld})

    def release(self, revision: int) -> list[JobId]:
        """Shows the promises up to that revision. Returns their jobs."""
        shown = {}
        for name, withheld in list(self._withheld.items()):
            while withheld and withheld[0].revision <= revision:
                shown[name] = withheld.pop(0).status
            if not withheld:
                del self._withheld[name]
        self._post(shown)
        return list(shown)

    @property
    def withholds_any(self) -> bool:
        return bool(self._withheld)

    def withholds(self, name: JobId) -> bool:
        return name in self._withheld

    def find(self, who: Identity, ids: list[JobId]) -> list[JobId]:
        """Someone else's job is refused exactly like one that does not exist. No ids: all that the caller may see."""
        own = self._of_user.get(who.name, {})
        visible = self._statuses if who.role == "admin" else own
        if "last" in ids and not own:
            raise Refusal("you have no jobs", "unknown_job")
        names = [next(reversed(own)) if name == "last" else name for name in ids]
        if not all(map(self._is_id, names)):
            names = self._by_name(own, names)
        for name in names:
            if name not in visible:
                raise Refusal(f"you have no job {name[:80]}", "unknown_job")
        return list(dict.fromkeys(names) or visible)

    def find_any(self, who: Identity, words: list[str], *, as_names: bool) -> list[JobId]:
        """Leaves out the words that match no job."""
        own = self._of_user.get(who.name, {})
        visible, meanings = self._statuses if who.role == "admin" else own, self._newest_by_name(own)
        if not as_names:
            meanings |= {word: word for word in words if self._is_id(word)} | {"last": next(reversed(own), "")}
        return list(dict.fromkeys(meanings[word] for word in words if meanings.get(word) in visible))

    def _is_id(self, word: str) -> bool:
        """A number that no job has been given, such as 20270106, may be a name."""
        return is_given_id(word, self._context.tables.meta.next_job)

    def _newest_by_name(self, own: Iterable[JobId]) -> dict[str, JobId]:
        """A name means the caller's newest job that has it, so a member that was run again is found."""
        statuses = map(self._statuses.__getitem__, own)
        return {name_of(name, job.member): job.id for job in statuses for name in (job.name, job.alias or job.name)}

    def _by_name(self, own: Iterable[JobId], names: list[str]) -> list[JobId]:
        newest = self._newest_by_name(own)
        for name in names:
            if name not in newest and (member := next((each for each in newest if each.startswith(f"{name}:")), None)):
                raise Refusal(f"{name} is an array: name its members, as in {member} or {name}:1-300", "unknown_job")
        return [name if self._is_id(name) else newest.get(name, name) for name in names]

    def statuses(self, names: list[JobId]) -> list[JobStatus]:
        """A job with nothing uncommitted is described afresh, since its reason may change with no commit."""
        context = self._context
        jobs, changed_in = context.tables.jobs, context.changed_in

        def status(name: JobId) -> JobStatus:
            if withheld := self._withheld.get(name):
                is_stuck = context.now_s > withheld[0].since_s + context.timing.mirror_wait_s
                return (
                    replace(self._statuses[name], cause=WITHHELD, reason=str(WITHHELD))
                    if is_stuck
                    else self._statuses[name]
                )
            is_settled = name in jobs and changed_in.get(name, 0) <= self._sequence
            return self._views.jobs.status(jobs[name]) if is_settled else self._statuses[name]

        return [status(name) for name in names]

    def page(self, who: Identity, after: int) -> list[JobStatus]:
        """All of a user's statuses may be more than a message holds."""
        page, size_bytes = [], 0
        for number in sorted(number for number in map(int, self.find(who, [])) if number > after):
            if size_bytes > PAGE_BYTES:
                break
            page += self.statuses([str(number)])
            size_bytes += len(msgpack.encode(page[-1]))
        return page

    def changed_since(self, names: list[JobId], cursor: str) -> list[JobId]:
        term, _, sequence = cursor.partition(":")
        if term != str(self._context.term) or not sequence.isdecimal() or len(sequence) > 20:
            return names
        seen = int(sequence)
        return [name for name in names if self._changed_in[name] > seen]

    def changes(self, who: Identity, request: api.AwaitChange) -> api.Changes:
        visible = self._statuses if who.role == "admin" else self._of_user.get(who.name, {})
        removed = {name: self._end_of(who, name) for name in request.ids if request.removed_ok and name not in visible}
        ids = [name for name in request.ids if name not in removed]
        names = self.changed_since(self.find(who, ids) if ids or not removed else [], request.since)
        return api.Changes(cursor=f"{self._context.term}:{self._postings}", jobs=self.statuses(names), removed=removed)

    def _end_of(self, who: Identity, name: JobId) -> api.Removed:
        end = end_of(self._context.tables, name) if self._is_id(name) else api.Removed()
        return end if who.may_see(end.user) else api.Removed()

    def to_watch(self, who: Identity, request: api.AwaitChange) -> list[JobId] | None:
        """The jobs to wait for (empty: any), or None if the request can be answered now."""
        try:
            names = self.find(who, request.ids)
        except Refusal:
            return None
        if not request.since or self.changed_since(names, request.since):
            return None
        return names if request.ids else []

    def _post(self, statuses: dict[JobId, JobStatus | None]) -> None:
        self._postings += 1
        for name, status in statuses.items():
            if status:
                self._statuses[name], self._changed_in[name] = status, self._postings
                self._of_user.setdefault(status.user, {})[name] = None
            elif removed := self._statuses.pop(name, None):
                del self._changed_in[name], self._of_user[removed.user][name]
