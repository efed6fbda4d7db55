"""Users who submit, watch and cancel, and who repeat a request until they hear back."""

import asyncio
import contextlib
import functools
import random
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

from tests.simulation.ensembles import run_ensemble
from tests.simulation.events import steer
from tests.simulation.kernel import Host
from tests.simulation.links import Network
from towline.net.leader import LeaderConnection
from towline.protocol import api
from towline.protocol.base import Digest, JobId, Refusal
from towline.protocol.identity import Identity
from towline.protocol.jobs import ENDED, JobSpec, JobStatus, Program
from towline.protocol.store import Hold
from towline.store.api import StoreError
from towline.store.client import StoreClient

if TYPE_CHECKING:
    from tests.simulation.world import World

RETRY_S = 3.0
PATIENCE_S = 20.0
TIMER_GRAIN_S = 1.0
WATCH_S = 3.0


@dataclass
class Wish:
    """One job that a user wants run."""

    ranks: int
    steps: int
    fails_at: int = -1
    retries: int = 0
    checkpoint_every_s: float | None = 5.0
    cancel_after_s: float | None = None
    before: bool = False
    after: bool = False
    own_restarts: bool = False
    max_time_s: float | None = None
    time_s: float | None = None
    needs: tuple[JobId, ...] = ()
    needs_at_least: int | None = None
    events: int = 0  # signals and puts
    is_spin_up: bool = False

    def spec(self, inputs: Digest) -> JobSpec:
        return JobSpec(
            programs=[Program(ranks=self.ranks, argv=["ring", str(self.steps), str(self.fails_at)], executable="ring")],
            inputs=inputs,
            needs=list(self.needs),
            needs_at_least=self.needs_at_least,
            checkpoint_every_s=self.checkpoint_every_s,
            retries=self.retries,
            max_time_s=self.max_time_s,
            time_s=self.time_s,
            checkpoint="files" if self.own_restarts else "process",
            before="prepare" if self.before else None,
            after="sum-up" if self.after else None,
        )


def draw_wish(draw: random.Random, slots: int) -> Wish:
    steps = draw.randint(3, 50)
    return Wish(
        ranks=draw.randint(1, max(1, slots * 2 // 3)),
        steps=steps,
        fails_at=draw.randrange(steps) if draw.random() < 0.15 else -1,
        retries=draw.choice([0, 0, 1]),
        checkpoint_every_s=draw.uniform(2, 10) if draw.random() < 0.8 else None,
        cancel_after_s=draw.uniform(0, 50) if draw.random() < 0.15 else None,
        before=draw.random() < 0.2,
        after=draw.random() < 0.2,
        own_restarts=draw.random() < 0.2,
    )


class User:
    """Makes one submission."""

    def __init__(self, world: "World", name: str, wishes: list[Wish], after_s: float = 0.0) -> None:
        self._world, self._kernel, self._wishes = world, world.kernel, wishes
        self.identity = Identity("admin" if wishes[0].needs else "user", name)  # to need the jobs of others
        self.specs: list[JobSpec] = []
        self.jobs: list[JobId] = []
        self.cancelled: set[JobId] = set()
        self._host = Host(world.kernel, name, "")
        self._host.timer_grain_s = TIMER_GRAIN_S
        self._network = Network(world, self._host, self.identity)
        self._leader = LeaderConnection(self._network, patience_s=None)
        self._host.start(lambda: self._work(after_s))

    def cancel(self, job: JobId) -> None:
        self.cancelled.add(job)
        self._host.spawn(lambda: self._look(api.Cancel(ids=[job])))

    async def _work(self, after_s: float) -> None:
        await asyncio.sleep(after_s)
        store = StoreClient(self._network)
        while not self.jobs:
            with contextlib.suppress(TimeoutError, StoreError):
                await self._submit(store)
            await asyncio.sleep(0.0 if self.jobs else RETRY_S)
        for job, wish in zip(self.jobs, self._wishes, strict=True):
            if wish.cancel_after_s is not None:
                self._host.after(wish.cancel_after_s, self.cancel, job)
            if wish.events:
                self._host.spawn(functools.partial(steer, self._world, self, store, job, wish.events))
            if wish.is_spin_up:
                self._host.spawn(functools.partial(run_ensemble, self._world, self, store, job))
        while not await self._look(api.GetJobs(ids=self.jobs)):
            await asyncio.sleep(WATCH_S)

    async def ask(self, request: api.Request, reply: Any) -> Any:
        """Returns a refusal too. The answer may be lost."""
        try:
            async with asyncio.timeout(PATIENCE_S):
                answer = await self._leader.call(request, reply)
        except Refusal as refusal:
            answer = refusal
        if self._world.stormy and self._kernel.chance(0.1):
            raise TimeoutError
        return answer

    async def _submit(self, store: StoreClient) -> None:
        plan = await self.ask(api.BeginUpload(key="key"), api.UploadPlan)
        if isinstance(plan, Refusal):
            return self._world.checker.answered(self, plan)
        if not plan.sites:
            raise TimeoutError
        site = self._kernel.random.choice(plan.sites[:2])
        writer = store.writer(site, Hold.of_upload(plan.hold))
        inputs = await writer.put_manifest(self.identity.name.encode())
        await writer.sync()
        self.specs = [wish.spec(inputs) for wish in self._wishes]
        await asyncio.sleep(self._kernel.random.expovariate(1.0))
        answer = await self.ask(api.Submit(key="key", specs=self.specs, uploaded_to=site), list[JobId])
        self._world.checker.answered(self, answer)
        if not isinstance(answer, Refusal):
            self.jobs = answer

    async def _look(self, request: api.GetJobs | api.Cancel) -> bool:
        """Whether all have ended."""
        with contextlib.suppress(TimeoutError):
            known = self._world.checker.shown()
            answer = await self.ask(request, list[JobStatus])
            if isinstance(answer, Refusal) and answer.code == "storage" and isinstance(request, api.Cancel):
                return False
            if isinstance(answer, Refusal) and self._world.removed.intersection(request.ids):
                return True
            self._world.checker.saw(answer, known)
            return all(status.state in ENDED for status in answer) and not self._world.stormy
        return False


class Admin:
    def __init__(self, world: "World") -> None:
        self._host = Host(world.kernel, "admin", "")
        self._host.timer_grain_s = TIMER_GRAIN_S
        self._leader = LeaderConnection(Network(world, self._host, Identity("admin", "admin")), patience_s=None)
        self._host.start()

    def insist(self, request: api.Request, undo: api.Request, after_s: float) -> None:
        """A lost disk may take the undoing with it, so that is repeated."""

        async def ask(request: api.Request) -> None:
            with contextlib.suppress(Refusal):
                await self._leader.call(request, Any)

        async def work() -> None:
            await ask(request)
            await asyncio.sleep(after_s)
            while True:
                await ask(undo)
                await asyncio.sleep(PATIENCE_S)

        self._host.spawn(work)
