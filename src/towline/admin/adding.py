"""Adds a site to a deployment, or begins a deployment with it.

The home changes only once the site is installed, its queue is read and a route to it is found. If its daemons then
do not start, the home is put back, and no other site has heard of it.
"""

import re
import secrets
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Literal

import msgspec

from towline import deploy
from towline.admin.accounts import Account, one_change_at_a_time, read_accounts, write_accounts
from towline.admin.applying import visiting_all
from towline.admin.requests import CheckHost, StopListening, Survey, Surveyed
from towline.admin.rollout import Rollout
from towline.admin.routes import FIRST_SITE_REMEDY, Hub, Route, find_route, route_over
from towline.admin.visit import Tell, Visit
from towline.client.session import default_home
from towline.doctor import Finding, examine
from towline.host.disk import replace_file
from towline.host.home import Home
from towline.host.services import services
from towline.net.sockets import UNIX, split_address
from towline.protocol.base import Refusal
from towline.protocol.deployment import SiteConfig


@dataclass(frozen=True, kw_only=True)
class NewSite:
    """What to write in `deployment.toml`. Whatever is left out is found out at the site."""

    provider: Literal["slurm", "pbs", "local"] | None = None
    partition: str | None = None  # or PBS's queue
    account: str | None = None  # that the queue charges
    qos: str | None = None
    store: str | None = None  # the directory for checkpoints
    host: str | None = None  # of the daemons, as the compute nodes know it
    port: int | None = None  # the first of theirs
    via: str | None = None
    daemons: Literal["login", "batch"] | None = None


def add_site(
    name: str,
    account: Account,
    site: NewSite | None = None,
    *,
    home: Path | str | None = None,
    pilot_wait_s: float = 600.0,
    may_prompt: bool = False,
    tell: Tell = lambda _: None,
) -> list[Finding]:
    """Returns what `doctor` finds there. After a `Refusal` it can be run again.

    A site that `deployment.toml` has already keeps its settings, and is installed and started. `doctor` requests no
    test pilot if `pilot_wait_s` is zero. The other arguments are as for `apply`.
    """
    own, site = Home(Path(home) if home else default_home()), site or NewSite()
    _check(own, name, site)
    own.path.mkdir(mode=0o700, parents=True, exist_ok=True)
    with one_change_at_a_time(own):
        if own.file.exists():
            deploy.initialise(own, [])
        known, accounts = own.deployment.sites if own.file.exists() else {}, read_accounts(own)
        if name in known and name in accounts:  # what is not given again stays
            account = msgspec.structs.replace(accounts[name], **msgspec.to_builtins(account) | {"ssh": account.ssh})
        others = {other: each for other, each in accounts.items() if other in known and other != name}
        with visiting_all(own, {name: account} | others, may_prompt, tell) as visits:
            if name in known:
                rollout = Rollout(own, visits, tell)
                write_accounts(own, accounts | {name: account})
            else:
                rollout = _start_new(own, _plan(own, name, account, site, visits, tell), account, visits, tell)
            try:
                rollout.run()
            except Refusal as refusal:
                raise Refusal(f"{refusal}\n{name} is in {own.file}. To go on: towline apply", refusal.code) from None
            of_host = visits[name].ask(CheckHost(), list[Finding])
    if "not sent" in rollout.outcomes.values():
        return [Finding(name, "doctor", "skip", "not all sites are set up", "run `towline doctor` once they are")]
    tell(f"{name}: checking it" + ", with a small job that may wait in its queue" * bool(pilot_wait_s))
    findings = list(examine(Home(own.path), [name], pilot_wait_s, of_host=of_host))
    return [each for index, each in enumerate(findings) if each not in findings[:index]]  # both ends check the limits


