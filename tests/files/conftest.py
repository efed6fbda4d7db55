import pytest

from tests.files.nodes import running_job


@pytest.fixture
async def job(tmp_path):
    """A test that expects the job to fail takes the reasons out of `job.failures`."""
    async with running_job(tmp_path) as job:
        yield job
    assert job.failures == []
