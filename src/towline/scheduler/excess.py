"""Pilots that a leader inherits although the site's limits have no room for them, as after the limits were lowered.

Such a request is cancelled. Such a pilot gets no more jobs, and those that it has are checkpointed and queued again.
A job that cannot be saved, or that no longer fits anywhere, runs on.
"""

from towline.scheduler.jobs import Job
from towline.scheduler.sites import Pilot, Site
from towline.scheduler.state import State


def shed(state: State) -> None:
    for site in state.sites.values():
        if site.may_have_excess and site.reachable and site.config.provider:
            _cancel_requests(state, site)
            _retire_pilots(state, site)
            excess = [pilot for pilot in site.running.values() if pilot.exceeds and pilot.gangs]
            site.may_have_excess = bool(excess)
            for pilot in excess:
                for gang, job in list(pilot.gangs.items()):
                    if gang is job.gang and _can_leave(job) and state.fits_or_measure(job):
                        state.depart(job, f"pilot {pilot.id} was beyond the {pilot.exceeds} of {site.name}")


def _can_leave(job: Job) -> bool:
    return job.cuts.are_possible and job.misfit is None


def _cancel_requests(state: State, site: Site) -> None:
    """Keeps the oldest. The node limit is left to provisioning, since requests may wait beyond it."""
    config, kept = site.config, 0
    for pilot in sorted(site.queued.values(), key=lambda pilot: pilot.requested_s):
        if pilot.node_count > site.stated_pilot_nodes:
            state.release(pilot, "it would exceed the site's max_nodes_per_pilot")
        elif kept + len(site.running) >= config.max_pilots:
            state.release(pilot, "it would exceed the site's max_pilots")
        elif kept == config.max_queued_pilots:
            state.release(pilot, "it would exceed the site's max_queued_pilots")
        else:
            kept += 1


def _retire_pilots(state: State, site: Site) -> None:
    def worth(pilot: Pilot) -> tuple[bool, bool, bool, bool, int, float]:
        """One that ends soon may be handing over to its successor. The pilots of one job stay or go together."""
        jobs = pilot.gangs.values()
        return (
            pilot not in state.silent,
            not all(map(_can_leave, jobs)),
            pilot.deadline_s - state.now_s >= site.life_s / 2,
            bool(jobs),
            -min((job.order for job in jobs), default=0),
            pilot.deadline_s,
        )

    nodes_left, pilots_left = site.config.node_limit, site.config.max_pilots
    staying = [pilot for pilot in site.running.values() if not pilot.retiring and pilot.deadline_s > state.now_s]
    for pilot in sorted(staying, key=worth, reverse=True):
        if pilot.node_count > nodes_left:
            pilot.retire_beyond("node_limit")
        elif pilot.node_count > site.stated_pilot_nodes:
            pilot.retire_beyond("max_nodes_per_pilot")
        elif not pilots_left:
            pilot.retire_beyond("max_pilots")
        else:
            nodes_left, pilots_left = nodes_left - pilot.node_count, pilots_left - 1
