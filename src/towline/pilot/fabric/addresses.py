"""The files by which native/fabric/host_name.c finds the node of each rank."""

import array
from collections.abc import Iterable

from towline.net.sockets import UNIX, split_address
from towline.pilot.contracts import NodeContext
from towline.protocol.levels import Since
from towline.protocol.orders import Assignment

_ENTRY_BYTES = 256


def _entries(nodes: Iterable[Assignment]) -> bytes:
    addresses = (node.endpoint.address for node in nodes)
    hosts = ("localhost" if each.startswith(UNIX) else split_address(each)[0] for each in addresses)
    return b"".join(host.encode().ljust(_ENTRY_BYTES, b"\0") for host in hosts)


def write(context: NodeContext) -> None:
    nodes = context.launch.nodes
    node_of = array.array("I", [0]) * sum(len(node.ranks) for node in nodes)
    for index, node in enumerate(nodes):
        for rank in node.ranks:
            node_of[rank] = index
    (context.run_dir / "nodes").write_bytes(bytes(node_of))
    is_by_node = context.launch.level >= Since.ADDRESSES_BY_NODE
    (context.run_dir / "addresses").write_bytes(_entries(nodes if is_by_node else (nodes[index] for index in node_of)))
    far = (node for node in nodes if node.ranks and node.endpoint.site != nodes[context.node].endpoint.site)
    (context.run_dir / "far-addresses").write_bytes(_entries(far))
