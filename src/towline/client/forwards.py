"""The places that jobs start from only move forwards: the submitted directory, and the paths of `--writes`.

Later jobs start from them, and tell the user's changes from other jobs' by the files' times. An old leg's files that
arrive after a later leg has replaced or removed them would pass for the user's.

A follower that has failed does not count for a fetch to the submitted directory, since its user may well go back to the
leg before it. A fetch to another directory is only a look, so it takes no place back.
"""

import asyncio
import os
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from pathlib import Path

from towline.chains.tree_history import look_of
from towline.client.fetching.receipts import Standing, deployment_of
from towline.client.fetching.view import Items, is_here, items_of
from towline.client.names import all_jobs
from towline.client.session import Session
from towline.client.snapshots import at_newest, jobs_had_by, open_snapshot
from towline.protocol.base import Digest, JobId, Refusal
from towline.protocol.chains import Chains
from towline.protocol.jobs import JobStatus
from towline.store.api import StoreError
from towline.store.tree import Directory, Tree, is_within, read_tree


class Forwards:
    """For the `jobs` of one fetch, which often have the same followers."""

    def __init__(self, session: Session, jobs: Iterable[JobStatus] = ()) -> None:
        self._session, self._turn = session, asyncio.Lock()
        self._first = min((int(job.id) for job in jobs), default=0)
        self._later: list[JobStatus] | None = None
        self._had: dict[Digest, set[JobId]] = {}  # by a job's inputs
        self._last_read: tuple[JobId, _Result | None] | None = None

    async def refuse_if_past(self, job: JobStatus) -> None:
        """For a fetch to the submitted directory. It names a job that would not be refused in its turn."""
        other = job
        while follower := await self._follower_there(other):
            other = follower
        if other is not job:
            raise Refusal(
                f"job {other.id} has gone on from job {job.id}, and the directory that they were submitted from"
                f" only moves forwards. Fetch job {other.id} there, which brings the changes of both, or"
                f" fetch job {job.id} to another directory",
                "old_leg",
            )

    async def _follower_there(self, job: JobStatus) -> JobStatus | None:
        def counts(other: JobStatus) -> bool:
            return other.input_path == job.input_path and _is_ahead(other, job)

        standing = await self._standing(os.fsencode(job.input_path), job) if job.ended_at is not None else None
        return await anext(self._followers(job, standing, counts), None) if standing else None

    async def places_past(self, job: JobStatus, inputs: Tree, output: Tree, destination: bytes) -> set[bytes]:
        """The paths of `--writes` at which the job would bring back something that a later job has replaced."""
        if job.ended_at is None or not (paths := inputs.paths) or not (paths.written or paths.written_files):
            return set()
        own, past = await asyncio.to_thread(_Result, inputs, output), set[bytes]()
        is_look = destination != paths.directory
        for top in (
            top for top in (*paths.written, *paths.written_files) if is_look or not is_within(top, destination)
        ):
            if not (changed := own.changed_within(top)):
                continue
            is_folder = top in own.items and isinstance(own.items[top].entry, Directory)
            standing = await self._standing(top if is_folder else paths.directory, job)
            has_moved_on = is_look and standing.has_moved_on and await asyncio.to_thread(own.is_undone, changed)
            if has_moved_on or await self._is_replaced(job, own, top, changed, standing, is_look=is_look):
                past.add(top)
        return past

    async def _is_replaced(
        self, job: JobStatus, own: "_Result", top: bytes, changed: list[bytes], standing: Standing, *, is_look: bool
    ) -> bool:
        def counts(other: JobStatus) -> bool:
            is_related = other.input_path == job.input_path or other.id in standing.known
            return (is_related and _is_ahead(other, job)) or (is_look and other.id in standing.marked)

        async for other in self._followers(job, standing, counts):
            if (later := await self._result_of(other)) and later.has(top) and later.replaces(own, changed):
                return True
        return False

    async def _standing(self, place: bytes, job: JobStatus) -> Standing:
        return await asyncio.to_thread(Standing, place, deployment_of(self._session.network.home), job)

    async def _followers(
        self, job: JobStatus, standing: Standing, counts: Callable[[JobStatus], bool]
    ) -> AsyncIterator[JobStatus]:
        """The newest first, since it mostly has the others' changes. None, if the place is waiting for the job.

        Its later legs come before all others, since an early leg's side job may be newer than those.
        """
        if standing.is_asked_for:
            return
        async with self._turn:
            if self._later is None:
                self._later = await all_jobs(self._session, self._first)
        later = [
            each
            for each in reversed(self._later)
            if int(each.id) > int(job.id) and each.inputs and each.inputs != job.inputs
        ]
        if standing.is_in_part and not any([await self._follows(e, job) for e in later if e.id in standing.marked]):
            return
        legs = {leg.id for leg in Chains([job, *later]).legs_from(job)} if job.has_submitted else set()
        later.sort(key=lambda each: each.id not in legs)
        for other in filter(counts, later):
            if await self._follows(other, job):
                yield other

    async def _follows(self, other: JobStatus, job: JobStatus) -> bool:
        assert other.inputs
        async with self._turn:
            if other.inputs.root not in self._had:  # the members of an array share their inputs
                self._had[other.inputs.root] = set(await jobs_had_by(self._session, other))
        return job.id in self._had[other.inputs.root]

    async def _result_of(self, job: JobStatus) -> "_Result | None":
        """None if it has no files, or they are lost, so that they can never take the place of others."""

        async def read(job: JobStatus) -> _Result | None:
            if not (job.inputs and job.snapshot):
                return None
            inputs = await read_tree(self._session.store.reader(job.inputs.sites), job.inputs.root)
            async with open_snapshot(self._session, job) as (reader, snapshot):
                return await asyncio.to_thread(_Result, inputs, await read_tree(reader, snapshot.files))

        async with self._turn:
            if not (self._last_read and self._last_read[0] == job.id):
                try:
                    self._last_read = job.id, (await at_newest(self._session, job, read))[1]
                except StoreError as error:
                    if error.code != "lost":
                        raise
                    self._last_read = job.id, None
            return self._last_read[1]


