"""Finds the next hop for each connection, and hands the two sockets to a pump.

- Every hop is authenticated, the last one too, so nothing is relayed from or to a stranger.
- The first gateway tries those of the target's site, and then those of other sites, which gets around a cut link.
- A gateway that was called by another site's gateway goes only to the target's site, so no route loops.
- A site with `via` talks only to the site that runs ssh to it (`tunnel.py`), and through that to the rest.
- Copies between stores have pumps of their own, and `outflow.py` says when they may write to the link.
"""

import asyncio
import contextlib
import itertools
import logging
import os
import socket
from collections import defaultdict

from towline.host.home import Home
from towline.host.turns import Turns
from towline.net import handshake, sockets, watchdog
from towline.net.channel import Channel
from towline.net.handshake import Callee, Caller, Request, Unreachable
from towline.net.hops import Hops
from towline.net.link import Link
from towline.net.listener import Listener
from towline.net.network import DIAL_LIMIT_S, Network, gateway_order, is_roundabout
from towline.protocol.base import Endpoint
from towline.protocol.identity import Identity
from towline.protocol.strict_sites import GetTroubles
from towline.protocol.transfers import Bulk
from towline.site.gateway.detours import Detours
from towline.site.gateway.outflow import Flow, Outflow
from towline.site.gateway.pump import Pump
from towline.site.gateway.spares import SPARE_LIFE_S, SPARES_PER_PEER, Spares
from towline.site.gateway.tunnel import Tunnel

log = logging.getLogger(__name__)

_MAX_PUMPS = 4
_REDIAL_S = 0.5
Hop = tuple[str, int]  # a site, and the index of one of its gateways


