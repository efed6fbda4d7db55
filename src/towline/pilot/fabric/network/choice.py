"""Which provider a node uses: the first that fits the site's setting and the node's devices, and passes its check."""

import asyncio
import contextlib
import ctypes
import os
import secrets
import signal
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

from towline.pilot.fabric.network.directory import NetworkDirectory
from towline.pilot.fabric.network.providers import KNOWN, Provider, provider_named
from towline.protocol.base import Refusal
from towline.protocol.networks import AUTO, NO_FAST_NETWORK, TCP

_CHECK_LIMIT_S = 40.0
_AT_HWCAP2, _FSGSBASE = 26, 2


class Choice(NamedTuple):
    """As in `NodeInfo`."""

    network: str
    why: str
    spans_pilots: bool = True


async def choose_network(setting: str, sysfs: Path = Path("/sys")) -> Choice:
    if setting == TCP:
        return Choice(TCP, "the site's `network` setting")
    found = [each for each in KNOWN if each.devices and any(sysfs.glob(each.devices))]
    failures: list[str] = []
    for provider in found if setting == AUTO else [provider_named(setting)]:
        if not (problem := await asyncio.to_thread(why_unusable, provider)):
            origin = "the fastest for its nodes' devices" if setting == AUTO else "the site's `network` setting"
            why = "; ".join([f"{origin}, and it has passed its check", *failures])
            return Choice(provider.name, why, provider.spans_pilots)
        failures.append(f"{provider.name} has failed its check ({problem})")
    return Choice(TCP, "; ".join(failures) or NO_FAST_NETWORK)


def why_unusable(provider: Provider) -> str:
    """Empty if it carries data between two processes on this node. Each pair of ranks checks its own way later."""
    if not ctypes.CDLL(None).getauxval(_AT_HWCAP2) & _FSGSBASE:
        return "the kernel or the processor lets no program switch its thread pointer"
    try:
        with contextlib.closing(NetworkDirectory(secrets.token_hex(8))) as directory:
            return _run_check(provider, directory.path)
    except (OSError, Refusal) as error:
        return str(error)


def _run_check(provider: Provider, directory: Path) -> str:
    command = [sys.executable, "-m", f"{__package__}.check", provider.name, str(directory)]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, process_group=0) as process:
        try:
            said = process.communicate(timeout=_CHECK_LIMIT_S)[0].decode(errors="replace").partition("\n")[0]
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
            return f"it hangs for {_CHECK_LIMIT_S:.0f} s"
    return (said[:300] or f"the check ended with status {process.returncode}") if process.returncode else ""
