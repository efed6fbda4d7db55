"""Intel's bfloat16 numbers arrive whole, or the job fails with the remedy."""

import pytest

from tests.other_mpis.installations import MPIS


@pytest.mark.parametrize("way", ["sendrecv", "irecv", "pack", "struct", "alltoallw"])
def test_a_call_that_would_lose_half_fails_the_job(towline, way):
    MPIS["intel"].build("bfloat16.c", towline.cwd)
    refused = towline("run", "-n", 2, "--", "./model", way, status=1)
    assert refused.stdout == "" and "MPIX_C_BF16" in refused.stderr


def test_a_broadcast_arrives_whole(towline):
    MPIS["intel"].build("bfloat16.c", towline.cwd)
    assert towline("run", "-n", 2, "--", "./model", "bcast").stdout == "8\n"
