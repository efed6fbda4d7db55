"""Starts the proxy of one node."""

import argparse
import asyncio
import contextlib
import gc
import os
import signal
import socket
import sys
from pathlib import Path

import uvloop

from towline.host.clock import now_s
from towline.host.cpu import can_mask_cpuid, cpu_flags
from towline.host.daemon import raise_file_limit
from towline.host.home import Home
from towline.host.log import log_to_stderr
from towline.net.network import Network
from towline.net.sockets import UNIX, join_address, split_address
from towline.pilot.directories import MEMORY_PATH, HeldDirectory
from towline.pilot.head_start import HeadStart
from towline.pilot.proxy import Proxy
from towline.pilot.station import Station
from towline.pilot.switchboard import Switchboard
from towline.protocol.base import Endpoint, Refusal
from towline.protocol.deployment import SiteConfig
from towline.protocol.identity import Identity
from towline.protocol.levels import LEVEL
from towline.protocol.site import UNMASKED, NodeInfo
from towline.store.client import StoreClient


def _process_started_s() -> float:
    """On the clock of `now_s`. Imports from a shared file system can take long, and the wall limit counts them."""
    ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19])
    return min(ticks / os.sysconf("SC_CLK_TCK"), now_s())


def _listen_address(site: SiteConfig, host: str | None, memory_dir: Path) -> str:
    """By default, this node's address on the network that leads to its agent."""
    agent = site.agents[0].address
    if host is None and agent.startswith(UNIX):
        return f"{UNIX}{memory_dir / 'proxy'}"
    if host is None:
        family, kind, _, _, target = socket.getaddrinfo(*split_address(agent), type=socket.SOCK_DGRAM)[0]
        with socket.socket(family, kind) as probe:
            probe.connect(target)  # only chooses a route; nothing is sent
            host = probe.getsockname()[0]
    return join_address(str(host), 0)


async def serve(args: argparse.Namespace) -> None:
    home = Home(args.home)
    site = home.deployment.sites.get(args.site)
    if site is None or not site.agents:
        raise Refusal(f"{home.file} has no site {args.site} with an agent")
    network = Network(home, Identity("proxy", "node", args.site))
    async with contextlib.AsyncExitStack() as stack:
        held = []
        for parent in (MEMORY_PATH, home.resolve(os.path.expandvars(site.node_path))):
            held.append(directory := HeldDirectory(parent))
            stack.callback(directory.remove)
        store = StoreClient(network)
        stack.push_async_callback(store.close)
        slots = args.slots or site.slots_per_node
        memory_bytes = site.memory_per_node_bytes or os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
        head_start = HeadStart(store, memory_bytes)
        stack.push_async_callback(head_start.close)
        station = Station(
            home, slots, held[0].path, held[1].path, Switchboard(network, head_start.serve), store, head_start
        )
        station.cache_dir.mkdir()
        proxy = Proxy(network, station, args.pilot, args.node, _process_started_s())
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGTERM, proxy.warn, site.kill_after_term_s)
        loop.add_signal_handler(signal.SIGUSR1, proxy.warn, site.notice_s)
        loop.add_signal_handler(signal.SIGINT, proxy.end, "it was interrupted")
        address = _listen_address(site, args.listen, station.memory_dir)
        listener = stack.enter_context(await network.listen(address, proxy.answer))
        for directory in held:
            loop.run_in_executor(None, directory.sweep)
        endpoint = Endpoint(args.site, listener.address)
        flags = cpu_flags() + [UNMASKED] * (not can_mask_cpuid())
        info = NodeInfo(endpoint=endpoint, slots=slots, memory_bytes=memory_bytes, cpu_flags=flags, level=LEVEL)
        await proxy.run(info)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m towline.pilot", description=__doc__)
    parser.add_argument("--home", type=Path, required=True)
    parser.add_argument("--site", required=True)
    parser.add_argument("--pilot", required=True)
    parser.add_argument("--node", type=int, default=0, help="this node's index within the pilot")
    parser.add_argument("--listen", metavar="HOST", help="the address by which the site's other hosts reach this node")
    parser.add_argument("--slots", type=int, help="default: the site's slots_per_node")
    args = parser.parse_args()
    log_to_stderr()
    raise_file_limit()
    gc.freeze()  # the collection after each incarnation then has little to walk
    try:
        uvloop.run(serve(args))
    except (Refusal, OSError) as error:
        sys.exit(f"towline: {error}")
