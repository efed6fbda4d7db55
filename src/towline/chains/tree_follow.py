"""Gives a directory the changes that another has had, each once, at its absolute path, and after those it built on.

For each path in the other's history, the first of these rules that fits decides.
1. If this directory has had all the writes, or its own template has filled the path, nothing happens.
2. If all the new writes are appends or changes of mode, they are applied to this directory's file. A file that the
   user has written since gets none that it has by a copy, and no earlier one if it was begun afresh.
3. If this directory has a write that the other has not had, and the two versions differ, the merge is refused. Jobs'
   output files and known caches are exempt, and the later one stays. So does the later of two side jobs'.
4. If the user's entry is not the one that the writers started from, and is newer than the write, it stays. If it is
   older than even their submission, it was moved there at an unknown time, and the merge is refused. So it is if
   the user edited it in between, since the write may build on the stale version.
5. Otherwise the other's entry, or its absence, is taken as it is. A folder is removed or replaced only if it is empty.

No content is copied. Where two files must be compared, the merge yields them, and is sent whether they are equal.
"""

from collections import ChainMap
from collections.abc import Collection, Generator, Iterable, Mapping, Sequence
from typing import TypeVar

from msgspec.structs import replace

from towline.chains.tree_branches import less_shared
from towline.chains.tree_history import ANY_SHAPE, Run, Tracked, look_of, mode_after, shape_of
from towline.protocol.base import Refusal
from towline.protocol.queue_job import Received
from towline.protocol.software import KNOWN_CACHE
from towline.store.tree import FORGOTTEN, Directory, File, History, Write, is_within, parents_of
from towline.store.tree_content import extents_within
from towline.store.tree_namespace import Named, shown
from towline.store.tree_patterns import Patterns
from towline.store.tree_scan import MAX_ENTRIES

_Result = TypeVar("_Result")
Comparing = Generator[tuple[File, File], bool, _Result]


def _is_among(job: int, spans: Iterable[tuple[int, int]]) -> bool:
    return any(first <= job <= last for first, last in spans)


class _Had:
    """Whose changes one part of a directory has had, by merges or before it was submitted."""

    def __init__(self, merged: set[int], receipts: list[Received], holders: list[Received], old: list[int]) -> None:
        """`holders` are those of the `receipts` whose folders hold that part. FORGOTTEN stands for the `old` jobs."""
        self._merged, self._receipts, self._holders = merged, receipts, holders
        self._has_more: dict[_Had, bool] = {}
        self._has_forgotten = {self.has(job) for job in old}
        self.lacks_old_removals = not all(map(self.has_removals, old))

    def has_removals(self, job: int) -> bool:
        return job in self._merged or any(_is_among(job, each.whole) for each in self._receipts)

    def has(self, job: int) -> bool:
        if job == FORGOTTEN:
            return False not in self._has_forgotten
        return self.has_removals(job) or any(_is_among(job, each.without_removals) for each in self._receipts)

    def has_fetched(self, job: int) -> bool:
        return any(_is_among(job, (*each.whole, *each.without_removals)) for each in self._receipts)

    def has_part(self, job: int) -> bool:
        return job == FORGOTTEN and len(self._has_forgotten) > 1

    def has_more_than(self, other: "_Had") -> bool:
        """Whether a job that the other knows nothing of has come back here, so that a change need not be the user's."""
        if other not in self._has_more:
            self._has_more[other] = self.has_fetched_besides((), other)
        return self._has_more[other]

    def has_fetched_besides(self, jobs: Collection[int], other: "_Had") -> bool:
        spans = (span for each in self._receipts for span in (*each.whole, *each.without_removals))
        return not all(job in jobs or other.has(job) for first, last in spans for job in range(first, last + 1))

    def has_lost_run(self, job: int) -> bool:
        return any(_is_among(job, each.lost_runs) for each in self._holders)

    def has_only_tries(self, job: int) -> bool:
        """Whether its lines can be here only as those of an earlier try."""
        return bool(self._holders) and all(_is_among(job, each.only_as_tries) for each in self._holders)

    def doubts(self, job: int) -> list[bool]:
        """For each receipt, whether it cannot tell."""
        return [_is_among(job, each.unknown) for each in self._holders or self._receipts] or [True]


