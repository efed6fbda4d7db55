"""The inputs that a job takes from other jobs' outputs."""

import asyncio
from types import SimpleNamespace

import msgspec

from tests.support.stores import Stores
from towline.chains.tree_history import Run
from towline.coordinator import gathering as module
from towline.coordinator.gathering import Gathering
from towline.coordinator.state.instructions import Followed, GatherInputs, Source
from towline.protocol.jobs import Stored
from towline.protocol.snapshot import Snapshot
from towline.protocol.store import Hold
from towline.store.tree import Directory, Tree, put_tree


async def test_one_output_is_read_with_the_inputs_of_the_job_that_gives_it(tmp_path):
    async with Stores(tmp_path, sites="a", servers=1) as stores:
        client = stores.client("a")
        writer = client.writer("a", Hold("1", 1, 1))
        empty, other = await put_tree(writer, Tree([])), await put_tree(writer, Tree([Directory(b"d", 0o755, 0)]))
        output = await writer.put_manifest(msgspec.msgpack.encode(Snapshot(version=1, files=empty, output=[])))
        await writer.sync()
        gathering = Gathering(None, None)
        for root, sites, entries in [(other, [], 0), (other, ["a"], 1), (empty, ["a"], 0)]:
            source = Source("1", Stored(root=output, sites=["a"]), "*", ".", Stored(root=root, sites=sites))
            assert len((await gathering._output(client, source)).inputs.entries) == entries


async def test_an_array_reads_each_giver_once_and_holds_up_no_other_submission(tmp_path, monkeypatch):
    async with Stores(tmp_path, sites="a", servers=1) as stores:
        writer = (client := stores.client("a")).writer("a", Hold("1", 1, 1))
        empty = Stored(root=await put_tree(writer, Tree([])), sites=["a"])
        await writer.sync()
        reads, read, answers = [], module._read_followed, asyncio.Queue()
        monkeypatch.setattr(module, "_read_followed", lambda *given: reads.append(given) or read(*given))
        monkeypatch.setattr(module, "StoreClient", lambda _: client)
        monkeypatch.setattr(module, "_JOBS_AT_ONCE", 1)
        state = SimpleNamespace(gathered=lambda job, _, result: answers.put_nowait((job, result)))
        gathering = Gathering(None, SimpleNamespace(apply=lambda change: change(state), give_up=answers.put_nowait))
        for job, submission in enumerate([*["array"] * 30, "other"]):
            followed = [Followed(Run(giver, 0, 0), empty, None) for giver in range(1, 21)] * (submission == "array")
            order = GatherInputs(job, str(job), f"h{job}", empty, [], ["a"], followed=followed, submission=submission)
            gathering.carry_out(order)
        results = dict([await answers.get() for _ in range(31)])
        assert all(isinstance(each, Stored) for each in results.values())
        assert len(reads) == 20 and list(results).index("30") < 3
