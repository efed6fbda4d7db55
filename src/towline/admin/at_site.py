"""The site's end of `add-site` and `apply`: carries out the requests of `requests.py` in the site's home.

A request is finished even if the connection is lost, so a restart is never left half way.
"""

import asyncio
import contextlib
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import assert_never

import msgspec

from towline.admin import inspecting, requests, survey
from towline.admin.accounts import one_change_at_a_time
from towline.admin.change import coordinating_sites, is_in_batch
from towline.admin.requests import Applied
from towline.admin.routes import hosts_of
from towline.deploy import chains
from towline.deploy.holders import copy_site
from towline.deploy.leftovers import UNCONFIRMED, UNSAVED
from towline.doctor.host import check_host
from towline.host import supervisor
from towline.host.clock import now_s
from towline.host.disk import replace_file
from towline.host.home import Home
from towline.host.removal import remove_tree
from towline.host.services import services
from towline.host.ssh import Ssh, SshError
from towline.host.turns import Turns
from towline.net.sockets import is_local, join_address
from towline.protocol.base import Refusal
from towline.protocol.deployment import Deployment
from towline.site.providers import open_provider
from towline.site.providers.base import QueueError

_WITH_STDERR = ["sh", "-c", 'said=$("$@" 2>&1) && echo "$said" || { echo "$said" >&2; exit 1; }', "sh"]
_VOTES, _VOTE_WITHIN_S = b"the etcd member votes", 900.0
_ROUTE_WITHIN_S = 20.0
_SSH_WITHIN_S = 120.0
_FOR_UPGRADE = b"for an upgrade\n"  # in the markers of a `down --stay` that `apply` ran, and so may end


