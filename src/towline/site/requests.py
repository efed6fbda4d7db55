"""When an agent submits to its queue and when it polls, so that no fault of the queue's causes a flood.

- One poll covers all pilots, and none is submitted before a poll has shown what is there already.
- A batch queue is polled less and less often while its listing stays the same, as centres ask. A pilot that starts, is
  warned or falls silent tells the agent itself. No doubt makes it poll more often than the centre allows.
- A submission that fails without a clear refusal may have been accepted. It is repeated only after two later polls
  have not found the pilot by name.
- An accepted pilot that no poll ever shows may be hidden. It is given up only after a wait that doubles each time.
- A pilot that this agent never asked for need not wait for a listing that lags, if it has the most nodes that any has.
- Each refusal, failure or pilot that dies at birth doubles a pause on submitting; a pilot that runs ends the pause.
- A pilot that has ended counts against the site's limits until the queue has let go of it, so a submission may wait.
"""

from collections.abc import Callable

from towline.protocol.deployment import SiteConfig, Timing
from towline.protocol.providers import Listed, PilotRequest
from towline.site.events import Instruction, Poll, PollResult, Submit, SubmitResult
from towline.site.pilot import Pilot
from towline.site.pilots import Pilots

MAX_SUBMITS_AT_ONCE = 8
_POLLS_SOONER = 8  # how much more often than `poll_s` the queue may be polled when something is in doubt
_POLLS_LATER = 6  # and how much less often while nothing changes


