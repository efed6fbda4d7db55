"""Signals that a user sends to a job's ranks.

The job's record lists them all, and each checkpoint says how many its processes have had. So a signal reaches the
program once, even if it is sent during a move, or a restart takes the program back to before it came.

The record also keeps how long the ranks had run when they first got each signal. After a restart they get it no sooner,
since they may not have their handlers yet, and would take several for one. A signal that reaches no rank is named in
the job's story.

Time is a poor measure of progress, so the scheduler has the job cut after each signal, and few need to be repeated.
"""

import signal

from towline.coordinator.state.context import Context
from towline.coordinator.state.records import Job, Run
from towline.coordinator.state.runs import Runs
from towline.protocol.api import SendSignal
from towline.protocol.base import JobId, Refusal
from towline.protocol.orders import NO_SIGNAL, Signalled
from towline.scheduler import events

MAX_SIGNALS = 10_000  # to one job
_MAX_KEY_CHARS = 64


class Signals:
    def __init__(self, context: Context, runs: Runs) -> None:
        self._context, self._runs = context, runs

    def send(self, jobs: list[Job], request: SendSignal) -> list[JobId]:
        if request.number not in (signal.SIGUSR1, signal.SIGUSR2) or not 0 < len(request.key) <= _MAX_KEY_CHARS:
            raise Refusal("only SIGUSR1 and SIGUSR2 can be sent to a job, under a short key", "invalid")
        jobs = [job for job in jobs if self._has_processes(job)]
        if full := next((job for job in jobs if len(job.signals) >= MAX_SIGNALS), None):
            raise Refusal(f"job {full.id} has had {MAX_SIGNALS:,} signals, which is the most", "full")
        for job in jobs:
            if job.signal_key != request.key:
                unknown = [0.0] * (len(job.signals) - len(job.signals_sent_at))
                job.signals_sent_at = [*job.signals_sent_at, *unknown, self._context.unix_s]
                job.signals, job.signal_key = [*job.signals, request.number], request.key
                self._context.narrate(job, "signalled", f"{signal.Signals(request.number).name} goes to its ranks")
                if job.holds_slots:
                    self._runs.send_soon(job)
        return [job.id for job in jobs]

    def delivered(self, job: Job, run: Run, report: Signalled) -> None:
        if report.count < run.signalled or (report.count, report.phase) == (run.signalled, run.step):
            return
        is_new = any(index >= run.signalled and index not in report.missed for index in report.times_s)
        if is_new and self._context.tables.specs[job.id].checkpoint == "process":
            self._context.tell(events.JobSignalled(job=job.id))
        run.signalled, run.step = report.count, report.phase
        for index in range(len(job.signal_times_s), min(report.count, len(job.signals))):
            job.signal_times_s = [*job.signal_times_s, report.times_s.get(index, 0.0)]
            if index in report.missed:
                self._give_up(job, index, "its ranks were not running")
        self._context.save(job)

    def restart(self, job: Job) -> None:
        """For a job that has just been placed. New processes get only the signals that have a time."""
        assert job.run
        is_from_files = self._context.tables.specs[job.id].checkpoint == "files"
        for index in range(len(job.signals)) if is_from_files or not job.run.resume else ():
            if is_from_files or not any(job.signal_times_s[index : index + 1]):
                self._give_up(job, index, "the processes that it was meant for are gone")
        if is_from_files:
            job.signals, job.signal_times_s, job.signals_sent_at = [], [], []

    def exited(self, job: Job, run: Run) -> None:
        for index in range(run.signalled, len(job.signals)) if job.ending and job.ending.failure is None else ():
            self._give_up(job, index, "the program ended first")

    def _give_up(self, job: Job, index: int, why: str) -> None:
        if (number := job.signals[index]) != NO_SIGNAL:
            job.signals = [*job.signals[:index], NO_SIGNAL, *job.signals[index + 1 :]]
            self._context.narrate(job, "not signalled", f"{signal.Signals(number).name} is not passed on: {why}")

    def _has_processes(self, job: Job) -> bool:
        if job.outcome or job.halting or job.ending or job.run is None:
            return False
        if job.run.step != "ranks":
            return False
        is_imaged = self._context.tables.specs[job.id].checkpoint == "process" and bool(job.kept or job.candidates)
        return job.run.phase == "running" or is_imaged
