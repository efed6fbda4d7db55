"""Takes one job's files through the steps of this package."""

import asyncio
import contextlib
import functools
import itertools
import os
import stat
from collections import ChainMap
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path

from towline.client.fetching import following
from towline.client.fetching.attempt import Attempt, commit_together
from towline.client.fetching.choice import narrowed
from towline.client.fetching.contents import Contents
from towline.client.fetching.folders import close_opened
from towline.client.fetching.following import Chain
from towline.client.fetching.merging import LinesDue, OnConflict, find_spent, refuse_to_drop_lines, settle_conflicts
from towline.client.fetching.order import order_of
from towline.client.fetching.places import NO_PLACES, Kind, Places
from towline.client.fetching.plan import Plan, Planner, Way
from towline.client.fetching.receipts import Arrival, Had, lacked_by
from towline.client.fetching.record import (
    Descent,
    Owner,
    Record,
    authors_of,
    has_record,
    load_record,
    taking_turns,
    written_by_runs,
)
from towline.client.fetching.site_copies import refuse_to_move
from towline.client.fetching.sweeps import without_swept
from towline.client.fetching.transfer import LocalCopies, Transfer, naming
from towline.client.fetching.view import Item, Items, Source, View, is_here
from towline.host.tasks import uninterrupted
from towline.protocol.base import JobId, Refusal
from towline.protocol.jobs import ENDED, JobStatus
from towline.protocol.software import KNOWN_CACHE
from towline.store.api import Reader
from towline.store.times import mtime_of
from towline.store.tree import Directory, File, Progress, Symlink, Tree, is_within
from towline.store.tree_patterns import Patterns

_ATTEMPTS = 5
_MOST_NAMED = 5


@dataclass
class Fetch:
    """What the jobs of one fetch have in common."""

    progress: Progress | None = None
    # Apply all of the job's changes, removals too, and do not restore files that the user has removed.
    mirrors: bool = False
    # With `mirrors`: earlier jobs come back by themselves (see `Chain`), and files appear in the order of writing.
    replays: bool = False
    follows: bool = False  # the directories follow the jobs from checkpoint to checkpoint: see `following.py`
    postpones_delivered: bool = False  # the files of `--deliver` wait for the output, wherever they are delivered
    chain: Chain = field(default_factory=Chain)
    on_conflict: OnConflict = "ask"  # for a file that the job appended to, and that others have changed
    may_go_on: bool = False  # the job can be resumed, so even after mirroring another fetch of it may follow
    own_jobs: set[str] = field(default_factory=set)  # those that the person who fetches has submitted
    rerun_of: dict[str, Sequence[JobId]] = field(default_factory=dict)  # by job: those whose results it replaces
    identities: dict[JobId, str] = field(default_factory=dict)  # as in `Descent`. Empty for a job that is gone
    submitters: dict[JobId, JobId] = field(default_factory=dict)  # of those of them that a script has submitted
    ends_at: dict[int, float] = field(default_factory=dict)  # of those of them that have ended
    deployment: str = ""  # as in the jobs' receipts
    datasets: Sequence[str] = ()  # the directories of the sites' copies
    results: set[bytes] = field(default_factory=set)  # the real paths of the directories that the fetch fills
    patterns: Patterns = field(default_factory=Patterns)
    copies: LocalCopies = field(default_factory=LocalCopies)
    notes: list[str] = field(default_factory=list)  # for the user
    unreached: dict[Path, Path] = field(default_factory=dict)  # as in `View`
    missed: list[bytes] = field(default_factory=list)  # inputs whose hard links from elsewhere lack the job's change
    done_bytes: int = 0
    total_bytes: int = 0
    written_files: int = 0
    present_files: int = 0  # files that the directory already had

    def advance(self, done_bytes: int) -> None:
        self.done_bytes += done_bytes
        if self.progress and self.total_bytes:
            self.progress(self.done_bytes, self.total_bytes)


