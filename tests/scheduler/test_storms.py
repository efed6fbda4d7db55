"""A storm starts only the cuts that can finish, on storage that serves all urgent ones at once."""

import pytest

from tests.support.scheduling import Bench, only, site
from towline.scheduler import events
from towline.scheduler.instructions import CutJob

SIZE_BYTES, WRITE_S, JOBS = 10**9, 10, "123456"


class Storm:
    def __init__(self):
        self.bench, self.writing, self.saved, self.cuts = Bench(a=site(node_limit=8)), {}, set(), 0
        for job in JOBS:
            self.bench.tell(self.bench.running("a", job))
            self.bench.submit(job, 1, state_bytes=SIZE_BYTES)
            self.bench.tell(events.JobStarted(job=job))

    def run(self, seconds):
        for _ in range(10 * seconds):
            orders, self.bench.orders = self.bench.orders, []
            self.writing |= {order.job: (order, WRITE_S) for order in only(CutJob, orders)}
            served = {job: each for job, each in self.writing.items() if each[0].stay_parked} or self.writing
            self.writing |= {job: (order, left_s - 0.1 / len(served)) for job, (order, left_s) in served.items()}
            self.bench.wait(0.1)
            for order in [order for order, left_s in self.writing.values() if left_s < 1e-6]:
                del self.writing[order.job]
                self.cuts += 1
                self.saved |= {order.job} if order.stay_parked else set()
                cut = {"job": order.job, "cut": self.cuts, "sites": ["a"], "size_bytes": SIZE_BYTES}
                asked = self.bench.scheduler.state.jobs[order.job].cuts.writing
                took_s = asked and self.bench.now_s - asked.asked_s
                self.bench.tell(events.CutStored(**cut, store_s=took_s) if asked else events.CutFound(**cut))

    def notices(self, left_s):
        return [self.bench.running("a", job, ends_in_s=left_s, warned=True) for job in JOBS]

    def fail_over(self, left_s):
        self.bench = Bench(a=site(node_limit=8))
        news = self.notices(left_s)
        for job in JOBS:
            found = events.JobFound(job=job, shares=[events.Share(job, 0, [0])], started=True, age_s=60)
            found.is_being_saved = job in self.writing and self.writing[job][0].stay_parked
            news += [events.JobSubmitted(job=job, user="ada", ranks=1, state_bytes=SIZE_BYTES), found]
        self.bench.tell(*news)


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize("calm_s", [60, 200])  # before and after the first periodic cuts
def test_four_of_six_are_saved_where_the_notice_covers_four_writes(calm_s, fails_over):
    storm = Storm()
    storm.run(calm_s)
    storm.bench.tell(*storm.notices(44))
    storm.run(4)
    if fails_over:
        storm.fail_over(40)
    storm.run(40)
    assert len(storm.saved) == 4
