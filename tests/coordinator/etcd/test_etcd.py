import asyncio
import contextlib
import functools
import itertools
import os
import random
import re
import shutil
import socket
import ssl
import subprocess
import sys
import time

import psutil
import pytest
from cryptography import x509

from tests.coordinator.etcd.cluster import Cluster
from towline.coordinator.control.api import MAX_COMMIT_BYTES, MAX_COMMIT_KEYS
from towline.coordinator.control.etcd.client import EtcdError, Position
from towline.coordinator.control.etcd.member import choose_founder
from towline.coordinator.control.etcd.peers import MemberStatus
from towline.coordinator.control.etcd.process import running_etcd
from towline.coordinator.control.standing import Standing
from towline.net import credentials
from towline.net.handshake import Request
from towline.net.network import Network
from towline.net.sockets import split_address
from towline.protocol.identity import Identity

pytestmark = pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not installed")


@pytest.fixture
async def cluster(tmp_path):
    cluster = Cluster(tmp_path / "home")
    try:
        await cluster.start(0, 1, 2)
        await cluster.settled()
        yield cluster
    finally:
        await cluster.close()
    assert all("Traceback" not in log.read_text() for log in cluster.home.path.glob("*.log"))
    for log in list(tmp_path.rglob("wal")):  # etcd sets aside 128 MB for each
        shutil.rmtree(log)


async def test_a_new_leader_has_every_write_even_of_the_largest_commit(cluster):
    first = await cluster.insist("commit", changes={"kept": "1", "gone": "2"})
    await cluster.insist("commit", changes={"gone": None})
    size = MAX_COMMIT_BYTES // MAX_COMMIT_KEYS - 16
    await cluster.insist("fill", count=MAX_COMMIT_KEYS, size=size)
    expected = {"kept": "1"} | {f"bulk/{number}": size for number in range(MAX_COMMIT_KEYS)}
    await cluster.kill(old := await cluster.leader())
    assert await cluster.insist("confirm") > first
    assert await cluster.insist("load") == expected
    await cluster.start(old)
    await cluster.settled()
    await cluster.kill(0, 1, 2)
    await cluster.start(0, 1, 2)
    assert await cluster.insist("load") == expected


@pytest.mark.parametrize("cold", [False, True])
async def test_a_large_commit_that_is_broken_off_is_all_or_nothing(cluster, cold):
    for size, delay_s in [(500, 0.2), (501, 0.6), (502, 1.0)]:
        leader = await cluster.settled()
        commit = asyncio.create_task(cluster.ask(leader, "fill", count=40_000, size=size))
        await asyncio.sleep(delay_s)
        await cluster.kill(*(victims := range(3) if cold else [leader]))
        acknowledged = await commit
        await cluster.start(*victims)
        records = await cluster.insist("load")
        assert (len(records), len(set(records.values()))) in [(0, 0), (40_000, 1)]
        assert not acknowledged or records["bulk/0"] == size


@pytest.mark.parametrize("with_etcd", [True, False])
async def test_a_leader_that_thaws_commits_nothing_in_its_old_term(cluster, with_etcd):
    old = await cluster.leader()
    cluster.pause(old, with_etcd)
    late = asyncio.create_task(cluster.ask(old, "commit", changes={"key": "old"}))
    await cluster.insist("commit", changes={"key": "new"})
    cluster.resume(old)
    assert await late is None
    assert await cluster.insist("load") == {"key": "new"}


@pytest.mark.parametrize("disk", ["empty", "older", "damaged"])
async def test_a_forgetful_member_and_a_lagging_one_make_no_quorum(cluster, disk, tmp_path):
    """Plain etcd elects a leader here, and loses all ten writes."""
    leader = await cluster.leader()
    forgetful, lagging = {0, 1, 2} - {leader}
    older = cluster.copy_disk(forgetful, tmp_path / "older")
    cluster.pause(lagging)
    written = {f"write/{number}": "acknowledged" for number in range(10)}
    await cluster.insist("fill", count=20, size=1 << 20)  # more than the frozen member's sockets take
    for key, value in written.items():
        await cluster.insist("commit", changes={key: value})
    await cluster.kill(leader, forgetful)
    cluster.replace_disk(forgetful, None if disk == "empty" else older)
    for file in cluster.disk(forgetful).rglob("*.wal") if disk == "damaged" else ():
        file.write_bytes(b"rubbish" * 1000)
    cluster.resume(lagging)
    await cluster.start(forgetful)
    for _ in range(25):
        assert [await cluster.ask(index, "confirm") for index in (forgetful, lagging)] == [None, None]
        await asyncio.sleep(0.2)
    await cluster.start(leader)
    assert (await cluster.insist("load")).items() >= written.items()


