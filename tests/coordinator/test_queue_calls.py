"""The calls of jobs' scripts take turns with other work, and none has the leader look at the whole queue."""

import pytest
from msgspec.structs import replace

from tests.support.scene import Scene
from towline.coordinator.state.chains.queue_calls import QueueCalls
from towline.coordinator.state.context import Context
from towline.coordinator.state.core import Coordinator
from towline.coordinator.state.instructions import RecountDataset
from towline.coordinator.state.lifecycle import Lifecycle
from towline.coordinator.state.table import TableWithArchive
from towline.protocol import api, orders
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity
from towline.protocol.jobs import WRITABLE_VARIABLE, Cells, DatasetUse
from towline.protocol.queue_calls import CALLER, SubmitCall, alias_of, pack
from towline.protocol.queue_job import QueueJob


@pytest.fixture
def scene(monkeypatch):
    """Job 1 runs on. The script of job 2 makes the `calls`."""
    scene, report = Scene(replicas=3), Lifecycle.report
    scene.until_checkpoints(scene.submit(steps=5000), 1)
    scene.calls, scene.kernel.sizes = [], {"jobs_per_turn": 10}

    def report_with_calls(self, site, agent, news):
        report(self, site, agent, replace(news, calls=scene.calls) if isinstance(news, orders.Exited) else news)

    monkeypatch.setattr(Lifecycle, "report", report_with_calls)
    return scene


def call(scene, after=CALLER, **fields):
    queue = QueueJob(queue="slurm", alias=alias_of("2", len(scene.calls)), follows={CALLER: "any", after: "ok"})
    spec = replace(scene.users[0].specs[0], queue=queue, name="leg")
    scene.calls.append(pack(SubmitCall(spec=spec, **fields), scene.calls))
    return queue.alias


def run_caller(scene, caller=None):
    caller = caller or scene.submit(steps=3)
    scene.until(lambda: scene.status(caller).state == "completed", step_s=0.5)
    return scene.find_leader(None).state.tables


def test_a_commit_makes_one_large_array_and_the_caller_ends_with_the_last(scene, monkeypatch):
    for _ in range(4):
        call(scene, members=list(range(15)))
    shown, seal = {}, Coordinator.seal

    def seal_and_look(state):
        batch = seal(state)
        if caller := state.tables.jobs.get("2"):
            shown[len(state.tables.jobs) - 2] = state.views.jobs.status(caller).state
        return batch

    monkeypatch.setattr(Coordinator, "seal", seal_and_look)
    run_caller(scene)
    assert list(shown.items())[1:] == [(15, "running"), (30, "running"), (45, "running"), (60, "completed")]


def test_a_new_leader_takes_each_call_that_is_left_once(scene, monkeypatch):
    for _ in range(3):
        call(scene, members=list(range(15)))
    with monkeypatch.context() as paused:
        paused.setattr(QueueCalls, "take_turn", lambda self: setattr(self, "_room_jobs", 10))
        paused.setattr(QueueCalls, "has_calls_due", False)
        caller = scene.submit(steps=3)
        scene.until(lambda: scene.record(caller).calls_taken == 1), scene.wait(3)
        with pytest.raises(Refusal, match="still submitting"):
            scene.ask(api.Remove(ids=[caller]))
        scene.elect(force=True), scene.wait(3)
    assert len(run_caller(scene, caller).jobs) == 2 + 45


def test_a_dependency_is_found_without_a_look_at_other_jobs(scene, monkeypatch):
    alias, followed, looked_at = CALLER, QueueCalls._followed, set()
    for number in range(25):
        alias = call(scene, alias, is_singleton=number == 24)

    def follow_and_count(*arguments):
        with monkeypatch.context() as counting:
            counting.setattr(TableWithArchive, "__getitem__", lambda rows, key: looked_at.add(key) or rows.at_hand(key))
            return followed(*arguments)

    monkeypatch.setattr(QueueCalls, "_followed", follow_and_count)
    caller = scene.submit(steps=100)
    specs = [replace(scene.users[1].specs[0], member=member, needs=[caller]) for member in range(30)]
    others = scene.ask(
        api.Submit(key="queue", specs=specs, uploaded_to="a"), Identity("user", scene.record(caller).user)
    )
    tables, legs = run_caller(scene, caller), [str(job) for job in range(33, 58)]
    assert [tables.specs[leg].needs[1:] for leg in legs] == [[], *([leg] for leg in legs[:-2]), legs[:-1]]
    assert caller in looked_at and looked_at.isdisjoint(others)


