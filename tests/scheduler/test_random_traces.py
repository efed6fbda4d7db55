import pytest

from tests.support.traces import random_trace
from towline.sim.simulate import simulate


@pytest.mark.parametrize("seed", range(1000, 1030))
def test_every_member_ends_rightly_and_the_books_balance(seed):
    assert simulate(random_trace(seed, most_members=10)).ended_wrongly == []
