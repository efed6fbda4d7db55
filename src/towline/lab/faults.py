"""Carries out faults, from a trace or on demand. Faults may overlap: each is undone by itself."""

import functools
import math
import random
from collections.abc import Callable
from dataclasses import dataclass
from typing import assert_never

import msgspec

from towline.lab import node_faults
from towline.lab.clocks import Clocks
from towline.lab.control import Strike
from towline.lab.daemons import Daemon
from towline.lab.machines import Machine, Machines, freeze
from towline.lab.queue import Queue, QueuedPilot
from towline.lab.record import Recorder
from towline.lab.user import admin_network
from towline.net.leader import find_leader
from towline.protocol.api import GetSites, SiteStatus
from towline.protocol.base import Refusal
from towline.sim.trace import Fault

Undo = Callable[[], None]
_MAX_STEP_S = 1e9
_USUAL_IOPS = 10_000


@dataclass(eq=False)
class _Holding:
    text: str
    undos: list[Undo]


class Faults:
    def __init__(
        self, machines: Machines, daemons: dict[str, Daemon], queues: dict[str, Queue], record: Recorder, seed: int
    ) -> None:
        self.holding: list[_Holding] = []
        self._machines, self._daemons, self._queues, self._record = machines, daemons, queues, record
        self._luck = random.Random(f"{seed}/faults")
        self._slowings: dict[str, list[float]] = {}
        self._cut_off: list[str] = []
        self._clocks = Clocks(machines)

    async def from_trace(self, fault: Fault) -> None:
        fields = msgspec.structs.asdict(fault)
        del fields["at_s"]
        try:
            await self.strike(Strike(**fields))
        except Refusal as refusal:  # such as a freeze when no pilot runs
            self._record.note("fault missed", kind=fault.kind, reason=str(refusal))

    async def strike(self, strike: Strike) -> str:
        if strike.duration_s is not None and not 0 <= strike.duration_s < math.inf:
            raise Refusal("a fault's duration cannot be negative or infinite")
        targets, undos = await self._do(strike)
        text = f"{strike.kind}: {', '.join(targets)}"
        self._record.note("fault", kind=strike.kind, targets=targets, duration_s=strike.duration_s)
        if undos:
            holding = _Holding(text, undos)
            self.holding.append(holding)
            if strike.duration_s is not None:
                self._record.at(self._record.now_s + strike.duration_s, lambda: self._undo(holding))
        return text

    def heal(self) -> None:
        for holding in list(self.holding):
            self._undo(holding)

    def _undo(self, holding: _Holding) -> None:
        if holding in self.holding:
            self.holding.remove(holding)
            for undo in holding.undos:
                undo()
            self._record.note("healed", fault=holding.text)

    async def _do(self, strike: Strike) -> tuple[list[str], list[Undo]]:
        """Returns the names of what it hit, and what undoes it."""
        match strike.kind:
            case "coordinator_crash":
                leader = await self._leader()
                return [leader.name], [await leader.cut_power()]
            case "gateway_crash":
                gateway = self._gateway(strike)
                return [gateway.name], [await gateway.kill()]
            case "slow_gateway":
                gateway = self._gateway(strike)
                return [gateway.name], [self._slow(gateway, _needed(strike, "factor", strike.factor))]
            case "site_cut_off":
                return [strike.site], self._cut_off_site(self._queue(strike.site).site.name)
            case "link_cut":
                ends = self._queue(strike.source).site.name, self._queue(strike.to).site.name
                if ends[0] == ends[1]:
                    raise Refusal("a link joins two different sites")
                ways = [ends] if strike.one_way else [ends, ends[::-1]]
                return [f"{one} to {other}" for one, other in ways], [self._cut(*way) for way in ways]
            case "queue_down" | "queue_hides" | "submit_times_out":
                faults = self._queue(strike.site).faults
                faults.update([strike.kind])
                return [strike.site], [lambda: faults.subtract([strike.kind])]
            case "storage_full":
                return [strike.site], [store.fill_disk() for store in self._of_kind("store", strike.site)]
            case "storage_lost":
                return [strike.site], [await store.wipe() for store in self._of_kind("store", strike.site)]
            case "clock_step":
                offset_s = _needed(strike, "offset_s", strike.offset_s)
                if not abs(offset_s) <= _MAX_STEP_S:
                    raise Refusal(f"a clock can be stepped by at most {_MAX_STEP_S:g} s")
                self._clocks.step(self._queue(strike.site).site.name, offset_s)
                return [strike.site], []
            case "kill" | "lose_host":
                return [strike.daemon], [await self._daemon(strike).kill(lose_host=strike.kind == "lose_host")]
            case "freeze":
                return [strike.daemon], [freeze([self._daemon(strike).machine])]
            case "wipe":
                return [strike.daemon], [await self._daemon(strike).wipe()]
            case "rewind":
                return [strike.daemon], [await self._daemon(strike).rewind()]
            case "disk_full":
                return [strike.daemon], [self._daemon(strike).fill_disk()]
            case "disk_damaged":
                return [strike.daemon], [await self._daemon(strike).damage_disk(self._luck)]
            case "disk_slow":
                iops = max(1.0, _USUAL_IOPS * _needed(strike, "factor", strike.factor))
                return [strike.daemon], [self._daemon(strike).slow_disk(iops)]
            case "disk_hung":
                return [strike.daemon], [self._daemon(strike).slow_disk(0.0)]
            case "disk_unreadable":
                return [strike.daemon], [self._daemon(strike).fail_reads()]
            case "copy_disk":
                self._daemon(strike).copy_disk()
                return [strike.daemon], []
            case "node_disk_full":
                node = self._node(strike)
                return [node.name], [node_faults.fail_writes(self._queues[node.site], node)]
            case "node_no_store":
                node = self._node(strike)
                ways_out = [*self._of_kind("store", node.site), *self._of_kind("gateway", node.site)]
                return [node.name], [node_faults.cut_off_from(node, [daemon.machine for daemon in ways_out])]
            case "node_slow":
                node = self._node(strike)
                return [node.name], [node_faults.slow_down(node, _needed(strike, "factor", strike.factor))]
            case "rank_stopped":
                node = self._node(strike)
                return [node.name], [node_faults.stop_rank(node)]
            case (
                "freeze_pilots"
                | "expire_pilot"
                | "preempt_pilot"
                | "kill_pilot"
                | "crash_pilot"
                | "outlive_kill"
                | "isolate_pilot"
            ):
                victims = self._victims(strike)
                undos = [undo for queue, pilot in victims for undo in _strike_pilot(strike, queue, pilot)]
                return [pilot.request.id for _, pilot in victims], undos
            case _:
                assert_never(strike.kind)

    def _queue(self, site: str) -> Queue:
        if site not in self._queues:
            raise Refusal(f"this fault needs a site, one of {', '.join(self._queues)}; not {site!r}")
        return self._queues[site]

    def _daemon(self, strike: Strike) -> Daemon:
        if strike.daemon not in self._daemons:
            raise Refusal(f"this fault needs a daemon, one of {', '.join(self._daemons)}; not {strike.daemon!r}")
        return self._daemons[strike.daemon]

    def _of_kind(self, kind: str, site: str | None = None) -> list[Daemon]:
        sites = self._queues if site is None else [self._queue(site).site.name]
        found = [each for each in self._daemons.values() if each.service.kind == kind and each.service.site in sites]
        if not found:
            raise Refusal(f"this lab runs no {kind}")
        return found

    def _gateway(self, strike: Strike) -> Daemon:
        if strike.daemon:
            return self._daemon(strike)
        gateways = self._of_kind("gateway", strike.site)
        return self._luck.choice([each for each in gateways if each.pid is not None] or gateways)

    async def _leader(self) -> Daemon:
        replicas = self._of_kind("coordinator")
        if len(replicas) > 1:
            try:
                network = admin_network(self._machines.home)
                channel, _ = await find_leader(network, GetSites(), list[SiteStatus], patience_s=2.0)
            except OSError:  # none leads, so any will do
                return self._luck.choice([each for each in replicas if each.pid is not None] or replicas)
            channel.close()
            return replicas[int(channel.peer.name)]
        return replicas[0]

    def _victims(self, strike: Strike) -> list[tuple[Queue, QueuedPilot]]:
        queues = [self._queue(strike.site)] if strike.site else self._queues.values()
        running = [(queue, pilot) for queue in queues for pilot in queue.running]
        running = [(queue, pilot) for queue, pilot in running if strike.pilot in ("", pilot.request.id)]
        if not running:
            raise Refusal(f"no pilot {strike.pilot}".rstrip() + f" runs at {strike.site or 'any site'}", "no_pilot")
        return self._luck.sample(running, min(strike.pilots or 1, len(running)))

    def _node(self, strike: Strike) -> Machine:
        if not strike.node:
            return self._luck.choice(self._victims(strike)[0][1].machines)
        nodes = {name: machine for name, machine in self._machines.by_name.items() if name.startswith("node-")}
        if strike.node not in nodes:
            raise Refusal(f"this fault needs a node, one of {', '.join(nodes)}; not {strike.node!r}")
        return nodes[strike.node]

    def _cut(self, source: str, target: str) -> Undo:
        self._machines.wan.cut(source, target)
        return functools.partial(self._machines.wan.mend, source, target)

    def _cut_off_site(self, site: str) -> list[Undo]:
        files = self._machines.files

        def admit_clients() -> None:
            self._cut_off.remove(site)
            if site not in self._cut_off:
                files.open_entry(site)

        self._cut_off.append(site)
        files.entry(site).unlink(missing_ok=True)
        others = [other for other in self._queues if other != site]
        return [admit_clients, *(self._cut(*way) for other in others for way in ((site, other), (other, site)))]

    def _slow(self, gateway: Daemon, factor: float) -> Undo:
        """A gateway has no cap of its own, so its bandwidth is taken to be that of a node or the uplink."""
        site = self._queues[gateway.service.site].site
        factors = self._slowings.setdefault(gateway.name, [])

        def apply(change: Callable[[float], None]) -> None:
            change(factor)
            slowed = math.prod(factors) * min(site.node_bytes_s, site.uplink_bytes_s)
            gateway.machine.port.limit(slowed if factors else None)

        apply(factors.append)
        return lambda: apply(factors.remove)


def _strike_pilot(strike: Strike, queue: Queue, pilot: QueuedPilot) -> list[Undo]:
    if strike.kind == "freeze_pilots":
        return [freeze(pilot.machines)]
    if strike.kind == "isolate_pilot":
        for machine in pilot.machines:
            machine.port.unplug()
        return [machine.port.plug for machine in pilot.machines]
    if strike.kind == "expire_pilot":
        queue.terminate(pilot, "expired")
    elif strike.kind == "preempt_pilot":
        queue.preempt(pilot, warned=True)
    elif strike.kind == "outlive_kill":
        pilot.outlives_kill_s = _needed(strike, "duration", strike.duration_s)
        queue.kill(pilot, "expired")
    else:
        queue.kill(pilot, "crashed" if strike.kind == "crash_pilot" else "killed")
    return []


def _needed(strike: Strike, name: str, value: float | None) -> float:
    if value is None:
        raise Refusal(f"a {strike.kind} fault needs its {name}")
    return value