class _Parts:
    """A folder of `--writes` is updated by a fetch to any place, and so only its own receipt speaks for it."""

    def __init__(self, side: Tracked, forgotten: list[int]) -> None:
        self._side, self._forgotten, self._known = side, forgotten, dict[tuple[bytes, ...], _Had]()
        self._written = set(side.files.paths.written if side.files.paths else ()) - {side.files.directory}
        self._receipts = {each.directory: each for each in side.lineage.received}

    def at(self, path: bytes) -> _Had:
        top = self._side.files.directory
        above = (each for each in (path, *parents_of(path)) if each in self._receipts)
        key = tuple(each for each in above if is_within(each, top) or not is_within(path, top))
        if key not in self._known:
            is_apart = bool(key) and self._written.issuperset(key)
            speaking = key if is_apart else {*key, *(self._receipts.keys() - self._written)}
            receipts, holders = ([self._receipts[each] for each in folders] for folders in (speaking, key))
            self._known[key] = _Had(self._side.had, receipts, holders, self._forgotten)
        return self._known[key]


class Merge:
    def __init__(
        self,
        own: Tracked,
        other: Tracked,
        giver: Run,
        *,
        is_named: bool = True,
        followed: Collection[int] = (),
        tries: Mapping[int, Tracked] | None = None,
    ) -> None:
        """Changes only `own`. A giver that nobody has named stops no job: in a clash, `own` keeps what it has.

        `followed` are all the jobs that `own` is being merged with. `tries` are what some of the giver's earlier
        tries and ancestors have left: those of `fetched_tries` that it or a recent leg before it repeats, if stored.
        """
        self._followed, self._tries = followed, tries or {}
        self._own, self._other, self._giver, self._is_named = own, other, giver, is_named
        self._ours, self._theirs = _Parts(own, other.lineage.forgotten), _Parts(other, own.lineage.forgotten)
        self._delivered = Patterns(giver.delivered)
        self._taken: set[bytes] = set()
        self._grown: dict[tuple[int, int], tuple[File | None, File]] = {}  # so that a file's names stay one file

    def run(self) -> Comparing[None]:
        """Raises Refusal, with a reason for the job to fail."""
        own, other = self._own, self._other
        self._refuse_lost_rows()
        self._remove_forgotten()
        gone = {path for path in other.history if not other.at(path)}
        for path in [*sorted(gone, reverse=True), *sorted(other.history.keys() - gone)]:
            try:
                yield from self._merge(path)
            except Refusal:
                if self._is_named:
                    raise
        self._undo_checkpoints()
        self._link_again()
        if len(own.files.entries) > MAX_ENTRIES:
            raise Refusal(f"with the output of job {self._giver.job}, it would have more than {MAX_ENTRIES:,} files")
        ours, theirs = own.lineage, other.lineage
        side_jobs = (other.had.intersection(theirs.side_jobs) if self._is_named else other.had) - own.had
        ours.side_jobs, ours.parents = sorted(side_jobs.union(ours.side_jobs)), ours.parents | theirs.parents
        own.had |= other.had
        own.latest_ns = max(own.latest_ns, other.latest_ns)
        ours.put = dict(sorted([*ours.put.items(), *theirs.put.items()], key=lambda each: each[1][1]))
        ours.tries, ours.forgotten = ours.tries | theirs.tries, sorted({*ours.forgotten, *theirs.forgotten})
        ours.forgotten_shapes = dict(sorted([*ours.forgotten_shapes.items(), *theirs.forgotten_shapes.items()]))

    def _merge(self, path: bytes) -> Comparing[None]:
        own, theirs, there, had = self._own, self._other.history[path], self._other.at(path), self._ours.at(path)
        if not (news := self._not_removed(path, _lacked(theirs.writes, had))):
            return
        path = self._place_for(path) if there else path
        if path in own.filled and not own.is_result:
            return
        mine, here = own.history.get(path), own.at(path)
        if not (mine or own.files.travels(path)):  # it is only passed on
            return self._put(path, there, theirs)
        tries = self._replaced_tries(path, news, mine, had)
        if tries and news[0].is_append and self._drop_lines_of(tries, path, theirs):
            mine, here, tries = own.history[path], own.at(path), set()
        users = (mine.base if mine.writes[0].is_append else None) if mine else here
        is_shared = tries and isinstance(users, File) and self._may_hold_others_lines(path, users, theirs, tries)
        if is_shared and news[0].is_append:
            raise self._in_doubt(path, news[0], "which lines of yours are those of its earlier try")
        if keeps_mode := self._has_users_mode(users, theirs, news) and not tries:
            news = [replace(write, mode=-1) for write in news]
        if isinstance(there, File) and news[0].is_append and not tries:
            # Lines do not bring back a file that another job has removed. They do if the user has moved it away.
            if isinstance(here, File) or (here is None and (not mine or news[0].start == 0)):
                return (yield from self._append(path, users, here, there, theirs, news))
            if all(write.start == write.end for write in news):
                return
        rivals = self._rivals(path, theirs, tries)
        if writers := [write for write in rivals if write.start < write.end or not write.is_append]:
            if not (yield from self._wins(path, there, theirs, writers)):
                return
        elif users and (yield from self._users_stays(path, users, there, theirs, news, has_had_a_try=bool(tries))):
            return
        if keeps_mode and isinstance(there, File) and isinstance(users, File):
            there = replace(there, mode=users.mode)
        if isinstance(there, File) and (mode := mode_after(rivals, there.mode)) != there.mode:
            there = replace(there, mode=mode)
        if mine and not self._is_named:
            legs = (each.job for each in reversed(mine.writes) if each.job not in own.lineage.side_jobs)
            theirs = replace(theirs, leg=next(legs, mine.leg))
        self._put(path, there, theirs)

    def _replaced_tries(self, path: bytes, news: list[Write], mine: History | None, had: _Had) -> set[int]:
        """Those of the writers' earlier tries that may have written here. A parent that is followed too is no such."""
        own, theirs = self._own, self._other.lineage
        tries = {job for write in news for job in theirs.tries.get(write.job, ()) if had.has(job)}
        parents = {job for write in news for job in theirs.parents.get(write.job, ())}
        tries -= {job for job in parents if job in own.had or job in self._followed}
        writers = {write.job for write in mine.writes} if mine and tries else set()
        fetched = {job for job in tries if had.has_fetched(job) and self._may_have_written(job, path)}
        return fetched | {job for job in tries if writers & {job, FORGOTTEN}}

    def _may_have_written(self, job: int, path: bytes) -> bool:
        if not (left := self._tries.get(job)):
            return True
        return path in left.history and any(write.job == job for write in left.history[path].writes)

    def _may_hold_others_lines(self, path: bytes, users: File, theirs: History, tries: set[int]) -> bool:
        """Besides those of the fetched `tries`. Nothing tells them apart, and the rerun's version lacks them."""
        if theirs.is_log or KNOWN_CACHE.fullmatch(shown(path)):
            return False
        known = (theirs.base, self._other.at(path), *(left.at(path) for left in self._tries.values()))
        if any(isinstance(each, File) and look_of(replace(each, mode=users.mode)) == look_of(users) for each in known):
            return False
        all_tries = tries.union(*(self._other.lineage.tries.get(write.job, ()) for write in theirs.writes))
        had = self._ours.at(path)
        return any(map(had.has_fetched, tries)) and had.has_fetched_besides(all_tries, self._theirs.at(path))

    def _not_removed(self, path: bytes, news: list[Write]) -> list[Write]:
        """Leaves out the writes that made a version which the user has fetched and removed, though no mark says so."""
        own, there = self._own, self._other.at(path)
        if not (there and path in own.removed_since_fetch) or isinstance(there, Directory) or own.is_result:
            return news
        mtime_ns, size_bytes = own.removed_since_fetch[path]
        is_same = (there.mtime_ns, there.size_bytes if isinstance(there, File) else -1) == (mtime_ns, size_bytes)
        ends = [at + 1 for at, write in enumerate(news) if write.at_ns == mtime_ns and write.end in (-1, size_bytes)]
        fetched, had = news[: len(news) if is_same else max(ends, default=0)], self._ours.at(path)
        may_have_come = all(any(had.doubts(each.job)) and each.at_ns < own.lineage.submitted_ns for each in fetched)
        return news[len(fetched) :] if may_have_come else news

    def _drop_lines_of(self, tries: set[int], path: bytes, theirs: History) -> bool:
        """Makes way for a rerun's lines in a file that other jobs have added to. Returns whether it has."""
        mine, here = self._own.history.get(path), self._own.at(path)
        dropped = [write for write in mine.writes if write.job in tries] if mine else []
        if not (mine and isinstance(here, File) and dropped and dropped[0].is_append):
            return False
        if not self._rivals(path, theirs, tries):
            return False
        at, size_bytes = mine.writes.index(dropped[0]), dropped[0].start
        start = replace(here, size_bytes=size_bytes, extents=extents_within(here, 0, size_bytes))
        file, moved = _with_lines(start, here, [write for write in mine.writes[at:] if write.job not in tries])
        self._put(path, file, replace(mine, writes=[*mine.writes[:at], *moved]))
        return True

    def _has_users_mode(self, users: Named | None, theirs: History, news: list[Write]) -> bool:
        """A change of mode has no date. The user's gives way only to a job's that is certainly later."""
        if not (isinstance(users, File) and isinstance(theirs.base, File)):
            return False
        earlier = theirs.writes[: -len(news)]
        if not theirs.writes[0].is_append and (earlier or theirs.first != news[0].job):  # it may be a job's mode
            return False
        later = (write for write in news if write.at_ns > self._own.lineage.submitted_ns)
        known = {theirs.base.mode, *(write.mode for write in theirs.writes)}
        return users.mode not in known and all(write.is_append and write.mode < 0 for write in later)

    def _rivals(self, path: bytes, theirs: History, tries: set[int]) -> list[Write]:
        """This side's writes that the other has not built on."""
        mine, here = self._own.history.get(path), self._own.at(path)
        built_on = theirs.base, self._other.began_with.get(path)
        if not mine or (isinstance(here, File) and look_of(here) in map(look_of, built_on)):
            return []
        if here is None and mine.base is None and theirs.base is None and theirs.first not in self._own.had:
            return []  # a scratch file of that name has come and gone
        had = self._theirs.at(path)
        return [write for write in mine.writes if not had.has(write.job) and write.job not in tries]

    def _wins(self, path: bytes, there: Named | None, theirs: History, rivals: list[Write]) -> Comparing[bool]:
        here, write, rival = self._own.at(path), theirs.writes[-1], rivals[-1]
        is_exempt = theirs.is_log or self._own.history[path].is_log or KNOWN_CACHE.fullmatch(shown(path))
        are_side_jobs = not self._is_named and {each.job for each in rivals}.issubset(self._own.lineage.side_jobs)
        if (leg := self._own.history[path].leg) is not None and not self._theirs.at(path).has(leg):
            are_side_jobs = False  # the version here builds on that of a leg which the other has not had
        if is_exempt or are_side_jobs or (isinstance(here, Directory) and isinstance(there, Directory)):
            return write.at_ns > rival.at_ns
        if (yield from _are_equal(here, there)):
            return False
        raise Refusal(
            f"{_name_of(rival)} and {_name_of(write)} each give it a different {self._shown(path)}, and neither"
            " followed the other. Give each job its own file, or let one depend on the other. If one is a trial that"
            " `singleton` has found, drop it with `towline remove`"
        )

    def _users_stays(
        self, path: bytes, users: Named, there: Named | None, theirs: History, news: list[Write], *, has_had_a_try: bool
    ) -> Comparing[bool]:
        """If it does, it gets the lines that jobs have appended since the user wrote it."""
        write, had = news[0], self._ours.at(path)
        is_base = look_of(users) == look_of(theirs.base) and theirs.base and users.mtime_ns == theirs.base.mtime_ns
        if isinstance(users, Directory) or is_base or look_of(users) == look_of(there):
            return False
        if self._may_hold_part(path, news) and (yield from _is_start_of(users, there)):
            return False
        if users.mtime_ns > write.at_ns:
            later, here = [each for each in news if each.at_ns > users.mtime_ns], self._own.at(path)
            if later and isinstance(here, File) and isinstance(there, File):
                self._grow(path, here, there, theirs, later)
            return True
        if theirs.first == write.job and had.has(write.job):  # a plain fetch has left only this removal undone
            return True
        may_be_a_jobs = theirs.first != write.job and (had.has(theirs.first) or any(had.doubts(theirs.first)))
        if may_be_a_jobs or has_had_a_try or theirs.is_log or self._is_from_earlier_legs_try(path, users):
            return False
        if users.mtime_ns < theirs.since_ns:
            is_in_doubt = write.at_ns <= self._own.lineage.submitted_ns
            doubt = "whether you put yours there before or after that"
        else:
            is_in_doubt = isinstance(there, File) and self._is_edited_input(path, theirs, news)
            doubt = "what it would have made of your edit, which it did not have"
        if not is_in_doubt or (yield from _are_equal(users, there)) or (yield from _are_equal(users, theirs.base)):
            return False
        raise self._in_doubt(path, write, doubt)

    def _is_from_earlier_legs_try(self, path: bytes, users: Named) -> bool:
        """Whether it is what a fetched try has written, in whose place a leg before the giver has run."""
        had, tries = self._ours.at(path), self._tries.keys() - {*self._giver.earlier_tries}
        left = (
            self._tries[job].at(path) for job in tries if had.has_fetched(job) and self._may_have_written(job, path)
        )
        return look_of(users) in map(look_of, left)

    def _is_edited_input(self, path: bytes, theirs: History, news: list[Write]) -> bool:
        """For a file that has changed here since the writers' submission: whether only the user can have done that."""
        is_input = isinstance(theirs.base, File) and theirs.since_ns > 0 and not KNOWN_CACHE.fullmatch(shown(path))
        return is_input and not (self._may_hold_part(path, news) or self._has_had_others(path))

    def _has_had_others(self, path: bytes) -> bool:
        return self._ours.at(path).has_more_than(self._theirs.at(path))

    def _may_hold_part(self, path: bytes, news: list[Write]) -> bool:
        """Whether some of these writes may have reached the user's file though no receipt says so."""
        inside = path.removeprefix(self._other.files.directory + b"/")
        is_delivered = bool(self._delivered) and self._delivered.choose(inside)
        return is_delivered or any(any(self._doubts(path, write.job)) for write in news)

    def _doubts(self, path: bytes, job: int) -> list[bool]:
        """As `_Had.doubts`, less a doubt that is only about earlier tries which have left this file alone."""
        had, tries = self._ours.at(path), self._other.lineage.tries.get(job, ())
        back = (
            each for each in tries if had.has_fetched(each) or (any(had.doubts(each)) and not had.has_only_tries(each))
        )
        is_clear = tries and had.has_only_tries(job) and not any(self._may_have_written(each, path) for each in back)
        return [False] if is_clear else had.doubts(job)

    def _append(
        self, path: bytes, users: Named | None, here: File | None, there: File, theirs: History, news: list[Write]
    ) -> Comparing[None]:
        mine, had = self._own.history.get(path), self._ours.at(path)
        held, due = mine.base if mine and not had.has_part(news[0].job) else here, news
        if isinstance(held, File) and held.size_bytes > news[0].start and look_of(held) != look_of(theirs.base):
            first, (shorter, longer) = news[0], sorted((held, there), key=lambda each: each.size_bytes)
            is_unsure = self._may_hold_part(path, news)
            if had.has_part(first.job):  # equal lines of other jobs must not pass for these
                is_unsure = news == theirs.writes[-len(news) :] and not self._rivals(path, theirs, set())
            may_have_come = first.at_ns < self._own.lineage.submitted_ns or had.has_lost_run(first.job)
            is_unknown = may_have_come and all(self._doubts(path, first.job))
            if is_unsure and (look_of(held) == look_of(there) or (yield from _is_start_of(shorter, longer))):
                rest = (replace(each, start=max(each.start, shorter.size_bytes)) for each in news)
                due = [each for each in rest if each.start <= each.end]
            elif (is_unknown or had.has_part(first.job)) and first.start < news[-1].end and not theirs.is_log:
                raise self._in_doubt(path, first, "which of those lines yours has already")
        if due is news and isinstance(users, File) and look_of(users) != look_of(theirs.base):
            due = yield from self._due_after_user(path, users, there, theirs, news)
            if not due:
                return
        self._grow(path, here, there, theirs, [self._less_inherited(path, write, theirs) for write in due])

    def _less_inherited(self, path: bytes, write: Write, theirs: History) -> Write:
        ours, mine = self._own.lineage.parents, self._own.history.get(path)
        if not (ours or write.inherited):
            return write
        parents = ChainMap(self._other.lineage.parents, ours)

        def has_lines_of(job: int) -> bool:
            return self._ours.at(path).has(job) and self._may_have_written(job, path)

        rest, is_certain = less_shared(write, mine.writes if mine else [], has_lines_of, parents)
        if not is_certain and write.inherited and look_of(self._own.at(path)) == look_of(self._other.at(path)):
            begun, inherited = write.inherited
            if write.end - write.start == inherited - begun:  # the two have that version from one ancestor
                return replace(write, start=write.end, inherited=(inherited, inherited))
        if not (is_certain or theirs.is_log):
            raise self._in_doubt(path, write, "which of its lines are those of a job that it stems from")
        return rest

    def _due_after_user(
        self, path: bytes, users: File, there: File, theirs: History, news: list[Write]
    ) -> Comparing[list[Write]]:
        """Leaves out the lines that the user has since copied into the file, or has written over."""
        older = [write for write in news if write.start < write.end and write.at_ns <= users.mtime_ns]
        if not older:
            return news
        rest = [write for write in news if write.start == write.end or write.at_ns > users.mtime_ns]
        start_bytes = next(write.start for write in theirs.writes if write.is_append)
        if look_of(users) == look_of(there) and (yield from _are_equal(users, there)):
            return rest
        has_start = yield from _have_same_bytes(users, there, 0, start_bytes)
        fetched = [write for write in theirs.writes if self._ours.at(path).has_fetched(write.job)]
        # Lines that have come back out of this order may be equal to these, and their fetch has moved the file's time.
        if self._has_had_others(path) or fetched != theirs.writes[: len(fetched)]:
            if not (has_start or theirs.is_log):
                raise self._in_doubt(path, older[0], "whether yours was begun afresh before or after that")
            return news
        if not has_start:
            return rest
        held_bytes = first_bytes = news[0].start
        for write in older if self._own.copied_bytes.get(path, 0) <= first_bytes else ():
            end = min(write.end, users.size_bytes)
            if not held_bytes == write.start < end or not (yield from _have_same_bytes(users, there, write.start, end)):
                break
            held_bytes = self._own.copied_bytes[path] = end
        if held_bytes == 0 and users.size_bytes and not theirs.is_log:  # the file had no start to recognise
            raise self._in_doubt(path, older[0], "whether yours was begun afresh after that, or only added to")
        if fetched and users.size_bytes < fetched[-1].end:
            return rest
        cut = (replace(write, start=min(write.end, max(write.start, held_bytes))) for write in news)
        return [write for write in cut if write.start < write.end or write.mode >= 0]

    def _grow(self, path: bytes, here: File | None, there: File, theirs: History, news: list[Write]) -> None:
        if here is None and news[0].start > 0 and all(write.start == write.end for write in news):
            return
        start = here or replace(there, size_bytes=0, extents=[])
        grown, moved = _with_lines(start, there, news)
        mine = self._own.history.get(path)
        if not mine and look_of(here) == look_of(theirs.base) and moved == theirs.writes:
            grown = there
        _, grown = self._grown.setdefault((id(here), id(there)), (here, grown))
        history = mine or History(here, [], news[0].job, self._own.lineage.submitted_ns)
        is_log = history.is_log or theirs.is_log
        self._put(path, grown, replace(history, writes=[*history.writes, *moved], is_log=is_log))

    def _place_for(self, path: bytes) -> bytes:
        """Where a folder of the other's is a link here, its files go through the link."""
        files, (parent, _, name) = self._own.files, path.rpartition(b"/")
        if parent == files.directory or isinstance(files.entries.get(parent), Directory):
            return path
        if (end := files.resolve(parent)) != parent and files.travels(parent) and not files.travels(end):
            raise self._no_folder(parent)
        return end + b"/" + name

    def _put(self, path: bytes, entry: Named | None, history: History) -> None:
        own, files = self._own, self._own.files
        if not files.travels(path):
            own.elsewhere.pop(path, None)
            own.elsewhere |= {path: entry} if entry else {}
        elif not isinstance(entry, Directory) and (names := files.names_in(path)):
            if entry:
                raise Refusal(
                    f"{_name_of(history.writes[0])} has replaced the folder {self._shown(path)}, which also holds"
                    f" {shown(names[0])} from you or another job. Move that away, or let one job depend on the other"
                )
        elif entry:
            self._make_parents(path)
            files.put(path, entry)
            self._taken.add(path)
        elif path in files.entries:
            files.remove(path)
        own.history[path] = history
        own.filled.discard(path)

    def _make_parents(self, path: bytes) -> None:
        files, missing = self._own.files, []
        for parent in parents_of(path):
            there = files.entries.get(parent)
            if parent == files.directory or isinstance(there, Directory):
                break
            if there:
                raise self._no_folder(parent)
            missing.append(parent)
        for parent in reversed(missing):
            like = self._other.files.entries.get(parent)
            files.put(parent, like if isinstance(like, Directory) else Directory(b"", mtime_ns=self._giver.ended_ns))

    def _link_again(self) -> None:
        """A file that has come, or has grown, under one name is the same file under its others."""
        entries = self._own.files.entries
        for names in self._other.other_names.values():
            file = self._other.files.entries[names[0]]
            if any(name in self._taken and entries[name] is file for name in names):
                entries |= {name: file for name in names if look_of(entries.get(name)) == look_of(file)}
        for old, new in self._grown.values():
            names = self._own.other_names.pop(id(old), []) if old else []
            if written := next((name for name in names if entries.get(name) is new), None):
                self._own.other_names[id(new)] = names
                for name in (name for name in names if entries.get(name) is old):
                    self._put(name, new, self._own.history[written])

    def _undo_checkpoints(self) -> None:
        """A change that a job has taken back is in no history, but the user may have fetched it with a checkpoint.

        So it is with the changes of a run that a restore has undone.
        """
        own, other = self._own, self._other
        paths = []
        for path, job in sorted(own.from_checkpoints.items() if not own.is_result else ()):
            is_decided = path in own.history or path in own.filled or path in other.filled
            if job in other.had and not is_decided and other.files.travels(path):
                paths.append(path)
        for path in reversed(paths):
            if path in own.files.entries and not own.files.names_in(path):
                if not (there := other.at(path)):
                    own.files.remove(path)
                elif look_of(there) != look_of(own.at(path)):
                    own.files.put(path, there)
        for path in paths:
            parent = path.rpartition(b"/")[0]
            has_place = parent == own.files.directory or isinstance(own.files.entries.get(parent), Directory)
            if has_place and path not in own.files.entries and (there := other.at(path)):
                own.files.put(path, there)

    def _refuse_lost_rows(self) -> None:
        """No later rule looks at a file that the run which counts has not written."""
        own, other = self._own, self._other
        for path, job in own.with_lost_rows.items() if not own.is_result else ():
            if job in other.had and path not in other.history and path not in own.history and other.files.travels(path):
                raise Refusal(
                    f"{self._shown(path)} may hold lines from a run of job {job} that a restore has undone. Take them"
                    " out, or `touch` the file if they are to stay, and submit this job again"
                )

    def _remove_forgotten(self) -> None:
        """Deals with the files that may be left from a job whose successor's removal the other has forgotten."""
        own, other, shapes = self._own, self._other, self._other.lineage.forgotten_shapes
        if not shapes or own.had.issuperset(other.lineage.forgotten):
            return
        for path in sorted(own.files.entries.keys() - other.files.entries.keys() - other.history.keys(), reverse=True):
            until_ns = max(shapes.get(shape_of(path), -1), shapes.get(ANY_SHAPE, -1))
            is_old = own.files.entries[path].mtime_ns <= until_ns and other.files.travels(path)
            if not is_old or path in own.filled or not self._ours.at(path).lacks_old_removals:
                continue
            removal = Write(other.lineage.forgotten[-1], until_ns, is_removal=True)
            if mine := own.history.get(path):
                if all(self._theirs.at(path).has(write.job) for write in mine.writes):
                    self._put(path, None, replace(mine, writes=[removal]))
            elif self._is_named:
                raise Refusal(
                    f"nothing shows any more whether a job before job {self._giver.job} has removed"
                    f" {self._shown(path)}. Remove that file, or `touch` it if it is to stay, and submit this job again"
                )

    def _in_doubt(self, path: bytes, write: Write, what: str) -> Refusal:
        return Refusal(
            f"{_name_of(write)} has changed {self._shown(path)}, and nothing shows {what}. Fetch job {self._giver.job}"
            " to its directory first, see that the file is as you want it, and submit this job again"
        )

    def _no_folder(self, path: bytes) -> Refusal:
        return Refusal(
            f"the output of job {self._giver.job} goes into {self._shown(path)}, which is no directory of its own"
        )

    def _shown(self, path: bytes) -> str:
        return shown(path.removeprefix(self._own.files.directory + b"/"))


