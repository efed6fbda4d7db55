"""How scripts name jobs."""

import pytest

from towline.protocol.queue_calls import alias_of, first_member_behind, first_members_id
from towline.protocol.queue_ids import parse_id, split_ids

ARRAY = {"7": 1, "8": 2, "9": 3, "10": 5}  # each job's member


@pytest.mark.parametrize(
    ("words", "jobs"),
    [
        ("7 7_* 7[] 7[].server", "7 8 9 10"),
        ("7_1 7[1] 1000007000 1000007000.batch", "7"),
        ("8 8.0 7_2 7_2.batch 7[2].server", "8"),
        ("7_[2-3,5] 7_[2-999999999%4]", "8 9 10"),
        ("7_[1-5:2]", "7 9 10"),
        ("7_4 8_2 6 7x last 1000007001", ""),
    ],
)
def test_each_form_names_the_same_members(words, jobs):
    for id in map(parse_id, split_ids(words.replace(" ", ","))):
        assert [job for job, member in ARRAY.items() if id.names(job, "7", member)] == jobs.split()


def test_no_call_has_the_id_of_a_first_member():
    assert first_member_behind(first_members_id("7")) == "7"
    assert not any(first_member_behind(alias_of("7", call)) for call in range(999))
