"""Dates and default layouts of the queue's commands."""

import pytest

from towline.batch.dates import date_text, read_local_time
from towline.batch.reports import row_of, sacct, squeue
from towline.protocol.base import Refusal
from towline.protocol.jobs import JobSpec, Program

NOW = 1799532000  # 2027-01-09T22:00:00 UTC, which is a Sunday at half past three in India


@pytest.mark.parametrize(
    ("pattern", "days", "text"),
    [
        ("", 0, "2027-01-10T03:30:00"),
        ("standard", 0, "2027-01-10T03:30:00"),
        ("%s %%s %Z", 0, f"{NOW} %s IST"),
        ("relative", 0, "03:30:00"),
        ("relative", -1, "Ystday 03:30"),
        ("relative", 1, "Tomorr 03:30"),
        ("relative", 2, "Tue 03:30"),
        ("relative", 7, "17 Jan 03:30"),
        ("relative", 366, "11 Jan 2028"),
    ],
)
def test_a_date_is_in_the_callers_zone_and_format(pattern, days, text):
    at, now = (read_local_time(f"{each} +0530 IST") for each in (NOW + days * 86400, NOW))
    assert date_text(at, now, {"SLURM_TIME_FORMAT": pattern}) == text


def test_variables_give_the_layout_and_the_filters_that_a_call_leaves_open():
    spec = JobSpec(programs=[Program(ranks=1, argv=["a"], executable="a")], inputs="", name="gyre")
    rows, env = [row_of(spec, "7", "ada", 0.0, NOW)], {"SQUEUE_FORMAT": "%j %b", "SACCT_FORMAT": "JobName"}
    assert squeue(["-h"], env, rows)[0] == "gyre N/A\n"
    assert squeue(["-h", "-O", "JobId:0"], env, rows)[0] == "7\n"
    assert squeue(["-h"], {"SQUEUE_STATES": "PD"}, rows)[0] == ""
    assert sacct(["-nP"], env, rows)[0] == "gyre\n"
    with pytest.raises(Refusal, match="field b"):
        squeue(["-o", "%b"], env, rows)