def test_a_rerun_of_a_whole_chain_makes_each_leg_once_and_with_its_own_limit(scene):
    call(scene)
    run_caller(scene)
    scene.until(lambda: scene.record("3").outcome)
    request = api.Rerun(key="again", ids=["2", "3"], max_time_s=9999.0)
    assert scene.ask(request, Identity("user", scene.record("2").user)) == ["4"]
    assert run_caller(scene, "4").specs["5"].max_time_s == 9999.0
    assert scene.status("5").submitter == "4"  # though it has the first try's alias


def test_a_cancel_while_a_leg_commits_its_output_ends_the_chain(scene):
    call(scene)
    caller = scene.submit(steps=3)
    scene.until(lambda: scene.record(caller).exit is not None, step_s=0.001)
    scene.ask(api.Cancel(ids=[caller]))
    assert run_caller(scene, caller).jobs["3"].outcome == "cancelled"


@pytest.mark.parametrize("cancel", ["never", "before", "during"])
def test_a_recount_that_never_ends_holds_up_no_cancel_and_a_chain_only_for_a_time(scene, monkeypatch, cancel):
    orders, instruct = [], Context.instruct
    monkeypatch.setattr(
        Context,
        "instruct",
        lambda me, it: orders.append(it) if isinstance(it, RecountDataset) else instruct(me, it),
    )
    call(scene)
    caller, state = scene.submit(steps=3), scene.find_leader(None).state
    spec = state.tables.specs[caller]
    uses = [DatasetUse(name="era", paths=["/era"], root=spec.inputs)]
    state.tables.specs.put(caller, replace(spec, datasets=uses))
    scene.until(lambda: scene.record(caller).exit if cancel == "before" else orders, step_s=0.001)
    if cancel == "never":
        scene.wait(state.context.timing.recount_s - 5)
        assert "3" not in state.tables.jobs
    else:
        scene.ask(api.Cancel(ids=[caller]))
    scene.until(lambda: scene.status(caller).state == "completed" and not state.tables.uploads, limit_s=30, step_s=0.5)
    assert state.tables.specs["3"].datasets == uses
    assert (state.tables.jobs["3"].outcome == "cancelled") == (cancel != "never")


def test_a_job_with_afterany_says_that_it_waits_for_an_end(scene):
    spec = replace(scene.users[0].specs[0], needs=["1"], queue=QueueJob(queue="slurm", follows={"1": "any"}))
    [job] = scene.ask(api.Submit(key="any", specs=[spec], uploaded_to="a"), Identity("user", scene.record("1").user))
    assert scene.status(job).reason == "it waits for job 1 to end"


def test_a_rerun_waits_for_the_new_id_of_a_leg_which_is_left_out(scene):
    call(scene, after="1")
    run_caller(scene)
    user, spec = Identity("user", scene.record("2").user), replace(scene.users[0].specs[0], needs=["3"])
    [job] = scene.ask(api.Submit(key="follower", specs=[spec], uploaded_to="a"), user)
    scene.ask(api.Cancel(ids=["3"]))
    scene.until(lambda: scene.status(job).state == "failed", step_s=0.5)
    assert scene.ask(api.Rerun(key="again", ids=["2", "3", job]), user) == ["5", "6"]
    with pytest.raises(Refusal, match="cannot be removed yet"):
        scene.ask(api.Remove(ids=["3"]))
    scene.elect(force=True), scene.wait(3)
    assert run_caller(scene, "5").specs["6"].needs == ["7"]
    scene.ask(api.Cancel(ids=["7"]))
    scene.until(lambda: scene.status("6").state == "failed", step_s=0.5)
    scene.calls.clear()  # the next try submits nothing
    assert scene.ask(api.Rerun(key="third", ids=["5", "6", "7"]), user) == ["8", "9"]
    scene.until(lambda: scene.status("9").state == "failed", step_s=0.5)


