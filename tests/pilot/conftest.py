import pytest

from tests.support.rig import Rig


@pytest.fixture
async def rig(tmp_path):
    async with Rig(tmp_path) as rig:
        yield rig


@pytest.fixture
async def two_sites(tmp_path):
    async with Rig(tmp_path, ("a", "b")) as rig:
        yield rig
