"""Stores the members' files, and submits them."""

import asyncio
import contextlib
import fcntl
import itertools
import os
import secrets
import stat
from collections.abc import Callable, Collection, Iterable, Sequence
from pathlib import Path

import msgspec

from towline.client.cell_warnings import warn_about_cells
from towline.client.datasets import Dataset, store_files, survey_dataset
from towline.client.fetching.receipts import (
    deployment_of,
    ids_in,
    left_by_checkpoints,
    received_by,
    received_throughout,
    with_lost_rows,
    write_receipts,
)
from towline.client.fetching.record import (
    left_by_unmarked_checkpoints,
    removed_since_fetch,
    written_by_earlier_releases,
)
from towline.client.known_digests import KnownDigests
from towline.client.members import Member
from towline.client.names import find_jobs, jobs_of_groups, read_words
from towline.client.outside_advice import advise_on_outside_paths
from towline.client.repeats import require_same_files, require_same_if_overtaken
from towline.client.sending import upload_to_any_site
from towline.client.session import Session
from towline.programs.environment import lasting_settings
from towline.programs.text_inputs import holds_private_key, text_inputs
from towline.protocol.api import BeginUpload, GetJobs, Submit, UploadPlan, Withdraw, roots_of
from towline.protocol.base import Digest, JobId, Refusal
from towline.protocol.jobs import JobSpec, JobStatus
from towline.protocol.queue_job import Received
from towline.protocol.settings import SETTINGS_FILE
from towline.protocol.software import COPIES, KEYS_PATH
from towline.store.datasets.listing import encode_listing
from towline.store.null_writer import NullWriter
from towline.store.tree import Progress
from towline.store.tree_in import TreeUploader, hash_files
from towline.store.tree_scan import Scanned, Scanner, mark_shared
from towline.store.writer import SiteWriter

_MOST_EARLIER_JOBS = 200
_LOADERS_CACHE = f"{COPIES}/etc/ld.so.cache"  # it changes with any package, and the job's libraries count themselves

_Sent = tuple[Path, tuple[str, ...]]  # an input directory, and those of `--writes`
_DatasetList = tuple[bytes, list[Digest]]  # the payload of its manifest, and the chunks that it names


def _sent_by(member: Member) -> _Sent:
    return member.directory, member.writes


