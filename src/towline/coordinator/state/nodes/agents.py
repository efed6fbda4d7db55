"""The sites' agents: who is connected, who has gone silent, and how long the leases granted to them may last."""

from dataclasses import dataclass, field

from towline.coordinator.state.context import Context
from towline.coordinator.state.instructions import Log
from towline.protocol.base import Refusal
from towline.protocol.site import REPLACED, LimitsCheck
from towline.scheduler.events import SiteChanged

CLOCK_DRIFT = 1.01  # an agent's clock may run this much slower than the leader's
MAX_OUTAGES = 20  # that the timeline shows of each site

Fences = dict[tuple[str, str], float]  # by site and agent: until when ranks may run under its leases


@dataclass
class Presence:
    heard_s: float
    connected: bool = False
    reachable: bool = False  # connected, and heard from within a lease
    greeted: bool = False
    returned_s: float = float("-inf")  # when its last outage ended
    is_listed: bool = False  # the agent that greeted last has an address that is in deployment.toml
    has_rivals: bool = False  # one with another address has greeted in this term
    problem: str | None = None
    limits: LimitsCheck | None = None
    leased_until_s: dict[str, float] = field(default_factory=dict)  # by agent


class Agents:
    def __init__(self, context: Context) -> None:
        self._context = context
        meta = context.tables.meta
        # An earlier leader may have granted a full lease to any agent just before this term began.
        self._inherited_until_s = context.now_s + meta.lease_s * CLOCK_DRIFT
        meta.lease_s = max(meta.lease_s, context.timing.lease_s)
        self._looked_s = self._awake_since_s = context.now_s
        self.sites = {name: Presence(context.now_s) for name, site in context.deployment.sites.items() if site.agents}
        for name, presence in self.sites.items():
            agents = range(len(context.deployment.sites[name].agents))
            presence.leased_until_s = {str(index): self._inherited_until_s for index in agents}
            stored = context.tables.sites.get(name)
            self.announce(name, stored.used_slot_hours if stored else None)

    def admit(self, site: str, address: str) -> None:
        """An agent whose address is not listed has been replaced, or else this file is the one that is out of date.

        So it may act, but never in the place of one that is listed.
        """
        presence = self.sites[site]
        is_listed = address in ("", *(agent.address for agent in self._context.deployment.sites[site].agents))
        presence.has_rivals |= not is_listed
        if not is_listed and presence.is_listed and presence.reachable:
            raise Refusal(f"the coordinator's deployment.toml lists another agent for {site} than {address}", REPLACED)
        presence.is_listed = is_listed

    def connected(self, site: str) -> None:
        self.sites[site].connected = self.sites[site].greeted = True
        self.sites[site].limits = None
        self.set_problem(site, None)  # the agent's first news names any that remains
        self.heard(site)

    def recall_spending(self, site: str, spent_slot_s: float) -> None:
        """After a restore, only the site's agent knows what has been spent since the backup."""
        stored = self._context.tables.sites.get(site)
        if (used_slot_hours := spent_slot_s / 3600) > (stored.used_slot_hours if stored else 0.0):
            self._context.edit_site(site).used_slot_hours = used_slot_hours
            self.announce(site, used_slot_hours)

    def disconnected(self, site: str) -> None:
        self.sites[site].connected = False
        self._judge(site)

    def heard(self, site: str) -> None:
        self.sites[site].heard_s = self._context.now_s
        self._judge(site)

    def set_problem(self, site: str, problem: str | None) -> None:
        if self.sites[site].problem != problem:
            self.sites[site].problem = problem
            self.announce(site)

    def grant(self, site: str, agent: str) -> None:
        """The agent counts its lease from when it asked, which was no later than now."""
        self.heard(site)
        leases = self.sites[site].leased_until_s
        until_s = self._context.now_s + self._context.timing.lease_s * CLOCK_DRIFT
        leases[agent] = max(leases.get(agent, until_s), until_s)

    def fences(self, site: str) -> Fences:
        if site not in self.sites:  # taken out of the deployment, perhaps with ranks still there
            return {(site, ""): self._inherited_until_s}
        return {(site, agent): until_s for agent, until_s in self.sites[site].leased_until_s.items()}

    def silent_for_s(self, site: str) -> float:
        return self._context.now_s - self.sites[site].heard_s if site in self.sites else float("inf")

    def announce(self, site: str, used_slot_hours: float | None = None) -> None:
        presence, stored = self.sites[site], self._context.tables.sites.get(site)
        self._context.tell(
            SiteChanged(
                site=site,
                reachable=presence.reachable,
                drained=bool(stored and stored.drained),
                problem=presence.problem,
                used_slot_hours=used_slot_hours,
            )
        )

    def tick(self) -> None:
        for site in self.sites:
            self._judge(site)
        if self._context.now_s > self._inherited_until_s:
            self._context.tables.meta.outlast_leases = False
            self._context.tables.meta.lease_s = self._context.timing.lease_s

    def is_awaited(self, site: str) -> bool:
        """This leader is so new, or was so lately frozen, that a healthy agent may have yet to find it."""
        return not self.sites[site].reachable and self._has_just_woken() and not self._is_in_outage(site)

    def _has_just_woken(self) -> bool:
        now_s, lease_s = self._context.now_s, self._context.timing.lease_s
        if now_s - self._looked_s > self._context.timing.leader_frozen_s:
            self._awake_since_s = now_s
        self._looked_s = now_s
        return now_s - self._awake_since_s < lease_s

    def _is_in_outage(self, site: str) -> bool:
        stored = self._context.tables.sites.get(site)
        return bool(stored and stored.outages and stored.outages[-1][1] is None)

    def _record_outage(self, site: str) -> None:
        context = self._context
        outages = stored.outages if (stored := context.tables.sites.get(site)) else []
        is_open, is_silent = self._is_in_outage(site), self.silent_for_s(site) > context.timing.lease_s
        if not self._has_just_woken() and is_silent and not is_open:
            context.edit_site(site).outages = [
                *outages[1 - MAX_OUTAGES :],
                (context.unix_s - self.silent_for_s(site), None),
            ]
        elif is_open and not is_silent and self.sites[site].greeted:
            context.edit_site(site).outages = [*outages[:-1], (outages[-1][0], context.unix_s)]
            self.sites[site].returned_s = context.now_s

    def _judge(self, site: str) -> None:
        presence = self.sites[site]
        self._record_outage(site)
        reachable = presence.connected and self.silent_for_s(site) < self._context.timing.lease_s
        if reachable != presence.reachable:
            presence.reachable = reachable
            self._context.instruct(Log("site", f"{site} is {'within' if reachable else 'out of'} reach"))
            self.announce(site)
