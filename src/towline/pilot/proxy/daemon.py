"""Starts the proxy of one node."""

import argparse
import asyncio
import contextlib
import gc
import itertools
import os
import signal
import socket
import sys
import threading
from pathlib import Path

import uvloop

from towline.host.clock import now_s
from towline.host.cpu import can_mask_cpuid, cpu_flags
from towline.host.daemon import exit_now, raise_file_limit
from towline.host.heap import fit_address_space_limit
from towline.host.home import Home
from towline.host.log import log_to_stderr
from towline.host.private_places import note_node_path
from towline.host.resources import IN_MEMORY, core_count, file_system, memory_limit_bytes
from towline.host.sightings import Sightings
from towline.host.tasks import watched
from towline.host.threads import ThreadPool
from towline.net.interfaces import address_faster_than, fastest_address
from towline.net.network import Network
from towline.net.sockets import UNIX, join_address, split_address
from towline.pilot.access_times import keep_renewing
from towline.pilot.accounts.memory import NodeMemory
from towline.pilot.directories import MEMORY_PATH, NodeDirectories
from towline.pilot.fabric.network.choice import choose_network
from towline.pilot.fence import why_no_fence
from towline.pilot.node.peer_connections import PeerConnections
from towline.pilot.node.resources import NodeResources
from towline.pilot.node.sharing import SharedChunks
from towline.pilot.node.watch.health import Health, MachineChecks
from towline.pilot.proxy.proxy import Proxy
from towline.protocol.base import Endpoint, Refusal
from towline.protocol.deployment import SiteConfig
from towline.protocol.identity import Identity
from towline.protocol.providers import VACATE_SIGNAL, BatchSettings, LocalConfig
from towline.protocol.site import UNMASKED, NodeInfo
from towline.store.client import StoreClient


def _process_started_s() -> float:
    """On the clock of `now_s`. Imports from a shared file system can take long, and the wall limit counts them."""
    ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19])
    return min(ticks / os.sysconf("SC_CLK_TCK"), now_s())


def _listen_address(site: SiteConfig, host: str | None, memory_dir: Path) -> str:
    agent = site.agents[0].address
    if host is None and agent.startswith(UNIX):
        return f"{UNIX}{memory_dir / 'proxy'}"
    return join_address(host or fastest_address([agent, *(gateway.address for gateway in site.gateways)]), 0)


def _memory_bytes(site: SiteConfig) -> int:
    """A queue's script may name a limit that the queue enforces by other means than a control group."""
    granted_bytes = int(os.environ.get("TOWLINE_MEMORY_MB") or 0) << 20
    return site.memory_per_node_bytes or min(filter(None, (granted_bytes, memory_limit_bytes())))


def _is_memory_binding(site: SiteConfig) -> bool:
    """Many a queue grants a default amount that nothing enforces, and jobs there may well use more."""
    return bool(site.memory_per_node_bytes or int(os.environ.get("TOWLINE_OVER_MEMORY_KILL") or 0))


def _warn_on_signals(site: SiteConfig, proxy: Proxy) -> None:
    is_notice = isinstance(site.provider, BatchSettings) and site.provider.notice_signal == "TERM"
    # Such a queue sends SIGTERM as its notice, and again when that has run out.
    term_leaves_s = itertools.chain(
        [site.notice_s + site.kill_after_term_s] * is_notice, itertools.repeat(site.kill_after_term_s)
    )
    loop = asyncio.get_running_loop()
    loop.add_signal_handler(signal.SIGTERM, lambda: proxy.warn(next(term_leaves_s)))
    loop.add_signal_handler(signal.SIGUSR1, proxy.warn, site.notice_s)


def _vacate_on_signal(proxy: Proxy, notice_s: float) -> None:
    """See `LocalProvider.give_notice`."""

    def begin() -> None:
        vacating = asyncio.ensure_future(proxy.vacate(notice_s))
        vacating.add_done_callback(lambda _: signal.signal(VACATE_SIGNAL, signal.SIG_IGN))

    asyncio.get_running_loop().add_signal_handler(VACATE_SIGNAL, begin)


