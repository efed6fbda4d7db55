"""A revoked credential opens nothing, wherever the list has been taken."""

import asyncio
import json
import random
import shutil
from pathlib import Path

import psutil
import pytest

from tests.support.command import Command
from tests.support.lab import running_lab, site, trace, wait_until
from tests.support.sites import Echo
from towline import deploy
from towline.host.home import Home
from towline.net import credentials
from towline.net.channel import Channel
from towline.net.handshake import Revoked
from towline.net.network import Network
from towline.net.revocation import MAX_REVOKED, Revocations, decode_list, list_file, revocations_of, serials_of
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity

ANN, PROXY = Identity("user", "ann"), Identity("proxy", "node", "b")


def copy_of(home, name):
    """Another host's home, from which the same sockets are reached."""
    copy = Home(home.path.with_name(name))
    shutil.copytree(home.credentials, copy.credentials)
    shutil.copy(home.file, copy.file)
    for each in home.path.iterdir():
        if not (copy.path / each.name).exists():
            (copy.path / each.name).symlink_to(each)
    return copy


async def test_the_longest_list_passes_both_ways_in_handshakes_and_cuts_open_connections(sites):
    thief, authority, bystander = (copy_of(sites.home, name) for name in ("thief", "authority", "bystander"))
    await sites.start_gateways("a", "b")
    victim = Identity("proxy", "node", "a")
    held = Channel(await Network(thief, victim).dial(sites.echo))
    assert await held.call(Echo(data=b"x"), bytes) == b"x"
    people = [credentials.issue(authority, Identity("user", f"u{number}")) for number in range(MAX_REVOKED)]
    credentials.revoke(authority, [authority.credential(victim), *people[1:]])
    with pytest.raises(Refusal, match="at most 1,000"):
        credentials.revoke(authority, people[:1])

    assert await sites.round_trip(Network(authority, PROXY)) == b"hello"
    await asyncio.wait_for(held.wait_closed(), 5)
    with pytest.raises(Revoked):
        await Network(thief, victim).dial(sites.echo)
    assert await sites.round_trip(Network(bystander, PROXY)) == b"hello"
    assert list_file(bystander).read_bytes() == list_file(sites.home).read_bytes() == list_file(authority).read_bytes()


async def test_a_revoked_daemon_is_not_talked_to(sites):
    authority = copy_of(sites.home, "authority")
    credentials.revoke(authority, [authority.credential(Identity("store", "0", "b"))])
    with pytest.raises(ConnectionError, match="store-b-0 shows has been revoked"):
        await sites.round_trip(Network(authority, PROXY))
    assert sites.callers == []


@pytest.mark.parametrize("came_by", ["handshake", "export"])
def test_an_export_with_an_older_list_undoes_no_revocation(sites, came_by):
    def start():
        return Revocations(list_file(host), host.authority.read_bytes())

    home, host, lists = sites.home, copy_of(sites.home, "host"), []
    for name in ("bob", "ann"):
        credentials.revoke(home, [credentials.issue(home, Identity("user", name))])
        lists.append(list_file(home).read_bytes())
    if came_by == "export":
        list_file(host).write_bytes(lists[1])
    start().learn(lists[came_by == "handshake"])
    list_file(host).write_bytes(lists[0])
    assert start().is_revoked(ANN, next(serials_of(ANN))) and start().data == lists[1]


def test_only_the_authoritys_own_newest_list_is_taken(sites):
    home, draw, lists = sites.home, random.Random(5), []
    for name in ("ann", "bob"):
        credentials.revoke(home, [credentials.issue(home, Identity("user", name))])
        lists.append(list_file(home).read_bytes())
    known = revocations_of(home)
    known.learn(lists[0])
    assert (known.number, len(known.serials), list_file(home).read_bytes()) == (2, 2, lists[1])
    with pytest.raises(ValueError, match="did not sign"):
        known.learn(credentials.list_for_etcd(()))
    for _ in range(500):
        damaged = bytearray(lists[1])
        damaged[draw.randrange(len(damaged))] ^= 1 << draw.randrange(8)
        try:
            assert decode_list(bytes(damaged), home.authority.read_bytes()) == (2, known.serials)
        except ValueError:
            continue


def test_the_command_reaches_every_daemon_and_pilot_and_one_that_was_away(tmp_path):
    described = trace(site("a", wall_limit_s=600), site("b", wall_limit_s=600))
    with running_lab(tmp_path / "lab", described, outbound_only=["b"]) as lab:
        home = Home(tmp_path / "lab")
        (work := tmp_path / "work").mkdir()
        admin = Command(home.path, work)
        deploy.export_person(home, ANN, tmp_path / "ann")
        old = home.credential(ANN).read_bytes()
        admin("submit", "-n", 1, "--", "sleep", "600", TOWLINE_USER="ann")
        wait_until(lambda: json.loads(admin("status", "--json").stdout)[0]["state"] == "running")

        def knows():
            """Each machine of the lab has a home of its own."""
            wanted, found = list_file(home).read_bytes(), {}
            for process in psutil.Process(lab.pid()).children():
                words = process.as_dict(["cmdline"])["cmdline"] or []
                if "--home" in words and "towline.lab" not in words:
                    file = Home(Path(f"/proc/{process.pid}/root{home.path}"))
                    found[" ".join(words)] = list_file(file).exists() and list_file(file).read_bytes() == wanted
            return found

        assert "no credential of 'nobody'" in admin("revoke", "nobody", status=1).stderr
        lab.fault("kill", daemon="gateway-a-1")
        told = admin("revoke", "ann", status=1).stderr
        assert told.count("has not been told") == 1 and "gateway-a-1 has not" in told
        lab.heal()
        wait_until(lambda: len(knows()) > len(lab.state().daemons) and all(knows().values()))
        assert any("towline.pilot" in name for name in knows())

        home.credential(ANN).write_bytes(old)
        assert "has been revoked" in admin("status", status=1, TOWLINE_USER="ann").stderr
        home.credential(ANN).unlink()
        admin("add-user", "ann", tmp_path / "ann")
        (job,) = json.loads(admin("status", "--json", TOWLINE_USER="ann").stdout)
        assert (job["state"], len(job["incarnations"])) == ("running", 1)

        for daemon in (daemons := lab.state().daemons):
            lab.fault("kill", daemon=daemon.name)
        told = admin("revoke", "ann", status=1).stderr
        assert told.count("has not been told") == len(daemons) and "again: towline revoke" in told
        lab.heal()
        wait_until(lambda: all(daemon.listens for daemon in lab.state().daemons))
        wait_until(lambda: all(knows().values()))  # with no further command
        admin("revoke")
