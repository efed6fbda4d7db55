"""What an ended job has read, found, listed, looked for in vain and changed, by absolute path."""

import asyncio
import functools
import os
import re
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass, field

from towline.chains.tree_history import Run, Tracked
from towline.client.forerunners import forerunners_of
from towline.client.session import Session
from towline.client.snapshots import open_snapshot
from towline.client.stale.listings import Folder, Listing, listing_of
from towline.programs.name_uses import NameUses
from towline.protocol.base import JobId
from towline.protocol.jobs import JobStatus
from towline.protocol.software import KNOWN_CACHE
from towline.store.api import StoreError
from towline.store.looks import SHAPE
from towline.store.tree import (
    WAS_PUT,
    Directory,
    File,
    Lister,
    Sights,
    Symlink,
    Tree,
    Write,
    follow_links,
    parents_of,
    read_tree,
)
from towline.store.tree_content import StoredContent
from towline.store.tree_namespace import Namespace

_MOST_SCRIPTS, _MOST_SCRIPT_BYTES = 100, 1 << 16
_MEMBER = r"\$SLURM_ARRAY_TASK_ID\b|\$\{SLURM_ARRAY_TASK_ID\}"
_AT_ONCE_NS = 10**7  # a read this soon after the opening needs no time of its own


def name_of(path: bytes) -> str:
    return os.fsdecode(os.path.basename(path))


async def _text_of(content: StoredContent, file: File) -> str:
    try:
        data = await content.read(file, 0, _MOST_SCRIPT_BYTES)
    except StoreError as error:
        if error.code not in ("lost", "moved"):  # as an earlier leg's delivered file may be
            raise
        return ""
    return "" if b"\0" in data else os.fsdecode(data)