async def _tend(directories: NodeDirectories, look_s: float) -> None:
    while not directories.are_made:
        await asyncio.sleep(look_s)
    asyncio.get_running_loop().run_in_executor(None, directories.sweep)
    await keep_renewing(directories.paths[1])


async def serve(args: argparse.Namespace) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPool())
    home = Home(args.home)
    site = home.deployment.sites.get(args.site)
    if site is None or not site.agents:
        raise Refusal(f"{home.file} has no site {args.site} with an agent")
    network = Network(home, Identity("proxy", "node", args.site))
    async with contextlib.AsyncExitStack() as stack:
        trial_fence = asyncio.ensure_future(why_no_fence())
        choice = asyncio.ensure_future(choose_network(site.network))
        note_node_path(home, args.site)
        parents = [MEMORY_PATH, home.resolve(os.path.expandvars(site.node_path))]
        directories = NodeDirectories(parents, may_be_sick=not isinstance(site.provider, LocalConfig))
        stack.callback(directories.remove)
        store = StoreClient(network)
        stack.push_async_callback(store.close)
        slots = args.slots or site.slots_per_node
        memory_bytes = _memory_bytes(site)
        connections = PeerConnections(network)
        shared = SharedChunks(store, memory_bytes, connections)
        stack.push_async_callback(shared.close)
        health = Health(MachineChecks(directories.make), store, home.deployment.timing)
        stack.callback(watched(asyncio.create_task(health.watch())).cancel)
        await health.checked()
        directories.raise_unless_made_or_sick()
        node_resources = NodeResources(home, slots, memory_bytes, directories.paths, connections, store, shared, health)
        if _is_memory_binding(site):
            node_resources.memory = NodeMemory(memory_bytes)
        proxy = Proxy(network, node_resources, args.pilot, args.node, _process_started_s())
        loop = asyncio.get_running_loop()
        if isinstance(site.provider, LocalConfig):  # first, or `down` could take this for an early release's proxy
            _vacate_on_signal(proxy, home.deployment.timing.patience_s)
        _warn_on_signals(site, proxy)
        loop.add_signal_handler(signal.SIGINT, proxy.end, "it was interrupted")
        address = _listen_address(site, args.listen, node_resources.memory_dir)
        listener = stack.enter_context(await network.listen(address, proxy.answer))
        stack.callback(watched(asyncio.create_task(_tend(directories, home.deployment.timing.lease_s))).cancel)
        if args.node == 0 and (sightings := Sightings(home, args.site)).are_kept:
            every_s = home.deployment.timing.sighting_gap_s
            threading.Thread(target=sightings.keep_noting, args=(args.pilot, every_s), daemon=True).start()
        endpoint = Endpoint(args.site, listener.address)
        flags = cpu_flags() + [UNMASKED] * (not can_mask_cpuid())
        info = NodeInfo(endpoint=endpoint, slots=slots, memory_bytes=memory_bytes, cpu_flags=flags)
        info.cores, info.host_name = core_count(), os.environ.get("SLURMD_NODENAME") or socket.gethostname()
        info.works_in_memory = directories.are_made and file_system(node_resources.disk_dir) in IN_MEMORY
        is_chosen_here = not (args.listen or address.startswith(UNIX))
        if is_chosen_here and (faster := address_faster_than(split_address(address)[0])):
            info.fast_address = stack.enter_context(await network.listen(join_address(faster, 0), proxy.answer)).address
        info.why_no_fence = await trial_fence
        info.network, info.why_network, info.network_spans_pilots = await choice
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
    fit_address_space_limit()
    gc.set_threshold(20_000)  # or reading a large tree spends most of its time in collections
    try:
        uvloop.run(serve(args))
    except (Refusal, OSError) as error:
        sys.exit(f"towline: {error}")
    exit_now()
