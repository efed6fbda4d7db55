"""What a proxy keeps for the site's other nodes reaches no user. `test_privacy.py` shows that no job has its key."""

import contextlib
import os

import pytest

from tests.support.rig import Rig
from towline.net.channel import Channel
from towline.net.credentials import issue
from towline.net.network import Network
from towline.pilot.node import peer_connections
from towline.protocol.base import Incarnation, Refusal
from towline.protocol.gang import CHUNKS_PURPOSE, ChunkPiece, Greeting, PassChunk
from towline.protocol.identity import Identity
from towline.protocol.orders import Exited
from towline.protocol.store import JoinChains
from towline.store.api import StoreError, digest_of
from towline.store.fleet import Fleet


async def bytes_passed_to(network, node, chunk):
    pieces, greeting = [], Greeting(incarnation=Incarnation("", 0), caller=0, called=0, purpose=CHUNKS_PURPOSE)
    link = await peer_connections._greet(await network.dial(node.joins[0].info.endpoint), greeting)
    channel = Channel(link, ChunkPiece, lambda _, piece: pieces.append(bytes(piece.data)))
    with contextlib.closing(channel), contextlib.suppress(OSError, Refusal):
        await channel.call(PassChunk(chunk=chunk))
    return b"".join(pieces)


async def test_a_user_who_knows_a_chunks_name_gets_it_from_no_node_and_joins_no_chain(tmp_path):
    (inputs := tmp_path / "inputs").mkdir()
    (inputs / "private").write_bytes(data := os.urandom(2 << 20))
    rig = Rig(tmp_path)
    rig.home.deployment.sites["a"].stores[0].direct = False
    rig.home.save(rig.home.deployment)
    async with rig:
        [node] = await rig.add_nodes("a")
        await rig.launch(await rig.spec(1, "cksum", "private", inputs=inputs), [node]).report(Exited)
        issue(rig.home, Identity("user", "bea"))
        user = Network(rig.home, Identity("user", "bea"))
        assert await bytes_passed_to(rig.network, node, digest_of(data)) == data
        assert await bytes_passed_to(user, node, digest_of(data)) == b""
        fleet = Fleet(user)
        try:
            with pytest.raises(StoreError) as refusal:
                await fleet.servers("a")[0].call(JoinChains(digests=[digest_of(data)], address="unix:run/bea"), dict)
        finally:
            await fleet.close()
        assert refusal.value.code == "denied"
