"""Brings every site to this home's `deployment.toml` and this machine's release.

1. Nothing that runs is touched until the file is checked, every site is logged in to, and each has the release.
2. After an edit, sites restart one at a time: new ones first, and the coordinators' last. A site is left running if
   nothing that it reads has changed. One that cannot start with the new file goes back to its old one.
3. For an upgrade, all jobs are held, all sites stop, all start with the new release, and the jobs are released.
"""

import contextlib
import tempfile
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Literal

import msgspec
from blake3 import blake3

from towline import deploy
from towline.admin import upgrading
from towline.admin.accounts import Account, one_change_at_a_time, read_accounts, write_accounts
from towline.admin.release import release_id
from towline.admin.requests import Applied, Inspect, Stop, Update
from towline.admin.routes import hosts_of
from towline.admin.visit import Tell, Visit, visiting
from towline.client import Client
from towline.client.session import default_home
from towline.host.clock import now_s
from towline.host.home import Home
from towline.net.handshake import WIRE_VERSION, OtherRelease
from towline.protocol.base import Refusal
from towline.protocol.deployment import Deployment
from towline.protocol.levels import LEVEL

Outcome = Literal["unchanged", "started", "restarted", "upgraded", "removed", "not sent"]
_JOIN_WITHIN_S = 180.0
# Settings of a site that only its own daemons and the coordinators read. Any other restarts every site.
_NOT_READ_ELSEWHERE = [
    *("node_limit", "overlap_nodes", "max_nodes_per_pilot", "max_pilots", "max_queued_pilots", "slots_per_node"),
    *("memory_per_node_bytes", "kill_after_term_s", "notice_s", "budget_slot_hours", "price_per_slot_hour"),
    *("price_per_gb_out", "queue_wait_s", "preemptions_per_pilot_hour", "readable", "writable", "hidden"),
]


def apply(
    home: Path | str | None = None, *, hold: bool = True, may_prompt: bool = False, tell: Tell = lambda _: None
) -> dict[str, Outcome]:
    """Returns what became of each site. After a `Refusal` it can be run again.

    `hold` is whether an upgrade saves the jobs first. With `may_prompt`, ssh may ask for a password or a one-time code.
    `tell` is given a line about each step.
    """
    own = Home(Path(home) if home else default_home())
    if not (accounts := read_accounts(own)):
        raise Refusal(f"no site has been added from {own.path}: set TOWLINE_HOME, or run `towline add-site` for each")
    with one_change_at_a_time(own):
        staying = {name: account for name, account in accounts.items() if name in own.deployment.sites}
        deploy.initialise(own, [])
        with visiting_all(own, staying, may_prompt, tell) as visits:
            rollout = Rollout(own, visits, tell)
            for name in accounts.keys() - staying.keys():
                rollout.remove(name, accounts[name], may_prompt)
            rollout.run(hold=hold)
    return rollout.outcomes


@contextlib.contextmanager
def visiting_all(home: Home, accounts: dict[str, Account], may_prompt: bool, tell: Tell) -> Iterator[dict[str, Visit]]:
    with contextlib.ExitStack() as stack:
        logins = {name: stack.enter_context(each.log_in(may_prompt=may_prompt)) for name, each in accounts.items()}
        yield {
            name: stack.enter_context(visiting(home, name, accounts[name], login, tell))
            for name, login in logins.items()
        }


def settings_read_at(deployment: Deployment, site: str) -> bytes:
    """The same for any two deployments between which that site's daemons need no restart."""
    settings = msgspec.to_builtins(deployment)
    if all(each.site != site for each in deployment.coordinators):
        settings.pop("shares", None)
        for name, other in settings["sites"].items():
            if name != site:
                kept = {key: value for key, value in other.items() if key not in _NOT_READ_ELSEWHERE}
                settings["sites"][name] = kept | {"provider": "provider" in other}
    return msgspec.json.encode(settings)


def safe_order(deployment: Deployment, sites: Iterable[str], new: set[str]) -> list[str]:
    """The coordinators go last, so that they give no work for a site or store that others do not know yet."""
    with_coordinator = {each.site for each in deployment.coordinators}
    return sorted(sites, key=lambda name: (name in with_coordinator, name not in new))