class Requests:
    def __init__(self, pilots: Pilots, timing: Timing, poll_s: float, do: Callable[[Instruction], None]) -> None:
        self.has_polled = self.backs_off = False
        self.submits_at_once = MAX_SUBMITS_AT_ONCE
        self.limits: SiteConfig | None = None
        self._calm_gap_s, self._last_listed = poll_s, set[tuple[str, object]]()
        self._pilots, self._timing, self._poll_s, self._do = pilots, timing, poll_s, do
        self._due: dict[str, Pilot] = {}
        self._under_way = 0
        self._polling = False
        self._polled_at_s = float("-inf")
        self._pause_s = self._paused_until_s = self._least_gap_s = 0.0
        self._hidden_wait_s = timing.patience_s
        self._poll_problem: str | None = None
        self._submit_problem: str | None = None
        self._is_unclear = False  # that problem is no refusal, so it passes once the queue has taken a pilot

    @property
    def problem(self) -> str | None:
        return self._poll_problem or self._submit_problem

    def add(self, pilot: Pilot) -> None:
        pilot.submission = "due"
        self._due[pilot.id] = pilot

    def advance(self, now_s: float) -> None:
        gap_s = self._poll_s / _POLLS_SOONER if self._pilots.wants_poll else self._calm_gap_s
        if not self._polling and now_s >= self._polled_at_s + max(gap_s, self._least_gap_s):
            self._polling, self._polled_at_s, self._pilots.wants_poll = True, now_s, False
            self._do(Poll())
        if not self.has_polled or self._poll_problem or now_s < self._paused_until_s:
            return
        while self._due and self._under_way < (1 if self._pause_s else self.submits_at_once):
            pilot = next(iter(self._due.values()))
            if pilot.state == "queued" and pilot.submission == "due" and not pilot.nodes:
                if self._would_exceed_limits(pilot):
                    recent_s = now_s - self._timing.patience_s
                    self._pilots.wants_poll |= any(each.since_s > recent_s for each in self._pilots.leaving.values())
                    return
                pilot.submission = "under_way"
                self._under_way += 1
                self._do(Submit(pilot.request))
            del self._due[pilot.id]

    def _would_exceed_limits(self, pilot: Pilot) -> bool:
        """The scheduler keeps to them too, but does not count a pilot that it releases or empties."""
        if (limits := self.limits) is None:
            return False
        live = (each for each in self._pilots.live.values() if each.submission != "due")
        held = [pilot, *live, *self._pilots.leaving.values()]
        if limits.overlap_nodes == 0 and sum(each.request.nodes for each in held) > limits.node_limit:
            return True
        queued = sum(each.starting_at_s is None and not each.nodes for each in held)
        return len(held) > limits.max_pilots or queued > (limits.max_queued_pilots or queued)

    def submitted(self, result: SubmitResult, now_s: float) -> None:
        self._under_way -= 1
        if result.error is not None:
            self.setback(f"a pilot could not be submitted: {result.error}", now_s)
            self._is_unclear = not result.refused
        if not (pilot := self._pilots.get(result.pilot)):
            return
        pilot.submitted_at_s, pilot.misses = now_s, 0
        pilot.submission = "accepted" if result.error is None or pilot.listed else "unsure"
        self._pilots.wants_poll = True
        if result.refused:
            pilot.most_nodes, pilot.least_nodes = result.most_nodes, result.least_nodes
            self._pilots.end(pilot, "refused", result.error or "", now_s)

    def setback(self, problem: str, now_s: float) -> None:
        self._submit_problem, self._is_unclear = problem, False
        if now_s >= self._paused_until_s:  # requests that fail together count once
            self._pause_s = min(max(2 * self._pause_s, self._timing.first_agent_retry_s), self._timing.patience_s)
            self._paused_until_s = now_s + self._pause_s

    def success(self) -> None:
        self._submit_problem, self._pause_s, self._paused_until_s = None, 0.0, 0.0

    def polled(self, result: PollResult, now_s: float) -> None:
        self._polling, self._least_gap_s = False, result.least_gap_s
        self._choose_gap(result)
        if result.error is not None:
            self._poll_problem = f"the queue does not answer: {result.error}"
            self._pilots.wants_poll |= bool(self._due)
            return
        self._poll_problem, self.has_polled = None, True
        # A name can be listed twice after a repeated submission; the liveliest entry speaks for it.
        listing = {each.id: each for each in sorted(result.pilots, key=_liveliness)}
        self._pilots.note_listing({id for id, each in listing.items() if each.state != "ended"}, self._polled_at_s)
        for listed in listing.values():
            self._found(listed, now_s)
        for pilot in list(self._pilots.live.values()):
            if pilot.id not in listing and result.is_certain and pilot.state == "running" and not pilot.links:
                self._pilots.end(pilot, "lost", "its proxies are gone", now_s)
            elif pilot.id not in listing:
                self._missed(pilot, others_show=bool(listing), now_s=now_s)

    def _choose_gap(self, result: PollResult) -> None:
        states: set[tuple[str, object]] = {(each.id, each.state) for each in result.pilots}
        is_in_doubt = result.error is not None or self._pilots.live.keys() - {id for id, _ in states}
        is_calm = self.backs_off and states == self._last_listed and not is_in_doubt
        self._calm_gap_s = min(2 * self._calm_gap_s, _POLLS_LATER * self._poll_s) if is_calm else self._poll_s
        self._last_listed = states

    def _found(self, listed: Listed, now_s: float) -> None:
        pilot = self._pilots.get(listed.id)
        if pilot is None and listed.state != "ended":
            pilot = self._pilots.add(PilotRequest(id=listed.id, nodes=0), now_s)
        if pilot is None:
            return
        if pilot.state == "ended":
            if listed.state != "ended":
                self._pilots.still_listed(pilot)
            return
        if pilot.submission != "under_way":
            pilot.submission = "accepted"
        if pilot.listed is None:
            self._hidden_wait_s = self._timing.patience_s
            self._submit_problem = None if self._is_unclear else self._submit_problem
        self._pilots.listed(pilot, listed, self._polled_at_s, now_s)

    def _missed(self, pilot: Pilot, others_show: bool, now_s: float) -> None:
        if pilot.submission in ("due", "under_way") or pilot.submitted_at_s > self._polled_at_s:
            return
        pilot.misses += 1
        self._pilots.wants_poll |= pilot.misses == 1
        if self.limits and not pilot.request.nodes:
            self._pilots.accept_if_widest(pilot, self.limits, now_s)
        if pilot.misses < 2 or pilot.listed or pilot.nodes:
            return
        if pilot.submission == "unsure":
            self.add(pilot)
        elif now_s - pilot.submitted_at_s > (self._timing.patience_s if others_show else self._hidden_wait_s):
            self._hidden_wait_s = max(self._hidden_wait_s, 2 * (now_s - pilot.submitted_at_s))
            self._pilots.end(pilot, "lost", "the queue accepted it, but has never listed it", now_s)
        elif not others_show:
            self._submit_problem = "the queue accepts pilots but lists none of them"


def _liveliness(listed: Listed) -> int:
    return ("ended", "queued", "running").index(listed.state)
