"""Deleting the chunks that lie in the index needs room for SQLite's log, of which a full disk has little."""

import os

import pytest

from tests.store.steps import failure
from tests.store.test_ownership import opened
from towline.store.api import StoreError, digest_of


async def filled(path, log_bytes, on_refusal=lambda store, rows: None):
    """Its small chunks are older than its large one, and no commit can delete more than `log_bytes` of them."""
    store, refusals = await opened(path), []
    for sizes in ([100_000] * 60, [1 << 20]):
        await store.write({digest_of(data): data for data in map(os.urandom, sizes)}, None)
    delete = store.table.delete

    async def delete_few(rows, *args, **options):
        if sum(row.size for row in rows if row.blob is None) > log_bytes:
            refusals.append(on_refusal(store, rows))
            raise StoreError("its disk is full", "full")
        return await delete(rows, *args, **options)

    store.table.delete = delete_few
    return store, refusals


@pytest.mark.parametrize("log_bytes", [2 << 20, 150_000])
async def test_everything_is_freed_and_the_least_ballast_is_never_overdrawn(tmp_path, log_bytes):
    store, refusals = await filled(tmp_path, log_bytes)
    await store.collector.sweep(store.collector.begin(), [])
    assert (store.index.chunk_count, bool(refusals)) == (0, log_bytes < 2 << 20)
    await store.close()


async def test_files_are_freed_even_if_no_small_chunk_can_be(tmp_path):
    store, _ = await filled(tmp_path, 0)
    assert (await failure(store.collector.sweep(store.collector.begin(), []))).code == "full"
    assert store.index.chunk_count == 60
    del store.table.delete
    await store.collector.sweep(store.collector.begin(), [])
    assert store.index.chunk_count == 0
    await store.close()


async def test_a_chunk_that_is_used_after_a_refused_commit_stays(tmp_path):
    def use_one(store, rows):
        store.collector.touch([rows[-1].digest], None)
        return rows[-1].digest

    store, used = await filled(tmp_path, 400_000, use_one)
    await store.collector.sweep(store.collector.begin(), [])
    assert len(await store.read(used)) == len(used) == store.index.chunk_count > 0
    await store.close()
