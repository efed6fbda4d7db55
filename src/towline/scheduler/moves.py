"""When running jobs leave their pilots: out of a closed site, or for somewhere better."""

import math

from towline.scheduler import aiming, baselines, costs, drains, legs, paces, queue, reservations, turns
from towline.scheduler.fit import Room
from towline.scheduler.jobs import Claim, Gang, Job
from towline.scheduler.placement import MOVES_AT_ONCE, busy_sites
from towline.scheduler.sites import Pilot, Site
from towline.scheduler.spanning import is_regretted, limits, must_span
from towline.scheduler.state import State

CLOCK_GRAIN_S = 0.001
SPARSE = 0.5  # a pilot with no more than this share in use is worth emptying
FRESH = 0.8  # a pilot is fresh while it has this share of its life left
PAYBACK = 3  # a move by choice must win back this many times its cost
LEAST_GAIN = 0.05  # the least relative gain in `costs.worth` for a move by choice


def leave_closed_sites(state: State) -> None:
    state.next_budget_s = math.inf
    for site in state.sites.values():
        stop_at_s, was_over_budget = math.inf, site.over_budget
        if site.config.budget_slot_hours is not None:
            wind_up_s = state.wind_up_s(site)
            slots = site.running_slots + sum(pilot.charged_slots for pilot in site.queued.values())
            left_s = site.budget_left_slot_s(state.now_s) / (slots or site.config.slots_per_node)
            if left_s <= 0 and not site.over_budget:  # as after an edit. It is too late to keep it, so jobs come first
                site.overdrawn_until_s = state.now_s + wind_up_s + site.storage.round_s
            elif left_s <= wind_up_s and not site.over_budget:  # however little is left, half of it is for the cuts
                site.overdrawn_until_s = state.now_s + left_s / 2
            if left_s <= wind_up_s + site.storage.round_s:
                site.over_budget = True
            elif not slots:
                site.over_budget = _can_pay_for_no_job(state, site)
            state.changed |= was_over_budget and not site.over_budget
            # The pilots must be gone when the budget ends, whether or not their jobs' cuts have come.
            stop_at_s = max(state.now_s + left_s - min(state.timing.lease_s, wind_up_s / 4), site.overdrawn_until_s)
        for job in state.jobs.values() if site.over_budget and not was_over_budget else ():
            baselines.choose(job)
        if site.open:
            continue
        if site.jobs and stop_at_s > state.now_s + CLOCK_GRAIN_S:
            state.next_budget_s = min(state.next_budget_s, stop_at_s)
        for job in list(site.jobs):
            if not site.reachable:
                _leave_silent_site(state, job, site)
            elif job.cuts.are_possible and not site.over_budget:
                drains.leave(state, job, _why_closed(site))
            elif job.cuts.are_possible and stop_at_s > state.now_s + CLOCK_GRAIN_S:
                state.depart(job, _why_closed(site))
            elif site.over_budget and job.phase != "stopping":
                state.stop(job, f"{site.name} has spent its budget")


def _why_closed(site: Site) -> str:
    return f"{site.name} {'is being drained' if site.drained else 'has spent its budget'}"


def why_warned(pilot: Pilot) -> str:
    return f"pilot {pilot.id} at {pilot.site.name} was given notice"


def why_to_leave(gang: Gang) -> str | None:
    """Why a job that is saved only between its steps should begin no further step on this gang."""
    reasons = [_why_closed(site) for site in gang.sites if site.drained or site.over_budget]
    reasons += [why_warned(pilot) for pilot in gang.pilots if pilot.warned]
    return next(iter(reasons), None)


def _can_pay_for_no_job(state: State, site: Site) -> bool:
    """For a site with no pilot: whether it would have to close as soon as it had the nodes for any waiting job."""
    if (nodes := state.most_paid_nodes(site)) >= site.node_limit:
        return False
    is_too_little = site.over_budget
    for job in (job for user in state.users.values() for job in user.seekers if site in job.per_node):
        others = job.per_node.keys() - {site} if must_span(job) and not site.over_budget else ()
        if job.spec.ranks <= nodes * job.per_node[site] + sum(each.node_limit * job.per_node[each] for each in others):
            return False
        is_too_little = True
    return is_too_little


def retire_aged_pilots(state: State, job: Job) -> None:
    """A gang lives as long as its oldest pilot. So a job that lost one gives up the rest, if fresh ones are quick."""
    for pilot in job.gang.pilots if job.gang else ():
        site, life_s = pilot.site, pilot.deadline_s - state.now_s
        is_quick = site.waits.long_s < costs.usual_move_s(job) and not site.refusals and not site.problem
        if is_quick and life_s < min(FRESH * site.life_s, job.left_s(state.now_s)) and len(pilot.gangs) == 1:
            pilot.retiring = True