async def test_a_cold_start_without_the_leaders_disk_keeps_its_last_write(cluster):
    for number in range(2):
        leader = await cluster.settled()
        term = await cluster.insist("commit", changes={str(number): "last"})
        await cluster.kill(0, 1, 2)
        cluster.replace_disk(leader)
        await cluster.start(0, 1, 2)
        assert (await cluster.insist("load"))[str(number)] == "last"
        assert await cluster.insist("confirm") > term


async def test_with_one_replica_gone_the_other_two_restart_with_every_write(cluster, tmp_path):
    older = cluster.copy_disk(1, tmp_path / "older")
    await cluster.kill(2)
    written = {}
    for victims, disk in [([1], "same"), ([1], older), ([0, 1], "same"), ([0, 1], None)]:
        await cluster.paired()
        written[str(len(written))] = "yes"
        await cluster.insist("commit", changes=written)
        await cluster.kill(*victims)
        if disk != "same":
            cluster.replace_disk(1, disk)
        await cluster.start(*victims)
        assert await cluster.insist("load") == written
    await cluster.start(2)
    await cluster.settled()
    await cluster.kill(0)
    assert await cluster.insist("load") == written


async def test_one_of_a_pair_may_stop_twice_running_while_the_third_is_silent(cluster):
    await cluster.kill(2)
    await cluster.paired()
    silent = await asyncio.start_server(  # its host takes connections, so it gets the whole of `patience_s`
        lambda *_: None, *split_address(cluster.home.deployment.coordinators[2].etcd_client)
    )
    async with silent:
        for number in range(3):
            await cluster.insist("commit", changes={"key": str(number)})
            await cluster.kill(1)
            await cluster.start(1)
        assert await cluster.insist("load") == {"key": "2"}


async def test_a_replica_that_has_moved_joins_and_stays_while_the_others_have_the_old_file(cluster, tmp_path):
    old, moved = cluster.home.deployment.coordinators[2], tmp_path / "moved"
    await cluster.kill(2)
    await cluster.paired()
    await cluster.insist("commit", changes={"key": "kept"})
    shutil.copytree(cluster.home.path, moved, ignore=shutil.ignore_patterns(*(cluster.disk(n).name for n in range(3))))
    text = cluster.home.file.read_text()
    host, _ = split_address(old.etcd_peer)
    with contextlib.ExitStack() as stack:
        for address in old.etcd_peer, old.etcd_client:
            stack.enter_context(socket.create_server(split_address(address)))
        for address in old.etcd_peer, old.etcd_client:
            port = stack.enter_context(socket.create_server((host, 0))).getsockname()[1]
            text = text.replace(f'"{address}"', f'"{host}:{port}"')
    (moved / cluster.home.file.name).write_text(text)
    with socket.create_server(split_address(old.etcd_peer)):  # the new host cannot listen at the old one's address
        await cluster.start(2, home=moved)
        await cluster.settled()
        for _ in range(30):  # the others would remove it within 0.2 s
            assert [await cluster.ask(index, "paired") for index in range(3)] == [False] * 3
            await asyncio.sleep(0.05)
        await cluster.kill(0)
        assert await cluster.insist("load") == {"key": "kept"}


def database_of(cluster, index):
    return cluster.disk(index) / "etcd/member/member/snap/db"


async def until_in_databases(cluster, text):
    """etcd writes its database some time after its log, and only then the page that points to what is new."""
    async with asyncio.timeout(90):
        while not all(text in database_of(cluster, index).read_bytes() for index in range(3)):
            await asyncio.sleep(0.05)
    await asyncio.sleep(1)


def flip_in_database(cluster, index, text):
    """In the member's database, which has no checksums of its own."""
    with database_of(cluster, index).open("r+b") as file:
        places = [match.start() for match in re.finditer(text, file.read())]
        assert places
        for place in places:
            file.seek(place)
            file.write(bytes([text[0] ^ 1]))


@pytest.mark.parametrize("victim", range(3))
async def test_a_replica_with_a_flipped_bit_never_founds_the_cluster(cluster, victim):
    await cluster.insist("commit", changes={"output": "true hash"})
    await until_in_databases(cluster, b"true hash")
    await cluster.kill(0, 1, 2)
    flip_in_database(cluster, victim, b"true hash")
    await cluster.start(0, 1, 2)
    await cluster.settled()
    assert await cluster.insist("load") == {"output": "true hash"}
    assert "do not match their checksum" in (cluster.home.path / f"replica-{victim}.log").read_text()


