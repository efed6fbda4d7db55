"""Prometheus metrics. They name no user and no job."""

from collections import Counter as Tally
from collections.abc import Iterator
from typing import get_args

from prometheus_client import CollectorRegistry, Counter, Histogram, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from towline.coordinator.state.core import Coordinator
from towline.coordinator.state.turns import at_once
from towline.protocol.jobs import JobState

_REGISTRY = CollectorRegistry()
ProcessCollector(registry=_REGISTRY)

COMMIT_SECONDS = Histogram("towline_commit_seconds", "Time to commit a batch to the control store", registry=_REGISTRY)
REQUEST_SECONDS = Histogram("towline_request_seconds", "Time to answer a user", ["request"], registry=_REGISTRY)
EVENTS = Counter("towline_events", "Lines added to jobs' stories, and news of sites", ["kind"], registry=_REGISTRY)

_SITE_GAUGES = {
    "reachable": "Whether the site's agent is within reach",
    "draining": "Whether the site is being drained",
    "pilots_queued": "Pilots that wait in the site's queue",
    "pilots_running": "Pilots that run",
    "slots": "Slots of the running pilots",
    "slots_busy": "Slots that jobs hold",
    "stored_bytes": "Bytes in the site's store",
}
_SITE_COUNTERS = {
    "granted_slot_s": ("granted_slot_seconds", "Slot-seconds that the site has granted"),
    "useful_slot_s": ("useful_slot_seconds", "Slot-seconds whose work is in a checkpoint or an output"),
    "sent_bytes": ("sent_bytes", "Bytes that the site's store has sent to other sites"),
}


class _StateCollector(Collector):
    def __init__(self, state: Coordinator | None) -> None:
        self._state = state

    def collect(self) -> Iterator[Metric]:
        state = self._state
        yield GaugeMetricFamily("towline_leader", "Whether this replica leads", value=state is not None)
        if state is None:
            return
        yield GaugeMetricFamily("towline_term", "The leader's term", value=state.context.term)
        tally = Tally[str](state.views.jobs.shown(job)[0] for job in state.tables.index.not_fresh())
        tally.update(state.tables.archive.outcomes, queued=len(state.tables.index.fresh))
        jobs = GaugeMetricFamily("towline_jobs", "Jobs in each state", labels=["state"])
        for name in get_args(JobState):
            jobs.add_metric([name], tally[name])
        yield jobs
        sites = at_once(state.views.sites())
        for field, text in _SITE_GAUGES.items():
            gauge = GaugeMetricFamily(f"towline_site_{field}", text, labels=["site"])
            for site in sites:
                gauge.add_metric([site.name], getattr(site, field))
            yield gauge
        for field, (name, text) in _SITE_COUNTERS.items():
            counter = CounterMetricFamily(f"towline_site_{name}", text, labels=["site"])
            for site in sites:
                counter.add_metric([site.name], getattr(site, field))
            yield counter


def exposition(state: Coordinator | None) -> bytes:
    """In the text format. `state` is None on a replica that does not lead."""
    return generate_latest(_REGISTRY) + generate_latest(_StateCollector(state))