def _check(home: Home, name: str, site: NewSite) -> None:
    if not re.fullmatch(r"[A-Za-z0-9][\w.-]{0,31}", name, re.ASCII):
        raise Refusal(f"{name!r} cannot name a site: use up to 32 letters, digits and _ . -")
    if site.host and not re.fullmatch(r"[\w.:-]+", site.host, re.ASCII):
        raise Refusal(f"{site.host!r} is not a host's name or address")
    if not home.file.exists():
        if site.via or site.daemons == "batch":
            raise Refusal(f"the first site can have neither --via nor --daemons batch. {FIRST_SITE_REMEDY}")
        return
    if home.deployment.coordinators[0].address.startswith(UNIX):
        raise Refusal(f"the deployment in {home.path} is for this machine alone: set TOWLINE_HOME to a new directory")
    if name in home.deployment.sites:
        written = _as_written(home.deployment.sites[name])
        for key in (field.name for field in fields(site)):
            if (value := getattr(site, key)) is not None and written[key] not in (value, f"ssh {value}"):
                raise Refusal(f"{home.file} has {name} already, with another {key}: edit it, and run `towline apply`")


def _as_written(site: SiteConfig) -> dict[str, object]:
    """By the names of `NewSite`."""
    provider = msgspec.to_builtins(site.provider) or {}
    host, port = next((split_address(each.address) for each in site.agents if UNIX not in each.address), ("", 0))
    return {
        "provider": provider.get("kind"),
        "partition": provider.get("partition") or provider.get("queue"),
        **{key: provider.get(key) for key in ("account", "qos")},
        "store": site.stores and site.stores[0].path,
        "host": host,
        "port": port - 1,
        "via": site.via,
        "daemons": site.daemons,
    }


def _plan(
    home: Home, name: str, account: Account, site: NewSite, visits: dict[str, Visit], tell: Tell
) -> deploy.SitePlan:
    hub, taken, token = None, [], secrets.token_hex(8)
    if home.file.exists():
        first = home.deployment.coordinators[0].site
        hub = Hub(first, home.deployment.sites[first], visits.get(first))
        taken = [each.address for each in services(home.deployment)]
    asked = {key: getattr(site, key) for key in ("provider", "partition", "qos", "host", "port")}
    found: Surveyed = visits[name].ask(Survey(**asked, taken=taken, token=token), Surveyed)
    provider = {"account": site.account, "qos": site.qos, "setup": account.setup, **found.provider_settings}
    if found.provider == "local":
        provider = {}
        if site.partition or site.account or site.daemons == "batch":
            raise Refusal("a `local` site has no queue, so it takes no partition, account or daemons in batch jobs")
    if site.qos and found.provider != "slurm":
        raise Refusal("only Slurm has a QOS")
    route = route_over(site.via, hub) if site.via else find_route(visits[name], found, token, account, hub)
    visits[name].ask(StopListening())
    tell(f"{name}: {_describe(route, found)}")
    return deploy.SitePlan(
        name,
        found.provider,
        found.host,
        found.port,
        limits=found.settings,
        settings={key: value for key, value in {"via": route.via, "daemons": site.daemons}.items() if value},
        provider_settings={key: value for key, value in provider.items() if value},
        store=site.store,
        is_open=bool(route.public),
        public=route.public,
        listen=route.listen,
    )


def _describe(route: Route, found: Surveyed) -> str:
    limits = ", ".join(re.findall(r"(?m)^\w+ = \d+", found.settings))
    way = f"reached over `{route.via}`" if route.via else "its ports are closed, so it dials out"
    return f"{found.provider}, with {limits}; {f'reached at {route.public}' if route.public else way}"


def _start_new(home: Home, plan: deploy.SitePlan, account: Account, visits: dict[str, Visit], tell: Tell) -> Rollout:
    before, accounts = home.file.read_bytes() if home.file.exists() else None, read_accounts(home)
    home, was_sent = Home(home.path), False
    try:
        write_accounts(home, accounts | {plan.name: account})
        if before:
            replace_file(home.file, before + b"\n" + plan.site_text().encode())
        deploy.initialise(home, [] if before else [plan])
        rollout = Rollout(home, visits, tell)
        if rollout.is_upgrade:
            raise Refusal("the other sites run another release: upgrade them first, with `towline apply`")
        was_sent = True
        rollout.update(plan.name)
    except BaseException as error:
        # If the site's answer was lost, its daemons may run. It then stays in the file, where the next run finds it.
        if not was_sent or (isinstance(error, Refusal) and error.code == "site_refused"):
            if before:
                replace_file(home.file, before)
            else:
                home.file.unlink(missing_ok=True)
            write_accounts(home, accounts)
        raise
    return rollout