async def test_a_joiner_whose_quorum_is_lost_takes_part_in_the_cold_start(cluster):
    def joining_etcd():
        with contextlib.suppress(psutil.Error):
            return [each for each in cluster.family(joiner) if "--initial-cluster-state=existing" in each.cmdline()]

    await cluster.insist("commit", changes={"key": "kept"})
    joiner, other = {0, 1, 2} - {await cluster.settled()}
    await cluster.kill(joiner)
    await cluster.start(joiner)
    async with asyncio.timeout(90):
        while not (found := joining_etcd()):
            await asyncio.sleep(0.005)
    found[0].suspend()
    await cluster.kill(other)
    await cluster.start(other)
    await cluster.settled()
    assert await cluster.insist("load") == {"key": "kept"}


async def test_a_running_member_with_a_flipped_bit_passes_it_to_nobody(cluster):
    await cluster.insist("commit", changes={"output": "true hash"})
    await until_in_databases(cluster, b"true hash")
    leader = await cluster.settled()
    flip_in_database(cluster, leader, b"true hash")
    for index in [*({0, 1, 2} - {leader}), leader]:
        await cluster.kill(index)
        await cluster.start(index)
        await cluster.settled()
        assert await cluster.insist("load") == {"output": "true hash"}


async def test_an_older_disk_that_says_they_were_a_pair_is_not_believed(cluster, tmp_path):
    await cluster.kill(2)
    await cluster.paired()
    await cluster.insist("commit", changes={"first": "yes"})
    older = cluster.copy_disk(0, tmp_path / "older")
    await cluster.start(2)
    await cluster.settled()
    await cluster.kill(1)
    await cluster.insist("commit", changes={"second": "yes"})
    await cluster.kill(0, 2)
    cluster.replace_disk(0, older)
    await cluster.start(0, 1)
    for _ in range(30):
        assert [await cluster.ask(index, "confirm") for index in (0, 1)] == [None, None]
        await asyncio.sleep(0.2)
    await cluster.start(2)
    assert await cluster.insist("load") == {"first": "yes", "second": "yes"}


async def test_true_disks_that_come_back_one_by_one_replace_records_that_have_halted(cluster, tmp_path):
    await cluster.insist("meta", changes={"next_job": 2, "id": "real"})
    await cluster.insist("commit", changes={"job": "1"})
    await cluster.kill(0, 1, 2)
    for index in range(3):
        cluster.disk(index).rename(tmp_path / f"true-{index}")
    await cluster.start(0, 1, 2)
    await cluster.insist("meta", changes={"behind": "a store belongs to other records", "lost_id": "real"})
    for _ in range(2):  # which gains them terms
        await cluster.kill(leader := await cluster.settled())
        await cluster.start(leader)
    await cluster.settled()
    halted_term = await cluster.insist("confirm")
    for index in (2, 1):
        await cluster.kill(index)
        shutil.rmtree(cluster.disk(index))
        (tmp_path / f"true-{index}").rename(cluster.disk(index))
        await cluster.start(index)
        async with asyncio.timeout(90):
            while index == 2 and "it does not join" not in (cluster.home.path / "replica-2.log").read_text():
                assert not await cluster.ask(2, "votes")
                await asyncio.sleep(0.1)
    await cluster.settled()
    assert (await cluster.insist("load"))["job"] == "1" and await cluster.insist("confirm") > halted_term


async def etcds_answer(cluster, identity):
    context = ssl.create_default_context(cafile=cluster.home.authority)
    context.load_cert_chain(cluster.home.credential(identity))
    address = split_address(cluster.home.deployment.coordinators[0].etcd_peer)
    try:
        reader, writer = await asyncio.open_connection(*address, ssl=context)
        writer.write(b"GET /members HTTP/1.0\r\n\r\n")
        return await reader.read()
    except OSError:
        return b""


async def test_etcd_refuses_a_former_replica_whose_serial_number_the_authority_never_had(cluster):
    home, third = cluster.home, Identity("coordinator", "2", "c")
    await cluster.kill(2)
    credentials.issue(home, third, ["127.0.0.1"], x509.random_serial_number())  # as `7f5d46f` issued them
    await cluster.start(2)
    await cluster.settled()
    assert b"peerURLs" in await etcds_answer(cluster, third)
    await cluster.kill(2)
    await cluster.paired()
    await cluster.kill(0)  # so that it must have kept the number on its disk
    credentials.revoke(home, [], unheld=[third])
    await cluster.start(0)
    await cluster.settled()
    assert b"peerURLs" in await etcds_answer(cluster, Identity("coordinator", "1", "b"))
    assert await etcds_answer(cluster, third) == b""


