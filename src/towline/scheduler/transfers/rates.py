"""Learns the bandwidths of stores, links and uplinks from the transfers that are under way, and from finished ones.

Any rate that is seen can raise an estimate. It lowers one only if nothing but that store or link can have held it down.
"""

import math
from collections.abc import Iterable

from towline.protocol.transfers import Urgency
from towline.scheduler import costs, events
from towline.scheduler.estimates import TELLING_BYTES, TELLING_S, Bandwidth, blend
from towline.scheduler.jobs import Cut, CutCosts, Job
from towline.scheduler.sites import GUESSED_BYTES_S, Link, Site, Transfer
from towline.scheduler.state import State

INBOUND_MEMORY_S = 7200.0
FRESH_S = 3.0  # an older report of a transfer's rate is not added to the others
UNSEEN_BYTES = 12 << 20  # of a copy may be on their way, since a fetch is counted when it ends
MEMORIES_PER_TRANSFER = 4  # an estimate follows a change within this part of the time that one transfer takes
NEARLY, FAR_BELOW = 0.8, 0.6  # shares of an estimate
MARKED_CHANGE = 1.25  # of a storage's estimate, after which its departures are planned again
RECOVERY_PATIENCES = 4  # what was slow, and is no longer put to the test, is slowly believed to have recovered


def wrote(state: State, job: Job, cut: Cut, measured: CutCosts, event: events.CutStored) -> None:
    gang = job.gang
    if gang is None or not gang.sites.keys() >= {state.sites.get(name) for name in event.sites}:
        return  # it was written over a link
    is_last = all(len(site.storage.writes) <= 1 for site in gang.sites)
    known_s = (job.image_costs if measured is job.measured.image else measured).store_s
    if known_s is None or event.store_s < known_s or (cut.was_alone and is_last):  # one that queued says little
        measured.store_s = blend(measured.store_s, event.store_s)
    if measured is job.measured.image:
        job.share_image_costs()
    if len(gang.sites) > 1 or not event.store_s:
        return
    site = gang.main_site
    node_bytes = measured.written_bytes * max(ranks for _, ranks in gang.parts) / job.spec.ranks
    if event.store_s > TELLING_S and measured.written_bytes >= TELLING_BYTES:
        site.note_node_rate(node_bytes / (event.store_s - costs.LATENCY_S), cut.parked)
    site.storage.bandwidth.finished(state.now_s - event.store_s, state.now_s, measured.written_bytes, is_last)
    believe_storage(state)


def copied(state: State, job: Job, cut: Cut, holders: list[Site]) -> None:
    targets = [site for site in holders if site not in cut.sites]
    if len(cut.sites) != 1 or len(targets) != 1 or not cut.copy_to:
        return
    link = cut.sites[0].links[targets[0]]
    # A site that holds an earlier checkpoint is sent at least what changed.
    has_earlier = link.target in job.cuts.checkpoint_sites or link.target in job.cuts.former_sites
    size_bytes = cut.new_bytes if has_earlier or cut.at_boundary else cut.size_bytes
    link.target.storage.inbound_bytes += size_bytes
    if not cut.was_interrupted and (copy := link.copies.get(cut)) and not _carries_messages(link):
        for bandwidth in link.bandwidth, link.source.outflow, link.target.inflow:
            bandwidth.finished(copy.began_s, state.now_s, size_bytes)
        link.source.last_copies.append((copy.began_s, state.now_s, size_bytes))
        believe_links(state)


def _carries_messages(link: Link) -> bool:
    """Beside those of a job that spans sites, a copy gets only what is left over."""
    return any(each.messages_bytes_s >= 1 for each in (*link.source.links.values(), *link.target.links_in))


def _heard(state: State, lines: Iterable[dict[Cut, Transfer]]) -> dict[Cut, Transfer]:
    return {cut: each for line in lines for cut, each in line.items() if state.now_s - each.heard_s < FRESH_S}


def _total_bytes_s(transfers: dict[Cut, Transfer]) -> float:
    return sum(each.bytes_s for each in transfers.values())


def _follow(
    state: State, bandwidth: Bandwidth, transfers: dict[Cut, Transfer], is_limit: bool, unseen_bytes: int = UNSEEN_BYTES
) -> None:
    """`is_limit`: nothing else holds these transfers back. If one of them waits too, this is all that there is.

    A rate lowers the estimate only by as much as `unseen_bytes` cannot explain.
    """
    served = [each for each in transfers.values() if each.is_served]
    size_bytes = max((each.size_bytes for each in served), default=0.0)
    if size_bytes >= TELLING_BYTES and any(state.now_s - each.began_s >= TELLING_S for each in served):
        bytes_s, believed_bytes_s = _total_bytes_s(transfers), bandwidth.bytes_s or bandwidth.believed_bytes_s
        served_s = state.now_s - min(each.served_since_s for each in served)
        if unseen_bytes and bytes_s < believed_bytes_s:
            bytes_s = min(bytes_s + unseen_bytes / served_s, believed_bytes_s) if served_s > 0 else believed_bytes_s
        best_bytes_s = max(bandwidth.least_bytes_s, bytes_s) if bandwidth.least_bytes_s else math.inf
        memory_s = max(size_bytes / best_bytes_s / MEMORIES_PER_TRANSFER, TELLING_S)
        is_full = is_limit and len(served) < len(transfers)
        bandwidth.follow(state.now_s, bytes_s, memory_s, is_limit=is_limit, is_full=is_full)


