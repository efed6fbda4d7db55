"""Tells each job's timesheet and story what holds the job up, where only the leader's own knowledge shows that.

It also has the line that each live job has last printed. That changes too often to be stored, or to wake those who
wait for the job, and the agents repeat it to a new leader. It is stored once the ranks stop or stand still.
"""

from towline.coordinator.state.context import Context
from towline.coordinator.state.delivery.delivery_pace import DeliveryPace
from towline.coordinator.state.incarnations import Active, Incarnations
from towline.coordinator.state.job_states import Queued
from towline.coordinator.state.machine import events
from towline.coordinator.state.nodes.agents import Agents
from towline.coordinator.state.records import Job
from towline.protocol import waits
from towline.protocol.base import JobId
from towline.protocol.causes import OutputNotStored
from towline.protocol.progress import MAX_LINE_CHARS, LastOutput, PrintedLine, TimeSpent

_GOES_ON = events.HeldUp(None)


class Standstills:
    def __init__(self, context: Context, agents: Agents, incarnations: Incarnations, pace: DeliveryPace) -> None:
        self._context, self._agents, self._incarnations, self._pace = context, agents, incarnations, pace
        self._lines: dict[JobId, PrintedLine] = {}

    def printed(self, job: Job, line: PrintedLine) -> None:
        if job.outcome is None:
            self._lines[job.id] = PrintedLine(min(self._context.unix_s, line.at), line.text[:MAX_LINE_CHARS])
            if not job.is_live:
                self._context.due[job.id] = None

    def last_output(self, job: Job, until_at: float, spent: TimeSpent) -> LastOutput | None:
        if (line := self._lines.get(job.id) or job.last_line) is None:
            return None
        age_s, sheet = max(0.0, until_at - line.at), job.timesheet
        work_before_s = sheet.work_at_line_s if sheet and line == job.last_line else 0.0
        return LastOutput(line.text, line.at, age_s, min(age_s, max(0.0, spent.work_s - work_before_s)))

    def review(self, job: Job, obstacle: waits.Obstacle | None) -> None:
        context, sheet = self._context, job.timesheet
        standstill = sheet.standstill if sheet else None
        if job.is_live:
            active = self._incarnations.active[job.id]
            if (event := self._of_ranks(active)).by != standstill and (event.by or self._has_heard_all(active)):
                context.apply(job, event)
                if event.by and (line := self._lines.get(job.id)):
                    context.apply(job, events.LineKept(line))
            return
        if line := self._lines.pop(job.id, None):
            context.apply(job, events.LineKept(line))
        if not isinstance(job.state, Queued):
            return
        spec, is_cut_off = context.tables.specs[job.id], isinstance(obstacle, waits.DataOutOfReach)
        if spec.needs and not spec.waits and (sheet.use == "needs" if sheet else job.incarnation is None):
            context.apply(job, events.NeedsMet())
        elif job.incarnation and is_cut_off != bool(standstill):  # an outage must not rewrite all of a long queue
            context.apply(job, events.HeldUp("outage") if is_cut_off else _GOES_ON)

    def _of_ranks(self, active: Active) -> events.HeldUp:
        if hindrance := self._incarnations.hindrance(active.job):
            return events.HeldUp("saving" if isinstance(hindrance, OutputNotStored) else "outage", why=str(hindrance))
        if self._pace.holds_ranks(job := active.job) and job.delivery.problem:
            return events.HeldUp("saving", why=str(waits.AwaitsDelivery(job.delivery.problem)))
        return events.HeldUp("stuck", active.stuck_for_s) if active.is_stuck and not active.lingering else _GOES_ON

    def _has_heard_all(self, active: Active) -> bool:
        """Until then, a new leader takes it that a standstill goes on."""
        return all(site in self._agents.sites and self._agents.sites[site].greeted for site in active.sites)