class Rollout:
    """Making one checks the sites, and changes nothing."""

    def __init__(self, home: Home, visits: dict[str, Visit], tell: Tell) -> None:
        self._home, self._visits, self._tell = home, visits, tell
        self._release, self._generation = release_id(), [LEVEL, WIRE_VERSION]
        self._upgrade = upgrading.read_upgrade(home)
        self._applied: dict[str, Applied] = {}
        self.outcomes: dict[str, Outcome] = {name: "not sent" for name in home.deployment.sites if name not in visits}
        for name, visit in visits.items():
            request = Inspect(hosts=hosts_of(home.deployment, name), is_upgrading=bool(self._upgrade))
            if applied := visit.ask(request, Applied | None):
                self._applied[name] = applied
                if applied.generation > self._generation:
                    raise Refusal(f"{name} runs a later release, whose data this one cannot open: install that here")
        self._old_release = next((each.release for each in self._applied.values() if each.release != self._release), "")
        self._order = safe_order(home.deployment, visits, visits.keys() - self._applied.keys())
        if self.is_upgrade and self.outcomes:
            raise Refusal(
                f"an upgrade must reach all sites at once, and {', '.join(self.outcomes)} was set up by hand: "
                "first run `towline add-site SITE --ssh HOST --dir ITS_HOME` with the release that the sites run"
            )
        upgrading.keep_release(home, self._release)

    @property
    def is_upgrade(self) -> bool:
        return bool(self._old_release or self._upgrade)

    def run(self, *, hold: bool = True) -> None:
        if self.is_upgrade:
            self._run_upgrade(self._upgrade or upgrading.Upgrade(), hold)
            return
        # A site with no record may have been started by hand, with another release.
        is_in_doubt = any(name not in self._applied and name not in self.outcomes for name in self._order)
        is_replicated = len(self._home.deployment.coordinators) > 1
        is_led = (is_in_doubt or is_replicated) and self._has_leader()
        for name in self._order:
            if name not in self.outcomes:
                self.update(name, awaits_vote=is_led and is_replicated)
        if by_hand := [name for name in self._home.deployment.sites if name not in self._visits]:
            self._tell(
                f"nothing was sent to {', '.join(by_hand)}. For each, run `towline add-site SITE --ssh HOST`, "
                "with `--dir ITS_HOME` if it has one. Or `export` it, copy that there and restart its daemons"
            )
        else:
            self._await_agents()

    def update(self, name: str, *, awaits_vote: bool = False) -> None:
        with tempfile.TemporaryDirectory(dir=self._home.credentials) as folder:
            deploy.export_site(self._home, name, Path(folder))
            paths = sorted(filter(Path.is_file, Path(folder).rglob("*")))
            files = {str(path.relative_to(folder)): path.read_bytes() for path in paths}
        keys = b"".join(data for file, data in files.items() if file.endswith(".pem"))
        digest = blake3(settings_read_at(self._home.deployment, name) + keys).hexdigest()
        wanted, applied = Applied(self._release, self._generation, digest), self._applied.get(name)
        request = Update(files=files, applied=wanted, is_upgrading=self.is_upgrade, awaits_vote=awaits_vote)
        self._visits[name].ask(request)
        outcome: Outcome = "unchanged" if applied == wanted else "restarted" if applied else "started"
        self.outcomes[name] = "upgraded" if self.is_upgrade else outcome
        self._tell(f"{name}: {self.outcomes[name]}")

    def remove(self, name: str, account: Account, may_prompt: bool) -> None:
        """Stops a site that has left the file. It may have closed for good, so a failure does not stop the rest."""
        try:
            with visiting_all(self._home, {name: account}, may_prompt, self._tell) as visits:
                visits[name].ask(Stop(leaves_with=self._home.file.read_bytes()))
        except Refusal as refusal:
            self.outcomes[name] = "not sent"
            self._tell(f"{name} could not be stopped: {refusal}. If it is gone for good, take it out of accounts.toml")
        else:
            write_accounts(self._home, {site: each for site, each in read_accounts(self._home).items() if site != name})
            self.outcomes[name] = "removed"
            self._tell(f"{name}: stopped, since it has left deployment.toml. Its files are still there")

    def _run_upgrade(self, upgrade: upgrading.Upgrade, hold: bool) -> None:
        if hold and self._old_release and not upgrade.has_begun_to_stop:
            self._tell("saving and holding all jobs for the upgrade")
            upgrading.hold_jobs(self._home, self._old_release, upgrade)
        upgrade.has_begun_to_stop = True
        upgrading.write_upgrade(self._home, upgrade)
        try:
            for name in self._order:
                if name not in self._applied or self._applied[name].release != self._release:
                    self._visits[name].ask(Stop())
                    self._tell(f"{name}: stopped")
            for name in self._order:
                self.update(name)
            self._await_agents()
        except Refusal as refusal:
            raise Refusal(f"{refusal}\nThe upgrade is not finished: run `towline apply` again", refusal.code) from None
        upgrading.finish_upgrade(self._home, self._release, upgrade)

    def _has_leader(self) -> bool:
        try:
            with Client(self._home.path, patience_s=10) as client:
                client.sites()
        except OtherRelease as error:
            raise Refusal(str(error)) from None
        except OSError:
            return False
        return True

    def _await_agents(self) -> None:
        """Those in batch jobs are left out, since they may wait in their queue for hours."""
        sites, give_up_s = self._home.deployment.sites, now_s() + _JOIN_WITHIN_S
        wanted = {name for name, site in sites.items() if site.agents and site.daemons != "batch"}
        with Client(self._home.path, patience_s=_JOIN_WITHIN_S) as client:
            while absent := wanted - {site.name for site in client.sites() if site.reachable}:
                if now_s() > give_up_s:
                    raise Refusal(f"{', '.join(absent)} has not joined the coordinator: `towline doctor` says why")
                time.sleep(0.2)
