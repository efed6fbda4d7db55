"""Which links a copy takes, whether they are free, and where a copy should go."""

from towline.scheduler import aiming
from towline.scheduler.jobs import Cut, Job
from towline.scheduler.sites import SHORT_S, Link, Site
from towline.scheduler.state import State

PERIODIC_SHARE, URGENT_SHARE = 0.5, 0.3  # of its link, that a copy must get to count as served beside others
AT_EASE = 0.3  # a copy delays no job at storage that is busy for less than this share of its time
OVERWORKED = 0.75  # copies avoid storage that spends more than this share of its time on restarts and copies
QUOTA_KEPT_FREE = 0.15  # other sites' periodic copies leave this share of a quota free for the site's own jobs
URGENT_FREE = 0.06  # the copies that stopped jobs wait for leave this share free
FAR_SLOWER = 2  # a link is passed over if it alone takes this many times as long as another with its queue
WORTH_RESENDING = 1.5  # a copy that has begun moves to another link only if that ends so many times sooner


def route(job: Job, sources: list[Site], targets: list[Site]) -> dict[Link, float]:
    """The bytes that each link carries until the cut is at the first two targets."""
    link_bytes: dict[Link, float] = {}
    for source in sources if targets else ():
        holder = source if source in targets else targets[0]
        for one, other in [(source, holder), *((holder, target) for target in targets[:2])]:
            if one is not other:
                link = one.links[other]
                link_bytes[link] = link_bytes.get(link, 0.0) + job.copy_bytes(sources) / len(sources)
    return link_bytes


def is_clear(link: Link, periodic: bool, within_s: float = SHORT_S) -> bool:
    """Whether a copy would get enough of the link by then. Periodic copies hold up only each other."""
    if link.is_busy(periodic, within_s):
        return False
    source, target = link.source, link.target
    out_bytes_s = sum(each.bytes_s for each in source.links.values() if each.is_busy(periodic, within_s))
    in_bytes_s = sum(each.bytes_s for each in target.links_in if each.is_busy(periodic, within_s))
    if not (out_bytes_s or in_bytes_s):
        return True
    spare_bytes_s = min(source.uplink_bytes_s - out_bytes_s, target.uplink_bytes_s - in_bytes_s)
    return spare_bytes_s >= link.bytes_s * (PERIODIC_SHARE if periodic else URGENT_SHARE)


def has_a_way_out(site: Site) -> bool:
    """For a periodic copy."""
    return any(target.storage.writable and is_clear(link, periodic=True) for target, link in site.links.items())


def _ends_in_s(link: Link, size_bytes: float, periodic: bool) -> float:
    """For a copy that comes after all those on the link, and after other sites' copies to its target."""
    inbound_s = sum(each.left_bytes(periodic) for each in link.target.links_in) / link.target.uplink_bytes_s
    return max(link.copy_s(link.left_bytes(periodic)), inbound_s) + link.copy_s(size_bytes)


def sooner_targets(state: State, job: Job, cut: Cut, link: Link) -> list[Site] | None:
    """Other targets for a copy that is under way, if the job would run again sooner with those."""
    source, stay_s = link.source, cut.counts_at_s - state.now_s
    claimed = job.claim.gang.sites if job.claim else {}
    if cut.links != [link] or cut.sites != [source] or cut.copy_to[0] is not source or stay_s < SHORT_S:
        return None
    if not cut.is_queued and all(other.bytes_s <= FAR_SLOWER * link.bytes_s for other in source.links.values()):
        return None
    for site in cut.copy_to[2:]:
        if not (site.takes_cuts and site.is_heard and site.has_room(cut.size_bytes)) or _fullness(site, False):
            continue
        other = source.links[site]
        go_s = _ends_in_s(other, cut.size_bytes, False) * (FAR_SLOWER if link.target in claimed else 1)
        if not cut.is_queued or link.target in claimed:
            is_sooner = WORTH_RESENDING * go_s + SHORT_S < stay_s and link.bytes_s * FAR_SLOWER < other.bytes_s
        elif site in claimed:
            is_sooner = other.copy_s(cut.size_bytes) < FAR_SLOWER * stay_s
        else:
            is_sooner = not other.is_busy(periodic=False) and go_s < stay_s and not _overwork(site)
        if is_sooner:
            return [source, site, *(each for each in cut.copy_to[1:] if each is not site)]
    return None


def _fullness(site: Site, periodic: bool) -> float:
    is_tight = site.storage.is_tight(QUOTA_KEPT_FREE if periodic else URGENT_FREE)
    return 2 - site.storage.spare_bytes / site.storage.quota_bytes if is_tight else 0.0


def _overwork(site: Site) -> float:
    """A copy also takes its target's storage from the jobs that run there."""
    return site.storage.busy_share * len(site.jobs) if site.storage.busy_share > OVERWORKED else 0.0


def choose_targets(state: State, job: Job, sources: list[Site], periodic: bool) -> list[Site]:
    """Where a cut should be held: where it is, where the job runs next, and then where the copy does least harm.

    A link is waited for only if the job has slots at its end. A mere guess at its next site yields to a free link.
    """
    stored_at = job.cuts.held.sites if job.cuts.held and job.cuts.held.sites is sources else ()
    here, size_bytes = job.gang.sites if job.gang else {}, job.copy_bytes(sources)
    usable = [site for site in state.sites.values() if site.takes_cuts or (site in stored_at and site.gives_cuts)]
    roomy = [site for site in usable if site in stored_at or site.has_room(size_bytes)]
    if len(roomy) >= state.copies:
        usable = roomy
    elif periodic and stored_at:
        return []  # for any other, the coordinator makes room or says why it cannot
    next_sites = () if periodic else aiming.next_sites(job)
    links = {site: [source.links[site] for source in sources if source is not site] for site in usable}
    changed_bytes = job.cut_costs.written_bytes or size_bytes
    sent = {site: changed_bytes if site in job.cuts.checkpoint_sites else size_bytes for site in usable}
    ends_s = {site: max((_ends_in_s(each, sent[site], periodic) for each in links[site]), default=0) for site in usable}
    soonest_s = min((ends_s[site] for site in usable if site not in sources), default=0.0)

    def preference(site: Site) -> tuple[float, ...]:
        is_claimed = bool(job.claim) and site in next_sites
        copy_s = max((link.copy_s(size_bytes) for link in links[site]), default=0.0)
        is_slow = copy_s > SHORT_S + FAR_SLOWER ** (1 + is_claimed) * soonest_s * size_bytes / (changed_bytes or 1.0)
        # A silent agent may be the first sign of an outage.
        first = (
            site not in sources,
            not site.is_heard,
            _fullness(site, periodic),
            is_slow,
            not is_claimed,
            -here.get(site, 0),
        )
        if all(link.is_short(size_bytes) for link in links[site]):
            return (*first, 0.0, 0, site not in next_sites, ends_s[site])
        load = sum((not is_clear(link, periodic)) + link.is_busy(periodic) for link in links[site])
        harm = 1 + max(site.storage.busy_share - AT_EASE, 0.0) * (len(site.jobs) + 1)
        return (*first, _overwork(site), load, site not in next_sites, ends_s[site] * harm)

    return sorted(usable, key=preference)
