"""The stand-ins list the jobs that theirs have submitted, whatever the coordinator's clock says."""

import time

import pytest
from msgspec.structs import replace

from tests.client.test_workflow_queue import World
from tests.support.call_statuses import called_as


class Chains(World):
    def jobs(self, ids=(), after=None, unended=False, **_):
        later = [id for id in self.statuses if after and not unended and int(id) > int(after)]
        return super().jobs(ids or later)


@pytest.mark.parametrize(("ahead_at_first_s", "end"), [(6000, ""), (6000, "-E now-100"), (0, ""), (0, "-E now")])
def test_sacct_lists_a_leg_that_the_coordinator_dates_in_the_future(tmp_path, ahead_at_first_s, end):
    world, began_at = Chains(tmp_path), time.time() - 300
    first, ledger = world.add("completed"), world.queue.ledger
    first.submitted_at = began_at + ahead_at_first_s
    ledger.save(replace(ledger.get("1"), submitted_at=began_at, made_at=first.submitted_at))
    call = replace(called_as("1000001001")["call"], follows={})
    world.statuses["2"] = replace(first, id="2", alias="2", state="failed", call=call, submitted_at=began_at + 6010)
    for _ in range(2):
        assert world(f"sacct -nPX -o State -S now-1day {end}") == "COMPLETED FAILED"
    assert world.returned == ["1", "2"]