@dataclass(frozen=True)
class Part:
    """Which of a job's files go to a directory, and how."""

    is_interim: bool = False  # they are a checkpoint's, which the directory follows
    places: Places = NO_PLACES
    delivered: Mapping[bytes, Patterns] = field(default_factory=dict)  # those of `--deliver`, by real directory
    postponed: Mapping[bytes, Patterns] = field(default_factory=dict)  # likewise, the files that wait for the output
    put: Mapping[bytes, int] = field(default_factory=dict)  # as in `Snapshot`
    whole: Collection[int] = ()  # the output's entries that are never written by appending
    status: JobStatus | None = None  # the job's, for the marks in the directory's receipts
    earlier_legs: Sequence[JobId] = ()  # if the job's inputs are of a release that did not list them

    @property
    def is_written_directory(self) -> bool:
        return self.places.kind is Kind.FOLDER


async def write_job(
    fetch: Fetch,
    reader: Reader,
    job: str,
    inputs: Tree,
    output: Tree,
    directory: Path,
    version: str = "",
    inputs_reader: Reader | None = None,
    owner: Owner = Owner.UNKNOWN,
    part: Part = Part(),
) -> list[Path]:
    """Writes the job's files to that directory and to `part.places`, and returns the new names of the user's files that
    were in the way.

    `job` identifies the job, and all that go on from its checkpoints. `version` identifies this snapshot, with the
    patterns that chose the files.
    """
    root = os.path.realpath(os.fsencode(directory))
    with naming(root):
        os.makedirs(root, exist_ok=True)
    at = functools.partial(_Destination, fetch, job, inputs, output)

    def part_for(kind: Kind) -> Part:
        is_interim = bool(part.status and part.status.state not in ENDED)
        return replace(part, places=replace(part.places, kind=kind), is_interim=is_interim)

    named, files = at(root, part, version, owner), None
    if inputs.paths and part.places.files:
        files = at(inputs.paths.directory, part_for(Kind.FILES))
    due = [*filter(None, [files]), named, *(at(top, part_for(Kind.FOLDER)) for top in part.places.folders)]
    contents, set_aside = Contents([*filter(None, [inputs_reader]), reader]), list[Path]()
    while due:  # two that share a record, as when the job is fetched to its own folder of `--writes`, take turns
        now = list({each.root: each for each in reversed(due)}.values())[::-1]
        set_aside += await _write_together(fetch, reader, contents, now, files)
        due = [each for each in due if each not in now]
    return set_aside


async def _write_together(
    fetch: Fetch, reader: Reader, contents: Contents, places: Sequence["_Destination"], files: "_Destination | None"
) -> list[Path]:
    """No place changes until all have their data, and a refusal or a new plan for one is one for all."""
    async with contextlib.AsyncExitStack() as locks:
        for root in sorted(each.root for each in places):
            await locks.enter_async_context(taking_turns(root))
        for each in places:
            await asyncio.to_thread(each.begin)
        set_aside = list[Path]()
        for attempt in range(1, _ATTEMPTS + 1):
            attempts = list[Attempt]()
            try:
                for each in sorted(places, key=lambda each: each is not files):
                    if files and each.part.places.kind is Kind.NAMED:  # it gets the files that may not be written
                        each.part = replace(each.part, places=replace(each.part.places, files=files.writable))
                    attempts.append(await each.plan(contents))
                await _carry_out(fetch, reader, attempts)
                break
            except LinesDue as refusal:
                for arrival in filter(None, (each.arrival for each in places)):
                    await asyncio.to_thread(arrival.note_asked_for, refusal.jobs)
                raise
            except Refusal as refusal:
                if refusal.code != "changed_meanwhile" or attempt == _ATTEMPTS:
                    raise
            finally:
                set_aside += (path for each in attempts for path in each.commit.set_aside)
        for each in places:
            await asyncio.to_thread(each.end)
        return set_aside


async def _carry_out(fetch: Fetch, reader: Reader, attempts: Sequence[Attempt]) -> None:
    transfer = Transfer(reader, fetch.copies, fetch.advance)
    steps = [step for each in attempts for step in each.plan.files]
    fetch.total_bytes += sum(extent.length for step in steps for extent in step.needed)
    try:
        for each in attempts:
            each.offer_old_files(fetch.copies)
            await asyncio.to_thread(each.prepare)
        await transfer.fill(steps)
        await uninterrupted(asyncio.to_thread(commit_together, attempts))
        for each in attempts:
            each.offer_new_files(fetch.copies)
        fetch.written_files += len(steps)
        fetch.present_files += sum(len(each.plan.present) for each in attempts)
    except Refusal:  # such as a full disk. Other errors keep the drafts, so that a retry can reuse them
        for each in attempts:
            each.remove_drafts()
        raise
    finally:
        transfer.done.set()
        for each in attempts:
            close_opened(each.planner.record)


