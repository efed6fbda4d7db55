"""The most gangs that a site's queue can have granted by each step of time, for the limit of a trace."""

import math
from statistics import NormalDist

import numpy as np

from towline.sim.trace import Site, UniformWait, size_factor

STEPS_PER_RUN = 1800  # of a member's run time
STEPS = 2000  # after so many, the site is taken to be full


def gangs_granted(site: Site, gang_nodes: int, seed: int, step_s: float, is_real: bool) -> np.ndarray:
    """`is_real`: requests are for whole gangs, and no wait is foreseen."""
    most = site.max_nodes_per_pilot
    sizes = sorted({most, *range(min(gang_nodes, most), most, gang_nodes)} if is_real else range(1, most + 1))
    times_s = step_s * np.arange(STEPS)
    if not site.queue_wait_changes_every_s:  # nothing is won by cancelling and asking again
        started = [size * _share_started(site, (times_s + step_s) / size_factor(size)) for size in sizes]
        nodes = site.max_pilots_queued_or_running * np.max(started, axis=0)
    elif is_real:
        nodes = site.node_limit * (times_s >= _first_shared_start_s(site, seed, sizes))
    else:
        nodes = _foreseen_nodes(site, seed, sizes, step_s)
    full = min(site.node_limit, site.granted_nodes) // gang_nodes
    return np.append(np.minimum(nodes / gang_nodes, full), full)


def _share_started(site: Site, times_s: np.ndarray) -> np.ndarray:
    wait = site.queue_wait
    if isinstance(wait, UniformWait):
        return np.asarray(np.clip((times_s - wait.min_s) / max(wait.max_s - wait.min_s, 1e-9), 0, 1))
    spread = NormalDist(math.log(max(wait.median_s, 1e-9)), max(wait.sigma, 1e-9))
    return np.array([spread.cdf(math.log(at_s)) for at_s in times_s])


def _places(site: Site) -> int:
    return site.max_pilots_queued or site.max_pilots_queued_or_running


def _first_shared_start_s(site: Site, seed: int, sizes: list[int]) -> float:
    """The whole site is asked for at once, and again at each new draw while the queue has places."""
    tries = max(_places(site) * sizes[-1] // site.node_limit, 1)
    size = next((each for each in sizes if each * _places(site) >= tries * site.node_limit), sizes[-1])
    asked_s = [index * (site.queue_wait_changes_every_s or 0.0) for index in range(tries)]
    return min(at_s + site.shared_wait_s(seed, at_s) * size_factor(size) for at_s in asked_s)


def _foreseen_nodes(site: Site, seed: int, sizes: list[int], step_s: float) -> np.ndarray:
    best = [0] * STEPS  # the nodes that one place in the queue can have won
    for step in range(STEPS):
        best[step] = max(best[step], best[step - 1] if step else 0)
        wait_s = 0.9 * site.shared_wait_s(seed, step * step_s)
        for size in sizes:
            if (end := step + max(int(wait_s * size_factor(size) / step_s), 1)) < STEPS:
                best[end] = max(best[end], best[step] + size)
    return np.array([_places(site) * nodes for nodes in best])
