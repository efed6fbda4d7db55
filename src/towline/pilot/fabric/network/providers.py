"""What each libfabric provider demands, by its manual and sources, and the command that starts a rank's port on it.

A port may start no thread and take no signal, and it asks only once to register memory. The settings below see to that.
"""

import os
import uuid
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path

from towline.host.layouts.fabric import MAX_LINKS
from towline.host.native import NATIVE_DIR

_LOADER = "/lib64/ld-linux-x86-64.so.2"
# The pilot's variables that a port gets. Slingshot's name the network that the queue has given the allocation.
_SITES_VARIABLES = ("FI_", "SLINGSHOT_", "CXI_", "PSM3_", "HFI_", "OPX_", "RDMAV_", "IBV_", "MLX5_", "UCX_")
_FOR_ALL = {"FI_MR_CACHE_MONITOR": "disabled", "FI_MR_CACHE_MAX_COUNT": "0", "FI_HMEM": "system"}
_RXM = {
    "FI_OFI_RXM_USE_SRX": "1",  # one pool of buffers for all peers
    "FI_OFI_RXM_MSG_TX_SIZE": "64",
    "FI_OFI_RXM_MSG_RX_SIZE": "128",
    "FI_OFI_RXM_COMP_PER_PROGRESS": "16",
    "FI_OFI_RXM_CM_PROGRESS_INTERVAL": "2000",  # microseconds. A connection takes several of these
}


@dataclass(frozen=True)
class Provider:
    name: str
    devices: str = ""  # a pattern below /sys that matches on a node where it is worth trying
    fabric: str = "any"
    packet_bytes: int = 16 << 10  # what it sends without waiting for the receiver
    slots: int = 64  # for packets on their way out, and as many for those that come in
    most_links: int = MAX_LINKS
    defaults: Mapping[str, str] = field(default_factory=dict)  # the site's own variables come before these...
    demands: Mapping[str, str] = field(default_factory=dict)  # ...and these before the site's
    for_check: Mapping[str, str] = field(default_factory=dict)  # whose two ports are on one node

    @property
    def spans_pilots(self) -> bool:
        return not (self.name == "cxi" and "SLINGSHOT_VNIS" in os.environ)


# The fastest first: a device's own provider comes before those that can drive any RDMA device.
KNOWN = (
    Provider("cxi", "class/cxi/*", defaults={"FI_CXI_RX_MATCH_MODE": "hybrid"}),  # or a flood stops the card's matching
    Provider(
        "efa",
        "bus/pci/drivers/efa/*/infiniband",
        fabric="efa",  # efa-direct stops at 8 KB, and drops what finds no receive
        demands={"FI_EFA_FORK_SAFE": "1", "FI_EFA_USE_HUGE_PAGE": "0", "FI_EFA_ENABLE_SHM_TRANSFER": "0"},
    ),
    # It opens no domain without a cache and a monitor. This monitor has no thread, and hooks only the port's own libc.
    Provider(
        "opx", "class/infiniband/hfi1*", demands={"FI_MR_CACHE_MONITOR": "memhooks", "FI_MR_CACHE_MAX_COUNT": "1024"}
    ),
    # It keeps 2,048 buffers, which would take 35 MB at their usual size. One of these holds a packet of InfiniBand's.
    Provider("verbs;ofi_rxm", "class/infiniband/*", defaults=_RXM | {"FI_OFI_RXM_BUFFER_SIZE": "4096"}),
    Provider(
        "psm3",
        "class/infiniband/*",
        # It connects inside a call, which waits for the peer. A disconnection would need a thread.
        defaults={"FI_PSM3_CONN_TIMEOUT": "15", "FI_PSM3_TIMEOUT": "1"},
        demands={"PSM3_RCVTHREAD": "0", "PSM3_DEVICES": "self,nic", "PSM3_NO_CPUAFFINITY": "1"}
        | {"FI_PSM3_NAME_SERVER": "0", "FI_PSM3_DISCONNECT": "0"},
        for_check={"PSM3_NIC_LOOPBACK": "1"},  # or it aborts on meeting a peer behind the same adapter
    ),
    # Two copies that overlap are twice as fast as one by the kernel.
    Provider("shm", packet_bytes=64 << 10, slots=32, defaults={"FI_SHM_DISABLE_CMA": "1"}),
    Provider("tcp;ofi_rxm", most_links=48, defaults=_RXM),
)


def provider_named(name: str) -> Provider:
    """`verbs` is short for `verbs;ofi_rxm`. One that is not known may need a descriptor for each link."""
    known = (each for each in KNOWN if name in (each.name, each.name.partition(";")[0]))
    return next(known, Provider(name, most_links=48))


def sites_library_dirs() -> list[str]:
    return [each for each in os.environ.get("LD_LIBRARY_PATH", "").split(":") if os.path.isabs(each)]


def port_command(
    provider: Provider, memory_dir: Path, world: uuid.UUID, index: int, count: int, copies_dir: Path | None = None
) -> bytes:
    """For `shim_half_start`, in one of the `count` ranks on this node. All that are to talk must share `world`."""
    search = sites_library_dirs()
    if copies_dir:  # a port sees `memory_dir` as its /dev/shm
        search.insert(0, f"/dev/shm/{os.path.relpath(copies_dir, memory_dir)}")
    env = {"FI_UNIVERSE_SIZE": str(provider.most_links), **provider.defaults}
    env |= {name: value for name, value in os.environ.items() if name.startswith(_SITES_VARIABLES)}
    env |= {**_FOR_ALL, **provider.demands, "LD_LIBRARY_PATH": ":".join(search)}
    env |= {"FI_PROVIDER": provider.name.replace(";", ","), "FI_PSM3_UUID": str(world), "FI_OPX_UUID": world.hex}
    env |= {"MPI_LOCALRANKID": str(index), "MPI_LOCALNRANKS": str(count)}  # psm3 shares out a card by these
    sizes = provider.packet_bytes, provider.slots, provider.most_links
    arguments = [_LOADER, NATIVE_DIR / "towline-port", provider.name, provider.fabric, *sizes]
    words = [memory_dir, *arguments, "", *(f"{name}={value}" for name, value in env.items()), ""]
    return b"".join(os.fsencode(str(word)) + b"\0" for word in words)
