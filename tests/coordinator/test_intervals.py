"""The intervals that follow from `lease_s` and `patience_s`."""

import itertools

import pytest

from towline.protocol import intervals
from towline.protocol.deployment import Timing


def test_their_order_holds_for_any_timing():
    for lease_s, patience_s in itertools.product([1e-3, 0.3, 1.0, 7.0, 20.0, 3600.0, float("inf")], repeat=2):
        timing = Timing(lease_s=lease_s, patience_s=patience_s)
        assert 0 < timing.agent_renewal_s < timing.lease_s / 4


def test_an_interval_that_is_out_of_order_is_noticed(monkeypatch):
    monkeypatch.setattr(intervals.Intervals, "early_launch_life_s", intervals._leases(per=2), raising=False)
    with pytest.raises(AssertionError):
        Timing()
