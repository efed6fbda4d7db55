"""Finds the daemons that belong on this host, and starts them."""

import asyncio
import socket
import time
from collections.abc import Callable, Sequence

from towline.deploy.chains import is_at_site
from towline.host import supervisor
from towline.host.clock import now_s
from towline.host.home import Home
from towline.host.services import Service, services
from towline.net import sockets
from towline.protocol.base import Refusal

_USUAL_START_S, _WAIT_LIMIT_S = 10.0, 900.0


def services_here(home: Home, sites: Sequence[str]) -> list[Service]:
    """The daemons whose credential is in `home`, and whose address belongs to this host."""
    home.check_sites(sites)
    held = [each for each in services(home.deployment) if home.credential(each.identity).exists()]
    wanted = [service for service in held if not sites or service.site in sites]
    if not wanted:
        raise Refusal(f"{home.path} holds no credential for these daemons: write a site's home with `towline export`")
    if not (here := [each for each in wanted if is_at_site(home, each.site) or sockets.is_local(each.address)]):
        addresses = ", ".join(sorted({service.address.rpartition(":")[0] for service in wanted}))
        raise Refusal(f"this host is {socket.gethostname()}, but the daemons are to listen on {addresses}")
    return here


def start_services(home: Home, chosen: Sequence[Service], on_delay: Callable[[Service], object]) -> None:
    """Returns once each daemon listens, except agents, which may be standing by.

    If one exits, all are stopped, unless the deployment can do without it. One that is only slow, as after a power
    loss, is never stopped.
    """
    for service in chosen:
        try:
            sockets.bind(service.address, home.path).close()
        except OSError as error:
            raise Refusal(f"{service.name} cannot listen on {service.address}: {error.strerror}") from None
    with supervisor.log_file(home).open("a+", errors="replace") as supervisor_log:
        starter, began_s, lost = supervisor.start(home, chosen), now_s(), list[Service]()
        for service in [service for service in chosen if service.kind != "agent"]:
            is_late = False
            while not asyncio.run(sockets.listens(service.address, home.path)):
                news = supervisor_log.read()
                lost += [each for each in chosen if supervisor.end_notice(each) in news]
                ended = next((each for each in lost if not _has_peers(home, each)), None)
                if ended or starter.poll() is not None:
                    starter.terminate()
                    raise Refusal(f"{(ended or service).name} did not start. {_last_words(home, ended or service)}")
                if service in lost:
                    break
                if now_s() > began_s + _WAIT_LIMIT_S:
                    raise Refusal(f"{service.name} is still starting, and is left to. {_last_words(home, service)}")
                if now_s() > began_s + _USUAL_START_S and not is_late:
                    is_late = True
                    on_delay(service)
                time.sleep(0.05)
    if lost:
        raise Refusal(f"{lost[0].name} did not start. {_last_words(home, lost[0])}\nThe others were started without it")


def _has_peers(home: Home, service: Service) -> bool:
    """Whether it keeps data that others keep too. Its disk's failure must not take its host's other daemons away."""
    has_disk = service.kind in ("store", "coordinator")
    return has_disk and sum(each.kind == service.kind for each in services(home.deployment)) > 1


def _last_words(home: Home, service: Service) -> str:
    log = service.log(home)
    lines = log.read_text(errors="replace").splitlines() if log.exists() else []
    return f"{log} ends: {lines[-1]}" if lines else f"{log} is empty"
