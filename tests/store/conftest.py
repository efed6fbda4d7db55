import pytest

from tests.support.stores import Stores


@pytest.fixture
async def stores(tmp_path):
    async with Stores(tmp_path) as stores:
        yield stores
        for kind, site, index in stores.processes:
            assert kind != "store" or "Traceback" not in stores.log(site, index), stores.log(site, index)


@pytest.fixture
async def site(tmp_path):
    async with Stores(tmp_path, ["a"]) as stores:
        yield stores
