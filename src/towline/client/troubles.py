"""Asks the gateways what is wrong at the sites that have `via` or `daemons = "batch"`.

The coordinator knows only that such a site is out of reach, and not that a person must log in again.
"""

import asyncio
import contextlib

from towline.net.channel import Channel
from towline.net.network import Network
from towline.protocol.base import Endpoint, Refusal
from towline.protocol.deployment import SiteConfig
from towline.protocol.strict_sites import GetTroubles

_ANSWER_WITHIN_S = 5.0


async def troubles(network: Network) -> dict[str, str]:
    """By site. It makes no connection if there is no such site."""
    deployment = network.deployment
    strict = {name: site for name, site in deployment.sites.items() if site.is_strict}
    asked = [*strict, *filter(None, [deployment.ssh_site])]
    answers = dict(zip(asked, await asyncio.gather(*(_ask_gateways(network, name) for name in asked)), strict=True))
    found = {}
    for name, site in strict.items():
        of_ssh = [each.get(name, "") for each in answers.get(deployment.ssh_site or "", ())]
        if answers[name]:
            found[name] = answers[name][0].get(name, "")
        else:  # one gateway with a login is enough
            found[name] = of_ssh[0] if of_ssh and all(of_ssh) else _silence(name, site)
    return {name: text for name, text in found.items() if text}


def _silence(name: str, site: SiteConfig) -> str:
    way = "its sshd must allow TCP forwarding" if site.via else "its compute nodes need a way out, or the site `via`"
    if site.daemons == "batch":
        return (
            f"no batch job of its daemons answers, so their chain is broken or waits in the queue: run `towline up` at "
            f"{name}. If one does run, {way}"
        )
    return f"its gateways do not answer through ssh: run `towline up` at {name}. If they do run, {way}"


async def _ask_gateways(network: Network, site: str) -> list[dict[str, str]]:
    async def ask(address: str) -> dict[str, str] | None:
        with contextlib.suppress(OSError, Refusal):
            async with asyncio.timeout(_ANSWER_WITHIN_S):
                link = await network.dial(Endpoint(site, address), role="gateway")
                with contextlib.closing(Channel(link)) as channel:
                    return await channel.call(GetTroubles(), dict[str, str])
        return None

    answers = await asyncio.gather(*(ask(each.address) for each in network.deployment.sites[site].gateways))
    return [each for each in answers if each is not None]
