"""One site's emulated batch queue or pool, by the rules of its trace.

Like Slurm, a batch queue signals every process of a pilot: SIGUSR1 as a notice, SIGTERM at the wall limit or shortly
before a preemption's kill, then SIGKILL. A pool's notice reaches only the proxy, as a cloud's does.
"""

import asyncio
import contextlib
import functools
import itertools
import math
import os
import signal
from collections import Counter
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from typing import Literal

from towline.lab.machines import Machine, Machines, processes_of, send_signal
from towline.lab.record import Recorder
from towline.protocol.identity import Identity
from towline.protocol.lab import CancelInQueue, QueueReply, QueueRequest, SubmitToQueue
from towline.protocol.providers import Listed, PilotRequest
from towline.sim.trace import Burst, InitialPilot, PilotLuck, Site
from towline.site.providers.base import Site as ProviderSite

Ending = Literal["expired", "preempted", "killed", "crashed", "cancelled", "exited"]
_LISTED_AFTER_END_S = 60.0
_REBOOT_S = 30.0


@dataclass(eq=False)
class QueuedPilot:
    request: PilotRequest
    luck: PilotLuck
    state: Literal["queued", "running", "ended"] = "queued"
    machines: list[Machine] = field(default_factory=list)
    proxies: dict[int, int] = field(default_factory=dict)  # the pids of the living proxies, by node
    timers: list[asyncio.TimerHandle] = field(default_factory=list)
    deadline_s: float = math.inf
    ending: Ending | None = None  # set as soon as its fate is sealed
    outlives_kill_s: float = 0.0


