"""`apply` with real daemons: what it refuses, and what is left when it fails or is killed. Nothing is installed."""

import contextlib
import os
import random
import shlex
import shutil
import signal
import socket
import sys

import pytest

from tests.support.command import TOWLINE, Command
from tests.support.lab import wait_until
from tests.support.local_sites import LocalSites
from towline import admin
from towline.admin import at_site, paused, rollout, service, upgrading, visit
from towline.admin.accounts import read_accounts, write_accounts
from towline.admin.requests import Applied, Inspected, Stop, Update, Updated
from towline.host import supervisor
from towline.host.home import Home
from towline.net.sockets import split_address
from towline.pilot.process import procfs
from towline.protocol.base import Refusal

pytestmark = pytest.mark.timeout(900)


@pytest.fixture
def start(tmp_path, monkeypatch):
    def install(_, site, *__):
        (folder := tmp_path / f"site-{site}").mkdir(exist_ok=True)
        command = shlex.join(["env", f"TOWLINE_HOME={folder}", sys.executable])
        (folder / "python").write_text(f'#!/bin/sh\nexec {command} "$@"\n')
        (folder / "python").chmod(0o755)
        return folder

    def start(names):
        (tmp_path / "work").mkdir()
        sites = stack.enter_context(LocalSites(Command(tmp_path / "admin", tmp_path / "work"), names))
        write_accounts(Home(sites.towline.home), dict.fromkeys(names, admin.Account()))
        apply(sites)
        return sites

    monkeypatch.setattr(visit, "install", install)
    with contextlib.ExitStack() as stack:
        yield start


def apply(sites):
    return admin.apply(sites.towline.home, tell=print)


@contextlib.contextmanager
def instead_of_steps(act):
    """`act` gets the site of each request that changes one, and a function that carries the request out."""
    ask = visit.Visit.ask

    def intercept(self, request, shape=None):
        if isinstance(request, Update | Stop):
            return act(self.site, lambda: ask(self, request, shape))
        return ask(self, request, shape)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(visit.Visit, "ask", intercept)
        yield


def fault_at(step, error):
    """A refusal comes in place of that step, and a kill just after it."""
    steps = []

    def act(site, carry_out):
        steps.append(site)
        if len(steps) != step + 1:
            return carry_out()
        if error is KeyboardInterrupt:
            carry_out()
        raise error("a fault")

    return instead_of_steps(act)


def new_store(sites, settings):
    settings["sites"]["b"]["stores"][0]["path"] = "project"


def retired_site(sites, settings):
    del settings["sites"]["b"]


def moved_coordinator(sites, settings):
    settings["coordinators"][0].update(site="c", address=sites.address())


@pytest.mark.parametrize("seed", range(3))
def test_a_fault_at_any_step_loses_nothing_and_either_file_can_be_applied_next(start, seed):
    draw, sites = random.Random(seed), start("abc")
    sites.start_jobs("b", "c")
    work, old = sites.work_so_far(), sites.text()
    with sites.editing() as settings:
        [new_store, retired_site, moved_coordinator][seed % 3](sites, settings)

    with (
        fault_at(draw.randrange(len(settings["sites"])), Refusal),
        pytest.raises(Refusal, match="taken back at all sites"),
    ):
        apply(sites)
    assert {sites.home(name).file.read_text() for name in "abc"} == {old} and all(sites.pids().values())
    with fault_at(draw.randrange(3), KeyboardInterrupt), pytest.raises(KeyboardInterrupt):
        apply(sites)

    sites.file.write_text(draw.choice([old, sites.text()]))
    names = Home(sites.towline.home).deployment.sites
    assert "not sent" not in apply(sites).values()
    assert {sites.home(name).file.read_text() for name in names} == {sites.text()}
    assert [name for name in "abc" if supervisor.running_pid(sites.home(name))] == list(names)
    assert list(read_accounts(Home(sites.towline.home))) == list(names)
    sites.finish_jobs(work)


def test_unsafe_edits_stop_nothing_and_the_remedy_works(start):
    sites = start("ab")
    sites.start_jobs()
    work, old, pids = sites.work_so_far(), sites.text(), sites.pids()

    with sites.editing() as settings:
        settings["sites"]["a"]["stores"][0]["address"] = taken = sites.address()
    with socket.create_server(split_address(taken)), pytest.raises(Refusal, match="cannot listen"):
        apply(sites)
    sites.file.write_text(old.replace('/store"', '/project"'))
    with pytest.raises(Refusal, match=r"job 1, 2.*one site at a time"):
        apply(sites)
    assert sites.pids() == pids

    sites.file.write_text(old)
    for name in "ab":
        sites.file.write_text(sites.text().replace(f'{name}/store"', f'{name}/project"'))
        apply(sites)
    sites.finish_jobs(work)


