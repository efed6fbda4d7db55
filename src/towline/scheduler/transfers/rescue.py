"""Whom to save when a notice cannot cover everyone.

Cuts are started only as fast as they can finish: ten that share the storage can all miss a kill that five would beat.
That goes by the rate which the storage has shown, and not by a hope. If it is faster, the first cuts show that in time.
"""

import heapq
import math

from towline.protocol.transfers import Urgency
from towline.scheduler import costs, drains
from towline.scheduler.estimates import TELLING_BYTES
from towline.scheduler.jobs import Cut, Job
from towline.scheduler.sites import Site
from towline.scheduler.state import State

DELAY_WEIGHT = 10  # a second by which a whole ensemble ends later counts as so many that one member loses
AMPLE_WRITES = 20  # a cut is a rescue if its deadline is nearer than this many times its own write,
AMPLE_ROUNDS = 2  # plus this many times the writes of all the site's jobs, which may share that deadline
FOLLOWING_MARGIN = 2  # a rescue waits behind copies only if it has this many times the time that it needs
LEAST_SHARE = 0.25  # the least share of the storage that such a rescue is expected to get
SHARING_MARGIN = 1.5
WHOLE_CUT_MARGIN = 1.5
HOPELESS = 2  # a cut is hopeless if it needs this many times the time that is left


def is_warned(job: Job) -> bool:
    return job.gang is not None and any(pilot.warned for pilot in job.gang.pilots)


def stays_parked(state: State, job: Job, cut: Cut) -> bool:
    """Whether the ranks are stopped only once their cut counts. Its copy finds damage that would else cost the work."""
    if drains.is_draining(job):
        return True
    if not (cut.builds_on_uncounted and job.departure and job.gang and job.phase == "running"):
        return False
    return state.can_count(job) and (urgency(state, job) == Urgency.MOVE or state.now_s < last_whole_cut_s(job, cut))


def last_whole_cut_s(job: Job, cut: Cut) -> float:
    """Until when a cut that turns out to build on a damaged one could be replaced before the pilot's end."""
    if not (cut.builds_on_uncounted and job.gang and job.can_store_here):
        return -math.inf
    return job.gang.deadline_s - WHOLE_CUT_MARGIN * costs.store_s(job, job.gang.sites)


def urgency(state: State, job: Job) -> Urgency:
    """The urgency of a departing job's cut. It cannot be raised later, so a cut near its deadline is a rescue."""
    assert job.departure and job.gang
    site = job.gang.main_site
    is_near = (
        job.gang.deadline_s - state.now_s < AMPLE_WRITES * _write_s(job, site) + AMPLE_ROUNDS * site.storage.round_s
    )
    is_near |= not (job.can_store_here or job.departure.optional) and costs.is_dear(job, state.timing)  # over a link
    return Urgency.RESCUE if job.departure.is_last_chance or is_warned(job) or is_near else Urgency.MOVE


def can_follow_copies(state: State, job: Job) -> bool:
    """Whether a rescue has ample time behind the copies under way. Ahead of them, it would stall their links."""
    assert job.gang
    site = job.gang.main_site
    storage = site.storage
    if len(job.gang.sites) > 1 or not job.can_store_here or not storage.bandwidth.is_settled:
        return False
    copies_bytes_s = sum(
        link.bytes_s for link in (*site.links.values(), *site.links_in) if link.is_busy(periodic=False)
    )
    share = max(1 - copies_bytes_s / storage.bytes_s, LEAST_SHARE)
    takes_s = max((_rescues_s(state, site) + _write_s(job, site)) / share, costs.store_s(job, job.gang.sites))
    return FOLLOWING_MARGIN * takes_s < job.gang.deadline_s - state.now_s


def _write_s(job: Job, site: Site) -> float:
    return job.write_bytes * job.share_at(site) / site.storage.bytes_s


def _caution(site: Site) -> float:
    """How many times as long the writes take at the best rate that the storage has really shown."""
    storage = site.storage
    is_proven = storage.bandwidth.least_bytes_s and not site.config.storage_bytes_s
    return max(storage.bytes_s / storage.bandwidth.least_bytes_s, 1.0) if is_proven else 1.0


