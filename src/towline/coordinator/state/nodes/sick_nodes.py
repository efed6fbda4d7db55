"""Which nodes get no work, and which of them new pilots leave out. A node is a host name at a site, not a pilot's part.

- A node *ails* while its proxy's own check fails. It gets work again as soon as that passes.
- A node *rests* for a time that doubles with each repeat, and is then tried again. One that `blame.py` or
  `slow_nodes.py` has found against gets no work meanwhile. One that ailed when its pilot ended, or whose proxy failed,
  is only left out of new pilots: if a queue grants it all the same, its new proxy's check decides.
- A store that a node cannot reach counts against the node only if the leader has reached that store since.
"""

import math
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass

from towline.coordinator.state.context import Context
from towline.coordinator.state.instructions import Log
from towline.coordinator.state.records import Job, Place, Rest
from towline.protocol.base import JobId, PilotId
from towline.protocol.intervals import doubled
from towline.protocol.providers import LocalConfig
from towline.protocol.site import Ailment, PilotNews
from towline.scheduler.events import NodesSick

MAX_RESTS = 2000
MAX_EXCLUDED = 1000  # in one request
MAX_HOSTS_SEEN = 50_000  # at one site


@dataclass
class _Ailing:
    place: Place
    ailment: Ailment
    since_s: float


