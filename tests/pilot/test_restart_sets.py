"""Which rests of a program are taken for the end of a restart set."""

import random
from datetime import datetime, timedelta

import pytest

from towline.pilot.restart_sets import LONGEST_REST_S, RestartSets

WHOLE, TORN = True, False


def accepted(cycle, set_up=(), rounds=12):
    """`cycle` gives, for a round, each write as (name, size, the rest after it, whether the set is then whole)."""
    sets, now_s, verdicts = RestartSets(), 0.0, []
    for name in set_up:
        sets.note(name, 10, now_s)
    now_s += 1.0
    for number in range(1, rounds + 1):
        for name, size_bytes, rest_s, whole in cycle(number):
            sets.note(name, size_bytes, now_s)
            now_s += rest_s
            if rest_s >= 0.05 and sets.doubt(now_s) is None:
                verdicts.append(whole)
    return verdicts


def pair(first, second, rest_s, compute_s):
    return lambda n: [(first.format(n * 10), 10, rest_s, TORN), (second.format(n * 10), 10, compute_s, WHOLE)]


@pytest.mark.parametrize(("rest_s", "compute_s"), [(0.2, 5), (1, 1), (3, 1), (2, 0.2), (25, 600)])
@pytest.mark.parametrize(
    "names", [("ocean", "ice"), ("restart.0", "restart.1"), ("r.{}.0", "r.{}.1"), ("{}/ocean", "{}/ice")]
)
def test_a_rest_within_a_set_is_passed_over(names, rest_s, compute_s):
    verdicts = accepted(pair(*names, rest_s, compute_s), set_up=["grid"])
    assert all(verdicts) and (len(verdicts) >= 10 or rest_s > 2 * compute_s)  # else there is no telling


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("name", ["restart.{rank}", "restart.{step}.{rank}"])
def test_a_rank_that_lags_now_and_then_is_waited_for(name, seed):
    draw = random.Random(seed)

    def cycle(n):
        ranks, lag_s = draw.sample(range(3), 3), draw.choice([0.01, 1.0]) if n > 1 else 0.01
        writes = zip(ranks, [0.01, lag_s, 1.5], [TORN, TORN, WHOLE], strict=True)
        return [(name.format(step=10 * n, rank=rank), 10, rest_s, whole) for rank, rest_s, whole in writes]

    verdicts = accepted(cycle, rounds=30)
    assert all(verdicts) and len(verdicts) >= 10


def test_text_files_whose_sizes_vary_are_not_taken_for_pieces():
    draw = random.Random(1)

    def cycle(n):
        writes = zip(range(7), [0.001] * 5 + [0.4, 0.6], strict=True)
        return [(f"restart.{rank}", draw.randint(11, 15), rest_s, rank == 6) for rank, rest_s in writes]

    verdicts = accepted(cycle, rounds=30)
    assert all(verdicts) and len(verdicts) >= 28


def test_history_files_at_every_step_do_not_hide_the_set():
    def cycle(n):
        steps = [(f"history.{n * 10 + step}", 10, 0.2, WHOLE) for step in range(10)]
        return steps + pair("ocean", "ice", 1, 0.2)(n)

    verdicts = accepted(cycle)
    assert all(verdicts) and len(verdicts) >= 100


def test_a_file_that_is_written_in_pieces_must_regain_its_size():
    verdicts = accepted(lambda n: [("restart", 100, 1, TORN), ("restart", 200, 1, WHOLE)])
    assert all(verdicts) and len(verdicts) == 11


@pytest.mark.parametrize(
    ("cycle", "set_up", "least"),
    [
        (lambda n: [("restart", 100 + n % 3, 1, WHOLE)], [], 11),
        (lambda n: [(f"restart.{n}", 10, 1, WHOLE)], [], 9),
        (lambda n: [("restart." + "AB"[n % 2], 10, 1, WHOLE)], [], 5),
        (lambda n: [("restart." + "AB"[n % 2], 10, 3600, WHOLE)], [], 12),
        (lambda n: [("restart." + chr(96 + n), 10, 1, WHOLE)], [], 4),
        (lambda n: [("restart", 10, 0.01, TORN), (f"history.{n}0", 10, 1, WHOLE)], ["history.00"], 11),
        (lambda n: [(f"r.{n}.{rank}", 10, rank // 63, rank == 63) for rank in range(64)], [], 8),
    ],
)
def test_usual_programs_are_cut(cycle, set_up, least):
    verdicts = accepted(cycle, set_up=set_up)
    assert all(verdicts) and len(verdicts) >= least


def test_files_that_are_named_by_date_are_cut():
    def cycle(n):
        return [(f"restart_{datetime(2020, 12, 20) + timedelta(hours=6 * n):%F_%T}", 10, 1, WHOLE)]

    assert len(accepted(cycle, rounds=120)) >= 60


def test_a_first_set_counts_after_a_long_silence():
    sets = RestartSets()
    sets.note("restart", 10, 5.0)
    assert sets.doubt(6.0) == "restart"
    assert sets.doubt(6.0 + LONGEST_REST_S) is None


@pytest.mark.parametrize("first", ["restart.0", "restart.1"])
def test_the_order_of_first_writes_that_came_together_is_no_evidence(first):
    def cycle(number):
        if number == 1:
            return [(first, 10, 0.01, TORN), (({"restart.0", "restart.1"} - {first}).pop(), 10, 1.5, WHOLE)]
        return [("restart.0", 10, 0.25, TORN), ("restart.1", 10, 1.75, WHOLE)]

    verdicts = accepted(cycle)
    assert all(verdicts) and len(verdicts) >= 10
