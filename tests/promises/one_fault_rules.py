"""Judges what one fault in a storm has cost, by the worst member. It imports nothing of the product.

Times are seconds since the storm began. Work is counted in steps, so a slow machine does not add to what was redone.
"""

import itertools
import math
from dataclasses import dataclass, field

from tests.promises.one_fault_draw import EARLIER_KILL_S, INTERVAL_S, Fault, Storm

LEASE_S = 20.0  # the default. A shorter one would hide the race between noticing a loss and a pilot's end
NOTHING_S = 1.0  # of redone work
_STANDSTILL_STEPS = 5  # a longer gap between two steps is a standstill


@dataclass
class Life:
    """The steps that one incarnation made."""

    pilot: str
    first_step: int
    steps_at_s: list[float]


@dataclass
class Member:
    name: str
    kind: str  # as in `Storm.members`; or `bystander`, whose pilot goes on and which has an interval
    lives: list[Life]
    counted_at_s: list[float] = field(default_factory=list)
    queued: list[tuple[float, float]] = field(default_factory=list)  # from when until when it had no slots
    wrong_end: str | None = None

    def note_queued(self, since_s, until_s):
        if self.queued and self.queued[-1][1] == since_s:
            since_s, _ = self.queued.pop()
        self.queued.append((since_s, until_s))


@dataclass
class Pilot:
    """One that was started for the members to go to."""

    id: str
    started_s: float
    ended_s: float = math.inf
    was_released: bool = False


@dataclass
class Run:
    storm: Storm
    fault: Fault | None  # with the time at which it really struck
    struck_pilot: str | None
    members: list[Member]
    pilots: list[Pilot]
    until_s: float
    step_s: float


@dataclass(frozen=True)
class Finding:
    rule: str
    member: str
    cost_s: float
    allowed_s: float
    detail: str = ""

    @property
    def excess_s(self):
        return self.cost_s - self.allowed_s

    def __str__(self):
        return f"{self.rule} {self.detail or f'{self.cost_s:.0f}/{self.allowed_s:.0f} s'} ({self.member})"


def verdict(play, fault):
    """`play` gives the run with a fault, or with None. That calm run can only allow more, so it is played if needed."""
    findings = judge(run := play(fault))
    is_in_doubt = run.fault and any(each.rule == "still" for each in breaches(findings))
    return judge(run, play(None)) if is_in_doubt else findings


def judge(run, calm=None):
    """The worst member under each rule. Without the `calm` run, which has no fault, its standstill is taken as 0."""
    findings = [*_wrong_ends(run), *_redone(run), *_stood_still(run, calm), *_idle_slots(run), *_intervals(run)]
    by_rule = itertools.groupby(sorted(findings, key=lambda each: each.rule), lambda each: each.rule)
    return [max(group, key=lambda each: (max(each.excess_s, 0), each.cost_s)) for _, group in by_rule]


def breaches(findings):
    return [each for each in findings if each.excess_s > 0]


def redone_s(run, member):
    """A member that never ran again has shown no loss yet. It breaks the rule of standstills."""
    return sum(_redone_steps(old, new) for old, new in itertools.pairwise(member.lives)) * run.step_s


def _redone_steps(old, new):
    return max(old.first_step + len(old.steps_at_s) - new.first_step, 0)


def still_s(run, member):
    """Before the storm too, since a member may leave ahead of a wall limit."""
    moments_s = [at_s for life in member.lives for at_s in life.steps_at_s if at_s < run.until_s]
    gaps_s = (later - earlier for earlier, later in itertools.pairwise([*moments_s, run.until_s]))
    return sum(gap_s - run.step_s for gap_s in gaps_s if gap_s > _STANDSTILL_STEPS * run.step_s)


def longest_s(storm, fault):
    """A run may be ended then, since a member that still stands has broken a rule."""
    return storm.last_restart_s + storm.lead_s + allowed_still_s(storm, fault)


def allowed_still_s(storm, fault):
    """Beyond the calm run's."""
    return storm.pass_s(lost_hosts=1) + LEASE_S + 2 * storm.lead_s + _outage_s(fault)


def _outage_s(fault):
    """Nothing stands in for a site that is cut off."""
    return fault.lasts_s if fault and fault.victim == "site" else 0.0


def _mended_s(fault):
    """By when it should have been noticed, and its victim be done without."""
    is_leased = fault.victim in ("leader", "agent", "site")
    return fault.after_s + _outage_s(fault) + (LEASE_S if is_leased else LEASE_S / 2)


