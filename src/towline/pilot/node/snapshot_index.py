"""Lets a restoring node read only the manifests of the nodes that had its slots.

A few facts concern all ranks, such as the process ids in use. Each node gives the lead its own, as a part's *summary*,
and the lead stores their sum as one more manifest of that part, which has no ranks.
"""

from collections.abc import Sequence

import msgspec

from towline.host.tasks import together
from towline.pilot.fabric import in_flight
from towline.pilot.image import restore
from towline.pilot.node.cut import IMAGES
from towline.protocol.gang import NodeStored
from towline.protocol.orders import Launch
from towline.protocol.snapshot import PartIndex, Snapshot, SnapshotIndex
from towline.protocol.steps import numbers_in, spans_of
from towline.store.api import Writer


async def write_index(launch: Launch, nodes: Sequence[NodeStored], writer: Writer) -> SnapshotIndex | None:
    async def index_of(name: str) -> PartIndex:
        summaries = {index: node.summaries[name] for index, node in enumerate(nodes) if name in node.summaries}
        payload = (restore if name == IMAGES else in_flight).sum_of(summaries.values())
        return PartIndex(nodes=spans_of(summaries), summary=await writer.put_manifest(payload))

    if len(nodes) == 1:
        return None
    names = sorted({name for node in nodes for name in node.summaries})
    parts = dict(zip(names, await together(map(index_of, names)), strict=True))
    return SnapshotIndex(slots=[spans_of(node.ranks) for node in launch.nodes], parts=parts)


def share_of(snapshot: Snapshot, launch: Launch, node: int) -> Snapshot:
    """Without the manifests that the node does not need. Serial steps pass from one lead to the next."""
    if not (index := snapshot.index):
        return snapshot
    own = set(launch.nodes[node].ranks)
    least, most = min(own), max(own)
    wanted = {0} if node == 0 else set()
    for earlier, spans in enumerate(index.slots):
        if any(start <= most and least < end and not own.isdisjoint(range(start, end)) for start, end in spans):
            wanted.add(earlier)
    parts = dict(snapshot.parts)
    for name, part in index.parts.items():
        by_node = zip(numbers_in(part.nodes), parts[name], strict=True)
        parts[name] = [*(manifest for earlier, manifest in by_node if earlier in wanted), part.summary]
    return msgspec.structs.replace(snapshot, parts=parts, output=[snapshot.output[each] for each in sorted(wanted)])
