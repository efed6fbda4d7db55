"""What an ended job has read, looked for in vain and changed, by absolute path."""

import asyncio
import functools
import os
from collections.abc import Collection
from dataclasses import dataclass

from towline.client.download import open_snapshot
from towline.client.session import Session
from towline.protocol.jobs import JobStatus
from towline.protocol.software import KNOWN_CACHE
from towline.store.looks import SHAPE
from towline.store.tree import WAS_PUT, Directory, File, Tree, Write, read_tree
from towline.store.tree_history import Run, Tracked
from towline.store.tree_namespace import Namespace


@dataclass
class JobUses:
    job: JobStatus
    inputs: Tree
    output: Tree
    before: Namespace
    after: Namespace
    exempt: set[bytes]

    @classmethod
    async def read(cls, session: Session, job: JobStatus, exempt: Collection[str] = ()) -> "JobUses":
        """`exempt` are the paths of the job's script, output and errors."""
        assert job.inputs
        async with open_snapshot(session, job) as (reader, snapshot):
            output = await read_tree(reader, snapshot.files)
        inputs = await read_tree(session.store.reader(job.inputs.sites), job.inputs.root)
        before, after = await asyncio.to_thread(lambda: (Namespace(inputs), Namespace(output)))
        paths = {before.resolve(os.path.join(before.directory, os.fsencode(path))) for path in exempt if path}
        logs = {path for path, history in inputs.history.items() if history.is_log}
        return cls(job, inputs, output, before, after, paths | logs)

    @property
    def submitted_ns(self) -> int:
        """Of the user's submission that its directory stems from."""
        return self.inputs.lineage.submitted_ns if self.inputs.lineage else int(1e9 * self.job.submitted_at)

    def counts(self, path: bytes) -> bool:
        return path not in self.exempt and self.before.travels(path) and not KNOWN_CACHE.fullmatch(os.fsdecode(path))

    def replaced_ns(self, path: bytes) -> int:
        """When a job that this one has had last replaced or removed the path, which undid all earlier changes. Or 0."""
        history = self.inputs.history.get(path)
        return history.writes[0].at_ns if history and not history.writes[0].is_append else 0

    @functools.cached_property
    def looks(self) -> dict[bytes, int]:
        """As in `Tree.looks`, past links. Without what the job was given, and so must have removed itself."""
        looks: dict[bytes, int] = {}
        for key, time_ns in sorted(self.output.looks.items(), key=lambda look: look[1]):
            path = self.after.resolve(key.removeprefix(SHAPE))
            if key.startswith(SHAPE):
                looks[key] = looks[SHAPE + path + b"/" * key.endswith(b"/")] = time_ns
            elif path not in self.before.entries and self.counts(path):
                looks[path] = time_ns
        return looks

    def was_put(self, path: bytes) -> bool:
        return self.output.looks.get(path) == WAS_PUT

    @functools.cached_property
    def reads(self) -> dict[bytes, int]:
        """A file counts under each of its names."""
        entries, reads = self.before.entries, self.output.reads
        by_entry = {id(each): reads[at] for at, each in enumerate(entries.values()) if at in reads}
        read = ((path, each) for path, each in entries.items() if id(each) in by_entry and isinstance(each, File))
        return {path: by_entry[id(each)] for path, each in read if self.counts(path)}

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
