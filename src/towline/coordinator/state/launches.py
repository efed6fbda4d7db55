"""What goes into a launch."""

from collections.abc import Sequence

from msgspec.structs import replace

from towline.batch.earlier_chains import with_own_lines
from towline.coordinator.state.nodes.networks import network_for
from towline.coordinator.state.records import Job
from towline.coordinator.state.storage.replication import Replication
from towline.coordinator.state.tables import Tables
from towline.protocol.base import Incarnation
from towline.protocol.levels import Since
from towline.protocol.orders import Assignment, Launch, in_ranges
from towline.scheduler.events import Share


def next_epoch(tables: Tables, job: Job) -> int:
    return max(job.epoch, tables.meta.skipped_epochs, tables.meta.epoch_floor) + 1


def assignments(tables: Tables, shares: Sequence[Share]) -> list[Assignment]:
    """Empty if one of the nodes is no longer there."""
    nodes = []
    for share in shares:
        pilot = tables.pilots.get(share.pilot)
        if pilot is None or pilot.released or share.node >= len(pilot.news.nodes):
            return []
        if (info := pilot.news.nodes[share.node]).is_lost:
            return []
        nodes.append(
            Assignment(pilot=share.pilot, node=share.node, endpoint=info.endpoint, held=in_ranges(share.ranks))
        )
        nodes[-1].host_name = info.host_name
        nodes[-1].fast_address = info.fast_address
        nodes[-1].network = network_for(tables.sites.get(pilot.site), pilot, info)
    return nodes


def launch_of(
    tables: Tables, replication: Replication, job: Job, incarnation: Incarnation, nodes: list[Assignment]
) -> Launch:
    """A launch that runs the job from its start. To resume, the caller adds the checkpoint."""
    spec = tables.specs[job.id]
    if job.branch_point:  # a step that starts later must agree with the restored ones
        spec = replace(spec, member=job.branch_point.member)
    if job.level >= Since.OWN_LINES_OF_LEGS or not job.cpu_flags:  # both are set when it is first placed
        spec = with_own_lines(spec)
    return Launch(
        incarnation=incarnation,
        user=job.user,
        spec=spec,
        nodes=nodes,
        input_sites=replication.stored(spec.inputs).sites,
        cpu_flags=job.cpu_flags,
        level=job.level,
        submitted_at=job.submitted_at,
        is_fenced=tables.meta.fenced_from_job > 0,
        predates_fence=job.predates_fence(tables.meta),
    )
