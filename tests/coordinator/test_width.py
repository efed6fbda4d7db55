"""The widest job, and what its launch costs to send."""

import msgspec
import pytest

from towline.coordinator.state.admission import check_specs
from towline.embedded import describe_local
from towline.protocol.base import Endpoint, Refusal
from towline.protocol.jobs import JobSpec, Program
from towline.protocol.orders import Assignment, in_ranges


def test_a_job_is_refused_just_past_either_limit(tmp_path):
    deployment = describe_local(tmp_path, ["small", "large"], slots_per_node=8).deployment
    deployment.sites["large"].slots_per_node = 64

    def check(ranks, **options):
        program = Program(ranks=ranks, argv=["a"], executable="a")
        check_specs([JobSpec(programs=[program], inputs="0" * 64, **options)], deployment)

    for ranks, options, refusal in (
        (32_768, {}, "at most 32,768 ranks"),
        (8192, {"sites": ["small"]}, "at most 1,024 nodes. This one needs 8,193 cores"),
        (1024, {"cores_per_rank": 64}, "at most 1,024 nodes"),
    ):
        check(ranks, **options)
        with pytest.raises(Refusal, match=refusal):
            check(ranks + 1, **options)


def test_ranks_travel_as_ranges_and_are_still_read_one_by_one():
    ranks = [*range(20_000, 20_256), 7, 5, 6]
    sent = msgspec.msgpack.encode(Assignment(pilot="p", node=0, endpoint=Endpoint("a", ""), held=in_ranges(ranks)))
    earlier = msgspec.msgpack.encode(msgspec.msgpack.decode(sent) | {"ranks": ranks})
    assert [msgspec.msgpack.decode(each, type=Assignment).ranks for each in (sent, earlier)] == [ranks] * 2
    assert len(sent) < len(ranks)
