"""No name here reaches a real name server."""

import asyncio
import math
import socket
import threading
from pathlib import Path

import pytest

from towline.net import host_names, sockets


@pytest.fixture
def names(monkeypatch):
    """`dead.test` fails, and `slow.test` is answered, only once `timed_out` is set."""

    class Names:
        asked, timed_out = [], threading.Event()

    def getaddrinfo(host, port, family=0, type=0, proto=0, flags=0):
        if flags & socket.AI_NUMERICHOST:
            return real(host, port, family, type, proto, flags)
        Names.asked.append(host)
        if host in ("dead.test", "slow.test"):
            Names.timed_out.wait()
        if host == "dead.test":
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


@pytest.mark.parametrize(("slow_s", "look_ups"), [(0, 1), (math.inf, 3)])
async def test_only_a_slow_answer_is_kept_for_the_retries(names, monkeypatch, slow_s, look_ups):
    monkeypatch.setattr(host_names, "_SLOW_S", slow_s)
    monkeypatch.setattr(host_names, "_answers", {})
    monkeypatch.setattr(host_names, "_KEPT_S", 10**6)
    names.timed_out.set()
    for port in (1, 2, 3):
        assert await host_names.look_up("slow.test", port) == (socket.AF_INET, ("127.0.0.1", port))
    assert names.asked == ["slow.test"] * look_ups
