import pytest

from towline.coordinator.delivering import problem_of
from towline.store.api import StoreError


@pytest.mark.parametrize("is_of_output", [False, True])
@pytest.mark.parametrize("code", ["lost", "unreachable"])
def test_only_a_round_for_a_running_job_may_have_lost_its_checkpoint_to_newer_ones(code, is_of_output):
    problem = problem_of(StoreError("no copy", code), is_of_output=is_of_output)
    assert "no copy" in problem and ("newer ones" in problem) == (code == "lost" and not is_of_output)
