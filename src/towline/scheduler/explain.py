"""Says in plain words what a job or a pilot is waiting for."""

import math

from towline.scheduler import baselines, bottlenecks, costs, queue, reservations, sharing, stuck_cuts
from towline.scheduler.fit import Room
from towline.scheduler.jobs import Gang, Job
from towline.scheduler.moves import stranded_at_s, why_to_leave
from towline.scheduler.placement import spans_from_s
from towline.scheduler.processors import Processors, may_suit
from towline.scheduler.sick import why_useless
from towline.scheduler.sites import Pilot, Site
from towline.scheduler.spanning import holders, least_slowdown, limits, must_span
from towline.scheduler.state import State
from towline.scheduler.transfers.departures import runs_on
from towline.scheduler.wording import duration

FAR_BACK = "The queue is so long that its start is estimated only once it is near the front."


def reason(state: State, job: Job) -> str | None:
    """Cheap enough to be asked of every job in a listing."""
    if job.blocked or job.phase in ("starting", "running"):
        return job.blocked
    if job.phase == "stopping":
        return "waiting for its old ranks to stop"
    if job.misfit:
        return f"waiting for a change of the deployment, since {job.misfit}"
    if job.cuts.held and not state.can_count(job):
        return "waiting for a second site that can store its checkpoint"
    if (cut := job.cuts.queued) and cut.sites[0].link_queue_s:
        return f"waiting for its turn on the link out of {cut.sites[0].name}"
    if job.cuts.copying or job.cuts.held:
        return "waiting for its checkpoint to reach a second site"
    if job.claim:
        return "waiting for other jobs to make way"
    usable = [site for site in job.per_node if job.can_use(site)]
    if sum(site.node_limit * job.per_node[site] for site in usable) < job.spec.ranks:
        closed = [_why_closed(state, job, site) for site in job.per_node if site not in usable]
        return "; ".join([*closed, *(_grants(site) for site in usable if site.node_limit < site.stated_node_limit)])
    if (most := job.spec.max_slowdown) and not holders(job):
        cost = f", where a step takes {least_slowdown(job):.3g} times as long" if job.measured.profile else ""
        closed = [_why_closed(state, job, site) for site in job.per_node if site not in usable]
        closed += [_grants(site) for site in usable if site.node_limit < site.stated_node_limit]
        return "; ".join([f"it has to span sites{cost}, and its max_slowdown is {most:g}", *closed])
    short = [site for site in usable if site.wanted_slots > site.running_slots]
    if coming := [site.name for site in short if site.queued and not _is_troubled(site)]:
        return f"waiting for pilots to start at {', '.join(coming)}"
    troubled: dict[str, list[str]] = {}
    for site in filter(_is_troubled, usable):
        troubled.setdefault(_trouble(site), []).append(site.name)
    if troubled:
        return "; ".join(f"no pilots from {' or '.join(names)}: {text}" for text, names in troubled.items())
    if not any(site.jobs for site in usable):
        for site in usable:
            if why := next(filter(None, map(why_useless, site.running.values())), ""):
                return f"waiting for other pilots at {site.name}, since {why}"
        return "waiting for pilots"
    return f"waiting for {job.slots} free slots" + (", reserved for it" if job.wait.reserved_s is not None else "")


def _is_troubled(site: Site) -> bool:
    return bool(site.problem or site.refusals) or _is_on_hold(site)


def _is_on_hold(site: Site) -> bool:
    return bool(site.queued) and all(pilot.is_held for pilot in site.queued.values())


def _trouble(site: Site) -> str:
    return site.problem or ("its pilots are held until a person releases them" if _is_on_hold(site) else site.refusal)


def _grants(site: Site) -> str:
    said = f" ({site.refusal})" if site.refusal else ""
    return f"{site.name} has granted no more than {site.node_limit} of its {site.stated_node_limit} nodes{said}"


def _why_closed(state: State, job: Job, site: Site) -> str:
    if not site.reachable:
        return f"{site.name} is out of reach"
    if site.drained:
        return f"{site.name} is drained"
    if site.over_budget:
        budget, left = site.config.budget_slot_hours or 0.0, site.budget_left_slot_s(state.now_s) / 3600
        if left > budget / 2 > 0:
            return f"{site.name} has {left:.3g} slot-hours of its budget left, too few to start this job and save it"
        return f"{site.name} has spent its budget of {budget:g} slot-hours"
    if site.name in job.wait.avoided_sites:
        return f"it has failed at {site.name} more than once, so it waits a while for another site"
    if site in job.futile_sites:
        return f"at {site.name} it would lose a pilot about as often as it can be saved"
    if site.outages.flaps and may_suit(job.cpu_flags, site.processors):
        return f"{site.name} keeps going out of reach"
    if baselines.is_inherited(job):
        return (
            f"the CPUs at {site.name} may round otherwise than those of this command's earlier runs "
            "(with another list of --site options it starts afresh, and may use them)"
        )
    if not may_suit(Processors.of(job.cpu_flags).vendors, site.processors):
        return f"the CPUs at {site.name} are another vendor's, which may change its results (see --vendors)"
    return f"the CPUs at {site.name} differ from those that the job keeps to"


