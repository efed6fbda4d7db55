"""Learns the bandwidths of stores, links and uplinks from the cuts and copies that they have finished."""

import math

from towline.scheduler import costs, events
from towline.scheduler.estimates import TELLING_BYTES, blend
from towline.scheduler.jobs import Cut, CutCosts, Job
from towline.scheduler.sites import GUESSED_BYTES_S, Site
from towline.scheduler.state import State

INBOUND_MEMORY_S = 7200.0
PASSES_PER_MOVE = 3  # of the storage: the write, the copy and the restore


def wrote(state: State, job: Job, cut: Cut, measured: CutCosts, event: events.CutStored) -> None:
    gang = job.gang
    if gang is None or not gang.sites.keys() >= {state.sites.get(name) for name in event.sites}:
        return  # it was written over a link
    is_alone = cut.was_alone and all(len(site.storage.writes) <= 1 for site in gang.sites)
    if is_alone or event.store_s < (measured.store_s or 0.0):  # a write that queued says nothing of the next
        measured.store_s = blend(measured.store_s, event.store_s)
    if len(gang.sites) > 1 or not event.store_s:
        return
    site = gang.main_site
    node_bytes = measured.written_bytes * max(ranks for _, ranks in gang.parts) / job.spec.ranks
    if event.store_s > 8 * costs.LATENCY_S and node_bytes >= TELLING_BYTES:
        site.note_node_rate(node_bytes / (event.store_s - costs.LATENCY_S), cut.parked)
    _passed_storage(state, site, state.now_s - event.store_s, measured.written_bytes)


def copied(state: State, job: Job, cut: Cut, holders: list[Site]) -> None:
    targets = [site for site in holders if site not in cut.sites]
    if len(cut.sites) != 1 or len(targets) != 1 or not cut.copy_to:
        return
    source, target = cut.sites[0], targets[0]
    # A site that holds an earlier checkpoint is sent at least what changed.
    has_earlier = target in job.cuts.checkpoint_sites or target in job.cuts.former_sites
    size_bytes = cut.new_bytes if has_earlier or cut.at_boundary else cut.size_bytes
    target.storage.inbound_bytes += size_bytes
    if cut.was_interrupted or target not in cut.copy_to[:2]:
        return
    for site in source, target:
        _passed_storage(state, site, cut.copy_began_s, size_bytes)
    # A periodic copy gets only what is left over, and so does any beside the messages of a job that spans sites.
    is_shared = any(link.messages_bytes_s >= 1 for link in (*source.links.values(), *target.links_in))
    is_full = not (cut.is_periodic or is_shared)
    if is_shared and not source.links[target].bandwidth.bytes_s:
        return
    source.links[target].bandwidth.note(cut.copy_began_s, state.now_s, size_bytes, is_full)
    if source.outflow.note(cut.copy_began_s, state.now_s, size_bytes, is_full):
        source.copies_until_trial = 0
    target.inflow.note(cut.copy_began_s, state.now_s, size_bytes, is_full)
    believe_links(state)


def _passed_storage(state: State, site: Site, began_s: float, size_bytes: float) -> None:
    storage = site.storage
    is_full = sum(storage.writes.values()) >= storage.bytes_s
    if storage.bandwidth.note(began_s, state.now_s, size_bytes, is_full):
        believe_storage(state)


def believe_storage(state: State) -> None:
    """Storage that has seen little use is taken to be as good as the best, so that it is put to the test."""
    learning = [site.storage for site in state.sites.values() if not site.config.storage_bytes_s]
    best_bytes_s = max((storage.bandwidth.bytes_s for storage in learning), default=0.0) or GUESSED_BYTES_S
    for storage in learning:
        bandwidth = storage.bandwidth
        storage.bytes_s = bandwidth.bytes_s if bandwidth.is_settled else max(best_bytes_s, bandwidth.least_bytes_s)


def believe_links(state: State) -> None:
    """An unused link is taken to be as good as the best. An uplink is taken to carry only what it has been seen to."""
    links = [link for site in state.sites.values() for link in site.links.values()]
    measured_bytes_s = max((link.bandwidth.bytes_s for link in links), default=0.0)
    best_bytes_s = measured_bytes_s or GUESSED_BYTES_S
    for link in links:
        link.is_guessed = not (link.stated_bytes_s or measured_bytes_s)
        back = link.target.links[link.source].bandwidth
        guess_bytes_s = link.stated_bytes_s or max(back.bytes_s or best_bytes_s, link.bandwidth.least_bytes_s)
        link.bytes_s = min(link.bandwidth.bytes_s or guess_bytes_s, link.stated_bytes_s or math.inf)
    for site in state.sites.values():
        seen = [site.outflow.bytes_s, site.inflow.bytes_s, *(link.bytes_s for link in site.links.values())]
        site.uplink_bytes_s = site.config.uplink_bytes_s or max(seen) or math.inf


def review(state: State) -> None:
    """Works out how much of each site's storage and uplink its jobs' restarts take."""
    believe_storage(state)
    for site in state.sites.values():
        storage, size_bytes = site.storage, sum(job.bytes_at(site) for job in site.jobs)
        site.unplanned_bytes_s = size_bytes * site.job_pilots / max(len(site.jobs), 1) * site.losses.per_s
        storage.round_s = size_bytes / storage.bytes_s
        storage.inbound_bytes *= math.exp(-state.tick_s / INBOUND_MEMORY_S)
        own_bytes_s = PASSES_PER_MOVE * (site.unplanned_bytes_s + size_bytes / site.life_s)
        storage.busy_share = (own_bytes_s + storage.inbound_bytes / INBOUND_MEMORY_S) / storage.bytes_s
    for job in state.jobs.values():
        if not job.gang:
            job.measured.move_s = None
