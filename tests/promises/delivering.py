"""Users who have their jobs' files delivered, watch them arrive, and take some away at once, as to a tape."""

import contextlib
import os
import random
import shutil
from dataclasses import replace

from tests.promises.delivering_rules import is_working_file, uncleared
from tests.promises.record import Record
from tests.promises.stage import SITES
from tests.promises.users import ENDED
from tests.promises.workload import Shape, digest, summary
from tests.support.scenario import files_of
from towline.client import Refusal


def delivering_shapes(seed):
    luck = random.Random(f"delivering {seed}")
    facts = {"pause_ms": 130, "program": "historian", "checkpoint_every": "1s"}
    return [Shape(ranks, luck.randrange(10**6), luck.randrange(110, 150), **facts) for ranks in (2, 4, 7)]


def add_delivering_user(load, users, recorder, name, shapes):
    load.add_user(name, shapes, _User(users, recorder, random.Random(f"{name}{shapes}")).run)


def _files_in(destination):
    while True:
        with contextlib.suppress(FileNotFoundError):  # it is being cleared up
            return files_of(destination)


class _User:
    """`run` takes the place of that of `Users`."""

    def __init__(self, users, recorder, luck):
        self._users, self._recorder, self._luck = users, recorder, luck

    def run(self, key, shape, *_, **__):
        users, top, site = self._users, self._recorder.directory / "delivered" / key, self._luck.choice(SITES)
        there, tape, seen = top / "there", top / "tape", {}
        tape.mkdir(parents=True)
        deliver = tuple(f"{pattern}:{site}:{there}" for pattern in ("hist.*", "order.*"))
        users.submit(key, replace(shape, fail_at_step=-1, retries=0, deliver=deliver))
        while True:
            job = users.statuses.get(key)
            self._look(key, there, tape, seen)
            if job and job.state in ENDED:
                break
            users.pause(0.1)
        if job.state == "completed":
            result = summary("", _files_in(there) | files_of(tape))
            self._recorder.add("delivered", job=key, files=result["files"], orders=result["orders"])
            if any(map(is_working_file, result["files"])):
                self._await_clearing(key, there)
            self._read_what_was_taken(key, "order.seen.0")
        for path in tape.iterdir():
            path.rename(there / path.name)
        users.collect(key, remove=True)
        shutil.rmtree(top, ignore_errors=True)

    def _await_clearing(self, name, there):
        record = Record(self._recorder.directory)
        while uncleared(record, name, _files_in(there)):
            self._users.pause(0.5)
        self._recorder.add("cleared up", job=name)

    def _look(self, name, there, tape, seen):
        for path in sorted(there.glob("[ho]*")):
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                if seen.get(path) != (inode := os.fstat(file.fileno()).st_ino):
                    seen[path] = inode
                    data = file.read()
                    self._recorder.add("arrived", job=name, file=path.name, digest=digest(data), size_bytes=len(data))
            if path.name.startswith("order.seen."):
                path.rename(tape / path.name)
                del seen[path]

    def _read_what_was_taken(self, name, file):
        def read(client):
            try:
                return {"digest": digest(b"".join(client.cat(self._users.ids[name], file))), "refusal": ""}
            except Refusal as refusal:
                if refusal.code != "moved":
                    raise
                return {"digest": None, "refusal": str(refusal)}

        self._recorder.add("read after taking", job=name, file=file, **self._users.insist("cat", name, read))