def why(state: State, job: Job) -> list[str]:
    is_placed = job.gang is not None and job.phase != "stopping"
    sites = job.gang.sites if job.gang and is_placed else job.per_node
    held_back = [f"At {site.name}, {clause}." for site in sites for clause in bottlenecks.at(state, site)]
    return [*(_why_running(state, job) if is_placed else _why_waiting(state, job)), *held_back]


def _why_waiting(state: State, job: Job) -> list[str]:
    lines = []  # they follow the job's state and its reason
    if job.wait.displaced_why:
        lines.append(f"It was checkpointed and stopped because {job.wait.displaced_why}.")
    if job.claim:
        return [*lines, f"Slots are set aside for it at {', '.join(site.name for site in job.claim.gang.sites)}."]
    if job.blocked or job.misfit:
        return lines
    if stuck_cuts.is_waiting(state, job):
        wait = duration(max(stuck_cuts.waits_until_s(state, job) - state.now_s, 0.0))
        redone = duration(job.cuts.stored_s - job.cuts.saved_s)
        return [*lines, f"It holds no slots, and waits {wait} more for its cut. Then it repeats {redone} of work."]
    lines.append(f"It needs {job.slots} slots at once" + (", more than any one site has." if must_span(job) else "."))
    room = Room(state, job)
    lines += [_site_line(state, job, site, room) for site in job.per_node]
    ahead = _jobs_ahead(state, job)
    is_ahead = {other.id for other in ahead}.__contains__
    is_far_back = any(state.backlog.has_more_behind(user, is_ahead) for user in state.users)
    if ahead:
        lines.append(f"Jobs ahead of it, by fair share and priority: {'at least ' * is_far_back}{len(ahead)}.")
    if len(state.users) > 1 and not sharing.is_within_share(state, job.user):
        lines.append(f"Its user is due {job.user.due_slots:.0f} slots and has been using as many, so others go first.")
    if job.wait.reserved_s is not None:
        lines.append(_reservation_line(state, job))
    if is_far_back:
        return [*lines, FAR_BACK]
    start_s = _expected_start_s(state, job, ahead, room)
    if (
        not must_span(job)
        and (gang := room.across_sites())
        and (in_s := spans_from_s(state, job) - state.now_s) < start_s
    ):
        where = " and ".join(sorted(site.name for site in gang.sites))
        return [
            *lines,
            f"Unless a site has room first, it will be tried across {where} in about {duration(in_s + state.tick_s)}.",
        ]
    if start_s < math.inf and not all(_is_on_hold(site) and not site.running for site in job.per_node):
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


def _silence_line(state: State, job: Job, gang: Gang, silent: str) -> str:
    if job.blocked:
        return f"It cannot restart elsewhere for now: {job.blocked}."
    if sum(limits(job).values()) < job.spec.ranks:
        return f"No other site can take it, so it waits for {silent}."
    in_s = stranded_at_s(state, job, gang) - state.now_s
    when = f"in about {duration(in_s + state.tick_s / 2)}, or then " if in_s > 0 else ""
    redone = duration(max(0.0, job.done_s(state.now_s) - job.cuts.saved_s))
    return (
        f"Unless {silent} returns, it restarts elsewhere {when}as soon as it has slots, and repeats {redone} of work."
    )


