"""The real coordinators, around a model of the control store that elects whom it likes."""

import asyncio
import math
from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING

from tests.simulation.kernel import Host
from tests.simulation.links import Network, pause, resolve
from tests.simulation.standbys import follow
from towline.coordinator import replica
from towline.coordinator.control.api import Changes, Deposed, Follower
from towline.coordinator.control.mirrored import MirroredStore
from towline.coordinator.standby import Standby
from towline.coordinator.state.core import Coordinator
from towline.protocol.api import Request
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity

if TYPE_CHECKING:
    from tests.simulation.world import World

TIMER_GRAIN_S = 0.25  # keeps a run short, and is no kinder than reality


class ControlStore:
    def __init__(self, term: int = 0, records: Mapping[str, bytes] | None = None) -> None:
        self.term, self.records = term, dict(records or {})
        self.earlier: list[tuple[int, dict[str, bytes]]] = []  # as it was before each commit
        self.damaged: dict[str, bytes] = {}  # what the disk gives for these records, until they are written again

    def commit(self, changes: Changes) -> None:
        self.earlier.append((self.term, self.records))
        self.damaged = {key: value for key, value in self.damaged.items() if key not in changes}
        self.records = {key: value for key, value in {**self.records, **changes}.items() if value is not None}


class Term:
    """Its holder learns that it is over only by asking."""

    limit_bytes = math.inf

    def __init__(self, world: "World", holder: "Replica", number: int) -> None:
        self._world, self._holder, self._host, self.number = world, holder, holder.host, number
        self._control = world.control
        self.resigned = False

    def _disk_fails(self) -> bool:
        return self._world.kernel.now_s < self._holder.failing_until_s

    def _holds(self) -> bool:
        is_newest = self._control is self._world.control and self._control.term == self.number
        return is_newest and self._world.has_quorum(self._host.site)

    async def load(self) -> dict[str, bytes]:
        await self.confirm()
        return self._world.control.records | self._world.control.damaged

    async def commit(self, changes: Changes) -> None:
        written, life = self._host.loop.create_future(), self._host.life

        def write() -> None:
            fails = self._disk_fails()  # a commit that fails so may have reached the disk all the same
            if holds := self._holds() and not (fails and self._world.kernel.chance(0.5)):
                self._control.commit(changes)
                self._world.checker.committed(changes)
            if self._host.life == life:
                self._host.soon(resolve, written, holds and not fails)

        if self._host.up:
            self._world.faults.tempt(self._host)
            self._world.kernel.nature.soon(write)  # it is on its way even if this host now dies
        if not await written:
            raise Deposed("a commit failed")

    async def confirm(self) -> None:
        holds = self._holds() and not self._disk_fails()
        await pause(self._host, self._world.kernel.delay_s())
        if not holds:
            raise Deposed("it has no quorum")

    async def replicated(self) -> None:
        pass

    async def ended(self) -> None:
        await asyncio.Event().wait()

    async def resign(self) -> None:
        self.resigned = True


class Replica:
    """Also the `ControlStore` of its coordinator."""

    awaited = ""

    def __init__(self, world: "World", index: int) -> None:
        self._world, self._config = world, world.deployment.coordinators[index]
        self._identity = Identity("coordinator", str(index), self._config.site)
        self.host = Host(world.kernel, f"coordinator-{index}", self._config.site)
        self.host.timer_grain_s = TIMER_GRAIN_S
        self.failing_until_s = 0.0  # its disk gives EIO
        self._real: replica.Replica | None = None
        self._term: Term | None = None
        self._election: asyncio.Future[Term] | None = None

    @property
    def leads(self) -> bool:
        """As far as it knows."""
        return bool(self.host.up and self._real and self._real._leader)

    @property
    def term(self) -> int | None:
        return self._term.number if self._term and not self._term.resigned else None

    @property
    def campaigns(self) -> bool:
        return self._election is not None and not self._election.done()

    @property
    def state(self) -> Coordinator:
        assert self._real and self._real._leader
        return self._real._leader._state

    def start(self) -> None:
        if not self.host.up:
            self._real = self._term = None
            self.host.start(self._serve)

    async def _serve(self) -> None:
        network = Network(self._world, self.host, self._identity)
        self._real = replica.Replica(network, MirroredStore(self, network) if self._world.mirrored else self)
        network.serve(self._config.address, self._real.on_link)
        await self._real.campaign_forever()

    async def campaign(self, above: int = 0, follower: Follower | None = None) -> Term:
        election: asyncio.Future[Term] = self.host.loop.create_future()
        self._election = election
        self._world.control.term = max(self._world.control.term, above)
        if len(self._world.replicas) == 1:
            self.win()
        first = len(self._world.control.earlier)
        term = await election
        if isinstance(follower, Standby):
            try:
                records = await term.load()
            except Deposed:
                await term.resign()
                raise
            await follow(follower, [*(each for _, each in self._world.control.earlier[first:]), records])
        return term

    async def close(self) -> None:
        pass

    def win(self) -> None:
        """At once, whether or not the last leader knows."""
        assert self._election
        self._world.control.term += 1
        self._world.terms += 1
        self._world.kernel.note(self.host, f"wins term {self._world.control.term}")
        self._term, election, self._election = (
            Term(self._world, self, self._world.control.term),
            self._election,
            None,
        )
        self.host.after(0.0, resolve, election, self._term)

    def ask(self, who: Identity, request: Request, reply: Callable[[object], None]) -> None:
        """As if the request had already arrived."""

        async def ask() -> None:
            assert self._real
            try:
                reply(await self._real.ask(who, request))
            except Refusal as refusal:
                reply(refusal)

        self.host.spawn(ask)

    def explanations(self) -> list[str]:
        return [self.state.views.explanation(job) for job in self.state.tables.jobs.values() if not job.outcome]