class Queue:
    def __init__(self, site: Site, seed: int, machines: Machines, record: Recorder) -> None:
        self.site = site
        self.pilots: list[QueuedPilot] = []
        self.faults: Counter[str] = Counter()  # how many of each kind hold at present
        self.on_proxy_started: list[Callable[[Machine, int], None]] = []  # they get its process id
        self._seed, self._machines, self._record = seed, machines, record
        self._eligible: list[QueuedPilot] = []
        self._idle: list[Machine] = []
        self._requests, self._node_numbers = itertools.count(), itertools.count()

    @property
    def running(self) -> list[QueuedPilot]:
        return [pilot for pilot in self.pilots if pilot.state == "running"]

    def answer(self, request: QueueRequest) -> QueueReply:
        if self.faults["queue_down"]:
            return QueueReply(error="the queue's controller is down")
        if isinstance(request, SubmitToQueue):
            if problem := self._objection(request.request):
                self._record.note("refused", site=self.site.name, pilot=request.request.id, reason=problem)
                return QueueReply(error=problem, refused=True)
            self._submit(request.request)
            return QueueReply(error="the call timed out" if self.faults["submit_times_out"] else None)
        if isinstance(request, CancelInQueue):
            for pilot in [pilot for pilot in self.pilots if pilot.request.id == request.pilot]:
                self.terminate(pilot, "cancelled")
            return QueueReply()
        return QueueReply(pilots=[] if self.faults["queue_hides"] else [self._describe(each) for each in self.pilots])

    def _objection(self, request: PilotRequest) -> str | None:
        site = self.site
        if not 1 <= request.nodes <= (most := min(site.max_nodes_per_pilot, site.node_limit)):
            return f"a pilot has 1 to {most} nodes"
        if (request.wall_s or 0) > (site.wall_limit_s or math.inf):
            return f"the wall limit is {site.wall_limit_s} s"
        if sum(pilot.state != "ended" for pilot in self.pilots) >= site.max_pilots_queued_or_running:
            return f"at most {site.max_pilots_queued_or_running} pilots may be queued or running"
        if sum(pilot.state == "queued" for pilot in self.pilots) >= (site.max_pilots_queued or math.inf):
            return f"at most {site.max_pilots_queued} pilots may be queued"
        return None

    def _describe(self, pilot: QueuedPilot) -> Listed:
        listed = Listed(id=pilot.request.id, state=pilot.state, nodes=pilot.request.nodes)
        if pilot.state == "running" and math.isfinite(pilot.deadline_s):
            listed.ends_in_s = pilot.deadline_s - self._record.now_s
        elif pilot.state == "ended":
            listed.end = "expired" if pilot.ending == "expired" else "lost"
            listed.end = "preempted" if pilot.ending in ("preempted", "killed") else listed.end
            listed.detail = f"the queue lists it as {pilot.ending}"
        return listed

    def _submit(self, request: PilotRequest) -> None:
        luck = self.site.luck(self._seed, next(self._requests), request.nodes, self._record.now_s)
        pilot = QueuedPilot(request, luck)
        self.pilots.append(pilot)
        self._note("queued", pilot, wall_s=request.wall_s)

        def become_eligible() -> None:
            self._eligible.append(pilot)
            self._start_what_fits()

        self._after(pilot, pilot.luck.wait_s, become_eligible)

    def prepare(self, nodes: int) -> None:
        """Builds machines ahead of time."""
        self._idle += [self._new_machine() for _ in range(nodes)]

    def start_initial(self, id: str, index: int, initial: InitialPilot) -> None:
        request = PilotRequest(id=id, nodes=initial.nodes, wall_s=max(initial.end_s - self._record.now_s, 1e-3))
        luck = self.site.luck(self._seed, f"initial {index}", initial.nodes)
        self.pilots.append(QueuedPilot(request, luck, outlives_kill_s=initial.outlives_kill_s))
        self._start(self.pilots[-1])

    def _start_what_fits(self) -> None:
        free = self.site.granted_nodes - sum(pilot.request.nodes for pilot in self.running)
        for pilot in list(self._eligible):
            if pilot.request.nodes <= free:
                free -= pilot.request.nodes
                self._eligible.remove(pilot)
                self._start(pilot)

    def _new_machine(self) -> Machine:
        name, number = self.site.name, next(self._node_numbers)
        address = self._machines.wan.addresses[name].node(number)
        return self._machines.add(name, f"node-{name}-{number}", address, self.site.node_bytes_s)

    def take_machine(self, exclude: Collection[str] = ()) -> Machine:
        for machine in self._idle:
            if not (machine.name in exclude or machine.freezes or processes_of([machine])):
                self._idle.remove(machine)
                return machine
        return self._new_machine()

    def _start(self, pilot: QueuedPilot) -> None:
        wall_s = pilot.request.wall_s or self.site.wall_limit_s or math.inf
        pilot.state, pilot.deadline_s = "running", self._record.now_s + wall_s
        self._after(pilot, wall_s, lambda: self.terminate(pilot, "expired"))
        self._after(pilot, pilot.luck.preempted_after_s, lambda: self.preempt(pilot, pilot.luck.warned))
        self._after(pilot, pilot.luck.crashes_after_s, lambda: self.kill(pilot, "crashed"))
        pilot.machines = [self.take_machine(pilot.request.exclude) for _ in range(pilot.request.nodes)]
        self._note("started", pilot, machines=[machine.name for machine in pilot.machines])
        arguments = ProviderSite(self._machines.home, self.site.name).proxy_arguments(pilot.request.id)
        home = self._machines.home
        disks = [home.resolve(store.path) for store in home.deployment.sites[self.site.name].stores if store.direct]
        shared = {disk: disk for disk in disks if disk.is_dir()}
        identity = Identity("proxy", "node", self.site.name)
        with open(self._machines.files.logs / f"pilots-{self.site.name}.log", "ab") as log:
            for node, machine in enumerate(pilot.machines):
                exited = functools.partial(self._proxy_exited, pilot, node)
                pilot.proxies[node] = self._machines.run_python(
                    machine, [*arguments, str(node)], identity, shared, log.fileno(), exited
                )
                for tell in self.on_proxy_started:
                    tell(machine, pilot.proxies[node])

    def _proxy_exited(self, pilot: QueuedPilot, node: int, status: int) -> None:
        del pilot.proxies[node]
        if pilot.state == "running":
            self._note("proxy exited", pilot, node=node, status=status)
            if not pilot.proxies:
                pilot.outlives_kill_s = 0.0
                self.kill(pilot, pilot.ending or "exited")

    def burst(self, burst: Burst) -> None:
        for pilot, delay_s in self.site.victims(self._seed, burst, self.running):
            self._after(pilot, delay_s, functools.partial(self.preempt, pilot, pilot.luck.warned))

    def terminate(self, pilot: QueuedPilot, ending: Ending) -> None:
        if pilot.state == "queued":
            self._eligible = [each for each in self._eligible if each is not pilot]
            self._end(pilot, ending)
        elif pilot.state == "running":
            pilot.ending = pilot.ending or ending
            self._signal(pilot, signal.SIGTERM)
            self._after(pilot, self.site.kill_after_term_s, lambda: self.kill(pilot, ending))

    def preempt(self, pilot: QueuedPilot, warned: bool) -> None:
        notice_s = self.site.preemption.notice_s
        if not (warned and notice_s):
            return self.kill(pilot, "killed")
        pilot.ending = pilot.ending or "preempted"
        self._signal(pilot, signal.SIGUSR1)
        if self.site.kind == "batch":
            term_in_s = max(0.0, notice_s - self.site.kill_after_term_s)
            self._after(pilot, term_in_s, lambda: self._signal(pilot, signal.SIGTERM))
        self._after(pilot, notice_s, lambda: self.kill(pilot, "preempted"))

    def _signal(self, pilot: QueuedPilot, signum: signal.Signals) -> None:
        self._note("signalled", pilot, signal=signum.name)
        if self.site.kind == "batch" or signum == signal.SIGTERM:
            return send_signal(pilot.machines, signum)
        for pid in pilot.proxies.values():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signum)

    def kill(self, pilot: QueuedPilot, ending: Ending) -> None:
        if pilot.state != "running":
            return
        self._end(pilot, ending)
        if ending == "crashed":  # no last packet leaves a node that loses power
            for machine in pilot.machines:
                machine.port.unplug()
        if pilot.outlives_kill_s:
            self._linger(pilot)
        else:
            self._clear_nodes(pilot)
        self._start_what_fits()

    def _linger(self, pilot: QueuedPilot) -> None:
        """The pilot's agent would simply tell it to exit.

        So the pilot is cut off from the agents, and from nothing else.
        """
        agents = [each for each in self._machines.by_name.values() if each.name.startswith(f"agent-{self.site.name}-")]

        def block(on: bool) -> None:
            for these, those in ((agents, pilot.machines), (pilot.machines, agents)):
                for machine in these:
                    machine.port.block([other.port.address for other in those], on)

        def finish() -> None:
            self._clear_nodes(pilot)
            block(on=False)

        block(on=True)
        self._record.at(self._record.now_s + pilot.outlives_kill_s, finish)

    def _clear_nodes(self, pilot: QueuedPilot) -> None:
        send_signal(pilot.machines, signal.SIGKILL)
        self._note("cleared", pilot)
        crashed = pilot.ending == "crashed"

        def return_to_service() -> None:
            for machine in pilot.machines:
                self._machines.clear_tmp(machine)
                if crashed:
                    machine.port.plug()
            self._idle += pilot.machines

        self._record.at(self._record.now_s + (_REBOOT_S if crashed else 0.5), return_to_service)

    def _end(self, pilot: QueuedPilot, ending: Ending) -> None:
        pilot.state, pilot.ending = "ended", ending
        for timer in pilot.timers:
            timer.cancel()
        self._note("ended", pilot, ending=ending)
        self._after(pilot, _LISTED_AFTER_END_S + pilot.outlives_kill_s, lambda: self.pilots.remove(pilot))

    def _after(self, pilot: QueuedPilot, delay_s: float, action: Callable[[], None]) -> None:
        """Unless the pilot ends first."""
        if timer := self._record.at(self._record.now_s + delay_s, action):
            pilot.timers.append(timer)

    def _note(self, event: str, pilot: QueuedPilot, **facts: object) -> None:
        self._record.note(event, site=self.site.name, pilot=pilot.request.id, nodes=pilot.request.nodes, **facts)