class _Destination:
    """One of the places that a job's files go to. Its methods are called in their order, under its lock."""

    def __init__(
        self,
        fetch: Fetch,
        job: str,
        inputs: Tree,
        output: Tree,
        root: bytes,
        part: Part,
        version: str = "",
        owner: Owner = Owner.UNKNOWN,
    ) -> None:
        self.root, self.part = root, part
        self._fetch, self._inputs, self._output, self._version, self._owner = fetch, inputs, output, version, owner
        earlier = frozenset([*map(str, inputs.had), *part.earlier_legs])
        parent = part.status.branched_from if part.status else ""
        tries, authors = fetch.rerun_of.get(job, ()), authors_of(inputs)
        self._descent = Descent(job, tries, fetch.deployment, earlier, parent, fetch.identities, authors)
        self._is_own = part.is_written_directory or bool(inputs.paths and inputs.paths.directory == root)
        self.arrival: Arrival | None = None
        self.writable: list[bytes] = []  # of the files of `--writes`, by the last plan
        self._with_lost_lines, self._applied = set[bytes](), dict[int, Had]()
        self._edited, self._diverged, self._replaced = set[bytes](), set[bytes](), set[bytes]()

    def begin(self) -> None:
        fetch, had = self._fetch, self._inputs.had
        if self.part.status and self._is_own:
            self.arrival = Arrival(self.root, fetch.deployment, self.part.status, had)
            self._with_lost_lines = self.arrival.files_with_lost_lines(fetch.ends_at)
        lacked = lacked_by(self.root, fetch.deployment, had) if fetch.replays else set()
        replayed = (id for id in had if not (self.arrival and id in lacked) or fetch.chain.is_replayed(str(id)))
        self._applied = dict.fromkeys(replayed if fetch.replays else fetch.chain.had.get(self.root, ()), Had.ALL)

    def _had_in(self, folder: bytes) -> Mapping[int, Had]:
        return ChainMap(self._applied, self.arrival.had_in(folder)) if self.arrival else self._applied

    def _view_of(self, tree: Tree) -> View:
        return View(
            self._inputs,
            tree,
            destination=self.root,
            patterns=self._fetch.patterns,
            places=self.part.places,
            had_in=self._had_in if self._is_own else None,
            datasets=self._fetch.datasets,
            still_had_by=self.arrival.undone_but_for if self.arrival else None,
            whole=self.part.whole,
        )

    async def plan(self, contents: Contents) -> Attempt:
        fetch, part, descent, arrival = self._fetch, self.part, self._descent, self.arrival
        while True:
            await contents.settle(record := await asyncio.to_thread(load_record, self.root))
            close_opened(record)
            if part.places.kind is Kind.NAMED:
                record.owner = self._owner
            view = await asyncio.to_thread(self._view_of, self._output)
            changes_copy = fetch.mirrors and fetch.chain.is_copy and not self._is_own
            start = await asyncio.to_thread(self._view_of, self._inputs) if changes_copy else None
            learnt = self._edited, self._diverged, self._replaced
            planning = functools.partial(_plan, fetch, descent, part, view, start, record, *learnt, arrival)
            planner, plan = await asyncio.to_thread(planning)
            if await following.recognise_dropped(planner, plan, contents):
                planner, plan = await asyncio.to_thread(planning)
            if await following.recognise_delivered_links(planner, plan, contents, part.delivered):
                planner, plan = await asyncio.to_thread(planning)
            if not await _is_borne_out(planner, plan, contents):
                continue
            planner.with_lost_lines = self._with_lost_lines
            await refuse_to_drop_lines(planner, plan, contents, view.gaps, fetch.on_conflict)
            if not (chosen := await settle_conflicts(planner, plan, contents, fetch.on_conflict)):
                break
            self._replaced.update(chosen)
        planner.spent = await find_spent(planner, plan, contents)
        if fetch.datasets:
            await asyncio.to_thread(refuse_to_move, fetch.datasets, plan, self.root)
        self.writable = sorted(view.written_in_place)
        self._view, self._planner, self._plan = view, planner, plan
        order = order_of(self._inputs, self._output, planner, plan, view.in_job) if fetch.replays else None
        before_commit = functools.partial(_note_lines, part, view, planner, plan, arrival)
        return Attempt(planner, plan, order, self._version, fetch.may_go_on, before_commit)

    def end(self) -> None:
        fetch, view, planner, plan = self._fetch, self._view, self._planner, self._plan
        fetch.notes += _notes_on_links(view, planner, plan) if planner.updates else []
        fetch.notes += [
            f"{os.fsdecode(real)} was left alone: it is newer than the one that the job got from another job"
            for real in plan.outdated
        ]
        if not self.part.is_interim:
            unreached = {path: real for path, real in view.unreached.items() if real in planner.wanted}
            fetch.unreached |= {Path(os.fsdecode(path)): Path(os.fsdecode(real)) for path, real in unreached.items()}
            fetch.notes += _notes_on_unreached(view, unreached, self.part.places.kept_out)
        if planner.updates and not (fetch.patterns or self.part.is_interim):
            fetch.missed += planner.linked_from_elsewhere(view.unkept)
        if self.part.places.kind is not Kind.FILES:
            _note_arrival(fetch, self.part, self._inputs, planner, plan, self.arrival)


