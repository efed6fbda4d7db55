"""One change of the running deployment to this home's `deployment.toml` and this machine's release.

1. Nothing stops until each site has said what it runs, and the change from that is known to be safe.
2. Jobs that could not be saved later are saved and held.
3. Sites restart one at a time, each only once the coordinator has the ones before it back. A site is left running if
   nothing that it reads has changed. If one fails, all go back to the file that the coordinators ran with, unless
   that would give up new store servers which may have the only copies of something.
4. While a site's daemons wait in its queue, no other site that runs is restarted. If they must change at a chosen
   moment, nothing begins until a job stands by for them.
5. For an upgrade, daemons that are down start, all jobs are held, all sites stop, and all start with the new release.
6. Once the service is whole, the jobs are released.
"""

import contextlib
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

from blake3 import blake3

from towline import deploy
from towline.admin import paused, service, upgrading
from towline.admin.accounts import read_accounts
from towline.admin.change import IF_GONE, Change, coordinating_sites, is_in_batch, safe_order, settings_read_at
from towline.admin.release import release_id
from towline.admin.requests import Applied, Inspect, Inspected, Reach, Reserve, Start, Stop, Update, Updated
from towline.admin.routes import hosts_of
from towline.admin.visit import Tell, Visit
from towline.coordinator.control.mirrored import MAX_SITES
from towline.host.disk import replace_file
from towline.host.home import Home
from towline.net.handshake import WIRE_VERSION
from towline.protocol.base import Refusal
from towline.protocol.levels import LEVEL
from towline.protocol.providers import LocalConfig

Outcome = Literal["unchanged", "started", "restarted", "upgraded", "removed", "not sent"]