class Submission:
    """One try to submit the members. `key` is the user's, if they chose one.

    `in_use` says that other programs and jobs are at work in the input directories, and names what stays behind.
    """

    def __init__(
        self,
        session: Session,
        members: Sequence[Member],
        key: str | None,
        tell: Callable[[str], object] = lambda _: None,
        in_use: Sequence[Path] | None = None,
    ) -> None:
        self._session, self._members, self._tell = session, members, tell
        self._in_use, self._left_out = in_use is not None, in_use or ()
        self._once = secrets.token_hex(16)
        self._key, self._may_repeat = key or self._once, bool(key)
        self._plan: UploadPlan | None = None
        self._named: list[JobStatus] = []  # the jobs that the members' dependencies may mean
        self._earlier: list[JobStatus] = []  # the last ones before those that have come back to their directories
        self._received: dict[bytes, Received] = {}  # by directory, as it was before any file was read

    async def check(self) -> tuple[dict[_Sent, Scanned], bool]:
        """Raises the Refusal that submitting would, before any byte is sent.

        Returns what the directories hold, and whether the key has jobs already.
        """
        session, members = self._session, self._members
        missing = await self._find_needed()
        specs = [member.spec for member in members]
        known = await session.leader.call(Submit(key=self._key, specs=specs, uploaded_to="", dry_run=True), list[JobId])
        if missing and not known:
            raise missing
        settings = await session.settings()
        listed = settings.datasets
        datasets = [path for use in specs[0].datasets for path in listed[use.name].values()]
        exclude = [*_private_paths(session, members), *self._left_out]
        scans = await asyncio.to_thread(_scan, members, exclude, datasets, in_use=self._in_use)
        if not settings.is_one_machine:
            asked_for = {path for member in members for path in member.asked_for}
            await asyncio.to_thread(_refuse_keys, scans.values(), asked_for)
        if not known:
            first, is_one_machine = members[0], settings.is_one_machine
            advice = advise_on_outside_paths(first, scans[_sent_by(first)].paths, is_one_machine=is_one_machine)
            if advice and not self._in_use:  # workflow tools show a stand-in's notes as errors
                self._tell(advice)
        for scan in map(scans.__getitem__, {_sent_by(each) for each in members if each.spec.queue and each.spec.needs}):
            tops, deployment = [scan.paths.directory, *scan.paths.written], deployment_of(session.network.home)
            marked = await asyncio.to_thread(left_by_checkpoints, tops, deployment, self._received)
            scan.from_checkpoints = dict(sorted((await self._left_by_unmarked_checkpoints(tops) | marked).items()))
            scan.with_lost_rows = await asyncio.to_thread(with_lost_rows, tops, deployment, self._received)
            scan.removed_since_fetch = await asyncio.to_thread(removed_since_fetch, {*tops, *self._received})
        return scans, bool(known)

    async def _left_by_unmarked_checkpoints(self, tops: list[bytes]) -> dict[bytes, int]:
        records = await asyncio.to_thread(list, map(written_by_earlier_releases, tops))
        names = {each.job.partition(" ")[0] for record in records for each in record.values()}
        if not (ids := sorted(filter(str.isdecimal, names), key=int)[-_MOST_EARLIER_JOBS:]):
            return {}
        jobs = await self._session.leader.call(GetJobs(ids=ids, missing_ok=True), list[JobStatus])
        return await asyncio.to_thread(left_by_unmarked_checkpoints, tops, [*jobs, *self._named])

    async def send(self, progress: Progress | None) -> list[JobId]:
        session, members, key = self._session, self._members, self._key
        scans, is_known = await self.check()
        if self._may_repeat:
            await asyncio.to_thread(_identify, members, is_repeat=is_known)
        datasets = await self._survey_datasets(progress)
        if is_known:  # the answer must not depend on the stores having room
            ids = await self._repeat(scans, progress)
            if self._may_repeat:
                await require_same_files(session, members, ids)
            return ids
        only_holders = (site for each in datasets for _, sites in each.short_files for site in sites)
        preferred = list(dict.fromkeys([*only_holders, *members[0].spec.sites]))
        begin = BeginUpload(key=key, sites=preferred, home=session.network.home.reported_path)
        self._plan = plan = await session.leader.call(begin, UploadPlan)
        try:
            lists = [await self._store_files_of(each, plan, progress) for each in datasets]
            site, specs = await upload_to_any_site(
                session,
                plan,
                lambda writer: _store(writer, members, scans, progress, lists, in_use=self._in_use),
                "the inputs, so nothing was submitted",
            )
        except Refusal:
            with contextlib.suppress(OSError, Refusal):
                await self.withdraw()  # which frees the room
            raise
        await asyncio.to_thread(self._allow_for_fetches_meanwhile, specs)
        request = Submit(key=key, specs=specs, uploaded_to=site, listed=_is_listed(specs), once=self._once)
        ids = await session.leader.call(request, list[JobId])
        if self._may_repeat:
            await require_same_if_overtaken(session, members, specs, ids)
        # A repeat gets no receipt, since its jobs may have been fetched already.
        made = [
            (id, Path(os.fsdecode(top)))
            for id, paths in zip(ids, (scans[_sent_by(member)].paths for member in members), strict=True)
            for top in {paths.directory, *paths.written}
        ]
        await asyncio.to_thread(write_receipts, made, deployment_of(session.network.home))
        if not self._in_use:
            await warn_about_cells(session, dict(zip(ids, specs, strict=True)), self._tell)
        return ids

    async def _repeat(self, scans: dict[_Sent, Scanned], progress: Progress | None) -> list[JobId]:
        specs = await _store(NullWriter(), self._members, scans, progress, with_bundles=False)
        request = Submit(key=self._key, specs=specs, uploaded_to="", repeat=True)
        try:
            return await self._session.leader.call(request, list[JobId])
        except Refusal:
            if not _forget_newest_facts(list(scans.values())):
                raise
        return await self._repeat(scans, progress)

    async def _survey_datasets(self, progress: Progress | None) -> list[Dataset]:
        """All members share their `DatasetUse` objects."""
        session, datasets = self._session, list[Dataset]()
        for use in self._members[0].spec.datasets:
            datasets.append(await survey_dataset(session.store, await session.settings(), use.name, progress))
            use.content_id = datasets[-1].content_id
        return datasets

    async def _store_files_of(self, dataset: Dataset, plan: UploadPlan, progress: Progress | None) -> _DatasetList:
        for site, why in dataset.out_of_reach.items():
            self._tell(f"the dataset {dataset.name} is taken as the other sites have it, without {site}: {why}")
        if shortfall := dataset.shortfall:
            self._tell(f"{shortfall}, so the stores will keep a copy")
        chunks = await store_files(self._session, dataset, plan, progress)
        return await asyncio.to_thread(encode_listing, dataset.names), chunks

    async def withdraw(self) -> None:
        """Makes sure that no job comes of this try, or raises."""
        if self._plan is not None:
            await self._session.leader.call(Withdraw(key=self._key, once=self._once), list[JobId])

    async def _find_needed(self) -> Refusal | None:
        """Puts the needed jobs into the specs. If some are gone, as they may be for a repeat, returns the refusal."""
        needing = [(member.spec, member.needs) for member in self._members if member.needs]
        meanings = await read_words(self._session, (word for _, needs in needing for word in needs.words))
        names, missing = [name for names in meanings.values() for name in names], None
        try:
            found = await find_jobs(self._session, names)
        except Refusal as refusal:
            if refusal.code != "unknown_job" or not self._may_repeat:
                raise
            found, missing = await find_jobs(self._session, names, missing_ok=True), refusal
        jobs = {word: [found[name] for name in names if name in found] for word, names in meanings.items()}
        own = await jobs_of_groups(self._session, {group for spec, needs in needing for group in needs.groups(spec)})
        self._named = [*found.values(), *own]
        if ids := await asyncio.to_thread(self._last_back):
            self._earlier = await self._session.leader.call(GetJobs(ids=ids, missing_ok=True), list[JobStatus])
        await asyncio.to_thread(self._put_needs, jobs, own)
        return missing

    def _last_back(self) -> list[JobId]:
        """After a restore, a job that the named ones have had may have run again since it came back."""
        following = (member for member in self._members if member.needs and member.needs.has_dependency)
        tops = {top for member in following for top in (member.spec.input_path, *member.written_folders)}
        received = (self._read_marks(os.path.realpath(os.fsencode(top))) for top in tops)
        back = ids_in(span for each in received for span in (*each.whole, *each.without_removals))
        last = max((int(job.id) for job in self._named), default=0)
        return [str(id) for id in sorted(id for id in back if id < last)[-_MOST_EARLIER_JOBS:]]

    def _put_needs(self, jobs: dict[str, list[JobStatus]], own: list[JobStatus]) -> None:
        directory_of = {job.id: job.input_path for job in self._named}
        for member in self._members:
            if not (needs := member.needs):
                continue
            spec = member.spec
            received = self._received_by(spec.input_path) if needs.has_dependency else None
            written = member.written_folders
            needs.put_into(spec, jobs, own, received, [self._received_by(top) for top in written if received])
            if spec.queue and spec.queue.follows:
                tops = {spec.input_path, *written, *(directory_of[id] for id in spec.queue.follows)}
                spec.queue.received = [self._received_by(top) for top in sorted(tops) if top]

    def _received_by(self, directory: str) -> Received:
        if (real := os.path.realpath(os.fsencode(directory))) not in self._received:
            self._received[real] = self._read_marks(real)
        return self._received[real]

    def _read_marks(self, directory: bytes) -> Received:
        return received_by(directory, deployment_of(self._session.network.home), self._named, self._earlier)

    def _allow_for_fetches_meanwhile(self, specs: Sequence[JobSpec]) -> None:
        """A fetch leaves its mark before it adds a line, so the marks now show all lines that may have been read."""
        now = {real: received_throughout(before, self._read_marks(real)) for real, before in self._received.items()}
        for queue in filter(None, (spec.queue for spec in specs)):
            queue.received = [now[each.directory] for each in queue.received]


