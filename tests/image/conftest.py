import pytest

from tests.image.node import Job


@pytest.fixture
async def job(tmp_path):
    job = Job(tmp_path)
    yield job
    await job.close()