class Rollout:
    """Making one checks the change, and changes nothing."""

    def __init__(self, home: Home, visits: dict[str, Visit], tell: Tell) -> None:
        self._home, self._visits, self._tell = home, visits, tell
        self._release, self._generation = release_id(), [LEVEL, WIRE_VERSION]
        self._by_hand = [name for name in home.deployment.sites if name not in visits]
        self.outcomes: dict[str, Outcome] = dict.fromkeys(self._by_hand, "not sent")
        self._sent: list[str] = []
        self._queued: set[str] = set()  # sites whose daemons get the new file only with a batch job that has to start
        self._found = found = {name: self._inspect(name) for name in visits}
        releases = {each.applied.release for each in found.values() if each.applied}
        self._is_stopped = any(each.is_stopped_for_upgrade for each in found.values())
        self.is_upgrade = self._is_stopped or bool(releases - {self._release})
        down = [name for name, each in found.items() if not each.is_running or each.has_new_keys]
        self._order = safe_order(home.deployment, visits, down)
        self._earlier = self._earlier_home()
        self._change = Change(self._earlier.deployment, home.deployment)
        self._health = service.Health()  # before the change
        self._check()
        upgrading.keep_release(home, self._release)

    def _inspect(self, name: str) -> Inspected:
        request = Inspect(hosts=hosts_of(self._home.deployment, name), files=_files_for(self._home, name))
        found: Inspected = self._visits[name].ask(request, Inspected)
        if found.applied and found.applied.generation > self._generation:
            raise Refusal(f"{name} runs a later release, whose data this one cannot open: install that here")
        return found

    def _earlier_home(self) -> Home:
        """With this home's credentials, and the file that the coordinators run with. They are the last to change."""
        known = [self._found[name] for name in reversed(self._order) if self._found[name].file]
        text = max(known, key=lambda each: each.has_coordinator).file if known else None
        earlier = Home(Home(self._home.make_private("run")).make_private("earlier"))
        replace_file(earlier.file, text or self._home.file.read_bytes())
        if not earlier.credentials.is_symlink():
            earlier.credentials.symlink_to(Path("..", "..", self._home.credentials.name))
        return earlier

    def _check(self) -> None:
        change, accounts = self._change, read_accounts(self._home)
        if self.is_upgrade and self._by_hand:
            raise Refusal(
                f"an upgrade must reach all sites at once, and {', '.join(self._by_hand)} was set up by hand: "
                "first run `towline add-site SITE --ssh HOST --dir ITS_HOME` with the release that the sites run"
            )
        retired = [name for name in change.leaving if name in accounts]
        with_stores = set(change.leaving).intersection(change.before.storage_sites)
        losing = {name for name, each in self._found.items() if each.leaves_data} | with_stores.intersection(retired)
        if problem := next(change.problems(losing, retired, is_upgrade=self.is_upgrade), None):
            raise Refusal(f"{problem}. Nothing has been changed")
        leading = (self._found.get(name) for name in coordinating_sites(change.before))
        has_run = any(each.file for each in self._found.values())
        if not self.is_upgrade and has_run and any(each is None or each.is_running for each in leading):
            self._health = service.look(self._earlier)
        unvisited = change.before.sites.keys() - self._visits.keys()
        if self._health.absent & unvisited:  # a new leader may not have heard them yet
            self._health = service.await_sites(self._earlier, unvisited, change.before.timing.lease_s)
        if self._health.is_led:
            losing |= with_stores - self._health.without_store  # one that was set up by hand, and still serves
        elif losing:
            raise Refusal(
                f"the edit gives up a store at {', '.join(sorted(losing))}, and no coordinator says whether its data "
                f"has other copies: {self._health.silence}. First apply the file without that edit. If the store's "
                f"folder is beyond use, rename it. {IF_GONE}"
            )
        self._require_witnesses()
        self._require_sound_stores()
        if self._health.is_led and (leaving := sorted(losing.intersection(change.leaving))):
            service.require_no_deliveries(self._earlier, leaving)
        if self._health.is_led and (roots := change.narrowed_roots):
            service.require_unneeded_roots(self._earlier, roots)
        if losing:
            self._tell(f"checking that what is stored at {', '.join(sorted(losing))} has other copies")
            service.require_other_copies(self._earlier, sorted(losing))

    def _awaited_stores(self) -> set[str]:
        """The sites whose stores a lone coordinator will wait for, if the change restarts one that serves."""
        after = self._change.after
        site = after.coordinators[0].site
        if self._health.silence or len(after.coordinators) > 1 or site not in self._visits or self._is_current(site):
            return set()
        return set(after.storage_sites[:MAX_SITES])

    def _require_witnesses(self) -> None:
        """Those of the sites that are visited get started first, and `_restart_sites` sees to them."""
        before, after = self._change.before, self._change.after
        site = after.coordinators[0].site
        for name in self._awaited_stores().intersection(self._by_hand):
            doors = [each.public for each in after.sites[name].gateways if each.public]
            is_second = name not in before.storage_sites and before.copies == 1
            is_closed = is_second and doors and not self._visits[site].ask(Reach(addresses=doors), list[str])
            if is_closed or name in self._health.without_store:
                raise Refusal(
                    f"the coordinator would restart, and then wait for the store at {name}, which is out of reach. "
                    f"First start that, by hand or with `towline add-site {name}`, or take {name} out of the file"
                )

    def _require_sound_stores(self) -> None:
        """A site that restarts needs its own. A lone coordinator that restarts waits for those of the others too."""
        after = self._change.after
        waiting = coordinating_sites(after) if len(after.coordinators) == 1 else set()
        restarting = {name for name in self._running if not self._is_current(name)}
        for name, found in self._found.items():
            is_awaited = name in after.storage_sites[:MAX_SITES] and waiting & restarting and not self._health.silence
            if found.failed_store and (name in restarting or is_awaited):
                raise Refusal(
                    f"{found.failed_store}. Mend that, or give the store a new `path`. Nothing has been changed"
                )

    def run(self, *, hold: bool = True) -> None:
        reserve = Reserve(file=self._home.file.read_bytes())
        if late := [
            each for each in filter(self._needs_standby, self._order) if not self._visits[each].ask(reserve, bool)
        ]:
            raise _waiting_for_queue(late)
        if self.is_upgrade:
            self._upgrade(hold)
        else:
            self._edit(hold)
        paused.resume(self._home, self._home)
        upgrading.drop_other_releases(self._home, self._release)

    def _edit(self, hold: bool) -> None:
        before, health = self._health, None
        try:
            if hold:
                self._save_jobs()
            self._restart_sites()
            if not self._queued and (not self._by_hand or self._is_served_from_here):
                health = service.await_sites(self._home, self._visits)
            if health and not before.silence:  # what was wrong before is no reason to go back
                service.require_whole(health, self._visits.keys() - before.absent)
        except Refusal as refusal:
            raise Refusal(f"{refusal}{self._go_back()}", refusal.code) from None
        if self._queued:
            if before.is_led:
                paused.resume(self._home, self._earlier)
            raise _waiting_for_queue(self._queued)
        if self._by_hand:
            self._tell(
                f"nothing was sent to {', '.join(self._by_hand)}. For each, run `towline add-site SITE --ssh HOST`, "
                "with `--dir ITS_HOME` if it has one. Or `export` it, copy that there and restart its daemons"
            )
        if health:
            service.require_whole(health, self._visits)

    @property
    def _is_served_from_here(self) -> bool:
        """Whether the service must work after the edit, although some sites have yet to get it by hand."""
        is_sent = coordinating_sites(self._change.after).isdisjoint(self._by_hand)
        return is_sent and not self._health.silence and not self._change.parts_sites

    def _save_jobs(self) -> None:
        """An edit must still reach a service that is too far down to save anything."""
        before = self._change.before
        self._start_for_saving()
        if self._health.silence:
            if self._with_pilots_to_lose():
                self._tell(f"no job can be saved, so any that runs goes back to a checkpoint: {self._health.silence}")
        elif sites := [name for name in self._change.to_vacate if name not in self._health.without_agent]:
            stopped = (self._found.keys() - self._running).intersection(before.storage_sites)
            absent = self._health.without_store | stopped  # the coordinator may not have noticed yet
            if len(set(before.storage_sites) - absent) < before.copies:
                obstacle = f"the storage at {', '.join(sorted(absent))} is out of reach"
                return paused.require_vacant(self._earlier, sites, obstacle)
            self._tell(f"saving and holding the jobs at {', '.join(sites)}")
            paused.vacate(self._home, self._earlier, sites, self._tell)

    def _with_pilots_to_lose(self) -> set[str]:
        """A queue's pilots outlast their site's daemons."""
        local = {name for name, site in self._change.before.sites.items() if isinstance(site.provider, LocalConfig)}
        return set(self._change.to_vacate) - local.intersection(self._found.keys() - self._running)

    def _start_for_saving(self) -> None:
        """Starts sites that are down with the file that they have, if jobs can be saved with them and not without."""
        before, needed = self._change.before, self._with_pilots_to_lose()
        unvisited = (
            before.sites.keys() - self._visits.keys() - self._health.without_store if self._health.is_led else set()
        )
        running = self._running | unvisited
        down = {
            name
            for name, found in self._found.items()
            if name in before.sites.keys() - running and not is_in_batch(before, name)
            if found.applied and found.can_go_back and not found.has_new_keys
        }
        is_needless = not needed or (self._can_save_with(running) and needed.isdisjoint(down))
        if is_needless or not down or not self._can_save_with(running | down):
            return
        for name in filter(down.__contains__, self._order):
            self._tell(f"{name}: starting it as it was, so that jobs can be saved")
            with contextlib.suppress(Refusal):  # the edit may be just what it needs
                self._visits[name].ask(Start())
                self._found[name].is_running = True
        if self._can_save_with(running | self._running):
            self._health = service.await_sites(self._earlier, down & self._running)

    @property
    def _running(self) -> set[str]:
        return {name for name, each in self._found.items() if each.is_running}

    def _can_save_with(self, sites: set[str]) -> bool:
        before = self._change.before
        is_led = 2 * sum(each.site in sites for each in before.coordinators) > len(before.coordinators)
        return is_led and len(sites.intersection(before.storage_sites)) >= before.copies

    def _needs_standby(self, name: str) -> bool:
        """Whether the site cannot be left to take the new file whenever its queue happens to start a job."""
        change, found = self._change, self._found[name]
        if not (is_in_batch(change.after, name) and found.file) or self._is_current(name):
            return False
        if self.is_upgrade:
            return not self._is_stopped
        return found.is_running and (change.parts_sites or found.leaves_data or not is_in_batch(change.before, name))

    def _restart_sites(self) -> None:
        change, restarted = self._change, set[str]()
        awaited = self._awaited_stores() & self._health.without_store
        due = [name for name in self._order if name not in self._sent]
        for name in sorted(due, key=lambda name: name not in awaited - coordinating_sites(change.after)):
            found, is_last = self._found[name], name in coordinating_sites(change.after)
            hands_over = is_in_batch(change.after, name) and not (is_last or self._needs_standby(name))
            if found.is_running and not self._is_current(name) and not hands_over:
                if self._queued:
                    continue
                if restarted and not self._health.silence and not change.parts_sites:
                    service.require_stores(self._earlier, restarted)
            self.update(name)
            if name in change.before.sites and not (found.is_running and name in self._health.absent - awaited):
                restarted.add(name)

    def _go_back(self) -> str:
        """Returns what to say of it, on a new line."""
        before = self._earlier.deployment
        if self._earlier.file.read_bytes() == self._home.file.read_bytes():
            return ""
        if stuck := [name for name in self._sent if not self._found[name].can_go_back]:
            return f"\nThe earlier file names a store that is gone from {stuck[0]}. Mend this one, and apply it again"
        if needed := self._with_needed_new_stores():
            return (
                f"\nThe edit has not been taken back, since the new store servers at {', '.join(needed)} may already "
                f"have the only copies of some data. Mend {self._home.file}, and apply it again"
            )
        failures = []
        for name in safe_order(before, self._sent, self._change.added):
            try:
                if name in before.sites:
                    self._send(self._earlier, name)
                elif name in coordinating_sites(self._change.after):  # nobody else knows of a new site any more
                    self._visits[name].ask(Stop(leaves_with=self._earlier.file.read_bytes()))
            except Refusal as refusal:
                failures.append(str(refusal))
        try:
            if not failures and not self._health.silence:
                sites = (self._visits.keys() & before.sites.keys()) - self._health.absent
                service.require_whole(service.await_sites(self._earlier, sites), sites)
                paused.resume(self._home, self._earlier)
        except (Refusal, OSError) as error:
            failures.append(str(error))
        if failures:
            return f"\nNot all sites could be put back ({failures[0]}): run `towline apply` again, with either file"
        return f"\nThe edit has been taken back at all sites, but is still in {self._home.file}"

    def _with_needed_new_stores(self) -> list[str]:
        """A new server is used as soon as it runs, even by daemons that have the earlier file."""
        old, new = self._change.before.store_addresses, self._change.after.store_addresses
        gaining = [
            name
            for name in self._sent
            if len(new.get(name, ())) > len(old.get(name, ())) or self._found[name].leaves_data
        ]
        serving = [name for name in gaining if name in self.outcomes or name in self._queued]  # any other went back
        if serving and len(gaining) >= self._change.after.copies:
            self._tell(f"checking that what is stored at {', '.join(serving)} has other copies")
            try:
                service.require_other_copies(self._home, serving)
            except (Refusal, OSError):
                return serving
        return []

    def update(self, name: str) -> None:
        self._sent += [name] * (name not in self._sent)
        if self._send(self._home, name).is_queued:
            if name not in self._queued:
                self._tell(f"{name}: a job for its daemons is queued")
            self._queued.add(name)
            return
        self._queued.discard(name)
        outcome: Outcome = "restarted" if self._found[name].applied else "started"
        self.outcomes[name] = "upgraded" if self.is_upgrade else "unchanged" if self._is_current(name) else outcome
        self._tell(f"{name}: {self.outcomes[name]}")

    def _send(self, home: Home, name: str) -> Updated:
        awaits_vote = self._health.is_led and len(home.deployment.coordinators) > 1
        request = Update(files=_files_for(home, name), applied=self._wanted(home, name), awaits_vote=awaits_vote)
        request.needs_route = home is self._home and self._has_untried_route(name)
        updated: Updated = self._visits[name].ask(request, Updated)
        for warning in updated.warnings:
            self._tell(f"{name}: {warning}")
        return updated

    def _has_untried_route(self, name: str) -> bool:
        """Whether its daemons begin to dial out from compute nodes, and some gateway is known to await them."""
        before, after = self._change.before, self._change.after
        did, does = (
            name in each.sites and is_in_batch(each, name) and not each.sites[name].via for each in (before, after)
        )
        serving = (before.sites.keys() & after.sites.keys()) - self._health.absent - {name}
        old, new = (
            {gateway.public for site in serving for gateway in each.sites[site].gateways} for each in (before, after)
        )
        return self._health.is_led and does and not did and any(old & new)

    def _wanted(self, home: Home, name: str) -> Applied:
        return Applied(self._release, self._generation, settings_digest(home, name))

    def _is_current(self, name: str) -> bool:
        return self._found[name].applied == self._wanted(self._home, name)

    def _hold_all_jobs(self) -> None:
        """An interrupted upgrade does so again if the sites still can, since the jobs may have been released."""
        applied = {name: each.applied.release for name, each in self._found.items() if each.applied}
        if self._is_stopped:  # a site that has started with the new release serves no job before all have
            old = {release for name, release in applied.items() if self._found[name].is_stopped_for_upgrade}
            applied = {name: release for name, release in applied.items() if release in old}
        releases = [(self._found[name].has_coordinator, release) for name, release in applied.items()]
        if releases and (not self._is_stopped or self._can_save_with(self._running.intersection(applied))):
            self._start_as_before()
            self._tell("saving and holding all jobs for the upgrade")
            upgrading.hold_jobs(self._home, self._earlier, max(releases)[1], self._tell)

    def _start_as_before(self) -> None:
        """Holding a job needs the daemons of its sites. Even a site that runs may have had one host rebooted."""
        for name in self._order:
            found = self._found[name]
            if not found.applied or found.is_stopped_for_upgrade or is_in_batch(self._change.before, name):
                continue
            try:
                self._visits[name].ask(Start())
            except Refusal as refusal:
                if not found.is_running:
                    raise Refusal(
                        f"{refusal}\nThe daemons at {name} are needed to save the jobs, so no site has been upgraded. "
                        + upgrading.WITHOUT_HOLD
                    ) from None

    def _upgrade(self, hold: bool) -> None:
        if hold:
            self._hold_all_jobs()
        try:
            for name in self._order:
                if not (applied := self._found[name].applied) or applied.release != self._release:
                    self._visits[name].ask(Stop())
                    self._tell(f"{name}: stopped")
            for name in self._order:
                self.update(name)
            service.require_whole(service.await_sites(self._home, self._visits), self._visits)
        except Refusal as refusal:
            raise Refusal(f"{refusal}\nThe upgrade is not finished: run `towline apply` again", refusal.code) from None
        self.outcomes.update(dict.fromkeys(self._queued, "upgraded"))


def _waiting_for_queue(sites: Iterable[str]) -> Refusal:
    return Refusal(
        f"the change is not finished, since the daemons' job at {', '.join(sorted(sites))} waits in its queue. "
        "What ran before goes on meanwhile. Run `towline apply` again once that job has started"
    )


def settings_digest(home: Home, site: str) -> str:
    """It changes whenever that site's daemons must restart."""
    keys = [data for file, data in _files_for(home, site).items() if file.endswith(".pem")]
    if len(home.deployment.coordinators) > 1 and site in coordinating_sites(home.deployment):
        # etcd keeps its open connections, so each replica must restart once another's credential is revoked.
        keys += [file.read_bytes() for file in sorted(home.credentials.glob("coordinator-*.pem"))]
    return blake3(settings_read_at(home.deployment, site) + b"".join(keys)).hexdigest()


def _files_for(home: Home, site: str) -> dict[str, bytes]:
    with tempfile.TemporaryDirectory(dir=home.credentials) as folder:
        deploy.export_site(home, site, Path(folder))
        paths = sorted(filter(Path.is_file, Path(folder).rglob("*")))
        return {str(path.relative_to(folder)): path.read_bytes() for path in paths}
