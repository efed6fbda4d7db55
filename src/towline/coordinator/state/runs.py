"""Incarnations: starting -> running -> stopping -> gone.

- A new epoch is stored only when the last one is gone.
- An incarnation is named in leases only while it is starting or running.
- It is gone once, for each agent that may have leased it, that agent has answered Stop or its lease has run out.
  A queue's word that a pilot has ended proves nothing.
"""

from dataclasses import dataclass, field

from towline.coordinator.state import baselines
from towline.coordinator.state.accounts import charge, held_until_at, slots_by_site
from towline.coordinator.state.agents import Agents, Fences
from towline.coordinator.state.context import Context, Stopwatch
from towline.coordinator.state.dispatch import Dispatch
from towline.coordinator.state.early_launches import EarlyLaunches
from towline.coordinator.state.launches import assignments, next_epoch
from towline.coordinator.state.records import Job, Pilot, Run
from towline.coordinator.state.replication import Replication
from towline.protocol.base import Incarnation, JobId, PilotId
from towline.protocol.jobs import IncarnationStatus
from towline.protocol.levels import LEVEL
from towline.protocol.orders import CANNOT_STORE, Profile, Stalled, Stop
from towline.protocol.site import PILOT_END_WORDS
from towline.protocol.timeline import RunSpan
from towline.scheduler import events
from towline.scheduler.instructions import PlaceJob

MAX_HISTORY = 1000  # incarnations, and checkpoints, that a job's status lists
MAX_SPANS = 50_000
OLD_CODE = (
    "an earlier release launched it, so its ranks keep that release's code and the faults that the changelog names."
    " `towline rerun` starts it anew without them"
)


@dataclass
class Active:
    """What only this leader knows of an incarnation that holds slots."""

    job: Job
    run: Run
    sites: list[str]
    awaited: list[str]  # the sites whose nodes have not all taken the launch
    unaccepted: Stopwatch
    standstill: Stopwatch  # for one cause, and since its nodes last stored anything
    running: Stopwatch  # the run time that is not in `job.run_s` yet, for a job with a limit on it
    ordered_s: float = float("-inf")
    fences: Fences = field(default_factory=dict)
    stalled: str | None = None
    lingering: str = ""  # the background processes that it waits for, which is not run time
    awaits_room: bool = False  # the stores are too full for its output, so running it again would gain nothing
    has_exited: bool = False  # its output is only on its nodes
    silent_site: str | None = None
    missing_pilot: PilotId | None = None
    profile: Profile | None = None
    cut_problem: str | None = None  # why its last cut failed
    ask_again_s: float = 0.0  # for a cut that a user waits for


