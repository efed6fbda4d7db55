"""Which cuts are copied to a second site, and where each copy goes.

A copy that a stopped job waits for is handed to the stores at once, with its place in their order. It moves to another
link if that would be sooner. A periodic copy should take the job's newest cut, so it begins when a link falls free.
"""

import math

from towline.protocol.transfers import Urgency
from towline.scheduler import costs, events
from towline.scheduler.instructions import CancelCopy, CopyCut, Reorder
from towline.scheduler.jobs import Cut, Job
from towline.scheduler.sites import SHORT_S, Link, Site, Transfer
from towline.scheduler.state import State
from towline.scheduler.transfers import order, rates, routes

UNCOPIED_SHARE = 0.125  # of a job's run time, at most, that may be saved at one site only
LOSSES_PER_COPY = 0.35  # a job is copied again after so many losses of its pilots are to be expected
USUAL_UNCOPIED_S = 3600.0  # for a job that gave no estimate
LONGEST_UNCOPIED_S = 6 * 3600.0
# Periodic copies are at least this many copy times apart, so that no job takes much of a link.
COPY_TIMES_PER_INTERVAL = 20
GRACE = 1.3  # the interval may stretch by this factor if a wall limit will soon force a copy anyway
RELAYS_QUEUED = 2
TIGHT_QUOTA = 0.075  # with less than this share left, every cut is copied
LOOKS_PER_COPY = 20  # at whether another link would be sooner
BEGUN_SHARE = 0.15  # of a copy. Less may have trickled through while it waited


