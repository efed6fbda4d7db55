"""Where an upload goes when sites are full, and what it says that it lacks."""

import os
from types import SimpleNamespace

from tests.support.stores import Stores
from towline.client.datasets import store_files, survey_dataset
from towline.client.sending import upload_to_any_site
from towline.protocol.api import UploadPlan
from towline.protocol.store import Hold
from towline.store.api import StoreError
from towline.store.client import StoreClient
from towline.store.writer import SiteWriter


async def test_it_asks_no_room_for_what_a_site_holds_already(tmp_path):
    shared, new, asked = os.urandom(900_000), os.urandom(200_000), []

    async def store(writer):
        if isinstance(writer, SiteWriter) and not asked:
            raise StoreError("its quota is used up", "full")
        await writer.put(shared)
        await writer.put(new)

    async def call(request, _):
        asked.append(request.lacking_bytes)
        return plan

    async with Stores(tmp_path, servers=1) as stores:
        client = stores.client("a")
        await (writer := client.writer("a", Hold.of_upload("earlier"))).put(shared)
        await writer.sync()
        session = SimpleNamespace(store=client, network=stores, leader=SimpleNamespace(call=call))
        plan = UploadPlan(hold="upload", sites=["a", "b"])
        plan.free_bytes, plan.stored_bytes = dict.fromkeys("ab", 0), dict.fromkeys("ab", 10**7)
        await upload_to_any_site(session, plan, store, "it")
    assert asked == [{"a": 200_000, "b": 1_100_000}]


async def test_a_datasets_file_goes_to_other_sites_if_its_holders_store_has_no_room(tmp_path):
    (era := tmp_path / "era").mkdir()
    (era / "winds").write_bytes(os.urandom(5_000_000))
    stores = Stores(tmp_path / "home", ("a", "b", "c"), servers=1)
    stores.home.deployment.datasets["era"] = {"a": str(era)}
    stores.home.deployment.sites["a"].stores[0].quota_bytes = 1_000_000
    async with stores:
        client = stores.closing(StoreClient(network := stores.network("admin")))
        dataset = await survey_dataset(client, network.deployment, "era", None)
        plan = UploadPlan(hold="upload", sites=["a", "b", "c"])
        chunks = await store_files(SimpleNamespace(store=client, network=network), dataset, plan, None)
        assert sum([len(await client.reader(["b"]).get(chunk)) for chunk in chunks]) >= 5_000_000
