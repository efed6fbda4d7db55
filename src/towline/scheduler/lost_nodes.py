"""Pilots that have lost nodes. The coordinator stops the gangs on those, and the other nodes work on.

A lost node has no slots, but counts against the site's limits for as long as its pilot runs. So such a pilot is
replaced once it is idle, if the limits leave no other room for the jobs that wait.
"""

from towline.protocol.site import PilotNews
from towline.scheduler.sites import Node, Pilot, Site
from towline.scheduler.state import State

REPLACED = "a pilot that has all its nodes is needed in its place"


def note(state: State, pilot: Pilot, news: PilotNews) -> None:
    for node, info in zip(pilot.nodes, news.nodes, strict=False):
        if info.is_lost and node.slots:
            _lose(state, node)
    if count := sum(not node.slots for node in pilot.nodes):
        pilot.lost_nodes, state.shrunk[pilot] = count, None


def _lose(state: State, node: Node) -> None:
    pilot, slots = node.pilot, node.slots
    if node.is_sick:
        pilot.sick_slots -= slots
    else:
        state.add_free_slots(node, -slots)
    node.slots, pilot.slots = 0, pilot.slots - slots
    pilot.site.running_slots -= slots
    for gang, job in list(pilot.gangs.items()):
        if any(each is node for each, _ in gang.parts):
            if gang is job.gang:
                pilot.site.surprises.count()
            else:
                state.drop_claim(job)


def leaves_site_short(site: Site, needed_slots: float) -> bool:
    """Whether the site's limits leave no room to ask for the slots that it needs."""
    staying = [pilot for pilot in site.running.values() if not pilot.retiring]
    room = site.nodes_to_spare if len(staying) < site.config.max_pilots else 0
    new_slots = room * site.config.slots_per_node if room >= site.least_pilot_nodes else 0
    return min(needed_slots, site.slot_limit) > sum(pilot.slots for pilot in staying) + new_slots


def make_way(state: State) -> None:
    """For a job that is too wide for what its site has left, before narrower ones keep the pilot busy for ever."""
    for pilot in [pilot for pilot in state.shrunk if pilot.site.reachable]:
        site = pilot.site
        left_slots = site.slot_limit - pilot.lost_nodes * site.config.slots_per_node
        seekers = (job for user in state.users.values() for job in user.seekers)
        shut_out = [job for job in seekers if job.slots > left_slots and site in job.per_node and job.can_use(site)]
        if not pilot.gangs and (shut_out or not pilot.slots):
            state.release(pilot, REPLACED)
        elif any(not job.gang and state.now_s > job.wait.since_s + state.timing.overdue_s for job in shut_out):
            pilot.retire_beyond("node_limit")
