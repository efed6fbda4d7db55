"""A scheduler that checks its own books after every decision, and a bench to drive one by hand."""

from collections import Counter

import pytest

from towline.protocol.base import Endpoint
from towline.protocol.deployment import SiteConfig, StoreConfig, Timing
from towline.protocol.providers import LocalConfig
from towline.protocol.site import NodeInfo, PilotNews
from towline.scheduler import Scheduler, events, instructions
from towline.sim import simulate


class CheckedScheduler(Scheduler):
    def decide(self, now_s):
        orders = super().decide(now_s)
        if orders:
            check_books(self.state)
        return orders


@pytest.fixture(autouse=True)
def check_every_simulation(monkeypatch):
    """The scheduler's books balance, and it keeps no job waiting for an idle link, store or slot."""
    outcome_type = simulate.Outcome

    def checked_outcome(**fields):
        outcome = outcome_type(**fields)
        assert outcome.policy != "towline" or not outcome.first_needless_wait, outcome.first_needless_wait
        return outcome

    monkeypatch.setitem(simulate.POLICIES, "towline", CheckedScheduler)
    monkeypatch.setattr(simulate, "Outcome", checked_outcome)


def check_books(state):
    taken = Counter()
    for job in state.jobs.values():
        for gang in filter(None, [job.gang, job.claim and job.claim.gang]):
            if job.phase != "stopping":
                assert sum(ranks for _, ranks in gang.parts) == job.spec.ranks, "a job holds all its slots or none"
            for node, ranks in gang.parts:
                taken[node] += ranks * job.spec.cores_per_rank
        assert (job in state.placed) == (job.gang is not None)
        assert not job.claim or all(
            (other.gang and not other.counted_slots) or other.claim for other in job.claim.displaced
        )
    for user in state.users.values():
        assert user.slots == sum(job.counted_slots for job in user.jobs)
    for site in state.sites.values():
        assert len(site.queued) + len(site.running) <= site.config.max_pilots
        assert site.free_slots == sum(pilot.free_slots for pilot in site.running.values())
        for pilot in site.running.values():
            assert sum(node.free_slots + taken[node] for node in pilot.nodes) == pilot.slots - pilot.sick_slots
            assert pilot.free_slots == sum(max(node.free_slots, 0) for node in pilot.nodes)
        cuts = [cut for job in state.jobs.values() for cut in [*job.cuts.copying, job.cuts.writing] if cut]
        assert site.storage.writes.keys() | site.storage.incoming.keys() <= set(cuts)
        for link in site.links.values():
            assert link.copies.keys() == {cut for cut in cuts if link in cut.links}


def site(**settings):
    return SiteConfig(provider=LocalConfig(), stores=[StoreConfig(address="a", path="p")], **settings)


class Bench:
    """Tells a scheduler events on a clock that the test moves, and keeps all that it asks for."""

    def __init__(self, timing=None, shares=None, links=(), **sites):
        self.sites = sites
        self.scheduler = CheckedScheduler(sites, list(links), timing or Timing(), shares=shares)
        self.now_s = 1000.0
        self.orders = []
        self.tell(*(events.SiteChanged(site=name, reachable=True) for name in sites))

    def tell(self, *news):
        for event in news:
            self.scheduler.tell(self.now_s, event)
        return self.wait(0)

    def wait(self, seconds, answer=lambda order: None):
        """Returns what was asked for meanwhile. `answer` may return an event, or a list, for each instruction."""
        first, until_s = len(self.orders), self.now_s + seconds
        while True:
            orders = self.scheduler.decide(self.now_s)
            self.orders += orders
            for news in filter(None, map(answer, orders)):
                for event in news if isinstance(news, list) else [news]:
                    self.scheduler.tell(self.now_s, event)
            wake_s = self.scheduler.wake_at_s
            if wake_s is None or wake_s > until_s:
                self.now_s = until_s
                return self.orders[first:]
            self.now_s = wake_s

    def submit(self, job, ranks, user="ada", **more):
        return self.tell(events.JobSubmitted(job=job, user=user, ranks=ranks, **more))

    def running(self, name, pilot, nodes=1, ends_in_s=None, warned=False, **node):
        info = NodeInfo(endpoint=Endpoint(name, ""), slots=self.sites[name].slots_per_node, **node)
        news = PilotNews(
            id=pilot, state="running", node_count=nodes, nodes=[info] * nodes, ends_in_s=ends_in_s, warned=warned
        )
        return events.PilotChanged(site=name, news=news)

    def grant(self, orders, **node):
        requests = only(instructions.RequestPilot, orders)
        return self.tell(*(self.running(each.site, each.pilot, each.nodes, each.wall_s, **node) for each in requests))


def ended(name, pilot, end, detail=""):
    return events.PilotChanged(site=name, news=PilotNews(id=pilot, state="ended", node_count=1, end=end, detail=detail))


def only(kind, orders):
    return [order for order in orders if isinstance(order, kind)]