def _note_lines(part: Part, view: View, planner: Planner, plan: Plan, arrival: Arrival | None) -> None:
    """Records whose lines the plan is about to bring, by appending or within a whole file, and what it removes."""
    if not (arrival and part.status):
        return
    carried, begun_again, has_lines = dict[bytes, list[int]](), [], False
    for step in plan.files:
        adding = step.adding if step.way is Way.APPEND else None
        for real in planner.wanted.keys() & step.names:
            item, jobs = planner.wanted[real], view.carried.get(real, [])
            has_lines |= item.was_only_appended_to
            if (adding.has_whole or (adding.is_put_back and not jobs)) if adding else not step.old:
                begun_again.append(real)
            has_own_lines = item.was_only_appended_to and item.source is Source.OWN
            if has_own_lines and real in view.lacking and not step.adding and part.status.state in ENDED:
                jobs = [*jobs, int(part.status.id)]
            if jobs:
                carried[real] = jobs
    if carried or has_lines or (plan.files and part.status.state not in ENDED):
        arrival.begin(carried, begun_again)
    if part.status.state not in ENDED:
        made = (each for each in plan.directories if each.path in planner.wanted and not plan.found[each.path])
        others: dict[bytes, Directory | File | Symlink | None] = dict.fromkeys(plan.removals)
        others.update((each.path, each) for each in made)
        others.update((link.path, link) for link in plan.links)
        arrival.note_checkpoint(others | {real: step.file for step in plan.files for real in step.names})
    elif plan.removals:
        arrival.note_removals(plan.removals)
    if not planner.is_run:
        _note_undone(planner, plan, arrival)
    whole = (step for step in plan.files if step.way is not Way.APPEND or not step.adding or step.adding.has_whole)
    names = (real for step in whole for real in (*step.names, *(planner.names_of(step.old.path) if step.old else ())))
    arrival.note_overwritten([*names, *(link.path for link in plan.links), *plan.removals])


def _note_undone(planner: Planner, plan: Plan, arrival: Arrival) -> None:
    """Records whose later results the plan is about to put older ones over."""
    steps = (step for step in plan.files if step.way is not Way.APPEND)
    times = {real: step.file.mtime_ns for step in steps for real in step.names}
    times |= {link.path: link.mtime_ns for link in plan.links}
    times = {real: time_ns for real, time_ns in times.items() if not KNOWN_CACHE.fullmatch(os.fsdecode(real))}
    newer = [real for real, time_ns in times.items() if (found := plan.found[real]) and mtime_of(found) > time_ns]
    if newer or (times and arrival.is_repeat):
        written = filter(None, map((written_by_runs(planner.root) | planner.record.written).get, newer))
        arrival.undo(map(planner.descent.id_of_writer, written))


