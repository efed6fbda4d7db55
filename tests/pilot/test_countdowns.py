"""An alarm that is set again and again is told from a watchdog that will yet end the wait."""

import pytest

from towline.pilot.node.watch.progress import Countdown


@pytest.mark.parametrize(
    ("due_s", "only_ticks"),
    [(range(1, 9999), True), (range(100, 9999, 100), True), ([5000], False), ([40, 80, 5000], False)],
)
def test_only_an_alarm_that_keeps_coming_is_no_time_limit(due_s, only_ticks):
    countdown = Countdown(0)
    looks = ((at_s, next(each for each in due_s if each > at_s) - at_s) for at_s in range(0, 900, 31))
    assert any(countdown.only_ticks(*look) for look in looks) == only_ticks
