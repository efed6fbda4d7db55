"""Turns the orders that `machine/actions.py` names into messages, with what the leader knows of the stores."""

from collections.abc import Callable

from towline.coordinator.state.context import Context
from towline.coordinator.state.launches import launch_of
from towline.coordinator.state.machine.actions import Order
from towline.coordinator.state.records import IncarnationRecord, Job
from towline.coordinator.state.storage.places import Place
from towline.coordinator.state.storage.replication import Replication
from towline.coordinator.state.tied_events import awaited_signal, due_events
from towline.protocol.delivery import DeliveryTerms
from towline.protocol.orders import AwaitHandlers, Launch, LeadOrder, Stop, TakeCut, Terminate, Unpark


class Dispatch:
    def __init__(self, context: Context, replication: Replication) -> None:
        self._context, self._replication = context, replication
        self.delivery_terms: Callable[[Job], DeliveryTerms | None] = lambda job: None

    def send(self, job: Job, incarnation: IncarnationRecord, orders: list[Order], place: Place) -> None:
        for order in orders:
            message = self._message(job, incarnation, order, place)
            for site in [incarnation.nodes[0].endpoint.site] if isinstance(message, LeadOrder) else incarnation.sites:
                self._context.order(site, message)

    def _message(
        self, job: Job, incarnation: IncarnationRecord, order: Order, place: Place
    ) -> Launch | LeadOrder | Stop:
        match order:
            case Order.LAUNCH:
                return self._launch(job, incarnation)
            case Order.TERMINATE:
                return Terminate(incarnation=incarnation.id)
            case Order.AWAIT_HANDLERS:
                return AwaitHandlers(incarnation=incarnation.id, number=awaited_signal(job) or 0)
            case Order.UNPARK:
                return Unpark(incarnation=incarnation.id, cut=incarnation.unpark_cut, events=due_events(job))
            case Order.CUT:
                return self._cut(job, incarnation, place)
            case Order.STOP:
                return Stop(incarnation=incarnation.id)

    def _launch(self, job: Job, incarnation: IncarnationRecord) -> Launch:
        launch = launch_of(self._context.tables, self._replication, job, incarnation.id, incarnation.nodes)
        launch.resume = self._replication.stored(incarnation.resume) if incarnation.resume else None
        launch.repeats = sum(each.resumed_from == job.incarnations[-1].resumed_from for each in job.incarnations[:-1])
        launch.early, launch.placed_at = incarnation.early, incarnation.placed_at
        launch.events = due_events(job)
        launch.delivery = self.delivery_terms(job)
        launch.lost_position = job.lost_work.position if job.lost_work else None
        return launch

    def _has_lost_server(self, job: Job) -> bool:
        """Whether the next cut would build on one whose only copy may be partly on a server that has left since."""
        context, storages = self._context, self._replication.storage
        return any(
            storage.usage.servers_down and context.now_s - storage.server_left_s < context.unix_s - newest.taken_at
            for newest in job.candidates[-1:]
            for storage in filter(None, map(storages.get, newest.sources))
        )

    def _cut(self, job: Job, incarnation: IncarnationRecord, place: Place) -> TakeCut:
        copy_to, sites = incarnation.copy_to, incarnation.sites
        if job.wanted_cut and not copy_to:  # a user waits, so it is copied while it is written
            copy_to = self._replication.likely_targets(list(sites), incarnation.lacked_bytes or 0)
        # A copy that runs beside the write could not be measured first.
        early = (site for site in copy_to[1:] if site in sites or not self._replication.is_crowded(site))
        return TakeCut(
            incarnation=incarnation.id,
            cut=incarnation.asked_cut,
            copy_to=[*copy_to[:1], *early],
            stay_parked=incarnation.stay_parked,
            whole=incarnation.whole or self._has_lost_server(job),
            urgency=place.urgency,
            priority=place.priority_at(self._context.now_s),
            head_start_s=incarnation.head_start_s,
            events=due_events(job),
            delivery=self.delivery_terms(job),
        )
