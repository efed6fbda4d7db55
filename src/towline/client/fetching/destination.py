"""Takes one job's files through the steps of this package."""

import asyncio
import os
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from towline.client.fetching.commit import Commit
from towline.client.fetching.contents import Contents, settle_appends
from towline.client.fetching.plan import Plan, Planner, Way
from towline.client.fetching.record import (
    Appending,
    Record,
    Written,
    drop_record,
    has_record,
    load_record,
    save_record,
    taking_turns,
)
from towline.client.fetching.transfer import LocalCopies, Transfer, naming
from towline.client.fetching.view import View, chosen
from towline.host.tasks import uninterrupted
from towline.protocol.base import Refusal
from towline.store.api import Reader
from towline.store.tree import Directory, Progress, Symlink, Tree
from towline.store.tree_patterns import Patterns

_ATTEMPTS = 5


@dataclass
class Fetch:
    """What the jobs of one fetch have in common."""

    progress: Progress | None = None
    # Apply all of the job's changes, removals too, and do not restore files that the user has removed.
    mirrors: bool = False
    results: set[bytes] = field(default_factory=set)  # the real paths of the directories that the fetch fills
    patterns: Patterns = field(default_factory=Patterns)
    copies: LocalCopies = field(default_factory=LocalCopies)
    done_bytes: int = 0
    total_bytes: int = 0
    written_files: int = 0
    present_files: int = 0  # files that the directory already had

    def advance(self, done_bytes: int) -> None:
        self.done_bytes += done_bytes
        if self.progress and self.total_bytes:
            self.progress(self.done_bytes, self.total_bytes)


async def write_job(
    fetch: Fetch,
    reader: Reader,
    job: str,
    inputs: Tree,
    output: Tree,
    directory: Path,
    version: str = "",
    inputs_reader: Reader | None = None,
) -> list[Path]:
    """Writes the job's files, and returns the new names of the user's files that were in the way.

    `job` identifies the job uniquely. `version` identifies this snapshot of it, with the patterns that chose the files.
    """
    root = os.path.realpath(os.fsencode(directory))
    with naming(root):
        os.makedirs(root, exist_ok=True)
    async with taking_turns(root):
        attempts, edited, contents = 0, set[bytes](), Contents([*filter(None, [inputs_reader]), reader])
        while True:
            await contents.settle(record := await asyncio.to_thread(load_record, root))
            planner, plan = await asyncio.to_thread(_plan, fetch, job, inputs, output, record, edited)
            trusted = await asyncio.to_thread(planner.taken_on_trust, plan)
            if changed := [file.path for file in trusted if not await contents.is_made_of(file.path, file)]:
                edited.update(changed)
                continue
            try:
                return await _attempt(fetch, reader, planner, plan, version)
            except Refusal as refusal:
                if refusal.code != "changed_meanwhile" or (attempts := attempts + 1) == _ATTEMPTS:
                    raise


def _plan(
    fetch: Fetch, job: str, inputs: Tree, output: Tree, record: Record, edited: set[bytes]
) -> tuple[Planner, Plan]:
    root = record.directory
    view = View(inputs, output, root)
    updates = fetch.mirrors or view.is_submitted_directory
    try:
        if updates:
            sent, wanted = view.for_update()
        else:
            results = {root, *fetch.results, *_fetched_beside(root, view)}
            sent, wanted = {}, view.for_copy(results, file_by_file=bool(fetch.patterns.include))
        if fetch.patterns:
            sent, wanted = chosen(sent, root, fetch.patterns), chosen(wanted, root, fetch.patterns)
        planner = Planner(root, wanted, sent, record, job, updates, fetch.mirrors, edited)
        if updates and inputs.paths and output.paths and inputs.paths.mode != output.paths.mode:
            os.chmod(root, output.paths.mode)
        return planner, planner.plan()
    except OSError as error:
        raise Refusal(f"cannot write {os.fsdecode(error.filename or root)}: {error.strerror}") from None


