"""Gives waiting jobs whole gangs, in fair order.

A job that cannot start holds nothing. The first few such jobs get a reservation, and others backfill around it.
"""

import heapq
import math
from collections import deque
from collections.abc import Iterable

from towline.scheduler import costs, queue, reservations, sharing, turns
from towline.scheduler.fit import Room
from towline.scheduler.jobs import Claim, Gang, Job, User
from towline.scheduler.sites import Site
from towline.scheduler.spanning import must_span
from towline.scheduler.state import State

CLAIMS_PER_PASS = 10  # the coordinator answers nobody during a pass
RESERVATIONS = 3
MOVES_AT_ONCE = 1  # by choice, from one site: a second would only queue for the same link
MOVES_AT_ONCE_BY_RIGHT = 3  # for fair share and priority


def busy_sites(state: State, most: float) -> set[Site]:
    """Sites that have enough jobs on their way out."""
    leaving: dict[Site, int] = {}
    for job in [*state.departing, *(job for job in state.uncopied if job.held)]:
        for site in job.gang.sites if job.gang else job.held.sites if job.held else ():
            leaving[site] = leaving.get(site, 0) + 1
    return {site for site, count in leaving.items() if count >= most}


class Placement:
    def __init__(self, state: State) -> None:
        self._state = state
        self._reserved: dict[Job, None] = {}  # those that are waiting
        self._times: dict[Job, reservations.Reservation] = {}  # as far as this pass has needed them
        self._least_priority = 0  # of the running jobs
        self._no_room: set[tuple[object, ...]] = set()

    def place(self) -> bool:
        """Returns whether it has finished. If not, call it again at once."""
        state = self._state
        self._no_room.clear()
        self._times.clear()
        self._reserved = {}
        sharing.update_dues(state)
        self._least_priority = min((job.spec.priority for job in state.placed), default=0)
        users = [user for user in state.users.values() if user.seekers]
        reserved = [job for user in users for job in user.seekers if job.reserved_s is not None]
        heads = [queue.queue_of(user, state.now_s)[0] for user in users] if reserved else []
        for job in sorted(reserved, key=lambda job: (-job.slots, job.order)):
            if any(other.spec.priority > job.spec.priority for other in queue.queue_of(job.user, state.now_s)[:1]):
                job.reserved_s = None
            elif any(head.slots >= job.slots and sharing.goes_before(state, head, job) for head in heads):
                continue  # a reservation holds only against smaller jobs
            elif self._is_ready(job) and not self._take_free(job) and self._needs_others_slots(job):
                self._displace(job, reservations.borrowers(state, job), "it was in slots reserved for job", math.inf)
        self._reserved = {job: None for job in reserved if job.reserved_s is not None and not job.claim}

        lines = [deque(queue.queue_of(user, state.now_s)) for user in users if user.seekers]
        next_up = [(sharing.standing(state, jobs[0]), min(job.order for job in jobs), jobs) for jobs in lines]
        heapq.heapify(next_up)
        passed_over: list[Job] = []
        served = 0
        while next_up:
            if served == CLAIMS_PER_PASS:
                return False
            _, order, jobs = heapq.heappop(next_up)
            if self._serve(jobs[0].user, jobs, passed_over):
                served += 1
                if jobs:
                    heapq.heappush(next_up, (sharing.standing(state, jobs[0]), order, jobs))
        self.span_leftovers(passed_over)
        return True

    def _serve(self, user: User, jobs: deque[Job], passed_over: list[Job]) -> bool:
        """Places the user's first job that can be placed."""
        state = self._state
        free_slots = sum(site.free_slots for site in state.sites.values())
        while jobs:
            job = jobs.popleft()
            is_head = (user.name,) not in self._no_room
            if not (is_head or job.gang or job.slots <= free_slots) or job.claim or not self._is_ready(job):
                continue
            if (is_head and self.trade_places(job)) or self._take_free(job) or (is_head and self.make_room(job)):
                return True
            passed_over.append(job)
            if is_head:
                self._no_room.add((user.name,))
                self._reserve(job)
        return False

    def _is_ready(self, job: Job) -> bool:
        """A job whose cut still queues for a link would only keep slots idle."""
        now_s = self._state.now_s
        if job.held and job.phase != "running":
            outage_s = max((now_s - site.silent_since_s for site in job.held.sites if not site.reachable), default=0.0)
            waited_s = max(outage_s, now_s - job.waiting_since_s - 4 * queue.turn_s(job))
            if waited_s < max(job.held.progress_s - job.saved_s, self._state.timing.patience_s):
                return False
        return now_s >= job.retry_at_s and job in job.user.seekers

    def _may_displace(self, job: Job) -> bool:
        """One that was itself displaced sits out a turn, so that no two rules can undo each other for ever."""
        return job.displaced_why is None or self._state.now_s - job.waiting_since_s > queue.turn_s(job)

    def _needs_others_slots(self, job: Job) -> bool:
        """Not if new pilots will serve it about as soon."""
        waited_s, soon_s = self._state.now_s - job.waiting_since_s, self._state.timing.idle_pilot_s
        is_provided_for = max(job.slots_due_s, waited_s / 2) < soon_s and not must_span(job)
        return self._may_displace(job) and not is_provided_for

    def _reserve(self, job: Job) -> None:
        has_one = any(other.user is job.user for other in self._reserved)
        most = RESERVATIONS * (2 if self._state.now_s >= job.overdue_at_s else 1)
        if job.reserved_s is None and len(self._reserved) < most and not has_one:
            job.reserved_s = self._state.now_s
            self._reserved[job] = None

    def _take_free(self, job: Job) -> bool:
        if not job.gang and job.shape in self._no_room:
            return False
        room = Room(self._state, job)
        gang = room.best()
        while gang and (barred := self._barred_sites(job, gang)):
            room.keep_off(barred)
            gang = room.best()
        if gang is None:
            if job.cuttable:
                self._no_room.add(job.shape)
            return False
        self._state.claim(job, Claim(gang, [], "no site can hold it" if len(gang.sites) > 1 else "slots were free"))
        return True

    def trade_places(self, job: Job) -> bool:
        """A member that is behind, and has to move anyway, takes the safer slots of one that is well ahead."""
        state, now_s = self._state, self._state.now_s
        ahead = turns.well_ahead(state, job) if self._may_displace(job) else []
        free = Room(state, job).best() if ahead else None
        if free is None:
            return False
        least_worth = costs.worth(job, free, now_s) * (1 + costs.usual_move_s(job) / max(job.left_s(now_s), 1.0))
        safer = (other for other in ahead if other.gang and costs.worth(job, other.gang, now_s) > least_worth)
        return self._displace(job, safer, "it had time in hand, and gave its safer slots to job", MOVES_AT_ONCE)

    def _barred_sites(self, job: Job, gang: Gang) -> list[Site]:
        """Those that are reserved for a larger job, if this one would be in its way."""
        larger = [other for other in self._reserved if other.slots > job.slots and not other.claim]
        for other in larger:
            if other not in self._times:
                self._times[other] = reservations.reserve(self._state, other)
        return reservations.backfill(self._state, job, gang, [self._times[other] for other in larger])

    def make_room(self, job: Job) -> bool:
        state = self._state
        if state.now_s - job.waiting_since_s < 2 * costs.usual_move_s(job) or not self._may_displace(job):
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

    def _displace(self, job: Job, candidates: Iterable[Job], why: str, at_once: float) -> bool:
        """Moves out as few of the candidates as will make room, or none if all of them would not."""
        state = self._state
        room = Room(state, job)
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
        displaced = room.displaced_by(gang)
        state.displace(job, Claim(gang, displaced, "other jobs made way"), why, optional=at_once < math.inf)
        return True

    def span_leftovers(self, jobs: list[Job]) -> None:
        """Slots that no job can use at one site go to jobs that finish sooner across sites than by waiting."""
        state = self._state
        tried = set()
        for job in jobs:
            traits = job.traits
            kind = (job.shape, traits and round(traits.exchanges_per_s))
            if job.claim or job.gang or kind in tried or not job.cuttable:
                continue
            soonest_s = min((site.waits.typical_s for site in job.per_node if site.queued), default=math.inf)
            waited_s = state.now_s - job.waiting_since_s
            if waited_s < min(2 * soonest_s, state.timing.patience_s) + 4 * costs.usual_move_s(job):
                continue
            gang = Room(state, job).across_sites()
            if gang and not self._barred_sites(job, gang):
                state.claim(job, Claim(gang, [], "no one site had room, and spanning costs less than waiting"))
            else:
                tried.add(kind)
