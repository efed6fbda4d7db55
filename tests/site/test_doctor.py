import json
import os
import resource
import tempfile
import time
from pathlib import Path

import pytest

from tests.support.lab import site, trace, wait_until
from towline import deploy
from towline.client import Client
from towline.coordinator.leader import not_leader
from towline.doctor import examine
from towline.doctor.host import check_host
from towline.doctor.routes import check_routes
from towline.host.home import Home
from towline.net.channel import Channel
from towline.net.network import Network
from towline.protocol.deployment import StoreConfig
from towline.protocol.identity import Identity
from towline.protocol.providers import CommandConfig, LocalConfig, SlurmConfig
from towline.protocol.site import SaveWork
from towline.store.server import index


def verdicts(findings):
    return {(each.site, each.check): (each.verdict, each.text) for each in findings}


def test_it_passes_a_sound_site_and_names_what_is_broken_at_another(start_lab, monkeypatch):
    monkeypatch.setenv("PATH", "/usr/bin", prepend=":")  # that Python's mpi4py is for Open MPI
    lab = start_lab(trace(site("a"), site("b")), agents=2)
    found = json.loads(lab.towline("doctor", "b", "--json").stdout)
    assert {each["verdict"] for each in found} == {"ok"}
    assert {"storage", "agent", "test pilot", "checkpoint"} <= {each["check"] for each in found}
    assert json.loads(lab.towline("status", "--json").stdout) == []

    lab.fault("kill", daemon="gateway-b-1")
    done = lab.towline("doctor", "b", check=False)
    assert done.returncode == 1 and "fail  b: route to gateway-b-1" in done.stdout
    assert "logs/gateway-b-1.log" in done.stdout and "skip  b: test pilot" in done.stdout

    for daemon in ("gateway-a-0", "gateway-a-1", "gateway-b-0"):
        lab.fault("kill", daemon=daemon)
    done = lab.towline("doctor", check=False)
    assert done.returncode == 1 and "no gateway answers" in done.stdout and "store" not in done.stdout


def test_it_finds_storage_in_memory_and_a_missing_queue_before_any_daemon_runs(describe, monkeypatch):
    monkeypatch.setattr("towline.doctor.routes._ANSWER_WITHIN_S", 0.3)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        stores = [StoreConfig(address="unix:store", path=memory)]
        found = verdicts(examine(describe(SlurmConfig(env={"PATH": memory}), stores=stores)))
    assert found["here", "disk of store-here-0"][0] == found["", "leader"][0] == "fail"
    assert found["here", "queue"] == ("fail", "squeue is not on the agent's PATH")
    assert found["here", "settings"][0] == "warn"


def test_it_warns_of_scratch_space_and_of_a_login_nodes_limits(describe, monkeypatch, tmp_path):
    monkeypatch.setattr("towline.doctor.host.IN_MEMORY", ())
    limits = {resource.RLIMIT_CPU: (1800, 1800)}
    monkeypatch.setattr(resource, "getrlimit", lambda kind: limits.get(kind, (resource.RLIM_INFINITY,) * 2))
    (scratch := tmp_path / "scratch1").mkdir()
    home = describe(LocalConfig(), stores=[StoreConfig(address="unix:store", path=str(scratch))])
    warnings = [f"{each.text} {each.remedy}" for each in check_host(home, ["here"]) if each.verdict == "warn"]
    assert any("ulimit -t" in text for text in warnings) and any("purge" in text for text in warnings)


@pytest.mark.parametrize(
    ("nodes", "lacking"), [(900, set()), (1500, {"neighbours"}), (2000, {"neighbours", "open files"})]
)
def test_it_warns_if_the_host_has_no_room_for_the_sites_nodes(describe, monkeypatch, tmp_path, nodes, lacking):
    limits = {resource.RLIMIT_NOFILE: (1024, 4096)}
    monkeypatch.setattr(resource, "getrlimit", lambda kind: limits.get(kind, (resource.RLIM_INFINITY,) * 2))
    (tmp_path / "most").write_text("1024\n")
    monkeypatch.setattr("towline.doctor.host._MOST_NEIGHBOURS", tmp_path / "most")
    found = check_host(describe(LocalConfig(), node_limit=nodes), ["here"])
    assert {each.check for each in found} & {"neighbours", "open files"} == lacking


