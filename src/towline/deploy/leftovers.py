"""Pilots that outlive a host's daemons."""

import asyncio
import contextlib
import time
from collections.abc import Callable

from towline.host.clock import now_s
from towline.host.home import Home
from towline.host.services import Service, services
from towline.net import sockets
from towline.protocol.base import Refusal
from towline.protocol.providers import LocalConfig
from towline.site.providers import open_provider
from towline.site.providers.base import Site
from towline.site.providers.local import LocalProvider
from towline.site.saved_state import load_saved_state

_USUAL_S = 2.0


def _agents_here(home: Home) -> list[Service]:
    agents = [each for each in services(home.deployment) if each.kind == "agent"] if home.file.exists() else []
    return [each for each in agents if home.credential(each.identity).exists() and sockets.is_local(each.address)]


def vacate_local_pilots(home: Home, on_delay: Callable[[], object]) -> bool:
    """Before the daemons stop: has the jobs saved that run as processes of this host. False if time ran out."""
    sites = {each.site for each in _agents_here(home)}
    providers = [
        LocalProvider(Site(home, site))
        for site in sites
        if isinstance(home.deployment.sites[site].provider, LocalConfig)
    ]
    for provider in providers:
        provider.give_notice()
    began_s, is_late = now_s(), False
    while not all(provider.is_vacated for provider in providers):
        if now_s() > began_s + home.deployment.timing.patience_s:
            return False
        if now_s() > began_s + _USUAL_S and not is_late:
            is_late = True
            on_delay()
        time.sleep(0.02)
    return True


def settle_pilots(home: Home) -> dict[str, list[str]]:
    """Once the daemons have stopped: ends the pilots that are processes of this host.

    Returns, by site, the pilots that this host's agents last knew to be in a queue. Those are left there, so that
    their jobs run on through a restart of the daemons.
    """
    left: dict[str, list[str]] = {}
    for service in _agents_here(home):
        site = home.deployment.sites[service.site]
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
