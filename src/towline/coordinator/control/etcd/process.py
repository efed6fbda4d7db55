"""One run of the etcd program.

Clients reach it only through a Unix socket in the replica's private directory. Peers need a coordinator's certificate.
"""

import asyncio
import contextlib
import functools
import os
import re
import resource
import shutil
import subprocess
import sys
from collections.abc import AsyncIterator, Mapping
from dataclasses import dataclass
from pathlib import Path

from towline.coordinator.control.etcd.client import Etcd
from towline.coordinator.control.etcd.writes import PART_BYTES, PART_KEYS
from towline.protocol.base import Refusal

# etcd wants a socket's name in the form of host:port.
_CLIENT_SOCKET, _PRIVATE_PEER_SOCKET = "client:0", "peer:0"
_ONLY_IN_COORDINATOR_CERTIFICATES = "127.0.0.1"
_MEMBER_LOG, _SOLO_LOG = "etcd.log", "salvage.log"
_MAX_LOG_BYTES = 16 << 20
_QUOTA_BYTES = 8 << 30
# A replica joins only if all records can be checked at one revision before etcd drops that revision. On a busy host
# the largest records that fit the quota take about three minutes.
_HISTORY = "10m"
_DIE_WITH_PARENT = """
import ctypes, os, signal, sys
ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # PR_SET_PDEATHSIG
if os.getppid() == int(sys.argv[1]):
    os.execv(sys.argv[2], sys.argv[2:])
"""


@dataclass(frozen=True)
class Peering:
    name: str
    members: Mapping[str, str]  # peer URLs by name
    credential: Path
    authority: Path
    revoked: Path  # read again for each connection
    new_token: str | None  # None: join a cluster that has just added this member


def find_etcd() -> str:
    if not (program := shutil.which("etcd")):
        raise Refusal("several coordinators need the program etcd on PATH (Debian and Ubuntu: etcd-server)")
    return program


@functools.cache
def etcd_version() -> tuple[int, ...]:
    said = subprocess.run([find_etcd(), "--version"], capture_output=True, text=True, env={})
    if not (found := re.search(r"Version: (\d+)\.(\d+)", said.stdout)):
        raise Refusal(f"etcd does not run on this host: {said.stderr.strip()[:300]}")
    return tuple(map(int, found.groups()))


def quota_bytes() -> int:
    """etcd maps its whole quota, and a login node may limit a process's address space."""
    limit_bytes, _ = resource.getrlimit(resource.RLIMIT_AS)
    return _QUOTA_BYTES if limit_bytes == resource.RLIM_INFINITY else min(_QUOTA_BYTES, limit_bytes // 8)


def was_only_a_learner(directory: Path) -> bool:
    """Whether the last run without peers failed because the member had never been promoted.

    Such a run drops every other member, which leaves a learner with no voter.
    """
    return b"panic: removed all voters" in (directory / _SOLO_LOG).read_bytes()


def _peer_options(peering: Peering | None) -> dict[str, object]:
    if peering is None:
        url = f"unix://{_PRIVATE_PEER_SOCKET}"
        return {"force-new-cluster": "true", "listen-peer-urls": url, "heartbeat-interval": 10, "election-timeout": 50}
    url = peering.members[peering.name]
    host, _, port = url.removeprefix("https://").rpartition(":")
    is_name = any(character.isalpha() for character in host) and not host.startswith("[")
    return {
        "name": peering.name,
        "listen-peer-urls": f"https://0.0.0.0:{port}" if is_name else url,  # etcd binds only addresses
        "initial-advertise-peer-urls": url,
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peering.members.items()),
        "initial-cluster-state": "new" if peering.new_token else "existing",
        "initial-cluster-token": peering.new_token or "unused",
        "peer-cert-file": peering.credential,
        "peer-key-file": peering.credential,
        "peer-trusted-ca-file": peering.authority,
        "peer-crl-file": peering.revoked,
        "peer-client-cert-auth": "true",
        "peer-cert-allowed-hostname": _ONLY_IN_COORDINATOR_CERTIFICATES,
        # For callers behind NAT.
        f"{'experimental-' * (etcd_version() < (3, 6))}peer-skip-client-san-verification": "true",
        "heartbeat-interval": 100,
        "election-timeout": 700,
        "pre-vote": "true",
        "strict-reconfig-check": "false",  # it would refuse to add a member while another is down
    }


@contextlib.asynccontextmanager
async def running_etcd(directory: Path, data: str, peering: Peering | None) -> AsyncIterator[Etcd]:
    """Runs etcd. With no `peering` it runs alone on `data`, which can then never serve a cluster member again."""
    options = _peer_options(peering) | {
        "data-dir": data,
        "listen-client-urls": f"unix://{_CLIENT_SOCKET}",
        "advertise-client-urls": f"unix://{_CLIENT_SOCKET}",
        "max-txn-ops": PART_KEYS + 8,
        "max-request-bytes": 2 * PART_BYTES,
        "quota-backend-bytes": quota_bytes(),
        "snapshot-count": 5000,
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": _HISTORY,
        "enable-grpc-gateway": "false",
        "logger": "zap",
        "log-level": "warn",
    }
    log = directory / (_MEMBER_LOG if peering else _SOLO_LOG)
    if log.exists() and (not peering or log.stat().st_size > _MAX_LOG_BYTES):
        log.replace(log.with_suffix(".old"))
    for name in (_CLIENT_SOCKET, _PRIVATE_PEER_SOCKET):
        (directory / name).unlink(missing_ok=True)
    command = [find_etcd(), *(f"--{key}={value}" for key, value in options.items())]
    async with contextlib.AsyncExitStack() as stack:
        with log.open("ab") as output:
            process = subprocess.Popen(
                [sys.executable, "-ISc", _DIE_WITH_PARENT, str(os.getpid()), *command],
                cwd=directory,
                env={"GOMAXPROCS": "4", "MALLOC_ARENA_MAX": "1"},  # no ETCD_* setting or HTTPS_PROXY of the user's
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
            )
        stack.push_async_callback(asyncio.to_thread, process.wait)
        stack.callback(process.kill)
        fd = os.open(directory, os.O_PATH)  # keeps the socket's path short
        stack.callback(os.close, fd)
        etcd = Etcd(f"/proc/self/fd/{fd}/{_CLIENT_SOCKET}", lambda: process.poll() is None)
        stack.push_async_callback(etcd.close)
        yield etcd
