"""Says when a site's storage, uplink, queue or quota holds jobs back, and what would help."""

import math
from collections import Counter

from towline.scheduler import costs, stuck_cuts
from towline.scheduler.estimates import Bandwidth
from towline.scheduler.legs import is_inside_leg
from towline.scheduler.sites import Link, Site
from towline.scheduler.state import State
from towline.scheduler.wording import duration, rate

TELLING_SHARE = 0.02  # an uplink or a queue is reported once jobs wait for it for this share of their time
TELLING_PATIENCES = 4  # and a queue only once their waits add up to so long
LATE = 2  # storage is reported once unsaved work is this many times the jobs' interval between cuts
NEARLY_FULL = 0.1
NEAR, FAR_SLOWER = 2, 10  # beside cuts and restores, copies may get only a tenth of what storage can do


def review(state: State) -> None:
    """Keeps moving averages of how many of each site's jobs run, and how many stand still for its uplink or slots."""
    kept = math.exp(-state.tick_s / state.timing.bottleneck_memory_s)
    uncounted = (
        job for job in state.jobs.values() if job.cuts.stored and (job.phase != "running" or job in state.parked)
    )
    uncounted = (job for job in uncounted if state.can_count(job) and not stuck_cuts.is_stuck(job))
    stopped = [job.cuts.stored[-1] for job in uncounted]  # the others wait for no link
    seekers = (job for user in state.users.values() for job in user.seekers)
    homeless = Counter(job.stay.site for job in seekers if job.needs_only_slots)
    for site in state.sites.values():
        site.ran_s = kept * site.ran_s + state.tick_s * len(site.jobs)
        site.awaited_slots_s = kept * site.awaited_slots_s + state.tick_s * homeless[site] * site.open
        waiting = sum(site in cut.sites for cut in stopped) if site.gives_cuts else 0
        site.jobs_awaiting_uplink = kept * site.jobs_awaiting_uplink + waiting
        site.jobs_seen = kept * site.jobs_seen + waiting + sum(job not in state.parked for job in site.jobs)


def at(state: State, site: Site) -> list[str]:
    """What holds jobs back at the site, as clauses for a sentence about it."""
    found, storage = [], site.storage
    shown = _known_rate(storage.bytes_s, storage.bandwidth, is_stated=bool(site.config.storage_bytes_s))
    speed = f"its storage ({shown})" if shown else "its storage"
    help_ = "faster storage or more store servers would help"
    is_well = storage.writable and not storage.has_fault  # or else its cuts are late for that, and `sites` says so
    cut = (job for job in site.jobs if is_well and job.cuts.interval_s and not job.cuts.failures)
    running = [job for job in cut if job.phase == "running" and not (job.progress.stalled or is_inside_leg(job))]
    unsaved_s = sum(job.done_s(state.now_s) - job.cuts.stored_s for job in running)
    if site.most_slots < site.slot_limit:
        found.append(f"{speed} can keep only {site.most_slots:.0f} of its {site.slot_limit} slots saved; {help_}")
    elif storage.writes and unsaved_s > LATE * sum(job.cuts.interval_s for job in running) > 0:
        found.append(f"{speed} is so busy that a lost pilot undoes {duration(unsaved_s / len(running))}; {help_}")
    if _awaits_copies(site):
        share = site.jobs_awaiting_uplink / site.jobs_seen
        is_stated = any(link.stated_bytes_s for link in site.links.values())
        bytes_s = min(costs.outflow_bytes_s(site), _recent_outflow_bytes_s(site))
        shown = _known_rate(bytes_s, site.outflow, is_stated=is_stated)
        is_measured = site.last_copies or is_stated  # until then, storage may be the limit as well
        remedy = f"{'a faster link or ' * bool(is_measured)}longer wall limits would help"
        if slow := _slow_storage_for(site):
            remedy = f"the storage of {' and '.join(each.name for each in slow)} is the limit"
        found.append(
            f"its jobs stand still for {share:.0%} of their time while checkpoints leave it{shown and f' at {shown}'};"
            f" {remedy}"
        )
    if held_up := [
        each.name for each in state.sites.values() if _awaits_copies(each) and site in _slow_storage_for(each)
    ]:
        found.append(f"{speed} holds up the checkpoints that leave {' and '.join(held_up)}; {help_}")
    if site.awaited_slots_s > max(TELLING_SHARE * site.ran_s, TELLING_PATIENCES * state.timing.patience_s):
        share = site.awaited_slots_s / (site.awaited_slots_s + site.ran_s)
        found.append(
            f"jobs that leave it wait for new slots for {share:.0%} of their time, and it has {site.running_nodes} of "
            f"the {site.stated_node_limit} nodes that it may hold; more nodes or longer pilots would help"
        )
    if storage.is_tight(NEARLY_FULL):
        full = min(1 - storage.spare_bytes / storage.quota_bytes, 1.0)
        found.append(f"its storage is {full:.0%} full, so cuts wait for room; {_more_room(site)} would help")
    return found


def _recent_outflow_bytes_s(site: Site) -> float:
    """Of its last copies, over the time in which any was under way. Small ones never lower the planner's estimate."""
    busy_s, until_s = 0.0, -math.inf
    for began_s, ended_s, _ in sorted(site.last_copies):
        busy_s, until_s = busy_s + max(0.0, ended_s - max(began_s, until_s)), max(until_s, ended_s)
    return sum(size_bytes for _, _, size_bytes in site.last_copies) / busy_s if busy_s else math.inf


def _awaits_copies(site: Site) -> bool:
    return site.jobs_awaiting_uplink > TELLING_SHARE * site.jobs_seen > 0


def _slow_storage_for(site: Site) -> list[Site]:
    """The sites whose storage, and not a link, holds up the copies that leave this one.

    A copy is no faster than the storage at either end, so a link's measured rate alone proves nothing.
    """
    links = [link for target, link in site.links.items() if target.storage.writable]
    seen_bytes_s = _recent_outflow_bytes_s(site) if site.last_copies else 0.0

    def is_slow(end: Site, other: Site, link: Link) -> bool:
        if end.config.storage_bytes_s or end.storage.bandwidth.was_the_limit:
            bytes_s = end.storage.bytes_s
        else:  # only the same jobs' cuts at the other end show that small writes can be faster
            bytes_s = end.storage.bandwidth.least_bytes_s or math.inf
            bytes_s = bytes_s if FAR_SLOWER * bytes_s < other.storage.bandwidth.least_bytes_s else math.inf
        is_near = bytes_s < (FAR_SLOWER if FAR_SLOWER * bytes_s < other.storage.bytes_s else NEAR) * seen_bytes_s
        return is_near and bytes_s < (link.stated_bytes_s or math.inf)

    if links and all(is_slow(site, link.target, link) for link in links):
        return [site]
    return [link.target for link in links] if all(is_slow(link.target, site, link) for link in links) else []


def _known_rate(believed_bytes_s: float, bandwidth: Bandwidth, *, is_stated: bool) -> str:
    """Small transfers leave the planner's first guess as it is, so their best rate is shown. Empty for a mere guess."""
    if bandwidth.bytes_s or (is_stated and not bandwidth.least_bytes_s):
        return rate(believed_bytes_s)
    return rate(min(believed_bytes_s, bandwidth.least_bytes_s)) if bandwidth.least_bytes_s else ""


def _more_room(site: Site) -> str:
    """The stores report their room, and not what limits it."""
    has_quota = any(store.quota_bytes for store in site.config.stores)
    return "a higher quota_bytes, or more disk space if that is the limit," if has_quota else "more disk space"
