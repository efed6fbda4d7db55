"""What the simulator charges for Towline's own work. docs/performance/scheduling.md says where each figure is from."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Costs:
    message_s: float = 0.05  # from an event at a site to the scheduler, and again for its answer
    pilot_start_s: float = 1.0  # from a pilot's start until its proxies have joined
    launch_s: float = 0.3  # of any job, besides reading its checkpoint
    launch_s_per_node_rank: float = 0.025
    pause_s: float = 0.1  # of any cut, besides freezing memory
    freeze_bytes_s: float = 30e9  # on each node, unless the ranks stay parked
    rank_freeze_bytes_s: float = 2.5e9  # and for each rank
    write_bytes_s: float = 0.8e9  # the most that one proxy stores, whatever its node's network could carry
    busy_write_bytes_s: float = 0.4e9  # while the ranks run on
    read_bytes_s: float = 1.3e9  # and restores, from its own site
    far_read_bytes_s: float = 0.5e9  # and from another
    copy_share: float = 0.97  # of the bytes that a copy takes from a link, those that are the checkpoint's
    store_s: float = 0.2  # of any cut, besides its bytes
    commit_s: float = 0.35  # of any copy, besides its bytes
    stop_s: float = 0.2
    detect_s: float = 0.35  # until a killed pilot is reported. Its jobs then wait out a lease as well.
    finish_s: float = 1.0  # committing the output
    profile_after_s: float = 5.0
    crossing_share: float = 0.3  # of a spanning member's traffic
    gateways: int = 4  # at each site
