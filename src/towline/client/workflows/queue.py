"""A deployment as a queue with a shared file system: asking about a job brings its files back."""

import contextlib
import functools
import getpass
import os
import re
import time
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from towline.batch.reports import row_of
from towline.client.client import Client
from towline.client.fetching.following import Chain
from towline.client.fetching.ledger import Ledgers
from towline.client.fetching.receipts import deployment_of, ids_in, lacked_by, received_by
from towline.client.workflows import tools
from towline.client.workflows.adopting import adopt_submitted, ids_in_row
from towline.client.workflows.identity import Presence, identities_of
from towline.client.workflows.judging import Judge
from towline.client.workflows.ledger import Entry, Ledger
from towline.client.workflows.restored import has_lost_end, reopen
from towline.client.workflows.submitting import Submitted, read_call
from towline.protocol.base import JobId, Refusal
from towline.protocol.jobs import ENDED, JobStatus
from towline.protocol.queue_ids import QueueId, parse_id
from towline.protocol.queue_job import Ending
from towline.protocol.software import KNOWN_CACHE
from towline.protocol.steps import spans_of
from towline.protocol.stops import NeededJobEnded
from towline.store.tree_in import CHANGED

_SET_ASIDE = re.compile(r"(.*)\.yours\d*", re.DOTALL)
_FOR_GOOD = ("lost", "missed_link")  # the refusals of a fetch that no later one would overcome
_NOT_BACK = "its files were not brought back. `towline fetch` gets them"
_NO_DIRECTORY = f"its directory has been removed, moved or replaced, so {_NOT_BACK}"
_REMOVED = "it was removed from the deployment before its files were back"
_CLOCK_TICK_NS = 20_000_000  # by which a file's times may lag


