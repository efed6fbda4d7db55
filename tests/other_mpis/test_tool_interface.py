"""Profilers may leave MPI's tool interface open."""

import pytest

from tests.other_mpis.installations import MPIS


@pytest.mark.parametrize(("name", "arguments"), [("openmpi4", []), ("openmpi5", ["late"])])
def test_a_rank_has_finalized_though_the_tool_interface_is_open(towline, name, arguments):
    MPIS[name].build("tool_interface.c", towline.cwd)
    assert towline("run", "-n", 2, "--", "./model", *arguments).stdout == "sum 1\n"
