import asyncio
import io
import os
import shutil
import threading

import boto3
import msgspec
import pytest
from botocore.awsrequest import AWSResponse
from moto.s3.models import s3_backends
from moto.server import ThreadedMotoServer
from urllib3 import HTTPResponse

from tests.store.steps import assert_readable, keeping, write
from tests.support.stores import Stores
from towline import deploy
from towline.admin import at_site, requests
from towline.host.home import Home
from towline.host.tasks import Tasks
from towline.protocol.base import Refusal
from towline.protocol.jobs import Stored
from towline.protocol.store import RecordsId
from towline.protocol.transfers import Urgency
from towline.store.admin import StoreAdmin
from towline.store.api import StoreError, digest_of
from towline.store.server.chunk_store import ChunkStore
from towline.store.server.daemon import open_store
from towline.store.server.own_packs import OwnPacks
from towline.store.server.reconcile import reconcile
from towline.store.server.s3 import S3Blobs


@pytest.fixture
def endpoint(monkeypatch, tmp_path):
    settings = {"ACCESS_KEY_ID": "test", "SECRET_ACCESS_KEY": "test", "DEFAULT_REGION": "us-east-1"}
    settings |= {"EC2_METADATA_DISABLED": "true", "CONFIG_FILE": str(tmp_path / "none")}
    for key, value in settings.items():
        monkeypatch.setenv(f"AWS_{key}", value)
    monkeypatch.setenv("NO_PROXY", "127.0.0.1")
    server = ThreadedMotoServer("127.0.0.1", 0, verbose=False)
    server.start()
    yield f"http://127.0.0.1:{server.get_host_and_port()[1]}"
    server.stop()
    s3_backends.reset()  # the buckets belong to this process, and not to the server


async def test_the_bucket_alone_holds_a_sites_data(endpoint, tmp_path):
    bucket = boto3.resource("s3", endpoint_url=endpoint).create_bucket(Bucket="pool")
    bucket.put_object(Key="towline/unrelated", Body=b"")
    stores = Stores(tmp_path)
    for config in stores.home.deployment.sites["b"].stores:
        config.s3_url, config.s3_endpoint = "s3://pool/towline", endpoint
    async with stores:
        admin = stores.admin()
        root, chunks = await write(stores.client("a"), "a")
        await admin.make_durable(root, "b", ["a"])
        keep = keeping([Stored(root=root, sites=["a", "b"])])
        largest, second = sorted(bucket.objects.all(), key=lambda item: -item.size)[:2]
        largest.put(Body=b"overwritten")
        second.delete()
        assert (await admin.collect("b", keep)).incomplete == [root]
        await admin.make_durable(root, "b", ["a"])
        await admin.collect("b", keep)
        for index in (0, 1):
            stores.kill("a", index)
            stores.kill("b", index)
            shutil.rmtree(stores.path("b", index))
            await stores.start("b", index)
        stored_bytes = (await admin.usage("b")).stored_bytes
        assert stored_bytes == sum(item.size for item in bucket.objects.all())
        assert stored_bytes < sum(map(len, chunks.values())) + (64 << 10), "nothing but tables is stored twice"
        assert await admin.is_whole(root, "b")
        await assert_readable(stores.client("b"), chunks)
        await admin.collect("b", keeping())
        assert [item.key for item in bucket.objects.all()] == ["towline/unrelated"]