def leave_silent_pilots(state: State) -> None:
    """A job waits for a silent pilot for a lease, and then for as long as giving it up would cost."""
    state.next_silence_s = math.inf
    for pilot in list(state.silent) if state.silent else ():
        spared = [gang for gang, job in pilot.gangs.items() if gang is job.gang and not gang.is_silent_on(pilot)]
        for gang, job in list(pilot.gangs.items()) if pilot.site.reachable else ():
            if gang is not job.gang:
                state.drop_claim(job)
            elif job.phase != "stopping" and gang not in spared:
                cost_s = job.done_s(pilot.silent_since_s) - job.cuts.stored_s
                if not _has_room_without(job, gang, pilot):
                    cost_s += pilot.site.waits.long_s + aiming.PATIENT_MOVES * costs.usual_move_s(job)
                least_s = state.timing.patience_s if job.progress.has_exited else state.timing.lease_s
                if state.now_s < (until_s := pilot.silent_since_s + max(least_s, cost_s)):
                    state.next_silence_s = min(state.next_silence_s, until_s)
                    continue
                pilot.retiring |= not spared
                pilot.site.surprises.count()
                state.stop(job, f"pilot {pilot.id} at {pilot.site.name} fell silent")


def _has_room_without(job: Job, gang: Gang, pilot: Pilot) -> bool:
    """Otherwise the job has to queue for the pilot's replacement, which can start only once the pilot has ended."""
    sites = [site for site in job.per_node if job.can_use(site)]
    spare_slots = sum(site.slot_limit - site.running_slots + site.free_slots for site in sites) - pilot.free_slots
    return spare_slots >= job.spec.cores_per_rank * sum(ranks for node, ranks in gang.parts if node.pilot is pilot)


def is_stranded(state: State, job: Job) -> bool:
    """Whether a site of the job has been silent for longer than it would take to redo its uncopied work."""
    if job.gang is None or job.phase == "stopping":
        return False
    return state.now_s >= stranded_at_s(state, job, job.gang)


def stranded_at_s(state: State, job: Job, gang: Gang) -> float:
    """A site's recent outages count too, or each short return would begin the wait afresh."""
    timing = state.timing
    wait_s = max(timing.patience_s, job.done_s(state.now_s) - job.cuts.saved_s)
    silent = (site for site in gang.sites if not site.reachable)
    least_s = min(timing.lease_s, wait_s)
    due_s = min((s.silent_since_s + max(least_s, wait_s - s.outages.earlier_s) for s in silent), default=math.inf)
    # The site's store may be back a moment before its agent.
    return max(due_s, job.wait.obstacle_changed_s + timing.patience_s)


def leave_slow_places(state: State) -> None:
    """Moves jobs off slow nodes and flapping sites. They do some work there, so they go only to slots that are free."""
    state.slowed = {
        job: why for job, why in state.slowed.items() if job.gang and any(node.is_sick for node, _ in job.gang.parts)
    }
    hampered = dict(state.slowed)
    for site in state.sites.values():
        site.outages.wear(state.now_s)
        if site.outages.flaps and site.open:
            hampered |= {job: f"{site.name} kept going out of reach" for job in site.jobs if not job.can_use(site)}
    for job, why in hampered.items():
        is_worth_it = job.left_s(state.now_s) > costs.usual_move_s(job) or job in state.slowed
        if is_worth_it and queue.can_move(state, job) and (better := Room(state, job).best()):
            state.depart(job, why, optional=True)
            state.claim(job, Claim(better, [], why))


def _leave_silent_site(state: State, job: Job, site: Site) -> None:
    if job.gang is None or not is_stranded(state, job):
        return
    spans = len(job.gang.sites) > 1
    if spans or job.claim or job.phase == "starting" or job.gang.deadline_s <= state.now_s:
        state.stop(job, f"{site.name} is out of reach")
    elif not job.blocked:
        room = Room(state, job)
        if gang := room.at_one_site() or room.across_sites():
            state.stop(job, f"{site.name} is out of reach")
            state.claim(job, Claim(gang, [], f"{site.name} is out of reach"))
        elif sum(limits(job).values()) >= job.spec.ranks and _would_be_overtaken(state, job):
            state.stop(job, f"{site.name} is out of reach")


