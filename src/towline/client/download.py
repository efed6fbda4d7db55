"""Brings a job's committed files back."""

import asyncio
import dataclasses
import math
import os
from collections import defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path

from msgspec.structs import replace

from towline.client.fetching import branch_writes
from towline.client.fetching.destination import Fetch, Part, write_job
from towline.client.fetching.following import Chain
from towline.client.fetching.merging import OnConflict
from towline.client.fetching.places import places_of
from towline.client.fetching.receipts import deployment_of
from towline.client.fetching.record import Owner, count_if_whole, identity_of, prune_records, tries_of
from towline.client.forerunners import forerunners_of
from towline.client.forwards import Forwards
from towline.client.session import Session
from towline.client.snapshots import at_newest, open_snapshot
from towline.host.tasks import batches, for_each
from towline.protocol.api import GetJobs
from towline.protocol.base import JobId, Refusal
from towline.protocol.jobs import ENDED, JobStatus
from towline.store.api import StoreError
from towline.store.tree import Progress, SubmitterPaths, Tree, read_tree
from towline.store.tree_namespace import Namespace
from towline.store.tree_patterns import Patterns

_JOBS_AT_ONCE = 8
_STATUSES_AT_ONCE = 100


@dataclasses.dataclass
class Fetched:
    jobs: list[JobStatus]  # each as it was when its files were read
    set_aside: list[Path]  # the new names of your files that were in the way
    written_files: int
    present_files: int  # files that the directory already had
    downloaded_bytes: int
    notes: list[str]  # what else you should know
    unreached: dict[Path, Path] = dataclasses.field(default_factory=dict)  # by file outside: where the job's version is


async def fetch(
    session: Session,
    places: Sequence[tuple[JobStatus, Path]],
    patterns: Patterns,
    progress: Progress | None,
    on_conflict: OnConflict = "ask",
    chain: Chain | None = None,
) -> Fetched:
    """Writes each job's files to its directory."""
    results = folders_of_results([directory for _, directory in places])
    return await write_all(
        session,
        places,
        Fetch(progress, on_conflict=on_conflict, results=results, patterns=patterns, chain=chain or Chain()),
    )


def folders_of_results(directories: Sequence[Path]) -> set[bytes]:
    roots = {os.path.realpath(os.fsencode(directory)) for directory in directories}
    parents = {os.path.dirname(root) for root in roots}
    return roots | (parents if len(roots) > len(parents) == 1 else set())


async def write_all(session: Session, places: Sequence[tuple[JobStatus, Path]], shared: Fetch) -> Fetched:
    """The jobs share their folders of `--writes`, so they take turns there, in the order of their ends."""
    jobs, set_aside = [job for job, _ in places], []
    order = sorted(range(len(jobs)), key=lambda index: (jobs[index].ended_at or math.inf, int(jobs[index].id)))
    under_way, forwards = list[asyncio.Event](), Forwards(session, jobs)

    async def fetch_one(index: int) -> None:
        earlier = list(under_way)
        under_way.append(done := asyncio.Event())
        if jobs[index].state not in ENDED:  # it may have a newer checkpoint since the others were fetched
            jobs[index] = await session.job(jobs[index].id)
        jobs[index], moved = await at_newest(
            session, jobs[index], lambda job: _write(session, shared, forwards, job, places[index][1], earlier)
        )
        set_aside.extend(moved)
        under_way.remove(done)
        done.set()

    await for_each(order, fetch_one, _JOBS_AT_ONCE)
    await asyncio.to_thread(prune_records)
    _refuse_if_missed(shared, set_aside)
    counts = shared.written_files, shared.present_files, shared.copies.downloaded_bytes
    return Fetched(jobs, set_aside, *counts, shared.notes, shared.unreached)


