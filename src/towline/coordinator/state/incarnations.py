"""What only this leader knows of the incarnations that hold slots: their fences, stalls and silent sites.

- An incarnation is named in leases only while it is starting or running.
- It is gone once, for each agent that may have leased it, that agent has answered Stop or its lease has run out.
  A queue's word that a pilot has ended proves nothing.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf

from towline.coordinator.state import baselines
from towline.coordinator.state.accounts import charge, held_until_at, slots_by_site
from towline.coordinator.state.cells import shape_of
from towline.coordinator.state.context import Context, Stopwatch, Transition
from towline.coordinator.state.dispatch import Dispatch
from towline.coordinator.state.early_launches import EarlyLaunches
from towline.coordinator.state.launches import assignments, next_epoch
from towline.coordinator.state.machine import events
from towline.coordinator.state.machine.actions import Order
from towline.coordinator.state.nodes.agents import Agents, Fences
from towline.coordinator.state.nodes.blame import Blame
from towline.coordinator.state.nodes.sick_nodes import SickNodes
from towline.coordinator.state.nodes.slow_nodes import SlowNodes
from towline.coordinator.state.records import IncarnationRecord, Job, Pilot
from towline.coordinator.state.storage.places import Place
from towline.coordinator.state.storage.replication import Replication
from towline.protocol import stops
from towline.protocol.base import Incarnation, JobId, PilotId
from towline.protocol.causes import CutProblem, NetworkFault, Node, NodeUnavailable, OutputNotStored, PilotEnded, Stall
from towline.protocol.orders import Paced, Profile, Stop
from towline.protocol.timeline import RunSpan
from towline.protocol.transfers import Urgency
from towline.scheduler import events as news
from towline.scheduler.instructions import PlaceJob

MAX_SPANS = 50_000
_MOST_SEVERED = 300


@dataclass
class Active:
    job: Job
    incarnation: IncarnationRecord
    sites: dict[str, int]  # its ranks at each
    awaited: list[str]  # the sites whose nodes have not all taken the launch
    unaccepted: Stopwatch
    standstill: Stopwatch  # for one cause, and since its nodes last stored anything
    running: Stopwatch  # the run time that is not in `job.run_s` yet, for a job with a limit on it
    ordered_s: float = -inf  # when its orders were last sent. Minus infinity: they have changed since
    fences: Fences = field(default_factory=dict)
    stall: Stall | None = None
    is_stuck: bool = False
    stuck_for_s: float = 0.0  # when its lead said so
    lingering: str = ""  # the background processes that it waits for, which is not run time
    has_exited: bool = False  # its output is only on its nodes
    silent_site: str | None = None
    missing_pilot: PilotId | None = None
    profile: Profile | None = None
    cut_problem: CutProblem | None = None  # why its last cut failed
    ask_again_s: float = 0.0  # for a cut that a user waits for
    placed_cut: tuple[int, Place] | None = None  # the newest that this leader's planner has given a place
    inherited_rescue: int | None = None  # the cut after which an earlier leader meant to stop it

    @property
    def place_of_cut(self) -> Place:
        """Of the newest that was asked for."""
        if self.placed_cut and self.placed_cut[0] == self.incarnation.asked_cut:
            return self.placed_cut[1]
        return Place(self.incarnation.urgency)


class Incarnations:
    def __init__(self, context: Context, agents: Agents, replication: Replication) -> None:
        self._context = context
        self._agents, self._replication = agents, replication
        self.active: dict[JobId, Active] = {}
        self.missing_pilots: dict[PilotId, float] = {}  # since when their agents have had no word of them
        self._at_site: dict[str, dict[JobId, Active]] = {}
        self._on_pilot: dict[str, dict[JobId, Active]] = {}
        # The last to have stopped for lost messages, and when. The end of a pilot or a node may yet explain that.
        self._severed = deque[tuple[float, IncarnationRecord]](maxlen=_MOST_SEVERED)
        self.early = EarlyLaunches(context, replication)
        self.dispatch = Dispatch(context, replication)
        self.sick = SickNodes(context)
        self._blame = Blame(context, self.sick)
        self._slow = SlowNodes(context, self.sick, self._blame)
        context.observers += [self._follow, self._blame.follow]

    def inherit(self, job: Job, incarnation: IncarnationRecord) -> None:
        context = self._context
        active = self._activate(job, incarnation)
        if job.outcome is None:
            shares = [news.Share(node.pilot, node.node, node.ranks) for node in incarnation.nodes]
            age_s = context.inherited_age_s(incarnation.useful_until_at or incarnation.placed_at)
            found = news.JobFound(job=job.id, shares=shares, started=incarnation.started_at is not None, age_s=age_s)
            found.lent_ago_s = context.inherited_age_s(incarnation.placed_at) if incarnation.on_loan else None
            found.is_being_saved = incarnation.is_being_cut and incarnation.stay_parked
            if found.is_being_saved and _is_parked_to_leave(incarnation):
                active.inherited_rescue = incarnation.asked_cut
            context.tell(found)
            self._blame.note_running(job)
        if job.ranks == "stopping":
            self._fence(active)
        elif job.epoch <= context.tables.meta.skipped_epochs:
            context.apply(job, events.StopWanted(stops.RecordsLost()))
        elif not (job.held_by or job.is_terminating):  # it may be parked for a move that an earlier leader planned
            is_saved = _is_parked_to_leave(incarnation) and incarnation.stored_cut == incarnation.asked_cut
            if not (job.is_live and is_saved and self.stop_if_end_is_near(job)):
                self.unpark(job)

    def stop_if_end_is_near(self, job: Job, within_s: float = 0.0) -> bool:
        """For ranks that an earlier leader has saved.

        This leader's scheduler would cut them again, too late and just when others need the storage.
        """
        context = self._context
        soon_at = context.unix_s + context.timing.lease_s + within_s
        pilots = filter(None, map(context.tables.pilots.get, self.active[job.id].incarnation.pilots))
        if job.is_terminating or all((pilot.deadline_at or inf) > soon_at for pilot in pilots):
            return False
        return context.apply(job, events.StopWanted(stops.Displaced("its pilot was about to end")))

    def tick(self) -> None:
        self.sick.review()
        self._blame.tick()
        for (pilot, index), why in self.sick.unable_to_save().items():
            for active in list(self._on_pilot.get(pilot, {}).values()):
                for node in active.incarnation.nodes:
                    if (node.pilot, node.node) == (pilot, index):
                        cause = NodeUnavailable(f"{node.name} is sick: {why}", node.name)
                        self._context.apply(active.job, events.Broke(cause))

    def has_nodes_for(self, order: PlaceJob) -> bool:
        nodes = assignments(self._context.tables, order.shares)
        return bool(nodes) and not any(node.pilot in self.missing_pilots for node in nodes)

    def place(self, job: Job, order: PlaceJob) -> None:
        """Stores the next epoch."""
        context = self._context
        nodes, epoch = assignments(context.tables, order.shares), next_epoch(context.tables, job)
        if sorted(rank for node in nodes for rank in node.ranks) != list(range(context.tables.specs[job.id].ranks)):
            raise AssertionError(f"the placement of job {job.id} does not cover each rank once")
        if not job.epoch:
            baselines.remember(context, job, order.cpu_flags)
        early = self.early.conclude(job, epoch, nodes)
        context.apply(job, events.Placed(epoch, nodes, order.why, order.cpu_flags, order.on_loan, early))

    def leased_at(self, site: str) -> dict[Incarnation, list[tuple[PilotId, int]]]:
        """The live incarnations at the site, each with its nodes there."""
        live = [active.incarnation for active in self._at_site.get(site, {}).values() if active.job.is_live]
        return {
            each.id: [(node.pilot, node.node) for node in each.nodes if node.endpoint.site == site] for each in live
        }

    def hindrance(self, job: Job) -> stops.Hindrance | None:
        """Why the job's incarnation may be standing still."""
        if (active := self.active.get(job.id)) is None:
            return None
        if active.silent_site:
            return stops.SiteSilent(active.silent_site)
        if job.is_live and job.timesheet and job.timesheet.standstill == "outage":  # which an earlier leader has seen
            presences = self._agents.sites
            if unheard := [site for site in active.sites if site in presences and not presences[site].greeted]:
                return stops.SiteSilent(unheard[0])
        return stops.PilotMissing(active.missing_pilot) if active.missing_pilot else active.stall

    def unheard_site(self, job: Job) -> str | None:
        """The site of the job's lead, if it is out of reach and may hold the report of a cut or an exit."""
        if job.incarnation is None or job.incarnation.closed:
            return None
        presence = self._agents.sites.get(site := job.incarnation.nodes[0].endpoint.site)
        return site if presence and not presence.reachable else None

    def has_just_returned(self, sites: list[str]) -> bool:
        """Whether one of them is so lately back from an outage that its stores may still be starting."""
        since_s, presences = self._context.now_s - self._context.timing.patience_s, self._agents.sites
        return any(site in presences and presences[site].returned_s > since_s for site in sites)

    def jobs_on(self, pilot: str) -> list[JobId]:
        return list(self._on_pilot.get(pilot, ()))

    def greet(self, site: str, present: list[Incarnation]) -> None:
        """Stops what should not be at the site, and repeats the orders that its agent may have missed."""
        here = self._at_site.get(site, {})
        for incarnation in present:
            if incarnation.job not in here or here[incarnation.job].incarnation.id != incarnation:
                self._context.order(site, Stop(incarnation=incarnation))
        for active in here.values():
            self.send_soon(active.job)

    def accepted(self, job: Job, site: str) -> None:
        if (active := self.active.get(job.id)) and site in active.awaited:
            active.awaited.remove(site)
            if job.is_terminating:  # an order that came before the launch has found no lead
                self.send_soon(job)

    def started(self, job: Job, launch_s: float) -> None:
        if self._context.apply(job, events.Started()):
            if job.is_terminating or job.events:
                self.send_soon(job)
            self._context.tell(news.JobStarted(job=job.id, launch_s=launch_s))

    def stalled(self, job: Job, stall: Stall | None) -> None:
        context = self._context
        if (active := self.active.get(job.id)) is None:
            return
        if isinstance(stall, OutputNotStored):
            if stall.lacks_room:
                context.apply(job, events.OutputLackedRoom(stall.problem.tried_bytes))
            if not active.has_exited:
                active.has_exited = True
                context.tell(news.JobExited(job=job.id))
        if job.is_live:
            if (active.stall is None) != (stall is None):
                active.standstill.reset()
                context.touch(job.id)
                context.tell(news.JobStalled(job=job.id, stalled=stall is not None))
            active.stall = stall

    def note_arrivals(self, ages_s: dict[str, float]) -> None:
        """A lead that stores the output after a failed try has said that it is stalled, but is not."""
        for active in filter(None, map(self.active.get, ages_s)):
            if isinstance(active.stall, OutputNotStored):
                active.standstill.progressed(ages_s[active.job.id])

    def profiled(self, job: Job, profile: Profile) -> None:
        if job.is_live:
            self.active[job.id].profile = profile
            self._context.tell(news.JobProfiled(job=job.id, profile=profile))
            if slowdown := self._context.scheduler.slowdown(job.id):
                self._context.apply(job, events.SlowdownMeasured(slowdown))

    def paced(self, job: Job, report: Paced) -> None:
        if job.ranks == "running":
            self._slow.measured(job, report, is_hindered=self.hindrance(job) is not None)

    def unpark(self, job: Job) -> None:
        if self._context.apply(job, events.Unparked()):
            self.send_soon(job)

    def send_soon(self, job: Job) -> None:
        self.active[job.id].ordered_s = -inf
        self._context.due[job.id] = None

    def send(self, job: Job, orders: list[Order]) -> None:
        """Unless they have been sent a moment ago."""
        active, context = self.active[job.id], self._context
        if context.now_s >= active.ordered_s + context.timing.order_repeat_s:
            active.ordered_s = context.now_s
            self.dispatch.send(job, active.incarnation, orders, active.place_of_cut)
            if not job.is_live:  # it may have no fence to wait for
                context.due[job.id] = None

    def pilot_ended(self, pilot: Pilot) -> None:
        cause = PilotEnded(pilot.site, pilot.news.id, pilot.news.end or "lost", pilot.news.detail)
        for active in list(self._on_pilot.get(pilot.news.id, {}).values()):
            self._context.apply(active.job, events.Disturbed(cause))
        if cause.end != "released":
            self._explain_severed(cause, lambda incarnation: cause.pilot in incarnation.pilots)

    def node_lost(self, pilot: Pilot, index: int) -> None:
        news, info = pilot.news, pilot.news.nodes[index]
        node = Node(pilot.site, news.id, index, info.endpoint.address, info.host_name)
        cause = NodeUnavailable(f"{node} was lost" + (news.detail and f" ({news.detail})"), node)

        def has_it(incarnation: IncarnationRecord) -> bool:
            return any((each.pilot, each.node) == (news.id, index) for each in incarnation.nodes)

        for active in [each for each in self._on_pilot.get(news.id, {}).values() if has_it(each.incarnation)]:
            self._context.apply(active.job, events.Disturbed(cause))
        self._explain_severed(cause, has_it)

    def _explain_severed(self, cause: stops.StopCause, was_struck: Callable[[IncarnationRecord], bool]) -> None:
        context = self._context
        for at_s, incarnation in self._severed:
            is_explained = context.now_s < at_s + context.timing.patience_s and was_struck(incarnation)
            if is_explained and (job := context.tables.jobs.at_hand(incarnation.id.job)) and not job.outcome:
                context.narrate(job, "explained", f"{cause}, which cut off ranks of epoch {incarnation.id.epoch}")

    def gone(self, job: Job, site: str, agent: str) -> None:
        if job.is_live:  # a lease that names it may be on its way to the agent, so only an answer to Stop is proof
            self._context.apply(job, events.Disturbed(stops.SiteHasNoRanks(site)))
        elif active := self.active.get(job.id):
            active.fences.pop((site, agent), None)
            self._context.due[job.id] = None

    def credit(self, job: Job, until_at: float) -> None:
        """Books the work up to `until_at` as useful, because a checkpoint or an output that holds it has counted."""
        context, incarnation = self._context, job.incarnation
        assert incarnation
        if span := context.tables.spans.get(key := f"{job.id}/{job.epoch}"):
            context.tables.spans.put(key, span_of(incarnation, span.end_s))  # a move's checkpoint counts last
        if incarnation.started_at is not None and until_at > incarnation.useful_until_at:
            useful_s = (until_at - incarnation.useful_until_at) / incarnation.slowdown
            for site, slots in slots_by_site(incarnation, context.tables.specs[job.id]).items():
                context.edit_site(site).useful_slot_s += slots * useful_s
            context.apply(job, events.WorkCredited(until_at))

    def note_room(self, job: Job) -> None:
        if self.active[job.id].incarnation.lacked_bytes is not None:
            self._context.apply(job, events.RoomSeen(self._replication.room_bytes()))

    def watch(self, job: Job) -> None:
        """Gives up live ranks that have not started, or have stood still, for too long."""
        context, timing, active = self._context, self._context.timing, self.active[job.id]
        site = max(active.sites, key=self._agents.silent_for_s)
        silent_site = site if self._agents.silent_for_s(site) > timing.lease_s else None
        pilots = active.incarnation.pilots if self.missing_pilots else {}
        missing_pilot = next(filter(self._is_long_missing, pilots), None)
        if (silent_site, missing_pilot) != (active.silent_site, active.missing_pilot):
            active.silent_site, active.missing_pilot = silent_site, missing_pilot
            context.touch(job.id)
        # The scheduler gives up on a silent site once the job has somewhere else to go.
        is_unaccepted = not silent_site and job.ranks == "starting" and bool(active.awaited)
        stands_still = not silent_site and active.stall is not None and not self._awaits_stores(active.stall)
        stood_still_s = active.standstill.unbroken(holds=stands_still)
        if active.unaccepted.unbroken(holds=is_unaccepted) > timing.patience_s:
            context.apply(job, events.Disturbed(stops.LaunchUnanswered(tuple(active.awaited), timing.patience_s)))
        elif active.stall and stood_still_s > timing.patience_s:
            context.apply(job, events.Disturbed(stops.StoodStill(active.stall, timing.patience_s)))

    def await_fences(self, job: Job, cannot_rerun: Callable[[Job], stops.StopCause | None]) -> None:
        """Stop goes out at least once, even if no lease can be left."""
        context, active = self._context, self.active[job.id]
        if active.ordered_s == -inf or any(context.now_s <= until_s for until_s in active.fences.values()):
            return
        incarnation, lease_s, tables = active.incarnation, context.timing.lease_s, context.tables
        event = events.RanksGone(any(self._agents.silent_for_s(site) > lease_s for site in active.sites))
        if job.exit and job.exit.failure:
            event.older_site = context.scheduler.older_site(job.id)
            event.cannot_rerun = cannot_rerun(job)
        if incarnation.started_at is not None:
            pilots = filter(None, (tables.pilots.get(id) or tables.past_pilots.get(id) for id in incarnation.pilots))
            deadline_at = min((pilot.deadline_at for pilot in pilots if pilot.deadline_at), default=inf)
            ended_at = held_until_at(context, incarnation)
            event.ran_s = max(0.0, min(ended_at, deadline_at) - incarnation.started_at)
            event.met_wall_limit = deadline_at - ended_at <= max(event.ran_s / 20, lease_s)
        self._blame.testify(job, event)
        context.apply(job, event)

    def _awaits_stores(self, stall: Stall) -> bool:
        """Whether no store could take its output, so that running it again would gain nothing."""
        if not isinstance(stall, OutputNotStored):
            return False
        storages = self._replication.storage.values()
        return stall.lacks_room or not any(each.reachable and not each.usage.full for each in storages)

    def _is_long_missing(self, pilot: PilotId) -> bool:
        context = self._context
        return context.now_s > self.missing_pilots.get(pilot, context.now_s) + context.timing.missing_pilot_s

    def _follow(self, job: Job, transition: Transition) -> None:
        if job.ranks == transition.before.ranks or job.incarnation is None:
            return
        if job.ranks == "starting":
            self._context.garbage_marks += 1
            self._activate(job, job.incarnation)
        elif job.ranks == "stopping":
            self._fence(self.active[job.id])
            if isinstance(job.incarnation.stop_cause, NetworkFault):
                self._severed.append((self._context.now_s, job.incarnation))
        elif job.ranks == "gone":
            self._retire(self.active.pop(job.id))

    def _fence(self, active: Active) -> None:
        for site in active.sites:
            fences = self._agents.fences(site)
            active.fences.update({key: until_s for key, until_s in fences.items() if until_s >= self._context.now_s})
        self._context.tell(news.JobStopping(job=active.job.id))
        self.send_soon(active.job)

    def _activate(self, job: Job, incarnation: IncarnationRecord) -> Active:
        context, sites = self._context, incarnation.sites
        stopwatches = Stopwatch(context), Stopwatch(context), Stopwatch(context)
        active = self.active[job.id] = Active(job, incarnation, sites, list(sites), *stopwatches)
        for site in active.sites:
            self._at_site.setdefault(site, {})[job.id] = active
        for pilot in incarnation.pilots:
            self._on_pilot.setdefault(pilot, {})[job.id] = active
        context.due[job.id] = None
        return active

    def _retire(self, active: Active) -> None:
        context, job, incarnation = self._context, active.job, active.incarnation
        for site in active.sites:
            del self._at_site[site][job.id]
        for pilot in incarnation.pilots:
            del self._on_pilot[pilot][job.id]
            if not self._on_pilot[pilot]:
                del self._on_pilot[pilot]
        charge(context, job, incarnation)
        spans = context.tables.spans
        spans.put(f"{job.id}/{job.epoch}", span_of(incarnation, held_until_at(context, incarnation)))
        if len(spans) > MAX_SPANS:
            for key in sorted(spans, key=lambda key: spans[key].start_s)[: MAX_SPANS // 20]:
                spans.drop(key)
        spec = context.tables.specs[job.id]
        resized = shape_of(spec) if spec.cells and spec.cells.are_whole else None
        context.tell(news.JobVacated(job=job.id, lacking_site=incarnation.lacking_site, resized=resized))


def _is_parked_to_leave(incarnation: IncarnationRecord) -> bool:
    """A cut that a user has asked for names no sites."""
    return incarnation.stay_parked and (incarnation.urgency == Urgency.RESCUE or bool(incarnation.copy_to))


def span_of(incarnation: IncarnationRecord, end_at: float | None) -> RunSpan:
    """In Unix times."""
    return RunSpan(
        job=incarnation.id.job,
        epoch=incarnation.id.epoch,
        pilots=incarnation.pilots,
        start_s=incarnation.placed_at,
        end_s=end_at,
        end=str(incarnation.stop_cause or "")[:200],
        checkpoints_s=incarnation.counted_at,
    )
