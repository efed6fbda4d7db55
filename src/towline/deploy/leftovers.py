"""Pilots that outlive a host's daemons."""

import asyncio
import contextlib

from towline.host.home import Home
from towline.host.services import services
from towline.net import sockets
from towline.protocol.base import Refusal
from towline.protocol.providers import LocalConfig
from towline.site.providers import open_provider
from towline.site.saved_state import load_saved_state


def settle_pilots(home: Home) -> dict[str, list[str]]:
    """Once the daemons have stopped: ends the pilots that are processes of this host.

    Returns, by site, the pilots that this host's agents last knew to be in a queue. Those are left there, so that
    their jobs run on through a restart of the daemons.
    """
    left: dict[str, list[str]] = {}
    for service in services(home.deployment) if home.file.exists() else ():
        if service.kind != "agent" or not home.credential(service.identity).exists():
            continue
        site = home.deployment.sites[service.site]
        if not sockets.is_local(service.address):
            continue
        if isinstance(site.provider, LocalConfig):
            asyncio.run(_cancel_all(home, service.site))
            continue
        with contextlib.suppress(OSError, Refusal):
            memory = load_saved_state(home.resolve(site.agents[int(service.identity.name)].path) / "agent.json")
            if memory.pilots:
                left[service.site] = [pilot.request.id for pilot in memory.pilots]
    return left


async def _cancel_all(home: Home, site: str) -> None:
    """Cancels local pilots that a killed supervisor left behind. One that stops normally ends its own."""
    provider = open_provider(home, site)
    await asyncio.gather(*(provider.cancel(pilot.id) for pilot in await provider.poll()))