class Runs:
    def __init__(self, context: Context, agents: Agents, replication: Replication) -> None:
        self._context = context
        self._agents, self._replication = agents, replication
        self.active: dict[JobId, Active] = {}
        self.missing_pilots: dict[PilotId, float] = {}  # since when their agents have had no word of them
        self._at_site: dict[str, dict[JobId, Active]] = {}
        self._on_pilot: dict[str, dict[JobId, Active]] = {}
        self.early = EarlyLaunches(context, replication)
        self._dispatch = Dispatch(context, replication, self.early)

    def inherit(self, job: Job, run: Run) -> None:
        context = self._context
        active = self._activate(job, run)
        if job.outcome is None:
            shares = [events.Share(node.pilot, node.node, node.ranks) for node in run.nodes]
            since_at = run.counted_at[-1] if run.counted_at else run.started_at or run.placed_at
            age_s = context.inherited_age_s(since_at)
            found = events.JobFound(job=job.id, shares=shares, started=run.started_at is not None, age_s=age_s)
            found.lent_ago_s = context.inherited_age_s(run.placed_at) if run.on_loan else None
            context.tell(found)
        if run.phase == "stopping":
            self._fence(active)
        elif job.epoch <= context.tables.meta.skipped_epochs:
            self.stop(job, "the coordinator lost its newest records")
        elif run.stay_parked and not (job.held_by or job.halting):
            self.unpark(job)  # it was parked for a move that an earlier leader's scheduler planned

    def has_nodes_for(self, order: PlaceJob) -> bool:
        nodes = assignments(self._context.tables, order.shares)
        return bool(nodes) and not any(node.pilot in self.missing_pilots for node in nodes)

    def place(self, job: Job, order: PlaceJob) -> None:
        """Stores the next epoch. The caller has dropped whatever the last one left uncommitted."""
        context = self._context
        nodes = assignments(context.tables, order.shares)
        if sorted(rank for node in nodes for rank in node.ranks) != list(range(context.tables.specs[job.id].ranks)):
            raise AssertionError(f"the placement of job {job.id} does not cover each rank once")
        if job.run is None and not job.epochs_before:
            job.cpu_flags, job.level = order.cpu_flags, LEVEL
            baselines.remember(context, job)
        resume, job.wanted_cut = job.kept[-1] if job.kept else None, 0
        epoch, step = next_epoch(context.tables, job), job.run.step if job.run else "ranks"
        run = job.run = Run(incarnation=Incarnation(job.id, epoch), nodes=nodes, placed_at=context.unix_s)
        run.resume, run.on_loan = resume.root if resume else None, order.on_loan
        run.step = step
        run.early = self.early.conclude(job, run)
        status = IncarnationStatus(epoch=job.epoch, sites=run.sites, resumed_from=resume.number if resume else None)
        job.incarnations = [*job.incarnations[1 - MAX_HISTORY :], status]
        where = ", ".join(f"{ranks} at {site}" for site, ranks in run.sites.items())
        origin = f"checkpoint {resume.number}" if resume else "the start"
        context.narrate(job, "placed", f"placed ({where}) to run from {origin}" + (order.why and f": {order.why}"))
        if job.level < LEVEL and resume:
            context.narrate(job, "outdated", OLD_CODE)
        context.garbage_marks += 1
        self._activate(job, run)

    def leased_at(self, site: str) -> dict[Incarnation, list[tuple[PilotId, int]]]:
        """The live incarnations at the site, each with its nodes there."""
        runs = [active.run for active in self._at_site.get(site, {}).values() if active.run.is_live]
        return {
            run.incarnation: [(node.pilot, node.node) for node in run.nodes if node.endpoint.site == site]
            for run in runs
        }

    def hindrance(self, job: Job) -> str | None:
        """Why the job's incarnation may be standing still."""
        active = self.active.get(job.id)
        if active and active.silent_site:
            return f"{active.silent_site} is out of reach"
        if active and active.missing_pilot:
            return f"pilot {active.missing_pilot} has not been heard from since its site's agent restarted"
        return active.stalled if active else None

    def unheard_site(self, job: Job) -> str | None:
        """The site of the job's lead, if it is out of reach and may hold the report of a cut or an exit."""
        if (run := job.run) is None or run.closed:
            return None
        presence = self._agents.sites.get(site := run.nodes[0].endpoint.site)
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
            if incarnation.job not in here or here[incarnation.job].run.incarnation != incarnation:
                self._context.order(site, Stop(incarnation=incarnation))
        for active in here.values():
            self.send_soon(active.job)

    def accepted(self, job: Job, site: str) -> None:
        if (active := self.active.get(job.id)) and site in active.awaited:
            active.awaited.remove(site)
            if job.halting:  # an order that came before the launch has found no lead
                self.send_soon(job)

    def started(self, job: Job, launch_s: float) -> None:
        run = job.run
        if run and run.phase == "starting":
            run.phase = "running"
            run.started_at = run.useful_until_at = self._context.unix_s
            job.false_starts = 0
            self._context.narrate(job, "started", "all ranks run")
            if job.halting or job.events:
                self.send_soon(job)
            self._context.tell(events.JobStarted(job=job.id, launch_s=launch_s))

    def stalled(self, job: Job, report: Stalled) -> None:
        active, reason = self.active.get(job.id), report.reason
        if active:
            active.awaits_room = report.for_room
            if report.for_room and (active.run.lacked_bytes is None or active.run.lacked_bytes < report.tried_bytes):
                active.run.lacked_bytes = report.tried_bytes
                self._context.save(job)
        if active and reason and reason.startswith(CANNOT_STORE) and not active.has_exited:
            active.has_exited = True
            self._context.tell(events.JobExited(job=job.id))
        if active and active.run.is_live and reason != active.stalled:
            if active.stalled is None or reason is None:
                active.standstill.reset()
                self._context.narrate(job, "paused" if reason else "resumed", reason or "the ranks go on")
                self._context.tell(events.JobStalled(job=job.id, stalled=reason is not None))
            active.stalled = reason

    def note_arrivals(self, ages_s: dict[str, float]) -> None:
        """A lead that stores the output after a failed try has said that it is stalled, but is not."""
        for active in filter(None, map(self.active.get, ages_s)):
            if active.stalled and active.stalled.startswith(CANNOT_STORE):
                active.standstill.progressed(ages_s[active.job.id])

    def profiled(self, job: Job, profile: Profile) -> None:
        if (active := self.active.get(job.id)) and active.run.is_live:
            active.profile = profile
            self._context.tell(events.JobProfiled(job=job.id, profile=profile))
            if slowdown := self._context.scheduler.slowdown(job.id):
                active.run.slowdown = slowdown
                self._context.touch(job.id)

    def unpark(self, job: Job) -> None:
        if (run := job.run) and run.is_live and run.stay_parked:
            run.stay_parked, run.unpark_cut = False, run.asked_cut
            self._context.save(job)
            self.send_soon(job)

    def send_soon(self, job: Job) -> None:
        self.active[job.id].ordered_s = float("-inf")
        self._context.due[job.id] = None

    def stop(self, job: Job, why: str) -> None:
        if (run := job.run) and run.is_live:
            run.phase, run.end = "stopping", why
            self._context.narrate(job, "stopped", why)
            self._fence(self.active[job.id])

    def pilot_ended(self, pilot: Pilot) -> None:
        news = pilot.news
        why = f"pilot {news.id} at {pilot.site} {PILOT_END_WORDS[news.end or 'lost']}"
        for active in list(self._on_pilot.get(news.id, {}).values()):
            self._disturb(active, why + (news.detail and f" ({news.detail})"))

    def gone(self, job: Job, site: str, agent: str) -> None:
        active = self.active.get(job.id)
        if active and active.run.is_live:
            # A lease that names it may be on its way to the agent, so only an answer to Stop is proof.
            self._disturb(active, f"its ranks at {site} are gone")
        elif active:
            active.fences.pop((site, agent), None)
            self._context.due[job.id] = None

    def advance(self, job: Job) -> bool:
        """Sends the orders that are due. Returns whether the incarnation has just gone."""
        active, context = self.active.get(job.id), self._context
        if active is None:
            return False
        if active.run.is_live:
            self._watch(active)
        if context.now_s >= active.ordered_s + context.repeat_s:
            active.ordered_s = context.now_s
            self._dispatch.send(job, active.run)
        if active.run.is_live or any(context.now_s <= until_s for until_s in active.fences.values()):
            return False
        self._retire(active)
        return True

    def credit(self, job: Job, until_at: float) -> None:
        """Books the work up to `until_at` as useful, because a checkpoint or an output that holds it has counted."""
        if job.run and (span := self._context.tables.spans.get(key := f"{job.id}/{job.epoch}")):
            self._context.tables.spans.put(key, span_of(job.run, span.end_s))  # a move's checkpoint counts last
        if (run := job.run) and run.started_at is not None and until_at > run.useful_until_at:
            useful_s = (until_at - run.useful_until_at) / run.slowdown
            for site, slots in slots_by_site(run, self._context.tables.specs[job.id]).items():
                self._context.edit_site(site).useful_slot_s += slots * useful_s
            run.useful_until_at = until_at

    def _watch(self, active: Active) -> None:
        context, timing = self._context, self._context.timing
        site = max(active.sites, key=self._agents.silent_for_s)
        silent_site = site if self._agents.silent_for_s(site) > timing.lease_s else None
        missing_pilot = next(filter(self._is_long_missing, active.run.pilots), None) if self.missing_pilots else None
        if (silent_site, missing_pilot) != (active.silent_site, active.missing_pilot):
            active.silent_site, active.missing_pilot = silent_site, missing_pilot
            context.touch(active.job.id)
        # The scheduler gives up on a silent site once the job has somewhere else to go.
        is_unaccepted = not silent_site and active.run.phase == "starting" and bool(active.awaited)
        stands_still = not silent_site and active.stalled is not None and not self._awaits_stores(active)
        stood_still_s = active.standstill.unbroken(holds=stands_still)
        if active.unaccepted.unbroken(holds=is_unaccepted) > timing.patience_s:
            where = " and ".join(active.awaited)
            self._disturb(active, f"its launch was not acknowledged at {where} within {timing.patience_s:g} s")
        elif stood_still_s > timing.patience_s:
            self._disturb(active, f"it stood still for over {timing.patience_s:g} s: {active.stalled}")

    def _awaits_stores(self, active: Active) -> bool:
        """Whether no store could take its output, so that running it again would gain nothing."""
        if active.awaits_room or not (active.stalled or "").startswith(CANNOT_STORE):
            return active.awaits_room
        return not any(each.reachable and not each.usage.full for each in self._replication.storage.values())

    def _is_long_missing(self, pilot: PilotId) -> bool:
        """A living proxy finds a new agent within a second or two."""
        context = self._context
        return context.now_s > self.missing_pilots.get(pilot, context.now_s) + context.timing.lease_s / 4

    def _disturb(self, active: Active, why: str) -> None:
        active.run.disturbed = True
        self._context.save(active.job)
        self.stop(active.job, why)

    def _fence(self, active: Active) -> None:
        for site in active.sites:
            fences = self._agents.fences(site)
            active.fences.update({key: until_s for key, until_s in fences.items() if until_s >= self._context.now_s})
        self._context.tell(events.JobStopping(job=active.job.id))
        self.send_soon(active.job)

    def _activate(self, job: Job, run: Run) -> Active:
        context, sites = self._context, run.sites
        active = Active(job, run, list(sites), list(sites), Stopwatch(context), Stopwatch(context), Stopwatch(context))
        self.active[job.id] = active
        for site in active.sites:
            self._at_site.setdefault(site, {})[job.id] = active
        for pilot in run.pilots:
            self._on_pilot.setdefault(pilot, {})[job.id] = active
        self._context.due[job.id] = None
        return active

    def _retire(self, active: Active) -> None:
        context, job, run = self._context, active.job, active.run
        del self.active[job.id]
        for site in active.sites:
            del self._at_site[site][job.id]
        for pilot in run.pilots:
            del self._on_pilot[pilot][job.id]
            if not self._on_pilot[pilot]:
                del self._on_pilot[pilot]
        run.phase = "gone"
        charge(context, job, run)
        run.disturbed |= any(self._agents.silent_for_s(site) > context.timing.lease_s for site in active.sites)
        job.false_starts += run.started_at is None
        context.save(job)
        spans = context.tables.spans
        spans.put(f"{job.id}/{job.epoch}", span_of(run, held_until_at(context, run)))
        if len(spans) > MAX_SPANS:
            for key in sorted(spans, key=lambda key: spans[key].start_s)[: MAX_SPANS // 20]:
                spans.drop(key)


def span_of(run: Run, end_at: float | None) -> RunSpan:
    """In Unix times."""
    return RunSpan(
        job=run.incarnation.job,
        epoch=run.incarnation.epoch,
        pilots=run.pilots,
        start_s=run.placed_at,
        end_s=end_at,
        end=run.end[:200],
        checkpoints_s=run.counted_at,
    )
