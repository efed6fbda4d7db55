"""The places that the coordinator gives to a chain's jobs, and what `wait`, `fetch` and `status` make of them."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from towline.cli import views
from towline.coordinator.state.chains.places import place_for, place_of
from towline.coordinator.state.job_states import Queued
from towline.coordinator.state.records import Job
from towline.coordinator.state.tables import Tables
from towline.coordinator.state.timelines import _job_span
from towline.protocol.api import Removed
from towline.protocol.call_status import CallStatus
from towline.protocol.chains import Chains
from towline.protocol.ensembles import by_submission, summarise
from towline.protocol.jobs import ENDED, JobSpec, JobStatus, Stored
from towline.protocol.legs import Legs
from towline.protocol.progress import TimeSpent
from towline.protocol.queue_job import QueueJob
from towline.protocol.stops import Withdrawn


class Jobs(list):
    """Statuses of jobs that were all submitted in one instant. Their places come from the coordinator's own rule."""

    def __init__(self):
        self.context = SimpleNamespace(tables=Tables(), earlier_places={})

    def add(self, name, by=None, state="completed", script="leg.sh", after=(), array=False, is_placed=True, **fields):
        id, tables = str(len(self) + 1), self.context.tables
        queue = QueueJob(queue="slurm", command=script, script=script.encode())
        spec = JobSpec(programs=[], inputs="", name=name, queue=queue, member=fields.get("member"))
        spent = TimeSpent(10, 10, {}, None if state in ENDED else "work")
        usual = {"submission": "1" if not by else by.id + "a" if array else id, "spent": spent}
        usual["snapshot"] = Stored(root=id, sites=[]) if state != "queued" else None
        job = JobStatus(id=id, name=name, state=state, reason=None, ranks=1, incarnations=[], checkpoints=[])
        job = replace(job, **usual | fields)
        if by:
            by.has_submitted, queue.submitter, queue.alias = True, by.id, "1000000001"
            queue.follows = {each.id: "any" for each in (by, *after)}
            queue.chain = place_for(self.context, spec, is_in_array=array) if is_placed else None
            job.call = CallStatus(follows={}, command="", output="", error="", place=queue.chain, submitter=by.id)
        tables.jobs.put(id, Job(id, "ann", 0.0, id, Queued()))
        tables.specs.put(id, spec)
        self.append(job)
        return job

    def rows(self):
        """Name, member, leg and state. `status` and the page must agree on them."""
        legs = Legs(self)
        spans = [span for job in self if (span := _job_span(job, 0, legs)).is_present]
        on_page = [" ".join(str(cell) for cell in (s.name, s.member, s.leg, s.state) if cell) for s in spans]
        with (console := views.console()).capture() as captured:
            console.print(views.job_list(self))
        lines = [line.split() for line in captured.get().splitlines()[1:] if line[0].isdecimal()]
        printed = [
            " ".join(words[1 : next(at for at, word in enumerate(words) if word in views._LOOKS) + 1])
            for words in lines
        ]
        assert sorted(printed) == sorted(on_page)
        return printed

    def ensembles(self):
        legs = Legs(self)
        return [summarise(members, 0, legs) for members in by_submission(legs.firsts) if len(members) > 1]


@pytest.fixture
def jobs():
    return Jobs()


def ids(jobs):
    return [job.id for job in jobs]


def test_a_plot_is_no_leg_and_hides_no_failure(jobs):
    members = [jobs.add("gyre", state=state, member=n) for n, state in enumerate(["completed", "failed"] * 2, 1)]
    for member, state in zip(members, ["completed", "completed", "failed", "running"], strict=True):
        jobs.add("plot", member, state, "plot.sh")
    assert jobs.rows() == ["gyre 1 completed", "gyre 2 failed", "plot 3 failed", "gyre 4 failed", "plot running"]
    [ensemble] = jobs.ensembles()
    assert ensemble.counts == {"completed": 1, "failed": 3} and ensemble.goes_on


def test_a_leg_that_runs_on_after_a_failure_hides_it_not(jobs):
    jobs.add("gyre", jobs.add("gyre", state="failed", member=1), "running")
    assert jobs.rows() == ["gyre 1 1 failed", "gyre 1 2 running"]


def test_legs_under_new_names_beside_plots_make_one_row_and_one_ensemble(jobs):
    legs = [jobs.add("jan", member=n) for n in (1, 2, 3)]
    for name, state in (("feb", "completed"), ("mar", "running")):
        for leg in legs:
            jobs.add("plot", leg, script="plot.sh")
        legs = [jobs.add(name, leg, state) for leg in legs]
    assert jobs.rows() == [f"mar {n} 3 running" for n in (1, 2, 3)]
    assert [(each.counts, each.behind) for each in jobs.ensembles()] == [({"running": 3}, [])]


