"""Gives waiting jobs whole gangs, in fair order.

A job that cannot start holds nothing. The first few such jobs get a reservation, and others backfill around it.
"""

import heapq
import math
from collections import Counter, deque
from collections.abc import Iterable

from towline.scheduler import (
    aiming,
    costs,
    crowding,
    legs,
    paces,
    queue,
    reservations,
    sharing,
    stuck_cuts,
    turns,
    uncounted,
)
from towline.scheduler.fit import Room
from towline.scheduler.jobs import Claim, Gang, Job, User
from towline.scheduler.sites import Site
from towline.scheduler.spanning import holders, must_span
from towline.scheduler.state import State

CLAIMS_PER_PASS = 10  # the coordinator answers nobody during a pass
RESERVATIONS = 3
# A member that is behind by so many moves may trade into a congested site, or one without its checkpoint.
MOVES_FOR_A_FETCH = 8
# The further behind a member is, the more jobs may be leaving its partner's site when the two trade places.
MOVES_PER_TRADE = 2  # one more job for each so many times the cost of a move
MOST_TRADES = 4.0
MOVES_AT_ONCE = 1  # moves by choice from one site at a time: a second would only queue for the same link
MOVES_AT_ONCE_BY_RIGHT = 3  # for fair share and priority


def busy_sites(state: State, most: float) -> set[Site]:
    """Sites that have enough jobs on their way out."""
    leaving: dict[Site, int] = {}
    for job in [*state.departing, *state.uncopied]:
        for site in job.gang.sites if job.gang else cut.sites if (cut := job.cuts.queued) else ():
            leaving[site] = leaving.get(site, 0) + 1
    return {site for site, count in leaving.items() if count >= most}


def spans_from_s(state: State, job: Job) -> float:
    """When a job that fits one site may begin to span. Pilots on their way are worth waiting for."""
    waits_s = [site.waits.typical_s for site in job.per_node if site.queued]
    patience_s = min(2 * min(waits_s, default=math.inf), state.timing.patience_s)
    return job.wait.since_s + patience_s + 4 * costs.usual_move_s(job)


def is_slow_to_leave(state: State, job: Job) -> bool:
    """Whether the cut for its departure is late or keeps failing, so that nobody should hold slots for that move."""
    if job not in state.departing or not (job.cuts.writing or job.cuts.failures):
        return False
    since_s = job.cuts.writing.asked_s if job.cuts.writing and not job.cuts.failures else job.wait.since_s
    return state.now_s - since_s > costs.late_after_s(job, state.timing)


def _moves_behind(job: Job, now_s: float) -> float:
    """How far the job is behind most of its ensemble, as a multiple of the cost of a move."""
    behind_s = job.likely_left_s(now_s) - job.user.behind_s
    return behind_s / costs.usual_move_s(job) if 0 < behind_s < math.inf else 0.0


def _worth(job: Job, gang: Gang, now_s: float) -> float:
    """Less on nodes that are clearly slower."""
    return costs.worth(job, gang, now_s) * min(paces.speed_on(job, gang) + paces.SLOWER, 1.0)