@pytest.mark.parametrize("edited", [None, "s3://pool/other"])
async def test_a_server_does_not_leave_its_bucket_behind(endpoint, tmp_path, edited):
    boto3.resource("s3", endpoint_url=endpoint).create_bucket(Bucket="pool")
    stores = Stores(tmp_path, ("a",), servers=1)
    [config] = stores.home.deployment.sites["a"].stores
    config.s3_url, config.s3_endpoint = "s3://pool/towline", endpoint
    async with stores:
        _, chunks = await write(stores.client("a"), "a", sizes=[10, 100_000])
        stores.kill("a", 0)
        config.s3_url = edited
        with pytest.raises(Refusal, match="has kept its chunks in s3://pool/towline"):
            open_store(stores.home, config, "store-a-0", suspect=False)
        config.s3_url = "s3://pool/towline/"
        stores.home.save(stores.home.deployment)
        await stores.start("a", 0)
        await assert_readable(stores.client("a"), chunks)

        stores.kill("a", 0)
        (folder := stores.path("a", 0) / "chunks").mkdir()  # as after an earlier release has let it switch
        with pytest.raises(Refusal, match=f"under an earlier release, move {folder} away"):
            open_store(stores.home, config, "store-a-0", suspect=False)
        folder.rmdir()
        await stores.start("a", 0)
        await assert_readable(stores.client("a"), chunks)


@pytest.mark.parametrize("then", ["the server is replaced", "the edit is undone"])
async def test_a_bucket_is_refused_on_a_used_path_and_both_remedies_keep_the_data(endpoint, tmp_path, then):
    boto3.resource("s3", endpoint_url=endpoint).create_bucket(Bucket="pool")
    async with Stores(tmp_path, servers=1) as stores:
        root, chunks = await write(stores.client("b"), "b", sizes=[0, 10, 100_000, 1 << 20] + [50] * 40)
        await stores.admin().make_durable(root, "a", ["b"])
        stores.kill("b", 0)
        [config] = stores.home.deployment.sites["b"].stores
        config.s3_url, config.s3_endpoint = "s3://pool/towline", endpoint
        with pytest.raises(Refusal, match="has been used without one"):
            open_store(stores.home, config, "store-b-0", suspect=False)
        if then == "the edit is undone":
            config.s3_url = None
        else:
            shutil.rmtree(stores.path("b", 0))
        stores.home.save(stores.home.deployment)
        await stores.start("b", 0)
        if then == "the server is replaced":
            await stores.admin().make_durable(root, "b", ["a"])
        stores.kill("a", 0)
        assert await stores.admin().is_whole(root, "b")
        await assert_readable(stores.client("b"), chunks)


async def test_a_second_deployment_with_the_same_url_is_refused_and_collects_nothing(endpoint, tmp_path):
    boto3.resource("s3", endpoint_url=endpoint).create_bucket(Bucket="twice")

    def deployment(name):
        stores = Stores(tmp_path / name, ("a",), servers=1)
        (config,) = stores.home.deployment.sites["a"].stores
        config.s3_url, config.s3_endpoint = "s3://twice/towline", endpoint
        return stores

    def admin(stores, records_id):
        return stores.closing(StoreAdmin(stores.network("coordinator", "a"), 1, lambda: 0, lambda: records_id))

    async with deployment("first") as first, deployment("second") as second:
        stranger = admin(second, RecordsId())
        await stranger.usage("a")
        await admin(first, RecordsId("first", is_lasting=True)).usage("a")
        _, chunks = await write(first.client("a"), "a")
        with pytest.raises(StoreError, match="`s3_url` holds another deployment's data"):
            await stranger.collect("a", keeping())
        assert (usage := await stranger.usage("a")).foreign_id == "first" and usage.is_stranger
        await assert_readable(first.client("a"), chunks)


async def test_a_copy_to_a_bucket_is_a_few_objects(endpoint, tmp_path):
    bucket = boto3.resource("s3", endpoint_url=endpoint).create_bucket(Bucket="packs")
    stores = Stores(tmp_path, servers=1, lease_s=30)
    config = stores.home.deployment.sites["b"].stores[0]
    config.s3_url, config.s3_endpoint = "s3://packs/towline", endpoint
    async with stores:
        root, chunks = await write(stores.client("a"), "a", sizes=[0, 1 << 20, 130_000, 140_000, 900] * 10)
        await stores.admin().make_durable(root, "b", ["a"], urgency=Urgency.PERIODIC)
        assert len(list(bucket.objects.all())) == 3  # the two manifests, and one pack
        stores.kill("a", 0)
        await assert_readable(stores.client("b"), chunks)