def _would_be_overtaken(state: State, job: Job) -> bool:
    """A paused job has no place in the queue, so younger jobs would take every slot that falls free."""
    sites = limits(job)
    return any(
        other.order > job.order and other.gang is None and any(map(other.can_use, sites))
        for user in state.users.values()
        for other in user.seekers
    )


def improve(state: State) -> None:
    """Offers the slots that no waiting job could use to running jobs."""
    now_s = state.now_s
    most_free = max(site.free_slots for site in state.sites.values())
    busy = busy_sites(state, MOVES_AT_ONCE)
    tried = set()
    candidates = [job for job in state.placed if job.gang and (job.slots <= most_free or len(job.gang.sites) > 1)]
    for job in sorted(candidates, key=lambda job: (job.stay.leave_at_s, -job.left_s(now_s))):
        gang = job.gang
        assert gang
        if not busy.isdisjoint(gang.sites) or legs.is_inside_leg(job) or not queue.can_move(state, job):
            continue
        kind = (job.shape, *gang.sites) if len(gang.sites) == 1 and not _sparse_pilots(gang) else job
        kind = job if paces.proven_speed(state, job, costs.usual_move_s(job)) else kind
        if kind not in tried and now_s - job.stay.placed_s > PAYBACK * costs.usual_move_s(job):
            if _improve(state, job, gang):
                busy = busy_sites(state, MOVES_AT_ONCE)
            else:
                tried.add(kind)


def _improve(state: State, job: Job, gang: Gang) -> bool:
    """A move by choice must win time back, or save slots within what the job may spend on that."""
    now_s = state.now_s
    cost_s = costs.usual_move_s(job)
    left_s = job.left_s(now_s)
    if likely_stay_s(job, now_s) < PAYBACK * cost_s or any(
        _storage_may_be_restarting(state, site) for site in gang.sites
    ):
        return False
    is_dear = len(gang.sites) == 1 and costs.is_dear(job, state.timing)  # it then leaves when its link falls free
    if is_dear and gang.main_site.is_congested:
        return False
    slack_share = costs.slack_share(job, now_s)
    can_spend = job.stay.slack_spent_s + cost_s <= slack_share * job.done_s(now_s) or job.has_time_in_hand(now_s)
    is_leaving_soon = job.stay.leave_at_s - now_s < state.timing.idle_pilot_s
    expiring = [
        pilot
        for pilot in (gang.pilots if (can_spend or is_leaving_soon) and not is_dear else ())
        if pilot.deadline_s - now_s < min(left_s, _successor_lead_s(job, pilot))
        and not state.has_blocked_request(pilot.site)
    ]
    is_paid = any(site.on_demand for site in gang.sites)
    has_settled = now_s - job.stay.placed_s > queue.turn_s(job) + state.timing.idle_pilot_s
    sparse = _sparse_pilots(gang) if can_spend and has_settled and left_s > 10 * queue.turn_s(job) else []
    is_costly = (costs.risk(job, gang) + costs.step_cost(job, gang)) * likely_stay_s(job, now_s) > PAYBACK * cost_s
    safer = turns.sites_left_to_laggards(state, job)
    if job.legs.is_at_boundary and gang.main_site in safer and _leave_to_laggard(state, job, gang, safer):
        return True
    if _leave_for_faster_nodes(state, job, gang):
        return True
    if not (expiring or is_paid or sparse or is_costly or len(gang.sites) > 1):
        return False
    room = Room(state, job, avoid=[*expiring, *sparse])
    room.keep_off(safer)
    for borrower in reservations.borrowers(state, job) if must_span(job) else ():
        if not borrower.claim:
            room.displace(borrower)
    better = room.best()
    if better is None or paces.speed_on(job, better) < paces.speed_on(job, gang) - paces.SLOWER:
        return False
    gain = costs.gain(job, gang, better, now_s)
    stay_s = min(likely_stay_s(job, now_s), better.deadline_s - now_s)
    least_gain = LEAST_GAIN if len(gang.sites) > 1 else min(slack_share / 2, LEAST_GAIN)
    longer_by_s = PAYBACK * cost_s if is_leaving_soon else max(PAYBACK * cost_s, (better.deadline_s - now_s) / 3)
    # None of the next three rules may make a move that another would undo.
    is_to_paid = any(site.on_demand for site in better.sites)
    would_return = (is_to_paid and not is_paid) or (1 + gain) * (1 + least_gain) < 1
    is_due = gain > -least_gain if is_leaving_soon else not would_return
    usable_s = better.deadline_s - now_s - costs.margin_s(job, better.sites, state.timing)
    would_stay = usable_s > min(left_s, 2 * state.timing.idle_pilot_s)
    if expiring and is_due and better.deadline_s >= gang.deadline_s + longer_by_s:
        why = "a pilot with more time had started"
        job.stay.slack_spent_s += cost_s * min((gang.deadline_s - now_s) / gang.main_site.life_s, 1.0)
    elif gain > least_gain and gain * stay_s > PAYBACK * cost_s and would_stay:
        why = "it could run at one site" if len(gang.sites) > len(better.sites) == 1 else "better slots were free"
    elif sparse and gain > -least_gain / 2 and stay_s > 4 * queue.turn_s(job) and _packs_tighter(sparse, better):
        why = "its pilot was mostly idle"
        job.stay.slack_spent_s += cost_s
    else:
        return False
    state.depart(job, why, optional=True)
    state.displace(job, Claim(better, room.displaced_by(better), why), "it was in slots reserved for job", True)
    return True


