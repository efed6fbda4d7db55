"""Each site's batch queue or pool, under the rules of docs/traces.md."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Literal

from msgspec.structs import replace

from towline.protocol.base import Endpoint
from towline.protocol.site import NodeInfo, PilotNews
from towline.protocol.timeline import PilotSpan
from towline.scheduler.events import PilotChanged
from towline.sim.model.computers import Computers
from towline.sim.model.world import World
from towline.sim.trace import Burst, InitialPilot, PilotLuck, Site

End = Literal["expired", "preempted", "lost", "released", "refused"]


@dataclass(eq=False, slots=True)
class Pilot:
    id: str
    site: Site
    nodes: int
    wall_s: float | None
    luck: PilotLuck
    since_s: float
    span: PilotSpan | None = None  # once it has started
    ends_s: float = math.inf
    joined: bool = False
    frozen: bool = False
    frozen_s: float = 0.0
    end: End | None = None
    free_slots: list[int] = field(default_factory=list)
    hosts: list[str] = field(default_factory=list)  # of its nodes, if the site's computers differ
    on_change: dict[object, Callable[[], None]] = field(default_factory=dict)  # of the runs on it


class Queues:
    def __init__(self, world: World) -> None:
        self._world = world
        self._clock = world.clock
        self.pilots: dict[str, Pilot] = {}
        self.live: dict[str, dict[Pilot, None]] = {name: {} for name in world.sites}
        self._due: dict[str, dict[Pilot, None]] = {name: {} for name in world.sites}
        self._free_nodes = {name: site.granted_nodes for name, site in world.sites.items()}
        self.requests = dict.fromkeys(world.sites, 0)
        self.most_queued = dict.fromkeys(world.sites, 0)
        self._queued = dict.fromkeys(world.sites, 0)
        self.spans: list[PilotSpan] = []
        self.computers = Computers(world, self._speed_changed)
        for index, initial in enumerate(world.trace.initial_pilots):
            self._clock.at(initial.start_s, self._start_initial, index, initial)
        for site in world.trace.sites:
            for burst in site.preemption.bursts:
                self._clock.at(burst.at_s, self._burst, site, burst)

    def running(self, site: str) -> list[Pilot]:
        return [pilot for pilot in self.live[site] if pilot.span]

    def _speed_changed(self, site: str, host: str) -> None:
        for changed in [each for pilot in self.live[site] if host in pilot.hosts for each in pilot.on_change.values()]:
            changed()

    def request(self, name: str, pilot_id: str, nodes: int, wall_s: float | None) -> None:
        site = self._world.sites[name]
        if not 1 <= nodes <= site.max_nodes_per_pilot or (wall_s or math.inf) > (site.wall_limit_s or math.inf):
            raise AssertionError(f"{name} was asked for {nodes} nodes for {wall_s} s, which is beyond its limits")
        luck = site.luck(self._world.seed, self.requests[name], nodes, self._clock.now_s)
        self.requests[name] += 1
        pilot = self._add(Pilot(pilot_id, site, nodes, wall_s, luck, self._clock.now_s))
        is_over = site.refuses_requests or len(self.live[name]) > site.max_pilots_queued_or_running
        if is_over or self._queued[name] > (site.max_pilots_queued or math.inf) or self._world.has("queue_down", name):
            self.end(pilot, "refused")
        else:
            self.most_queued[name] = max(self.most_queued[name], self._queued[name])
            self._clock.after(luck.wait_s, self._become_due, pilot)

    def _add(self, pilot: Pilot) -> Pilot:
        self.pilots[pilot.id] = pilot
        self.live[pilot.site.name][pilot] = None
        self._queued[pilot.site.name] += 1
        return pilot

    def _start_initial(self, index: int, initial: InitialPilot) -> None:
        site = self._world.sites[initial.site]
        luck = site.luck(self._world.seed, f"initial {index}", initial.nodes)
        wall_s: float | None = initial.end_s - initial.start_s
        if initial.hides_end:
            warned_after_s = max(initial.end_s - initial.start_s - site.preemption.notice_s, 0.0)
            wall_s, luck = (
                None,
                replace(luck, warned=True, preempted_after_s=min(luck.preempted_after_s, warned_after_s)),
            )
        pilot = self._add(Pilot(f"initial-{index}", site, initial.nodes, wall_s, luck, self._clock.now_s))
        self._start(pilot, 0.0)

    def _become_due(self, pilot: Pilot) -> None:
        if not pilot.end:
            self._due[pilot.site.name][pilot] = None
            self._start_those_with_room(pilot.site.name)

    def _start_those_with_room(self, name: str) -> None:
        for pilot in list(self._due[name]):
            if pilot.nodes <= self._free_nodes[name]:
                del self._due[name][pilot]
                self._start(pilot, self._world.costs.pilot_start_s)

    def _start(self, pilot: Pilot, joins_after_s: float) -> None:
        site, now_s = pilot.site, self._clock.now_s
        self._free_nodes[site.name] -= pilot.nodes
        self._queued[site.name] -= 1
        pilot.free_slots = [site.slots_per_node] * pilot.nodes
        pilot.hosts = self.computers.take(site.name, pilot.nodes)
        pilot.span = PilotSpan(
            id=pilot.id, site=site.name, nodes=pilot.nodes, slots=sum(pilot.free_slots), start_s=now_s
        )
        self.spans.append(pilot.span)
        if pilot.wall_s is not None:
            pilot.ends_s = pilot.span.deadline_s = now_s + pilot.wall_s
            self._clock.at(pilot.ends_s + site.kill_after_term_s, self.end, pilot, "expired")
        if pilot.luck.preempted_after_s < math.inf:
            self._clock.after(pilot.luck.preempted_after_s, self._preempt, pilot)
        if pilot.luck.crashes_after_s < math.inf:
            self._clock.after(pilot.luck.crashes_after_s, self.end, pilot, "lost")
        self._clock.after(joins_after_s, self._join, pilot)

    def _join(self, pilot: Pilot) -> None:
        if not pilot.end:
            pilot.joined, pilot.since_s = True, self._clock.now_s
            self._report(pilot)

    def _burst(self, site: Site, burst: Burst) -> None:
        for pilot, delay_s in site.victims(self._world.seed, burst, self.running(site.name)):
            self._clock.after(delay_s, self._preempt, pilot)

    def _preempt(self, pilot: Pilot) -> None:
        assert pilot.span
        notice_s = pilot.site.preemption.notice_s
        if pilot.end or pilot.span.warned_s is not None:
            return
        if not (pilot.luck.warned and notice_s):
            self.end(pilot, "preempted")
            return
        pilot.span.warned_s = self._clock.now_s
        pilot.ends_s = min(pilot.ends_s, self._clock.now_s + notice_s)
        self._clock.after(notice_s, self.end, pilot, "preempted")
        self._report(pilot)

    def set_frozen(self, pilot: Pilot, frozen: bool) -> None:
        """An agent gives up on a pilot that stays silent for `patience_s`."""
        pilot.frozen, pilot.frozen_s = frozen, self._clock.now_s
        for changed in list(pilot.on_change.values()):
            changed()
        self._clock.after(self._world.timing.lease_s / 2 if frozen else 0.0, self._report, pilot)
        if frozen:
            self._clock.after(self._world.timing.patience_s, self._give_up_if_frozen, pilot)

    def _give_up_if_frozen(self, pilot: Pilot) -> None:
        if pilot.frozen:
            self.end(pilot, "lost")

    def end(self, pilot: Pilot, end: End) -> None:
        if pilot.end:
            return
        name = pilot.site.name
        pilot.end = end
        del self.live[name][pilot]
        self._due[name].pop(pilot, None)
        if pilot.span:
            pilot.span.end_s, pilot.span.end = self._clock.now_s, end
            self._free_nodes[name] += pilot.nodes
            self.computers.give_back(name, pilot.hosts)
        else:
            self._queued[name] -= 1
        for changed in list(pilot.on_change.values()):
            changed()
        if end != "released":
            self._clock.after(self._world.costs.detect_s, self._report, pilot)
        if pilot.span:
            self._start_those_with_room(name)

    def _report(self, pilot: Pilot) -> None:
        self._world.send([pilot.site.name], lambda: self._world.tell(self.news(pilot)))

    def news(self, pilot: Pilot) -> PilotChanged:
        site, now_s = pilot.site, self._clock.now_s
        news = PilotNews(id=pilot.id, state="queued", node_count=pilot.nodes, age_s=now_s - pilot.since_s)
        if pilot.end:
            news.state, news.end = "ended", pilot.end
        elif pilot.joined and pilot.span:
            news.state, news.warned = "running", pilot.span.warned_s is not None
            node = NodeInfo(endpoint=Endpoint(site.name, ""), slots=site.slots_per_node)
            node.network_spans_pilots, news.nodes = site.network_spans_pilots, [node] * pilot.nodes
            news.nodes = [replace(node, host_name=host) for host in pilot.hosts] or news.nodes
            news.launched_ago_s = now_s - pilot.span.start_s
            news.silent_for_s = now_s - pilot.frozen_s if pilot.frozen else None
            news.ends_in_s = pilot.ends_s - now_s if pilot.ends_s < math.inf else None
        return PilotChanged(site=site.name, news=news)

    def granted_slot_s(self, sites: list[str]) -> float:
        now_s = self._clock.now_s
        spans = (span for span in self.spans if span.site in sites)
        return sum(span.slots * ((now_s if span.end_s is None else span.end_s) - span.start_s) for span in spans)
