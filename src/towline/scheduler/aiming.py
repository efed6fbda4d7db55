"""Keeps a moving job's next slots and the target of its copy together, so that its state crosses a link only once.

A job that restarts where it ran needs a second copy anywhere, and so can take whichever link is free. That makes its
own site the best, as long as slots are due there, and its storage has time for restores beside the copies.
"""

from collections import Counter
from collections.abc import Collection

from towline.scheduler import costs
from towline.scheduler.jobs import Job
from towline.scheduler.sites import SHORT_S, Site
from towline.scheduler.spanning import must_span
from towline.scheduler.state import State

PATIENT_MOVES = 4  # a job waits for slots at its own site for this many times the cost of a move
DEAR_GAIN = 0.5  # a dear job changes sites only to lose less than this share of what it loses at its own
GANGS_ON_ORDER = 4  # a site that is so many gangs short will surely have slots for a job that made way


def next_sites(job: Job) -> Collection[Site]:
    """Where the job will run next, as far as is known."""
    if job.claim:
        return job.claim.gang.sites
    if job.wait.displaced_why:
        short = {site: site.wanted_slots - site.running_slots for site in job.per_node if job.can_use(site)}
        if short and short[awaited := max(short, key=short.__getitem__)] >= GANGS_ON_ORDER * job.slots:
            return [awaited]
    return [job.wait.home] if job.wait.home and not job.wait.displaced_why else ()


def holders(job: Job) -> list[Site]:
    """The sites that will hold the checkpoint from which the job restarts. Empty: that can still be chosen."""
    cuts = job.cuts
    if last := cuts.last:
        return last.copy_to[:2]
    if job.phase == "running" or cuts.queued:
        return []
    return cuts.copying[-1].copy_to[:2] if cuts.copying else cuts.checkpoint_sites


def storage_delay_s(site: Site) -> float:
    """How much longer than its links the site's storage would take, if the jobs that it copies also restarted there."""
    more_s_per_byte = costs.PASSES_PER_MOVE / site.storage.bytes_s - 1 / costs.outflow_bytes_s(site)
    if more_s_per_byte <= 0:
        return 0.0
    left = [each.left_bytes for link in site.links.values() for cut, each in link.copies.items() if not cut.is_periodic]
    delay_s = more_s_per_byte * (sum(left) - max(left, default=0.0))
    return delay_s if delay_s > SHORT_S else 0.0


def second_sites(job: Job) -> list[Site]:
    """Where its newest cut is held or is on its way to, apart from the job's own site."""
    cut = job.cuts.last or (job.cuts.copying[-1] if job.cuts.copying else None)
    sites = [] if job.cuts.held and not job.cuts.last else cut.copy_to[:2] if cut else holders(job)
    return [site for site in sites if site is not job.stay.site]


def is_fresh(state: State, job: Job) -> bool:
    """Whether the job stopped so recently that slots at its last site may still come."""
    return bool(job.stay.site) and state.now_s - job.wait.since_s < PATIENT_MOVES * costs.usual_move_s(job)


def slots_wanted_back(state: State, seekers: list[Job]) -> Counter[Site]:
    wanted = Counter[Site]()
    for job in seekers:
        if job.stay.site and is_fresh(state, job):
            wanted[job.stay.site] += job.slots
    return wanted


def _has_room_for(job: Job, home: Site) -> bool:
    """Whether the site's node limit leaves room for the job. A site that others have filled has no slots to come."""
    if job.gang or home.slot_limit - home.running_slots + home.free_slots >= job.slots:
        return True
    taken_slots = sum(pilot.slots - pilot.free_slots for pilot in home.running.values() if not pilot.retiring)
    return home.slot_limit - taken_slots >= job.slots


def are_slots_coming(state: State, job: Job, home: Site | None, within_s: float) -> bool:
    """Whether a pilot can be counted on to start for the job, if it left its gang at `home` now."""
    return bool(home and state.has_blocked_request(home)) or any(
        site.waits.typical_s < within_s + SHORT_S
        and site.grants_requests
        and not site.problem
        and (site is home or site.running_slots + job.slots <= site.slot_limit)
        for site in job.per_node
        if job.can_use(site)
    )


def worse_than_waiting(state: State, job: Job, wanted_back: Counter[Site]) -> list[Site]:
    """Sites to avoid, because the job's state would cross a link a second time: to restore there, or to move back."""
    home = job.stay.site
    if home is None or not job.can_use(home) or job.wait.displaced_why or must_span(job):
        return []
    if job.needs_only_slots and state.now_s > job.wait.ready_s + state.timing.home_wait_s:
        return []  # it has waited long enough, whatever is expected of its own site
    is_quick = home.waits.typical_s < costs.usual_move_s(job) and state.now_s >= home.retry_at_s
    is_coming = (home.on_demand or is_quick) and not home.is_refusing and _has_room_for(job, home)
    is_waiting_anyway = home.on_demand and bool(job.cuts.stored)
    is_due = is_coming or is_waiting_anyway or home.free_slots >= job.slots or state.has_blocked_request(home)
    if not is_due or costs.copy_s(job, home) < SHORT_S or not ((fresh := is_fresh(state, job)) or job.cuts.queued):
        return []
    slack_share, held_at = costs.slack_share(job, state.now_s), holders(job)
    own = costs.site_overhead(job, home) + home.on_demand * slack_share
    if costs.is_dear(job, state.timing):  # going elsewhere would tie its copy to one link, so a small gain is none
        own *= DEAR_GAIN
    relieving = second_sites(job) if storage_delay_s(home) else []
    return [
        site
        for site in job.per_node
        if site is not home
        and site not in relieving
        and (
            (held_at and site not in held_at)
            or site.free_slots - wanted_back[site] < job.slots
            or (fresh and costs.site_overhead(job, site) + site.on_demand * slack_share > own)
        )
    ]
