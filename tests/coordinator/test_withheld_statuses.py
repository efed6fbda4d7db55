"""A promise is shown once it is replicated, even while a newer one is not."""

from types import SimpleNamespace

from towline.coordinator.state.committed_statuses import CommittedStatuses
from towline.coordinator.state.instructions import Batch
from towline.protocol.jobs import JobStatus


def test_a_slow_witness_does_not_keep_a_job_at_a_status_from_before_a_request():
    context = SimpleNamespace(now_s=0.0, tables=SimpleNamespace(jobs={}), changed_in={})
    context.timing = SimpleNamespace(lease_s=20.0)
    statuses = CommittedStatuses(context, None)
    for revision, (promised, saving) in enumerate([("1", False), ("1", False), ("", True), ("1", True)], 1):
        status = JobStatus(
            id="1", state="running", reason=None, ranks=1, incarnations=[], checkpoints=[], saving=saving
        )
        statuses.publish(Batch({}, revision, [], revision, {"1": status}, promised_jobs=list(promised)))
        statuses.release(1)
    assert statuses.release(2) == ["1"] and statuses.statuses(["1"])[0].saving and statuses.withholds("1")
