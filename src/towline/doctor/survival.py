"""What a deployment cannot survive as it is laid out. It works all the same, so these are only warnings."""

from collections.abc import Iterator

from towline.doctor.finding import Finding
from towline.net.sockets import UNIX, split_address
from towline.protocol.deployment import Deployment

_THIRD_SITE = "add a third site with a store and a coordinator. It needs no provider, so one small host will do"


def check_sites(deployment: Deployment) -> Iterator[Finding]:
    if len(deployment.sites) == 1 or deployment.is_one_machine:
        return
    if len(stores := deployment.storage_sites) == 2:
        text = (
            f"only {' and '.join(stores)} have stores. While either is down, no submission, checkpoint or output can "
            "count, so a job whose pilot ends then may lose its work since the last checkpoint"
        )
        yield Finding("", "loss of a store's site", "warn", text, _THIRD_SITE)
    sites = [each.site for each in deployment.coordinators]
    for site in dict.fromkeys(sites):
        if 2 * sites.count(site) >= len(sites):
            text = f"while {site} is down no coordinator can lead, so the jobs at all other sites pause too"
            remedy = "run three coordinators, each at a site of its own: see docs/operations.md before you change them"
            yield Finding("", "loss of a coordinator's site", "warn", text, remedy)


def check_hosts(deployment: Deployment, name: str) -> Iterator[Finding]:
    site = deployment.sites[name]
    if not site.provider or site.daemons == "batch" or deployment.is_one_machine:
        return
    addresses = {"agent": [each.address for each in site.agents], "gateway": [each.address for each in site.gateways]}
    hosts = {kind: {_host(address) for address in some} for kind, some in addresses.items()}
    if lone := [kind for kind, some in hosts.items() if len(some) == 1]:
        text = (
            f"its {' and its '.join(lone)} can run on only one host. While that is down, the jobs here may pause, and "
            f"after {deployment.timing.patience_s:g} s restart elsewhere from their last checkpoint"
        )
        yield Finding(name, "loss of a host", "warn", text, f"add another {' and '.join(lone)} on a second host")


def _host(address: str) -> str:
    return "" if address.startswith(UNIX) else split_address(address)[0]