def fetched_tries(own: Tracked, other: Tracked) -> list[int]:
    """Earlier tries of the other's jobs that the user's directory has had. No history tells which files they wrote."""
    had = _Had(set(), own.lineage.received, [], [])
    return [job for tries in other.lineage.tries.values() for job in tries if had.has_fetched(job)]


def refuse_lacked_places(own: Tracked, other: Tracked) -> None:
    """After a merge. `own` may have no place for the changes to a path of `--writes`, and would find it as it was."""
    paths = other.files.paths
    lacked = [path for path in other.history if path in own.history and not own.files.travels(path)]
    for top in (*paths.written, *paths.written_files) if paths else ():
        for path in (path for path in lacked if is_within(path, top)):
            raise Refusal(
                f"{_name_of(own.history[path].writes[-1])} has changed {shown(path)}, which this job would find as"
                f" it was before. Submit it with --writes {shown(top)}"
            )


def _with_lines(start: File, source: File, appends: Sequence[Write]) -> tuple[File, list[Write]]:
    """Adds those ranges of `source`. Also returns the appends at their new places."""
    size_bytes, extents, moved = start.size_bytes, list(start.extents), []
    for write in appends:
        shift = size_bytes - write.start
        extents += (replace(e, offset=e.offset + shift) for e in extents_within(source, write.start, write.end))
        moved.append(replace(write, start=size_bytes, end=(size_bytes := write.end + shift)))
    mtime_ns = max(start.mtime_ns, source.mtime_ns)
    return File(source.path, mode_after(appends, start.mode), mtime_ns, size_bytes, extents), moved


