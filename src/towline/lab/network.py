"""The lab's network, all of it in namespaces of the lab's own.

    machine ── switch ── border ── delay line ── border ── switch ── machine
            (node)   (uplink)   (link)                the rate limits, by where they act

Everything is routed, and every device has the same hardware address and one permanent neighbour. So there is no ARP,
whose table all namespaces share and a few hundred nodes would overflow.
"""

import itertools
import json
import math
import os
import subprocess
import sys
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from towline.lab import linux
from towline.lab.layout import Addresses, Plan
from towline.protocol.base import Refusal

_MAC, _NEXT_HOP, _MTU = "02:00:00:00:00:01", "169.254.0.1", 9000
_QUEUE_S = 0.05  # how much traffic waits at a rate limit before it is dropped
_DELAY_LINE_BYTES_S = 400e6  # what one copy of the delay line carries with ease
_MAX_DELAY_LINES = 8
TOOL_PATH = os.pathsep.join([os.environ.get("PATH", ""), "/usr/sbin", "/sbin"])


class Namespace:
    def __init__(self, forwards: bool = False) -> None:
        self.fd = linux.new_network()
        settings = {"ipv4/ip_forward": int(forwards), "ipv6/conf/default/disable_ipv6": 1}
        settings |= {f"ipv4/conf/{devices}/rp_filter": 0 for devices in ("all", "default")}
        with linux.in_network(self.fd):
            for name, value in settings.items():
                if (file := Path("/proc/sys/net", name)).exists():
                    file.write_text(str(value))

    def run(self, tool: str, commands: Iterable[str], peers: Iterable["Namespace"] = ()) -> None:
        with linux.in_network(self.fd):
            done = subprocess.run(
                [tool, "-batch", "-"],
                input="".join(f"{command}\n" for command in commands),
                capture_output=True,
                text=True,
                pass_fds=[peer.fd for peer in peers],
                env={"PATH": TOOL_PATH},
            )
        if done.returncode:
            hint = "the lab needs the kernel modules veth and sch_tbf"
            raise Refusal(f"`{tool}` failed ({hint}): {done.stderr.strip()}")

    def limit(self, device: str, bytes_s: float | None) -> None:
        """Caps what leaves by the device."""
        if bytes_s is None:
            return self.run("tc", [f"qdisc replace dev {device} root noqueue"])
        bytes_s = min(max(bytes_s, 1000), 100e9)
        burst = int(max(bytes_s / 1000, 1 << 17))  # at least an offload unit, or tbf would cut each up
        queue = int(min(max(bytes_s * _QUEUE_S, 1 << 18), 1 << 30))
        self.run("tc", [f"qdisc replace dev {device} root tbf rate {int(8 * bytes_s)}bit burst {burst} limit {queue}"])


def _cable(device: str, peer_device: str, peer: Namespace) -> str:
    common = f"address {_MAC} mtu {_MTU}"
    return f"link add {device} {common} type veth peer name {peer_device} {common} netns /proc/self/fd/{peer.fd}"


def _route(network: str, device: str) -> str:
    return f"route replace {network} via {_NEXT_HOP} dev {device} onlink"


def _bring_up(device: str, networks: Iterable[str]) -> list[str]:
    return [
        "link set lo up",
        f"link set {device} up",
        f"neigh replace {_NEXT_HOP} lladdr {_MAC} dev {device} nud permanent",
        *(_route(network, device) for network in networks),
    ]


class Port:
    """One machine's place on its site's switch."""

    def __init__(self, switch: Namespace, device: str, address: str, reaches: list[str]) -> None:
        self.namespace, self.address = Namespace(), address
        self._switch, self._device = switch, device
        self._unplugged = 0
        switch.run("ip", [_cable(device, "eth0", self.namespace), *_bring_up(device, [address])], [self.namespace])
        own = [f"addr add {address}/16 dev eth0 noprefixroute"]
        self.namespace.run("ip", own + _bring_up("eth0", reaches))

    def limit(self, bytes_s: float | None) -> None:
        self._switch.limit(self._device, bytes_s)
        self.namespace.limit("eth0", bytes_s)

    def unplug(self) -> None:
        """Packets vanish both ways, and neither end is told."""
        self._unplugged += 1
        if self._unplugged == 1:
            self._switch.run("ip", [f"route replace blackhole {self.address}"])
            self._set_forwarding(False)

    def plug(self) -> None:
        self._unplugged -= 1
        if not self._unplugged:
            self._switch.run("ip", [_route(self.address, self._device)])
            self._set_forwarding(True)

    def block(self, addresses: list[str], on: bool) -> None:
        """While it is on, nothing that this machine sends reaches those."""
        self.namespace.run("ip", [f"route {'replace' if on else 'del'} blackhole {each}" for each in addresses])

    def _set_forwarding(self, on: bool) -> None:
        with linux.in_network(self._switch.fd):
            Path(f"/proc/sys/net/ipv4/conf/{self._device}/forwarding").write_text(str(int(on)))


