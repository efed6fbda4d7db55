"""One launch on one node: its part of the incarnation, and the lead if it is the first node."""

import asyncio
from collections.abc import Callable

from towline.pilot.lead.lead import Lead
from towline.pilot.node.incarnation import NodeIncarnation
from towline.pilot.node.resources import NodeResources
from towline.protocol.orders import Launch, Report


def slots_taken(launch: Launch, node: int) -> int:
    return launch.spec.slots_of(launch.nodes[node].ranks)


class HostedLaunch:
    """A launch on this node.

    It gets ready as far as it can until `resume_as`, and runs nothing until it has a lease.
    """

    def __init__(
        self, node_resources: NodeResources, launch: Launch, node: int, report: Callable[[Report], None]
    ) -> None:
        self.slots = slots_taken(launch, node)
        self.on_node = NodeIncarnation(node_resources, launch, node, report)
        self.lead = None if node else Lead(self.on_node, node_resources.store, report, node_resources.ends_in_s)
        self.stopping: asyncio.Task[None] | None = None

    def launch(self, launch: Launch) -> None:
        self.on_node.resume_as(launch, awaits_copy=False)
        if self.lead:
            self.lead.note_launch(launch)

    async def stop(self) -> None:
        """Returns once its processes are dead."""
        if self.lead:
            await self.lead.stop()
        await self.on_node.stop()
