"""No name here reaches a real name server."""

import asyncio
import socket
import threading
from pathlib import Path

import pytest

from towline.net import sockets


@pytest.fixture
def names(monkeypatch):
    """`dead.test` times out only once `timed_out` is set."""

    class Names:
        asked, timed_out = [], threading.Event()

    def getaddrinfo(host, port, family=0, type=0, proto=0, flags=0):
        if flags & socket.AI_NUMERICHOST:
            return real(host, port, family, type, proto, flags)
        Names.asked.append(host)
        if host == "dead.test":
            Names.timed_out.wait()
            raise socket.gaierror(socket.EAI_AGAIN, "no name server answers")
        return real("127.0.0.1", port, family, type, proto, flags)

    real = socket.getaddrinfo
    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
    yield Names
    Names.timed_out.set()


async def test_retries_towards_a_name_that_does_not_resolve_hold_up_no_other(names):
    dials = [asyncio.create_task(sockets.connect("dead.test:1", Path())) for _ in range(100)]
    await asyncio.sleep(0)
    for given_up in dials[:-1]:
        given_up.cancel()
    with socket.create_server(("127.0.0.1", 0)) as server:
        async with asyncio.timeout(100):
            (await sockets.connect(f"sound.test:{server.getsockname()[1]}", Path())).close()
    names.timed_out.set()
    with pytest.raises(socket.gaierror, match="no name server"):
        await dials[-1]
    assert names.asked.count("dead.test") == 1
    with pytest.raises(socket.gaierror):
        await sockets.connect("dead.test:1", Path())
    assert names.asked.count("dead.test") == 2