def _fetched_beside(root: bytes, view: View) -> list[bytes]:
    """Inputs that earlier fetches wrote into the same folder of results, as for other members."""
    parent = os.path.dirname(root)
    if not parent.startswith(view.directory + b"/"):
        return []
    return [path for path in view.before if path.rpartition(b"/")[0] == parent and has_record(path)]


async def _attempt(fetch: Fetch, reader: Reader, planner: Planner, plan: Plan, version: str) -> list[Path]:
    commit, transfer, record = Commit(planner, plan), Transfer(reader, fetch.copies, fetch.advance), planner.record
    fetch.total_bytes += sum(extent.length for step in plan.files for extent in step.needed)
    for file in (*plan.present, *(step.old for step in plan.files if step.old)):
        if status := plan.found[file.path]:
            fetch.copies.add(file, file.path, status.st_mtime_ns)

    def prepare() -> None:
        commit.prepare()
        directories = {real for real, item in planner.wanted.items() if isinstance(item.entry, Directory)}
        swept = {planner.root, *record.draft_directories, *(() if fetch.mirrors else directories)}
        commit.remove_drafts(swept, keep_own=True)
        record.draft_directories = sorted(commit.draft_directories)
        record.whole = ""
        if record.draft_directories:
            save_record(record)

    def finish() -> None:
        _save_intentions(record, planner.job, plan)
        commit.run()
        record.being_written, record.being_changed, record.being_appended = {}, [], []
        if any(step.way is not Way.NEW for step in plan.files):
            save_record(record)
            commit.drop_used_drafts()
        record.draft_directories = []
        record.whole = version if _is_all_recorded(planner) else ""
        is_only_this_jobs = all(written.job == planner.job for written in record.written.values())
        if fetch.mirrors and is_only_this_jobs and not record.appended:
            # A later fetch needs no record: it finds the files equal, and no lines were appended.
            drop_record(planner.root)
        else:
            save_record(record)

    try:
        await asyncio.to_thread(prepare)
        await transfer.fill(plan)
        await uninterrupted(asyncio.to_thread(finish))
        fetch.written_files += len(plan.files)
        fetch.present_files += len(plan.present)
        for step in plan.files:
            if step.way is not Way.APPEND:
                fetch.copies.add(step.file, step.names[0], record.written[step.names[0]].mtime_ns)
    except Refusal:  # such as a full disk. Other errors keep the drafts, so that a retry can reuse them
        if record.being_appended:
            settle_appends(record)
            save_record(record)
        commit.remove_drafts(commit.draft_directories, keep_own=False)
        raise
    finally:
        transfer.done.set()
        commit.relock()
    return commit.set_aside


def _is_all_recorded(planner: Planner) -> bool:
    """Whether a repeated fetch can tell from the record alone that it has nothing to do.

    It cannot if there is an absolute link, whose target must be checked each time.
    """
    record = planner.record
    for real, item in planner.wanted.items():
        if isinstance(item.entry, Symlink) and item.entry.target.startswith(b"/"):
            return False
        if real not in (record.directories if isinstance(item.entry, Directory) else record.written):
            return False
    return not planner.updates


def _size_of(real: bytes) -> int:
    return os.lstat(real).st_size if os.path.lexists(real) else 0


def _save_intentions(record: Record, job: str, plan: Plan) -> None:
    """Records what the commit will write, so that if it is killed the next fetch does not take that for user edits."""
    steps = [step for step in plan.files if step.way is not Way.APPEND]
    record.being_written = {link.path: Written(link, job, 0) for link in plan.links} | {
        name: Written(msgspec.structs.replace(step.file, path=name), job, step.file.mtime_ns)
        for step in steps
        for name in step.names
    }
    in_place = (step for step in steps if step.way is Way.IN_PLACE and step.append_from is None)
    record.being_changed = [(step.old, step.file) for step in in_place if step.old]
    record.being_appended = [
        Appending(step.names[0], job, step.draft, step.append_from, step.file.size_bytes, _size_of(step.names[0]))
        for step in plan.files
        if step.append_from is not None
    ]
    if record.being_written or record.being_appended:
        save_record(record)
