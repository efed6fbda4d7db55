"""Real store servers and gateways as processes, on Unix sockets."""

import asyncio
import getpass
import os
import signal

from towline.embedded import describe_local
from towline.host.services import services
from towline.net.network import Network
from towline.protocol.base import Endpoint
from towline.protocol.deployment import Timing
from towline.protocol.identity import Identity
from towline.store.admin import StoreAdmin
from towline.store.client import StoreClient


class Stores:
    def __init__(self, path, sites=("a", "b"), servers=2, gateways=1, lease_s=6.0, direct=False):
        gateways = gateways if len(sites) > 1 else 0
        self.home = describe_local(path, sites, stores=servers, gateways=gateways, timing=Timing(lease_s=lease_s))
        for site in self.home.deployment.sites.values():
            for store in site.stores:
                store.direct = direct
        self.processes = {}
        self._opened = []

    async def __aenter__(self):
        self.home.save(self.home.deployment)  # with whatever the caller has changed
        self._services = {(s.kind, s.site, s.index): s for s in services(self.home.deployment)}
        try:
            for kind in ("gateway", "store"):
                await asyncio.gather(*(self.start(*key[1:], kind=kind) for key in self._services if key[0] == kind))
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_):
        for opened in self._opened:
            await opened.close()
        for kind, site, index in list(self.processes):
            self.kill(site, index, kind)

    async def start(self, site, index, kind="store"):
        service = self._services[kind, site, index]
        process = self.processes[kind, site, index] = service.start(self.home)
        while kind == "store":
            try:
                return (await self.network("proxy", site).dial(Endpoint(site, service.address))).close()
            except OSError:
                assert process.poll() is None, self.log(site, index)
                await asyncio.sleep(0.05)

    def kill(self, site, index, kind="store"):
        process = self.processes.pop((kind, site, index))
        process.kill()
        process.wait()

    def pause(self, site, index, paused=True):
        os.kill(self.processes["store", site, index].pid, signal.SIGSTOP if paused else signal.SIGCONT)

    def log(self, site, index):
        return (self.home.path / "logs" / f"store-{site}-{index}.log").read_text()

    def path(self, site, index):
        return self.home.resolve(self.home.deployment.sites[site].stores[index].path)

    def blobs(self, site):
        return sorted((self.home.path / "sites" / site).glob("store-*/chunks/*/*"))

    def network(self, role, site=""):
        name = {"proxy": "node", "admin": getpass.getuser(), "user": "guest"}.get(role, "0")
        return Network(self.home, Identity(role, name, site))

    def client(self, site):
        return self.closing(StoreClient(self.network("proxy", site)))

    def admin(self, term=1, revision=0):
        network = self.network("coordinator", self.home.deployment.coordinators[0].site)
        return self.closing(StoreAdmin(network, term, lambda: revision))

    def closing(self, opened):
        self._opened.append(opened)
        return opened
