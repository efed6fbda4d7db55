"""Puts files into the directories of jobs that have not ended, and waits until no restart can lose them."""

import asyncio
import contextlib
import functools
import os
import secrets
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from towline.chains.tree_put import read_destination, read_put
from towline.client import output
from towline.client.put_places import PutPlaces, may_have_other_places, read_places
from towline.client.sending import upload_to_any_site
from towline.client.session import Session
from towline.client.snapshots import open_snapshot
from towline.client.templates import columns_in
from towline.host.clock import now_s
from towline.host.tasks import batches, for_each
from towline.programs.text_inputs import holds_private_key
from towline.protocol import api
from towline.protocol.base import Digest, JobId, Refusal
from towline.protocol.job_names import as_ranges
from towline.protocol.jobs import ENDED, JobStatus
from towline.protocol.software import KEYS_PATH
from towline.protocol.user_events import MAX_PUT_ENTRIES, UserEvent
from towline.store.api import Writer
from towline.store.tree import Progress
from towline.store.tree_in import TreeUploader

_JOBS_AT_ONCE = 8
_NAMES_SHOWN = 3
_QUIET_S = 3.0  # a shorter wait needs no explanation


@dataclass
class Placed:
    """Where a put's files go in one job."""

    paths: list[str]  # from its working directory, or absolute if they lie outside it
    checkpoint: int  # the job gets them as it goes on from this one, or with 0 as it starts


@dataclass
class _Waiting:
    keys: dict[JobId, str] = field(default_factory=dict)  # of each job's event
    checkpoints: dict[JobId, int] = field(default_factory=dict)
    problems: dict[JobId, str] = field(default_factory=dict)

    def is_open(self, job: JobId) -> bool:
        return job not in self.checkpoints and job not in self.problems


async def put(
    session: Session,
    jobs: Sequence[JobStatus],
    files: Sequence[Path],
    directory: str | None,
    progress: Progress | None,
    on_wait: Callable[[JobStatus], object] | None,
) -> dict[JobId, Placed]:
    """Raises Refusal if any job does not get them, once all the others have."""
    await asyncio.to_thread(check_files, files, may_send_keys=(await session.settings()).is_one_machine)
    waiting = _Waiting(problems={job.id: f"it has ended already, as {job.state}" for job in jobs if job.state in ENDED})
    unended = [job for job in jobs if job.state not in ENDED]
    placeholders_in, places = functools.cache(columns_in), dict[JobId, tuple[str, ...]]()
    groups, layouts = defaultdict[object, list[JobId]](list), await _places_in(session, unended, files, directory)
    for job in unended:
        places[job.id] = (layout := layouts[job.id]).places_of(files, directory)
        sent = dict(zip(places[job.id], files, strict=True))
        linked = await asyncio.to_thread(_other_names, layout, sent)
        groups[places[job.id], *linked.items(), job.input_path * bool(linked)].append(job.id)
        _refuse_unmade(job, linked | sent, placeholders_in)
    for ids in groups.values():
        for batch in batches(ids, api.MAX_JOBS_PER_REQUEST):
            sent = dict(zip(places[ids[0]], files, strict=True))
            key = await _send(session, list(batch), sent, layouts[ids[0]], progress)
            waiting.keys |= dict.fromkeys(batch, key)
    if waiting.keys:
        await _wait(session, waiting, [job for job in jobs if job.id in waiting.keys], on_wait)
    if waiting.problems:
        raise Refusal(_account(waiting), "not_placed")
    return {job: Placed(list(paths), waiting.checkpoints[job]) for job, paths in places.items()}


async def _places_in(
    session: Session, jobs: Sequence[JobStatus], files: Sequence[Path], directory: str | None
) -> dict[JobId, PutPlaces]:
    alike, found = defaultdict[object, list[JobStatus]](list), dict[JobId, PutPlaces]()
    for job in jobs:
        alike[job.input_path, job.inputs and job.inputs.root].append(job)

    async def find(some: list[JobStatus]) -> None:
        needs_inputs = await asyncio.to_thread(may_have_other_places, files, some[0].input_path, directory)
        places = await read_places(session, some[0]) if needs_inputs else PutPlaces(some[0].input_path)
        found.update((job.id, places) for job in some)

    await for_each(list(alike.values()), find, _JOBS_AT_ONCE)
    return found


def _other_names(places: PutPlaces, sent: Mapping[str, Path]) -> dict[str, Path]:
    """The files that get to further places through links, by those."""
    top, files = os.fsencode(places.input_path) + b"/", dict(sent)
    for place, folder in sent.items():
        inner = (Path(at, name) for at, _, names in os.walk(folder) for name in names)
        if os.path.isdir(os.path.join(places.input_path, place)):
            files |= {str(place / file.relative_to(folder)): file for file in inner if file.is_file()}
    return {
        os.fsdecode(name.removeprefix(top)): file
        for place, file in files.items()
        for name in places.real_names(os.fsencode(place), bytes(file))
    }


def _refuse_unmade(job: JobStatus, files: Mapping[str, Path], placeholders_in: Callable[[Path], set[str]]) -> None:
    """A put sends files as they are. It fills no template, and takes no new copy of standard input."""
    if not (made := job.made):
        return

    def sent_as(name: str) -> list[Path]:
        tops = (top for top in (Path(name), *Path(name).parents) if str(top) in files)
        return [file for top in tops if (file := files[str(top)] / Path(name).relative_to(top)).is_file()]

    for file in (file for name in made.templates for file in sent_as(name)):
        if unfilled := placeholders_in(file).intersection(made.columns):
            raise Refusal(
                f"{file} is a template of job {job.id}, and `put` would not fill {{{min(unfilled)}}} in. Put each"
                " member's own filled file, with --to if it lies elsewhere"
            )
    for file in (file for name in made.stdin for file in sent_as(name)):
        raise Refusal(
            f"the standard input of job {job.id} is a copy of {file} as it was submitted, so the job would read the old"
            " text. Submit it again. A file that is named with --stdin can be put until the job starts"
        )


