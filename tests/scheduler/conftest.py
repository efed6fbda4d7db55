import pytest

from tests.support.scheduling import CheckedScheduler
from towline.sim import simulate


@pytest.fixture(autouse=True)
def check_invariants_in_simulations(monkeypatch):
    monkeypatch.setitem(simulate.POLICIES, "towline", CheckedScheduler)
