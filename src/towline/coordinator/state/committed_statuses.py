"""Jobs' statuses as last committed, so that reading them never waits for a disk.

A deposed leader must not show them, or a user could be told that an acknowledged job does not exist. So they are
shown only for READ_LEASE_S after the term was last confirmed, and a new leader lets nothing out for that long.

A lone coordinator's commit may be lost with its disk. So a promise (a new job, a counted checkpoint, an end, a removal)
is withheld until it is replicated, and the job is shown as it was before.

A job that is fresh or has ended has a status here only while a change to it is not shown yet. At other times its
records give the same.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from msgspec import msgpack
from msgspec.structs import replace

from towline.coordinator.state.catalog import Label, Numbers, number_of
from towline.coordinator.state.context import Context
from towline.coordinator.state.instructions import Batch
from towline.coordinator.state.machine.timesheets import spent_later
from towline.coordinator.state.nodes.agents import CLOCK_DRIFT
from towline.coordinator.state.records import Job
from towline.coordinator.state.removals import end_of, newest_removed
from towline.coordinator.state.sizes import SIZES
from towline.coordinator.state.turns import Turns, map_in_turns
from towline.coordinator.state.views import Views
from towline.protocol import api
from towline.protocol.base import JobId, Refusal
from towline.protocol.identity import Identity
from towline.protocol.job_names import is_given_id
from towline.protocol.jobs import ENDED, JobStatus
from towline.protocol.waits import Withheld

READ_LEASE_S = 0.5  # about as long as a large state takes to build, which it overlaps
FIRST_SILENCE_S = READ_LEASE_S * CLOCK_DRIFT
PAGE_JOBS, PAGE_BYTES = 2000, 1 << 20
_SKIPS_PER_STATUS = 50  # passing over so many archived jobs takes about as long as describing one
WITHHELD = Withheld()


@dataclass(slots=True)
class _Described:
    status: JobStatus
    at_s: float

    def aged(self, now_s: float) -> JobStatus:
        """It may be as old as the job's last change, and the job's times have run on since."""
        status, more_s = self.status, now_s - self.at_s
        if status.spent is None or status.ended_at is not None:
            return status
        spent, line = spent_later(status.spent, more_s, status.slowdown or 1.0), status.last_output
        if line:
            line = replace(line, age_s=line.age_s + more_s, silent_s=line.silent_s + spent.work_s - status.spent.work_s)
        return replace(status, spent=spent, last_output=line)


@dataclass
class _Withheld:
    """A promise, and the job's status as it last stood before the next one."""

    revision: int
    since_s: float
    status: _Described | None


