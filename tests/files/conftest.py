import os

import pytest

from tests.files.nodes import running_job
from towline.pilot.files import workspace
from towline.pilot.files.coherence import exchange
from towline.pilot.files.cuts import layout
from towline.pilot.files.replica import audit, deferred


@pytest.fixture(autouse="TOWLINE_AS_IF_LARGE" in os.environ)
def as_if_large(monkeypatch):
    """A job of few nodes and files then defers files and watches directories. The variable does so for all tests."""
    monkeypatch.setattr(exchange, "MOST_EAGER_NODES", 1)
    monkeypatch.setattr(workspace, "MOST_EAGER_NODES", 1)
    monkeypatch.setattr(workspace, "_FEW_FILES", 0)
    monkeypatch.setattr(layout, "MOST_LAID_AT_START", 0)
    monkeypatch.setattr(deferred, "_LISTING_S", 0.02)
    monkeypatch.setattr(audit, "_WATCH_FROM_FILES", 0)


@pytest.fixture
async def job(tmp_path):
    """A test that expects the job to fail takes the reasons out of `job.failures`."""
    async with running_job(tmp_path) as job:
        yield job
    assert job.failures == []