async def update_inputs(
    session: Session,
    job: JobStatus,
    directory: Path,
    progress: Progress | None,
    tell: Callable[[str], object],
    chain: Chain | None = None,
) -> list[Path]:
    """Applies the job's changes to the input directory. Returns the new names of the files that were set aside."""
    if not job.snapshot:
        return []
    shared = Fetch(progress, mirrors=True, may_go_on=job.checkpoint is not None, chain=chain or Chain())
    _, set_aside = await at_newest(session, job, lambda job: _write(session, shared, Forwards(session), job, directory))
    for note in shared.notes:
        tell(note)
    _refuse_if_missed(shared, set_aside)
    return set_aside


def _refuse_if_missed(shared: Fetch, set_aside: list[Path]) -> None:
    if shared.missed:
        yours = "".join(f". Your version of a file is now {path}" for path in set_aside)
        raise Refusal(
            f"the job changed and then removed {', '.join(map(os.fsdecode, shared.missed))}, which was too large to"
            " keep, so a hard link to it from elsewhere lacks that change. If it is needed, run the job with a symbolic"
            f" link to that file, or without removing it. All else has been written{yours}",
            "missed_link",
        )


async def _write(
    session: Session,
    shared: Fetch,
    forwards: Forwards,
    job: JobStatus,
    directory: Path,
    earlier: Sequence[asyncio.Event] = (),
) -> list[Path]:
    """Writes the job's committed files, which are its inputs if it has no checkpoint yet.

    If it has paths of `--writes`, it waits for the `earlier` events.
    """
    as_it_is = job
    if job.id in shared.chain.unfinished and (job.has_submitted or job.call):
        job = replace(job, state="running", ended_at=None)
    if not job.inputs:
        return []
    identity, goes_on = identity_of(job), job.state not in ENDED
    shared.own_jobs.update([identity] if job.user == session.network.identity.name else [])
    shared.rerun_of[identity], shared.deployment = tries_of(job), deployment_of(session.network.home)
    shared.datasets = [path for paths in session.network.deployment.datasets.values() for path in paths.values()]
    reader, root = session.store.reader(job.inputs.sites), os.path.realpath(os.fsencode(directory))
    owners = {job.id: Owner.JOB} if job.member is None else {str(job.member): Owner.MEMBER}
    owner = owners.get(directory.name, Owner.UNKNOWN)
    places = _delivery_places(job)
    part = Part(shared.follows and goes_on, delivered=places, postponed=places if goes_on else {}, status=job)
    if not job.snapshot:
        inputs = await read_tree(reader, job.inputs.root)
        if inputs.paths and identity not in shared.own_jobs:
            _confine(inputs.paths)
        return await write_job(shared, reader, identity, inputs, inputs, directory, "", None, owner, part)
    version = f"{identity} {job.snapshot.root} {shared.patterns.include} {shared.patterns.exclude}"
    if not shared.mirrors and (count := await asyncio.to_thread(count_if_whole, root, version)) is not None:
        # The trees are not downloaded, since for many small files they are a large part of the data.
        shared.present_files += count
        return []
    async with open_snapshot(session, job) as (output_reader, snapshot):
        output, part = await read_tree(output_reader, snapshot.files), dataclasses.replace(part, put=snapshot.put)
        try:
            # The first release's trees do not say which directory was submitted, so a fetch has no use for the inputs.
            inputs = await read_tree(reader, job.inputs.root) if output.paths or shared.mirrors else Tree([])
        except StoreError as error:
            inputs, reader = _without_inputs(shared, job, output, root, error), output_reader
        if inputs.paths and identity not in shared.own_jobs:  # another user's job must not choose where files go
            _confine(inputs.paths)
        if inputs.paths and job.branched_from:
            if (outside := await asyncio.to_thread(branch_writes.written_outside, inputs, output)).entries:
                await write_job(shared, output_reader, identity, Tree([]), outside, directory / branch_writes.FOLDER)
            _confine(inputs.paths)
        shared.rerun_of[identity] = (await forerunners_of(session, job, inputs)).replaced
        if root != os.fsencode(job.input_path):
            shared.rerun_of[identity] = [*shared.rerun_of[identity], *shared.chain.discarded.get(job.id, ())]
        # A directory that has had each earlier job by itself can tell by its receipts which they were, and their ends.
        if inputs.paths and (inputs.paths.directory != root or not shared.mirrors):
            await _identify(session, shared, list(map(str, inputs.had)))
        if job.submitter and not inputs.had:
            part = dataclasses.replace(part, earlier_legs=await _earlier_legs(session, shared, job))
        if shared.replays:
            inputs.supplied, inputs.given = sorted(set(inputs.supplied).difference(inputs.given)), []
        if delivered := Patterns([each.pattern for each in job.deliveries]):
            part = dataclasses.replace(part, whole=await asyncio.to_thread(_delivered_whole, delivered, output))
            if goes_on and shared.postpones_delivered:
                part = dataclasses.replace(part, postponed=places | {root: delivered})
        asks = not (shared.mirrors or shared.chain.is_copy)  # `run` and the stand-ins bring each leg back in its turn
        kept_out = await forwards.places_past(as_it_is, inputs, output, root) if asks else set()
        part = dataclasses.replace(part, places=await asyncio.to_thread(places_of, inputs, output, root, kept_out))
        has_writes = bool(inputs.paths and (inputs.paths.written or inputs.paths.written_files))
        for event in earlier if part.places.folders or part.places.files else ():
            await event.wait()
        version = "" if has_writes or part.postponed else version
        return await write_job(shared, output_reader, identity, inputs, output, directory, version, reader, owner, part)


