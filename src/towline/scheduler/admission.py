"""Whether a job could ever run on a deployment."""

import math

from towline.protocol.jobs import ProgramSize
from towline.scheduler import packing
from towline.scheduler.events import JobSubmitted
from towline.scheduler.jobs import Job
from towline.scheduler.sites import Site


def ranks_per_node(sites: dict[str, Site], job: JobSubmitted) -> dict[Site, int]:
    """For each site that the job may use and that can run at least one rank, how many fit on a node."""
    lasting = (site for site in _allowed(sites, job) if site.life_s >= (job.uncut_s or 0))
    return {site: ranks for site in lasting if (ranks := ranks_in(job, _empty_node(site)))}


def stated_ranks_per_node(sites: dict[str, Site], job: JobSubmitted) -> list[int]:
    configs = (site.config for site in _allowed(sites, job))
    nodes = (packing.Space(each.slots_per_node, each.memory_per_node_bytes or math.inf) for each in configs)
    return [ranks for node in nodes if (ranks := ranks_in(job, node))]


def ranks_in(job: JobSubmitted, node: packing.Space) -> int:
    if job.sizes:
        return packing.usable_slots(job.sizes, node)
    ranks = node.slots // job.cores_per_rank
    if job.memory_per_rank_bytes and node.memory_bytes < math.inf:
        return min(ranks, int(node.memory_bytes // job.memory_per_rank_bytes))
    return ranks


def refusal(sites: dict[str, Site], job: JobSubmitted) -> str | None:
    if job.ranks < 1 or job.cores_per_rank < 1:
        return "a job needs at least one rank, and a rank at least one core"
    if job.sites and sites.keys().isdisjoint(job.sites):  # an edit of the deployment may have taken only some away
        return f"there is no site named {job.sites[0]!r}; the sites are {', '.join(sites)}"
    allowed = _allowed(sites, job)
    if not allowed:
        return "none of the sites that it may use runs pilots"
    if (step_s := job.uncut_s or 0) > (life_s := max(site.life_s for site in allowed)):
        return (
            f"it can never fit: with --checkpoint files it is saved only between steps, and by its --time a step takes"
            f" {step_s:g} s or more, but no pilot lives longer than {life_s:g} s. Use --checkpoint process, or split"
            " the run into shorter legs: see docs/legs.md"
        )
    most_cores = max(site.config.slots_per_node for site in allowed)
    sizes = job.sizes or [ProgramSize(job.ranks, job.cores_per_rank, job.memory_per_rank_bytes)]
    if (cores := max(size.cores for size in sizes)) > most_cores:
        return f"it can never fit: a rank needs {cores} cores, and the largest node has {most_cores}"
    fitting = ranks_per_node(sites, job)
    if not fitting and (cell := max(size.ranks_per_cell for size in sizes)) > 1:
        return f"it can never fit: no node has the cores and memory for a cell of {cell} ranks. Lower --ranks-per-cell"
    if not fitting:
        needed_gb = max(size.memory_bytes or 0 for size in sizes) / 1e9
        return f"it can never fit: a rank needs {needed_gb:.3g} GB of memory, and no node with enough cores has that"
    most = {site.name: site.stated_node_limit * ranks for site, ranks in fitting.items()}
    if job.max_slowdown == 1 and max(most.values()) < job.ranks <= sum(most.values()):
        return f"no one site holds its {job.ranks} {job.unit}, and its max_slowdown of 1 forbids it to span sites"
    if job.ranks > sum(most.values()):
        each = ", ".join(f"{name} {ranks}" for name, ranks in most.items())
        return (
            f"it can never fit: it needs {job.ranks} {job.unit} at once, "
            f"and its sites together hold {sum(most.values())} ({each})"
        )
    if job.sizes and not _packs(job, {site: site.stated_node_limit for site in fitting}):
        return "it can never fit: its sites have enough cores, but its ranks' sizes do not add up to their nodes'"
    return None


def with_room_to_pack(job: Job, split: dict[Site, int], room: dict[Site, int]) -> dict[Site, int]:
    """Adds nodes to a split until ranks that differ in size fit into it. Empty if `room` has too few."""
    grown = dict(split)
    spare = [site for site in dict.fromkeys([*split, *room]) if room.get(site, 0) > 0]
    while job.spec.sizes and not _packs(job.spec, {site: -(-grown[site] // job.per_node[site]) for site in grown}):
        if not (site := next((each for each in spare if grown.get(each, 0) < room[each]), None)):
            return {}
        grown[site] = min(grown.get(site, 0) + job.per_node[site], room[site])
    return grown


def _empty_node(site: Site) -> packing.Space:
    return packing.Space(site.config.slots_per_node, site.node_memory_bytes)


def _packs(job: JobSubmitted, nodes: dict[Site, int]) -> bool:
    spaces = (_empty_node(site) for site, count in nodes.items() for _ in range(min(count, job.ranks)))
    return packing.fits(job.sizes, spaces)


def _allowed(sites: dict[str, Site], job: JobSubmitted) -> list[Site]:
    return [site for name, site in sites.items() if site.stated_node_limit and (not job.sites or name in job.sites)]
