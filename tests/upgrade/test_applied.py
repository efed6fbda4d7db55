"""`apply` upgrades the sites that a release's `add-site` has set up."""

import pytest

from tests.support.lab import wait_until
from tests.support.local_sites import LocalSites
from towline.host import supervisor


@pytest.mark.timeout(1200)
@pytest.mark.parametrize("commit", ["1d6c495b", "deaa6be6", "27477069"])
def test_a_result_and_a_running_jobs_work_outlast_the_upgrade_though_a_site_is_down(old, new):
    with LocalSites(old, "abc") as sites:
        for name in "abc":
            old("add-site", name, "--here", "--no-pilot", "--dir", sites.home(name).path)
        sites.start_jobs("a", "b")
        in_the_way = sites.block_a_delivery()
        old("submit", "-n", 1, "--site", "c", "--", "sleep", "1h")
        wait_until(lambda: sites.job(4)["state"] == "running", 200)
        supervisor.stop(sites.home("c"))
        work, sites.towline = sites.work_so_far(), new
        assert new("apply").stderr.count(": upgraded") == 3
        wait_until(lambda: sites.job(4)["state"] == "running", 200)
        new("cancel", 4)
        in_the_way.unlink()
        sites.finish_jobs(work)
        new("wait", 3)
        assert in_the_way.read_text() == ""
