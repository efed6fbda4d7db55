"""Reads of the files that a node at another site wrote leave a slow gateway, and put up with a slow link."""

import asyncio
import json
from pathlib import Path
from types import SimpleNamespace

import pytest

from tests.support.lab import site, start_lab, trace, wait_until  # noqa: F401
from tests.support.scenario import compile_into
from towline.pilot.files.coherence import peer_channel


def test_a_job_goes_round_a_gateway_at_whose_pace_it_would_take_twelve_minutes(start_lab, tmp_path):  # noqa: F811
    shape = {"slots_per_node": 1, "node_limit": 2, "max_nodes_per_pilot": 1, "uplink_bytes_s": 1e9}
    lab = start_lab(trace(*(site(name, **shape) for name in ("east", "west"))), stores=1, gateways=2)
    command = compile_into(tmp_path / "in", "mpicc.mpich", Path(__file__).parent / "programs/coupled_by_files.c", "-w")
    [job] = json.loads(lab.towline("submit", "--json", "-n", 4, *command, cwd=tmp_path / "in").stdout)["jobs"]
    wait_until(lambda: "begun" in lab.towline("ls", job, check=False).stdout)
    lab.fault("slow_gateway", site="east", factor=0.001)
    lab.towline("wait", job, "--timeout", "180s", timeout_s=250)


class Route:
    """Stands in for a channel. It answers one request at a time, each with its gateway's number."""

    def __init__(self, gateway, answer_s):
        self._gateway, self._answer_s = gateway, answer_s
        self._turn, self._closed, self.is_open = asyncio.Lock(), asyncio.Event(), True

    async def call(self, *_):
        async with self._turn:
            try:
                async with asyncio.timeout(self._answer_s):
                    await self._closed.wait()
            except TimeoutError:
                return self._gateway
            raise ConnectionError

    def close(self):
        self.is_open = False
        self._closed.set()


@pytest.fixture
def connect(monkeypatch):
    def connect(*answer_s):
        async def dial(_node, _purpose, via):
            routes.append(Route(gateway := via % len(answer_s), answer_s[gateway]))
            return routes[-1]

        routes = []
        context = SimpleNamespace(peers=SimpleNamespace(dial=dial), node=0)
        return peer_channel.PeerChannel(context, 0, "test"), routes

    monkeypatch.setattr(peer_channel, "Channel", lambda route: route)
    monkeypatch.setattr(peer_channel, "_has_other_gateway", lambda *_: True)
    monkeypatch.setattr(peer_channel, "_LEAST_PATIENCE_S", 0.02)
    return connect


async def test_all_waiting_reads_follow_the_one_that_found_a_better_gateway(connect):
    channel, routes = connect(3600, 0.001)
    assert await asyncio.gather(*(channel.call(None, None) for _ in range(5))) == [1] * 5
    channel.close()
    await asyncio.sleep(0)
    assert not any(route.is_open for route in routes)


async def test_a_link_that_is_slow_through_every_gateway_is_seldom_tried_again(connect):
    channel, routes = connect(0.1, 0.1)
    for _ in range(20):
        await channel.call(None, None)
    await asyncio.sleep(0)
    assert len(routes) <= 10 and sum(route.is_open for route in routes) == 1