def follow_progress(state: State) -> None:
    """Takes a sample of each store, uplink and link, after a batch of reports."""
    sites = state.sites.values()
    outs = {site: _heard(state, (link.copies for link in site.links.values())) for site in sites}
    ins = {site: _heard(state, (link.copies for link in site.links_in)) for site in sites}
    for site in sites:
        if _total_bytes_s(writes := _heard(state, [site.storage.writes])):  # a store that hangs has no rate
            waiting = [cut for cut, write in writes.items() if not write.is_served]
            could_fill = max(write.most_bytes_s for write in writes.values()) >= NEARLY * site.storage.bytes_s
            has_slowed = could_fill and _total_bytes_s(writes | ins[site]) < FAR_BELOW * site.storage.bytes_s
            # Reads take a part that is not added up here, but not from rescues.
            is_first = all(cut.urgency == Urgency.RESCUE for cut in waiting or writes)
            is_first = is_first or not (outs[site] or site.restoring_bytes or state.claiming)
            _follow(state, site.storage.bandwidth, writes | ins[site], is_first and bool(waiting or has_slowed), 0)
        is_alone = all(ins[link.target].keys() <= outs[site].keys() for link in site.links.values() if link.copies)
        is_alone = is_alone and not any(map(_carries_messages, site.links.values()))
        _follow(state, site.outflow, outs[site], is_alone and any(cut.is_queued for cut in outs[site]))
        _follow(state, site.inflow, ins[site], False)
        for link in site.links.values():
            if (copies := _heard(state, [link.copies])) and not _carries_messages(link):
                is_end_full = any(
                    len(others) > len(copies) and _total_bytes_s(others) > NEARLY * end.uplink_bytes_s
                    for end, others in ((site, outs[site]), (link.target, ins[link.target]))
                )
                is_first = not all(cut.is_periodic for cut in copies) or not (writes or link.target.storage.writes)
                _follow(state, link.bandwidth, copies, is_first and not is_end_full)
    believe_storage(state)
    believe_links(state)


def forget_outage(state: State, site: Site) -> None:
    """Its copies stood still before it was seen to be out of reach. A link that seemed slow would be left unused."""
    for link in (link for link in (*site.links.values(), *site.links_in) if link.copies):
        link.bandwidth.recover(1.0)
        link.source.outflow.recover(1.0)
    believe_links(state)


def believe_storage(state: State) -> None:
    """Storage that has seen little use is taken to be as good as the best, so that it is put to the test."""
    learning = [site.storage for site in state.sites.values() if not site.config.storage_bytes_s]
    best_bytes_s = max((storage.bandwidth.bytes_s for storage in learning), default=0.0) or GUESSED_BYTES_S
    for site in state.sites.values():
        storage, bandwidth, stated_bytes_s = site.storage, site.storage.bandwidth, site.config.storage_bytes_s
        if stated_bytes_s:
            storage.bytes_s = min(stated_bytes_s, bandwidth.bytes_s if bandwidth.was_the_limit else math.inf)
        else:
            storage.bytes_s = bandwidth.bytes_s if bandwidth.is_settled else max(best_bytes_s, bandwidth.least_bytes_s)
        bandwidth.believed_bytes_s = storage.bytes_s
        if not 1 / MARKED_CHANGE < storage.planned_bytes_s / storage.bytes_s < MARKED_CHANGE:
            storage.planned_bytes_s, state.next_departure_s = storage.bytes_s, state.now_s
            for job in site.jobs:
                job.measured.move_s = job.measured.margin_s = None


def believe_links(state: State) -> None:
    """An unused link is taken to be as good as the best. An uplink is taken to carry only what it has been seen to."""
    links = [link for site in state.sites.values() for link in site.links.values()]
    measured_bytes_s = max((link.bandwidth.least_bytes_s for link in links if link.bandwidth.bytes_s), default=0.0)
    best_bytes_s = measured_bytes_s or GUESSED_BYTES_S
    for link in links:
        link.is_guessed = not (link.stated_bytes_s or measured_bytes_s)
        back = link.target.links[link.source].bandwidth
        guess_bytes_s = link.stated_bytes_s or max(back.bytes_s or best_bytes_s, link.bandwidth.least_bytes_s)
        link.bandwidth.believed_bytes_s = 0.0 if link.is_guessed else guess_bytes_s
        link.bytes_s = min(link.bandwidth.bytes_s or guess_bytes_s, link.stated_bytes_s or math.inf)
    for site in state.sites.values():
        seen = [site.outflow.bytes_s, site.inflow.bytes_s, *(link.bytes_s for link in site.links.values())]
        site.uplink_bytes_s = site.config.uplink_bytes_s or max(seen) or math.inf


def review(state: State) -> None:
    """Works out how much of each site's storage and uplink its jobs' restarts take."""
    for site in state.sites.values():
        storage, size_bytes = site.storage, sum(job.bytes_at(site) for job in site.jobs)
        site.unplanned_bytes_s = size_bytes * site.job_pilots / max(len(site.jobs), 1) * site.losses.per_s
        storage.round_s = size_bytes / storage.bytes_s
        storage.inbound_bytes *= math.exp(-state.tick_s / INBOUND_MEMORY_S)
        own_bytes_s = costs.PASSES_PER_MOVE * (site.unplanned_bytes_s + size_bytes / site.life_s)
        storage.busy_share = (own_bytes_s + storage.inbound_bytes / INBOUND_MEMORY_S) / storage.bytes_s
        for bandwidth in storage.bandwidth, site.outflow, *(link.bandwidth for link in site.links.values()):
            if state.now_s - bandwidth.limited_s > state.timing.patience_s:
                bandwidth.recover(state.tick_s / (RECOVERY_PATIENCES * state.timing.patience_s))
    believe_storage(state)
    believe_links(state)
    for job in state.jobs.values():
        if not job.gang:
            job.measured.move_s = None
