"""Why a job must not be placed now. The scheduler is told, and requests no pilots for such a job."""

from towline.coordinator.state.chains.dependencies import Dependencies
from towline.coordinator.state.chains.throttles import Throttles
from towline.coordinator.state.checkpoints import Checkpoints
from towline.coordinator.state.context import Context, Transition
from towline.coordinator.state.delivery.delivery_pace import DeliveryPace
from towline.coordinator.state.epochs import EpochBlocks
from towline.coordinator.state.incarnations import Incarnations
from towline.coordinator.state.launch_data import LaunchData
from towline.coordinator.state.machine.events import RanksGone
from towline.coordinator.state.outcomes import Outcomes
from towline.coordinator.state.records import Job
from towline.coordinator.state.storage.replication import Replication
from towline.protocol import waits
from towline.protocol.base import JobId
from towline.protocol.causes import Breakage
from towline.protocol.intervals import doubled
from towline.scheduler.events import JobBlocked

FREE_FAILED_LAUNCHES = 2


class Obstacles:
    def __init__(
        self,
        context: Context,
        replication: Replication,
        data: LaunchData,
        incarnations: Incarnations,
        checkpoints: Checkpoints,
        outcomes: Outcomes,
        dependencies: Dependencies,
        pace: DeliveryPace,
    ) -> None:
        self._context, self._replication, self._data = context, replication, data
        self._incarnations, self._checkpoints = incarnations, checkpoints
        self._outcomes, self._dependencies, self._pace = outcomes, dependencies, pace
        self.epochs = EpochBlocks(context)
        self.throttles = Throttles(context, self._awaits_room)
        self.announced: dict[JobId, waits.Obstacle] = {}
        self._rest_until_s: dict[JobId, float] = {}
        context.observers.append(self._follow)

    def announce(self, job: Job) -> None:
        self.throttles.advance(job)
        obstacle: waits.Obstacle | None
        if job.outcome:
            obstacle = None
        elif job.is_live:  # a job at a silent site is not stopped for a restart that cannot begin
            obstacle = self._data.unreadable(job) if self._incarnations.active[job.id].silent_site else None
        else:
            obstacle = self.find(job)
        if obstacle == self.announced.get(job.id):
            return
        if obstacle is None:
            del self.announced[job.id]
        else:
            self.announced[job.id] = obstacle
        if job.outcome is None:
            self._context.tell(JobBlocked(job=job.id, reason=str(obstacle) if obstacle else None))
            self._context.touch(job.id)

    def may_clear(self, job: Job) -> bool:
        """Whether its obstacle may go with no event of any job."""
        return job.id in self.announced and not (
            job.held_by or self.throttles.obstacle(job) or self._dependencies.awaits_an_end(job)
        )

    def find(self, job: Job) -> waits.Obstacle | None:
        """The first that applies is the one that its user is shown."""
        return (
            self._outcomes.obstacle(job)
            or (waits.Held(job.id, job.held_by) if job.held_by else None)
            or self._dependencies.obstacle(job)
            or self.throttles.obstacle(job)
            or self.epochs.obstacle(job)
            or (waits.AwaitsRoom(job.id, job.tries_without_room, job.awaited_bytes) if self._awaits_room(job) else None)
            or (waits.AwaitsCopy() if self._checkpoints.is_awaited(job) else None)
            or self._data.unreadable(job)
            or self._pace.obstacle(job)
            or self._resting(job)
        )

    def _awaits_room(self, job: Job) -> bool:
        return job.awaited_bytes > 0 and self._replication.room_bytes() < job.awaited_bytes

    def _resting(self, job: Job) -> waits.Resting | None:
        if self._context.now_s < self._rest_until_s.get(job.id, 0.0):
            return waits.Resting(_failed_launches(job), job.last_stop)
        return None

    def back_off(self, job: Job) -> None:
        """For a job whose launch has just come to an end, or to nothing."""
        context = self._context
        if (beyond := _failed_launches(job) - FREE_FAILED_LAUNCHES) > 0:
            rest_s = doubled(context.timing.launch_rest_s, beyond, context.timing.patience_s)
            self._rest_until_s[job.id] = context.now_s + rest_s

    def _follow(self, job: Job, transition: Transition) -> None:
        if job.outcome or job.is_live:
            self._rest_until_s.pop(job.id, None)
        elif isinstance(transition.event, RanksGone):
            self.back_off(job)


def _failed_launches(job: Job) -> int:
    """In a row: those that never ran, or that broke off by themselves with no checkpoint between."""
    last = job.incarnation
    broke_off = last is not None and isinstance(last.stop_cause, Breakage) and not last.disturbed
    return max(job.false_starts, job.restarts if broke_off else 0)
