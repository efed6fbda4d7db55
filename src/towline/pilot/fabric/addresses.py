"""The files by which native/fabric/host_name.c finds the node of each rank."""

from collections.abc import Iterable

from towline.net.sockets import UNIX, split_address
from towline.pilot.contracts import NodeContext
from towline.protocol.orders import Assignment

_ENTRY_BYTES = 256


def _entries(nodes: Iterable[Assignment]) -> bytes:
    addresses = (node.endpoint.address for node in nodes)
    hosts = ("localhost" if each.startswith(UNIX) else split_address(each)[0] for each in addresses)
    return b"".join(host.encode().ljust(_ENTRY_BYTES, b"\0") for host in hosts)


def write(context: NodeContext) -> None:
    nodes = context.launch.nodes
    by_rank = {rank: node for node in nodes for rank in node.ranks}
    (context.run_dir / "addresses").write_bytes(_entries(by_rank[rank] for rank in range(len(by_rank))))
    far = (node for node in nodes if node.ranks and node.endpoint.site != nodes[context.node].endpoint.site)
    (context.run_dir / "far-addresses").write_bytes(_entries(far))
