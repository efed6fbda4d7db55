"""Users who each run one job after another, drawn from a seed."""

import itertools
import random
import threading
from dataclasses import replace

from tests.promises.record import wait_for
from tests.promises.workload import Shape

REST_WITHIN_S = 240.0


def draw_shapes(seed, widths):
    luck = random.Random(seed)
    shapes = [
        Shape(ranks, luck.randrange(10**6), luck.randrange(40, 160), ballast_kb=luck.choice([16, 256, 2048]))
        for ranks in widths
    ]
    for index in luck.sample(range(len(shapes)), 2):
        shapes[index] = replace(shapes[index], program="wrapper", checkpoint_every="1s")
    shapes.append(Shape(4, seed, luck.choice([24, 36]), program="restarter"))
    for spawns, ranks in zip((1, 0, 1), (luck.choice(widths[:-2]), *widths[-2:]), strict=True):  # if its seed is odd
        shapes.append(Shape(ranks, 2 * luck.randrange(10**6) + spawns, luck.randrange(32, 80), 40, program="sharer"))
    return shapes


class Load:
    """Starts once each shape has run undisturbed, which gives the reductions that later runs must match."""

    def __init__(self, users, seed, shapes, count):
        self._users, self._seed, self._enough = users, seed, threading.Event()
        self.runs = {}  # how many jobs each user has seen to their end
        self._tasks = [users.start(users.run, f"twin-{each.name}", each.hurried()) for each in shapes]
        wait_for(lambda: all(task.done() for task in self._tasks), REST_WITHIN_S)
        for user in range(count):
            self.add_user(chr(ord("a") + user), shapes)

    def add_user(self, user, shapes, run=None):
        self.runs[user] = 0
        self._tasks.append(self._users.start(self._use, user, shapes, run or self._users.run))

    def add_user_of_own_jobs(self, user, run):
        """`run` gets only a new key each time."""
        self.add_user(user, [Shape(1, self._seed)], lambda key, *_, **__: run(key))

    def _use(self, user, shapes, run):
        luck = random.Random(f"{self._seed}/{user}")
        for number in itertools.takewhile(lambda _: not self._enough.is_set(), itertools.count()):
            shape = luck.choice(shapes)
            if luck.random() < 0.08 and shape.program != "restarter":
                shape = replace(shape, fail_at_step=luck.randrange(shape.steps), retries=luck.randrange(2))
            habits = {"follow": luck.random() < 0.4, "remove": luck.random() < 0.5, "peek": luck.random() < 0.4}
            members = 3 if shape.ranks < 4 and luck.random() < 0.2 else 0
            run(f"{user}{number}", shape, members, **habits)
            self.runs[user] += 1

    def wind_down(self):
        """Returns the users' tasks, which end with their present jobs."""
        self._enough.set()
        return self._tasks
