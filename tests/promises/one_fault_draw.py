"""What a seed stands for in the campaign `one-fault`: a storm of announced ends, and one ordinary fault in it.

The storm is one that Towline claims to bear: even without one host, a site can copy all its cuts within the lead.
"""

import math
import random
from dataclasses import dataclass, replace

HOME, OTHER_SITES = "marlin", ("kestrel", "pool")
WALL_LEAD_S = 40.0  # 30 s before the last cut, which begins 10 s before the limit
_QUICK_QUEUE_S, _SLOW_QUEUE_S = 6.0, 15.0
EARLIER_KILL_S = 10.0  # from its SIGTERM
GROWTH_S = 8.0  # before the storm
INTERVAL_S = 15.0  # between the checkpoints of the bystander: a small job at HOME, whose pilot goes on
_OVERRUN_S = 30.0  # such a member's estimate ends so long before the storm does
_PARKED_S = 2.0  # a member that has stood still for so long is in its last cut
_EARLIEST_LEAVE_S = 35.0  # before the storm of wall limits
_LONG_RUN_S = 36_000.0

_OF_HOSTS = ("kill", "lose_host", "freeze")
_OF_STORES = (*_OF_HOSTS, "lose_host", "disk_hung", "reads_hung", "route_lost")
# Each victim's weight and faults. A loss that ends is a reboot. A site's first server deals its copies.
_VICTIMS = {
    "home store": (6, _OF_STORES),
    "far store": (2, _OF_STORES),
    "dealer": (3, _OF_STORES),
    "gateway": (2, _OF_HOSTS),
    "leader": (2, ("coordinator_crash",)),
    "agent": (2, _OF_HOSTS),
    "node": (1, ("kill_pilot", "crash_pilot", "freeze_pilots")),
    "site": (1, ("site_cut_off",)),
    "deadline": (1, ("expire_pilot",)),
}


@dataclass(frozen=True)
class Fault:
    victim: str
    kind: str
    site: str
    index: int  # of the daemon at its site, or of the member whose pilot is struck
    after_s: float  # the storm's beginning
    lasts_s: float
    is_aimed: bool = False  # `after_s` then counts from the first member's last cut

    def __str__(self):
        lasts = f"for {self.lasts_s:.0f} s" if self.lasts_s < math.inf else "for good"
        when = "the first last cut " * self.is_aimed
        return f"{self.kind} of {self.victim} {self.site}-{self.index} at {when}{self.after_s:+.0f} s {lasts}"


@dataclass(frozen=True)
class Storm:
    """It begins with the notices, or one lead before the wall limits, and ends with the kill."""

    end: str  # `notice` or `wall`
    lead_s: float
    work_s: float  # before it begins
    members: tuple[str, ...]  # each `stays` as it is, `grows` shortly before the storm, or `overruns` its estimate
    member_bytes: float
    hosts: int  # store servers at each site
    host_bytes_s: float
    link_bytes_s: float
    are_rates_told: bool
    slots_site: str  # the only one that grants pilots
    queue_wait_s: float
    is_at_node_limit: bool  # so a pilot's successor starts only after its end

    def pass_s(self, lost_hosts=0):
        """The time to write, copy or read every member once."""
        bytes_s = min((self.hosts - lost_hosts) * self.host_bytes_s, self.link_bytes_s)
        return len(self.members) * self.member_bytes / bytes_s

    def estimate_s(self, kind):
        """The run time that the user gives."""
        return self.work_s + self.lead_s - _OVERRUN_S if kind == "overruns" else _LONG_RUN_S

    @property
    def wall_limit_s(self):
        """Under a much longer one, the storm's pilots would have too little of their lives left to get a job."""
        return 1.6 * (self.work_s + self.lead_s) if self.end == "wall" else _LONG_RUN_S

    def node_limit(self, site):
        """A job takes one node."""
        jobs = len(self.members) + 1
        return (jobs if site == HOME else 1) + jobs * (site == self.slots_site and not self.is_at_node_limit)

    @property
    def last_restart_s(self):
        """About when, with no fault."""
        if self.is_at_node_limit:
            return self.lead_s + self.queue_wait_s + self.pass_s()
        if self.end == "wall":  # successors are ordered ahead
            return self.lead_s
        return max(self.queue_wait_s, self.pass_s()) + 2 * self.pass_s()

    def __str__(self):
        kinds = ", ".join(f"{self.members.count(kind)} {kind}" for kind in sorted(set(self.members)))
        slots = f"after {self.queue_wait_s:.0f} s" + ", at its node limit" * self.is_at_node_limit
        return (
            f"{self.end} with a lead of {self.lead_s:.0f} s after {self.work_s:.0f} s; {kinds}; {self.hosts} hosts, "
            f"a pass in {self.pass_s():.0f} s; slots at {self.slots_site} {slots}"
        )


