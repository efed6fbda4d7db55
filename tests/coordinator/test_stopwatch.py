"""The stopwatch counts only time in which its state was seen to hold."""

from types import SimpleNamespace

from towline.coordinator.state.context import Stopwatch


def looks(method, seen):
    context = SimpleNamespace(now_s=0.0, timing=SimpleNamespace(lease_s=20.0))
    watch, totals = Stopwatch(context), []
    for context.now_s, holds in seen:
        totals.append(getattr(watch, method)(holds=holds))
    return totals


def test_time_outside_the_state_is_left_out():
    assert looks("look", [(0, True), (3, False), (10, True), (11, True)]) == [0, 3, 3, 4]


def test_a_long_gap_between_looks_counts_as_one_lease():
    assert looks("look", [(0, True), (500, True), (501, True)]) == [0, 20, 21]


def test_a_break_starts_an_unbroken_time_again():
    assert looks("unbroken", [(0, True), (3, True), (4, False), (10, True), (11, True)]) == [0, 3, 0, 0, 1]
