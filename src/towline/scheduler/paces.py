"""Compares the paces of an ensemble's members, to learn who is behind and which nodes and sites are slower.

A member's *speed* is its pace over the median of its kin, which run the same program. Kin that differ by design, as in
a sweep over resolutions, are not compared. A gang is as slow as its slowest node, so each node of a slow gang is
suspect until a faster gang has used it. A member that a move has not made faster is slow by itself, and blames no node.

This is for nodes that are some hundredths slower. The coordinator finds those that are far slower, and sets them aside.
"""

import math
from collections import defaultdict
from statistics import median

from towline.scheduler import costs
from towline.scheduler.events import JobPaced
from towline.scheduler.jobs import Gang, Job, Kin
from towline.scheduler.sites import Node, Site
from towline.scheduler.state import State

LEAST_KIN = 4  # members that must have been measured, for their median to mean something
MEASUREMENTS_KEPT = 10  # in the moving means
LEAST_MEASUREMENTS = 4  # of full length, before a gang's nodes are judged
WIDEST_SPREAD = 0.05  # kin are alike if half of them are so near to the median of their site
SLOWER = 0.03  # the least difference in speed that is acted on
DOUBT, PLAIN = 2, 5  # standard errors: that a mean may be off by, and beyond which it needs no further proof
CHANCE = 7  # `lost_here_s` is a cumulative sum, which noise alone takes so far once in about e^(2 * CHANCE) tries
FASTEST = 2.0  # a higher speed shows a cheaper phase of the program
SUSPECT_FOR_PATIENCES = 40


def note(state: State, job: Job, event: JobPaced) -> None:
    pace, span_s = job.pace, event.span_s
    is_usable = all(1e-9 < each < 1e15 for each in (span_s, event.exchanges_per_s))
    if not is_usable or job.phase != "running" or job.gang is None or len(job.gang.sites) > 1:
        return
    pace.kin = job.user.kins.setdefault(event.kin, Kin())
    pace.measured_s += span_s
    weight = span_s / max(min(pace.measured_s, MEASUREMENTS_KEPT * state.timing.pace_gap_s), span_s)
    change = event.exchanges_per_s - pace.mean
    pace.mean += weight * change
    pace.variance = (1 - weight) * (pace.variance + weight * change**2)
    if pace.kin.pace:
        speed = min(event.exchanges_per_s / pace.kin.pace, FASTEST)
        pace.lost_s += span_s * (1 - speed)
        pace.lost_here_s = max(pace.lost_here_s + span_s * (pace.own_speed - SLOWER - speed), 0.0)
        state.changed |= plain_speed(state, job, costs.usual_move_s(job)) is not None


def start_afresh(job: Job) -> None:
    pace = job.pace
    pace.measured_s = pace.mean = pace.variance = pace.lost_here_s = 0.0
    pace.most_speed, pace.has_moved = None, pace.left is not None and not pace.has_moved
    pace.left = pace.left if pace.has_moved else None  # after a further move, the trial would show nothing


def review(state: State) -> None:
    members = defaultdict[Kin, list[Job]](list)
    for job in state.placed:
        if job.pace.kin and job.phase == "running" and job.pace.measured_s >= state.timing.pace_gap_s / 2:
            members[job.pace.kin].append(job)
    speeds: dict[tuple[Site, str], float] = {}
    for kin, jobs in members.items():
        kin.pace, kin.site_speeds = 0.0, {}
        if len(jobs) >= LEAST_KIN:
            _compare(state, kin, jobs, speeds)
    for user in state.users.values():
        user.kins = {name: kin for name, kin in user.kins.items() if kin in members}
    for (site, host), speed in speeds.items():
        site.slow_hosts[host] = speed, state.now_s + SUSPECT_FOR_PATIENCES * state.timing.patience_s
    for site in state.sites.values():
        suspects = site.slow_hosts.items()
        site.slow_hosts = {host: each for host, each in suspects if each[0] < 1 - SLOWER and each[1] > state.now_s}