def check_files(files: Sequence[Path], *, may_send_keys: bool) -> None:
    if not files:
        raise Refusal("name at least one file to put", "invalid")
    found: list[str] = []
    for file in files:
        if not (file.is_file() or file.is_dir()):
            why = "it is no file or directory" if file.exists() else "there is no such file"
            raise Refusal(f"{file} cannot be put: {why}", "invalid")
        found.append(os.path.abspath(file))
        for folder, folders, names in os.walk(found[-1], followlinks=True):
            found += [os.path.join(folder, name) for name in (*folders, *names)]
            if len(found) > MAX_PUT_ENTRIES:
                break
        if len(found) > MAX_PUT_ENTRIES:
            raise Refusal(f"one put takes at most {MAX_PUT_ENTRIES:,} files: send them in parts, or as an archive")
    for path in () if may_send_keys else set(found).difference(map(os.path.abspath, files)):
        if os.path.isfile(path) and (KEYS_PATH.search(path) or holds_private_key(path)):
            raise Refusal(
                f"{path} holds keys, and what is put is stored and sent to other sites. Move it elsewhere, or name that"
                " file itself to send it on purpose"
            )


async def _send(
    session: Session, ids: list[JobId], files: Mapping[str, Path], places: PutPlaces, progress: Progress | None
) -> str:
    """Returns the key of the jobs' event."""

    async def store(writer: Writer) -> Digest:
        tree = await TreeUploader(writer).put_files(files, progress, real_names=places.real_names)
        await writer.sync()
        return tree

    plan = await session.leader.call(api.BeginUpload(key=(key := secrets.token_hex(16))), api.UploadPlan)
    try:
        site, tree = await upload_to_any_site(session, plan, store, "the files, so nothing was put")
    except Refusal:
        with contextlib.suppress(OSError, Refusal):
            await session.leader.call(api.Withdraw(key=key, once=""), list[JobId])  # which frees the room
        raise
    await session.leader.call(api.PutFiles(key=key, ids=ids, files=tree, what=describe(files), uploaded_to=site))
    return plan.hold


def describe(places: Collection[str]) -> str:
    names = [os.fsencode(name).decode(errors="backslashreplace")[-60:] for name in list(places)[:_NAMES_SHOWN]]
    return ", ".join(names) + (f" and {len(places) - len(names):,} more" if len(places) > len(names) else "")


async def _wait(
    session: Session, waiting: _Waiting, jobs: list[JobStatus], on_wait: Callable[[JobStatus], object] | None
) -> None:
    told, quiet_until_s = set[str](), now_s() + _QUIET_S

    async def judge(job: JobStatus) -> None:
        event = next((each for each in job.events if each.key == waiting.keys[job.id]), None)
        if event and event.state == "done":
            waiting.checkpoints[job.id] = event.checkpoint or 0
        elif (event and event.problem) or job.state in ENDED:
            waiting.problems[job.id] = event.problem if event and event.problem else "the job ended first"
        elif event and event.state == "tied" and job.state == "queued":
            await _foresee(session, waiting, job, event)
        elif on_wait and job.reason and job.reason not in told and now_s() > quiet_until_s:
            told.add(job.reason)
            on_wait(job)

    updates = output.changes(session, list(waiting.keys), removed_ok=True, seen=jobs)
    async with contextlib.aclosing(updates):
        async for update in updates:
            await for_each([job for job in update if waiting.is_open(job.id)], judge, _JOBS_AT_ONCE)
            if not any(map(waiting.is_open, waiting.keys)):
                return


async def _foresee(session: Session, waiting: _Waiting, job: JobStatus, event: UserEvent) -> None:
    """For a job with no ranks: what its lead will decide, perhaps days from now."""
    assert job.inputs
    if (job.checkpoints[-1].number if job.checkpoint else 0) < (event.checkpoint or 0):
        return  # that checkpoint is destroyed, so the job is about to fail
    async with contextlib.AsyncExitStack() as stack:
        try:
            if job.snapshot:
                await stack.enter_async_context(open_snapshot(session, job))
        except Refusal as refusal:
            if refusal.code == "gone":  # the job has gone on, so its status will tell
                return
            raise
        reader = session.store.reader((job.snapshot or job.inputs).sites)
        destination = await read_destination(
            reader, job.snapshot.root if job.snapshot else None, job.inputs.root, job.datasets
        )
        for each in job.events[: job.events.index(event) + 1]:
            if each.files and each.state != "missed" and each.checkpoint == event.checkpoint:
                entries = await read_put(reader, each.files)
                try:
                    destination.add(entries)
                except Refusal as refusal:
                    waiting.problems |= {job.id: str(refusal)} if each is event else {}
    if job.id not in waiting.problems:
        waiting.checkpoints[job.id] = event.checkpoint or 0


def _account(waiting: _Waiting) -> str:
    jobs: dict[str, list[JobId]] = defaultdict(list)
    for job, problem in waiting.problems.items():
        jobs[problem].append(job)
    lines = [f"nothing was placed in {_jobs(ids)}: {problem}" for problem, ids in jobs.items()]
    return "\n".join(
        lines + [f"the files are placed in {_jobs(list(waiting.checkpoints))}"] * bool(waiting.checkpoints)
    )


def _jobs(ids: list[JobId]) -> str:
    return f"job{'s' * (len(ids) > 1)} {as_ranges(ids)}"
