"""Incarnations that are built and filled on this node before they are launched.

- The agent does not know of them, so they get no lease, and their reports are held back.
- They use only slots that are free, and give them up to any launch.
- A launch takes one over only by its name. The coordinator gives that name only to the same nodes and checkpoint.
- The nodes of one name are connected to each other, so none is built twice under it. If one has been given up, the
  launch breaks, and the job is placed again.
"""

import asyncio
import logging
from collections.abc import Callable
from dataclasses import dataclass, field

from towline.host.tasks import Tasks
from towline.pilot.node.resources import NodeResources
from towline.pilot.proxy.hosted_launch import HostedLaunch, slots_taken
from towline.protocol.base import JobId, Refusal
from towline.protocol.orders import Broken, EarlyLaunch, Launch, Report

log = logging.getLogger(__name__)

_MOST_NAMES_REMEMBERED = 10_000


class GivenUp(Exception):
    """The launch names an early launch that this node no longer has."""


@dataclass
class _Early:
    order: EarlyLaunch
    node: int
    expiry: asyncio.TimerHandle
    hosted: HostedLaunch | None = None  # until there is room
    is_launched: bool = False
    reports: dict[type, Report] = field(default_factory=dict)


class EarlyLaunches:
    def __init__(
        self, node_resources: NodeResources, free_slots: Callable[[], int], report: Callable[[Report], None]
    ) -> None:
        """`free_slots` counts the slots that no launched incarnation has."""
        self._node_resources, self._free_slots, self._report = node_resources, free_slots, report
        self._early: dict[JobId, _Early] = {}
        self._ended: dict[str, bool] = {}  # by name, oldest first: whether it had been built
        self._tasks = Tasks(lambda error: log.error("an early launch could not be given up", exc_info=error))
        self._removals: set[asyncio.Task[None]] = set()

    def obey(self, order: EarlyLaunch, node: int) -> None:
        job, name = order.launch.incarnation.job, order.launch.early
        early = self._early.get(job)
        if name in self._ended:
            return
        if order.called_off:
            return self._give_up(job) if early and early.order.launch.early == name else self._note_end(name, False)
        if early and early.order.launch.early != name:
            self._give_up(job)
        kept_s = self._node_resources.home.deployment.timing.early_launch_life_s
        expiry = asyncio.get_running_loop().call_later(kept_s, self._give_up, job)
        if early := self._early.get(job):
            early.expiry.cancel()
            early.expiry = expiry
            if order.launch.resume:
                early.order = order
        else:
            self._early[job] = _Early(order, node, expiry)
        self.advance()

    def advance(self) -> None:
        """Builds those for which there is room, and fills those whose checkpoint is known."""
        for job, early in list(self._early.items()):
            launch = early.order.launch
            if early.hosted is None and slots_taken(launch, early.node) <= self._spare_slots():
                try:
                    early.hosted = HostedLaunch(self._node_resources, launch, early.node, self._reporter(early))
                except (OSError, Refusal) as error:
                    log.warning("job %s could not be prepared: %s", job, error)
                    self._give_up(job)
                else:
                    log.info("preparing as node %d of %d", early.node, len(launch.nodes), extra={"job": job})
            if early.hosted and early.order.former:
                early.hosted.on_node.read_ahead(early.order.former)
            if early.hosted and launch.resume:
                site = launch.nodes[early.node].endpoint.site
                early.hosted.on_node.resume_as(launch, awaits_copy=site in early.order.copy_to)

    def hand_over(self, launch: Launch, node: int) -> HostedLaunch | None:
        """Returns what was built for the launch. If nothing was, it makes room for it."""
        job = launch.incarnation.job
        early = self._early.get(job)
        built = early and early.hosted and early.hosted.on_node.context.launch
        if early and built and (early.order.launch.early, built.is_fenced) == (launch.early, launch.is_fenced):
            del self._early[job]
            self._note_end(launch.early, True)
            early.expiry.cancel()
            early.is_launched = True
            for report in early.reports.values():
                self._report(report)
            return early.hosted
        self._give_up(job)
        if self._ended.get(launch.early) and len(launch.nodes) > 1:
            raise GivenUp("a node had given up what it had prepared for it")
        self._note_end(launch.early, True)
        if len(launch.nodes) == 1:  # the launch starts afresh, while the early launch of that name may still be closing
            launch.early = ""
        for other in [other for other, early in self._early.items() if early.hosted]:
            if self._spare_slots() < slots_taken(launch, node):
                self._give_up(other)
        return None

    async def close(self) -> None:
        for job in list(self._early):
            self._give_up(job)
        await asyncio.gather(*self._removals, return_exceptions=True)

    def _spare_slots(self) -> int:
        return self._free_slots() - sum(early.hosted.slots for early in self._early.values() if early.hosted)

    def _reporter(self, early: _Early) -> Callable[[Report], None]:
        def report(report: Report) -> None:
            job = report.incarnation.job
            if early.is_launched:
                self._report(report)
            elif not isinstance(report, Broken):
                early.reports[type(report)] = report
            elif self._early.get(job) is early:
                self._give_up(job)

        return report

    def _give_up(self, job: JobId) -> None:
        if (early := self._early.pop(job, None)) is None:
            return
        early.expiry.cancel()
        self._note_end(early.order.launch.early, early.hosted is not None)
        if early.hosted:
            early.hosted.on_node.release_cores()
            removal = self._tasks.start(self._remove(early.hosted))
            self._removals.add(removal)
            removal.add_done_callback(self._removals.discard)

    async def _remove(self, hosted: HostedLaunch) -> None:
        await hosted.stop()
        log.info("gave up what was prepared", extra=hosted.on_node.facts)
        await hosted.on_node.clean_up()

    def _note_end(self, name: str, was_built: bool) -> None:
        if name:
            self._ended[name] = self._ended.get(name, False) or was_built
            if len(self._ended) > _MOST_NAMES_REMEMBERED:
                del self._ended[next(iter(self._ended))]
