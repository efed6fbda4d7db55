"""The orders that follow from an incarnation's record. They are sent again until reports have changed it."""

from collections.abc import Container

from towline.coordinator.state.context import Context
from towline.coordinator.state.custody import Custody
from towline.coordinator.state.records import Job, Run
from towline.protocol.base import Endpoint, PilotId
from towline.protocol.levels import LEVEL
from towline.protocol.orders import Halt, Launch, Signal, Stop, TakeCut, Unpark


class Dispatch:
    def __init__(self, context: Context, custody: Custody, busy_pilots: Container[PilotId]) -> None:
        self._context, self._custody, self._busy_pilots = context, custody, busy_pilots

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
        if len(job.signals) > run.signalled:
            context.order(lead_site, Signal(incarnation=incarnation, numbers=job.signals))
        if run.unpark_cut:
            context.order(lead_site, Unpark(incarnation=incarnation, cut=run.unpark_cut))
        if run.asked_cut > run.answered_cut:
            cut = TakeCut(incarnation=incarnation, cut=run.asked_cut, copy_to=run.copy_to, whole=run.whole)
            cut.stay_parked, cut.urgency = run.stay_parked, run.urgency
            cut.heirs = self._likely_heirs(run) if run.stay_parked else []
            context.order(lead_site, cut)

    def _likely_heirs(self, run: Run) -> list[Endpoint]:
        """Idle nodes that could take the job in its present shape. A wrong guess costs only reads within a site."""
        widest = max(len(node.ranks) for node in run.nodes)
        idle = [
            node.endpoint
            for pilot in self._context.ledger.pilots.values()
            if pilot.site in run.copy_to and pilot.news.state == "running" and pilot.news.id not in self._busy_pilots
            if not (pilot.released or pilot.news.warned)
            for node in pilot.news.nodes
            if node.slots >= widest
        ]
        return idle[: len(run.nodes)] if len(idle) >= len(run.nodes) else []

    def _launch(self, job: Job, run: Run) -> Launch:
        spec = self._context.ledger.specs[job.id]
        return Launch(
            incarnation=run.incarnation,
            user=job.user,
            spec=spec,
            nodes=run.nodes,
            input_sites=self._custody.stored(spec.inputs).sites,
            resume=self._custody.stored(run.resume) if run.resume else None,
            cpu_flags=job.cpu_flags,
            level=job.level,
            coordinator_level=LEVEL,
            repeats=sum(each.resumed_from == job.incarnations[-1].resumed_from for each in job.incarnations[:-1]),
        )
