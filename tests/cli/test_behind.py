"""What `status` says of the members that are behind."""

import pytest

from tests.support.members import STOPPED, ensemble, member
from towline.cli import views
from towline.protocol.lags import Lag, lags
from towline.protocol.reasons import in_one_line


def shown(renderable):
    with (console := views.console()).capture() as captured:
        console.print(renderable)
    return [" ".join(line.split()) for line in captured.get().splitlines()]


def test_those_that_stand_still_come_first_and_then_the_furthest_behind():
    assert lags(ensemble()) == [
        Lag("104", 0, None, silent_s=33_900),
        Lag("164", 2400, "outage"),
        Lag("227", 10_800, "queued"),
        Lag("67", 7200, "redone"),
    ]


def test_what_all_members_share_singles_out_none():
    assert lags([member(number, text=None, queued=20_000 + number) for number in range(9)]) == []
    assert lags([member(1, queued=9000), member(2, queued=9000, outage=3000)]) == [Lag("29", 3000, "outage")]


def test_most_members_may_be_behind():
    assert [lag.job for lag in lags([member(number, outage=3000 * (number > 1)) for number in range(5)])] == [
        "29",
        "30",
        "31",
    ]


def test_three_hundred_members_fit_one_screen_and_their_output_cannot_drive_the_terminal():
    lines = shown(views.job_list(ensemble()))
    assert len(lines) < 24 and all(line.isprintable() for line in lines)
    assert "164 137 40m00s 40m00s cut off cut off for 40m00s 40m00s ago: day 812 cfl 0.31" in lines
    assert "mean time lost: 30m36s queued, 5m00s saving, 24s rolled back, 8s cut off" in lines
    assert "39 failed: rank 1 exited with status 2: STOP 2; rank 0 also wrote: no such grid" in lines
    assert any(line.startswith("67 40 2h00m 2h00m rolled back working") and "[red]<img" in line for line in lines)


def test_one_member_has_each_cause():
    lines = shown(views.job_details(member(1, outage=2400)))
    assert "Work done 8h45m of its age of 10h00m; now working for 40m00s" in lines
    assert "Time lost 40m00s cut off, 30m00s queued, 5m00s saving" in lines
    assert "Last output 4s ago: day 812 cfl 0.31" in lines


@pytest.mark.parametrize(
    ("reason", "line"),
    [
        ("held by ann\nmore", "held by ann"),
        ("it failed; its stderr ends:\na\n  b  c\n=====\nSTOP", "it failed: b c / STOP"),
        ("it failed; its stderr ends:\nERROR STOP 1\n#0  0x7f in f\n\tat a.f90:3", "it failed: ERROR STOP 1"),
        (STOPPED, "rank 1 exited with status 2: STOP 2; rank 0 also wrote: no such grid"),
    ],
)
def test_a_reason_in_one_line_keeps_the_error(reason, line):
    assert in_one_line(reason) == line
