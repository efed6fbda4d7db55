"""Only a node of the incarnation gets a socket to one of its ranks."""

import asyncio
import contextlib
import socket
from types import SimpleNamespace

import pytest

from tests.support.mesh import Mesh, spec_of
from towline.net import sockets
from towline.pilot.fabric import pair_dialler


@pytest.fixture
async def diallers(tmp_path):
    async with Mesh(tmp_path, spec_of(3, "sleep", "600"), [("a", [0]), ("a", [1]), ("a", [2])]) as mesh:
        yield [fabric._direct._dialler for fabric in mesh.fabrics]


async def answer_to(address, data):
    loop = asyncio.get_running_loop()
    with await sockets.connect(address, None) as sock, contextlib.suppress(ConnectionResetError):
        await loop.sock_sendall(sock, data)
        return await loop.sock_recv(sock, 100)
    return b""


async def test_a_call_needs_its_own_nodes_key_and_works_once(diallers):
    key, address = await diallers[0]._offer_of(1)

    def call(node, pair, key):
        return pair_dialler._CALL.pack(node, *pair, pair_dialler._proof(key, b"call", pair))

    wrong = [call(0, (0, 1), bytes(32)), call(2, (2, 1), key), call(0, (2, 1), key), call(0, (0, 9), key), b"\xff" * 99]
    assert [await answer_to(address, each) for each in wrong] == [b""] * 5
    assert await answer_to(address, call(0, (0, 1), key)) == pair_dialler._proof(key, b"answer", (0, 1))
    assert await answer_to(address, call(0, (0, 1), key)) == b""


async def test_a_caller_refuses_an_end_that_lacks_the_key(diallers, monkeypatch):
    await diallers[0]._offer_of(1)
    proof = pair_dialler._proof
    answers = iter([bytes(32)])  # the first is the called end's
    monkeypatch.setattr(pair_dialler, "_proof", lambda *a: (a[1] == b"answer" and next(answers, None)) or proof(*a))
    with pytest.raises(ConnectionError, match="is not the proxy of node 1"):
        await diallers[0].dial(1, (0, 1))


async def test_a_link_in_the_place_of_a_steps_folder_gets_no_socket_made_elsewhere(diallers, tmp_path, monkeypatch):
    (elsewhere := tmp_path / "elsewhere").mkdir()
    run_dir = diallers[0]._context.run_dir
    (run_dir / "linked").symlink_to(elsewhere), (run_dir / "plain").mkdir()
    link = SimpleNamespace(sock=SimpleNamespace(family=socket.AF_UNIX))
    monkeypatch.setattr(diallers[0], "_context", SimpleNamespace(run_dir=run_dir / "plain"))
    assert await sockets.listens(diallers[0]._address_beside(link), run_dir.top)
    monkeypatch.setattr(diallers[0], "_context", SimpleNamespace(run_dir=run_dir / "linked"))
    with contextlib.suppress(OSError):
        diallers[0]._address_beside(link)
    assert not list(elsewhere.iterdir())
