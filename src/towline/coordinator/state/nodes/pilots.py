"""Pilots: each request and release is stored, then repeated until the agent's news shows its effect."""

from collections.abc import Callable

import msgspec
from blake3 import blake3

from towline.coordinator.state.clock_steps import StepsForward
from towline.coordinator.state.context import Context
from towline.coordinator.state.nodes import networks
from towline.coordinator.state.nodes.sick_nodes import SickNodes
from towline.coordinator.state.records import Pilot
from towline.protocol.base import Endpoint, PilotId
from towline.protocol.deployment import SiteConfig
from towline.protocol.site import PilotNews, ReleasePilot, RequestPilot, SiteHello, cannot_fence
from towline.scheduler.events import PilotChanged

MAX_PAST_PILOTS = 20_000
DEADLINE_SLACK_S = 1.0  # a deadline that moves by less is not stored again


class Pilots:
    def __init__(
        self,
        context: Context,
        on_end: Callable[[Pilot], None],
        on_lost_node: Callable[[Pilot, int], None],
        missing_s: dict[PilotId, float],
        sick: SickNodes,
    ) -> None:
        self._context, self._sick = context, sick
        self._on_end, self._on_lost_node = on_end, on_lost_node
        self._pilots = context.tables.pilots
        self._ordered_s: dict[PilotId, float] = {}  # the pilots with an order outstanding
        self._missing_s = missing_s  # the pilots that their agent's hello left out
        self._settings = {name: _fingerprint(site) for name, site in context.deployment.sites.items()}
        self._silent_sites: set[str] = set()
        self._steps = StepsForward(context)
        self._listed_s: dict[PilotId, float] = {}  # since when their agents have called the unseen pilots running
        for pilot in self._pilots.values():
            if pilot.started_at or pilot.launched_at:
                self._note_seen(pilot, pilot.seen_at or context.tables.meta.committed_at)
            if pilot.site not in context.deployment.sites or not context.deployment.sites[pilot.site].agents:
                self._missing_s[pilot.news.id] = context.now_s
            elif not pilot.released:
                self._tell_scheduler(pilot.site, self._as_of_now(pilot))

    def _note_seen(self, pilot: Pilot, at: float) -> None:
        """It is stored, since a term that hears nothing of the pilot, as while it has halted, commits all the same."""
        pilot.seen_at = max(at, pilot.seen_at or at)
        self._pilots.put(pilot.news.id, pilot)
        self._context.unseen_pilots[pilot.news.id] = pilot.seen_at + self._context.timing.lease_s

    def note_sightings(self, site: str, hello: SiteHello, *, is_restored: bool) -> None:
        """What the agent knows of the pilots that no leader has seen for a while. Call it before `greet`."""
        context = self._context
        seen_at = {name: context.unix_s - ago_s for name, ago_s in hello.seen_ago_s.items()}
        for news in hello.pilots if is_restored else ():
            if news.state == "running":
                seen_at[news.id] = max(seen_at.get(news.id, 0.0), hello.spent_until_at)
        for name, at in seen_at.items():
            if name in context.unseen_pilots and (pilot := self._pilots.get(name)) and pilot.site == site:
                self._note_seen(pilot, min(at, context.unix_s))
                if is_restored and not pilot.released:
                    self._tell_scheduler(site, self._as_of_now(pilot, min(at, context.unix_s)))

    def unbilled_slot_s(self, site: str, until_at: float) -> float:
        """What the site's pilots will be billed for, once they have ended, of their time until then."""
        pilots = (pilot for pilot in self._pilots.values() if pilot.site == site)
        return sum(each.granted_slot_s(min(filter(None, (until_at, each.seen_at)), default=0.0)) for each in pilots)

    def request(self, site: str, name: PilotId, nodes: int, wall_s: float | None) -> None:
        news = PilotNews(id=name, state="queued", node_count=nodes)
        pilot = Pilot(site=site, news=news, requested_at=self._context.unix_s, wall_s=wall_s)
        pilot.settings = self._settings[site]
        self._pilots.put(name, pilot)
        self._send_order(pilot)

    def release(self, name: PilotId, why: str) -> None:
        if pilot := self._pilots.get(name):
            pilot.released = why or "released"
            self._pilots.put(name, pilot)
            self._send_order(pilot)

    def greet(self, site: str, listed: list[PilotNews]) -> None:
        """An agent that has just taken over may not have met all pilots yet, so one left out is not lost at once."""
        for name, pilot in self._pilots.items():
            if pilot.site == site and pilot.acknowledged:
                self._missing_s.setdefault(name, self._context.now_s)
        for news in listed:
            self.update(site, news)
        for pilot in self._pilots.values():
            if pilot.site == site:
                self._send_order(pilot)

    def update(self, site: str, news: PilotNews) -> None:
        context = self._context
        self._sick.note_pilot(site, news)
        pilot = self._pilots.get(news.id)
        if pilot is None and news.state != "ended":  # the site had it before we asked, or it has come back
            pilot = Pilot(site=site, news=news, requested_at=context.unix_s - news.age_s)
            if earlier := context.tables.past_pilots.get(news.id):
                pilot.given_up_at = earlier.given_up_at or earlier.ended_at
                context.tables.past_pilots.drop(news.id)
                pilot.released = "it came back after it had been given up"
                self._send_order(pilot)
        if pilot is None or pilot.site != site:
            return
        if news.state == "ended" or _endpoints(news) == _endpoints(pilot.news):
            self._steps.follow(pilot, news)
        if news.state == "ended":
            self._end(pilot, news)
        # The pilot's proxies have yet to find a new agent.
        elif pilot.started_at is not None and news.state == "queued":
            self._missing_s.setdefault(news.id, context.now_s)
        elif pilot.started_at is not None and _endpoints(news) != _endpoints(pilot.news):
            self._lose(pilot, "the queue has started it afresh")
            self.update(site, news)
        else:
            self._missing_s.pop(news.id, None)
            if news.id in context.unseen_pilots:
                self._listed_s.setdefault(news.id, context.now_s)
            nodes = enumerate(zip(pilot.news.nodes, news.nodes, strict=False))
            newly_lost = [index for index, (before, node) in nodes if node.is_lost and not before.is_lost]
            if self._take_in(pilot, news):
                self._pilots.put(news.id, pilot)
            for index in newly_lost:
                self._on_lost_node(pilot, index)
            if not pilot.released:
                self._ordered_s.pop(news.id, None)
                self._tell_scheduler(site, news)

    def _note_silence(self, site: str, silent_for_s: float) -> None:
        """Unless its agent later knows better, a silent site's pilots have run until they were orphans."""
        context = self._context
        for name, pilot in self._pilots.items():
            if pilot.site == site and (pilot.started_at or pilot.launched_at) and name not in context.unseen_pilots:
                self._note_seen(pilot, context.unix_s - silent_for_s)
                context.unseen_pilots[name] += context.timing.orphan_s

    def _note_return(self, site: str) -> None:
        """An agent that has kept its connection sends no hello, and no news of pilots that still run."""
        for name, pilot in self._pilots.items():
            if pilot.site == site and name in self._context.unseen_pilots and name not in self._missing_s:
                self._listed_s.setdefault(name, self._context.now_s)

    def tick(self, silent_for_s: Callable[[str], float]) -> None:
        context = self._context
        for site, config in context.deployment.sites.items():
            if config.agents and silent_for_s(site) > context.timing.lease_s:
                self._note_silence(site, silent_for_s(site))
                self._silent_sites.add(site)
            elif site in self._silent_sites:
                self._note_return(site)
                self._silent_sites.remove(site)
        for name, ordered_s in list(self._ordered_s.items()):
            if context.now_s >= ordered_s + context.timing.order_repeat_s:
                self._send_order(self._pilots[name])
        for name, listed_s in list(self._listed_s.items()):
            # A restarted agent goes by its memory, until it has missed the pilot's proxies.
            is_heard = name in self._pilots and self._pilots[name].news.silent_for_s is None
            if name not in self._pilots or (is_heard and context.now_s > listed_s + context.timing.lease_s):
                context.unseen_pilots.pop(name, None)
                del self._listed_s[name]
                if pilot := self._pilots.get(name):
                    pilot.seen_at = None
                    self._pilots.put(name, pilot)
        for name, missing_s in list(self._missing_s.items()):
            # Proxies that live look for an agent every second. Only the queue can tell of a pilot that has none.
            has_proxies = self._pilots[name].started_at is not None
            if context.now_s >= missing_s + (context.timing.lease_s if has_proxies else context.timing.patience_s):
                self._lose(self._pilots[name], "the site's agent no longer knows it")

    def _tell_scheduler(self, site: str, news: PilotNews) -> None:
        pilot = self._pilots[news.id]
        event = PilotChanged(site=site, news=news, predates_edit=pilot.settings not in ("", self._settings[site]))
        event.warned_ago_s = self._context.inherited_age_s(pilot.warned_at) if pilot.warned_at else 0.0
        self._context.tell(event)

    def _lose(self, pilot: Pilot, why: str) -> None:
        self._end(pilot, msgspec.structs.replace(pilot.news, state="ended", end="lost", age_s=0.0, detail=why))

    def _take_in(self, pilot: Pilot, news: PilotNews) -> bool:
        """Returns whether anything worth storing has changed."""
        unix_s, was_warned = self._context.unix_s, pilot.news.warned
        before = (pilot.acknowledged, pilot.news.state, pilot.news.nodes, pilot.news.warned, pilot.launched_at)
        self._note_launch(pilot, news)
        pilot.acknowledged, pilot.news = True, msgspec.structs.replace(news, silent_nodes=msgspec.UNSET)
        if news.state == "running":
            if not any(node.is_lost for node in news.nodes) or not pilot.slots:  # it is billed for those too
                pilot.slots = sum(node.slots for node in news.nodes)
            if pilot.started_at is None:
                self._context.edit_site(pilot.site).cannot_fence = cannot_fence(news.nodes)
                networks.note_choice(self._context.edit_site(pilot.site), pilot)
                pilot.started_at = unix_s - news.age_s
        is_at_limit = pilot.deadline_at is not None and unix_s >= pilot.deadline_at - DEADLINE_SLACK_S
        if news.warned and not was_warned and not is_at_limit:  # the wall limit brings a signal too
            pilot.warned_at = unix_s
        if news.ends_in_s is not None and abs(unix_s + news.ends_in_s - (pilot.deadline_at or 0)) > DEADLINE_SLACK_S:
            pilot.deadline_at = unix_s + news.ends_in_s
            return True
        return before != (True, news.state, news.nodes, news.warned, pilot.launched_at)

    def _note_launch(self, pilot: Pilot, news: PilotNews) -> None:
        site = self._context.deployment.sites.get(pilot.site)
        if site and pilot.launched_at is None and news.launched_ago_s is not None:
            pilot.launched_at = self._context.unix_s - news.launched_ago_s
            pilot.slots = pilot.slots or news.node_count * site.slots_per_node

    def _end(self, pilot: Pilot, news: PilotNews) -> None:
        context, past = self._context, self._context.tables.past_pilots
        self._pilots.drop(news.id)
        self._ordered_s.pop(news.id, None)
        self._missing_s.pop(news.id, None)
        self._note_launch(pilot, news)
        pilot.news = msgspec.structs.replace(news, nodes=[], silent_nodes=msgspec.UNSET)
        pilot.ended_at = self._ended_at(pilot, news)
        past.put(news.id, pilot)
        if len(past) > MAX_PAST_PILOTS:
            for name in sorted(past, key=lambda name: past[name].ended_at or 0.0)[: MAX_PAST_PILOTS // 20]:
                past.drop(name)
        if pilot.site in context.deployment.sites:
            slot_s = pilot.granted_slot_s(pilot.ended_at)
            if slot_s or not pilot.released:
                context.tell(PilotChanged(site=pilot.site, news=news, charged_slot_s=slot_s))
            if slot_s:
                site = context.edit_site(pilot.site)
                site.granted_slot_s += slot_s
                site.used_slot_hours += slot_s / 3600
        self._on_end(pilot)

    def _ended_at(self, pilot: Pilot, news: PilotNews) -> float:
        """The news may be late. An agent that was down knows only when it found the pilot gone."""
        context, lease_s = self._context, self._context.timing.lease_s
        ended_at, seen_at = context.unix_s - news.age_s, context.unseen_pilots.pop(news.id, None)
        if seen_at is not None and news.end != "expired":
            if news.seen_ago_s is not None:
                seen_at = max(seen_at, context.unix_s - news.seen_ago_s + lease_s)
            ended_at = min(ended_at, seen_at)
        if pilot.deadline_at is not None:
            ended_at = min(ended_at, pilot.deadline_at + lease_s)
        return max(ended_at, pilot.started_at or pilot.requested_at)

    def _send_order(self, pilot: Pilot) -> None:
        name = pilot.news.id
        if pilot.released:
            self._context.order(pilot.site, ReleasePilot(id=name))
        elif not pilot.acknowledged:
            request = RequestPilot(id=name, nodes=pilot.news.node_count, wall_s=pilot.wall_s)
            request.exclude = self._sick.excluded_at(pilot.site)
            self._context.order(pilot.site, request)
        else:
            return
        self._ordered_s[name] = self._context.now_s

    def _as_of_now(self, pilot: Pilot, seen_at: float = 0.0) -> PilotNews:
        """The pilot's stored news with its durations updated: a guess until the agent's hello replaces it."""
        unix_s = (
            self._context.unix_s - pilot.unchecked_s if pilot.started_at else self._context.tables.meta.committed_at
        )
        age_s = max(0.0, unix_s - (pilot.started_at or pilot.requested_at))
        ends_in_s = None if pilot.deadline_at is None else max(0.0, pilot.deadline_at - unix_s)
        charged_until_at = max(unix_s, seen_at)
        launched_ago_s = pilot.launched_at and max(0.0, charged_until_at - pilot.launched_at)
        return msgspec.structs.replace(pilot.news, age_s=age_s, ends_in_s=ends_in_s, launched_ago_s=launched_ago_s)


def _fingerprint(site: SiteConfig) -> str:
    """Of the settings that decide what a pilot's nodes are like."""
    return blake3(msgspec.msgpack.encode((site.provider, site.slots_per_node))).hexdigest(8)


def _endpoints(news: PilotNews) -> list[Endpoint]:
    return [node.endpoint for node in news.nodes]
