"""`apply` upgrades the sites that a release's `add-site` has set up."""

import pytest

from tests.support.local_sites import LocalSites


@pytest.mark.timeout(1200)
@pytest.mark.parametrize("commit", ["1d6c495b"])
def test_a_result_and_a_running_jobs_work_outlast_the_upgrade(old, new):
    with LocalSites(old, "ab") as sites:
        for name in "ab":
            old("add-site", name, "--here", "--no-pilot", "--dir", sites.home(name).path)
        sites.start_jobs()
        in_the_way = sites.block_a_delivery()
        work, sites.towline = sites.work_so_far(), new
        assert new("apply").stderr.count(": upgraded") == 2
        in_the_way.unlink()
        sites.finish_jobs(work)
        new("wait", 3)
        assert in_the_way.read_text() == ""
