"""Nothing that users submit leaves the replicas with no leader."""

import asyncio
import shutil
import threading
from types import SimpleNamespace

import pytest

from tests.coordinator.etcd.cluster import Cluster
from tests.simulation import replicas
from tests.support.scene import Scene
from towline.coordinator import replica
from towline.coordinator.control.api import Deposed
from towline.coordinator.control.checksum import RunningChecksum
from towline.coordinator.control.etcd import process
from towline.coordinator.control.etcd.client import EtcdError, Position
from towline.coordinator.control.etcd.room import keep_room
from towline.coordinator.control.etcd.salvage import ReplicaDisk
from towline.coordinator.control.etcd.writes import settled_head, write
from towline.coordinator.control.sqlite import SqliteStore
from towline.coordinator.state.tables import Tables, encode
from towline.protocol import api
from towline.protocol.base import Refusal

needs_etcd = pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not installed")
QUOTA_BYTES = 16 << 20
RECORDS = {f"job/{number}": bytes([number]) * 100_000 for number in range(60)}


@pytest.fixture(autouse=True)
def small_quota(tmp_path, monkeypatch):
    monkeypatch.setattr(process, "_QUOTA_BYTES", QUOTA_BYTES)
    yield
    for log in list(tmp_path.rglob("wal")):  # etcd sets aside 128 MB for each
        shutil.rmtree(log)


async def fill_with_a_write_half_applied(etcd):
    await etcd.retry(etcd.barrier, 60)
    head = Position(term=1, staged=len(RECORDS)).with_checksum(RunningChecksum(RECORDS))
    for number, (key, value) in enumerate(RECORDS.items()):
        assert await etcd.stage(None, number, {key: value}, 60)
    assert await etcd.advance(None, head, {}, 60)
    with pytest.raises(EtcdError, match="space exceeded"):
        while True:
            await etcd.advance(head, head, {"job/0": RECORDS["job/0"]}, 60)
    while not (await etcd.retry(etcd.size, 60)).has_alarm:
        await asyncio.sleep(0.05)


@needs_etcd
async def test_a_member_that_has_reached_its_quota_makes_room_and_goes_on(tmp_path):
    async with process.running_etcd(tmp_path, "data", None) as etcd:
        await fill_with_a_write_half_applied(etcd)
        upkeep = asyncio.create_task(keep_room(etcd, QUOTA_BYTES))
        head = await etcd.retry(lambda: settled_head(etcd), 60)
        assert await write(etcd, head, Position(term=2), {"job/0": None})
        upkeep.cancel()
        assert (await etcd.retry(etcd.contents, 60)).records.keys() == RECORDS.keys() - {"job/0"}


@needs_etcd
async def test_a_disk_that_has_reached_its_quota_is_read_out_whole(tmp_path):
    async with process.running_etcd(tmp_path, "unread", None) as etcd:
        await fill_with_a_write_half_applied(etcd)
    salvage, is_whole = await ReplicaDisk(tmp_path).retire_member()
    assert is_whole and salvage.records == RECORDS and not salvage.position.staged


def test_a_submission_that_the_records_have_no_room_for_is_refused_until_jobs_are_removed(monkeypatch):
    monkeypatch.setattr(replicas.Term, "limit_bytes", 1 << 20)
    scene = Scene(replicas=3)
    job = scene.submit()
    spec = scene.find_leader(None).state.tables.specs[job]
    with pytest.raises(Refusal, match=r"no room for these jobs.*Remove jobs"):
        scene.ask(api.Submit(key="large", specs=[spec] * 2000, uploaded_to="a"))
    scene.settle()

    tables = Tables({"note/large": encode(bytes(1 << 20))}, 1 << 20)
    with pytest.raises(Refusal, match="no room"):
        tables.require_room_for([spec])
    tables.notes.drop("large")
    tables.take_changes(0.0)
    tables.require_room_for([spec])


async def test_a_leader_can_answer_its_peers_while_it_builds_its_state(tmp_path, monkeypatch):
    def build(*_, **__):
        raise Deposed("in the loop" if threading.current_thread() is threading.main_thread() else "beside the loop")

    monkeypatch.setattr(replica, "Coordinator", build)
    control, network = SqliteStore(tmp_path), SimpleNamespace(deployment=SimpleNamespace(coordinators="abc"))
    with pytest.raises(Deposed, match="beside the loop"):
        await replica.Replica(network, control)._lead()
    await control.close()


@needs_etcd
async def test_replicas_that_each_fall_silent_with_work_as_their_term_begins_end_up_with_a_leader(tmp_path):
    cluster = Cluster(tmp_path / "home")
    try:
        await cluster.start(0, 1, 2)
        await cluster.settled()
        for _ in range(6):
            if await cluster.ask(await cluster.leader(), "work", count=5):
                return
        pytest.fail("each leader was deposed before it had done its work")
    finally:
        await cluster.close()


@needs_etcd
async def test_replicas_that_cannot_start_cold_say_whom_they_wait_for(tmp_path):
    cluster = Cluster(tmp_path / "home")
    try:
        await cluster.start(0, 1)
        async with asyncio.timeout(90):
            while "wait for coordinator-c-2, which" not in await cluster.ask(0, "awaited"):
                await asyncio.sleep(0.05)
    finally:
        await cluster.close()
