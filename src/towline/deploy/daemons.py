"""Finds the daemons that belong on this host, and starts them."""

import asyncio
import socket
from collections.abc import Sequence

from towline.host import supervisor
from towline.host.clock import now_s
from towline.host.home import Home
from towline.host.services import Service, services
from towline.net import sockets
from towline.protocol.base import Refusal

_START_LIMIT_S = 20.0


def services_here(home: Home, sites: Sequence[str]) -> list[Service]:
    """Those whose credential is in `home`, and whose address is one of this host's."""
    home.check_sites(sites)
    held = [each for each in services(home.deployment) if home.credential(each.identity).exists()]
    wanted = [service for service in held if not sites or service.site in sites]
    if not wanted:
        raise Refusal(f"{home.path} holds no credential for these daemons: write a site's home with `towline export`")
    if not (here := [service for service in wanted if sockets.is_local(service.address)]):
        addresses = ", ".join(sorted({service.address.rpartition(":")[0] for service in wanted}))
        raise Refusal(f"this host is {socket.gethostname()}, but the daemons are to listen on {addresses}")
    return here


def start_services(home: Home, chosen: Sequence[Service]) -> None:
    """Returns once each listens, except agents, which may be standing by."""
    for service in chosen:
        try:
            sockets.bind(service.address, home.path).close()
        except OSError as error:
            raise Refusal(f"{service.name} cannot listen on {service.address}: {error.strerror}") from None
    starter = supervisor.start(home, chosen)

    async def listening(service: Service) -> None:
        deadline_s = now_s() + _START_LIMIT_S
        while starter.poll() is None and now_s() < deadline_s:
            try:
                return (await sockets.connect(service.address, home.path)).close()
            except OSError:
                await asyncio.sleep(0.05)
        starter.terminate()
        log = service.log(home)
        last_words = log.read_text(errors="replace").strip().rpartition("\n")[2] if log.exists() else ""
        raise Refusal(f"{service.name} did not start. {log} ends: {last_words}")

    for service in chosen:
        if service.kind != "agent":
            asyncio.run(listening(service))