def _why_running(state: State, job: Job) -> list[str]:
    gang, now_s = job.gang, state.now_s
    assert gang
    where = ", ".join(f"{ranks} at {site.name}" for site, ranks in gang.sites.items())
    if silent := " and ".join(site.name for site in gang.sites if not site.reachable):
        stands_still = f"It stands still because {silent} is out of reach."
        return [f"Its ranks are placed {where}.", stands_still, _silence_line(state, job, gang, silent)]
    lines = [
        f"Its ranks are placed {where}."
        if job.progress.stalled
        else f"It is {job.phase}, with its ranks placed {where}."
    ]
    if len(gang.sites) > 1:
        basis = "as measured" if frozenset(gang.sites) in job.measured.slowdowns else "by a first estimate"
        lines.append(f"Across these sites a step takes {costs.slowdown(job, gang.sites):.3g} times as long, {basis}.")
    lines += [
        f"Pilot {pilot.id} has fallen silent."
        for pilot in gang.pilots
        if pilot in state.silent and gang.is_silent_on(pilot)
    ]
    if job.departure and runs_on(state, job):
        last = duration(job.stay.must_leave_s - now_s)
        lines.append(f"It runs on until it has other slots, or for {last}, and is moved because {job.departure.why}.")
    elif job.departure:
        lines.append(f"It is being checkpointed and moved because {job.departure.why}.")
    elif (why := why_to_leave(gang)) and (job.cuts.are_possible or job.spec.uncut_s is not None):
        lines.append(f"It will move as soon as a new checkpoint can count, because {why}.")
    elif job.stay.leave_at_s < math.inf:
        lines.append(f"It will move in about {duration(job.stay.leave_at_s - now_s)}, ahead of a wall limit.")
    if job.spec.uncut_s is not None:
        lines.append("It is saved only between its steps, so a step starts again if it loses a pilot.")
    elif not job.cuts.are_possible:
        lines.append("It cannot be checkpointed, so it starts again if it loses a pilot.")
    elif job.legs.will_cut_at_boundary:
        lines.append(f"It is cut and moved between its steps, which take up to {duration(max(job.legs.lengths_s))}.")
    elif job.cuts.due_s < math.inf and not job.progress.stalled:
        lines.append(f"Its next cut is due in {duration(job.cuts.due_s - now_s)}.")
    if job.left_s(now_s) < math.inf:
        lines.append(f"By its estimate, {duration(job.left_s(now_s))} of run time remain.")
    return lines


def _site_line(state: State, job: Job, site: Site, room: Room) -> str:
    if not job.can_use(site):
        return f"{_why_closed(state, job, site)}."
    line = f"{site.name} has room for {room.ranks_at(site)} of its {job.spec.unit}, and runs {site.running_nodes} of "
    line += f"{site.node_limit} nodes; pilots queued: {len(site.queued)}"
    if site.queued and site.waits.typical_s:
        line += f" (a typical wait is {duration(site.waits.typical_s)})"
    if site.node_limit < site.stated_node_limit:
        line += f"; {_grants(site)}"
    if _is_troubled(site):
        line += f"; its queue reports: {_trouble(site)}"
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
    coming = {
        site: [
            (0.0, room.ranks_at(site) * job.spec.cores_per_rank - site.free_slots),  # the rest is of no use to it
            *reservations.supply(state, site, borrowed),
        ]
        for site in sites
    }
    everywhere = [each for at_site in coming.values() for each in at_site]
    after_s, _ = reservations.time_to_gather(job.slots + sum(other.slots for other in ahead), everywhere)
    if not must_span(job):  # its own slots must also be at one site
        whole = (site for site in sites if limits(job)[site] >= job.spec.ranks)
        after_s = max(
            after_s, min((reservations.time_to_gather(job.slots, coming[site])[0] for site in whole), default=math.inf)
        )
    if after_s < math.inf:
        return after_s
    capacity = sum(site.slot_limit for site in sites)
    work = sum(other.slots * other.left_s(now_s) for other in [*ahead, *state.placed])
    return work / capacity if capacity >= job.slots and work else math.inf


def pilot_reason(state: State, pilot: Pilot) -> str:
    losses = f"; it has lost {pilot.lost_nodes} of its {pilot.node_count} nodes" if pilot.lost_nodes else ""
    return _use_of(state, pilot) + losses


def _use_of(state: State, pilot: Pilot) -> str:
    site = pilot.site
    if pilot.is_probe and not pilot.nodes:
        return "queued to find out whether the site grants more nodes again"
    if not pilot.nodes:
        return "queued for waiting jobs" if site.wanted_slots > site.running_slots else "queued as a successor"
    if pilot.gangs:
        jobs = list(dict.fromkeys(job.id for job in pilot.gangs.values()))
        listed = ", ".join(jobs[:5]) + (f" and {len(jobs) - 5} more" if len(jobs) > 5 else "")
        verb = "runs" if any(gang is job.gang for gang, job in pilot.gangs.items()) else "is set aside for"
        return f"{verb} job{'s' * (len(jobs) > 1)} {listed}"
    if not site.reachable:
        return "idle: its site is out of reach"
    if pilot.sick_slots == pilot.slots:
        return "idle: it is released unless it recovers soon"
    if site.running_slots - pilot.slots < site.wanted_slots:
        return "idle: kept for jobs that need more slots than have started, or that are about to move"
    return f"idle: released in {duration(pilot.idle_since_s + state.timing.idle_pilot_s - state.now_s)}"
