"""Shares a site's storage among cuts, and chooses whom to save when a notice cannot cover everyone.

Cuts are started only as fast as they can finish: ten that share the storage can all miss a kill that five would beat.
"""

import heapq

from towline.scheduler import costs
from towline.scheduler.jobs import Job
from towline.scheduler.sites import Site
from towline.scheduler.state import State

DELAY_WEIGHT = 10  # a second by which a whole ensemble ends later, against one that a member loses
SMALL_CUTS_AT_ONCE = 16
STUCK_AFTER = 5  # times the expected length of a cut


class Writers:
    """The share of each site's storage bandwidth that the cuts under way take."""

    def __init__(self, state: State) -> None:
        self._shares = dict.fromkeys(state.sites.values(), 0.0)
        for job in state.cutting:
            if job.cutting and job.gang and job.phase == "running":
                taken_s = state.now_s - job.cutting.since_s
                if taken_s < STUCK_AFTER * costs.usual_move_s(job):
                    self.add(job)

    def add(self, job: Job) -> None:
        assert job.gang
        for site, ranks in job.gang.sites.items():
            is_small = SMALL_CUTS_AT_ONCE * job.state_bytes < site.storage_bytes_s
            share = costs.write_bytes_s(job, site, ranks) / site.storage_bytes_s
            if job.cutting and not job.cutting.parked and 0 < site.periodic_node_bytes_s < site.node_bytes_s:
                share *= site.periodic_node_bytes_s / site.node_bytes_s
            self._shares[site] += 1 / SMALL_CUTS_AT_ONCE if is_small else share

    def are_below(self, share: float, job: Job) -> bool:
        """At each of the job's sites."""
        return job.gang is not None and all(self._shares[site] < share - 1e-3 for site in job.gang.sites)


def is_storage_tight(state: State, job: Job) -> bool:
    """Whether the jobs that are leaving its site need over half of the storage to be saved by this one's deadline."""
    assert job.gang
    site = job.gang.main_site
    leaving_bytes = sum(other.bytes_at(site) for other in state.departing if other in site.jobs)
    return 2 * leaving_bytes / site.storage_bytes_s > job.gang.deadline_s - state.now_s


def would_spoil_a_rescue(state: State, job: Job) -> bool:
    """Whether its cut might miss its deadline, and by sharing the storage make those under way miss theirs."""
    assert job.gang
    site = job.gang.main_site
    rescues = [each for each in state.cutting if each in site.jobs and each.phase == "running" and each.departure]
    takes_s = sum(each.bytes_at(site) for each in [*rescues, job]) / site.storage_bytes_s
    return bool(rescues) and state.now_s + takes_s > job.gang.deadline_s > state.now_s


def in_rescue_order(state: State, jobs: list[Job]) -> list[Job]:
    """Earliest deadline first. Where the storage cannot serve all in time, those with least to lose go last."""
    now_s = state.now_s
    busy_s: dict[Site, float] = {}
    saved: dict[Site, list[tuple[float, int, float, Job]]] = {}
    given_up = []
    for job in state.cutting:
        if job.gang and job.gang.sites:
            site = job.gang.main_site
            busy_s[site] = busy_s.get(site, 0.0) + job.state_bytes / site.storage_bytes_s / 2
    by_deadline = sorted(jobs, key=lambda job: (job.gang.deadline_s if job.gang else 0, job.order))
    for job in by_deadline:
        assert job.gang
        site = job.gang.main_site
        takes_s = job.bytes_at(site) / site.storage_bytes_s
        unsaved_s = job.done_s(now_s) - job.stored_s
        delay_s = max(unsaved_s - job.slack_s(now_s), 0.0)
        at_stake = (unsaved_s + DELAY_WEIGHT * delay_s) * job.slots / (takes_s + costs.LATENCY_S)
        if now_s + costs.ideal_store_s(job, job.gang.sites) > job.gang.deadline_s:
            given_up.append(job)
            continue
        heapq.heappush(saved.setdefault(site, []), (at_stake, job.order, takes_s, job))
        busy_s[site] = busy_s.get(site, 0.0) + takes_s
        while saved[site] and now_s + busy_s[site] > job.gang.deadline_s:
            _, _, freed_s, dropped = heapq.heappop(saved[site])
            busy_s[site] -= freed_s
            given_up.append(dropped)
    return sorted(by_deadline, key=set(given_up).__contains__)
