"""A model of a site's batch queue, with wall limits, preemption, and pilots that outlive their kill."""

from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Literal

from tests.simulation.breach import require
from tests.simulation.links import pause
from tests.simulation.nodes import Machine, Node
from towline.protocol.base import Endpoint
from towline.protocol.providers import Listed, PilotRequest
from towline.site.providers.base import QueueError

if TYPE_CHECKING:
    from tests.simulation.world import World

FORGET_S = 30.0


@dataclass(eq=False)
class Allocation:
    request: PilotRequest
    state: Literal["queued", "running", "ended"] = "queued"
    end: Literal["expired", "preempted", "lost"] | None = None
    deadline_s: float | None = None
    nodes: list[Node] = field(default_factory=list)


class Queue:
    """Implements `Provider`."""

    def __init__(self, world: "World", site: str) -> None:
        self._world, self._kernel, self._site = world, world.kernel, site
        self._config = world.deployment.sites[site]
        self.allocations: list[Allocation] = []
        self.nodes: dict[Endpoint, Node] = {}
        self.machines: list[Machine] = []
        self.can_exclude = True
        self.down_until_s = 0.0
        self.waits_s: tuple[float, float] | None = None  # the least and the most, if not as the deployment says

    @property
    def running(self) -> list[Allocation]:
        return [allocation for allocation in self.allocations if allocation.state == "running"]

    async def submit(self, request: PilotRequest) -> None:
        self._kernel.watch(require, request.nodes > 0, f"pilot {request.id} was submitted with no nodes")
        if self._kernel.now_s >= self.down_until_s or self._kernel.chance(0.5):  # a call that times out may be accepted
            allocation = Allocation(request)
            self.allocations.append(allocation)
            wait_s = self._kernel.random.uniform(*self.waits_s or (0.2, 2 * (self._config.queue_wait_s or 1.0)))
            self._kernel.nature.after(wait_s, self._start, allocation)
        await self._answer()

    def grant(self, request: PilotRequest) -> None:
        """A pilot that no agent has asked for starts now."""
        self.allocations.append(allocation := Allocation(request))
        self._start(allocation)

    async def poll(self) -> list[Listed]:
        for allocation in self.running:
            if not any(node.host.up for node in allocation.nodes):  # a batch job ends when its processes have
                self.kill(allocation, "lost")
        listed = [self._listed(allocation) for allocation in self.allocations]
        await self._answer()
        return listed

    async def cancel(self, pilot: str) -> None:
        await self._answer()
        for allocation in self.allocations:
            if allocation.request.id == pilot:
                self.kill(allocation, "lost")

    async def _answer(self) -> None:
        down = self._kernel.now_s < self.down_until_s
        await pause(self._kernel.host, self._kernel.delay_s())
        if down:
            raise QueueError("it timed out")

    def preempt(self, allocation: Allocation, end: Literal["expired", "preempted"], notice_s: float) -> None:
        for node in allocation.nodes if notice_s else ():
            node.warn(notice_s)
        self._kernel.nature.after(notice_s, self.kill, allocation, end)

    def kill(self, allocation: Allocation, end: Literal["expired", "preempted", "lost"], linger_s: float = 0.0) -> None:
        if allocation.state != "ended":
            self._kernel.note(self._site, f"pilot {allocation.request.id} ends ({end}), lingering {linger_s:.1f} s")
            allocation.state, allocation.end = "ended", end
            self._kernel.nature.after(FORGET_S, self.allocations.remove, allocation)
            for node in allocation.nodes:
                self._kernel.nature.after(linger_s, node.die)

    def _start(self, allocation: Allocation) -> None:
        request, nature = allocation.request, self._kernel.nature
        if allocation.state != "queued":
            return
        if sum(other.request.nodes for other in self.running) + request.nodes > self._config.node_limit:
            return nature.after(2.0, self._start, allocation)
        allocation.state = "running"
        for index in range(request.nodes):
            endpoint = Endpoint(self._site, f"node{len(self.nodes)}")
            node = self.nodes[endpoint] = Node(self._world, request.id, index, endpoint, self._free_machine(request))
            allocation.nodes.append(node)
        if wall_s := request.wall_s or self._config.wall_limit_s:
            allocation.deadline_s = self._kernel.now_s + wall_s
            nature.after(wall_s, self.preempt, allocation, "expired", self._config.kill_after_term_s)

    def _free_machine(self, request: PilotRequest) -> Machine:
        """The first, as Slurm would choose."""
        taken = {node.machine.name for node in self.nodes.values() if node.host.up}
        taken.update(request.exclude if self.can_exclude else ())
        return next((each for each in self.machines if each.name not in taken), None) or self.add_machine()

    def add_machine(self) -> Machine:
        self.machines.append(Machine(self._kernel, f"{self._site}{len(self.machines)}"))
        return self.machines[-1]

    def _listed(self, allocation: Allocation) -> Listed:
        ends_in_s = None if allocation.deadline_s is None else max(0.0, allocation.deadline_s - self._kernel.now_s)
        request = allocation.request
        return Listed(
            id=request.id, state=allocation.state, nodes=request.nodes, ends_in_s=ends_in_s, end=allocation.end
        )
