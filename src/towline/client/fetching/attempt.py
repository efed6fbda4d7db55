"""Keeps a place's record true before, during and after a commit, so that a fetch may be killed at any point."""

from collections.abc import Callable, Sequence

import msgspec

from towline.client.fetching.commit import Commit, run_together
from towline.client.fetching.order import Order
from towline.client.fetching.plan import Plan, Planner, Way
from towline.client.fetching.record import Changing, is_as, retire_record, save_record, state_folder, write_state
from towline.client.fetching.transfer import LocalCopies, naming
from towline.store.times import mtime_of
from towline.store.tree import Directory, Symlink


class Attempt:
    def __init__(
        self,
        planner: Planner,
        plan: Plan,
        order: Order | None,
        version: str,
        may_go_on: bool,
        before_commit: Callable[[], None],
    ) -> None:
        """`version` is as for `Record.whole`, and `may_go_on` as in `Fetch`."""
        self.planner, self.plan, self.commit = planner, plan, Commit(planner, plan, order)
        self._version, self._may_go_on, self._before_commit = version, may_go_on, before_commit

    def offer_old_files(self, copies: LocalCopies) -> None:
        for file in (*self.plan.present, *(step.old for step in self.plan.files if step.old)):
            if status := self.plan.found[file.path]:
                copies.add(file, file.path, mtime_of(status))

    def prepare(self) -> None:
        planner, commit, record = self.planner, self.commit, self.planner.record
        left = record.draft_directories
        record.draft_directories, record.whole = sorted({*left, *commit.draft_directories}), ""
        has_intentions = commit.folders.intend() or record.draft_directories
        if planner.is_interim:  # without the record, the output would take these changes for the user's
            record.removed.update((real, planner.job) for real in self.plan.removals if real not in planner.outdated)
            with naming(bytes(state_folder())):
                write_state(record.directory, "", record)
        elif has_intentions:
            save_record(record)
        commit.prepare()
        directories = {real for real, item in planner.wanted.items() if isinstance(item.entry, Directory)}
        commit.remove_drafts({planner.root, *left, *(() if planner.is_run else directories)}, keep_own=True)

    def begin(self) -> None:
        _save_intentions(self.planner, self.plan)
        self._before_commit()

    def finish(self) -> None:
        planner, record = self.planner, self.planner.record
        record.being_written, record.being_rewritten, record.being_changed, record.draft_directories = {}, {}, [], []
        record.whole = self._version if _is_all_recorded(planner) and not planner.is_interim else ""
        writers = {each.job for each in record.written.values()}.union(record.removed.values())
        may_go_on = self._may_go_on or planner.is_interim
        if planner.is_run and writers <= {planner.job} and not (may_go_on or record.appended or record.being_appended):
            # A later fetch of this job finds the files equal. To other jobs they are now the user's.
            retire_record(record)
        else:
            save_record(record)

    def offer_new_files(self, copies: LocalCopies) -> None:
        for step in self.plan.files:
            if not step.is_nameless and not (written := self.planner.record.written[step.names[0]]).is_merged:
                copies.add(step.file, step.names[0], written.mtime_ns)

    def remove_drafts(self) -> None:
        directories = self.commit.draft_directories | set(self.planner.record.draft_directories)
        self.commit.remove_drafts(directories, keep_own=False)


def commit_together(attempts: Sequence[Attempt]) -> None:
    for each in attempts:
        each.begin()
    run_together([each.commit for each in attempts])
    for each in attempts:
        each.finish()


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


def _save_intentions(planner: Planner, plan: Plan) -> None:
    """Records what the commit will write, so that if it is killed the next fetch does not take that for user edits."""
    record, job = planner.record, planner.job
    record.being_written = {link.path: planner.written_link(link) for link in plan.links}
    for step in plan.files:
        for name in step.names + step.also:
            looks_done = (status := plan.found[name]) and is_as(step.file, step.file.mtime_ns, status, name)
            (record.being_rewritten if looks_done else record.being_written)[name] = step.written(name, planner.descent)
    record.being_changed = [
        Changing(msgspec.structs.replace(step.old, path=name), step.file, job, step.origin, step.way is Way.APPEND)
        for step in plan.files
        if step.way is not Way.NEW and step.old
        for name in planner.names_of(step.old.path)
    ]
    if record.being_written or record.being_rewritten:
        save_record(record)