@dataclass
class JobUses:
    job: JobStatus
    inputs: Tree
    output: Tree
    before: Namespace
    after: Namespace
    exempt: set[bytes]
    forerunners: set[JobId]  # see `forerunners_of`
    scripts: NameUses = field(default_factory=NameUses)

    @classmethod
    async def read(cls, session: Session, job: JobStatus, exempt: Collection[str] = ()) -> "JobUses":
        """`exempt` are the paths of the job's script, output and errors, and the folders of its workflow tool."""
        assert job.inputs
        async with open_snapshot(session, job) as (reader, snapshot):
            output = await read_tree(reader, snapshot.files)
        inputs = await read_tree(session.store.reader(job.inputs.sites), job.inputs.root)
        before, after = await asyncio.to_thread(lambda: (Namespace(inputs), Namespace(output)))
        paths = {before.resolve(os.path.join(before.directory, os.fsencode(path))) for path in exempt if path}
        logs = {path for path, history in inputs.history.items() if history.is_log}
        return cls(job, inputs, output, before, after, paths | logs, (await forerunners_of(session, job, inputs)).ids)

    async def read_scripts(self, session: Session) -> None:
        """The job's own, and the small texts among its inputs that it has read, and that may be called from there."""
        assert self.job.inputs
        content = StoredContent([session.store.reader(self.job.inputs.sites)])
        texts, files = [os.fsdecode(self._sights.script)], list[str]()
        read = ((os.fsdecode(path), self.before.entries[path]) for path in self._by_path(self.output.reads))
        small = {path: each for path, each in read if isinstance(each, File) and each.size_bytes <= _MOST_SCRIPT_BYTES}
        for text in texts:  # which grow meanwhile
            names = NameUses([text]).names
            for path in [path for path in small if os.path.basename(path) in names or path.endswith((".sh", ".py"))]:
                if len(texts) <= _MOST_SCRIPTS:
                    texts.append(await _text_of(content, small.pop(path)))
                    files.append(os.path.basename(path))
        if self.job.member is not None:
            texts = [re.sub(_MEMBER, str(self.job.member), text) for text in texts]
        self.scripts = NameUses(texts, files)

    @property
    def _sights(self) -> Sights:
        return self.output.sights or Sights()

    @property
    def submitted_ns(self) -> int:
        """Of the user's submission that its directory stems from."""
        return self.inputs.lineage.submitted_ns if self.inputs.lineage else int(1e9 * self.job.submitted_at)

    def counts(self, path: bytes) -> bool:
        is_exempt = not self.exempt.isdisjoint((path, *parents_of(path)))
        return not is_exempt and self.before.travels(path) and not KNOWN_CACHE.fullmatch(os.fsdecode(path))

    def replaced_ns(self, path: bytes) -> int:
        """When a job that this one has had last replaced or removed the path, which undid all earlier changes. Or 0."""
        history = self.inputs.history.get(path)
        return history.writes[0].at_ns if history and not history.writes[0].is_append else 0

    @functools.cached_property
    def looks(self) -> dict[bytes, int]:
        """As in `Tree.looks`, past links. Without what the job was given, and so must have removed itself."""
        looks: dict[bytes, int] = {}
        for key, time_ns in sorted([*self.output.looks.items(), *self._before_heads()], key=lambda look: look[1]):
            path = self.after.resolve(key.removeprefix(SHAPE))
            if key.startswith(SHAPE):
                looks[key] = looks[SHAPE + path + b"/" * key.endswith(b"/")] = time_ns
            elif path not in self.before.entries and self.counts(path):
                looks[path] = time_ns
        return looks

    def _before_heads(self) -> Iterator[tuple[bytes, int]]:
        """The tests on which the first line may depend of a file that the job made empty."""
        for path, time_ns in self._sights.touched.items():
            is_filled = isinstance(made := self.after.entries.get(self.after.resolve(path)), File) and made.size_bytes
            if is_filled and not self.scripts.only_touches_if_missing(name_of(path)):
                yield path, time_ns
        for path in self.after.entries.keys() - self.before.entries.keys():
            if self.scripts.writes_if_empty(name_of(path)) and (write := self.writes.get(path)) and write.is_append:
                yield path, write.at_ns

    def was_put(self, path: bytes) -> bool:
        return self.output.looks.get(path) == WAS_PUT

    @functools.cached_property
    def reads(self) -> dict[bytes, int]:
        """To find that a file is empty is to read it, and so is to move it, which passes that version on."""
        entries = self.before.entries
        reads = {path: at for path, at in self._by_path(self.output.reads).items() if isinstance(entries[path], File)}
        for path, at_ns in self._by_path(self._sights.found).items():
            if isinstance(file := entries[path], File) and not file.size_bytes:
                is_tested = self.scripts.writes_if_empty if path in self.writes else self.scripts.tests_size_of
                if is_tested(name_of(path)):
                    reads[path] = max(at_ns, reads.get(path, 0))
        return reads | {path: max(at_ns, reads.get(path, 0)) for path, at_ns in self._moves()}

    def _moves(self) -> Iterator[tuple[bytes, int]]:
        """The files that it has left, as they were, under other names only."""
        inputs, output = list(self.before.entries.items()), self.output
        for new, at, placed_ns in zip(self.after.entries.values(), output.origins, output.placed_ns, strict=False):
            is_unchanged = 0 <= at < len(inputs) and isinstance(new, File) and new.mtime_ns == inputs[at][1].mtime_ns
            if is_unchanged and (path := inputs[at][0]) not in self.kept_inodes and self.counts(path):
                left_ns = self.writes[path].at_ns if path in self.writes else placed_ns
                yield path, min(placed_ns, left_ns) - 1  # before its own change, which would hide a rival's

    @functools.cached_property
    def opened(self) -> dict[bytes, int]:
        """When the name of each file that it has opened last led to that. A static program's read stands for this."""
        return self._by_path(self.output.reads) | self._by_path(self._sights.opened)

    @functools.cached_property
    def held_since(self) -> dict[bytes, int]:
        """Of `reads`, those by an older descriptor. That keeps a replaced or removed file, but shows a write to it."""
        read = self._by_path(self.output.reads)
        ages_ns = {path: at_ns - self.opened[path] for path, at_ns in self.reads.items() if read.get(path) == at_ns}
        return {path: self.opened[path] for path, age_ns in ages_ns.items() if age_ns > _AT_ONCE_NS}

    @functools.cached_property
    def kept_inodes(self) -> set[bytes]:
        """The paths that lead to the same file as they did at its start."""
        inputs, origins = list(self.before.entries.values()), zip(self.after.entries, self.output.origins, strict=False)
        return {path for path, at in origins if 0 <= at < len(inputs) and inputs[at] is self.before.entries.get(path)}

    def _by_path(self, times_ns: Mapping[int, int]) -> dict[bytes, int]:
        """A file counts under each of its names."""
        entries = self.before.entries
        by_entry = {id(each): times_ns[at] for at, each in enumerate(entries.values()) if at in times_ns}
        return {
            path: by_entry[id(each)] for path, each in entries.items() if id(each) in by_entry and self.counts(path)
        }

    @functools.cached_property
    def _found_by_name(self) -> dict[bytes, int]:
        found = self._by_path(self._sights.found)
        for link, at_ns in [(link, at_ns) for path, at_ns in found.items() for link in self._links_from(path)]:
            found[link] = max(at_ns, found.get(link, 0))
        return found

    def found(self, *, surely: bool = False) -> dict[bytes, int]:
        """The inputs that it saw to be there. Not those that it changed, since `rm -f` and `mkdir -p` look first.

        `ls restart_* | tail -n 1` tests every name on the way to the one that the job wants. So a name that a listing
        has not taken, and that the scripts do not spell out, counts only by its opening.
        """
        found, entries, passed_by = dict(self._found_by_name), self.before.entries, set[bytes]()
        spelt = {name for name in self.scripts.names if not name.isdigit()}  # not the 1 of `tail -n 1`
        for folder, place in self._listed.items():
            for name, path in ((name, folder + b"/" + os.fsencode(name)) for name in place.used_ns):
                is_folder = isinstance(entries.get(self.before.resolve(path)), Directory)
                listing = self.listings[folder].sure if surely else self.listings[folder]
                if taken_ns := listing.taken_ns(name, is_folder=is_folder):
                    found[path] = max(taken_ns, found.get(path, 0))
                elif name not in spelt:
                    found[path] = min(found.get(path, 0), opened_ns := self._reached_ns(path))
                    passed_by.update([] if opened_ns else [path])
        changed = {each for path in (*self.writes, *self.exempt) for each in (path, *parents_of(path))}
        return {
            path: at_ns
            for path, at_ns in found.items()
            if at_ns
            and path not in changed
            and passed_by.isdisjoint(parents_of(path))  # as in `ls run_*/restart`
            and self.counts(path)
            and (left := self.after.entries.get(path))
            and (isinstance(left, Directory) or left.mtime_ns == entries[path].mtime_ns)
        }

    def _reached_ns(self, path: bytes) -> int:
        """When it last opened what the path leads to, or a file in that. Or 0. Only its own files' openings show."""
        if isinstance(self.before.entries[path], Symlink):
            end = self.before.resolve(path)
            if end not in self.before.entries or not self.counts(end):
                return self._found_by_name.get(path, 0)
            path = end
        return self._opened_within.get(path, 0)

    @functools.cached_property
    def _opened_within(self) -> dict[bytes, int]:
        uses = [*self.opened.items(), *((path, write.at_ns) for path, write in self.writes.items())]
        uses.sort(key=lambda use: use[1])
        return {each: at_ns for path, at_ns in uses for each in (path, *parents_of(path))}

    def _links_from(self, path: bytes) -> list[bytes]:
        links = []

        def link_at(place: bytes) -> bytes | None:
            if not isinstance(link := self.before.entries.get(place), Symlink):
                return None
            links.append(place)
            return link.target

        if isinstance(self.before.entries[path], Symlink):
            follow_links(path, link_at)
        return links

    @functools.cached_property
    def listings(self) -> dict[bytes, Listing]:
        """By folder."""
        return {path: listing_of(each, self._listers_of(path), self.scripts) for path, each in self._listed.items()}

    def _listers_of(self, folder: bytes) -> dict[Lister, int]:
        """No pattern explains a shell that ran a text which has not been read, as one from `make` does."""
        listers, shells = dict(self._sights.listed[folder]), self._sights.shells.get(folder, {})
        for at_ns in (at_ns for script, at_ns in shells.items() if os.fsdecode(script) not in self.scripts.file_names):
            listers["other"] = max(at_ns, listers.get("other", 0))
        return listers

    @functools.cached_property
    def _listed(self) -> dict[bytes, Folder]:
        folders, links = {}, defaultdict[bytes, list[bytes]](list)
        for path, entry in self.after.entries.items() if self._sights.listed else ():
            if isinstance(entry, Symlink):
                links[self.after.resolve(path)].append(path)
        missed = defaultdict[bytes, list[str]](list)
        for path in self.looks:
            missed[os.path.dirname(path)].append(name_of(path))
        for folder in filter(self.counts, self._sights.listed):
            others = (link + folder[len(end) :] for end in (folder, *parents_of(folder)) for link in links.get(end, ()))
            given = [folder + b"/" + name for name in self.before.names_in(folder)]
            used_ns = {name_of(path): self._found_by_name.get(path) or self.reads.get(path, 0) for path in given}
            paths = list(map(os.fsdecode, (folder, *others)))
            folders[folder] = Folder(paths, folder == self.before.directory, used_ns, missed[folder])
        return folders

    @functools.cached_property
    def new_folders(self) -> dict[bytes, int]:
        """When it made each. The outputs of earlier releases do not say."""
        entries = zip(self.after.entries.items(), self.output.placed_ns, strict=False)
        folders = {path: at_ns for (path, entry), at_ns in entries if at_ns and isinstance(entry, Directory)}
        return {path: at_ns for path, at_ns in folders.items() if path not in self.before.entries and self.counts(path)}

    @functools.cached_property
    def writes(self) -> dict[bytes, Write]:
        """Without changes of folders, or of only a mode or a time."""
        job, writes = self.job, {}
        run = Run(int(job.id), int(1e9 * job.submitted_at), int(1e9 * (job.ended_at or job.submitted_at)))
        for path, history in Tracked.after(run, self.inputs, self.output).history.items():
            write, old = history.writes[-1], self.before.entries.get(path)
            is_folder = isinstance(self.after.entries.get(path, old), Directory)
            is_touch = old and write.is_append and write.start == write.end
            if write.job == run.job and not (is_folder or is_touch or self.was_put(path)) and self.counts(path):
                writes[path] = write
        return writes
