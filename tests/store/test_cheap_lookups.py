"""How many reads and statements a server spends on small chunks, and on questions about chunks that it lacks."""

import errno
import math
import os
import random

import pytest

from tests.store.steps import CUT
from tests.store.test_disk_errors import opened
from towline.host.tasks import Tasks
from towline.store.api import digest_of
from towline.store.pack import place_in_name
from towline.store.server import chunk_table, presence
from towline.store.server.blobs import Row
from towline.store.server.own_packs import OwnPacks


def made(count, most_bytes, seed=0):
    draw = random.Random(seed)
    return {digest_of(data): data for data in (draw.randbytes(draw.randrange(9, most_bytes)) for _ in range(count))}


@pytest.fixture
async def store(tmp_path):
    yield (store := await opened(tmp_path))
    await store.close()


@pytest.fixture
async def packed(store):
    await OwnPacks(store, Tasks()).write(chunks := made(300, 100_000), CUT)
    assert all(row.pack for row in store.table.rows(list(chunks)))
    return chunks


async def test_neighbours_in_a_pack_are_read_together_and_only_once(store, packed, monkeypatch):
    sizes, read_part = [], store.blobs.read_part
    monkeypatch.setattr(store.blobs, "read_part", lambda *at, **how: sizes.append(at[2]) or read_part(*at, **how))
    for _ in range(2):
        assert await store.sizes(list(packed), 600.0) == {digest: len(data) for digest, data in packed.items()}
    assert len(sizes) < 20 and 1 <= sum(sizes) / sum(map(len, packed.values())) < 1.02


@pytest.mark.parametrize("harm", ["a wrong byte", "a bad block"])
async def test_harm_to_one_chunk_costs_none_of_its_neighbours(store, packed, monkeypatch, harm):
    place, read_part = place_in_name(store.table.rows([list(packed)[150]])[0].blob), store.blobs.read_part

    def read_or_fail(name, offset, size_bytes, **how):
        if offset <= place.offset < offset + size_bytes:
            raise OSError(errno.EIO, "Input/output error")
        return read_part(name, offset, size_bytes, **how)

    if harm == "a bad block":
        monkeypatch.setattr(store.blobs, "read_part", read_or_fail)
    else:
        path = store.path / "chunks" / place.pack
        status = path.stat()
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes([packed[place.digest][0] ^ 1]), place.offset)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert (await store.sizes(list(packed), 600.0)).keys() == packed.keys() - {place.digest}
    assert bool(store.doubt(place.digest)) == (harm == "a bad block")


async def test_a_shared_read_that_gave_wrong_bytes_drops_nothing(store, packed, monkeypatch):
    read_part = store.blobs.read_part

    def garble_runs(name, offset, size_bytes, **how):
        return bytes(size_bytes) if size_bytes > 100_000 else read_part(name, offset, size_bytes, **how)

    monkeypatch.setattr(store.blobs, "read_part", garble_runs)
    assert (await store.sizes(list(packed), 600.0)).keys() == packed.keys()


async def test_many_rows_take_few_statements_and_each_chunk_gets_one_row(store):
    rows = [Row(digest, len(data), None, None, data) for digest, data in made(1000, 20).items()]
    assert await store.table.add(rows[:400], None, None) == []
    statements = set()  # each firing of a trigger repeats its statement
    store.index._writer.set_trace_callback(statements.add)
    assert await store.table.add([*rows[300:], rows[-1]], CUT, None) == [*rows[300:400], rows[-1]]
    assert len(statements) < 20 and store.index.chunk_count == 1000
    assert await store.table.hold([rows[5].digest, "0" * 64, rows[0].digest], CUT) == [rows[5].digest, rows[0].digest]
    assert store.index.query("SELECT count(*) FROM held") == [(703,)]


async def test_only_a_hint_about_absent_chunks_is_answered_without_the_index(store, monkeypatch):
    queries, query = [], store.index.query
    await store.write(old := made(50, 20), None)
    await store.table.presence.load(store.index.chunk_count, store.table.keys_after)
    await store.write(new := made(50, 20, seed=1), None)
    monkeypatch.setattr(store.index, "query", lambda *what, **how: queries.append(what) or query(*what, **how))
    absent = list(made(200, 20, seed=2))
    assert await store.glance(absent) == {} and not queries
    assert await store.claim(absent, None, math.inf) == {} and queries
    assert (await store.glance([*absent, *old, *new, "no hash"])).keys() == old.keys() | new.keys()


async def test_a_filter_misses_no_chunk_that_came_while_it_was_loaded_and_is_due_again_when_full(store, monkeypatch):
    monkeypatch.setattr(chunk_table, "KEYS_PER_PAGE", 16)
    monkeypatch.setattr(presence, "_LEAST_BITS", 8)
    known, chunks, late = store.table.presence, made(100, 20), list(made(10, 20, seed=1).items())
    await store.write(chunks, None)

    async def page_and_write(after):
        page = await store.table.keys_after(after)
        chunks.update(one := dict([late.pop()]))
        await store.write(one, None)
        return page

    absent = list(made(1000, 20, seed=2))
    assert known.is_due and known.possible(absent) == absent
    await known.load(store.index.chunk_count, page_and_write)
    assert not known.is_due and known.possible(list(chunks)) == list(chunks) and len(known.possible(absent)) < 10
    await store.write(made(200, 20, seed=3), None)
    assert known.is_due
