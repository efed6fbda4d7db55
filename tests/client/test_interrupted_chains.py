"""A directory whose `run` died, or whose records an earlier release wrote."""

import pytest

from tests.client.played import played, shell
from tests.client.test_marks import fetch, status_of


@pytest.mark.parametrize("had", [[1], []])
async def test_a_later_legs_fetch_removes_what_only_a_checkpoint_of_an_earlier_one_had(top, had):
    first = await played(top, "touch namelist", "mkdir tmp; echo 1 | tee part tmp/a edited", name="1 1.0 in")
    second = await played(top, "", "touch whole", name="2 2.0 other")
    await fetch(first, status=status_of(first, "running"), part={"is_interim": True}, mirrors=True, follows=True)
    shell(first.directory, "echo mine > edited")
    second.inputs.had = had
    await fetch(second, status=status_of(second, at=2.0))
    left = {"namelist", "edited", "whole", *["part", "tmp"] * (not had)}
    assert {each.name for each in first.directory.iterdir()} == left