def _lacked(writes: Sequence[Write], had: _Had) -> list[Write]:
    """A removal that a plain fetch has left undone is made up for, unless a later write has come since."""
    first, news = writes[0], [write for write in writes if not had.has(write.job)]
    is_undone = first.is_removal and not had.has_removals(first.job) and news == writes[1:]
    return list(writes) if is_undone else news


def _are_equal(one: Named | None, other: Named | None) -> Comparing[bool]:
    if isinstance(one, File) and isinstance(other, File):
        return one.size_bytes == other.size_bytes and (one.extents == other.extents or (yield one, other))
    return look_of(one) == look_of(other)


def _is_start_of(start: Named, file: Named | None) -> Comparing[bool]:
    if not (isinstance(start, File) and isinstance(file, File) and 0 < start.size_bytes <= file.size_bytes):
        return False
    return (yield from _have_same_bytes(start, file, 0, start.size_bytes))


def _have_same_bytes(one: File, other: File, start: int, end: int) -> Comparing[bool]:
    def part_of(file: File) -> File:
        extents = [replace(each, offset=each.offset - start) for each in extents_within(file, start, end)]
        return replace(file, size_bytes=end - start, extents=extents)

    if end > min(one.size_bytes, other.size_bytes):
        return False
    return start == end or (yield from _are_equal(part_of(one), part_of(other)))


def _name_of(write: Write) -> str:
    return "an earlier job" if write.job == FORGOTTEN else f"job {write.job}"
