"""Brings back the files of the jobs that `towline run` attends, and of all that those submit."""

from collections.abc import Sequence
from pathlib import Path

from towline.cli.common import note, progress_bar
from towline.cli.files import note_fetched, note_set_aside
from towline.client import Client
from towline.client.fetching.following import Chain
from towline.client.following import Following
from towline.protocol.base import JobId
from towline.protocol.jobs import JobStatus
from towline.store.tree import Progress


class Returns:
    """With `--output`, the members' directories are written whole. Any other job brings only its changes."""

    def __init__(self, client: Client, members: dict[JobId, Path], *, has_output: bool) -> None:
        self._client, self._members, self._chain = client, members, Chain(is_copy=has_output)
        self.places = dict(members)  # the caller adds the jobs that these submit
        self._back: set[JobId] = set()

    def following(self, ids: Sequence[JobId]) -> Following:
        following = Following({id: self.places[id] for id in ids}, note, with_outputs=False, chain=self._chain)
        following.mirrors, following.postpones_delivered = not self._comes_whole(ids[0]), True
        if ids[0] not in self._members:
            following.catch_up = lambda ended: self._apply_changes(ended, None, legs_follow=True)
        return following

    def bring_back(self, ended: Sequence[JobStatus], *, legs_follow: bool) -> None:
        with progress_bar("Fetching") as progress:
            if self._comes_whole(ended[0].id):
                self._chain.legs_follow = legs_follow
                note_fetched(self._client.fetch_all(self._members, progress, chain=self._chain))
            else:
                self._apply_changes(ended, progress, legs_follow=legs_follow)

    def _comes_whole(self, id: JobId) -> bool:
        return self._chain.is_copy and id in self._members

    def _apply_changes(self, ended: Sequence[JobStatus], progress: Progress | None, *, legs_follow: bool) -> None:
        """In the order of the jobs' ends, since a job builds only on those that had ended before it began."""
        due = sorted((job for job in ended if job.id not in self._back), key=lambda job: (job.ended_at, int(job.id)))
        for job in due:
            self._chain.legs_follow = legs_follow or (job is not due[-1] and job.id not in self._members)
            note_set_aside(self._client.update_inputs(job.id, self.places[job.id], progress, note, self._chain))
            self._back.add(job.id)