def test_a_site_that_is_gone_can_be_removed_and_the_only_store_moves_only_with_its_folder(start):
    sites = start("ab")
    sites.towline("submit", "-n", 1, "--", "echo", "result")
    sites.towline("wait", 1)
    supervisor.stop(sites.home("b"))
    supervisor.stop(home := sites.home("a"))
    with sites.editing() as settings:
        retired_site(sites, settings)
    with pytest.raises(Refusal, match=r"take it out of accounts\.toml"):
        apply(sites)
    write_accounts(Home(sites.towline.home), {"a": admin.Account()})
    apply(sites)

    sites.file.write_text(sites.text().replace("state/a/store", "project"))
    with pytest.raises(Refusal, match="leave a link"):
        apply(sites)
    (at_site := Command(home.path, sites.towline.cwd))("down", "--stay")
    home.resolve("state/a/store").symlink_to(home.resolve("state/a/store").rename(home.resolve("project")))
    at_site("up", "--resume")
    assert apply(sites) == {"a": "restarted"}
    assert sites.towline("logs", 1).stdout == "result\n"


def test_a_site_that_is_down_is_started_to_save_the_jobs_or_else_the_edit_is_refused(start):
    sites = start("ab")
    sites.start_jobs("a")
    work = sites.work_so_far()
    supervisor.stop(home := sites.home("b"))
    with sites.editing() as settings:
        settings["sites"]["a"]["agents"][0]["address"] = sites.address()
    with pytest.raises(Refusal, match=r"(?s)storage at b is out of reach.*--no-hold"):
        apply(sites)  # nothing is installed, so b lacks the command that starts it
    (home.path / "towline").unlink()
    (home.path / "towline").symlink_to(TOWLINE)
    apply(sites)
    sites.finish_jobs(work)


def test_a_store_that_has_just_gone_leaves_no_job_held(start, monkeypatch):
    sites = start("ab")
    sites.start_jobs("a")
    work, admins = sites.work_so_far(), Home(sites.towline.home)
    whole = service.look(admins)
    supervisor.stop(home := sites.home("b"))
    old = sites.text()
    with sites.editing() as settings:
        settings["sites"]["a"]["agents"][0]["address"] = sites.address()
    with monkeypatch.context() as patch, pytest.raises(Refusal, match="storage at b is out of reach"):
        patch.setattr(service, "look", lambda _: whole)  # the coordinator has not noticed yet
        apply(sites)

    sites.file.write_text(old)
    with pytest.raises(Refusal, match="recorded at one site only"):  # as when b goes after `apply` has looked
        paused.vacate(admins, admins, ["a"], print)
    with pytest.raises(Refusal, match="recorded at one site only"):
        paused.resume(admins, admins)
    (home.path / "towline").unlink()
    (home.path / "towline").symlink_to(TOWLINE)
    apply(sites)
    sites.finish_jobs(work)


def test_a_failed_store_keeps_its_site_from_restarting_and_no_other_daemon_from_starting(start):
    sites = start("ab")
    supervisor.stop(home := sites.home("b"))
    shutil.rmtree(folder := home.resolve("state/b/store"))
    folder.symlink_to(folder)  # each call below it fails
    assert "store-b-0 did not start" in Command(home.path, sites.towline.cwd)("up", status=1).stderr
    assert all((pids := sites.pids()).values())
    with sites.editing() as settings:
        settings["sites"]["b"]["node_limit"] = 2
    with pytest.raises(Refusal, match="give the store a new `path`"):
        apply(sites)
    assert sites.pids() == pids
    with sites.editing() as settings:
        new_store(sites, settings)
    assert apply(sites)["b"] == "restarted"


def test_the_coordinator_runs_on_while_a_sites_daemons_are_queued(start):
    sites = start("ab")
    pids = sites.pids()
    with sites.editing() as settings:
        settings["sites"]["b"]["node_limit"] = 2
    queued = Updated(is_queued=True, warnings=[])
    with (
        instead_of_steps(lambda site, carry_out: queued if site == "b" else carry_out()),
        pytest.raises(Refusal, match="waits in its queue"),
    ):
        apply(sites)
    assert sites.pids() == pids


