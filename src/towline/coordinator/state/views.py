"""The state as users see it."""

from collections.abc import Callable

import msgspec

from towline.coordinator.state import networks
from towline.coordinator.state.accounts import slots_by_site
from towline.coordinator.state.agents import Agents
from towline.coordinator.state.context import Context
from towline.coordinator.state.incarnations import span_of
from towline.coordinator.state.job_statuses import JobStatuses
from towline.coordinator.state.lifecycle import Lifecycle
from towline.coordinator.state.records import Job, Pilot, Site
from towline.coordinator.state.replication import Replication
from towline.coordinator.state.traffic import Traffic
from towline.protocol.api import PilotStatus, SiteStatus
from towline.protocol.base import JobId
from towline.protocol.ensembles import by_submission, summarise
from towline.protocol.identity import Identity
from towline.protocol.jobs import JobStatus
from towline.protocol.timeline import JobSpan, Outage, PilotSpan, RunSpan, Timeline


class Views:
    def __init__(
        self, context: Context, agents: Agents, replication: Replication, lifecycle: Lifecycle, traffic: Traffic
    ) -> None:
        self._context = context
        self._tables = context.tables
        self._agents = agents
        self._replication = replication
        self._lifecycle = lifecycle
        self._traffic = traffic
        self.jobs = JobStatuses(context, replication, lifecycle)

    def explanation(self, job: Job) -> str:
        status = self.jobs.status(job)
        state, reason = status.state, status.reason
        headline = f"Job {job.id} {'has' if state in ('completed', 'failed') else 'is'} {state}"
        lines = [f"{headline}: {reason}" if reason else f"{headline}."]
        if job.outcome is None and job.exit is None and not job.is_terminating:
            lines += self._context.scheduler.why(self._context.now_s, job.id)
        return "\n".join(lines)

    def sites(self) -> list[SiteStatus]:
        statuses = {name: self._site(name) for name in self._context.deployment.sites}
        for pilot in self._tables.pilots.values():
            if (status := statuses.get(pilot.site)) and pilot.started_at is None:
                status.pilots_queued += 1
            elif status:
                status.pilots_running += 1
                status.slots += pilot.slots
            if status:
                status.granted_slot_s += pilot.granted_slot_s(self._context.unix_s)
        for job, active in self._lifecycle.incarnations.active.items():
            for site, slots in slots_by_site(active.incarnation, self._tables.specs[job]).items():
                if site in statuses:
                    statuses[site].slots_busy += slots
        for name, status in statuses.items():
            config = self._context.deployment.sites[name]
            status.network = networks.describe(self._tables.sites.get(name) or Site(), config.network)
            status.stores = [store.address for store in config.stores]
            status.cost = config.price_per_slot_hour * status.granted_slot_s / 3600
            status.cost += config.price_per_gb_out * status.sent_bytes / 1e9
            status.sick_nodes = self._lifecycle.incarnations.sick.named_at(name)
            status.bottleneck = self._context.scheduler.bottleneck(self._context.now_s, name)
        return list(statuses.values())

    def pilots(self, who: Identity, include_ended: bool) -> list[PilotStatus]:
        pilots = [*(self._tables.past_pilots.values() if include_ended else ()), *self._tables.pilots.values()]
        pilots.sort(key=lambda pilot: pilot.requested_at)
        sick = {site: self._lifecycle.incarnations.sick.named_at(site) for site in {pilot.site for pilot in pilots}}
        return [self._pilot(who, pilot, sick[pilot.site]) for pilot in pilots]

    def timeline(
        self, statuses: list[JobStatus], last_s: float | None, is_withheld: Callable[[JobId], bool]
    ) -> Timeline:
        """Of the jobs that the caller may see, each as `status` shows it."""
        context, tables = self._context, self._tables
        since_at = 0.0 if last_s is None else context.unix_s - last_s

        def shown(end_at: float | None) -> bool:
            return end_at is None or end_at >= since_at

        jobs = {job.id: job for job in statuses if shown(job.ended_at)}
        pilots = [pilot for table in (tables.past_pilots, tables.pilots) for pilot in table.values()]
        pilots = [pilot for pilot in pilots if pilot.started_at is not None and shown(pilot.ended_at)]
        spans = [
            *tables.spans.values(),
            *(span_of(a.incarnation, None) for a in self._lifecycle.incarnations.active.values()),
        ]
        spans = [msgspec.structs.replace(span, checkpoints_s=[]) if is_withheld(span.job) else span for span in spans]
        starts = [*(job.submitted_at for job in jobs.values()), *(pilot.requested_at for pilot in pilots)]
        origin = min(starts, default=context.unix_s)
        sites = {n: s.node_limit * s.slots_per_node for n, s in context.deployment.sites.items() if s.agents}
        return Timeline(
            title=context.deployment.name,
            origin=origin,
            now_s=context.unix_s - origin,
            sites=sites | {pilot.site: 0 for pilot in pilots if pilot.site not in sites},
            pilots=[_pilot_span(pilot, origin, context.unix_s) for pilot in pilots],
            jobs=[_job_span(job, origin) for job in jobs.values()],
            runs=[_shifted(span, origin) for span in spans if span.job in jobs and shown(span.end_s)],
            links=self._traffic.links(origin),
            outages=[
                Outage(site=name, start_s=start_at - origin, end_s=_since(end_at, origin))
                for name, site in tables.sites.items()
                for start_at, end_at in site.outages
                if shown(end_at)
            ],
            ensembles=[summarise(each, context.unix_s) for each in by_submission(statuses) if len(each) > 1],
        )

    def _site(self, name: str) -> SiteStatus:
        presence, storage = self._agents.sites.get(name), self._replication.storage.get(name)
        stored = self._tables.sites.get(name) or Site()
        problems = [presence.problem if presence else None, storage.problem if storage else None]
        if presence and not presence.reachable and not self._agents.is_awaited(name):
            problems.insert(0, "its agent is out of reach")
        problems.append(stored.cannot_fence if self._tables.meta.fenced_from_job else None)
        if stored.drained and (count := sum(job.has_left_work_at(name) for job in self._tables.jobs.values())):
            problems.append(f"not yet empty: the newest work of {count} job{'s' * (count > 1)} has no second copy yet")
        return SiteStatus(
            name=name,
            reachable=presence.reachable if presence else storage is None or storage.reachable,
            awaited=presence is not None and self._agents.is_awaited(name),
            draining=stored.drained,
            problem="; ".join(filter(None, problems)) or None,
            limits=presence.limits if presence else None,
            granted_slot_s=stored.granted_slot_s,
            useful_slot_s=stored.useful_slot_s,
            stored_bytes=storage.usage.stored_bytes if storage else 0,
            sent_bytes=storage.usage.sent_bytes if storage else 0,
        )

    def _pilot(self, who: Identity, pilot: Pilot, sick: dict[str, str]) -> PilotStatus:
        news = pilot.news
        if news.state == "ended":
            reason = ": ".join(filter(None, (news.end, pilot.released or news.detail)))
        elif pilot.released:
            reason = f"being released: {pilot.released}"
        else:
            reason = self._context.scheduler.pilot_reason(self._context.now_s, news.id)
            if news.state == "queued" and news.detail and news.detail not in reason:
                reason += f"; the queue says: {news.detail}"
        jobs = self._lifecycle.incarnations.jobs_on(news.id)
        hosts = [*(node.host_name for node in news.nodes), *news.failed_hosts]
        return PilotStatus(
            id=news.id,
            site=pilot.site,
            state=news.state,
            nodes=news.node_count,
            slots=pilot.slots,
            requested_at=pilot.requested_at,
            first_node=msgspec.structs.replace(news.nodes[0], cpu_flags=[]) if news.nodes else None,
            started_at=pilot.started_at,
            deadline_at=pilot.deadline_at,
            ended_at=pilot.ended_at,
            jobs=[job for job in jobs if who.may_see(self._tables.jobs[job].user)],
            end=news.end,
            reason=reason,
            sick_nodes={host: sick[host] for host in hosts if host in sick},
        )


def _job_span(job: JobStatus, origin: float) -> JobSpan:
    return JobSpan(
        id=job.id,
        name=job.name,
        user=job.user,
        ranks=job.ranks,
        state=job.state,
        submitted_s=job.submitted_at - origin,
        ended_s=_since(job.ended_at, origin),
        member=job.member,
        reason=job.reason,
        slowdown=job.slowdown,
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