class SickNodes:
    def __init__(self, context: Context) -> None:
        self._context, self._rests = context, context.tables.rests
        self._ailing: dict[tuple[PilotId, int], _Ailing] = {}
        self._passing_until_s: dict[
            Place, float
        ] = {}  # an ailment is taken to be a passing one, whichever pilot has it
        self._seen: dict[str, set[str]] = {}  # the hosts that each site has granted in this term
        self._stores_up_s: dict[str, tuple[float, float]] = {}  # the first and last probe of an unbroken good run
        self.idled: dict[Place, str] = {}  # the nodes that get no work, and why
        self._told: dict[str, dict[str, str]] = {}  # to the scheduler
        for pilot in context.tables.pilots.values():
            self._note_nodes(pilot.site, pilot.news)
        self.review()

    def note_pilot(self, site: str, news: PilotNews) -> None:
        """Call it before the news is stored, since the end of a pilot may be told again and again."""
        known = self._context.tables.pilots.get(news.id)
        for host in [host for host in news.failed_hosts if host not in known.news.failed_hosts] if known else ():
            what = "was lost" if news.state == "ended" else "lost a node"
            self.rest((site, host), f"pilot {news.id} {what} there: {news.detail}")
        if self._note_nodes(site, news):
            self._announce()

    def _note_nodes(self, site: str, news: PilotNews) -> bool:
        """Returns whether an ailment has come or gone."""
        context, seen, has_changed = self._context, self._seen.setdefault(site, set()), False
        for index, node in enumerate(news.nodes):
            key, place = (news.id, index), (site, node.host_name)
            if node.host_name and len(seen) < MAX_HOSTS_SEEN:
                seen.add(node.host_name)
            known = self._ailing.get(key)
            has_changed |= node.ailment != (known and known.ailment)
            if node.ailment is None:
                self._ailing.pop(key, None)
                self._passing_until_s.pop(place, None)
                rest = self._rest_of(place)
                if rest and not rest.gets_no_work and rest.since_at < context.unix_s - news.age_s:
                    self._end_rest(place, rest)
            elif not known or known.ailment != node.ailment:
                self._ailing[key] = _Ailing(place, node.ailment, context.now_s)
                if node.ailment.kind != "disk":  # which the job may have filled
                    self._passing_until_s.setdefault(place, context.now_s + context.timing.patience_s)
        return has_changed

    def probed(self, site: str, *, is_up: bool) -> None:
        now_s = self._context.now_s
        since_s, _ = self._stores_up_s.pop(site, (now_s, now_s))
        if is_up:
            self._stores_up_s[site] = since_s, now_s

    def rest(self, place: Place, why: str, *, jobs: Collection[JobId] = ()) -> None:
        """With the `jobs` that have suffered there, the node gets no work. Otherwise new pilots only leave it out."""
        context, timing, earlier = self._context, self._context.timing, self._rests.get(_key(place))
        current = self._rest_of(place)
        if current and (current.gets_no_work or not jobs):
            return
        count = earlier.count + (not current) if earlier else 0
        until_at = context.unix_s + doubled(timing.first_node_rest_s, count, timing.longest_node_rest_s)
        rest = Rest(why=why[:500], since_at=context.unix_s, until_at=until_at, count=count, jobs=list(jobs))
        self._rests.put(_key(place), rest)
        if len(self._rests) > MAX_RESTS:
            self._rests.drop(min(self._rests, key=lambda key: self._rests[key].until_at))
        context.instruct(Log("node", f"node {place[1]} at {place[0]} rests: {why}"))
        self._announce()

    def acquit(self, job: JobId, but: Place | None = None) -> None:
        """The job has fared no better on another node, so it has shown nothing against the earlier ones."""
        for key in [key for key, rest in self._rests.items() if job in rest.jobs and _place(key) != but]:
            self._rests.drop(key)
        self._announce()

    def review(self) -> None:
        context = self._context
        for key, ailing in list(self._ailing.items()):
            pilot = context.tables.pilots.get(key[0])
            if pilot is None or pilot.released:
                del self._ailing[key]
                if self._is_believed(ailing):
                    self.rest(ailing.place, ailing.ailment.text)
        forgotten_at = context.unix_s - context.timing.longest_node_rest_s
        for name in [name for name, rest in self._rests.items() if rest.until_at < forgotten_at]:
            self._rests.drop(name)
        self._announce()

    def named_at(self, site: str) -> dict[str, str]:
        """Why each of the site's sick nodes is that, by host name."""
        named = {}
        for key in self._rests:
            if (place := _place(key))[0] == site and (rest := self._rest_of(place)):
                minutes = math.ceil((rest.until_at - self._context.unix_s) / 60)
                named[place[1]] = f"{rest.why} (it is tried again in {minutes} min)"
        return named | {host: why for (at, host), why in self._believed().items() if at == site}

    def excluded_at(self, site: str) -> list[str]:
        return list(self.named_at(site))[-MAX_EXCLUDED:]

    def ails(self, place: Place) -> bool:
        return place in self._believed()

    def unable_to_save(self) -> dict[tuple[PilotId, int], str]:
        """The nodes whose jobs should restart elsewhere, since no more of their work can be saved there, and why.

        If most of a site's nodes have the same trouble, it is the site's, such as a shared file system's. It is then
        waited out, as there would be no nodes to go to.
        """
        context, timing = self._context, self._context.timing
        limits_s = {"hung": timing.lease_s, "store": timing.patience_s}
        alike = Counter((each.place[0], each.ailment.kind) for each in self._ailing.values())
        overdue = {
            key: each
            for key, each in self._ailing.items()
            if context.now_s > each.since_s + limits_s.get(each.ailment.kind, math.inf) and each.place in self.idled
        }
        nodes = Counter[str]()
        for pilot in context.tables.pilots.values() if overdue else ():
            nodes[pilot.site] += len(pilot.news.nodes)
        return {
            key: each.ailment.text
            for key, each in overdue.items()
            if alike[each.place[0], each.ailment.kind] <= max(1, nodes[each.place[0]] // 2)
        }

    def can_spare(self, site: str) -> bool:
        """Whether one more node may be idled on the evidence of jobs. What hits more than a quarter is no node's."""
        idled = sum(at == site for at, _ in self.idled.keys() - self._believed().keys())
        return idled < max(1, len(self._seen.get(site, ())) // 4)

    def has_other_nodes(self, site: str, hosts: Collection[str]) -> bool:
        """Whether the site has shown, or its settings promise, a node that is none of these."""
        config = self._context.deployment.sites.get(site)
        may_grant = config and not isinstance(config.provider, LocalConfig) and config.node_limit > len(hosts)
        return bool(may_grant) or not self._seen.get(site, set()).issubset(hosts)

    def has_other_site(self, job: Job, sites: Collection[str]) -> bool:
        spec = self._context.tables.specs[job.id]
        slots = spec.slots_of(range(spec.ranks))
        return any(
            config.provider and config.node_limit * config.slots_per_node >= slots
            for name, config in self._context.deployment.sites.items()
            if name not in sites and (not spec.sites or name in spec.sites)
        )

    def _rest_of(self, place: Place) -> Rest | None:
        """A clock that has been set back must not lengthen a rest."""
        rest, unix_s = self._rests.get(_key(place)), self._context.unix_s
        return rest if rest and 0 < rest.until_at - unix_s <= 2 * (rest.until_at - rest.since_at) else None

    def _end_rest(self, place: Place, rest: Rest) -> None:
        rest.until_at = self._context.unix_s
        self._rests.put(_key(place), rest)

    def _is_believed(self, ailing: _Ailing) -> bool:
        if ailing.ailment.kind != "store":
            return True
        timing = self._context.timing
        since_s, until_s = self._stores_up_s.get(ailing.ailment.site, (math.inf, -math.inf))
        return until_s > max(since_s + timing.lease_s, ailing.since_s + timing.probe_gap_s)

    def _believed(self) -> dict[Place, str]:
        return {each.place: each.ailment.text for each in self._ailing.values() if self._is_believed(each)}

    def _is_only_node(self, place: Place) -> bool:
        """Jobs had better fail there with the cause than wait for ever. What may pass is given `patience_s` first."""
        may_pass = self._context.now_s < self._passing_until_s.get(place, -math.inf)
        sites = [name for name, config in self._context.deployment.sites.items() if config.provider]
        is_local = sites == [place[0]] and isinstance(self._context.deployment.sites[place[0]].provider, LocalConfig)
        return is_local and not self.has_other_nodes(place[0], [place[1]]) and not may_pass

    def _announce(self) -> None:
        places = (_place(key) for key, rest in self._rests.items() if rest.gets_no_work)
        idled = {place: rest.why for place in places if (rest := self._rest_of(place))} | self._believed()
        self.idled = {place: why for place, why in idled.items() if not self._is_only_node(place)}
        for site in self._context.deployment.sites:
            hosts = {host: why for (at, host), why in self.idled.items() if at == site}
            if hosts != self._told.get(site, {}):
                self._told[site] = hosts
                self._context.tell(NodesSick(site=site, hosts=hosts))


def _key(place: Place) -> str:
    return "/".join(place)


def _place(key: str) -> Place:
    site, _, host = key.partition("/")
    return site, host
