"""Transfers that share links, uplinks and storage, at max-min fair rates."""

import math
from collections.abc import Callable
from dataclasses import dataclass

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
    bytes_s: float = 0.0


class Flows:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._flows: dict[Flow, None] = {}
        self._settled_s = 0.0
        self._timer = Timer()
        self._stale = False

    def add(self, flow: Flow) -> Flow:
        self._flows[flow] = None
        self.reshare()
        return flow

    def remove(self, flow: Flow) -> None:
        if flow in self._flows:
            self.reshare()
            del self._flows[flow]

    def reshare(self) -> None:
        """Rates are worked out again before time moves on. Call it when a pipe's bandwidth changes."""
        self.settle()
        if not self._stale:
            self._stale = True
            self._timer.cancel()
            self._timer = self._clock.after(0, self._update)

    def settle(self) -> None:
        elapsed_s, self._settled_s = self._clock.now_s - self._settled_s, self._clock.now_s
        if elapsed_s:
            for flow in self._flows:
                moved_bytes = flow.bytes_s * elapsed_s
                flow.left_bytes -= moved_bytes
                for pipe, share in flow.pipes.items():
                    pipe.carried_bytes += moved_bytes * share

    def _update(self) -> None:
        self.settle()
        self._stale = False
        done = [flow for flow in self._flows if flow.left_bytes <= flow.bytes_s * 1e-6]
        for flow in done:
            del self._flows[flow]
        before = {flow: flow.bytes_s for flow in self._flows if flow.on_rate}
        share_fairly(list(self._flows))
        next_s = min((flow.left_bytes / flow.bytes_s for flow in self._flows if flow.bytes_s), default=math.inf)
        if next_s < math.inf:
            self._timer = self._clock.after(next_s, self._update)
        for flow, bytes_s in before.items():
            if flow.on_rate and flow.bytes_s != bytes_s:
                flow.on_rate()
        for flow in done:
            if flow.on_done:
                flow.on_done()


def share_fairly(flows: list[Flow]) -> None:
    """Raises all rates together, and fixes each flow's when it meets its own cap or fills a pipe."""
    spare = {pipe: pipe.bytes_s for flow in flows for pipe in flow.pipes}
    while flows:
        weights: dict[Pipe, float] = {}
        for flow in flows:
            for pipe, share in flow.pipes.items():
                weights[pipe] = weights.get(pipe, 0.0) + share
        levels = {pipe: max(spare[pipe], 0.0) / weight for pipe, weight in weights.items()}
        level = min(levels.values())
        fixed = [flow for flow in flows if flow.most_bytes_s <= level]
        fixed = fixed or [flow for flow in flows if any(levels[pipe] == level for pipe in flow.pipes)]
        for flow in fixed:
            flow.bytes_s = min(flow.most_bytes_s, level)
            for pipe, share in flow.pipes.items():
                spare[pipe] -= flow.bytes_s * share
        flows = [flow for flow in flows if flow not in fixed] if len(fixed) < len(flows) else []
