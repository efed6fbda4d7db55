"""The size of a node for a script that leaves it to its centre, as with only `--nodes`, or with `--exclusive`.

It is settled at submission and stored as the job's slots, so neither a placement nor a later edit changes it.
"""

import os
import sys
from collections.abc import Collection
from typing import NamedTuple

from towline.protocol.base import Refusal
from towline.protocol.deployment import Deployment
from towline.protocol.queue_job import OPEN_SIZE_REMEDY


class WholeNodes(NamedTuple):
    cores: int
    most_slots: int  # that one job can have
    are_shares: bool = False  # of one machine, which a job's nodes divide among them

    def cores_of_each(self, nodes: int) -> int:
        if self.are_shares:
            return max(1, min(self.cores, self.most_slots // nodes))
        if nodes * self.cores > self.most_slots:
            raise Refusal(
                f"{nodes:,} whole nodes of {self.cores} cores are more than the sites' {self.most_slots:,} slots."
                f" {OPEN_SIZE_REMEDY}"
            )
        return self.cores


def whole_nodes_of(deployment: Deployment | None, sites: Collection[str] = ()) -> WholeNodes:
    """For a job that may run at those sites, or at any. Without a deployment it runs on this machine."""
    if not deployment:
        return WholeNodes(cores := len(os.sched_getaffinity(0)), cores, are_shares=True)
    allowed = [site for name, site in deployment.sites.items() if name in sites] or list(deployment.sites.values())
    provided = [site for site in allowed if site.provider]
    cores = deployment.whole_node_cores or min(site.slots_per_node for site in provided or allowed)
    slots = [site.node_limit * site.slots_per_node for site in provided]
    if slots and deployment.is_one_machine:
        return WholeNodes(cores, max(slots), are_shares=True)
    has_other_pilots = not slots or any(site.agents and not site.provider for site in allowed)  # started by hand
    return WholeNodes(cores, sys.maxsize if has_other_pilots else sum(slots))