class Queue:
    """`own_options` are options of `towline submit` for every job. `on_note` is told of troubles that may pass."""

    def __init__(
        self, client: Client, own_options: Sequence[str] = (), on_note: Callable[[str], object] = lambda _: None
    ) -> None:
        self._client, self._own_options, self._note = client, own_options, on_note
        self.ledger = Ledger(client.home.path / "stand-ins" / client.person.name)

    def submit(self, words: Sequence[str]) -> list[Entry]:
        """`words` are the arguments of `sbatch`."""
        with self.ledger.without_watcher():
            return self._submit(words)

    def _submit(self, words: Sequence[str]) -> list[Entry]:
        self.ledger.forget_old_jobs()
        is_settled, copied_at = functools.cache(self._is_settled), time.time()
        with read_call(words, self._own_options, self._client.settings()) as call:
            for needs in filter(None, (member.needs for member in call.members)):
                needs.is_settled = is_settled
            fetched = {top: self._fetched_to(top) for top in {member.directory for member in call.members}}
            identities = {top: identities_of(str(top)) for top in fetched}
            # A file that is half back would pass for the user's, and hide the version of the job that is followed.
            ids = self._send(call, holds_still=bool(call.members[0].needs))
        entries, now_at = list[Entry](), time.time()
        for id, member in zip(ids, call.members, strict=True):
            spec = member.spec
            assert spec.queue
            spec.queue.array_id = "" if spec.member is None else ids[0]
            row = row_of(spec, id, getpass.getuser(), 0.0, now_at) | ids_in_row(spec.queue.array_id or id, spec.member)
            entry = Entry(id=id, row=row, directory=str(member.directory), submitted_at=now_at, follows=spec.needs)
            entry.fetched, entry.identities = fetched[member.directory], identities[member.directory]
            entry.must_complete = [each for each, ending in spec.queue.follows.items() if ending == "ok"]
            entry.builds_on = [each.id for each in entries[-1:] if spec.queue.in_turn]
            entry.copied_at = copied_at
            entries.append(replace(entry, status_file=call.needs.status_file, is_of_tool=call.needs.is_of_tool))
        try:
            self._identify(entries)
            with self.ledger.moving_cursor():
                for entry in entries:
                    self.ledger.add(entry)
                if (cursor := self.ledger.cursor()) and int(cursor.id) > int(ids[0]):
                    self.ledger.save_cursor(None)  # a poll may have passed over a job that these have submitted
        except BaseException:  # the caller hears of no job, so none may run
            self._client.cancel(ids, by_id=True)
            raise
        return entries

    def _fetched_to(self, directory: Path) -> list[tuple[int, int]]:
        had = received_by(os.path.realpath(bytes(directory)), deployment_of(self._client.home), ())
        return spans_of(sorted(ids_in(had.whole).intersection(map(int, self.ledger.unended_ids()))))

    def _identify(self, entries: Sequence[Entry]) -> None:
        """Records which jobs these are, since a restore may come before the first poll and give their ids to others."""
        with contextlib.suppress(OSError, Refusal):  # the jobs are submitted, and the first poll will record it
            jobs = self._statuses(entries)
            for entry in (entry for entry in entries if entry.id in jobs):
                entry.made_at = jobs[entry.id].submitted_at

    def _is_settled(self, id: JobId, ending: Ending) -> bool:
        """Taking such a job's changes again would undo what has been removed, renamed or put back since its end."""
        if not (entry := self.ledger.get(id)) or not entry.has_ended:
            return False
        if any(not entry.is_of(job) or has_lost_end(entry, job) for job in self._client.jobs([id], missing_ok=True)):
            return False
        if ending == "notok" and not entry.started_at:  # the coordinator knows whether it was merely not needed
            return False
        return ending == "any" or (ending == "ok") == (entry.state == "COMPLETED")

    def _send(self, call: Submitted, *, holds_still: bool) -> list[JobId]:
        try:
            with self.ledger.holding_still() if holds_still else contextlib.nullcontext():
                return self._client.submit_members(call.members, on_note=self._note, in_use=call.needs.left_out)
        except Refusal as refusal:
            if refusal.code == "unknown_job" and self._drop_met_dependencies(call):
                return self._send(call, holds_still=holds_still)
            if holds_still or refusal.code != CHANGED:
                raise
            return self._send(call, holds_still=True)

    def _drop_met_dependencies(self, call: Submitted) -> bool:
        """The ledger still knows the jobs that have been removed from the deployment. Returns whether any was met."""
        entries = self.ledger.entries(0.0)

        @functools.cache
        def is_met(word: str, ending: Ending) -> bool:
            id = parse_id(word)
            named = [entry for entry in entries if _is_named(entry, id)]
            is_over = bool(named) and all(self._is_settled(entry.id, "any") for entry in named)
            return is_over and (any if ending == "notok" else all)(self._is_settled(each.id, ending) for each in named)

        dropped = [member.needs.drop_met(is_met) for member in call.members if member.needs]
        return any(dropped)

    def poll(self, is_wanted: Callable[[Entry], bool], ended_since_at: float | None = None) -> list[Entry]:
        """The wanted jobs as they are now, with those that had ended since that time. This brings files back."""
        with self.ledger.without_watcher():
            return self._poll(is_wanted, ended_since_at)

    def poll_unasked(self) -> bool:
        """For the watcher, which gives way to anybody else. Returns whether a job's files have come back."""
        with self.ledger.watchers_turn() as has_turn:
            return has_turn and any(each.has_ended for each in self._poll(lambda entry: not entry.is_of_tool, None))

    def _poll(self, is_wanted: Callable[[Entry], bool], ended_since_at: float | None) -> list[Entry]:
        entries = {entry.id: entry for entry in self.ledger.entries(ended_since_at)}
        with self._noting_trouble():
            entries |= {entry.id: entry for entry in self._catch_up()}
            entries = {id: entries[id] for id in sorted(entries, key=int)}
            self._refresh(list(entries.values()), is_wanted)
        latest = {id: entry if entry.has_ended else self.ledger.get(id) or entry for id, entry in entries.items()}
        latest |= {entry.id: entry for entry in self.ledger.entries() if entry.id not in latest}
        # A job that runs again after a restore submits its next leg again, under the id that the lost leg showed.
        newest = {entry.row["JobId"]: entry for entry in sorted(latest.values(), key=lambda entry: entry.submitted_at)}
        shown = (entry for entry in latest.values() if not entry.has_ended or newest[entry.row["JobId"]] is entry)
        return list(filter(is_wanted, shown))

    def unended(self) -> list[Entry]:
        """As they were last seen, with all that they have submitted since. This brings no files back."""
        self._catch_up()
        return self.ledger.entries()

    def wait(self, entries: Sequence[Entry]) -> list[Entry]:
        """Returns once the jobs have ended, and their files are back."""
        ids = {entry.id for entry in entries}
        with contextlib.suppress(ConnectionError, Refusal):  # polling tells what has become of them
            self._client.wait(sorted(ids))
        while not all(each.has_ended for each in (self.poll(lambda entry: entry.id in ids))):
            time.sleep(2)
        return [self.ledger.get(entry.id) or entry for entry in entries]

    def cancel(self, entries: Sequence[Entry]) -> None:
        """The jobs' files come back now or never, since a tool then clears up after them and asks no more."""
        ids, known = {entry.id for entry in entries}, list(self._statuses(entries))
        due = _unended_up_to(self.ledger.entries(), lambda entry: entry.id in ids)
        with self.ledger.taking_over(held := ids | {entry.id for entry in due}):
            for id in ids:
                with self._changing(id, held) as entry:
                    if entry:
                        entry.cancel_was_asked = True
            self._client.cancel(known, by_id=True)
            with self._noting_trouble():
                self._refresh(due, lambda entry: entry.id in ids, held)
            for id in ids:
                with self._changing(id, held) as entry:
                    if entry:
                        _end(entry, "CANCELLED", _NOT_BACK)
                        self._note(f"job {id} has ended, and {_NOT_BACK}")

    def signal(self, entries: Sequence[Entry], number: int) -> None:
        if ids := list(self._statuses(entries)):
            self._client.signal(ids, number)

    @contextlib.contextmanager
    def _noting_trouble(self) -> Iterator[None]:
        try:
            yield
        except (OSError, Refusal) as error:
            self._note(f"{error}, so jobs are shown as they were last seen")

    def _catch_up(self) -> list[Entry]:
        """Returns the entries that are new, or open again."""
        ids = self.ledger.ids()
        unended = self._client.jobs(after=str(int(ids[0]) - 1), unended=True) if ids else []
        return reopen(self._client, self.ledger, unended) + self._adopt()

    def _adopt(self) -> list[Entry]:
        return adopt_submitted(self._client, self.ledger)

    def _refresh(
        self, entries: Sequence[Entry], is_wanted: Callable[[Entry], bool], held: Collection[JobId] = ()
    ) -> None:
        """`held` are the jobs that the caller has locked in order to cancel."""
        while (due := _unended_up_to(entries, is_wanted)) and self._update(due, held):
            entries = self.ledger.entries()

    def _statuses(self, entries: Sequence[Entry]) -> dict[JobId, JobStatus]:
        by_id = {entry.id: entry for entry in entries}
        jobs = self._client.jobs(sorted(by_id), missing_ok=True) if by_id else []
        return {job.id: job for job in jobs if job.id in by_id and by_id[job.id].is_of(job)}

    @contextlib.contextmanager
    def _changing(self, id: JobId, held: Collection[JobId]) -> Iterator[Entry | None]:
        """Saves what is done to the entry. None if it has ended, or another process is at work on it."""
        with contextlib.nullcontext(True) if id in held else self.ledger.changing(id) as is_locked:
            before = self.ledger.get(id) if is_locked else None
            entry = replace(before) if before and not before.has_ended else None
            yield entry
            if entry and entry != before:
                self.ledger.save(entry)

    def _update(self, entries: Sequence[Entry], held: Collection[JobId]) -> bool:
        """Returns whether there is more to do. No job reads as ended before those that it has submitted are listed."""
        jobs = self._statuses(entries)
        has_more = any(job.state in ENDED for job in jobs.values()) and bool(self._adopt())
        waiting = list[Entry]()
        judge = Judge(self._client, self.ledger, self._statuses)
        for id in (entry.id for entry in entries):
            with self._changing(id, held) as entry:
                if not entry:
                    continue
                entry.has_lost_directory = entry.look_for_directory() is Presence.GONE
                if not (job := jobs.get(id)):
                    _end(entry, "FAILED", _REMOVED)
                    continue
                entry.made_at, entry.job_ended_at = job.submitted_at, job.ended_at
                has_run = job.checkpoints or job.saved_s or job.state not in ("queued", "starting")
                if not entry.started_at and job.incarnations and has_run:
                    self._start(entry, job)
                if job.state not in ENDED:
                    entry.reason = job.reason or ""
                    continue
                if job.state == "cancelled" and entry.cancel_was_asked and id not in held:  # `scancel` was killed
                    _end(entry, "CANCELLED", _NOT_BACK)
                    continue
                if entry.has_lost_directory:
                    entry.exit_status = job.exit_status or 0
                    _end(entry, "CANCELLED" if job.state == "cancelled" else "FAILED", _NO_DIRECTORY)
                    continue
                entry.state, entry.reason = "COMPLETING", ""
                if not self._are_back(entry.follows + (known := entry.builds_on if job.snapshot else [])):
                    waiting.append(entry)
                    continue
                followed = (each.follows for each in (self.ledger.entries() if job.deliveries else ()))
                may_be_side_job = bool(job.submitter)  # later legs get its changes, though none of them follows it
                self._try_to_end(entry, job, judge, legs_follow=may_be_side_job or any(id in each for each in followed))
                has_more |= bool(job.snapshot) and entry.builds_on != known
        # A side job may have a higher id than a leg that has had it.
        return has_more or any(self._are_back(each.follows + each.builds_on) for each in waiting)

    def _are_back(self, ids: Sequence[JobId]) -> bool:
        return all(each.has_ended for each in filter(None, map(self.ledger.get, ids)))

    def _awaits_others(self, entry: Entry, had: Sequence[JobId]) -> bool:
        """Only its inputs tell which side jobs it has had."""
        others = set(self.ledger.unended_ids()) - {entry.id} if had else set()
        due = [id for id in had if id in others and not self._are_back([id])]
        entry.builds_on = entry.builds_on + due
        return bool(due)

    def _is_replayed(self, id: JobId) -> bool:
        """No poll brings back a job that the ledger lacks, so its changes come with its follower's."""
        return (entry := self.ledger.get(id)) is not None and entry.reason not in (_NOT_BACK, _NO_DIRECTORY, _REMOVED)

    def _start(self, entry: Entry, job: JobStatus) -> None:
        """It then stays RUNNING while it waits for new nodes, since a tool would take PENDING for a new try."""
        entry.state, entry.started_at = "RUNNING", job.running_since_at or job.ended_at or time.time()
        if entry.status_file and not entry.has_lost_directory:
            tools.tell_cylc_of_start(Path(entry.directory, entry.status_file), entry.started_at)

    def _try_to_end(self, entry: Entry, job: JobStatus, judge: Judge, *, legs_follow: bool) -> None:
        try:
            if job.snapshot and entry.look_for_directory() is not Presence.THERE:
                raise Refusal(f"{entry.directory} is gone")
            has_earlier = job.snapshot and job.inputs and (entry.follows or entry.builds_on)
            if self._awaits_others(entry, had := self._client.jobs_had_by(job) if has_earlier else []):
                return
            finding, doubts = judge.finding(entry, job) if job.snapshot else ("", [])
            problem = self._bring_back(entry, job, had, legs_follow) if job.snapshot else ""
            problem = problem or (self._what_it_lacked(entry) if job.state == "completed" else "") or finding
            for doubt in doubts:
                _log(entry, doubt)
            state = "FAILED" if problem and job.state == "completed" else job.state.upper()
            if entry.status_file and job.snapshot:
                path, lines = Path(entry.directory, entry.status_file), self._status_lines(entry)
                tools.tell_cylc_of_end(path, lines, has_completed=state == "COMPLETED", is_all_back=not problem)
        except (OSError, Refusal) as error:
            entry.reason = f"its files cannot be brought back yet: {error}"
            self._note(f"job {entry.id} has ended, but {entry.reason}")
        else:
            entry.exit_status = job.exit_status or 0
            _end(entry, state, "; ".join(filter(None, (self._reason_of(entry, job), problem))))

    def _reason_of(self, entry: Entry, job: JobStatus) -> str | None:
        """The coordinator decides on a job with `afternotok` before any poll can find fault with the one before."""
        is_unneeded = isinstance(job.cause, NeededJobEnded) and job.cause.outcome == "completed"
        for earlier in filter(None, map(self.ledger.get, entry.follows if is_unneeded else ())):
            if (
                earlier.state == "FAILED"
                and earlier.id not in entry.must_complete
                and any(each.state == "completed" for each in self._statuses([earlier]).values())
            ):
                return (
                    f"job {earlier.id} reads FAILED only for its files, which showed after this job had been found"
                    " not to be needed. Submit this one again if it is to run"
                )
        return job.reason

    def _what_it_lacked(self, entry: Entry) -> str:
        """Why a job that has completed did not start from what it would have found under Slurm, if so."""
        for earlier in filter(None, map(self.ledger.get, entry.must_complete)):
            if earlier.state != "COMPLETED":
                return f"it was to run only if job {earlier.id} completed, which is {earlier.state}: {earlier.reason}"
        return ""

    def _bring_back(self, entry: Entry, job: JobStatus, had: Sequence[JobId], legs_follow: bool) -> str:
        """Returns why the directory will never be as on a shared file system, if so."""
        if not (is_repeat := bool(entry.returning_since_ns)):
            entry.returning_since_ns = time.time_ns() - _CLOCK_TICK_NS
            self.ledger.save(entry)
        chain = Chain(legs_follow=legs_follow, is_replayed=self._is_replayed)
        exclude = [tools.CYLC_STATUS_FILES] * bool(entry.status_file)
        set_aside = self._bring_back_reruns(entry, had, exclude)
        try:
            fetched = self._client.replay_changes(job, entry.directory, exclude=exclude, chain=chain)
        except Refusal as refusal:
            if refusal.code not in _FOR_GOOD:
                raise
            return str(refusal)
        for note in fetched.notes:
            _log(entry, note)
        set_aside += [*fetched.set_aside, *(_set_aside_earlier(entry) if is_repeat else ())]
        return _clash(entry, sorted(set(set_aside))) or _not_in_place(entry, fetched.unreached)

    def _bring_back_reruns(self, entry: Entry, had: Sequence[JobId], exclude: Sequence[str]) -> list[Path]:
        """Only a rerun's own files take the place of its earlier tries'. Returns what was set aside for them."""
        top, set_aside = os.path.realpath(entry.directory), []

        def lacked(ids: Sequence[JobId]) -> list[JobId]:
            numbers = lacked_by(os.fsencode(top), deployment_of(self._client.home), list(map(int, ids))) if ids else ()
            return [id for id in map(str, sorted(numbers)) if not self.ledger.get(id)]

        jobs = self._client.jobs(ids, missing_ok=True) if (ids := lacked(had)) else []
        for job in sorted((job for job in jobs if job.rerun_of), key=lambda job: job.ended_at or 0.0):
            if (
                job.state in ENDED
                and job.snapshot
                and not job.branched_from
                and os.path.realpath(job.input_path) == top
            ):
                chain = Chain(legs_follow=True, is_replayed=self._is_replayed)
                with self.ledger.taking_over([job.id]):
                    try:
                        if lacked([job.id]):
                            set_aside += self._client.replay_changes(job, top, exclude=exclude, chain=chain).set_aside
                    except Refusal as refusal:
                        if refusal.code not in _FOR_GOOD:
                            raise
                        _log(entry, str(refusal))
        return set_aside

    def _status_lines(self, entry: Entry) -> bytes:
        try:
            return b"".join(self._client.cat(entry.id, entry.status_file))
        except Refusal as refusal:
            if refusal.code not in ("no_such_file", "lost"):
                raise
            return b""


