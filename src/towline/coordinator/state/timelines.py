"""Draws up the timeline. It is bounded, since the web page asks for it every few seconds."""

import itertools

import msgspec

from towline.coordinator.state.catalog import Numbers
from towline.coordinator.state.committed_statuses import CommittedStatuses
from towline.coordinator.state.context import Context
from towline.coordinator.state.incarnations import Active, Incarnations, span_of
from towline.coordinator.state.records import Pilot
from towline.coordinator.state.removals import removed_from_chains
from towline.coordinator.state.sizes import SIZES
from towline.coordinator.state.tables import Tables
from towline.coordinator.state.traffic import Traffic
from towline.coordinator.state.turns import Turns, map_in_turns
from towline.protocol.base import JobId
from towline.protocol.chains import place_of
from towline.protocol.ensembles import Ensemble, by_submission, summarise
from towline.protocol.identity import Identity
from towline.protocol.jobs import JobStatus
from towline.protocol.legs import Legs
from towline.protocol.reasons import in_one_line
from towline.protocol.timeline import JobSpan, Outage, PilotSpan, RunSpan, Timeline

MAX_TIMELINE_JOBS = 10_000


def timeline(
    context: Context,
    committed: CommittedStatuses,
    incarnations: Incarnations,
    traffic: Traffic,
    who: Identity,
    last_s: float | None,
) -> Turns[Timeline]:
    """Of the jobs that the caller may see, each as `status` shows it."""
    tables, visible, per_turn = context.tables, committed.visible_to(who), 10 * SIZES.statuses_per_turn
    since_at, total = 0.0 if last_s is None else context.unix_s - last_s, len(visible)

    def shown(end_at: float | None) -> bool:
        return end_at is None or end_at >= since_at

    def run_span(run: RunSpan | Active) -> RunSpan | None:
        span = run if isinstance(run, RunSpan) else span_of(run.incarnation, None)
        if span.job not in jobs or not shown(span.end_s):
            return None
        return _shifted(
            msgspec.structs.replace(span, checkpoints_s=[]) if committed.withholds(span.job) else span, origin
        )

    def ensemble(members: list[JobStatus]) -> Ensemble | None:
        kept = [job.id for job in members if not job.is_removed]
        is_whole = total <= MAX_TIMELINE_JOBS or not kept or len(kept) == _size_of_array(tables, kept[0])
        return summarise(members, context.unix_s, legs) if is_whole else None

    statuses = yield from committed.statuses((yield from _choose_jobs(tables, visible)))
    firsts = {place_of(job).first for job in statuses if job.call or job.has_submitted}
    removed = [end.status(name) for name, end in removed_from_chains(tables, who, firsts).items()]
    legs = Legs([*removed, *statuses])
    jobs = {job.id: job for job in (*statuses, *filter(legs.has_row, removed)) if shown(job.ended_at)}
    pilots = [pilot for table in (tables.past_pilots, tables.pilots) for pilot in table.values()]
    pilots = [pilot for pilot in pilots if pilot.started_at is not None and shown(pilot.ended_at)]
    runs: list[RunSpan | Active] = [*tables.spans.values(), *incarnations.active.values()]
    starts = [*(job.submitted_at for job in jobs.values()), *(pilot.requested_at for pilot in pilots)]
    origin = min(starts, default=context.unix_s)
    arrays = [each for each in by_submission(legs.firsts) if len(each) > 1]
    sites = {n: s.node_limit * s.slots_per_node for n, s in context.deployment.sites.items() if s.agents}
    return Timeline(
        title=context.deployment.name + f" ({len(statuses):,} of {total:,} jobs)" * (total > MAX_TIMELINE_JOBS),
        origin=origin,
        sites=sites | {pilot.site: 0 for pilot in pilots if pilot.site not in sites},
        pilots=(yield from map_in_turns(lambda pilot: _pilot_span(pilot, origin, context.unix_s), pilots, per_turn)),
        jobs=(yield from map_in_turns(lambda job: _job_span(job, origin, legs), jobs.values(), per_turn)),
        runs=(yield from map_in_turns(run_span, runs, per_turn)),
        ensembles=(yield from map_in_turns(ensemble, arrays, SIZES.statuses_per_turn)),
        now_s=context.unix_s - origin,
        links=traffic.links(origin),
        outages=[
            Outage(site=name, start_s=start_at - origin, end_s=_since(end_at, origin))
            for name, site in tables.sites.items()
            for start_at, end_at in site.outages
            if shown(end_at)
        ],
    )


def _choose_jobs(tables: Tables, visible: Numbers) -> Turns[list[JobId]]:
    """If they are too many: those that have begun, the last to have ended, the first in the queue, and the newest."""
    if len(visible) <= MAX_TIMELINE_JOBS:
        return list(visible.above(0))
    chosen, index = set[int](), tables.index
    names = itertools.chain([*index.begun, *reversed(index.ended), *tables.jobs], visible.newest_first())
    while len(chosen) < MAX_TIMELINE_JOBS:
        some = list(itertools.islice(names, 50 * SIZES.statuses_per_turn))
        new = dict.fromkeys(number for number in map(int, some) if number in visible and number not in chosen)
        chosen.update(itertools.islice(new, MAX_TIMELINE_JOBS - len(chosen)))
        if not some:
            break
        yield
    return [str(number) for number in sorted(chosen)]


def _size_of_array(tables: Tables, member: JobId) -> int:
    submission = tables.submissions.get(job.submission) if (job := tables.jobs.get(member)) else None
    return len(submission.jobs) - len(submission.removed) if submission else 0


def _job_span(job: JobStatus, origin: float, legs: Legs) -> JobSpan:
    first = legs.first_of(job)
    return JobSpan(
        id=job.id,
        name=job.name,
        user=job.user,
        ranks=job.ranks,
        state=job.state,
        submitted_s=job.submitted_at - origin,
        ended_s=_since(job.ended_at, origin),
        member=first.member,
        reason=job.reason and in_one_line(job.reason),
        slowdown=job.slowdown,
        spent=legs.summed(job).spent if legs.has_row(job) else job.spent,
        last_output=job.last_output,
        moves=job.moves,
        alias=job.alias,
        leg=legs.number_of(job),
        first_leg=first.id if first.id != job.id else "",
        first_name=first.name if first.name != job.name else "",
        is_present=legs.has_row(job),
    )


def _since(at: float | None, origin: float) -> float | None:
    return None if at is None else at - origin


def _pilot_span(pilot: Pilot, origin: float, now_at: float) -> PilotSpan:
    ended_at, end = pilot.ended_at, pilot.news.end
    if pilot.deadline_at is not None and (ended_at or now_at) > pilot.deadline_at and end in (None, "lost", "expired"):
        ended_at, end = pilot.deadline_at, "preempted" if pilot.warned_at else "expired"  # even if no news has come
    return PilotSpan(
        id=pilot.news.id,
        site=pilot.site,
        nodes=pilot.news.node_count,
        slots=pilot.slots,
        start_s=(pilot.started_at or pilot.requested_at) - origin,
        end_s=_since(ended_at, origin),
        deadline_s=_since(pilot.deadline_at, origin),
        warned_s=_since(pilot.warned_at, origin),
        end=end,
    )


def _shifted(span: RunSpan, origin: float) -> RunSpan:
    checkpoints_s = [at - origin for at in span.checkpoints_s]
    return msgspec.structs.replace(
        span, start_s=span.start_s - origin, end_s=_since(span.end_s, origin), checkpoints_s=checkpoints_s
    )
