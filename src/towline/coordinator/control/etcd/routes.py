"""Whether a replica can be reached through the gateways, as agents, stores and users must reach a leader.

The replicas elect over direct connections, so one whose site has lost its gateways could lead for ever and serve
nobody. Each replica therefore dials the others through the gateways too, and tells them whom it misses that way. One
that is parted from a majority whose members reach each other gives up its term, and claims none.
"""

import asyncio
import contextlib
from collections.abc import Collection, Mapping

from towline.host.clock import now_s
from towline.net.network import Network

_DIALS_PER_LEASE = 4
_LEAST_FAILURES = 2  # one may be this process's own standstill


class Routes:
    def __init__(self, network: Network) -> None:
        self._network = network
        self.unreached: set[int] = set()  # the replicas to which every dial has failed for a lease

    async def watch(self, index: int) -> None:
        deployment, reached_s, failures = self._network.deployment, now_s(), 0
        while True:
            await asyncio.sleep(deployment.timing.lease_s / _DIALS_PER_LEASE)
            failures += 1
            with contextlib.suppress(OSError):
                (await self._network.dial(deployment.coordinators[index].endpoint, role="coordinator")).close()
                reached_s, failures = now_s(), 0
            is_lost = failures >= _LEAST_FAILURES and now_s() - reached_s > deployment.timing.lease_s
            (self.unreached.add if is_lost else self.unreached.discard)(index)


def is_parted(own: int, own_unreached: Collection[int], others: Mapping[int, Collection[int]], majority: int) -> bool:
    """`others` has the replicas that could lead instead, each with those that it does not reach."""
    return len(others) >= majority and all(
        (index in own_unreached or own in unreached) and others.keys().isdisjoint(unreached)
        for index, unreached in others.items()
    )
