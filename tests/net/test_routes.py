import asyncio
import getpass
import random

import pytest

from towline.embedded import describe_local
from towline.net import handshake, sockets
from towline.net.handshake import Request, Unreachable
from towline.net.network import Network, gateway_order
from towline.protocol.base import Endpoint
from towline.protocol.deployment import GatewayConfig
from towline.protocol.identity import Identity


async def test_a_dial_inside_a_site_needs_no_gateway(sites):
    assert await sites.round_trip(sites.network("proxy", "b")) == b"hello"
    assert sites.callers == [Identity("proxy", "node", "b")]


async def test_a_dial_between_sites_needs_gateways_and_keeps_the_callers_identity(sites):
    with pytest.raises(OSError):
        await sites.round_trip(sites.network("proxy", "a"))
    await sites.start_gateways("a", "b")
    data = random.Random(1).randbytes(30_000_000)
    assert await sites.round_trip(sites.network("proxy", "a"), data) == data
    assert sites.callers == [Identity("proxy", "node", "a")]


async def test_one_gateway_at_each_end_is_enough(sites):
    await sites.start_gateways("a", indexes=[0])
    await sites.start_gateways("b", indexes=[1])
    for via in range(2):
        assert await sites.round_trip(sites.network("proxy", "a"), via=via) == b"hello"


def test_a_gateway_on_the_same_host_is_tried_first_and_the_others_take_turns():
    gateways = [GatewayConfig(address=f"host{index}:7402") for index in range(3)]
    assert gateway_order(gateways, via=1, beside="host0:7404") == [0, 1, 2]
    assert gateway_order(gateways, via=2, beside="host1:7404") == [1, 2, 0]
    assert gateway_order(gateways, via=1, beside="node:7404") == gateway_order(gateways, 1, None) == [1, 2, 0]


@pytest.mark.parametrize(("near", "far"), [(0, 0), (0, 1), (1, 0)])
async def test_a_link_knows_if_it_passes_by_the_gateway_on_either_ends_own_host(sites, near, far):
    """To the code, a Unix address names its host before the last colon."""
    for name in "ab":
        site = sites.home.deployment.sites[name]
        site.stores[0].address = f"unix:{name}-host0:store"
        for index, gateway in enumerate(site.gateways):
            gateway.address = f"unix:{name}-host{index}:gateway"
    await sites.start_gateways("a", indexes=[near])
    await sites.start_gateways("b", indexes=[far])
    with await sites.network("store", "b").listen("unix:b-host0:store", sites.serve):
        link = await sites.network("store", "a").dial(Endpoint("b", "unix:b-host0:store"))
        link.close()
    assert link.is_roundabout == bool(near or far)


async def test_a_person_enters_by_any_gateway(sites):
    await sites.start_gateways("b", "c")
    for gateway in sites.home.deployment.sites["b"].gateways:
        gateway.entry = "unix:nowhere/door"
    assert await sites.round_trip(Network(sites.home, Identity("admin", getpass.getuser()))) == b"hello"


@pytest.mark.parametrize("closed", ["b", "ab"])
async def test_sites_that_allow_only_outbound_connections(sites, closed):
    """With both ends closed, the route has to pass the third site."""
    for name in closed:
        for gateway in sites.home.deployment.sites[name].gateways:
            gateway.public = None
    await sites.start_gateways("c", "a", "b")
    network = sites.network("proxy", "a")
    words = [b"%d" % number for number in range(30)]
    assert await asyncio.gather(*(sites.round_trip(network, word) for word in words)) == words


async def test_another_deployment_is_turned_away(sites, tmp_path):
    stranger = Network(describe_local(tmp_path / "other", ["a", "b"]), Identity("proxy", "node", "b"))
    await sites.start_gateways("b")
    door = sites.home.deployment.sites["b"].gateways[0].address
    for address, request in ((sites.echo.address, Request()), (door, Request("relay", sites.echo))):
        with pytest.raises(ConnectionError):
            await stranger.open(f"unix:{sites.home.path / address.removeprefix('unix:')}", request)
    assert sites.callers == []


async def test_a_gateway_relays_to_members_only(sites):
    heard = []

    async def outsider(reader, writer):
        heard.append(await reader.read(100_000))
        writer.write(b"HTTP/1.1 400 Bad Request\r\n\r\n")
        writer.close()

    await sites.start_gateways("a", "b")
    async with await asyncio.start_server(outsider, "127.0.0.1", 0) as server:
        target = Endpoint("b", sockets.join_address(*server.sockets[0].getsockname()))
        with pytest.raises(Unreachable, match="does not speak"):
            await sites.network("proxy", "a").dial(target)
    assert len(heard) == 1


async def test_a_daemon_of_another_role_is_not_taken_for_the_coordinator(sites):
    with pytest.raises(ConnectionError, match="turned out to be store-b-0"):
        await sites.network("proxy", "b").dial(sites.echo, role="coordinator")


async def test_every_connection_has_keys_of_its_own(sites):
    links = [await sites.network("proxy", "b").dial(sites.echo) for _ in range(5)]
    assert len({key for link in links for key in (link.send_key, link.receive_key)}) == 10
    for link in links:
        link.close()


async def test_random_bytes_never_pass_for_a_handshake(sites):
    draw, loop = random.Random(7), asyncio.get_running_loop()
    for _ in range(200):
        junk = draw.randbytes(draw.randrange(1, 600))
        with await sockets.connect(sites.echo.address, sites.home.path) as sock:
            await loop.sock_sendall(sock, draw.choice([b"", len(junk).to_bytes(2, "big")]) + junk)
    assert await sites.round_trip(sites.network("proxy", "b")) == b"hello"
    assert len(sites.callers) == 1


async def test_slow_gateways_do_not_multiply_a_burst_of_dials(sites, monkeypatch):
    answer, requests = handshake.answer, []

    async def slow_answer(sock, credential):
        await asyncio.sleep(0.6)
        caller = await answer(sock, credential)
        requests.append(caller.request.kind)
        return caller

    monkeypatch.setattr(handshake, "answer", slow_answer)
    await sites.start_gateways("a", "b", "c")
    network = sites.network("proxy", "a")
    assert await asyncio.gather(*(sites.round_trip(network) for _ in range(8))) == [b"hello"] * 8
    assert len(sites.callers) == 8
    assert requests.count("relay") <= 3 * 8  # one for each gateway on the way, and a detour has three


async def test_a_frozen_gateway_is_passed_over(sites):
    await sites.start_gateways("a", "b", indexes=[1])
    doors = [sites.home.deployment.sites[name].gateways[0].address for name in "ab"]
    with sockets.bind(doors[0], sites.home.path), sockets.bind(doors[1], sites.home.path):  # they accept, and no more
        assert await sites.round_trip(sites.network("proxy", "a"), via=0) == b"hello"