async def test_only_a_coordinators_certificate_reaches_etcd(cluster):
    answer = functools.partial(etcds_answer, cluster)
    assert b"peerURLs" in await answer(Identity("coordinator", "1", "b"))
    assert await answer(Identity("proxy", "node", "a")) == b""
    assert await answer(Identity("admin", "admin")) == b""

    stolen, third = cluster.home.path / "stolen", Identity("coordinator", "2", "c")
    shutil.copy(cluster.home.credential(third), stolen)
    credentials.revoke(cluster.home, [cluster.home.credential(third)])
    shutil.copy(stolen, cluster.home.credential(third))
    address = cluster.home.deployment.coordinators[0].etcd_client
    (await Network(cluster.home, Identity("admin", "admin")).open(address, Request())).close()
    assert await answer(third) == b""
    assert b"peerURLs" in await answer(Identity("coordinator", "1", "b"))


def test_a_cold_start_needs_everyone_and_enough_readable_disks():
    def waiting(term, readable=True):
        return MemberStatus(state="waiting", position=Position(term), readable=readable)

    def founder(*statuses):
        return choose_founder(dict(enumerate(statuses)))

    assert founder(waiting(0), waiting(0), waiting(0)) == 0
    assert founder(waiting(0), waiting(3), waiting(4)) == 2
    assert founder(waiting(0, False), waiting(3), waiting(3)) == 1
    assert founder(waiting(0, False), waiting(0), waiting(3)) is None
    assert founder(waiting(0, False), waiting(0, False), waiting(3)) is None
    assert founder(None, waiting(3), waiting(3)) is None
    assert founder(MemberStatus(state="voting"), waiting(3), waiting(3)) is None


def test_halted_records_give_way_only_to_the_deployments_own_that_have_got_further():
    def founder(standing, halted=True):
        ours = Standing(progress=(2, 10), id="real", is_halted=halted, related_ids=["real"])
        disks = [(Position(9), ours), (Position(3), standing), (Position(), None)]
        return choose_founder(
            {i: MemberStatus(state="waiting", position=p, standing=s) for i, (p, s) in enumerate(disks)}
        )

    assert founder(Standing(progress=(2, 11), id="real")) == 1
    assert founder(Standing(progress=(2, 11), id="real"), halted=False) == 0
    assert founder(Standing(progress=(2, 10), id="real")) == 0
    assert founder(Standing(progress=(9, 99), id="other")) == 0


def test_two_start_cold_only_if_one_bad_disk_cannot_have_made_them_a_pair():
    def founder(first, second, third=None):
        return choose_founder(
            {0: MemberStatus(state="waiting", **first), 1: MemberStatus(state="waiting", **second), 2: third}
        )

    claims, plain = {"position": Position(4), "partner": 1}, {"position": Position(3)}
    assert founder(claims, {"position": Position(5), "partner": 0}) == 1
    assert founder(claims, {}) == founder(claims, plain | {"readable": False}) == 0
    assert founder(claims | {"is_firsthand": True}, plain) == 0
    assert founder(claims, plain) is None
    assert founder(claims | {"partner": 2, "is_firsthand": True}, {}) is None
    assert founder(claims | {"readable": False}, {}) is None
    assert founder(claims, {}, MemberStatus(state="voting")) is None


async def churn(cluster, seed, faults, tmp_path):
    """Random faults under constant writes. A second disk is lost only after the cluster has healed."""
    rng, acknowledged, terms = random.Random(seed), {}, []

    async def keep_writing(index):
        for number in itertools.count():
            key = f"{index}/{number}"
            if term := await cluster.ask(index, "commit", changes={key: "yes"}):
                acknowledged[key] = "yes"
                terms.append((term, index))
            await asyncio.sleep(0.002 if term else 0.05)

    writers = [asyncio.create_task(keep_writing(index)) for index in range(3)]
    for step in range(faults):
        await cluster.settled()
        forgetful = rng.randrange(3)
        older = cluster.copy_disk(forgetful, tmp_path / f"older-{step}")
        for _ in range(3):
            await asyncio.sleep(rng.uniform(0, 2))
            victims = rng.sample(range(3), rng.choice([1, 1, 2, 3]))
            if rng.random() < 0.25:
                cluster.pause(victims[0])
                await asyncio.sleep(rng.uniform(0, 3))
                cluster.resume(victims[0])
                continue
            await cluster.kill(*victims)
            if forgetful in victims:
                cluster.replace_disk(forgetful, rng.choice([None, older]))
            await cluster.start(*victims)
        before = dict(acknowledged)
        assert (await cluster.insist("load")).items() >= before.items()
        shutil.rmtree(older)
    await cluster.kill(0, 1, 2)
    for writer in writers:
        writer.cancel()
    assert len(set(terms)) == len(dict(terms)), "two replicas committed in one term"
    assert all("cannot read" not in log.read_text() for log in cluster.home.path.glob("*.log"))
    return len(acknowledged)