def test_an_empty_chunk_is_gone_with_its_pack(endpoint):
    boto3.resource("s3", endpoint_url=endpoint).create_bucket(Bucket="empty")
    with pytest.raises(FileNotFoundError):
        S3Blobs("s3://empty/towline", endpoint, "store-a-0").read(f"p-0.0.0-ab/0.pack@0+0:{digest_of(b'')}")


async def test_a_collection_asks_nothing_of_a_bucket_for_each_chunk(endpoint, tmp_path):
    boto3.resource("s3", endpoint_url=endpoint).create_bucket(Bucket="pool")
    blobs, requests = S3Blobs("s3://pool/towline", endpoint, "store-a-0"), []
    blobs._s3.meta.events.register("before-send", lambda request, **_: requests.append(request))
    chunks = {digest_of(data): data for data in map(os.urandom, [100] * 20)}
    for digest, data in chunks.items():  # as if its index had been lost
        blobs.write(digest, data)
    assert not any("x-amz-trailer" in each.headers or "x-amz-checksum-crc32" in each.headers for each in requests)
    store = ChunkStore(tmp_path, blobs, None)
    requests.clear()
    await reconcile(store, verify=False)
    assert len(requests) == 1
    await reconcile(store)  # which hashes each adopted chunk, once
    requests.clear()
    await reconcile(store)
    assert len(await store.table.places(list(chunks))) == len(chunks) and len(requests) == 1
    await store.close()


def page(status, body, **headers):
    def answer(request):
        raw = HTTPResponse(io.BytesIO(body), preload_content=False)
        return AWSResponse(request.url, status, {"content-length": str(len(body)), **headers}, raw)

    return answer


def ignore_range(request):
    request.headers.pop("Range", None)


def expired(request):
    raise RuntimeError("Credentials were refreshed, but the refreshed credentials are still expired.")


FRONTS = {
    "a bare 404": page(404, b"404 page not found"),
    "a page": page(200, b"<html>Down<br>for maintenance</html>"),
    "a well-formed page with an ETag": page(200, b"<html><p>Down for maintenance</p></html>", etag='"5f-1a"'),
    "no ranges": ignore_range,
    "expired credentials": expired,
}


@pytest.mark.parametrize("fault", FRONTS)
async def test_what_answers_in_the_place_of_s3_is_never_believed(endpoint, tmp_path, fault):
    boto3.resource("s3", endpoint_url=endpoint).create_bucket(Bucket="front")
    blobs, faults = S3Blobs(f"s3://front/{tmp_path.name}", endpoint, "store-a-0"), []
    blobs._s3.meta.events.register("before-send", lambda request, **_: faults[0](request) if faults else None)
    store = ChunkStore(tmp_path, blobs, None)
    packed, alone = ({digest_of(data): data for data in map(os.urandom, [size] * 2)} for size in (200_000, 100))
    await OwnPacks(store, Tasks()).write(packed, None)
    await store.write(alone, None)
    await reconcile(store)
    chunks = packed | alone
    faults.append(FRONTS[fault])
    found = await store.read(list(chunks))
    assert all(digest in found or store.doubt(digest) for digest in chunks) and found.keys().isdisjoint(packed)
    if fault != "no ranges":
        for call in (reconcile(store), store.write({digest_of(b"new"): b"new"}, None)):
            with pytest.raises(StoreError, match="S3: "):
                await call
    faults.clear()
    assert await store.read(list(chunks)) == chunks
    await store.close()