class _Site:
    def __init__(self, name: str) -> None:
        self.name, self.path = name, Path(os.environ["TOWLINE_HOME"])
        self.record, self.command = self.path / "applied.json", Path(sys.prefix, "towline")
        self.listeners = contextlib.ExitStack()
        self._said = ""  # by the commands of the present request

    @property
    def home(self) -> Home:
        """With the deployment.toml that is there now."""
        return Home(self.path)

    def answer(self, request: requests.Request) -> object:
        match request:
            case requests.Inspect():
                return self._inspect(request)
            case requests.Survey():
                return survey.survey(request, self.listeners)
            case requests.StopListening():
                self.listeners.close()
            case requests.Reach():
                return survey.reach(request.addresses, request.token)
            case requests.TrySsh():
                Ssh.parse(request.via).run(["true"], timeout_s=_SSH_WITHIN_S)
            case requests.Reserve():
                (home := self.home).deployment = msgspec.toml.decode(request.file, type=Deployment)
                return chains.has_standby(Turns(home, self.name))
            case requests.Start():
                self._run(self._hosts(), "up", command=self.path / "towline")
            case requests.Update():
                return self._update(request)
            case requests.Stop():
                self._stop(request)
            case requests.CheckHost():
                return list(check_host(self.home, [self.name]))
            case _:
                assert_never(request)
        return None

    def _applied(self) -> Applied | None:
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            if applied := msgspec.json.decode(self.record.read_bytes(), type=Applied | None):
                running = inspecting.running_file(self.home, self.name)
                is_in_effect = self._turn() >= applied.from_turn and running and running[0] == self.home.file
                settings = applied.settings if is_in_effect and not self._is_installed_anew() else None
                return Applied(applied.release, applied.generation, settings)
        return None

    def _is_installed_anew(self) -> bool:
        """Whether the daemons were started from another folder of this release, as with a Python that has gone."""
        earlier = link.readlink() if (link := self.path / "towline").is_symlink() else self.command
        return earlier != self.command and earlier.parent.stem == self.command.parent.stem

    def _turn(self) -> int:
        return turns.newest_number() if (turns := Turns(self.home, self.name)).folder.exists() else 0

    def _note(self, applied: Applied | None) -> None:
        replace_file(self.record, msgspec.json.encode(applied))

    def _inspect(self, request: requests.Inspect) -> requests.Inspected:
        home, is_stopped = self.home, self._is_stopped_for_upgrade()
        for marker in supervisor.all_stay_down_markers(home) if not is_stopped else ():
            raise Refusal(
                "the daemons were stopped with `towline down --stay`: start them with `towline up --resume` on "
                f"{marker.name.removeprefix('stay-down-')}. If that host is gone, remove {marker}"
            )
        for host in request.hosts:
            if not is_local(join_address(host, 0)):
                self._run_on(host, "--version")
        keys = {self.path / name: data for name, data in request.files.items() if name.endswith(".pem")}
        found = requests.Inspected(
            applied=self._applied(),
            is_stopped_for_upgrade=is_stopped,
            has_new_keys=any(file.exists() and file.read_bytes() != data for file, data in keys.items()),
        )
        running = inspecting.running_file(home, self.name)
        after = msgspec.toml.decode(request.files[home.file.name], type=Deployment)
        if problem := inspecting.unusable_bucket(self.name, running[1] if running else None, after):
            raise Refusal(f"{problem}. Nothing has been changed")
        if running and self.name in running[1].sites:
            before = running[1]
            if obstacle := next(inspecting.obstacles(home, self.name, before, after), None):
                raise Refusal(f"{obstacle}. Nothing has been changed")
            given_up = inspecting.stores_given_up(home, self.name, before, after)
            found.file, found.has_coordinator = running[0].read_bytes(), self.name in coordinating_sites(before)
            found.is_running = inspecting.is_running(home, self.name, before)
            found.failed_store = inspecting.failed_store(home, self.name, before, after)
            found.leaves_data, found.can_go_back = any(given_up.values()), all(given_up.values())
        return found

    def _is_stopped_for_upgrade(self) -> bool:
        """`_stop` first points the home's `towline` at the new release, and signs the markers only at its end."""
        markers, applied, link = supervisor.all_stay_down_markers(self.home), self._applied(), self.path / "towline"
        is_relinked = applied and link.is_symlink() and link.readlink().parent.stem != applied.release
        return bool(markers and (is_relinked or all(each.read_bytes() == _FOR_UPGRADE for each in markers)))

    def _hosts(self) -> list[str]:
        with contextlib.suppress(Refusal):  # with no file that can be read, only this host is known
            return hosts_of(self.home.deployment, self.name)
        return []

    def _run_on(self, host: str, *words: str, command: Path | None = None) -> None:
        try:
            self._said += Ssh(host).run([*_WITH_STDERR, str(command or self.command), *words]).decode(errors="replace")
        except SshError as error:
            raise SshError(f"some of its daemons are on {host}, and from {os.uname().nodename} {error}") from None

    def _run(self, hosts: list[str], *words: str, command: Path | None = None) -> None:
        """Runs a command of Towline's on each host. ssh may have led to another login node than the daemons'."""
        others = [host for host in hosts if not is_local(join_address(host, 0))]
        if not hosts or others != hosts:
            argv = [str(command), *words] if command else [sys.executable, "-P", "-m", "towline", *words]
            done = subprocess.run(argv, stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="replace")
            if done.returncode:
                raise Refusal(done.stderr.replace("towline: ", "").strip())
            self._said += done.stderr
        for host in others:
            try:
                self._run_on(host, *words, command=command)
            except SshError:
                if host in self._hosts():  # any other is being replaced, and may be dead
                    raise

    def _update(self, request: requests.Update) -> requests.Updated:
        file, hosts, applied = self.home.file, self._hosts(), self._applied()
        running, is_upgrading = inspecting.running_file(self.home, self.name), self._is_stopped_for_upgrade()
        before, self._said = (running[0] if running else file).read_bytes() if file.exists() else None, ""
        self._receive(request.files)
        if applied == request.applied and not is_upgrading:
            self._run(hosts, "up")
            self._require_route(request)
            return self._updated()
        self._link_command()
        try:
            self._restart(hosts, request.applied, awaits_vote=request.awaits_vote, resumes=is_upgrading)
            self._require_route(request)
        except Refusal as refusal:  # it goes back by itself, since the connection may be lost by now
            if is_upgrading or before == file.read_bytes() or (running and self._has_lost_store_of(running[1])):
                raise
            hosts = self._hosts()
            if before is None:
                self._run(hosts, "down")
                file.unlink()
                self._note(None)
                raise
            replace_file(file, before)
            if self.name not in self.home.deployment.sites:
                self._run(hosts, "down")
                raise
            self._restart(hosts, applied or msgspec.structs.replace(request.applied, settings=None))
            raise Refusal(f"{refusal}\nIts daemons run again with their earlier settings") from None
        return self._updated()

    def _require_route(self, request: requests.Update) -> None:
        if not request.needs_route or self._updated().is_queued:
            return
        turns, give_up_s = Turns(self.home, self.name), now_s() + _ROUTE_WITHIN_S
        while (turn := turns.newest()) and turn.lacks_route:
            if now_s() > give_up_s:
                raise Refusal(
                    f"the daemons' {turn} reaches no other site's gateway. If compute nodes have no way out, add the"
                    " site with --via 'ssh HOST', or give it `via` in deployment.toml"
                )
            time.sleep(0.2)

    def _has_lost_store_of(self, before: Deployment) -> bool:
        return not all(inspecting.stores_given_up(self.home, self.name, before, self.home.deployment).values())

    def _restart(self, hosts: list[str], applied: Applied, *, awaits_vote: bool = False, resumes: bool = False) -> None:
        """Has the daemons, which have been running on `hosts`, run with the home's file."""
        home, sizes = self.home, {}
        turns, in_batch = Turns(home, self.name), is_in_batch(home.deployment, self.name)
        from_turn = self._turn() + 1 if in_batch else 0
        self._note(msgspec.structs.replace(applied, settings=None))
        if in_batch and turns.wanted.exists() and not resumes:
            chains.hand_over(turns)
        else:
            with self._sparing_standby() if in_batch else contextlib.nullcontext():
                self._run(hosts, "down")
            replicas = [each for each in services(home.deployment) if each.kind == "coordinator"]
            logs = [each.log(home) for each in replicas if each.site == self.name and awaits_vote]
            sizes = {log: log.stat().st_size if log.exists() else 0 for log in logs}
            self._run(self._hosts(), "up", *["--resume"] * resumes)
        for log, size in sizes.items():
            _await_vote(log, size)
        self._note(msgspec.structs.replace(applied, from_turn=from_turn))

    @contextlib.contextmanager
    def _sparing_standby(self) -> Iterator[None]:
        if (turns := Turns(self.home, self.name)).folder.exists():
            turns.spares_standby.touch()
        try:
            yield
        finally:
            turns.spares_standby.unlink(missing_ok=True)

    def _updated(self) -> requests.Updated:
        home, applied = self.home, self._applied()
        is_queued = is_in_batch(home.deployment, self.name) and not (
            applied and applied.settings and inspecting.is_running(home, self.name, home.deployment)
        )
        warnings = [each for each in (UNSAVED, UNCONFIRMED) if each in self._said]
        return requests.Updated(is_queued=is_queued, warnings=warnings)

    def _receive(self, files: dict[str, bytes]) -> None:
        with tempfile.TemporaryDirectory(dir=self.home.make_private("credentials")) as folder:
            for name, data in files.items():
                Path(folder, name).parent.mkdir(exist_ok=True)
                replace_file(Path(folder, name), data)
            copy_site(Home(Path(folder)), self.name, self.path)

    def _link_command(self) -> None:
        """Points the home's `towline`, which cron may run, at this release. Keeps only the one before beside it."""
        link = self.path / "towline"
        earlier = link.readlink() if link.is_symlink() else None
        if earlier != self.command:
            (draft := link.with_suffix(".new")).unlink(missing_ok=True)
            draft.symlink_to(self.command)
            draft.replace(link)
            kept = {each.parent.stem for each in (earlier, self.command) if each}
            for each in (self.path / "releases").glob("[0-9a-f]" * 12 + "." + "[0-9a-f]" * 6):
                if each.stem not in kept:
                    each.with_suffix("").unlink(missing_ok=True)
                    remove_tree(each)

    def _stop(self, request: requests.Stop) -> None:
        home, hosts = self.home, self._hosts()
        if not home.file.exists():
            return
        has_pilots = (site := home.deployment.sites.get(self.name)) and site.provider
        if request.leaves_with:
            replace_file(home.file, request.leaves_with)  # so that `down` saves the jobs that run here
            self._run(hosts, "down")
            self._note(None)
        else:
            self._link_command()  # first, or a service manager would wait with the old release, and start that
            with self._sparing_standby():
                self._run(hosts, "down", "--stay")
            for marker in supervisor.all_stay_down_markers(home):
                replace_file(marker, _FOR_UPGRADE)
        if has_pilots:
            with contextlib.suppress(QueueError, OSError):  # one that is left gets no work, and ends by itself
                asyncio.run(asyncio.wait_for(_cancel_pilots(home, self.name), _SSH_WITHIN_S))


