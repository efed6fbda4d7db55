"""A real proxy with stub ranks. Its lead, files, output and mailboxes are real, but it starts no rank and no router.

A stub rank prints one line, and never ends. Its image is one small chunk, which a restore checks.
"""

import asyncio
import os
import secrets

import msgspec

os.environ["OPENBLAS_NUM_THREADS"] = "1"

from towline.host.tasks import together
from towline.pilot.contracts import RankSetup
from towline.pilot.fabric import part
from towline.pilot.image.frozen import StoredRank, put_node_manifest
from towline.pilot.image.records import IMAGE_VERSION, NodeImages
from towline.pilot.image.restore import read_nodes
from towline.pilot.node import rank_processes
from towline.pilot.proxy.daemon import main


class StubImages:
    def __init__(self, ranks):
        self._ranks = ranks

    async def store(self, writer):
        async def put(rank):
            chunk = await writer.put(b"%d " % rank + secrets.token_bytes(1000))
            return StoredRank(rank, chunk.encode(), [chunk])

        ranks = await together(map(put, self._ranks))
        return await put_node_manifest(writer, NodeImages(version=IMAGE_VERSION, ranks={}), ranks)

    def summary(self):
        return msgspec.msgpack.encode(NodeImages(version=IMAGE_VERSION, ranks={}))

    def discard(self):
        pass


class StubProcesses:
    """Implements as much of `Ranks` as such a job needs."""

    left_behind, in_use, can_run = [], set(), True

    def __init__(self, context, *_):
        self._reader, self._ranks, self._saved = context.reader, [], None

    def rank_setup(self, rank):
        return RankSetup()

    async def spawn(self, rank, executable, argv, env, cwd, stdio):
        self._ranks.append(rank)
        os.write(stdio.stdout, b"stepping\n" * (rank == 0) + b"rank %d\n" % rank)

    async def saved_ranks(self, saved):
        self._saved = await read_nodes(self._reader, saved)
        return self._saved.manifests.keys()

    async def load(self, saved, stdio, bind):
        async def check(rank):
            chunk = self._saved.manifests[rank].decode()
            assert bytes(await self._reader.get(chunk)).startswith(b"%d " % rank)

        await together(map(check, stdio))
        self._ranks += stdio

    async def freeze(self, *, stay_parked):
        return StubImages(self._ranks)

    async def wait(self, rank):
        await asyncio.Future()

    def pids(self):
        return dict.fromkeys(self._ranks, 0)

    def families(self):
        return {}

    def leftovers(self, ranks=None):
        return []

    def _nothing(self):
        pass

    async def _at_once(self, *_):
        pass

    wait_for_first = wait
    release = forget_stored = look_for_suspended = _nothing
    park = prepare_buffers = close = _at_once


if __name__ == "__main__":
    rank_processes.Processes, part.Routing = StubProcesses, lambda *_: None
    main()
