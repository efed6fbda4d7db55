"""Users of a model that no two runs repeat, who follow it and keep fetching it into its own input directory."""

import random
import shutil
from collections import defaultdict
from dataclasses import replace

from tests.promises.users import ENDED
from tests.promises.workload import Shape, summary
from tests.support.scenario import files_of
from towline.client import Line


def drifting_shapes(seed):
    luck = random.Random(f"drifting {seed}")
    return [Shape(ranks, luck.randrange(10**6), luck.randrange(120, 200), program="drifter") for ranks in (2, 4, 7)]


def add_drifting_user(load, users, recorder, name, shapes):
    load.add_user(name, shapes, _User(users, recorder, random.Random(f"{name}{shapes}")).run)


class _User:
    """`run` takes the place of that of `Users`."""

    def __init__(self, users, recorder, luck):
        self._users, self._recorder, self._luck = users, recorder, luck

    def run(self, key, shape, *_, **__):
        users, home = self._users, self._recorder.directory / "submitted" / key / "run"
        users.submit(key, replace(shape, fail_at_step=-1, retries=0), keep_inputs=True)
        following = users.start(self._follow, key)
        while not (job := users.statuses.get(key)) or job.state not in ENDED:
            users.pause(self._luck.expovariate(1 / 2))
            if job and job.snapshot:
                users.insist("fetch", key, lambda client: client.fetch(users.ids[key], home))
        if job.state == "completed":
            users.insist("fetch", key, lambda client: client.fetch(users.ids[key], home))
            result = summary("", files_of(home))
            self._recorder.add("drained", job=key, files=result["files"], orders=result["orders"])
        shutil.rmtree(home.parent)
        following.result()
        users.collect(key, remove=True)

    def _follow(self, name):
        def read(client):
            shown = defaultdict(bytes)
            for piece in client.follow([self._users.ids[name]]):
                if isinstance(piece, Line) and not piece.stderr:
                    kept = shown[piece.rank][: len(shown[piece.rank]) - piece.replaces_bytes]
                    shown[piece.rank] = kept + piece.data
            return b"".join(shown[rank] for rank in sorted(shown))

        stdout = self._users.insist("follow", name, read).decode(errors="replace")
        self._recorder.add("watched", job=name, **summary(stdout, {}))
