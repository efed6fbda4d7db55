"""When jobs leave pilots that are near their wall limits, or have been given notice.

Only the write to the site's own store has to beat the kill. So the writes are laid out backwards from the last deadline
at each site, which says when each job must leave. The copies are laid out likewise, and a job may leave from its place
in that order on. It does once it has somewhere to go and a link is about to be free. Until then it runs on, behind the
cut of `first_cuts.py`, which has its own place in both orders.

All of this follows from the pilots' deadlines and notices as they stand, and never from the news of one.
"""

import math

from towline.scheduler import costs, drains, legs, moves
from towline.scheduler.aiming import are_slots_coming
from towline.scheduler.fit import Room
from towline.scheduler.jobs import Gang, Job
from towline.scheduler.sites import SHORT_S, Pilot, Site
from towline.scheduler.state import State
from towline.scheduler.transfers import first_cuts, routes
from towline.scheduler.transfers.copies import Copies
from towline.scheduler.transfers.write_order import WriteOrder

LINK_USE = 0.9  # of an uplink, for planned departures, less the share that all moves take of all uplinks
LEAST_LINK_USE = 0.4
BACKLOG_USE = 0.5  # the least use while jobs wait for slots, since a queue of copies then leaves no slot idle
BUSY_WITH_RESTORES_S = 10.0  # no job leaves a site early while its storage has so much to read for others
STORAGE_USE = 0.6  # the share of the storage's bandwidth for the writes of planned departures
EARLIEST = 0.6  # a job leaves a pilot at most this share of the pilot's life before its end
TRIES_IF_EXPOSED = 2  # a job with much uncopied work leaves time for so many copies, in case its storage is lost
WRITES_WORTH_RUNNING = 2  # a job that has been cut too early goes on if it can run for so many times its write
LEAST_IMAGES = 3  # a job begins a leg that will not fit only if it can run for this many times what the image costs


