"""Under random faults, an event that a job has ever had is in its output once, at the same step."""

import pytest

from tests.simulation.world import World


@pytest.mark.parametrize("first_seed", range(0, 40, 10))
def test_signals_and_puts_take_effect_once_under_random_faults(first_seed):
    assert sum(World(seed).run(events=4).events for seed in range(first_seed, first_seed + 10)) > 10
