"""Which cuts are copied to a second site, and in what order.

An uplink carries one large copy at a time, unless it has shown that it can carry more, so that the first job to wait
for it restarts as soon as it can. Copies that stopped jobs wait for go first, and pause the periodic ones in their way.
"""

import math

from towline.protocol.transfers import Urgency
from towline.scheduler import costs
from towline.scheduler.instructions import CancelCopy, CopyCut
from towline.scheduler.jobs import Cut, Job
from towline.scheduler.sites import SHORT_S, Link, Site
from towline.scheduler.state import State
from towline.scheduler.transfers import routes

UNCOPIED_SHARE = 0.125  # of a job's run time, at most, that may be saved at one site only
LOSSES_PER_COPY = 0.35  # a job is copied again after so many losses of its pilots are to be expected
USUAL_UNCOPIED_S = 3600.0  # for a job that gave no estimate
LONGEST_UNCOPIED_S = 6 * 3600.0
# Periodic copies are at least this many copy times apart, so that no job takes much of a link.
COPY_TIMES_PER_INTERVAL = 20
ROUNDS_PER_INTERVAL = 1  # and at least this many times as far apart as the site's storage needs to write all its jobs
GRACE = 1.3  # the interval may stretch by this factor if a wall limit will soon force a copy anyway
COPIES_PER_TRIAL, DEAR_COPIES_PER_TRIAL = 20, 2
TRIAL_BACKLOG = 3  # with so many copies waiting, it costs little to try whether the uplink can carry one more
OVERDUE = 4  # a copy that takes this many times its expected time no longer holds others up
RELAYS_QUEUED = 2
TIGHT_QUOTA = 0.075  # with less than this share left, every cut is copied


