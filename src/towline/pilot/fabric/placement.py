"""The file `fabric.placement`: where each rank is, and the choices that its collectives and sockets follow.

See native/fabric/transport/placement.h. A rank keeps each incarnation's file, and a communicator's ranks change to
a newer one together. So the figures here may change between releases, and no result depends on them.
"""

from collections.abc import Sequence
from typing import NamedTuple

from towline.host.layouts import fabric as native
from towline.host.layouts import packer
from towline.pilot.run_directory import RunPath
from towline.protocol.levels import Since
from towline.protocol.networks import TCP
from towline.protocol.orders import Launch

NAME = "fabric.placement"
EARLY_RECORDS = 3  # a pair of ranks with few sockets gets one after this many records through the routers


class Tuning(NamedTuple):
    """As `struct tuning`, which explains them. journal/collectives.md has the timings behind them."""

    node_fan: int = 8
    site_fan: int = 8
    medium_node_fan: int = 4
    medium_bytes: int = 256
    large_node_fan: int = 8
    node_swappers: int = 4
    slice_bytes: int = 16 << 10
    large_allgather_bytes: int = 64 << 10
    bundled_block_bytes: int = 32 << 10
    bundle_bytes: int = 512 << 10
    unbundled_calls: int = 100
    node_pair_bytes: int = 64 << 10
    relayed_bytes: int = 1 << 20
    lent_bytes: int = 96 << 10
    light_spin_ns: int = 100_000_000
    light_bytes: int = 64 << 10
    records_before_socket: int = EARLY_RECORDS


TUNING = Tuning()
_HEADER = packer(native.Placement, "epoch nodes" + "".join(f" tuning.{name}" for name in Tuning._fields))
_PLACE = packer(native.Place, "node site")
# A provider's message costs about as much as one within a node, so only tiny blocks are worth combining.
_ON_A_PROVIDER = {"relayed_bytes": 0, "bundled_block_bytes": 2 << 10, "node_pair_bytes": 8 << 10}


def _tuning_for(launch: Launch) -> Tuning:
    has_provider = launch.level >= Since.RELAYED_PARCELS and all(node.network != TCP for node in launch.nodes)
    return TUNING._replace(**_ON_A_PROVIDER) if has_provider else TUNING


def write(run_dir: RunPath, launch: Launch, node_of: Sequence[int]) -> None:
    if launch.level < Since.DIRECT_VARIED_COLLECTIVES:
        # Between nodes its old C would send bundles, which a rank that starts MPI on today's C cannot read.
        node_of = [0] * len(node_of)
    sites, tuning = [node.endpoint.site for node in launch.nodes], _tuning_for(launch)
    site_of = [sites.index(site) for site in sites]
    header = _HEADER.pack(launch.incarnation.epoch, len(sites), *tuning)
    (run_dir / NAME).write_bytes(header + b"".join(_PLACE.pack(node, site_of[node]) for node in node_of))
