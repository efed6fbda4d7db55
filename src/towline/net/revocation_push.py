"""Takes the list of revoked credentials to daemons. A handshake is all that it needs."""

import asyncio
from collections.abc import Sequence

from towline.host.services import Service, services
from towline.net.network import Network
from towline.net.revocation import Inquiry
from towline.protocol.base import Endpoint


async def tell(network: Network, daemons: Sequence[Service], timeout_s: float) -> dict[Service, str]:
    """Returns the daemons that it could not reach, each with the reason."""
    missed: dict[Service, str] = {}

    async def shake_hands(daemon: Service) -> None:
        try:
            endpoint = Endpoint(daemon.site, daemon.address)
            (await network.dial(endpoint, role=daemon.kind, timeout_s=timeout_s)).close()
        except OSError as error:
            missed[daemon] = str(error)

    await asyncio.gather(*map(shake_hands, daemons))
    return missed


async def ask(network: Network, daemons: Sequence[Service], timeout_s: float) -> dict[Service, str]:
    """Learns each daemon's list, and returns as `tell` does. The network then serves for nothing else."""
    network.credential.revocations = Inquiry(network.credential.revocations)
    return await tell(network, daemons, timeout_s)


async def keep_telling(network: Network) -> None:
    """Run by a coordinator: keeps trying until every daemon has had the newest list.

    A daemon that was away might otherwise make no handshake, and so not learn of the list, for a long time.
    """
    revocations, timing = network.credential.revocations, network.deployment.timing
    number, untold = 0, list[Service]()
    while True:
        if revocations.number > number:
            number, untold = revocations.number, services(network.deployment)
        untold = list(await tell(network, untold, timing.revocation_call_s))
        await asyncio.sleep(timing.revocation_repeat_s)
