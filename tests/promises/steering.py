"""Users who save, hold, cancel and chain their jobs, and drain their files into one directory while they run."""

import random
import shutil
from dataclasses import replace

from tests.promises.record import now_s
from tests.promises.users import ENDED
from tests.promises.workload import Shape, summary
from tests.support.scenario import files_of


def steered_shapes(seed):
    """For the jobs that wait for others; one that fills a quota, if the seed is even; and two for each MPI."""
    luck = random.Random(f"steered {seed}")
    shapes = [
        Shape(2, seed, steps=8),
        Shape(luck.choice([3, 4]), seed, steps=200, ballast_kb=4096 if seed % 2 else 16384),
    ]
    for mpi in ("mpich", "openmpi"):
        for ranks in (luck.choice([4, 5, 6]), luck.choice([7, 8, 11])):
            shapes.append(Shape(ranks, luck.randrange(10**6), steps=100, program="collectives", mpi=mpi))
    return shapes


def add_steering_users(load, users, recorder, seed, count):
    for number in range(count):
        steering = _Steering(users, recorder, seed, number)
        load.add_user(f"steerer{number}-", steering.shapes, steering.run)


class _Steering:
    """One user. `run` takes the place of that of `Users`."""

    def __init__(self, users, recorder, seed, number):
        self._users, self._recorder, self._luck = users, recorder, random.Random(f"{seed}/{number}")
        self.heir, *self.shapes = steered_shapes(seed)

    def run(self, key, shape, *_, **__):
        users, drained = self._users, self._recorder.directory / "drained" / key
        users.submit(key, shape)
        if chained := shape.program == "chatter" or self._luck.random() < 0.3:
            users.submit(f"{key}-heir", replace(self.heir, takes_from=key))
        while not (job := users.statuses.get(key)) or job.state not in ENDED:
            users.pause(self._luck.expovariate(1 / 3))
            if job and job.state == "running":
                self._luck.choice([self._save, self._hold] * 4 + [self._empty_a_site] * 2 + [self._cancel])(key)
                self._drain(key, drained)
        if job.state == "completed":
            self._drain(key, drained)
            self._recorder.add("drained", job=key, files=summary("", files_of(drained))["files"])
        shutil.rmtree(drained, ignore_errors=True)
        if chained:
            users.collect(f"{key}-heir", remove=True)
        users.collect(key, remove=True)

    def _steer(self, action, name):
        def ask(client):
            """A request that was refused promised nothing, so only the last try is judged."""
            return now_s(), getattr(client, action)([self._users.ids[name]])

        asked_s, [job] = self._users.insist(action, name, ask)
        facts = {"state": job.state, "partial": job.partial, "reason": job.reason, "work_lost": job.work_lost}
        self._recorder.add("steered", job=name, action=action, asked_s=asked_s, **facts)
        if job.snapshot and action != "release":
            self._users.peek(name)

    def _save(self, name):
        self._steer("checkpoint", name)

    def _hold(self, name):
        self._steer("hold", name)
        self._users.pause(self._luck.uniform(0, 5))
        self._steer("release", name)

    def _cancel(self, name):
        self._recorder.add("cancelling", job=name)
        self._steer("cancel", name)

    def _empty_a_site(self, name):
        """A planned move, for which the next ranks are filled before the cut counts."""
        site = self._luck.choice(sorted(self._users.statuses[name].incarnations[-1].sites))
        self._users.insist("drain", None, lambda client: client.drain(site))
        self._recorder.add("site drained", site=site)
        self._users.pause(4.0)
        self._users.insist("drain", None, lambda client: client.drain(site, draining=False))

    def _drain(self, name, directory):
        if self._users.statuses[name].snapshot:
            self._users.insist("fetch", name, lambda client: client.fetch(self._users.ids[name], directory))