class Departures:
    def __init__(self, state: State, copies: Copies) -> None:
        self._state = state
        self._copies = copies
        self._may_leave: dict[Site, list[Job]] = {}  # by deadline

    def expect(self, job: Job) -> None:
        """A first guess for a job that has just started."""
        assert job.gang
        state = self._state
        if job.is_warned:
            state.next_departure_s = state.now_s
        elif not self._plan_by_legs(job, job.gang):
            job.stay.leave_at_s = job.gang.deadline_s - costs.margin_s(job, job.gang.sites, state.timing)
            state.next_departure_s = min(state.next_departure_s, job.stay.leave_at_s - first_cuts.LONGEST_LEAD_S)

    def _plan_by_legs(self, job: Job, gang: Gang) -> bool:
        """Returns whether the job should reach a boundary in time. If it is late, it is planned for again."""
        if not job.legs.lengths_s:
            return False
        state, left_s = self._state, legs.left_s(job, self._state.now_s)
        fits = left_s < math.inf and (job.legs.is_at_boundary or self._fits(job, gang, left_s))
        job.plan_cut(at_boundary=fits and (job.legs.is_at_boundary or not job.departure))
        if fits:
            last_start_s = gang.deadline_s - costs.leg_life_s(job, gang.main_site, state.timing, job.legs.longest_s)
            job.stay.leave_at_s = max(last_start_s, state.now_s + left_s)
            state.next_departure_s = min(state.next_departure_s, state.now_s + (left_s or math.inf) + costs.LATENCY_S)
        return fits

    def _fits(self, job: Job, gang: Gang, leg_s: float) -> bool:
        state = self._state
        leg_s = min(leg_s, job.most_left_s(state.now_s)) * costs.slowdown(job, gang.sites)
        return costs.leg_life_s(job, gang.main_site, state.timing, leg_s) <= gang.deadline_s - state.now_s

    def leave_unless_leg_fits(self, job: Job) -> None:
        """For a job at a boundary. With nowhere to go, it runs on for as long as that is worth an image."""
        state, gang, leg_s = self._state, job.gang, legs.length_s(job)
        if gang is None or leg_s == math.inf or self._fits(job, gang, leg_s) or not state.can_count(job):
            return
        site = gang.main_site
        usable_s = gang.deadline_s - state.now_s - costs.leg_life_s(job, site, state.timing, 0.0)
        is_image_dear = usable_s < LEAST_IMAGES * costs.image_delay_s(job, site)
        fits_fresh = any(costs.fits_a_leg(job, each, state.timing) for each in job.per_node)
        if fits_fresh and (is_image_dear or self._has_slots(job, gang, state.timing.idle_pilot_s)):
            self._leave(job, gang, is_last_chance=False)

    def plan(self) -> None:
        state, now_s = self._state, self._state.now_s
        self._may_leave, state.near_end, state.next_departure_s = {}, {}, math.inf
        for job in [job for job in state.placed if job.is_warned and job.cuts.are_possible]:
            self._heed_notice(job)
        gangs = {job: job.gang for job in state.placed if job.gang and job.phase == "running"}
        gangs = {
            job: gang for job, gang in gangs.items() if not self._plan_by_legs(job, gang) and job.cuts.are_possible
        }
        deadlines_s = {job: deadline_s for job, gang in gangs.items() if (deadline_s := gang.deadline_s) < math.inf}
        link_until_s = dict.fromkeys(state.sites.values(), math.inf)
        writes = WriteOrder()
        spare_bytes_s = _spare_bytes_s(state)
        last_first = sorted(deadlines_s, key=lambda job: (deadlines_s[job], job.left_s(now_s)), reverse=True)
        for job in last_first:
            gang = gangs[job]
            may_s = must_s = latest_s = deadlines_s[job] - costs.usual_margin_s(job, gang, state.timing)
            departure = job.departure if job.departure and not job.departure.optional else None
            if not job.cuts.last and drains.is_draining(job):  # it may run on while it waits for a link
                departure = None
            if departure and (job.cuts.last or not job.is_warned):
                departure.is_last_chance |= latest_s <= now_s
                continue
            # One that should end in time needs no place for a last cut. Nor does one that is about to be measured.
            job.stay.should_end = not departure and job.left_s(now_s) <= latest_s - now_s
            is_unmeasured = not departure and job.cuts.is_measuring and not job.image_costs.size_bytes
            write_s = {site: _write_s(job, site, spare_bytes_s) for site in gang.sites}
            for site in () if job.stay.should_end or is_unmeasured else gang.sites:
                size_bytes = job.bytes_at(site)
                must_s = min(must_s, writes.book_last(site, write_s[site], latest_s))
                if not job.can_store_here:
                    must_s = min(must_s, max(latest_s - write_s[site], latest_s - site.life_s / 3))
                survives = math.exp(-site.losses.per_s * max(latest_s - now_s, 0.0))
                is_exposed = job.has_much_uncopied(latest_s) and costs.is_dear(job, state.timing)
                begin_by_s = latest_s - is_exposed * TRIES_IF_EXPOSED * costs.copy_s(job, site) / LINK_USE
                link_until_s[site] = min(link_until_s[site] - survives * size_bytes / spare_bytes_s[site], begin_by_s)
                may_s = min(may_s, max(link_until_s[site], deadlines_s[job] - EARLIEST * site.life_s))
            job.stay.leave_at_s = may_s = min(may_s, must_s)
            job.stay.must_leave_s = must_s
            writes.want_first(job, write_s)
            if departure:
                departure.is_last_chance |= latest_s <= now_s
                state.next_departure_s = min(state.next_departure_s, must_s if must_s > now_s else math.inf)
            elif must_s <= now_s:
                self._leave(job, gang, is_last_chance=True)
            else:
                if may_s <= now_s:
                    self._may_leave.setdefault(gang.main_site, []).insert(0, job)
                state.next_departure_s = min(state.next_departure_s, may_s if may_s > now_s else must_s)
        for job, place_s in writes.places_of_first_cuts().items():
            first_cuts.plan(state, job, place_s)
            if job.stay.first_cut_at_s <= now_s:
                state.near_end[job] = None
            else:
                state.next_departure_s = min(state.next_departure_s, job.stay.first_cut_at_s)
        needed_slots = 0  # free slots go first to the jobs that must leave sooner, and have no successor on order
        for job in sorted(last_first, key=lambda job: job.stay.must_leave_s):
            job.stay.slots_due_to_others, site = needed_slots, gangs[job].main_site
            is_provided_for = job.claim or (site.queued and site.grants_requests)
            needed_slots += 0 if is_provided_for or job.left_s(now_s) < deadlines_s[job] - now_s else job.slots

    def _heed_notice(self, job: Job) -> None:
        """It may be called any number of times. Until its last cut has been planned, that is due at once."""
        assert job.gang
        state, departure, job.stay.must_leave_s = self._state, job.departure, -math.inf
        if departure and not departure.optional:
            departure.has_deadline = True
        elif job.phase != "stopping":
            state.depart(job, moves.why_warned(min(job.gang.pilots, key=lambda pilot: pilot.warned_s)))
            if job.departure:
                job.departure.is_for_pilots_end = departure is None
            moves.retire_aged_pilots(state, job)

    def take_back(self, job: Job) -> bool:
        """For a job whose last cut is stored: it runs on if it has nowhere to go, and there is time for another cut."""
        state, gang, departure = self._state, job.gang, job.departure
        if not (gang and departure and job.phase == "running" and _has_nowhere_to_go(state, job)):
            return False
        until_s = state.now_s + max(WRITES_WORTH_RUNNING * costs.store_s(job, gang.sites), SHORT_S)
        if until_s > gang.deadline_s - costs.margin_s(job, gang.sites, state.timing) or job.legs.lengths_s:
            return False
        departure.is_last_chance, job.departure = False, departure if job.is_warned else None
        self.plan()
        if job.stay.must_leave_s < until_s:
            departure.is_last_chance, job.departure = True, departure
        state.refile(job)
        return job.stay.must_leave_s >= until_s

    def leave_while_links_are_free(self) -> None:
        state = self._state
        for site, jobs in self._may_leave.items():
            jobs[:] = [job for job in jobs if job.phase == "running" and not job.departure and job in site.jobs]
            job = next((job for job in jobs if not job.progress.stalled and not job.cuts.failures), None)
            if not (job and job.gang and site.reachable) or site.link_queue_s or not state.can_count(job):
                continue
            if self._is_next(job, job.gang) and self._has_slots(job, job.gang, costs.usual_move_s(job)):
                self._leave(job, job.gang, is_last_chance=False)

    def _is_next(self, job: Job, gang: Gang) -> bool:
        """Whether its write would be served at once, and its copy when that is written."""
        state, site, sources = self._state, gang.main_site, list(gang.sites)
        if site.restoring_bytes > max(1.5 * job.state_bytes, BUSY_WITH_RESTORES_S * site.storage.bytes_s):
            return False
        ahead = [other for other in state.departing if other in site.jobs and not runs_on(state, other)]
        writes = (other.cuts.writing and site.storage.writes.get(other.cuts.writing) for other in ahead)
        is_long = job.write_bytes > BUSY_WITH_RESTORES_S * site.storage.bytes_s / costs.PASSES_PER_MOVE
        if ahead and (is_long or not all(write and write.is_served for write in writes)):
            return False
        if not ahead and 2 * costs.PASSES_PER_MOVE * job.write_bytes / site.storage.bytes_s > costs.copy_s(job, site):
            return True  # the write takes much of a copy's time, so one job is kept ready, or the link would idle
        targets = routes.choose_targets(state, job, sources, periodic=False)
        return self._copies.is_free(job, sources, targets, max(costs.store_s(job, gang.sites), SHORT_S))

    def _has_slots(self, job: Job, gang: Gang, within_s: float) -> bool:
        state = self._state
        if are_slots_coming(state, job, gang.main_site, within_s):
            return True
        better = state.has_slots_to_spare(job) and Room(state, job, avoid=_ending_first(state, gang)).best()
        return bool(better and better.deadline_s > gang.deadline_s)

    def _leave(self, job: Job, gang: Gang, is_last_chance: bool) -> None:
        state = self._state
        first = min(gang.pilots, key=lambda pilot: pilot.deadline_s)
        for pilot in _ending_first(state, gang):
            pilot.retiring = True
        why = "had no time for another leg before" if job.legs.is_at_boundary else "was about to reach"
        is_sole_reason = not job.departure
        state.depart(job, f"pilot {first.id} at {first.site.name} {why} its wall limit")
        if job.departure:
            job.departure.is_last_chance, job.departure.is_for_pilots_end = is_last_chance, is_sole_reason


