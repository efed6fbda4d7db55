"""Which machine does what, and when each pilot lives. Pilots follow the clock, so nothing sends commands to a node."""

import itertools

import msgspec

GRACE_S = 3  # from SIGTERM to SIGKILL
GAP_S = 20  # between a pilot's wall limit and the start of its successor on the same nodes


class SiteLayout(msgspec.Struct):
    wall_s: int
    first_ends_s: list[int]  # of each group's first pilot
    notice_s: int = 0  # if set, the deadline is hidden until SIGUSR1 announces it
    hosts: list[str] = []
    groups: list[list[str]] = []  # the nodes of one pilot after another

    def pilot_at(self, group, now_s):
        """Its number, and when it begins and ends. In the gap after a pilot, that pilot."""
        first_end_s, period_s = self.first_ends_s[group % len(self.first_ends_s)], self.wall_s + GAP_S
        number = max(0, int((now_s - first_end_s + self.wall_s) // period_s))
        end_s = first_end_s + number * period_s
        return number, end_s - self.wall_s if number else 0, end_s


class Layout(msgspec.Struct):
    slots: int
    sites: dict[str, SiteLayout]

    @classmethod
    def load(cls, home):
        return msgspec.json.decode((home / "layout.json").read_bytes(), type=cls)


def lay_out(prefix, hosts, pilots, nodes, slots):
    """Five first pilots end within a minute, two of them in the same seconds."""
    sites = {
        "kestrel": SiteLayout(wall_s=300, first_ends_s=[260, 265, 380, 420]),
        "marlin": SiteLayout(wall_s=240, first_ends_s=[210, 320, 325, 240]),
        "pool": SiteLayout(wall_s=330, first_ends_s=[350, 440, 230, 480], notice_s=40),
    }
    names = (f"{prefix}{number}" for number in itertools.count(1))
    for site in sites.values():
        site.hosts = list(itertools.islice(names, hosts))
        site.groups = [list(itertools.islice(names, nodes)) for _ in range(pilots)]
    return Layout(slots, sites)