def _leave_for_faster_nodes(state: State, job: Job, gang: Gang) -> bool:
    now_s, cost_s = state.now_s, costs.usual_move_s(job)
    if (speed := paces.proven_speed(state, job, cost_s)) is None or (faster := Room(state, job).best()) is None:
        return False
    gain = (1 + costs.gain(job, gang, faster, now_s)) * job.pace.own_speed * paces.speed_on(job, faster) / speed - 1
    stay_s = min(likely_stay_s(job, now_s), min(gang.deadline_s, faster.deadline_s) - now_s)
    if gain < paces.SLOWER or gain * stay_s < PAYBACK * cost_s or set(faster.parts) == set(gang.parts):
        return False
    why = f"it ran {1 - speed:.0%} slower than the other members, and faster nodes were free"
    job.pace.left, job.pace.left_at_speed = gang, speed
    state.depart(job, why, optional=True)
    state.claim(job, Claim(faster, [], why))
    return True


def _leave_to_laggard(state: State, job: Job, gang: Gang, safer: list[Site]) -> bool:
    """Members of legs cannot trade places, since their boundaries never coincide. So the one ahead goes first."""
    if any(site.free_slots >= job.slots for site in safer) or gang.deadline_s - state.now_s <= 2 * legs.length_s(job):
        return False
    room, why = Room(state, job), "it had time in hand, and left its safer slots to a member that was behind"
    room.keep_off(safer)
    if worse := room.best():
        state.depart(job, why, optional=True)
        state.claim(job, Claim(worse, [], why))
    return worse is not None


def _storage_may_be_restarting(state: State, site: Site) -> bool:
    """A job that left now might need what only the missing server holds, and would come back when it returned."""
    storage = site.storage
    return not storage.writable and state.now_s < storage.unwritable_since_s + state.timing.patience_s


def likely_stay_s(job: Job, now_s: float) -> float:
    """The time in which a move must pay for itself. A job past its estimate is expected to overrun by as much again."""
    left_s, done_s = job.left_s(now_s), job.done_s(now_s)
    if job.spec.time_s and left_s == math.inf:
        left_s = done_s - job.spec.time_s
    return min(left_s, max(100 * queue.turn_s(job), done_s))


def give_up_slow_spans(state: State) -> None:
    for job in list(state.placed):
        if not (job.gang and len(job.gang.sites) > 1 and job.measured.profile):
            continue
        if queue.can_move(state, job) and is_regretted(job, job.gang.sites, state.now_s) and state.fits_or_measure(job):
            state.depart(job, "it proved to run too slowly across these sites")


def _successor_lead_s(job: Job, pilot: Pilot) -> float:
    """A successor is requested this long before a deadline, and may start at any time from then on."""
    assert job.gang
    margin_s = job.gang.deadline_s - job.stay.leave_at_s if job.stay.leave_at_s < math.inf else 0.0
    return min(pilot.site.waits.long_s + margin_s, 0.75 * pilot.site.life_s)


def _sparse_pilots(gang: Gang) -> list[Pilot]:
    return [pilot for pilot in gang.pilots if pilot.free_slots >= (1 - SPARSE) * pilot.slots]


def _packs_tighter(sparse: list[Pilot], better: Gang) -> bool:
    """Only moves from emptier pilots to fuller or smaller ones, so that jobs do not trade places for ever."""
    if any(
        pilot.deadline_s - min(each.deadline_s for each in sparse) < -0.25 * pilot.site.life_s
        for pilot in better.pilots
    ):
        return False
    idle_before = min(pilot.free_slots for pilot in sparse)
    return all(pilot.free_slots <= idle_before for pilot in better.pilots)
