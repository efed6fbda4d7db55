"""Signals that a user sends to a job's ranks.

The job's record lists them all, and each checkpoint says how many its processes have had. So a signal reaches the
program once, even if it is sent during a move, or a restart takes the program back to before it came.
"""

import signal

from towline.coordinator.state.context import Context
from towline.coordinator.state.records import Job, Run
from towline.coordinator.state.runs import Runs
from towline.protocol.api import SendSignal
from towline.protocol.base import JobId, Refusal
from towline.protocol.levels import FIRST_LEVEL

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
                job.signals, job.signal_key = [*job.signals, request.number], request.key
                self._context.narrate(job, "signalled", f"{signal.Signals(request.number).name} goes to its ranks")
                if job.holds_slots:
                    self._runs.send_soon(job)
        return [job.id for job in jobs]

    def delivered(self, job: Job, run: Run, count: int) -> None:
        if count > run.signalled:
            run.signalled = count
            self._context.save(job)

    def _has_processes(self, job: Job) -> bool:
        if job.outcome or job.halting or job.ending or job.run is None or job.run.pilot_level == FIRST_LEVEL:
            return False
        is_imaged = self._context.tables.specs[job.id].checkpoint == "process" and bool(job.kept or job.candidates)
        return job.run.phase == "running" or is_imaged
