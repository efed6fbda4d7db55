"""A storm on storage that serves the planner's cuts one at a time, in the order that a real store server works out."""

import math

import pytest

from tests.support.scheduling import Bench, only, site
from towline.scheduler import events
from towline.scheduler.instructions import CutJob
from towline.store.server.ordering import Standing, in_order

SIZE_BYTES, BYTES_S, JOBS = 10**9, 10**8, "123456"


class Storm:
    def __init__(self, ages_s=(0,) * 6):
        self.bench, self.writing, self.saved, self.cuts = Bench(a=site(node_limit=8)), {}, set(), 0
        for job in JOBS:
            self.bench.tell(self.bench.running("a", job))
        self._find(dict(zip(JOBS, ages_s, strict=True)))

    def _find(self, ages_s, *news):
        for job, age_s in ages_s.items():
            found = events.JobFound(job=job, shares=[events.Share(job, 0, [0])], started=True, age_s=age_s)
            found.is_being_saved = job in self.writing and self.writing[job][0].stay_parked
            news += events.JobSubmitted(job=job, user="ada", ranks=1, state_bytes=SIZE_BYTES), found
        self.bench.tell(*news)

    def run(self, seconds):
        for _ in range(seconds):
            orders, self.bench.orders, now_s = self.bench.orders, [], self.bench.now_s
            for order in only(CutJob, orders):
                due_s = math.inf if order.priority.due_in_s is None else now_s + order.priority.due_in_s
                standing = Standing(order.job, order.urgency, now_s, due_s, order.priority.worth_s, SIZE_BYTES)
                self.writing[order.job] = order, standing
            line = in_order([standing for _, standing in self.writing.values()], now_s, BYTES_S)
            self.bench.wait(1)
            for each in line:
                each.done_bytes += (bytes_s := BYTES_S * (each is line[0]))
                rate = {"done_bytes": each.done_bytes, "bytes_s": bytes_s, "is_served": bytes_s > 0}
                event = events.TransferProgressed(job=each.name, cut=None, source=None, target="a", **rate)
                self.bench.scheduler.tell(self.bench.now_s, event)
            if line and line[0].done_bytes == SIZE_BYTES:
                self._finish(self.writing.pop(line[0].name)[0])
            self.bench.wait(0)

    def _finish(self, order):
        self.cuts += 1
        self.saved |= {order.job} if order.stay_parked else set()
        cut = {"job": order.job, "cut": self.cuts, "sites": ["a"], "size_bytes": SIZE_BYTES}
        asked = self.bench.scheduler.state.jobs[order.job].cuts.writing
        took_s = asked and self.bench.now_s - asked.asked_s
        self.bench.tell(events.CutStored(**cut, store_s=took_s) if asked else events.CutFound(**cut))

    def notices(self, left_s, jobs=JOBS):
        return [self.bench.running("a", job, ends_in_s=left_s, warned=True) for job in jobs]

    def fail_over(self, left_s):
        self.bench, now_s = Bench(a=site(node_limit=8)), self.bench.now_s
        self.bench.now_s = now_s
        self._find(dict.fromkeys(JOBS, 60), *self.notices(left_s))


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


def test_those_with_most_to_lose_are_saved_although_their_notices_came_later():
    storm = Storm(ages_s=(1, 1, 1, 50, 50, 50))
    storm.bench.tell(*storm.notices(34, "123"))
    storm.run(1)
    storm.bench.tell(*storm.notices(34, "456"))
    storm.run(34)
    assert storm.saved == set("456")
