"""How many nodes a site really grants, where that is less than its `node_limit`.

A pool can run short, and a centre can have a lower limit than the deployment states. Planning with the stated one would
hold part of a gang for ever. So a site that stops growing while it is asked for more is taken to be full. Jobs then
span or go elsewhere, and what they cannot use is given back. One request stays queued, to find out when there is more.
"""

import math

WAITS_UNTIL_FULL = 4  # a site is full after this many times its longest wait to grow
LONGEST_BELIEF_S = 86400.0


class Grants:
    def __init__(self, guessed_wait_s: float | None, is_pool: bool, patience_s: float) -> None:
        self.most_nodes = math.inf
        self.last_full_nodes = math.inf  # kept while the site is tried again, until it does grant more
        self._patience_s = patience_s
        # A batch queue may just be slow, so it is not judged before it has granted something.
        self._growing_s = guessed_wait_s or 0.0
        self._is_known = is_pool
        self._peak_nodes = 0
        self._stuck_since_s = self._full_since_s = math.inf
        self._times_full = 0

    def note_start(self, running_nodes: int, wait_s: float) -> None:
        if running_nodes > self._peak_nodes:
            self._peak_nodes, self._stuck_since_s = running_nodes, math.inf
            self._growing_s, self._is_known = max(self._growing_s, wait_s), True
        if running_nodes > self.most_nodes:
            self.most_nodes, self._times_full = math.inf, 0
        if running_nodes > self.last_full_nodes:
            self.last_full_nodes = math.inf

    def review(self, now_s: float, running_nodes: int, asked_nodes: int, starves_a_job: bool) -> None:
        """`asked_nodes`: how many it would run if it granted all that is wanted and has been asked for."""
        patience_s = WAITS_UNTIL_FULL * max(self._growing_s, self._patience_s)
        if self.most_nodes < math.inf:
            # A site that still runs all the nodes that it granted is probed instead. Any other is tried again whole.
            belief_s = patience_s * 4.0 ** min(self._times_full, 10) if starves_a_job else math.inf
            if running_nodes < self.most_nodes and now_s - self._full_since_s > min(belief_s, LONGEST_BELIEF_S):
                self.most_nodes, self._peak_nodes, self._stuck_since_s = math.inf, running_nodes, math.inf
        elif asked_nodes <= self._peak_nodes or not self._is_known:
            self._peak_nodes, self._stuck_since_s = running_nodes, math.inf
        elif self._stuck_since_s == math.inf:
            self._stuck_since_s = now_s
        elif now_s - self._stuck_since_s > patience_s:
            self.most_nodes, self._full_since_s = self._peak_nodes, now_s
            self.last_full_nodes = self._peak_nodes
            self._times_full += 1