def _compare(state: State, kin: Kin, jobs: list[Job], speeds: dict[tuple[Site, str], float]) -> None:
    """Raises each host's entry in `speeds` to the best that these jobs have had there, beside the rest of its site."""
    at_sites = defaultdict[Site, list[Job]](list)
    for job in jobs:
        assert job.gang
        at_sites[job.gang.main_site].append(job)
    overall = median(job.pace.mean for job in jobs)
    usual = {
        site: median(job.pace.mean for job in here) if len(here) >= LEAST_KIN else overall
        for site, here in at_sites.items()
    }
    spread = median(abs(job.pace.mean / usual[site] - 1) for site, here in at_sites.items() for job in here)
    if spread > WIDEST_SPREAD:
        return
    kin.pace, kin.variance = overall, median(job.pace.variance for job in jobs) / overall**2
    for site, here in at_sites.items():
        site_speed = kin.site_speeds[site] = usual[site] / overall
        for job in here:
            speed = _judge(state, job, kin)
            for host in _hosts(job.gang) if speed and job.gang else ():
                speeds[site, host] = max(speeds.get((site, host), 0.0), speed / job.pace.own_speed / site_speed)


def _judge(state: State, job: Job, kin: Kin) -> float:
    """The most that a member's speed can be. Zero until it has been measured for long enough."""
    pace = job.pace
    count, speed = min(pace.measured_s / state.timing.pace_gap_s, MEASUREMENTS_KEPT), pace.mean / kin.pace
    if count < LEAST_MEASUREMENTS:
        return 0.0
    if speed - _error(state, job, kin) * PLAIN > pace.own_speed + SLOWER:  # so it had met slow nodes twice
        pace.own_speed = min(speed, 1.0)
    if pace.left and pace.left is not job.gang:
        is_explained = job.gang is not None and speed_on(job, job.gang) < speed + 2 * SLOWER < 1
        if speed < pace.left_at_speed + SLOWER and not is_explained:
            pace.own_speed = min(pace.own_speed, speed)
            for host in _hosts(pace.left):
                pace.left.main_site.slow_hosts.pop(host, None)
        pace.left = None
    pace.most_speed = speed + DOUBT * _error(state, job, kin)
    return pace.most_speed


def _error(state: State, job: Job, kin: Kin) -> float:
    count = min(job.pace.measured_s / state.timing.pace_gap_s, MEASUREMENTS_KEPT)
    return math.sqrt(max(job.pace.variance / kin.pace**2, kin.variance) / count)


def plain_speed(state: State, job: Job, cost_s: float) -> float | None:
    """The most that its speed can be, if that is so low that one measurement shows it, and has cost half a move."""
    pace, kin = job.pace, job.pace.kin
    if pace.left or not (kin and kin.pace and is_measured(state, job) and pace.lost_here_s > cost_s / 2):
        return None
    speed, error = pace.mean / kin.pace, _error(state, job, kin)
    return speed + DOUBT * error if speed + PLAIN * error < pace.own_speed - SLOWER else None


def is_measured(state: State, job: Job) -> bool:
    return job.pace.measured_s >= state.timing.pace_gap_s


def proven_speed(state: State, job: Job, cost_s: float) -> float | None:
    """Slowness may pass. So it is acted on only once it has cost as much as a move, and more than chance could."""
    pace = job.pace
    if pace.kin is None or not pace.kin.pace:
        return None
    chance_s = CHANCE * pace.kin.variance / SLOWER * state.timing.pace_gap_s
    return pace.most_speed if pace.lost_here_s > max(cost_s, chance_s) else None


def _hosts(gang: Gang) -> list[str]:
    return [node.host for node, _ in gang.parts if node.host]


def node_speed(node: Node) -> float:
    """Beside the rest of its site."""
    return node.pilot.site.slow_hosts.get(node.host, (1.0, 0.0))[0]


def speed_on(job: Job, gang: Gang) -> float:
    """The speed that the job's kin are expected to have there."""
    site_speeds = job.pace.kin.site_speeds if job.pace.kin else {}
    return min((site_speeds.get(node.pilot.site, 1.0) * node_speed(node) for node, _ in gang.parts), default=1.0)


def speed_in_place_of(job: Job, other: Job) -> float:
    """The speed that the job would have on the nodes of one of its kin, which has been measured there."""
    kin = other.pace.kin
    return job.pace.own_speed * other.pace.mean / kin.pace / other.pace.own_speed if kin and kin.pace else 0.0
