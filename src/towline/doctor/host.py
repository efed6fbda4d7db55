"""Checks of the settings, and of the daemons' disks and queue where those are on this host."""

import asyncio
import contextlib
import math
import os
import resource
import shutil
import sqlite3
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from towline.coordinator.control.etcd.process import etcd_version
from towline.doctor.finding import Finding
from towline.host.home import Home
from towline.host.resources import IN_MEMORY, file_system
from towline.host.services import Service, services
from towline.net.credentials import unnamed_hosts
from towline.net.sockets import is_local
from towline.protocol.base import Refusal
from towline.protocol.deployment import SiteConfig
from towline.protocol.providers import Ec2Config, PbsConfig, SlurmConfig
from towline.site.providers import open_provider
from towline.site.providers.base import QueueError
from towline.site.providers.slurm import SlurmProvider
from towline.store.server import index

_TEST_WRITE_BYTES = 16 << 20
_LITTLE_SPACE_BYTES = 10 << 30
_LEAST_LIMITS = [
    (resource.RLIMIT_AS, 2 << 30, "-v", "a daemon has less than the 2 GB of address space that it needs"),
    (resource.RLIMIT_NPROC, 512, "-u", "a busy store may be unable to start its threads"),
    (resource.RLIMIT_CPU, math.inf, "-t", "the daemons will be killed and started again from time to time"),
]
_OPEN_FILES_PER_NODE, _OTHER_OPEN_FILES = 2, 256  # of an agent, which needs the most: a link and a lifeline
_MOST_NEIGHBOURS = Path("/proc/sys/net/ipv4/neigh/default/gc_thresh3")


def check_host(home: Home, sites: Sequence[str]) -> Iterator[Finding]:
    for name in sites:
        yield from _check_settings(name, home.deployment.sites[name])
    here = [service for service in services(home.deployment) if service.site in sites and is_here(home, service)]
    if on_login := [each for each in here if home.deployment.sites[each.site].daemons == "login"]:
        yield from _check_process_limits(on_login[0].site)
    for name in dict.fromkeys(each.site for each in on_login):
        yield from _check_room_for_nodes(name, home.deployment.sites[name].node_limit)
    for service in here:
        site = home.deployment.sites[service.site]
        if service.kind == "store":
            yield _check_disk(service.site, service.name, home.resolve(site.stores[service.index].path), has_index=True)
        elif service.kind == "coordinator":
            path = home.deployment.coordinators[service.index].path
            yield _check_disk(service.site, service.name, home.resolve(path))
            if hosts := unnamed_hosts(home, service.identity):
                text = f"it is not valid for {', '.join(hosts)}, so etcd and browsers refuse it there"
                remedy = f"run `towline export {service.site} DIR` where `init` ran, copy that here, and restart"
                yield Finding(service.site, f"credential of {service.name}", "warn", text, remedy)
            if len(home.deployment.coordinators) > 1:
                yield _check_etcd(service.site)
        elif service.kind == "agent":
            yield (queue := asyncio.run(_check_queue(home, service.site)))
            if queue.verdict == "ok" and isinstance(provider := open_provider(home, service.site), SlurmProvider):
                yield Finding.of_limits(service.site, asyncio.run(provider.check_limits()))


def is_here(home: Home, service: Service) -> bool:
    return home.credential(service.identity).exists() and is_local(service.address)


def _check_settings(name: str, site: SiteConfig) -> Iterator[Finding]:
    if isinstance(site.provider, Ec2Config) and site.max_nodes_per_pilot != 1:
        yield Finding(name, "settings", "fail", "an EC2 pilot is one instance", "set max_nodes_per_pilot = 1")
    if isinstance(site.provider, SlurmConfig | PbsConfig) and not site.wall_limit_s:
        text = "pilots will get the queue's default time, which is often short"
        yield Finding(name, "settings", "warn", text, "set wall_limit_s to the longest that the queue allows")


def _check_process_limits(site: str) -> Iterator[Finding]:
    """The daemons inherit the limits of the shell that starts them, which is taken to be like this one."""
    for kind, least, option, effect in _LEAST_LIMITS:
        if (limit := resource.getrlimit(kind)[0]) != resource.RLIM_INFINITY and limit < least:
            remedy = 'raise that limit before `towline up`, or set `daemons = "batch"` (docs/strict-centres.md)'
            yield Finding(site, "this host", "warn", f"under its `ulimit {option}`, {effect}", remedy)


