"""Makes jobs that go on from another's newest checkpoint, with changed files. docs/ensembles.md has the rules."""

import contextlib
import functools
import os
import secrets
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from towline.batch.arrays import parse_array
from towline.chains.tree_put import read_destination, read_put
from towline.client.deliveries import delivery_for
from towline.client.job import Job
from towline.client.members import values_by_member
from towline.client.placeholders import Values, fill
from towline.client.put_places import PutPlaces
from towline.client.putting import check_files, describe
from towline.client.sending import upload_to_any_site
from towline.client.session import Session
from towline.client.snapshots import at_newest, open_snapshot
from towline.client.templates import Templates
from towline.protocol import api
from towline.protocol.base import JobId, Refusal
from towline.protocol.jobs import ENDED, JobStatus, MadeAtSubmission
from towline.protocol.steps import AFTER
from towline.store.api import Writer
from towline.store.tree import Progress
from towline.store.tree_in import TreeUploader, hash_files

_SUFFIX = "-branch"


@dataclass
class _Member:
    asked: api.BranchMember
    files: dict[str, Path | bytes] = field(default_factory=dict)  # by their places in the job's directory
    templates: dict[str, Path] = field(default_factory=dict)  # from which some of those were filled

    @property
    def has_content(self) -> bool:
        """An empty file can only be a flag."""
        return any(each.stat().st_size if isinstance(each, Path) else each for each in self.files.values())


async def find_parent(session: Session, word: str, key: str | None) -> JobStatus:
    """For a repeat under a key, the parent may have been removed, and `last` or its name may now mean a branch."""
    made = await session.leader.call(api.GetJobs(key=key), list[JobStatus]) if key else []
    if not (made and (parent := made[0].branched_from)):
        return await session.job(word)
    named = await session.leader.call(api.GetJobs(ids=[word], missing_ok=True), list[JobStatus])
    if (named[0].id if named else word if word.isdecimal() else parent) not in (parent, *(job.id for job in made)):
        return await session.job(word)
    found = await session.leader.call(api.GetJobs(ids=[parent], missing_ok=True), list[JobStatus])
    name = made[0].name.removesuffix(_SUFFIX)
    return found[0] if found else replace(made[0], id=parent, name=name, state="cancelled", deliveries=[])


