"""What the stores must keep.

Collection cannot race a commit or a restore, because whatever may yet be needed is always covered: by an upload's or
an incarnation's hold while it is written, by its root from the moment that it is reported, and by a pin while a user
reads it. The list is given to a store only after the state that it was read from is committed.
"""

from collections.abc import Iterable, Iterator

from blake3 import blake3

from towline.coordinator.state.context import Context, Stopwatch
from towline.coordinator.state.machine.events import ReportsOver
from towline.coordinator.state.nodes.agents import Agents
from towline.coordinator.state.records import Job, Pin, Upload
from towline.coordinator.state.storage.replication import Replication
from towline.coordinator.state.storage.upload_room import UploadRoom
from towline.coordinator.state.tied_events import put_roots
from towline.protocol.base import Digest, Incarnation, JobId, Refusal
from towline.protocol.jobs import JobSpec, Stored
from towline.protocol.store import Hold, Keep

UPLOAD_S = 24 * 3600.0
_AGE_STEP_S = 600.0  # an upload's age is stored this often, so that a new term does not begin its day again
MAX_PIN_S = 24 * 3600.0
MAX_UPLOADS_PER_USER = 1000
MAX_PINS = 20_000
_MOST_NAMED_READERS, _READER_CHARS = 64, 32  # of one pin


def submission_name(user: str, key: str) -> str:
    return blake3(f"{user}\0{key}".encode()).hexdigest()[:32]


def key_of_call(caller: JobId, call: int) -> str:
    return f"(call {call + 1} of job {caller})"


def counted_roots(job: Job, spec: JobSpec) -> Iterator[Digest]:
    """The job's roots that must stay whole at two sites, the most precious first."""
    if job.output:
        yield job.output
    for checkpoint in [*reversed(job.kept), *job.missing]:
        yield checkpoint.root
    if job.branch_point and job.branch_point.checkpoint not in job.kept + job.missing:
        yield job.branch_point.checkpoint.root
    yield from spec.roots
    yield from put_roots(job)


