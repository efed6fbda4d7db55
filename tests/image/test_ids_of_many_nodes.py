"""Process ids in jobs with more nodes than free generations."""

import random
from types import SimpleNamespace

import pytest

from tests.image.node import Job
from towline.pilot.contracts import CannotCut
from towline.pilot.image.node_ids import NodeIds
from towline.pilot.image.records import NodeImages, decode
from towline.pilot.image.restore import SavedNodes, sum_of
from towline.pilot.process import pid_shares
from towline.pilot.process.pids import PidTable, Window, generations_of
from towline.protocol.levels import LEVEL


@pytest.mark.parametrize("nodes", [300, 509, 510, 1100])
async def test_like_nodes_never_give_out_the_id_of_a_live_process(monkeypatch, nodes):
    monkeypatch.setattr(Window, "publish", lambda *_: None)
    chance, saved, alive = random.Random(nodes), None, []
    launch = SimpleNamespace(nodes=range(nodes), level=LEVEL)
    for _ in range(4):
        held = generations_of(alive)
        for node in range(nodes):
            ids = NodeIds(SimpleNamespace(node=node, launch=launch, run_dir=None))
            table = ids.new_table(saved, 1000)
            await ids.close()
            alive += (given := [table.program_pid(host) for host in (1000, 30_000)])
            assert list(map(table.host_pid, given)) == [1000, 30_000]
            held |= table.generations_held
        assert len(set(alive)) == len(alive) and max(alive) < 1 << 31
        alive = chance.sample(alive, len(alive) * 9 // 10)
        saved = SavedNodes({}, table.generation, held, generations_of(alive), pid_shares.blocks_of(alive))


@pytest.fixture
async def crowded(tmp_path):
    yield (job := Job(tmp_path, node=700, nodes=2000))
    await job.close()


async def test_ids_from_a_share_name_their_processes_through_moves(crowded):
    script = """
        for turn in 1 2 3; do
            sleep 1000 & all="$all $!"; echo $! turn$turn; until [ -e go$turn ]; do sleep 0.01; done
        done
        for pid in $all; do kill $pid; wait $pid; echo $?; done 2>/dev/null
    """
    await crowded.start("sh", "-c", script)
    for turn in "123":
        await crowded.until_printed(f"turn{turn}")
        known = set(map(int, crowded.printed[0].split()[::2]))
        table = PidTable.of_process((family := crowded.processes.families()[0])[0])
        assert known <= set(map(table.program_pid, family))
        assert any(pid in ids for pid in known for ids in table.window.ranges)
        checkpoint = await crowded.cut()
        summary = decode(sum_of([await crowded.store.get_manifest(checkpoint.manifest)]), NodeImages)
        assert pid_shares.blocks_of(known) <= set(summary.blocks_alive)
        await crowded.restore(checkpoint)
        crowded.go_on(f"go{turn}")
    assert (await crowded.output()).split()[6:] == ["143"] * 3 and not crowded.broken


async def test_no_cut_counts_once_a_share_is_spent(crowded, monkeypatch):
    monkeypatch.setattr(Window, "empty", lambda pid: Window(pid, 1 << 22))
    await crowded.start("sh", "-c", "echo ready; sleep 1000")
    await crowded.until_printed("ready")
    window = PidTable.of_process(crowded.processes.pids()[0]).window
    monkeypatch.setattr(pid_shares, "newest_host_id", lambda: (window.first_host + window.share_size) % (1 << 22))
    with pytest.raises(CannotCut):
        await crowded.cut()
    assert "share of the job's process ids" in crowded.broken[0]
