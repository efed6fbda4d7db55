"""A model of what an incarnation's proxies and ranks do together: restore, step, cut and exit.

The program counts steps. Its first argument is how many it needs, and its second the step at which it fails, if any.
"""

from typing import TYPE_CHECKING

from towline.protocol.base import Digest
from towline.protocol.jobs import Stored
from towline.protocol.orders import Broken, CutFailed, CutStored, Exited, Launch, Stalled, Started, TakeCut, Unpark
from towline.protocol.store import Hold
from towline.sim.deterministic.nodes import Tenant
from towline.sim.deterministic.stores import Content

if TYPE_CHECKING:
    from towline.sim.deterministic.world import World

STEP_S = 1.0
FINAL_CUT = 1 << 31


class Gang:
    def __init__(self, world: "World", launch: Launch) -> None:
        self._world, self._kernel, self._stores = world, world.kernel, world.stores
        self.launch, self._incarnation = launch, launch.incarnation
        self._sites = list(dict.fromkeys(node.endpoint.site for node in launch.nodes))
        self._needed, self._fails_at = (int(word) for word in launch.spec.programs[0].argv[1:])
        self.tenants: dict[int, Tenant] = {}
        self.steps: int | None = None  # None until it has restored
        self.shared: Digest | None = None  # a chunk that later cuts name without writing it again
        self._wanted: TakeCut | None = None
        self._newest_cut = self._parked_for = self._unparked_cut = 0
        self._cutting = self._stalled = self._over = False

    def add(self, place: int, tenant: Tenant) -> None:
        self.tenants[place] = tenant
        if place == 0:
            tenant.node.host.after(STEP_S / 2, self._beat, tenant)

    def order(self, lead: Tenant, order: TakeCut | Unpark) -> None:
        if lead is not self.tenants.get(0):
            return
        if isinstance(order, Unpark):
            self._unparked_cut = max(self._unparked_cut, order.cut)
        elif order.cut > self._newest_cut:
            self._newest_cut, self._wanted = order.cut, order
            self._cut(lead)
        else:
            for report in [report for report in lead.reports.values() if isinstance(report, CutStored | CutFailed)]:
                lead.report(report)

    def _can_run(self) -> bool:
        return (
            len(self.tenants) == len(self.launch.nodes)
            and all(tenant.leased and not tenant.node.host.frozen for tenant in self.tenants.values())
            and all(self._kernel.joined(one, other) for one in self._sites for other in self._sites)
        )

    def _beat(self, lead: Tenant) -> None:
        if not lead.alive or self._over:
            return
        lead.node.host.after(STEP_S, self._beat, lead)
        can_run = self._can_run()
        if self.steps is None:
            if can_run:
                self._restore(lead)
            return
        if self._stalled == can_run:
            self._stalled = not can_run
            lead.report(Stalled(incarnation=self._incarnation, reason=None if can_run else "a node stands still"))
        if not can_run:
            self._fail_with_peer(lead)
        elif self.steps in (self._needed, self._fails_at):
            self._exit(lead)
        else:
            self.steps += self._parked_for <= self._unparked_cut
            self._cut(lead)

    def _restore(self, lead: Tenant) -> None:
        root = self.launch.resume.root if self.launch.resume else self.launch.spec.inputs
        if all(self._stores.readable(root, site) for site in self._sites):
            content = self._stores.contents[root]
            self.steps, self.shared = content.steps, content.chunks[0]
            self._world.checker.restored(self)
            lead.report(Started(incarnation=self._incarnation, launch_s=STEP_S))
        else:
            self._over = True
            lead.report(Broken(incarnation=self._incarnation, reason="it cannot read its data", cause="data"))

    def _fail_with_peer(self, lead: Tenant) -> None:
        """Once in a job's life, its ranks may abort because a peer's process has died."""
        job = self._incarnation.job
        died = any(not tenant.node.host.up and not tenant.node.powered_off for tenant in self.tenants.values())
        if died and job not in self._world.aborted and self._kernel.chance(0.3):
            self._world.aborted.add(job)
            self._over = True
            lead.report(Exited(incarnation=self._incarnation, root=None, sites=[], failure="a peer vanished"))

    def _exit(self, lead: Tenant) -> None:
        if not self._cutting and (stored := self._store(FINAL_CUT)):
            self._over = True
            failure = None if self.steps == self._needed else "rank 0 exited with status 1"
            report = Exited(incarnation=self._incarnation, root=stored.root, sites=stored.sites, failure=failure)
            lead.node.host.soon(lead.report, report)

    def _cut(self, lead: Tenant) -> None:
        order = self._wanted
        if order is None or self._cutting or self._over or self.steps is None or not self._can_run():
            return
        self._wanted, self._cutting = None, True
        report: CutStored | CutFailed
        if stored := self._store(order.cut, order.whole):
            self._parked_for = order.cut if order.stay_parked else 0
            report = CutStored(
                incarnation=self._incarnation, cut=order.cut, root=stored.root, sites=stored.sites, size_bytes=1 << 20
            )
        else:
            report = CutFailed(incarnation=self._incarnation, cut=order.cut, reason="its store takes no writes")
        lead.node.host.after(self._kernel.random.expovariate(2.0), self._finish_cut, lead, report)

    def _finish_cut(self, lead: Tenant, report: CutStored | CutFailed) -> None:
        self._cutting = False
        lead.report(report)

    def _store(self, cut: int, whole: bool = False) -> Stored | None:
        """Each site writes its own part, so no one site need have the whole."""
        stores, hold = self._stores, Hold.of_cut(self._incarnation, cut)
        if not all(stores.writable(site, site) for site in self._sites):
            return None
        if self.shared is None or whole or self._kernel.chance(0.3):
            self.shared = stores.new_digest()
            stores.put(self._sites[-1], self.shared, hold)
        parts = [stores.new_digest() for _ in self._sites]
        for site, part in zip(self._sites, parts, strict=True):
            stores.put(site, part, hold)
        job, epoch = self._incarnation.job, self._incarnation.epoch
        stores.contents[parts[0]] = Content((self.shared, *parts), self._kernel.now_s, job, epoch, self.steps or 0)
        return Stored(root=parts[0], sites=self._sites)
