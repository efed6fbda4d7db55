"""The inputs that a job takes from other jobs' outputs."""

import msgspec

from tests.support.stores import Stores
from towline.coordinator.gathering import Gathering
from towline.coordinator.state.instructions import Source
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
