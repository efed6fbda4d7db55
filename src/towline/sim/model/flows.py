"""Transfers that share links, uplinks and storage, in the order that they were given."""

import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass

from towline.protocol.transfers import Priority, Urgency
from towline.sim.model.clock import Clock, Timer

SERVED_SHARE = 0.25  # of the rate that it could have alone. A transfer with less is waiting for its turn
QUIET_REPORTS = 3  # while no rate changes, so many reports are left out at least, since they would tell nothing new


@dataclass(eq=False, slots=True)
class Pipe:
    bytes_s: float
    leak: float = 0.0  # no order is kept perfectly: this share goes to the turn that is last in line
    carried_bytes: float = 0.0


@dataclass(frozen=True, slots=True)
class Rank:
    """A transfer's place in the stores' order."""

    urgency: Urgency
    due_s: float = math.inf
    worth_s: float = 0.0

    @classmethod
    def of(cls, urgency: Urgency, priority: Priority, now_s: float) -> "Rank":
        return cls(urgency, math.inf if priority.due_in_s is None else now_s + priority.due_in_s, priority.worth_s)


@dataclass(eq=False, slots=True)
class Flow:
    pipes: dict[Pipe, float]  # the share of its bytes that passes each
    left_bytes: float
    most_bytes_s: float = math.inf
    on_done: Callable[[], None] | None = None
    on_rate: Callable[[], None] | None = None
    rank: Rank | None = None  # None: the messages of a job that spans sites
    is_write: bool = False  # writes that were given no order share a store, where other transfers go by their age
    on_progress: Callable[["Flow"], None] | None = None
    bytes_s: float = 0.0
    was_reported: bool = False

    @property
    def lone_bytes_s(self) -> float:
        return min(self.most_bytes_s, *(pipe.bytes_s / share for pipe, share in self.pipes.items()))

    @property
    def is_served(self) -> bool:
        return self.bytes_s >= SERVED_SHARE * self.lone_bytes_s

    @property
    def is_done(self) -> bool:
        return self.left_bytes <= self.bytes_s * 1e-6


class Flows:
    def __init__(self, clock: Clock, report_s: float) -> None:
        self._clock, self._report_s = clock, report_s
        self._report, self._report_at_s = Timer(), math.inf
        self.active: dict[Flow, None] = {}
        self._settled_s = self.changed_s = 0.0
        self._timer = Timer()
        self._stale = False

    def add(self, flow: Flow) -> Flow:
        self.reshare()
        self.active[flow] = None
        return flow

    def remove(self, flow: Flow) -> None:
        if flow in self.active:
            self.reshare()
            del self.active[flow]

    def reshare(self) -> None:
        """Rates are worked out again before time moves on. Call it when a bandwidth or a rank changes."""
        self.settle()
        if not self._stale:
            self._stale = True
            self._timer.cancel()
            self._timer = self._clock.after(0, self._update)

    def settle(self) -> None:
        elapsed_s, self._settled_s = self._clock.now_s - self._settled_s, self._clock.now_s
        if elapsed_s:
            for flow in self.active:
                if moved_bytes := flow.bytes_s * elapsed_s:
                    flow.left_bytes -= moved_bytes
                    for pipe, share in flow.pipes.items():
                        pipe.carried_bytes += moved_bytes * share

    def _update(self) -> None:
        self.settle()
        self._stale, self.changed_s = False, self._clock.now_s
        done = [flow for flow in self.active if flow.is_done]
        for flow in done:
            del self.active[flow]
        before = {flow: flow.bytes_s for flow in self.active if flow.on_rate}
        share_by_rank(list(self.active), self._clock.now_s)
        if any(flow.on_progress for flow in self.active):
            self._report_after(self._report_s)
        next_s = min((flow.left_bytes / flow.bytes_s for flow in self.active if flow.bytes_s), default=math.inf)
        if next_s < math.inf:
            self._timer = self._clock.after(next_s, self._update)
        for flow, bytes_s in before.items():
            if flow.on_rate and not math.isclose(flow.bytes_s, bytes_s, rel_tol=1e-9):
                flow.on_rate()
        for flow in done:
            if flow.on_done:
                flow.on_done()

    def _report_after(self, wait_s: float) -> None:
        if self._clock.now_s + wait_s < self._report_at_s:
            self._report.cancel()
            self._report, self._report_at_s = self._clock.after(wait_s, self._tell_progress), self._clock.now_s + wait_s

    def _tell_progress(self) -> None:
        self.settle()
        self._report_at_s = soonest_s = math.inf
        for flow in self.active:
            if flow.on_progress:
                flow.on_progress(flow)
                if not (flow.was_reported or flow.is_served):  # only a second report shows that it waits
                    self._report_after(self._report_s)
                flow.was_reported = True
                soonest_s = min(soonest_s, flow.left_bytes / flow.bytes_s if flow.bytes_s else math.inf)
        self._report_after(max(QUIET_REPORTS * self._report_s, soonest_s / QUIET_REPORTS))


