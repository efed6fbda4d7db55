"""Keeps directories up to date with each of their jobs' checkpoints that counts."""

import asyncio
import dataclasses
from collections.abc import AsyncIterator, Callable, Mapping
from pathlib import Path

from towline.client.download import Fetched, folders_of_results, write_all
from towline.client.fetching.destination import Fetch
from towline.client.fetching.following import Chain
from towline.client.fetching.merging import OnConflict
from towline.client.output import changes
from towline.client.session import Session
from towline.protocol.base import Digest, JobId, Refusal
from towline.protocol.jobs import ENDED, JobStatus
from towline.store.api import StoreError
from towline.store.tree_patterns import Patterns


@dataclasses.dataclass
class Following:
    directories: Mapping[JobId, Path]
    on_note: Callable[[str], object]
    patterns: Patterns = dataclasses.field(default_factory=Patterns)
    on_conflict: OnConflict = "ask"
    mirrors: bool = False  # as in `Fetch`
    postpones_delivered: bool = False  # likewise
    with_outputs: bool = True  # otherwise the caller writes those
    # It is given the jobs that have ended before a checkpoint is written, since that may build on their outputs.
    catch_up: Callable[[list[JobStatus]], object] = lambda _: None
    chain: Chain = dataclasses.field(default_factory=Chain)

    async def steps(self, session: Session) -> AsyncIterator[Fetched]:
        """A checkpoint that cannot be written is passed over with a note, since a later one or the output follows."""
        written: dict[JobId, Digest | None] = {}  # None: the job has ended
        told: set[str] = set()
        async for jobs in changes(session, list(self.directories), removed_ok=not self.with_outputs):
            going = [job for job in jobs if job.state not in ENDED]
            roots = {job.id: job.snapshot.root for job in going if job.snapshot}
            if due := [(job, self.directories[job.id]) for job in going if roots.get(job.id) != written.get(job.id)]:
                written |= roots
                try:
                    await asyncio.to_thread(self.catch_up, [job for job in jobs if job.state in ENDED])
                    yield await write_all(session, due, self._new_fetch())
                except (OSError, Refusal, StoreError) as error:
                    if (kind := getattr(error, "code", "")) not in told:
                        told.add(kind)
                        self.on_note(f"the files of a checkpoint could not be written: {error}")
            ended = [job for job in jobs if job.state in ENDED and written.get(job.id, "") is not None]
            if ended and self.with_outputs:
                written |= dict.fromkeys(job.id for job in ended)
                yield await write_all(session, [(job, self.directories[job.id]) for job in ended], self._new_fetch())

    def _new_fetch(self) -> Fetch:
        fetch = Fetch(mirrors=self.mirrors, follows=True, on_conflict=self.on_conflict, patterns=self.patterns)
        fetch.results = folders_of_results(list(self.directories.values()))
        fetch.postpones_delivered, fetch.chain = self.postpones_delivered, self.chain
        return fetch