def _is_named(entry: Entry, id: QueueId) -> bool:
    task = entry.row["ArrayTaskId"]
    return id.names(entry.id, entry.row["ArrayJobId"], int(task) if task.isdecimal() else None)


def _unended_up_to(entries: Sequence[Entry], is_wanted: Callable[[Entry], bool]) -> list[Entry]:
    """Of the wanted jobs, and of all that they follow or build on."""
    by_id, todo = {entry.id: entry for entry in entries}, list(filter(is_wanted, entries))
    due = {entry.id for entry in todo}
    for entry in todo:
        earlier = {*entry.follows, *entry.builds_on} - due
        due |= earlier
        todo += (by_id[id] for id in earlier if id in by_id)
    return [entry for entry in entries if entry.id in due and not entry.has_ended]


def _end(entry: Entry, state: str, reason: str) -> None:
    entry.state, entry.reason, entry.ended_at = state, reason, time.time()
    entry.exit_status = entry.exit_status or int(state == "FAILED")
    if state != "COMPLETED":
        _log(entry, f"job {entry.id} {state.lower()}" + f": {reason}" * bool(reason))


def _log(entry: Entry, text: str) -> None:
    """Adds a line to the job's error file, where Slurm too says why it ended a job."""
    if not (entry.has_lost_directory and Path(entry.row["StdErr"]).is_relative_to(entry.directory)):
        with contextlib.suppress(OSError), open(entry.row["StdErr"], "ab") as file:
            file.write(os.fsencode(f"towline: {text}\n"))


