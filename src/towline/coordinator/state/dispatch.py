"""The orders that follow from an incarnation's record. They are sent again until reports have changed it."""

from towline.coordinator.state.context import Context
from towline.coordinator.state.early_launches import EarlyLaunches
from towline.coordinator.state.launches import launch_of
from towline.coordinator.state.records import Job, Run
from towline.coordinator.state.replication import Replication
from towline.coordinator.state.tied_events import awaited_signal, due_events
from towline.protocol.orders import AwaitHandlers, Halt, Launch, Stop, TakeCut, Unpark


class Dispatch:
    def __init__(self, context: Context, replication: Replication, early: EarlyLaunches) -> None:
        self._context, self._replication, self._early = context, replication, early

    def send(self, job: Job, run: Run) -> None:
        context = self._context
        incarnation, lead_site = run.incarnation, run.nodes[0].endpoint.site
        if not run.is_live:
            for site in run.sites:
                context.order(site, Stop(incarnation=incarnation))
            return
        if run.phase == "starting":
            launch = self._launch(job, run)
            for site in run.sites:
                context.order(site, launch)
        if job.halting:
            return context.order(lead_site, Halt(incarnation=incarnation))
        if number := awaited_signal(job):
            context.order(lead_site, AwaitHandlers(incarnation=incarnation, number=number))
        if run.unpark_cut:
            context.order(lead_site, Unpark(incarnation=incarnation, cut=run.unpark_cut, events=due_events(job)))
        if run.asked_cut > run.answered_cut:
            cut = TakeCut(incarnation=incarnation, cut=run.asked_cut, copy_to=run.copy_to, whole=run.whole)
            cut.stay_parked, cut.urgency, cut.head_start_s = run.stay_parked, run.urgency, run.head_start_s
            if job.wanted_cut and not cut.copy_to:  # a user waits, so it is copied while it is written
                cut.copy_to = self._replication.likely_targets(list(run.sites))
            # A copy that runs beside the write could not be measured first.
            early = (site for site in cut.copy_to[1:] if site in run.sites or not self._replication.is_crowded(site))
            cut.copy_to = [*cut.copy_to[:1], *early]
            cut.next_nodes = self._early.next_nodes(job, run) if run.stay_parked else []
            cut.events = due_events(job)
            context.order(lead_site, cut)

    def _launch(self, job: Job, run: Run) -> Launch:
        launch = launch_of(self._context.tables, self._replication, job, run.incarnation, run.nodes)
        launch.resume, launch.early = self._replication.stored(run.resume) if run.resume else None, run.early
        launch.repeats = sum(each.resumed_from == job.incarnations[-1].resumed_from for each in job.incarnations[:-1])
        launch.placed_at, launch.events = run.placed_at, due_events(job)
        return launch
