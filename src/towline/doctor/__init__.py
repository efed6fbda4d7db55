"""Checks a site from end to end, and says how to fix what it finds."""

import asyncio
from collections.abc import Callable, Generator, Iterable, Sequence

from towline.client.session import find_person
from towline.doctor.datasets import check_datasets
from towline.doctor.finding import Finding
from towline.doctor.host import check_host
from towline.doctor.routes import check_routes
from towline.doctor.strict_sites import check_strict_sites
from towline.doctor.survival import check_hosts, check_sites
from towline.doctor.trial import run_trials
from towline.host.home import Home
from towline.host.services import services
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity

__all__ = ["Finding", "examine"]


def examine(
    home: Home, sites: Sequence[str] = (), pilot_wait_s: float = 600.0, *, of_host: Sequence[Finding] = ()
) -> Generator[Finding, None, None]:
    """Checks every site if `sites` is empty. A test pilot is requested at each, unless `pilot_wait_s` is zero.

    `of_host` is what `check_host` has found on the daemons' host, if it was run there.
    """
    home.check_sites(sites)
    known = home.deployment.sites
    is_of_all = not sites
    sites, identity = list(dict.fromkeys(sites or known)), _identity(home)
    failing = set()
    steps: list[Callable[[], Iterable[Finding]]] = [
        lambda: of_host or check_host(home, sites),
        lambda: asyncio.run(check_strict_sites(home, identity, sites)),
        lambda: asyncio.run(check_routes(home, identity, sites)),
    ]
    for find in steps:
        for finding in find():
            failing |= {finding.site} if finding.verdict == "fail" else set()
            yield finding
    if not failing:
        yield from check_sites(home.deployment) if is_of_all else ()
        yield from (finding for name in sites for finding in check_hosts(home.deployment, name))
        yield from asyncio.run(check_datasets(home, identity, sites)) if home.deployment.datasets else ()
    with_pilots = [name for name in sites if known[name].provider and pilot_wait_s]
    if not identity.is_person:
        remedy = "run `towline doctor` with a user's credential too"
        yield from (
            Finding(name, "test pilot", "skip", "this home has only daemons' credentials", remedy)
            for name in with_pilots
        )
        return
    sound = [] if "" in failing else [name for name in with_pilots if name not in failing]
    yield from (
        Finding(name, "test pilot", "skip", "fix the failures first") for name in with_pilots if name not in sound
    )
    if sound:
        yield from run_trials(home, sound, pilot_wait_s)


def _identity(home: Home) -> Identity:
    try:
        return find_person(home)
    except Refusal:
        for service in services(home.deployment):
            if service.kind == "agent" and home.credential(service.identity).exists():
                return service.identity
        raise
