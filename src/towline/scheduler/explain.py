"""Says in plain words what a job or a pilot is waiting for."""

import math

from towline.scheduler import costs, queue, reservations, sharing
from towline.scheduler.fit import Room
from towline.scheduler.jobs import Job
from towline.scheduler.processors import Processors, may_suit
from towline.scheduler.sites import Pilot, Site
from towline.scheduler.spanning import must_span
from towline.scheduler.state import State


def duration(seconds: float) -> str:
    if seconds < 90:
        return f"{max(seconds, 1):.0f} s"
    return f"{seconds / 60:.0f} min" if seconds < 5400 else f"{seconds / 3600:.1f} h"


def reason(state: State, job: Job) -> str | None:
    """Cheap enough to be asked of every job in a listing."""
    if job.blocked or job.phase in ("starting", "running"):
        return job.blocked
    if job.phase == "stopping":
        return "waiting for its old ranks to stop"
    if job.copying or job.held:
        return "waiting for its checkpoint to reach a second site"
    if job.claim:
        return "waiting for other jobs to make way"
    if state.now_s < job.retry_at_s:
        return f"waiting to try again after {job.false_starts} starts that broke off"
    usable = [site for site in job.per_node if job.can_use(site)]
    if sum(site.node_limit * job.per_node[site] for site in usable) < job.spec.ranks:
        closed = [_why_closed(job, site) for site in job.per_node if site not in usable]
        return "; ".join([*closed, *(_grants(site) for site in usable if site.node_limit < site.stated_node_limit)])
    short = [site for site in usable if site.wanted_slots > site.running_slots]
    if coming := [site.name for site in short if site.queued and not _is_troubled(site)]:
        return f"waiting for pilots to start at {', '.join(coming)}"
    troubled: dict[str, list[str]] = {}
    for site in filter(_is_troubled, usable):
        troubled.setdefault(site.problem or site.refusal, []).append(site.name)
    if troubled:
        return "; ".join(f"no pilots from {' or '.join(names)}: {text}" for text, names in troubled.items())
    if not any(site.jobs for site in usable):
        return "waiting for pilots"
    return f"waiting for {job.slots} free slots" + (", reserved for it" if job.reserved_s is not None else "")


def _is_troubled(site: Site) -> bool:
    return bool(site.problem or site.refusals)


def _grants(site: Site) -> str:
    said = f" ({site.refusal})" if site.refusal else ""
    return f"{site.name} has granted no more than {site.node_limit} of its {site.stated_node_limit} nodes{said}"


def _why_closed(job: Job, site: Site) -> str:
    if not site.reachable:
        return f"{site.name} is out of reach"
    if site.drained:
        return f"{site.name} is drained"
    if site.over_budget:
        return f"{site.name} has spent its budget of {site.config.budget_slot_hours:g} slot-hours"
    if not may_suit(Processors.of(job.cpu_flags).vendors, site.processors):
        return f"the CPUs at {site.name} are another vendor's, which may change its results (see --vendors)"
    return f"the CPUs at {site.name} differ from those that the job keeps to"


def why(state: State, job: Job) -> list[str]:
    if job.gang and job.phase != "stopping":
        return _why_running(state, job)
    lines = []  # they follow the job's state and its reason
    if job.displaced_why:
        lines.append(f"It was checkpointed and stopped because {job.displaced_why}.")
    if job.claim:
        return [*lines, f"Slots are set aside for it at {', '.join(site.name for site in job.claim.gang.sites)}."]
    if job.blocked:
        return lines
    lines.append(f"It needs {job.slots} slots at once" + (", more than any one site has." if must_span(job) else "."))
    room = Room(state, job)
    lines += [_site_line(job, site, room) for site in job.per_node]
    ahead = _jobs_ahead(state, job)
    if ahead:
        lines.append(f"Jobs ahead of it, by fair share and priority: {len(ahead)}.")
    if len(state.users) > 1 and not sharing.is_within_share(state, job.user):
        lines.append(f"Its user is due {job.user.due_slots:.0f} slots and has been using as many, so others go first.")
    if job.reserved_s is not None:
        lines.append(_reservation_line(state, job))
    start_s = _expected_start_s(state, job, ahead, room)
    if start_s < math.inf:
        sooner = ", or sooner if it can backfill or others end before their --time" if ahead or state.placed else ""
        return [*lines, f"It should start in about {duration(start_s)}{sooner}."]
    unknown = (
        "When it will start is not known: "
        "that depends on sites that are closed or refuse pilots, or on jobs that gave no --time."
    )
    return [*lines, unknown]