class CommittedStatuses:
    def __init__(self, context: Context, views: Views) -> None:
        self._context = context
        self._views = views
        self._sequence = 0
        self._postings = 0
        self._withheld: dict[JobId, list[_Withheld]] = {}  # oldest first
        self._statuses: dict[JobId, _Described] = {}
        self._may_be_needless: dict[JobId, None] = {}  # of `_statuses`
        self._changed_in: dict[JobId, int] = {}  # the posting
        self._forgotten_in = 0  # the newest posting of those that `_changed_in` no longer has
        self._catalog = context.tables.catalog
        for job in context.tables.index.begun.values():
            self._remember(job)
        context.before_change = self._remember

    def _remember(self, job: Job) -> None:
        if job.id not in self._statuses and number_of(job.id) in self._catalog.all:
            self._statuses[job.id] = _Described(self._views.jobs.status(job), self._context.now_s)
            self._may_be_needless[job.id] = None

    def draft(self, batch: Batch) -> None:
        jobs, batch.drafted_s = self._context.tables.jobs, self._context.now_s
        batch.statuses = {
            name: self._views.jobs.status(jobs[name]) if name in jobs else None for name in batch.statuses
        }

    def publish(self, batch: Batch) -> None:
        self._sequence = batch.sequence
        statuses = {name: _Described(each, batch.drafted_s) if each else None for name, each in batch.statuses.items()}
        for name, status in statuses.items():
            if name in batch.promised_jobs:
                self._withheld.setdefault(name, []).append(_Withheld(batch.revision, self._context.now_s, None))
            if name in self._withheld:
                self._withheld[name][-1].status = status
        self._post({name: status for name, status in statuses.items() if name not in self._withheld})
        names, self._may_be_needless = self._may_be_needless, {}
        for name in names:  # one that is not settled is posted again
            if self.is_settled(name) and name not in self._context.tables.index.begun:
                self._statuses.pop(name, None)

    def is_settled(self, name: JobId) -> bool:
        """Whether users are shown all that has happened to the job."""
        return name not in self._withheld and self._context.changed_in.get(name, 0) <= self._sequence

    def forget_changes(self, name: JobId) -> None:
        """For a settled job that goes into the archive."""
        self._context.changed_in.pop(name, None)
        self._forgotten_in = max(self._forgotten_in, self._changed_in.pop(name, 0))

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

    def visible_to(self, who: Identity) -> Numbers:
        return self._catalog.all if who.role == "admin" else self._catalog.of_user(who.name)

    def find(self, who: Identity, ids: list[JobId]) -> list[JobId]:
        """Someone else's job is refused exactly like one that does not exist. No ids: all that the caller may see."""
        visible, last = self.visible_to(who), self._last_of(who) if "last" in ids else ""
        if "last" in ids and not last:
            raise Refusal("you have no jobs", "unknown_job")
        names = [last if name == "last" else name for name in ids]
        if words := [name for name in names if not self._is_id(name)]:
            newest = self._by_name(who, words)
            names = [name if self._is_id(name) else newest.get(name, name) for name in names]
        for name in names:
            if number_of(name) not in visible:
                raise Refusal(f"you have no job {name[:80]}", "unknown_job")
        return list(dict.fromkeys(names) or visible.above(0))

    def find_any(self, who: Identity, words: list[str], *, as_names: bool) -> list[JobId]:
        """Leaves out the words that match no job."""
        ids = {} if as_names else {word: word for word in words if self._is_id(word)}
        if not as_names and "last" in words:
            ids["last"] = self._last_of(who)
        meanings = self._catalog.newest_by_name(who.name, [word for word in words if word not in ids]) | ids
        visible = self.visible_to(who)
        return list(dict.fromkeys(meanings[word] for word in words if number_of(meanings.get(word, "")) in visible))

    def _last_of(self, who: Identity) -> JobId:
        return next(self._catalog.of_user(who.name).newest_first(), "")

    def _is_id(self, word: str) -> bool:
        """A number that no job has been given, such as 20270106, may be a name."""
        return is_given_id(word, self._context.tables.meta.next_job)

    def _by_name(self, who: Identity, words: list[str]) -> dict[str, JobId]:
        newest = self._catalog.newest_by_name(who.name, words)
        name = next((word for word in words if word not in newest), None)
        if name is not None and (member := next((each for each in newest if each.startswith(f"{name}:")), None)):
            raise Refusal(f"{name} is an array: name its members, as in {member} or {name}:1-300", "unknown_job")
        return newest

    def statuses(self, names: Iterable[JobId]) -> Turns[list[JobStatus]]:
        """Leaves out the jobs that are removed meanwhile."""
        return map_in_turns(self._status, names, SIZES.statuses_per_turn)

    def statuses_of_all(self, who: Identity, ids: list[JobId]) -> Turns[list[JobStatus]]:
        statuses = yield from self.statuses(names := self.find(who, ids))
        if ids and len(statuses) < len(names):
            self.find(who, names)  # which now refuses
        return statuses

    def _status(self, name: JobId) -> JobStatus | None:
        """A job with nothing uncommitted is described afresh, since its reason may change with no commit."""
        context, kept = self._context, self._statuses.get(name)
        if kept and (withheld := self._withheld.get(name)):
            status = kept.aged(context.now_s)
            is_stuck = context.now_s > withheld[0].since_s + context.timing.mirror_wait_s
            return replace(status, cause=WITHHELD, reason=str(WITHHELD)) if is_stuck else status
        job = context.tables.jobs.get(name) if kept is None or self.is_settled(name) else None
        return self._views.jobs.status(job) if job else (kept.aged(context.now_s) if kept else None)

    def page(self, who: Identity, request: api.GetJobs) -> Turns[list[JobStatus]]:
        """All of a user's statuses may be more than a message holds."""
        page, size_bytes, work = list[JobStatus](), 0, 0
        numbers = self.visible_to(who) if request.groups is None else self._catalog.groups(who.name, request.groups)
        for name in numbers.above(request.after or 0):
            is_skipped = request.unended and name in self._context.tables.archive
            if not is_skipped and (status := self._status(name)) and not (request.unended and status.state in ENDED):
                page.append(status)
                size_bytes += len(msgpack.encode(status))
            if size_bytes > PAGE_BYTES or len(page) >= PAGE_JOBS:
                break
            work += 1 if is_skipped else _SKIPS_PER_STATUS
            if work >= SIZES.statuses_per_turn * _SKIPS_PER_STATUS:
                work = 0
                yield
        return page

    def changed_since(self, names: list[JobId], cursor: str) -> list[JobId]:
        term, _, sequence = cursor.partition(":")
        if term != str(self._context.term) or not sequence.isdecimal() or len(sequence) > 20:
            return names
        seen = int(sequence)
        return [name for name in names if self._changed_in.get(name, self._forgotten_in) > seen]

    def changes(self, who: Identity, request: api.AwaitChange) -> Turns[api.Changes]:
        visible, cursor = self.visible_to(who), f"{self._context.term}:{self._postings}"
        words = self._with_removed(who, request.ids) if request.removed_ok else request.ids

        def is_gone(word: str) -> bool:
            return request.removed_ok and word.isdecimal() and number_of(word) not in visible

        ids = [word for word in words if not is_gone(word)]
        names = self.changed_since(self.find(who, ids) if ids or not request.ids else [], request.since)
        may_go = request.removed_ok or not request.ids or not names
        jobs = yield from (self.statuses(names) if may_go else self.statuses_of_all(who, names))
        gone = filter(is_gone, words)
        return api.Changes(cursor=cursor, jobs=jobs, removed={name: self._end_of(who, name) for name in gone})

    def _with_removed(self, who: Identity, words: list[str]) -> list[str]:
        """Puts ids in the place of names, also where the job of that name has been removed."""
        names = {word for word in words if not self._is_id(word) and word != "last"}
        ids = self._catalog.newest_by_name(who.name, list(names)) if names else {}
        ids |= newest_removed(self._context.tables, who.name, names - ids.keys())
        return [ids.get(word, word) if word in names else word for word in words]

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

    def _post(self, statuses: dict[JobId, _Described | None]) -> None:
        self._postings += 1
        for name, status in statuses.items():
            if status:
                if name not in self._statuses:
                    self._catalog.add(_label(status.status))
                self._statuses[name], self._changed_in[name], self._may_be_needless[name] = status, self._postings, None
                continue
            self._context.changed_in.pop(name, None)
            self._changed_in.pop(name, None)
            if removed := self._statuses.pop(name, None):
                self._catalog.discard(_label(removed.status))


def _label(job: JobStatus) -> Label:
    return Label(int(job.id), job.user, job.name, job.member, job.alias, job.array_id, job.branched_from)
