"""Short versions of the campaigns that `benchmarks/faults.py` runs at length."""

import time
from types import SimpleNamespace

import pytest

from tests.promises import campaign
from tests.promises.checker import judge
from tests.promises.record import Record, wait_for
from tests.promises.stage import staged
from tests.promises.workload import Shape


def test_random_faults_under_load_break_no_promise(tmp_path):
    at_stake = ["processes restored", "early launches", "cuts that mostly named earlier chunks"]
    record = campaign.random_faults(tmp_path, seed=1, faults=30, users=3, at_stake=at_stake)
    assert judge(record) == []
    counts = campaign.tally(record)
    assert counts["jobs completed"] > 5 and counts["checkpoint audited on disk"]
    assert [name for name in at_stake if not counts[name]] == []


def test_steered_jobs_keep_their_work_through_faults_under_a_quota(tmp_path):
    record = campaign.steered_faults(tmp_path, seed=2, faults=5)
    assert judge(record) == []
    assert campaign.tally(record)["requests to checkpoint"] + campaign.tally(record)["requests to hold"]


def test_coupled_jobs_keep_their_signals_links_and_timers_through_faults(tmp_path, monkeypatch):
    (elsewhere := tmp_path / "elsewhere").mkdir()
    monkeypatch.setenv("SCRATCH", str(elsewhere))  # which the static program is handed, and never opens
    record = campaign.coupled_faults(tmp_path, seed=2, faults=4, wide=False)
    assert judge(record) == []
    assert campaign.tally(record)["requests to cat"] and campaign.tally(record)["jobs of two programs"]


def test_a_model_that_no_two_runs_repeat_gives_one_true_run_through_edits_of_the_deployment(tmp_path):
    record = campaign.drifting_faults(tmp_path, seed=1, faults=12, users=2)
    assert judge(record) == []
    assert (
        campaign.tally(record)["processes restored"] and campaign.tally(record)["directories fetched into repeatedly"]
    )

    first, *others = record.all("fetched")
    last = next(each for each in reversed(others) if each.job != first.job)  # a job can be fetched twice
    first.drawn, first.orders["order.drawn.0"] = last.drawn, last.orders["order.drawn.0"]
    assert "what it printed and wrote is not what one run drew" in [breach.text for breach in judge(record)]


def test_files_are_delivered_once_and_from_counted_work_through_faults(tmp_path):
    record = campaign.delivering_faults(tmp_path, seed=1, faults=8)
    assert judge(record) == []
    counts = campaign.tally(record)
    assert counts["files replaced"] and counts["dropped files refused by name"] and counts["processes restored"]

    seen = next(each for each in record.all("arrived") if each.file.startswith("order.seen."))
    record.all("arrived", seen.job).extend([seen, SimpleNamespace(file=seen.file, digest="of another life")])
    found = " ".join(breach.text for breach in judge(record))
    assert "more than once" in found and "rolled back" in found


def test_every_member_outlives_a_small_storm(tmp_path):
    record = campaign.storm(
        tmp_path, seed=1, foreseen=False, pilots=8, first_limit_s=20.0, spread_s=6.0, checkpoint_every="5s"
    )
    assert judge(record) == []
    counts = campaign.tally(record)
    assert counts["jobs completed"] == len(record.all("submitting")) and counts["processes restored"]


def test_the_loss_of_any_daemon_restarts_no_job(tmp_path):
    record = campaign.lose_each_daemon(tmp_path, spanning=True, kinds=["kill"])
    assert judge(record) == []
    assert len(record.notes("job").processes) == 7


def test_checkpoints_go_on_without_a_server_that_alone_holds_part_of_a_cut(tmp_path):
    shape = Shape(ranks=3, seed=1, steps=10**6, ballast_kb=2048, sites=("pool",), checkpoint_every="1s")
    with staged(tmp_path, [], coordinators=1, agents=1) as stage:
        users = stage.users
        users.submit("job", shape)
        stage.await_checkpoints("job", 1)
        for site in ("kestrel", "marlin"):
            for index in (0, 1):
                stage.lab.fault("freeze", daemon=f"store-{site}-{index}", duration_s=4.0)
        time.sleep(3.0)
        stage.lab.fault("kill", daemon="store-pool-1")
        stage.await_checkpoints("job", len(users.statuses["job"].checkpoints) + 3)
        users.cancel("job")
        stage.come_to_rest([users.start(users.collect, "job")], campaign.REST_WITHIN_S)
    assert judge(Record(tmp_path)) == []


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_a_job_ends_without_a_server_that_alone_holds_part_of_its_output(tmp_path, fault):
    shape = Shape(ranks=3, seed=1, steps=60, sites=("pool",))
    with staged(tmp_path, [shape], agents=1) as stage:
        task = stage.users.start(stage.users.run, "job", shape)
        assert stage.await_messages("job", shape.ranks)
        for site in ("kestrel", "marlin"):
            stage.lab.fault("storage_full", site=site, duration_s=20.0)
        assert wait_for(lambda: "output" in (stage.users.statuses["job"].reason or ""), 120.0)
        time.sleep(2.0)  # for its own site to confirm its copy
        stage.lab.fault(fault, daemon="store-pool-1")
        task.result(campaign.REST_WITHIN_S)
        stage.come_to_rest([task], campaign.REST_WITHIN_S)
    assert judge(Record(tmp_path)) == []