@pytest.mark.parametrize("fault", ["full", "silent"])
async def test_a_bucket_that_takes_no_writes_is_reported_until_it_does(endpoint, tmp_path, fault):
    boto3.resource("s3", endpoint_url=endpoint).create_bucket(Bucket="refusing")
    blobs, is_well = S3Blobs(f"s3://refusing/{fault}", endpoint, "store-a-0"), threading.Event()
    refuse = page(403, b"<Error><Code>QuotaExceeded</Code><Message>full</Message></Error>")

    def front(request, **_):
        if fault == "silent":
            is_well.wait(120)
        return None if is_well.is_set() else refuse(request)

    async def until_trouble(is_expected):
        async with asyncio.timeout(90):
            while True:
                [trouble] = await asyncio.gather(store.medium.require_writable(tasks, 0.1), return_exceptions=True)
                if bool(trouble) == is_expected:
                    return trouble
                await asyncio.sleep(0.1)

    blobs._s3.meta.events.register("before-send", front)
    store, tasks = ChunkStore(tmp_path, blobs, None), Tasks()
    writing = asyncio.gather(store.write({digest_of(b"cut"): b"cut"}, None), return_exceptions=True)
    trouble = await until_trouble(True)
    assert "cannot write" in str(trouble) and (trouble.code == "full") == (fault == "full")
    is_well.set()
    await until_trouble(False)
    await writing
    await tasks.close()
    await store.close()


async def test_a_chunk_that_is_claimed_afresh_is_read_from_the_bucket(endpoint, tmp_path):
    boto3.resource("s3", endpoint_url=endpoint).create_bucket(Bucket="afresh")
    store, methods = ChunkStore(tmp_path, S3Blobs("s3://afresh/towline", endpoint, "store-a-0"), None), []
    await store.write({digest_of(b"output"): b"output"}, None)
    store.blobs._s3.meta.events.register("before-send", lambda request, **_: methods.append(request.method))
    for afresh in (False, True):
        assert await store.claim([digest_of(b"output")], None, 0.0, afresh=afresh)
        assert ("GET" in methods) == afresh
    await store.close()


async def test_an_output_that_is_copied_to_a_bucket_is_read_back_from_there(endpoint, tmp_path, caplog):
    boto3.resource("s3", endpoint_url=endpoint).create_bucket(Bucket="output")
    stores = Stores(tmp_path)
    caplog.set_level("INFO", logger="werkzeug")  # the mock's list of requests
    for config in stores.home.deployment.sites["b"].stores:
        config.s3_url, config.s3_endpoint = "s3://output/towline", endpoint
    async with stores:
        root, chunks = await write(stores.client("a"), "a", sizes=[5000] * 4)
        await stores.admin().make_durable(root, "b", ["a"], afresh=True)
        reads = "".join(line for line in caplog.messages if "GET /output/towline/" in line)
    assert [digest for digest in chunks if digest not in reads] == []


def test_apply_refuses_a_new_bucket_that_cannot_be_listed(endpoint, tmp_path, monkeypatch):
    def inspect(url):
        store.s3_url, store.s3_endpoint = url, endpoint
        files = {home.file.name: msgspec.toml.encode(home.deployment)}
        at_site._Site("a").answer(requests.Inspect(hosts=[], files=files))

    deploy.initialise(home := Home(tmp_path / "home"), [deploy.SitePlan("a", "local", "127.0.0.1")])
    monkeypatch.setenv("TOWLINE_HOME", str(home.path))
    monkeypatch.setattr(at_site.inspecting, "_any_listens", lambda _: False)
    bucket = boto3.resource("s3", endpoint_url=endpoint).create_bucket(Bucket="pool")
    store = home.deployment.sites["a"].stores[0]
    inspect("s3://pool/towline")
    assert not list(bucket.objects.all())
    with pytest.raises(Refusal, match=r"s3://polo/towline.*NoSuchBucket.*Nothing has been changed"):
        inspect("s3://polo/towline")
    home.save(home.deployment)
    inspect("s3://polo/towline")  # a bucket that is in use does not hold up other edits
