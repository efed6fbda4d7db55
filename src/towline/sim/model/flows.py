"""Transfers that share links, uplinks and storage: the most urgent first, and among equals the oldest."""

import math
from collections.abc import Callable
from dataclasses import dataclass

from towline.protocol.transfers import Urgency
from towline.sim.model.clock import Clock, Timer


@dataclass(eq=False, slots=True)
class Pipe:
    bytes_s: float
    carried_bytes: float = 0.0


@dataclass(eq=False, slots=True)
class Flow:
    pipes: dict[Pipe, float]  # the share of its bytes that passes each
    left_bytes: float
    most_bytes_s: float = math.inf
    on_done: Callable[[], None] | None = None
    on_rate: Callable[[], None] | None = None
    urgency: Urgency | None = None  # None: the messages of a job that spans sites
    bytes_s: float = 0.0

    @property
    def is_done(self) -> bool:
        return self.left_bytes <= self.bytes_s * 1e-6


class Flows:
    def __init__(self, clock: Clock, leak: float) -> None:
        self._clock, self._leak = clock, leak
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
        """Rates are worked out again before time moves on. Call it when a bandwidth or an urgency changes."""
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
        share_by_urgency(list(self.active), self._leak)
        next_s = min((flow.left_bytes / flow.bytes_s for flow in self.active if flow.bytes_s), default=math.inf)
        if next_s < math.inf:
            self._timer = self._clock.after(next_s, self._update)
        for flow, bytes_s in before.items():
            if flow.on_rate and not math.isclose(flow.bytes_s, bytes_s, rel_tol=1e-9):
                flow.on_rate()
        for flow in done:
            if flow.on_done:
                flow.on_done()


def share_by_urgency(flows: list[Flow], leak: float) -> None:
    """No priority is perfect: the share `leak` of each pipe is kept for the flow that is last in line there."""
    messages = [flow for flow in flows if flow.urgency is None]
    transfers = sorted((flow for flow in flows if flow.urgency is not None), key=lambda flow: flow.urgency or 0)
    last = {pipe: flow for flow in transfers for pipe in flow.pipes}
    spare = {pipe: pipe.bytes_s * (1 - leak * (pipe in last)) for flow in flows for pipe in flow.pipes}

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
    for flow in transfers:
        for pipe in flow.pipes:
            if last[pipe] is flow:
                spare[pipe] += leak * pipe.bytes_s
        speed_up(flow)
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
