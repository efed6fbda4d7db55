"""What a job's status quotes of its output: the last line, and after a failure what another rank has said."""

from collections.abc import Callable, Iterable

from msgspec.structs import replace

from towline.host.clock import now_s
from towline.pilot.lead.gang import Gang
from towline.pilot.node.verdict import with_stderr
from towline.protocol.causes import Failure
from towline.protocol.gang import FindErrors, NodeState
from towline.protocol.orders import LastPrinted, Report
from towline.protocol.progress import PrintedLine

_RELATED_S = 30.0  # what was printed longer before a failure is not taken to explain it


class LastLine:
    def __init__(self, nodes: Gang, report: Callable[[Report], None]) -> None:
        self._incarnation, self._report = nodes.launch.incarnation, report
        self._gap_s = nodes.own.context.home.deployment.timing.last_line_gap_s
        self._told: PrintedLine | None = None
        self._next_s = 0.0

    def tell(self, states: Iterable[NodeState], *, at_once: bool = False) -> None:
        if not at_once and now_s() < self._next_s:
            return
        line = max(filter(None, (state.last_line for state in states)), default=None)
        if line and (self._told is None or line > self._told):
            self._told, self._next_s = line, now_s() + self._gap_s
            self._report(LastPrinted(incarnation=self._incarnation, line=line))


async def with_other_errors(nodes: Gang, failure: Failure, failed_s: float) -> Failure:
    """Often one rank prints the error and then all stop. The first to exit need not be the one that has printed."""
    spec = nodes.launch.spec
    if spec.batch or spec.ranks == 1 or failure.process not in range(spec.ranks):
        return failure
    request = FindErrors(known=failure.text, within_s=now_s() - failed_s + _RELATED_S)
    if found := min(filter(None, await nodes.ask_all(request, tuple[int, str] | None)), default=None):
        rank, stderr = found
        return replace(failure, text=with_stderr(f"{failure.text}\nrank {rank} also wrote", stderr))
    return failure
