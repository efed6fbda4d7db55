"""The site's budget, as far as its agent has to keep to it.

- While leases come, the leader alone decides: it saves and moves the jobs first. Each lease says what is left.
- Without them the agent counts on from there, and releases every pilot just before nothing is left.
- Each proxy is told when that will be, and ends itself then, in case the agent has gone or has restarted.
- A request that starts once the agent has gone waits for another, and then ends. What that would cost is set aside
  from the time that proxies are told of.
- A budget that a lease shows as overdrawn cannot be kept, so pilots get the time that the leader gives their jobs.
- An agent that has had no lease since it started cannot count, so it keeps no pilot that has no job.
"""

import math

from towline.protocol.base import PilotId
from towline.protocol.deployment import SiteConfig, Timing
from towline.site.leases import Leases
from towline.site.pilot import Pilot
from towline.site.pilots import Pilots

SLOW_CLOCK = 1.01  # the queue, which charges, may count so many seconds for each one of an agent or a proxy


class Budget:
    def __init__(self, pilots: Pilots, leases: Leases, timing: Timing, now_s: float) -> None:
        self.limits: SiteConfig | None = None
        self._pilots, self._leases, self._timing = pilots, leases, timing
        self._margin_s = timing.budget_margin_s
        self._left_slot_s: float | None = None
        self._told_at_s = now_s
        self._charged: dict[PilotId, Pilot] = {}  # since then
        self._ends_at_s = math.inf
        self._reserve_s = 0.0  # of the running pilots' time, for the requests that wait

    def renew(self, left_slot_s: float, now_s: float) -> None:
        if left_slot_s <= 0 and self.limits:
            left_slot_s = sum(map(self._slots, self._launched())) * self.limits.wind_up_s(self._timing)
        self._left_slot_s, self._told_at_s, self._charged = left_slot_s, now_s, {}
        self._count(left_slot_s, now_s)
        self._ends_at_s = max(self._ends_at_s, now_s + self._margin_s)

    def paid_for_s(self, now_s: float) -> float | None:
        """For a proxy, which leaves the agent time to act first."""
        if self._left_slot_s is None:
            return None
        left_s = self._ends_at_s - now_s
        return max(left_s - self._reserve_s, min(left_s, self._margin_s)) + self._margin_s / 4

    def review(self, now_s: float) -> None:
        if self._left_slot_s is None:
            has_budget = self.limits is not None and self.limits.budget_slot_hours is not None
            if has_budget and now_s > self._told_at_s + self._timing.patience_s:
                busy = {pilot for run in self._leases.runs.values() for pilot, _ in run.holders}
                idle = [pilot for pilot in self._launched() if pilot.id not in busy]
                self._release(idle, "no coordinator said what is left of the site's budget", now_s)
        elif now_s > self._told_at_s + self._margin_s:
            self._count(self._left_slot_s, now_s)
            if now_s >= self._ends_at_s:
                self._release(list(self._pilots.live.values()), "the site has spent its budget", now_s)
            elif now_s >= self._ends_at_s - self._reserve_s:
                self._release(self._waiting(), "too little is left of the site's budget", now_s)

    def _launched(self) -> list[Pilot]:
        return [pilot for pilot in self._pilots.live.values() if pilot.nodes or pilot.launched_at_s is not None]

    def _waiting(self) -> list[Pilot]:
        return [pilot for pilot in self._pilots.live.values() if not pilot.nodes and pilot.launched_at_s is None]

    def _slots(self, pilot: Pilot) -> int:
        """A queue may charge for the nodes that have yet to join, and for those that are lost."""
        others = max(pilot.request.nodes - len(kept := pilot.kept_nodes), 0)
        return sum(node.info.slots for node in kept.values()) + others * (
            self.limits.slots_per_node if self.limits else 1
        )

    def _count(self, left_slot_s: float, now_s: float) -> None:
        if left_slot_s == math.inf:
            self._ends_at_s = math.inf
            return
        self._charged |= {pilot.id: pilot for pilot in self._launched()}
        live_slots = 0
        for pilot in self._charged.values():
            slots = self._slots(pilot)
            since_s = max(pilot.launched_at_s or self._told_at_s, self._told_at_s)
            left_slot_s -= slots * max((pilot.since_s if pilot.state == "ended" else now_s) - since_s, 0.0)
            live_slots += slots * (pilot.state != "ended")
        self._ends_at_s = now_s + left_slot_s / max(live_slots, 1) / SLOW_CLOCK - self._margin_s
        unwatched_s = self._timing.unwatched_pilot_s
        costs = (self._slots(each) * min(unwatched_s, each.request.wall_s or math.inf) for each in self._waiting())
        self._reserve_s = sum(costs) / max(live_slots, 1)

    def _release(self, pilots: list[Pilot], why: str, now_s: float) -> None:
        for pilot in pilots:
            self._pilots.end(pilot, "released", why, now_s)
