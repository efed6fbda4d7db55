"""One leader's whole state, as its driver sees it.

The driver sets the time with `at`, passes on whatever has happened, and calls `seal` for the next Batch: after
events, and at `wake_at_s`. What a method returns is a reply, which the driver holds back until the next batch is
committed; only the committed statuses may be read sooner. The driver gives each committed batch to
`committed_statuses.publish`. If a commit fails, it throws this object away, and the next term builds one from the
records.
"""

import math
from collections.abc import Mapping

from towline.coordinator.state.archiving import Archiving
from towline.coordinator.state.baselines import recall_older_jobs
from towline.coordinator.state.chains.dependencies import Gathered
from towline.coordinator.state.chains.queue_calls import QueueCalls
from towline.coordinator.state.chains.recounts import Recounted, Recounts
from towline.coordinator.state.clock_steps import follow_step_back
from towline.coordinator.state.committed_statuses import CommittedStatuses
from towline.coordinator.state.context import Context
from towline.coordinator.state.experience import Experience
from towline.coordinator.state.fencing import Fencing
from towline.coordinator.state.instructions import AnnounceHalt, AnswerSubmission, Batch, Log, Resign
from towline.coordinator.state.lifecycle import Lifecycle
from towline.coordinator.state.nodes.agents import Agents
from towline.coordinator.state.nodes.pilots import Pilots
from towline.coordinator.state.rollback import RollbackRecovery
from towline.coordinator.state.storage.replication import Replication
from towline.coordinator.state.storage.retention import Retention
from towline.coordinator.state.storage.room import Room
from towline.coordinator.state.storage.site_saves import save_work
from towline.coordinator.state.storage.steering import Steering
from towline.coordinator.state.storage.store_check import StoreCheck
from towline.coordinator.state.storage.store_maintenance import StoreMaintenance
from towline.coordinator.state.submissions import Submissions
from towline.coordinator.state.tables import Tables
from towline.coordinator.state.traffic import Traffic
from towline.coordinator.state.user_requests import UserRequests
from towline.coordinator.state.views import Views
from towline.coordinator.state.withheld import WithheldOrders
from towline.protocol.api import NOT_ABOUT_JOBS, AcceptLoss, BeginUpload, Branch, CheckStores, Request, Rerun, Submit
from towline.protocol.base import JobId, Refusal
from towline.protocol.deployment import Deployment
from towline.protocol.identity import Identity
from towline.protocol.orders import Report
from towline.protocol.site import SaveWork, Saving, SiteHello, SiteLease, SiteNews, Welcome
from towline.protocol.store import Collected, Keep, Usage
from towline.protocol.transfers import Tallies
from towline.scheduler import instructions as plans
from towline.scheduler.core import Scheduler
from towline.store.api import StoreError

HALTED_TICK_S = 0.5


