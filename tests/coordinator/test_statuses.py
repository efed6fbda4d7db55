"""A promise is shown once it is replicated, even while a newer one is not, and any number of jobs can be listed."""

import asyncio
from types import SimpleNamespace

from tests.simulation.users import User, Wish
from tests.support.scene import Scene
from towline.client.names import all_jobs
from towline.coordinator.state import committed_statuses
from towline.coordinator.state.committed_statuses import CommittedStatuses
from towline.coordinator.state.instructions import Batch
from towline.coordinator.state.tables import Tables
from towline.coordinator.state.turns import at_once
from towline.protocol.deployment import Timing
from towline.protocol.jobs import JobStatus


def test_a_slow_witness_does_not_keep_a_job_at_a_status_from_before_a_request():
    context = SimpleNamespace(now_s=0.0, tables=Tables(), changed_in={})
    context.timing = Timing()
    statuses = CommittedStatuses(context, None)
    for revision, (promised, saving) in enumerate([("1", False), ("1", False), ("", True), ("1", True)], 1):
        status = JobStatus(
            id="1", state="running", reason=None, ranks=1, incarnations=[], checkpoints=[], saving=saving
        )
        statuses.publish(Batch({}, revision, [], revision, {"1": status}, promised_jobs=list(promised)))
        statuses.release(1)
    assert statuses.release(2) == ["1"] and at_once(statuses.statuses(["1"]))[0].saving and statuses.withholds("1")


def test_all_jobs_are_listed_a_page_at_a_time(monkeypatch):
    monkeypatch.setattr(committed_statuses, "PAGE_BYTES", 1000)
    scene = Scene()
    scene.users.append(user := User(scene, "ada", [Wish(1, 3)] * 12))
    scene.until(lambda: user.jobs)
    pages = []

    async def call(request, _):
        pages.append(scene.ask(request))
        return pages[-1]

    session = SimpleNamespace(leader=SimpleNamespace(call=call))
    assert [job.id for job in asyncio.run(all_jobs(session))] == user.jobs
    assert 1 < max(map(len, pages)) < 6