def _is_on_struck_pilot(run, member):
    return any(life.pilot == run.struck_pilot for life in member.lives)


def _unstruck(run):
    """An earlier kill is announced, so it excuses nobody."""
    is_of_a_node = run.fault and run.fault.victim == "node"
    return [member for member in run.members if not (is_of_a_node and _is_on_struck_pilot(run, member))]


def _wrong_ends(run):
    return [Finding("end", member.name, math.inf, 0, member.wrong_end) for member in run.members if member.wrong_end]


def _redone(run):
    for member in _unstruck(run):
        allowed_s = run.storm.lead_s if _may_redo(run, member) else NOTHING_S
        yield Finding("redone", member.name, redone_s(run, member), allowed_s)


def _may_redo(run, member):
    """Not if its pilot outlived the fault by the time of two cuts."""
    storm, fault = run.storm, run.fault
    if member.kind == "bystander":
        return False
    if member.kind == "overruns" and storm.end == "wall":  # it is not stopped for as long as it may end in time
        return True
    if fault is None or fault.victim == "node":
        return False
    if fault.victim == "deadline":
        return _is_on_struck_pilot(run, member) and 2 * storm.pass_s() > EARLIER_KILL_S - NOTHING_S
    return _mended_s(fault) + 2 * storm.pass_s(lost_hosts=1) > storm.lead_s


def _stood_still(run, calm):
    """A calm run itself is held against the time that its slots take."""
    calm_s = max(still_s(calm, member) for member in calm.members) if calm else 0.0
    for member in _unstruck(run):
        allowed_s = (calm_s if run.fault else run.storm.queue_wait_s) + allowed_still_s(run.storm, run.fault)
        if run.fault and run.fault.victim == "deadline" and _is_on_struck_pilot(run, member):
            allowed_s += run.storm.lead_s - run.fault.after_s
        yield Finding("still", member.name, still_s(run, member), allowed_s)


def _ready_spans(run, member):
    """When it waited for nothing but slots: it was queued, and its checkpoint held all its work."""
    for old, new in itertools.pairwise(member.lives):
        if _redone_steps(old, new) * run.step_s <= NOTHING_S:
            stopped_s, resumed_s = old.steps_at_s[-1], new.steps_at_s[0]
            # Statuses are seen late, so the count may show only with the end of the wait.
            seen_s = max([resumed_s, *(until_s for since_s, until_s in member.queued if since_s < resumed_s)])
            counted_s = max([stopped_s, *(at_s for at_s in member.counted_at_s if at_s <= seen_s)])
            yield from ((max(since_s, counted_s), min(until_s, resumed_s)) for since_s, until_s in member.queued)


def _idle_slots(run):
    """A pilot counts as taken from one pass before its first step, for the restore."""
    fault = run.fault
    is_blind = fault and fault.victim in ("leader", "agent", "site")  # for a while, nobody can place a job
    allowed_s = LEASE_S + (_mended_s(fault) - fault.after_s if is_blind else 0.0)
    first_steps_s = [(life.pilot, life.steps_at_s[0]) for member in run.members for life in member.lives]
    ready = [(member.name, *span) for member in _unstruck(run) for span in _ready_spans(run, member)]
    for pilot in (pilot for pilot in run.pilots if pilot.id != run.struck_pilot):
        used_s = min((at_s for id, at_s in first_steps_s if id == pilot.id), default=math.inf)
        taken_s = used_s - run.storm.pass_s(lost_hosts=1)
        for name, since_s, until_s in ready:
            idle_s = min(until_s, taken_s, pilot.ended_s) - max(since_s, pilot.started_s)
            yield Finding("idle", name, max(idle_s, 0.0), allowed_s)
            if pilot.was_released and since_s < pilot.ended_s < min(until_s - LEASE_S, used_s):
                yield Finding("released", name, until_s - pilot.ended_s, LEASE_S)


def _intervals(run):
    """A bystander's cuts give way to the storm's, so they may wait for one lead."""
    for member in (member for member in _unstruck(run) if member.kind == "bystander"):
        moments_s = [0.0, *(at_s for at_s in member.counted_at_s if 0 < at_s < run.until_s), run.until_s]
        gap_s = max(later - earlier for earlier, later in itertools.pairwise(moments_s))
        yield Finding("interval", member.name, gap_s, INTERVAL_S + run.storm.lead_s + LEASE_S + _outage_s(run.fault))
