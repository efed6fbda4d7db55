"""Seeded properties of the parts that need no process."""

import asyncio
import itertools
import random
import shutil
import threading
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import pytest

from towline.pilot.files.cuts.parts import decode_part, join
from towline.pilot.files.replica.disk import read_at
from towline.pilot.files.replica.rows import rows_of
from towline.pilot.files.replica.spans import END, Spans
from towline.pilot.files.tracing.unobserved import reads_by_itself
from towline.store.api import StoreError
from towline.store.paged.tree import Pages
from towline.store.tree import check_tree


@pytest.mark.parametrize("seed", range(20))
def test_spans_behave_like_a_value_for_each_byte(seed, monkeypatch):
    monkeypatch.setattr("towline.pilot.files.replica.spans._BLOCK_SPANS", 1 + seed % 5)
    rng, spans, plain = random.Random(seed), Spans(), [None] * 60
    for _ in range(300):
        start, end, value = *sorted(rng.choices(range(61), k=2)), rng.choice([None, 1, 2])
        end = min(end, start + rng.choice([2, 5, 60]))
        spans.clear(start, end) if value is None else spans.set(start, end, value)
        plain[start:end] = [value] * (end - start)
        found = spans.within()
        assert {at: v for a, b, v in found for at in range(a, b)} == {at: v for at, v in enumerate(plain) if v}
        assert all((one[1], one[2]) != (two[0], two[2]) for one, two in itertools.pairwise(found))
        low, high = spans.gap_at(at := rng.randrange(60))
        assert (low <= at < high) == (plain[at] is None) and not any(plain[low:high])
        assert spans.first_within(at) == next(iter(spans.within(at, 60)), None)


@pytest.mark.parametrize("seed", range(20))
def test_so_do_spans_whose_rows_are_put_off(seed, monkeypatch):
    for name, value in {"_BLOCK_SPANS": 1 + seed % 5, "_FEW_ROWS": seed % 3, "_MOST_PUT_OFF": 20 + 10 * seed}.items():
        monkeypatch.setattr(f"towline.pilot.files.replica.spans.{name}", value)
    rng, spans, plain, copies = random.Random(seed), Spans(), [None] * 200, []
    for _ in range(300):
        starts, value = rng.choices(range(200), k=rng.choice([1, 1, 3, 30])), rng.choice([None, None, 1, 2])
        ranges = [(start, min(start + rng.choice([1, 2, 5, 5, 90]), 200)) for start in starts]
        rows = rows_of(itertools.chain(*ranges))
        if len(ranges) == 1:
            spans.clear(*ranges[0]) if value is None else spans.set(*ranges[0], value)
        else:
            spans.clear_rows(rows) if value is None else spans.set_rows(rows, value)
        for start, end in ranges:
            plain[start:end] = [value] * (end - start)
        assert bool(spans) == any(plain)
        copies.append((spans if rng.random() < 0.1 else spans.copy(), plain[:]))
        if copies[-1][0] is spans:
            for each, expected in copies:
                found = each.within(low := rng.choice([0, 50]), rng.choice([200, END]))
                assert {at: v for a, b, v in found for at in range(a, b)} == {
                    at: v for at, v in enumerate(expected) if v and at >= low
                }
                assert all((one[1], one[2]) != (two[0], two[2]) for one, two in itertools.pairwise(found))
            copies.clear()


async def test_a_transfer_in_a_thread_outlives_its_callers_descriptor(tmp_path):
    (tmp_path / "f").write_bytes(data := random.Random(1).randbytes(1 << 20))
    loop, begin, into = asyncio.get_running_loop(), threading.Event(), memoryview(bytearray(len(data)))
    loop.set_default_executor(threads := ThreadPoolExecutor(1))
    threads.submit(begin.wait)
    with (tmp_path / "f").open() as file:
        reading = asyncio.create_task(read_at(file.fileno(), into, 0))
        await asyncio.sleep(0)
    with open("/dev/zero"):  # it gets the same number
        begin.set()
        await reading
    assert into == data


def damaged(data, rng):
    data = bytearray(data)
    for _ in range(rng.choice([1, 1, 2, 8])):
        at = rng.randrange(len(data) or 1)
        data[at : at + rng.choice([0, 1, 1, 9])] = rng.randbytes(rng.choice([0, 1, 1, 9]))
    return bytes(data)


@pytest.fixture
async def payloads(job):
    a, b = await job.start(2)
    await a.shell("mkdir d; echo one > d/f; ln d/f hard; ln -s d soft")
    await b.shell("echo two >> d/f")
    return [await job.store.get_manifest(part) for part in (await job.cut())[1:]]


async def test_a_damaged_part_is_refused_or_still_a_valid_tree(payloads):
    rng, refused = random.Random(1), 0
    for _ in range(3000):
        try:
            check_tree(entry for _, entry in Pages(join([damaged(payloads[0], rng), payloads[1]]), {}).listing())
        except StoreError:
            refused += 1
    assert refused > 1000


@pytest.mark.parametrize("kind", ["directories", "files", "shares"])
async def test_so_is_a_page_that_was_damaged_before_it_was_compressed(payloads, kind):
    """zlib's checksum stops almost any later damage before a record is read."""
    rng, refused, tree = random.Random(1), 0, join(payloads)
    assert b"work/hard" in [entry.path for _, entry in Pages(tree, {}).listing()]
    (page,) = getattr(tree, kind)
    plain = zlib.decompress(page.payload)
    for _ in range(3000):
        page.payload = zlib.compress(damaged(plain, rng))
        try:
            check_tree(entry for _, entry in Pages(tree, {}).listing())
        except StoreError:
            refused += 1
    assert refused > 1000


async def test_a_missing_part_and_an_unknown_version_are_refused(payloads):
    for part in payloads:
        with pytest.raises(StoreError, match="invalid saved files"):
            join([part])
    with pytest.raises(StoreError, match="version 99"):
        decode_part(msgspec.msgpack.encode({"version": 99}))


def test_a_damaged_program_is_judged_without_an_error(tmp_path):
    rng, head = random.Random(1), Path(shutil.which("cat")).read_bytes()[:1000]
    verdicts = set()
    for _ in range(1000):
        (tmp_path / "program").write_bytes(damaged(head[:128], rng) + head[128 : rng.randrange(1000)])
        verdicts.add(reads_by_itself(bytes(tmp_path / "program")))
    assert verdicts == {True, False}
