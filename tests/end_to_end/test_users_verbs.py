"""Whatever a user does to a running chain, each place gets a leg's files as one directory would hold them.

`GRAPH_SEEDS=0:100 scripts/test tests/end_to_end/test_users_verbs.py` tries more chains.
"""

import pytest

from tests.end_to_end.test_directives import me  # noqa: F401
from tests.support.command import shared_home  # noqa: F401
from tests.support.job_graphs import seeds
from tests.support.users_verbs import User


@pytest.mark.parametrize("seed", seeds(3))
def test_a_user_who_fetches_cancels_reruns_and_removes_legs(me, tmp_path, seed):  # noqa: F811
    User(me, tmp_path, seed).run()