def _reservation_line(state: State, job: Job) -> str:
    reservation = reservations.reserve(state, job)
    if reservation.at_s == math.inf:
        return "It holds a reservation: smaller jobs that start now are moved out as soon as it fits."
    where, when = ", ".join(site.name for site in reservation.sites), duration(reservation.at_s - state.now_s)
    return (
        f"It holds a reservation at {where}, due in {when}: smaller jobs that start now end by then or are moved out."
    )


def _why_running(state: State, job: Job) -> list[str]:
    gang, now_s = job.gang, state.now_s
    assert gang
    where = ", ".join(f"{ranks} at {site.name}" for site, ranks in gang.sites.items())
    lines = [f"It is {job.phase}, with its ranks placed {where}."]
    lines += [f"It stands still because {site.name} is out of reach." for site in gang.sites if not site.reachable]
    if len(gang.sites) > 1:
        lines.append(f"Across these sites a step takes about {costs.slowdown(job, gang.sites):.2f} times as long.")
    if job.departure:
        lines.append(f"It is being checkpointed and moved because {job.departure.why}.")
    elif job.leave_at_s < math.inf:
        lines.append(f"It will move within {duration(job.leave_at_s - now_s)}, ahead of a wall limit.")
    if not job.cuttable:
        lines.append("It cannot be checkpointed, so it starts again if it loses a pilot.")
    elif job.cut_due_s < math.inf:
        lines.append(f"Its next cut is due in {duration(job.cut_due_s - now_s)}.")
    if job.left_s(now_s) < math.inf:
        lines.append(f"By its estimate, {duration(job.left_s(now_s))} of run time remain.")
    return lines


def _site_line(job: Job, site: Site, room: Room) -> str:
    if not job.can_use(site):
        return f"{_why_closed(job, site)}."
    line = f"{site.name} has room for {room.ranks_at(site)} of its ranks, and runs {site.running_nodes} of "
    line += f"{site.node_limit} nodes; pilots queued: {len(site.queued)}"
    if site.queued and site.waits.typical_s:
        line += f" (a typical wait is {duration(site.waits.typical_s)})"
    if site.node_limit < site.stated_node_limit:
        line += f"; {_grants(site)}"
    if _is_troubled(site):
        line += f"; its queue reports: {site.problem or site.refusal}"
    return line + "."


def _jobs_ahead(state: State, job: Job) -> list[Job]:
    own = queue.queue_of(job.user, state.now_s)
    ahead = own[: own.index(job)] if job in own else []
    level = (job.user.slots + sum(other.slots for other in ahead)) / job.user.weight
    is_within = sharing.is_within_share(state, job.user)
    for user in state.users.values():
        slots = user.slots
        for other in queue.queue_of(user, state.now_s) if user is not job.user else ():
            outranks = slots < user.due_slots and (other.spec.priority > job.spec.priority or not is_within)
            if slots >= level * user.weight and not (outranks and sharing.is_within_share(state, user)):
                break
            ahead.append(other)
            slots += other.slots
    return ahead


def _expected_start_s(state: State, job: Job, ahead: list[Job], room: Room) -> float:
    """When pilots that start and jobs that end will have brought enough slots for it and those ahead of it."""
    now_s = state.now_s
    sites = [site for site in job.per_node if job.can_use(site) and (site.running or not _is_troubled(site))]
    borrowed = set(reservations.borrowers(state, job))
    coming = [
        (0.0, room.ranks_at(site) * job.spec.cores_per_rank - site.free_slots) for site in sites
    ]  # of no use to it
    coming += [each for site in sites for each in reservations.supply(state, site, borrowed)]
    after_s, _ = reservations.time_to_gather(job.slots + sum(other.slots for other in ahead), coming)
    if after_s < math.inf:
        return after_s
    capacity = sum(site.slot_limit for site in sites)
    work = sum(other.slots * other.left_s(now_s) for other in [*ahead, *state.placed])
    return work / capacity if capacity >= job.slots and work else math.inf


def pilot_reason(state: State, pilot: Pilot) -> str:
    site = pilot.site
    if pilot.is_probe and not pilot.nodes:
        return "queued to find out whether the site grants more nodes again"
    if not pilot.nodes:
        return "queued for waiting jobs" if site.wanted_slots > site.running_slots else "queued as a successor"
    if pilot.gangs:
        jobs = list(dict.fromkeys(job.id for job in pilot.gangs.values()))
        listed = ", ".join(jobs[:5]) + (f" and {len(jobs) - 5} more" if len(jobs) > 5 else "")
        return f"runs job{'s' * (len(jobs) > 1)} {listed}"
    if not site.reachable:
        return "idle: its site is out of reach"
    if site.running_slots - pilot.slots < site.wanted_slots:
        return "idle: kept for jobs that need more slots than have started, or that are about to move"
    return f"idle: released in {duration(pilot.idle_since_s + state.timing.idle_pilot_s - state.now_s)}"