def _note_arrival(
    fetch: Fetch, part: Part, inputs: Tree, planner: Planner, plan: Plan, arrival: Arrival | None
) -> None:
    """Records that the directory has the job's changes, if the job has ended and they have all been written."""
    if not part.status or part.status.state not in ENDED or (fetch.patterns and not fetch.replays):
        return
    fetch.chain.had.setdefault(planner.root, set()).update(inputs.had, [int(part.status.id)])
    if arrival and planner.with_lost_lines:
        steps = (step for step in plan.files if (each := step.adding) and not each.is_all_there)
        grown = (s for s in steps if s.way is not Way.APPEND or (s.adding and s.adding.start < s.file.size_bytes))
        arrival.settle_lost_lines(real for step in grown for real in step.names)
    if arrival:
        lacks_removals = not planner.removes and any(plan.found[real] for real in planner.sent.keys() - planner.wanted)
        arrival.end(Had.ALL_BUT_REMOVALS if lacks_removals else Had.ALL, planner.wanted)


def _plan(
    fetch: Fetch,
    descent: Descent,
    part: Part,
    view: View,
    start: View | None,
    record: Record,
    edited: set[bytes],
    diverged: set[bytes],
    replaced: set[bytes],
    arrival: Arrival | None,
) -> tuple[Planner, Plan]:
    """`start` shows the job's inputs, if the directory has a copy of those to which only its changes are to come."""
    root, job = record.directory, descent.job
    for real, written in written_by_runs(root).items() if descent.rerun_of or descent.earlier else ():
        if written.job != job and descent.includes(written) and (descent.repeats(written.job) or real in view.lacking):
            record.written.setdefault(real, written)
    if fetch.replays and arrival and arrival.is_repeat:  # it has run again after a restore
        own = {real: each for real, each in written_by_runs(root).items() if each.job == job}
        record.written = own | record.written
    updates, mirrors = fetch.mirrors or view.is_submitted_directory, fetch.mirrors or part.places.kind is not Kind.NAMED

    def planned(sent: Items, wanted: Items) -> tuple[Planner, Plan]:
        planner = Planner(root, wanted, sent, record, descent, updates, mirrors, edited, diverged)
        planner.replaced, planner.replays = replaced, fetch.replays
        if arrival:
            planner.retried, planner.bytes_before_rows = view.retried, view.bytes_before_rows
            planner.carried, planner.is_repeat = arrival.carried, arrival.is_repeat or arrival.was_undone
        planner.is_run, planner.is_interim, planner.outdated = fetch.mirrors, part.is_interim, outdated
        planner.has_neighbours = fetch.replays or (fetch.mirrors and root in fetch.chain.had)
        planner.removes = fetch.mirrors or (mirrors and fetch.chain.is_copy)
        if updates:
            planner.root_modes, planner.nameless = view.root_modes, () if fetch.patterns else view.nameless
        # The bit would lend this user's group to a program that is, or may be a copy of, somebody else's.
        if job in fetch.own_jobs and not view.has_set_id_input:
            planner.mode_bits |= stat.S_ISGID
        return planner, planner.plan()

    try:
        if updates and not start:
            sent, wanted = view.for_update(record, descent, part.put)
        else:
            others = {each for each in fetch.results if not is_within(root, each)}
            results = {root, *fetch.results, *_fetched_beside(root, view)}
            sent, wanted = start.for_copy(results, others) if start else {}, view.for_copy(results, others)
        if start:
            replaced = replaced | following.begun_by_chain(fetch.chain, record, descent, wanted.keys() - sent.keys())
        has_their_files = view.is_submitted_directory or bool(part.status and part.status.alias)
        outdated = following.outdated(record, descent if has_their_files else Descent(job), sent, wanted)
        if part.places.kind is Kind.FILES:  # the record's other paths are the submitted directory's
            outdated = {real: item for real, item in outdated.items() if real in part.places.files}
        if mirrors:
            sent, wanted = without_swept(sent, wanted, view, record, job)
        if fetch.replays and arrival and arrival.has_had_files:
            sent, wanted = _left_to_do(sent, wanted, bool(arrival.came_with)) if arrival.lacks_removals else ({}, {})
        if fetch.patterns:
            left_out = wanted.keys() - (wanted := narrowed(sent, wanted, record, fetch.patterns)).keys()
            if mirrors:  # what is not chosen is not removed either
                sent = following.without(narrowed(sent, sent, record, fetch.patterns), left_out.__contains__)
        sent = dict(sorted((sent | outdated).items())) if outdated else sent
        # A delivered file is the only copy, and one that is written early would be in the way of its own delivery.
        spared = following.delivered(sent.keys() - wanted.keys(), part.delivered)
        if fetch.replays and arrival and arrival.came_with:
            spared |= _superseded(record, descent, arrival.came_with, sent.keys() | wanted.keys())
        if spared := spared | following.delivered(wanted, part.postponed):
            sent, wanted = (following.without(items, spared.__contains__) for items in (sent, wanted))
        (planner, plan), later = planned(sent, wanted), set[bytes]()
        if part.is_interim:
            later = following.contested(planner, plan)
        elif fetch.chain.legs_follow and part.delivered:
            later = following.delivered(following.changed_by_others(planner, plan), part.delivered)
        if later:
            return planned(*(following.without(items, later.__contains__) for items in (sent, wanted)))
        return planner, plan
    except OSError as error:
        raise Refusal(f"cannot write {os.fsdecode(error.filename or root)}: {error.strerror}") from None


