"""Users who submit, watch and cancel, and who repeat a request until they hear back."""

from collections.abc import Callable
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
WATCH_S = 15.0


class User:
    """Makes one submission."""

    def __init__(self, world: "World", name: str) -> None:
        self._world, self._kernel = world, world.kernel
        self.identity = Identity("user", name)
        draw, stores = self._kernel.random, world.stores
        inputs = stores.new_digest()
        stores.contents[inputs] = Content((inputs,), 0.0)
        self.specs = [self._draw_spec(inputs) for _ in range(draw.randint(1, 2))]
        self.jobs: list[JobId] = []
        self.cancelled: set[JobId] = set()
        self._kernel.nature.after(draw.uniform(0, 20), self._submit)

    def _draw_spec(self, inputs: str) -> JobSpec:
        draw, sites = self._kernel.random, self._world.deployment.sites.values()
        slots = sum(site.node_limit * site.slots_per_node for site in sites)
        steps = draw.randint(3, 40)
        fails_at = draw.randrange(steps) if self._kernel.chance(0.15) else -1
        ranks = draw.randint(1, max(1, slots * 2 // 3))
        program = Program(ranks=ranks, argv=["count", str(steps), str(fails_at)], executable="count")
        return JobSpec(
            programs=[program], inputs=inputs, checkpoint_every_s=draw.uniform(3, 10), retries=draw.choice([0, 0, 1])
        )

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
        for job in answer:
            if self._kernel.chance(0.15):
                self._kernel.nature.after(self._kernel.random.uniform(0, 50), self._cancel, job)

    def _watch(self) -> None:
        self._kernel.nature.after(WATCH_S, self._watch)
        self._ask(api.GetJobs(ids=self.jobs), self._saw)

    def _cancel(self, job: JobId) -> None:
        self.cancelled.add(job)
        self._ask(api.Cancel(ids=[job]), self._saw)

    def _saw(self, answer: list[JobStatus] | Refusal) -> None:
        self._world.checker.saw(answer)