def draw(seed):
    luck = random.Random(f"one fault {seed}")
    storm = _draw_storm(luck)
    return storm, _draw_fault(luck, storm)


def _draw_storm(luck):
    end, count, hosts = luck.choice(["notice", "notice", "wall"]), luck.randint(6, 12), luck.choice([3, 4])
    notice_s = luck.choice([30.0, 40.0, 60.0])
    pass_s = luck.uniform(0.1, 0.3) * (notice_s if end == "notice" else WALL_LEAD_S)
    lead_s = notice_s if end == "notice" else WALL_LEAD_S + 2 * pass_s  # the first in the order of transfers
    kinds = luck.choice([["stays"], ["grows"], ["stays", "grows", "overruns"], ["overruns"]])
    storm_bytes = luck.uniform(40e6, 60e6)
    host_bytes_s = storm_bytes / pass_s / hosts
    is_at_limit = luck.random() < (0.6 if end == "wall" else 0.2)
    waits_s = [_SLOW_QUEUE_S] if is_at_limit else [lead_s / 2, *[lead_s + _SLOW_QUEUE_S] * 2]
    return Storm(
        end=end,
        lead_s=lead_s,
        work_s=luck.uniform(80, 110),
        members=tuple(luck.choice(kinds) for _ in range(count)),
        member_bytes=storm_bytes / count,
        hosts=hosts,
        host_bytes_s=host_bytes_s,
        link_bytes_s=luck.choice([1, 3]) * hosts * host_bytes_s,
        are_rates_told=luck.random() < 0.5,
        slots_site=HOME if is_at_limit else luck.choice([HOME, "pool"]),
        queue_wait_s=luck.choice([_QUICK_QUEUE_S, *waits_s]),
        is_at_node_limit=is_at_limit,
    )


def _draw_fault(luck, storm):
    [victim] = luck.choices(list(_VICTIMS), [weight for weight, _ in _VICTIMS.values()])
    far = luck.choice(OTHER_SITES) if storm.slots_site == HOME else storm.slots_site
    either = luck.choice([HOME, far])
    site, index = {
        "home store": (HOME, luck.randrange(storm.hosts)),
        "far store": (far, luck.randrange(storm.hosts)),
        "dealer": (far, 0),
        "gateway": (either, luck.randrange(2)),
        "agent": (either, 0),
        "site": (either, 0),
    }.get(victim, (HOME, luck.randrange(len(storm.members))))
    latest_s = min(storm.last_restart_s, storm.lead_s - EARLIER_KILL_S if victim == "deadline" else math.inf)
    lasts_s = luck.choice([5.0, 15.0] if victim == "site" else [5.0, 60.0, math.inf])
    is_aimed = victim != "deadline" and luck.random() < 0.5  # few even draws meet the seconds in which cuts are copied
    after_s = luck.uniform(0, 1.5 * storm.pass_s() if is_aimed else latest_s)
    return Fault(victim, luck.choice(_VICTIMS[victim][1]), site, index, after_s, lasts_s, is_aimed)


class Fuse:
    """Tells when a fault is due. Times are seconds since the storm began."""

    def __init__(self, storm, fault):
        # A member that a notice parks at once has made its last step just before that.
        self._fault, self._armed_s = fault, -_EARLIEST_LEAVE_S if storm.end == "wall" else -_PARKED_S
        self._due_s = fault.after_s if fault and not fault.is_aimed else math.inf

    def take_if_due(self, now_s, last_steps_s):
        """Gives the fault once, with its real time. `last_steps_s` has each member's."""
        if self._fault and self._due_s == math.inf and self._armed_s < min(last_steps_s) < now_s - _PARKED_S:
            self._due_s = now_s + self._fault.after_s
        if not self._fault or now_s < self._due_s:
            return None
        fault, self._fault = self._fault, None
        return replace(fault, after_s=now_s, is_aimed=False)