class Coordinator:
    def __init__(
        self,
        deployment: Deployment,
        term: int,
        records: Tables | Mapping[str, bytes],
        now_s: float,
        unix_s: float,
        plan_after_s: float = 0.0,
        *,
        mirrored: bool = False,
        limit_bytes: float = math.inf,
    ) -> None:
        """`now_s` must be read after the term began, since earlier leaders' leases are counted from it.

        With `mirrored`, the driver also calls `replicated`.
        """
        scheduler = Scheduler(deployment.sites, deployment.links, deployment.timing, f"t{term}-", deployment.shares)
        self.tables = records if isinstance(records, Tables) else Tables(records)
        self.tables.begin_term(limit_bytes)
        follow_step_back(self.tables, unix_s)
        recall_older_jobs(self.tables)
        self.context = context = Context(deployment, term, self.tables, scheduler, now_s, unix_s)
        context.is_mirrored = mirrored
        self._experience = Experience(context)
        self._rollback = RollbackRecovery(context)
        self._agents = agents = Agents(context)
        self._replication = replication = Replication(context)
        self._traffic = Traffic(context, replication)
        self._retention = Retention(context, agents, replication)
        self._maintenance = StoreMaintenance(context, replication)
        self._store_check = StoreCheck(context, replication, self._maintenance)
        self._lifecycle = Lifecycle(context, agents, replication, self._retention, self._maintenance)
        self.deliveries = self._lifecycle.deliveries
        self._withheld = WithheldOrders(self._rollback, self._maintenance, self.deliveries)
        self._room = Room(context, replication, self._retention, self._lifecycle)
        incarnations = self._lifecycle.incarnations
        self._steering = Steering(context, replication, incarnations)
        self._pilots = Pilots(
            context, incarnations.pilot_ended, incarnations.node_lost, incarnations.missing_pilots, incarnations.sick
        )
        self._recounts = Recounts(context, replication, self._retention)
        self._submissions = Submissions(context, replication, self._retention, self._recounts)
        self._queue_calls = QueueCalls(context, self._submissions, self._recounts)
        self.views = Views(context, agents, replication, self._lifecycle, self._traffic)
        self._lifecycle.inherit()
        self._fencing = Fencing(context, self._lifecycle)
        self.committed_statuses = CommittedStatuses(context, self.views)
        self._archiving = Archiving(context, self._lifecycle, self.committed_statuses)
        self._user_requests = UserRequests(
            context,
            agents,
            replication,
            self._retention,
            self._submissions,
            self._queue_calls,
            self._lifecycle,
            self.views,
            self.committed_statuses,
        )
        self._tick_s = deployment.timing.leader_tick_s
        self._ticked_s = now_s - self._tick_s
        self._plan_from_s = now_s + max(plan_after_s, deployment.timing.first_plan_s)
        self._no_plan_before_s = now_s + plan_after_s
        self._unfinished = False

    def at(self, now_s: float) -> "Coordinator":
        self.context.now_s = now_s
        return self

    def ask(self, who: Identity, request: Request) -> object:
        if isinstance(request, AcceptLoss) and who.role == "admin":
            self._rollback.accept_loss()
            self._rollback.accept_stores()
            return None
        self._rollback.require_current()
        if not isinstance(request, NOT_ABOUT_JOBS):
            self._rollback.require_checked()
        if isinstance(request, CheckStores):
            return self._store_check.answer(who, request)
        if who.is_person and isinstance(request, BeginUpload | Submit | Rerun | Branch):
            self._fencing.admit(who)
        if who.role == "admin" and isinstance(request, BeginUpload):
            self._fencing.note_homes(request.home)
        return self._user_requests.answer(who, request)

    def ended_with_slots(self, who: Identity, names: list[JobId]) -> list[JobId]:
        jobs = filter(None, map(self.tables.jobs.at_hand, names))
        return [job.id for job in jobs if job.outcome and job.holds_slots and who.may_see(job.user)]

    def hello(self, agent: Identity, hello: SiteHello, own_home: str = "") -> Welcome:
        site = agent.site
        if agent.role != "agent" or site not in self._agents.sites:
            raise Refusal(f"{agent} is not an agent of this deployment", "denied")
        if self._rollback.is_foreign(site, hello):
            problem = (
                f"the `path` of agent {agent.name} at {site} holds another deployment's state: give it an empty one"
            )
            self._agents.set_problem(site, problem)
            raise Refusal(problem, "denied")
        self._rollback.check_agent(site, hello)
        self._rollback.require_current()
        self._agents.admit(site, hello.address)
        self._agents.connected(site)
        self._fencing.note_homes(hello.home, own_home)
        is_restored = hello.highest_term <= self.tables.meta.restored_term and hello.spent_slot_s > 0
        self._pilots.note_sightings(site, hello, is_restored=is_restored)
        self._pilots.greet(site, hello.pilots)
        if is_restored:
            unbilled_slot_s = self._pilots.unbilled_slot_s(site, hello.spent_until_at)
            self._agents.recall_spending(site, hello.spent_slot_s - unbilled_slot_s)
        self._lifecycle.incarnations.greet(site, hello.incarnations)
        self._take_reports(agent, hello.reports)
        if all(presence.greeted for presence in self._agents.sites.values()):
            self._plan_from_s = self._no_plan_before_s
        has_rival = self._agents.sites[site].has_rivals
        return Welcome(term=self.context.term, longest_lease_s=self.tables.meta.lease_s, has_rival=has_rival)

    def renew(self, agent: Identity) -> SiteLease:
        self._rollback.require_current()
        self._agents.grant(agent.site, agent.name)
        leased = self._lifecycle.incarnations.leased_at(agent.site)
        left_slot_s = self.context.scheduler.budget_left_slot_s(self.context.now_s, agent.site)
        budget_slot_hours = self.context.deployment.sites[agent.site].budget_slot_hours
        return SiteLease(
            term=self.context.term,
            lease_s=self.context.timing.lease_s,
            incarnations=list(leased),
            nodes=list(leased.values()),
            revision=self.tables.meta.revision,
            unbroken_only=self._rollback.is_in_doubt,
            promise=(self.context.replicated or 0) if self.context.is_mirrored else self.tables.meta.promised,
            records_id=self._rollback.identity.lasting,
            budget_left_slot_s=left_slot_s,
            spent_slot_s=3600 * (budget_slot_hours or 0.0) - left_slot_s if math.isfinite(left_slot_s) else 0.0,
            spent_until_at=self.context.unix_s,
            homes=self.tables.meta.homes,
        )

    def replicated(self, promised: int, revision: int) -> list[JobId]:
        """The control store has replicated the batch of that revision. Returns the jobs whose status changes."""
        context = self.context
        if context.replicated_revision < context.awaited_revision:
            context.due.update(dict.fromkeys(self._lifecycle.obstacles.announced))
        context.replicated, context.replicated_revision = promised, revision
        return self.committed_statuses.release(promised)

    def news(self, agent: Identity, news: SiteNews) -> None:
        self._rollback.require_current()
        self._agents.heard(agent.site)
        self._agents.set_problem(agent.site, news.problem)
        if news.limits:
            self._agents.sites[agent.site].limits = news.limits
        for pilot in news.pilots:
            self._pilots.update(agent.site, pilot)
        self._take_reports(agent, news.reports)

    def save_work(self, agent: Identity, request: SaveWork) -> dict[JobId, Saving]:
        self._rollback.require_current()
        return save_work(self.context, self._lifecycle, agent.site, request)

    def agent_left(self, site: str) -> None:
        self._agents.disconnected(site)

    def copied(self, ticket: int, result: int | StoreError) -> None:
        self._rollback.check_store(result)
        self._replication.copied(ticket, result)

    def steered(self, site: str, result: Tallies | StoreError) -> None:
        self._steering.steered(site, result)

    def gathered(self, job: JobId, ticket: int, result: Gathered) -> None:
        self._lifecycle.dependencies.gathered(job, ticket, result)

    def recounted(self, ticket: int, result: Recounted | StoreError) -> None:
        self._recounts.recounted(ticket, result)

    def probed(self, site: str, result: Usage | StoreError) -> None:
        self._rollback.check_store(result)
        self._maintenance.probed(site, self._rollback.without_rash_advice(site, result))
        self._room.probed(site)
        self._lifecycle.incarnations.sick.probed(site, is_up=isinstance(result, Usage) and result.servers_up > 0)
        if isinstance(result, Usage):
            self._replication.note_arrivals(site, result.arrivals)
            self._lifecycle.note_arrivals(result.arrivals)
            if not self._rollback.is_halted:
                self._fencing.note_homes(*result.homes)
            for origin, report in () if self._rollback.is_halted else result.left_reports:
                self._lifecycle.report(origin, "", report)

    def keep(self, site: str) -> Keep:
        self._rollback.require_trusted()
        return self._retention.keep(site)

    def collected(self, site: str, result: Collected | StoreError) -> None:
        self._rollback.check_store(result)
        self._maintenance.collected(site, result)

    @property
    def wake_at_s(self) -> float:
        context = self.context
        if self._rollback.is_halted:
            return context.now_s + HALTED_TICK_S
        tick_at_s = context.now_s if self._unfinished else self._ticked_s + self._tick_s
        plan_at_s = context.now_s if context.scheduler_has_news else context.scheduler.wake_at_s
        if plan_at_s is None or not self._may_plan:
            return tick_at_s
        return min(tick_at_s, max(plan_at_s, self._plan_from_s))

    @property
    def _may_plan(self) -> bool:
        return not self.tables.meta.outlast_leases and not self.context.unintroduced

    def seal(self) -> Batch:
        batch = self._advance()
        self.committed_statuses.draft(batch)
        return batch

    def _advance(self) -> Batch:
        context = self.context
        if self._rollback.is_halted:
            self._submissions.refuse_all(Refusal("the coordinator has halted", "not_leader"))
            self._rollback.recover()
            batch = context.seal()
            harmless = Log | AnswerSubmission | AnnounceHalt
            batch.instructions = [each for each in batch.instructions if isinstance(each, harmless)]
            if self.tables.meta.behind is None:
                batch.instructions.append(Resign(above=self.tables.meta.skipped_terms))
            return batch
        if is_tick := context.now_s >= self._ticked_s + self._tick_s:
            self._tick()
        self._withheld.fail_overdue()
        self._maintenance.settle()
        self._queue_calls.take_turn()
        self._unfinished = self._submissions.settle() | self._lifecycle.take_turn()
        self._lifecycle.settle()
        self._unfinished |= self._archiving.take_turn() | self._maintenance.has_verdicts_left
        self._rollback.settle()
        for plan in self._decide(is_tick=is_tick):
            self._follow(plan)
        self._lifecycle.settle()
        self._recounts.settle()
        self._unfinished |= self._queue_calls.has_calls_due | self._submissions.has_work
        batch = context.seal()
        batch.instructions = self._withheld.screen(batch.instructions)
        return batch

    def _decide(self, *, is_tick: bool) -> list[plans.Instruction]:
        context, scheduler = self.context, self.context.scheduler
        if context.now_s < self._plan_from_s or self.tables.meta.outlast_leases:
            return []
        if context.unintroduced:
            return scheduler.decide_cuts(context.now_s) if is_tick else []
        wake_at_s = scheduler.wake_at_s
        if not context.scheduler_has_news and (wake_at_s is None or wake_at_s > context.now_s):
            return []
        context.scheduler_has_news = False
        return scheduler.decide(context.now_s)

    def _tick(self) -> None:
        elapsed_s, self._ticked_s = self.context.now_s - self._ticked_s, self.context.now_s
        for active in self._lifecycle.incarnations.active.values():
            if active.profile and active.job.ranks == "running" and len(active.sites) > 1:
                self._traffic.add_messages(list(active.sites), active.profile.cross_site_bytes_s * elapsed_s)
        self._agents.tick()
        self._pilots.tick(self._agents.silent_for_s)
        self._replication.tick()
        self._steering.tick()
        self._retention.tick()
        self._maintenance.tick(self._lifecycle.incarnations)
        self._submissions.tick()
        self._lifecycle.tick()
        self._fencing.tick()
        self._traffic.tick()
        self._experience.tick()
        self._archiving.tick()
        self.tables.rewrite_converted()

    def _take_reports(self, agent: Identity, reports: list[Report]) -> None:
        for report in reports:
            self._lifecycle.report(agent.site, agent.name, report)

    def _follow(self, plan: plans.Instruction) -> None:
        match plan:
            case plans.RequestPilot():
                self._pilots.request(plan.site, plan.pilot, plan.nodes, plan.wall_s)
            case plans.ReleasePilot():
                self._pilots.release(plan.pilot, plan.why)
            case plans.CutJob() if not self._room.admit(plan):
                pass
            case _:
                self._lifecycle.follow(plan)
