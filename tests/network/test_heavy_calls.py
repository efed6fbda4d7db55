"""One-sided calls and large collectives on a provider, through cuts and moves."""

import random

import pytest

from tests.network import campaign


@pytest.mark.parametrize("command", [["one_sided", 28], ["collectives", 12]], ids=lambda command: command[0])
async def test_they_print_what_they_print_on_one_node(tmp_path, programs, on_loopback, command):
    name, *arguments = command
    counts = await campaign.compare_job(tmp_path, [programs / name, *arguments], campaign.NETWORKS, random.Random(1))
    assert counts["cuts"] > counts["cuts on tcp"]
