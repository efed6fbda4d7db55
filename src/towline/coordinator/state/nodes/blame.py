"""Tells a job's own failures from its node's, where the node's own check has found nothing.

A *strike* is a failure of the program, or a fault of Towline's, on one node. Its *chance* is how often the same job,
or another run of the same program, has failed on other nodes, out of those that have failed or come further there.
A node rests once different jobs have struck out on it, with no success between, and that is unlikely to be chance. So
a program that always fails counts against no node. If one of those jobs then fails elsewhere too, the rest is undone.

Strikes are known only to this leader. Rests are stored.
"""

import math
from collections import Counter, deque
from dataclasses import dataclass

from towline.coordinator.state.context import Context, Transition
from towline.coordinator.state.machine import events
from towline.coordinator.state.nodes.sick_nodes import SickNodes
from towline.coordinator.state.records import Job, Place
from towline.protocol.base import JobId
from towline.protocol.intervals import doubled
from towline.scheduler.events import JobAvoids

UNLIKELY = 0.02
UNSEEN_FAILURES = 0.1  # assumed beside those that were seen, so that no chance is 0
MOST_ENDS = 64  # that are remembered of one program
MOST_PROGRAMS = 1000
MOST_STRIKES = 8  # that are remembered of one node
_FURTHER_SHARE, _LEAST_FURTHER_S = 0.25, 2.0  # runs of one program fail at somewhat different times

Program = tuple[str, ...]


@dataclass(frozen=True)
class _Run:
    job: JobId
    program: Program
    places: frozenset[Place]
    reached_s: float  # of the job's run time. Infinite if the program succeeded
    struck_at: Place | None = None


