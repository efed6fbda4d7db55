"""Which links a copy takes, whether they are free, and where a copy should go."""

from towline.scheduler import aiming
from towline.scheduler.jobs import Job
from towline.scheduler.sites import Link, Site
from towline.scheduler.state import State

PERIODIC_SHARE, URGENT_SHARE = 0.5, 0.3  # of its link, that a copy must get in order to start beside others
AT_EASE = 0.3  # a copy delays no job at storage that is busy for less than this share of its time
OVERWORKED = 0.75  # copies avoid storage that spends more than this share of its time on restarts and copies
QUOTA_KEPT_FREE = 0.15  # other sites' periodic copies leave this share of a quota free for the site's own jobs
URGENT_FREE = 0.06  # the copies that stopped jobs wait for leave this share free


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


def is_clear(link: Link, periodic: bool) -> bool:
    """Whether a copy would get enough of the link now. Periodic copies hold up only each other."""
    if link.is_busy(periodic):
        return False
    source, target = link.source, link.target
    out_bytes_s = sum(each.bytes_s for each in source.links.values() if each.is_busy(periodic))
    in_bytes_s = sum(each.bytes_s for each in target.links_in if each.is_busy(periodic))
    if not (out_bytes_s or in_bytes_s):
        return True
    spare_bytes_s = min(source.uplink_bytes_s - out_bytes_s, target.uplink_bytes_s - in_bytes_s)
    return spare_bytes_s >= link.bytes_s * (PERIODIC_SHARE if periodic else URGENT_SHARE)


def has_a_way_out(site: Site, periodic: bool) -> bool:
    return any(target.storage.writable and is_clear(link, periodic) for target, link in site.links.items())


def would_leave_idle(job: Job, sources: list[Site], targets: list[Site]) -> bool:
    """Whether a link that could carry a restart's copy would idle while that waited. It then starts beside others.

    The many links of a spanning job might never be free at once, and the best target need not be a free one.
    """
    if len(sources) > 1:
        return True
    links = sources[0].links
    is_bound = job.claim is not None and targets[1] in job.claim.gang.sites
    if is_bound or any(link.is_busy(periodic=False) for link in links.values()):
        return False
    return any(is_clear(links[site], periodic=False) for site in targets[2:] if site in links)


def choose_targets(state: State, job: Job, sources: list[Site], periodic: bool) -> list[Site]:
    """Where a cut should be held: where it is, where the job runs next, and then where the copy does least harm.

    A link is waited for only if the job has slots at its end. A mere guess at its next site yields to a free link.
    """
    partly_at = job.cuts.held.partly_at if job.cuts.held else []  # a paused periodic copy goes on where it was
    next_sites = partly_at if periodic else aiming.next_sites(job)
    is_bound = bool(partly_at if periodic else job.claim)
    here, size_bytes = job.gang.sites if job.gang else {}, job.copy_bytes(sources)
    changed_bytes = job.cut_costs.written_bytes or size_bytes

    def preference(site: Site) -> tuple[float, ...]:
        storage = site.storage
        fullness = (
            2 - storage.spare_bytes / storage.quota_bytes
            if storage.is_tight(QUOTA_KEPT_FREE if periodic else URGENT_FREE)
            else 0.0
        )
        first = (
            site not in sources,
            not site.is_heard,  # a silent agent may be the first sign of an outage
            fullness,
            is_bound and site not in next_sites,
            -here.get(site, 0),
        )
        links = [source.links[site] for source in sources if source is not site]
        sent_bytes = changed_bytes if site in job.cuts.checkpoint_sites else size_bytes
        copy_s = max((link.copy_s(sent_bytes) for link in links), default=0.0)
        if all(link.is_short(size_bytes) for link in links):
            return (
                *first,
                0.0,
                False,
                site not in next_sites,
                False,
                max((link.copy_s(link.urgent_bytes + size_bytes) for link in links), default=0.0),
            )
        is_busy = not all(is_clear(link, periodic) for link in links)
        others = (other for other in state.sites.values() if other not in sources and other is not site)
        blocks = any(
            other.needs_uplink_at_s < state.now_s + copy_s and _is_last_way_out(other, site, periodic)
            for other in others
        )
        # The copy also takes the target's storage from the jobs that run there.
        return (
            *first,
            storage.busy_share * len(site.jobs) if storage.busy_share > OVERWORKED else 0.0,
            is_busy,
            site not in next_sites,
            blocks,
            copy_s * (1 + max(storage.busy_share - AT_EASE, 0.0) * (len(site.jobs) + 1)),
        )

    stored_at = job.cuts.held.sites if job.cuts.held and job.cuts.held.sites is sources else ()
    usable = [site for site in state.sites.values() if site.takes_cuts or (site in stored_at and site.gives_cuts)]
    roomy = [site for site in usable if site in stored_at or site.has_room(size_bytes)]
    if len(roomy) >= state.copies:
        usable = roomy
    elif periodic and stored_at:
        return []  # for any other, the coordinator makes room or says why it cannot
    return sorted(usable, key=preference)


def _is_last_way_out(source: Site, target: Site, periodic: bool) -> bool:
    """Whether third sites are copying into all of the source's other targets."""
    others = [site for site in source.links if site is not target and site.storage.writable]
    return all(any(link.is_busy(periodic) for link in site.links_in if link.source is not source) for site in others)
