"""Where the jobs of a silent site would restart, so that their checkpoints can be copied there meanwhile."""

from towline.scheduler.jobs import Job
from towline.scheduler.sites import Site
from towline.scheduler.state import State


def to_fill(state: State) -> dict[Job, Site]:
    """Leaves out each job for which a site that holds its checkpoint has room."""
    since_s = state.now_s - state.timing.lease_s
    silent = (site for site in state.sites.values() if not site.reachable and site.silent_since_s <= since_s)
    jobs = sorted({job for site in silent for job in site.jobs}, key=lambda job: job.order)
    spare_slots: dict[Site, float] = {s: s.slot_limit - s.running_slots + s.free_slots for s in state.sites.values()}
    standbys: dict[Job, Site] = {}
    for job in jobs:
        holders, slots = job.cuts.checkpoint_sites, {site: job.footprint(site, job.spec.ranks) for site in job.per_node}
        fit = [site for site in slots if site.reachable and job.can_use(site) and spare_slots[site] >= slots[site]]
        fit = [site for site in fit if site in holders or (site.takes_cuts and site.has_room(job.state_bytes))]
        if fit and any(site.gives_cuts for site in holders) and not job.progress.has_exited:
            best = min(fit, key=lambda s: (s not in holders, s.on_demand, s.free_slots < slots[s], s.waits.typical_s))
            spare_slots[best] -= slots[best]
            standbys |= {} if best in holders else {job: best}
    return standbys
