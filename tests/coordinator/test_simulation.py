"""Random faults over the real daemons. `test_broken_simulated_builds.py` shows that the checker would notice."""

import os
import re
import subprocess
import sys

import pytest


def simulate(*arguments, **environment):
    """Through the command, so that it replays a seed that fails here."""
    env = {name: value for name, value in os.environ.items() if name != "PYTHONHASHSEED"} | environment
    command = [sys.executable, "-m", "tests.simulation", *map(str, arguments)]
    result = subprocess.run(command, env=env, capture_output=True, text=True, timeout=600)
    assert result.returncode == 0, result.stdout[-2000:] + result.stderr[-2000:]
    return result.stdout


@pytest.mark.parametrize("first", range(0, 200, 20))
def test_no_seed_breaks_a_promise(first):
    assert simulate("--first", first, "--seeds", 20).startswith("20 passed")


@pytest.mark.parametrize("first", [200, 220])
def test_no_seed_breaks_a_promise_while_nodes_carry_the_copies(first):
    result = simulate("--first", first, "--seeds", 20, "--carry")
    assert result.startswith("20 passed") and re.search(r" [1-9][0-9,]* carried_packs", result)


@pytest.mark.parametrize("first", [240, 250])
def test_no_seed_breaks_a_promise_at_wide_sites_with_slow_servers(first):
    result = simulate("--first", first, "--seeds", 10, "--wide")
    assert result.startswith("10 passed") and re.search(r" [1-9][0-9,]* broken_off_writes", result)


@pytest.mark.parametrize("seed", [5, 7, 12])
def test_a_seed_replays_exactly_in_another_process(seed):
    story = simulate("--replay", seed)
    assert simulate("--replay", seed, PYTHONMALLOC="malloc") == story  # which moves every object
    assert "FAULT" in story and "all ranks run" in story
    steps = int(story.rpartition("Summary(steps=")[2].partition(",")[0])
    assert f"1 passed, {steps:,} steps" in simulate("--first", seed, "--seeds", 1)


@pytest.mark.parametrize("seed", [6, 35, 37])
def test_a_lost_store_host_in_a_storm_costs_no_member_more_than_is_allowed(seed):
    assert "0 of 1 seeds failed" in simulate("--one-fault", "--first", seed, "--seeds", 1)