def _identify(members: Sequence[Member], *, is_repeat: bool) -> None:
    """Sets the ids by which a later submission under the key is known for a repeat."""
    ids: dict[frozenset[tuple[str, Path | bytes]], tuple[str, list[str]]] = {}
    for member in members:
        if (software := frozenset(member.software.items())) not in ids:
            files = dict(software)
            former = [hash_files(files)] if is_repeat and _LOADERS_CACHE in files else []
            files.pop(_LOADERS_CACHE, None)
            if (
                isinstance(settings := files[SETTINGS_FILE], bytes)
                and (lasting := lasting_settings(settings)) != settings
            ):
                former += [hash_files(files)] if is_repeat else []
                files[SETTINGS_FILE] = lasting
            ids[software] = hash_files(files), former
        member.spec.content_id, member.spec.former_content_ids = ids[software]
        member.spec.needs_id = member.needs.id if member.needs else ""


def _forget_newest_facts(scans: Sequence[Scanned]) -> bool:
    """A key may be from an earlier release, whose inputs lack them. Returns whether there were any."""
    if any(scan.paths.written_files for scan in scans):
        for scan in scans:
            scan.paths.written_files = []
        return True
    has_any = any(scan.removed_since_fetch or scan.from_checkpoints for scan in scans)
    for scan in scans:
        scan.removed_since_fetch, scan.from_checkpoints = {}, {}
    return has_any


def _scan(
    members: Sequence[Member], exclude: list[Path], datasets: list[str], *, in_use: bool = False
) -> dict[_Sent, Scanned]:
    scanner = Scanner(exclude, datasets, in_use=in_use)
    names = {_sent_by(member): member.named or member.directory for member in members}
    scans = {sent: scanner.scan(name, sent[1]) for sent, name in names.items()}
    if not in_use:  # there each member's changes come back by themselves, as those of separate jobs do
        mark_shared([scans[_sent_by(member)].paths for member in members])
    return scans