def test_legs_that_are_queued_ahead_are_numbered_in_their_order(jobs):
    first = jobs.add("y1", member=1)
    second = jobs.add("y2", first)
    third = jobs.add("y3", first, "running", after=[second])
    fourth = jobs.add("y4", second, "queued", after=[third])
    assert jobs.rows() == ["y3 1 3 running"]
    assert ids(Chains(jobs).heirs_of(first)) == ids([first, second, third, fourth])


@pytest.mark.parametrize("state", ["completed", "failed", "running"])
def test_a_side_job_that_submits_another_is_not_the_next_leg(jobs, state):
    first = jobs.add("gyre_1")
    jobs.add("tape", jobs.add("post", first, script="post.sh"), script="tape.sh")
    last = jobs.add("gyre_2", first, state)
    assert ids(Chains(jobs).heirs_of(first)) == [first.id, last.id]


def test_two_jobs_are_not_alike_for_having_no_script_file(jobs):
    post = jobs.add("wrap", jobs.add("gyre"), script="a/wrap")
    jobs.add("wrap", post, script="b/wrap")
    assert jobs.rows() == ["gyre completed"]


def test_a_spin_up_passes_its_files_to_the_job_that_goes_on_and_at_last_to_a_lone_one(jobs):
    first = jobs.add("spin", script="spin.sh")
    jobs.add("plot", first, script="plot.sh")
    run = jobs.add("run", first)
    assert ids(Chains(jobs).heirs_of(first)) == [first.id]
    post = jobs.add("post", again := jobs.add("run", run), script="post.sh")
    assert ids(Chains(jobs).heirs_of(first)) == ids([first, run, again, post])
    assert jobs.rows() == ["run 3 completed"]


def test_replaced_tries_and_spare_jobs_do_not_count(jobs):
    first = jobs.add("gyre", member=1)
    old = jobs.add("gyre", first, "failed")
    after_old = jobs.add("gyre", old, "failed")
    jobs.add("gyre", first, "cancelled", cause=Withdrawn(first.id))
    new = jobs.add("gyre", first, rerun_of=[old.id])
    chains = Chains(jobs)
    assert ids(chains.after(first)) == [new.id] and ids(chains.earlier_tries(new)) == [old.id, after_old.id]
    assert jobs.rows() == ["gyre 1 2 completed"]


def test_a_member_finds_its_own_later_legs_when_those_between_are_forgotten(jobs):
    driver = jobs.add("driver", script="driver.sh")
    legs = firsts = [jobs.add("gyre", driver, array=True, member=n) for n in (1, 2)]
    for state in ("completed", "completed", "running"):
        legs = [jobs.add("gyre", leg, state) for leg in legs]
    del jobs[3:7]
    assert [ids(Chains(jobs).after(first)) for first in firsts] == [[leg.id] for leg in legs]
    assert jobs.rows() == ["driver completed", "gyre 1 4 running", "gyre 2 4 running"]


def test_a_long_chain_of_an_earlier_release_gets_the_places_of_a_new_one():
    places = []
    for is_placed in (True, False):
        leg = (jobs := Jobs()).add("gyre")
        for _ in range(2000):
            jobs.add("plot", leg, script="plot.sh", is_placed=is_placed)
            leg = jobs.add("gyre", leg, is_placed=is_placed)
        places.append([place_of(jobs.context, job.id) for job in reversed(jobs)])
    assert places[0] == places[1] and (places[0][0].first, places[0][0].number) == ("1", 2001)


def test_a_members_time_is_that_of_all_its_legs_and_no_second_counts_twice(jobs):
    firsts = [jobs.add("gyre", member=n, spent=TimeSpent(100, 60, {"outage": 40})) for n in (1, 2)]
    for first in firsts:  # each was queued 10 s after its first leg, and is held
        spent = TimeSpent(150, 30, {"needs": 92, "held": 28}, "held", 28)
        held = jobs.add("gyre", first, "queued", submitted_at=10.0, spent=spent, held=True)
    assert jobs.ensembles()[0].lost_s == {"outage": 40, "needs": 2, "held": 28}
    shown = _job_span(held, 0, Legs(jobs)).spent
    assert (shown.age_s, shown.work_s, shown.now) == (160, 90, "held")


def test_a_removed_job_reads_as_it_ended_whatever_else_its_record_has():
    job = Removed(name="gyre", state="completed", exit_status=0, submitter="1", kin=[(3, 4)]).status("2")
    assert (job.id, job.name, job.state, job.exit_status, job.snapshot) == ("2", "gyre", "completed", 0, None)