class _Result:
    """What a job has left, by absolute path."""

    def __init__(self, inputs: Tree, output: Tree) -> None:
        self._history, paths = inputs.history, inputs.paths
        self._directory = paths.directory if paths else b""
        self._tops = [paths.directory, *paths.targets] if paths else []
        self._before: Items = items_of(inputs, self._directory)
        self.items: Items = items_of(output, self._directory, self._before)

    def has(self, path: bytes) -> bool:
        return any(is_within(path, top) for top in self._tops)

    def changed_within(self, top: bytes) -> list[bytes]:
        """By the job, or by those whose changes come with its own."""
        own = (path for path in self._before.keys() | self.items.keys() if is_within(path, top))
        changed = {
            path for path in own if not (path in self.items and self.items[path].is_same(self._before.get(path)))
        }
        changed.update(path for path in self._history if is_within(path, top))
        return [path for path in changed if is_within(top, self._directory) or not is_within(path, self._directory)]

    def _has_only_lines_at(self, path: bytes) -> bool:
        """Whether this job and all before it have at most added to the file."""
        item, history = self.items.get(path), self._history.get(path)
        is_same_file = item and (item.inode >= 0 or path not in self._before)
        return bool(item and is_same_file and item.was_only_appended_to) and (
            not history or history.writes[0].is_append
        )

    def replaces(self, earlier: "_Result", paths: Iterable[bytes]) -> bool:
        def look_at(result: _Result, path: bytes) -> object:
            return look_of(result.items[path].entry) if path in result.items else None

        return any(
            look_at(self, path) != look_at(earlier, path) and not self._has_only_lines_at(path) for path in paths
        )

    def is_undone(self, paths: Iterable[bytes]) -> bool:
        """Whether this machine lacks any of those as the job left them. Others' lines do not count."""
        left = (path for path in paths if path in self.items)
        return not all(
            os.path.isfile(path) if self._has_only_lines_at(path) else is_here(self.items[path], path) for path in left
        )


async def refuse_old_legs(session: Session, places: Sequence[tuple[JobStatus, Path]]) -> None:
    due = [job for job, place in places if job.ended_at is not None and os.path.realpath(place) == job.input_path]
    forwards = Forwards(session, due)
    for job in due:
        await forwards.refuse_if_past(job)


def _is_ahead(other: JobStatus, job: JobStatus) -> bool:
    """A job's files are newer than these once it has completed, or while it delivers them to this very directory."""
    if other.ended_at is None:
        return job.input_path in (os.path.realpath(each.directory) for each in other.deliveries)
    return other.state == "completed" and other.ended_at > (job.ended_at or 0.0)
