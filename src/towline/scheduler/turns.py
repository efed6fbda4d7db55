"""Which running jobs can make way for one that would otherwise end last."""

import math
from collections.abc import Iterable, Iterator

from towline.scheduler import costs, legs
from towline.scheduler.jobs import Job
from towline.scheduler.queue import can_move, is_last, turn_s
from towline.scheduler.sites import Site
from towline.scheduler.spanning import limits
from towline.scheduler.state import State

TAIL = 0.3  # a job may end last if it has this share of the time of all the work left to run
ROUNDS_IN_HAND = 2.0  # the most unsaved work at a site, as a multiple of the time to write all its jobs
WIDER = 8  # a job gives no turn to one that is smaller by more than this factor
PRESSED_TURN = 0.1  # of the usual turn, if the job that waits is dear and its user's others are plainly shorter
LIFE_BEFORE_TRADE = 0.1
IMAGES_PER_LEAD = 2  # a member leaves the safer sites only to one that is behind it by the cost of so many images
LEAD_SHARE = 0.03  # a member trades places only with one that is behind it by this share of their run time,
MOVES_PER_LEAD = 4  # but by at least the cost of a move, and at most this many times that


def with_time_in_hand(state: State, job: Job) -> Iterator[Job]:
    """The user's running jobs that can wait without delaying its last one, those with least left to run first.

    In an ensemble it is plain which will be last. Among unlike jobs, any that is long beside all the work may be.
    """
    now_s = state.now_s
    left_s, is_surely_last = job.likely_left_s(now_s), is_last(job, now_s)
    if not (is_surely_last or TAIL * state.horizon_s <= left_s < math.inf):
        return
    others = (
        other
        for other in job.user.jobs
        if other.progress.speed
        and other.spec.priority <= job.spec.priority
        and (is_surely_last or other.spec.time_s != job.spec.time_s)
    )
    is_pressed = is_surely_last and not job.user.is_ensemble and costs.is_dear(job, state.timing)
    share = PRESSED_TURN if is_pressed else 1.0
    for other in _ahead(state, others, left_s - share * turn_s(job)):
        is_fair_swap = other.slots <= WIDER * job.slots and other.wait.reserved_s is None
        has_had_a_turn = min(other.likely_left_s(now_s), 2 * (now_s - other.stay.placed_s)) > share * turn_s(other)
        if is_fair_swap and has_had_a_turn and _can_overlap(job, other):
            yield other


def well_ahead(state: State, job: Job) -> list[Job]:
    """If the job has run and is behind most of its ensemble, the members that are far ahead of it."""
    now_s, left_s = state.now_s, job.likely_left_s(state.now_s)
    if not job.done_s(now_s) or not max(job.user.behind_s, job.user.horizon_s) <= left_s < math.inf:
        return []
    kind = (job.slots, job.spec.priority)
    alike = (
        each
        for each in job.user.jobs
        if each.progress.speed
        and (each.slots, each.spec.priority) == kind
        and (each.spec.time_s == job.spec.time_s or costs.is_dear(job, state.timing))
    )
    move_s = costs.usual_move_s(job)
    lead_s = min(max(LEAD_SHARE * (job.spec.time_s or 0.0), move_s), MOVES_PER_LEAD * move_s)
    ahead = _ahead(state, alike, left_s - lead_s)
    return [other for other in ahead if now_s - other.stay.placed_s > _least_stay_s(other)]


def sites_left_to_laggards(state: State, job: Job) -> list[Site]:
    """For a member that is well ahead, the sites that are safer than one where members that are behind run.

    It takes the worse site at a move that it makes anyway, and one of them takes its place at theirs.
    """
    user, left_s = job.user, job.likely_left_s(state.now_s)
    if not (left_s < user.ahead_s and job.stay.site):
        return []
    if not (job.legs.lengths_s or costs.is_dear(job, state.timing)):
        return []  # it can trade places at any time
    losses = {site: costs.image_overhead(job, site) for site in job.per_node if job.can_use(site)}
    least_left_s = max(user.behind_s, left_s + IMAGES_PER_LEAD * costs.image_delay_s(job, job.stay.site))
    laggards = (
        each
        for each in user.jobs
        if each.gang and each.slots == job.slots and least_left_s < each.likely_left_s(state.now_s) < math.inf
    )
    worst = max((losses.get(each.stay.site, 0.0) for each in laggards if each.stay.site), default=0.0)
    return [site for site, loss in losses.items() if loss < worst / 2]


def _least_stay_s(job: Job) -> float:
    """How long a job runs before it gives its slots up in a trade. A turn may be longer than a pilot's life."""
    return min(turn_s(job), LIFE_BEFORE_TRADE * job.stay.site.life_s if job.stay.site else math.inf)


def _ahead(state: State, jobs: Iterable[Job], most_left_s: float) -> Iterator[Job]:
    found = [(left_s, job.order, job) for job in jobs if (left_s := job.likely_left_s(state.now_s)) < most_left_s]
    return (
        job
        for left_s, _, job in sorted(found)
        if not job.has_much_uncopied(state.now_s)
        if not legs.is_inside_leg(job) and can_move(state, job) and left_s + _worst_loss_s(job, left_s) < most_left_s
    )


def _worst_loss_s(job: Job, left_s: float) -> float:
    """Where pilots are lost and storage is slow, a member must keep some of its lead for the work that it will redo."""
    assert job.gang
    exposed = left_s * sum(pilot.site.surprises.per_s for pilot in job.gang.pilots)
    return ROUNDS_IN_HAND * job.gang.main_site.storage.round_s * -math.expm1(-exposed)


def _can_overlap(job: Job, other: Job) -> bool:
    """Two jobs that can only run one after the other end no sooner for taking turns."""
    if job.slots + other.slots <= job.user.slots:
        return True  # so much runs now, be it across sites
    ours, theirs = ([site for site, most in limits(each).items() if most >= each.spec.ranks] for each in (job, other))
    if not (ours and theirs):
        return job.slots + other.slots <= sum(site.slot_limit for site in job.per_node)
    return len({*ours, *theirs}) > 1 or job.slots + other.slots <= ours[0].slot_limit