def inherit(state: State, job: Job) -> None:
    """An earlier leader has ordered a cut for the job's move, which is still being written."""
    assert job.gang
    site = job.gang.main_site
    site.storage.inherited_until_s = max(site.storage.inherited_until_s, state.now_s) + _write_s(job, site)
    job.cuts.inherited_s = job.done_s(state.now_s)


def _rescues_s(state: State, site: Site) -> float:
    """What is left of the rescues that are being written there, if they are served in turn."""
    cuts = ((job, job.cuts.writing) for job in state.cutting if job in site.jobs and job.phase == "running")
    rescues = [(job, cut) for job, cut in cuts if cut and cut.urgency == Urgency.RESCUE]
    whole_s = sum(_write_s(job, site) for job, _ in rescues)
    done_s = (state.now_s - max(cut.asked_s for _, cut in rescues)) / _caution(site) if rescues else 0.0
    return max(whole_s - done_s, whole_s / 4) + max(site.storage.inherited_until_s - state.now_s, 0.0)


def is_storage_tight(state: State, job: Job) -> bool:
    """Whether the jobs that are leaving its site need over half of the storage to be saved by this one's deadline."""
    assert job.gang
    site = job.gang.main_site
    leaving_s = sum(_write_s(other, site) for other in state.departing if other in site.jobs)
    return 2 * leaving_s > job.gang.deadline_s - state.now_s


def would_do_harm(state: State, job: Job) -> bool:
    """Whether its cut would miss its deadline, and take the storage from cuts that can still be of use."""
    assert job.gang
    site, left_s = job.gang.main_site, job.gang.deadline_s - state.now_s
    storage = site.storage
    if left_s <= 0 or not (storage.writes or state.now_s < storage.inherited_until_s):
        return False
    rescues_s = _rescues_s(state, site)
    is_untried = (
        not (storage.bandwidth.least_bytes_s or site.config.storage_bytes_s) and job.write_bytes > TELLING_BYTES
    )
    # Cuts that share the storage end together, so a third needs room for error: all of them would miss the kill.
    margin = SHARING_MARGIN if sum(cut.urgency == Urgency.RESCUE for cut in storage.writes) > 1 else 1
    if rescues_s and (is_untried or (rescues_s + _write_s(job, site)) * _caution(site) * margin > left_s):
        return True
    return site.storage.bandwidth.is_settled and costs.ideal_store_s(job, job.gang.sites) > HOPELESS * left_s


def in_order(state: State, jobs: list[Job]) -> list[Job]:
    """Earliest deadline first. Where the storage cannot serve all in time, those with least to lose go last."""
    if len(jobs) == 1:
        return jobs
    now_s = state.now_s
    busy_s = {
        site: _rescues_s(state, site) * _caution(site) for site in {job.gang.main_site for job in jobs if job.gang}
    }
    saved: dict[Site, list[tuple[float, int, float, Job]]] = {}
    given_up: dict[Job, float] = {}
    by_deadline = sorted(jobs, key=lambda job: (job.gang.deadline_s if job.gang else 0, job.order))
    for job in by_deadline:
        assert job.gang
        site = job.gang.main_site
        takes_s = _write_s(job, site) * _caution(site)
        unsaved_s = job.done_s(now_s) - max(job.cuts.surely_stored_s, job.cuts.inherited_s)
        delay_s = max(unsaved_s - job.slack_s(now_s), 0.0)
        at_stake = (unsaved_s + DELAY_WEIGHT * delay_s) * job.slots / (takes_s + costs.LATENCY_S)
        if now_s + costs.ideal_store_s(job, job.gang.sites) > job.gang.deadline_s:
            given_up[job] = at_stake
            continue
        heapq.heappush(saved.setdefault(site, []), (at_stake, job.order, takes_s, job))
        busy_s[site] += takes_s
        while saved[site] and now_s + busy_s[site] > job.gang.deadline_s:
            at_stake, _, freed_s, dropped = heapq.heappop(saved[site])
            busy_s[site] -= freed_s
            given_up[dropped] = at_stake
    return sorted(by_deadline, key=lambda job: (job.cuts.inherited_s > 0, job in given_up, -given_up.get(job, 0.0)))
