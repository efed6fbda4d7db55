"""What has to be done for a job as it stands. It follows from the record alone, so a new leader does the same.

Every action may be taken any number of times. Orders are repeated until a report has changed the record. Duties look at
what only the leader knows, and may apply an event; they may be done in any order.
"""

from enum import Enum, auto
from typing import NamedTuple

from towline.coordinator.state.job_states import (
    ENDED,
    GOING_ON,
    GONE,
    LIVE,
    OPEN,
    STAGES,
    Committing,
    Queued,
    Terminating,
    stages,
)
from towline.coordinator.state.records import Job
from towline.coordinator.state.tied_events import awaited_signal


class Order(Enum):
    LAUNCH = auto()
    TERMINATE = auto()
    AWAIT_HANDLERS = auto()
    UNPARK = auto()
    CUT = auto()
    STOP = auto()


class Duty(Enum):
    SERVE_USER = auto()  # pursue a wanted checkpoint, and then stop a held job
    COUNT_RUN_TIME = auto()
    NOTE_ROOM = auto()
    WATCH_RANKS = auto()
    AWAIT_FENCES = auto()
    FOLLOW_AUDITS = auto()  # of its checkpoints
    COPY_CUTS = auto()
    COMMIT_EXIT = auto()
    AWAIT_LAST_WORK = auto()
    CHECK_LAUNCH_DATA = auto()
    TIE_USER_EVENTS = auto()
    FOLLOW_DEPENDENCIES = auto()
    DELIVER_FILES = auto()
    PACE_OUTPUT = auto()


class Actions(NamedTuple):
    duties: tuple[Duty, ...]
    orders: list[Order]  # in the order in which the lead is to get them


_WHEN = {
    Duty.SERVE_USER: GOING_ON,
    Duty.COUNT_RUN_TIME: GOING_ON - GONE,
    Duty.NOTE_ROOM: OPEN - GONE,
    Duty.WATCH_RANKS: LIVE,
    Duty.AWAIT_FENCES: stages("stopping"),
    Duty.FOLLOW_AUDITS: STAGES,
    Duty.COPY_CUTS: OPEN - stages(Committing),
    Duty.COMMIT_EXIT: (stages(Committing, Terminating) - LIVE) | ENDED,
    Duty.AWAIT_LAST_WORK: stages(Terminating),
    Duty.CHECK_LAUNCH_DATA: stages(Queued, Terminating) & GONE,
    Duty.TIE_USER_EVENTS: STAGES,
    Duty.DELIVER_FILES: STAGES,
    Duty.PACE_OUTPUT: STAGES,
    Duty.FOLLOW_DEPENDENCIES: stages(Queued) | ENDED,
}
_DUTIES = {stage: tuple(duty for duty, where in _WHEN.items() if stage in where) for stage in STAGES}


def actions(job: Job) -> Actions:
    return Actions(_DUTIES[job.stage], _orders(job))


def _orders(job: Job) -> list[Order]:
    ranks, incarnation = job.ranks, job.incarnation
    if ranks == "gone" or incarnation is None:
        return []
    if ranks == "stopping":
        return [Order.STOP]
    orders = [Order.LAUNCH] if ranks == "starting" else []
    if job.is_terminating:
        return [*orders, Order.TERMINATE]
    if awaited_signal(job):
        orders.append(Order.AWAIT_HANDLERS)
    if incarnation.unpark_cut:
        orders.append(Order.UNPARK)
    if incarnation.is_being_cut:
        orders.append(Order.CUT)
    return orders