class Blame:
    def __init__(self, context: Context, sick: SickNodes) -> None:
        self._context, self._sick = context, sick
        self._strikes: dict[Place, dict[JobId, _Run]] = {}
        self._struck_s: dict[Place, float] = {}  # when the newest came
        self._ends: dict[Program, deque[_Run]] = {}
        self._running: dict[Program, dict[JobId, Job]] = {}
        self._sick_under: dict[JobId, deque[Place]] = {}  # the nodes that were sick as each job failed there
        self._reviewed_s = context.now_s

    def testify(self, job: Job, event: events.RanksGone) -> None:
        """Weighs the end of the job's incarnation, and adds to the event what the job's rules need to know."""
        assert job.incarnation
        sick, blamed = self._sick, job.blamed_place
        if blamed is None or job.incarnation.disturbed or event.has_silent_site:
            return self._note_end(self._run_of(job))
        if blamed not in sick.idled and not sick.ails(blamed):
            self._note_strike(job, blamed)
        event.sickness = sick.idled.get(blamed, "")
        if event.sickness:
            self._sick_under.setdefault(job.id, deque(maxlen=MOST_STRIKES)).append(blamed)
        tried = {*job.struck_places, *job.incarnation.places}
        has_other_nodes = sick.has_other_nodes(blamed[0], [host for site, host in tried if site == blamed[0]])
        event.can_go_elsewhere = has_other_nodes or sick.has_other_site(job, {site for site, _ in tried})
        event.must_leave_site = event.can_go_elsewhere and not has_other_nodes

    def follow(self, job: Job, transition: Transition) -> None:
        """Call it once the scheduler has heard of the transition."""
        event = transition.event
        if isinstance(event, events.Started):
            self.note_running(job)
        elif isinstance(event, events.RanksGone):
            running = self._running.get(program := self.program_of(job), {})
            if running.pop(job.id, None) and not running:
                del self._running[program]
            assert job.incarnation
            shunned = {*job.struck_places[-1:], *self._sick_again(job)}
            if not shunned.isdisjoint(job.incarnation.places) and event.can_go_elsewhere:
                self._steer_away(job, event)
        if job.outcome:
            self._sick_under.pop(job.id, None)

    def _sick_again(self, job: Job) -> list[Place]:
        """Nodes that were well again and then fell sick under it once more, as one does whose disk is nearly full."""
        return [place for place, count in Counter(self._sick_under.get(job.id, ())).items() if count > 1]

    def note_running(self, job: Job) -> None:
        self._running.setdefault(self.program_of(job), {})[job.id] = job

    def siblings(self, job: Job) -> list[Job]:
        """The other jobs that run the same program now."""
        return [each for each in self._running.get(self.program_of(job), {}).values() if each is not job]

    def program_of(self, job: Job) -> Program:
        """A command that runs with one number of ranks may well fail with another."""
        spec = self._context.tables.specs[job.id]
        words = (word for program in spec.programs for word in (str(program.ranks), *program.argv))
        return (job.origin,) if spec.member is not None else (job.user, *words)

    def tick(self) -> None:
        """Other jobs may have come further meanwhile."""
        context = self._context
        if context.now_s >= self._reviewed_s + context.timing.lease_s:
            self._reviewed_s = context.now_s
            for place, struck_s in list(self._struck_s.items()):
                if context.now_s > struck_s + context.timing.longest_node_rest_s:
                    self._clear(place)
                elif context.now_s < struck_s + context.timing.first_node_rest_s:
                    self._judge(place)

    def _steer_away(self, job: Job, event: events.RanksGone) -> None:
        """One strike may be bad luck, so the job waits for other nodes only after two, or before its last retry.

        It waits for another site only after two strikes on one node.
        """
        timing, spec = self._context.timing, self._context.tables.specs[job.id]
        hosts: dict[str, list[str]] = {}
        for site, host in (*job.struck_places, *self._sick_again(job)):
            hosts.setdefault(site, []).append(host)
        strikes = len(job.struck_places)
        is_repeated = strikes > 1 and job.struck_places.count(job.struck_places[-1]) > 1
        waits = is_repeated if event.must_leave_site else strikes > 1 or 0 < spec.retries == job.retries_used
        waits = bool(self._sick_again(job)) if event.sickness else waits
        wait_s = doubled(timing.patience_s, max(strikes - 2, 0), timing.longest_node_rest_s) if waits else 0.0
        self._context.tell(JobAvoids(job=job.id, hosts=hosts, wait_s=wait_s, leaves_sites=event.must_leave_site))

    def _run_of(self, job: Job, struck_at: Place | None = None) -> _Run:
        assert job.incarnation
        since_at, exit = job.incarnation.unsaved_since_at, job.exit
        if exit and not exit.failure and not exit.is_cut_short:
            reached_s = math.inf
        elif since_at is None or (struck_at and not exit):  # Towline's faults do not depend on how far a program is
            reached_s = 0.0
        else:
            reached_s = job.progress_s + (exit.at if exit else self._context.unix_s) - since_at
        return _Run(job.id, self.program_of(job), frozenset(job.incarnation.places), reached_s, struck_at)

    def _note_end(self, run: _Run) -> None:
        self._ends[run.program] = ends = self._ends.pop(run.program, deque(maxlen=MOST_ENDS))
        ends.append(run)
        if len(self._ends) > MOST_PROGRAMS:
            del self._ends[next(iter(self._ends))]
        for place in self._strikes.keys() & run.places if run.reached_s == math.inf else ():
            self._clear(place)

    def _note_strike(self, job: Job, place: Place) -> None:
        self._note_end(run := self._run_of(job, place))
        self._sick.acquit(job.id, but=place)
        strikes = self._strikes.setdefault(place, {})
        strikes[job.id], self._struck_s[place] = run, self._context.now_s
        if len(strikes) > MOST_STRIKES:
            del strikes[next(iter(strikes))]
        self._judge(place)

    def _judge(self, place: Place) -> None:
        strikes = self._strikes[place]
        if len(strikes) < 2 or not self._sick.can_spare(place[0]):
            return
        chances = {job: chance for job, strike in strikes.items() if (chance := self._chance(strike)) < 1}
        if len(chances) > 1 and math.prod(chances.values()) < UNLIKELY:
            why = f"{len(chances)} jobs in a row have failed there, with programs that run on other nodes"
            self._sick.rest(place, why, jobs=chances)
            self._clear(place)

    def _chance(self, strike: _Run) -> float:
        running = (job for job in self._running.get(strike.program, {}).values() if job.ranks == "running")
        runs = [*self._ends.get(strike.program, ()), *map(self._run_of, running)]
        elsewhere = [run for run in runs if run.struck_at not in self._sick.idled]
        failed = {run.job for run in elsewhere if run.struck_at not in (None, strike.struck_at)}
        margin_s = min(_FURTHER_SHARE * strike.reached_s, self._context.timing.first_node_rest_s) + _LEAST_FURTHER_S
        further = (run for run in elsewhere if run.reached_s > strike.reached_s + margin_s)
        passed = {run.job for run in further if strike.struck_at not in run.places} - failed
        failures = len(failed) + UNSEEN_FAILURES
        return 1.0 if strike.job in failed else failures / (failures + len(passed))

    def _clear(self, place: Place) -> None:
        del self._strikes[place], self._struck_s[place]