async def _cancel_pilots(home: Home, site: str) -> None:
    provider = open_provider(home, site)
    for pilot in await provider.poll():
        if pilot.state != "ended":
            await provider.cancel(pilot.id)


def _await_vote(log: Path, offset: int) -> None:
    give_up_s = now_s() + _VOTE_WITHIN_S
    while now_s() < give_up_s:
        with contextlib.suppress(FileNotFoundError), log.open("rb") as file:
            file.seek(offset if offset <= log.stat().st_size else 0)
            if _VOTES in file.read():
                return
        time.sleep(0.2)
    raise Refusal(f"its coordinator has restarted, but does not vote: see {log}")


def main() -> None:
    site = _Site(sys.argv[1])
    os.write(sys.stdout.fileno(), requests.READY)
    with site.listeners:
        for line in sys.stdin.buffer:
            try:
                with one_change_at_a_time(site.home):
                    value = site.answer(msgspec.json.decode(line, type=requests.Request))
                reply = requests.Reply(value=msgspec.Raw(msgspec.json.encode(value)))
            except (Refusal, OSError) as error:
                reply = requests.Reply(refusal=str(error))
            sys.stdout.buffer.write(msgspec.json.encode(reply) + b"\n")
            sys.stdout.flush()


if __name__ == "__main__":
    main()
