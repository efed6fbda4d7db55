"""Which network has carried most of the bytes between an incarnation's nodes, for its status."""

from collections import Counter
from collections.abc import Sequence

from towline.protocol.gang import Usage
from towline.protocol.networks import TCP
from towline.protocol.orders import Carried, Launch


def has_provider(launch: Launch) -> bool:
    return any(node.network != TCP for node in launch.nodes)


def carried_by(launch: Launch, usages: Sequence[Usage]) -> Carried:
    carried_bytes = Counter({TCP: 0})
    for node, usage in zip(launch.nodes, usages, strict=True):
        carried_bytes[TCP] += usage.cross_node_bytes - usage.provider_bytes
        carried_bytes[node.network] += usage.provider_bytes
    return Carried(incarnation=launch.incarnation, network=carried_bytes.most_common(1)[0][0])
