"""Stores the members' files, and submits them."""

import asyncio
import itertools
import os
import stat
from collections.abc import Collection, Iterable, Sequence
from pathlib import Path

import msgspec

from towline.client.members import Member
from towline.client.names import find_jobs
from towline.client.session import Session
from towline.protocol.api import BeginUpload, Submit, UploadPlan, roots_of
from towline.protocol.base import Digest, JobId, Refusal
from towline.protocol.jobs import JobSpec
from towline.protocol.software import KEYS_PATH
from towline.protocol.store import Hold
from towline.store.api import StoreError, Writer
from towline.store.tree import Progress
from towline.store.tree_in import TreeUploader
from towline.store.tree_scan import Scanned, Scanner, mark_shared


async def check(session: Session, members: Sequence[Member], key: str) -> dict[Path, Scanned]:
    """Raises the Refusal that submitting would, before any byte is sent. Returns what the directories hold."""
    needed = await find_jobs(session, [name for member in members if member.needs for name in member.needs.names])
    for member in members:
        if member.needs:
            member.needs.put_into(member.spec, needed)
    specs = [member.spec for member in members]
    await session.leader.call(Submit(key=key, specs=specs, uploaded_to="", dry_run=True), list[JobId])
    scans = await asyncio.to_thread(_scan, members, _private_paths(session))
    if not session.network.home.deployment.is_one_machine:
        await asyncio.to_thread(_refuse_keys, scans.values(), {path for member in members for path in member.asked_for})
    return scans


async def submit(session: Session, members: Sequence[Member], key: str, progress: Progress | None) -> list[JobId]:
    scans = await check(session, members, key)
    plan = await session.leader.call(BeginUpload(key=key, sites=members[0].spec.sites), UploadPlan)
    problems = []
    for site in await session.store.answering_first(plan.sites):
        copy_to = list(dict.fromkeys([site, *plan.sites]))  # so that the second copy is made during the upload
        writer = session.store.writer(site, Hold.of_upload(plan.hold), copy_to)
        try:
            specs = await _store(writer, members, scans, progress)
        except StoreError as error:
            problems.append(f"{site}: {error}")
        else:
            return await session.leader.call(
                Submit(key=key, specs=specs, uploaded_to=site, listed=_is_listed(specs)), list[JobId]
            )
    raise Refusal(f"no site's store took the inputs, so nothing was submitted ({'; '.join(problems)})")


def _scan(members: Sequence[Member], exclude: list[Path]) -> dict[Path, Scanned]:
    scanner = Scanner(exclude)
    names = {member.directory: member.named or member.directory for member in members}
    scans = {directory: scanner.scan(name) for directory, name in names.items()}
    mark_shared([scans[member.directory].paths for member in members])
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


async def _store(
    writer: Writer, members: Sequence[Member], scans: dict[Path, Scanned], progress: Progress | None
) -> list[JobSpec]:
    uploader = TreeUploader(writer)
    inputs: dict[Path, Digest] = {}
    bundles: dict[frozenset[tuple[str, Path | bytes]], Digest | None] = {frozenset(): None}
    earlier_bytes = current_bytes = 0

    def advance(done_bytes: int, total_bytes: int) -> None:
        nonlocal current_bytes
        current_bytes = total_bytes
        if progress:
            progress(earlier_bytes + done_bytes, earlier_bytes + total_bytes)

    specs = []
    for member in members:
        if (bundle := frozenset(member.bundle.items())) not in bundles:
            earlier_bytes, current_bytes = earlier_bytes + current_bytes, 0
            bundles[bundle] = await uploader.put_files(member.bundle, advance)
        if member.directory not in inputs or member.filled:
            earlier_bytes, current_bytes = earlier_bytes + current_bytes, 0
            inputs[member.directory] = await uploader.put_inputs(scans[member.directory], advance, member.filled)
        specs.append(msgspec.structs.replace(member.spec, inputs=inputs[member.directory], bundle=bundles[bundle]))
    if _is_listed(specs):
        await writer.put_manifest(b"", (), roots_of(specs))
    await writer.sync()
    return specs


def _is_listed(specs: list[JobSpec]) -> bool:
    """Whether to list the roots in a single manifest, so that they are all made durable together.

    Making a root durable takes several round trips and syncs, however small it is.
    """
    return len(roots_of(specs)) > 2


def _private_paths(session: Session) -> list[Path]:
    """What must stay behind even if it lies in an input directory: our credentials, and our own redirected output."""
    home = session.network.home
    redirected = [Path(os.readlink(f"/proc/self/fd/{fd}")) for fd in (1, 2) if stat.S_ISREG(os.fstat(fd).st_mode)]
    return [home.path, home.credentials, *redirected]