class Placement:
    def __init__(self, state: State) -> None:
        self._state = state
        self._reserved: dict[Job, None] = {}  # the waiting jobs that hold a reservation
        self._times: dict[Job, reservations.Reservation] = {}  # computed on demand, and cached for one pass
        self._least_priority = 0  # of the running jobs
        self._no_room: set[tuple[object, ...]] = set()
        self._spoken_for: dict[User, frozenset[Site]] = {}  # the sites that a user's earlier jobs wait for
        self._holders: dict[tuple[object, ...], frozenset[Site]] = {}  # by shape, for one pass
        self._wanted_back = Counter[Site]()  # the slots wanted by the jobs that have just left each site

    def place(self) -> bool:
        """Returns whether it has finished. If not, call it again at once."""
        state = self._state
        state.next_home_s = math.inf
        self._no_room.clear()
        self._times.clear()
        self._spoken_for.clear()
        self._holders.clear()
        for job in list(state.claiming):
            if job.claim and any(is_slow_to_leave(state, each) for each in (job, *job.claim.displaced)):
                state.drop_claim(job)
        self._reserved = {}
        sharing.update_dues(state)
        self._least_priority = min((job.spec.priority for job in state.placed), default=0)
        users = [user for user in state.users.values() if user.seekers]
        seekers = [job for user in users for job in user.seekers]
        state.has_backlog = not all(job.gang or job.cuts.stored or aiming.is_fresh(state, job) for job in seekers)
        self._wanted_back = aiming.slots_wanted_back(state, seekers)
        self._free_idle_claims(seekers)
        reserved = [job for user in users for job in user.seekers if job.wait.reserved_s is not None]
        heads = [queue.queue_of(user, state.now_s)[0] for user in users if user.seekers] if reserved else []
        for job in sorted(reserved, key=lambda job: (-job.bulk, job.order)):
            rivals = [head for head in heads if not self._holders_of(head).isdisjoint(self._holders_of(job))]
            if any(other.user is job.user and other.spec.priority > job.spec.priority for other in rivals):
                job.wait.reserved_s = None
            elif any(not job.holds_off(head, state.now_s) and sharing.goes_before(state, head, job) for head in rivals):
                continue  # a reservation holds only against smaller jobs
            elif self._is_ready(job) and not self._take_free(job) and self._needs_others_slots(job):
                self._displace(job, reservations.borrowers(state, job), "it was in slots reserved for job", math.inf)
        self._reserved = {job: None for job in reserved if job.wait.reserved_s is not None and not job.claim}

        lines = [deque(queue.queue_of(user, state.now_s)) for user in users if user.seekers]
        next_up = [(sharing.share_rank(state, jobs[0]), min(job.order for job in jobs), jobs) for jobs in lines]
        heapq.heapify(next_up)
        passed_over: list[Job] = []
        served = 0
        while next_up:
            if served == CLAIMS_PER_PASS:
                return False
            _, order, jobs = heapq.heappop(next_up)
            if self._serve(user := jobs[0].user, jobs, passed_over):
                if state.backlog.has_more_behind(user.name, lambda job: state.jobs.get(job) in state.claiming):
                    return False
                served += 1
                if jobs:
                    heapq.heappush(next_up, (sharing.share_rank(state, jobs[0]), order, jobs))
        self.span_leftovers(passed_over)
        self._trade_while_queueing()
        return True

    def _free_idle_claims(self, seekers: list[Job]) -> None:
        """Calls off moves by choice that still wait for a link, if their claims keep slots from a job that is ready."""
        state, patience_s = self._state, self._state.timing.patience_s
        ready = (job for job in (*seekers, *state.claiming) if job.needs_only_slots)
        if any(state.now_s > job.wait.ready_s + patience_s for job in ready):
            for job in [job for job in state.claiming if job.departure and job.departure.optional]:
                if not job.cuts.writing and state.now_s > job.wait.since_s + patience_s:
                    state.call_off_departure(job)

    def _serve(self, user: User, jobs: deque[Job], passed_over: list[Job]) -> bool:
        """Places the user's first job that can be placed. Only the first to wait for a site may push others there."""
        state = self._state
        free_slots = sum(site.free_slots for site in state.sites.values())
        while jobs:
            job = jobs.popleft()
            spoken_for = self._spoken_for.get(user, frozenset())
            is_head = not spoken_for.issuperset(job.per_node) and not self._holders_of(job) <= spoken_for
            if not (is_head or job.gang or job.slots <= free_slots) or job.claim or not self._is_ready(job):
                continue
            if (is_head and self.trade_places(job)) or self._take_free(job) or (is_head and self.make_room(job)):
                return True
            passed_over.append(job)
            if is_head:
                self._spoken_for[user] = spoken_for | self._holders_of(job)
                self._reserve(job)
        return False

    def _holders_of(self, job: Job) -> frozenset[Site]:
        if (shape := job.shape) not in self._holders:
            self._holders[shape] = holders(job)
        return self._holders[shape]

    def _is_ready(self, job: Job) -> bool:
        """Whether the job may claim slots.

        While its cut queues for a link, it would keep them from jobs that could start.
        """
        now_s, held = self._state.now_s, job.cuts.queued
        if job.cuts.held and job.phase != "running" and not self._state.can_count(job):
            return job in job.user.seekers and uncounted.is_worth_rerunning(self._state, job, None)
        if job.departure and job.legs.delays_departure and legs.is_inside_leg(job):
            return False
        can_run_on = job.phase == "running" and now_s < job.stay.must_leave_s and not job.cuts.writing
        if can_run_on and job.stay.slots_due_to_others and job.is_warned and not self._state.has_slots_to_spare(job):
            return False
        if stuck_cuts.is_waiting(self._state, job) or is_slow_to_leave(self._state, job):
            return False
        is_queueing = held and held.is_worth_waiting and (job.phase != "running" or job in self._state.parked)
        if held and is_queueing and (self._state.has_backlog or not held.sites[0].open or self._is_far_back(job)):
            outage_s = max((now_s - site.gave_cuts_until_s for site in held.sites if not site.gives_cuts), default=0.0)
            waited_s = max(outage_s, now_s - job.wait.since_s - 4 * queue.turn_s(job))
            if waited_s < max(held.progress_s - job.cuts.saved_s, self._state.timing.patience_s):
                return False
        return job in job.user.seekers

    def _is_far_back(self, job: Job) -> bool:
        """Whether a dear copy must wait for another one in the queue for its uplink."""
        state, held = self._state, job.cuts.queued
        if not (held and costs.is_dear(job, state.timing)):
            return False
        line = (each for each in state.uncopied if (cut := each.cuts.queued) and cut.sites == held.sites)
        return job is not max(line, key=lambda each: -(each.cuts.queued or held).due_s, default=job)

    def _may_displace(self, job: Job) -> bool:
        """A job that was itself displaced sits out a turn, so that no two rules can undo each other for ever."""
        return job.wait.displaced_why is None or self._state.now_s - job.wait.since_s > queue.turn_s(job)

    def _needs_others_slots(self, job: Job) -> bool:
        """Whether the job should displace others. It should not if new pilots will serve it about as soon."""
        waited_s, soon_s = self._state.now_s - job.wait.since_s, self._state.timing.idle_pilot_s
        is_provided_for = max(job.wait.slots_due_s, waited_s / 2) < soon_s and not must_span(job)
        return self._may_displace(job) and not is_provided_for

    def _reserve(self, job: Job) -> None:
        sites = self._holders_of(job)
        rivals = [other for other in self._reserved if self._holders_of(other) >= sites]
        has_one = any(other.user is job.user for other in rivals)
        most = RESERVATIONS * (2 if self._state.now_s >= job.wait.overdue_at_s else 1)
        if job.wait.reserved_s is None and len(rivals) < most and not has_one:
            job.wait.reserved_s = self._state.now_s
            self._reserved[job] = None

    def _take_free(self, job: Job) -> bool:
        if not job.gang and job.shape in self._no_room:
            return False
        state = self._state
        off = [*aiming.worse_than_waiting(state, job, self._wanted_back), *crowding.too_slow_for(job, state.now_s)]
        if is_uncounted := state.uncounted_since_s < math.inf:
            off = [site for site in job.per_node if not uncounted.is_worth_asking(state, job, site)]
        if not is_uncounted and (safer := turns.sites_left_to_laggards(state, job)):
            (modest := Room(state, job)).keep_off(safer)
            if (gang := modest.best()) and costs.fetch_s(job, gang.sites) <= state.timing.idle_pilot_s:
                off = safer
        room = Room(state, job)
        room.keep_off(off)
        gang = room.best()
        while gang and (barred := self._barred_sites(job, gang)):
            room.keep_off(barred)
            gang = room.best()
        if gang is None:
            if job.cuts.are_possible and not off:
                self._no_room.add(job.shape)
            if off and (until_s := job.wait.ready_s + state.timing.home_wait_s + costs.LATENCY_S) > state.now_s:
                state.next_home_s = min(state.next_home_s, until_s)
            return False
        if is_uncounted and not uncounted.is_worth_rerunning(state, job, gang):
            return False
        self._state.claim(job, Claim(gang, [], "no site can hold it" if len(gang.sites) > 1 else "slots were free"))
        return True

    def _trade_while_queueing(self) -> None:
        """A copy that has not begun can still go anywhere. So the job that is next on each uplink may yet trade."""
        state = self._state
        queueing = [job for job in state.uncopied if job.claim and not job.claim.earned and not job.gang]
        for site in dict.fromkeys(job.stay.site for job in queueing):
            job = max((job for job in queueing if job.stay.site is site), key=lambda job: job.left_s(state.now_s))
            if (claim := job.claim) and site in claim.gang.sites and job.left_s(state.now_s) > job.user.behind_s:
                changed, instructions = state.changed, len(state.instructions)
                state.drop_claim(job)
                if not self.trade_places(job):
                    state.claim(job, claim)
                    state.changed, state.instructions[instructions:] = changed, []

    def trade_places(self, job: Job) -> bool:
        """A member that is behind, and has to move anyway, takes the safer slots of one that is well ahead."""
        state, now_s = self._state, self._state.now_s
        ahead = turns.well_ahead(state, job) if self._may_displace(job) else []
        behind_moves = _moves_behind(job, now_s) if ahead else 0.0
        if ahead and behind_moves < MOVES_FOR_A_FETCH and costs.is_dear(job, state.timing):
            ahead = [other for other in ahead if not (other.stay.site and other.stay.site.is_congested)]
        if (with_copy := aiming.holders(job)) and behind_moves < MOVES_FOR_A_FETCH:
            ahead = [other for other in ahead if other.stay.site in with_copy]
        if not ahead:
            return False
        if free := Room(state, job).best():
            usual_worth = _worth(job, free, now_s)
        elif (home := job.stay.site) and home.waits.typical_s < costs.usual_move_s(job) and job.can_use(home):
            usual_worth = 1 / (1 + costs.site_overhead(job, home))  # slots will come there, for the other member
        else:
            return False
        at_once = min(MOVES_AT_ONCE + behind_moves // MOVES_PER_TRADE, MOST_TRADES)
        least_worth = usual_worth * (1 + costs.usual_move_s(job) / max(job.stay_left_s(now_s), 1.0))
        safer = (other for other in ahead if other.gang and _worth(job, other.gang, now_s) > least_worth)
        why = "it had time in hand, and gave its safer slots to job"
        return self._displace(job, safer, why, at_once, is_trade=True)

    def _barred_sites(self, job: Job, gang: Gang) -> list[Site]:
        """The sites that are reserved for a larger job, if this job would be in its way there."""
        larger = [other for other in self._reserved if other.holds_off(job, self._state.now_s) and not other.claim]
        for other in larger:
            if other not in self._times:
                self._times[other] = reservations.reserve(self._state, other)
        return reservations.backfill(self._state, job, gang, [self._times[other] for other in larger])

    def make_room(self, job: Job) -> bool:
        state = self._state
        if state.now_s - job.wait.since_s < 2 * costs.usual_move_s(job) or not self._may_displace(job):
            return False  # pilots may be on their way
        why = "it had time in hand, and gave its turn to job"
        if self._displace(job, turns.with_time_in_hand(state, job), why, MOVES_AT_ONCE):
            assert job.claim
            job.claim.earned = False  # a turn must not put off another job's reservation
            return True
        if not self._needs_others_slots(job):
            return False
        outranked = sharing.outranked(state, job) if job.spec.priority > self._least_priority else ()
        if self._displace(job, outranked, "it had a lower priority than job", MOVES_AT_ONCE_BY_RIGHT):
            return True
        why = "its user held more than a fair share, and it made way for job"
        return self._displace(job, sharing.over_their_share(state, job), why, MOVES_AT_ONCE_BY_RIGHT)

    def _displace(self, job: Job, candidates: Iterable[Job], why: str, at_once: float, is_trade: bool = False) -> bool:
        """Moves out as few of the candidates as will make room, or none if all of them would not."""
        state = self._state
        room = Room(state, job, wants_fresh=is_trade)
        busy = busy_sites(state, at_once)
        spans = must_span(job)
        gang = None
        for other in candidates:
            if other.gang is None or other.claim or not busy.isdisjoint(other.gang.sites):
                continue
            room.displace(other)
            if not spans and any(map(room.might_hold, other.gang.sites)) and (gang := room.at_one_site()):
                break
        if spans:
            gang = room.across_sites()
        if gang is None:
            return False
        if not (displaced := room.displaced_by(gang)) and is_trade:
            return False
        state.displace(job, Claim(gang, displaced, "other jobs made way"), why, optional=at_once < math.inf)
        return True

    def span_leftovers(self, jobs: list[Job]) -> None:
        """Slots that no job can use at one site go to jobs that finish sooner across sites than by waiting."""
        state = self._state
        tried = set()
        for job in jobs:
            traits = job.traits
            kind = (job.shape, traits and round(traits.exchanges_per_s))
            if job.claim or job.gang or kind in tried or not job.cuts.are_possible:
                continue
            if state.now_s < spans_from_s(state, job):
                continue
            gang = Room(state, job).across_sites()
            if gang and not self._barred_sites(job, gang):
                state.claim(job, Claim(gang, [], "no one site had room, and spanning costs less than waiting"))
            else:
                tried.add(kind)
