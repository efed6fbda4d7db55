"""The state as users see it."""

import msgspec

from towline.coordinator.state.accounts import slots_by_site
from towline.coordinator.state.context import Context
from towline.coordinator.state.job_statuses import JobStatuses
from towline.coordinator.state.lifecycle import Lifecycle
from towline.coordinator.state.nodes import networks
from towline.coordinator.state.nodes.agents import Agents
from towline.coordinator.state.records import Job, Pilot, Site
from towline.coordinator.state.sizes import SIZES
from towline.coordinator.state.storage.replication import Replication
from towline.coordinator.state.traffic import Traffic
from towline.coordinator.state.turns import Turns, map_in_turns
from towline.protocol.api import PilotStatus, SiteStatus
from towline.protocol.identity import Identity


class Views:
    def __init__(
        self, context: Context, agents: Agents, replication: Replication, lifecycle: Lifecycle, traffic: Traffic
    ) -> None:
        self._context = context
        self._tables = context.tables
        self._agents = agents
        self._replication = replication
        self._lifecycle = lifecycle
        self.traffic = traffic
        self.jobs = JobStatuses(context, replication, lifecycle)

    def explanation(self, job: Job) -> str:
        status = self.jobs.status(job)
        state, reason = status.state, status.reason
        headline = f"Job {job.id} {'has' if state in ('completed', 'failed') else 'is'} {state}"
        lines = [f"{headline}: {reason}" if reason else f"{headline}."]
        if job.outcome is None and job.exit is None and not job.is_terminating:
            lines += self._context.scheduler.why(self._context.now_s, job.id)
        return "\n".join(lines)

    def sites(self) -> Turns[list[SiteStatus]]:
        statuses = {name: self._site(name) for name in self._context.deployment.sites}
        for pilot in self._tables.pilots.values():
            if (status := statuses.get(pilot.site)) and pilot.started_at is None:
                status.pilots_queued += 1
            elif status:
                status.pilots_running += 1
                status.slots += sum(node.slots for node in pilot.news.nodes)
            if status:
                status.granted_slot_s += pilot.granted_slot_s(self._context.unix_s)
        placed = [
            (each.incarnation, self._tables.specs[job]) for job, each in self._lifecycle.incarnations.active.items()
        ]
        for by_site in (yield from map_in_turns(lambda each: slots_by_site(*each), placed, SIZES.jobs_per_turn)):
            for site, slots in by_site.items():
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

    def pilots(self, who: Identity, include_ended: bool) -> Turns[list[PilotStatus]]:
        pilots = [*(self._tables.past_pilots.values() if include_ended else ()), *self._tables.pilots.values()]
        pilots.sort(key=lambda pilot: pilot.requested_at)
        sick = {site: self._lifecycle.incarnations.sick.named_at(site) for site in {pilot.site for pilot in pilots}}
        return map_in_turns(lambda pilot: self._pilot(who, pilot, sick[pilot.site]), pilots, SIZES.statuses_per_turn)

    def _site(self, name: str) -> SiteStatus:
        presence, storage = self._agents.sites.get(name), self._replication.storage.get(name)
        stored = self._tables.sites.get(name) or Site()
        problems = [presence.problem if presence else None, storage.problem if storage else None]
        if presence and not presence.reachable and not self._agents.is_awaited(name):
            problems.insert(0, "its agent is out of reach")
        problems.append(stored.cannot_fence if self._tables.meta.fenced_from_job else None)
        if held := sum(each.site == name and each.news.is_held for each in self._tables.pilots.values()):
            problems.append(f"{held} of its pilots {'is' if held == 1 else 'are'} held in the queue")
        if stored.drained and (count := sum(job.has_left_work_at(name) for job in self._tables.index.begun.values())):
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
            is_storage_known=storage is None or storage.usage.servers_up > 0,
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