def _refuse_keys(scans: Iterable[Scanned], asked_for: Collection[str]) -> None:
    """Refuses inputs that hold keys, as when the input directory is a home directory.

    Sending the keys would leak them, and silently leaving them out might break the job.
    """
    for scan in scans:
        names = ((path, path.removeprefix(scan.paths.directory)) for path in scan.inside)
        for path, name in itertools.chain(names, zip(scan.outside, scan.outside, strict=True)):
            if (found := KEYS_PATH.search(os.fsdecode(name))) and (keys := os.fsdecode(path)) not in asked_for:
                keys = keys[: len(keys) - len(found.string) + found.end()].rstrip("/")
                if keys not in asked_for:
                    raise Refusal(
                        f"{keys} is among the inputs, and holds keys. A job's inputs are stored and sent to other "
                        f"sites. Choose another directory with --input, or send it on purpose with --bring {keys}"
                    )
        for file in map(os.fsdecode, (*scan.inside, *scan.outside)):
            if holds_private_key(file) and not any(Path(file).is_relative_to(top) for top in asked_for):
                raise Refusal(
                    f"{file} is among the inputs, and holds a private key. A job's inputs are stored and sent to other "
                    f"sites. Move it elsewhere, or send it on purpose with --bring {file}"
                )


async def _store(
    writer: SiteWriter | NullWriter,
    members: Sequence[Member],
    scans: dict[_Sent, Scanned],
    progress: Progress | None,
    dataset_lists: Sequence[_DatasetList] = (),
    *,
    with_bundles: bool = True,
    in_use: bool = False,
) -> list[JobSpec]:
    uploader = TreeUploader(writer, KnownDigests(writer.claim_anywhere), in_use=in_use)
    inputs: dict[_Sent, Digest] = {}
    bundles: dict[frozenset[tuple[str, Path | bytes]], Digest | None] = {frozenset(): None}
    earlier_bytes = current_bytes = 0

    def advance(done_bytes: int, total_bytes: int) -> None:
        nonlocal current_bytes
        current_bytes = total_bytes
        if progress:
            progress(earlier_bytes + done_bytes, earlier_bytes + total_bytes)

    for use, (payload, chunks) in zip(members[0].spec.datasets, dataset_lists, strict=False):
        use.root = await writer.put_manifest(payload, chunks)
    specs = []
    for member in members:
        if (bundle := frozenset(member.bundle.items())) not in bundles:
            earlier_bytes, current_bytes = earlier_bytes + current_bytes, 0
            bundles[bundle] = await uploader.put_files(member.bundle, advance) if with_bundles else None
        if _sent_by(member) not in inputs or member.filled:
            earlier_bytes, current_bytes = earlier_bytes + current_bytes, 0
            inputs[_sent_by(member)] = await uploader.put_inputs(scans[_sent_by(member)], advance, member.filled)
        specs.append(msgspec.structs.replace(member.spec, inputs=inputs[_sent_by(member)], bundle=bundles[bundle]))
    if _is_listed(specs):
        await writer.put_manifest(b"", (), roots_of(specs))
    await writer.sync()
    return specs


def _is_listed(specs: list[JobSpec]) -> bool:
    """Whether to list the roots in a single manifest, so that they are all made durable together.

    Making a root durable takes several round trips and syncs, however small it is.
    """
    return len(roots_of(specs)) > 2


def _private_paths(session: Session, members: Sequence[Member]) -> list[Path]:
    """What must stay behind even if it lies in an input directory: our credentials, and our own redirected output.

    A log to which we only append is an input like any other, if the job names it.
    """
    home, paths = session.network.home, []
    for fd in (1, 2):
        if stat.S_ISREG((status := os.fstat(fd)).st_mode):
            path = Path(os.readlink(f"/proc/self/fd/{fd}"))
            has_history = status.st_size and fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_APPEND
            paths += [] if has_history and _is_named(path, members) else [path]
    return [home.path, home.credentials, *paths]


def _is_named(path: Path, members: Sequence[Member]) -> bool:
    members = [member for member in members if path.is_relative_to(member.directory)]
    specs = [member.spec for member in members]
    words = [word for spec in specs for program in spec.programs for word in program.argv]
    words += [word for spec in specs for word in (spec.before, spec.after, spec.stdin, *spec.env.values()) if word]
    inputs = (text for top in {each.directory for each in members} for file, text in text_inputs(top) if file != path)
    code = map(Path.read_bytes, {file for member in members for file in member.code})
    return any(os.fsencode(path.name) in text for text in itertools.chain(map(os.fsencode, words), code, inputs))