def _write_s(job: Job, site: Site, spare_bytes_s: dict[Site, float]) -> float:
    return job.bytes_at(site) / (STORAGE_USE * site.storage.bytes_s if job.can_store_here else spare_bytes_s[site])


def _ending_first(state: State, gang: Gang) -> list[Pilot]:
    until_s = gang.deadline_s + max(gang.deadline_s - state.now_s, 0.0) / 2
    return [pilot for pilot in gang.pilots if pilot.deadline_s <= until_s]


def _has_nowhere_to_go(state: State, job: Job) -> bool:
    """For a job that leaves only because of a pilot's end, and can be saved at its own site."""
    if not (job.gang and job.departure and job.departure.is_for_pilots_end) or job.claim or not job.can_store_here:
        return False
    is_open = all(site.open for site in job.gang.sites)
    return is_open and not are_slots_coming(state, job, job.gang.main_site, costs.usual_move_s(job))


def runs_on(state: State, job: Job) -> bool:
    """Whether a job under notice is not cut yet, since it has nowhere to go and its pilot is known to have time."""
    has_time = job.is_warned and state.now_s < job.stay.must_leave_s and not job.cuts.last
    if not (has_time and job.image_costs.store_s is not None and _has_nowhere_to_go(state, job)):
        return False
    return first_cuts.is_taken(job) or first_cuts.is_wanted(state, job)