def test_it_fails_a_stores_path_in_which_no_index_can_be_kept(describe, monkeypatch):
    connect = index.connect

    def without_a_log(path):
        Path(f"{path}-wal").mkdir()
        return connect(path)

    home = describe(LocalConfig())
    monkeypatch.setattr(index, "connect", without_a_log)
    verdict, text = verdicts(check_host(home, ["here"]))["here", "disk of store-here-0"]
    assert verdict == "fail" and text.startswith("no index can be kept")


def test_it_shows_why_the_test_pilot_was_refused(describe, start_daemons, monkeypatch):
    monkeypatch.setattr("towline.doctor.host.IN_MEMORY", ())  # the tests' own directory may be
    home = describe(CommandConfig(submit="echo no such account >&2; exit 2", list="true", cancel="true"))
    for daemon in start_daemons(home).values():
        assert daemon.poll() is None
    wait_for_agent(home)
    verdict, text = verdicts(examine(home))["here", "test pilot"]
    assert verdict == "fail" and "no such account" in text


def test_a_users_file_need_not_list_the_store_servers_of_today(describe, start_daemons, tmp_path):
    home = describe(LocalConfig())
    deploy.export_person(home, Identity("user", "ann"), tmp_path / "ann")
    stores = home.deployment.sites["here"].stores
    stores[0].address += "-moved"
    stores.append(StoreConfig(address=f"{stores[0].address}-1", path="added"))
    home.save(home.deployment)
    deploy.initialise(home, [])
    start_daemons(home)
    (tmp_path / "ann/run").symlink_to(home.path / "run")  # where the daemons' sockets are
    wait_for_agent(home)
    wait_until(lambda: verdicts(examine(home, pilot_wait_s=0))["here", "storage"][0] == "ok")
    found = verdicts(examine(Home(tmp_path / "ann"), pilot_wait_s=0))
    assert {verdict for verdict, _ in found.values()} == {"ok"} and ("here", "route to store-here-1") in found, found


@pytest.mark.parametrize("leads", [True, False])
async def test_a_sites_own_home_is_told_whether_a_coordinator_leads(describe, monkeypatch, leads):
    def answer(*_):
        if not leads:
            raise not_leader("there is no quorum")
        return {}

    monkeypatch.setattr("towline.doctor.routes._ANSWER_WITHIN_S", 60 if leads else 2)
    home = describe(LocalConfig())
    network, address = Network(home, Identity("coordinator", "0", "here")), home.deployment.coordinators[0].address
    with await network.listen(address, lambda link: Channel(link, SaveWork, answer).wait_closed()):
        found = verdicts(await check_routes(home, Identity("agent", "0", "here"), []))
    assert ("", "leader") not in found if leads else "there is no quorum" in found["", "leader"][1]


def wait_for_agent(home):
    with Client(home.path) as client:
        wait_until(lambda: client.sites()[0].reachable and not client.sites()[0].problem)


def test_a_submission_that_fails_once_is_no_refusal(describe, start_daemons, monkeypatch, tmp_path):
    monkeypatch.setattr("towline.doctor.host.IN_MEMORY", ())

    def slow_sites(client, ask=Client.sites):
        if (sites := ask(client))[0].problem:
            time.sleep(2)  # the pilot is refused meanwhile
        return sites

    monkeypatch.setattr(Client, "sites", slow_sites)
    submit = f"mkdir {tmp_path}/tried 2> /dev/null && exit 1; sleep 1; echo no such account >&2; exit 2"
    home = describe(CommandConfig(submit=submit, list="true", cancel="true", poll_s=0.2), max_queued_pilots=1)
    start_daemons(home)
    wait_for_agent(home)
    assert "no such account" in verdicts(examine(home))["here", "test pilot"][1]


def test_its_test_data_does_not_stay_in_the_store(describe, start_daemons, monkeypatch):
    monkeypatch.setattr("towline.doctor.host.IN_MEMORY", ())
    monkeypatch.setattr("towline.doctor.routes._SEND_AT_MOST_BYTES", 1)
    start_daemons(home := describe(LocalConfig()))
    wait_for_agent(home)
    assert "MB/s to disk" in verdicts(examine(home, pilot_wait_s=0))["here", "storage"][1]
    store = home.path / home.deployment.sites["here"].stores[0].path
    assert (store / "chunks").is_dir()
    wait_until(lambda: not any(files for _, _, files in os.walk(store / "chunks")), 120)
