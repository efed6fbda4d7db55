"""Keeps work off the nodes that are sick, and off those that one job is to avoid. The coordinator says which they are.

A sick node's slots count as taken, as if a job held them. So placement passes it over, and provisioning asks for
another node in its place. The other nodes of its pilot work on.
"""

from towline.scheduler.events import JobAvoids, NodesSick
from towline.scheduler.jobs import Job
from towline.scheduler.sites import Node, Pilot, Site
from towline.scheduler.state import State


def note_sick(state: State, site: Site, event: NodesSick) -> None:
    site.sick_hosts = event.hosts
    for pilot in site.running.values():
        mark_nodes(state, pilot)


def mark_nodes(state: State, pilot: Pilot) -> None:
    site = pilot.site
    changed = [node for node in pilot.nodes if node.is_sick != (node.host in site.sick_hosts)]
    for node in changed:
        node.is_sick = not node.is_sick
        pilot.sick_slots += node.slots if node.is_sick else -node.slots
        state.add_free_slots(node, -node.slots if node.is_sick else node.slots)
    if changed:
        pilot.idle_since_s = state.now_s
        for gang, job in list(pilot.gangs.items()):
            if gang is not job.gang and any(node.is_sick for node, _ in gang.parts):
                state.drop_claim(job)


def why_useless(pilot: Pilot) -> str:
    """Empty unless all its nodes are sick."""
    if not pilot.nodes or pilot.sick_slots < pilot.slots:
        return ""
    host = next(node.host for node in pilot.nodes if node.slots)
    return f"node {host} is sick: {pilot.site.sick_hosts[host]}"


def note_avoided(state: State, job: Job, event: JobAvoids) -> None:
    sites = (state.sites[name] for name in event.hosts if name in state.sites)
    pilots = (pilot for site in sites for pilot in site.running.values())
    job.wait.refused_by.update(
        node for pilot in pilots for node in pilot.nodes if node.host in event.hosts[pilot.site.name]
    )
    if event.wait_s and event.leaves_sites:
        job.wait.avoided_sites = frozenset(event.hosts)
        queue_s = min((site.waits.long_s for site in job.per_node if job.can_turn_to(site)), default=0.0)
        state.avoiding[job] = state.now_s + event.wait_s + queue_s
    elif event.wait_s:
        job.wait.avoided = frozenset((site, host) for site, hosts in event.hosts.items() for host in hosts)
        state.avoiding[job] = state.now_s + event.wait_s
    has_choice = event.wait_s or any(site.free_slots for site in job.per_node)
    if has_choice and job.claim and any(node in job.wait.refused_by for node, _ in job.claim.gang.parts):
        state.drop_claim(job)


def is_avoided(job: Job, node: Node) -> bool:
    return (node.pilot.site.name, node.host) in job.wait.avoided


def review(state: State) -> None:
    for job in [job for job, until_s in state.avoiding.items() if state.now_s >= until_s or job.gang or job.ended]:
        job.wait.avoided, job.wait.avoided_sites = frozenset(), frozenset()
        del state.avoiding[job]
    for site in state.sites.values():
        if site.sick_hosts and site.reachable:
            for pilot in [pilot for pilot in site.running.values() if pilot.sick_slots and not pilot.gangs]:
                if why := _why_to_release(state, pilot):
                    state.release(pilot, why)


def _why_to_release(state: State, pilot: Pilot) -> str:
    """For an idle pilot with a sick node. That may recover, so it is kept for about as long as another would queue."""
    site, timing = pilot.site, state.timing
    idle_s = state.now_s - pilot.idle_since_s
    if idle_s < max(timing.lease_s, min(site.waits.typical_s, timing.idle_pilot_s)):
        return ""
    if why := why_useless(pilot):
        return why
    if any(site in job.per_node for user in state.users.values() for job in user.seekers):
        is_in_the_way = site.nodes_to_spare <= 0 or len(site.running) >= site.config.max_pilots
        return "a pilot without a sick node is needed in its place" if is_in_the_way and not site.jobs else ""
    is_spare = site.running_slots - pilot.slots >= site.wanted_slots - pilot.sick_slots or not site.jobs
    return "no job needs it" if is_spare and idle_s >= timing.idle_pilot_s else ""
