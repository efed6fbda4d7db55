"""`hold --all` and `release --all`."""

import json


def test_all_means_the_jobs_that_have_not_ended(towline):
    towline("submit", "-n", 1, "false")
    towline("wait", 1, status=1)
    towline("hold", "--all")
    for _ in range(2):
        towline("submit", "-n", 1, "sleep", 999)
    for command, expected in (("hold", [False, True, True]), ("release", [False] * 3)):
        towline(command, "--all")
        assert [job["held"] for job in json.loads(towline("status", "1-3", "--json").stdout)] == expected
        for words in ([], [2, "--all"]):
            assert "either the jobs' ids or --all" in towline(command, *words, status=2).stderr
    towline("cancel", 2, 3)
