"""What a real pilot is billed for when no daemon sees it end."""

import json
import os
import signal
import time

from tests.support.lab import wait_until
from towline.embedded import describe_local
from towline.host.sightings import Sightings
from towline.host.supervisor import running_pid
from towline.protocol.deployment import Timing

LEASE_S = 4.0


def test_a_pilot_that_outlives_all_daemons_is_billed_until_it_ended(towline):
    home = describe_local(towline.home, timing=Timing(lease_s=LEASE_S))
    home.deployment.sites["local"].budget_slot_hours = 1000
    home.save(home.deployment)
    towline("up")
    towline("run", "-n", 1, "true")
    os.kill(running_pid(home), signal.SIGKILL)
    lived_until_at = time.time() + 3 * LEASE_S
    ages_s = Sightings(home, "local").newest_ages_s
    wait_until(lambda: any(time.time() - age_s > lived_until_at for age_s in ages_s().values()))
    towline("down")
    towline("up")

    def ends_at():
        return [each["ended_at"] for each in json.loads(towline("pilots", "--all", "--json").stdout)]

    wait_until(lambda: all(ends_at()))
    assert max(ends_at()) > lived_until_at - 1