class Gateway:
    def __init__(self, home: Home, site: str, index: int) -> None:
        self._network = Network(home, Identity("gateway", str(index), site))
        self._site, self._index, self._sites = site, index, home.deployment.sites
        self._config = self._sites[site].gateways[index]
        pump_count = min(_MAX_PUMPS, len(os.sched_getaffinity(0)))
        self._pumps, self._copy_pumps = (itertools.cycle([Pump() for _ in range(pump_count)]) for _ in range(2))
        self._paced_pump = Pump()  # it wakes every millisecond while it works, so there is only one
        self._outflows: dict[str, Outflow] = defaultdict(Outflow)  # by the site at the link's other end
        self._spares = Spares()
        self._hops = Hops(self._call)
        self._detours = Detours(self._is_linked)
        self._ssh_site = home.deployment.ssh_site
        behind_ssh = [name for name, each in self._sites.items() if each.via and site == self._ssh_site]
        self._tunnels = {name: Tunnel(home, name) for name in behind_ssh}

    async def run(self) -> None:
        config = self._config
        entry = config.entry if config.entry and config.entry.startswith(sockets.UNIX) else None
        addresses = dict.fromkeys(filter(None, (config.address, config.listen or config.public, entry)))
        listeners = [Listener(self._network.bind(address), address, self._answer) for address in addresses]
        log.info("listening on %s", ", ".join(listener.address for listener in listeners))
        try:
            async with asyncio.TaskGroup() as tasks:
                for tunnel in self._tunnels.values():
                    tasks.create_task(tunnel.run())
                for hop in self._peers_to_dial() * SPARES_PER_PEER:
                    tasks.create_task(self._offer_spares(hop, tasks))
                await asyncio.Future()
        finally:
            self._detours.close()
            for listener in listeners:
                listener.close()

    async def _answer(self, sock: socket.socket) -> None:
        async with asyncio.timeout(DIAL_LIMIT_S):
            caller = await handshake.answer(sock, self._network.credential)
        if caller.peer.role == "gateway":
            watchdog.watch(caller.peer, sock)
        await self._serve(caller)

    async def _serve(self, caller: Caller) -> None:
        request, peer = caller.request, caller.peer
        if request.kind == "spare" and peer.role == "gateway":
            return self._spares.add(peer.site, int(peer.name), (await caller.welcome()).sock)
        if request.kind == "talk":  # a check that this gateway is up, and perhaps a question
            return await self._talk(caller)
        if request.kind == "introduce" and peer.role == "gateway":  # the same check, relayed
            async with asyncio.timeout(DIAL_LIMIT_S):
                caller = await handshake.answer((await caller.welcome()).sock, self._network.credential)
            return await self._talk(caller)
        if request.kind != "relay" or request.target is None or request.target.site not in self._sites:
            return await caller.refuse("that is no request for a relay to a site of this deployment", final=True)
        try:
            async with asyncio.timeout(DIAL_LIMIT_S):
                onward = await self._reach(request.target, request, detours=peer.role != "gateway")
        except OSError as error:
            reason = str(error) or f"no answer from {request.target.site}"
            # Another gateway of this site would try the same routes. So the refusal is final, unless the caller can try
            # another site's gateway.
            has_others = peer.role == "gateway" or peer.site != self._site
            return await caller.refuse(reason, final=isinstance(error, Unreachable) or not has_others)
        with sockets.closed_on_error(onward.sock):
            self._join(await caller.welcome(is_roundabout=onward.is_roundabout), onward, request.bulk)

    async def _talk(self, caller: Caller) -> None:
        await Channel(await caller.welcome(), GetTroubles, self._tell_troubles).wait_closed()

    async def _tell_troubles(self, _: Channel, __: GetTroubles) -> dict[str, str]:
        found = {}
        for name, tunnel in self._tunnels.items():
            if tunnel.problem:
                found[name] = f"on {socket.gethostname()} at {self._site}, {tunnel.problem}"
                tunnel.pace.hasten()
        if self._sites[self._site].daemons == "batch":
            with contextlib.suppress(OSError):
                turn = await asyncio.to_thread(Turns(self._network.home, self._site).newest)
                found[self._site] = turn.problem if turn else ""
        return found

    def _join(self, first: Link, second: Link, bulk: Bulk | None) -> None:
        if not bulk:
            return next(self._pumps).join(first.sock, second.sock)
        outward = (link for link in (first, second) if link.peer.site != self._site)
        flows = {
            link.sock: Flow(self._outflows[link.peer.site], link.sock, bulk)
            for link in outward
            if link.sock.family != socket.AF_UNIX
        }
        (self._paced_pump if bulk.is_paced and flows else next(self._copy_pumps)).join(first.sock, second.sock, flows)

    async def _reach(self, target: Endpoint, request: Request, *, detours: bool) -> Link:
        if target.site == self._site or not self._sites[target.site].gateways:
            try:
                link = await self._network.open(target.address, Request("introduce"))
            except OSError as error:
                raise Unreachable(f"cannot reach {target.address} at {target.site}: {error}") from None
            link.is_roundabout = is_roundabout(self._sites[target.site].gateways, self._index, target.address)
            return link
        detours = detours and target.site not in self._tunnels
        others = [name for name in self._sites if detours and name not in (self._site, target.site)]
        direct = self._hops_to(target.site, request.via, beside=target.address)
        hops = direct + [hop for name in others for hop in self._hops_to(name, request.via)]
        link = await self._hops.relay(hops, request)
        if direct and link.peer.site != target.site:
            self._detours.add(target.site, link.sock)
        return link

    def _hops_to(self, site: str, via: int, beside: str | None = None) -> list[Hop]:
        gateways = self._sites[site].gateways
        order = gateway_order(gateways, via, beside)
        if self._sites[site].via or self._sites[self._site].via:
            return [(site, index) for index in order if self._ssh_site in (site, self._site)]
        return [(site, index) for index in order if gateways[index].public or self._config.public]

    async def _is_linked(self, site: str) -> bool:
        try:
            async with asyncio.timeout(DIAL_LIMIT_S):
                (await self._hops.relay(self._hops_to(site, 0), Request("talk"))).close()
        except OSError:
            return False
        return True

    async def _call(self, hop: Hop) -> Callee:
        site, index = hop
        if site in self._tunnels:
            return await handshake.call(await self._tunnels[site].connect(index), self._network.credential)
        if (public := self._sites[site].gateways[index].public) and not self._sites[self._site].via:
            return await self._network.call_gateway(public)
        return await handshake.call(await self._spares.take(site, index), self._network.credential)

    def _peers_to_dial(self) -> list[Hop]:
        """The gateways that this one can dial, and that cannot dial it."""
        dials_out = not (self._config.public or self._sites[self._site].via)
        return [
            (name, index)
            for name, site in self._sites.items()
            for index, gateway in enumerate(site.gateways)
            if name in self._tunnels or (dials_out and gateway.public and name != self._site)
        ]

    async def _offer_spares(self, hop: Hop, tasks: asyncio.TaskGroup) -> None:
        while True:
            try:
                async with asyncio.timeout(DIAL_LIMIT_S):
                    sock = (await (await self._call(hop)).ask(Request("spare"))).sock
                with sockets.closed_on_error(sock):
                    async with asyncio.timeout(SPARE_LIFE_S):
                        caller = await handshake.answer(sock, self._network.credential)
            except TimeoutError:
                continue
            except OSError as error:
                log.debug("no spare connection to %s: %s", hop, error)
                await asyncio.sleep(_REDIAL_S)
            else:
                tasks.create_task(self._serve_spare(caller, sock))

    async def _serve_spare(self, caller: Caller, sock: socket.socket) -> None:
        try:
            await self._serve(caller)
        except OSError:
            sock.close()


async def serve(home: Home, site: str, index: int) -> None:
    await Gateway(home, site, index).run()
