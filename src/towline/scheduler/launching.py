"""Turns each claim whose slots are clear and whose checkpoint counts into an incarnation."""

import math

from towline.scheduler import baselines, costs, neighbours, stuck_cuts, uncounted
from towline.scheduler.events import Share
from towline.scheduler.instructions import PlaceJob, PrepareJob
from towline.scheduler.jobs import Claim, Job
from towline.scheduler.spanning import must_span
from towline.scheduler.state import State

WIDE = 4  # a job is wide if it has this many times the mean slots of the running jobs


def launch(state: State) -> list[Job]:
    """Returns the jobs that it has placed."""
    launched = []
    for job in list(state.claiming):
        claim, cuts = job.claim, job.cuts
        assert claim
        is_closed = not all(site.open for site in claim.gang.sites) or any(p.retiring for p in claim.gang.pilots)
        if is_closed or _is_stale(state, job, claim):
            state.drop_claim(job)
        elif stuck_cuts.is_stuck(job) or (not job.gang and _is_at_silent_site(job) and _awaits(state, job)):
            state.drop_claim(job)  # others can use the slots meanwhile
        elif job.gang or claim.displaced or _awaits(state, job):
            if claim.shares is None and (cuts.stored or cuts.writing):
                state.instructions.append(PrepareJob(job=job.id, shares=_shares(job, claim)))
        else:
            _launch(state, job, claim)
            launched.append(job)
    return launched


def _is_stale(state: State, job: Job, claim: Claim) -> bool:
    """Whether its pilots have aged so much since it claimed them that it would have to leave as soon as it started."""
    left_s = claim.gang.deadline_s - state.now_s
    if left_s == math.inf:
        return False
    return left_s < min(costs.least_life_s(job, site, state.timing, wants_fresh=False) for site in claim.gang.sites) / 2


def _is_at_silent_site(job: Job) -> bool:
    return job.cuts.held is not None and not all(site.gives_cuts for site in job.cuts.held.sites)


def _awaits(state: State, job: Job) -> bool:
    """Whether its newest cut is worth waiting for."""
    cuts = job.cuts
    if not cuts.stored:
        return False
    cut = cuts.stored[-1]
    worth_s = cut.progress_s - cuts.saved_s
    if cut is not cuts.queued:
        assert job.claim
        is_at_hand = bool(cuts.checkpoint_sites) and job.claim.gang.sites.keys() <= set(cuts.checkpoint_sites)
        return cut.parked or cut.is_guessed or not is_at_hand or worth_s >= cut.counts_at_s - state.now_s
    if not state.can_count(job):
        return not uncounted.is_worth_rerunning(state, job, job.claim.gang if job.claim else None)
    if not all(site.gives_cuts for site in cut.sites):
        return stuck_cuts.is_waiting(state, job)
    if state.now_s < cuts.no_copy_before_s:
        return state.now_s - job.wait.since_s < worth_s
    return cut.is_worth_waiting


def _shares(job: Job, claim: Claim) -> list[Share]:
    if claim.shares is None and claim.gang.packed:
        shares = [Share(node.pilot.id, node.index, each.ranks) for node, each in claim.gang.packed.items()]
        claim.shares = sorted(shares, key=lambda share: share.ranks[0])
    elif claim.shares is None:
        pairs = job.measured.profile.pairs if job.measured.profile else []
        claim.shares = neighbours.shares(claim.gang, job.spec.ranks, pairs, job.measured.components)
    return claim.shares


def _is_wide(state: State, job: Job) -> bool:
    """A wide job keeps its reservation, or it would wait for its slots all over again after each lost pilot."""
    placed = state.placed
    return must_span(job) or job.slots * len(placed) > WIDE * sum(other.slots for other in placed)


def _launch(state: State, job: Job, claim: Claim) -> None:
    job.claim = job.cuts.held = None
    job.progress.base_s = job.cuts.saved_s
    if job.wait.reserved_s is not None and not _is_wide(state, job):
        job.wait.reserved_s = None
    job.wait.backfilled, job.stay.knew_components = not claim.earned, job.measured.components is not None
    baselines.fix(job, state.backlog)
    state.occupy(job, claim.gang)
    order = PlaceJob(job=job.id, shares=_shares(job, claim), cpu_flags=sorted(job.cpu_flags), why=claim.why)
    order.on_loan = job.wait.backfilled and job.wait.is_borrowing
    state.instructions.append(order)
