"""Random faults under load, from start to verdict."""

import itertools
import random
import threading
import time
from collections import Counter
from dataclasses import replace

from tests.promises.nemesis import Nemesis
from tests.promises.record import Record
from tests.promises.stage import staged, wait_for
from tests.promises.workload import Shape

REST_WITHIN_S = 240.0


def random_faults(directory, seed, faults, users=4, gap_s=1.5, **options):
    """Each user runs one job after another. The widest jobs are wider than a site. Returns the record."""
    luck = random.Random(seed)
    shapes = [
        Shape(ranks, luck.randrange(10**6), steps=luck.randrange(40, 160), ballast_kb=luck.choice([16, 256, 2048]))
        for ranks in (2, 3, 4, 5, 7)
    ]
    with staged(directory, shapes, **options) as stage:
        references = [stage.users.start(stage.users.run, f"twin{each.ranks}", each.hurried()) for each in shapes]
        wait_for(lambda: all(task.done() for task in references), REST_WITHIN_S)
        enough = threading.Event()

        def use(user):
            luck = random.Random(f"{seed}/{user}")
            for number in itertools.takewhile(lambda _: not enough.is_set(), itertools.count()):
                shape = luck.choice(shapes)
                if luck.random() < 0.08:
                    shape = replace(shape, fail_at_step=luck.randrange(shape.steps))
                stage.users.run(f"{user}{number}", shape, follow=luck.random() < 0.4, remove=luck.random() < 0.5)

        tasks = [stage.users.start(use, chr(ord("a") + user)) for user in range(users)]
        nemesis, struck = Nemesis(stage, seed), 0
        while struck < faults:
            if struck % 20 == 3:
                nemesis.keep_old_disks()
            if nemesis.strike():
                struck += 1
                time.sleep(luck.expovariate(1 / gap_s))
                # With more at once, nothing would run, and so nothing would be at stake.
                wait_for(lambda: len(stage.lab.state().faults) < 3, 30.0, 0.25)
        enough.set()
        stage.come_to_rest(references + tasks, REST_WITHIN_S)
    return Record(directory)


def tally(record):
    """What a campaign put at stake."""
    counts = Counter()
    for submission in record.all("submitting"):
        counts.update(f"jobs {seen.status['state']}" for seen in record.all("status", submission.job)[-1:])
        processes = record.notes(submission.job).processes.values()
        counts["processes"] += len(processes)
        counts["processes restored"] += sum(process.parent is not None for process in processes)
        for process in processes:
            got = [note for note in process.notes if note.kind == "r"]
            counts["messages"] += len(got)
            counts["messages from before a restore"] += sum(
                note.sent_s < process.born_s for note in got if process.parent
            )
    counts.update(f"{audit.what} audited on disk" for audit in record.all("audited"))
    counts.update(f"fault: {each.label}" for each in record.all("struck"))
    counts["faults"] = len(record.all("struck"))
    return counts