def _check_room_for_nodes(site: str, nodes: int) -> Iterator[Finding]:
    """Each node talks to this host. A daemon raises its own limit on open files to the hard one."""
    needed, most = _OPEN_FILES_PER_NODE * nodes + _OTHER_OPEN_FILES, resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if most != resource.RLIM_INFINITY and most < needed:
        text = f"its `ulimit -Hn` is {most:,}, and {nodes:,} nodes need {needed:,} open files"
        yield Finding(site, "open files", "warn", text, "raise that limit before `towline up`, or lower `node_limit`")
    with contextlib.suppress(FileNotFoundError):  # only the host's own network namespace shows it
        if (most := int(_MOST_NEIGHBOURS.read_text())) <= nodes:
            text = f"this host keeps the addresses of {most:,} machines of its subnet, and the site has {nodes:,} nodes"
            remedy = "if they share its subnet, raise net.ipv4.neigh.default.gc_thresh3 here and on the nodes"
            yield Finding(site, "neighbours", "warn", text, remedy)


def _try_index_in(directory: Path) -> None:
    """A store's index needs locks, which some network file systems lack."""
    with (
        tempfile.TemporaryDirectory(dir=directory) as folder,
        contextlib.closing(index.connect(Path(folder, "trial"))) as database,
    ):
        database.executescript("PRAGMA journal_mode = WAL; CREATE TABLE trial (value)")


def _check_etcd(site: str) -> Finding:
    try:
        version = etcd_version()
    except Refusal as refusal:
        return Finding(site, "etcd", "fail", str(refusal), "put etcd 3.4 or later on the daemons' PATH")
    text = f"version {version[0]}.{version[1]}"
    if version < (3, 4):
        return Finding(site, "etcd", "fail", f"{text} is too old", "put etcd 3.4 or later on the daemons' PATH")
    return Finding(site, "etcd", "ok", text)


def _check_disk(site: str, daemon: str, path: Path, *, has_index: bool = False) -> Finding:
    check, directory = f"disk of {daemon}", next(each for each in (path, *path.parents) if os.path.exists(each))
    data = os.urandom(_TEST_WRITE_BYTES)
    try:
        with tempfile.TemporaryFile(dir=directory) as file:
            began_s = time.monotonic()
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
            took_s = time.monotonic() - began_s
        if has_index:
            _try_index_in(directory)
    except sqlite3.Error as error:
        remedy = "choose a `path` on a file system with locks, such as Lustre with `-o flock`"
        return Finding(site, check, "fail", f"no index can be kept in {directory}: {error}", remedy)
    except OSError as error:
        return Finding(site, check, "fail", f"cannot write in {directory}: {error.strerror}", "choose another `path`")
    free_bytes, kind = shutil.disk_usage(directory).free, file_system(directory)
    text = f"{path} ({kind}): {free_bytes / 1e9:.0f} GB free, {len(data) / took_s / 1e6:.0f} MB/s synced"
    if kind in IN_MEMORY:
        return Finding(site, check, "fail", text, "that is memory, which a reboot empties: choose a `path` on a disk")
    if any("scratch" in part.lower() for part in directory.resolve().parts):
        return Finding(site, check, "warn", text, "centres purge scratch space: choose a `path` that is kept")
    if free_bytes < _LITTLE_SPACE_BYTES:
        return Finding(site, check, "warn", text, "a job needs room for three checkpoints: choose a larger file system")
    return Finding(site, check, "ok", text)


async def _check_queue(home: Home, site: str) -> Finding:
    settings = home.deployment.sites[site].provider
    if settings is None:
        return Finding(site, "queue", "fail", "it has an agent but no provider", "add a `provider` table")
    try:
        async with asyncio.timeout(settings.timeout_s):
            listing = await open_provider(home, site).poll()
    except (QueueError, OSError) as error:
        remedy = "make the queue's commands work in this shell, or set the provider's `env`; then restart the daemons"
        return Finding(site, "queue", "fail", str(error) or "it did not answer in time", remedy)
    return Finding(
        site, "queue", "ok", f"it answers, and holds {sum(each.state != 'ended' for each in listing)} pilots"
    )