def _set_aside_earlier(entry: Entry) -> Iterator[Path]:
    """What an interrupted poll may have set aside for this job."""
    for path in Path(entry.directory).rglob("*.yours*"):
        if path.lstat().st_ctime_ns >= entry.returning_since_ns:
            yield path


def _is_result(entry: Entry, path: str) -> bool:
    logs = (os.path.realpath(entry.row[name]) for name in ("StdOut", "StdErr"))
    return path not in logs and not KNOWN_CACHE.fullmatch(path)


def _not_in_place(entry: Entry, unreached: Mapping[Path, Path]) -> str:
    for path in (path for path in unreached if os.path.lexists(path) and _is_result(entry, str(path))):
        return (
            f"it wrote {path}, which another job or program has changed since its submission, so its version is"
            f" {unreached[path]}. Give each job its own file, or let one job wait for the other"
        )
    return ""


def _clash(entry: Entry, set_aside: Sequence[Path]) -> str:
    """On a shared file system the job might have built on the other version, so neither need be the right one.

    The one that was written last gets the name, since a poll may come long after a job's end.
    """
    problem = ""
    for path in set_aside:
        if (found := _SET_ASIDE.fullmatch(str(path))) and _is_result(entry, found[1]):
            name, kept = Path(found[1]), f"That version is now {path.name}"
            with contextlib.suppress(FileNotFoundError):
                if path.lstat().st_mtime_ns < entry.reopened_ns and not Ledgers().table(bytes(name)):
                    _log(entry, f"the version of {name} from before the restore is now {path.name}")
                    continue
                if path.lstat().st_mtime_ns > name.lstat().st_mtime_ns:
                    name.rename(own := name.with_name(f"{name.name}.job-{entry.id}"))
                    path.rename(name)
                    kept = f"That version is newer, so the job's is {own.name}"
            problem = problem or (
                f"it wrote {name}, which another job or program also wrote after its submission. {kept}. Give each job"
                " its own file, or let one job wait for the other"
            )
    return problem
