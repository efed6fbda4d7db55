"""Ranks that start MPI only after the upgrade load today's C. The job's sums must still have the release's bits."""

import contextlib

import pytest

from tests.other_mpis.installations import MPIS
from tests.other_mpis.test_collectives import RANDOM_CALLS
from tests.support.lab import wait_until
from tests.upgrade.releases import Job, uninstall, write_trace
from towline import lab as labs

# Rank 1 starts its program late, so the job has both kinds of C.
SCRIPT = """
if [ "$OMPI_COMM_WORLD_RANK" = 1 ] && [ -n "$HURRY" ]; then
    until [ -e begun.0 ] && [ -e begun.4 ]; do sleep 0.2; done
    echo HOLD >&2
    until [ -e "$HURRY" ]; do sleep 0.2; done
fi
: > "begun.$OMPI_COMM_WORLD_RANK"
exec ./model 8
"""


@pytest.mark.timeout(900)
@pytest.mark.parametrize("commit", ["7f5d46f", "eda2cb8"])  # the first release had neither Open MPI nor collectives
def test_open_mpi_ranks_with_old_and_new_c_get_the_releases_bits(tmp_path, commit, old, new, hurry):
    up = ["lab", "up", write_trace(tmp_path / "trace.json"), "--shared", hurry.parent]
    MPIS["openmpi4"].build(RANDOM_CALLS, inputs := tmp_path / "inputs", "-DSAME_UNDER_ANY_MPI", "-pthread", "-lm")
    with contextlib.ExitStack() as stack:
        stack.callback(labs.down, new.home)
        old(*up)
        whole = Job(old, inputs, 5, ["sh", "-c", SCRIPT])
        late = Job(old, inputs, 5, whole.command, "--env", f"HURRY={hurry}", "--checkpoint-every", "2s")
        old("wait", whole.id, "--timeout", "190s")
        wait_until(lambda: "HOLD" in old("logs", late.id, "--stderr").stdout, 200, "a cut of the waiting rank")
        old("lab", "down")
        uninstall(old)

        new(*up)
        hurry.touch()
        new("wait", late.id, "--timeout", "190s")
        assert late.status(new)["incarnations"][-1]["resumed_from"]
        expected = new("logs", whole.id).stdout
        assert len(expected.splitlines()) == 8
        assert new("logs", late.id).stdout == expected
