"""Which machine does what, and when each pilot lives. Pilots follow the clock, so nothing sends commands to a node."""

import itertools
import random

import msgspec

GRACE_S = 3  # from SIGTERM to SIGKILL
GAP_S = 15  # between a pilot's end and the start of its successor on the same nodes
LISTED_AFTER_S = 15
CALM = "calm"  # the site of the control members, whose pilots never end
_LIVES_S = {"kestrel": 420, "marlin": 300, "pool": 360}
_POOL_NOTICE_S = 40
_STORM_SHARE, _STORM_S = 8 / 11, (330, 390)  # so many of Kestrel's first pilots end in this minute
_FOR_EVER_S = 86400


class SiteLayout(msgspec.Struct):
    life_s: float
    first_ends_s: list[float]  # of each group's first pilot. A group is the nodes of one pilot after another
    notice_s: int  # if set, a pilot's end is hidden until SIGUSR1 announces it
    control: str  # the machine of its coordinator and agent
    hosts: list[str]  # each has a store server and a gateway
    computers: list[str]  # each holds several nodes

    def pilot_at(self, group, now_s):
        """Its number, and when it begins and ends. In the gap after a pilot, that pilot."""
        first_end_s, period_s = self.first_ends_s[group], self.life_s + GAP_S
        number = max(0, int((now_s - first_end_s + self.life_s) // period_s))
        end_s = first_end_s + number * period_s
        return number, end_s - self.life_s if number else 0, end_s


class Layout(msgspec.Struct):
    slots: int  # on each node
    nodes: int  # in each pilot
    sites: dict[str, SiteLayout]
    # Nobody has asked for these pilots, so only the listing tells an agent their size and deadline. A real queue lists
    # a pilot at once. The default is that of the earlier runs (journal/waits-around-a-start.md).
    listed_after_s: float = LISTED_AFTER_S

    @classmethod
    def load(cls, home):
        return msgspec.json.decode((home / "layout.json").read_bytes(), type=cls)

    @property
    def storage_sites(self):
        return {name: site for name, site in self.sites.items() if site.hosts}

    def nodes_on(self, machine):
        """The site, group and index of each node that the machine holds."""
        for name, site in self.sites.items():
            places = itertools.product(range(len(site.first_ends_s)), range(self.nodes))
            for (group, index), computer in zip(places, itertools.cycle(site.computers)):
                if computer == machine:
                    yield name, group, index


def lay_out(args):
    """Machines are numbered from 1, site by site: the control machine, the hosts, and then the computers."""
    names, draw = (f"{args.prefix}{number}" for number in itertools.count(1)), random.Random(args.seed)
    sites = {}
    for name, life_s in list(_LIVES_S.items())[: args.sites]:
        ends_s = [draw.uniform(0.55, 1.45) * life_s for _ in range(args.pilots)]
        if name == "kestrel":
            stormy = int(args.pilots * _STORM_SHARE)
            ends_s[:stormy] = [draw.uniform(*_STORM_S) for _ in range(stormy)]
        sites[name] = SiteLayout(
            life_s=life_s * args.stretch,
            first_ends_s=[end_s * args.stretch for end_s in ends_s],
            notice_s=_POOL_NOTICE_S if name == "pool" else 0,
            control=next(names),
            hosts=list(itertools.islice(names, args.hosts)),
            computers=list(itertools.islice(names, args.computers)),
        )
    if args.controls:
        computers = _controls_computers(sites.values(), args.controls, args.nodes)
        sites[CALM] = SiteLayout(_FOR_EVER_S, [_FOR_EVER_S] * args.controls, 0, sites["kestrel"].control, [], computers)
    return Layout(args.slots, args.nodes, sites, args.listed_after_s)


def _controls_computers(sites, controls, nodes):
    """One for each node. Controls take the members' own machines, site after site, so that they meet the same noise."""
    turns = itertools.cycle([itertools.cycle(site.computers[::-1]) for site in sites])
    return [name for names in itertools.islice(turns, controls) for name in itertools.islice(names, nodes)]
