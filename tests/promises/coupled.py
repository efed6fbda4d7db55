"""Users of coupled models, who signal their jobs, look into them while they run, and run them again."""

import random
import signal

from tests.promises.record import now_s
from tests.promises.users import ENDED
from tests.promises.workload import LINKED_LOG, Shape

_SIGNAL_AFTER_CHECKPOINTS = 3  # by then no restart goes back to before the program caught signals


def coupled_shapes(seed):
    luck = random.Random(f"coupled {seed}")
    return [
        Shape(ranks, luck.randrange(10**6), steps=160, program="coupler", servers=servers, mpi=mpi)
        for ranks, servers, mpi in ((3, 1, "mpich"), (luck.choice([5, 6]), 2, "mpich"), (4, 1, "openmpi"))
    ]


def wide_shape(seed):
    return Shape(24 + seed % 3, seed, steps=40, pause_ms=200, program="coupler", servers=2, checkpoint_every="4s")


def add_coupled_user(load, users, recorder, name, shapes):
    load.add_user(name, shapes, _User(users, recorder, random.Random(f"{name}{shapes}")).run)


class _User:
    """`run` takes the place of that of `Users`."""

    def __init__(self, users, recorder, luck):
        self._users, self._recorder, self._luck = users, recorder, luck

    def run(self, key, shape, *_, **__):
        users, luck = self._users, self._luck
        users.submit(key, shape)
        following = users.start(self._cat, key, follow=True)
        gives_up = luck.random() < 0.3
        numbers = [] if gives_up else luck.sample([signal.SIGUSR1, signal.SIGUSR2], 2)
        while not (job := users.statuses.get(key)) or job.state not in ENDED:
            users.pause(luck.expovariate(1))
            luck.choice([self._list, self._cat, users.peek if job and job.snapshot else self._cat])(key)
            if job and len(job.checkpoints) >= _SIGNAL_AFTER_CHECKPOINTS and luck.random() < 0.6:
                if gives_up:
                    users.cancel(key)
                elif numbers:
                    users.signal(key, numbers.pop())
        following.result()
        again = job.state != "completed" and users.rerun(key, shape, bool(job.checkpoints) and luck.random() < 0.7)
        users.collect(key, remove=True)  # which must take nothing that the new job needs
        if again:
            users.collect(again, remove=True)

    def _list(self, name):
        files = self._users.insist("ls", name, lambda client: client.ls(self._users.ids[name]))
        self._recorder.add("ls", job=name, files={each.name: [each.kind, each.size_bytes] for each in files})

    def _cat(self, name, follow=False):
        def read(client):
            return now_s(), b"".join(client.cat(self._users.ids[name], LINKED_LOG, follow=follow))

        asked_s, data = self._users.insist("cat", name, read)
        self._recorder.add("cat", job=name, asked_s=asked_s, follow=follow, text=data.decode(errors="replace"))