def _left_to_do(sent: Items, wanted: Items, came_with_follower: bool) -> tuple[Items, Items]:
    """Of a job whose files a fetch has brought: its removals. Whatever has been done to its files since then holds.

    A follower's fetch has left an input as it was if that follower removed it. The job's version is then still due,
    since the follower's removal knows only that.
    """

    def is_due(real: bytes, item: Item) -> bool:
        if isinstance(item.entry, Directory):
            return isinstance(sent[real].entry, Directory)
        return came_with_follower and is_here(sent[real], real)

    due = {real: item for real, item in wanted.items() if real in sent and is_due(real, item)}
    due |= {real: sent[real] for real, item in due.items() if isinstance(item.entry, Directory)}
    return {real: item for real, item in sent.items() if real in due or real not in wanted}, due


def _superseded(record: Record, descent: Descent, follower: int, paths: set[bytes]) -> set[bytes]:
    """Of a job that came with the `follower`, the paths that the fetch of that or of a later job has written."""
    own = int(descent.job.partition(" ")[0])
    writers = {real: descent.id_of_writer(record.written[real]) for real in paths & record.written.keys()}
    return {real for real, writer in writers.items() if writer == follower or writer > own}


async def _is_borne_out(planner: Planner, plan: Plan, contents: Contents) -> bool:
    """Reads what the plan has taken on trust. If any of that is wrong, tells the planner, which must plan again."""
    edited = await contents.edited(await asyncio.to_thread(planner.taken_on_trust, plan), planner.record)
    diverged = []
    for step in plan.files:
        if step.adding and not await contents.still_has(step.file, step.adding.unproven):
            diverged.append(step.names[0])
    planner.edited.update(edited)
    planner.diverged.update(diverged)
    return not (edited or diverged)


def _notes_on_links(view: View, planner: Planner, plan: Plan) -> list[str]:
    return [
        f"{os.fsdecode(real)} is no longer a link, but the job's version. Its target {os.fsdecode(target)} was left"
        " alone, since other members share it or it has changed"
        for real, target in view.replaced_links.items()
        if real in planner.wanted and (status := plan.found[real]) and stat.S_ISLNK(status.st_mode)
        if not os.path.islink(real)
    ]


def _notes_on_unreached(view: View, unreached: Mapping[bytes, bytes], kept_out: Collection[bytes]) -> list[str]:
    """One for each target. Of a folder, it names the first files."""
    notes = []
    for target, group in itertools.groupby(sorted(unreached), view.target_of):
        paths = list(group)
        why = "is missing here, has changed, or is not this job's alone"
        if any(is_within(paths[0], top) for top in kept_out):
            why = "only moves forwards, and a later job has gone on from this one"
        places = [os.fsdecode(unreached[path]) for path in paths[:_MOST_NAMED]]
        places += [f"and {len(paths) - _MOST_NAMED:,} more"] * (len(paths) > _MOST_NAMED)
        notes.append(
            f"{os.fsdecode(target or paths[0])} was left alone, since it {why}. What the job wrote there is in"
            f" {', '.join(places)}"
        )
    return notes


def _fetched_beside(root: bytes, view: View) -> list[bytes]:
    """Inputs that earlier fetches wrote into the same folder of results, as for other members."""
    parent = os.path.dirname(root)
    if not parent.startswith(view.directory + b"/"):
        return []
    return [path for path in view.before if path.rpartition(b"/")[0] == parent and has_record(path)]
