import pytest

from tests.support.traces import random_trace
from towline.scheduler.state import State
from towline.sim.simulate import simulate


@pytest.mark.parametrize("seed", range(1000, 1030))
def test_every_member_ends_rightly_and_the_books_balance(seed, monkeypatch):
    """The model rejects too large or too long a request, and the books hold the count of requests to its limit."""
    whys = set()
    release = State.release
    monkeypatch.setattr(State, "release", lambda state, pilot, why: whys.add(why) or release(state, pilot, why))
    assert simulate(random_trace(seed, most_members=10)).ended_wrongly == []
    assert "it would exceed the site's node_limit" not in whys  # a site that enforces its limit is never doubted
