"""Decides how a new site and the rest of its deployment reach each other, by trying the ways in turn.

The ways are its own open ports, its gateways dialling out to the coordinator's site, and ssh from that site.
"""

import contextlib
import re
import socket
import subprocess
from dataclasses import dataclass

from towline.admin import survey
from towline.admin.accounts import Account
from towline.admin.requests import Reach, Surveyed, TrySsh
from towline.admin.visit import Visit
from towline.deploy.description import GATEWAY_OFFSETS
from towline.host.services import services
from towline.host.ssh import Ssh
from towline.net.sockets import UNIX, join_address, split_address
from towline.protocol.base import Refusal
from towline.protocol.deployment import Deployment, SiteConfig

FIRST_SITE_REMEDY = (
    "Users enter by the first site. So run `add-site --here` on its login node and work from there, or first add "
    "another site that you can reach: one small host will do, with `--provider local`"
)


@dataclass(frozen=True)
class Route:
    public: str | None = None  # the host at which others reach its gateways
    listen: str | None = None  # what those bind for that
    via: str | None = None


@dataclass(frozen=True)
class Hub:
    """The first coordinator's site. There is no visit if it was set up by hand."""

    name: str
    config: SiteConfig
    visit: Visit | None


def hosts_of(deployment: Deployment, site: str) -> list[str]:
    """On which `up` and `down` must run. Empty if any of the site's will do."""
    if site not in deployment.sites or deployment.sites[site].daemons == "batch":
        return []
    addresses = [each.address for each in services(deployment) if each.site == site]
    return list(dict.fromkeys(split_address(each)[0] for each in addresses if not each.startswith(UNIX)))


def find_route(new: Visit, found: Surveyed, token: str, account: Account, hub: Hub | None) -> Route:
    def doors(route: Route) -> list[str]:
        return [join_address(route.public or "", found.port + offset) for offset in GATEWAY_OFFSETS]

    ssh = Ssh.parse(account.ssh) if account.ssh else None
    routes = _direct_routes(found, ssh)
    tried = [door for route in routes for door in doors(route)]
    if hub and hub.visit:
        answering = hub.visit.ask(Reach(addresses=tried, token=token), list[str])
    else:
        answering = survey.reach(tried, token)
    inward = next((route for route in routes if set(doors(route)) <= set(answering)), None)
    hubs_doors = [each.public for each in hub.config.gateways if each.public] if hub and not hub.config.via else []
    can_dial_out = bool(new.ask(Reach(addresses=hubs_doors), list[str]))
    if inward and (can_dial_out or not hubs_doors):
        return inward
    if can_dial_out:
        return Route()
    if hub and hub.visit and hubs_doors:
        inner = [each.address for each in hub.config.gateways]
        if not hub.visit.ask(Reach(addresses=inner), list[str]):
            raise Refusal(f"the daemons at {hub.name} do not run: start them with `towline apply`, and try again")
    ports = " and ".join(str(found.port + offset) for offset in GATEWAY_OFFSETS)
    problem = f"the ports {ports} of {new.site} are closed to {hub.name if hub and hub.visit else 'this machine'}"
    if hub and hubs_doors:
        outward = f"{new.site} cannot reach {hub.name} at {' or '.join(hubs_doors)}"
        problem = outward if inward else f"{problem}, and {outward}"
    if not hub:
        raise Refusal(f"{problem}. {FIRST_SITE_REMEDY}")
    if not ssh:
        raise Refusal(f"{problem}. Have those ports opened, or give --via 'ssh HOST'")
    try:
        return route_over(str(ssh), hub)
    except Refusal as refusal:
        raise Refusal(f"{problem}. That leaves ssh, but {refusal}") from None


def route_over(via: str, hub: Hub | None) -> Route:
    via = str(Ssh.parse(via))
    if hub and hub.visit:
        try:
            hub.visit.ask(TrySsh(via=via))
        except Refusal as refusal:
            raise Refusal(f"{refusal}. --via names the ssh command that {hub.name} is to use") from None
    return Route(via=via)


def _direct_routes(found: Surveyed, ssh: Ssh | None) -> list[Route]:
    """Names come first, since they outlast addresses. One that stands for several login nodes is of no use."""
    outer = found.host if found.ssh_address in (None, found.address) else found.ssh_address
    routes = [Route(found.host, found.host), Route(found.ssh_address or found.address, outer)]
    if ssh:
        settings = subprocess.run(ssh.command("-G"), stdin=subprocess.DEVNULL, capture_output=True, text=True).stdout
        for name in re.findall(r"(?m)^hostname (\S+)", settings):
            with contextlib.suppress(OSError):
                addresses = socket.gethostbyname_ex(name)[2]
                if len(addresses) == 1 and not addresses[0].startswith("127."):
                    routes.insert(0, Route(name, outer))
    return list(dict.fromkeys(routes))