class Copies:
    def __init__(self, state: State) -> None:
        self._state = state
        self._lines: dict[Site, dict[Job, None]] = {site: {} for site in state.sites.values()}
        self._under_way: dict[Cut, Job] = {}
        self._salvaged_s = self._reviewed_s = -math.inf
        self._held_up_until_s: dict[Site, float] = {}  # a line that cannot move waits for a tick, or for a free link
        self._have_links_changed = False

    @property
    def wake_at_s(self) -> float:
        now_s = self._state.now_s
        retries_s = (job.cuts.no_copy_before_s for job in self._state.uncopied)
        return min((at_s for at_s in retries_s if at_s > now_s), default=math.inf)

    def for_restarts(self, *, has_placed: bool) -> None:
        """Orders the copies that stopped jobs wait for."""
        state = self._state
        if self._salvaged_s < state.uncounted_since_s < math.inf:
            self._salvage()
        for cut, job in [(cut, job) for cut, job in self._under_way.items() if cut.is_periodic]:
            if job.phase != "running" and cut in job.cuts.copying:
                if job.cuts.held or cut is not job.cuts.copying[-1] or job.ended:
                    self.cancel(job, cut)
                else:
                    self._order(job, cut, cut.copy_to, Urgency.RESTART)
        stopped = [(job, held) for job in state.uncopied if (held := job.cuts.held)]
        for job, cut in sorted(stopped, key=lambda each: (-each[0].left_s(state.now_s), each[0].order)):
            if state.now_s >= job.cuts.no_copy_before_s and all(site.gives_cuts for site in cut.sites):
                targets = routes.choose_targets(state, job, cut.sites, periodic=False)
                if len(targets) >= state.copies:
                    self._copy_held(job, cut, targets, Urgency.RESTART)
                    state.changed = True
        if self._have_links_changed or has_placed:
            for site in state.sites.values():
                site.link_queue_s = 0.0
                for link in site.links.values():
                    self._review(link)
            self._have_links_changed, self._reviewed_s = False, state.now_s

    def _review(self, link: Link) -> None:
        """Moves copies off the link if another is sooner, and notes how long the rest will wait.

        A job may restart without its cut if that holds less work than the wait would cost at the link's best rate.
        """
        state, ahead_bytes, may_move = self._state, 0.0, True
        for cut, copy in sorted(link.copies.items(), key=lambda each: each[0].due_s):
            job = self._under_way[cut]
            if cut.is_periodic or cut not in job.cuts.copying:
                continue
            cut.counts_at_s = state.now_s + link.copy_s(ahead_bytes + copy.left_bytes)
            if (may_move or job.claim) and (targets := routes.sooner_targets(state, job, cut, link)):
                if job.claim and link.target in job.claim.gang.sites:
                    state.drop_claim(job)
                self._order(job, cut, targets, cut.urgency)
                continue
            ahead_bytes += copy.left_bytes
            if cut.is_queued:
                may_move = False  # those behind it would not be served any sooner there
                link.source.link_queue_s += copy.left_bytes / costs.outflow_bytes_s(link.source)
                least_wait_s = ahead_bytes / max(link.bytes_s, link.bandwidth.least_bytes_s)
                is_worth_it = cut.progress_s - job.cuts.saved_s >= least_wait_s
                is_worth_it |= cut.is_guessed or not job.cuts.checkpoint_sites
                state.changed |= cut.is_worth_waiting and not is_worth_it
                cut.is_worth_waiting = is_worth_it

    def progressed(self, job: Job, cut: Cut, link: Link, event: events.TransferProgressed) -> None:
        state = self._state
        if (copy := link.copies.get(cut)) is None:
            return
        copy.note(state.now_s, event)
        usual_s = copy.size_bytes / (link.bandwidth.least_bytes_s or link.bytes_s)
        self._have_links_changed |= state.now_s - self._reviewed_s > usual_s / LOOKS_PER_COPY
        is_queued = not (cut.is_periodic or copy.is_served or event.done_bytes > BEGUN_SHARE * copy.size_bytes)
        if is_queued != cut.is_queued and len(cut.links) == 1 and copy.heard_s == state.now_s:
            cut.is_queued, state.changed, self._have_links_changed = is_queued, True, True
            state.refile(job)
            if not is_queued and cut.due_s > state.now_s:
                cut.due_s, number = state.now_s, cut.number
                priority = order.of_copy(state, job, cut)
                state.instructions.append(Reorder(job=job.id, cut=number, urgency=_told(cut), priority=priority))

    def note_stuck(self, job: Job, event: events.CopyStuck) -> None:
        state = self._state
        for cut in [cut for cut in job.cuts.copying if cut.number == event.cut]:
            if event.waits_s is not None:
                self._leave_links(cut)
                cut.stuck_until_s, cut.was_interrupted = state.now_s + event.waits_s, True
            elif cut.stuck_until_s is not None:
                self.begin(job, cut, cut.copy_to, cut.urgency)
            state.changed = True

    def _salvage(self) -> None:
        """Copies cuts out of storage that takes no more writes. It can still be read, so those cuts can still count."""
        state = self._state
        self._salvaged_s = state.uncounted_since_s
        for job in state.jobs.values():
            if (cut := job.cuts.held) and not job.ended and not any(site.storage.writable for site in cut.sites):
                targets = routes.choose_targets(state, job, cut.sites, periodic=False)
                if len(targets) >= state.copies:
                    self._copy_held(job, cut, targets, Urgency.MOVE)

    def for_first_cut(self, job: Job) -> None:
        """Copies a job's held cut if that stands for its first, unless a later one is about to replace it."""
        state, cuts, cut = self._state, job.cuts, job.cuts.held
        if not (cut and (cut.is_first or cut.asked_s >= job.stay.first_cut_at_s)) or cuts.writing:
            return
        if state.now_s >= cuts.no_copy_before_s and all(site.gives_cuts for site in cut.sites):
            targets = routes.choose_targets(state, job, cut.sites, periodic=False)
            if len(targets) >= state.copies:
                cut.is_first = True
                self._copy_held(job, cut, targets, Urgency.MOVE)

    def hasten(self, job: Job) -> None:
        """A periodic copy of a cut that stands for the job's first is ordered as that."""
        for cut in job.cuts.copying[-1:]:
            if cut.is_periodic and cut.asked_s >= job.stay.first_cut_at_s and len(cut.copy_to) > 1:
                cut.is_first = True
                self._order(job, cut, cut.copy_to, Urgency.MOVE)

    def avoid(self, site: Site) -> None:
        """Cancels the copies that need a failed site, since they would only hold up the site at their other end."""
        if not site.gives_cuts:
            rates.forget_outage(self._state, site)
        is_poor_target = not (site.storage.writable and site.is_heard)
        for cut, job in list(self._under_way.items()):
            needs_it = any(
                (site is link.target and is_poor_target) or (site is link.source and not site.gives_cuts)
                for link in cut.links or routes.route(job, cut.sites, cut.copy_to)
            )
            if needs_it and cut in job.cuts.copying:
                self.cancel(job, cut)

    def is_free(
        self, job: Job, sources: list[Site], targets: list[Site], within_s: float = SHORT_S, *, periodic: bool = False
    ) -> bool:
        """Whether a copy would be served by then."""
        links = routes.route(job, sources, targets)
        return len(targets) >= self._state.copies and all(routes.is_clear(link, periodic, within_s) for link in links)

    def targets_with_write(self, job: Job) -> list[Site] | None:
        """Where a periodic cut is copied while it is written: nowhere, as a rule. None: the cut has to wait."""
        assert job.gang
        state, sources = self._state, list(job.gang.sites)
        is_small = any(link.is_short(job.state_bytes) for link in job.gang.main_site.links.values())
        if job.can_store_here and (job.cuts.copying or not (is_small or job.spec.checkpoint_every_s is not None)):
            return []
        targets = routes.choose_targets(state, job, sources, periodic=True)
        if job.can_store_here:
            is_asked_for = job.spec.checkpoint_every_s is not None
            return targets if is_asked_for or self.is_free(job, sources, targets, periodic=True) else []
        # The cut is written over a link, and copied on from its target, where no long queue may form.
        if not targets or not all(routes.is_clear(link, True) for link in routes.route(job, sources, targets[:1])):
            return None
        if len(targets) < 2:
            return targets if state.copies < 2 else None
        relays = sum(cut.is_periodic for cut in targets[0].links[targets[1]].copies)
        return None if targets[0].link_queue_s or relays > RELAYS_QUEUED else targets

    def offer(self, job: Job) -> None:
        """A running job's new cut joins the line for a periodic copy, if enough work is at one site only."""
        if job.gang and self._is_due(job):
            self._lines[job.gang.main_site][job] = None

    def _is_due(self, job: Job) -> bool:
        cut = job.cuts.held
        if not (cut and job.gang and job.phase == "running") or job.departure:
            return False
        if job.spec.checkpoint_every_s is not None:
            return True
        most_s = self._most_uncopied_s(job, job.gang.main_site)
        if cut.at_boundary:  # it is mostly output, which has to cross in any case, and would hold up the next move
            most_s = min(most_s, COPY_TIMES_PER_INTERVAL * cut.new_bytes / costs.outflow_bytes_s(job.gang.main_site))
            return cut.progress_s - job.cuts.saved_s >= most_s
        uncopied_s, ends_in_s = cut.progress_s - job.cuts.saved_s, job.stay.leave_at_s - self._state.now_s
        is_copied_soon = job.spec.max_uncopied_s is None and uncopied_s + ends_in_s < GRACE * most_s
        return uncopied_s >= most_s and not is_copied_soon

    def _most_uncopied_s(self, job: Job, site: Site) -> float:
        """The uncopied work at which a copy is due. It allows for the wait until the job's next cut."""
        if job.spec.max_uncopied_s is not None:
            return job.spec.max_uncopied_s / 2 - job.cuts.interval_s
        is_unknown = not any(link.bandwidth.least_bytes_s or link.stated_bytes_s for link in site.links.values())
        copy_s = costs.copy_s(job, site)
        # Under a quota, a copy lets the older checkpoint go.
        if is_unknown or copy_s < SHORT_S or site.storage.is_tight(TIGHT_QUOTA):
            return 0.0
        wanted_s = UNCOPIED_SHARE * job.spec.time_s if job.spec.time_s else USUAL_UNCOPIED_S
        assert job.gang
        wanted_s = min(wanted_s, LOSSES_PER_COPY / sum(pilot.site.losses.per_s for pilot in job.gang.pilots))
        affordable_s = max(COPY_TIMES_PER_INTERVAL * copy_s, site.storage.round_s)
        return min(max(wanted_s, affordable_s), LONGEST_UNCOPIED_S) - min(job.cuts.interval_s, wanted_s) / 2

    def periodic(self) -> None:
        """The job with most work at one site only goes first, and takes its newest cut."""
        # Sites compete for each other's uplinks, so the one whose jobs are most often lost chooses first.
        now_s, held_up_until_s = self._state.now_s, self._held_up_until_s
        waiting = [site for site, line in self._lines.items() if line and now_s >= held_up_until_s.get(site, now_s)]
        for site in sorted(waiting, key=lambda site: -site.unplanned_bytes_s / max(len(site.jobs), 1)):
            line = self._lines[site]
            while line and site.gives_cuts and not site.link_queue_s and self._copy_next(site, line):
                pass

    def _copy_next(self, site: Site, line: dict[Job, None]) -> bool:
        """Returns whether the line has become shorter."""
        state = self._state
        if not routes.has_a_way_out(site):
            return False
        ready = (job for job in line if not job.cuts.copying and state.now_s >= job.cuts.no_copy_before_s)
        ready = (job for job in ready if not job.cuts.writing or job.spec.checkpoint_every_s is not None)
        if (job := max(ready, key=lambda job: job.cuts.stored_s - job.cuts.saved_s, default=None)) is None:
            return False
        if (cut := job.cuts.held) and job in site.jobs and self._is_due(job):
            targets = routes.choose_targets(state, job, cut.sites, periodic=True)
            if not self.is_free(job, cut.sites, targets, periodic=True):
                if len(targets) >= state.copies:
                    self._held_up_until_s[site] = state.now_s + state.tick_s
                return False
            self._copy_held(job, cut, targets, Urgency.PERIODIC)
        del line[job]
        return True

    def _copy_held(self, job: Job, cut: Cut, targets: list[Site], urgency: Urgency) -> None:
        job.cuts.held = None
        job.cuts.copying.append(cut)
        self._order(job, cut, targets, urgency)

    def _order(self, job: Job, cut: Cut, targets: list[Site], urgency: Urgency) -> None:
        state = self._state
        self.begin(job, cut, targets, urgency)
        cut.due_s = order.copy_due_s(state, job, cut)
        asked = CopyCut(job=job.id, cut=cut.number, copy_to=[site.name for site in targets])
        asked.urgency, asked.priority = _told(cut), order.of_copy(state, job, cut)
        state.instructions.append(asked)
        state.refile(job)

    def begin(self, job: Job, cut: Cut, targets: list[Site], urgency: Urgency) -> None:
        """Books the links and the room for a copy, which may be under way already."""
        now_s, before = self._state.now_s, {link: link.copies[cut] for link in cut.links}
        self.end(cut)
        if not targets:
            return
        route = routes.route(job, cut.sites, targets)
        is_clear = all(before[link].is_served if link in before else routes.is_clear(link, False) for link in route)
        cut.copy_to, cut.urgency, cut.links, self._under_way[cut] = targets, urgency, list(route), job
        cut.is_queued = not (is_clear or cut.is_periodic or cut.at_boundary) and len(route) == 1
        for link, size_bytes in route.items():
            link.copies[cut] = before.get(link) or Transfer(size_bytes, size_bytes, now_s, is_clear)
            link.target.storage.incoming[cut] = size_bytes
            for rival in () if link in before else link.source.links.values():
                for other in (other for other in rival.copies if other.urgency > urgency):
                    rival.copies[other].heard_s = -math.inf  # it is overtaken, so its last rate no longer holds
        cut.counts_at_s = now_s + max((link.copy_s(link.left_bytes(cut.is_periodic)) for link in route), default=0.0)
        self._have_links_changed = True

    def go_on(self, job: Job, cut: Cut) -> None:
        """A cut that was being copied while it was written is stored now."""
        urgency = Urgency.RESTART if cut.parked else Urgency.MOVE if cut.is_first else Urgency.PERIODIC
        if len(cut.copy_to) > 1 and not (cut.is_periodic and urgency == Urgency.PERIODIC):
            self._order(job, cut, cut.copy_to, urgency)
        else:  # the link over which it was written, if any, is free again
            self.begin(job, cut, cut.copy_to, cut.urgency)

    def cancel(self, job: Job, cut: Cut) -> None:
        """The cut is kept, unless there is a newer one."""
        self._state.instructions.append(CancelCopy(job=job.id, cut=cut.number))
        cuts, cut.stops_once_counted = job.cuts, False
        self.end(cut)
        cuts.copying.remove(cut)
        if all(other.number < cut.number for other in cuts.stored):
            cuts.held, cut.was_interrupted = cut, True
            if job.gang and job.phase == "running":
                self._lines[job.gang.main_site][job] = None
        self._state.refile(job)

    def end(self, cut: Cut) -> None:
        if self._under_way.pop(cut, None):
            self._leave_links(cut)
            for site in cut.copy_to:
                site.storage.settle(cut)
        cut.copy_to, cut.stuck_until_s = [], None

    def _leave_links(self, cut: Cut) -> None:
        self._held_up_until_s.clear()
        self._have_links_changed = True
        for link in cut.links:
            del link.copies[cut]
        cut.links, cut.is_queued = [], False


def _told(cut: Cut) -> Urgency:
    """A cut at a boundary is small. It delays an image by a little, where it would have waited for all of that."""
    return Urgency.RESCUE if cut.at_boundary and cut.urgency == Urgency.RESTART else cut.urgency