def test_an_upgrade_saves_the_jobs_although_an_earlier_one_never_finished(start, monkeypatch):
    sites = start("a")
    sites.start_jobs()
    work = sites.work_so_far()
    (sites.towline.home / "upgrade.json").write_text('{"held": ["2"], "has_begun_to_stop": true}')
    monkeypatch.setattr(rollout, "release_id", lambda: "next")
    with fault_at(0, Refusal), pytest.raises(Refusal, match="not finished"):
        apply(sites)
    assert sites.job(2)["held"]
    with fault_at(0, KeyboardInterrupt), pytest.raises(KeyboardInterrupt):
        apply(sites)
    assert apply(sites) == {"a": "upgraded"}
    sites.finish_jobs(work)


def test_a_job_that_only_awaits_its_delivery_has_nothing_to_save(start):
    sites = start("a")
    sites.start_jobs()
    sites.block_a_delivery()
    sites.towline("checkpoint", 3)
    sites.towline("hold", 2, 3)
    assert sites.job(2)["held"] and sites.job(3)["state"] == "paused"


def test_a_root_stays_while_a_job_delivers_below_it(start):
    sites = start("a")
    sites.start_jobs()
    sites.block_a_delivery()
    pids = sites.pids()
    with sites.editing() as settings:
        settings["sites"]["a"]["deliver_roots"] = [str(sites.top / "other")]
    with pytest.raises(Refusal, match="such as 3, may need files that are delivered below it"):
        apply(sites)
    assert sites.pids() == pids


def test_nothing_restarts_while_a_store_that_the_coordinator_would_await_is_out_of_reach(start, monkeypatch):
    sites = start("abc")
    monkeypatch.setattr(service, "_JOIN_WITHIN_S", 1.0)
    daemons = procfs.children((pids := sites.pids())["site-c"])
    [store] = (pid for pid in daemons if b"towline.store" in procfs.read(pid, "cmdline"))
    os.kill(store, signal.SIGSTOP)
    try:
        wait_until(lambda: "c" in service.look(Home(sites.towline.home)).without_store)
        with sites.editing() as settings:
            settings["sites"]["b"]["price_per_slot_hour"] = 1
        with pytest.raises(Refusal, match="c has not joined"):
            apply(sites)
        assert sites.pids() == pids
    finally:
        os.kill(store, signal.SIGCONT)


def test_an_upgrade_goes_on_without_a_hold_once_two_of_three_replicas_have_the_new_release(monkeypatch):
    def site(release):
        applied = Applied(release, [], "")
        return Inspected(applied=applied, is_stopped_for_upgrade=release == "old", has_new_keys=False)

    upgrade, held = rollout.Rollout.__new__(rollout.Rollout), []
    upgrade._found, upgrade._is_stopped = {"a": site("new"), "b": site("new"), "c": site("old")}, True
    upgrade._found["a"].is_running = upgrade._found["b"].is_running = True
    upgrade._home = upgrade._earlier = None
    upgrade._order, upgrade._tell, upgrade._can_save_with = [], print, lambda sites: len(sites) > 1
    monkeypatch.setattr(upgrading, "hold_jobs", lambda _, __, release, ___: held.append(release))
    upgrade._hold_all_jobs()
    assert not held
    upgrade._found["a"].applied = upgrade._found["b"].applied = upgrade._found["c"].applied  # only c had been stopped
    upgrade._hold_all_jobs()
    assert held == ["old"]


def test_a_site_is_not_current_once_its_release_has_been_installed_anew(start, monkeypatch):
    home = start("a").home("a")
    monkeypatch.setenv("TOWLINE_HOME", str(home.path))
    (link := home.path / "towline").unlink()
    link.symlink_to(home.path / "releases" / "0123456789ab.000000" / "towline")
    for installation, is_current in (("000000", True), ("111111", False)):
        monkeypatch.setattr(sys, "prefix", str(home.path / "releases" / f"0123456789ab.{installation}"))
        assert bool(at_site._Site("a")._applied().settings) == is_current


def test_a_users_old_file_decides_neither_a_nodes_size_nor_a_datasets_copies(start):
    sites = start("a")
    (data := sites.top / "era5").mkdir()
    (data / "wind").write_text("westerly\n")
    sites.towline("add-user", "ann", home := sites.top / "ann")
    with sites.editing() as settings:
        settings["datasets"], settings["whole_node_cores"] = {"era5": {"a": str(data)}}, 3
        settings["sites"]["a"] |= {"slots_per_node": 4, "node_limit": 1}
    apply(sites)
    ann = Command(home, sites.towline.cwd)
    ann.script("job", f"#SBATCH --nodes=1\nmpiexec cat {data}/wind")
    assert ann("run", "--dataset", "era5", "job").stdout == "westerly\n" * 3
