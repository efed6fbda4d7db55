"""Starts and stops a deployment with stub ranks, and acts as its users."""

import asyncio
import contextlib
import os
import secrets
import signal
import socket
import subprocess
import sys
from pathlib import Path
from typing import Any

from towline.embedded import describe_local
from towline.host.home import Home
from towline.host.services import Service, services
from towline.net.credentials import issue, issue_all
from towline.net.leader import LeaderConnection, find_leader
from towline.net.network import Network
from towline.protocol import api
from towline.protocol.base import JobId
from towline.protocol.deployment import CoordinatorConfig, Timing
from towline.protocol.identity import Identity
from towline.protocol.jobs import JobSpec, JobStatus, Program
from towline.protocol.store import Hold
from towline.store.client import StoreClient


class _StubSite(Service):
    def command(self, home: Home) -> list[str]:
        python = ["env", f"PYTHONPATH={Path(__file__).parents[2]}", sys.executable]
        return [*python, "-m", "tests.stub_ranks.site", *super().command(home)[3:]]


def describe_stubs(path: Path, nodes: dict[str, int], slots_per_node: int, replicas: int, timing: Timing) -> Home:
    """`nodes` gives each site's size. Several replicas use etcd."""
    home = describe_local(path, list(nodes), slots_per_node=slots_per_node, gateways=1, timing=timing)
    for name, site in home.deployment.sites.items():
        site.kind, site.node_limit, site.max_pilots = "batch", nodes[name], 2 * nodes[name]
        site.max_nodes_per_pilot = min(8, nodes[name])
    if replicas > 1:
        # A loopback address of its own, so that no other deployment takes its ports.
        host = "127." + ".".join(str(1 + secrets.randbelow(250)) for _ in range(3))
        with contextlib.ExitStack() as stack:
            ports = [stack.enter_context(socket.create_server((host, 0))).getsockname()[1] for _ in range(2 * replicas)]
        home.deployment.coordinators = [
            CoordinatorConfig(
                site=site,
                address=f"unix:run/coordinator-{site}",
                path=f"coordinator-{site}",
                etcd_peer=f"{host}:{ports.pop()}",
                etcd_client=f"{host}:{ports.pop()}",
            )
            for site in list(nodes)[:replicas]
        ]
        for credential in home.credentials.glob("coordinator-*"):
            credential.unlink()
    home.save(home.deployment)
    issue_all(home)
    return home


class StubUser:
    def __init__(self, home: Home, identity: Identity) -> None:
        if not home.credential(identity).exists():
            issue(home, identity)
        self.network = Network(home, identity)
        self.leader = LeaderConnection(self.network)
        self.store = StoreClient(self.network)

    async def upload(self, key: str, command: str, ranks: int, members: int = 1, **options: Any) -> api.Submit:
        plan = await self.leader.call(api.BeginUpload(key=key), api.UploadPlan)
        writer = self.store.writer(plan.sites[0], Hold.of_upload(plan.hold))
        inputs = await writer.put_manifest(b"", chunks=[await writer.put(secrets.token_bytes(100_000))])
        await writer.sync()
        programs = [Program(ranks=ranks, argv=command.split(), executable="stub")]
        specs = [JobSpec(programs=programs, inputs=inputs, member=member, **options) for member in range(members)]
        return api.Submit(key=key, specs=specs, uploaded_to=plan.sites[0])

    async def submit(self, command: str, ranks: int, members: int = 1, **options: Any) -> list[JobId]:
        request = await self.upload(secrets.token_hex(8), command, ranks, members, **options)
        return await self.leader.call(request, list[JobId])

    async def status(self, *jobs: JobId) -> list[JobStatus]:
        return await self.leader.call(api.GetJobs(ids=list(jobs)), list[JobStatus])

    async def close(self) -> None:
        self.leader.close()
        await self.store.close()


class StubRig:
    """Use it with `async with`, which starts every daemon and leaves none behind."""

    def __init__(self, home: Home) -> None:
        self.home = home
        self.services = {
            each.name: _StubSite(**vars(each)) if each.kind == "agent" else each for each in services(home.deployment)
        }
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._users: dict[Identity, StubUser] = {}

    async def __aenter__(self) -> "StubRig":
        try:
            self.start(*self.services)
            admin = self.admin
            async with asyncio.timeout(90):
                while any(site.problem for site in await admin.leader.call(api.GetSites(), list[api.SiteStatus])):
                    await asyncio.sleep(0.1)
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        self.kill(*self.processes)
        for user in self._users.values():
            await user.close()

    @property
    def admin(self) -> StubUser:
        return self._user(Identity("admin", "admin"))

    def user(self, name: str) -> StubUser:
        return self._user(Identity("user", name))

    def start(self, *names: str) -> None:
        for name in names:
            self.processes[name] = self.services[name].start(self.home)

    def signal(self, name: str, number: int) -> None:
        """Each daemon has a process group of its own, which includes a coordinator's etcd."""
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.processes[name].pid, number)

    def kill(self, *names: str) -> None:
        for name in names:
            self.signal(name, signal.SIGKILL)
        for name in names:
            self.processes.pop(name).wait()

    async def leader_name(self) -> str:
        channel, _ = await find_leader(self.admin.network, api.GetSites(), list[api.SiteStatus], patience_s=60)
        channel.close()
        return f"coordinator-{channel.peer.site}-{channel.peer.name}"

    def _user(self, identity: Identity) -> StubUser:
        if identity not in self._users:
            self._users[identity] = StubUser(self.home, identity)
        return self._users[identity]
