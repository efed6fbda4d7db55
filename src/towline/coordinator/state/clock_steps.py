"""Keeps durations right when a term begins on another wall clock than the last leader's.

Slot-hours and goodput are differences of stored Unix times. Within a term those follow a steady clock. A step back
shows at once. A step forward looks like an outage, until a pilot turns out to be younger than its record says.
"""

import math

from towline.coordinator.state.context import Context
from towline.coordinator.state.machine import events, table
from towline.coordinator.state.records import Job, Pilot
from towline.coordinator.state.tables import Tables
from towline.protocol.base import JobId
from towline.protocol.site import PilotNews


def follow_step_back(tables: Tables, unix_s: float) -> None:
    """Moves the times of whatever is still under way, as if the last commit had been made just now."""
    step_s = unix_s - tables.meta.committed_at
    if step_s >= 0:
        return
    tables.meta.committed_at = unix_s
    for pilot in tables.pilots.values():
        _shift_pilot(tables, pilot, step_s)
    for job in tables.jobs.values():
        _shift_job(tables, job, step_s, math.inf)


class StepsForward:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._inherited_until_at = context.tables.meta.committed_at
        self._shifted_jobs: set[JobId] = set()  # a job may be on several pilots
        for name, pilot in context.tables.pilots.items():
            if pilot.started_at is not None:
                pilot.unchecked_s += context.unix_s - self._inherited_until_at
                context.tables.pilots.put(name, pilot)

    def follow(self, pilot: Pilot, news: PilotNews) -> None:
        """Moves the times of a pilot and its jobs, if it is recorded as running from before a proxy of it began."""
        context, until_at = self._context, self._inherited_until_at
        if pilot.started_at is None or not pilot.unchecked_s or news.proxies_up_s is None:
            return
        step_s = min(context.unix_s - news.proxies_up_s - pilot.started_at, pilot.unchecked_s)  # the news may be late
        pilot.unchecked_s = 0.0
        context.tables.pilots.put(news.id, pilot)
        if step_s < context.timing.lease_s:
            return
        _shift_pilot(context.tables, pilot, step_s)
        if news.id in context.unseen_pilots:
            context.unseen_pilots[news.id] += step_s
        for job in context.tables.index.not_fresh():
            if (
                job.holds_slots
                and job.incarnation
                and news.id in job.incarnation.pilots
                and job.id not in self._shifted_jobs
            ):
                self._shifted_jobs.add(job.id)
                _shift_job(context.tables, job, step_s, until_at)


def _shift_pilot(tables: Tables, pilot: Pilot, step_s: float) -> None:
    for name in ("requested_at", "launched_at", "started_at", "deadline_at", "warned_at", "seen_at"):
        if (at := getattr(pilot, name)) is not None:
            setattr(pilot, name, at + step_s)
    tables.pilots.put(pilot.news.id, pilot)


def _shift_job(tables: Tables, job: Job, step_s: float, until_at: float) -> None:
    event = events.ClockStepped(step_s, until_at)
    if table.apply(job, event, tables.specs[job.id], tables.meta.committed_at) is not None:
        tables.jobs.put(job.id, job)
