"""A program that spawns all the time gives the same output through the loss of its pilots."""

import pytest

from tests.end_to_end.test_outside_programs import assert_spanned_and_resumed
from tests.support.scenario import compile_into

ROUNDS = 150


@pytest.mark.parametrize("lab", [{"node_limit": 1, "slots_per_node": 1}], indirect=True)
def test_every_worker_answers_and_prints_once(lab, submit, tmp_path):
    job = submit(2, compile_into(tmp_path / "in", "mpicc.mpich", "farm.c"))
    job.suffer(lab.kill, lab.preempt, lab.expire)
    status, stdout, _ = job.finish(tmp_path / "out")
    sums = [f"sum {3 * number + 3}" for number in range(ROUNDS)]
    workers = [f"worker {number}" for home in range(2) for number in range(home, ROUNDS, 2)]
    assert stdout.splitlines() == sums + workers
    assert_spanned_and_resumed(status)