class BranchRequest:
    """One try. Of `described`, only the array, the table, the templates, the deliveries, the name and the key count."""

    def __init__(
        self, session: Session, parent: JobStatus, described: Job, files: Sequence[str], places: PutPlaces
    ) -> None:
        self._session, self._parent, self._described, self._files = session, parent, described, files
        self._templates, self._places = Templates(described.templates), places
        self._members = [self._member(number, values) for number, values in values_by_member(described).items()]
        self._check_files()
        self.request = api.Branch(
            key=described.key or secrets.token_hex(16),
            once=secrets.token_hex(16),
            parent=parent.id,
            members=[member.asked for member in self._members],
            name=described.name or parent.name[:190] + _SUFFIX,
            members_at_once=parse_array(described.array)[1] if described.array else None,
        )

    def _member(self, number: int | None, values: Values) -> _Member:
        deliveries = [delivery_for(text, values) for text in self._described.deliver]
        member = _Member(api.BranchMember(number=number, deliveries=deliveries))
        templates, columns = set[str](), set[str]()
        for index, entry in enumerate([*self._files, *self._described.templates]):
            source, place = self._locate(fill(entry, values))
            if place in member.files:
                raise Refusal(f"two of the files would become {place}")
            member.files[place] = source
            if index >= len(self._files):
                member.files[place] = self._templates.text_for(source, values, used=columns)
                templates.update([place, *self._places.places_of([source], None)])
                member.templates[place] = source
        if templates:
            made = self._parent.made or MadeAtSubmission()
            names = {*map(made.name_of, templates), *made.templates}
            member.asked.made = replace(made, templates=sorted(names), columns=sorted(columns.union(made.columns)))
        member.asked.what = describe(member.files)
        return member

    def _locate(self, entry: str) -> tuple[Path, str]:
        """Reads FILE[:NAME]. FILE starts at the current directory, or else at the one that the parent was sent from."""
        (word, _, name), inputs = entry.partition(":"), self._parent.input_path
        if not (source := next((path for path in (Path(word), Path(inputs, word)) if path.is_file()), None)):
            raise Refusal(f"{word} does not exist, or is no file")
        place = os.path.normpath(name) if name else self._places.places_of([source], None)[0]
        if name and place.split("/")[0] in ("", ".", ".."):
            raise Refusal(f"{name} is not inside the job's directory: give a relative path, as in {word}:data")
        return source, place

    def _check_files(self) -> None:
        if paths := {
            each: None for member in self._members for each in member.files.values() if isinstance(each, Path)
        }:
            check_files(list(paths), may_send_keys=True)  # as with `put`, a file that is named is sent on purpose
        content_of = functools.cache(lambda source: hash_files({"file": source}))
        seen: dict[frozenset[tuple[str, str]], _Member] = {}
        for member in self._members if len(self._members) > 1 else ():
            content = frozenset((place, content_of(source)) for place, source in member.files.items())
            if (twin := seen.setdefault(content, member)) is not member:
                raise Refusal(
                    f"members {twin.asked.number} and {member.asked.number} would compute the same, since a branch"
                    " keeps its parent's arguments and variables. Give each a file of its own, with {member} in a"
                    " --template or in the path of a --file"
                )

    async def send(self, progress: Progress | None, tell: Callable[[str], object]) -> list[JobId]:
        ids, parent = await self._make_jobs(progress), self._parent
        if what := self._members[0].asked.what:
            tell(f"a branch has the memory of job {parent.id}, and fails at its end unless it has read {what} anew")
        if parent.deliveries and not self._described.deliver:
            tell(f"unlike job {parent.id}, a branch delivers nothing unless it gets a --deliver of its own")
        return ids

    async def _make_jobs(self, progress: Progress | None) -> list[JobId]:
        session, request = self._session, self.request
        if self._parent.state in ENDED and not self._described.key:  # a repeat is answered even then
            _require_checkpoint(self._parent)
        try:
            if self._members[0].files:
                plan = await session.leader.call(api.BeginUpload(key=request.key), api.UploadPlan)
                store = functools.partial(self._store, progress)
                request.uploaded_to, _ = await upload_to_any_site(session, plan, store, "the files, so no job was made")
            known = await session.leader.call(request, list[JobId])
            return known or (await at_newest(session, await session.job(request.parent), self._branch_from))[1]
        except Refusal:
            with contextlib.suppress(OSError, Refusal):
                await self.withdraw()  # which frees the room
            raise

    async def withdraw(self) -> None:
        await self._session.leader.call(api.Withdraw(key=self.request.key, once=self.request.once), list[JobId])

    async def _store(self, progress: Progress | None, writer: Writer) -> None:
        uploader, real_names = TreeUploader(writer), self._places.real_names
        for member in self._members:
            member.asked.files = await uploader.put_files(member.files, progress, member.templates, real_names)
        await writer.put_manifest(b"", (), self.request.trees)
        await writer.sync()

    async def _branch_from(self, parent: JobStatus) -> list[JobId]:
        """Refuses now what each member's lead would refuse, perhaps after hours in the queue."""
        _require_checkpoint(parent)
        assert parent.checkpoint and parent.inputs
        session, request = self._session, self.request
        request.root = parent.checkpoint.root
        async with open_snapshot(session, replace(parent, snapshot=parent.checkpoint)) as (_, snapshot):
            if snapshot.step == AFTER and any(member.has_content for member in self._members):
                raise Refusal(
                    f"the newest checkpoint of job {parent.id} was taken in its `after` step, so its program would"
                    " never read the changed files. Let it complete, and submit the members with"
                    f" --input-from '{parent.id}:*'"
                )
            reader = session.store.reader([*parent.checkpoint.sites, *filter(None, [request.uploaded_to])])
            destination = await read_destination(reader, request.root, parent.inputs.root, parent.datasets)
            for tree in filter(None, {tuple(each.files): each.asked.files for each in self._members}.values()):
                try:
                    destination.places_for(await read_put(reader, tree))
                except Refusal as refusal:
                    later = ". `towline checkpoint` takes a newer one"
                    raise Refusal(f"in the newest checkpoint of job {parent.id}, {refusal}{later}") from None
            return await session.leader.call(request, list[JobId])


def _require_checkpoint(parent: JobStatus) -> None:
    if parent.state == "completed":
        text = f"job {parent.id} has completed. Submit the members with --input-from '{parent.id}:*'"
        raise Refusal(text, "no_checkpoint")
    if not parent.checkpoint:
        raise Refusal(f"job {parent.id} has no checkpoint to branch from, and is {parent.state}", "no_checkpoint")