def test_a_reruns_calls_repeat_only_the_jobs_that_were_asked_for_alike(scene):
    def submit(*cases):
        scene.calls.clear()
        for name, case in cases:
            queue = QueueJob(queue="slurm", alias=alias_of("2", len(scene.calls)), follows={CALLER: "any", "1": "ok"})
            spec = replace(
                scene.users[0].specs[0], queue=queue, name=name, env={"CASE": case, "NOW": str(scene.kernel.now_s)}
            )
            scene.calls.append(pack(SubmitCall(spec=spec), scene.calls))

    submit(("work", "a"), ("work", "b"), ("rescue", ""), ("plot", "monday"))
    run_caller(scene)
    submit(("work", "b"), ("work", "b"), ("mean", ""), ("plot", "tuesday"))
    user = Identity("user", scene.record("2").user)
    tables = run_caller(scene, *scene.ask(api.Rerun(key="again", ids=["2"]), user))
    assert [tables.jobs[str(job)].rerun_of for job in range(8, 12)] == [["4"], [], [], ["6"]]
    tables = run_caller(scene, *scene.ask(api.Rerun(key="third", ids=["2"]), user))
    assert [tables.jobs[str(job)].rerun_of for job in range(12, 15)] == [["2", "7"], ["4", "8"], ["9"]]
    submit(("year", "1"), ("year", "2"))
    run_caller(scene, *scene.ask(api.Rerun(key="fourth", ids=["2"]), user))
    submit(("year", "1"), ("year", "2"))  # at a later time
    scene.removed.add("18")
    scene.ask(api.Cancel(ids=["18"])), scene.wait(3), scene.ask(api.Remove(ids=["18"]))
    tables = run_caller(scene, *scene.ask(api.Rerun(key="fifth", ids=["2"]), user))
    assert [tables.jobs[job].rerun_of for job in ("21", "22")] == [[], ["19"]]


def test_a_next_leg_passes_over_a_site_that_has_been_retired(scene):
    scene.users[0].specs[0] = replace(scene.users[0].specs[0], sites=["gone", "b"])
    call(scene)
    tables = run_caller(scene)
    assert tables.specs["3"].sites == ["b"] and "no site" not in scene.status("3").reason


@pytest.mark.parametrize("folders", [{}, {WRITABLE_VARIABLE: "/other"}])
def test_a_next_leg_predates_the_fence_as_its_submitter_does_unless_it_names_other_folders(scene, folders):
    spec = scene.users[0].specs[0]
    scene.users[0].specs[0] = replace(spec, env=spec.env | folders)
    call(scene)
    caller = scene.submit(steps=30)
    scene.find_leader(None).state.tables.meta.fenced_from_job = 3
    tables = run_caller(scene, caller)
    assert tables.jobs["3"].predates_fence(tables.meta) == (not folders)


def test_a_leg_that_asks_for_the_same_keeps_its_callers_cells(scene):
    spec, caller = replace(scene.users[0].specs[0], cells=Cells()), scene.submit(steps=3)
    specs = scene.find_leader(None).state.tables.specs
    specs.put(caller, replace(specs[caller], cells=Cells(most_ranks=[7])))  # as under an earlier deployment.toml
    queue = QueueJob(queue="slurm", alias=alias_of(caller, 0), follows={CALLER: "any"})
    scene.calls.append(pack(SubmitCall(spec=replace(spec, queue=queue, programs=specs[caller].programs)), []))
    assert run_caller(scene, caller).specs["3"].cells.most_ranks == [7]
