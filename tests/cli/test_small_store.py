"""An output that a site cannot hold."""

import json

from tests.support.lab import wait_until
from towline.embedded import describe_local
from towline.protocol.deployment import Timing


def test_a_copy_that_cannot_fit_is_not_begun_and_is_made_once_it_fits(towline):
    home = describe_local(towline.home, "ab", timing=Timing(lease_s=8, patience_s=16))
    small = home.deployment.sites["b"]
    small.provider, small.agents, small.stores[0].quota_bytes = None, [], 50 << 20
    home.save(home.deployment)
    towline("up")

    def stored_mb():
        return (
            next(each for each in json.loads(towline("sites", "--json").stdout) if each["name"] == "b")["stored_bytes"]
            >> 20
        )

    def submit():
        towline("submit", "-n", 1, "--", "sh", "-c", "head -c 30M /dev/urandom > out")

    submit()
    towline("wait", 1)
    wait_until(lambda: stored_mb() >= 30)
    submit()
    reason = wait_until(lambda: (text := towline("why", 2).stdout) and "not yet durable" in text and text)
    assert "the store at b is too full for its copy, which needs 31 MB" in reason
    assert stored_mb() < 40
    towline("run", "-n", 1, "--", "true")
    towline("remove", 1)
    towline("wait", 2)
