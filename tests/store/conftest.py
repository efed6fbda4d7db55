import math

import pytest

from tests.support.stores import Stores


@pytest.fixture(autouse=True)
def no_repeats(monkeypatch):
    """On a busy machine a write may be late, and so be stored twice. Many tests here count files or bytes."""
    monkeypatch.setattr("towline.store.streams._LEAST_LATE_S", math.inf)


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
