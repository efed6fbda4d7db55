import sys

import pytest

from tests.support import soft_roce


@pytest.mark.timeout(soft_roce.LIMIT_S + 60)
@pytest.mark.skipif(bool(soft_roce.why_unavailable()), reason=soft_roce.why_unavailable())
def test_real_verbs_through_a_cut_a_move_to_tcp_and_a_stale_sender():
    as_a_user = "setpriv", "--bounding-set", "-ipc_lock"
    status, output = soft_roce.run_in_guest([*as_a_user, sys.executable, "-m", "tests.network.on_verbs"])
    assert status == 0 and "outlived a stale sender" in output, output