class Retention:
    def __init__(self, context: Context, agents: Agents, replication: Replication) -> None:
        self._context, self._agents = context, agents
        self._replication = replication
        self._tables = tables = context.tables
        # Stored instants mean nothing on this clock, so each pin gets its full time again.
        self._upload_ends_s = {name: context.now_s + UPLOAD_S - each.age_s for name, each in tables.uploads.items()}
        self._used_at_s = dict.fromkeys(tables.uploads, context.now_s)  # of uploads
        self._pin_ends_s = {root: {"": context.now_s + pin.for_s} for root, pin in tables.pins.items()}  # by reader
        self._gone: dict[Incarnation, Stopwatch] = {}  # those that still have a hold
        self.upload_room = UploadRoom(context, replication)
        self._first_held_cuts: dict[Incarnation, int] = {}
        self._look_at_s = context.now_s

    def hold_outputs_from(self, cuts: dict[Incarnation, int]) -> None:
        """These leads have said that their earlier tries at storing an output found no room, and are over."""
        self._context.garbage_marks += bool(cuts.items() - self._first_held_cuts.items())
        self._first_held_cuts = cuts

    def open_upload(self, user: str, name: str) -> None:
        uploads = self._tables.uploads
        if name not in uploads:
            own = [name for name, upload in uploads.items() if upload.user == user]
            if len(own) >= MAX_UPLOADS_PER_USER:
                self.close_upload(min(own, key=self._upload_ends_s.__getitem__))
        if uploads.get(name) != Upload(user=user):
            uploads.put(name, Upload(user=user))
        self._upload_ends_s[name], self._used_at_s[name] = self._context.now_s + UPLOAD_S, self._context.now_s

    def note_used(self, names: Iterable[str]) -> None:
        """These holds are being written under, or their submissions are under way."""
        self._used_at_s.update((name, self._context.now_s) for name in names if name in self._used_at_s)

    def give_up_upload(self, name: str, refusal: str) -> None:
        """Frees its room. A Submit that still comes for it hears why."""
        if upload := self._tables.uploads.get(name):
            upload.refusal = refusal
            self._tables.uploads.put(name, upload)
            self._context.garbage_marks += 1

    def give_up_idle_uploads(self, site: str) -> bool:
        """For a site that is short of room. A client that was killed never withdraws its upload."""
        context = self._context
        idle = [
            name
            for name, upload in self._tables.uploads.items()
            if upload.user != name  # else the coordinator itself gathers a job's inputs there
            and upload.refusal is None
            and self._used_at_s[name] < context.now_s - context.timing.patience_s
        ]
        for name in idle:
            self.give_up_upload(name, f"the upload stood still while the storage at {site} was full; submit again")
        return bool(idle)

    def close_upload(self, name: str) -> None:
        self._tables.uploads.drop(name)
        self._upload_ends_s.pop(name, None)
        self._used_at_s.pop(name, None)

    def pin(self, job: Job, root: Digest, for_s: float, reader: str = "") -> None:
        if root not in self._tables.pins and root not in counted_roots(job, self._tables.specs[job.id]):
            raise Refusal(f"that checkpoint of job {job.id} has been replaced by newer ones", "gone")
        if root not in self._tables.pins and len(self._tables.pins) >= MAX_PINS:
            raise Refusal("too many fetches are under way; try again later", "busy")
        now_s = self._context.now_s
        ends_s = {name: end_s for name, end_s in self._pin_ends_s.get(root, {}).items() if end_s > now_s}
        name = reader[:_READER_CHARS] if len(ends_s) < _MOST_NAMED_READERS else ""  # "" stands for any number of them
        ends_s[name] = max(now_s + min(MAX_PIN_S, for_s), now_s if name else ends_s.get("", now_s))
        number = self._tables.pins[root].checkpoint if root in self._tables.pins else job.number_of(root)
        self._tables.pins.put(root, Pin(root=root, for_s=max(ends_s.values()) - now_s, checkpoint=number, job=job.id))
        self._pin_ends_s[root] = ends_s

    def keep(self, site: str) -> Keep:
        """Each root names every site that may have a part of it which no other site has."""
        tables, replication = self._tables, self._replication
        live: dict[Digest, list[str]] = {}  # kept at every site

        def note(root: Digest | None, sites: Iterable[str] = ()) -> None:
            if root:
                live[root] = list(dict.fromkeys([*live.get(root, replication.holders(root)), *sites]))

        written_at: dict[Digest | None, list[str]] = {}  # of the cuts and outputs that may not have counted

        def note_written(root: Digest | None, sites: list[str]) -> None:
            note(root, sites)
            written_at.setdefault(root, []).extend(sites)

        ended: dict[Digest, list[str]] = {}  # kept only where they are whole
        holds = [Hold.of_upload(name) for name, upload in tables.uploads.items() if upload.refusal is None]
        being_read: set[Digest | None] = set(tables.pins)
        inputs, archived = list(tables.index.fresh_inputs), tables.archive.roots
        for root in tables.pins:
            note(root)
        withdrawn = {copying.root for copying in replication.active if site in copying.withdrawn}
        for copying in replication.active:
            if site not in copying.withdrawn:
                note(copying.root, [*copying.sources, *copying.done, *copying.flying])
        for root in inputs:
            note(root)
        for job in tables.index.not_fresh():
            counted = counted_roots(job, tables.specs[job.id])
            if job.outcome is not None and (job.incarnation is None or job.incarnation.closed):
                ended.update((root, replication.holders(root)) for root in counted)
                continue
            inputs += tables.specs[job.id].roots
            for root in counted:
                note(root)
            for candidate in job.candidates:
                if not replication.turns_away(site, candidate.sources):  # else only while it is being copied there
                    note_written(candidate.root, candidate.sources)
            if job.exit and job.exit.root not in withdrawn:
                note_written(job.exit.root, job.exit.sources)
            if job.former_exit and site in job.former_exit.sources:
                note(job.former_exit.root, job.former_exit.sources)
            if (incarnation := job.incarnation) and not incarnation.closed:
                # A failed cut's hold has ended too. The lead builds no later cut on a cut that it could not store.
                answered = max(incarnation.stored_cut, incarnation.answered_cut)
                first_cut = max(answered + 1 if answered else 0, self._first_held_cuts.get(incarnation.id, 0))
                holds.append(Hold.of_cut(incarnation.id, first_cut))
                if job.ranks == "starting" and site in incarnation.sites:
                    being_read.update([incarnation.resume, *tables.specs[job.id].roots])
                note(incarnation.resume)
                if not replication.turns_away(site, incarnation.stored_sites):
                    note_written(incarnation.stored_root, incarnation.stored_sites)
        for side in tables.removed_side_jobs.values():
            ended.update((root, replication.holders(root)) for root in side.roots)
        for root in [root for root in archived.others if root not in live and root not in ended]:
            tables.copies.drop(root)
        copies = self._context.deployment.copies  # a stray part of a damaged root may be what its repair needs
        kept = {root: sites for root, sites in ended.items() if site in sites or len(sites) < copies} | live
        if not replication.storage[site].keeps_caches:
            caches = {
                root for root, sites in live.items() if site not in sites and replication.is_safe(root)
            } - being_read
            kept = {root: sites for root, sites in kept.items() if root not in caches}
        changing = {copying.root for copying in replication.active}
        lasting = [root for root in dict.fromkeys([*ended, *inputs]) if site in replication.holders(root)]
        roots, packed = [Stored(root=root, sites=sites) for root, sites in kept.items()], list[bytes]()
        for group in archived.groups():
            if site in (sites := [each for each in group.sites if each in replication.storage]):
                packed += group.packed.values()
            elif len(sites) < copies:
                roots += [Stored(root=root, sites=sites) for root in group.roots() if root not in kept]
        unread = replication.storage[site].unread
        unconfirmed = [root for root in written_at if root and root in unread and root not in tables.copies]
        replication.confirm_again(site, unconfirmed)
        return Keep(
            roots=roots,
            holds=holds,
            lasting=[root for root in lasting if root not in changing and root not in archived],
            archived=packed,
            stranded=[root for root, sites in written_at.items() if root and self._is_stranded(root, sites, site)],
            unconfirmed=unconfirmed,
        )

    def _is_stranded(self, root: Digest, sources: list[str], site: str) -> bool:
        """Once a root has counted, its copies may be damaged, and a stray part at any site what its repair needs."""
        if site in sources or root in self._tables.copies:
            return False
        long_ago_s = self._context.now_s - self._context.timing.patience_s
        return any(
            (storage.server_left_s if storage.down_since_s is None else storage.down_since_s) < long_ago_s
            for storage in filter(None, map(self._replication.storage.get, sources))
            if not storage.reachable or storage.usage.servers_down
        )

    def _close_gone_incarnations(self) -> None:
        """Frees the half-written cut of a job that is held, waits or has ended.

        The report of a whole one may come late, so the hold ends only after `patience_s` with its sites in reach.
        """
        context, sites, watches = self._context, self._agents.sites, {}
        for job in self._tables.index.not_fresh():
            if (incarnation := job.incarnation) and job.ranks == "gone" and not incarnation.closed:
                watch = watches[incarnation.id] = self._gone.get(incarnation.id) or Stopwatch(context)
                is_heard = all(site not in sites or sites[site].reachable for site in incarnation.sites)
                if watch.unbroken(holds=is_heard) > context.timing.patience_s:
                    context.apply(job, ReportsOver())
                    context.garbage_marks += 1
        self._gone = watches

    def tick(self) -> None:
        now_s = self._context.now_s
        if now_s >= self._look_at_s:
            self._look_at_s = now_s + self._context.timing.lease_s
            self._close_gone_incarnations()
        for name in [name for name, end_s in self._upload_ends_s.items() if end_s < now_s]:
            self.close_upload(name)
            self._context.garbage_marks += 1
        for name, upload in list(self._tables.uploads.items()):
            if (age_s := now_s + UPLOAD_S - self._upload_ends_s[name]) > upload.age_s + _AGE_STEP_S:
                upload.age_s = age_s
                self._tables.uploads.put(name, upload)
        for root in [root for root, ends_s in self._pin_ends_s.items() if max(ends_s.values()) < now_s]:
            self._tables.pins.drop(root)
            del self._pin_ends_s[root]
            self._context.garbage_marks += 1