class Copies:
    def __init__(self, state: State) -> None:
        self._state = state
        self._lines: dict[Site, dict[Job, None]] = {site: {} for site in state.sites.values()}
        self._under_way: dict[Cut, Job] = {}
        self._salvaged_s = -math.inf
        self._held_up_until_s: dict[Site, float] = {}  # a line that cannot move waits for a tick, or for a free link

    @property
    def wake_at_s(self) -> float:
        now_s = self._state.now_s
        retries_s = (job.cuts.no_copy_before_s for job in self._state.uncopied)
        return min((at_s for at_s in retries_s if at_s > now_s), default=math.inf)

    def review(self) -> None:
        state = self._state
        for cut, job in list(self._under_way.items()):
            expected_s = cut.counts_at_s - cut.copy_began_s
            is_measured = all(link.bandwidth.bytes_s for link in cut.link_bytes)
            is_overdue = is_measured and state.now_s > cut.copy_began_s + OVERDUE * expected_s + state.timing.patience_s
            is_held_up = cut is job.cuts.writing and cut.parked and state.now_s > cut.copy_began_s + state.tick_s
            if is_overdue and job.phase != "running" and cut in job.cuts.copying and cut.has_yielded:
                cut.has_yielded, names = False, [site.name for site in cut.copy_to]
                state.instructions.append(CopyCut(job=job.id, cut=cut.number, copy_to=names))
            if is_overdue or (is_held_up and cut.sites[0].link_queue_s):  # a slow write leaves its link idle
                self._unload(cut)

    def for_restarts(self) -> None:
        """Starts the copies that stopped jobs wait for, for the job with most left to run first.

        A job may restart without its cut if that holds less work than the wait for the link would cost.
        """
        state = self._state
        if self._salvaged_s < state.uncounted_since_s < math.inf:
            self._salvage()
        for periodic, job in [(cut, job) for cut, job in self._under_way.items() if cut.is_periodic]:
            if job.phase != "running" and periodic in job.cuts.copying:
                self._hurry(job, periodic)
        queued_s: dict[Site, float] = {}
        jammed: set[Site] = set()
        for job in sorted(state.uncopied, key=lambda job: (-job.left_s(state.now_s), job.order)):
            cut = job.cuts.held
            assert cut
            if state.now_s < job.cuts.no_copy_before_s or not all(site.gives_cuts for site in cut.sites):
                continue
            source = cut.sites[0]
            if source not in jammed or len(cut.sites) > 1:
                targets = routes.choose_targets(state, job, cut.sites, periodic=False)
                if len(targets) < state.copies:
                    continue
                backlog = sum(
                    other.cuts.held is not None and source in other.cuts.held.sites for other in state.uncopied
                )
                if self._may_start(job, cut.sites, targets, False, backlog):
                    self._copy_held(job, cut, targets, Urgency.RESTART)
                    state.changed = True
                    continue
                if not routes.has_a_way_out(source, periodic=False):
                    jammed.add(source)
            wait_s = queued_s.get(source, 0.0) + job.state_bytes / costs.outflow_bytes_s(source)
            was_worth_waiting = cut.is_worth_waiting
            cut.is_worth_waiting = (
                not job.cuts.checkpoint_sites or cut.is_guessed or cut.progress_s - job.cuts.saved_s >= wait_s
            )
            state.changed |= was_worth_waiting and not cut.is_worth_waiting
            queued_s[source] = wait_s if cut.is_worth_waiting else queued_s.get(source, 0.0)
        for site in state.sites.values():
            site.needs_uplink_at_s = state.now_s if site in queued_s else site.next_leave_s
            site.link_queue_s = queued_s.get(site, 0.0)

    def _hurry(self, job: Job, cut: Cut) -> None:
        """Makes a periodic copy urgent, or cancels it, because its job has stopped since it began."""
        if job.cuts.held or cut is not job.cuts.copying[-1] or job.ended:
            self.cancel(job, cut)
        elif all(routes.is_clear(link, periodic=False) for link in cut.link_bytes):
            self._order(job, cut, cut.copy_to, Urgency.RESTART)
        else:
            self.cancel(job, cut)  # it queues with the other restarts

    def _salvage(self) -> None:
        """Copies cuts out of storage that takes no more writes. It can still be read, so those cuts can still count."""
        state = self._state
        self._salvaged_s = state.uncounted_since_s
        for job in state.jobs.values():
            if (cut := job.cuts.held) and not job.ended and not any(site.storage.writable for site in cut.sites):
                targets = routes.choose_targets(state, job, cut.sites, periodic=False)
                if len(targets) >= state.copies:
                    self._copy_held(job, cut, targets, Urgency.MOVE)

    def avoid(self, site: Site) -> None:
        """Cancels the copies that need a failed site, since they would only hold up the site at their other end."""
        is_poor_target = not (site.storage.writable and site.is_heard)
        for cut, job in list(self._under_way.items()):
            needs_it = any(
                (site is link.target and is_poor_target) or (site is link.source and not site.gives_cuts)
                for link in cut.link_bytes
            )
            if needs_it and cut in job.cuts.copying:
                self.cancel(job, cut)

    def is_free(self, job: Job, sources: list[Site], targets: list[Site], periodic: bool = False) -> bool:
        links = routes.route(job, sources, targets)
        return len(targets) >= self._state.copies and all(routes.is_clear(link, periodic) for link in links)

    def _may_start(self, job: Job, sources: list[Site], targets: list[Site], periodic: bool, backlog: int) -> bool:
        if self.is_free(job, sources, targets, periodic):
            return True
        source = sources[0]
        if not periodic and job.cuts.held and job.cuts.held.at_boundary:
            return True
        if not periodic and len(targets) >= self._state.copies and routes.would_leave_idle(job, sources, targets):
            return True
        if backlog < TRIAL_BACKLOG or source.copies_until_trial or source.config.uplink_bytes_s:
            return False
        links = routes.route(job, sources, targets)
        if len(targets) < self._state.copies or any(
            each.is_busy(periodic) for link in links for each in link.target.links_in
        ):
            return False
        source.copies_until_trial = (
            DEAR_COPIES_PER_TRIAL if costs.is_dear(job, self._state.timing) else COPIES_PER_TRIAL
        )
        return True

    def targets_with_write(self, job: Job) -> list[Site] | None:
        """Where a periodic cut is copied while it is written: nowhere, as a rule. None: the cut has to wait."""
        assert job.gang
        state, sources = self._state, list(job.gang.sites)
        is_small = any(link.is_short(job.state_bytes) for link in job.gang.main_site.links.values())
        if job.can_store_here and job.spec.checkpoint_every_s is None and (not is_small or job.cuts.copying):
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
        onward = targets[0].links[targets[1]]
        is_queued = targets[0].link_queue_s or len(onward.periodic_copies) > RELAYS_QUEUED
        return None if is_queued else targets

    def offer(self, job: Job) -> None:
        """A running job's new cut joins the line for a periodic copy, if enough work is at one site only."""
        if job.gang and self._is_due(job):
            self._lines[job.gang.main_site][job] = None

    def _is_due(self, job: Job) -> bool:
        cut = job.cuts.held
        if not (cut and job.gang and job.phase == "running") or job.departure:
            return False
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
        affordable_s = max(COPY_TIMES_PER_INTERVAL * copy_s, ROUNDS_PER_INTERVAL * site.storage.round_s)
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
        if not (
            routes.has_a_way_out(site, periodic=True) or (len(line) >= TRIAL_BACKLOG and not site.copies_until_trial)
        ):
            return False
        ready = (job for job in line if not job.cuts.writing and state.now_s >= job.cuts.no_copy_before_s)
        if (job := max(ready, key=lambda job: job.cuts.stored_s - job.cuts.saved_s, default=None)) is None:
            return False
        if (cut := job.cuts.held) and job in site.jobs and self._is_due(job):
            targets = routes.choose_targets(state, job, cut.sites, periodic=True)
            if not self._may_start(job, cut.sites, targets, True, len(line)):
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
        self._state.refile(job)

    def _order(self, job: Job, cut: Cut, targets: list[Site], urgency: Urgency) -> None:
        self.begin(job, cut, targets, urgency)
        is_overworked = any(site.storage.busy_share > routes.OVERWORKED for site in cut.sites)
        if urgency == Urgency.RESTART and is_overworked and self._state.has_backlog and not job.claim:
            urgency = Urgency.MOVE  # it would only queue for slots next, while restores keep theirs standing still
            cut.has_yielded = True
        if cut.at_boundary and cut.urgency == Urgency.RESTART:
            urgency = Urgency.RESCUE  # it delays an image by a little, where it would have waited for all of that
        names = [site.name for site in targets]
        self._state.instructions.append(CopyCut(job=job.id, cut=cut.number, copy_to=names, urgency=urgency))

    def begin(self, job: Job, cut: Cut, targets: list[Site], urgency: Urgency) -> None:
        """Books the links and the room for a copy, which may be under way already."""
        now_s = self._state.now_s
        if cut not in self._under_way:
            cut.copy_began_s = now_s
        self.end(cut)
        if not targets:
            return
        cut.copy_to, cut.urgency, cut.link_bytes = targets, urgency, routes.route(job, cut.sites, targets)
        self._under_way[cut] = job
        for link, size_bytes in cut.link_bytes.items():
            if cut.is_periodic:
                link.periodic_copies[cut] = size_bytes
            elif cut.sites == [link.source] and not cut.at_boundary:  # a boundary's is small, and goes beside others
                # No event says when a spanning job's part arrives, or a second hop begins, so neither is waited for.
                link.urgent_bytes += size_bytes
                cut.booked_bytes[link] = size_bytes
                self._make_way(link)
            link.target.storage.incoming[cut] = size_bytes
            link.source.copies_until_trial = max(link.source.copies_until_trial - 1, 0)
        took_s = [link.copy_s(max(link.urgent_bytes, size)) for link, size in cut.link_bytes.items()]
        cut.counts_at_s = cut.copy_began_s + max(took_s, default=0.0)

    def _make_way(self, link: Link) -> None:
        """Pauses the periodic copies that would share an end with an urgent one. What they have sent is kept."""
        if not link.is_busy(periodic=False):
            return
        for other in [*link.source.links.values(), *link.target.links_in]:
            for cut in list(other.periodic_copies):
                job = self._under_way[cut]
                is_ours = cut in job.cuts.copying and job.spec.checkpoint_every_s is None
                if is_ours and other.is_busy(periodic=True) and not routes.is_clear(other, periodic=False):
                    self.cancel(job, cut)

    def go_on(self, job: Job, cut: Cut) -> None:
        """A cut that was being copied while it was written is stored now."""
        is_awaited = cut.parked or cut.stops_once_counted
        if is_awaited and len(cut.copy_to) > 1 and cut.urgency != Urgency.RESTART:
            self._order(job, cut, cut.copy_to, Urgency.RESTART)
        elif not is_awaited and not cut.is_periodic and len(cut.copy_to) > 1:  # its work is safe now, and nobody waits
            self._order(job, cut, cut.copy_to, Urgency.PERIODIC)
        else:  # the link over which it was written, if any, is free again
            self.begin(job, cut, cut.copy_to, cut.urgency)

    def cancel(self, job: Job, cut: Cut) -> None:
        self._state.instructions.append(CancelCopy(job=job.id, cut=cut.number))
        self._put_back(job, cut)

    def _put_back(self, job: Job, cut: Cut) -> None:
        """The cut is not being copied any more. It is kept unless there is a newer one."""
        cuts, cut.partly_at, cut.stops_once_counted = job.cuts, cut.copy_to[:2], False
        self.end(cut)
        cuts.copying.remove(cut)
        if all(other.number < cut.number for other in cuts.stored):
            cuts.held, cut.was_interrupted = cut, True
            if job.gang and job.phase == "running":
                self._lines[job.gang.main_site][job] = None
        self._state.refile(job)

    def end(self, cut: Cut) -> None:
        if self._under_way.pop(cut, None):
            self._unload(cut)
            for site in cut.copy_to:
                site.storage.settle(cut)
        cut.copy_to = []

    def _unload(self, cut: Cut) -> None:
        self._held_up_until_s.clear()
        for link in cut.link_bytes:
            link.periodic_copies.pop(cut, None)
            link.urgent_bytes = max(link.urgent_bytes - cut.booked_bytes.pop(link, 0.0), 0.0)
        cut.link_bytes = {}
