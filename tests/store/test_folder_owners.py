"""Edits of a site's list of servers are refused, or keep every chunk."""

import errno
import random
import shutil
from pathlib import Path

import boto3
import pytest
from msgspec.structs import replace

from tests.store.steps import assert_readable, write
from tests.store.test_s3 import endpoint  # noqa: F401
from tests.support.stores import Stores
from towline.host import folder_owner
from towline.protocol.base import Refusal
from towline.store.server.daemon import open_store


@pytest.mark.parametrize("seed", range(5))
async def test_a_folder_opens_only_for_the_first_server_that_had_it(tmp_path, seed):
    chance, stores, owners = random.Random(seed), Stores(tmp_path, ("a",), servers=3), {}
    for _ in range(20):
        config = chance.choice(stores.home.deployment.sites["a"].stores)
        name = f"store-{chance.choice('ab')}-{chance.randrange(2)}"
        config.address = f"{name}:7000"
        if owners.setdefault(config.path, name) == name:
            await open_store(stores.home, config, name, suspect=False).close()
            continue
        with pytest.raises(Refusal, match=f"belongs to {owners[config.path]}"):
            open_store(stores.home, config, name, suspect=False)


async def test_a_server_starts_on_a_full_disk_but_cannot_show_that_its_folder_is_its_own(tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError(errno.ENOSPC, "full")

    stores = Stores(tmp_path, ("a",), servers=1)
    monkeypatch.setattr(folder_owner, "replace_file", refuse)
    store = open_store(stores.home, stores.home.deployment.sites["a"].stores[0], "store-a-0", suspect=False)
    await store.close()
    assert not store.owns_folder


async def test_a_renumbered_server_keeps_its_objects_and_its_backup_opens(endpoint, tmp_path):  # noqa: F811
    boto3.resource("s3", endpoint_url=endpoint).create_bucket(Bucket="pool")
    stores = Stores(tmp_path, ("a",), servers=2)
    disk, bucket = listed = stores.home.deployment.sites["a"].stores
    disk.quota_bytes, bucket.s3_url, bucket.s3_endpoint = 1, "s3://pool/towline", endpoint
    async with stores:
        root, chunks = await write(stores.client("a"), "a", sizes=[10, 100_000])
    listed.remove(disk)
    bucket.path = str(shutil.move(stores.path("a", 0), tmp_path / "restored"))
    with pytest.raises(Refusal, match="mv store-a-1 store-a-0"):
        open_store(stores.home, replace(bucket, address=disk.address), "store-a-0", suspect=False)
    async with stores:
        assert await stores.admin().is_whole(root, "a")
        await assert_readable(stores.client("a"), chunks)


@pytest.mark.parametrize("seed", range(3))
async def test_no_two_servers_share_a_folder_in_a_bucket_and_an_empty_path_finds_its_own(endpoint, tmp_path, seed):  # noqa: F811
    boto3.resource("s3", endpoint_url=endpoint).create_bucket(Bucket="pool")
    chance, stores, folders = random.Random(seed), Stores(tmp_path, ("a",), servers=1), {}
    listed = stores.home.deployment.sites["a"].stores
    model = replace(listed.pop(), s3_url="s3://pool/towline", s3_endpoint=endpoint)
    for step, edit in enumerate(["add", "add", "remove", "empty", *chance.choices(["remove", "move", "empty"], k=4)]):
        if edit == "remove" and len(listed) > 1:
            del folders[listed.pop(0).path]
        elif edit == "move":
            chance.choice(listed).address = f"other:{step}"
        elif edit == "empty":
            shutil.rmtree(chance.choice(listed).path)
        if edit == "add" or step > 2:
            listed.append(replace(model, address=f"host:{step}", path=str(tmp_path / f"path-{step}")))
        for index, config in chance.sample(list(enumerate(listed)), len(listed)):
            store = open_store(stores.home, config, name := f"store-a-{index}", suspect=False)
            store.blobs.owner("records")
            await store.close()
            folder = Path(config.path, "store-owner", name).read_text()
            assert folders.setdefault(config.path, folder) == folder
        assert len(set(folders.values())) == len(listed)


def test_the_bucket_that_an_earlier_release_noted_still_binds(tmp_path):
    stores = Stores(tmp_path, ("a",), servers=1)
    stores.path("a", 0).mkdir(parents=True, exist_ok=True)
    (stores.path("a", 0) / "s3_url").write_text("s3://pool/towline")
    for _ in range(2):
        with pytest.raises(Refusal, match="has kept its chunks in s3://pool/towline"):
            open_store(stores.home, stores.home.deployment.sites["a"].stores[0], "store-a-0", suspect=False)
