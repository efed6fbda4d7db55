"""The processes of the simulated program. As under the real shim, they do nothing while parked or without a lease."""

import signal
from collections import defaultdict, deque
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING

from tests.simulation.program import (
    EMPTY_LOG,
    SCRIPT_STEPS,
    Log,
    Rank,
    appended,
    arguments,
    mix,
)
from towline.host.layouts import image
from towline.pilot.page import NodePage
from towline.protocol.orders import Launch

if TYPE_CHECKING:
    from tests.simulation.nodes import Node
    from tests.simulation.world import World

COMPUTE_S = (0.8, 1.1)
_RESEND_S = 0.5


class Page(NodePage):
    def __init__(self, run_dir: Path, level: int) -> None:
        self._page = image.NodePage()
        self.until_s = 0.0
        self.on_change: Callable[[], None] = lambda: None

    def lease_until(self, instant_s: float) -> None:
        super().lease_until(instant_s)
        self.until_s = instant_s
        self.on_change()


class Gang:
    """One incarnation, over all its nodes."""

    def __init__(self, launch: Launch) -> None:
        self.launch = launch
        self.node_of = {rank: index for index, node in enumerate(launch.nodes) for rank in node.ranks}
        self.hosted_launches: dict[int, HostedLaunch] = {}
        self.job = launch.user, launch.incarnation.job  # an id that no user was told may be used again
        self.acts = 0
        self.steps_at_s: list[float] = []  # of rank 0
        self.slowed_steps: set[int] = set()  # those in which a rank computed on a slow machine

    def is_of(self, launch: Launch) -> bool:
        """After a lost disk, two launches may share an epoch. So may early ones."""
        own = self.launch
        return (launch.incarnation, launch.nodes, launch.early) == (own.incarnation, own.nodes, own.early)

    def wake(self) -> None:
        for hosted in self.hosted_launches.values():
            hosted.wake()

    @property
    def leased(self) -> bool:
        return any(hosted.leased for hosted in self.hosted_launches.values())

    @property
    def steps(self) -> int:
        """Of rank 0."""
        lead = self.hosted_launches.get(self.node_of[0])
        return lead.files.get(0, EMPTY_LOG)[0] if lead else 0


class HostedLaunch:
    """One incarnation on one node."""

    def __init__(self, world: "World", node: "Node", gang: Gang, index: int, page: Page) -> None:
        self.world, self._kernel = world, world.kernel
        self.node, self.gang, self.index, self.launch, self._page = node, gang, index, gang.launch, page
        self.own_ranks = self.launch.nodes[index].ranks
        self.ranks: dict[int, Rank] = {}
        self.inboxes: dict[int, list[int]] = {rank: [] for rank in self.own_ranks}
        self.files: dict[int, Log] = {}
        self.stdout: dict[int, Log] = {}
        self.events: dict[int, list[tuple[str, int]]] = {}  # see `events.py`
        self.computed_s: dict[int, float] = defaultdict(float)
        self.is_suspended = False  # as by SIGSTOP: its ranks neither run nor park
        self.arriving = 0  # messages on their way here
        self.alive, self.parked = True, False
        self.ready = self.begun = False
        self.on_exit: Callable[[int, int], None] = lambda rank, status: None
        self._needed, self._fails_at = arguments(self.launch.spec)
        self._computing: set[int] = set()
        self._starved = False  # a rank waits for the lease
        self._outboxes: dict[int, deque[int]] = defaultdict(deque)  # by the rank that they go to
        gang.hosted_launches[index] = node.hosted_launches[gang] = self
        page.on_change = self._lease_changed
        self._lease_changed()

    @property
    def leased(self) -> bool:
        """A frozen process counts: it may thaw at any instant."""
        return self.alive and self.node.host.now_s < self._page.until_s

    def kill(self) -> None:
        if self.alive:
            self.alive = False
            del self.node.hosted_launches[self.gang]

    def end_rank(self, rank: int, status: int) -> None:
        if self.alive and self.ranks[rank].status is None:
            self.ranks[rank].status = status
            self.on_exit(rank, status)

    def wake(self) -> None:
        for rank in self.ranks:
            self.node.programs.after(0.0, self._advance, rank)

    def _lease_changed(self) -> None:
        if self.leased:
            self._kernel.watch(self.world.checker.leased, self)
            if self._starved:
                self._starved = False
                self.wake()

    def _advance(self, number: int, computed: bool = False) -> None:
        if computed:
            self._computing.discard(number)
        rank = self.ranks.get(number)
        if not rank or rank.status is not None or number in self._computing or self.parked or self.is_suspended:
            return
        if not self.leased:
            self._starved = True
            return
        is_script = number not in self.inboxes
        if number == 0 and rank.steps == self._fails_at:
            return self.end_rank(number, 1)
        if computed and self.node.machine.has("tight"):
            self.node.machine.filled_until_s = self._kernel.now_s + 5
        if computed and self.node.machine.has("crashes", "disk", "tight"):
            return self.end_rank(number, -signal.SIGBUS)
        if rank.steps == (SCRIPT_STEPS if is_script else self._needed):
            return self.end_rank(number, 0)
        if not rank.sent and not computed:
            self._computing.add(number)
            compute_s = self._kernel.random.uniform(*COMPUTE_S) * (1 + self.node.machine.has("slow"))
            if self.node.machine.has("slow") and not is_script:
                self.gang.slowed_steps.add(rank.steps)
            compute_s *= self.world.work_of(self.launch, number, rank.steps)
            self.computed_s[number] += compute_s
            return self.node.programs.after(compute_s, self._advance, number, True)
        if not rank.sent:
            self._act()
            rank.sent = True
            if not is_script:
                self._send((number + 1) % self.launch.spec.ranks, rank.value)
        if is_script or self.inboxes[number]:
            self._act()
            rank.value = mix(rank.value, 0 if is_script else self.inboxes[number].pop(0))
            rank.steps, rank.sent = rank.steps + 1, False
            self.gang.steps_at_s += [self._kernel.now_s] * (number == 0)
            for logs in (self.files, self.stdout):
                logs[number] = appended(logs.get(number, EMPTY_LOG), rank.value)
            self._advance(number)

    def _act(self) -> None:
        self.gang.acts += 1
        self.world.checker.acted(self)

    def _send(self, to: int, value: int) -> None:
        receiver = self.gang.hosted_launches[self.gang.node_of[to]]
        receiver.arriving += 1
        self._outboxes[to].append(value)
        self._kernel.nature.after(
            0.0 if receiver is self else self._kernel.random.uniform(0, self.world.transit_s), self._carry, to
        )

    def _carry(self, to: int) -> None:
        """The routers deliver in order and once, for as long as both ends live."""
        receiver, job = self.gang.hosted_launches[self.gang.node_of[to]], self.launch.incarnation.job
        here, there = self.node.host, receiver.node.host
        if not there.up and job not in self.world.aborted and self._kernel.chance(0.3):
            self.world.aborted.add(job)  # as a program may do when a peer vanishes
            self.node.programs.after(0.0, self.end_rank, (to - 1) % self.launch.spec.ranks, 1)
        elif not (self.alive and receiver.alive):
            return
        elif receiver is self or (here.awake and there.awake and here.reaches(there)):
            receiver.arriving -= 1
            receiver.inboxes[to].append(self._outboxes[to].popleft())
            receiver.node.programs.after(0.0, receiver._advance, to)
        else:
            self._kernel.nature.after(_RESEND_S, self._carry, to)
