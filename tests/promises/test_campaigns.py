"""Short versions of the campaigns that `benchmarks/faults.py` runs at length."""

from tests.promises import campaign
from tests.promises.checker import judge


def test_random_faults_under_load_break_no_promise(tmp_path):
    record = campaign.random_faults(tmp_path, seed=1, faults=30, users=3)
    assert judge(record) == []
    counts = campaign.tally(record)
    assert counts["jobs completed"] > 5 and counts["processes restored"] and counts["checkpoint audited on disk"]


def test_every_member_outlives_a_small_storm(tmp_path):
    record = campaign.storm(tmp_path, seed=1, pilots=8, first_limit_s=20.0, spread_s=6.0)
    assert judge(record) == []
    counts = campaign.tally(record)
    assert counts["jobs completed"] == len(record.all("submitting")) and counts["processes restored"]


def test_the_loss_of_any_daemon_restarts_no_job(tmp_path):
    record = campaign.lose_each_daemon(tmp_path, kinds=["kill"])
    assert judge(record) == []
    assert len(record.notes("job").processes) == 7