def _spare_bytes_s(state: State) -> dict[Site, float]:
    """The rate at which planned departures can leave each site. Its copies also wait for others' at their targets."""
    sites = state.sites.values()
    most_bytes_s = {
        site: min(costs.outflow_bytes_s(site), site.storage.bytes_s / costs.PASSES_PER_MOVE / STORAGE_USE)
        for site in sites
    }
    planned_bytes_s = sum(site.storage.round_s * site.storage.bytes_s / site.life_s for site in sites)
    load = (planned_bytes_s + sum(site.unplanned_bytes_s for site in sites)) / sum(most_bytes_s.values())
    least_use = BACKLOG_USE if state.has_backlog else LEAST_LINK_USE
    spare_bytes_s = {}
    for site, most in most_bytes_s.items():
        # Where storage is the limit, departures that piled up would starve the restores, so they begin earlier.
        is_storage_bound = costs.PASSES_PER_MOVE * costs.outflow_bytes_s(site) > site.storage.bytes_s
        use = least_use if is_storage_bound else max(LINK_USE - load, least_use)
        # Where each move takes the link for long, a shorter stay costs more than a queue of copies does.
        if not is_storage_bound and all(costs.is_dear(job, state.timing) for job in site.jobs):
            use = LINK_USE
        spare_bytes_s[site] = use * max(most - site.unplanned_bytes_s, most / 2)
    return spare_bytes_s
