"""Turns each claim whose slots are clear and whose checkpoint counts into an incarnation."""

from towline.scheduler import neighbours
from towline.scheduler.instructions import PlaceJob
from towline.scheduler.jobs import Claim, Job
from towline.scheduler.spanning import must_span
from towline.scheduler.state import State

WIDE = 4  # times the mean size of the running jobs


def launch(state: State) -> None:
    in_rescue = state.sites_in_rescue() if state.claiming else set()
    for job in list(state.claiming):
        claim = job.claim
        assert claim
        if not all(site.open for site in claim.gang.sites) or any(p.retiring for p in claim.gang.pilots):
            state.drop_claim(job)
        elif not in_rescue.isdisjoint(claim.gang.sites) and job.state_bytes > claim.gang.main_site.storage_bytes_s:
            continue  # its restore would take the bandwidth that saves them
        elif not (job.gang or claim.displaced or job.copying) and not _awaits_copy(state, job):
            _launch(state, job, claim)


def _awaits_copy(state: State, job: Job) -> bool:
    if job.held is None:
        return False
    return state.can_count(job) and all(site.reachable for site in job.held.sites)


def _is_wide(state: State, job: Job) -> bool:
    """Such a job keeps its reservation, or it would wait for its slots all over again after each lost pilot."""
    placed = state.placed
    return must_span(job) or job.slots * len(placed) > WIDE * sum(other.slots for other in placed)


def _launch(state: State, job: Job, claim: Claim) -> None:
    job.claim = job.held = None
    job.progress_s = job.saved_s
    if job.reserved_s is not None and not _is_wide(state, job):
        job.reserved_s = None
    job.backfilled = not claim.earned
    job.cpu_flags_fixed = True
    state.occupy(job, claim.gang)
    shares = neighbours.shares(claim.gang, job.spec.ranks, job.profile.pairs if job.profile else [])
    state.instructions.append(PlaceJob(job=job.id, shares=shares, cpu_flags=sorted(job.cpu_flags), why=claim.why))
