"""Finds out, at a new site, which queue it has, that queue's limits, and where its daemons can listen."""

import asyncio
import contextlib
import ipaddress
import os
import shutil
import socket
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from towline.admin.requests import Survey, Surveyed
from towline.deploy.description import FIRST_PORT, PORTS_OF_A_SITE, PROVIDER_TEMPLATES, settings_within
from towline.net.sockets import is_local, join_address, split_address
from towline.protocol.base import Refusal
from towline.protocol.providers import SlurmConfig
from towline.site.providers import pbs_limits, shell, slurm
from towline.site.providers.base import QueueError

_ASK_QUEUE_S, _ANSWER_WITHIN_S = 120.0, 10.0


def survey(request: Survey, listeners: contextlib.ExitStack) -> Surveyed:
    try:
        provider, settings, own = asyncio.run(asyncio.wait_for(_read_queue(request), _ASK_QUEUE_S))
    except (QueueError, TimeoutError) as error:
        raise Refusal(f"cannot read the queue's limits: {str(error) or 'it did not answer'}") from None
    ssh_address = next(filter(_is_shared, os.environ.get("SSH_CONNECTION", "").split()[2:3]), None)
    host = request.host or _own_name() or ssh_address
    if not host or not is_local(join_address(host, 0)):
        problem = f"{host} is not an address of" if host else "cannot tell the address of"
        raise Refusal(f"{problem} {socket.gethostname()}: with --host, name it as its compute nodes know it")
    address = _address_of(host)
    for port in [request.port] if request.port else range(FIRST_PORT, FIRST_PORT + 1000, 10):
        ports = range(port, port + PORTS_OF_A_SITE)
        if any(join_address(host, each) in request.taken for each in ports):
            continue
        with contextlib.suppress(OSError), contextlib.ExitStack() as attempt:
            for place in {(each, number) for each in (address, ssh_address or address) for number in ports}:
                attempt.enter_context(_answering(place, request.token))
            listeners.enter_context(attempt.pop_all())
            return Surveyed(
                provider=provider,
                settings=settings,
                provider_settings=own,
                host=host,
                address=address,
                ssh_address=ssh_address,
                port=port,
            )
    raise Refusal(f"the ports from {ports[0]} to {ports[-1]} are not all free on {host}: choose others with --port")


async def _read_queue(request: Survey) -> tuple[str, str, dict[str, str]]:
    provider = request.provider or await _find_queue()
    if provider == "local":
        return provider, PROVIDER_TEMPLATES[provider][0], {}
    if provider == "pbs":
        limits = await pbs_limits.read_limits(os.environ, request.partition)
        return provider, settings_within(limits), {"queue": request.partition or limits.partition}
    limits = await slurm.limits(SlurmConfig(partition=request.partition, qos=request.qos))
    notice = {"notice_signal": "TERM"} if limits.grace_s and limits.grace_signal_is_term else {}
    return provider, settings_within(limits), {"partition": request.partition or limits.partition, **notice}


async def _find_queue() -> str:
    """Slurm comes first, since it may bring a `qsub`. Its commands may be Towline's stand-ins, so one is tried."""
    if shutil.which("sinfo") and not (await shell.run(["sinfo", "--version"], os.environ)).status:
        return "slurm"
    if shutil.which("qsub"):
        return "pbs"
    raise Refusal(
        "neither Slurm's nor PBS's commands work in a login shell. Give --setup 'module load slurm' or the like, or "
        "--provider local for a host with no queue"
    )


def _address_of(host: str) -> str:
    return str(socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM)[0][4][0])


def _is_shared(address: str) -> bool:
    """Whether it can mean this host to any other."""
    parsed = ipaddress.ip_address(address)
    return not (parsed.is_loopback or parsed.is_link_local)


def _own_name() -> str | None:
    name = socket.gethostname()
    return name if is_local(f"{name}:0") and _is_shared(_address_of(name)) else None


@contextlib.contextmanager
def _answering(place: tuple[str, int], token: str) -> Iterator[None]:
    def answer() -> None:
        with contextlib.suppress(OSError):
            while True:
                with listener.accept()[0] as connection, contextlib.suppress(OSError):
                    connection.sendall(token.encode())

    with socket.create_server(place, family=socket.AF_INET6 if ":" in place[0] else socket.AF_INET) as listener:
        (thread := threading.Thread(target=answer)).start()
        try:
            yield
        finally:
            listener.shutdown(socket.SHUT_RDWR)
            thread.join()


def reach(addresses: Sequence[str], token: str) -> list[str]:
    """Those that take a connection from this host, and send `token`. A private address may be another host's here."""

    def answers(address: str) -> bool:
        with contextlib.suppress(OSError), socket.create_connection(split_address(address), _ANSWER_WITHIN_S) as sock:
            return sock.makefile("rb").read(len(token)) == token.encode()
        return False

    with ThreadPoolExecutor(len(addresses) or 1) as threads:
        return [each for each, is_open in zip(addresses, threads.map(answers, addresses), strict=True) if is_open]