async def churn_with_absences(cluster, seed, faults, tmp_path):
    """Replicas stay away while others come and go. Whenever any leads, it must have every write."""
    rng, acknowledged, forgetful = random.Random(seed), {}, seed % 3
    olders = [None]
    for step in range(faults):
        index = rng.randrange(3)
        if index in cluster.processes and rng.random() < 0.6:
            if index == forgetful:
                olders.append(cluster.copy_disk(index, tmp_path / f"older-{step}"))
            await cluster.kill(index)
        elif index not in cluster.processes:
            if index == forgetful and rng.random() < 0.7:
                cluster.replace_disk(index, rng.choice(olders))
            await cluster.start(index)
        for number in range(rng.choice([2, 20, 40])):
            await asyncio.sleep(0.1)
            for index in list(cluster.processes):
                if (records := await cluster.ask(index, "load")) is not None:
                    assert records.items() >= acknowledged.items()
                    if await cluster.ask(index, "commit", changes={f"{step}/{number}": "yes"}):
                        acknowledged[f"{step}/{number}"] = "yes"
    await cluster.start(*{0, 1, 2} - set(cluster.processes))
    assert (await cluster.insist("load")).items() >= acknowledged.items()
    return len(acknowledged)


async def test_no_write_is_lost_while_replicas_stay_away(cluster, tmp_path):
    await churn_with_absences(cluster, 1, 12, tmp_path)


async def test_no_acknowledged_write_is_lost_under_random_faults(cluster, tmp_path):
    assert await churn(cluster, 1, 4, tmp_path) > 0


@pytest.mark.parametrize("offset_s", [-3600, 3600])
async def test_calls_to_etcd_do_not_depend_on_the_wall_clock(tmp_path, monkeypatch, offset_s):
    real = time.time
    monkeypatch.setattr(time, "time", lambda: real() + offset_s)
    of_earlier_tests = set(psutil.Process().children())
    async with running_etcd(tmp_path, "data", None) as etcd, asyncio.timeout(90):
        assert await etcd.retry(etcd.barrier, 60)
        (process,) = set(psutil.Process().children()) - of_earlier_tests
        process.suspend()
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WNOWAIT)  # its threads stop one by one
        with pytest.raises(EtcdError):
            await etcd.head()


@pytest.fixture
def newer_etcd(monkeypatch):
    """Debian 13's, which scripts/setup unpacks."""
    monkeypatch.setenv("PATH", f"{sys.prefix}/debian-13/etcd/bin", prepend=":")
    assert b"Version: 3.4" not in subprocess.check_output(["etcd", "--version"])


async def test_the_replicas_keep_their_records_when_etcd_is_upgraded(cluster, request):
    await cluster.insist("commit", changes={"old": "1"})
    request.getfixturevalue("newer_etcd")
    for index in range(3):
        await cluster.kill(index)
        await cluster.start(index)
        await cluster.settled()
    await cluster.insist("commit", changes={"new": "2"})
    await cluster.kill(0, 1, 2)
    await cluster.start(0, 1, 2)
    assert await cluster.insist("load") == {"old": "1", "new": "2"}


async def test_etcd_runs_within_a_login_nodes_limit_on_address_space(tmp_path):
    script = f"""
import asyncio, pathlib, resource
from towline.coordinator.control.etcd.process import running_etcd
resource.setrlimit(resource.RLIMIT_AS, (2 << 30, 2 << 30))
async def main():
    async with running_etcd(pathlib.Path({str(tmp_path)!r}), "data", None) as etcd:
        print(await etcd.retry(etcd.barrier, 60))
asyncio.run(main())
"""
    process = await asyncio.create_subprocess_exec(sys.executable, "-c", script, stdout=asyncio.subprocess.PIPE)
    assert (await process.communicate())[0] == b"True\n"
