"""What `status` and the web page say about members that are behind."""

from types import SimpleNamespace

from tests.known_issues.runner import known_issue
from towline.protocol.lags import lags


def member(job, work_s):
    spent = SimpleNamespace(work_s=work_s, lost_s={}, now="work", now_for_s=work_s)
    return SimpleNamespace(id=job, state="running", spent=spent, last_output=None)


@known_issue("quiet-member-is-listed-as-silent")
def test_the_first_to_start_of_members_that_never_print_is_not_silent():
    return not any(lag.silent_s for lag in lags([member("1", 3600.0), member("2", 10.0), member("3", 10.0)]))