def _given_up(rescues: list[tuple[Flow, Rank]], now_s: float) -> set[Flow]:
    """Where a store cannot serve all rescues in time, those with least at stake for each byte go last."""
    kept: dict[Pipe, dict[Flow, float]] = {}
    given_up = set()
    for flow, rank in sorted(rescues, key=lambda each: each[1].due_s):
        pipe = min(flow.pipes, key=lambda pipe: pipe.bytes_s)
        line = kept.setdefault(pipe, {})
        line[flow] = rank.worth_s / max(flow.left_bytes, 1.0)
        while line and sum(each.left_bytes for each in line) > pipe.bytes_s * (rank.due_s - now_s):
            given_up.add(cheapest := min(line, key=line.__getitem__))
            del line[cheapest]
    return given_up


def _in_turns(flows: list[Flow], now_s: float) -> list[list[Flow]]:
    """The transfers in the order in which they are served. Those of one turn share."""
    ranked = [(flow, flow.rank) for flow in flows if flow.rank]
    rescues = [(flow, rank) for flow, rank in ranked if rank.urgency == Urgency.RESCUE and rank.due_s < math.inf]
    late = _given_up(rescues, now_s) if len(rescues) > 1 else set()
    places = {
        flow: (
            rank.urgency,
            flow in late,
            -rank.worth_s if flow in late else rank.due_s,
            -1 if flow.is_write and not rank.worth_s else age,
        )
        for age, (flow, rank) in enumerate(ranked)
    }
    return [list(turn) for _, turn in itertools.groupby(sorted(places, key=places.__getitem__), places.__getitem__)]


def share_by_rank(flows: list[Flow], now_s: float = 0.0) -> None:
    messages, turns = [flow for flow in flows if flow.rank is None], _in_turns(flows, now_s)
    transfers = [flow for turn in turns for flow in turn]
    last = {pipe: turn for turn in turns for flow in turn for pipe in flow.pipes}
    spare = {pipe: pipe.bytes_s * (1 - pipe.leak * (pipe in last)) for flow in flows for pipe in flow.pipes}

    def speed_up(flow: Flow) -> None:
        more_bytes_s = flow.most_bytes_s - flow.bytes_s
        for pipe, share in flow.pipes.items():
            more_bytes_s = min(more_bytes_s, spare[pipe] / share)
        if more_bytes_s > 1e-3:
            flow.bytes_s += more_bytes_s
            for pipe, share in flow.pipes.items():
                spare[pipe] -= more_bytes_s * share

    for flow in flows:
        flow.bytes_s = 0.0
    share_fairly(messages, spare)
    for turn in turns:
        for pipe in {pipe: None for flow in turn for pipe in flow.pipes if last[pipe] is turn}:
            spare[pipe] += pipe.leak * pipe.bytes_s
        if len(turn) == 1:
            speed_up(turn[0])
        else:
            share_fairly(turn, spare)
    share_fairly(messages, spare)  # what the last could not use
    for flow in transfers:
        speed_up(flow)


def share_fairly(flows: list[Flow], spare: dict[Pipe, float]) -> None:
    """Raises all rates together out of `spare`, and fixes each flow's when it meets its own cap or fills a pipe."""
    while flows:
        weights: dict[Pipe, float] = {}
        for flow in flows:
            for pipe, share in flow.pipes.items():
                weights[pipe] = weights.get(pipe, 0.0) + share
        levels = {pipe: max(spare[pipe], 0.0) / weight for pipe, weight in weights.items()}
        level = min(levels.values())
        fixed = [flow for flow in flows if flow.most_bytes_s - flow.bytes_s <= level]
        fixed = fixed or [flow for flow in flows if any(levels[pipe] == level for pipe in flow.pipes)]
        for flow in fixed:
            more_bytes_s = min(flow.most_bytes_s - flow.bytes_s, level)
            flow.bytes_s += more_bytes_s
            for pipe, share in flow.pipes.items():
                spare[pipe] -= more_bytes_s * share
        flows = [flow for flow in flows if flow not in fixed] if len(fixed) < len(flows) else []
