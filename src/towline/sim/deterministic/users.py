"""Users who submit, watch and cancel, and who repeat a request until they hear back."""

import random
from collections.abc import Callable
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

from towline.protocol import api
from towline.protocol.base import JobId, Refusal
from towline.protocol.identity import Identity
from towline.protocol.jobs import JobSpec, JobStatus, Program
from towline.protocol.store import Hold
from towline.sim.deterministic.stores import Content

if TYPE_CHECKING:
    from towline.sim.deterministic.world import World

RETRY_S = 6.0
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


def draw_wish(draw: random.Random, slots: int) -> Wish:
    steps = draw.randint(3, 50)
    return Wish(
        ranks=draw.randint(1, max(1, slots * 2 // 3)),
        steps=steps,
        fails_at=draw.randrange(steps) if draw.random() < 0.15 else -1,
        retries=draw.choice([0, 0, 1]),
        checkpoint_every_s=draw.uniform(2, 10) if draw.random() < 0.8 else None,
        cancel_after_s=draw.uniform(0, 50) if draw.random() < 0.15 else None,
    )


class User:
    """Makes one submission."""

    def __init__(self, world: "World", name: str, wishes: list[Wish], after_s: float = 0.0) -> None:
        self._world, self._kernel, self._wishes = world, world.kernel, wishes
        self.identity = Identity("user", name)
        inputs = world.stores.new_digest()
        world.stores.contents[inputs] = Content((inputs,), 0.0)
        self.specs = [
            JobSpec(
                programs=[
                    Program(ranks=wish.ranks, argv=["count", str(wish.steps), str(wish.fails_at)], executable="c")
                ],
                inputs=inputs,
                checkpoint_every_s=wish.checkpoint_every_s,
                retries=wish.retries,
            )
            for wish in wishes
        ]
        self.jobs: list[JobId] = []
        self.cancelled: set[JobId] = set()
        self._kernel.nature.after(after_s, self._submit)

    def cancel(self, job: JobId) -> None:
        self.cancelled.add(job)
        self._ask(api.Cancel(ids=[job]), self._saw)

    def _ask(self, request: api.Request, then: Callable[[Any], None]) -> None:
        """The request or its answer may be lost."""

        def reply(answer: object) -> None:
            if not self._kernel.chance(0.1 if self._world.stormy else 0.0):
                self._kernel.nature.soon(then, answer)

        if leader := self._world.find_leader(None):
            leader.host.soon(leader.ask, self.identity, request, reply)

    def _submit(self) -> None:
        if not self.jobs:
            self._kernel.nature.after(RETRY_S, self._submit)
            self._ask(api.BeginUpload(key="key"), self._upload)

    def _upload(self, plan: api.UploadPlan) -> None:
        stores = self._world.stores
        if site := next((site for site in plan.sites if stores.writable(site, site)), None):
            stores.put(site, self.specs[0].inputs, Hold.of_upload(plan.hold))
            request = api.Submit(key="key", specs=self.specs, uploaded_to=site)
            self._kernel.nature.after(self._kernel.random.expovariate(1.0), self._ask, request, self._acknowledged)

    def _acknowledged(self, answer: list[JobId] | Refusal) -> None:
        self._world.checker.answered(self, answer)
        if isinstance(answer, Refusal) or self.jobs:
            return
        self.jobs = answer
        self._watch()
        for job, wish in zip(answer, self._wishes, strict=True):
            if wish.cancel_after_s is not None:
                self._kernel.nature.after(wish.cancel_after_s, self.cancel, job)

    def _watch(self) -> None:
        self._kernel.nature.after(WATCH_S, self._watch)
        self._ask(api.GetJobs(ids=self.jobs), self._saw)

    def _saw(self, answer: list[JobStatus] | Refusal) -> None:
        self._world.checker.saw(answer)