class Wan:
    def __init__(self, plan: Plan) -> None:
        self._plan, trace = plan, plan.trace
        self._numbers = {site.name: number for number, site in enumerate(trace.sites)}
        self.addresses = {name: Addresses(trace, name) for name in self._numbers}
        self._switches = {name: Namespace(forwards=True) for name in self._numbers}
        self._borders = {name: Namespace(forwards=True) for name in self._numbers}
        self._between = Namespace()
        self._ports = itertools.count()
        self._cuts: Counter[tuple[str, str]] = Counter()
        for site in trace.sites:
            self._join_switch_to_border(site.name, site.uplink_bytes_s)
        for link in trace.links:
            for source, target in (link.between, link.between[::-1]):
                self._lay_link(source, target, link.bytes_s)
        self.delay_lines = self._start_delay_lines()

    def _join_switch_to_border(self, site: str, bytes_s: float) -> None:
        switch, border, addresses = self._switches[site], self._borders[site], self.addresses[site]
        outward = [_cable("uplink", "site", border), *_bring_up("uplink", self._other_edges(site))]
        switch.run("ip", [*outward, "route add blackhole default"], [border])
        border.run("ip", [*_bring_up("site", [addresses.edge]), "route add blackhole default"])
        switch.limit("uplink", bytes_s)
        border.limit("site", bytes_s)

    def _other_edges(self, site: str) -> list[str]:
        return [addresses.edge for name, addresses in self.addresses.items() if name != site]

    def _device(self, source: str, target: str) -> str:
        """The device's name, at both ends of the cable from the source's border to the delay line."""
        return f"wan{self._numbers[source]}to{self._numbers[target]}"

    def _lay_link(self, source: str, target: str, bytes_s: float) -> None:
        border, device = self._borders[source], self._device(source, target)
        commands = [_cable(device, device, self._between), *_bring_up(device, [self.addresses[target].edge])]
        border.run("ip", commands, [self._between])
        border.limit(device, bytes_s)
        self._between.run("ip", [f"link set {device} up"])

    def _start_delay_lines(self) -> list[subprocess.Popen[bytes]]:
        links, closed = self._plan.trace.links, self._plan.options.outbound_only
        lines = [
            (
                self._device(one, other),
                self._device(other, one),
                link.rtt_ms / 2e3,
                link.jitter_ms / 2e3,
                other in closed,
            )
            for link in links
            for one, other in (link.between, link.between[::-1])
        ]
        wanted = math.ceil(max((link.bytes_s for link in links), default=0) / _DELAY_LINE_BYTES_S)
        count = min(wanted, _MAX_DELAY_LINES, max(1, len(os.sched_getaffinity(0)) // 2))
        command = [sys.executable, "-I", "-S", str(Path(__file__).with_name("delay_line.py")), json.dumps(lines)]
        with linux.in_network(self._between.fd):
            processes = [subprocess.Popen(command, stdout=subprocess.PIPE) for _ in range(count)]
        for process in processes:
            assert process.stdout
            with process.stdout:
                process.stdout.read()
        return processes

    def attach(self, site: str, address: str) -> Port:
        addresses = self.addresses[site]
        reaches = [addresses.network, *(self._other_edges(site) if addresses.is_edge(address) else [])]
        return Port(self._switches[site], f"port{next(self._ports)}", address, reaches)

    def cut(self, source: str, target: str) -> None:
        """One way. Cuts may overlap, and each needs its own `mend`."""
        self._cuts[source, target] += 1
        self._borders[source].run("ip", [f"route replace blackhole {self.addresses[target].edge}"])

    def mend(self, source: str, target: str) -> None:
        self._cuts[source, target] -= 1
        if not self._cuts[source, target]:
            self._borders[source].run("ip", [_route(self.addresses[target].edge, self._device(source, target))])
