"""Only the death of the holder's process may read as its death. Firewalls are real, in a namespace of their own."""

import asyncio
import shutil
import subprocess
import sys

import pytest
import uvloop

from towline.embedded import describe_local
from towline.host.home import Home
from towline.net import lifeline, sockets
from towline.net.network import Network
from towline.protocol.base import Endpoint
from towline.protocol.identity import Identity

AGENT, PROXY = Identity("agent", "0", "a"), Identity("proxy", "node", "a")
HOLDER = """
import asyncio, pathlib, sys
from towline.host.home import Home
from towline.net import lifeline
from towline.net.network import Network
from towline.protocol.identity import Identity

async def main():
    network = Network(Home(pathlib.Path(sys.argv[1])), Identity("proxy", "node", "a"))
    with await network.listen(sys.argv[2], lambda link: lifeline.hold(link, "one")) as listener:
        print(listener.address, flush=True)
        await asyncio.to_thread(sys.stdin.readline)
    await asyncio.sleep(600)

asyncio.run(main())
"""


def start_holder(home, address):
    holder = subprocess.Popen([sys.executable, "-c", HOLDER, home.path, address], stdin=-1, stdout=-1, text=True)
    return holder, Endpoint("a", holder.stdout.readline().strip())


async def tied(home, endpoint):
    link = await Network(home, AGENT).dial(endpoint)
    await lifeline.tie(link, "one")
    return link, asyncio.create_task(lifeline.ends_in_death(link))


@pytest.fixture
def home(tmp_path):
    return describe_local(tmp_path, ["a"])


@pytest.mark.parametrize("address", ["127.0.0.1:0", "unix:holder"])
async def test_it_outlasts_the_listener_and_ends_with_the_process(home, address):
    holder, endpoint = start_holder(home, address)
    with holder:
        try:
            assert not await lifeline.watch(Network(home, AGENT), endpoint, "another instance")
            link, ended = await tied(home, endpoint)
            print(file=holder.stdin, flush=True)
            assert not (await asyncio.wait([ended], timeout=0.5))[0]
            assert not await lifeline.watch(Network(home, AGENT), endpoint, "one")  # refused
        finally:
            holder.kill()
    assert await ended
    link.close()


async def test_a_relay_that_hangs_up_proves_nothing(home):
    async def relay(reader, writer):
        far_reader, far_writer = await asyncio.open_connection(*sockets.split_address(endpoint.address))

        async def pump(source, target):
            while data := await source.read(4096):
                target.write(data)

        pumps = [asyncio.create_task(pump(*ends)) for ends in ((reader, far_writer), (far_reader, writer))]
        await asyncio.wait(pumps, timeout=1)
        writer.close(), far_writer.close()

    holder, endpoint = start_holder(home, "127.0.0.1:0")
    with holder:
        try:
            async with await asyncio.start_server(relay, "127.0.0.1", 0) as server:
                network = Network(home, AGENT)
                network.silence_s = 2
                through = Endpoint("a", sockets.join_address(*server.sockets[0].getsockname()))
                assert not await lifeline.watch(network, through, "one")
        finally:
            holder.kill()


async def behind_a_firewall(home):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    holder, endpoint = start_holder(home, "127.0.0.1:0")
    port = sockets.split_address(endpoint.address)[1]
    try:
        link, ended = await tied(home, endpoint)
        link.sock.setsockopt(6, 4, 1)  # a keepalive each second, for the firewall to reject
        link.sock.setsockopt(6, 5, 1)
        for how in ("", "with tcp reset"):
            rules = (
                f"table inet t {{ chain c {{ type filter hook input priority 0; tcp dport {port} reject {how}; }}; }}"
            )
            subprocess.run(["nft", rules], check=True)
            assert not await lifeline.watch(Network(home, AGENT), endpoint, "one")
            assert not (await asyncio.wait([ended], timeout=1.5))[0]
            subprocess.run(["nft", "flush ruleset"], check=True)
    finally:
        holder.kill()
    assert await ended


def test_a_firewall_that_starts_to_reject_proves_nothing(home):
    alone = ["unshare", "--map-root-user", "--net"]
    rejecting = "table inet t { chain c { meta l4proto tcp reject with tcp reset; }; }"
    if not shutil.which("nft") or subprocess.run([*alone, "nft", rejecting], capture_output=True).returncode:
        pytest.skip("needs nftables in a network namespace")
    subprocess.run([*alone, sys.executable, __file__, home.path], check=True, timeout=60)


if __name__ == "__main__":
    from pathlib import Path

    uvloop.run(behind_a_firewall(Home(Path(sys.argv[1]))))
