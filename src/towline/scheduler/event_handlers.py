"""Enters each event in the state. Decisions are left to the planners."""

import itertools
import math

import msgspec

from towline.protocol.intervals import doubled
from towline.protocol.networks import TCP
from towline.protocol.site import UNMASKED, PilotNews, cannot_fence
from towline.scheduler import baselines, costs, events, legs, lost_nodes, moves, paces, sick
from towline.scheduler.admission import ranks_per_node, refusal
from towline.scheduler.backlog import Entry
from towline.scheduler.components import components_of
from towline.scheduler.estimates import blend
from towline.scheduler.instructions import PassBoundary, RefuseJob
from towline.scheduler.jobs import CutCosts, Cuts, Gang, Job, Measured, Progress, User, Wait
from towline.scheduler.packing import described
from towline.scheduler.sites import TCP_EXCHANGE_S, Node, Pilot, Site
from towline.scheduler.spanning import is_regretted
from towline.scheduler.state import State
from towline.scheduler.transfers import Transfers


class EventHandlers:
    def __init__(self, state: State, transfers: Transfers) -> None:
        self._state = state
        self._transfers = transfers
        self._orders = itertools.count()
        self._flag_sets: dict[frozenset[str], frozenset[str]] = {}  # thousands of nodes share each

    def enter(self, event: events.Event) -> None:
        state = self._state
        if isinstance(event, events.PilotChanged | events.SiteChanged | events.StorageChanged | events.NodesSick):
            if site := state.sites.get(event.site):
                self._enter_for_site(site, event)
                state.changed |= not isinstance(event, events.StorageChanged)
        elif isinstance(event, events.JobSubmitted):
            self._submitted(event)
        elif isinstance(event, events.FencesNeeded):
            state.needs_fences = state.changed = True
            for pilot in state.pilots.values():
                self._retire_if_unfenced(pilot)
        elif isinstance(event, events.TransferProgressed):
            if job := state.jobs.get(event.job):
                self._transfers.progressed(job, event)
        elif isinstance(event, events.JobPaced):
            if job := state.jobs.get(event.job):
                paces.note(state, job, event)
        elif job := state.jobs.get(event.job):
            self._enter_for_job(job, event)
            job.measured.move_s = job.measured.margin_s = None
            state.refile(job)
        elif event.job in state.backlog.entries:
            self._enter_for_backlog(state.backlog.remove(event.job), event)

    def _enter_for_backlog(self, entry: Entry, event: events.Event) -> None:
        state = self._state
        match event:
            case events.JobBlocked():
                entry.blocked, state.changed = event.reason, True
                state.backlog.add(entry)
            case events.PriorityChanged():
                entry.spec.priority, state.changed = event.priority, True
                state.backlog.add(entry)
            case events.JobEnded():
                pass
            case _:
                self._admit(entry)
                self.enter(event)

    def admit_from_backlog(self) -> None:
        state = self._state
        if state.backlog.entries:
            seekers = [job for user in state.users.values() for job in user.seekers]
            for entry in state.backlog.due(seekers, state.sites):
                self._admit(entry)

    def _enter_for_site(self, site: Site, event: events.Event) -> None:
        match event:
            case events.PilotChanged():
                self._pilot_changed(site, event)
                if event.charged_slot_s is not None:
                    excess_slot_s = self._state.released.get(event.news.id, 0.0) - event.charged_slot_s
                    site.spent_slot_s -= excess_slot_s
                    if event.news.id in self._state.released:
                        self._state.released[event.news.id] = 0.0  # settled: if it comes back, that is billed on top
                    lease_slot_s = self._state.timing.lease_s * site.config.slots_per_node * event.news.node_count
                    site.over_budget &= excess_slot_s < lease_slot_s  # else it is judged afresh
            case events.SiteChanged():
                was_reachable = site.reachable
                site.reachable, site.drained, site.problem = event.reachable, event.drained, event.problem
                if event.used_slot_hours is not None:
                    site.spent_slot_s = max(site.spent_slot_s, 3600 * event.used_slot_hours)
                if was_reachable != site.reachable:
                    site.silent_since_s = self._state.now_s
                    (site.outages.begin if was_reachable else site.outages.end)(self._state.now_s)
                    for job in site.jobs:
                        self._state.set_pace(job)
                    if was_reachable:
                        self._transfers.site_failed(site)
            case events.StorageChanged():
                self._storage_changed(site, event)
            case events.NodesSick():
                sick.note_sick(self._state, site, event)

    def _storage_changed(self, site: Site, event: events.StorageChanged) -> None:
        state, storage = self._state, site.storage
        gave_cuts, storage.is_readable = site.gives_cuts, event.is_readable
        was_writable, storage.writable = storage.writable, event.writable and bool(site.config.stores)
        storage.has_fault = event.has_fault
        storage.quota_bytes = event.quota_bytes or math.inf
        storage.free_bytes = storage.quota_bytes - event.used_bytes + event.freeable_bytes
        state.changed |= gave_cuts != site.gives_cuts
        if gave_cuts and not site.gives_cuts:
            storage.gave_cuts_until_s = state.now_s
            self._transfers.copies.avoid(site)
        if was_writable == storage.writable:
            return
        can_count = sum(each.storage.writable for each in state.sites.values()) >= state.copies
        state.uncounted_since_s = math.inf if can_count else min(state.uncounted_since_s, state.now_s)
        state.changed = True
        if was_writable:
            storage.unwritable_since_s = state.now_s
            self._transfers.site_failed(site)

    def _enter_for_job(self, job: Job, event: events.Event) -> None:
        state = self._state
        match event:
            case events.JobFound() if job.gang is None:
                self._found(job, event)
            case events.JobStarted() if job.phase == "starting":
                job.cut_costs.launch_s = blend(
                    job.cut_costs.launch_s, max(event.launch_s, state.now_s - job.stay.placed_s)
                )
                self._started(job, 0.0)
            case events.JobExited():
                job.progress.has_exited = True
            case events.JobStalled():
                job.progress.stalled = event.stalled
                state.set_pace(job)
            case events.JobAtBoundary() if not event.is_waiting:
                if not job.legs.lengths_s:
                    legs.note_leg(job, event.ran_s, job.cuts.stored_s, event.unwritten_bytes)
            case events.JobAtBoundary() if job.phase == "running":
                self._transfers.boundaries.reached(job, event)
            case events.JobAtBoundary():
                state.instructions.append(PassBoundary(job=job.id))
            case events.JobProfiled():
                if job.legs.lengths_s and job.traits:  # it may have been measured while no rank ran
                    event.profile.state_bytes = max(event.profile.state_bytes, job.traits.state_bytes)
                if job.spec.ranks not in job.user.profiles:
                    for sibling in job.user.jobs:
                        sibling.measured.move_s = sibling.measured.margin_s = None
                job.measured.profile = job.user.profiles[job.spec.ranks] = event.profile
                if job.gang and len(job.gang.sites) == 1:
                    job.measured.computing_share = event.profile.computing_share
                elif job.gang and job.gang.sites:
                    if not job.spec.sizes:
                        job.measured.components = components_of(job.spec.ranks, event.profile.pairs)
                    costs.note_slowdown(job, job.gang.sites, event.profile)
                    state.changed |= is_regretted(job, job.gang.sites, state.now_s)
                    state.load_links(job, job.gang)
                    state.set_pace(job)
            case events.JobSlowed():
                state.slowed[job], state.changed = event.why, True
            case events.JobStopping():
                self._broke(job)
            case events.JobVacated() if job.gang:
                self._vacated(job, job.gang)
                if event.resized and event.resized.sizes != job.spec.sizes:
                    self._resize(job, event.resized)
                if event.lacking_site:
                    self._keep_off(job, event.lacking_site)
            case events.JobAvoids():
                sick.note_avoided(state, job, event)
            case events.JobBlocked():  # it comes only when the obstacle has changed
                job.blocked, job.wait.obstacle_changed_s = event.reason, state.now_s
                state.drop_claim(job)
                state.changed = True
            case events.PriorityChanged():
                job.spec.priority, job.user.queue, state.changed = event.priority, None, True
            case events.JobEnded():
                job.ended = True
                state.drop_claim(job)
                state.wind_down(job)
                job.user.ended_work_s = max(job.user.ended_work_s, job.progress.stopped_at_work_s)
                self._forget_if_done(job)
            case events.CutStored():
                self._transfers.stored(job, event)
            case events.CutFound():
                self._transfers.found(job, event)
            case events.CopyStuck():
                self._transfers.copies.note_stuck(job, event)
            case events.CopyFailed():
                self._transfers.copy_failed(job, event.cut)
            case events.CutCommitted():
                self._transfers.committed(job, event)
            case events.StandbyFilled() if (site := state.sites[event.site]) not in job.cuts.checkpoint_sites:
                job.cuts.checkpoint_sites = [*job.cuts.checkpoint_sites, site]
            case events.CutFailed():
                self._transfers.failed(job, event)

    def _submitted(self, event: events.JobSubmitted) -> None:
        state = self._state
        if event.job in state.jobs or event.job in state.backlog.entries:
            return
        entry = Entry(event, next(self._orders), state.now_s - event.age_s)
        if state.backlog.takes(event, len(state.jobs) - len(state.placed)):
            state.backlog.add(entry)
            state.changed = True
        else:
            self._admit(entry)

    def _admit(self, entry: Entry) -> None:
        state, event = self._state, entry.spec
        for name, memory_bytes in event.ran_on.items():
            if site := state.sites.get(name):
                site.had_memory_bytes = max(site.had_memory_bytes, memory_bytes)
                if site.node_memory_bytes < memory_bytes:
                    self._learn_memory(site, memory_bytes)
        if (misfit := refusal(state.sites, event)) and not event.ran_on:
            state.instructions.append(RefuseJob(job=event.job, reason=misfit))
            return
        user = state.users.setdefault(event.user, User(event.user, state.shares.get(event.user, 1.0)))
        user.images.update(state.recalled_images.pop(event.user, {}))
        per_node = ranks_per_node(state.sites, event)
        holders = [state.sites[name] for name in event.checkpoint_sites if name in state.sites]
        job = state.jobs[event.job] = Job(
            spec=event,
            user=user,
            order=entry.order,
            slots=event.ranks * event.cores_per_rank,
            per_node=per_node,
            blocked=entry.blocked,
            misfit=misfit,
            cpu_flags=frozenset(event.cpu_flags),
            cpu_flags_fixed=bool(event.cpu_flags),
            wait=Wait(since_s=entry.since_s),
            progress=Progress(event.progress_s),
            cuts=Cuts(saved_s=event.progress_s, checkpoint_sites=holders, are_possible=event.uncut_s is None),
            measured=Measured(image=CutCosts(event.state_bytes)),
        )
        job.pace.lost_s = state.recalled_lost_s.pop(job.id, 0.0)
        baselines.choose(job)
        legs.learn_from_siblings(job)
        if user.jobs and event.time_s != next(iter(user.jobs)).spec.time_s:
            user.run_s = None
        user.jobs[job] = None
        state.changed, state.tick_s = True, state.timing.scheduler_tick_s
        state.refile(job)

    def _found(self, job: Job, event: events.JobFound) -> None:
        state = self._state
        parts = []
        for share in event.shares:
            pilot = state.pilots.get(share.pilot)
            if pilot and share.node < len(pilot.nodes):
                parts.append((pilot.nodes[share.node], share.ranks))
        if sizes := job.spec.sizes:
            gang = Gang.of_packed((node, described(sizes, ranks)) for node, ranks in parts)
        else:
            gang = Gang([(node, len(ranks)) for node, ranks in parts])
        state.drop_claim(job)
        state.hold(job, gang)
        state.occupy(job, gang)
        state.next_departure_s = state.now_s
        if event.lent_ago_s is not None:
            job.wait.backfilled, job.stay.lent_at_s = True, state.now_s - event.lent_ago_s
        if not parts or len(parts) < len(event.shares):
            state.stop(job, "one of its pilots is gone")
        elif event.started:
            self._started(job, event.age_s)
            if event.is_being_saved:
                self._transfers.inherit(job)

    def _started(self, job: Job, age_s: float) -> None:
        state = self._state
        assert job.gang
        job.phase = "running"
        job.wait.refused_by.clear()
        paces.start_afresh(job)
        job.progress.base_s = job.cuts.saved_s + age_s / costs.slowdown(job, job.gang.sites)
        job.progress.at_s, job.stay.started_s = state.now_s, state.now_s
        self._transfers.started(job, age_s)

    def _broke(self, job: Job) -> None:
        state = self._state
        if job.phase == "starting" and job.gang:
            nodes = {node for node, _ in job.gang.parts}
            if not nodes.isdisjoint(job.wait.refused_by):  # no others were to be had, so all get a new turn
                job.wait.refused_by.clear()
            job.wait.refused_by |= nodes
        state.wind_down(job)

    def _resize(self, job: Job, new: events.JobSubmitted) -> None:
        """It holds no slots, and needs as many as before."""
        state, spec = self._state, job.spec
        state.drop_claim(job)
        spec.ranks, spec.cores_per_rank, spec.sizes = new.ranks, new.cores_per_rank, new.sizes
        spec.memory_per_rank_bytes, job.measured.components = new.memory_per_rank_bytes, None
        job.misfit, job.per_node = refusal(state.sites, spec), ranks_per_node(state.sites, spec)
        if not job.ended:
            state.refile(job)

    def _vacated(self, job: Job, gang: Gang) -> None:
        state = self._state
        self._broke(job)
        state.free(job, gang)
        for site in gang.sites:
            del site.jobs[job]
        for pilot in gang.pilots:
            pilot.site.job_pilots -= 1
        self._transfers.vacated(job)
        job.gang, job.phase, job.wait.ready_s = None, "waiting", state.now_s
        for other in state.claiming:
            if other.claim and job in other.claim.displaced:
                other.claim.displaced.remove(job)
        self._forget_if_done(job)

    def _keep_off(self, job: Job, name: str) -> None:
        state = self._state
        spec = msgspec.structs.replace(job.spec, sites=[site.name for site in job.per_node if site.name != name])
        if spec.sites and not job.ended and not refusal(state.sites, spec):
            state.drop_claim(job)
            job.spec, job.per_node = spec, ranks_per_node(state.sites, spec)
            job.user.queue, state.changed = None, True

    def _forget_if_done(self, job: Job) -> None:
        state = self._state
        if job.ended and job.gang is None:
            self._transfers.forget(job)
            del state.jobs[job.id], job.user.jobs[job]
            if not job.user.jobs:
                del state.users[job.user.name]
            state.changed = state.has_slots_to_refill = True

    def _pilot_changed(self, site: Site, event: events.PilotChanged) -> None:
        state, news = self._state, event.news
        if news.most_nodes and news.most_nodes < site.config.max_nodes_per_pilot:
            site.narrow_pilots(news.most_nodes)
        if news.least_nodes and news.least_nodes <= min(site.config.max_nodes_per_pilot, site.stated_node_limit):
            site.least_pilot_nodes = news.least_nodes
        pilot = state.pilots.get(news.id)
        was_queued = news.id in site.queued
        if pilot is None:
            if news.state == "ended" or news.id in state.released:
                return
            pilot = state.pilots[news.id] = Pilot(news.id, site, news.node_count, state.now_s - news.age_s)
            site.queued[pilot.id], site.may_have_excess = pilot, True
            pilot.blocked_s = pilot.requested_s  # whether the queue or our own limit has held it is unknown
        pilot.is_held = news.is_held
        if news.launched_ago_s is not None:
            pilot.launched_s = min(pilot.launched_s, state.now_s - news.launched_ago_s)
        if news.state == "ended":
            self._pilot_ended(pilot, news)
        elif news.state == "running" and news.nodes:
            if not pilot.nodes:
                self._pilot_started(pilot, news, event.predates_edit)
                pilot.cannot_fence = cannot_fence(news.nodes)
                sick.mark_nodes(state, pilot)
                if why := sick.why_useless(pilot):  # so a site that has no other nodes is asked less and less often
                    self._refused(site, why)
                if not (self._retire_if_unfenced(pilot) or why):
                    site.refusals, site.retry_at_s = 0, -math.inf
                    site.is_refusing &= not pilot.was_requested
                if was_queued and site.node_limit:
                    self._check_node_limit(pilot)
            lost_nodes.note(state, pilot, news)
            warned_s = state.now_s - event.warned_ago_s if news.warned else math.inf
            guessed_s = warned_s + site.config.notice_s if pilot.deadline_s == math.inf else math.inf
            state.set_end(pilot, guessed_s if news.ends_in_s is None else state.now_s + news.ends_in_s, warned_s)
            if news.silent_for_s is None:
                pilot.silent_since_s = math.inf
                state.silent.pop(pilot, None)
            else:
                pilot.silent_since_s, state.silent[pilot] = state.now_s - news.silent_for_s, None
                pilot.silent_nodes = {pilot.nodes[index] for index in news.silent_nodes} if news.silent_nodes else None

    def _retire_if_unfenced(self, pilot: Pilot) -> bool:
        """Its site is asked again after ever longer waits, since other nodes there may differ, or be mended."""
        if is_unfit := self._state.needs_fences and bool(pilot.cannot_fence):
            pilot.retiring = True
            self._refused(pilot.site, pilot.cannot_fence)
        return is_unfit

    def _pilot_started(self, pilot: Pilot, news: PilotNews, predates_edit: bool) -> None:
        site, now_s = pilot.site, self._state.now_s
        pilot.started_s, pilot.idle_since_s = now_s - news.age_s, now_s
        pilot.launched_s = min(pilot.launched_s, pilot.started_s)
        if pilot.blocked_s is None:
            site.waits.started(max(pilot.started_s - pilot.requested_s, 0.0))
        else:
            site.waits.gave_up(pilot.known_wait_s(now_s))
            site.waits.started_late(now_s - pilot.requested_s)
        for index, node in enumerate(news.nodes):
            flags = frozenset(node.cpu_flags) - ({UNMASKED} if site.config.cpu_flags else set())
            flags = self._flag_sets.setdefault(flags, flags)
            free_bytes = node.memory_bytes or math.inf
            pilot.nodes.append(Node(pilot, index, node.slots, free_bytes, flags, node.slots, node.host_name))
            self._learn_processors(site, flags)
        if memory_bytes := max(node.memory_bytes or 0 for node in news.nodes):
            site.seen_memory_bytes = max(site.seen_memory_bytes, memory_bytes)
            if predates_edit and site.node_memory_bytes == math.inf:
                site.had_memory_bytes = max(site.had_memory_bytes, memory_bytes)
            else:
                self._learn_memory(site, memory_bytes)
        site.network_spans_pilots = all(node.network_spans_pilots for node in news.nodes)
        if site.config.exchange_us is None:
            site.exchange_s = TCP_EXCHANGE_S if any(node.network == TCP for node in news.nodes) else 0.0
        pilot.node_count = len(pilot.nodes)
        pilot.slots = pilot.free_slots = sum(node.slots for node in news.nodes)
        del site.queued[pilot.id]
        site.running[pilot.id] = site.with_room[pilot.id] = pilot
        site.running_nodes += pilot.node_count
        site.running_slots += pilot.slots
        site.free_slots += pilot.slots
        site.last_start_s = now_s
        site.grants.note_start(site.running_nodes, pilot.known_wait_s(pilot.started_s))
        site.heed_grants()
        if (room := site.node_limit - site.running_nodes) < site.config.max_nodes_per_pilot:
            for request in site.queued.values():
                if request.node_count > room:
                    request.fits_since_s = None

    def _check_node_limit(self, pilot: Pilot) -> None:
        """A queue holds our requests back at the node limit only if the centre has set the same limit."""
        site, now_s = pilot.site, self._state.now_s
        if site.running_nodes <= site.node_limit:
            return
        staying = [each for each in site.running.values() if not each.retiring and each.deadline_s > now_s]
        if (excess_nodes := sum(each.node_count for each in staying) - site.node_limit) <= 0:
            return
        if not site.config.overlap_nodes:
            site.overshot_at_s = now_s
        elif site.running_nodes <= site.node_limit + site.config.overlap_nodes and self._succeed(staying, excess_nodes):
            return
        pilot.retire_beyond("node_limit")

    def _succeed(self, staying: list[Pilot], nodes: int) -> bool:
        """Empties the pilots that end first, if a new request could not be counted on to start before they do."""
        state, site = self._state, staying[0].site
        due_s = state.now_s + min(site.waits.typical_s, site.life_s / 2)
        ending = []
        for pilot in sorted(staying, key=lambda pilot: pilot.deadline_s):
            if nodes > 0 and pilot.deadline_s < due_s and all(job.cuts.are_possible for job in pilot.gangs.values()):
                ending.append(pilot)
                nodes -= pilot.node_count
        for pilot in ending if nodes <= 0 else ():
            pilot.retiring = True
            for gang, job in list(pilot.gangs.items()):
                if gang is job.gang:
                    state.depart(job, f"the successor of pilot {pilot.id} at {site.name} had started")
        return nodes <= 0

    def _learn_processors(self, site: Site, flags: frozenset[str]) -> None:
        processors = site.processors.with_node(flags, keeps_flags=bool(site.config.cpu_flags))
        if processors != site.processors:
            site.processors = processors
            for job in self._state.jobs.values():
                baselines.choose(job)

    def _learn_memory(self, site: Site, memory_bytes: int) -> None:
        """Goes by the largest node seen, and refuses the jobs that have not run and turn out never to fit."""
        state = self._state
        if site.config.memory_per_node_bytes or memory_bytes <= site.node_memory_bytes < math.inf:
            return
        site.node_memory_bytes = max(memory_bytes, site.had_memory_bytes)
        for job in [job for job in state.jobs.values() if job.spec.memory_per_rank_bytes or job.spec.sizes]:
            job.misfit, job.per_node = refusal(state.sites, job.spec), ranks_per_node(state.sites, job.spec)
            state.refile(job)
            if job.misfit and not (job.spec.ran_on or job.stay.placed_s > -math.inf):
                state.instructions.append(RefuseJob(job=job.id, reason=job.misfit))
                self.enter(events.JobEnded(job=job.id))

    def _refused(self, site: Site, reason: str) -> None:
        state = self._state
        if state.now_s >= site.retry_at_s:  # requests that were made together fail together, and count once
            site.refusals += 1
            wait_s = doubled(state.timing.pilot_retry_s, site.refusals, state.timing.longest_pilot_retry_s)
            site.retry_at_s = state.now_s + wait_s
        site.refusal, site.is_refusing = reason, True

    def _pilot_ended(self, pilot: Pilot, news: PilotNews) -> None:
        state, site = self._state, pilot.site
        state.forget_pilot(pilot)
        if pilot.is_probe and not pilot.nodes:
            site.probe_at_s, site.refusal = state.now_s + state.timing.pilot_probe_gap_s, news.detail
        elif not pilot.nodes:
            self._refused(site, news.detail or "the pilot ended before it started")
        elif not pilot.warned and news.end != "expired":
            site.losses.count()
        for gang, job in list(pilot.gangs.items()):
            if gang is not job.gang:
                state.drop_claim(job)
                continue
            if job.phase == "running":
                site.surprises.count()
            if job.phase != "stopping":
                state.stop(job, f"pilot {pilot.id} at {site.name} ended ({news.end or 'lost'})")
            moves.retire_aged_pilots(state, job)