async def _identify(session: Session, shared: Fetch, ids: Sequence[JobId]) -> None:
    for some in batches([id for id in ids if id not in shared.identities], _STATUSES_AT_ONCE):
        jobs = await session.leader.call(GetJobs(ids=list(some), missing_ok=True), list[JobStatus])
        shared.identities.update(dict.fromkeys(some, "") | {job.id: identity_of(job) for job in jobs})
        shared.ends_at.update((int(job.id), job.ended_at) for job in jobs if job.ended_at)
        shared.submitters.update((job.id, job.submitter) for job in jobs if job.alias)


async def _earlier_legs(session: Session, shared: Fetch, job: JobStatus) -> list[JobId]:
    """Back to the first, or to one that has been removed."""
    legs = [job.submitter]
    for id in legs:
        await _identify(session, shared, [id])
        legs += filter(None, [shared.submitters.get(id)])
    return legs


def _confine(paths: SubmitterPaths) -> None:
    """Nothing will be written outside the directory that the job is fetched to."""
    paths.written, paths.written_files, paths.shared_targets = [], [], paths.targets


def _delivery_places(job: JobStatus) -> dict[bytes, Patterns]:
    patterns = defaultdict(list)
    for each in job.deliveries:
        patterns[os.path.realpath(os.fsencode(each.directory))].append(each.pattern)
    return {directory: Patterns(of_directory) for directory, of_directory in patterns.items()}


def _delivered_whole(patterns: Patterns, output: Tree) -> set[int]:
    """The entries whose lines a delivery may have put in the directory, so that they must not be appended there."""
    paths = {
        each.path for path, each in Namespace(output).walk(lambda _: False, lambda _: False) if patterns.choose(path)
    }
    return {at for at, entry in enumerate(output.entries) if entry.path in paths}


def _without_inputs(shared: Fetch, job: JobStatus, output: Tree, root: bytes, error: StoreError) -> Tree:
    """The output holds every file. The inputs only tell the job's changes from the user's, and what can be a link."""
    if shared.mirrors or (output.paths and output.paths.directory == root):
        if error.code != "lost":
            raise Refusal(
                f"the inputs of job {job.id} cannot be read just now, so its changes cannot be told from yours:"
                f" {error}. Try again, or fetch it to another directory",
                error.code,
            )
        shared.notes.append(f"the inputs of job {job.id} are lost, so each of its files counts as one that it wrote")
    return Tree([], output.paths)
